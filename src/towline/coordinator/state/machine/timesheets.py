"""Books each second of a job's life to one use: its work, or a cause of lost time.

A timesheet is only ever extended to a later time, or has time moved from one use to another. So its parts add up to the
job's age, however late or wrong the news is. It changes with the job's record, and costs no commit as time passes.
"""

from msgspec.structs import replace

from towline.coordinator.state.job_states import Ended, Queued
from towline.coordinator.state.machine import events
from towline.coordinator.state.machine.change import Change
from towline.coordinator.state.records import IncarnationRecord, Job, Timesheet
from towline.protocol.jobs import JobSpec
from towline.protocol.orders import CutStored
from towline.protocol.progress import LostTo, TimeSpent, TimeUse
from towline.protocol.stops import ProgramEnded


def spent(job: Job, spec: JobSpec, until_at: float, *, has_ended: bool) -> TimeSpent:
    """What users are shown. It changes nothing."""
    if job.timesheet is None and job.incarnation is None and not has_ended:  # most jobs of a long queue
        age_s, waits_for = max(0.0, until_at - job.submitted_at), _wait_of(job, spec)
        return TimeSpent(age_s, 0.0, {waits_for: age_s}, waits_for, age_s)
    stored = job.timesheet or _first_sheet(job, spec, until_at, has_run=job.incarnation is not None)
    sheet = replace(stored, lost_s=stored.lost_s.copy())
    _extend(sheet, job, until_at)
    if isinstance(job.state, Queued):
        _lose_unsaved_work(sheet, job)
    age_s = sheet.work_s + sum(sheet.lost_s.values())
    if has_ended:
        return TimeSpent(age_s, sheet.work_s, sheet.lost_s)
    return TimeSpent(
        age_s, sheet.work_s, sheet.lost_s, sheet.use, sheet.until_at - (sheet.use_began_at or stored.until_at)
    )


def spent_later(before: TimeSpent, more_s: float, slowdown: float) -> TimeSpent:
    """As it stands `more_s` later, if the job's time has gone to the same use meanwhile."""
    if before.now is None:
        return before
    work_s = more_s / max(slowdown, 1.0) if before.now == "work" else 0.0
    cause: LostTo = "spanning" if before.now == "work" else before.now
    lost_s = before.lost_s.copy()
    if more_s > work_s:
        lost_s[cause] = lost_s.get(cause, 0.0) + more_s - work_s
    return TimeSpent(before.age_s + more_s, before.work_s + work_s, lost_s, before.now, before.now_for_s + more_s)


def moves(job: Job) -> int:
    if job.timesheet:
        return job.timesheet.moves
    earlier = job.incarnations
    return sum(earlier[index - 1].sites != earlier[index].sites for index in range(1, len(earlier))) if earlier else 0


def follow(change: Change, event: events.Event, was_queued: bool, last: IncarnationRecord | None) -> None:
    """After each rule. `was_queued` and the newest incarnation, `last`, are as they were before it."""
    job, use = change.job, _use_of(change.job, change.spec)
    still_waits = job.incarnation is None and use == _first_use(change.spec)
    if job.timesheet is None and (still_waits or job.outcome):  # `spent` needs no timesheet for these
        return
    sheet = job.timesheet = job.timesheet or _first_sheet(job, change.spec, change.at, has_run=last is not None)
    if isinstance(event, events.ClockStepped) and sheet.until_at <= event.until_at and not job.outcome:
        sheet.until_at, sheet.use_began_at = sheet.until_at + event.step_s, sheet.use_began_at + event.step_s
    elif isinstance(event, events.CutStored):
        _note_cut(change, sheet, event.report, use)
    elif isinstance(event, events.CutCounted):
        known = sheet.work_in_checkpoints_s | {job.kept[-1].number: sheet.work_in_cuts_s.get(event.cut, sheet.work_s)}
        sheet.work_in_checkpoints_s = {each.number: known.get(each.number, 0.0) for each in job.kept}
    elif isinstance(event, events.RanksGone):
        sheet.standstill = None
        use = _use_of(job, change.spec)
    if isinstance(job.state, Ended):
        return _close(sheet, job, was_queued, job.state.at)
    _turn_to(use, sheet, job, change.at - (event.for_s if isinstance(event, events.HeldUp) else 0.0))
    if isinstance(event, events.Placed):
        sheet.standstill, sheet.work_in_cuts_s = None, {}
        _turn_to("starting", sheet, job, change.at)
        _lose_unsaved_work(sheet, job)
        sheet.earlier_work_s, sheet.earlier_outage_s = sheet.work_s, sheet.lost_s.get("outage", 0.0)
        if last and not isinstance(last.stop_cause, ProgramEnded):
            sheet.moves += last.pilots != change.incarnation.pilots


def note_needs_met(change: Change, _: events.NeedsMet) -> None:
    _sheet_of(change)


def note_standstill(change: Change, event: events.HeldUp) -> None:
    sheet = _sheet_of(change)
    was_paused, is_paused = (each not in (None, "stuck") for each in (sheet.standstill, event.by))
    sheet.standstill = event.by
    if change.job.is_live and was_paused != is_paused:
        change.narrate("paused" if is_paused else "resumed", event.why if is_paused else "the ranks go on")


def note_stalls(change: Change, event: events.StallsMeasured) -> None:
    """The ranks also stand still while there is no leader to notice."""
    if (sheet := change.job.timesheet) is None:
        return change.ignore()
    _extend(sheet, change.job, change.at)
    unnoticed_s = event.total_s - (sheet.lost_s.get("outage", 0.0) - sheet.earlier_outage_s)
    _lose(sheet, "outage", min(unnoticed_s, sheet.work_s - sheet.earlier_work_s))
    for saved_s in (sheet.work_in_cuts_s, sheet.work_in_checkpoints_s):
        saved_s.update({number: min(work_s, sheet.work_s) for number, work_s in saved_s.items()})


def keep_line(change: Change, event: events.LineKept) -> None:
    """The ranks have just stopped or begun to stand still, and have worked from the line until then."""
    job = change.job
    if (sheet := job.timesheet) and event.line != job.last_line:
        worked_until_at = sheet.until_at if sheet.use == "work" else sheet.use_began_at or sheet.until_at
        sheet.work_at_line_s = max(0.0, sheet.work_s - max(0.0, worked_until_at - event.line.at))
    job.last_line = event.line


def _sheet_of(change: Change) -> Timesheet:
    job = change.job
    job.timesheet = job.timesheet or _first_sheet(job, change.spec, change.at, has_run=job.incarnation is not None)
    return job.timesheet


def _first_use(spec: JobSpec) -> LostTo:
    return "needs" if spec.needs else "queued"


def _first_sheet(job: Job, spec: JobSpec, at: float, *, has_run: bool) -> Timesheet:
    """Of a job that an earlier release has run, little more than the saved work is known."""
    sheet = Timesheet(until_at=job.submitted_at, use=_first_use(spec), use_began_at=job.submitted_at)
    if has_run and job.incarnation:
        age_s, since_at = max(0.0, at - job.submitted_at), job.incarnation.unsaved_since_at
        unsaved_s = max(0.0, at - since_at) if since_at and job.outcome == "completed" else 0.0
        sheet = Timesheet(until_at=at, use=_use_of(job, spec), use_began_at=at, work_s=age_s, moves=moves(job))
        _lose(sheet, "unrecorded", age_s - job.progress_s - unsaved_s)
        sheet.work_in_checkpoints_s = {each.number: sheet.work_s for each in job.kept}
    return sheet


def _wait_of(job: Job, spec: JobSpec) -> LostTo:
    return "held" if job.held_by else "needs" if spec.waits else "queued"


def _use_of(job: Job, spec: JobSpec) -> TimeUse:
    if job.timesheet and job.timesheet.standstill and not job.exit:
        return job.timesheet.standstill
    if job.outcome or job.exit or job.is_terminating or (job.candidates and not job.is_live):
        return "saving"
    if not (job.holds_slots and job.incarnation):
        return _wait_of(job, spec)
    if job.ranks != "running":
        return "starting"
    has_head_start = job.incarnation.is_being_cut and job.incarnation.head_start_s
    return "saving" if job.is_parked(spec) and not has_head_start else "work"


def _extend(sheet: Timesheet, job: Job, at: float) -> None:
    if (more_s := at - sheet.until_at) <= 0:
        return
    sheet.until_at = at
    if sheet.use != "work":
        sheet.lost_s[sheet.use] = sheet.lost_s.get(sheet.use, 0.0) + more_s
    else:
        sheet.work_s += more_s
        _lose(sheet, "spanning", more_s - more_s / (job.incarnation.slowdown if job.incarnation else 1.0))


def _turn_to(use: TimeUse, sheet: Timesheet, job: Job, at: float) -> None:
    if use != sheet.use:
        _extend(sheet, job, at)
        sheet.use, sheet.use_began_at = use, sheet.until_at


def _lose(sheet: Timesheet, cause: LostTo, work_s: float) -> None:
    if (work_s := min(work_s, sheet.work_s)) > 0:
        sheet.work_s -= work_s
        sheet.lost_s[cause] = sheet.lost_s.get(cause, 0.0) + work_s


def _note_cut(change: Change, sheet: Timesheet, report: CutStored, use: TimeUse) -> None:
    job, taken_at = change.job, change.at - report.store_s
    known = {each.cut: sheet.work_in_cuts_s[each.cut] for each in job.candidates if each.cut in sheet.work_in_cuts_s}
    if sheet.use == "work":
        before_s = sheet.work_s
        _extend(sheet, job, taken_at)
        _lose(sheet, "saving", min(report.pause_s, sheet.work_s - before_s))
        _turn_to(use, sheet, job, taken_at)
    if report.ran_s is not None:  # the ranks have stood still since the cut, and the report may have waited for long
        _lose(sheet, "outage", sheet.work_s - sheet.earlier_work_s - report.ran_s)
    sheet.work_in_cuts_s = known | {report.cut: sheet.work_s}


def _saved_work_s(sheet: Timesheet, job: Job) -> float:
    """A checkpoint that it has inherited holds none of its own work."""
    if job.candidates:
        return sheet.work_in_cuts_s.get(job.candidates[-1].cut, sheet.work_s)
    return sheet.work_in_checkpoints_s.get(job.kept[-1].number, 0.0) if job.kept else 0.0


def _lose_unsaved_work(sheet: Timesheet, job: Job) -> None:
    _lose(sheet, "redone", sheet.work_s - _saved_work_s(sheet, job))


def _close(sheet: Timesheet, job: Job, was_queued: bool, ended_at: float) -> None:
    """Keeps only the sums. Its last deliveries may yet be shown as time spent saving."""
    _extend(sheet, job, ended_at)
    if was_queued:
        _lose_unsaved_work(sheet, job)
    job.timesheet = Timesheet(
        until_at=ended_at, use="saving", work_s=sheet.work_s, lost_s=sheet.lost_s, moves=sheet.moves
    )
    job.timesheet.work_at_line_s = sheet.work_at_line_s
