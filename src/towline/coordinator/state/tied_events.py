"""What follows from a job's record for the events that are tied to its checkpoints."""

from msgspec.structs import replace

from towline.coordinator.state.records import Job
from towline.protocol.base import Digest
from towline.protocol.stops import TieLost
from towline.protocol.user_events import UserEvent

_HISTORY = 32  # of the events that no restart needs any more, this many of each state stay in the record


def newest_checkpoint(job: Job) -> int:
    return point.number if (point := job.resume_point) else 0


def stands_at_checkpoint(job: Job) -> bool:
    """Whether the newest incarnation was parked for its newest checkpoint, and has not been told to go on."""
    if (incarnation := job.incarnation) is None or not (incarnation.stay_parked and job.kept):
        return False
    return incarnation.counted_cut == incarnation.asked_cut and job.kept[-1].number == job.checkpoints[-1].number


def tied_events(job: Job) -> list[UserEvent]:
    return [event for event in job.events if event.state in ("tied", "done")]


def due_events(job: Job) -> list[UserEvent]:
    """Those that the ranks get as they go on from the newest checkpoint."""
    return [event for event in tied_events(job) if event.checkpoint == newest_checkpoint(job)]


def is_needed(job: Job, event: UserEvent) -> bool:
    """Whether a restart or a rerun may yet go on from where the event is tied."""
    if event.checkpoint is None or event.state == "missed":
        return event.state != "missed"
    start = job.branch_point.checkpoint.number if job.branch_point else 0
    return event.checkpoint in (start, *(each.number for each in [*job.kept, *job.missing]))


def put_roots(job: Job) -> list[Digest]:
    """The files that must stay whole at two sites. Later checkpoints name their chunks, as they do those of inputs."""
    return [event.files for event in job.events if event.files and event.state != "copying" and is_needed(job, event)]


def lost_tie(job: Job) -> TieLost | None:
    """Why the job must not go on from the newest checkpoint that it has left."""
    for event in tied_events(job):
        if (event.checkpoint or 0) > newest_checkpoint(job):
            return TieLost(event.what, event.checkpoint or 0, has_checkpoint=bool(job.kept))
    return None


def pruned(job: Job) -> list[UserEvent]:
    """The newest tie always stays, for `lost_tie`."""
    spare = sorted((each for each in job.events if not is_needed(job, each)), key=lambda each: each.checkpoint or 0)
    by_state = ([each.key for each in spare if each.state == state] for state in ("done", "missed"))
    old = {key for keys in by_state for key in keys[:-_HISTORY]}
    return [event for event in job.events if event.key not in old]


def awaited_signal(job: Job) -> int | None:
    """The next signal, if it waits until the ranks are ready for it. Their handlers count only after any lost work."""
    if job.lost_work:
        return None
    number = next((event.signal for event in job.events if event.signal and event.state == "waiting"), None)
    return number if job.has_gone_back and job.incarnation and number not in job.incarnation.ready_for else None


def inherited_puts(old: Job, *, from_checkpoint: bool) -> list[UserEvent]:
    """For a rerun, the files that were put at the job's start, and at the checkpoint that it goes on from.

    A signal is not repeated: it may be what ended the job.
    """
    start = old.branch_point.checkpoint.number if old.branch_point else 0
    return puts_tied_to(old, [start, newest_checkpoint(old)] if from_checkpoint else [start])


def puts_tied_to(job: Job, points: list[int]) -> list[UserEvent]:
    """As a new job gets them."""
    puts = [event for event in tied_events(job) if event.files and event.checkpoint in points]
    return [replace(event, state="tied", problem="") for event in puts]
