"""Measures how much of their time a node's ranks compute, from one look to the next."""

from collections.abc import Mapping

from towline.host.clock import now_s
from towline.protocol.orders import NodePace

# By step and rank, since the step began here: its exchanges, and for how long it has waited for messages.
Counts = Mapping[tuple[int, int], tuple[int, float]]


class PaceMeter:
    def __init__(self) -> None:
        self._counts: Counts = {}
        self._looked_s = now_s()

    def look(self, counts: Counts) -> NodePace:
        """The rank that waits least is the one that others may wait for. One that exchanges nothing holds up nobody."""
        before, span_s = self._counts, max(now_s() - self._looked_s, 1e-6)
        self._counts, self._looked_s = counts, now_s()
        if counts.keys() != before.keys():  # a step has begun or ended
            return NodePace(0.0, 0.0)
        changes = [
            (exchanges - before[key][0], waited_s - before[key][1]) for key, (exchanges, waited_s) in counts.items()
        ]
        waited_s = min((waited_s for exchanges, waited_s in changes if exchanges), default=span_s)
        return NodePace(sum(exchanges for exchanges, _ in changes) / span_s, max(0.0, 1 - waited_s / span_s))
