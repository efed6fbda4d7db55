"""Finds all that some jobs have submitted, directly or not, without a look at other jobs."""

import functools
from collections import defaultdict
from collections.abc import Iterable, Iterator

from towline.coordinator.state.chains.followed import submitter_of
from towline.coordinator.state.context import Context
from towline.coordinator.state.removals import end_of
from towline.coordinator.state.storage.retention import key_of_call, submission_name
from towline.protocol.base import JobId
from towline.protocol.identity import Identity


def with_submitted(context: Context, ids: Iterable[JobId], who: Identity | None = None) -> dict[JobId, float]:
    """When each of them was submitted. It has removed jobs too, and every try of a job that one of them submitted."""
    tables, found = context.tables, dict[JobId, float]()

    @functools.cache
    def removed_by_submitter() -> dict[JobId, list[JobId]]:
        removed = defaultdict[JobId, list[JobId]](list)
        for name, end in (each for page in tables.removed.values() for each in page.items()):
            removed[end.link.submitter if end.link else ""].append(name)
        return removed

    def made_by(user: str, caller: JobId, calls: int) -> Iterator[JobId]:
        for index in range(calls):
            submission = tables.submissions.get(submission_name(user, key_of_call(caller, index)))
            for job in map(tables.jobs.get, submission.jobs) if submission else [None]:
                if job:
                    yield from (name for name in (job.id, *job.reruns) if submitter_of(context, name) == caller)
                else:
                    yield from removed_by_submitter().pop(caller, ())

    todo = [name for name in ids if name.isdecimal()]
    for name in todo:  # which grow meanwhile
        if job := tables.jobs.get(name):
            user, at, calls = job.user, job.submitted_at, job.calls_taken
        elif link := (end := end_of(tables, name)).link:
            user, at, calls = end.user, link.submitted_at, link.calls
        else:
            continue
        if name not in found and (who is None or who.may_see(user)):
            found[name] = at
            todo += made_by(user, name, calls)
    return found
