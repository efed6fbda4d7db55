"""Judges each event that the job's state machine applies, by rules that are written apart from its table.

It also does a job's duties in an order drawn from the seed, since nothing may depend on that order.
"""

import random

from msgspec import msgpack

from tests.simulation.breach import require
from towline.coordinator.state.machine.actions import Actions, actions
from towline.coordinator.state.machine.change import Line
from towline.coordinator.state.machine.events import Event
from towline.coordinator.state.machine.table import apply
from towline.coordinator.state.records import Job
from towline.protocol.jobs import JobSpec

_NEXT_STATES = {
    "Queued": {"Starting", "Committing", "Terminating", "Ended"},  # an exit may be reported after the ranks are gone
    "Starting": {"Running", "Stopping", "Committing", "Terminating"},
    "Running": {"Stopping", "Committing", "Terminating"},
    "Stopping": {"Queued", "Committing", "Terminating", "Ended"},
    "Committing": {"Queued", "Starting", "Stopping", "Terminating", "Ended"},
    "Terminating": {"Ended"},
    "Ended": set(),
}
_NEXT_RANKS = {"gone": {"starting"}, "starting": {"running", "stopping"}, "running": {"stopping"}, "stopping": {"gone"}}


def checked_apply(job: Job, event: Event, spec: JobSpec, at: float, real=apply) -> list[Line] | None:
    before, epoch, outcome, stored = job.state, job.epoch, job.outcome, msgpack.encode(job)
    lines = real(job, event, spec, at)
    old, new = type(before).__name__, type(job.state).__name__
    what = f"{type(event).__name__} took job {job.id} from {old} ({before.ranks}) to {new} ({job.ranks})"
    if lines is None:
        require(msgpack.encode(job) == stored, f"{what}, and changed it although it was ignored")
        return None
    require(new == old or new in _NEXT_STATES[old], what)
    require(job.ranks == before.ranks or job.ranks in _NEXT_RANKS[before.ranks], what)
    require(outcome in (None, job.outcome), f"{what}, and changed its outcome")
    is_placed = (before.ranks, job.ranks) == ("gone", "starting")
    require((job.epoch != epoch) == is_placed or job.incarnation is None, f"{what}, and to epoch {job.epoch}")
    require(not (is_placed and job.candidates), f"{what}, and kept a cut of an older epoch")
    if problem := _inconsistency(job):
        require(False, f"{what}, but {problem}")
    return lines


def _inconsistency(job: Job) -> str | None:
    incarnation, cuts = job.incarnation, [each.cut for each in job.candidates]
    if incarnation is None:
        return "it has never been placed" if job.holds_slots or job.exit or cuts else None
    rules = {
        "its ranks are live after its program's end": job.is_live and (job.exit or job.outcome),
        "no cause says why its ranks were stopped": (incarnation.stop_cause is None) != job.is_live,
        "it runs and has not started": job.ranks == "running" and incarnation.started_at is None,
        "it keeps cuts beside newer files": cuts and (job.exit or job.outcome),
        "its cuts are out of order": cuts != sorted({*cuts}) or max(cuts, default=0) > incarnation.stored_cut,
        "it has a cut that was not asked for": max(incarnation.stored_cut, incarnation.answered_cut)
        > incarnation.asked_cut,
        "it has counted a cut that was not stored": incarnation.counted_cut > incarnation.stored_cut,
        "it has completed without an output": job.outcome == "completed" and not job.output,
    }
    return next((problem for problem, is_broken in rules.items() if is_broken), None)


def shuffled_actions(job: Job, draw: random.Random, real=actions) -> Actions:
    duties, orders = real(job)
    return Actions(tuple(draw.sample(duties, len(duties))), orders)
