"""What a process has heard of the sites that jobs span."""

import math

from towline.host.clock import now_s
from towline.net.network import Network


class Spanning:
    def __init__(self, network: Network) -> None:
        self._network = network
        self._sites: list[str] = []
        self._known_until_s = -math.inf

    def note(self, sites: list[str]) -> None:
        self._sites, self._known_until_s = sites, now_s() + self._network.deployment.timing.lease_s

    def may_share_link(self, other: str) -> bool:
        """Whether a job spans from this site or from `other`, or nobody has lately said that none does."""
        return now_s() >= self._known_until_s or not {self._network.identity.site, other}.isdisjoint(self._sites)
