"""The rules that leave a job in its state: its cuts and checkpoints, its user's wishes, and what is measured of it."""

import msgspec

from towline.coordinator.state.machine import events
from towline.coordinator.state.machine.change import Change
from towline.coordinator.state.records import MAX_HISTORY, Candidate, Checkpoint, DeliveryRecord, IncarnationRecord, Job
from towline.coordinator.state.tied_events import tied_events
from towline.protocol.delivery import owner_of
from towline.protocol.jobs import CheckpointStatus
from towline.protocol.transfers import Urgency
from towline.store.api import MAX_CHUNK_BYTES

FENCING_HOLDER = "Towline, to fence it from other users"  # it releases a job by itself, so a person's hold replaces it
RERUNS_REMEMBERED = 20
KEPT_CHECKPOINTS = 2
MAX_CANDIDATES = 4
MOST_TRIES_WITHOUT_ROOM = 3
_LEAST_SAVED_SHARE = 0.25  # a cut in the first moments may count each time, and bring the job no nearer to its end
MOST_LOST_RUNS = 3.5  # a job with `--checkpoint files` fails once its lost time is this many times its longest run
_WEIGHT_OF_CHANCE = 0.1


def note_rerun(change: Change, event: events.Repeated) -> None:
    job, earlier = change.job, event.earlier
    job.first_submission = earlier.origin if earlier and not event.is_called else ""
    job.rerun_of = [*earlier.rerun_of, event.id, *earlier.reruns][-RERUNS_REMEMBERED:] if earlier else [event.id]
    times = event.tries_submitted_at
    times = earlier.tries_submitted_at | {earlier.id: earlier.submitted_at} | times if earlier else times
    job.tries_submitted_at = {name: times[name] for name in job.rerun_of if name in times and change.spec.needs}
    job.events = event.puts
    job.inputs_at = earlier.inputs_at or earlier.submitted_at if earlier and not event.is_called else None
    if earlier and change.spec.deliveries:
        owner, is_unlisted = earlier.delivery.owner, earlier.delivery.follows_unlisted
        if event.is_called and not owner:  # an earlier release went by the origin, which this job does not share
            owner, is_unlisted = owner_of(earlier.origin, change.spec.member), True
        job.delivery = DeliveryRecord(owner=owner, follows_unlisted=is_unlisted)
    for put in tied_events(earlier) if earlier and not event.from_checkpoint else ():
        if put.files and all(each.key != put.key for each in event.puts):
            change.narrate("not put", f"it starts without {put.what}, which job {event.id} got as it ran")


def note_later_try(change: Change, event: events.RerunMade) -> None:
    change.job.reruns = [*change.job.reruns, event.id][1 - RERUNS_REMEMBERED :]


def go_on_from(change: Change, event: events.Continued) -> None:
    job, old = change.job, event.earlier
    job.kept = old.kept[-1:]
    job.checkpoints = [each for each in old.checkpoints if each.number == old.kept[-1].number]
    job.progress_s, job.branch_point = old.progress_s, old.branch_point
    job.goes_on_from = old.goes_on_from or (old.id, old.submitted_at)
    _take_over_settings(job, old)
    change.narrate("inherited", f"it goes on from checkpoint {job.kept[-1].number} of job {old.id}")


def branch_off(change: Change, event: events.Branched) -> None:
    job, point = change.job, event.point
    job.branch_point, job.events = point, event.puts
    job.kept, job.checkpoints, job.progress_s = [point.checkpoint], [point.status], point.progress_s
    job.inputs_at = event.earlier.inputs_at or event.earlier.submitted_at
    _take_over_settings(job, event.earlier)
    origin = f"checkpoint {point.checkpoint.number} of job {change.spec.branchings[-1].parent}"
    change.narrate("inherited", f"it branches off {origin}" + "".join(f", with {put.what}" for put in event.puts))


def _take_over_settings(job: Job, old: Job) -> None:
    """All that the checkpoint's processes were started with."""
    job.cpu_flags, job.level, job.epochs_before = old.cpu_flags, old.level, old.epoch
    job.state_bytes, job.has_gone_back = old.state_bytes, True


def note_loan(change: Change, _: events.CheckpointLent) -> None:
    if not change.spec.deliveries:
        return change.ignore()
    _seal_deliveries(change.job)


def _seal_deliveries(job: Job) -> None:
    job.delivery = msgspec.structs.replace(job.delivery, seals=job.delivery.seals + 1)


def count_refused_placement(change: Change, _: events.PlacementRefused) -> None:
    change.job.false_starts += 1


def ask_for_cut(change: Change, event: events.CutAsked) -> None:
    job, incarnation = change.job, change.incarnation
    incarnation.asked_cut += 1
    incarnation.copy_to, incarnation.urgency = event.copy_to, event.urgency
    incarnation.whole, incarnation.head_start_s = incarnation.troubled_cut > 0, event.head_start_s
    incarnation.stay_parked = event.stay_parked or job.held_by is not None or job.is_terminating
    if event.for_event:
        job.wanted_cut = incarnation.event_cut = incarnation.asked_cut  # so it is copied at once


def can_adopt(incarnation: IncarnationRecord, cut: int) -> bool:
    """Whether a cut that the lead has taken unasked is new, and no later one has been ordered."""
    return not incarnation.closed and cut >= incarnation.asked_cut and cut > incarnation.answered_cut


def adopt_cut(change: Change, event: events.CutTakenUnasked) -> None:
    """Records the order as if it had been given. The ranks are parked, and go on unless they are wanted so."""
    job, incarnation = change.job, change.incarnation
    if not can_adopt(incarnation, event.cut):
        return change.ignore()
    if event.cut > incarnation.asked_cut:
        incarnation.asked_cut, incarnation.copy_to = event.cut, []
        incarnation.stay_parked = job.held_by is not None or job.is_terminating
    incarnation.stay_parked |= not job.is_live and incarnation.unpark_cut < event.cut
    incarnation.whole = False
    if event.stored_at:
        incarnation.copy_to, incarnation.urgency = incarnation.copy_to or event.stored_at, Urgency.RESTART
        incarnation.unpark_cut = 0 if incarnation.stay_parked else event.cut
        change.narrate("saved itself", "its nodes took a cut by themselves, since their pilot was about to end")


def unpark(change: Change, _: events.Unparked) -> None:
    incarnation = change.incarnation
    if not incarnation.stay_parked:
        return change.ignore()
    incarnation.stay_parked, incarnation.unpark_cut = False, incarnation.asked_cut


def store_cut(change: Change, event: events.CutStored) -> None:
    job, incarnation, report = change.job, change.incarnation, event.report
    if incarnation.closed or not incarnation.expects(report.cut):
        return change.ignore()
    _answer(incarnation, report.cut)
    if report.left_behind and not job.has_left_files:
        job.has_left_files = True
        files = ", ".join(report.left_behind)
        change.narrate("large file", f"its checkpoints leave out {files}, so it can resume only where that is")
    incarnation.stored_cut, incarnation.stored_root, incarnation.stored_sites = report.cut, report.root, report.sites
    is_newest = report.cut == incarnation.asked_cut  # else a newer one is being taken
    candidate = Candidate(
        cut=report.cut,
        root=report.root,
        sources=report.sites,
        copy_to=(incarnation.copy_to if is_newest else []) or (report.sites if event.has_one_copy else []),
        size_bytes=report.size_bytes,
        taken_at=change.at - report.store_s,
        whole=incarnation.whole and is_newest,
        urgency=incarnation.urgency,
        written_bytes=report.written_bytes,
        pause_s=report.pause_s,
        calls=report.calls,
    )
    earlier = [each for each in job.candidates if each.cut not in event.superseded]
    job.candidates = [*earlier[: MAX_CANDIDATES - 1], candidate]  # the oldest are nearest to counting


def refuse_cut(change: Change, event: events.CutRefused) -> None:
    incarnation = change.incarnation
    if not incarnation.answered_cut < event.cut <= incarnation.asked_cut:
        return change.ignore()
    _answer(incarnation, event.cut)
    incarnation.stay_parked &= event.cut < incarnation.asked_cut
    if event.lacked_bytes is not None:
        incarnation.lacked_bytes = max(event.lacked_bytes, incarnation.lacked_bytes or 0)


def _answer(incarnation: IncarnationRecord, cut: int) -> None:
    incarnation.answered_cut = max(incarnation.answered_cut, cut)
    if cut > incarnation.unpark_cut:
        incarnation.unpark_cut = 0


def estimate_cut(change: Change, event: events.CutEstimated) -> None:
    change.job.candidate(event.cut).progress_s = event.progress_s


def aim_copy(change: Change, event: events.CopyAimed) -> None:
    candidate = change.job.candidate(event.cut)
    candidate.copy_to, candidate.urgency = event.copy_to, event.urgency


def note_stuck_copy(change: Change, event: events.CopyStuck) -> None:
    change.job.candidate(event.cut).stuck_since_at = event.since_at


def note_trouble(change: Change, event: events.CutTroubled) -> None:
    if event.cut <= change.incarnation.troubled_cut:
        return change.ignore()
    change.incarnation.troubled_cut = event.cut


def give_up_cut(change: Change, event: events.CutGivenUp) -> None:
    change.job.candidates = [each for each in change.job.candidates if each.cut != event.cut]


def keep_calls(change: Change, event: events.CallsLeft) -> None:
    change.job.counted_calls = event.calls


def note_cancel(change: Change, event: events.CancelAsked) -> None:
    change.job.cancel_asked_by = event.user


def count_call(change: Change, event: events.CallTaken) -> None:
    if change.job.varied_variables is not None or not change.job.calls_taken:
        change.job.varied_variables = sorted(event.varied.union(change.job.varied_variables or ()))
    change.job.calls_taken += 1
    if change.job.calls_taken >= len(change.job.counted_calls):
        change.job.counted_calls = []


def count_cut(change: Change, event: events.CutCounted) -> None:
    job, incarnation, candidate = change.job, change.incarnation, change.job.candidate(event.cut)
    number = job.checkpoints[-1].number + 1 if job.checkpoints else 1
    job.kept = [*job.kept, Checkpoint(number=number, root=candidate.root)][-KEPT_CHECKPOINTS:]
    job.missing, job.former_exit = [], None
    status = CheckpointStatus(number=number, epoch=job.epoch, sites=event.sites)
    job.checkpoints = [*job.checkpoints[1 - MAX_HISTORY :], status]
    job.candidates = [each for each in job.candidates if each.cut > candidate.cut]
    job.faults_on_healthy_pilots = job.excused_failures = job.restarts = job.awaited_bytes = 0
    job.struck_places = []
    job.progress_s, job.state_bytes = event.progress_s or job.progress_s, candidate.size_bytes
    if not job.is_live:
        job.tries_without_room = 0
    if job.wanted_cut <= candidate.cut:
        job.wanted_cut = 0
    incarnation.counted_cut = candidate.cut
    incarnation.counted_at = [*incarnation.counted_at[1 - MAX_HISTORY :], change.at]
    if candidate.cut >= incarnation.answered_cut:
        incarnation.lacked_bytes = incarnation.least_room_bytes = None
    if candidate.cut >= incarnation.troubled_cut:
        incarnation.troubled_cut = incarnation.first_cut_after_loss = 0
    if job.ranks != "starting":
        incarnation.resume = None  # a cut shows that the restore is over
    figures = {
        "size_bytes": candidate.size_bytes,
        "written_bytes": candidate.size_bytes if candidate.written_bytes is None else candidate.written_bytes,
        "pause_s": round(candidate.pause_s, 4),
        "count_s": round(change.at - candidate.taken_at, 4),
    }
    alone = " (this deployment has one site, and keeps one copy)" if event.has_one_copy else ""
    change.narrate("checkpointed", f"checkpoint {number} is durable at {' and '.join(event.sites)}{alone}", figures)


def free_older_checkpoint(change: Change, _: events.OlderCheckpointFreed) -> None:
    change.job.kept = change.job.kept[-1:]


def free_former_exit(change: Change, _: events.FormerExitFreed) -> None:
    change.job.former_exit = None


def set_checkpoint_aside(change: Change, event: events.CheckpointLost) -> None:
    job, lost = change.job, event.checkpoint
    job.kept, job.missing = [each for each in job.kept if each != lost], [*job.missing, lost]
    if change.spec.deliveries:
        _seal_deliveries(job)
    change.narrate("lost", f"every copy of checkpoint {lost.number} has been destroyed")


def take_checkpoint_back(change: Change, event: events.CheckpointFound) -> None:
    """Only while no newer work is on its way to counting."""
    job, found = change.job, event.checkpoint
    if job.candidates or (job.exit and not job.outcome):
        return change.ignore()
    job.kept = sorted([*job.kept, found], key=lambda each: each.number)[-(1 if job.outcome else KEPT_CHECKPOINTS) :]
    job.missing = [each for each in job.missing if each != found]
    change.narrate("found", f"checkpoint {found.number} is back at {' and '.join(event.sites)}")


def close_incarnation(change: Change, _: events.ReportsOver) -> None:
    change.incarnation.closed = True


def want_save(change: Change, _: events.SaveWanted | None = None) -> None:
    """Ranks may run before the report of their start has come, so a starting incarnation is cut too."""
    job = change.job
    if (incarnation := job.incarnation) is None:
        return
    if job.exit or (job.holds_slots and not job.is_parked(change.spec)):
        job.wanted_cut = incarnation.asked_cut + 1
    elif (job.holds_slots or job.candidates) and incarnation.counted_cut < incarnation.asked_cut:
        job.wanted_cut = incarnation.asked_cut  # the cut that it is parked or stopped with


def miss_save(change: Change, _: events.SaveMissed | None = None) -> None:
    """The newest cut that is left may hold all the work all the same."""
    job = change.job
    job.wanted_cut = job.candidates[-1].cut if job.candidates else 0
    job.failed_saves += not job.is_all_in(job.wanted_cut or change.incarnation.counted_cut, change.spec)


def hold(change: Change, event: events.Held) -> None:
    job = change.job
    if (earlier := job.held_by) and (earlier != FENCING_HOLDER or event.user == earlier):
        return change.ignore()
    job.held_by = event.user
    change.narrate("held", f"held by {event.user}")
    if not earlier and not (job.ranks == "starting" and change.spec.checkpoint == "files"):  # no work is lost yet
        want_save(change)


def release(change: Change, event: events.Released) -> None:
    job = change.job
    if not (job.held_by or job.awaited_bytes):
        return change.ignore()
    if job.held_by:
        change.narrate("released", f"released by {event.user}")
    job.held_by, job.awaited_bytes = None, 0


def set_priority(change: Change, event: events.PrioritySet) -> None:
    if change.job.priority == event.priority:
        return change.ignore()
    change.job.priority = event.priority
    change.narrate("priority", f"{event.user} set its priority to {event.priority}")


def give_up_key(change: Change, event: events.KeyGivenUp) -> None:
    change.job.submission = event.submission


def add_run_time(change: Change, event: events.RanFor) -> None:
    change.job.run_s += event.seconds


def credit_work(change: Change, event: events.WorkCredited) -> None:
    change.incarnation.useful_until_at = event.until_at


def note_slowdown(change: Change, event: events.SlowdownMeasured) -> None:
    change.incarnation.slowdown = event.slowdown


def note_network(change: Change, event: events.NetworkMeasured) -> None:
    *earlier, newest = change.job.incarnations
    if newest.network == event.network:
        return change.ignore()
    change.job.incarnations = [*earlier, msgspec.structs.replace(newest, network=event.network)]


def note_lack_of_room(change: Change, event: events.OutputLackedRoom) -> None:
    if (lacked_bytes := change.incarnation.lacked_bytes) is not None and lacked_bytes >= event.size_bytes:
        return change.ignore()
    change.incarnation.lacked_bytes = event.size_bytes


def note_room(change: Change, event: events.RoomSeen) -> None:
    """The least is what the write failed with: the stores report late, and room may be freed before the ranks go."""
    if (least_bytes := change.incarnation.least_room_bytes) is not None and least_bytes <= event.free_bytes:
        return change.ignore()
    change.incarnation.least_room_bytes = event.free_bytes


def count_try_without_room(change: Change) -> None:
    """Keeps a job off the pilots once it has used up several with no room in the stores to save most of its work.

    Its size is known only as far as it has tried to write, so each further try in vain waits for more room.
    """
    job, incarnation = change.job, change.incarnation
    if incarnation.counted_cut and (started_at := incarnation.started_at) is not None:
        saved_s, ran_s = incarnation.useful_until_at - started_at, change.at - started_at
        if incarnation.lacked_bytes is None or saved_s >= _LEAST_SAVED_SHARE * ran_s:
            job.tries_without_room = 0
            return
    if incarnation.lacked_bytes is None or job.candidates or job.exit:
        return
    job.tries_without_room += 1
    if job.tries_without_room >= MOST_TRIES_WITHOUT_ROOM:
        more_bytes = (incarnation.least_room_bytes or 0) + MAX_CHUNK_BYTES
        job.awaited_bytes = max(incarnation.lacked_bytes, more_bytes, job.awaited_bytes * 3 // 2)


def count_lost_step(change: Change, event: events.RanksGone) -> bool:
    """Returns whether a job with `--checkpoint files` has a step that does not end within any pilot's life.

    A job that is merely unlucky must not fail. So lost time is measured against the job's longest run, which shows what
    its pilots can give, and a run that was cut short by chance counts for a tenth of one that met its wall limit.
    """
    job, incarnation = change.job, change.incarnation
    if change.spec.checkpoint != "files" or incarnation.started_at is None:
        return False
    if job.exit or job.is_terminating or job.held_by:
        return False
    if incarnation.stored_cut:  # it has finished a step, whatever then became of the cut
        job.unsaved_s = job.longest_unsaved_s = 0.0
        return False
    job.unsaved_s += event.ran_s if event.met_wall_limit else _WEIGHT_OF_CHANCE * event.ran_s
    job.longest_unsaved_s = max(job.longest_unsaved_s, event.ran_s)
    return job.unsaved_s > MOST_LOST_RUNS * job.longest_unsaved_s
