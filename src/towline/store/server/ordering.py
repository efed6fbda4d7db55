"""The order in which a site serves its transfers. Every server works it out from the same facts.

1. The more urgent goes first.
2. Within one urgency, a transfer that is nearly done is never overtaken.
3. Then the earlier deadline goes first, then the greater worth for each byte left, then the older. Periodic work
   goes by age in place of worth, or a job's copy could wait for ever behind other jobs' newer ones.
4. When not all rescues can meet their deadlines, those with most to lose for each byte keep their places. The others
   follow, since the estimate may be wrong. For the same reason worth decides between deadlines that are close.
5. The planner knows nothing of uploads and outputs. Each goes ahead of the first transfer that has more bytes left.
6. Writes that their nodes' own cards hold back go in rounds, and a last round that is not full would leave the servers
   idle. So the last two rounds are served alike, if every deadline has time to spare. See `served_alike`.
"""

import itertools
import math
from collections.abc import Iterable
from dataclasses import dataclass

from towline.protocol.transfers import Urgency

_NEARLY_DONE = 0.05  # of its size is left
_AS_SOON = 0.15  # deadlines that differ by less than this share of the time left are taken as one
_MARGIN = 1.2  # a rescue lets a less valuable one pass only if it would still be on time at a rate this much lower
_LAST_ROUNDS, _AMPLE = 3, 1.4


@dataclass(eq=False)
class Standing:
    """The facts by which one transfer is ordered."""

    name: str
    urgency: Urgency
    since_s: float = 0.0
    due_s: float = math.inf
    worth_s: float = 0.0
    size_bytes: int = 0  # 0 if nobody knows
    done_bytes: int = 0
    fills_card: bool = False  # that of one of its nodes, at some time

    @property
    def left_bytes(self) -> float:
        """One that has outgrown its expected size is taken to go on for as long again."""
        return max(abs(self.size_bytes - self.done_bytes), 1) if self.size_bytes else math.inf

    @property
    def is_nearly_done(self) -> bool:
        return self.left_bytes <= _NEARLY_DONE * self.size_bytes

    @property
    def is_planned(self) -> bool:
        return self.due_s < math.inf or self.worth_s > 0


def _by_worth(each: Standing) -> tuple[float, float, float, str]:
    return -each.worth_s / each.left_bytes, each.left_bytes, each.since_s, each.name


def _by_deadline(each: Standing) -> tuple[float, float, tuple[float, float, float, str]]:
    return each.due_s, each.since_s if each.urgency >= Urgency.PERIODIC else 0.0, _by_worth(each)


def _most_saved(rescues: list[Standing], start_s: float, bytes_s: float) -> list[Standing]:
    kept, late = list[Standing](), list[Standing]()
    for rescue in sorted(rescues, key=_by_worth):
        for slack_s in _AS_SOON * max(rescue.due_s - start_s, 0.0), 0.0:
            at = len(kept)
            while at and kept[at - 1].due_s > rescue.due_s + slack_s:
                at -= 1
            trial = [*kept[:at], rescue, *kept[at:]]
            takes_s = list(itertools.accumulate(each.left_bytes / bytes_s for each in trial))
            passed = zip(trial[at + 1 :], takes_s[at + 1 :], strict=True)
            if start_s + takes_s[at] <= rescue.due_s and all(start_s + _MARGIN * s <= each.due_s for each, s in passed):
                kept = trial
                break
        else:
            late.append(rescue)
    return kept + late


def _within_urgency(peers: list[Standing], now_s: float, bytes_s: float) -> list[Standing]:
    ending = sorted((each for each in peers if each.is_nearly_done), key=_by_deadline)
    line = sorted((each for each in peers if each.is_planned and not each.is_nearly_done), key=_by_deadline)
    if peers[0].urgency == Urgency.RESCUE:
        racing = [each for each in line if each.size_bytes and each.due_s < math.inf]
        saved = iter(_most_saved(racing, now_s + sum(each.left_bytes for each in ending) / bytes_s, bytes_s))
        line = [next(saved) if each.size_bytes and each.due_s < math.inf else each for each in line]
    at = 0
    for other in sorted((each for each in peers if not (each.is_planned or each.is_nearly_done)), key=_by_worth):
        while at < len(line) and line[at].left_bytes <= other.left_bytes:
            at += 1
        line.insert(at, other)
    return ending + line


def in_order(transfers: Iterable[Standing], now_s: float, bytes_s: float = 0.0) -> list[Standing]:
    """`bytes_s` is the rate that they share, or 0 if it is not known."""
    classes = itertools.groupby(sorted(transfers, key=lambda each: each.urgency), lambda each: each.urgency)
    return [each for _, peers in classes for each in _within_urgency(list(peers), now_s, bytes_s or math.inf)]


def served_alike(line: list[Standing], now_s: float, bytes_s: float) -> list[Standing]:
    """Those at the head of a line that share one place in it."""
    peers = [each for each in line if each.urgency == line[0].urgency <= Urgency.MOVE and each.is_planned]
    left_bytes = sum(each.left_bytes for each in peers)
    held_back = [each.size_bytes for each in peers if each.fills_card]
    if len(held_back) < 2 or left_bytes > _LAST_ROUNDS * sum(held_back):
        return []
    has_time = _AMPLE * left_bytes <= bytes_s * (min(each.due_s for each in peers) - now_s)
    return [each for each in peers if has_time and not each.is_nearly_done]
