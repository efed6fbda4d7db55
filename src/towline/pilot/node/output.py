"""The ranks' stdout and stderr, which roll back with their memory.

A rank writes to a pipe, as under `mpiexec`, and the proxy spools what comes out. A stream is what the restored
checkpoint held, which stays in the store, followed by this incarnation's spool.
"""

import asyncio
import contextlib
import fcntl
import functools
import os
import random
import resource
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path

import msgspec

from towline.host.tasks import Wakeup
from towline.pilot.contracts import STDOUT_MODE
from towline.pilot.node.last_lines import last_line_of, says_more
from towline.pilot.node.success.programs import counted
from towline.pilot.node.success.words import WordSearch
from towline.pilot.process.read_ends import ReadEnd
from towline.protocol.base import Digest
from towline.protocol.gang import Printer
from towline.protocol.progress import PrintedLine
from towline.protocol.snapshot import Follow, Printed, RankOutput, Stream
from towline.protocol.spawned import root_rank_of
from towline.store.api import Reader, Writer

CHUNK_BYTES = 1 << 20
MOST_REST_BYTES = 1024
REPLY_BYTES = 1 << 20  # of live output, from one node in one reply
TAIL_BYTES = 2000
TAIL_LINES = 20
_FILES_FOR_EACH_OPEN_SPOOL = 64  # of the proxy's limit


class Spool:
    """One stream of one rank."""

    def __init__(self, path: Path, restored: Stream, reader: Reader) -> None:
        self._path = path
        self._rest = restored.rest  # it counts as the start of the spool
        tail = restored.tail[: max(0, len(restored.tail) - len(self._rest))]
        self._restored = msgspec.structs.replace(restored, size_bytes=restored.size_bytes - len(self._rest), tail=tail)
        self._reader = reader
        self._fd: int | None = None  # most streams stay empty
        self.size_bytes, self.lines = restored.size_bytes, restored.lines
        self.counts_from, self.model_ends_at = restored.counts_from, restored.model_ends_at
        self.programs = restored.programs
        self.full_chunks: list[Digest] = []  # of the spool, which the last cut stored and synced
        self.printed_at = 0.0  # a Unix time. 0 until this incarnation has added to it

    def append(self, data: bytes) -> None:
        self.printed_at = time.time()
        if self._fd is None:
            self._fd = os.open(self._path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        while data:
            written = os.write(self._fd, data)
            self.size_bytes += written
            self.lines += data.count(b"\n", 0, written)
            data = data[written:]

    async def read(self, offset: int, most_bytes: int) -> bytes:
        """Stops at the end of a chunk, so it may return less than there is."""
        for chunk, size_bytes in zip(self._restored.chunks, self._restored.chunk_bytes, strict=True):
            if offset < size_bytes:
                return bytes((await self._reader.get(chunk))[offset : offset + most_bytes])
            offset -= size_bytes
        return self._read_spool(offset, most_bytes)

    def _read_spool(self, offset: int, most_bytes: int) -> bytes:
        start = self._rest[offset : offset + most_bytes]
        if self.size_bytes == self._restored.size_bytes + len(self._rest):
            return start
        with self._path.open("rb") as file:
            return start + os.pread(file.fileno(), most_bytes - len(start), max(0, offset - len(self._rest)))

    async def contains(self, text: str, offset: int, end: int | None, *, skips_traces: bool = False) -> bool:
        end, search = self.size_bytes if end is None else end, WordSearch(text, skips_traces=skips_traces)
        while offset < end and (data := await self.read(offset, min(CHUNK_BYTES, end - offset))):
            if search.feed(data):
                return True
            offset += len(data)
        return search.feed(b"")

    def tail(self) -> str:
        lines = self.bytes_before(self.size_bytes).decode(errors="replace").rstrip().splitlines()
        return "\n".join(lines[-TAIL_LINES:])

    def bytes_before(self, size_bytes: int) -> bytes:
        end = size_bytes - self._restored.size_bytes
        start = max(0, end - TAIL_BYTES)
        return (self._restored.tail + self._read_spool(start, end - start))[-TAIL_BYTES:]

    async def store(self, size_bytes: int, writer: Writer) -> Stream:
        """A last chunk that is not full is put again each time, so that many cuts do not leave many crumbs."""
        counts_from = min(self.counts_from, size_bytes)  # the rank may have called MPI_Init since the cut
        chunks = self._restored.chunks + self.full_chunks
        chunk_bytes = self._restored.chunk_bytes + [CHUNK_BYTES] * len(self.full_chunks)
        for offset in range(sum(chunk_bytes), size_bytes - MOST_REST_BYTES, CHUNK_BYTES):
            data = await self.read(offset, min(CHUNK_BYTES, size_bytes - offset))
            chunks.append(await writer.put(data))
            chunk_bytes.append(len(data))
        stream = Stream(size_bytes=size_bytes, chunks=chunks, chunk_bytes=chunk_bytes, counts_from=counts_from)
        if rest_bytes := size_bytes - sum(chunk_bytes):
            stream.rest = await self.read(size_bytes - rest_bytes, rest_bytes)
        stream.model_ends_at = None if (self.model_ends_at or 0) > size_bytes else self.model_ends_at
        return stream

    def remember(self, synced: Stream) -> None:
        full = (synced.size_bytes - self._restored.size_bytes) // CHUNK_BYTES
        self.full_chunks = synced.chunks[len(self._restored.chunks) :][:full]

    def close(self) -> None:
        """The next `append` opens it again."""
        fd, self._fd = self._fd, None
        if fd is not None:
            os.close(fd)


class FrozenOutput:
    def __init__(self, spools: Mapping[int, tuple[Spool, Spool]]) -> None:
        self._marks = {rank: [(spool, spool.size_bytes) for spool in pair] for rank, pair in spools.items()}
        self._counts = {spool: (spool.lines, spool.programs) for pair in spools.values() for spool in pair}

    async def store(self, writer: Writer) -> Digest:
        outputs, streams = [], {}
        for rank, marks in self._marks.items():
            for spool, size_bytes in marks:
                streams[spool] = await spool.store(size_bytes, writer)
                streams[spool].lines, streams[spool].programs = self._counts[spool]
            stdout, stderr = (streams[spool] for spool, _ in marks)
            stderr.tail = marks[1][0].bytes_before(stderr.size_bytes)
            outputs.append(RankOutput(rank=rank, stdout=stdout, stderr=stderr))
        chunks = [chunk for stream in streams.values() for chunk in stream.chunks]
        manifest = await writer.put_manifest(msgspec.msgpack.encode(outputs), chunks)
        await writer.sync()  # only then may a later cut name these chunks without putting them
        for spool, stream in streams.items():
            spool.remember(stream)
        return manifest

    def discard(self) -> None:
        pass


class Output:
    """The streams of one node's ranks. `on_error` hears of a spool that cannot be written."""

    def __init__(self, directory: Path, reader: Reader, on_error: Callable[[str], None]) -> None:
        self._directory = directory
        self._reader = reader
        self._on_error = on_error
        self._spools: dict[int, tuple[Spool, Spool]] = {}
        self._pipes: dict[int, tuple[ReadEnd, Spool]] = {}
        self._open_spools: dict[Spool, None] = {}  # the least recently written first
        self._most_open_spools = max(2, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // _FILES_FOR_EACH_OPEN_SPOOL)
        self._grown = Wakeup()
        self._newest: Spool | None = (
            None  # the last to have got more than white space, unless `_last_line` is from that
        )
        self._last_line: PrintedLine | None = None

    async def start(self, ranks: Iterable[int], saved: Sequence[Digest]) -> None:
        self._directory.mkdir()
        payloads = await asyncio.gather(*map(self._reader.get_manifest, saved))
        restored = {
            output.rank: (output.stdout, output.stderr)
            for payload in payloads
            for output in msgspec.msgpack.decode(payload, type=list[RankOutput])
        }
        homes = set(ranks)
        for rank in sorted(homes.union(rank for rank in restored if root_rank_of(rank) in homes)):
            self._add(rank, *restored.get(rank, (Stream(), Stream())))

    def _add(self, rank: int, stdout: Stream, stderr: Stream) -> None:
        self._spools[rank] = (
            Spool(self._directory / f"{rank}.out", stdout, self._reader),
            Spool(self._directory / f"{rank}.err", stderr, self._reader),
        )

    def open_pipes(self, rank: int) -> tuple[int, int]:
        """The ends for the rank's stdout and stderr, which the caller closes."""
        if rank not in self._spools:  # a new spawned process
            self._add(rank, Stream(), Stream())
        stdout, stderr = map(self._open_pipe, self._spools[rank])
        os.fchmod(stdout, STDOUT_MODE)
        return stdout, stderr

    def _open_pipe(self, spool: Spool) -> int:
        ours, theirs = os.pipe()
        self._pipes[ours] = ReadEnd(ours), spool
        asyncio.get_running_loop().add_reader(ours, self._empty_pipe, ours)
        return theirs

    def _empty_pipe(self, fd: int) -> None:
        try:
            data = os.read(fd, fcntl.fcntl(fd, fcntl.F_GETPIPE_SZ))
        except BlockingIOError:
            return
        if not data:
            self._close_pipe(fd)
            return
        _, spool = self._pipes[fd]
        try:
            self._make_room_for(spool)
            spool.append(data)
            self._newest = self._newest if data.isspace() else spool
        except OSError as error:
            self._on_error(f"output could not be kept in {self._directory}: {error.strerror}")
        self._grown.notify()

    def _make_room_for(self, spool: Spool) -> None:
        self._open_spools[spool] = self._open_spools.pop(spool, None)
        if len(self._open_spools) > self._most_open_spools:
            del self._open_spools[oldest := next(iter(self._open_spools))]
            oldest.close()

    def _close_pipe(self, fd: int) -> None:
        asyncio.get_running_loop().remove_reader(fd)
        _, spool = self._pipes.pop(fd)
        self._open_spools.pop(spool, None)
        spool.close()

    def _drain(self) -> None:
        for fd in list(self._pipes):
            self._empty_pipe(fd)

    def freeze(self) -> FrozenOutput:
        """The ranks must be parked or dead."""
        self._drain()
        return FrozenOutput(self._spools)

    def forget_stored(self) -> None:
        for pair in self._spools.values():
            for spool in pair:
                spool.full_chunks = []

    def stderr_tail(self, rank: int, *, is_joined: bool = False) -> str:
        """`is_joined`: its errors go to its stdout."""
        self._drain()
        return self._spools[rank][not is_joined].tail()

    def last_line(self) -> PrintedLine | None:
        spool, self._newest = self._newest, None
        with contextlib.suppress(OSError):
            if spool and (text := last_line_of(spool.bytes_before(spool.size_bytes))):
                self._last_line = PrintedLine(spool.printed_at, text)
        return self._last_line

    def other_errors(self, ranks: range, known: str, within_s: float) -> tuple[int, str] | None:
        """Answers `FindErrors`."""
        self._drain()
        for rank, (_, spool) in sorted(self._spools.items()):
            with contextlib.suppress(OSError):
                if rank in ranks and spool.printed_at > time.time() - within_s and says_more(spool.tail(), known):
                    return rank, spool.tail()
        return None

    def count_anew(self, rank: int, *, is_model: bool) -> None:
        """`contains` leaves out what the rank has printed so far. With `is_model`, the model prints what follows."""
        self._drain()
        for spool in self._spools[rank]:
            spool.counts_from, spool.model_ends_at = spool.size_bytes, None if is_model else 0
        self._spools[rank][0].programs = -1 if is_model else min(self._spools[rank][0].programs, 0)

    def note_program(self, rank: int, *, is_first: bool) -> None:
        stdout = self._spools[rank][0]
        stdout.programs = counted(stdout.programs, is_first=is_first)

    def end_model(self, rank: int) -> None:
        self._drain()
        for spool in self._spools[rank]:
            if spool.model_ends_at is None:
                spool.model_ends_at = spool.size_bytes

    async def contains(self, text: str, *, skips_traces: bool = False) -> set[Printer]:
        """Who has printed it as whole words. The `before` step does not speak for the program."""
        self._drain()
        printers: set[Printer] = set()
        for spool in self._spools_of_ranks():
            contains = functools.partial(spool.contains, text, spool.counts_from, skips_traces=skips_traces)
            if await contains(spool.model_ends_at):
                return {"the model"}
            has_more = spool.model_ends_at is not None
            if "a rank" not in printers and has_more and await contains(None):
                printers.add("a rank")
        return printers

    def most_programs(self) -> int:
        return max((spool.programs for spool in self._spools_of_ranks()), default=0)

    async def contained_before_start(self, text: str) -> bool:
        """Whether what `contains` leaves out has the text."""
        return any([await spool.contains(text, 0, spool.counts_from) for spool in self._spools_of_ranks()])

    def _spools_of_ranks(self) -> list[Spool]:
        return [spool for rank, pair in self._spools.items() if rank != -1 for spool in pair]

    async def await_lines(self, lines: Mapping[int, tuple[int, int]], wait_s: float) -> bool:
        """Whether this node's processes have printed so many by then."""
        wanted = [each for rank, pair in self._spools.items() for each in zip(pair, lines.get(rank, ()), strict=False)]
        return await self._grown.until(lambda: all(spool.lines >= count for spool, count in wanted), wait_s)

    async def follow(self, request: Follow) -> list[Printed]:
        def unseen() -> list[tuple[int, bool, Spool, int]]:
            return [
                (rank, stderr, spool, offset)
                for rank, pair in self._spools.items()
                for stderr, spool, offset in zip((False, True), pair, request.seen.get(rank, (0, 0)), strict=True)
                if 0 <= offset < spool.size_bytes
            ]

        await self._grown.until(unseen, request.wait_s)
        streams, reply, room_bytes = unseen(), [], REPLY_BYTES
        if sum(spool.size_bytes - offset for _, _, spool, offset in streams) > room_bytes:
            random.shuffle(streams)  # or the first ranks could crowd out the last for good
        for rank, stderr, spool, offset in streams:
            if room_bytes:
                data = await spool.read(offset, room_bytes)
                reply.append(Printed(rank=rank, stderr=stderr, offset=offset, data=data, lines=spool.lines))
                room_bytes -= len(data)
        return reply

    def close(self) -> None:
        for fd in list(self._pipes):
            self._close_pipe(fd)
