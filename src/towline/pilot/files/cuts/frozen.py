"""The files as they were at a cut, while the processes run on.

Freezing copies nothing. Until the cut is stored, a process asks before it overwrites what the cut still needs from this
node's disk, and those bytes are first set aside. If the disk has no room for that, the process waits until they are
stored. A cut that is not being stored, or makes no progress, is then given up.

Storing a cut looks only at the files that the model has logged as changed. `pages.py` has the listing of all others.
"""

import asyncio
import errno
import itertools
import os
import tempfile
import time
from collections.abc import Callable, Iterable, Sequence
from typing import IO

from towline.host.tasks import Wakeup, batches
from towline.pilot.contracts import CannotCut, NodeContext
from towline.pilot.files.cuts.last_set import Earlier
from towline.pilot.files.cuts.packing import Packer, Repacking, fill_in
from towline.pilot.files.cuts.pages import Draft, Page, StoredListing
from towline.pilot.files.cuts.parts import Facts, put_part
from towline.pilot.files.errors import CannotFollow, Unseen
from towline.pilot.files.replica.audit import Audit
from towline.pilot.files.replica.disk import read_at, spare_bytes, write_at
from towline.pilot.files.replica.id_map import IdMap
from towline.pilot.files.replica.late_errors import require_written_back
from towline.pilot.files.replica.model import (
    MOST_NAMELESS_INPUT_BYTES,
    ChangeLog,
    Fresh,
    InChunk,
    Model,
    Source,
    is_changed_input,
)
from towline.pilot.files.replica.replica import Replica
from towline.pilot.files.replica.rows import rows_of
from towline.pilot.files.replica.sought import Sought
from towline.pilot.files.replica.spans import END, Spans
from towline.protocol.base import Digest
from towline.protocol.levels import Since
from towline.store.api import MAX_CHUNK_BYTES, Writer
from towline.store.paged.names import ROOT, SCRATCH, TOPS, UNLINKED
from towline.store.paged.records import Piece, Record
from towline.store.paged.tree import PagedTree
from towline.store.tree import TREE_VERSION, File

_SET_ASIDE_BYTES = 1 << 20  # at least, so that a run of small writes asks once
_ROW_BYTES, _ROWS_AT_ONCE = 16 << 10, 256
_FILES_PER_TURN = 256
_MOST_WAITING_RECORDS = 8192  # for their chunk to be finished
UNSTORED_PATIENCE_S, STALLED_PATIENCE_S = 2.0, 20.0


class Cuts:
    """All cuts that are frozen and not yet stored."""

    def __init__(self, context: NodeContext, replica: Replica, on_error: Callable[[CannotFollow], None]) -> None:
        self.context, self.replica, self.on_error = context, replica, on_error
        self.sought, self.audit = Sought(replica.file_table), Audit(replica, context.launch.level)
        self.final = False  # the next cuts are the output, which has no scratch files
        self.earlier: list[File] = []  # see `last_set.py`
        self.frozen: list[FrozenFiles] = []
        self.listing, self.storing = StoredListing(replica.records.writer), asyncio.Lock()
        self.logs: list[ChangeLog] = []  # one for each cut that was frozen after the one that `listing` is from
        self.first_trusted = 0  # no cut names a chunk or a page that was put by a cut before this one

    def freeze(self, unwanted: set[int], facts: Facts) -> "FrozenFiles":
        replica = self.replica
        replica.drain()
        self.frozen.append(FrozenFiles(self, unwanted, facts))
        self.logs.append(replica.model.log)
        replica.fresh = Fresh(replica.fresh.cuts + 1)
        replica.model.log = ChangeLog(replica.fresh.cuts)
        replica.file_table.header.cut = replica.file_table.stamp()
        return self.frozen[-1]

    def forget_stored(self) -> None:
        """The next cut reads again all that this node has written, and names nothing that an earlier cut put."""
        self.first_trusted = self.replica.fresh.cuts

    async def preserve(self, file_id: int, start: int, end: int, fd: int | None = None) -> None:
        """`fd` is the file, open for reading. A caller that holds a lock must give it."""
        for frozen in self.frozen[:]:
            await frozen.set_aside(file_id, start, end, fd)

    def safe_range(self, file_id: int, offset: int) -> tuple[int, int]:
        gaps = [frozen.in_place(file_id).gap_at(offset) for frozen in self.frozen]
        return max((gap[0] for gap in gaps), default=0), min((gap[1] for gap in gaps), default=END)


class FrozenFiles:
    def __init__(self, cuts: Cuts, unwanted: set[int], facts: Facts) -> None:
        model = cuts.replica.model
        self._cuts, self._replica, self._unwanted, self._facts = cuts, cuts.replica, unwanted, facts
        self._view, self._log, self._first_trusted = model.view(), model.log, cuts.first_trusted
        self._tree = PagedTree(TREE_VERSION, cleared=list(self._replica.cleared.paths))
        uses = self._replica.uses
        self._tree.looks, self._tree.reads = (
            dict(uses.looks),
            dict(uses.reads if uses.keeps_reads or not cuts.final else {}),
        )
        self._tree.sights = self._replica.uses.sights_so_far()
        self._leads, self._is_final = cuts.context.node == 0, cuts.final
        if self._leads:
            self._tree.paths, self._tree.unkept = self._replica.mounts.paths, sorted(model.unkept)
            facts.stand_ins, facts.counted = list(model.stand_ins), model.counted.saved()
            facts.earlier = Earlier(cuts.earlier, is_final=cuts.final, has_last_set=True)
        self._in_scratch = _all_from(model, model.inodes[ROOT].children.get(TOPS[SCRATCH])) if cuts.final else set()
        self._left_out = unwanted | self._in_scratch | (_all_from(model, UNLINKED) if cuts.final else set())
        self._frozen_ns = max(time.time_ns(), self._replica.file_table.header.latest_ns)
        self._in_place: dict[int, Spans[None]] = {}  # what is still needed from a file itself
        self._finished = IdMap()  # the files of which all has been read
        self._aside: dict[int, Spans[int]] = {}  # what to add to an offset in a file, to get that in the spool
        self._spool: IO[bytes] | None = None
        self._spool_bytes = 0
        self._reading = asyncio.Lock()
        self._progress, self._steps = Wakeup(), 0
        self._is_storing = self._is_given_up = False

    def in_place(self, file_id: int) -> Spans[None]:
        if self._is_given_up or self._finished.get(file_id) is not None:
            return Spans()
        if file_id not in self._in_place:
            spans = inode.sources.within() if (inode := self._view.get(file_id)) else []
            self._in_place[file_id] = Spans.of((start, end, None) for start, end, at in spans if self._must_put(at))
        return self._in_place[file_id]

    def _must_put(self, source: Source) -> bool:
        is_distrusted = isinstance(source, InChunk) and source.written_here and source.cuts < self._first_trusted
        return is_distrusted or isinstance(source, Fresh)

    async def set_aside(self, file_id: int, start: int, end: int, fd: int | None) -> None:
        needed = self.in_place(file_id)
        if not needed.first_within(start, end):
            return
        own_fd = await self._replica.open(file_id, os.O_RDONLY) if fd is None else os.dup(fd)
        end = min(-(-end // _SET_ASIDE_BYTES) * _SET_ASIDE_BYTES, END)
        try:
            while needed.first_within(start, end) and self._is_guarding:
                async with self._reading:
                    if not (first := needed.first_within(start, end)) or not self._is_guarding:
                        break
                    if await self._copy_to_spool(file_id, own_fd, first[0], min(first[1], first[0] + MAX_CHUNK_BYTES)):
                        continue
                await self._await_progress()
        finally:
            os.close(own_fd)

    @property
    def _is_guarding(self) -> bool:
        return self in self._cuts.frozen and not self._is_given_up

    async def _await_progress(self) -> None:
        steps = self._steps
        patience_s = STALLED_PATIENCE_S if self._is_storing else UNSTORED_PATIENCE_S
        await self._progress.until(lambda: self._steps != steps, patience_s)
        async with self._reading:
            if self._steps == steps:
                self._is_given_up, self._spool = True, None
                if not self._is_storing:  # or it is still using its view
                    self._stop_guarding()

    def _note_progress(self) -> None:
        self._steps += 1
        self._progress.notify()

    async def yield_room(self, unlinked: set[int]) -> bool:
        """Returns whether the cut took any room on the disk, once it has been stored or given up."""
        if takes_room := self._spool is not None or any(map(self._view.get, unlinked)):
            while self._is_guarding:
                await self._await_progress()
        return takes_room

    def _require_whole(self) -> None:
        if self._is_given_up:
            raise CannotCut(
                f"the disk of {self._replica.root} had no room for what the program overwrote or removed before the"
                " checkpoint was stored. Set the site's node_path to a larger disk"
            )

    async def _copy_to_spool(self, file_id: int, fd: int, start: int, end: int) -> bool:
        """False if there is no room."""
        if spare_bytes(self._replica.root) < end - start:
            return False
        await read_at(fd, data := memoryview(bytearray(end - start)), start)
        try:
            self._spool = spool = self._spool or tempfile.TemporaryFile(dir=self._replica.root)  # noqa: SIM115
            await write_at(spool.fileno(), data, self._spool_bytes)
        except OSError as error:
            if error.errno in (errno.ENOSPC, errno.EDQUOT):
                return False
            raise
        self._aside.setdefault(file_id, Spans()).set(start, end, self._spool_bytes - start)
        self._spool_bytes += end - start
        self._in_place[file_id].clear(start, end)
        return True

    async def _read(self, file_id: int, parts: Sequence[tuple[int, memoryview]]) -> None:
        """Each part is a start, and room for the bytes from there on."""
        needed = self.in_place(file_id)
        fd = await self._replica.open(file_id, os.O_RDONLY)
        try:
            async with self._reading:
                self._require_whole()
                self._note_progress()
                aside = self._aside.get(file_id)
                for start, into in parts:
                    end = start + len(into)
                    for low, high, _ in needed.within(start, end) if aside else [(start, end, None)]:
                        await read_at(fd, into[low - start : high - start], low)
                    for low, high, shift in aside.within(start, end) if aside else ():
                        assert self._spool
                        await read_at(self._spool.fileno(), into[low - start : high - start], low + shift)
                needed.clear_rows(rows_of(edge for start, into in parts for edge in (start, start + len(into))))
        except EOFError:
            raise Unseen(self._replica.model.path(file_id), "truncated") from None
        finally:
            os.close(fd)

    async def store(self, writer: Writer) -> Digest:
        cuts = self._cuts
        self._require_whole()
        self._is_storing = True
        self._note_progress()
        async with cuts.storing:
            draft, packer = Draft(cuts.listing), Packer(writer, self._replica.records.writer, self._log.cuts)
            await self._log_reads()
            logs = [log for log in cuts.logs if log.cuts <= self._log.cuts]
            try:
                await require_written_back(self._replica)
                await self._put_changed(itertools.chain(*logs, self._unlogged(draft)), draft, packer)
                self._stop_guarding()
                await cuts.audit.run()
            except CannotFollow as error:
                cuts.on_error(error)
                raise CannotCut(str(error), lasting=not self._replica.file_table.names.torn) from None
            has_put_pages = await draft.store(writer, only_shares=not self._leads)
            self._tree.sought = cuts.sought.so_far()
            manifest = await put_part(writer, self._tree, self._facts, draft.pages.values(), leads=self._leads)
            if not self._is_final and self._log.cuts > cuts.listing.cuts:
                if packer.has_put or has_put_pages:
                    await writer.sync()  # only then may a later cut name these without putting them
                await self._build_on(draft)
            self._replica.idle.trim()
            return manifest

    async def _log_reads(self) -> None:
        """A read moves a file's access time, and leaves only a mark on the file table."""
        replica = self._replica
        are_marked = self._cuts.context.launch.level >= Since.MORE_FILES
        for group in replica.file_table.take_read() if are_marked else batches(list(replica.slots), _FILES_PER_TURN):
            for file_id in group:
                if read_ns := replica.read_ns(file_id):
                    for log in (*self._cuts.logs, replica.model.log) if read_ns > self._frozen_ns else [self._log]:
                        log.others.append(file_id)
            await asyncio.sleep(0)

    def _unlogged(self, draft: Draft) -> Iterable[int]:
        """The files whose records may differ from the stored ones for another reason than a change before this cut."""
        listing = self._cuts.listing
        distrusted = draft.distrust() if listing.cuts < self._first_trusted > 0 else ()
        undone = list(self._view.earlier) if listing.cuts > self._log.cuts else []  # a later cut was stored first
        return itertools.chain(distrusted, undone, listing.left_out, self._left_out)

    async def _put_changed(self, file_ids: Iterable[int], draft: Draft, packer: Packer) -> None:
        repacking, waiting = Repacking(self._replica, draft, packer), list[Record]()
        async for records in draft.take_out(file_ids, self._record_of):
            self._note_progress()
            repacking.consider(records)
            await self._put(records, packer)
            waiting += records
            if len(waiting) >= _MOST_WAITING_RECORDS:
                fill_in(waiting, await packer.finish())
                draft.add(waiting)
                waiting = []
        fill_in(waiting, await packer.finish())  # repacked bytes tend to last, so they share no chunk with new ones
        draft.add(waiting)
        draft.finish()
        await repacking.pack_own()
        if self._is_final and self._leads:
            await repacking.pack_inherited(self._cuts.context.reader, self._cuts.context.launch.spec.inputs)
        await repacking.finish()

    def _record_of(self, file_id: int) -> Record | None:
        """None if the cut does not have the file."""
        if file_id == ROOT or file_id in self._unwanted:
            return None
        records, record = self._replica.records, None
        if file_id not in self._view.earlier:
            record = self._replica.idle.record_of(file_id)
        elif earlier := self._view.get(file_id):
            record = records.record_of(earlier, Record)
        if record is None:
            return None
        if self._is_final and (inode := self._view.get(file_id)):
            record.links = tuple(link for link in inode.links if link[0] not in self._in_scratch)
            if not record.links or (inode.is_nameless and not is_changed_input(inode)):
                return None
            if inode.is_nameless and inode.size > MOST_NAMELESS_INPUT_BYTES:
                self._tree.unkept = sorted({*self._tree.unkept, file_id})
                return None
        for at, piece in enumerate(record.pieces if self._first_trusted else ()):
            if self._must_put(records.source_of(piece)):
                record.pieces[at] = Piece(piece.offset, piece.length, "", writer=piece.writer)
        if (read_ns := self._replica.read_ns(file_id)) <= self._frozen_ns:
            record.read_ns = read_ns
        return record

    async def _put(self, records: Sequence[Record], packer: Packer) -> None:
        writer = self._replica.records.writer
        for count, record in enumerate(records, 1):
            if not (pieces := [piece for piece in record.pieces if piece.writer == writer and not piece.chunk]):
                continue
            ranges = Spans.of((piece.offset, piece.offset + piece.length, None) for piece in pieces)
            self._in_place.setdefault(record.id, ranges)
            for are_rows, run in itertools.groupby(ranges.within(), lambda span: span[1] - span[0] <= _ROW_BYTES):
                await (self._put_rows if are_rows else self._put_long)(record.id, list(run), packer)
            del self._in_place[record.id]
            self._finished.add(record.id)
            if count % _FILES_PER_TURN == 0:
                await asyncio.sleep(0)

    async def _put_long(self, file_id: int, ranges: Sequence[tuple[int, int, None]], packer: Packer) -> None:
        for first, end, _ in ranges:
            for start in range(first, end, MAX_CHUNK_BYTES):
                room = await packer.room_for(file_id, start, min(end - start, MAX_CHUNK_BYTES))
                await self._read(file_id, [(start, room)])

    async def _put_rows(self, file_id: int, ranges: Sequence[tuple[int, int, None]], packer: Packer) -> None:
        """Opening the file for each would cost more than a copy does."""
        for some in batches(ranges, _ROWS_AT_ONCE):
            await self._read(file_id, parts := [(start, memoryview(bytearray(end - start))) for start, end, _ in some])
            for start, data in parts:
                (await packer.room_for(file_id, start, len(data)))[:] = data
            if len(parts) == _ROWS_AT_ONCE:
                await asyncio.sleep(0)

    async def _build_on(self, draft: Draft) -> None:
        """Makes this the cut from which the next is made."""
        cuts, listing = self._cuts, self._cuts.listing
        listing.pages, listing.cuts, listing.left_out = draft.pages, self._log.cuts, self._left_out
        cuts.logs = [log for log in cuts.logs if log.cuts > self._log.cuts]
        try:
            for page in draft.made():
                await self._remember(page)
        except BaseException:  # the model would go on naming chunks that this cut has dropped
            cuts.forget_stored()
            raise
        await listing.index()

    async def _remember(self, page: Page) -> None:
        """Notes where the cut stored each range, so that a later cut need not read those that are unchanged."""
        model, records, number = self._replica.model, self._replica.records, self._log.cuts
        for record in page.records() if page.own_chunks else ():
            pieces = [piece for piece in record.pieces if piece.cuts == number and piece.writer == records.writer]
            if pieces and record.id in model.inodes:
                sources = model.to_change(record.id, is_stored=True).sources
                for piece in pieces:
                    for start, end, source in sources.within(piece.offset, piece.offset + piece.length):
                        if _is_own_as_of(source, number):
                            sources.set(start, end, records.source_of(piece))
        await asyncio.sleep(0)

    def _stop_guarding(self) -> None:
        self._spool = None  # closed once no copy into it is under way
        self._note_progress()
        if self in self._cuts.frozen:
            self._cuts.frozen.remove(self)
            self._replica.model.views.remove(self._view)
            if not self._cuts.frozen:
                self._replica.file_table.header.cut = 0

    def discard(self) -> None:
        self._stop_guarding()


def _is_own_as_of(source: Source, cuts: int) -> bool:
    """Whether this node had written the bytes by that cut."""
    return (isinstance(source, Fresh) or (isinstance(source, InChunk) and source.written_here)) and source.cuts <= cuts


def _all_from(model: Model, top: int | None) -> set[int]:
    """The file, and all below it."""
    found = [] if top is None else [top]
    for file_id in found:
        found += model.inodes[file_id].children.values() if file_id in model.directories else ()
    return set(found)
