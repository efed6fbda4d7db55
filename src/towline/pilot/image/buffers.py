"""Memory that a parked process copies its pages into, and from which the proxy stores them.

A first touch of a page costs several times as much as the copy. So buffers are allocated before the ranks park, and are
kept from one cut to the next for as long as the node can spare them: see accounts/memory.py.
"""

import asyncio
import contextlib
import ctypes
import fcntl
import functools
import mmap
import os
import weakref
from collections.abc import Iterable, Mapping
from concurrent.futures import Executor
from typing import NamedTuple

from towline.host.clock import now_s
from towline.host.descriptors import memfd_create
from towline.host.resources import spare_bytes
from towline.pilot.accounts.descriptors import JobDescriptors, Use
from towline.pilot.accounts.memory import NodeMemory
from towline.pilot.memory import family, own_bytes
from towline.pilot.process import procfs
from towline.pilot.process.layout import PAGE_BYTES
from towline.pilot.process.remote_process import Call
from towline.store import pool

_MEMORY_POLL_S = 0.25
_UNCOUNTED_GROWTH_SHARE = 1 / 64  # of kept buffers. The account's cushion covers it, which spares the pause a count
_POOL_NEEDS_SPARE_BYTES = 1 << 30
_NEGLIGIBLE_BYTES = _ALLOCATION_BYTES = 16 << 20
_HUGE_PAGE_BYTES = 2 << 20
_MAP_FIXED, _MADV_COLLAPSE = 0x10, 25
_F_ADD_SEALS, _SEAL_GROW = 1033, 4


class Buffer:
    """A file in memory. It has no `close`, since the thread of a cancelled cut may still be using it."""

    def __init__(self) -> None:
        self.fd = memfd_create("towline-image", may_be_sealed=True)
        self.promised_bytes, self.is_in_use, self.is_recalled = 0, False, False  # as a `Loan`
        self._huge_bytes = 0  # how far huge pages have been asked for
        self._windows: set[int] = set()  # the offsets of those that have been prepared
        weakref.finalize(self, os.close, self.fd)

    @property
    def used_bytes(self) -> int:
        return os.fstat(self.fd).st_blocks * 512

    @property
    def unallocated_bytes(self) -> int:
        return self.promised_bytes and max(0, self.promised_bytes - self.used_bytes)

    def empty(self) -> None:
        """The seal also ends a copy or an allocation that is under way."""
        fcntl.fcntl(self.fd, _F_ADD_SEALS, _SEAL_GROW)
        os.ftruncate(self.fd, 0)

    def allocate(self, size_bytes: int, until_s: float, is_awaited: bool = False) -> None:
        """Blocks. It changes no contents, so it may overlap with a copy. If time runs out, the next call goes on.

        A new buffer gets small pages, and a later call turns them into huge ones. A virtual machine may take seconds
        for a gigabyte of fresh huge pages, and the ranks would have to allocate the rest in their pause. That pays
        only over many cuts, so it is not done for one that `is_awaited`.
        """
        used_bytes = self.used_bytes
        with contextlib.suppress(OSError):  # the copy will meet the same trouble, and report it
            for offset in range(used_bytes, size_bytes, _ALLOCATION_BYTES):
                if now_s() < until_s:
                    os.posix_fallocate(self.fd, offset, min(_ALLOCATION_BYTES, size_bytes - offset))
            while not is_awaited and self._huge_bytes + _ALLOCATION_BYTES <= used_bytes and now_s() < until_s:
                self._ask_for_huge_pages(self._huge_bytes, _ALLOCATION_BYTES)
                self._huge_bytes += _ALLOCATION_BYTES

    def prepare_window(self, offset: int, length: int) -> None:
        """For a stretch through which many pages are about to pass. It blocks, and may change its contents."""
        if offset not in self._windows:
            self._windows.add(offset)
            with contextlib.suppress(OSError):  # whoever uses it will meet the same trouble
                for end in range(offset + _HUGE_PAGE_BYTES, offset + length + 1, _HUGE_PAGE_BYTES):
                    os.pwrite(self.fd, b"\0", end - 1)  # a huge page is made only in place of a small one
                self._ask_for_huge_pages(offset, length)

    def _ask_for_huge_pages(self, offset: int, length: int) -> None:
        """Huge pages nearly halve the cost of writing and reading the buffer.

        Linux gives them from 6.1 on, even where they are off for shared memory, to a stretch that is mapped at a round
        address. Where it does not, nothing is lost.
        """
        with mmap.mmap(-1, length + _HUGE_PAGE_BYTES, mmap.MAP_PRIVATE) as room:
            start = ctypes.addressof(ctypes.c_char.from_buffer(room))
            skip = -start % _HUGE_PAGE_BYTES
            flags = mmap.MAP_SHARED | _MAP_FIXED
            procfs.system_call(Call.MMAP, start + skip, length, mmap.PROT_READ, flags, self.fd, offset)
            with contextlib.suppress(OSError):  # `room.madvise` would keep the interpreter's lock
                procfs.system_call(Call.MADVISE, start + skip, length, _MADV_COLLAPSE)


class Room(NamedTuple):
    """A buffer, and how much of a process's memory it may take."""

    buffer: Buffer
    size_bytes: int


class Buffers:
    """Those of one job."""

    def __init__(self, threads: Executor, memory: NodeMemory, descriptors: JobDescriptors) -> None:
        self._threads, self._memory, self._descriptors = threads, memory, descriptors
        self._kept: dict[int, Buffer] = {}  # by pid: those that no cut is using
        descriptors.give_back_buffers = self._drop
        self._watching = asyncio.create_task(self._watch_pool())

    async def prepare(self, first_pids: Iterable[int], within_s: float, is_awaited: bool) -> None:
        """Allocates buffers for these processes and their descendants, which still run, ahead of a cut."""
        sizes = {pid: own_bytes(pid) for first in first_pids for pid in family(first)}
        if sum(sizes.values()) >= _NEGLIGIBLE_BYTES:
            with self._memory.lock:
                self.keep(rooms := self.take(sizes))
                for buffer, size_bytes in rooms.values():
                    buffer.promised_bytes = size_bytes
            loop, until_s = asyncio.get_running_loop(), now_s() + within_s
            jobs = (functools.partial(Buffer.allocate, *room, until_s, is_awaited) for room in rooms.values())
            try:
                await asyncio.gather(*(loop.run_in_executor(self._threads, job) for job in jobs))
            finally:
                for buffer in (buffer for buffer, _ in rooms.values() if not buffer.is_in_use):
                    buffer.promised_bytes = 0

    def take(self, sizes: Mapping[int, int]) -> dict[int, Room]:
        """As much as the node can spare. All wait for the slowest, so each gets the same share of what it lacks.

        A process that gets no buffer for want of a descriptor is read while it is parked, as when memory is short.
        """
        with self._memory.lock:
            kept, self._kept = self._kept, {}
            buffers = {pid: kept.pop(pid) for pid in sizes if pid in kept and not kept[pid].is_recalled}
            self._free(kept)
            without = sorted(sizes.keys() - buffers.keys(), key=sizes.__getitem__, reverse=True)
            spare = max(0, self._descriptors.take_spare(Use.BUFFERS, len(sizes)) - len(buffers))
            buffers |= {pid: Buffer() for pid in without[:spare]}
            lacking, short_share = {}, 0.0
            for pid, buffer in buffers.items():
                buffer.is_in_use, buffer.promised_bytes, lacking[pid] = True, 0, max(0, sizes[pid] - buffer.used_bytes)
            if (more_bytes := sum(lacking.values())) > _UNCOUNTED_GROWTH_SHARE * sum(map(sizes.__getitem__, buffers)):
                short_share = min(max(1 - self._memory.lendable_bytes() / more_bytes, 0), 1)
            for pid, buffer in buffers.items():
                buffer.promised_bytes = int(sizes[pid] - short_share * lacking[pid]) // PAGE_BYTES * PAGE_BYTES
            rooms = {pid: Room(each, each.promised_bytes) for pid, each in buffers.items() if each.promised_bytes}
            self._memory.lend(room.buffer for room in rooms.values())
            self._descriptors.note(Use.BUFFERS, len(rooms))
            return rooms

    def keep(self, rooms: Mapping[int, Room]) -> None:
        for pid, (buffer, _) in rooms.items():
            self._kept[pid], buffer.is_in_use, buffer.promised_bytes = buffer, False, 0
        self._descriptors.note(Use.BUFFERS, len(self._kept))

    def _drop(self) -> None:
        """Any thread may call it."""
        kept, self._kept = self._kept, {}
        if kept:
            self._descriptors.note(Use.BUFFERS, 0)
            self._free(kept)

    def _free(self, buffers: dict[int, Buffer]) -> None:
        if buffers:
            self._threads.submit(buffers.clear)  # freeing gigabytes takes a while

    async def _watch_pool(self) -> None:
        while True:
            await asyncio.sleep(_MEMORY_POLL_S)
            needed_bytes = _POOL_NEEDS_SPARE_BYTES + self._memory.claimed_bytes
            if pool.idle_bytes() > _NEGLIGIBLE_BYTES and spare_bytes() < needed_bytes:
                self._threads.submit(pool.release_idle)

    def close(self) -> None:
        if not self._watching.cancelling():  # the threads are gone by a second call
            self._watching.cancel()
            self._drop()
            self._threads.submit(pool.release_idle)
