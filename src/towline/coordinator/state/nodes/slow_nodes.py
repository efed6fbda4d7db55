"""Finds the node that a job's others wait for, and tells it from the program's own imbalance.

A node's *cost* is the time that it computes for each exchange of the job. A node is slow if, steadily for several
measurements, the job has less pace and the node a higher cost than in a *reference*, while the other nodes cost the
same as there. That last condition shows that both are of the same phase of the program. A reference is a measurement
of the job's own past, or a sibling's present at the same sites. A sibling whose ranks cost no less clears the node.

A job on one node has no others to go by, so several siblings must agree with each other, or one with the job's past.

Some programs do look the same. So the move is a trial: if it gains nothing, the node is cleared and the job is never
moved for its pace again. Measurements are known only to this leader.
"""

import statistics
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import islice

from towline.coordinator.state.context import Context, Transition
from towline.coordinator.state.machine import events
from towline.coordinator.state.nodes.blame import Blame
from towline.coordinator.state.nodes.sick_nodes import SickNodes
from towline.coordinator.state.records import Job
from towline.protocol.base import JobId
from towline.protocol.orders import Assignment, Paced
from towline.scheduler.events import JobPaced, JobSlowed

MEASUREMENTS = 4  # in a row
SLOWER = 1.5  # a slow node's cost, as a multiple of its reference's and of the other nodes' rise
ALIKE = 1.3  # the most that two figures may differ by, as a factor, to count as the same
STEADY = 1.5  # likewise, for the measurements in a row
POLLING = 0.25  # of the time that a rank polls and naps, so much may pass for computing
MOST_PAST = 12  # references of different paces
MOST_SIBLINGS = 4


@dataclass(frozen=True)
class _Sample:
    nodes: Sequence[Assignment]
    pace: float  # all the job's exchanges, each second
    shares: Sequence[float]  # of its time, that each node computes
    span_s: float = 0.0
    usual_costs: Sequence[float] = ()  # if it is a mean: what each node has cost in all but one of the measurements

    def costs_on(self, nodes: Sequence[Assignment]) -> list[float]:
        """What these nodes would cost, with the ranks that they have."""
        if nodes is self.nodes or [node.ranks for node in nodes] == [node.ranks for node in self.nodes]:
            return [share / self.pace for share in self.shares]
        of_rank = {rank: share for node, share in zip(self.nodes, self.shares, strict=True) for rank in node.ranks}
        return [max(map(of_rank.__getitem__, node.ranks)) / self.pace for node in nodes]

    @property
    def ranks(self) -> int:
        return sum(len(node.ranks) for node in self.nodes)

    @property
    def sites(self) -> set[str]:
        return {node.endpoint.site for node in self.nodes}


@dataclass
class _History:
    recent: deque[_Sample] = field(default_factory=lambda: deque(maxlen=MEASUREMENTS))  # in a row, on its present nodes
    past: list[_Sample] = field(default_factory=list)  # oldest first
    left_at: _Sample | None = None  # what it measured when it was last told to leave
    witnesses: list[_Sample] = field(default_factory=list)  # siblings that it was last judged by, in case they end
    is_uneven: bool = False  # a move has gained nothing

    @property
    def present(self) -> _Sample | None:
        """The mean of the recent measurements, if they are steady."""
        paces = [each.pace for each in self.recent]
        if len(paces) < MEASUREMENTS or max(paces) > STEADY * min(paces):
            return None
        shares = map(statistics.fmean, zip(*(each.shares for each in self.recent), strict=True))
        costs = map(statistics.median_low, zip(*(each.costs_on(each.nodes) for each in self.recent), strict=True))
        return _Sample(self.recent[-1].nodes, statistics.fmean(paces), list(shares), usual_costs=list(costs))

    @property
    def proven(self) -> _Sample | None:
        """What the program itself may cost: the newest measurement, unless a node is suspected of that."""
        if self.left_at:
            return self.left_at if self.is_uneven else None
        return self.recent[-1] if self.recent else None

    def remember(self, sample: _Sample) -> None:
        """Keeps only a new pace or a longer measurement, or a node that slows by degrees would push out the proof."""
        as_good = (each for each in self.past if each.span_s >= sample.span_s and each.sites == sample.sites)
        if not any(_are_alike(sample.pace, each.pace) for each in as_good):
            self.past = [*self.past[1 - MOST_PAST :], sample]


def _are_alike(one: float, other: float) -> bool:
    return max(one, other) <= ALIKE * min(one, other)


def _rise(cost: float, before: float, longer_by: float) -> float:
    """Of a node's cost, without what it may have spent on polling now that each exchange takes `longer_by` more."""
    polling = POLLING * max(longer_by - (cost - before), 0.0)
    return max(cost - polling, min(cost, before)) / before


def _laggards(present: _Sample, reference: _Sample) -> set[int]:
    """The nodes whose higher cost explains why the job has less pace than the reference."""
    befores = reference.costs_on(present.nodes)
    costs = zip(present.costs_on(present.nodes), befores, strict=True)
    longer_by = 1 / present.pace - 1 / reference.pace
    rises = {node: _rise(cost, before, longer_by) for node, (cost, before) in enumerate(costs) if cost and before}
    if len(rises) < 2 or reference.pace < ALIKE * present.pace:
        return set()
    usual_rise = statistics.median_low(rises.values())
    usual_share = statistics.median_low(present.shares[node] for node in rises)
    risen = (node for node, rise in rises.items() if rise >= SLOWER * max(usual_rise, 1.0))
    lasting = (node for node in risen if present.usual_costs[node] >= SLOWER * befores[node])  # not a burst of output
    waited_for = {node for node in lasting if present.shares[node] > ALIKE * usual_share}
    sets_pace = max(rises, key=present.shares.__getitem__) in waited_for
    return waited_for if sets_pace and _are_alike(usual_rise, 1.0) else set()


def _is_slow_alone(present: _Sample, past: Sequence[_Sample], siblings: Sequence[_Sample]) -> bool:
    [cost], paces = present.costs_on(present.nodes), [each.pace for each in siblings]
    if not paces or min(paces) < SLOWER * present.pace or not _are_alike(min(paces), max(paces)):
        return False
    is_confirmed = len(paces) > 1 or any(_are_alike(each.pace, paces[0]) for each in past)
    return is_confirmed and all(cost >= SLOWER * each.costs_on(present.nodes)[0] for each in siblings)


class SlowNodes:
    def __init__(self, context: Context, sick: SickNodes, blame: Blame) -> None:
        self._context, self._sick, self._blame = context, sick, blame
        self._histories: dict[JobId, _History] = {}
        context.observers.append(self._follow)

    def measured(self, job: Job, report: Paced, *, is_hindered: bool) -> None:
        assert job.incarnation
        history = self._histories.setdefault(job.id, _History())
        pace = sum(node.exchanges_per_s for node in report.nodes)
        sample = _Sample(job.incarnation.nodes, pace, [node.computing_share for node in report.nodes], report.span_s)
        if is_hindered or not pace or len(report.nodes) != len(sample.nodes):
            return history.recent.clear()
        if history.recent and (pace, sample.shares) == (history.recent[-1].pace, history.recent[-1].shares):
            return None  # a report is sent again after a reconnection
        history.remember(sample)
        paced = JobPaced(job=job.id, kin=repr(self._blame.program_of(job)), span_s=report.span_s, exchanges_per_s=pace)
        self._context.scheduler.tell(self._context.now_s, paced)  # it calls for no decision before the next tick
        if report.span_s >= self._context.timing.pace_gap_s / 2:
            history.recent.append(sample)
        if (present := history.present) is None or history.is_uneven:
            return None
        if history.left_at and history.left_at.nodes is not present.nodes:
            self._judge_move(job, history, history.left_at, present)
        if not history.is_uneven and (slow := self._slow_nodes(job, history, present)):
            self._leave(job, history, present, slow)
        return None

    def _judge_move(self, job: Job, history: _History, before: _Sample, after: _Sample) -> None:
        history.is_uneven = after.pace < ALIKE * before.pace and after.sites == before.sites
        history.left_at = before if history.is_uneven else None
        if history.is_uneven:
            self._sick.acquit(job.id)
            self._context.narrate(job, "same pace", "it is no faster on other nodes, so its pace is the program's own")

    def _slow_nodes(self, job: Job, history: _History, present: _Sample) -> set[int]:
        siblings = list(islice(self._of_siblings(job, present, lambda theirs: theirs.present), MOST_SIBLINGS))
        past = [each for each in history.past if each.sites == present.sites]
        faster = (each for each in (*siblings, *past) if each.pace >= ALIKE * present.pace)
        slow, costs = set[int]().union(*(_laggards(present, each) for each in faster)), present.costs_on(present.nodes)
        if len(present.nodes) == 1 and _is_slow_alone(present, past, siblings):
            slow = {0}
        proven = list(self._of_siblings(job, present, lambda theirs: theirs.proven)) if slow else []
        history.witnesses = proven[:MOST_SIBLINGS] or history.witnesses
        for sibling in proven or history.witnesses:
            theirs = sibling.costs_on(present.nodes)
            slow = {node for node in slow if costs[node] > ALIKE * theirs[node]}
        return slow

    def _of_siblings(self, job: Job, present: _Sample, pick: Callable[[_History], _Sample | None]) -> Iterator[_Sample]:
        """Those of the same size, on other nodes of the same sites."""
        hosts = {node.host_name for node in present.nodes}
        for other in self._blame.siblings(job):
            theirs = pick(self._histories[other.id]) if other.id in self._histories else None
            is_alike = theirs and (theirs.ranks, theirs.sites) == (present.ranks, present.sites)
            if theirs and is_alike and hosts.isdisjoint(node.host_name for node in theirs.nodes):
                yield theirs

    def _leave(self, job: Job, history: _History, present: _Sample, slow: set[int]) -> None:
        for node in (present.nodes[index] for index in sorted(slow)):
            place = node.endpoint.site, node.host_name
            has_others = self._sick.has_other_nodes(place[0], [place[1]]) or self._sick.has_other_site(job, [place[0]])
            if node.host_name and has_others and place not in self._sick.idled and self._sick.can_spare(place[0]):
                self._sick.rest(place, "it is slow: a job's work has taken much longer there", jobs=[job.id])
            if place in self._sick.idled:
                if history.left_at is None:
                    self._context.narrate(job, "slow node", f"{node.name} is slow, so it moves once others are free")
                history.left_at = present
                self._context.tell(JobSlowed(job=job.id, why=f"node {node.host_name} at {place[0]} was slow"))

    def _follow(self, job: Job, transition: Transition) -> None:
        if job.outcome:
            self._histories.pop(job.id, None)
        elif isinstance(transition.event, events.RanksGone) and (history := self._histories.get(job.id)):
            history.recent.clear()
            history.witnesses.clear()
