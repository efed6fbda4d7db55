"""The clock for leases and deadlines."""

import time


def now_s() -> float:
    """A monotonic clock that includes time spent suspended, and ignores steps of the wall clock."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class Stopwatch:
    """Notes when each step of something ended, for one line in a log."""

    def __init__(self) -> None:
        self._began_s = now_s()
        self.ends_s: dict[str, float] = {}

    def note(self, step: str) -> None:
        self.ends_s[step] = round(now_s() - self._began_s, 3)
