"""What the scheduler learns of a site: how long its queue takes, how often it loses pilots, and its bandwidths."""

import math
from collections import deque
from collections.abc import Iterable

SAMPLES_KEPT = 200
LEAST_STARTS = 3
RIPE_SHARE = 0.7
PRIOR_EVENTS = 0.3  # a first guess is worth less than one real event
EVENTS_REMEMBERED = 200.0
RATE_MEMORY_S = 86400.0
TELLING_S = 2.0  # a shorter transfer shows latency, not bandwidth
TELLING_BYTES = 64 << 20  # a smaller transfer that took long was held up by something else
TRANSFERS_KEPT = 48
LARGEST_GAIN = 1.5  # the factor by which one finished transfer may raise the best rate of a settled estimate
SETTLED_AFTER = 12  # transfers
CONFIRMED_AFTER = 2  # samples under full load, without a gain
LARGEST_WEIGHT = 0.5  # of one sample
LEAST_SHARE = 0.01  # of the best rate, below which an estimate does not fall


def blend(old: float | None, new: float) -> float:
    """A moving average that follows bad news faster than good."""
    if old is None:
        return new
    return old + (0.5 if new > old else 0.25) * (new - old)


class Bandwidth:
    """A bandwidth. It follows the rate of the transfers under way, down as fast as up.

    Finished transfers can only raise it. They show what it is where none lasts long enough to be reported.
    """

    def __init__(self) -> None:
        self.bytes_s = 0.0  # zero until a transfer has been long enough to show a bandwidth
        self.least_bytes_s = 0.0  # the best rate that it has shown, however briefly
        self._transfers: deque[tuple[float, float]] = deque(maxlen=TRANSFERS_KEPT)
        self.believed_bytes_s = 0.0  # while it is zero. The first samples lead away from that
        self.limited_s = -math.inf  # when nothing else last held the transfers back
        self._followed_s = -math.inf
        self._finished = self._full_since_gain = 0

    @property
    def was_the_limit(self) -> bool:
        return self.limited_s > -math.inf

    @property
    def is_settled(self) -> bool:
        return self._finished >= SETTLED_AFTER or self.was_the_limit

    @property
    def is_confirmed(self) -> bool:
        """Whether more load has failed to raise it."""
        return self._full_since_gain >= CONFIRMED_AFTER

    def follow(self, now_s: float, bytes_s: float, memory_s: float, *, is_limit: bool, is_full: bool) -> None:
        """`is_limit`: the rate is more than a lower bound. `is_full`: other transfers are waiting for their turn."""
        weight, self._followed_s = min((now_s - self._followed_s) / memory_s, LARGEST_WEIGHT), now_s
        bytes_s = max(bytes_s, LEAST_SHARE * self.least_bytes_s)
        if bytes_s and (is_limit or bytes_s > (self.bytes_s or self.believed_bytes_s)):
            before_bytes_s = self.bytes_s or max(self.believed_bytes_s, bytes_s)
            self.bytes_s = before_bytes_s * (bytes_s / before_bytes_s) ** weight
            self._full_since_gain = (
                0 if bytes_s > 1.25 * max(self.least_bytes_s, before_bytes_s) else self._full_since_gain + is_full
            )
            self.least_bytes_s = max(self.least_bytes_s, min(self.bytes_s, bytes_s))
            self.limited_s = now_s if is_limit else self.limited_s

    def finished(self, began_s: float, now_s: float, size_bytes: float, is_last: bool = True) -> None:
        """The bandwidth is at least the best rate over a recent period that wholly contains some finished transfers.

        While others are under way (not `is_last`), that may be far too low for a first estimate.
        """
        if now_s <= began_s:
            return
        self._transfers.append((began_s, size_bytes))
        best_bytes_s = total_bytes = 0.0
        for since_s, each_bytes in sorted(self._transfers, reverse=True):
            if since_s >= 2 * began_s - now_s:
                total_bytes += each_bytes
                best_bytes_s = max(best_bytes_s, total_bytes / (now_s - since_s))
        if self._finished >= SETTLED_AFTER:  # the other end may have had most of the bytes already
            best_bytes_s = min(best_bytes_s, LARGEST_GAIN * self.least_bytes_s)
        self.least_bytes_s = max(self.least_bytes_s, best_bytes_s)
        is_telling = now_s - began_s >= TELLING_S and size_bytes >= TELLING_BYTES and (is_last or self.bytes_s > 0)
        if is_telling or 0 < self.bytes_s < best_bytes_s:
            self.bytes_s, self._finished = max(self.bytes_s, best_bytes_s), self._finished + 1

    def recover(self, weight: float) -> None:
        if 0 < self.bytes_s < self.least_bytes_s:
            self.bytes_s *= (self.least_bytes_s / self.bytes_s) ** min(weight, 1.0)

    def resume(self, bytes_s: float) -> None:
        self.bytes_s = self.least_bytes_s = bytes_s
        self._finished = SETTLED_AFTER


class Waits:
    """Queue waits. Most requests are cancelled or still waiting, so quantiles come from the Kaplan-Meier curve."""

    def __init__(self, guess_s: float | None) -> None:
        self._guess_s = guess_s or 0.0
        self._started: deque[float] = deque(maxlen=SAMPLES_KEPT)
        self._given_up: deque[float] = deque(maxlen=SAMPLES_KEPT)
        self.typical_s = self._guess_s
        self.long_s = 2 * self._guess_s
        self._last_s = math.inf

    @property
    def is_known(self) -> bool:
        return bool(self._guess_s or self._started)

    @property
    def ripe_s(self) -> float:
        """The age at which a request has probably had its turn. At a full site, old samples are never replaced."""
        return min(self.typical_s, max(RIPE_SHARE * self._last_s, self._guess_s))

    def started_late(self, age_s: float) -> None:
        """Our own node limit held the request, so the queue took less than this."""
        self._last_s = age_s

    def started(self, wait_s: float) -> None:
        self._started.append(wait_s)
        if len(self._started) == SAMPLES_KEPT and self._given_up:
            self._given_up.popleft()

    def gave_up(self, wait_s: float) -> None:
        if wait_s > 0:
            self._given_up.append(wait_s)

    @property
    def samples_s(self) -> tuple[list[float], list[float]]:
        """The waits of requests that started, and of those that were given up."""
        return list(self._started), list(self._given_up)

    def resume(self, started_s: Iterable[float], given_up_s: Iterable[float]) -> None:
        self._started.extend(started_s)
        self._given_up.extend(given_up_s)
        self.update(())

    def update(self, waiting_s: Iterable[float]) -> None:
        """`waiting_s`: how long each request that is still queued is known to have needed."""
        unfinished = [*self._given_up, *waiting_s]
        samples = sorted([(wait_s, False) for wait_s in self._started] + [(wait_s, True) for wait_s in unfinished])
        longest_s = samples[-1][0] if samples else 0.0
        median_s = late_s = None
        if len(self._started) >= LEAST_STARTS:
            still_waiting = 1.0
            for index, (wait_s, is_unfinished) in enumerate(samples):
                if not is_unfinished:
                    still_waiting *= 1 - 1 / (len(samples) - index)
                if median_s is None and still_waiting <= 0.5:
                    median_s = wait_s
                if still_waiting <= 0.05:
                    late_s = wait_s
                    break
        self.typical_s = max(self._guess_s, longest_s) if median_s is None else median_s
        self.long_s = 2 * self.typical_s if late_s is None else 1.2 * late_s


class Rate:
    """Events per second of exposure, starting from a guess.

    Evidence fades with time, and not with each event: a burst would then wipe out the calm hours before it.
    """

    def __init__(self, guess_per_s: float) -> None:
        self._events = PRIOR_EVENTS
        self._exposure_s = PRIOR_EVENTS / guess_per_s

    @property
    def per_s(self) -> float:
        return self._events / self._exposure_s

    @property
    def has_happened(self) -> bool:
        return self._events >= 1

    @property
    def least_per_s(self) -> float:
        """Two standard deviations lower."""
        return max(self._events - 2 * self._events**0.5, 0.0) / self._exposure_s

    @property
    def evidence(self) -> tuple[float, float]:
        """Events, and the seconds of exposure in which they came."""
        return self._events, self._exposure_s

    @evidence.setter
    def evidence(self, evidence: tuple[float, float]) -> None:
        self._events, self._exposure_s = evidence

    def expose(self, seconds: float, pilots: int) -> None:
        if self._events > EVENTS_REMEMBERED:
            kept = max(1 - seconds / RATE_MEMORY_S, 0.5)
            self._events, self._exposure_s = kept * self._events, kept * self._exposure_s
        self._exposure_s += seconds * pilots

    def count(self) -> None:
        self._events += 1
