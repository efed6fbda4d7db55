"""Finds how many should be served at once: the fewest that reach the highest total rate.

No rate is configured or predicted. Now and then twice as many are tried, or a third fewer, and the rate of that trial
is compared with the rate just before it. A trial that succeeds is followed by the next in the same direction.
"""

import itertools
import math
import statistics
from collections import deque
from collections.abc import Sequence

_MORE, _FEWER = 2.0, 2 / 3
_WORTH_MORE = 1.15  # the rate must rise by this factor for more to be served
_WORTH_FEWER = 0.95
# Each trial follows a round with the usual number. With 1.0 there is one more of those instead.
OFTEN, SELDOM = (_MORE, 1.0, _FEWER, _MORE, 1.0), (_MORE, 1.0, _FEWER, 1.0, 1.0, 1.0, 1.0, 1.0)
_WARY = (_MORE, _FEWER, 1.0, _FEWER, 1.0)
_ROUNDS_KEPT = 3
_BELOW_PEAK, _PEAK_DECAY = 0.85, 0.95


class Width:
    def __init__(self, least: int, most: int, trials: Sequence[float]) -> None:
        self._least, self._most = least, most
        self._found = float(least)
        self._trials = itertools.cycle(trials)
        self._factor = 1.0
        self._usual_bytes_s = 0.0

    def places(self, at_least: float = 0.0) -> int:
        """`at_least`: so many are served anyway, for another reason."""
        return min(math.ceil(max(max(self._found, at_least) * self._factor, at_least, self._least) - 0.5), self._most)

    def limit(self, wanted: int) -> None:
        """Says that only so many have work, so that the next trial of fewer shows something."""
        self._found = max(min(self._found, wanted), self._least)

    def note(self, bytes_s: float, at_least: float = 0.0, error: float = 0.0, doubt: float = 0.0) -> None:
        """Takes the rate that `places` have reached. It may be too high by the share `error`, or low by `doubt`."""
        needed = _WORTH_MORE * (1 + error) if self._factor > 1 else _WORTH_FEWER / (1 + doubt)
        tried, usual = self.places(at_least), math.ceil(max(self._found, at_least) - 0.5)
        if self._factor == 1.0 or tried == usual:
            self._usual_bytes_s, self._factor = bytes_s, next(self._trials)
        elif bytes_s >= needed * self._usual_bytes_s and bytes_s > 0:
            self._found, self._usual_bytes_s = tried, bytes_s
        else:
            self._factor = 1.0


class StreamsWidth(Width):
    """For streams, whose rate dips after each lost packet. A trial is compared with the median of a few rounds.

    While that is well below the peak, the card has room, so more are tried at once.
    """

    def __init__(self, least: int, most: int) -> None:
        super().__init__(least, most, _WARY)
        self._rates = deque[float](maxlen=_ROUNDS_KEPT)
        self._peak_bytes_s = 0.0

    def note(self, bytes_s: float, at_least: float = 0.0, error: float = 0.0, doubt: float = 0.0) -> None:
        factor, found = self._factor, self._found
        super().note(bytes_s, at_least, error, doubt)
        if factor == 1.0 or found != self._found:
            self._rates.append(bytes_s)
        elif factor > 1:
            self._peak_bytes_s *= _PEAK_DECAY  # it may be out of date
        median_bytes_s = statistics.median(self._rates)
        self._peak_bytes_s = max(self._peak_bytes_s, median_bytes_s)
        self._usual_bytes_s = max(median_bytes_s, bytes_s if found < self._found else 0.0)
        if factor == 1.0 and median_bytes_s < _BELOW_PEAK * self._peak_bytes_s:
            self._factor = _MORE
