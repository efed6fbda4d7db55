"""Brings content to this node when it is read: from the node that wrote it, or from the store."""

import asyncio
import functools
import itertools
import os
from array import array
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import cast

from towline.host.tasks import Tasks, Wakeup, together
from towline.net.channel import Channel
from towline.net.link import Link
from towline.pilot.contracts import NodeContext
from towline.pilot.files.coherence.peer_channel import PeerChannel
from towline.pilot.files.errors import NoLongerInPlace
from towline.pilot.files.replica.disk import read_at, write_at
from towline.pilot.files.replica.idle_files import UNASKED
from towline.pilot.files.replica.model import AtNode, Fresh, InChunk, Source, is_library
from towline.pilot.files.replica.replica import Preserve, Replica
from towline.pilot.files.replica.rows import rows_of
from towline.pilot.files.replica.spans import END, Spans
from towline.pilot.files.replica.unread import Unread
from towline.protocol.base import Digest, Message, Refusal
from towline.store.api import MAX_CHUNK_BYTES, Data, StoreError, is_in_dataset
from towline.store.datasets.addresses import ALL_PIECES, Address

_PURPOSE = "file-content"
_LOAD_BYTES, _LOAD_PIECES = MAX_CHUNK_BYTES, 1024
_LOADS_AT_ONCE, _MANY_PIECES, _MOST_BETWEEN = 12, 64, 24
_SMALL_BYTES, _SMALL_FILES = 64 << 10, 128  # reading one small file brings this many others from the same node
_MOST_SMALL_FILES = 400_000  # of all nodes, that are remembered for that. The oldest are forgotten
_LEAST_AHEAD_BYTES, _MOST_AHEAD_BYTES = 1 << 20, 64 << 20
_LONGEST_ROW_BYTES = 64 << 10
_ROWS_BYTES = _LOAD_BYTES // 2  # rows that start in one such stretch are fetched together
_RETRY_S = 0.005

Piece = tuple[int, int, int]  # a file's id, and a range of it
_Answer = tuple[Data, bool]  # a piece's bytes, and whether they are still the ones that were asked for


class Read(Message):
    """-> for each piece the bytes on this node's disk, and whether all of them are still what this node wrote; then the
    count of this node's changes by that time."""

    pieces: list[Piece]


class Content:
    def __init__(self, context: NodeContext, replica: Replica, preserve: Preserve, tasks: Tasks) -> None:
        self._context, self._replica, self._preserve, self._tasks = context, replica, preserve, tasks
        self.unread = Unread(replica)
        self._numbers = itertools.count(UNASKED + 1)
        self._room = asyncio.Semaphore(_LOADS_AT_ONCE)
        self._room_to_serve = asyncio.Semaphore(_LOADS_AT_ONCE)
        self._arrived = Wakeup()
        self._loading: dict[int, asyncio.Task[None]] = {}  # by the number of the fetch
        self._gone: dict[Digest, str] = {}  # by address: why the last read of that piece has failed
        self._channels: dict[int, PeerChannel] = {}
        self._served: set[Channel] = set()
        self._small_at_node: dict[int, dict[int, None]] = defaultdict(dict)
        self._small_in_chunk: dict[Digest, Sequence[int]] = {}
        self._next_neighbours: dict[Digest, int] = {}

    def start(self, small_in_chunk: Mapping[Digest, Sequence[int]]) -> None:
        """Takes the ids of the small files that have content in each chunk."""
        self._small_in_chunk = dict(small_in_chunk)
        self._context.peers.listen(_PURPOSE, self._accept)

    def close(self) -> None:
        for peer in self._channels.values():
            peer.close()
        for channel in list(self._served):
            channel.close()

    def note_written(self, file_id: int, node: int) -> None:
        if file_id in self._replica.missing and self._replica.model.inodes[file_id].size <= _SMALL_BYTES:
            (small := self._small_at_node[node])[file_id] = None
            if len(small) > (most := _MOST_SMALL_FILES // len(self._context.launch.nodes)):
                self._small_at_node[node] = dict.fromkeys(itertools.islice(small, most // 2, None))

    def forget(self, file_id: int) -> None:
        for files in self._small_at_node.values():
            files.pop(file_id, None)
        self._arrived.notify()

    async def bring(self, file_id: int, start: int = 0, end: int = END) -> None:
        """Returns once none of the range is missing."""
        self.unread.note_brought(file_id)
        self._request_with_read_ahead(file_id, start, end)
        while (missing := self._replica.missing.get(file_id)) and (first := missing.first_within(start, end)):
            if first[2] == UNASKED:
                for _, _, source in _by_piece(self._replica.model.inodes[file_id].sources, first[0], first[0] + 1):
                    if isinstance(source, InChunk) and source.chunk in self._gone:
                        raise NoLongerInPlace(self._replica.model.path(file_id), self._gone[source.chunk])
                self._request_with_read_ahead(file_id, start, end)
            await self._arrived.wait()

    async def read_stored(self, file_id: int, start: int, into: bytearray) -> bool:
        """Reads a range from the store and leaves it missing here. Returns False if the store does not have it all."""
        for low, high, source in list(_by_piece(self._replica.model.inodes[file_id].sources, start, start + len(into))):
            if not isinstance(source, InChunk) or (chunk := await self._get(source.chunk)) is None:
                return False
            into[low - start : high - start] = memoryview(chunk)[low - source.origin : high - source.origin]
        return True

    def _request_with_read_ahead(self, file_id: int, start: int, end: int) -> None:
        missing = self._replica.missing.get(file_id)
        if missing and any(fetch == UNASKED for _, _, fetch in missing.within(start, end)):
            # The longer the run that has been read up to here, the more is likely to follow.
            run_bytes = start - missing.gap_at(start - 1)[0] if start else 0
            ahead = min(max(2 * run_bytes, _LEAST_AHEAD_BYTES), _MOST_AHEAD_BYTES)
            self._request([(file_id, start, min(end + ahead, END))])

    async def bring_once(self, pieces: Sequence[Piece]) -> None:
        """One round of fetches, after which a mapping shows these bytes or later ones. They appear in this order.

        What has been replaced meanwhile still counts as missing. Later rounds are not waited for: they may need changes
        that the caller has yet to apply.
        """
        self._request(pieces, in_order=True)
        fetches = set()
        for file_id, start, end in pieces:
            if missing := self._replica.missing.get(file_id):
                fetches |= {fetch for _, _, fetch in missing.within(start, end)}
        if loading := [self._loading[number] for number in fetches if number in self._loading]:
            await asyncio.wait(loading)

    async def bring_all(self, file_ids: Iterable[int]) -> None:
        """Leaves out what lies in plain files, unless it may be read with no call: it may be huge, or gone."""
        model, takes_all = self._replica.model, self._replica.keeps_all_current
        file_ids = [
            each for each in file_ids if takes_all or not model.inodes[each].in_place() or is_library(model.path(each))
        ]
        self._request((file_id, 0, END) for file_id in file_ids)
        for file_id in file_ids:
            await self.bring(file_id)

    def _unasked(self, file_id: int, start: int = 0, end: int = END) -> list[tuple[Piece, Source | None]]:
        """The missing parts of a range that no fetch has been asked for, with their sources. None means zeros."""
        found: list[tuple[Piece, Source | None]] = []
        if missing := self._replica.missing.get(file_id):
            sources = self._replica.model.inodes[file_id].sources
            for at, stop, fetch in missing.within(start, end):
                if fetch == UNASKED:
                    for low, high, source in _by_piece(sources, at, stop):
                        found += [((file_id, at, low), None)] if at < low else []
                        found.append(((file_id, low, high), source))
                        at = high
                    found += [((file_id, at, stop), None)] if at < stop else []
        return found

    def _request(self, ranges: Iterable[Piece], *, in_order: bool = False) -> None:
        earlier: asyncio.Task[None] | None = None
        by_holder: dict[Digest | int | None, dict[Piece, int]] = defaultdict(dict)  # piece -> its chunk's origin
        for file_id, start, end in ranges:
            unasked = self._unasked(file_id, start, end)
            if not in_order and _are_rows(unasked):
                self._request_rows(file_id, unasked)
                continue
            for piece, source in unasked:
                by_holder[_holder(source)][piece] = source.origin if isinstance(source, InChunk) else 0
        for holder, pieces in by_holder.items():
            if isinstance(holder, str):  # the whole chunk comes anyway
                wider = _joined(
                    (file_id, origin, origin + MAX_CHUNK_BYTES) for (file_id, _, _), origin in pieces.items()
                )
                small = self._neighbours_in(holder, next(iter(pieces))[0])
                wider += [(file_id, 0, END) for file_id in small if file_id not in self.unread.paths]
                loads = [self._held_by(holder, wider)]
            else:
                neighbours = self._held_by(holder, self._small_neighbours(holder, pieces))
                loads = _split([*pieces, *(piece for piece in neighbours if piece not in pieces)])
            for load in loads:
                number = next(self._numbers)
                for file_id, run in itertools.groupby(load, lambda piece: piece[0]):
                    rows = rows_of(edge for piece in run for edge in piece[1:])
                    self._replica.missing[file_id].set_rows(rows, number)
                self._loading[number] = task = self._tasks.start(self._load(number, holder, load, earlier))
                earlier = task if in_order else None
                task.add_done_callback(functools.partial(self._on_loaded, number))

    def _request_rows(self, file_id: int, unasked: list[tuple[Piece, Source | None]]) -> None:
        """One fetch takes a stretch from all of its writers, so that it is noted and written in few pieces."""
        for _, run in itertools.groupby(unasked, lambda each: each[0][1] // _ROWS_BYTES):
            number, rows = next(self._numbers), {piece: cast(AtNode, source).node for piece, source in run}
            self._replica.missing[file_id].set_rows(rows_of(edge for row in rows for edge in row[1:]), number)
            self._loading[number] = task = self._tasks.start(self._load_rows(number, file_id, rows))
            task.add_done_callback(functools.partial(self._on_loaded, number))

    def _on_loaded(self, number: int, _: object) -> None:
        del self._loading[number]

    def _held_by(self, holder: Digest | int | None, ranges: Iterable[Piece]) -> dict[Piece, int]:
        return {
            piece: source.origin if isinstance(source, InChunk) else 0
            for wanted in dict.fromkeys(ranges)
            for piece, source in self._unasked(*wanted)
            if _holder(source) == holder
        }

    def _neighbours_in(self, chunk: Digest, file_id: int) -> Sequence[int]:
        """The small files to bring along with this one.

        Writing hundreds takes longer than getting the chunk again. So of many, the first read brings none, and each
        later one four times as many as the last.
        """
        small = self._small_in_chunk.pop(chunk, ())
        if len(small) <= max(count := self._next_neighbours.pop(chunk, 0), _SMALL_FILES):
            return small
        self._next_neighbours[chunk] = 4 * count or 2 * _SMALL_FILES
        at = min(small.index(file_id) if file_id in small else 0, len(small) - count)
        self._small_in_chunk[chunk] = array("Q", itertools.chain(small[:at], small[at + count :]))
        return small[at : at + count]

    def _small_neighbours(self, node: int | None, pieces: Iterable[Piece]) -> list[Piece]:
        """The small files that a node wrote after the one that is read now, and then those before it."""
        small = self._small_at_node[node] if node is not None else {}
        first = next((file_id for file_id, _, _ in pieces if file_id in small), None)
        if first is None:
            return []
        order = list(small)
        at = order.index(first)
        chosen = (order[at : at + _SMALL_FILES] + order[: min(at, _SMALL_FILES)])[:_SMALL_FILES]
        for file_id in chosen:
            del small[file_id]
        return [(file_id, 0, _SMALL_BYTES) for file_id in chosen]

    async def _load(
        self, number: int, holder: Digest | int | None, load: dict[Piece, int], earlier: asyncio.Task[None] | None
    ) -> None:
        async with self._room:
            answers: list[_Answer]
            if holder is None:
                answers = [(bytes(end - start), True) for _, start, end in load]
            elif isinstance(holder, int):
                answers, changes = await self._read_from(holder, list(load))
                self._replica.early_bytes.expect(holder, changes)
            elif (data := await self._get(holder)) is None:
                return self._give_back(number, load)
            else:
                chunk = memoryview(data)
                if any(end - origin > len(chunk) for (_, _, end), origin in load.items()):
                    raise StoreError(f"invalid tree: an extent runs past the end of chunk {holder}", "invalid")
                answers = [(chunk[start - origin : end - origin], True) for (_, start, end), origin in load.items()]
            if earlier:  # it has its room already
                await asyncio.wait([earlier])
            for count, (file_id, run) in enumerate(itertools.groupby(zip(load, answers, strict=True), _file_of)):
                await self._fill(number, file_id, list(run))
                if count % 32 == 0:
                    self._arrived.notify()
                    await asyncio.sleep(0)
        await self._end_load(number, load, answers)

    async def _load_rows(self, number: int, file_id: int, rows: dict[Piece, int]) -> None:
        """`rows` has the node that holds each."""
        by_node: dict[int, list[Piece]] = defaultdict(list)
        for row, node in rows.items():
            by_node[node].append(row)
        async with self._room:
            found, replies = {}, await together(itertools.starmap(self._read_from, by_node.items()))
            for node, (answers, changes) in zip(by_node, replies, strict=True):
                self._replica.early_bytes.expect(node, changes)
                found[node] = iter(answers)
            joined = _joined_answers((row, next(found[node])) for row, node in rows.items())
            await self._fill(number, file_id, joined)
        await self._end_load(number, [piece for piece, _ in joined], [answer for _, answer in joined])

    async def _end_load(self, number: int, load: Iterable[Piece], answers: Iterable[_Answer]) -> None:
        if not all(is_current for _, is_current in answers):  # a later change to these bytes will arrive
            await asyncio.sleep(_RETRY_S)
            self._give_back(number, load)
        self._arrived.notify()

    def _give_back(self, number: int, load: Iterable[Piece]) -> None:
        """What the fetch has not brought is asked for again by whoever needs it."""
        for piece in load:
            for start, end in self._still_awaited(number, piece):
                self._replica.missing[piece[0]].set(start, end, UNASKED)
        self._arrived.notify()

    def _still_awaited(self, number: int, piece: Piece) -> list[tuple[int, int]]:
        """A write, here or elsewhere, takes a range away from the fetch that is under way for it."""
        missing = self._replica.missing.get(piece[0])
        return [(start, end) for start, end, fetch in missing.within(*piece[1:]) if fetch == number] if missing else []

    def _whole_pieces(self, number: int, pieces: Sequence[Piece]) -> set[tuple[int, int]]:
        """Ranges of one file that the fetch still awaits. For many rows, one pass is quicker than a search for each."""
        missing = self._replica.missing.get(pieces[0][0])
        if not missing or not _are_close([piece[1:] for piece in pieces]):
            return set()
        return {(start, end) for start, end, fetch in missing.within(pieces[0][1], pieces[-1][2]) if fetch == number}

    async def _fill(self, number: int, file_id: int, answers: list[tuple[Piece, _Answer]]) -> None:
        replica = self._replica
        if not any(self._still_awaited(number, piece) for piece, _ in answers):
            return
        with replica.pinned(file_id):
            inode, fd = replica.model.inodes[file_id], await replica.open(file_id, os.O_RDWR)
            entry, present = replica.entry(file_id), []
            try:
                async with entry.lock:
                    replica.drain()
                    replica.verify(inode, fd)
                    untouched = self._whole_pieces(number, [piece for piece, _ in answers])
                    for piece, (data, is_current) in answers:
                        # A mapping cannot wait for that later change, so it gets even bytes that are out of date.
                        if not (is_current or replica.may_be_mapped(file_id)):
                            continue
                        ranges = [piece[1:]] if piece[1:] in untouched else self._still_awaited(number, piece)
                        for start, end in ranges:
                            await self._preserve(file_id, start, end, fd)
                            await write_at(fd, memoryview(data)[start - piece[1] : end - piece[1]], start)
                        present += ranges if is_current else []
                    replica.restore_times(inode, fd)
                    os.close(fd)  # before the file may be executed
                    fd = -1
                    replica.mark_present(file_id, present)
            finally:
                if fd >= 0:
                    os.close(fd)

    async def _get(self, chunk: Digest) -> Data | None:
        """None for a piece that has gone from its plain file. That fails only those who wait for it."""
        self._gone.pop(chunk, None)
        while True:
            try:
                return await self._context.reader.get(chunk)
            except StoreError as error:
                if error.code == "moved":
                    self._gone[chunk] = str(error)
                    return None
                if error.code != "unreachable":
                    raise
            await asyncio.sleep(0.5)

    async def _read_from(self, node: int, pieces: list[Piece]) -> tuple[list[_Answer], int]:
        if node not in self._channels:
            self._channels[node] = PeerChannel(self._context, node, _PURPOSE)
        reply = tuple[list[tuple[memoryview, bool]], int]
        answers, changes = await self._channels[node].call(Read(pieces=pieces), reply)
        return list(answers), changes

    async def _accept(self, _: int, link: Link) -> None:
        self._served.add(channel := Channel(link, Read, self._serve))
        try:
            await channel.wait_closed()
        finally:
            self._served.discard(channel)

    async def _serve(self, _: Channel, request: Read) -> tuple[list[_Answer], int]:
        if sum(abs(end - start) for _, start, end in request.pieces) > _LOAD_BYTES:
            raise Refusal("a read of file content is too large", "too_large")
        answers = await self._tasks.start(self._read_all_own(request.pieces))  # so that it ends with the incarnation
        return answers, self._replica.file_table.header.changes

    async def _read_all_own(self, pieces: list[Piece]) -> list[_Answer]:
        answers: list[_Answer] = []
        async with self._room_to_serve:
            for file_id, run in itertools.groupby(pieces, lambda piece: piece[0]):
                answers += await self._read_own(file_id, [piece[1:] for piece in run])
        return answers

    async def _read_own(self, file_id: int, ranges: list[tuple[int, int]]) -> list[_Answer]:
        replica = self._replica
        if not replica.is_file(file_id):
            return [(bytes(end - start), False) for start, end in ranges]
        answers: list[_Answer] = []
        with replica.pinned(file_id):
            fd = await replica.open(file_id, os.O_RDONLY)
            try:
                async with replica.entry(file_id).lock:
                    replica.drain()
                    inode = replica.model.inodes[file_id]
                    if replica.entry(file_id).lock.torn:
                        replica.verify(inode, fd)
                    spans = inode.sources.within(ranges[0][0], ranges[-1][1]) if _are_close(ranges) else []
                    fresh = {(start, end) for start, end, source in spans if isinstance(source, Fresh)}
                    pieces = [(start, bytearray(end - start)) for start, end in ranges]
                    if held := replica.held.get(file_id):
                        await held.read_to_send(fd, pieces)
                    for (start, end), (_, data) in zip(ranges, pieces, strict=True):
                        if not held:
                            await read_at(fd, memoryview(data)[: max(inode.size - start, 0)], start)
                        answers.append((data, (start, end) in fresh or _is_all_own(inode.sources, start, end)))
            finally:
                os.close(fd)
        return answers


def _by_piece(sources: Spans[Source], start: int, end: int) -> Iterator[tuple[int, int, Source]]:
    """A dataset's large file has one source, which this divides into pieces that a reader can get."""
    for low, high, source in sources.within(start, end):
        chunk = source.chunk if isinstance(source, InChunk) else ""
        if not is_in_dataset(chunk) or (address := Address.parse(chunk)).number != ALL_PIECES:
            yield low, high, source
            continue
        for origin in range(low - low % MAX_CHUNK_BYTES, high, MAX_CHUNK_BYTES):
            piece = InChunk(str(address._replace(number=origin // MAX_CHUNK_BYTES)), origin)
            yield max(low, origin), min(high, origin + MAX_CHUNK_BYTES), piece


def _are_close(ranges: Sequence[tuple[int, int]]) -> bool:
    """Whether they are many, with room for few others like them in between."""
    if len(ranges) < _MANY_PIECES:
        return False
    return ranges[-1][1] - ranges[0][0] < _MOST_BETWEEN * sum(end - start for start, end in ranges)


def _are_rows(unasked: Sequence[tuple[Piece, Source | None]]) -> bool:
    """Whether they are many, short, and all at other nodes."""
    return len(unasked) >= _MANY_PIECES and all(
        isinstance(source, AtNode) and end - start <= _LONGEST_ROW_BYTES for (_, start, end), source in unasked
    )


def _joined_answers(answers: Iterable[tuple[Piece, _Answer]]) -> list[tuple[Piece, _Answer]]:
    """For pieces of one file, in order."""
    runs: list[tuple[int, int, bytearray, bool]] = []
    last_end = -1
    for (file_id, start, end), (data, is_current) in answers:
        if start == last_end and is_current == runs[-1][3]:
            runs[-1][2].extend(data)
        else:
            runs.append((file_id, start, bytearray(data), is_current))
        last_end = end
    return [((file_id, start, start + len(data)), (data, is_current)) for file_id, start, data, is_current in runs]


def _file_of(answered: tuple[Piece, _Answer]) -> int:
    return answered[0][0]


def _joined(pieces: Iterable[Piece]) -> list[Piece]:
    """The same bytes, in ranges that do not overlap."""
    files: dict[int, Spans[None]] = defaultdict(Spans)
    for file_id, start, end in pieces:
        files[file_id].set(max(start, 0), end, None)
    return [(file_id, start, end) for file_id, spans in files.items() for start, end, _ in spans.within()]


def _is_all_own(sources: Spans[Source], start: int, end: int) -> bool:
    return sum(high - low for low, high, source in sources.within(start, end) if _is_own(source)) == end - start


def _is_own(source: Source) -> bool:
    return not isinstance(source, AtNode) and (not isinstance(source, InChunk) or source.written_here)


def _holder(source: Source | None) -> Digest | int | None:
    return source.chunk if isinstance(source, InChunk) else source.node if isinstance(source, AtNode) else None


def _split(pieces: Iterable[Piece]) -> list[dict[Piece, int]]:
    loads: list[dict[Piece, int]] = []
    room_bytes = 0
    for file_id, start, end in pieces:
        while start < end:
            if not room_bytes or len(loads[-1]) == _LOAD_PIECES:
                loads.append({})
                room_bytes = _LOAD_BYTES
            stop = min(end, start + room_bytes)
            loads[-1][file_id, start, stop] = 0
            room_bytes, start = room_bytes - (stop - start), stop
    return loads
