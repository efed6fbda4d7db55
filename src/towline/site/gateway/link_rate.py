"""Learns how fast copies may cross a link with no queue building up in front of the jobs' messages.

Its input is the kernel's own round-trip times, which a busy process does not inflate. The rate rises until the round
trip does. What the link was carrying then is taken for its capacity. The rate drops to just below that, and creeps up.
Several gateways on one link each do the same, and so share it.

Others' traffic can delay a link too, and no slowing down would end that. So each delay that comes well below the
last capacity raises the delay that is tolerated, and a calm link slowly lowers it again.
`journal/urgency.md` has the measurements.
"""

import math
from collections import deque
from typing import NamedTuple

_FIRST_BYTES_S, _LEAST_BYTES_S = 25e6, 1e6
_SHARE = 0.9  # of the capacity, after a drop
_LEAST_TOLERATED_S, _TOLERATED_SHARE = 0.001, 0.04  # of delay; the second is a share of the quiet round trip
_LEAST_ROUND_S, _LEAST_ROUND_BYTES = 0.02, 128 << 10  # a round is a round trip, but no less than these
_ROUNDS_BETWEEN_DROPS = 4  # so that the last drop shows, and other gateways have dropped too
_DRAINING_SHARE = 0.03  # the queue is draining if the round trip falls by this share of a round in each round
# A delay is put down to others' traffic if both of these hold:
_UNEXPLAINED_SHARE = 0.95  # the rate is below this share of what the link last carried
_CARRIED_SHARE = 0.8  # and this share of the rate is getting through
_MORE_TOLERANT = 1.5
# The factors below apply once in each round.
_CREEP, _CLIMB = 0.004, 0.08  # the least and the most by which the rate rises
_CREEPING_ROUNDS, _ROUNDS_TO_DOUBLE = 40, 4  # then the rise speeds up, since another gateway's share may be free
_LESS_TOLERANT = 0.995
_QUIET_MEMORY_S = 60.0  # the quiet round trip is the least of one to two such periods, since routes change


class _Sample(NamedTuple):
    at_s: float
    delivered_bytes: int
    round_trip_s: float


class LinkRate:
    def __init__(self) -> None:
        self.bytes_s = _FIRST_BYTES_S
        self.paused_until_s = -math.inf
        self._samples: deque[_Sample] = deque()  # of the last round
        self._least_s, self._least_since_s = [math.inf, math.inf], -math.inf
        self._capacity_bytes_s = 0.0
        self._others_delay_s = 0.0  # tolerated, since slowing down has not ended it
        self._calm_rounds = math.inf  # rounds since the last drop in which the whole rate was used
        self._dropped_at_s = -math.inf

    def observe(self, now_s: float, delivered_bytes: int, round_trip_s: float, *, was_used: bool) -> None:
        """`delivered_bytes`: ever. `was_used`: since the last call, something had to wait for the rate."""
        quiet_s = self._quiet_round_trip_s(now_s, round_trip_s)
        round_s, samples = max(quiet_s, _LEAST_ROUND_S, _LEAST_ROUND_BYTES / self.bytes_s), self._samples
        if samples and now_s - samples[-1].at_s > 5 * round_s:  # a pause
            samples.clear()
        while len(samples) > 1 and samples[1].at_s <= now_s - round_s:
            samples.popleft()
        samples.append(_Sample(now_s, delivered_bytes, round_trip_s))
        if len(samples) < 3:
            return
        oldest, previous = samples[0], samples[-2]
        tolerated_s = max(_LEAST_TOLERATED_S, _TOLERATED_SHARE * quiet_s, self._others_delay_s)
        if (delay_s := min(round_trip_s, previous.round_trip_s) - quiet_s) <= tolerated_s:
            rounds = min(1.0, (now_s - previous.at_s) / round_s) * was_used
            self._rise(rounds)
            if delay_s < self._others_delay_s / 2:
                self._others_delay_s *= _LESS_TOLERANT**rounds
        # One late acknowledgement is no queue. Nor is a second drop needed while the queue drains.
        has_lasted = all(sample.round_trip_s > quiet_s + tolerated_s for sample in samples)
        is_draining = round_trip_s < oldest.round_trip_s - _DRAINING_SHARE * round_s
        if has_lasted and not is_draining and now_s > self._dropped_at_s + _ROUNDS_BETWEEN_DROPS * round_s:
            self._drop(now_s, (delivered_bytes - oldest.delivered_bytes) / (now_s - oldest.at_s), tolerated_s)
            self.paused_until_s = now_s + min(delay_s, round_s)  # which empties the queue

    def _quiet_round_trip_s(self, now_s: float, round_trip_s: float) -> float:
        if now_s > self._least_since_s + _QUIET_MEMORY_S:
            self._least_s, self._least_since_s = [math.inf, self._least_s[0]], now_s
        self._least_s[0] = min(self._least_s[0], round_trip_s)
        return min(self._least_s)

    def _rise(self, rounds: float) -> None:
        self._calm_rounds += rounds
        doublings = min(max(0.0, self._calm_rounds - _CREEPING_ROUNDS) / _ROUNDS_TO_DOUBLE, 10.0)
        self.bytes_s *= (1 + min(_CREEP * 2**doublings, _CLIMB)) ** rounds

    def _drop(self, now_s: float, delivered_bytes_s: float, tolerated_s: float) -> None:
        if self.bytes_s < min(_UNEXPLAINED_SHARE * self._capacity_bytes_s, delivered_bytes_s / _CARRIED_SHARE):
            self._others_delay_s = _MORE_TOLERANT * tolerated_s
        self._capacity_bytes_s = min(max(delivered_bytes_s, self.bytes_s / 2), self.bytes_s)
        self.bytes_s = max(_SHARE * self._capacity_bytes_s, _LEAST_BYTES_S)
        self._calm_rounds, self._dropped_at_s = 0.0, now_s
