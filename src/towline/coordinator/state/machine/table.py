"""Which rule takes each event in each state. An event that has no row for the job's state changes nothing."""

from collections.abc import Callable
from typing import Any, TypeVar

from towline.coordinator.state.job_states import (
    ENDED,
    GOING_ON,
    GONE,
    LIVE,
    OPEN,
    STAGES,
    Committing,
    Queued,
    Stage,
    Terminating,
    stages,
)
from towline.coordinator.state.machine import bookkeeping, delivered, events, ties, timesheets, transitions
from towline.coordinator.state.machine.change import Change, Line
from towline.coordinator.state.records import Job
from towline.protocol.jobs import JobSpec

_E = TypeVar("_E", bound=events.Event)

RULES: dict[tuple[type[events.Event], Stage], Callable[[Change, Any], None]] = {}


def _on(event: type[_E], where: frozenset[Stage], rule: Callable[[Change, _E], None]) -> None:
    for stage in where:
        assert (event, stage) not in RULES
        RULES[event, stage] = rule


_HOLDING_SLOTS = STAGES - GONE
_WITH_EXIT = stages(Committing, Terminating) - LIVE
_WITH_CUTS = OPEN - stages(Committing)

_on(events.Repeated, stages(Queued), bookkeeping.note_rerun)
_on(events.RerunMade, STAGES, bookkeeping.note_later_try)
_on(events.Branched, stages(Queued), bookkeeping.branch_off)
_on(events.CheckpointLent, STAGES, bookkeeping.note_loan)
_on(events.Continued, stages(Queued), bookkeeping.go_on_from)

_on(events.Placed, GOING_ON & GONE, transitions.place)
_on(events.PlacementRefused, GOING_ON & GONE, bookkeeping.count_refused_placement)
_on(events.Started, stages("starting"), transitions.start)
_on(events.StopWanted, LIVE, transitions.stop)
_on(events.Disturbed, _HOLDING_SLOTS, transitions.disturb)
_on(events.Broke, LIVE, transitions.break_off)
_on(events.RanksGone, stages("stopping"), transitions.judge_incarnation)
_on(events.ReportsOver, GONE, bookkeeping.close_incarnation)

_on(events.Exited, _WITH_CUTS, transitions.take_exit)
_on(events.Terminated, stages(Terminating), transitions.take_files)
_on(events.LateFilesStored, ENDED, transitions.take_late_files)
_on(events.ExitCounted, _WITH_EXIT, transitions.count_exit)
_on(events.ExitCounted, ENDED, transitions.count_late_files)
_on(events.ExitGivenUp, _WITH_EXIT, transitions.give_up_exit)
_on(events.ExitDestroyed, _WITH_EXIT | ENDED, transitions.lose_exit)
_on(events.TerminationWanted, GOING_ON, transitions.terminate)
_on(events.TerminationOver, stages(Terminating), transitions.finish_termination)
_on(events.CannotRun, stages(Queued, Terminating) & GONE, transitions.fail)
_on(events.OutputAudited, ENDED, transitions.note_audit)

_on(events.CutAsked, LIVE, bookkeeping.ask_for_cut)
_on(events.CutTakenUnasked, _WITH_CUTS, bookkeeping.adopt_cut)
_on(events.Unparked, LIVE, bookkeeping.unpark)
_on(events.CutRefused, LIVE, bookkeeping.refuse_cut)
_on(events.CutStored, _WITH_CUTS, bookkeeping.store_cut)
_on(events.CutEstimated, _WITH_CUTS, bookkeeping.estimate_cut)
_on(events.CopyAimed, _WITH_CUTS, bookkeeping.aim_copy)
_on(events.CopyStuck, _WITH_CUTS, bookkeeping.note_stuck_copy)
_on(events.CutTroubled, _WITH_CUTS, bookkeeping.note_trouble)
_on(events.CutDestroyed, _WITH_CUTS, transitions.lose_cut)
_on(events.CutStranded, _WITH_CUTS, transitions.strand_cut)
_on(events.CutGivenUp, _WITH_CUTS, bookkeeping.give_up_cut)
_on(events.CutCounted, _WITH_CUTS, bookkeeping.count_cut)
_on(events.OlderCheckpointFreed, OPEN, bookkeeping.free_older_checkpoint)
_on(events.FormerExitFreed, OPEN, bookkeeping.free_former_exit)
_on(events.CheckpointLost, OPEN, bookkeeping.set_checkpoint_aside)
_on(events.CheckpointFound, GONE, bookkeeping.take_checkpoint_back)

_on(events.SaveWanted, GOING_ON, bookkeeping.want_save)
_on(events.SaveMissed, stages(Queued), bookkeeping.miss_save)
_on(events.Held, GOING_ON, bookkeeping.hold)
_on(events.Released, OPEN, bookkeeping.release)
_on(events.PrioritySet, OPEN, bookkeeping.set_priority)
_on(events.KeyGivenUp, STAGES, bookkeeping.give_up_key)

_on(events.UserEventSent, OPEN, ties.add)
_on(events.UserEventCopied, OPEN, ties.note_copy)
_on(events.UserEventTied, GOING_ON, ties.tie)
_on(events.UserEventDone, STAGES, ties.finish)
_on(events.UserEventMissed, STAGES, ties.miss)
_on(events.StepReported, STAGES, ties.note_step)
_on(events.PositionReached, GOING_ON - LIVE, ties.note_position)
_on(events.WentBack, GOING_ON & GONE, ties.go_back)
_on(events.CaughtUp, GOING_ON & LIVE, ties.catch_up)
_on(events.LostWorkWaived, GOING_ON, ties.waive_lost_work)
_on(events.FormerSignalsCounted, OPEN, ties.drop_former_signals)

_on(events.FilesDelivered, STAGES, delivered.note_round)
_on(events.OutputSlimmed, ENDED, transitions.slim_output)
_on(events.DeliveryOver, ENDED, delivered.show_end)
_on(events.DeliveryGivenUp, STAGES, delivered.give_up)

_on(events.RanFor, GOING_ON & _HOLDING_SLOTS, bookkeeping.add_run_time)
_on(events.NeedsMet, stages(Queued), timesheets.note_needs_met)
_on(events.HeldUp, LIVE | stages(Queued), timesheets.note_standstill)
_on(events.StallsMeasured, LIVE, timesheets.note_stalls)
_on(events.LineKept, STAGES, timesheets.keep_line)
_on(events.WorkCredited, OPEN, bookkeeping.credit_work)
_on(events.CallsLeft, OPEN | ENDED, bookkeeping.keep_calls)
_on(events.CancelAsked, OPEN | ENDED, bookkeeping.note_cancel)
_on(events.CallTaken, OPEN | ENDED, bookkeeping.count_call)
_on(events.SlowdownMeasured, LIVE, bookkeeping.note_slowdown)
_on(events.NetworkMeasured, _HOLDING_SLOTS, bookkeeping.note_network)
_on(events.OutputLackedRoom, _HOLDING_SLOTS, bookkeeping.note_lack_of_room)
_on(events.RoomSeen, _HOLDING_SLOTS, bookkeeping.note_room)
_on(events.ClockStepped, OPEN | _HOLDING_SLOTS, transitions.follow_clock)


def apply(job: Job, event: events.Event, spec: JobSpec, at: float) -> list[Line] | None:
    """Changes the job in place. Returns the lines for its story, or None if the event has been ignored."""
    if (rule := RULES.get((type(event), job.stage))) is None:
        return None
    was_queued, last = isinstance(job.state, Queued), job.incarnation
    rule(change := Change(job, spec, at), event)
    if change.is_ignored:
        return None
    timesheets.follow(change, event, was_queued, last)
    return change.lines
