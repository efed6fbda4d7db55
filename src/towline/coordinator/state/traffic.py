"""An estimate of the traffic on each link, for the timeline. It is kept in memory only.

It adds the size of each checkpoint to the links that its copies crossed, and spreads what a spanning job reports
evenly over the pairs of its sites.
"""

from collections import defaultdict, deque
from itertools import permutations

from towline.coordinator.state.context import Context
from towline.protocol.timeline import LinkTraffic

MAX_SAMPLES = 4000


class Traffic:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._since_s = context.now_s
        self._bytes: defaultdict[tuple[str, str], float] = defaultdict(float)
        self._samples: dict[tuple[str, str], deque[tuple[float, float]]] = {}

    def add_copy(self, sources: list[str], holders: list[str], size_bytes: int) -> None:
        for source in sources:
            for holder in holders:
                if holder != source:
                    self._bytes[source, holder] += size_bytes / len(sources)

    def add_messages(self, sites: list[str], size_bytes: float) -> None:
        pairs = list(permutations(sites, 2))
        for pair in pairs:
            self._bytes[pair] += size_bytes / len(pairs)

    def tick(self) -> None:
        elapsed_s = self._context.now_s - self._since_s
        if elapsed_s < 3 * self._context.timing.lease_s:
            return
        self._since_s = self._context.now_s
        for pair, size_bytes in self._bytes.items():
            samples = self._samples.setdefault(pair, deque(maxlen=MAX_SAMPLES))
            samples.append((self._context.unix_s, size_bytes / elapsed_s))
            self._bytes[pair] = 0.0

    def links(self, origin: float) -> list[LinkTraffic]:
        capacity = {frozenset(link.between): link.bytes_s for link in self._context.deployment.links}
        return [
            LinkTraffic(
                source=source,
                target=target,
                capacity_bytes_s=capacity.get(frozenset((source, target))),
                samples=[(at - origin, bytes_s) for at, bytes_s in samples],
            )
            for (source, target), samples in sorted(self._samples.items())
        ]
