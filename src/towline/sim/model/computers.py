"""Computers of uneven and changing speed, at the sites that have them. A gang is as slow as its slowest."""

import random
from collections import deque
from collections.abc import Callable, Iterable

from towline.sim.model.world import World
from towline.sim.trace import Site


class Computers:
    """A site's nodes are dealt out to its computers in turn. A pilot gets the nodes that have been free for longest."""

    def __init__(self, world: World, on_change: Callable[[str, str], None]) -> None:
        self._world, self._on_change = world, on_change
        self._free: dict[str, deque[str]] = {}
        self._slowdowns: dict[tuple[str, str], float] = {}
        for site in world.trace.sites:
            if site.computers:
                hosts = [f"c{index % site.computers.count}" for index in range(site.node_limit)]
                self._free[site.name] = deque(hosts)
                for host in dict.fromkeys(hosts):
                    self._draw(site, host, random.Random(f"{world.seed}/{site.name}/{host}"))

    def _draw(self, site: Site, host: str, luck: random.Random) -> None:
        assert site.computers
        is_change = (site.name, host) in self._slowdowns
        self._slowdowns[site.name, host] = site.computers.draw_slowdown(luck)
        if site.computers.changes_every_s:
            self._world.clock.after(luck.expovariate(1 / site.computers.changes_every_s), self._draw, site, host, luck)
        if is_change:
            self._on_change(site.name, host)

    def take(self, site: str, nodes: int) -> list[str]:
        """The host of each node. Empty if the site's computers are all alike."""
        free = self._free.get(site)
        # A pilot that is being killed has its nodes until its successor's are taken, so there may be none left.
        return [] if free is None else [free.popleft() if free else "c0" for _ in range(nodes)]

    def give_back(self, site: str, hosts: list[str]) -> None:
        if hosts:
            self._free[site].extend(hosts)

    def slowdown(self, hosts: Iterable[tuple[str, str]]) -> float:
        return max((self._slowdowns[host] for host in hosts), default=1.0)
