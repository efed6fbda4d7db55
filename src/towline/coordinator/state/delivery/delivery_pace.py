"""Keeps a job with `--deliver` from writing faster than its files can pass through the stores.

A file takes room from the cut that stores it until two more have counted. So the job is cut after each batch of output,
which is a small share of the free room, and its lead parks the ranks once two batches have piled up, or one
within a lease.

While delivery lags, cuts go on only as long as a part of the room is left for those that will drop the files. If
delivery does not lag and there is still no room, waiting would not help, and the job runs on like any other.

Each placement stores a few batches more, since a pilot's end forces a cut. So while that part of the room is in use, a
job whose delivery is stuck is not placed again. Nor are the members of its array, or jobs with the same destination.
"""

from collections import defaultdict
from dataclasses import dataclass

from towline.coordinator.state.chains.dependencies import Dependencies
from towline.coordinator.state.checkpoints import Checkpoints
from towline.coordinator.state.context import Context, Stopwatch
from towline.coordinator.state.delivery.deliveries import Deliveries
from towline.coordinator.state.incarnations import Incarnations
from towline.coordinator.state.machine import events
from towline.coordinator.state.records import Job
from towline.coordinator.state.storage.replication import Replication, Storage
from towline.protocol import waits
from towline.protocol.base import JobId
from towline.protocol.delivery import DeliveryTerms
from towline.protocol.orders import OutputPiledUp

_BATCHES_IN_ROOM = 10
_LEAST_BATCH_BYTES = 1 << 20
_RESERVED_SHARE = 1 / 3  # of a site's free and stored bytes together


@dataclass
class _Pace:
    waiting: Stopwatch  # for a cut of what has piled up, while delivery does not lag
    piled: OutputPiledUp | None = None
    unseen_bytes: int = 0  # of its recent cuts, which the stores' figures may not show yet
    busy_s: float = 0.0  # when it last had a cut on its way


class DeliveryPace:
    def __init__(
        self,
        context: Context,
        replication: Replication,
        incarnations: Incarnations,
        checkpoints: Checkpoints,
        dependencies: Dependencies,
        deliveries: Deliveries,
    ) -> None:
        self._context, self._replication, self._checkpoints = context, replication, checkpoints
        self._dependencies, self._deliveries = dependencies, deliveries
        self._running: dict[JobId, _Pace] = {}
        self._with_backlog = defaultdict[tuple[str, ...], dict[JobId, None]](dict)  # by each of `_groups_of`
        incarnations.dispatch.delivery_terms = self._terms

    def _pace_of(self, job: Job) -> _Pace:
        if job.id not in self._running:
            self._running[job.id] = _Pace(Stopwatch(self._context))
        return self._running[job.id]

    def _terms(self, job: Job) -> DeliveryTerms | None:
        spec, deliveries = self._context.tables.specs[job.id], self._deliveries
        if not spec.deliveries:
            return None
        terms = DeliveryTerms(owner=deliveries.owner(job), delivered=deliveries.droppable(job))
        terms.taken = self._dependencies.taken_from(job)
        if spec.checkpoint == "process" and self._pace_of(job).waiting.elapsed_s <= self._context.timing.patience_s:
            share_bytes = self._room_bytes(job) // (_BATCHES_IN_ROOM * len(self._running))
            terms.batch_bytes = max(_LEAST_BATCH_BYTES, share_bytes)
        return terms

    def _storages(self, job: Job) -> list[Storage]:
        """Of the sites that its next cut is likely to go to."""
        sources = list(job.incarnation.sites if job.incarnation else self._context.tables.specs[job.id].sites)
        storage, sites = self._replication.storage, self._replication.likely_targets(sources)
        usable = [each for site in sites if (each := storage[site]).usage.servers_up and not each.usage.failing]
        return usable[: self._context.deployment.copies]

    def _room_bytes(self, job: Job) -> int:
        return min((each.usage.free_bytes for each in self._storages(job)), default=0)

    def note(self, job: Job, report: OutputPiledUp) -> None:
        if job.is_live:
            self._pace_of(job).piled = report
            self._context.touch(job.id)

    def _piled(self, job: Job) -> OutputPiledUp | None:
        piled, newest = self._running[job.id].piled if job.id in self._running else None, job.incarnation
        is_current = piled and newest and piled.incarnation == newest.id and piled.after_cut >= newest.stored_cut
        return piled if is_current else None

    def holds_ranks(self, job: Job) -> bool:
        """Whether they stay parked until delivery has caught up. Another cut would only let them write more."""
        return bool((piled := self._piled(job)) and piled.ranks_wait and self._awaits_delivery(job))

    def _awaits_delivery(self, job: Job) -> bool:
        return self._deliveries.is_behind(job) and self._is_reserve_in_use(job)

    def _is_reserve_in_use(self, job: Job) -> bool:
        unseen_bytes, usages = self._unseen_bytes(), (each.usage for each in self._storages(job))
        return any(
            each.free_bytes - unseen_bytes < _RESERVED_SHARE * (each.free_bytes + each.stored_bytes) for each in usages
        )

    def _unseen_bytes(self) -> int:
        return sum(pace.unseen_bytes for pace in self._running.values())

    def _groups_of(self, job: Job) -> list[tuple[str, ...]]:
        """Of jobs whose deliveries are likely to be stuck together."""
        deliveries = self._context.tables.specs[job.id].deliveries
        return [(job.origin,), *((job.user, each.site, each.directory) for each in deliveries)] if deliveries else []

    def obstacle(self, job: Job) -> waits.AwaitsDelivery | None:
        for group in filter(self._with_backlog.__contains__, self._groups_of(job)):
            if self._is_reserve_in_use(job):
                for other in filter(None, map(self._context.tables.jobs.get, self._with_backlog[group])):
                    if self._deliveries.is_stuck(other):
                        return waits.AwaitsDelivery(other.delivery.problem, other.id if other is not job else None)
        return None

    def _note_backlog(self, job: Job) -> None:
        for group in self._groups_of(job):
            if job.delivery.stage == "open" and self._deliveries.is_behind(job):
                self._with_backlog[group][job.id] = None
            elif group in self._with_backlog:
                self._with_backlog[group].pop(job.id, None)
                if not self._with_backlog[group]:
                    del self._with_backlog[group]

    def advance(self, job: Job) -> None:
        context, timing = self._context, self._context.timing
        self._note_backlog(job)
        if not (job.is_live and job.incarnation and context.tables.specs[job.id].deliveries):
            self._running.pop(job.id, None)
            return
        pace, piled = self._pace_of(job), self._piled(job)
        is_counting = any(each.copy_to for each in job.candidates) and not self._checkpoints.trouble(job)
        if is_counting or job.incarnation.is_being_cut:
            pace.busy_s = context.now_s
        elif all(each.measured_since_s > pace.busy_s for each in self._storages(job)):
            pace.unseen_bytes = 0
        elif piled and piled.ranks_wait:
            for storage in self._storages(job):  # a collection frees what has been dropped, and a probe follows it
                storage.needs_room = True
        may_cut = piled is not None and not (is_counting or job.incarnation.is_being_cut or self._awaits_delivery(job))
        waited_s = pace.waiting.look(holds=may_cut) if piled else pace.waiting.unbroken(holds=False)
        if not piled or not may_cut or job.wanted_cut > job.incarnation.stored_cut:
            return
        spare_bytes = self._room_bytes(job) - self._unseen_bytes()
        if 1.25 * piled.size_bytes <= spare_bytes or waited_s > timing.delivery_room_wait_s:
            pace.unseen_bytes, pace.busy_s = pace.unseen_bytes + piled.size_bytes, context.now_s
            context.apply(job, events.SaveWanted())
