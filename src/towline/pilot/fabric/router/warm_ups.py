"""When to send an empty packet to another site, just ahead of a real one. No sockets and no clock.

A message between sites passes two routers and two gateways. After 10 ms of idling their caches are cold, and they take
twice as long. Programs send in a rhythm, so the recent gaps between bursts tell when the next one will come. A steady
rhythm costs two small packets for each real burst, and an uneven one four. See journal/between-sites.md.
"""

from collections import defaultdict, deque

# How long before the expected burst the two warm-ups are sent, allowing for a timer that is up to 1 ms late. There are
# two because TCP acknowledges every second small segment before the read returns: after a single warm-up, the real
# packet would pay for that at each hop.
_LEADS_S = 0.0028, 0.0018
_SHORTEST_GAP_S = 0.003  # a path that is used more often stays warm
# Ranks that pause for over a round trip are computing. They gain little, and on a full node warm-ups take their cores.
_SLACK_S = 0.005
_GAPS = 2


class WarmUps:
    def __init__(self) -> None:
        self._burst_at_s: dict[int, float] = {}  # all by node
        self._gaps_s: dict[int, deque[float]] = defaultdict(lambda: deque(maxlen=_GAPS))
        self._due_at_s: dict[int, list[float]] = {}

    @property
    def next_at_s(self) -> float | None:
        return min((min(times_s) for times_s in self._due_at_s.values()), default=None)

    def note_packet(self, node: int, now_s: float, round_trip_s: float) -> None:
        gap_s = now_s - self._burst_at_s.setdefault(node, now_s)
        if gap_s < _SHORTEST_GAP_S:
            return
        self._burst_at_s[node] = now_s
        self._gaps_s[node].append(gap_s)
        earlier_s, later_s = min(self._gaps_s[node]), max(self._gaps_s[node])
        expected_s = [earlier_s] if later_s - earlier_s < max(_LEADS_S) else [earlier_s, later_s]
        if earlier_s < 2 * _SHORTEST_GAP_S or later_s > round_trip_s + _SLACK_S:
            expected_s = []
        self._plan(node, [now_s + each_s - lead_s for each_s in expected_s for lead_s in _LEADS_S])

    def take_due(self, now_s: float) -> list[int]:
        """The nodes that should get an empty packet now."""
        nodes = [node for node, times_s in self._due_at_s.items() if min(times_s) <= now_s]
        for node in nodes:
            self._plan(node, [at_s for at_s in self._due_at_s[node] if at_s > now_s])
        return nodes

    def _plan(self, node: int, times_s: list[float]) -> None:
        if times_s:
            self._due_at_s[node] = times_s
        else:
            self._due_at_s.pop(node, None)
