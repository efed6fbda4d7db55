"""The incarnations at one site, and the leases under which their ranks run.

- A node's lease ends before the site's does, and covers only what the coordinator's last renewal named.
- A Launch that was decided after that renewal counts as named by it. The coordinator waits out every lease that it
  granted before a Stop, so this saves a round trip and lengthens nothing.
- It goes only to the nodes that the renewal named for that incarnation. Any other is told to stop, and is not heard.
- Once stopped, an incarnation is never launched or leased here again.
- It is Gone when each node that may hold it has said so, is proven dead, or has outlived its lease.
- An earlier or rival agent may have granted leases that this one knows nothing of, until `blind_until_s`.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

from towline.protocol.base import Incarnation, JobId
from towline.protocol.causes import EpochOver, PilotEnd, PilotEnded, RanksMissing
from towline.protocol.deployment import Timing
from towline.protocol.orders import Accepted, Broken, Gone, Launch, LeadOrder, Order, Report, Stop
from towline.protocol.pilot import NodeLease
from towline.protocol.site import SiteLease
from towline.site.events import NodeKey
from towline.site.saved_state import MAX_JOBS_REMEMBERED

_CLOCK_MARGIN = 0.95  # two hosts' clocks may run at slightly different rates


@dataclass
class LocalIncarnation:
    """One incarnation's part at this site."""

    known_at_s: float
    launched: bool = False  # by this agent, which therefore knows all its nodes
    lead: NodeKey | None = None
    holders: dict[NodeKey, float] = field(default_factory=dict)  # nodes that may have ranks, and when each lease ends
    reports: dict[type, Report] = field(default_factory=dict)  # the newest of each kind
    awaited: dict[NodeKey, float] = field(default_factory=dict)  # nodes yet to take the launch, and since when
    stopped: bool = False


class Leases:
    def __init__(
        self, site: str, timing: Timing, order: Callable[[NodeKey, Order], None], report: Callable[[Report], None]
    ) -> None:
        self.runs: dict[Incarnation, LocalIncarnation] = {}
        self.highest_epochs: dict[JobId, int] = {}
        self.blind_until_s = 0.0
        self._blind_since_s, self._blind_for_s = 0.0, timing.lease_s
        self._site, self._lease_s, self._order, self._report = site, timing.lease_s, order, report
        self._patience_s = timing.patience_s
        self._missing_s: dict[Incarnation, float] = {}  # leased, yet not here: since when
        self._gone: dict[JobId, int] = {}  # the newest epoch of each job that was reported Gone
        self._leased: set[Incarnation] = set()
        self._nodes: dict[Incarnation, set[NodeKey]] = {}  # as the last renewal named them
        self.leased_until_s = self._leased_since_s = float("-inf")
        self._granted_at: tuple[int, int] | None = None  # the term and revision of a lease that covers later launches

    def assume_leased(self, now_s: float) -> None:
        self._blind_since_s, self.blind_until_s = now_s, now_s + self._blind_for_s
        for run in self.runs.values():
            run.holders = {node: max(until_s, self.blind_until_s) for node, until_s in run.holders.items()}

    def allow_for(self, lease_s: float) -> None:
        """A lease has the length that the coordinator gave it, whatever this site's deployment.toml says by now."""
        if lease_s > self._blind_for_s:
            self._blind_for_s = lease_s
            self.assume_leased(self._blind_since_s)

    def renew(self, lease: SiteLease, asked_at_s: float, now_s: float) -> None:
        self.allow_for(lease.lease_s)
        self._nodes = dict(zip(lease.incarnations, map(set, lease.nodes), strict=True))
        named = set(self._nodes)
        unbroken = self._leased if now_s < self.leased_until_s else set()
        self._leased = named & unbroken if lease.unbroken_only else named
        if now_s >= self.leased_until_s:
            self._leased_since_s = now_s
        self.leased_until_s = asked_at_s + lease.lease_s
        self._granted_at = None if lease.unbroken_only or lease.revision is None else (lease.term, lease.revision)
        for incarnation, run in list(self.runs.items()):
            if not (run.launched or run.stopped or incarnation in named) and run.known_at_s < asked_at_s:
                self.stop(incarnation, now_s)  # a proxy brought it from a past that the coordinator has left behind
        self._missing_s = {
            each: self._missing_s.get(each, now_s) for each in lease.incarnations if each not in self.runs
        }
        for incarnation, since_s in self._missing_s.items():
            if self._is_past(incarnation) or now_s > since_s + self._patience_s:
                self._report(Broken(incarnation=incarnation, cause=RanksMissing(self._site)))

    def is_established(self, now_s: float) -> bool:
        """Whether it has had the site's lease for longer than a replaced agent gets it while its successor restarts."""
        return self._leased_since_s + self._lease_s <= now_s < self.leased_until_s

    def grant(self, node: NodeKey, asked: list[Incarnation], now_s: float) -> NodeLease:
        left_s = max(0.0, self.leased_until_s - now_s)
        granted = []
        for incarnation in asked:
            run = self.adopt(node, incarnation, now_s)
            if run and not run.stopped and left_s and incarnation in self._leased:
                run.holders[node] = max(run.holders[node], self.leased_until_s)
                granted.append(incarnation)
        return NodeLease(lease_s=left_s * _CLOCK_MARGIN, incarnations=granted)

    def adopt(self, node: NodeKey, incarnation: Incarnation, now_s: float) -> LocalIncarnation | None:
        """A proxy says that it has this incarnation. It is told to stop if it should not."""
        if self._is_stranger(node, incarnation):
            self._order(node, Stop(incarnation=incarnation))
            return None
        run = self.runs.get(incarnation)
        if run is None and not self._is_past(incarnation):
            run = self._begin(incarnation, now_s)
        if run and not run.stopped:
            run.holders.setdefault(node, self.blind_until_s)
            if run.awaited.pop(node, None) is not None and not run.awaited:
                self._keep(run, Accepted(incarnation=incarnation))
        else:
            self._order(node, Stop(incarnation=incarnation))
        return run

    def _is_stranger(self, node: NodeKey, incarnation: Incarnation) -> bool:
        return incarnation in self._nodes and node not in self._nodes[incarnation]

    def _is_past(self, incarnation: Incarnation) -> bool:
        job, epoch = incarnation.job, incarnation.epoch
        return epoch < self.highest_epochs.get(job, 0) or epoch <= self._gone.get(job, 0)

    def _begin(self, incarnation: Incarnation, now_s: float) -> LocalIncarnation:
        older = Incarnation(incarnation.job, self.highest_epochs.get(incarnation.job, 0))
        if older.epoch < incarnation.epoch:
            _note(self.highest_epochs, incarnation)
            if older in self.runs:
                self.stop(older, now_s)
        run = self.runs[incarnation] = LocalIncarnation(now_s)
        return run

    def admit(self, launch: Launch, now_s: float) -> bool:
        """Takes note of the epoch, which must be on disk before `launch` is called."""
        if launch.incarnation not in self.runs:
            if self._is_past(launch.incarnation):
                self._report(Broken(incarnation=launch.incarnation, cause=EpochOver(self._site)))
                return False
            self._begin(launch.incarnation, now_s)
        run = self.runs[launch.incarnation]
        if not (run.launched or run.stopped):
            run.launched, run.lead = True, (launch.nodes[0].pilot, launch.nodes[0].node)
            for node in self.nodes_of(launch):
                # Even with no lease, ranks take slots, so Gone waits for the node's own word if it can.
                run.holders[node] = max(run.holders.get(node, 0.0), now_s + self._lease_s)
                run.awaited[node] = math.inf
        return not run.stopped

    def include(self, launch: Launch, ordered_at: tuple[int, int]) -> None:
        """`ordered_at` is the term and revision of the orders that it came in."""
        if self._granted_at and self._granted_at[0] == ordered_at[0] and self._granted_at[1] < ordered_at[1]:
            self._leased.add(launch.incarnation)
            self._nodes[launch.incarnation] = set(self.nodes_of(launch))

    def nodes_of(self, launch: Launch) -> list[NodeKey]:
        return [(node.pilot, node.node) for node in launch.nodes if node.endpoint.site == self._site]

    def launch(self, launch: Launch, now_s: float) -> None:
        if (run := self.runs.get(launch.incarnation)) and not run.stopped:
            for node in self.nodes_of(launch):
                if node in run.holders:
                    self._order(node, launch)
                if node in run.awaited:
                    run.awaited[node] = min(run.awaited[node], now_s)

    def tell_lead(self, order: LeadOrder) -> None:
        if (run := self.runs.get(order.incarnation)) and not run.stopped:
            for node in [run.lead] if run.lead else run.holders:  # the others ignore it
                self._order(node, order)

    def stop(self, incarnation: Incarnation, now_s: float) -> None:
        if incarnation not in self.runs and self._gone.get(incarnation.job) == incarnation.epoch:
            self._report(Gone(incarnation=incarnation))
            return
        run = self.runs.get(incarnation) or self._begin(incarnation, now_s)
        run.stopped = True
        for node in run.holders:
            self._order(node, Stop(incarnation=incarnation))
        self._settle(incarnation, run, now_s)

    def reported(self, node: NodeKey, report: Report, now_s: float) -> None:
        if not (run := self.runs.get(report.incarnation)):
            return
        if not isinstance(report, Gone):
            if not self._is_stranger(node, report.incarnation):
                self._keep(run, report)
        elif run.holders.pop(node, None) is not None:
            self._settle(report.incarnation, run, now_s)

    def _keep(self, run: LocalIncarnation, report: Report) -> None:
        if not (isinstance(report, Broken) and Broken in run.reports):  # the first names the cause
            run.reports.pop(type(report), None)
            run.reports[type(report)] = report
            self._report(report)

    def pilot_ended(self, pilot: str, end: PilotEnd, detail: str = "") -> None:
        for incarnation, run in self.runs.items():
            if not run.stopped and any(holder == pilot for holder, _ in run.holders):
                self._keep(run, Broken(incarnation=incarnation, cause=PilotEnded(self._site, pilot, end, detail)))

    def node_died(self, node: NodeKey, now_s: float) -> None:
        for incarnation, run in list(self.runs.items()):
            if run.holders.pop(node, None) is not None:
                self._settle(incarnation, run, now_s)

    def review(self, now_s: float) -> None:
        for incarnation, run in list(self.runs.items()):
            self._settle(incarnation, run, now_s)

    def deaf_nodes(self, sent_before_s: float) -> list[NodeKey]:
        """The nodes that have yet to take a launch which was first sent before `sent_before_s`."""
        live = (run for run in self.runs.values() if not run.stopped)
        return [node for run in live for node, sent_s in run.awaited.items() if sent_s < sent_before_s]

    def excuse_absence(self, node: NodeKey) -> None:
        """The node has just joined, and may have missed the launches so far."""
        for run in self.runs.values():
            if node in run.awaited:
                run.awaited[node] = math.inf

    def _settle(self, incarnation: Incarnation, run: LocalIncarnation, now_s: float) -> None:
        if not run.stopped or (not run.launched and now_s < self.blind_until_s):
            return
        if all(until_s <= now_s for until_s in run.holders.values()):
            del self.runs[incarnation]
            if incarnation.epoch > self._gone.get(incarnation.job, 0):
                _note(self._gone, incarnation)
            self._report(Gone(incarnation=incarnation))


def _note(epochs: dict[JobId, int], incarnation: Incarnation) -> None:
    epochs.pop(incarnation.job, None)
    epochs[incarnation.job] = incarnation.epoch
    if len(epochs) > MAX_JOBS_REMEMBERED:
        del epochs[next(iter(epochs))]
