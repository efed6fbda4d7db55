"""Finds what processes have stored into a file through a mapping, which no call shows, by the digests of its blocks."""

import asyncio
import errno
import os

from blake3 import blake3

from towline.pilot.files.replica.spans import END, Spans

_BLOCK_BYTES, _DIGEST_BYTES = 64 << 10, 16
_ZEROS = bytes(_BLOCK_BYTES)


class MappedBlocks:
    def __init__(self) -> None:
        self._digests: dict[int, bytes] = {}  # by offset. A block of zeros has an empty one, or none
        # Where some node may hold other bytes than were digested, so that an equal digest shows nothing.
        self.doubtful = Spans[None]()

    async def begin(self, fd: int) -> None:
        self._digests = await asyncio.to_thread(_digests_of, os.dup(fd), 0, END)

    async def take_changed(self, fd: int, start: int = 0, end: int = END) -> Spans[None]:
        """The blocks around that range which have changed since they were last taken. No call may change the file."""
        start -= start % _BLOCK_BYTES
        found, size_bytes = await asyncio.to_thread(_digests_of, os.dup(fd), start, end), os.fstat(fd).st_size
        changed = Spans[None]()
        for at, digest in found.items():
            if digest != self._digests.get(at, b"") or self.doubtful.first_within(at, at + _BLOCK_BYTES):
                changed.set(at, min(at + _BLOCK_BYTES, size_bytes), None)
        if (start, end) == (0, END):
            self._digests.clear()
        self._digests |= found
        self.doubtful.clear(start, end)
        return changed


def _digests_of(fd: int, start: int, end: int) -> dict[int, bytes]:
    """Passes over holes, and closes `fd`."""
    digests = {}
    try:
        while start < end:
            start = os.lseek(fd, start, os.SEEK_DATA) // _BLOCK_BYTES * _BLOCK_BYTES
            if start >= end or not (data := os.pread(fd, _BLOCK_BYTES, start)):
                break
            digests[start] = b"" if _ZEROS.startswith(data) else blake3(data).digest(_DIGEST_BYTES)
            start += _BLOCK_BYTES
    except OSError as error:
        if error.errno != errno.ENXIO:  # only holes are left
            raise
    finally:
        os.close(fd)
    return digests
