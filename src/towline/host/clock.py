"""The clock for leases and deadlines."""

import time


def now_s() -> float:
    """Counts time spent suspended, and ignores steps of the wall clock."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)
