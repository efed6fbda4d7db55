"""Fills a restored process's memory from chunks, in whatever order they arrive, and checks the result as a whole."""

import itertools
import mmap
import os
import queue
from collections.abc import Sequence
from typing import Protocol

import numpy as np
import numpy.typing as npt

from towline.pilot.image import codec
from towline.pilot.image.buffers import Buffer
from towline.pilot.image.packing import unpack
from towline.pilot.image.page_table import RUN, counting_up, run_starts
from towline.pilot.image.pagemap import Stretch
from towline.pilot.image.records import CannotRestore, Memory, Pages, ProcessState
from towline.pilot.image.sharing import are_equal
from towline.pilot.process.layout import PAGE_BYTES, SCRATCH_START
from towline.pilot.process.remote_process import Call, RemoteProcess
from towline.protocol.base import Digest
from towline.store.api import Data

WINDOWS_FD = 0  # in the process, which has no descriptors of its own yet
WINDOWS = 32
_WINDOW_PAGES = 1024  # one preadv can scatter them to at most this many places
_WINDOW_BYTES = _WINDOW_PAGES * PAGE_BYTES
_LEAST_PAGES_FOR_HUGE = 8 * _WINDOW_PAGES  # of a process


class Windows:
    """A node's memory through which decoded pages pass: the proxy maps it, and the processes read it as a file."""

    def __init__(self) -> None:
        self.buffer = Buffer()
        os.ftruncate(self.buffer.fd, WINDOWS * _WINDOW_BYTES)
        self.view = memoryview(mmap.mmap(self.buffer.fd, 0))
        self.free: queue.LifoQueue[int] = queue.LifoQueue()  # offsets; a window costs memory only once it is used
        for number in range(WINDOWS):
            self.free.put(number * _WINDOW_BYTES)


class Filling(Protocol):
    """Fills the memory of one process. The methods block, so they are for threads."""

    chunks: list[Digest]

    def addresses(self) -> npt.NDArray[np.int64]:
        """The addresses of all stored pages, in rising order."""

    def fill(self, index: int, chunk: Data) -> None: ...

    def check(self) -> None:
        """Call it once every chunk is in. Raises CannotRestore if the memory is not what was saved."""


def filling_for(remote: RemoteProcess, state: ProcessState, windows: Windows) -> Filling:
    return Encoded(remote, state.memory, windows) if state.memory else _OfVersion4(remote, state.pages)


def inherit(filling: Filling, template: Filling, kept: Sequence[Stretch]) -> None:
    """For a fork of the filled `template`, whose pages in `kept` stay wherever they are the right ones."""
    assert isinstance(filling, Encoded) and isinstance(template, Encoded), "version 4 has no templates"
    filling.inherit(template, kept)


def _runs_of(addresses: npt.NDArray[np.int64], starts: npt.NDArray[np.int64] | None = None) -> npt.NDArray[np.int64]:
    """A row with the address and length of each run of pages, which is an array of struct iovec."""
    starts = run_starts(np.diff(addresses) == PAGE_BYTES) if starts is None else starts
    return np.column_stack((addresses[starts], np.diff(starts, append=len(addresses)) * PAGE_BYTES))


class Encoded:
    def __init__(self, remote: RemoteProcess, memory: Memory, windows: Windows) -> None:
        if any(not use.runs or len(use.runs) % RUN.itemsize for use in memory.chunks):
            raise CannotRestore("the checkpoint's map of pages is malformed")
        self.chunks = [use.chunk for use in memory.chunks]
        self._remote, self.windows, self._checksum = remote, windows, memory.checksum
        self._key = codec.Key(memory.key)
        runs = np.frombuffer(b"".join(use.runs for use in memory.chunks), RUN)
        self._addresses = counting_up(runs["address"], runs["count"], PAGE_BYTES)
        self._slots = counting_up(runs["slot"], runs["count"], 1).astype(np.uint16)
        self._prints = np.zeros(len(self._slots), codec.FINGERPRINT)
        self._inherited, self._inherited_prints = self._addresses[:0], self._prints[:0]  # by rising address
        self._order = np.argsort(self._addresses, kind="stable")
        pages_before = np.concatenate(([0], np.cumsum(runs["count"], dtype=np.int64)))
        self._firsts = pages_before[np.cumsum([0, *(len(use.runs) // RUN.itemsize for use in memory.chunks)])].tolist()
        # Worked out for all parts at once, since NumPy hands the interpreter's lock to another thread at each step.
        parts = [at for first, end in itertools.pairwise(self._firsts) for at in range(first, end, _WINDOW_PAGES)]
        continues = np.diff(self._addresses, prepend=0) == PAGE_BYTES
        continues[parts] = False
        self._runs = _runs_of(self._addresses, starts := np.flatnonzero(~continues))
        parts.append(len(self._addresses))
        self._first_runs = dict(zip(parts, np.searchsorted(starts, parts).tolist(), strict=True))  # by page

    def addresses(self) -> npt.NDArray[np.int64]:
        return self._addresses[self._order]

    def chunks_within(self, stretches: Sequence[Stretch]) -> dict[int, int]:
        """The indices of those whose pages all lie in these sorted stretches, each with the size of its pages."""
        is_outside = np.searchsorted(np.array(stretches, np.int64).ravel(), self._addresses, "right") % 2 == 0
        outside_before = np.concatenate(([0], np.cumsum(is_outside)))[self._firsts]
        sizes = np.diff(self._firsts) * PAGE_BYTES
        return {index: int(sizes[index]) for index in np.flatnonzero(np.diff(outside_before) == 0).tolist()}

    def inherit(self, template: "Encoded", kept: Sequence[Stretch]) -> None:
        addresses = template.addresses()
        starts, ends = np.searchsorted(addresses, np.array(kept, np.int64).reshape(-1, 2)).T
        indices = counting_up(starts, ends - starts, 1)
        self._inherited, self._inherited_prints = addresses[indices], template._prints[template._order[indices]]
        unwanted = np.setdiff1d(self._inherited, self._addresses, assume_unique=True)
        for address, length in _runs_of(unwanted).tolist() if len(unwanted) else ():
            self._remote.post(Call.MADVISE, address, length, mmap.MADV_DONTNEED)
        self._remote.check()

    def fill(self, index: int, chunk: Data) -> None:
        end = self._firsts[index + 1]
        offset = self.windows.free.get()
        try:
            if len(self._addresses) >= _LEAST_PAGES_FOR_HUGE:
                self.windows.buffer.prepare_window(offset, _WINDOW_BYTES)
            for first in range(self._firsts[index], end, _WINDOW_PAGES):
                self._fill_part(chunk, slice(first, min(first + _WINDOW_PAGES, end)), offset)
        finally:
            self.windows.free.put(offset)

    def _fill_part(self, chunk: Data, part: slice, offset: int) -> None:
        window, addresses = self.windows.view[offset : offset + _WINDOW_BYTES], self._addresses[part]
        codec.decode(self._key, chunk, self._slots[part], window, self._prints[part])
        vectors = self._runs[self._first_runs[part.start] : self._first_runs[part.stop]]
        if len(self._inherited):
            nearest = np.searchsorted(self._inherited, addresses).clip(max=len(self._inherited) - 1)
            is_there = are_equal(self._inherited_prints[nearest], self._prints[part])
            needed = np.flatnonzero(~is_there | (self._inherited[nearest] != addresses))
            if not len(needed):
                return
            decoded = np.frombuffer(window, np.uint8).reshape(-1, PAGE_BYTES)
            decoded[: len(needed)], addresses = decoded[needed], addresses[needed]
            vectors = _runs_of(addresses)
        with self._remote.session():
            at = self._remote.write(SCRATCH_START, vectors.tobytes())
            if self._remote.call(Call.PREADV, WINDOWS_FD, at, len(vectors), offset) != len(addresses) * PAGE_BYTES:
                raise CannotRestore("a process could not be given all of its pages")

    def check(self) -> None:
        if codec.checksum(self.addresses().view(np.uint64), self._prints.take(self._order)) != self._checksum:
            raise CannotRestore("the memory that was restored is not that which the checkpoint saved")


class _OfVersion4:
    """Such an image has no checksum."""

    def __init__(self, remote: RemoteProcess, pages: Sequence[Pages]) -> None:
        self.chunks = [each.chunk for each in pages]
        self._remote, self._pages = remote, pages

    def addresses(self) -> npt.NDArray[np.int64]:
        starts, lengths = np.array([run for each in self._pages for run in each.runs], np.int64).reshape(-1, 2).T
        return np.sort(counting_up(starts, lengths // PAGE_BYTES, PAGE_BYTES))

    def fill(self, index: int, chunk: Data) -> None:
        runs = self._pages[index].runs
        view, offset = memoryview(unpack(chunk, sum(length for _, length in runs))), 0
        with self._remote.session():
            for address, length in runs:
                self._remote.write(address, view[offset : offset + length])
                offset += length
            self._remote.flush()

    def check(self) -> None:
        self._remote.check()
