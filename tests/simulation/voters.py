"""A lone coordinator's control store alone, under many more restarts and bad disks than a whole deployment would meet.

The control store, the store servers and the agents' marks are real. In each round some of them are away, disks come
back older or empty, and deployment.toml may change. Every term that is proven must hold every earlier promise.

`python -m tests.simulation.voters FIRST COUNT` runs seeds.
"""

import asyncio
import contextlib
import copy
import errno
import itertools
import math
import sys
from collections import Counter
from typing import Any
from unittest import mock

from tests.simulation.agents import Marks
from tests.simulation.breach import Breach, require
from tests.simulation.kernel import Host
from tests.simulation.links import Network, pause
from tests.simulation.stores import StoreServer
from tests.simulation.world import TIMING, World, store_configs
from towline.coordinator.control.api import Changes, Deposed, Follower, Term
from towline.coordinator.control.mirrored import MirroredStore, MirroredTerm
from towline.host.tasks import first_of
from towline.protocol.deployment import DEPLOYMENT_VERSION, AgentConfig, CoordinatorConfig, Deployment, SiteConfig
from towline.protocol.identity import Identity
from towline.protocol.mirror import ReadMirror
from towline.store.api import StoreError
from towline.store.remote import Server

ROUNDS = 60
CALM_S = 30.0


class _Disk:
    """The coordinator's own, as its control store and as the term."""

    awaited, limit_bytes = "", math.inf

    def __init__(self, host: Host) -> None:
        self._host, self.number = host, 0
        self.records: dict[str, bytes] = {}
        self.earlier = [(self.number, self.records)]
        self.commits_left = math.inf  # it then crashes, before it has told anybody of the last

    async def campaign(self, above: int = 0, follower: Follower | None = None) -> Term:
        self.number = max(self.number, above) + 1
        return self

    async def load(self) -> dict[str, bytes]:
        return dict(self.records)

    async def commit(self, changes: Changes) -> None:
        self.records = {key: value for key, value in {**self.records, **changes}.items() if value is not None}
        self.earlier.append((self.number, self.records))
        self.commits_left -= 1
        if not self.commits_left:
            self._host.kernel.nature.after(0.0, self._host.crash)
        await pause(self._host, 0.002)

    async def confirm(self) -> None:
        pass

    replicated = ended = resign = close = confirm


class _Store:
    def __init__(self, server: StoreServer) -> None:
        self.server, self.host = server, server.host
        self.failing_until_s = 0.0  # it can be read, but takes no records
        self._earlier: list[dict[str, list[Any]]] = []

    def stop(self) -> None:
        self.host.crash()

    def start(self) -> None:
        self.server.stop(0.0)

    def back_up(self) -> None:
        if self.server.disk.has_mirror():
            self._earlier.append(self.server.disk.copy_mirror())

    def spoil(self, *, may_be_older: bool) -> None:
        self.stop()
        if not self._earlier or self.host.kernel.chance(0.05):
            self.server.disk.wipe()
        elif self.server.disk.has_mirror():
            draw = self.host.kernel.random
            self.server.disk.put_back_mirror(draw.choice([self._earlier[0], draw.choice(self._earlier)]))


class _Agent:
    failing_until_s, failing_with = 0.0, errno.ENOSPC

    def __init__(self, world: World, site: str, index: int) -> None:
        self._world, self._identity = world, Identity("agent", str(index), site)
        self.host, self.marks = Host(world.kernel, f"agent-{site}-{index}", site), [b""]

    def stop(self) -> None:
        self.host.crash()

    def start(self) -> None:
        async def serve() -> None:
            Network(self._world, self.host, self._identity).serve(f"agent{self._identity.name}", Marks(self).serve)

        self.host.start(serve)

    def back_up(self) -> None:
        pass

    def spoil(self, *, may_be_older: bool) -> None:
        self.stop()
        self.marks.append(self.host.kernel.random.choice(self.marks) if may_be_older else b"")


class Trial:
    """The coordinator is at a, b has two servers, and c has one and may be added later.

    In most seeds the disks at a come back in any earlier state, and agents' marks may be lost too. In the others the
    coordinator's disk is sound, and those at b and c come back in any earlier state.
    """

    def __init__(self, seed: int) -> None:
        sites = {name: SiteConfig(stores=store_configs(count)) for name, count in (("a", 1), ("b", 2), ("c", 1))}
        lone = CoordinatorConfig(site="a", address="a", path="")
        whole = Deployment(version=DEPLOYMENT_VERSION, name="voters", coordinators=[lone], sites=sites, timing=TIMING)
        self._world = world = World(seed, deployment=whole)
        self._kernel, self._draw = world.kernel, world.kernel.random
        world.stores_watch = False
        self._host = world.replicas[0].host
        self._host.crash()
        self._host.timer_grain_s = 0.0
        self._disk = _Disk(self._host)
        self._is_own_site_bad = self._kernel.chance(0.8)
        self._has_c, self._agents_at_b = False, 1
        self._change_rate = self._draw.choice([0.0, 0.0, 0.1, 0.4])
        self._failing_rate = self._draw.choice([0.0, 0.1, 0.3])
        self._stores = [_Store(server) for servers in world.stores.servers.values() for server in servers]
        self._agents = [_Agent(world, "b", 0), _Agent(world, "b", 1), _Agent(world, "c", 0)]
        self._daemons: list[_Store | _Agent] = [*self._stores, *self._agents]
        self._promised: set[str] = set()
        self._names = (f"promise/{number}" for number in itertools.count())
        self.counts = Counter[str]()

    def run(self) -> Counter[str]:
        stores, plain = {(each.host.site, each.host.name[-1]): each for each in self._stores}, Server.call

        async def call(server: Server, request: Any, *rest: Any) -> Any:
            if stores[server.site, str(server.index)].failing_until_s and not isinstance(request, ReadMirror):
                raise StoreError("its disk takes no writes")
            return await plain(server, request, *rest)

        with mock.patch.object(Server, "call", call):
            return self._run()

    def _run(self) -> Counter[str]:
        try:
            self._calm()
            for _ in range(ROUNDS):
                self._round()
            self._agents_at_b = 1
            self._calm()
            self._draw.choice([each for each in self._stores if each.host.site != "a"]).stop()
            self._require_a_promise("with one witness away")
            return self.counts
        finally:
            self._kernel.close()

    def _calm(self) -> None:
        self._disk.commits_left = math.inf
        for daemon in self._daemons:
            daemon.failing_until_s = 0.0
            if not daemon.host.up:
                daemon.start()
        self._require_a_promise("with everything up")
        self._wait(3.0)

    def _require_a_promise(self, when: str) -> None:
        self._restart()
        before, until_s = len(self._promised), self._kernel.now_s + CALM_S
        while len(self._promised) == before:
            require(self._kernel.now_s < until_s, f"nothing was promised {when}")
            self._wait(0.1)

    def _round(self) -> None:
        kernel, draw = self._kernel, self._draw
        for store in self._stores:
            store.back_up()
        if restarts := kernel.chance(0.6) or not self._host.up:
            self._host.crash()
            self._spoil_disks()
            if kernel.chance(self._change_rate):
                self._agents_at_b, self._has_c = draw.choice([0, 1, 1, 2]), self._has_c or kernel.chance(0.05)
        voters = [*self._stores[1 : 3 + self._has_c], *self._agents[: self._agents_at_b or 1]]
        voters += self._agents[2:] * self._has_c
        away = draw.sample(voters, draw.choice([0, 1, 1, 1, 2])) + self._daemons[:1] * kernel.chance(0.03)
        for daemon in self._daemons:
            daemon.failing_until_s = math.inf if daemon in voters and kernel.chance(self._failing_rate) else 0.0
            if daemon in away:
                daemon.stop()
            elif not daemon.host.up:
                daemon.start()
        if restarts:
            self._restart()
        self._disk.commits_left = draw.randint(1, 6) if kernel.chance(0.3) else math.inf
        self._wait(draw.uniform(0.1, 1.5) + TIMING.mirror_wait_s * restarts * kernel.chance(0.9))

    def _spoil_disks(self) -> None:
        kernel = self._kernel
        if not self._is_own_site_bad:
            for daemon in [each for each in self._daemons[1:] if kernel.chance(0.2)]:
                daemon.spoil(may_be_older=True)
            return
        if kernel.chance(0.7):
            earlier = self._disk.earlier
            self._disk.number, self._disk.records = self._draw.choice(
                earlier[-self._draw.choice([1, 5, 15, 40, 10**6]) :]
            )
            if kernel.chance(0.05):
                self._disk.number, self._disk.records = 0, {}
            self._stores[0].spoil(may_be_older=True)
        for agent in [each for each in self._agents if kernel.chance(0.1)]:
            agent.spoil(may_be_older=False)

    def _wait(self, for_s: float) -> None:
        self._kernel.run_until(self._kernel.now_s + for_s)

    def _restart(self) -> None:
        self._host.crash()
        self._host.start(self._lead_for_ever)

    async def _lead_for_ever(self) -> None:
        network = Network(self._world, self._host, Identity("coordinator", "0", "a"))
        network.deployment = deployment = copy.deepcopy(network.deployment)
        for site, count in (("b", self._agents_at_b), ("c", 1)):
            deployment.sites[site].agents = [AgentConfig(address=f"agent{index}", path="") for index in range(count)]
        if not self._has_c:
            del deployment.sites["c"]
        store = MirroredStore(self._disk, network)
        while True:
            with contextlib.suppress(Deposed):
                term = await store.campaign()
                assert isinstance(term, MirroredTerm)
                await first_of(self._lead(term), term.ended)
                await term.resign()
            await asyncio.sleep(0.05)

    async def _lead(self, term: MirroredTerm) -> None:
        await term.replicated()
        lost = self._promised.difference(await term.load())
        require(not lost, f"term {term.number} was proven without {len(lost)} promises")
        self.counts.update(terms=1, terms_without_a_witness=not all(each.heard for each in term._witnesses.counting))
        while True:
            await term.commit({(name := next(self._names)): b"kept"})
            if self._kernel.chance(0.5):
                await term.replicated()
                self._promised.add(name)
                self.counts.update(promises=1)
            await asyncio.sleep(self._draw.uniform(0, 0.5))


if __name__ == "__main__":
    totals = Counter[str]()
    for seed in range(int(sys.argv[1]), int(sys.argv[1]) + int(sys.argv[2])):
        try:
            totals += Trial(seed).run() + Counter(passed=1)
        except Breach as breach:
            print(f"seed {seed}: {breach}", flush=True)
            totals.update(failed=1)
    print(dict(totals))
    sys.exit(bool(totals["failed"]))
