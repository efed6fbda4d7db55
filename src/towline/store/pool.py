"""Memory for chunks on their way, used again and again.

The first touch of a page costs more than hashing, encrypting and sending what it holds. A buffer comes back only when
the last view of it has gone, so no thread, not even a cancelled cut's, can meet another's data in it.
"""

import ctypes
import mmap
import weakref
from collections import deque

from towline.store.api import Data

LEAST_POOLED_BYTES = 128 << 10  # malloc keeps smaller blocks by itself
_MAX_IDLE_BYTES = {1 << bits: 16 << 20 for bits in range(17, 21)} | {2 << 20: 128 << 20, 4 << 20: 384 << 20}
_idle = {size_bytes: deque[mmap.mmap](maxlen=most // size_bytes) for size_bytes, most in _MAX_IDLE_BYTES.items()}


def borrow(size_bytes: int) -> memoryview:
    """Up to 4 MiB, of any contents. From LEAST_POOLED_BYTES on, it starts at a page boundary."""
    if size_bytes < LEAST_POOLED_BYTES:
        return memoryview(bytearray(size_bytes))
    capacity_bytes = 1 << (size_bytes - 1).bit_length()
    idle = _idle[capacity_bytes]
    try:
        memory = idle.pop()  # the newest, which may still be in the processor's cache
    except IndexError:
        memory = mmap.mmap(-1, capacity_bytes, mmap.MAP_PRIVATE)
    loan = (ctypes.c_ubyte * capacity_bytes).from_buffer(memory)
    weakref.finalize(loan, idle.append, memory)
    return memoryview(loan).cast("B")[:size_bytes]


def is_final(data: Data) -> bool:
    """Whether it can be kept without a copy. A borrower promises to write no more by handing on a read-only view."""
    view = memoryview(data)
    if isinstance(view.obj, bytes):
        return len(view.obj) == view.nbytes  # a slice would keep the whole alive
    return view.readonly and isinstance(view.obj, ctypes.Array)
