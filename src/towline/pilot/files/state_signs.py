"""Watches for what shows that a file holds a program's state, for `set_files.py`. Every node does, for its own ranks.

A series of one size that is saved whole for each set makes the same calls as a restart file. But a restarted program
reads its state before it replaces it. And it changes the same bytes of a state again and again, while a byte of a
series goes from its fill value to its record's, and stays. If a restart wipes such bytes out, it has begun a series
anew, whatever it has read. A state in text may grow as its numbers gain digits, but only a series gains words.
"""

import contextlib
import os
from collections.abc import Callable, Iterator
from typing import TypeVar

from towline.pilot.files.changes import Change, Compared, ReadAtRestart, Resized, Wrote
from towline.pilot.files.model import Inode
from towline.pilot.files.replica import Replica
from towline.pilot.files.restart_sets import without_numbers
from towline.pilot.files.snapshot import Earlier

_PIECES, _PIECE_BYTES = 64, 64  # of a sample
_MOST_COMPARISONS = 8  # under one name, in an incarnation
_MOST_FILES = 4096
_RECORD_BYTES, _LONGEST_TEXT_BYTES = 16, 64 << 10  # these bound what is read for each set

Sign = ReadAtRestart | Compared
_Key = TypeVar("_Key")
_Value = TypeVar("_Value")


class _Samples:
    """Of the last versions under one name that differ."""

    def __init__(self) -> None:
        self._stride, self._last, self.comparisons = 0, list[bytes](), 0
        self.size_bytes = self.words = self.told_words = -1

    def add(self, stride: int, third: bytes) -> tuple[dict[int, int], int, int] | None:
        """Of the bytes that the version before this one changed: those that stay, and how many go on or go back."""
        if stride != self._stride:
            self._stride, self._last = stride, []
        if [third] == self._last[-1:]:
            return None
        self._last = [*self._last[-2:], third]
        if len(self._last) < 3:
            return None
        self.comparisons += 1
        offsets = (start + at for start in _starts_of_pieces(stride) for at in range(_PIECE_BYTES))
        changed = [(at, a, b, c) for at, a, b, c in zip(offsets, *self._last, strict=False) if a != b]
        stayed, returned = {at: b for at, _, b, c in changed if b == c}, sum(a == c for _, a, _, c in changed)
        return stayed, len(changed) - len(stayed) - returned, returned


class StateSigns:
    def __init__(self, replica: Replica, earlier: Earlier, on_sign: Callable[[Sign], None]) -> None:
        self._replica, self._on_sign = replica, on_sign
        # The files that a restart found, with the paths that they had then, until they are changed or seen to be read.
        self._found = {each: replica.model.path(each) for each in earlier.written_whole if replica.is_file(each)}
        self._records, self._inherited = dict(earlier.records), set(earlier.records)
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
        for file_id in list(self._found):
            self._note_read(file_id)
        paths = self._written_paths()
        new = {path: file_id for file_id, path in paths.items() if path != self._written[file_id]}
        self._written = paths
        for name, file_id in ({without_numbers(path): new[path] for path in sorted(new)} | new).items():
            _put_last(self._samples, name, samples := self._samples.get(name) or _Samples())
            if samples.comparisons < _MOST_COMPARISONS or samples.words or self._records.get(name):
                with contextlib.suppress(OSError), self._opened(file_id) as fd:
                    self._check_record(name, fd)
                    self._count_words(name, samples, fd)
                    self._compare(name, samples, fd, is_path=name in new)

    def on_end(self) -> None:
        for file_id, path in self._written_paths().items():
            if path in self._inherited:
                with contextlib.suppress(OSError), self._opened(file_id) as fd:
                    self._check_record(path, fd)

    def _written_paths(self) -> dict[int, bytes]:
        model = self._replica.model
        named = (each for each in self._written if each in model.inodes and not model.inodes[each].is_nameless)
        return {file_id: model.path(file_id) for file_id in named}

    @contextlib.contextmanager
    def _opened(self, file_id: int) -> Iterator[int]:
        if (fd := self._replica.try_open(file_id, os.O_RDONLY)) is None:
            raise BlockingIOError
        try:
            yield fd
        finally:
            os.close(fd)

    def _check_record(self, path: bytes, fd: int) -> None:
        if record := self._records.get(path):
            left = {at: byte for at, byte in record.items() if os.pread(fd, 1, at) == bytes([byte])}
            is_begun_anew = path in self._inherited and 2 * len(left) <= len(record)
            if left != record and (is_begun_anew or os.fstat(fd).st_size > max(record)):  # or it is half written
                self._records[path] = left
                self._on_sign(Compared(0, path, record=left, is_begun_anew=is_begun_anew))
        self._inherited.discard(path)

    def _count_words(self, name: bytes, samples: _Samples, fd: int) -> None:
        """The first node hears of it only once the size has changed, since most names come only once."""
        if samples.words and (size_bytes := os.fstat(fd).st_size) not in (0, samples.size_bytes):
            text = os.pread(fd, size_bytes, 0) if size_bytes <= _LONGEST_TEXT_BYTES else b""
            words = len(text.replace(b",", b" ").split()) if text.isascii() and b"\0" not in text else 0
            is_first = samples.words < 0
            samples.size_bytes, samples.words = size_bytes, words if is_first or words == samples.words else 0
            if not is_first and samples.words != samples.told_words:
                samples.told_words = samples.words
                self._on_sign(Compared(0, name, words=samples.words))

    def _compare(self, name: bytes, samples: _Samples, fd: int, *, is_path: bool) -> None:
        if samples.comparisons >= _MOST_COMPARISONS:
            return
        stride = max(_PIECE_BYTES, (1 << (os.fstat(fd).st_size - 1).bit_length()) // _PIECES)
        sample = b"".join(os.pread(fd, _PIECE_BYTES, offset) for offset in _starts_of_pieces(stride))
        if sample and (fates := samples.add(stride, sample)):
            stayed, renewed_bytes, returned_bytes = fates
            sign = Compared(0, name, len(stayed), renewed_bytes)
            if is_path and len(stayed) > renewed_bytes + returned_bytes and not self._records.get(name):
                sign.record = dict(list(stayed.items())[:: 1 + len(stayed) // _RECORD_BYTES])
                _put_last(self._records, name, sign.record)
            self._on_sign(sign)


def _starts_of_pieces(stride: int) -> range:
    """They cover a small file. Of a large one they leave out the start, where a series counts its records."""
    return range((stride - _PIECE_BYTES) // 2, stride * _PIECES, stride)


def _put_last(recent: dict[_Key, _Value], key: _Key, value: _Value) -> None:
    recent.pop(key, None)
    recent[key] = value
    if len(recent) > _MOST_FILES:
        del recent[next(iter(recent))]
