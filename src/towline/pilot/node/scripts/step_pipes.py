"""The pipes of a launched step's ranks on one node. The lead empties and fills them for the step's launcher.

No node saves any of this. At a cut, the lead collects all output, and learns how far each rank has read its input.
"""

import asyncio
import contextlib
import fcntl
import itertools
import os
import termios
from collections.abc import Mapping
from dataclasses import dataclass

from towline.host.tasks import Wakeup
from towline.pilot.contracts import STDOUT_MODE, Stdio
from towline.pilot.process.read_ends import ReadEnd
from towline.protocol import gang

MODEL_MARK = -1  # in place of a descriptor: the piece is not empty where the model begins, and empty where it has ended
PROGRAM_MARK = -2  # likewise: a program has started. The piece is not empty if the rank's first process runs it
_MOST_HELD_BYTES = 256 << 10  # with more, the ranks wait for the launcher
_MOST_REPLY_BYTES = 8 << 20


@dataclass
class _Reader:
    read_end: int  # kept to ask how much is unread
    write_end: int | None  # None once all input is in the pipe
    written_to: int

    @property
    def read_to(self) -> int:
        return self.written_to - int.from_bytes(fcntl.ioctl(self.read_end, termios.FIONREAD, bytes(4)), "little")


class StepPipes:
    def __init__(self, read_to: Mapping[int, int], *, joins_outputs: bool) -> None:
        """`read_to` has those of this node's processes that get input, and how much each has had."""
        self._loop, self._changes = asyncio.get_running_loop(), Wakeup()
        self._joins_outputs = joins_outputs
        self._outputs: dict[int, tuple[int, int]] = {}  # by our end: the process, and its descriptor
        self._read_ends: dict[int, ReadEnd] = {}
        self._pieces: list[gang.Piece] = []
        self._first_piece = self._held_bytes = 0
        self._is_reading, self._is_closed = True, False
        self._starts, self._readers = dict(read_to), dict[int, _Reader]()
        self._input, self._input_at, self._has_all_input = bytearray(), min(read_to.values(), default=0), False

    def open(self, process: int) -> Stdio:
        """The process's ends, which the caller closes."""
        if process in self._starts:
            read_end, write_end = os.pipe()
            os.set_blocking(write_end, False)
            self._readers[process] = _Reader(read_end, write_end, self._starts[process])
        stdin = os.dup(self._readers[process].read_end) if process in self._starts else os.open(os.devnull, os.O_RDONLY)
        os.fchmod(stdout := self._open_output(process, 1), STDOUT_MODE)
        return Stdio(stdin, stdout, os.dup(stdout) if self._joins_outputs else self._open_output(process, 2))

    def _open_output(self, process: int, number: int) -> int:
        ours, theirs = os.pipe()
        self._outputs[ours], self._read_ends[ours] = (process, number), ReadEnd(ours)
        if self._is_reading:
            self._loop.add_reader(ours, self._read, ours)
        return theirs

    def _read(self, fd: int) -> None:
        with contextlib.suppress(BlockingIOError):
            if data := os.read(fd, fcntl.fcntl(fd, fcntl.F_GETPIPE_SZ)):
                self._pieces.append((*self._outputs[fd], data))
                self._hold(len(data))
                self._changes.notify()
            else:
                self._close_output(fd)

    def mark_model(self, process: int, *, is_running: bool) -> None:
        for fd in [fd for fd, (writer, _) in self._outputs.items() if writer == process]:
            self._read(fd)
        self._pieces.append((process, MODEL_MARK, bytes(is_running)))
        self._hold(is_running)
        self._changes.notify()

    def note_program(self, process: int, *, is_first: bool) -> None:
        self._pieces.append((process, PROGRAM_MARK, bytes(is_first)))
        self._hold(is_first)
        self._changes.notify()

    def _hold(self, change_bytes: int) -> None:
        self._held_bytes += change_bytes
        if self._is_reading != (self._held_bytes < _MOST_HELD_BYTES):
            self._is_reading = not self._is_reading
            for fd in self._outputs:
                if self._is_reading:
                    self._loop.add_reader(fd, self._read, fd)
                else:
                    self._loop.remove_reader(fd)

    def _close_output(self, fd: int) -> None:
        self._loop.remove_reader(fd)
        del self._outputs[fd], self._read_ends[fd]

    async def collect(self, request: gang.Collect) -> gang.Collected:
        if (taken := request.since - self._first_piece) > 0:
            self._hold(-sum(len(data) for _, _, data in self._pieces[:taken]))
            self._pieces, self._first_piece = self._pieces[taken:], request.since
        for fd in list(self._outputs) if request.drains else ():
            self._read(fd)
        await self._changes.until(lambda: self._pieces or request.drains or self._is_closed, request.wait_s)
        totals = itertools.accumulate((len(data) for _, _, data in self._pieces), initial=0)
        pieces = [piece for piece, before in zip(self._pieces, totals, strict=False) if before < _MOST_REPLY_BYTES]
        has_more = len(pieces) < len(self._pieces)
        return gang.Collected(first=self._first_piece, pieces=pieces, has_more=has_more, read_to=self._read_to())

    async def feed(self, request: gang.Feed) -> dict[int, int]:
        if request.offset == self._input_at + len(self._input):  # or else the call is a repeat
            self._input += request.data
            self._has_all_input |= request.is_last
        for reader in self._readers.values():
            self._write(reader)
        await self._changes.until(lambda: min(self._read_to().values(), default=-1) != request.since, request.wait_s)
        return self._read_to()

    def _read_to(self) -> dict[int, int]:
        return {process: reader.read_to for process, reader in self._readers.items()}

    def _write(self, reader: _Reader) -> None:
        if reader.write_end is None:
            return
        with contextlib.suppress(BlockingIOError), memoryview(self._input) as view:
            reader.written_to += os.write(reader.write_end, view[reader.written_to - self._input_at :])
        if reader.written_to < self._input_at + len(self._input):
            self._loop.add_writer(reader.write_end, self._write, reader)
        elif self._has_all_input:
            self._close_input(reader)
        else:
            self._loop.remove_writer(reader.write_end)
        done_bytes = min(each.written_to for each in self._readers.values()) - self._input_at
        done_bytes = min(done_bytes, len(self._input))
        del self._input[:done_bytes]
        self._input_at += done_bytes
        self._changes.notify()

    def _close_input(self, reader: _Reader) -> None:
        if reader.write_end is not None:
            self._loop.remove_writer(reader.write_end)
            os.close(reader.write_end)
            reader.write_end = None

    def end_input(self, process: int) -> None:
        """For a process that has ended, so that it holds no other's input back."""
        if reader := self._readers.pop(process, None):
            self._close_input(reader)
            os.close(reader.read_end)
            self._changes.notify()

    def close(self) -> None:
        self._is_closed = True
        self._changes.notify()
        for process in list(self._readers):
            self.end_input(process)
        for fd in list(self._outputs):
            self._close_output(fd)
