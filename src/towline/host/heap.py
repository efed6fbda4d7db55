"""Keeps down the memory and the address space that this process takes."""

import asyncio
import ctypes
import gc
import math
import resource
import threading
import weakref

_M_ARENA_MAX = -8
_SMALL_STACK_BYTES = 1 << 20
_COLLECTING_SHARE = 0.05  # of an event loop's time

# When each loop may next collect, or infinity while a collection is on its way.
_next_collection_s = weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, float]()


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


def collect_soon() -> None:
    """Frees objects that only refer to each other.

    A collection visits all objects of all jobs, on the loop that also renews the lease. So one serves everybody who has
    asked, and it is followed by a rest in proportion to its length.
    """
    loop = asyncio.get_running_loop()

    def collect() -> None:
        began_s = loop.time()
        gc.collect()
        _next_collection_s[loop] = began_s + (loop.time() - began_s) / _COLLECTING_SHARE

    if (due_s := _next_collection_s.get(loop, 0.0)) < math.inf:
        _next_collection_s[loop] = math.inf
        loop.call_at(due_s, collect)


def trim_heap() -> None:
    ctypes.CDLL(None).malloc_trim(0)
