"""What all parts of the model share: the clock, the pipes, the faults in force, and the way to the policy."""

import itertools
import math
from collections.abc import Callable

from towline.scheduler.events import Event
from towline.sim.model.clock import Clock
from towline.sim.model.costs import Costs
from towline.sim.model.flows import Flows, Pipe
from towline.sim.trace import Fault, Site, Trace


class World:
    def __init__(self, trace: Trace, seed: int, costs: Costs, copies: int) -> None:
        self.trace, self.seed, self.costs, self.copies = trace, seed, costs, copies
        self.timing = trace.timing()
        self.clock = Clock()
        self.flows = Flows(self.clock, costs.priority_leak)
        self.sites = {site.name: site for site in trace.sites}
        self.links = {pair: link for link in trace.links for pair in (link.between, link.between[::-1])}
        self.storage = {site.name: Pipe(self._storage_bytes_s(site)) for site in trace.sites}
        self.outbound = {site.name: Pipe(self._uplink_bytes_s(site)) for site in trace.sites}
        self.inbound = {site.name: Pipe(self._uplink_bytes_s(site)) for site in trace.sites}
        self.wan = {pair: Pipe(self.links[pair].bytes_s) for pair in itertools.permutations(self.sites, 2)}
        self.faults: list[Fault] = []
        self.tell: Callable[[Event], None] = lambda event: None
        self._held_up: list[tuple[list[str], Callable[[], None]]] = []

    def _storage_bytes_s(self, site: Site) -> float:
        return min(site.storage_bytes_s, (site.store_hosts or math.inf) * self.costs.store_host_bytes_s)

    def _uplink_bytes_s(self, site: Site) -> float:
        return min(site.uplink_bytes_s, (site.gateway_hosts or math.inf) * self.costs.gateway_host_bytes_s)

    def has(self, kind: str, site: str = "") -> bool:
        return any(fault.kind == kind and fault.site == site for fault in self.faults)

    def in_touch(self, sites: list[str]) -> bool:
        """Whether the coordinator is up, and hears these sites."""
        return not self.faults or not (
            self.has("coordinator_crash") or any(self.has("site_cut_off", site) for site in sites)
        )

    def connected(self, one: str, other: str) -> bool:
        return one == other or self.wan[one, other].bytes_s > 0

    def writable(self, site: str) -> bool:
        return not (self.has("storage_full", site) or self.has("storage_lost", site))

    def route(self, source: str, target: str) -> list[Pipe]:
        return [self.outbound[source], self.wan[source, target], self.inbound[target]]

    def send(self, sites: list[str], action: Callable[[], None]) -> None:
        """A message between the coordinator and these sites. It takes effect once they are in touch."""
        self.clock.after(self.costs.message_s, self._arrive, sites, action)

    def _arrive(self, sites: list[str], action: Callable[[], None]) -> None:
        if self.in_touch(sites):
            action()
        else:
            self._held_up.append((sites, action))

    def deliver_held_up(self) -> None:
        held_up, self._held_up = self._held_up, []
        for sites, action in held_up:
            self._arrive(sites, action)

    def set_bandwidths(self) -> None:
        self.flows.reshare()
        for name, site in self.sites.items():
            lost = sum(
                1 - (fault.factor or 0.0)
                for fault in self.faults
                if fault.site == name and fault.kind in ("gateway_crash", "slow_gateway")
            )
            share = min(max(1 - lost / (site.gateway_hosts or self.costs.gateways), 0.01), 1.0)
            self.outbound[name].bytes_s = self.inbound[name].bytes_s = share * self._uplink_bytes_s(site)
        # A link that is cut one way carries no TCP in either direction.
        cut = [{fault.source, fault.to} for fault in self.faults if fault.kind == "link_cut"]
        for pair, pipe in self.wan.items():
            is_down = set(pair) in cut or any(self.has("site_cut_off", site) for site in pair)
            pipe.bytes_s = 0.0 if is_down else self.links[pair].bytes_s
