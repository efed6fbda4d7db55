"""Memory for chunks on their way, used again and again.

The first touch of a page costs more than hashing, encrypting and sending what it holds. A buffer comes back only when
the last view of it has gone, so no thread, not even a cancelled cut's, can meet another's data in it.
"""

import contextlib
import ctypes
import mmap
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
_idle = {size_bytes: deque[mmap.mmap](maxlen=most // size_bytes) for size_bytes, most in _MAX_IDLE_BYTES.items()}


def _map(size_bytes: int) -> mmap.mmap:
    """In huge pages as far as it fills them, since a disk takes direct I/O far faster in few pieces."""
    if size_bytes < _HUGE_PAGE_BYTES:
        return mmap.mmap(-1, size_bytes, mmap.MAP_PRIVATE)
    memory = mmap.mmap(-1, size_bytes + -size_bytes % _HUGE_PAGE_BYTES, mmap.MAP_PRIVATE)  # only this gets aligned
    with contextlib.suppress(OSError):
        memory.madvise(mmap.MADV_HUGEPAGE, 0, size_bytes - size_bytes % _HUGE_PAGE_BYTES)
    return memory


def borrow(size_bytes: int) -> memoryview:
    """Up to 4 MiB and a page, of any contents. From LEAST_POOLED_BYTES on, it starts at a page boundary."""
    if size_bytes < LEAST_POOLED_BYTES:
        return memoryview(bytearray(size_bytes))
    capacity_bytes = (
        _SEALED_BYTES if MAX_CHUNK_BYTES < size_bytes <= _SEALED_BYTES else 1 << (size_bytes - 1).bit_length()
    )
    idle = _idle[capacity_bytes]
    try:
        memory = idle.pop()  # the newest, which may still be in the processor's cache
    except IndexError:
        memory = _map(capacity_bytes)
    loan = (ctypes.c_ubyte * capacity_bytes).from_buffer(memory)
    weakref.finalize(loan, idle.append, memory)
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
