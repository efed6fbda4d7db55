"""Keeps a job off the pilots once it has used up several with no room in the stores to save most of its work.

It waits until enough sites have more room. Its size is known only as far as it has tried to write, so each further try
in vain asks for more.
"""

from towline.coordinator.state.context import Context
from towline.coordinator.state.records import Job, Run
from towline.coordinator.state.replication import Replication
from towline.store.api import MAX_CHUNK_BYTES

MOST_RUNS = 3
_LEAST_SAVED_SHARE = 0.25  # a cut in a run's first moments may count each time, and bring the job no nearer to its end


def note_room(context: Context, replication: Replication, run: Run) -> None:
    """The least is what the write failed with: the stores report late, and room may be freed before the run is gone."""
    if run.lacked_bytes is not None:
        room_bytes = _room_bytes(context, replication)
        run.least_room_bytes = room_bytes if run.least_room_bytes is None else min(run.least_room_bytes, room_bytes)


def note_checkpoint(job: Job, run: Run, cut: int) -> None:
    job.awaited_bytes = 0
    if cut >= run.answered_cut:
        run.lacked_bytes = run.least_room_bytes = None
    if not run.is_live:
        job.roomless_runs = 0


def note_run(context: Context, job: Job, run: Run) -> None:
    """For an incarnation that has just gone."""
    if run.counted_cut and run.started_at is not None:
        saved_s, ran_s = run.useful_until_at - run.started_at, context.unix_s - run.started_at
        if run.lacked_bytes is None or saved_s >= _LEAST_SAVED_SHARE * ran_s:
            job.roomless_runs = 0
            return
    if run.lacked_bytes is None or job.candidates or job.ending:
        return
    job.roomless_runs += 1
    if job.roomless_runs >= MOST_RUNS:
        more_bytes = (run.least_room_bytes or 0) + MAX_CHUNK_BYTES
        job.awaited_bytes = max(run.lacked_bytes, more_bytes, job.awaited_bytes * 3 // 2)


def obstacle(context: Context, replication: Replication, job: Job) -> str | None:
    if not job.awaited_bytes or _room_bytes(context, replication) >= job.awaited_bytes:
        return None
    return (
        f"it has run {job.roomless_runs} times with no room to save its work, and waits for "
        f"{job.awaited_bytes / 1e6:,.0f} MB at each site that keeps a copy: raise `quota_bytes`, add a server, or "
        f"`towline remove` ended jobs. `towline release {job.id}` tries again as it is"
    )


def _room_bytes(context: Context, replication: Replication) -> int:
    """What could be stored with all its copies."""
    free_bytes = sorted((each.usage.free_bytes for each in replication.storage.values()), reverse=True)
    return min(free_bytes[: context.deployment.copies], default=0)
