"""The least makespan of an ensemble on a trace. It is known only where all members are alike.

A *stay* is a member's time on one gang, from a restore to the loss of a pilot. A linear program chooses how many stays
each site hosts and how often they are cut, within the slots, links and storage that there are by some time. The answer
is the earliest time by which all the work fits. It is solved twice.

The *limit* is a lower bound on the expected makespan of any scheduler that cannot foresee losses. It grants all that
the hardware allows: the best mix of request sizes, successors that are always ready, no queueing, restores beside the
copy, cuts sent to any site, and losses shared out evenly at no cost. It takes cuts to be evenly spaced, a burst to be
as likely at one time as at another, and ranks to stand still without a lease. A member of legs may be cut at
any time for the price of a boundary.

The *attainable* figure is an estimate, not a bound. It adds what the proxies cost, the queues at the links, and the
step from the mean member to the last: lost time is never made up, so each must keep its site's worst loss in hand.
"""

import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from towline.sim.model.costs import Costs
from towline.sim.supply import STEPS_PER_RUN, gangs_granted
from towline.sim.trace import Member, Site, Trace

FULLEST = 0.9  # the largest share of the time that a link or a store can really be kept busy
CUTS_PER_LIFE = sorted({round(1.25**power) for power in range(42)})  # the choices


@dataclass(frozen=True)
class Limit:
    limit_s: float
    attainable_s: float


def limit_of(trace: Trace, seed: int, costs: Costs) -> Limit | None:
    """The seed matters only where requests share their waits. The limit is then even allowed to foresee them."""
    kinds = {
        (m.submit_s, m.dirty_fraction, m.ranks, m.state_bytes_per_rank, m.run_s, m.leg_s, m.restart_bytes_per_rank)
        for m in trace.members
    }
    if len(kinds) != 1 or len(trace.sites) < 2 or trace.initial_pilots:
        return None
    submit_s, dirty_fraction, ranks, rank_bytes, *_ = kinds.pop()
    if submit_s or dirty_fraction < 1 or not rank_bytes:
        return None
    if any(m.fails_after_run_s is not None or m.cancel_s is not None for m in trace.members):
        return None
    if any(min(site.node_limit, site.granted_nodes) * site.slots_per_node < ranks for site in trace.sites):
        return None
    return Limit(_Ensemble(trace, seed, None).makespan_s(), _Ensemble(trace, seed, costs).makespan_s())


def _output_bytes_s(member: Member) -> float:
    """What its cuts must carry besides its state, for each second that it runs."""
    return member.output_bytes / member.run_s if member.deliver_to else 0.0


def _cut_bytes(member: Member) -> float:
    rank_bytes = member.restart_bytes_per_rank if member.boundaries_s(0) else member.state_bytes_per_rank
    return max(member.ranks * rank_bytes, 1.0)


@dataclass
class _Stay:
    """Expectations for one stay."""

    site: "_Site"
    run_s: float
    redone_s: float  # of that
    still_s: float  # between it and the next
    writes: float
    copies: float


class _Site:
    """With `costs`, as Towline can use the site. Without, as its hardware allows."""

    def __init__(self, trace: Trace, spec: Site, costs: Costs | None) -> None:
        member = trace.members[0]
        self.spec, self._costs, self._lease_s = spec, costs, trace.timing().lease_s
        size_bytes = _cut_bytes(member)
        self.nodes = math.ceil(member.ranks / spec.slots_per_node)
        self.gangs = min(spec.node_limit, spec.granted_nodes) // self.nodes
        self.life_s = min(spec.wall_limit_s or math.inf, member.run_s)
        links_bytes_s = [link.bytes_s for link in trace.links if spec.name in link.between]
        network_bytes_s, storage_bytes_s = self.nodes * spec.node_bytes_s, spec.storage_bytes_s
        self.out_bytes_s = min(costs.uplink_bytes_s(spec) if costs else spec.uplink_bytes_s, sum(links_bytes_s))
        if costs and not spec.nodes_bypass_store_hosts:
            storage_bytes_s = costs.served_bytes_s(spec)
        self.storage_bytes_s = storage_bytes_s
        if costs:
            node_ranks = min(member.ranks, spec.slots_per_node)
            self.intake_bytes_s = storage_bytes_s
            self.write_s = size_bytes / min(storage_bytes_s, network_bytes_s, self.nodes * costs.write_bytes_s)
            self.copy_s = size_bytes / min(self.out_bytes_s, max(links_bytes_s), storage_bytes_s) / costs.copy_share
            self.restore_s = size_bytes / min(storage_bytes_s, network_bytes_s, self.nodes * costs.read_bytes_s)
            self.restore_s += costs.launch_s + node_ranks * costs.launch_s_per_node_rank + costs.commit_s
            self.save_s = max(self.write_s, self.copy_s, 2 * size_bytes / storage_bytes_s)
            self._pause_s = costs.running_cut_s(member.state_bytes_per_rank, node_ranks)
        else:
            self.intake_bytes_s = storage_bytes_s + self.out_bytes_s
            self.write_s, self.restore_s = size_bytes / min(self.intake_bytes_s, network_bytes_s), 0.0
            self.save_s = self.copy_s = size_bytes / min(self.out_bytes_s, network_bytes_s)
        preemption, pilots = spec.preemption, math.ceil(self.nodes / spec.max_nodes_per_pilot)
        warned = (1 - preemption.no_notice_probability) * (self.write_s <= preemption.notice_s)
        preemptions_per_s = pilots * preemption.per_pilot_hour / 3600
        self.saved_per_s = preemptions_per_s * warned  # losses of a gang whose work a notice saves
        self.unsaved_per_s = preemptions_per_s * (1 - warned) + self.nodes * spec.crashes_per_node_hour / 3600
        self.bursts: list[float] = []  # the share of gangs that each hits. Those after the run time might be outrun.
        for burst in (each for each in preemption.bursts if each.at_s < member.run_s):
            of_pilots = burst.fraction_of_pilots or min((burst.pilots or 0) / self.gangs / pilots, 1.0)
            hit = 1 - (1 - of_pilots) ** pilots
            rescued = warned * (preemption.notice_s + burst.spread_s) * self.intake_bytes_s / size_bytes / self.gangs
            self.bursts.append(hit)
            self.saved_per_s += min(rescued, hit) / member.run_s
            self.unsaved_per_s += max(hit - rescued, 0.0) / member.run_s
        if costs and member.leg_s:  # a notice comes inside a leg, and costs an image's copy or the leg's work so far
            image_s = self.copy_s * member.ranks * member.state_bytes_per_rank / size_bytes
            lost_share = min(image_s / (member.leg_s / 2), 1.0)
            self.unsaved_per_s += lost_share * self.saved_per_s
            self.saved_per_s *= 1 - lost_share
        most_cuts = self.life_s / member.leg_s if costs and member.leg_s else math.inf
        self.cuts_per_life = [cuts for cuts in CUTS_PER_LIFE if cuts <= max(most_cuts, 1)]
        self.queue_s = 0.0  # the mean wait for the link

    def stay(self, cuts_per_life: int) -> _Stay:
        rate, interval_s = max(self.saved_per_s + self.unsaved_per_s, 1e-9), self.life_s / cuts_per_life
        survives, run_s = math.exp(-rate * interval_s), -math.expm1(-rate * self.life_s) / rate
        each_s = -math.expm1(-rate * interval_s) / rate
        intervals = run_s / each_s
        redone_s = intervals * self.unsaved_per_s * (each_s - survives * interval_s) / rate
        writes = intervals * (survives + self.saved_per_s * each_s)
        copies = 1 - self.unsaved_per_s * each_s  # a stay that saved nothing needs none
        if self._costs:
            redone_s += self.unsaved_per_s * run_s * (self.write_s * (cuts_per_life > 1) + self._lease_s)
            redone_s += writes * self._pause_s
        return _Stay(self, run_s, redone_s, copies * (self.save_s + self.queue_s) + self.restore_s, writes, copies)


Plan = list[tuple[float, _Stay]]  # how many of each stay


class _Ensemble:
    def __init__(self, trace: Trace, seed: int, costs: Costs | None) -> None:
        member = trace.members[0]
        self._trace, self._is_real, self._count = trace, costs is not None, len(trace.members)
        self._size_bytes = _cut_bytes(member)
        self._output_per_s = sum(map(_output_bytes_s, trace.members)) / self._count / self._size_bytes  # in cuts
        self._work_s = member.run_s * (min(costs.slowdown(member, site, 1) for site in trace.sites) if costs else 1.0)
        self._sites = [_Site(trace, spec, costs) for spec in trace.sites]
        self._all_gangs = sum(site.gangs for site in self._sites)
        self._step_s = member.run_s / STEPS_PER_RUN
        self._supply = {
            site: gangs_granted(site.spec, site.nodes, seed, self._step_s, self._is_real) for site in self._sites
        }
        self._running = np.minimum(sum(self._supply.values(), np.zeros(1)), self._count)
        self._begin_s = 0.0
        self._skip_span_without_storage()
        self._own_outage_s = dict.fromkeys(self._sites, 0.0)
        self._outage_s = self._member_seconds_of_outages()

    def _gang_seconds(self, gangs: np.ndarray, until_s: float) -> float:
        steps = min(int(until_s / self._step_s), len(gangs))
        return float(gangs[:steps].sum() * self._step_s + gangs[-1] * (until_s - steps * self._step_s))

    def _skip_span_without_storage(self) -> None:
        """While fewer than two sites can store, no member gains more than its longest single stay."""
        faults = [fault for fault in self._trace.faults if fault.kind in ("storage_full", "storage_lost")]
        spans = [(0.0, 0.0)]
        for at_s in (fault.at_s for fault in faults):
            ends_s = sorted(f.at_s + f.duration_s for f in faults if f.at_s <= at_s < f.at_s + f.duration_s)
            if (excess := len(ends_s) - len(self._sites) + 2) > 0:
                spans.append((at_s, ends_s[excess - 1]))
        from_s, until_s = max(spans, key=lambda span: span[1] - span[0])
        longest_s = max(site.spec.wall_limit_s or 0.0 for site in self._sites)
        if not (until_s - from_s > longest_s > 0 and from_s + longest_s < self._work_s):
            return
        carried_s = self._gang_seconds(self._running, from_s) / self._count
        carried_s += longest_s * (0.97 if self._is_real else 1.0)
        for site in self._sites:
            if not self._is_real and site.life_s > longest_s:  # a lucky stay with no wall limit
                lucky = math.exp(-longest_s * site.nodes * site.spec.preemption.per_pilot_hour / 3600)
                carried_s += site.gangs * (until_s - from_s) * lucky / self._count
        self._begin_s, self._work_s = until_s, max(self._work_s - carried_s, 0.0)
        self._supply = {site: np.array([site.gangs]) for site in self._sites}
        self._running = np.array([min(self._all_gangs, self._count)])

    def _member_seconds_of_outages(self) -> float:
        outage_s = 0.0
        for fault in (f for f in self._trace.faults if 0 <= f.at_s - self._begin_s < self._work_s):
            lasts_s = max(fault.duration_s - self._trace.timing().lease_s, 0.0)
            running = self._running[min(int((fault.at_s - self._begin_s) / self._step_s), len(self._running) - 1)]
            if fault.kind == "coordinator_crash" and fault.at_s > self._step_s:
                outage_s += lasts_s * running
            for site in self._sites:
                if fault.kind == "site_cut_off" and fault.site == site.spec.name:
                    fewest = max(running - self._all_gangs + site.gangs, 0)
                    outage_s += lasts_s * (min(site.gangs, running) if self._is_real else fewest)
                    self._own_outage_s[site] = max(self._own_outage_s[site], lasts_s)
        return outage_s

    def _plan(self, end_s: float) -> Plan:
        """The stays that do most work by then. Each member's first needs no restore, and its last no cut or copy."""
        count, real, size_bytes = self._count, self._is_real, self._size_bytes
        stays = [site.stay(cuts) for site in self._sites for cuts in site.cuts_per_life]
        usable_s = end_s * (FULLEST if real else 1.0)
        # The last stays that end at each site. Really they are half over, on average.
        spared = {site: count * (site.gangs / self._all_gangs / 2 if real else 1.0) for site in self._sites}
        spared_s = [spared[site] * site.save_s for site in self._sites]
        waiting_s = max(count - self._all_gangs, 0) * end_s  # these can stand still while others use the slots
        member_s = self._gang_seconds(self._running, end_s) + waiting_s - self._outage_s
        storage_passes = sum(site.storage_bytes_s for site in self._sites) * usable_s / size_bytes

        def output(stay: _Stay) -> float:
            return self._output_per_s * (stay.run_s - stay.redone_s)

        rows = [[s.run_s + s.still_s for s in stays]]
        # Output is written at two sites and delivered. Really it is also read for the last two.
        rows.append([s.writes + (1 + real) * s.copies + 1 + (3 + 2 * real) * output(s) for s in stays])
        bounds = [member_s + (sum(spared_s) if real else max(spared_s)), storage_passes + (3 - real) * count]
        for site in self._sites:
            rows.append([(s.run_s + site.restore_s) * (s.site is site) for s in stays])
            bounds.append(self._gang_seconds(self._supply[site], end_s))
            rows.append([(s.copies + output(s)) * (s.site is site) for s in stays])
            bounds.append(site.out_bytes_s * usable_s / size_bytes + spared[site])
            rows.append([(s.writes + s.copies + real + (1 + real) * output(s)) * (s.site is site) for s in stays])
            bounds.append(site.intake_bytes_s * usable_s / size_bytes + (2 + real) * spared[site])
        numbers = _maximize([s.run_s - s.redone_s for s in stays], rows, bounds)
        return [(number, stay) for number, stay in zip(numbers, stays, strict=True) if number > 1e-9]

    def _earliest_end_s(self) -> float:
        low_s, high_s = self._work_s, max(self._trace.horizon_s, self._work_s)
        while high_s - low_s > self._step_s / 12:
            middle_s = (low_s + high_s) / 2
            if _total(self._plan(middle_s), lambda s: s.run_s - s.redone_s) >= self._count * self._work_s:
                high_s = middle_s
            else:
                low_s = middle_s
        return high_s

    def makespan_s(self) -> float:
        if not self._is_real:
            return self._begin_s + self._earliest_end_s()
        for _ in range(6):  # the queues at the links and the plan depend on each other
            end_s = self._earliest_end_s()
            plan = self._plan(end_s)
            members = min(self._count, _total(plan, lambda s: s.run_s) / end_s)
            in_hand_s = sum(self._queue_up(site, plan, end_s) for site in self._sites) / max(members, 1e-9)
        return self._begin_s + end_s + in_hand_s

    def _queue_up(self, site: _Site, whole_plan: Plan, end_s: float) -> float:
        """Updates the wait for the site's link. Returns the worst single loss there, times its members."""
        plan = [(number, stay) for number, stay in whole_plan if stay.site is site]
        if not (copies := _total(plan, lambda s: s.copies)):
            return 0.0
        run_s = _total(plan, lambda s: s.run_s)
        members, load = run_s / end_s, min(copies * site.copy_s / end_s, FULLEST)
        queued_s = [hit * members * site.copy_s / 2 for hit in site.bursts]  # for a burst's mean victim
        bursts_s = sum(each_s * hit * members for each_s, hit in zip(queued_s, site.bursts, strict=True))
        site.queue_s = (site.queue_s + site.copy_s * load / 2 / (1 - load) + bursts_s / copies) / 2
        victims = run_s * site.unsaved_per_s  # the unluckiest loses nearly a whole interval
        loss_s = run_s / _total(plan, lambda s: s.writes) * victims / (victims + 1)
        loss_s += site.save_s + site.restore_s + max([site.queue_s, *queued_s])
        return max(loss_s, self._own_outage_s[site]) * members


def _total(plan: Plan, amount: Callable[[_Stay], float]) -> float:
    return sum(number * amount(stay) for number, stay in plan)


def _maximize(gains: list[float], rows: list[list[float]], bounds: list[float]) -> list[float]:
    """The simplex method, for rows . x <= bounds and x >= 0. Returns x."""
    height, width = len(rows), len(gains)
    scaled = np.array(rows) / np.maximum(np.array(bounds), 1e-6)[:, None]
    table = np.hstack([scaled, np.eye(height), np.ones((height, 1))])
    cost, basis = np.array([*gains, *[0.0] * (height + 1)]), list(range(width, width + height))
    for _ in itertools.repeat(None, 100 * height):  # a bound, in case it cycles
        column = int(cost[:-1].argmax())
        if cost[column] <= 1e-6:
            break
        rising = table[:, column] > 1e-15
        at = int(np.divide(table[:, -1], table[:, column], out=np.full(height, np.inf), where=rising).argmin())
        pivot = table[at] / table[at, column]
        table -= np.outer(table[:, column], pivot)
        cost -= cost[column] * pivot
        table[at], basis[at] = pivot, column
    solved = dict(zip(basis, table[:, -1], strict=True))
    return [float(solved.get(column, 0.0)) for column in range(width)]
