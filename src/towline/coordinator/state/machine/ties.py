"""The rules that record what becomes of users' signals and files. `../user_events.py` decides when."""

from typing import Any

from msgspec.structs import replace

from towline.coordinator.state.machine import events
from towline.coordinator.state.machine.change import Change
from towline.coordinator.state.records import Job
from towline.coordinator.state.tied_events import newest_checkpoint, pruned
from towline.protocol.user_events import UserEvent


def add(change: Change, event: events.UserEventSent) -> None:
    change.job.events = [*pruned(change.job), event.event]
    change.narrate("put" if event.event.files else "signalled", f"{event.event.what} waits for a checkpoint")


def note_copy(change: Change, event: events.UserEventCopied) -> None:
    _update(change.job, event.key, state="waiting")


def tie(change: Change, event: events.UserEventTied) -> None:
    job, number = change.job, newest_checkpoint(change.job)
    tied = _update(job, event.key, state="tied", checkpoint=number)
    if tied.files:  # they are placed in the order in which they were tied
        job.events = [*(each for each in job.events if each is not tied), tied]
    job.missing = [each for each in job.missing if each.number < number]  # later ones lack the event
    place = f"it goes on from checkpoint {number}" if number else "it starts"
    change.narrate("tied", f"it gets {tied.what} as {place}")


def finish(change: Change, event: events.UserEventDone) -> None:
    _update(change.job, event.key, state="done", problem="")


def miss(change: Change, event: events.UserEventMissed) -> None:
    missed = _update(change.job, event.key, state="tied" if event.stays_tied else "missed", problem=event.problem)
    kind, verb = ("not put", "placed") if missed.files else ("not signalled", "passed on")
    change.narrate(kind, f"{missed.what} is not {verb}: {missed.problem}")


def note_step(change: Change, event: events.StepReported) -> None:
    incarnation = change.incarnation
    if (incarnation.step, incarnation.ready_for) == (event.step, event.ready_for):
        return change.ignore()
    incarnation.step, incarnation.ready_for = event.step, event.ready_for


def note_position(change: Change, event: events.PositionReached) -> None:
    incarnation = change.incarnation
    if (incarnation.position, incarnation.was_idle) == (event.position, event.is_idle):
        return change.ignore()
    incarnation.position, incarnation.was_idle = event.position, event.is_idle
    incarnation.step_began_s = event.step_began_s


def go_back(change: Change, event: events.WentBack) -> None:
    change.job.lost_work = event.lost_work
    change.job.has_gone_back |= event.had_run_on


def catch_up(change: Change, _: events.CaughtUp) -> None:
    change.job.lost_work = None


def waive_lost_work(change: Change, _: events.LostWorkWaived) -> None:
    change.job.lost_work = None
    change.incarnation.is_loss_waived = not change.job.holds_slots


def drop_former_signals(change: Change, event: events.FormerSignalsCounted) -> None:
    job, count = change.job, event.count
    job.signals, job.signals_sent_at = job.signals[:count], [*job.signals_sent_at, *[0.0] * count][:count]
    job.has_gone_back = True


def _update(job: Job, key: str, **changed: Any) -> UserEvent:
    """A committed status shares the list and its events, so neither is changed in place."""
    job.events = [replace(each, **changed) if each.key == key else each for each in job.events]
    return next(each for each in job.events if each.key == key)
