"""Which store servers there are, as far as one process knows.

Copies of `deployment.toml` differ while an edit is rolled out, and a user's may stay old for good. So each reply of a
server carries its own site's list, from which the caller learns of servers that were added there. It also carries a
fingerprint of all the lists that the server goes by. Data is called lost only if those of all servers are the caller's.
"""

import math

import msgspec
from blake3 import blake3

from towline.host.clock import now_s
from towline.net.network import Network
from towline.protocol.identity import Identity
from towline.protocol.store import Addresses, Roster


class ServerList:
    def __init__(self, network: Network) -> None:
        self._network = network
        self._coordinators: Addresses | None = None
        self._said: dict[tuple[str, int], list[str]] = {}  # by site and server: that site's list
        self._unlisted_at_s = -math.inf
        self._addresses: Addresses = {}
        self._work_out()

    @property
    def addresses(self) -> Addresses:
        """A new object whenever the deployment or the list has changed."""
        if self._deployment is not self._network.deployment:  # a proxy's follows its agent's
            self._work_out()
        return self._addresses

    def _work_out(self) -> None:
        """Only a listed server's word counts, so one that is taken off the list again is forgotten."""
        self._deployment = self._network.deployment
        self._given = self._coordinators or self._deployment.store_addresses
        self._addresses = dict(self._given)
        for (site, index), said in self._said.items():
            given = self._given.get(site, [])
            if index < len(given) and said[: len(given)] == given and len(said) > len(self._addresses[site]):
                self._addresses[site] = said
        self._fingerprint = blake3(msgspec.msgpack.encode(sorted(self._addresses.items()))).digest(8)

    def follow_coordinator(self, addresses: Addresses) -> None:
        """For a person, whose file nobody keeps up to date."""
        if addresses and addresses != self._given:
            self._coordinators = addresses
            self._work_out()

    def hear(self, site: str, index: int, roster: Roster | None) -> None:
        if roster and roster.own_site != self._said.get((site, index)):
            self._said[site, index] = roster.own_site
            if roster.own_site != (known := self.addresses.get(site)) or known != self._given.get(site):
                self._work_out()

    def differs_from(self, roster: Roster | None) -> bool:
        return roster is not None and bool(self.addresses) and roster.fingerprint != self._fingerprint

    def roster_for(self, caller: Identity) -> Roster:
        """What a server says of itself. While one calls that its site has and it does not, it agrees with nobody."""
        site = self._network.identity.site
        listed = map(str, range(len(self.addresses.get(site, ()))))
        if (caller.role, caller.site) == ("store", site) and caller.name not in listed:
            self._unlisted_at_s = now_s()
        is_stale = now_s() < self._unlisted_at_s + self._deployment.timing.unlisted_server_s
        return Roster(b"" if is_stale else self._fingerprint, self._given.get(site, []))
