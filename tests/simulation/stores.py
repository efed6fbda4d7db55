"""The real store servers on simulated disks, and what the checker can see of them."""

import functools
import math
from pathlib import Path
from typing import TYPE_CHECKING, cast

from tests.simulation import wide
from tests.simulation.cuts import Contents
from tests.simulation.disks import Archive, Disk
from tests.simulation.fencing import Fencing
from tests.simulation.kernel import MAX_DRIFT, Host
from tests.simulation.links import Network, Place, pause
from towline.protocol.base import Digest
from towline.protocol.carrying import Carried
from towline.protocol.deployment import StoreConfig
from towline.protocol.identity import Identity
from towline.protocol.store import (
    CheckRoots,
    HandOver,
    MakeDurable,
    MarkRoots,
    Offer,
    OpenPacks,
    Pull,
    Put,
    Request,
    Sweep,
)
from towline.store.fleet import Fleet
from towline.store.server.chunk_store import ChunkStore
from towline.store.server.daemon import keep_serving
from towline.store.server.requests import Requests
from towline.store.wire import Chunks

if TYPE_CHECKING:
    from tests.simulation.world import World


def _server_at(place: Place) -> "StoreServer":
    return next(server for server in place.world.stores.servers[place.host.site] if server.host is place.host)


def open_store(place: Place, config: StoreConfig, name: str, suspect: bool) -> ChunkStore:
    disk = _server_at(place).disk
    return ChunkStore(cast(Path, disk), disk, config.quota_bytes, suspect=suspect)


class SparingFleet(Fleet):
    def watch(self) -> None:
        if cast(Place, self.network.home).world.stores_watch:
            super().watch()


class WatchedRequests(Requests):
    def __init__(self, fleet: Fleet, store: ChunkStore) -> None:
        super().__init__(fleet, store)
        place = cast(Place, fleet.network.home)
        self._world, self._server = place.world, _server_at(place)

    async def _answer(self, peer: Identity, request: Request, chunks: Chunks) -> object:
        world, server, draw = self._world, self._server, self._world.kernel.random
        if isinstance(request, Put) and world.kernel.is_wide:
            await wide.take_a_write(world, server.host)
        if isinstance(request, MakeDurable):  # the chunks are too small to take any time themselves
            await pause(server.host, draw.expovariate(1 / world.copy_s))
        elif isinstance(request, MarkRoots) and request.helper is None:  # once in each collection
            await pause(server.host, draw.expovariate(draw.choice(world.marking_rates)))
        if isinstance(request, MakeDurable | Put | OpenPacks | HandOver | MarkRoots | Sweep | CheckRoots):
            world.faults.tempt(server.host, 0.3)
        elif isinstance(request, Offer | Pull) and world.kernel.nodes_carry:
            await self._find_carriers(list(request.sizes) if isinstance(request, Offer) else request.digests)
        elif isinstance(request, Carried):
            world.carried_packs += sum(bool(done.table_hash) for done in request.done)
            world.faults.tempt(server.host)
        staleness = server.fencing.arrived(request)
        answer = await super()._answer(peer, request, chunks)
        world.kernel.watch(server.fencing.served, request, staleness)
        return answer

    async def _find_carriers(self, chunks: list[Digest]) -> None:
        """No simulated restore is large enough for its node to offer by itself."""
        world, host = self._world, self._server.host
        nodes = [node for node in world.queues[host.site].nodes.values() if node.host.up]
        for index, node in enumerate(nodes):
            node.host.soon(node.offer_to_carry, chunks[index :: len(nodes)])
            world.faults.tempt(node.host)
        await pause(host, 0.05)


class StoreServer:
    def __init__(self, world: "World", site: str, index: int, disk: Disk) -> None:
        self._world, self.disk = world, disk
        self._identity, self._config = Identity("store", str(index), site), world.deployment.sites[site].stores[index]
        self.host = Host(world.kernel, f"store-{site}-{index}", site)
        self.host.after_work = disk.audit
        world.kernel.shared_disks[site, self._config.path.strip("/")] = disk
        self.fencing = Fencing(self.host.name)
        self._down_until_s = 0.0
        self._start()

    def stop(self, for_s: float, *, power_off: bool = False) -> None:
        kernel = self._world.kernel
        self.host.crash(silently=power_off)
        if power_off:
            self.disk.lose_power()
        self._down_until_s = max(self._down_until_s, kernel.now_s + for_s)
        kernel.nature.after(for_s, self._start)

    def damage_facts(self, for_s: float) -> None:
        self.stop(for_s)
        self.disk.damage_facts()
        self.fencing = Fencing(self.host.name)

    def _start(self) -> None:
        if not self.host.up and self._world.kernel.now_s >= self._down_until_s:
            self.host.start(self._serve)

    async def _serve(self) -> None:
        await keep_serving(Network(self._world, self.host, self._identity), self._config)


class Stores:
    def __init__(self, world: "World") -> None:
        self._world, self._kernel = world, world.kernel
        self._archive = archive = Archive(world.kernel)
        self.contents = Contents(archive)
        self.servers = {
            site: [
                StoreServer(world, site, index, Disk(self._kernel, archive, functools.partial(self._deleted, site)))
                for index in range(len(world.deployment.sites[site].stores))
            ]
            for site in world.deployment.storage_sites
        }
        self.destroyed: dict[Digest, set[str]] = {}  # chunks that a fault took from a disk, and at which sites
        self.destroyed_at_s: dict[tuple[Digest, str], float] = {}  # the last time
        self.vanished: set[Digest] = set()  # those whose last copy that counts it took; they may be written again

    def chunks_at(self, site: str) -> set[Digest]:
        return {chunk for server in self.servers[site] for chunk in server.disk.chunks}

    def missing(self, root: Digest, sites: list[str] | None = None) -> list[Digest]:
        disks = [server.disk for site in (self.servers if sites is None else sites) for server in self.servers[site]]
        return [chunk for chunk in self.contents[root].chunks if not any(chunk in disk.chunks for disk in disks)]

    def is_whole(self, root: Digest, site: str) -> bool:
        return not self.missing(root, [site])

    def may_confirm(self, root: Digest, site: str) -> bool:
        """Whether all that the site lacks was destroyed too late for its check to see. No root here is large."""
        lease_s = self._world.deployment.timing.lease_s * (1 + 2 * MAX_DRIFT)
        checked_since_s = self._archive.first_written_s[root] - lease_s
        times_s = (self.destroyed_at_s.get((chunk, site), -math.inf) for chunk in self.missing(root, [site]))
        return all(at_s > checked_since_s for at_s in times_s)

    def was_full_since(self, root: Digest) -> bool:
        """Only then may a job's older checkpoint be given up. The news of more room may take `patience_s`."""
        since_s = max(0.0, self._archive.first_written_s[root] - self._world.deployment.timing.patience_s)
        return any(server.disk.full_until_s > since_s for each in self.servers.values() for server in each)

    def was_damaged_at(self, root: Digest, site: str) -> bool:
        return any(site in self.destroyed.get(chunk, ()) for chunk in self.contents[root].chunks)

    def was_damaged(self, root: Digest) -> bool:
        return not self.destroyed.keys().isdisjoint(self.contents[root].chunks)

    def was_destroyed(self, root: Digest) -> bool:
        """By a fault, and not by collection."""
        return bool(
            self.destroyed.keys() & self.missing(root) or self.vanished.intersection(self.contents[root].chunks)
        )

    def damage(self, site: str, share: float, *, silently: bool = False) -> None:
        """With a share of 1, the servers come back with empty disks."""
        for server in self.servers[site]:
            chunks = [chunk for chunk in server.disk.chunks if self._kernel.chance(share)]
            self.destroy(server, chunks, silently=silently)
            if share == 1:
                server.stop(self._kernel.random.uniform(0.1, 3))
                server.disk.wipe()
                server.fencing = Fencing(server.host.name)

    def destroy(self, server: StoreServer, chunks: list[Digest], *, silently: bool = False) -> None:
        for chunk in chunks:
            server.disk.damage(chunk, silently=silently)
            self.destroyed.setdefault(chunk, set()).add(server.host.site)
            self.destroyed_at_s[chunk, server.host.site] = self._kernel.now_s
            if not any(chunk in other.disk.chunks for others in self.servers.values() for other in others):
                self.vanished.add(chunk)

    def _deleted(self, site: str, chunks: set[Digest]) -> None:
        if gone := chunks - self.chunks_at(site):
            self._kernel.note(site, f"deleted {' '.join(sorted(chunk[:6] for chunk in gone))}")
            self._kernel.watch(self._world.checker.swept, site, gone)
            self._note_vanished(gone)

    def _note_vanished(self, collected: set[Digest]) -> None:
        """A copy that does not count may be collected after faults have destroyed all those that do."""
        for root, holders in self._world.checker.holders().items():
            for chunk in collected.intersection(self.missing(root)) if holders else ():
                if self.destroyed.get(chunk, set()).issuperset(holders):
                    self.vanished.add(chunk)
