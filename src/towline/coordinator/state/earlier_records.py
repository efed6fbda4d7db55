"""Converts a job's row of version 1 or 2, which had flags and sentences where version 3 has a state and causes.

One commit may be too small for all rows, so each row shows its own form: only one of version 3 has a `state`.
This is the one place that reads a sentence, and the sentences are those that the earlier releases wrote.
"""

import re
from typing import Any, Literal

import msgspec

from towline.coordinator.state.job_states import (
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
from towline.coordinator.state.records import Job
from towline.protocol.base import Digest, Record
from towline.protocol.causes import Failure
from towline.protocol.steps import AFTER, BEFORE, MAIN
from towline.protocol.stops import Recorded

_JOB_NAMES = {
    "strikes": "faults_on_healthy_pilots",
    "excuses": "excused_failures",
    "setbacks": "restarts",
    "roomless_runs": "tries_without_room",
}
_INCARNATION_NAMES = {"incarnation": "id", "strike": "has_fault"}
_STEPS = {"before": BEFORE, "ranks": MAIN, "after": AFTER}
_DESTROYED = re.compile(r"(?:^|\n\()every copy of its output has since been destroyed\)?")
_LOSS = re.compile(
    r"(?P<cause>.*)(?:; |\n)"
    r"(?:its newest work could not be saved(?:: (?P<why>.*?))?"
    r"|(?P<planned>its work since (?:checkpoint (?P<number>\d+)|the start) is not kept))"
    r"(?:\. What was stored of it is kept, and `fetch` will give that once it has a second copy)?",
    re.DOTALL,
)


class _Run(Record):
    phase: Ranks = "starting"
    end: str = ""
    step: Literal["before", "ranks", "after"] = "ranks"


class _Ending(Record):
    root: Digest | None
    sources: list[str]
    failure: str | None
    exit_status: int
    exited_at: float
    halted: bool = False
    remark: str = ""
    is_abort: bool = False
    is_missing: bool = False


class _Halting(Record):
    outcome: Outcome
    reason: str


class _Job(Record):
    """The fields that have changed their form."""

    run: _Run | None = None
    ending: _Ending | None = None
    halting: _Halting | None = None
    outcome: Outcome | None = None
    reason: str | None = None
    ended_at: float | None = None
    exit_status: int | None = None
    output: Digest | None = None
    setback: str = ""
    work_lost: bool = False


def convert_job(row: dict[str, Any]) -> Job:
    """Raises msgspec.ValidationError for a row that no release wrote."""
    old = msgspec.convert(row, _Job)
    fields = _renamed(row, _JOB_NAMES) | {"state": _state(old), "last_stop": _recorded(old.setback)}
    if old.run:
        changed = {"stop_cause": _recorded(old.run.end), "step": _STEPS[old.run.step]}
        fields["incarnation"] = _renamed(row["run"], _INCARNATION_NAMES) | changed
    return msgspec.convert(fields, Job)


def _renamed(row: dict[str, Any], names: dict[str, str]) -> dict[str, Any]:
    return {names.get(name, name): value for name, value in row.items()}


def _recorded(words: str | None) -> Recorded | None:
    return Recorded(words) if words else None


def _state(old: _Job) -> State:
    ranks, exit = old.run.phase if old.run else "gone", _exit(old.ending) if old.ending else None
    if (old.outcome or exit) and ranks not in ("stopping", "gone"):
        raise msgspec.ValidationError("its program has ended, but its ranks are live")
    if old.outcome:
        return _ended(old, old.outcome, ranks, exit)
    if old.halting:
        return Terminating(ranks=ranks, outcome=old.halting.outcome, cause=Recorded(old.halting.reason), exit=exit)
    if exit:
        return Committing(ranks=ranks, exit=exit)
    return next(state for state in (Queued(), Starting(), Running(), Stopping()) if state.ranks == ranks)


def _exit(old: _Ending) -> Exit:
    return Exit(
        root=old.root,
        sources=old.sources,
        at=old.exited_at,
        failure=None if old.failure is None else Failure(old.failure, old.exit_status, old.is_abort),
        is_cut_short=old.halted,
        remark=old.remark,
        is_missing=old.is_missing,
    )


def _ended(old: _Job, outcome: Outcome, ranks: Ranks, exit: Exit | None) -> Ended:
    words, mentions = _DESTROYED.subn("", old.reason or "")
    loss = Loss(was_being_saved=True) if old.work_lost else None
    if old.output is None and (said := _LOSS.fullmatch(words)):
        words, number = said["cause"], int(said["number"]) if said["number"] else None
        loss = Loss(was_being_saved=not said["planned"], why=_recorded(said["why"]), checkpoint=number)
    return Ended(
        ranks=ranks,
        outcome=outcome,
        at=old.ended_at or 0.0,
        cause=_recorded(words),
        exit_status=old.exit_status,
        output=old.output,
        is_output_lost=mentions > 0,
        loss=loss,
        exit=exit,
    )
