"""Gives up a job with `--checkpoint files` whose restart marker does not come within any pilot's life.

The same goes for one whose `before` or `after` step neither ends nor can be saved.

A job that is merely unlucky must not fail. So lost time is measured against the job's longest run, which shows what
its pilots can give, and a run that was cut short by chance counts for a tenth of one that met its wall limit.
"""

from towline.coordinator.state.accounts import held_until_at
from towline.coordinator.state.context import Context
from towline.coordinator.state.records import Job, Run

MOST_RUNS = 3.5  # the job fails once its lost time is this many times its longest run
BY_CHANCE = 0.1


def missing_marker(context: Context, job: Job, run: Run) -> str | None:
    """For an incarnation that has just gone. Counts it, and returns the reason if the job is to fail."""
    marker = context.tables.specs[job.id].restart_marker
    if not marker or run.started_at is None or job.ending or job.halting or job.held_by:
        return None
    is_stuck_in_step = run.step != "ranks" and not run.has_saved_step  # the ranks may write their last set anew
    if (run.answered_cut or run.stored_cut) and not is_stuck_in_step:  # whatever then became of the cut
        job.unsaved_s = job.longest_unsaved_s = 0.0
        return None
    if not run.asked_cut:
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
    if is_stuck_in_step:
        return (
            f"its `{run.step}` step has been begun again and again: it does not end within one pilot's time, and "
            "could not be checkpointed. The pilot's log says why. Shorten the step, or run it apart from the job"
        )
    return (
        f"it has restarted {job.setbacks} times and saved nothing: no restart set became whole in up to "
        f"{job.longest_unsaved_s:.0f} s of running. A file that matches the restart marker {marker} must be "
        "written and closed within one pilot's time. Have the program write one more often, or use "
        "--checkpoint process"
    )
