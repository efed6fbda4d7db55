"""The rules that may change a job's state. Only this module assigns `job.state`.

- A new epoch is stored only when the last one is gone. The same change drops whatever that one left uncommitted.
- Success counts once the output is durable at two sites, and only until the next epoch is stored.
- A failure is judged only when the ranks are gone. If a pilot or a site was lost before then, the ranks may have failed
  because of that, so the job runs again and uses no retry. It is excused only so often, or a program that takes its
  pilot down with it would never end. The same goes for a failure on a node that is sick.
- A failed attempt's files are kept until its retry has started. If that never can, they become the job's output.
- Towline's own faults fail a job once they have come on different nodes, or on all that the job can have.
- A job that is to end before its program has first stores that decision. If the program exits by itself meanwhile, that
  exit counts instead.
- Every job ends in `_end`, which records any work that is left unsaved. Files that have only one copy by then are not
  shown, but they are kept, and become the job's output if they ever get their second. So do files whose report comes
  after the end, from a site that was out of reach, and files that no store could find, if their disk comes back.
"""

import signal
from typing import TypeVar, cast

from msgspec.structs import replace

from towline.coordinator.state.job_states import (
    HAS_EXIT,
    Committing,
    Ended,
    Exit,
    Loss,
    Outcome,
    Queued,
    Ranks,
    Running,
    Starting,
    State,
    Stopping,
    Terminating,
)
from towline.coordinator.state.machine import bookkeeping, events
from towline.coordinator.state.machine.change import Change
from towline.coordinator.state.nodes.networks import expected_network
from towline.coordinator.state.records import MAX_HISTORY, MAX_HOSTS_LISTED, IncarnationRecord, Job
from towline.protocol import stops
from towline.protocol.base import Digest, Incarnation
from towline.protocol.causes import (
    DataUnreadable,
    Failure,
    FileLacking,
    NetworkFault,
    NodeFault,
    NodeTrouble,
    NodeUnavailable,
    PilotEnded,
)
from towline.protocol.jobs import IncarnationStatus
from towline.protocol.levels import LEVEL
from towline.protocol.steps import MAIN
from towline.protocol.stops import StopCause, Unsaved

MAX_FAULTS_ON_HEALTHY_PILOTS = 3
MAX_FAULTS_ANYWHERE = 8  # as for a job that makes each of its nodes sick, by filling the disk
MAX_STRUCK_PLACES = 16
MAX_EXCUSED_FAILURES = 3
ILLEGAL_INSTRUCTION = 128 + signal.SIGILL
MAX_TEXT_CHARS = 8000
MAX_LAST_STOP_CHARS = 300
OLD_CODE = (
    "an earlier release launched it, so its ranks keep that release's code and the faults that the changelog names."
    " `towline rerun` starts it anew without them"
)
HAD_MARKERS = (
    ". Its restart markers are no longer used: after one start from its last set, it goes on with process images."
    " Files of that set that it overwrites are kept as NAME.before-restart-N"
)

_NAMED_AFTER: dict[Ranks, State] = {each.ranks: each for each in (Queued(), Starting(), Running(), Stopping())}

_C = TypeVar("_C", bound=StopCause | None)


def place(change: Change, event: events.Placed) -> None:
    job, last = change.job, change.job.incarnation
    drop_cuts(job)
    if job.wanted_cut:
        bookkeeping.miss_save(change)
    if last is None and not job.epochs_before:
        job.cpu_flags, job.level = event.cpu_flags, LEVEL
    resume = job.resume_point
    job.state = Starting()
    job.incarnation = incarnation = IncarnationRecord(
        id=Incarnation(job.id, event.epoch),
        nodes=event.nodes,
        placed_at=change.at,
        resume=resume.root if resume else None,
        early=event.early,
        on_loan=event.on_loan,
        step=last.step if last else MAIN,
    )
    sites = incarnation.sites
    status = IncarnationStatus(epoch=event.epoch, sites=sites, resumed_from=resume.number if resume else None)
    status.network = expected_network(event.nodes)
    job.incarnations = [*job.incarnations[1 - MAX_HISTORY :], status]
    status.nodes = list(dict.fromkeys(node.host_name for node in event.nodes if node.host_name))
    _drop_older_hosts(job)
    where = ", ".join(f"{ranks} at {site}" for site, ranks in sites.items())
    origin = f"checkpoint {resume.number}" if resume else "the start"
    change.narrate("placed", f"placed ({where}) to run from {origin}" + (event.why and f": {event.why}"))
    if job.level < LEVEL and resume:
        change.narrate("outdated", OLD_CODE + HAD_MARKERS * bool(change.spec.restart_marker))


def _drop_older_hosts(job: Job) -> None:
    """The record is written whole at each change, so it must stay small."""
    listed = len(job.incarnations[-1].nodes)
    for index in reversed(range(len(job.incarnations) - 1)):
        listed += len((status := job.incarnations[index]).nodes)
        if listed > MAX_HOSTS_LISTED and status.nodes:
            job.incarnations[index] = replace(status, nodes=[])


def start(change: Change, _: events.Started) -> None:
    _set_ranks(change.job, "running")
    change.incarnation.started_at = change.incarnation.useful_until_at = change.at
    change.job.false_starts, change.job.former_exit = 0, None
    change.narrate("started", "all ranks run")


def stop(change: Change, event: events.StopWanted) -> None:
    _stop(change, event.cause)


def disturb(change: Change, event: events.Disturbed) -> None:
    change.incarnation.disturbed = True
    if isinstance(event.cause, PilotEnded | NodeUnavailable) and isinstance(
        change.incarnation.stop_cause, NetworkFault
    ):
        change.incarnation.stop_cause = event.cause  # the ranks on other nodes are often the first to notice
    _stop(change, event.cause)


def break_off(change: Change, event: events.Broke) -> None:
    job, incarnation, cause = change.job, change.incarnation, event.cause
    incarnation.has_fault = isinstance(cause, NodeFault)
    if isinstance(cause, FileLacking):
        incarnation.lacking_site = site = cause.node.site
        incarnation.has_fault = site in job.lacking_sites  # the first time, the scheduler has the others to try
        job.lacking_sites = list(dict.fromkeys([*job.lacking_sites, site]))
    _stop(change, _shortened(cause))


def judge_incarnation(change: Change, event: events.RanksGone) -> None:
    """Only now is it known whether anything disturbed the incarnation."""
    job, incarnation = change.job, change.incarnation
    _set_ranks(job, "gone")
    incarnation.disturbed |= event.has_silent_site
    job.false_starts += incarnation.started_at is None
    if job.outcome:
        return
    bookkeeping.count_try_without_room(change)
    job.restarts, job.last_stop = job.restarts + 1, _shortened(incarnation.stop_cause, MAX_LAST_STOP_CHARS)
    if (place := job.blamed_place) and not (incarnation.disturbed or event.sickness):
        job.struck_places = [*job.struck_places[1 - MAX_STRUCK_PLACES :], place]
    if incarnation.has_fault and not incarnation.disturbed and not job.is_terminating:
        job.faults_on_healthy_pilots += 1
        if _has_had_enough_faults(job, event) and incarnation.stop_cause:
            return _terminate(
                change, "failed", stops.RepeatedFault(job.faults_on_healthy_pilots, incarnation.stop_cause)
            )
    if job.exit and job.exit.failure:
        _judge_failure(change, job.exit, job.exit.failure, event)
    elif bookkeeping.count_lost_step(change, event):
        _terminate(change, "failed", stops.StepTooLong(job.restarts, job.longest_unsaved_s))


def _has_had_enough_faults(job: Job, event: events.RanksGone) -> bool:
    has_tried_enough = not event.can_go_elsewhere or len(set(job.struck_places)) >= MAX_FAULTS_ON_HEALTHY_PILOTS
    return job.faults_on_healthy_pilots >= (MAX_FAULTS_ON_HEALTHY_PILOTS if has_tried_enough else MAX_FAULTS_ANYWHERE)


def _judge_failure(change: Change, exit: Exit, failure: Failure, event: events.RanksGone) -> None:
    job, retries, older_site = change.job, 0 if failure.is_final else change.spec.retries, event.older_site
    excuse = event.sickness and f"{failure.node} is sick ({event.sickness})"
    excuse = "a pilot was lost as it failed" if change.incarnation.disturbed else excuse
    is_excused = bool(excuse) and job.excused_failures < MAX_EXCUSED_FAILURES
    may_lack_instruction = older_site and failure.exit_status == ILLEGAL_INSTRUCTION and not failure.is_abort
    would_run_again = is_excused or job.retries_used < retries
    if event.cannot_rerun and (would_run_again or may_lack_instruction) and not job.is_terminating:
        change.narrate("lost", f"it cannot run again, after: {failure}")
        _terminate(change, "failed", event.cannot_rerun)
    if job.is_terminating:
        if would_run_again:  # so it has not failed for good
            _set_exit(job, replace(exit, failure=None, is_cut_short=True))
    elif is_excused:
        job.excused_failures += 1
        _set_exit_aside(job, exit)
        change.narrate("excused", f"{excuse}, so it runs again: {failure}")
    elif older_site and may_lack_instruction:
        change.incarnation.lacking_site = older_site  # it keeps off from now on, so this ends when none is left
        _set_exit_aside(job, exit)
        change.narrate("excused", f"{older_site} may lack an instruction, so it runs elsewhere: {failure}")
    elif job.retries_used < retries:
        job.retries_used += 1
        _set_exit_aside(job, exit)
        change.narrate("retried", f"retry {job.retries_used} of {retries}, after: {failure}")


def take_exit(change: Change, event: events.Exited) -> None:
    job, incarnation, failure = change.job, change.incarnation, _shortened(event.failure)
    if incarnation.closed or (failure and not job.is_live):  # ranks that fail while they are stopped have not failed
        return change.ignore()
    incarnation.closed = True
    if failure is None and event.root is None:
        incarnation.has_fault = True
        return _stop(change, stops.OutputMissing())
    if event.killed:
        change.narrate("killed", f"{event.killed} still ran in the background, and was killed")
    incarnation.disturbed |= event.was_hindered
    drop_cuts(job)
    job.former_exit = None
    _stop(change, stops.ProgramEnded(has_failed=failure is not None))
    _set_exit(job, Exit(root=event.root, sources=event.sites, at=change.at, failure=failure, calls=event.calls))


def take_files(change: Change, event: events.Terminated) -> None:
    job = change.job
    assert isinstance(job.state, Terminating)
    if change.incarnation.closed or not (event.root or job.is_live):
        return change.ignore()
    _stop(change, job.state.cause)
    if event.root:
        change.incarnation.closed = True
        drop_cuts(job)
        _set_exit(job, _as_they_stood(event.root, event.sites, change.at, event.calls))


def take_late_files(change: Change, event: events.LateFilesStored) -> None:
    """The outcome stands. These files are newer than any that the job has."""
    incarnation = change.incarnation
    if incarnation.closed or not (event.cut is None or incarnation.expects(event.cut)):
        return change.ignore()
    if event.cut is None:
        incarnation.closed = True
    else:
        incarnation.stored_cut, incarnation.stored_root, incarnation.stored_sites = event.cut, event.root, event.sites
    _set_exit(change.job, _as_they_stood(event.root, event.sites, change.at, event.calls))
    what = "its program had exited 0, and its output is" if event.has_succeeded else "newer files are"
    change.narrate("found", f"{what} stored at {' and '.join(event.sites)}")


def count_exit(change: Change, event: events.ExitCounted) -> None:
    _conclude(change, sites=event.sites)


def count_late_files(change: Change, event: events.ExitCounted) -> None:
    job = change.job
    assert job.exit
    job.state = replace(job.state, output=job.exit.root, exit=None, loss=None)
    change.incarnation.closed = True
    change.narrate("saved", f"its last files have become durable at {' and '.join(event.sites)}")


def slim_output(change: Change, event: events.OutputSlimmed) -> None:
    job = change.job
    if job.delivery.stage != "open" or job.outcome != "completed":
        return change.ignore()
    job.delivery, job.state = replace(job.delivery, stage="slim"), replace(job.state, output=event.root or job.output)


def give_up_exit(change: Change, event: events.ExitGivenUp) -> None:
    _conclude(change, unsaved=event.why)


def lose_exit(change: Change, event: events.ExitDestroyed) -> None:
    """A job that will not run again keeps the record of its files, since a disk may only be unmounted."""
    job, exit = change.job, change.job.exit
    if exit is None or exit.is_missing:
        return change.ignore()
    _set_exit(job, replace(exit, is_missing=True))
    change.narrate("lost", str(event.why))
    if job.outcome:
        return
    if exit.failure:
        _conclude(change, unsaved=event.why)
    elif isinstance(job.state, Terminating):
        _end(change, job.state.outcome, job.state.cause, unsaved=event.why)
    elif event.cannot_rerun:
        _end(change, "failed", event.cannot_rerun, unsaved=event.why)
    else:
        _set_exit(job, None)


def terminate(change: Change, event: events.TerminationWanted) -> None:
    _terminate(change, event.outcome, event.cause)


def finish_termination(change: Change, event: events.TerminationOver) -> None:
    state = change.job.state
    assert isinstance(state, Terminating)
    _end(change, state.outcome, state.cause, unsaved=event.unsaved)


def fail(change: Change, event: events.CannotRun) -> None:
    job = change.job
    if job.former_exit and not (job.is_terminating or job.candidates):
        _set_exit(job, job.former_exit)
        incarnation, job.former_exit = change.incarnation, None
        incarnation.closed |= isinstance(incarnation.stop_cause, DataUnreadable)
        if incarnation.closed:  # otherwise it may have run unheard, and only an ended job takes newer files
            return _terminate(change, "failed", event.cause)
    _end(change, "failed", event.cause)


def note_audit(change: Change, event: events.OutputAudited) -> None:
    change.job.state = replace(change.job.state, is_output_lost=event.is_lost)


def lose_cut(change: Change, event: events.CutDestroyed) -> None:
    """One wiped disk may destroy several cuts. Only the loss of a later one shows that writing again is no help."""
    incarnation, lost = change.incarnation, change.job.candidate(event.cut)
    change.job.candidates = [each for each in change.job.candidates if each is not lost]
    change.narrate("lost", f"a cut was destroyed before it could count: {event.detail}")
    if not incarnation.first_cut_after_loss:
        incarnation.first_cut_after_loss = incarnation.asked_cut + 1
    elif lost.whole and lost.cut >= incarnation.first_cut_after_loss:
        _stop(change, stops.WholeCutDestroyed())


def strand_cut(change: Change, event: events.CutStranded) -> None:
    """Later cuts go, since they may name its chunks. It stays itself, in case its server comes back in time."""
    job, incarnation = change.job, change.incarnation
    if incarnation.closed and not job.is_live and job.candidates[-1].cut == event.cut:
        return change.ignore()
    _stop(change, stops.WholeCutStranded())
    incarnation.closed = True
    job.candidates = [each for each in job.candidates if each.cut <= event.cut]


def follow_clock(change: Change, event: events.ClockStepped) -> None:
    job, incarnation = change.job, change.job.incarnation
    if incarnation is None:
        return change.ignore()

    def shifted(at: float) -> float:
        return at + event.step_s * (at <= event.until_at)

    incarnation.placed_at = shifted(incarnation.placed_at)
    incarnation.useful_until_at = shifted(incarnation.useful_until_at)
    incarnation.started_at = None if incarnation.started_at is None else shifted(incarnation.started_at)
    incarnation.counted_at = list(map(shifted, incarnation.counted_at))
    for candidate in job.candidates:
        candidate.taken_at = shifted(candidate.taken_at)
        candidate.stuck_since_at = candidate.stuck_since_at and shifted(candidate.stuck_since_at)
    if job.exit:
        _set_exit(job, replace(job.exit, at=shifted(job.exit.at)))


def drop_cuts(job: Job) -> None:
    job.candidates = []


def _set_ranks(job: Job, ranks: Ranks) -> None:
    job.state = replace(job.state, ranks=ranks) if isinstance(job.state, HAS_EXIT) else _NAMED_AFTER[ranks]


def _set_exit(job: Job, exit: Exit | None) -> None:
    """For a job whose ranks are no longer live."""
    if isinstance(job.state, Terminating | Ended):
        job.state = replace(job.state, exit=exit)
    else:
        job.state = Committing(ranks=job.ranks, exit=exit) if exit else _NAMED_AFTER[job.ranks]


def _set_exit_aside(job: Job, exit: Exit) -> None:
    """For a job that is to run again. One that has lacked room would wait for the room of these very files."""
    if exit.root and not job.awaited_bytes:
        job.former_exit = _as_they_stood(exit.root, exit.sources, exit.at, exit.calls)
    _set_exit(job, None)


def _stop(change: Change, cause: StopCause) -> None:
    if change.job.is_live:
        _set_ranks(change.job, "stopping")
        change.incarnation.stop_cause = cause
        change.narrate("stopped", str(cause))


def _terminate(change: Change, outcome: Outcome, cause: StopCause) -> None:
    job = change.job
    if not job.may_yet_be_saved:
        return _end(change, outcome, cause)
    job.state = Terminating(ranks=job.ranks, outcome=outcome, cause=cause, exit=job.exit)
    change.narrate("ending", f"{cause}; its work is saved first")


def _conclude(change: Change, *, sites: list[str] | None = None, unsaved: Unsaved | None = None) -> None:
    """Ends the job by its exit, whose files are durable at `sites` or else `unsaved`."""
    state, exit = change.job.state, change.job.exit
    assert exit
    if exit.is_cut_short and isinstance(state, Terminating):
        _end(change, state.outcome, state.cause, sites=sites, unsaved=unsaved)
    else:
        outcome: Outcome = "failed" if exit.failure else "completed"
        _end(change, outcome, exit.failure, sites=sites, unsaved=unsaved, by=exit)


def _end(
    change: Change,
    outcome: Outcome,
    cause: StopCause | None,
    *,
    sites: list[str] | None = None,
    unsaved: Unsaved | None = None,
    by: Exit | None = None,
) -> None:
    """`sites`: where the files of its exit are durable. `by`: the exit, if that has decided the outcome.

    Unless it completed, the job keeps its newest checkpoint: the files as they stood may be half written.
    """
    job = change.job
    if cause:
        _stop(change, cause)
    exit, output, loss = job.exit, None, None
    if exit and sites is not None:
        output, exit = exit.root, None
    elif job.incarnation and (exit or unsaved or not _is_all_kept(change)):
        loss = _book_loss(change, unsaved)
        if exit is None and job.candidates:
            exit = _as_they_stood((cut := job.candidates[-1]).root, cut.sources, cut.taken_at, cut.calls)
    drop_cuts(job)
    job.former_exit = None
    job.kept, job.missing = ([], []) if outcome == "completed" else (job.kept[-1:], job.missing)
    job.state = Ended(
        ranks=job.ranks,
        outcome=outcome,
        at=change.at,
        cause=cause,
        remark=by.remark if by else "",
        exit_status=(by.failure.exit_status if by.failure else 0) if by else None,
        output=output,
        loss=loss,
        exit=exit if exit and exit.root else None,
    )
    change.narrate(outcome, str(job.state) or f"its output is durable at {' and '.join(sites or ())}")


def _is_all_kept(change: Change) -> bool:
    """Whether all of the job's work is in a checkpoint that it still has."""
    job = change.job
    has_newest = not job.checkpoints or any(each.number == job.checkpoints[-1].number for each in job.kept)
    return has_newest and job.is_all_in(change.incarnation.counted_cut, change.spec)


def _book_loss(change: Change, unsaved: Unsaved | None) -> Loss:
    job = change.job
    was_being_saved = bool(unsaved or job.is_terminating or job.candidates)
    job.failed_saves += was_being_saved or job.wanted_cut > 0
    if was_being_saved:
        return Loss(was_being_saved=True, why=unsaved or change.incarnation.stop_cause)
    return Loss(checkpoint=job.kept[-1].number if job.kept else None)


def _as_they_stood(root: Digest, sources: list[str], at: float, calls: list[bytes]) -> Exit:
    return Exit(root=root, sources=sources, at=at, is_cut_short=True, calls=calls)


def _shortened(cause: _C, most_chars: int = MAX_TEXT_CHARS) -> _C:
    if isinstance(cause, Failure | NodeTrouble) and len(cause.text) > most_chars:
        return cast(_C, replace(cause, text=_clipped(cause.text, most_chars)))
    return cause


def _clipped(text: str, most_chars: int) -> str:
    """The start names the rank, and the end has the last of its stderr."""
    half = most_chars // 2
    return text if len(text) <= most_chars else f"{text[:half]}\n[...]\n{text[-half:]}"
