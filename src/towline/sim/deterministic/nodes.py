"""One node of a pilot: the real proxy, and beside it the simulated ranks, which can outlast its pauses."""

import signal
from typing import TYPE_CHECKING

from towline.pilot.node_resources import NodeResources
from towline.pilot.peer_connections import PeerConnections
from towline.pilot.prefetch import RestorePrefetch
from towline.pilot.proxy import Proxy
from towline.protocol.base import Endpoint
from towline.protocol.identity import Identity
from towline.protocol.levels import LEVEL
from towline.protocol.site import NodeInfo
from towline.sim.deterministic.kernel import Host
from towline.sim.deterministic.links import Network
from towline.store.client import StoreClient

if TYPE_CHECKING:
    from towline.sim.deterministic.ranks import Gang, Tenant
    from towline.sim.deterministic.world import World


class Node:
    def __init__(self, world: "World", pilot: str, index: int, endpoint: Endpoint) -> None:
        self._world, self.pilot, self.index = world, pilot, index
        slots = world.deployment.sites[endpoint.site].slots_per_node
        self.info = NodeInfo(endpoint=endpoint, slots=slots, level=LEVEL)
        self.host = Host(world.kernel, f"{pilot}/{index}", endpoint.site)
        self.programs = Host(world.kernel, f"{pilot}/{index}/ranks", endpoint.site, beside=self.host)
        self.tenants: dict[Gang, Tenant] = {}  # those that are alive
        self.host.start(self._serve)
        self.programs.start()

    async def _serve(self) -> None:
        network = Network(self._world, self.host, Identity("proxy", "node", self.host.site))
        store, path = StoreClient(network), network.home.path
        prefetch = RestorePrefetch(store, 1 << 30)
        peer_connections = PeerConnections(network, prefetch.serve)
        node_resources = NodeResources(network.home, self.info.slots, path, path, peer_connections, store, prefetch)
        self._proxy = Proxy(network, node_resources, self.pilot, self.index, self.host.now_s)
        network.serve(self.info.endpoint.address, self._proxy.answer)
        await self._proxy.run(self.info)
        self._world.kernel.nature.after(0.0, self.die)

    def die(self, *, power_off: bool = False) -> None:
        for tenant in list(self.tenants.values()):
            tenant.kill()
        self.host.crash(silently=power_off)
        self.programs.crash()

    def freeze(self, for_s: float) -> None:
        self.host.freeze(for_s)
        self.programs.freeze(for_s)

    def warn(self, killed_in_s: float) -> None:
        """Some queues signal every process, and a rank may be first."""
        kernel = self._world.kernel
        if self._world.stormy and kernel.chance(0.2):
            self.signal_a_rank(signal.SIGTERM)
        self.host.after(kernel.random.uniform(0.001, 0.3), lambda: self._proxy.warn(killed_in_s))

    def signal_a_rank(self, number: int) -> None:
        victims = [(tenant, rank) for tenant in self.tenants.values() for rank in tenant.ranks]
        if victims:
            tenant, rank = self._world.kernel.random.choice(victims)
            tenant.end_rank(rank, -number)
