"""One simulated deployment, drawn from a seed: a storm of faults, then calm in which everything must finish."""

import random
from collections.abc import Callable
from dataclasses import dataclass

from towline.protocol.base import Incarnation, JobId
from towline.protocol.deployment import (
    DEPLOYMENT_VERSION,
    AgentConfig,
    CoordinatorConfig,
    Deployment,
    SiteConfig,
    StoreConfig,
    Timing,
)
from towline.protocol.orders import Launch
from towline.protocol.providers import LocalConfig
from towline.sim.deterministic.agents import Agent
from towline.sim.deterministic.checker import Breach, Checker
from towline.sim.deterministic.faults import Faults
from towline.sim.deterministic.gangs import Gang
from towline.sim.deterministic.kernel import Kernel
from towline.sim.deterministic.queues import Queue
from towline.sim.deterministic.replicas import ControlStore, Leader, Replica
from towline.sim.deterministic.stores import SERVERS, Stores
from towline.sim.deterministic.users import User, draw_wish

TIMING = Timing(lease_s=10.0, patience_s=25.0, idle_pilot_s=10.0, orphan_s=120.0)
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


def draw_deployment(draw: random.Random) -> Deployment:
    names = ["a", "b", "c"][: draw.choice([1, 2, 2, 3, 3, 3])]

    def site() -> SiteConfig:
        batch = draw.random() < 0.6
        return SiteConfig(
            provider=LocalConfig(),
            agents=[AgentConfig(address="", path="")] * draw.choice([1, 1, 2]),
            stores=[StoreConfig(address="", path="")] * SERVERS,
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
        sites={name: site() for name in names},
        timing=TIMING,
    )


class World:
    def __init__(
        self, seed: int, trace: Callable[[str], None] | None = None, deployment: Deployment | None = None
    ) -> None:
        self.kernel = kernel = Kernel(seed, trace)
        self.deployment = deployment = deployment or draw_deployment(kernel.random)
        self.copy_s = kernel.random.choice([0.2, 1.0, 4.0])
        self.marking_rates = [3.0, 3.0, 0.2]  # a second; each collection draws one
        self.stormy = False
        self.control = ControlStore()
        self.stores = Stores(kernel, deployment.storage_sites)
        self.checker = Checker(self)
        self.gangs: dict[Incarnation, Gang] = {}
        self.aborted: set[JobId] = set()
        self.users: list[User] = []
        self.queues = {name: Queue(self, name) for name in deployment.sites}
        self.replicas = [Replica(self, index, config.site) for index, config in enumerate(deployment.coordinators)]
        self.agents = {
            name: [Agent(self, name, index) for index in range(len(site.agents))]
            for name, site in deployment.sites.items()
            if site.agents
        }
        self.faults = Faults(self)
        for replica in self.replicas:
            replica.host.start()
        self._hold_elections()
        for agents in self.agents.values():
            agents[0].start(agents[0].saved[-1])

    def run(self) -> Summary:
        """Raises Breach, or whatever the code under test raises."""
        kernel, draw = self.kernel, self.kernel.random
        slots = sum(site.node_limit * site.slots_per_node for site in self.deployment.sites.values())
        for index in range(draw.randint(1, 3)):
            wishes = [draw_wish(draw, slots) for _ in range(draw.randint(1, 2))]
            self.users.append(User(self, f"user{index}", wishes, draw.uniform(0, 20)))
        # Each seed leaves some kinds out, so that the others get to interact more often.
        kinds = draw.sample(list(self.faults.kinds), draw.randint(2, len(self.faults.kinds)))
        faults = draw.randint(2, 30)
        for _ in range(faults):
            kernel.nature.after(draw.uniform(0, STORM_S), self.faults.strike, draw.choice(kinds))
        self.stormy = True
        kernel.run_until(STORM_S)
        self.stormy = False
        self.settle()
        jobs = self.checker.jobs.values()
        incarnations, checkpoints = sum(job.epoch for job in jobs), sum(len(job.checkpoints) for job in jobs)
        return Summary(kernel.steps, kernel.now_s, faults, len(jobs), incarnations, checkpoints, self.control.term)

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
        able = [r for r in self.replicas if r.host.up and not r.host.frozen and self.has_quorum(r.host.site)]
        if able and (force or not any(r.leader and r.leader.term == self.control.term for r in able)):
            self.kernel.random.choice(able).campaign()

    def find_leader(self, site: str | None) -> Leader | None:
        """Any that believes that it leads, and can finish a handshake."""
        leaders = [replica.leader for replica in self.replicas if replica.leader and not replica.host.frozen]
        leaders = [leader for leader in leaders if site is None or self.kernel.joined(site, leader.host.site)]
        return self.kernel.random.choice(leaders) if leaders else None

    def find_agent(self, site: str) -> Agent | None:
        acting = [agent for agent in self.agents[site] if agent.host.up and not agent.host.frozen]
        return self.kernel.random.choice(acting) if acting else None

    def gang_of(self, launch: Launch) -> Gang:
        if launch.incarnation not in self.gangs:
            self.gangs[launch.incarnation] = Gang(self, launch)
        return self.gangs[launch.incarnation]

    def _excuses(self) -> str:
        leader = self.find_leader(None)
        return "".join(f"\n{text}" for text in leader.explanations()) if leader else ""

    def _hold_elections(self) -> None:
        self.kernel.nature.after(ELECTION_S, self._hold_elections)
        self.elect()
