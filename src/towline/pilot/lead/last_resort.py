"""Saves a job whose pilot is about to end while no order can come, since the coordinator or the agent is away.

The lead then takes the next cut *unasked*, and leaves the ranks parked. It counts under the same rules as any other,
once the coordinator has heard of it. As the agent may be the one that is away, the report is also left with a store.

The cut goes to the nearest site that answers. If that store fails it, it is taken again at once for the next site.
"""

import asyncio
from collections.abc import Callable, Sequence

from towline.host.clock import now_s
from towline.pilot.lead.checkpoints import Checkpoints
from towline.pilot.lead.gang import Gang
from towline.protocol.gang import NodeState
from towline.protocol.intervals import doubled
from towline.protocol.orders import CutFailed, CutStored, Exited, Report
from towline.protocol.transfers import Priority
from towline.store.client import StoreClient


class LastResort:
    def __init__(self, store: StoreClient, report: Callable[[Report], None], ends_in_s: Callable[[], float]) -> None:
        self._store, self._report, self._ends_in_s = store, report, ends_in_s
        self._not_left: CutStored | Exited | None = None
        self._tries_failed_by_stores = 0
        self._is_under_notice = False
        self._stored_s = now_s()

    def report(self, report: Report) -> None:
        """All of the lead's reports pass through here."""
        if isinstance(report, CutStored) and report.unasked:
            report.is_under_notice = self._is_under_notice
        if isinstance(report, CutStored | Exited):
            self._not_left, self._stored_s = report, now_s()
        elif isinstance(report, CutFailed) and report.unasked and report.cause.by_store:
            self._tries_failed_by_stores += 1
        self._report(report)

    async def watch(self, nodes: Gang, states: Sequence[NodeState], checkpoints: Checkpoints) -> None:
        timing = nodes.own.context.home.deployment.timing
        look_s, tries, rest_s = timing.heartbeat_s / 4, 0, 0.0
        while True:
            await asyncio.sleep(look_s)
            if not any(state.must_save for state in states):
                look_s, tries, rest_s = timing.heartbeat_s, 0, 0.0
                self._tries_failed_by_stores = 0
                continue
            look_s = timing.heartbeat_s / 8
            if (report := self._not_left) and await self._store.leave_report(report) and report is self._not_left:
                self._not_left = None
            rest_s -= look_s
            sites = self._store.sites_by_distance()
            has_untried_site = tries == self._tries_failed_by_stores < len(sites)
            if checkpoints.is_saving:  # orders may come back a moment before the lease does
                rest_s = doubled(timing.first_unasked_cut_rest_s, max(tries - 1, 0), timing.patience_s)
            elif (rest_s <= 0 or has_untried_site) and not nodes.own.branch.silence.is_any_unheard:
                turn = self._tries_failed_by_stores % len(sites)
                site = (await self._store.answering_first([*sites[turn:], *sites[: turn + 1]]))[0]
                if not checkpoints.is_saving:
                    self._is_under_notice = any(state.is_under_notice for state in states)
                    checkpoints.cut_unasked(None if site == sites[0] else site, self._priority(nodes, states))
                    tries += 1

    def _priority(self, nodes: Gang, states: Sequence[NodeState]) -> Priority:
        """The other nodes are taken to be as large as this one. If only another's end is near, it is a lease away."""
        due_in_s = self._ends_in_s() if states[0].must_save else nodes.own.context.home.deployment.timing.lease_s
        worth_s = nodes.launch.spec.ranks * (now_s() - self._stored_s)
        return Priority(due_in_s, worth_s, nodes.own.resident_bytes() * len(nodes.nodes))
