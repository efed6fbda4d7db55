"""The files as they were at a cut, while the processes run on.

Freezing copies nothing. Until the cut is stored, a process asks before it overwrites what the cut still needs from this
node's disk, and those bytes are first set aside. If the disk has no room for that, the process waits until they are
stored. A cut that is not being stored, or makes no progress, is then given up.
"""

import asyncio
import errno
import os
import stat
import tempfile
import time
from collections.abc import Callable
from typing import IO

import msgspec
from blake3 import blake3

from towline.host.tasks import Wakeup
from towline.pilot.contracts import CannotCut
from towline.pilot.files.audit import audit
from towline.pilot.files.disk import read_at, spare_bytes, write_at
from towline.pilot.files.errors import CannotFollow, Unseen
from towline.pilot.files.last_set import Earlier
from towline.pilot.files.model import (
    MOST_NAMELESS_INPUT_BYTES,
    OUTPUT_TOPS,
    UNLINKED_TOP,
    AtNode,
    Fresh,
    InChunk,
    Inode,
)
from towline.pilot.files.packing import Packer, Repacking
from towline.pilot.files.replica import Replica
from towline.pilot.files.snapshot import PART_VERSION, History, OutsideFacts, Part, is_changed_input, is_input
from towline.pilot.files.sought import Sought
from towline.pilot.files.spans import END, Spans
from towline.protocol.base import Digest
from towline.store.api import MAX_CHUNK_BYTES, Writer
from towline.store.tree import Directory, Entry, Extent, File, HardLink, Symlink

_SET_ASIDE_BYTES = 1 << 20  # at least, so that a run of small writes asks once
_FILES_PER_TURN = 256
UNSTORED_PATIENCE_S, STALLED_PATIENCE_S = 2.0, 20.0


class Cuts:
    """All cuts that are frozen and not yet stored."""

    def __init__(
        self,
        replica: Replica,
        repacking: Repacking,
        *,
        sought: Sought,
        leads: bool,
        on_error: Callable[[CannotFollow], None],
    ) -> None:
        self.replica, self.leads, self.on_error = replica, leads, on_error
        self.repacking, self.sought = repacking, sought
        self.final = False  # the next cuts are the output, which has no scratch files
        self.earlier: list[File] = []  # see `last_set.py`
        self.frozen: list[FrozenFiles] = []

    def freeze(self, unwanted: set[int], outside: OutsideFacts) -> "FrozenFiles":
        replica = self.replica
        replica.drain()
        self.frozen.append(FrozenFiles(self, unwanted, outside))
        replica.fresh = Fresh(replica.fresh.cuts + 1)
        replica.file_table.header.cut = replica.file_table.stamp()
        return self.frozen[-1]

    def forget_stored(self) -> None:
        """The next cut reads again all that this node has written, and names no chunk of an earlier cut."""
        model = self.replica.model
        for file_id, inode in model.inodes.items():
            for start, end, source in inode.sources.within():
                if isinstance(source, InChunk) and source.written_here:
                    model.to_change(file_id).sources.set(start, end, self.replica.fresh)

    async def preserve(self, file_id: int, start: int, end: int, fd: int | None = None) -> None:
        """`fd` is the file, open for reading. A caller that holds a lock must give it."""
        for frozen in self.frozen[:]:
            await frozen.set_aside(file_id, start, end, fd)

    def safe_range(self, file_id: int, offset: int) -> tuple[int, int]:
        gaps = [frozen.in_place(file_id).gap_at(offset) for frozen in self.frozen]
        return max((gap[0] for gap in gaps), default=0), min((gap[1] for gap in gaps), default=END)


class FrozenFiles:
    def __init__(self, cuts: Cuts, unwanted: set[int], outside: OutsideFacts) -> None:
        self._cuts, self._replica, self._unwanted, self._outside = cuts, cuts.replica, unwanted, outside
        self._view, self._number = self._replica.model.view(), self._replica.fresh.cuts
        self._cleared, self._unkept = list(self._replica.cleared.paths), set(self._replica.model.unkept)
        self._stand_ins = list(self._replica.model.stand_ins)
        self._counted = self._replica.model.counted.saved()
        self._frozen_ns = max(time.time_ns(), self._replica.file_table.header.latest_ns)
        self._in_place: dict[int, Spans[None]] = {}  # what is still needed from a file itself
        self._aside: dict[int, Spans[int]] = {}  # what to add to an offset in a file, to get that in the spool
        self._spool: IO[bytes] | None = None
        self._spool_bytes = 0
        self._reading = asyncio.Lock()
        self._progress, self._steps = Wakeup(), 0
        self._is_storing = self._is_given_up = False

    def in_place(self, file_id: int) -> Spans[None]:
        if self._is_given_up:
            return Spans()
        if file_id not in self._in_place:
            needed = self._in_place[file_id] = Spans()
            inode = self._view.get(file_id)
            for start, end, source in inode.sources.within() if inode else ():
                if isinstance(source, Fresh):
                    needed.set(start, end, None)
        return self._in_place[file_id]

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

    async def _read(self, file_id: int, start: int, into: memoryview) -> None:
        end, needed = start + len(into), self.in_place(file_id)
        fd = await self._replica.open(file_id, os.O_RDONLY)
        try:
            async with self._reading:
                self._require_whole()
                self._note_progress()
                for low, high, _ in needed.within(start, end):
                    await read_at(fd, into[low - start : high - start], low)
                needed.clear(start, end)
                for low, high, shift in self._aside.get(file_id, Spans()).within(start, end):
                    assert self._spool
                    await read_at(self._spool.fileno(), into[low - start : high - start], low + shift)
        except EOFError:
            raise Unseen(self._replica.model.path(file_id), "truncated") from None
        finally:
            os.close(fd)

    async def store(self, writer: Writer) -> Digest:
        self._require_whole()
        self._is_storing = True
        self._note_progress()
        try:
            part, fresh = await self._list()
            packer = Packer(writer, self._cuts.repacking.chunk_bytes)
            repacked = await self._cuts.repacking.repack(part.extents, packer, final=self._cuts.final)
            stored = await self._put(fresh, packer)
            self._stop_guarding()
            await audit(self._replica)
        except CannotFollow as error:
            self._cuts.on_error(error)
            raise CannotCut(str(error), lasting=not self._replica.file_table.names.torn) from None
        for file_id, extent in stored:
            part.extents.setdefault(file_id, []).append(extent)
        part.chunk_bytes = self._cuts.repacking.sizes_of_partly_used(part.extents)
        chunks = {extent.chunk: None for extents in part.extents.values() for extent in extents}
        part.earlier = Earlier(self._cuts.earlier, is_final=self._cuts.final, has_last_set=True)
        chunks |= {extent.chunk: None for file in part.earlier.files for extent in file.extents}
        manifest = await writer.put_manifest(msgspec.msgpack.encode(part), chunks)
        if stored:
            await writer.sync()  # only then may a later cut name these chunks without putting them
            await self._remember(stored, repacked)
        return manifest

    async def _list(self) -> tuple[Part, list[tuple[int, int, int]]]:
        """The part with the extents that are in the store already, and the ranges that are not."""
        part, fresh, fingerprint = Part(PART_VERSION, b"", 0, {}), [], blake3()
        first_paths: dict[int, bytes] = {}
        for count, (path, inode) in enumerate(self._view.walk()):
            if inode.id in self._unwanted or (self._cuts.final and not _is_for_output(path, inode)):
                self._unkept.update([inode.id] * (path.startswith(UNLINKED_TOP) and is_changed_input(inode)))
                continue
            first_path = first_paths.setdefault(inode.id, path)
            data_bytes = 0
            for start, end, source in inode.sources.within() if first_path is path else ():
                data_bytes += end - start
                if isinstance(source, Fresh):
                    fresh.append((inode.id, start, end))
                    self.in_place(inode.id)
                elif not isinstance(source, AtNode) and (source.written_here or self._cuts.leads):
                    extent = Extent(start, end - start, source.chunk, start - source.origin)
                    part.extents.setdefault(inode.id, []).append(extent)
            part.data_bytes += data_bytes
            fingerprint.update(b"%d %d %d %b\0" % (inode.id, inode.size, data_bytes, path))
            if self._cuts.leads:
                part.ids.append(inode.id)
                part.entries.append(_entry(path, first_path, inode))
                part.reserved += [inode.id] * inode.is_reserved
                part.rewritten += [inode.id] * inode.is_rewritten
                part.emptied += [inode.id] * inode.was_emptied
                part.history.append(History(inode.btime_ns, inode.atime_ns, inode.changed_ns))
            if read_ns := self._read_ns(inode):
                part.read_ns[inode.id] = read_ns
            if count % _FILES_PER_TURN == 0:
                await asyncio.sleep(0)
        part.unkept = sorted(self._unkept) if self._cuts.leads else []
        part.fingerprint, part.cleared, part.sought = fingerprint.digest(), self._cleared, self._cuts.sought.so_far()
        part.outside = self._outside.fingerprints if self._cuts.leads else {}
        part.outside_ids = self._outside.ids
        part.raw_calls, part.abandoned_names = self._outside.raw_calls, self._outside.abandoned_names
        part.stand_ins = self._stand_ins if self._cuts.leads else []
        part.counted = self._counted
        part.paths = self._replica.mounts.paths if self._cuts.leads else None
        return part, fresh

    def _read_ns(self, inode: Inode) -> int:
        """The access time that a read on this node had given the file by the cut, or 0."""
        read_ns = self._replica.read_ns(inode.id)
        return read_ns if read_ns <= self._frozen_ns else 0

    async def _put(self, ranges: list[tuple[int, int, int]], packer: Packer) -> list[tuple[int, Extent]]:
        for count, (file_id, first, end) in enumerate(ranges):
            for start in range(first, end, MAX_CHUNK_BYTES):
                await self._read(
                    file_id, start, await packer.room_for(file_id, start, min(end - start, MAX_CHUNK_BYTES))
                )
            if count % _FILES_PER_TURN == 0:
                await asyncio.sleep(0)
        await packer.finish_chunk()
        return packer.stored

    async def _remember(self, stored: list[tuple[int, Extent]], repacked: set[Digest]) -> None:
        """Notes where the cut stored each range, so that the next cut need not read those that are unchanged."""
        model = self._replica.model
        for count, (file_id, extent) in enumerate(stored):
            if file_id in model.inodes:
                sources = model.to_change(file_id).sources
                for start, end, source in sources.within(extent.offset, extent.offset + extent.length):
                    is_repacked = isinstance(source, InChunk) and source.written_here and source.chunk in repacked
                    if is_repacked or (isinstance(source, Fresh) and source.cuts <= self._number):
                        sources.set(start, end, InChunk(extent.chunk, extent.offset - extent.chunk_offset, True))
            if count % _FILES_PER_TURN == 0:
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


def _is_for_output(path: bytes, inode: Inode) -> bool:
    if path.startswith(UNLINKED_TOP):
        return is_input(inode.id) and inode.size <= MOST_NAMELESS_INPUT_BYTES
    return b"/" not in path or path.startswith(OUTPUT_TOPS)


def _entry(path: bytes, first_path: bytes, inode: Inode) -> Entry:
    if stat.S_ISDIR(inode.mode):
        return Directory(path, stat.S_IMODE(inode.mode), inode.mtime_ns)
    if stat.S_ISLNK(inode.mode):
        return Symlink(path, inode.target, inode.mtime_ns)
    if first_path != path:
        return HardLink(path, first_path)
    return File(path, stat.S_IMODE(inode.mode), inode.mtime_ns, inode.size)
