"""Memory for chunks on their way, used again and again.

The first touch of a page costs more than hashing, encrypting and sending what it holds. A buffer comes back only when
the last view of it has gone, so no thread, not even a cancelled cut's, can meet another's data in it.
"""

import contextlib
import ctypes
import mmap
import os
import weakref
from collections import deque
from collections.abc import Sequence

from towline.protocol.base import Digest
from towline.store.api import MAX_CHUNK_BYTES, Data, digest_of

LEAST_POOLED_BYTES = 128 << 10  # malloc keeps smaller blocks by itself
_HUGE_PAGE_BYTES = 2 << 20
_SEALED_BYTES = MAX_CHUNK_BYTES + mmap.PAGESIZE  # for the largest chunk in its frame
_MAX_IDLE_BYTES = {1 << bits: 16 << 20 for bits in range(17, 21)} | {2 << 20: 128 << 20, 4 << 20: 384 << 20}
_MAX_IDLE_BYTES[_SEALED_BYTES] = 128 << 20
_SLAB_BYTES = 64 << 20

_Memory = ctypes.Array[ctypes.c_ubyte]
_idle = {size_bytes: deque[_Memory](maxlen=most // size_bytes) for size_bytes, most in _MAX_IDLE_BYTES.items()}
_untouched = {size_bytes: deque[_Memory]() for size_bytes in _MAX_IDLE_BYTES}  # these take only addresses

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_long
_libc.mmap.argtypes = [ctypes.c_long] * 6
_libc.madvise.argtypes, _libc.munmap.argtypes = [ctypes.c_long] * 3, [ctypes.c_long] * 2


def _map(size_bytes: int) -> list[_Memory]:
    """New buffers, in huge pages as far as they fill them, since a disk takes direct I/O far faster in few pieces.

    A change to the mappings waits for other threads' first touches, each of which may take a virtual machine 10 ms.
    So it is made for several buffers at once, and not by the module `mmap`, which would keep the interpreter's lock.
    """
    count = 1 if size_bytes % _HUGE_PAGE_BYTES else _SLAB_BYTES // size_bytes
    # Linux aligns only a whole number of huge pages.
    step_bytes = size_bytes + (-size_bytes % _HUGE_PAGE_BYTES if size_bytes > _HUGE_PAGE_BYTES else 0)
    access, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
    if (start := _libc.mmap(0, count * step_bytes, access, flags, -1, 0)) == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    if huge_bytes := count * size_bytes // _HUGE_PAGE_BYTES * _HUGE_PAGE_BYTES:
        _libc.madvise(start, huge_bytes, mmap.MADV_HUGEPAGE)
    buffers = [(ctypes.c_ubyte * size_bytes).from_address(start + at * step_bytes) for at in range(count)]
    for buffer in buffers:
        weakref.finalize(buffer, _libc.munmap, ctypes.addressof(buffer), step_bytes).atexit = False
    return buffers


def _take(size_bytes: int) -> _Memory:
    for buffers in (_idle[size_bytes], _untouched[size_bytes]):
        with contextlib.suppress(IndexError):
            return buffers.pop()  # the newest, which may still be in the processor's cache
    first, *others = _map(size_bytes)
    _untouched[size_bytes].extend(others)
    return first


def borrow(size_bytes: int) -> memoryview:
    """Up to 4 MiB and a page, of any contents. From LEAST_POOLED_BYTES on, it starts at a page boundary."""
    if size_bytes < LEAST_POOLED_BYTES:
        return memoryview(bytearray(size_bytes))
    capacity_bytes = (
        _SEALED_BYTES if MAX_CHUNK_BYTES < size_bytes <= _SEALED_BYTES else 1 << (size_bytes - 1).bit_length()
    )
    memory = _take(capacity_bytes)
    loan = type(memory).from_buffer(memory)
    weakref.finalize(loan, _idle[capacity_bytes].append, memory)
    return memoryview(loan).cast("B")[:size_bytes]


def whole_pages(pieces: Sequence[Data]) -> memoryview:
    """The pieces end to end, from a page boundary, with zeros up to the next. One finished buffer is not copied."""
    size_bytes = sum(map(len, pieces))
    padded_bytes = -(-size_bytes // mmap.PAGESIZE) * mmap.PAGESIZE
    if len(pieces) == 1 and isinstance(pieces[0], memoryview) and finished_digest(pieces[0]):
        view = memoryview(pieces[0].obj).cast("B")[:padded_bytes]
    else:
        view, at = borrow(max(padded_bytes, LEAST_POOLED_BYTES))[:padded_bytes], 0
        for piece in pieces:
            view[at : (at := at + len(piece))] = piece
    view[size_bytes:] = bytes(padded_bytes - size_bytes)
    return view


def held_bytes(data: Data) -> int:
    """The memory that keeping `data` takes."""
    return memoryview(memoryview(data).obj).nbytes


def idle_bytes() -> int:
    return sum(size_bytes * len(idle) for size_bytes, idle in _idle.items())


def release_idle() -> None:
    for idle in _idle.values():
        idle.clear()


def hash_once(data: Data) -> tuple[Digest, Data]:
    """Like `finish`, for any data, and gives the digest too."""
    view = finish(memoryview(data))
    return finished_digest(view) or digest_of(view), view


def finish(view: memoryview, digest: Digest | None = None) -> memoryview:
    """Hashes what `borrow` gave, while it is still in the processor's cache. The borrower writes to it no more."""
    if isinstance(view.obj, ctypes.Array):
        vars(view.obj)["finished"] = len(view), digest or digest_of(view)
    return view.toreadonly()


def finished_digest(view: memoryview) -> Digest | None:
    """The digest of a view that `finish` returned, which can be kept without a copy. None for any other view."""
    size_bytes, digest = getattr(view.obj, "finished", (-1, None))
    return digest if size_bytes == len(view) else None
