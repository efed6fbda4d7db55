"""One simulated deployment, drawn from a seed: a storm of faults, then calm in which everything must finish."""

import itertools
import random
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import cast

from tests.simulation import wide
from tests.simulation.agents import Agent
from tests.simulation.breach import Breach
from tests.simulation.checker import Checker
from tests.simulation.events import EventChecker
from tests.simulation.faults import Faults
from tests.simulation.kernel import Kernel
from tests.simulation.links import Port
from tests.simulation.queues import Queue
from tests.simulation.ranks import Gang, HostedLaunch, Page
from tests.simulation.replicas import ControlStore, Replica
from tests.simulation.seams import simulated
from tests.simulation.stores import Stores
from tests.simulation.users import User, draw_wish
from towline.pilot.contracts import NodeContext
from towline.protocol.base import Endpoint, JobId
from towline.protocol.deployment import (
    DEPLOYMENT_VERSION,
    AgentConfig,
    CoordinatorConfig,
    Deployment,
    LinkConfig,
    SiteConfig,
    StoreConfig,
    Timing,
)
from towline.protocol.orders import Launch
from towline.protocol.providers import LabConfig

TIMING = Timing(lease_s=10.0, patience_s=25.0, idle_pilot_s=10.0, orphan_s=120.0)
TINY_SIZES = {"jobs_per_turn": 2, "statuses_per_turn": 1, "verdicts_per_turn": 1, "unarchived_jobs": 0}
STORM_S = 100.0
CALM_S = 3000.0
ELECTION_S = 2.0
LOOK_S = 5.0


@dataclass
class Summary:
    steps: int
    simulated_s: float
    faults: int
    jobs: int
    incarnations: int
    checkpoints: int
    terms: int
    events: int
    carried_packs: int
    broken_off_writes: int


def store_configs(count: int, *, direct: bool = False) -> list[StoreConfig]:
    return [StoreConfig(address=f"store{index}", path=f"/store{index}", direct=direct) for index in range(count)]


def draw_deployment(draw: random.Random) -> Deployment:
    names = ["a", "b", "c"][: draw.choice([1, 2, 2, 3, 3, 3])]

    def site(name: str) -> SiteConfig:
        batch = draw.random() < 0.6
        return SiteConfig(
            provider=LabConfig(address="", poll_s=1.0),
            agents=[AgentConfig(address=f"agent{index}", path="") for index in range(draw.choice([1, 1, 2]))],
            stores=store_configs(draw.choice([0, 1, 2, 2] if name == "c" else [1, 2]), direct=draw.random() < 0.6),
            kind="batch" if batch else "on_demand",
            slots_per_node=draw.randint(1, 4),
            node_limit=2,
            max_nodes_per_pilot=2 if batch else 1,
            wall_limit_s=draw.uniform(40, 120) if batch else None,
            kill_after_term_s=draw.choice([0.0, 2.0]),
            notice_s=draw.choice([0.0, 1.0, 6.0]),
            queue_wait_s=draw.uniform(0.5, 4),
        )

    replicas = names if len(names) == 3 and draw.random() < 0.7 else names[:1]
    members = {"etcd_peer": "model", "etcd_client": "model"}
    return Deployment(
        version=DEPLOYMENT_VERSION,
        name="simulated",
        coordinators=[CoordinatorConfig(site=name, address=name, path="", **members) for name in replicas],
        sites={name: site(name) for name in names},
        links=[LinkConfig(between=pair, rtt_ms=draw.choice([20, 80])) for pair in itertools.combinations(names, 2)],
        timing=TIMING,
    )


class World:
    def __init__(
        self,
        seed: int,
        trace: Callable[[str], None] | None = None,
        deployment: Deployment | None = None,
        *,
        is_wide: bool = False,
    ) -> None:
        self.kernel = kernel = Kernel(seed, simulated, trace)
        if deployment is None and seed % 3:
            kernel.sizes = TINY_SIZES | {"jobs_per_page": seed % 3}
        self.has_constant_files = deployment is None  # a test with its own deployment may count bytes
        self.deployment = deployment = deployment or draw_deployment(kernel.random)
        kernel.is_wide = is_wide
        for site in deployment.sites.values() if is_wide else ():
            site.stores = site.stores and store_configs(wide.SERVERS)
        self.copy_s = kernel.random.choice([0.2, 1.0, 4.0])
        self.transit_s = kernel.random.choice([0.3, 0.3, 1.5])  # the most that a message between nodes takes
        self.marking_rates = [3.0, 3.0, 0.2]  # a second; each collection draws one
        self.stores_watch = kernel.chance(0.1)  # as in `Fleet.watch`, which would be most of a run's work
        self.mirrored = len(deployment.coordinators) == 1 and kernel.chance(0.5)
        self.may_lose_disk = self.mirrored and kernel.chance(0.6)
        self.work_of: Callable[[Launch, int, int], float] = lambda launch, rank, step: 1.0  # the program's imbalance
        self.ballast_bytes: Callable[[Launch], int] = lambda launch: 0  # of each rank. It changes with every step
        self.lost_a_disk = False
        self.ports: dict[Endpoint, Port] = {}
        self.stormy = False
        self.terms = self.carried_packs = self.broken_off_writes = 0
        self.control = ControlStore()
        self.stores = Stores(self)
        self.checker, self.events = Checker(self), EventChecker(self)
        self.gangs: list[Gang] = []
        self.aborted: set[JobId] = set()
        self.removed: set[JobId] = set()  # that a test has asked to be
        self.users: list[User] = []
        self.queues = {name: Queue(self, name) for name in deployment.sites}
        self.replicas = [Replica(self, index) for index in range(len(deployment.coordinators))]
        self.agents = {
            name: [Agent(self, name, index) for index in range(len(site.agents))]
            for name, site in deployment.sites.items()
            if site.agents
        }
        self.faults = Faults(self)
        for replica in self.replicas:
            replica.start()
        kernel.nature.after(0.01, self._hold_elections)
        for agents in self.agents.values():
            agents[0].start(agents[0].saved[-1])

    def run(self, events: int = 0, *, nodes_carry: bool = False, ensembles: bool = False) -> Summary:
        """Raises Breach, or whatever the code under test raises. Each job is sent so many signals and puts."""
        self.kernel.nodes_carry = nodes_carry
        try:
            return self._run(events, ensembles)
        finally:
            self.kernel.close()

    def _run(self, events: int, ensembles: bool) -> Summary:
        kernel, draw = self.kernel, self.kernel.random
        slots = sum(site.node_limit * site.slots_per_node for site in self.deployment.sites.values())
        for index in range(draw.randint(1, 3)):
            wishes = [draw_wish(draw, slots) for _ in range(draw.randint(1, 2))]
            wishes = [replace(wish, events=events, is_spin_up=ensembles) for wish in wishes]
            self.users.append(User(self, f"user{index}", wishes, draw.uniform(0, 20)))
        self.faults.storm(STORM_S)
        self.stormy = True
        kernel.run_until(STORM_S)
        self.stormy = False
        self.settle()
        jobs = self.checker.jobs.values()
        incarnations, checkpoints = len(self.gangs), sum(len(job.checkpoints) for job in jobs)
        counts = self.faults.count, len(jobs), incarnations, checkpoints, self.terms, self.events.count
        return Summary(kernel.steps, kernel.now_s, *counts, self.carried_packs, self.broken_off_writes)

    def settle(self) -> None:
        until_s = self.kernel.now_s + CALM_S
        while problem := self.checker.unfinished() or self.checker.untidy():
            if self.kernel.now_s > until_s:
                raise Breach(f"long after the last fault, {problem}{self._excuses()}")
            self.kernel.run_until(self.kernel.now_s + LOOK_S)
        self.checker.judge_outcomes()

    def has_quorum(self, site: str) -> bool:
        members = [replica.host for replica in self.replicas]
        return 2 * sum(host.up and self.kernel.joined(site, host.site) for host in members) > len(members)

    def elect(self, *, force: bool = False) -> None:
        able = [replica for replica in self.replicas if replica.host.awake and self.has_quorum(replica.host.site)]
        if force or not any(replica.term == self.control.term for replica in able):
            if candidates := [replica for replica in able if replica.campaigns]:
                self.kernel.random.choice(candidates).win()
            elif force:
                self.control.term += 1

    def find_leader(self, site: str | None) -> Replica | None:
        """The newest of those that believe that they lead, and can finish a handshake."""
        leaders = [replica for replica in self.replicas if replica.leads and replica.host.awake]
        leaders = [leader for leader in leaders if site is None or self.kernel.joined(site, leader.host.site)]
        return max(leaders, key=lambda leader: leader.term or 0, default=None)

    def tenant_of(self, context: NodeContext) -> HostedLaunch:
        launch = context.launch
        gang = next((gang for gang in self.gangs if gang.is_of(launch)), None)
        if gang is None:
            self.gangs.append(gang := Gang(launch))
        if context.node not in gang.hosted_launches:
            endpoint = launch.nodes[context.node].endpoint
            HostedLaunch(self, self.queues[endpoint.site].nodes[endpoint], gang, context.node, cast(Page, context.page))
        return gang.hosted_launches[context.node]

    def _excuses(self) -> str:
        leader = self.find_leader(None)
        return "".join(f"\n{text}" for text in leader.explanations()) if leader else ""

    def _hold_elections(self) -> None:
        self.kernel.nature.after(ELECTION_S, self._hold_elections)
        self.elect()
