"""Writes jobs' live output to one of our own streams, and takes lines back out if that is a file of our own."""

import contextlib
import errno
import fcntl
import os
import select
import stat
import threading
from array import array
from collections.abc import Hashable

_COPY_BYTES = 4 << 20


class Transcript:
    def __init__(self, fd: int) -> None:
        self._fd = fd
        self._is_ours = stat.S_ISREG(os.fstat(fd).st_mode)  # a file to which nobody else has written since we began
        self._sources: dict[Hashable, int] = {}
        # The runs of bytes that we have written, up to the end of the file: whose each is, and how long.
        self._whose, self._lengths = array("i"), array("q")
        self._end = os.fstat(fd).st_size
        self._turns = threading.Lock()  # our notes come from other threads

    def write(self, source: Hashable, data: bytes) -> None:
        """Bypasses Python's buffers: a thread blocked on a slow reader would hold their lock, and we could not exit."""
        with self._turns:
            rest = memoryview(data)
            while rest:
                try:
                    rest = rest[os.write(self._fd, rest) :]
                except BlockingIOError:
                    select.select([], [self._fd], [])
            self._note_written(source, len(data))

    def _note_written(self, source: Hashable, length: int) -> None:
        if self._is_ours:
            whose, self._end = self._sources.setdefault(source, len(self._sources)), self._end + length
            if self._whose and self._whose[-1] == whose:
                self._lengths[-1] += length
            else:
                self._whose.append(whose)
                self._lengths.append(length)

    def withdraw(self, source: Hashable, length: int) -> bool:
        """Removes the last bytes that came from the source. Returns False if that cannot be done."""
        with self._turns, contextlib.ExitStack() as stack:
            self._is_ours = self._is_ours and os.fstat(self._fd).st_size == self._end and self._writes_at_end()
            try:
                if self._is_ours:
                    fd = os.open(f"/proc/self/fd/{self._fd}", os.O_RDWR)
                    stack.callback(os.close, fd)
            except OSError:  # we may write to it, and no more
                self._is_ours = False
            if self._is_ours:
                self._close_gaps(fd, self._cut_out(self._sources[source], length))
            return self._is_ours

    def _writes_at_end(self) -> bool:
        appends = fcntl.fcntl(self._fd, fcntl.F_GETFL) & os.O_APPEND
        return bool(appends) or os.lseek(self._fd, 0, os.SEEK_CUR) == self._end

    def _cut_out(self, whose: int, length: int) -> list[tuple[int, int]]:
        """Shortens the source's last runs. Returns the ranges of the file that they have lost, in order."""
        gaps, end, index = [], self._end, len(self._whose)
        while length:
            index -= 1
            start = end - self._lengths[index]
            if self._whose[index] == whose and (cut := min(length, self._lengths[index])):
                gaps.append((end - cut, end))
                self._lengths[index] -= cut
                length -= cut
            end = start
        return gaps[::-1]

    def _close_gaps(self, fd: int, gaps: list[tuple[int, int]]) -> None:
        to = gaps[0][0]
        for (_, start), (end, _) in zip(gaps, [*gaps[1:], (self._end, 0)], strict=True):
            while start < end:
                moved = os.pwrite(fd, os.pread(fd, min(end - start, _COPY_BYTES), start), to)
                if not moved:
                    raise OSError(errno.EIO, "another program has cut it short")
                start, to = start + moved, to + moved
        os.ftruncate(fd, to)
        self._end = os.lseek(self._fd, to, os.SEEK_SET)
