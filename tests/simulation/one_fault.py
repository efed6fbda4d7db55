"""One fault in a storm, judged by what it costs. A seed draws the same storm and fault as in the lab's campaign.

Images have their real sizes, and the time-outs are the defaults. No gateway is simulated, so the loss of one only
breaks its site's connections, and a store's lost route is a lost host. Hung reads hang the whole disk.
"""

import gc
import itertools
import math
from typing import Any

from tests.promises.one_fault_draw import (
    EARLIER_KILL_S,
    GROWTH_S,
    HOME,
    INTERVAL_S,
    OTHER_SITES,
    Fault,
    Fuse,
    Storm,
    draw,
)
from tests.promises.one_fault_rules import Finding, Life, Member, Pilot, Run, longest_s, verdict
from tests.simulation.breach import require
from tests.simulation.queues import Allocation
from tests.simulation.ranks import COMPUTE_S, Gang
from tests.simulation.rates import Rates
from tests.simulation.users import User, Wish
from tests.simulation.world import World, store_configs
from towline.protocol import api
from towline.protocol.base import JobId
from towline.protocol.deployment import (
    DEPLOYMENT_VERSION,
    AgentConfig,
    CoordinatorConfig,
    Deployment,
    LinkConfig,
    SiteConfig,
    Timing,
)
from towline.protocol.identity import Identity
from towline.protocol.orders import Launch
from towline.protocol.providers import LabConfig, PilotRequest

_SITES = sorted([HOME, *OTHER_SITES])
_RANKS, _SMALL_BYTES = 2, 100_000
_NEVER_S = 40_000.0
_LOOK_S = 0.5
_TAKE_OVER_S = 6.0  # for an agent's standby


def run_seed(seed: int, trace: Any = None, *, is_calm: bool = False) -> list[Finding]:
    storm, fault = draw(seed)

    def play(fault: Fault | None) -> Run:
        gc.collect()  # an earlier world holds every chunk that it has stored
        return _StormWorld(seed, storm, fault, trace).play()

    return verdict(play, None if is_calm else fault)


def _deployment(storm: Storm, fault: Fault | None) -> Deployment:
    def site(name: str) -> SiteConfig:
        return SiteConfig(
            provider=LabConfig(address="", poll_s=5.0),
            agents=[AgentConfig(address=f"agent{index}", path="") for index in range(2)],
            stores=store_configs(storm.hosts),
            kind="batch",
            slots_per_node=_RANKS,
            node_limit=storm.node_limit(name),
            max_nodes_per_pilot=1,
            max_pilots=64,
            wall_limit_s=storm.wall_limit_s,
            kill_after_term_s=EARLIER_KILL_S if fault and fault.victim == "deadline" else 1.0,
            notice_s=storm.lead_s,
            queue_wait_s=storm.queue_wait_s if name == storm.slots_site else _NEVER_S,
            storage_bytes_s=storm.hosts * storm.host_bytes_s if storm.are_rates_told else None,
        )

    replicas = _SITES if fault and fault.victim in ("leader", "site") else _SITES[:1]
    link_bytes_s = storm.link_bytes_s if storm.are_rates_told else None
    return Deployment(
        version=DEPLOYMENT_VERSION,
        name="storm",
        coordinators=[
            CoordinatorConfig(site=name, address=name, path="", etcd_peer="model", etcd_client="model")
            for name in replicas
        ],
        sites={name: site(name) for name in _SITES},
        links=[LinkConfig(between=pair, rtt_ms=20, bytes_s=link_bytes_s) for pair in itertools.combinations(_SITES, 2)],
        timing=Timing(),
    )


class _StormWorld(World):
    def __init__(self, seed: int, storm: Storm, fault: Fault | None, trace: Any) -> None:
        super().__init__(seed, trace, _deployment(storm, fault))
        self._storm, self._fault, self._struck_pilot = storm, fault, None
        self._fuse = Fuse(storm, None)  # until the members run
        self._struck: Fault | None = None
        self._begins_s = math.inf
        self._members: dict[JobId, Member] = {}
        self._pilots: dict[Allocation, Pilot] = {}
        self.copy_s, self.marking_rates, self.stores_watch = 0.01, [3.0], True
        self.mirrored = self.may_lose_disk = False
        self.ballast_bytes = self._ballast_bytes
        self.kernel.silence_s = self.deployment.timing.silence_s
        cards = {server.host: storm.host_bytes_s for each in self.stores.servers.values() for server in each}
        self.kernel.rates = Rates(cards, storm.link_bytes_s)
        for name, queue in self.queues.items():
            wait_s = self.deployment.sites[name].queue_wait_s
            queue.waits_s = wait_s, wait_s + 2

    def play(self) -> Run:
        try:
            return self._play()
        finally:
            self.kernel.close()

    def _play(self) -> Run:
        storm, fault = self._storm, self._fault
        self._start_members()
        self._fuse = Fuse(storm, fault)
        self._watch_until(0.0)
        self.kernel.note("STORM", storm)
        for number in range(len(storm.members)) if storm.end == "notice" else ():
            self.queues[HOME].preempt(self._allocation_of(number), "preempted", storm.lead_s)
        self._watch_until(max(storm.lead_s, storm.last_restart_s) + 2)
        self._watch_until(longest_s(storm, fault), self._do_all_run)
        for job, member in self._members.items():
            member.lives = [self._life(gang) for gang in self._gangs_of(job)]
            member.wrong_end = self.checker.jobs[job].outcome and f"it has ended: {self.checker.jobs[job].state}"
        pilots = [pilot for pilot in self._pilots.values() if pilot.started_s > 0]
        members = list(self._members.values())
        return Run(storm, self._struck, self._struck_pilot, members, pilots, self._now_s, sum(COMPUTE_S) / 2)

    @property
    def _now_s(self) -> float:
        return self.kernel.now_s - self._begins_s

    def _start_members(self) -> None:
        """As in the lab, the sites are drained until the jobs have taken the first pilots."""
        storm, steps = self._storm, round(_NEVER_S)
        self._ask(*(api.Drain(site=site, draining=True) for site in _SITES))
        wishes = [Wish(_RANKS, steps, checkpoint_every_s=None, time_s=storm.estimate_s(kind)) for kind in storm.members]
        wishes.insert(0, Wish(_RANKS, steps, checkpoint_every_s=INTERVAL_S, time_s=storm.estimate_s("bystander")))
        self.users.append(user := User(self, "user", wishes))
        self._wait_for(lambda: user.jobs)
        for job, kind in zip(user.jobs, ["bystander", *storm.members], strict=True):
            self._members[job] = Member(f"job {job}", kind, [])
        self._ask(api.Drain(site=HOME, draining=False))
        self.queues[HOME].grant(PilotRequest(id="lasting", nodes=1, wall_s=_NEVER_S))
        self.kernel.run_until(self.kernel.now_s + 3)
        wall_s = storm.work_s + storm.lead_s if storm.end == "wall" else _NEVER_S
        for number in range(len(storm.members)):
            self.queues[HOME].grant(PilotRequest(id=f"doomed{number}", nodes=1, wall_s=wall_s))
        self._begins_s = self.kernel.now_s + storm.work_s
        self._watch_until(-GROWTH_S, self._do_all_run)
        require(self._do_all_run(), f"the members began too late{self._excuses()}")
        self._ask(api.Steer(action="checkpoint", ids=user.jobs))
        self._ask(*(api.Drain(site=site, draining=False) for site in OTHER_SITES))

    def _wait_for(self, condition: Any) -> None:
        while not condition():
            require(self.kernel.now_s < _NEVER_S / 100, "the storm could not be set up")
            self.kernel.run_until(self.kernel.now_s + 0.1)

    def _ask(self, *requests: api.Request) -> None:
        answers: list[object] = []
        self._wait_for(lambda: self.find_leader(None))
        for request in requests:
            self.find_leader(None).ask(Identity("admin", "admin"), request, answers.append)
        self._wait_for(lambda: len(answers) == len(requests))

    def _ballast_bytes(self, launch: Launch) -> int:
        kind = self._members[launch.incarnation.job].kind
        is_small = kind == "bystander" or (kind == "grows" and self._now_s < -GROWTH_S)
        return _SMALL_BYTES if is_small else round(self._storm.member_bytes / _RANKS)

    def _gangs_of(self, job: JobId) -> list[Gang]:
        return [gang for gang in self.gangs if gang.launch.incarnation.job == job and gang.steps_at_s]

    def _life(self, gang: Gang) -> Life:
        moments_s = [at_s - self._begins_s for at_s in gang.steps_at_s]
        return Life(gang.hosted_launches[0].node.pilot, gang.steps - len(moments_s) + 1, moments_s)

    def _do_all_run(self) -> bool:
        latest = (self._gangs_of(job)[-1:] for job in self._members)
        return all(gangs and gangs[0].steps_at_s[-1] > self.kernel.now_s - 1.5 for gangs in latest)

    def _allocation_of(self, number: int) -> Allocation:
        pilot = self._life(self._gangs_of(list(self._members)[1 + number])[-1]).pilot
        return next(allocation for allocation in self._pilots if allocation.request.id == pilot)

    def _watch_until(self, until_s: float, is_done: Any = lambda: False) -> None:
        while (left_s := until_s - self._now_s) > 1e-6 and not is_done():
            since_s, jobs = self._now_s, list(self._members)[1:]
            last_steps_s = (self._gangs_of(job)[-1].steps_at_s[-1] - self._begins_s for job in jobs)
            if fault := self._fuse.take_if_due(since_s, last_steps_s):
                self._strike(fault, min(fault.lasts_s, _NEVER_S))
            self.kernel.run_until(self.kernel.now_s + min(left_s, _LOOK_S))
            for job, member in self._members.items():
                record = self.checker.jobs[job]
                member.counted_at_s += [self._now_s] * (len(record.checkpoints) - len(member.counted_at_s))
                if not record.holds_slots:
                    member.note_queued(since_s, self._now_s)
            for allocation in (each for queue in self.queues.values() for each in queue.running):
                self._pilots.setdefault(allocation, Pilot(allocation.request.id, self._now_s))
            for allocation, pilot in self._pilots.items():
                if allocation.state == "ended" and pilot.ended_s == math.inf:
                    pilot.ended_s, pilot.was_released = self._now_s, allocation.end == "lost"

    def _strike(self, fault: Fault, for_s: float) -> None:
        self.kernel.note("FAULT", fault)
        self._struck = fault
        if fault.victim in ("node", "deadline"):
            self._strike_pilot(fault, self._allocation_of(fault.index), for_s)
        elif fault.victim == "site":
            self.faults.strike("site_cut_off", fault.site, for_s)
        elif fault.victim == "gateway":
            self.faults.strike("connections_break", fault.site, 0.0)
        elif fault.victim == "leader":
            (leader := self.find_leader(None)).host.crash(silently=True)
            self.kernel.nature.after(for_s, leader.start)
        elif fault.victim == "agent":
            self._strike_agent(fault, for_s)
        else:
            self._strike_store(fault, for_s)

    def _strike_store(self, fault: Fault, for_s: float) -> None:
        server = self.stores.servers[fault.site][fault.index]
        if fault.kind == "freeze":
            server.host.freeze(for_s)
        elif fault.kind.endswith("_hung"):
            server.host.disk_hung_until_s = self.kernel.now_s + for_s
        else:
            server.stop(for_s, power_off=fault.kind != "kill")

    def _strike_agent(self, fault: Fault, for_s: float) -> None:
        acting, standby = self.agents[fault.site]
        if fault.kind == "freeze" and for_s < _TAKE_OVER_S:
            return acting.host.freeze(for_s)
        acting.host.crash(silently=fault.kind != "kill")
        self.kernel.nature.after(_TAKE_OVER_S, standby.start, acting.saved[-1])

    def _strike_pilot(self, fault: Fault, allocation: Allocation, for_s: float) -> None:
        [node], self._struck_pilot = allocation.nodes, allocation.request.id
        queue = self.queues[node.host.site]
        if fault.kind == "expire_pilot":
            queue.preempt(allocation, "expired", EARLIER_KILL_S)
        elif fault.kind == "freeze_pilots":
            node.freeze(for_s)
        else:
            node.die(power_off=fault.kind == "crash_pilot")
            queue.kill(allocation, "preempted")
