"""Memory that a parked process copies its pages into, and from which the proxy stores them.

A first touch of a page costs several times as much as the copy. So buffers are allocated before the ranks park, and are
kept from one cut to the next for as long as the node can spare them.
"""

import asyncio
import contextlib
import ctypes
import functools
import mmap
import os
import resource
import weakref
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import Executor
from typing import ClassVar, NamedTuple

from towline.host.clock import now_s
from towline.host.descriptors import memfd_create
from towline.host.resources import spare_bytes
from towline.pilot.memory import family, own_bytes
from towline.pilot.process import procfs
from towline.pilot.process.layout import PAGE_BYTES
from towline.pilot.process.remote_process import Call
from towline.store import pool

_MEMORY_POLL_S = 0.25
# Of the ranks' memory. The first stays free, for a program that grows while its image is being stored. Kept buffers go
# once less than the second is free.
_LEFT_FREE_SHARE, _LEAST_FREE_SHARE = 0.5, 0.45
_POOL_NEEDS_SPARE_BYTES = 1 << 30
_NEGLIGIBLE_BYTES = _ALLOCATION_BYTES = 16 << 20
_HUGE_PAGE_BYTES = 2 << 20
_RESERVED_DESCRIPTORS = 96  # for what the proxy opens while it stores a cut
_MAP_FIXED, _MADV_COLLAPSE = 0x10, 25


class Buffer:
    """A file in memory. It has no `close`, since the thread of a cancelled cut may still be using it."""

    def __init__(self) -> None:
        self.fd = memfd_create("towline-image")
        self._huge_bytes = 0  # how far huge pages have been asked for
        self._windows: set[int] = set()  # the offsets of those that have been prepared
        weakref.finalize(self, os.close, self.fd)

    @property
    def used_bytes(self) -> int:
        return os.fstat(self.fd).st_blocks * 512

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
    """The buffers that no cut is using, by pid. `unparked` counts the ranks that will need a socket to park."""

    _of_this_proxy: ClassVar[weakref.WeakSet["Buffers"]] = weakref.WeakSet()

    def __init__(self, threads: Executor, unparked: Callable[[], int]) -> None:
        self._threads, self._unparked = threads, unparked
        self._of_this_proxy.add(self)
        self._kept: dict[int, Buffer] = {}
        self._ranks_bytes = 0
        self._watching = asyncio.create_task(self._watch_memory())

    async def prepare(self, first_pids: Iterable[int], within_s: float, is_awaited: bool) -> None:
        """Allocates buffers for these processes and their descendants, which still run, ahead of a cut."""
        sizes = {pid: own_bytes(pid) for first in first_pids for pid in family(first)}
        if sum(sizes.values()) >= _NEGLIGIBLE_BYTES:
            self.keep(rooms := self.take(sizes))
            loop, until_s = asyncio.get_running_loop(), now_s() + within_s
            jobs = (functools.partial(Buffer.allocate, *room, until_s, is_awaited) for room in rooms.values())
            await asyncio.gather(*(loop.run_in_executor(self._threads, job) for job in jobs))

    def take(self, sizes: Mapping[int, int]) -> dict[int, Room]:
        """As much as the node can spare. All wait for the slowest, so each gets the same share of what it lacks."""
        buffers = {pid: self._kept.pop(pid) for pid in sizes if pid in self._kept}
        self._drop()
        if without := sorted(sizes.keys() - buffers.keys(), key=sizes.__getitem__, reverse=True):
            buffers |= {pid: Buffer() for pid in without[: self._spare_descriptors()]}
        self._ranks_bytes = sum(sizes.values())
        lacking = {pid: max(0, sizes[pid] - buffer.used_bytes) for pid, buffer in buffers.items()}
        short_share = 0.0
        # `_watch_memory` looks after kept buffers, so the pause is spared the look unless they must grow.
        if more_bytes := sum(lacking.values()):
            short_share = min(max(1 - (spare_bytes() - _LEFT_FREE_SHARE * self._ranks_bytes) / more_bytes, 0), 1)
        fitting = {pid: int(sizes[pid] - short_share * lacking[pid]) // PAGE_BYTES * PAGE_BYTES for pid in buffers}
        return {pid: Room(buffers[pid], size_bytes) for pid, size_bytes in fitting.items() if size_bytes}

    def _spare_descriptors(self) -> int:
        """A process that gets no buffer for want of one is read while it is parked, as when memory is short."""
        needed = len(os.listdir("/proc/self/fd")) + sum(each._unparked() for each in self._of_this_proxy)
        return max(0, resource.getrlimit(resource.RLIMIT_NOFILE)[0] - needed - _RESERVED_DESCRIPTORS)

    def keep(self, rooms: Mapping[int, Room]) -> None:
        self._kept.update((pid, room.buffer) for pid, room in rooms.items())

    def _drop(self) -> None:
        kept, self._kept = self._kept, {}
        if kept:
            self._threads.submit(kept.clear)  # freeing gigabytes takes a while

    async def _watch_memory(self) -> None:
        while True:
            await asyncio.sleep(_MEMORY_POLL_S)
            kept_bytes = sum(buffer.used_bytes for buffer in self._kept.values())
            if self._kept and spare_bytes() < _LEAST_FREE_SHARE * max(kept_bytes, self._ranks_bytes):
                self._drop()
            if pool.idle_bytes() > _NEGLIGIBLE_BYTES and spare_bytes() < _POOL_NEEDS_SPARE_BYTES:
                self._threads.submit(pool.release_idle)

    def close(self) -> None:
        if not self._watching.cancelling():  # the threads are gone by a second call
            self._watching.cancel()
            self._of_this_proxy.discard(self)
            self._drop()
            self._threads.submit(pool.release_idle)
