"""A file's time as a count of 64 bits: nanoseconds from 1970, and beyond the years 1677 and 2262 whole seconds.

Mirrored in native/files/times.h.
"""

import os

_NS_PER_S = 10**9
_FAR_S, _MOST_FURTHER_S = 9_223_370_937, 1 << 40
_FAR_NS = _FAR_S * _NS_PER_S


def mtime_of(status: os.stat_result) -> int:
    if -_FAR_NS <= (time_ns := status.st_mtime_ns) < _FAR_NS:
        return time_ns
    count = _FAR_NS + min(abs(time_ns // _NS_PER_S) - _FAR_S, _MOST_FURTHER_S)
    return count if time_ns > 0 else -count


def both_times(count: int) -> tuple[int, int]:
    """As `os.utime` takes them."""
    if abs(count) > _FAR_NS:
        count = (_FAR_S + abs(count) - _FAR_NS) * (_NS_PER_S if count > 0 else -_NS_PER_S)
    return count, count
