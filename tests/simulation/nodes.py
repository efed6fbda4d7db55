"""One node of a pilot: the real proxy, and beside it the simulated ranks, which can outlast its pauses."""

import asyncio
import signal
from dataclasses import dataclass
from types import SimpleNamespace
from typing import TYPE_CHECKING

from tests.simulation import parts, ranks
from tests.simulation.kernel import Host, Kernel
from tests.simulation.links import Network
from tests.simulation.rank_processes import RankProcesses
from towline.host.tasks import watched
from towline.pilot.fence import NoFence
from towline.pilot.node.part_makers import PartMakers
from towline.pilot.node.peer_connections import PeerConnections
from towline.pilot.node.resources import NodeResources
from towline.pilot.node.sharing import SharedChunks
from towline.pilot.node.watch.health import Health
from towline.pilot.proxy.proxy import Proxy
from towline.protocol.base import Digest, Endpoint
from towline.protocol.identity import Identity
from towline.protocol.site import Ailment, NodeInfo
from towline.store.carrying import Cargo
from towline.store.client import StoreClient

if TYPE_CHECKING:
    from tests.simulation.ranks import Gang, HostedLaunch
    from tests.simulation.world import World

_MAKERS = PartMakers(
    make_directory=lambda parent: parent,
    remove_directory=lambda _: None,
    fence=lambda *_: NoFence(),
    missing_cpu_flags=lambda _: [],
    claim_cores=lambda *_: SimpleNamespace(cores=[], release=lambda: None),
    page=ranks.Page,
    output=parts.Output,
    files=parts.Workspace,
    merge_files=parts.merge,
    fabric=parts.Fabric,
    network_directory=lambda name: None,
    rank_processes=RankProcesses,
)


@dataclass(eq=False)
class Machine:
    """What outlasts a pilot. Implements `Checks`."""

    kernel: Kernel
    name: str
    sick_with: str = ""
    sick_until_s: float = 0.0
    filled_until_s: float = 0.0  # a `tight` disk is full only while a job's files are on it

    def has(self, *sicknesses: str) -> bool:
        """Its proxy's check finds `disk`, `hung` and `fork`, but not `faults`, `crashes` and `slow`."""
        return self.sick_with in sicknesses and self.kernel.now_s < self.sick_until_s

    async def run(self, *, is_thorough: bool) -> Ailment | None:
        await self.use_disk()
        if self.has("disk") or self.kernel.now_s < self.filled_until_s:
            return Ailment("disk", "its disk is full")
        return Ailment("fork", "it cannot start a process") if is_thorough and self.has("fork") else None

    async def use_disk(self) -> None:
        while self.has("hung"):
            await asyncio.sleep(1.0)


class Node:
    def __init__(self, world: "World", pilot: str, index: int, endpoint: Endpoint, machine: Machine) -> None:
        self._world, self.pilot, self.index, self.machine = world, pilot, index, machine
        slots = world.deployment.sites[endpoint.site].slots_per_node
        self.info = NodeInfo(endpoint=endpoint, slots=slots, host_name=machine.name)
        self.host = Host(world.kernel, f"{pilot}/{index}", endpoint.site)
        self.programs = Host(world.kernel, f"{pilot}/{index}/ranks", endpoint.site, beside=self.host)
        self.hosted_launches: dict[Gang, HostedLaunch] = {}  # those that are alive
        self._store: StoreClient | None = None
        self._cargo: Cargo | None = None
        self._proxy: Proxy | None = None  # until the node has passed its first check
        self.host.start(self._serve)
        self.programs.start()

    async def _serve(self) -> None:
        network = Network(self._world, self.host, Identity("proxy", "node", self.host.site))
        store, path = StoreClient(network), network.home.path
        self._store = store
        peer_connections = PeerConnections(network)
        shared = SharedChunks(store, 1 << 30, peer_connections)
        health = Health(self.machine, store, network.deployment.timing)
        watched(asyncio.create_task(health.watch()))
        await health.checked()
        node_resources = NodeResources(
            network.home, self.info.slots, 1 << 30, [path, path], peer_connections, store, shared, health, _MAKERS
        )
        self._proxy = Proxy(network, node_resources, self.pilot, self.index, self.host.now_s)
        network.serve(self.info.endpoint.address, self._proxy.answer)
        await self._proxy.run(self.info)
        self._world.kernel.nature.after(0.0, self.die)

    def offer_to_carry(self, chunks: list[Digest]) -> None:
        """As if it were to fill ranks from them. Now and then it breaks off, as for another launch."""
        if self._cargo and self._world.kernel.chance(0.1):
            self._cargo.stop()
            self._cargo = None
        if self._store:
            self._cargo = self._cargo or self._store.cargo(0)
            self._cargo.expect(chunks)

    def die(self, *, power_off: bool = False) -> None:
        for hosted in list(self.hosted_launches.values()):
            hosted.kill()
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
        self.host.after(kernel.random.uniform(0.001, 0.3), lambda: self._proxy and self._proxy.warn(killed_in_s))

    def signal_a_rank(self, number: int) -> None:
        victims = [(hosted, rank) for hosted in self.hosted_launches.values() for rank in hosted.ranks]
        if victims:
            hosted, rank = self._world.kernel.random.choice(victims)
            hosted.end_rank(rank, -number)
