"""Watches for what shows that a file holds a program's state, for `set_files.py`. Every node does, for its own ranks.

A series of one size that is saved whole for each set makes the same calls as a restart file. But a restarted program
reads its state before it replaces it. And it changes the same bytes of a state again and again, while a byte of a
series goes from its fill value to its record's, and stays.
"""

import contextlib
import os
from collections.abc import Callable
from typing import TypeVar

from towline.pilot.files.changes import Change, Compared, ReadAtRestart, Resized, Wrote
from towline.pilot.files.model import Inode
from towline.pilot.files.replica import Replica
from towline.pilot.files.restart_sets import without_numbers

_PIECES, _PIECE_BYTES = 64, 64  # of a sample
_MOST_COMPARISONS = 8  # under one name, in an incarnation
_MOST_FILES = 4096

Sign = ReadAtRestart | Compared
_Key = TypeVar("_Key")
_Value = TypeVar("_Value")


class _Samples:
    """Of the last versions under one name that differ."""

    def __init__(self) -> None:
        self._stride, self._last, self.comparisons = 0, list[bytes](), 0

    def add(self, stride: int, third: bytes) -> tuple[int, int] | None:
        """Of the bytes that the version before this one changed: how many have stayed, and how many are new again."""
        if stride != self._stride:
            self._stride, self._last = stride, []
        if [third] == self._last[-1:]:
            return None
        self._last = [*self._last[-2:], third]
        if len(self._last) < 3:
            return None
        self.comparisons += 1
        changed = [(a, b, c) for a, b, c in zip(*self._last, strict=False) if a != b]
        return sum(b == c for _, b, c in changed), sum(a != c != b for a, b, c in changed)


class StateSigns:
    def __init__(self, replica: Replica, found: list[int], on_sign: Callable[[Sign], None]) -> None:
        """`found`: the files that were written whole for a set before the restart."""
        self._replica, self._on_sign = replica, on_sign
        # With the paths that they had then, until they are changed or seen to be read.
        self._found = {file_id: replica.model.path(file_id) for file_id in found if replica.is_file(file_id)}
        self._written: dict[int, bytes] = {}  # by this node, with the path under which each version has been sampled
        self._samples: dict[bytes, _Samples] = {}  # by path, and by path without its numbers
        replica.model.on_discarding.append(self._on_discarding)
        replica.model.on_writing.append(self._on_writing)

    def _on_discarding(self, inode: Inode) -> None:
        self._note_read(inode.id)
        self._found.pop(inode.id, None)

    def _on_writing(self, inode: Inode, change: Wrote | Resized) -> None:
        self._note_read(inode.id, before_ns=change.time_ns)
        self._found.pop(inode.id, None)

    def _note_read(self, file_id: int, before_ns: int = 2**63) -> None:
        if file_id in self._found and 0 < self._replica.read_ns(file_id) <= before_ns:
            self._on_sign(ReadAtRestart(0, self._found.pop(file_id)))

    def on_own_change(self, change: Change) -> None:
        if isinstance(change, Wrote):
            _put_last(self._written, change.id, b"")

    def on_whole_set(self) -> None:
        model = self._replica.model
        for file_id in list(self._found):
            self._note_read(file_id)
        named = (each for each in self._written if each in model.inodes and not model.inodes[each].is_nameless)
        paths = {file_id: model.path(file_id) for file_id in named}
        new = {path: file_id for file_id, path in paths.items() if path != self._written[file_id]}
        self._written = paths
        for name, file_id in ({without_numbers(path): new[path] for path in sorted(new)} | new).items():
            _put_last(self._samples, name, samples := self._samples.get(name) or _Samples())
            sample = self._sample(file_id) if samples.comparisons < _MOST_COMPARISONS else None
            if sample and (counts := samples.add(*sample)):
                self._on_sign(Compared(0, name, *counts))

    def _sample(self, file_id: int) -> tuple[int, bytes] | None:
        """A small file whole, or pieces at a stride. Those leave out the start, where a series counts its records."""
        with contextlib.suppress(OSError):
            if (fd := self._replica.try_open(file_id, os.O_RDONLY)) is not None:
                try:
                    stride = max(_PIECE_BYTES, (1 << (os.fstat(fd).st_size - 1).bit_length()) // _PIECES)
                    offsets = range((stride - _PIECE_BYTES) // 2, stride * _PIECES, stride)
                    data = b"".join(os.pread(fd, _PIECE_BYTES, offset) for offset in offsets)
                    return (stride, data) if data else None
                finally:
                    os.close(fd)
        return None


def _put_last(recent: dict[_Key, _Value], key: _Key, value: _Value) -> None:
    recent.pop(key, None)
    recent[key] = value
    if len(recent) > _MOST_FILES:
        del recent[next(iter(recent))]
