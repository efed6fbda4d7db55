"""The steps that turn a restorer (native/image/restorer.c) into a saved process. Blocking, so for threads."""

import bisect
import contextlib
import ctypes
import itertools
import mmap
import os
import struct
from collections.abc import Callable, Iterable, Sequence
from functools import cache

import numpy as np

from towline.pilot.fence import NoFence
from towline.pilot.image import limits
from towline.pilot.image.filling import WINDOWS_FD, Filling
from towline.pilot.image.pagemap import Run, Stretch
from towline.pilot.image.pending import queue_pending
from towline.pilot.image.records import CannotRestore, Descriptor, Mapping, Place, ProcessState
from towline.pilot.image.reopen import open_despite_modes
from towline.pilot.image.timers import create_timers
from towline.pilot.process import layout, procfs
from towline.pilot.process.layout import SCRATCH_START
from towline.pilot.process.remote_process import Call, RemoteProcess

_MAP_FIXED_NOREPLACE, _MREMAP_TO = 0x100000, 3
_MADV_GUARD_INSTALL = 102
_PR_SET_MM, _PR_SET_MM_MAP = 35, 14
_HUGE_PAGE_BYTES = 2 << 20
_RESTORER = (layout.RESTORER_START, layout.RESTORER_END)
_READ_WRITE = mmap.PROT_READ | mmap.PROT_WRITE
_FIXED_FDS = (0, 1, 2, WINDOWS_FD, layout.RUN_DIR_FD)


@cache
def _vdso_offsets() -> list[int | None]:
    vdso = ctypes.CDLL("linux-vdso.so.1")
    start = next(region.start for region in procfs.vdso_parts(os.getpid()) if region.path == b"[vdso]")
    entries = (ctypes.cast(getattr(vdso, f"__vdso_{name}", 0), ctypes.c_void_p).value for name in layout.VDSO_CALLS)
    return [entry and entry - start for entry in entries]


def clear(remote: RemoteProcess) -> list[int]:
    """Leaves no memory in a saved process's way, and returns the entry points of this host's vDSO."""
    remote.post(Call.CLOSE, 1)
    remote.post(Call.CLOSE, 2)
    flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | _MAP_FIXED_NOREPLACE
    remote.call(Call.MMAP, SCRATCH_START, layout.VDSO_START - SCRATCH_START, _READ_WRITE, flags, -1, 0)
    parts = procfs.vdso_parts(remote.pid)
    shift = layout.VDSO_START - parts[0].start
    for part in parts:
        remote.post(Call.MREMAP, part.start, part.size_bytes, part.size_bytes, _MREMAP_TO, part.start + shift)
    remote.call(Call.MUNMAP, layout.RESTORER_END, layout.USER_SPACE_END - layout.RESTORER_END)
    start = next(part.start for part in parts if part.path == b"[vdso]") + shift
    return [start + offset if offset else 0 for offset in _vdso_offsets()]


def move_channel(remote: RemoteProcess, descriptors: Iterable[Descriptor] = ()) -> None:
    """Out of the way of these, and of the restorer's own. Until it gets them, it has no others."""
    taken = {*_FIXED_FDS, *(descriptor.number for descriptor in descriptors)}
    remote.post(Call.MOVE_CHANNEL, next(fd for fd in itertools.count() if fd not in taken))


def _give_as_first(remote: RemoteProcess, fd: int) -> None:
    """Takes over `fd`, which becomes number 0 there."""
    try:
        remote.give(fd, 0)
    finally:
        os.close(fd)


def map_memory(
    remote: RemoteProcess,
    state: ProcessState,
    filling: Filling,
    locate: Callable[[Place], bytes],
    unnamed: Sequence[int],
    kept: Sequence[Stretch],
    fence: NoFence,
) -> None:
    """Of what the process has from the one that it was forked from, only `kept` stays.

    It opens its files itself, which saves a round trip for each. If anything fails, the proxy opens them for a second
    try: it can do so despite their modes, and its errors name the file.
    """

    def open_there(source: Place, access: int) -> None:
        remote.post(Call.OPEN, remote.write(SCRATCH_START, locate(source) + b"\0"), access)

    def open_here(source: Place, access: int) -> None:
        path = locate(source)
        _give_as_first(remote, open_despite_modes(path, access, fence) if source.root else fence.open(path, access))

    try:
        _map_all(remote, state, filling, unnamed, kept, open_there)
    except OSError:
        _map_all(remote, state, filling, unnamed, kept, open_here)


def _map_all(
    remote: RemoteProcess,
    state: ProcessState,
    filling: Filling,
    unnamed: Sequence[int],
    kept: Sequence[Stretch],
    open_as_first: Callable[[Place, int], None],
) -> None:
    def close_first() -> None:
        """Whether or not it is open, since an `open` must get this number."""
        remote.post(Call.DUP2, layout.RUN_DIR_FD, 0)
        remote.post(Call.CLOSE, 0)

    for start, size_bytes in _without(0, layout.USER_SPACE_END, sorted([*kept, _RESTORER])):
        remote.post(Call.MUNMAP, start, size_bytes)
    held: tuple[Place, bool] | None = None  # what the remote process has open as number 0
    bounds = [(mapping.start, mapping.start + mapping.size_bytes) for mapping in state.mappings]
    stored_bytes = (np.diff(np.searchsorted(filling.addresses(), bounds))[:, 0] * layout.PAGE_BYTES).tolist()
    for mapping, filled_bytes in zip(state.mappings, stored_bytes, strict=True):
        place = (mapping.start, mapping.size_bytes, _READ_WRITE if mapping.filled else mapping.protection)
        flags = mapping.flags | _MAP_FIXED_NOREPLACE
        if mapping.unnamed is not None:
            remote.post(Call.MMAP, *place, flags, remote.give(unnamed[mapping.unnamed], 0), mapping.offset)
            held = None
        elif mapping.source:
            if held != (mapping.source, mapping.opened_for_writing):
                held = (mapping.source, mapping.opened_for_writing)
                close_first()
                open_as_first(mapping.source, os.O_RDWR if mapping.opened_for_writing else os.O_RDONLY)
            for start, size_bytes in _without(mapping.start, mapping.start + mapping.size_bytes, kept):
                remote.post(Call.MMAP, start, size_bytes, place[2], flags, 0, mapping.offset + start - mapping.start)
        else:
            # ThreadSanitizer blocks all addresses that it has no use for, and so the restorer's too.
            gaps = kept if mapping.protection or mapping.filled else [_RESTORER]
            for start, size_bytes in _without(mapping.start, mapping.start + mapping.size_bytes, gaps):
                remote.post(Call.MMAP, start, size_bytes, place[2], flags | mmap.MAP_ANONYMOUS, -1, 0)
        advice = mapping.advice
        # Memory that is about to be filled anyway faults in several times faster as huge pages.
        if not (advice or mapping.source) and filled_bytes >= max(mapping.size_bytes * 0.9, 2 * _HUGE_PAGE_BYTES):
            advice = [mmap.MADV_HUGEPAGE] if _has_huge_pages() else []
        for kind in advice:
            if kind not in (mmap.MADV_HUGEPAGE, mmap.MADV_NOHUGEPAGE) or _has_huge_pages():
                remote.post(Call.MADVISE, mapping.start, mapping.size_bytes, kind)
    remote.check()


def _without(start: int, end: int, gaps: Sequence[Stretch]) -> list[Run]:
    """The pieces of a stretch that lie in none of the sorted `gaps`."""
    pieces = []
    for gap_start, gap_end in gaps and itertools.islice(gaps, max(0, bisect.bisect(gaps, (start, start)) - 1), None):
        if gap_start >= end:
            break
        if gap_start > start:
            pieces.append((start, gap_start - start))
        start = max(start, gap_end)
    return [*pieces, (start, end - start)] if start < end else pieces


@cache
def _has_huge_pages() -> bool:
    return os.path.exists("/sys/kernel/mm/transparent_hugepage")


def change_directory(remote: RemoteProcess, path: bytes, fence: NoFence) -> None:
    try:
        fd = open_despite_modes(path, os.O_PATH | os.O_DIRECTORY, fence)
    except FileNotFoundError:
        raise CannotRestore(f"the job's current directory, {os.fsdecode(path)}, does not exist here") from None
    _give_as_first(remote, fd)
    remote.post(Call.FCHDIR, 0)


def resume(remote: RemoteProcess, state: ProcessState, vdso: Sequence[int]) -> None:
    """Returns once all threads are back. They stay parked until the remote process is dismissed."""
    for mapping in state.mappings:
        if mapping.filled and mapping.protection != _READ_WRITE:
            remote.post(Call.MPROTECT, mapping.start, mapping.size_bytes, mapping.protection)
    for mapping in state.mappings:
        if mapping.guards or mapping.sealed or mapping.lock is not None:
            _protect(remote, mapping)
    remote.post(Call.UMASK, state.umask)
    auxv = remote.write(SCRATCH_START + layout.PAGE_BYTES, state.auxv)
    addresses = struct.pack("12QIi", *state.layout, auxv, len(state.auxv), -1)
    remote.call(Call.PRCTL, _PR_SET_MM, _PR_SET_MM_MAP, remote.write(SCRATCH_START, addresses), len(addresses))
    handover = layout.HANDOVER.pack(*vdso, layout.RESTORER_START, layout.VDSO_START - layout.RESTORER_START)
    remote.post(Call.CALL, state.resume_address, remote.write(SCRATCH_START, handover))
    remote.result()


def finish(remote: RemoteProcess, state: ProcessState, host_ids: dict[int, int]) -> None:
    """Call it once all of the rank's threads are back. `host_ids` maps the program's ids to this kernel's."""
    create_timers(remote, state.timers, host_ids)
    for number in state.pending_signals:
        os.kill(remote.pid, number)
    queue_pending(remote, state.pending_infos)
    limits.set_limits(remote.pid, state)


def _protect(remote: RemoteProcess, mapping: Mapping) -> None:
    remote.check()  # so that the errors below are those of their own calls
    for address, length in mapping.guards:
        try:
            remote.call(Call.MADVISE, address, length, _MADV_GUARD_INSTALL)
        except OSError:  # a kernel before 6.13
            remote.call(Call.MPROTECT, address, length, 0)
    with contextlib.suppress(OSError):  # this node may allow less; only speed depends on it
        if mapping.lock is not None:
            remote.call(Call.MLOCK2, mapping.start, mapping.size_bytes, mapping.lock)
    with contextlib.suppress(OSError):  # a kernel before 6.10
        if mapping.sealed:
            remote.call(Call.MSEAL, mapping.start, mapping.size_bytes, 0)
