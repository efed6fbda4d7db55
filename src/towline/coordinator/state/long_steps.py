"""Gives up a job with `--checkpoint files` if one of its steps does not end within any pilot's life.

A job that is merely unlucky must not fail. So lost time is measured against the job's longest run, which shows what
its pilots can give, and a run that was cut short by chance counts for a tenth of one that met its wall limit.
"""

from towline.coordinator.state.accounts import held_until_at
from towline.coordinator.state.context import Context
from towline.coordinator.state.records import Job, Run

MOST_RUNS = 3.5  # the job fails once its lost time is this many times its longest run
BY_CHANCE = 0.1


def outlasts_its_pilots(context: Context, job: Job, run: Run) -> str | None:
    """For an incarnation that has just gone. Counts it, and returns the reason if the job is to fail."""
    if context.tables.specs[job.id].checkpoint != "files" or run.started_at is None:
        return None
    if job.ending or job.halting or job.held_by:
        return None
    if run.stored_cut:  # it has finished a step, whatever then became of the cut
        job.unsaved_s = job.longest_unsaved_s = 0.0
        return None
    pilots = filter(None, (context.tables.pilots.get(id) or context.tables.past_pilots.get(id) for id in run.pilots))
    deadline_at = min((pilot.deadline_at for pilot in pilots if pilot.deadline_at), default=float("inf"))
    ended_at = held_until_at(context, run)
    ran_s = max(0.0, min(ended_at, deadline_at) - run.started_at)
    met_wall_limit = deadline_at - ended_at <= max(ran_s / 20, context.timing.lease_s)
    job.unsaved_s += ran_s if met_wall_limit else BY_CHANCE * ran_s
    job.longest_unsaved_s = max(job.longest_unsaved_s, ran_s)
    if job.unsaved_s <= MOST_RUNS * job.longest_unsaved_s:
        return None
    return (
        f"it has restarted {job.setbacks} times and reached no checkpoint in up to {job.longest_unsaved_s:.0f} s of"
        " running. With --checkpoint files a job is saved only between steps, so each step must end within one pilot's"
        " time. Use --checkpoint process, or split the run into shorter legs: see docs/legs.md"
    )
