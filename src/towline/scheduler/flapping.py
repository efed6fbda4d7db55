"""A site that keeps going out of reach and coming back.

Its recent outages are added up, and wear off while it is in reach. Once they come to as much as one outage that a job
would not wait out, the site *flaps*. Jobs then keep off it while another site has room for them.
"""

import math
from dataclasses import dataclass

WEAR = 1 / 3  # the sum falls by this much in each second in reach, so it grows only beyond a quarter of the time away
MOST_OF_ONE, MOST_OF_ALL = 2 / 3, 2.0  # in times `patience_s`. One outage, however long, is no flapping


@dataclass(slots=True)
class Outages:
    patience_s: float
    earlier_s: float = 0.0  # the sum, without an outage that still lasts
    flaps: bool = False
    _began_s: float = math.inf  # of the outage that still lasts
    _worn_s: float = 0.0

    def begin(self, now_s: float) -> None:
        self.wear(now_s)
        self._began_s = now_s

    def end(self, now_s: float) -> None:
        length_s = min(max(now_s - self._began_s, 0.0), MOST_OF_ONE * self.patience_s)
        self.earlier_s = min(self.earlier_s + length_s, MOST_OF_ALL * self.patience_s)
        self.flaps |= self.earlier_s >= self.patience_s
        self._began_s, self._worn_s = math.inf, now_s

    def wear(self, now_s: float) -> None:
        if self._began_s == math.inf:
            self.earlier_s, self._worn_s = max(0.0, self.earlier_s - WEAR * (now_s - self._worn_s)), now_s
            self.flaps &= self.earlier_s > 0
