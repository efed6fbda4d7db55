"""Ties users' signals and files to checkpoints. `protocol/user_events.py` says why.

- Running ranks are cut for an event, and stay parked until that cut counts. If it cannot, they run on, the event has
  no effect yet, and a later cut is tried.
- Files are also tied to the checkpoint of a job that has no ranks, once no newer cut or exit can turn up.
- Each signal gets a checkpoint of its own, and the ranks run between two, or the program would take them for one.
- An event that has no checkpoint yet when work is lost waits until that work is done again: see `lost_work.py`. From
  then on a signal also waits until the ranks are ready for it. No tied event depends on the length of these waits.
"""

import signal
from collections.abc import Iterator
from dataclasses import dataclass

from towline.coordinator.state.checkpoints import Checkpoints
from towline.coordinator.state.context import Context, Stopwatch
from towline.coordinator.state.incarnations import Incarnations
from towline.coordinator.state.lost_work import CatchingUp
from towline.coordinator.state.machine import events
from towline.coordinator.state.records import IncarnationRecord, Job
from towline.coordinator.state.storage.put_copies import PutCopies
from towline.coordinator.state.storage.replication import Replication
from towline.coordinator.state.storage.retention import Retention
from towline.coordinator.state.tied_events import (
    awaited_signal,
    due_events,
    newest_checkpoint,
    pruned,
    stands_at_checkpoint,
)
from towline.protocol.base import Digest, JobId, Refusal
from towline.protocol.intervals import doubled
from towline.protocol.orders import EventsTaken
from towline.protocol.steps import MAIN
from towline.protocol.user_events import UserEvent
from towline.protocol.waits import AwaitsCatchUp, AwaitsHandler, EventAwaitsCheckpoint

MAX_PENDING = 1000  # events of one job that a restart or its ranks have yet to take
_PENDING = ("copying", "waiting")
# Between two signals the ranks run for as long as the user waited, up to these times.
_LONGEST_GAP_S = 30.0  # if the first had yet to be delivered
_LONGEST_LATER_GAP_S = 1.0
_NOT_REPEATED = (
    "a restart has lost work, and the job has not come as far again, by its steps, its output and its files."
    " Send it again to have it come at the present point"
)
_HELD_BEHIND = (
    "a restart has lost work, and the job is held at an earlier point than it had reached."
    " Send it again to have it come at this point"
)


@dataclass
class _Times:
    """What only this leader knows of a job with events."""

    ran: Stopwatch  # for how long the ranks have run since they got a signal
    retry_at_s: float = 0.0  # after a cut that could not count
    failures: int = 0


class UserEvents:
    def __init__(
        self,
        context: Context,
        replication: Replication,
        retention: Retention,
        incarnations: Incarnations,
        checkpoints: Checkpoints,
    ) -> None:
        self._context, self._replication = context, replication
        self._incarnations, self._checkpoints = incarnations, checkpoints
        self.copies = PutCopies(context, replication, retention)
        self.catching_up = CatchingUp(context, incarnations)
        self._times: dict[JobId, _Times] = {}

    # What users send.

    def send_signal(self, jobs: list[Job], key: str, number: int) -> list[JobId]:
        """Returns the jobs that get it."""
        if number not in (signal.SIGUSR1, signal.SIGUSR2):
            raise Refusal("only SIGUSR1 and SIGUSR2 can be sent to a job", "invalid")
        jobs = [job for job in jobs if _has_had_ranks(job)]
        for job in jobs:
            if self._context.tables.specs[job.id].checkpoint == "files":
                raise Refusal(
                    f"job {job.id} has --checkpoint files, so a restart could not repeat a signal at the same point."
                    " Use --checkpoint process, or `towline put` for a file that its next step reads"
                )
        _require_room(jobs)
        for job in jobs:
            self._add_signal(job, key, number, self._context.unix_s)
        return [job.id for job in jobs]

    def _add_signal(self, job: Job, key: str, number: int, sent_at: float) -> None:
        event = UserEvent(key=key, what=signal.Signals(number).name, sent_at=sent_at, state="waiting", signal=number)
        if last := next((each for each in reversed(job.events) if each.signal), None):
            longest_s = _LONGEST_LATER_GAP_S if last.state in ("done", "missed") else _LONGEST_GAP_S
            event.gap_s = min(max(sent_at - last.sent_at, 0.0), longest_s)
        self._add(job, event)
        if job.holds_slots and awaited_signal(job):
            self._incarnations.send_soon(job)

    def put(self, jobs: list[Job], key: str, files: Digest, what: str, uploaded_to: str) -> None:
        _require_room(jobs)
        for job in jobs:
            event = UserEvent(key=key, what=what, sent_at=self._context.unix_s, state="copying", files=files)
            event.uploaded_to = uploaded_to
            self._add(job, event)

    def _add(self, job: Job, event: UserEvent) -> None:
        if self._context.apply(job, events.UserEventSent(event)):
            self._context.promise(job.id)

    # What the lead reports.

    def taken(self, job: Job, report: EventsTaken) -> None:
        self._context.apply(job, events.StepReported(report.step, report.ready_for))
        self.settle(job, report.problems)
        if job.outcome is None and len(job.signals) > report.former_signals:
            self._adopt_former_signals(job, report.former_signals)

    def settle(self, job: Job, problems: dict[str, str]) -> None:
        """`problems` is as in `EventsTaken`."""
        for event in job.events:
            if event.state == "tied" and (problem := problems.get(event.key)) is not None:
                self._miss(job, event, problem) if problem else self._finish(job, event)

    def _adopt_former_signals(self, job: Job, had: int) -> None:
        """An earlier release listed a job's signals, and counted in each checkpoint how many its processes had had."""
        numbers, sent_at = job.signals, [*job.signals_sent_at, *[0.0] * len(job.signals)]
        self._context.apply(job, events.FormerSignalsCounted(had))
        for index, number in list(enumerate(numbers))[had:]:
            if number:
                key = f"former {job.epoch} {index}"
                self._add_signal(job, key, number, sent_at[index] or float(index))  # if unknown, a second apart

    def _finish(self, job: Job, event: UserEvent) -> None:
        self._context.apply(job, events.UserEventDone(event.key))

    def _note_durable(self, job: Job, event: UserEvent) -> None:
        self._context.apply(job, events.UserEventCopied(event.key))
        self.copies.leave(job.id, event.key)

    def _miss(self, job: Job, event: UserEvent, problem: str) -> None:
        if event.state == "copying":
            self.copies.leave(job.id, event.key)
        self._context.apply(job, events.UserEventMissed(event.key, problem))
        self._context.garbage_marks += bool(event.files)

    # Moving them along.

    def before_placement(self, job: Job) -> None:
        """The job's last incarnation can add nothing any more, and the next will start from the newest checkpoint."""
        self._tie_ready(job)
        self.catching_up.before_placement(job)

    def holds_ranks(self, job: Job) -> bool:
        """Whether a cut for an event is under way. One that let the ranks run on would spoil it."""
        incarnation = job.incarnation
        return (
            incarnation is not None
            and job.is_live
            and incarnation.stay_parked
            and incarnation.event_cut == incarnation.asked_cut
        )

    def advance(self, job: Job) -> None:
        self.catching_up.advance(job)
        if not job.events and job.id not in self._times:
            return
        if job.outcome:
            return self._give_up(job)
        for event in job.events:
            self._follow(job, event)
        incarnation = job.incarnation
        is_running = incarnation is not None and job.ranks == "running" and not incarnation.stay_parked
        is_unsure = any(event.state == "tied" for event in job.events) or self._incarnations.hindrance(job)
        self._times_of(job).ran.look(holds=is_running and not is_unsure)
        if job.is_terminating or job.exit:
            return
        if stands_at_checkpoint(job) or _is_at_rest(job):
            if job.held_by and any(each.files for each in _waiting(job)) and self.catching_up.lost_work(job):
                self._refuse_once(job, _HELD_BEHIND)
            self._tie_ready(job)
        elif any(_waiting(job)) and self.catching_up.is_overdue(job):
            self._refuse_once(job, _NOT_REPEATED)
        if incarnation and self.holds_ranks(job):
            self._watch_cut(job, incarnation)
        elif incarnation and is_running and any(self._ready(job)):
            self._ask_for_cut(job)

    def _refuse_once(self, job: Job, problem: str) -> None:
        """Only their user can say whether events may come at an earlier point, and does so by sending them again."""
        for event in job.events:
            if event.state in _PENDING:
                self._miss(job, event, problem)
        self._context.apply(job, events.LostWorkWaived())

    def _follow(self, job: Job, event: UserEvent) -> None:
        if event.state == "copying" and (problem := self.copies.follow(job, event)) is not None:
            self._miss(job, event, problem) if problem else self._note_durable(job, event)
        elif event.state == "waiting" and event.files and self._replication.is_lost(event.files):
            self._miss(job, event, "every copy of the files has been destroyed")
        elif event.state == "tied" and (event.checkpoint or 0) < newest_checkpoint(job):
            self._finish(job, event)  # it is in the files or the memory of a later checkpoint

    def _ready(self, job: Job) -> Iterator[UserEvent]:
        """The events that the ranks could take now: all files, and the oldest signal."""
        if not (waiting := _waiting(job)) or self.catching_up.lost_work(job):
            return
        yield from (event for event in waiting if event.files)
        event = next((each for each in waiting if each.signal), None)
        if event and not awaited_signal(job) and self._times_of(job).ran.elapsed_s >= event.gap_s:
            yield event

    def _tie_ready(self, job: Job) -> None:
        for event in list(self._ready(job)):
            if event.signal and (not stands_at_checkpoint(job) or any(each.signal for each in due_events(job))):
                continue
            if event.signal:
                self._times_of(job).ran.reset()
            self._context.apply(job, events.UserEventTied(event.key))
            self._context.promise(job.id)

    def _ask_for_cut(self, job: Job) -> None:
        if self._context.now_s >= self._times_of(job).retry_at_s and not self._replication.hindrance([]):
            self._checkpoints.ask_for_user(job, for_event=True)
            self._put_off_retry(job)

    def _put_off_retry(self, job: Job) -> None:
        """A job whose cuts keep failing must get most of its time to run."""
        times, timing = self._times_of(job), self._context.timing
        wait_s = doubled(timing.first_event_cut_retry_s, times.failures, timing.patience_s)
        times.retry_at_s, times.failures = self._context.now_s + wait_s, times.failures + 1

    def _watch_cut(self, job: Job, incarnation: IncarnationRecord) -> None:
        times = self._times_of(job)
        if incarnation.counted_cut == incarnation.event_cut:
            times.retry_at_s, times.failures = 0.0, 0
        elif incarnation.answered_cut == incarnation.event_cut and (
            self._checkpoints.trouble(job) or not job.candidates
        ):
            self._put_off_retry(job)
        else:
            return
        if job.held_by is None:
            self._incarnations.unpark(job)

    def _give_up(self, job: Job) -> None:
        self._times.pop(job.id, None)
        for event in job.events:
            if event.state in _PENDING or (event.state == "tied" and job.outcome == "completed"):
                self._miss(job, event, "the job ended first")
            elif event.state == "tied" and not event.problem:
                self._context.apply(job, events.UserEventMissed(event.key, "the job ended first", stays_tied=True))

    def _times_of(self, job: Job) -> _Times:
        return self._times.setdefault(job.id, _Times(Stopwatch(self._context)))

    def wait(self, job: Job) -> AwaitsHandler | AwaitsCatchUp | EventAwaitsCheckpoint | None:
        """For the status of a job that runs."""
        if (event := next((each for each in job.events if each.state in _PENDING), None)) is None:
            return None
        if event.signal and awaited_signal(job):
            return AwaitsHandler(event.what)
        if self._context.tables.specs[job.id].checkpoint == "files":
            return EventAwaitsCheckpoint(event.what, is_imaged=False)
        if job.lost_work:
            return AwaitsCatchUp(event.what)
        return EventAwaitsCheckpoint(event.what)


def _waiting(job: Job) -> list[UserEvent]:
    return [event for event in job.events if event.state == "waiting"]


def _require_room(jobs: list[Job]) -> None:
    for job in jobs:
        if len(pruned(job)) >= MAX_PENDING:
            raise Refusal(f"job {job.id} has {MAX_PENDING:,} signals and puts that it has yet to get past", "full")


def _has_had_ranks(job: Job) -> bool:
    """Whether a signal is for ranks that run, or that will again after a restart."""
    if job.outcome or job.is_terminating or job.exit or (incarnation := job.incarnation) is None:
        return False
    return job.has_gone_back or (incarnation.step == MAIN and (incarnation.started_at is not None or bool(job.kept)))


def _is_at_rest(job: Job) -> bool:
    """Whether it has no ranks, and no cut or exit can come of those that it had."""
    return job.incarnation is None or (not job.holds_slots and job.incarnation.closed and not job.candidates)
