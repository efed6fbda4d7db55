"""Keeps down the memory and the address space that this process takes."""

import ctypes
import gc
import resource
import threading

_M_ARENA_MAX = -8
_SMALL_STACK_BYTES = 1 << 20


def share_heaps(count: int) -> None:
    """Makes later threads share so many. By default each gets its own, which keeps what that thread has freed."""
    ctypes.CDLL(None).mallopt(_M_ARENA_MAX, count)


def fit_address_space_limit() -> None:
    """Makes threads reserve less address space if that is limited.

    Login nodes may allow only 2 GB, and by default each thread reserves 72 MB for its stack and its heap.
    """
    if resource.getrlimit(resource.RLIMIT_AS)[0] != resource.RLIM_INFINITY:
        share_heaps(2)
        threading.stack_size(_SMALL_STACK_BYTES)


def release_unused_memory() -> None:
    """Frees objects that only refer to each other, and then the pages that the C library would keep for reuse."""
    gc.collect()
    trim_heap()


def trim_heap() -> None:
    ctypes.CDLL(None).malloc_trim(0)
