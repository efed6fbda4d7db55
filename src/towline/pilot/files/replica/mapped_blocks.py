"""Finds what processes have stored into a file through a mapping, which no call shows, by the digests of its blocks.

A block's entry is the digest of the bytes that the log and every other node have, or else it is unknown. A write, a
truncation, or sending other bytes than were digested makes it unknown. A hole counts as zeros.
"""

import asyncio
import errno
import os
from collections.abc import Iterable, Iterator

from blake3 import blake3

from towline.pilot.files.replica.model import Source
from towline.pilot.files.replica.spans import END, Spans

_BLOCK_BYTES, _DIGEST_BYTES = 64 << 10, 16
_ZEROS, _OF_ZEROS = bytes(_BLOCK_BYTES), b""


class MappedBlocks:
    """The caller holds the file's lock, except in `begin`."""

    def __init__(self) -> None:
        self._digests: dict[int, bytes] = {}  # by offset. A block of zeros needs none
        self.unknown = Spans[None]()  # the model adds what is written or cut off

    async def begin(self, fd: int) -> None:
        self._digests = await asyncio.to_thread(_digests_of, os.dup(fd), 0, END)

    async def read_to_send(self, fd: int, pieces: list[tuple[int, bytearray]]) -> None:
        """Fills each buffer from its offset. A store may come at any time, so the very bytes that go are digested."""
        for at, digest in await asyncio.to_thread(_read_and_digest, os.dup(fd), pieces):
            if digest != self._digests.get(at, _OF_ZEROS):
                self.unknown.set(at, at + _BLOCK_BYTES, None)

    async def take_changed(self, fd: int, logged: Spans[Source], start: int, end: int) -> list[tuple[int, int]]:
        """The blocks around that range which must be logged as written. `logged` is where the log has content."""
        start, end = start - start % _BLOCK_BYTES, min(end + -end % _BLOCK_BYTES, END)
        found, size_bytes = await asyncio.to_thread(_digests_of, os.dup(fd), start, end), os.fstat(fd).st_size
        for at in self._perhaps_not_zeros(logged, start, end) - found.keys():
            if logged.first_within(at, at + _BLOCK_BYTES):  # a hole has been punched, as by MADV_REMOVE
                found[at] = _OF_ZEROS
            else:
                self._digests.pop(at, None)
        changed = Spans[None]()
        for at, digest in found.items():
            if digest != self._digests.get(at, _OF_ZEROS) or self.unknown.first_within(at, at + _BLOCK_BYTES):
                changed.set(at, min(at + _BLOCK_BYTES, size_bytes), None)
        self._digests |= found
        self.unknown.clear(start, end)
        return [(low, high) for low, high, _ in changed.within()]

    def note_logged(self, changed: Iterable[tuple[int, int]]) -> None:
        """The model has taken those blocks for writes, but their digests are known."""
        for start, end in changed:
            self.unknown.clear(start, end)

    def _perhaps_not_zeros(self, logged: Spans[Source], start: int, end: int) -> set[int]:
        asked = _blocks(start, end)
        digested = self._digests if len(self._digests) < len(asked) else asked
        blocks = {at for at in digested if at in asked and self._digests.get(at)}
        for low, high, _ in self.unknown.within(start, end):
            blocks.update(at for first, last, _ in logged.within(low, high) for at in _blocks(first, last))
        return blocks


def _blocks(start: int, end: int) -> range:
    return range(start - start % _BLOCK_BYTES, end, _BLOCK_BYTES)


def _digest(data: bytes) -> bytes:
    return _OF_ZEROS if _ZEROS.startswith(data) else blake3(data).digest(_DIGEST_BYTES)


def _read_and_digest(fd: int, pieces: list[tuple[int, bytearray]]) -> list[tuple[int, bytes]]:
    """Closes `fd`. Neighbouring pieces of one block come from one read of it."""

    def read() -> Iterator[tuple[int, bytes]]:
        last, data = -1, b""
        for start, into in pieces:
            for at in _blocks(start, start + len(into)):
                if at != last:
                    last, data = at, os.pread(fd, _BLOCK_BYTES, at)
                    yield at, _digest(data)
                part, offset = memoryview(data)[max(start - at, 0) : start + len(into) - at], max(at - start, 0)
                into[offset : offset + len(part)] = part

    try:
        return list(read())
    finally:
        os.close(fd)


def _digests_of(fd: int, start: int, end: int) -> dict[int, bytes]:
    """Passes over holes, and closes `fd`."""
    digests = {}
    try:
        while start < end:
            start = os.lseek(fd, start, os.SEEK_DATA) // _BLOCK_BYTES * _BLOCK_BYTES
            if start >= end or not (data := os.pread(fd, _BLOCK_BYTES, start)):
                break
            digests[start] = _digest(data)
            start += _BLOCK_BYTES
    except OSError as error:
        if error.errno != errno.ENXIO:  # only holes are left
            raise
    finally:
        os.close(fd)
    return digests
