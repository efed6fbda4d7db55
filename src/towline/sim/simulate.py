"""Runs a policy against a trace on a simulated clock. `towline` is the scheduler that the coordinator runs."""

import math
from dataclasses import dataclass
from functools import partial
from typing import Literal

import msgspec

from towline.protocol.deployment import SiteConfig, StoreConfig
from towline.protocol.providers import LocalConfig
from towline.protocol.timeline import JobSpan, LinkTraffic, Outage, Timeline
from towline.scheduler import Scheduler
from towline.sim.baselines import Chained, DurableChained, DurableNoMigration, NoMigration
from towline.sim.model.costs import Costs
from towline.sim.model.driver import Driver
from towline.sim.model.members import CAUSES, Job
from towline.sim.model.world import World
from towline.sim.trace import Trace

PolicyName = Literal["towline", "chained", "chained-two-copies", "no-migration", "no-migration-two-copies"]
POLICIES: dict[PolicyName, type[Scheduler]] = {
    "towline": Scheduler,
    "chained": Chained,
    "chained-two-copies": DurableChained,
    "no-migration": NoMigration,
    "no-migration-two-copies": DurableNoMigration,
}
LAST_SHARE = 1 / 30  # of the members, that count as the last
TRAFFIC_SAMPLES = 400  # between so many and twice as many, whatever the makespan


class Summary(msgspec.Struct):
    makespan_s: float
    mean_completion_s: float
    goodput: float
    completed: int
    failed: int
    cancelled: int
    unfinished: int
    pool_slot_hours: float
    wan_bytes: int
    pilot_requests: int
    pool_out_bytes: int
    cost: float  # at the sites' prices
    lost_s: dict[str, float]  # by cause, for the mean member that completed
    last_lost_s: dict[str, float]  # and for the last of them
    needless_waits_s: dict[str, float]  # for a link, a store or slots that stood idle, summed over the members
    cuts: int
    moves: int
    announced_kills: int  # times that a pilot's wall limit or notice ran out on a member that was not yet saved
    limit_s: float | None = None
    attainable_s: float | None = None


@dataclass
class Outcome:
    summary: Summary
    members: list[Job]
    timeline: Timeline | None
    most_queued: dict[str, int]  # requests at once, by site
    policy: PolicyName
    first_needless_wait: str  # empty if there was none
    decision_times_s: list[float]  # CPU time of each call to the policy

    @property
    def ended_wrongly(self) -> list[str]:
        """Members that did not end as the trace says they must. With any, the run does not count."""
        return [job.id for job in self.members if job.state not in _right_ends(job)]


def _right_ends(job: Job) -> set[str]:
    member = job.member
    natural = (
        "failed"
        if member.unplaceable or (member.fails_after_run_s or 2 * member.run_s) <= member.run_s
        else "completed"
    )
    return {natural} if member.cancel_s is None else {natural, "cancelled"}


def site_configs(trace: Trace) -> dict[str, SiteConfig]:
    stores = [StoreConfig(address="simulated", path="simulated")]
    return {
        s.name: msgspec.structs.replace(s.config(trace.tell_bandwidths), provider=LocalConfig(), stores=stores)
        for s in trace.sites
    }


def simulate(
    trace: Trace,
    seed: int | None = None,
    policy: PolicyName = "towline",
    timeline: bool = False,
    costs: Costs | None = None,
    sites: dict[str, SiteConfig] | None = None,
) -> Outcome:
    """`sites` replaces what the policy is told of the sites, to try a budget, say, or a wrong first guess."""
    copies = min(POLICIES[policy].most_copies, len(trace.sites))
    world = World(trace, trace.seed if seed is None else seed, costs or Costs(), copies)
    links = [link.config(trace.tell_bandwidths) for link in trace.links]
    driver = Driver(world, partial(POLICIES[policy], sites or site_configs(trace), links, world.timing))
    traffic = _Traffic(world) if timeline else None
    world.clock.run(trace.horizon_s, lambda: not driver.unfinished)
    world.flows.settle()
    return Outcome(
        summary=_summary(world, driver),
        members=list(driver.jobs.values()),
        timeline=_timeline(world, driver, traffic.links(), policy) if traffic else None,
        most_queued=driver.queues.most_queued,
        policy=policy,
        first_needless_wait=driver.watch.first,
        decision_times_s=driver.decision_times_s,
    )


def _summary(world: World, driver: Driver) -> Summary:
    jobs = driver.jobs.values()
    completed = [job for job in jobs if job.state == "completed"]
    granted_slot_s = driver.queues.granted_slot_s(list(world.sites))
    useful_slot_s = sum(job.member.run_s * job.member.ranks for job in completed)
    pools = [name for name, site in world.sites.items() if site.kind == "on_demand"]
    completion_s = sum((job.ended_s or 0.0) - job.member.submit_s for job in completed)
    completed.sort(key=lambda job: job.ended_s or 0.0)
    cost = sum(
        site.price_per_slot_hour * driver.queues.granted_slot_s([name]) / 3600
        + site.price_per_gb_out * world.outbound[name].carried_bytes / 1e9
        for name, site in world.sites.items()
    )
    return Summary(
        makespan_s=round(world.clock.now_s, 1),
        mean_completion_s=round(completion_s / max(len(completed), 1), 1),
        goodput=round(useful_slot_s / granted_slot_s, 4) if granted_slot_s else 0.0,
        completed=len(completed),
        failed=sum(job.state == "failed" for job in jobs),
        cancelled=sum(job.state == "cancelled" for job in jobs),
        unfinished=driver.unfinished,
        pool_slot_hours=round(driver.queues.granted_slot_s(pools) / 3600, 2),
        wan_bytes=round(sum(pipe.carried_bytes for pipe in world.wan.values())),
        pilot_requests=sum(driver.queues.requests.values()),
        pool_out_bytes=round(sum(world.outbound[name].carried_bytes for name in pools)),
        cost=round(cost, 2),
        lost_s=_mean_lost_s(completed),
        last_lost_s=_mean_lost_s(completed[-math.ceil(LAST_SHARE * len(completed)) :]),
        needless_waits_s=driver.watch.needless_waits_s,
        cuts=sum(job.cuts_taken for job in jobs),
        moves=sum(len(job.interruptions) for job in jobs),
        announced_kills=sum(job.announced_kills for job in jobs),
    )


def _mean_lost_s(jobs: list[Job]) -> dict[str, float]:
    return {cause: round(sum(job.lost_s[cause] for job in jobs) / max(len(jobs), 1), 1) for cause in CAUSES}


class _Traffic:
    """Samples each link's byte count, and drops every other sample when there are too many."""

    def __init__(self, world: World) -> None:
        self._world = world
        self._interval_s = world.timing.lease_s / 4
        self._samples: list[tuple[float, list[float]]] = []
        self._sample()

    def _sample(self) -> None:
        world = self._world
        world.flows.settle()
        self._samples.append((world.clock.now_s, [pipe.carried_bytes for pipe in world.wan.values()]))
        if len(self._samples) > 2 * TRAFFIC_SAMPLES:
            self._samples, self._interval_s = self._samples[::2], 2 * self._interval_s
        world.clock.after(self._interval_s, self._sample)

    def links(self) -> list[LinkTraffic]:
        steps = list(zip(self._samples, self._samples[1:], strict=False))
        return [
            LinkTraffic(
                source=source,
                target=target,
                capacity_bytes_s=self._world.links[source, target].bytes_s,
                samples=[(t1, round((b1[index] - b0[index]) / (t1 - t0))) for (t0, b0), (t1, b1) in steps],
            )
            for index, (source, target) in enumerate(self._world.wan)
        ]


def _timeline(world: World, driver: Driver, links: list[LinkTraffic], policy: str) -> Timeline:
    jobs = [job for job in driver.jobs.values() if job.known]
    return Timeline(
        title=f"{world.trace.name}, simulated ({policy}, seed {world.seed})",
        now_s=world.clock.now_s,
        sites={name: site.node_limit * site.slots_per_node for name, site in world.sites.items()},
        pilots=driver.queues.spans,
        jobs=[
            JobSpan(
                id=job.id,
                name=job.id,
                user=job.member.user,
                ranks=job.member.ranks,
                state="running" if job.run and job.ended_s is None else job.state,
                submitted_s=job.member.submit_s,
                ended_s=job.ended_s,
                reason=job.failure,
            )
            for job in jobs
        ],
        runs=[span for job in jobs for span in job.spans],
        links=links,
        outages=[
            Outage(site=fault.site, start_s=fault.at_s, end_s=min(fault.at_s + fault.duration_s, world.clock.now_s))
            for fault in world.trace.faults
            if fault.kind == "site_cut_off" and fault.at_s < world.clock.now_s
        ],
    )
