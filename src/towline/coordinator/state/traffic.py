"""The traffic on each link, for the timeline. Each interval that had any is stored.

It adds what the stores say that they have sent, and spreads what a spanning job reports evenly over the pairs of its
sites. The stores' totals are stored with each sample, so a new leader's first sample has all that they have sent since.
"""

from collections import defaultdict
from itertools import permutations

from towline.coordinator.state.context import Context
from towline.coordinator.state.records import TrafficSample
from towline.coordinator.state.storage.replication import Replication
from towline.protocol.timeline import LinkTraffic

MAX_SAMPLES = 4000


class Traffic:
    def __init__(self, context: Context, replication: Replication) -> None:
        self._context, self._storage = context, replication.storage
        self._sent_to: dict[str, dict[str, int]] = {}  # by site, at the last look
        self._since_s = context.now_s
        self._bytes: defaultdict[tuple[str, str], float] = defaultdict(float)

    def _add_copies(self) -> None:
        for source, storage in self._storage.items():
            if storage.has_all_servers:
                before = self._sent_to[source] if source in self._sent_to else self._sampled(source)
                self._sent_to[source] = storage.usage.sent_to
                for target, total_bytes in storage.usage.sent_to.items():
                    self._bytes[source, target] += max(0, total_bytes - before.get(target, 0))

    def _sampled(self, source: str) -> dict[str, int]:
        """An earlier release stored samples without the totals."""
        tables = self._context.tables
        if (site := tables.sites.get(source)) and site.sampled_sent_to is not None:
            return site.sampled_sent_to
        has_totals = not tables.traffic or any(each.sampled_sent_to is not None for each in tables.sites.values())
        return {} if has_totals else self._storage[source].usage.sent_to

    def add_messages(self, sites: list[str], size_bytes: float) -> None:
        pairs = list(permutations(sites, 2))
        for pair in pairs:
            self._bytes[pair] += size_bytes / len(pairs)

    def tick(self) -> None:
        context, samples = self._context, self._context.tables.traffic
        self._add_copies()
        elapsed_s = context.now_s - self._since_s
        if elapsed_s < context.timing.traffic_sample_s:
            return
        self._since_s = context.now_s
        if rates := [(source, target, size / elapsed_s) for (source, target), size in self._bytes.items() if size]:
            number = int(next(reversed(samples), "0")) + 1
            samples.put(str(number), TrafficSample(ended_at=context.unix_s, length_s=elapsed_s, bytes_s=rates))
            samples.drop(str(number - MAX_SAMPLES))
            for source, sent_to in self._sent_to.items():
                context.edit_site(source).sampled_sent_to = sent_to
        self._bytes.clear()

    def links(self, origin: float) -> list[LinkTraffic]:
        found: defaultdict[tuple[str, str], list[tuple[float, float]]] = defaultdict(list)
        for sample in self._context.tables.traffic.values():
            end_s = sample.ended_at - origin
            for source, target, bytes_s in sample.bytes_s:
                found[source, target] += [(end_s - sample.length_s, 0.0), (end_s, bytes_s)]
        capacity = {frozenset(link.between): link.bytes_s for link in self._context.deployment.links}
        return [
            LinkTraffic(source=pair[0], target=pair[1], capacity_bytes_s=capacity.get(frozenset(pair)), samples=samples)
            for pair, samples in sorted(found.items())
        ]
