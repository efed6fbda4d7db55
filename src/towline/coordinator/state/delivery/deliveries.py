"""Has each job's newest counted files delivered. `protocol/delivery.py` has the steps.

A job that has ended is shown as ended only once its last files have been delivered, or if it has not completed, once
that has been tried. For a completed job, two steps lie between:

1. Its output is replaced by one that names the delivered files by their places, so that their chunks can go.
2. The destinations shorten their lists, and delete the replaced data that nothing names any more.

Both only save room, so the job waits for each for at most `patience_s`. The first is then given up, since an output
that has been shown never changes. The second goes on, as it does if a cancel has given the delivery up. Every step may
be repeated, as it is by a new leader.

A destination destroys a version only if no root can name it. Each round lists the job's own roots. Its addresses reach
others only when it lends a checkpoint or ends, and each round counts those times, so that the destination can seal what
it has. A missing checkpoint counts too, since it cannot be read now, and may come back.
"""

from dataclasses import dataclass

from towline.coordinator.state.chains.dependencies import Dependencies
from towline.coordinator.state.context import Context, Stopwatch
from towline.coordinator.state.delivery.unlisted_deliveries import UnlistedDeliveries
from towline.coordinator.state.instructions import DeliverFiles, SlimOutput
from towline.coordinator.state.machine import events
from towline.coordinator.state.records import DeliveryRecord, Job
from towline.coordinator.state.storage.replication import Copying, Replication
from towline.coordinator.state.storage.retention import Retention
from towline.protocol.base import Digest, JobId
from towline.protocol.delivery import Delivered, Round, Target, owner_of, targets_of
from towline.protocol.jobs import JobSpec, Stored
from towline.store.api import StoreError

_MOST_PROBLEM_CHARS = 1000

Slimmed = Stored | StoreError | None  # None: there is nothing to drop


@dataclass
class _Progress:
    """What only this leader knows."""

    finishing: Stopwatch
    ticket: int | None = None  # of the instruction that is under way
    begun: Digest | None = None  # the root of the newest round
    begun_at_s: float = 0.0
    done: Digest | None = None  # that of the newest which has ended, perhaps with a problem
    has_written: bool = False  # in that round
    retry_at_s: float = 0.0
    retry_gap_s: float = 0.0
    taken: list[str] | None = None  # what the slim output spares
    copying: Copying | None = None  # of the slim output
    overtaken_by: tuple[int, ...] = ()  # in the last round


def _newest_root(job: Job) -> Digest | None:
    return job.output or (job.kept[-1].root if job.kept else None)


def _is_clearing(job: Job) -> bool:
    return job.delivery.stage == "slim" or job.delivery.awaits_clearing


def _hold_of(job: JobId) -> str:
    return f"output of {job}"


def first_record(context: Context, job: Job, spec: JobSpec) -> DeliveryRecord:
    """For a new job. Its key may have been used before, and so may its id, in other records or before a restore."""
    tables, owner = context.tables, owner_of(f"{job.submission} {job.id} {job.submitted_at}", spec.member)
    needed = (
        tables.jobs[name].delivery for name in spec.needs if name in tables.jobs and tables.specs[name].deliveries
    )
    return DeliveryRecord(owner=owner, follows_unlisted=any(each.follows_unlisted or not each.owner for each in needed))


class Deliveries:
    def __init__(
        self, context: Context, replication: Replication, retention: Retention, dependencies: Dependencies
    ) -> None:
        self._context, self._replication, self._retention = context, replication, retention
        self._dependencies, self._unlisted = dependencies, UnlistedDeliveries(context.tables, replication)
        self._progress: dict[JobId, _Progress] = {}

    def is_due(self, job: Job) -> bool:
        """Whether an ended job has anything left to deliver."""
        spec, record = self._context.tables.specs[job.id], job.delivery
        if not spec.deliveries or not job.outcome or record.stage == "given up":
            return record.awaits_clearing
        is_behind = job.outcome != "completed" and (record.problem is not None or record.root != _newest_root(job))
        return job.awaits_delivery(spec) or is_behind or record.awaits_clearing

    def awaits_time(self, job: Job) -> bool:
        return self.is_due(job) or (job.outcome is None and job.delivery.problem is not None)

    def is_behind(self, job: Job) -> bool:
        """Whether a cut would find nothing new to drop, since a round is under way or has achieved nothing."""
        progress = self._progress.get(job.id)
        return bool(progress and (progress.ticket or (job.delivery.problem and not progress.has_written)))

    def is_stuck(self, job: Job) -> bool:
        """Whether it is behind for more than the usual time of a round."""
        if not self.is_behind(job):
            return False
        is_slow = self._context.now_s - self._progress[job.id].begun_at_s > self._context.timing.patience_s
        return is_slow or job.delivery.problem is not None

    def owner(self, job: Job) -> str:
        return job.delivery.owner or owner_of(job.origin, self._context.tables.specs[job.id].member)

    def droppable(self, job: Job) -> Digest | None:
        """None while a round for work that has been lost may yet replace files."""
        progress = self._progress.get(job.id)
        return progress.done if progress and progress.begun in [each.root for each in job.kept] else None

    def advance(self, job: Job) -> None:
        context, root = self._context, _newest_root(job)
        if not context.tables.specs[job.id].deliveries:
            return
        if job.outcome and not self.is_due(job):
            return self.forget(job.id)
        if root is None:
            context.apply(job, events.DeliveryOver())
            return
        progress = self._progress[job.id] = self._progress.get(job.id) or _Progress(Stopwatch(context))
        is_delivered = _is_clearing(job) or (progress.done == root and job.delivery.problem is None)
        is_overdue = progress.finishing.look(holds=is_delivered and bool(job.outcome)) > context.timing.patience_s
        was_tried = job.delivery.stage == "open" and progress.done == progress.begun == root
        if was_tried and job.outcome in ("failed", "cancelled"):
            self._end(job, events.DeliveryOver())
        elif was_tried and job.outcome and job.delivery.is_cancelled and job.delivery.problem:
            self._end(job, events.DeliveryGivenUp())
        elif job.outcome == "completed" and is_overdue and is_delivered and not job.delivery.awaits_clearing:
            self._skip_step(job, progress)
        elif progress.copying:
            self._follow_copy(job, progress, progress.copying)
        elif progress.ticket or (context.now_s < progress.retry_at_s and progress.begun == root):
            return
        elif not is_delivered or _is_clearing(job):
            self._begin_round(job, progress, root)
        elif job.outcome == "completed":
            self._slim(job, progress, root)

    def _targets(self, job: Job) -> list[Target]:
        return targets_of(self._context.tables.specs[job.id].deliveries, self.owner(job), job.id, job.user)

    def _begin_round(self, job: Job, progress: _Progress, root: Digest) -> None:
        tables, record = self._context.tables, job.delivery
        spec, closes = tables.specs[job.id], _is_clearing(job)
        # A pin that has been given up stays until the next tick. What the last round keeps for it would stay for good.
        pinned = (pin.root for pin in tables.pins.values() if pin.job == job.id and (pin.for_s > 0 or not closes))
        roots = list(map(self._replication.stored, dict.fromkeys([root, *(each.root for each in job.kept), *pinned])))
        progress.ticket = ticket = self._context.new_ticket()
        progress.begun, progress.begun_at_s = root, self._context.now_s
        targets, inputs = self._targets(job), self._replication.stored(spec.inputs)
        rounds = [Round(target=target, ticket=ticket, roots=roots, inputs=inputs, closes=closes) for target in targets]
        for each in rounds:
            each.seals = record.seals + (record.stage == "shown" and not closes)  # then only its output is known
            each.later_jobs = self._first_later_job(job) if record.stage == "shown" else 0
            each.lost_tries = [id for id in progress.overtaken_by if self._is_lost_try(job, str(id))]
            each.replaces, each.goes_on = spec.replaces_deliveries_of, job.goes_on_from is not None
            each.has_other_users, each.is_of_output = tables.meta.is_shared, bool(job.outcome)
            each.follows_unlisted = record.follows_unlisted or not record.owner
            each.unlisted = self._unlisted.at(each.target)
            each.other_destinations = [(other.site, other.directory) for other in targets if other is not each.target]
            if spec.submitted_inputs and (spec.input_from or spec.queue):
                each.given = "all" if spec.queue else "listed"
        self._context.instruct(DeliverFiles(ticket, job.id, rounds))

    def _is_lost_try(self, job: Job, other: JobId) -> bool:
        """As after a restore. Only a job that may yet give all its files is to replace that rerun's."""
        known = self._context.tables.jobs.get(other)
        return job.outcome in (None, "completed") and not (known and self.owner(known) == self.owner(job))

    def _first_later_job(self, job: Job) -> int:
        """The members of an array are side by side, unless they run in turn."""
        tables = self._context.tables
        in_turn = (queue := tables.specs[job.id].queue) and queue.in_turn
        return int(job.id if in_turn else tables.submissions[job.submission].jobs[-1]) + 1

    def _answered(self, name: JobId, ticket: int) -> _Progress | None:
        progress = self._progress.get(name)
        if progress is None or progress.ticket != ticket or name not in self._context.tables.jobs:
            return None
        progress.ticket = None
        self._context.touch(name)
        return progress

    def _retry_later(self, progress: _Progress) -> None:
        timing = self._context.timing
        progress.retry_gap_s = min(max(2 * progress.retry_gap_s, timing.copy_retry_s), timing.lease_s)
        progress.retry_at_s = self._context.now_s + progress.retry_gap_s

    def delivered(self, name: JobId, ticket: int, results: list[Delivered]) -> None:
        if (progress := self._answered(name, ticket)) is None:
            return
        context, job = self._context, self._context.tables.jobs[name]
        problem = "; ".join(each.problem for each in results if each.problem)[:_MOST_PROBLEM_CHARS] or None
        progress.overtaken_by = tuple(each.overtaken_by for each in results if each.overtaken_by)
        if problem:
            self._retry_later(progress)
        else:
            progress.retry_at_s = progress.retry_gap_s = 0.0
        if _is_clearing(job):
            if not problem:
                self._end(job, events.DeliveryOver())
            return
        assert progress.begun
        files, size_bytes = sum(each.written_files for each in results), sum(each.written_bytes for each in results)
        progress.done, progress.has_written = progress.begun, files > 0
        context.apply(job, events.FilesDelivered(progress.begun, problem, files, size_bytes))

    def _end(self, job: Job, event: events.DeliveryOver | events.DeliveryGivenUp) -> None:
        if self._context.apply(job, event):
            self._context.promise(job.id)

    def _slim(self, job: Job, progress: _Progress, root: Digest) -> None:
        stored, storage, hold = self._replication.stored(root), self._replication.storage, _hold_of(job.id)
        sites = list(dict.fromkeys([*stored.sites, *storage]))
        sites.sort(key=lambda site: not storage[site].reachable or storage[site].usage.full)
        self._retention.open_upload(hold, hold)
        progress.ticket, progress.taken = self._context.new_ticket(), self._dependencies.taken_from(job)
        self._context.instruct(
            SlimOutput(progress.ticket, job.id, hold, stored, self._targets(job), progress.taken, sites)
        )

    def slimmed(self, name: JobId, ticket: int, result: Slimmed) -> None:
        if (progress := self._answered(name, ticket)) is None:
            return
        context, job = self._context, self._context.tables.jobs[name]
        if isinstance(result, Stored):
            assert job.output
            sites = list(dict.fromkeys([*self._replication.holders(job.output), *result.sites]))
            progress.copying = self._replication.begin(result.root, sites, sites, lambda: context.touch(name))
        elif result is None:
            context.apply(job, events.OutputSlimmed(None))
        else:
            progress.done = None  # a server that has restarted learns only from another round what it has delivered
            self._retry_later(progress)

    def _follow_copy(self, job: Job, progress: _Progress, copying: Copying) -> None:
        if copying.durable and progress.taken == self._dependencies.taken_from(job):
            self._replication.record(copying)
            self._context.apply(job, events.OutputSlimmed(copying.root))
            self._context.promise(job.id)
        if copying.durable or copying.lost:
            self._end_copy(job.id, progress)

    def _skip_step(self, job: Job, progress: _Progress) -> None:
        self._end_copy(job.id, progress)
        progress.ticket = None
        progress.finishing.reset()
        if not self._context.apply(job, events.OutputSlimmed(None)):
            self._end(job, events.DeliveryOver(awaits_clearing=True))

    def _end_copy(self, name: JobId, progress: _Progress) -> None:
        if progress.copying:
            self._replication.end(progress.copying)
        progress.copying = None
        self._retention.close_upload(_hold_of(name))
        self._context.garbage_marks += 1

    def forget(self, name: JobId) -> None:
        if progress := self._progress.pop(name, None):
            self._end_copy(name, progress)
