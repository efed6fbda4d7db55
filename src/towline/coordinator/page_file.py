"""Keeps a replica's copy of the archive out of its memory, in a file that has no name and ends with the process.

The control store has the pages that count. This copy lets the leader read one without waiting for a commit or a quorum.
"""

import contextlib
import os
import tempfile
import weakref
import zlib
from collections import defaultdict
from collections.abc import Iterator, MutableMapping
from pathlib import Path
from typing import NamedTuple

from towline.coordinator.control.checksum import Damaged

_BLOCK_BYTES = 4096


class _Extent(NamedTuple):
    offset: int
    size_bytes: int
    crc: int


def _blocks(size_bytes: int) -> int:
    return -(-size_bytes // _BLOCK_BYTES)


class PageFile(MutableMapping[str, bytes]):
    """A page that the disk does not take stays in memory. One that it does not give back intact raises Damaged."""

    def __init__(self, directory: Path) -> None:
        self._directory, self._end = directory, 0
        self._fd: int | None = None
        self._pages: dict[str, _Extent | bytes] = {}
        self._free: dict[int, list[int]] = defaultdict(list)  # offsets, by the number of blocks there

    def __len__(self) -> int:
        return len(self._pages)

    def __iter__(self) -> Iterator[str]:
        return iter(self._pages)

    def __contains__(self, key: object) -> bool:
        return key in self._pages

    def __getitem__(self, key: str) -> bytes:
        if isinstance(page := self._pages[key], bytes):
            return page
        with contextlib.suppress(OSError):
            if zlib.crc32(value := os.pread(self._file(), page.size_bytes, page.offset)) == page.crc:
                return value
        raise Damaged(f"its working copy of {key} in {self._directory} cannot be read back")

    def __setitem__(self, key: str, value: bytes) -> None:
        if key in self._pages:
            del self[key]
        self._pages[key], free = value, self._free[_blocks(len(value))]
        with contextlib.suppress(OSError):
            if os.pwrite(self._file(), value, offset := free[-1] if free else self._end) == len(value):
                self._pages[key] = _Extent(offset, len(value), zlib.crc32(value))
                self._end = max(self._end, offset + _blocks(len(value)) * _BLOCK_BYTES)
                del free[-1:]

    def __delitem__(self, key: str) -> None:
        if isinstance(page := self._pages.pop(key), _Extent):
            self._free[_blocks(page.size_bytes)].append(page.offset)

    def _file(self) -> int:
        if self._fd is None:
            with tempfile.TemporaryFile(dir=self._directory) as file:
                self._fd = os.dup(file.fileno())
            weakref.finalize(self, os.close, self._fd)
        return self._fd
