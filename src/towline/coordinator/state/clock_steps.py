"""Keeps durations right when a term begins on a wall clock that is behind the last leader's.

Slot-hours and goodput are differences of stored Unix times. Within a term those follow a steady clock. A step forward
between terms cannot be told from an outage, and adds to the granted time at least as much as to the useful.
"""

from typing import Any

from towline.coordinator.state.tables import Tables


def follow_step_back(tables: Tables, unix_s: float) -> None:
    """Moves the times of whatever is still under way, as if the last commit had been made just now."""
    step_s = unix_s - tables.meta.committed_at
    if step_s >= 0:
        return

    def shift(record: Any, *names: str) -> None:
        for name in names if record else ():
            if (at := getattr(record, name)) is not None:
                setattr(record, name, at + step_s)

    tables.meta.committed_at = unix_s
    for name, pilot in tables.pilots.items():
        shift(pilot, "requested_at", "started_at", "deadline_at", "warned_at")
        tables.pilots.put(name, pilot)
    for job in tables.jobs.values():
        if job.run and (job.outcome is None or job.holds_slots):
            shift(job.run, "placed_at", "started_at", "useful_until_at")
            job.run.counted_at = [at + step_s for at in job.run.counted_at]
            shift(job.ending, "exited_at")
            shift(job.halting, "asked_at")
            for candidate in job.candidates:
                shift(candidate, "taken_at")
            tables.jobs.put(job.id, job)
