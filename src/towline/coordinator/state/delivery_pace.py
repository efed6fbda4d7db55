"""Keeps a job with `--deliver` from writing faster than its files can pass through the stores.

A file takes room from the cut that stores it until two more have counted. So the job is cut after each batch of output,
which is a small share of the free room, and its lead parks the ranks once two batches have piled up, or one
within a lease.

While delivery lags, cuts go on only as long as a part of the room is left for those that will drop the files. If
delivery does not lag and there is still no room, waiting would not help, and the job runs on like any other.
"""

from dataclasses import dataclass

from towline.coordinator.state.checkpoints import Checkpoints
from towline.coordinator.state.context import Context, Stopwatch
from towline.coordinator.state.deliveries import Deliveries
from towline.coordinator.state.dependencies import Dependencies
from towline.coordinator.state.incarnations import Incarnations
from towline.coordinator.state.machine import events
from towline.coordinator.state.records import Job
from towline.coordinator.state.replication import Replication, Storage
from towline.protocol.base import JobId
from towline.protocol.delivery import DeliveryTerms
from towline.protocol.orders import OutputPiledUp

_BATCHES_IN_ROOM = 10
_LEAST_BATCH_BYTES = 1 << 20
_RESERVED_SHARE = 1 / 3  # of the most room that the job has seen


@dataclass
class _Pace:
    waiting: Stopwatch  # for a cut of what has piled up, while delivery does not lag
    piled: OutputPiledUp | None = None
    most_room_bytes: int = 0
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
        assert job.incarnation
        storage, sites = self._replication.storage, self._replication.likely_targets(list(job.incarnation.sites))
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
        reserved_bytes = _RESERVED_SHARE * self._running[job.id].most_room_bytes
        return self._deliveries.is_behind(job) and self._spare_bytes(job) < reserved_bytes

    def _spare_bytes(self, job: Job) -> int:
        return self._room_bytes(job) - sum(pace.unseen_bytes for pace in self._running.values())

    def advance(self, job: Job) -> None:
        context, timing = self._context, self._context.timing
        if not (job.is_live and job.incarnation and context.tables.specs[job.id].deliveries):
            self._running.pop(job.id, None)
            return
        pace, piled = self._pace_of(job), self._piled(job)
        pace.most_room_bytes = max(pace.most_room_bytes, self._room_bytes(job))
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
        if 1.25 * piled.size_bytes <= self._spare_bytes(job) or waited_s > timing.delivery_room_wait_s:
            pace.unseen_bytes, pace.busy_s = pace.unseen_bytes + piled.size_bytes, context.now_s
            context.apply(job, events.SaveWanted())
