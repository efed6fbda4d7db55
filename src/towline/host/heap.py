"""Gives this process's unused memory back to the system."""

import ctypes
import gc


def release_unused_memory() -> None:
    """Frees objects that only refer to each other, and then the pages that the C library would keep for reuse."""
    gc.collect()
    ctypes.CDLL(None).malloc_trim(0)
