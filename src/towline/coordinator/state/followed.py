"""Whose files a batch script's dependency brings. Under a queue, a job finds all that those before it have done."""

import os
from collections.abc import Callable, Iterable, Iterator
from pathlib import PurePath
from typing import NamedTuple

from towline.coordinator.state.context import Context
from towline.protocol.base import JobId
from towline.protocol.jobs import JobSpec


class Changes(NamedTuple):
    """How the output of `job` differs from the inputs of `since`, which is that job or an earlier one of its chain."""

    job: JobId
    since: JobId
    directory: str  # where they go, in the directory of the job that takes them


def why_not_followed(context: Context, spec: JobSpec) -> str:
    """Files can be brought only into the job's own directory. Anywhere else it would find stale ones."""
    for name in spec.queue.follows if spec.queue else ():
        if (other := context.tables.specs.get(name)) and not _is_within(other, spec):
            common = os.path.commonpath([os.path.join("/", each.input_path) for each in (spec, other)])
            return (
                f"it depends on job {name}, whose files in {other.input_path} lie outside its own directory, so it"
                f" would not see their changes. Submit it from {common}. If only the order matters, replace the"
                f" dependency with --needs {name}"
            )
    return ""


def changes_followed(context: Context, spec: JobSpec) -> Iterator[Changes]:
    """Without those that the job has already, from its submitter or through another job that it follows."""
    if not spec.queue:
        return
    jobs, specs = context.tables.jobs, context.tables.specs

    def followed_by(names: Iterable[JobId], is_passed: Callable[[JobId], bool] = bool) -> dict[JobId, None]:
        """Directly, or through others that are passed."""
        found, todo = dict[JobId, None](), list(names)
        for name in todo:
            if name in specs and is_passed(name) and (queue := specs[name].queue):
                todo += (new := [each for each in queue.follows if each not in found])
                found |= dict.fromkeys(new)
        return found

    def submitter_of(name: JobId) -> JobId:
        return queue.submitter if name in specs and (queue := specs[name].queue) else ""

    at_hand = {spec.queue.submitter, *followed_by([spec.queue.submitter])}
    behind_those_not_run = followed_by(spec.queue.follows, lambda name: not jobs[name].incarnations)
    named = (jobs[name] for name in {**spec.queue.follows, **behind_those_not_run} if name in jobs)
    givers = [job.id for job in named if job.incarnations and job.outcome and job.id not in at_hand]
    passed_on = followed_by(givers)
    for name in (name for name in givers if name not in passed_on and _is_within(specs[name], spec)):
        since = name
        while (earlier := submitter_of(since)) and earlier not in at_hand:
            since = earlier
        yield Changes(name, since, str(PurePath(specs[name].input_path).relative_to(spec.input_path)))


def _is_within(inner: JobSpec, outer: JobSpec) -> bool:
    return inner.input_path == outer.input_path or PurePath(inner.input_path).is_relative_to(outer.input_path)
