"""How the last removed jobs had ended, for a command that waits for one and has not heard yet.

They stay links of their chains, and a rerun may replace what they and later legs have delivered.
They are stored in pages of neighbouring ids, so that the removal of a large array writes few records.
"""

import heapq
from collections.abc import Iterable, Sequence

from towline.coordinator.state.chains.followed import kin_of, submitter_of
from towline.coordinator.state.chains.places import place_of, store_places
from towline.coordinator.state.context import Context
from towline.coordinator.state.job_states import Ended
from towline.coordinator.state.machine import timesheets
from towline.coordinator.state.records import Job
from towline.coordinator.state.tables import Tables
from towline.protocol.api import MAX_JOBS_PER_REQUEST, GetRemoved, Removed, RemovedLink
from towline.protocol.base import JobId
from towline.protocol.chains import is_spare_cause
from towline.protocol.identity import Identity
from towline.protocol.job_names import name_of
from towline.protocol.steps import spans_of

MAX_REMOVED = 100_000
_PAGE_JOBS = 128


def _page_of(name: JobId) -> str:
    return str(int(name) // _PAGE_JOBS)


def note_removal(context: Context, job: Job) -> None:
    """To be called while its spec is still there."""
    pages, spec = context.tables.removed, context.tables.specs[job.id]
    page = pages.pop(key := _page_of(job.id), {})  # it becomes the newest
    assert isinstance(job.state, Ended)
    page[job.id] = end = Removed(user=job.user, name=spec.name, member=spec.member, state=job.outcome)
    end.exit_status, end.failed_saves, end.work_lost = job.state.exit_status, job.failed_saves, job.work_lost
    if spec.deliveries:
        end.submitter, end.kin = submitter_of(context, job.id), spans_of(sorted(map(int, kin_of(context, job))))
    if (place := place_of(context, job.id)) or job.calls_taken:
        end.link = link = RemovedLink(
            submitted_at=job.submitted_at, submission=first_submitted_with(context.tables, job)
        )
        link.submitter, link.place, link.calls = submitter_of(context, job.id), place, job.calls_taken
        link.rerun_of, link.spent = job.rerun_of, timesheets.spent(job, spec, job.state.at, has_ended=True)
        link.cause = job.state.cause if is_spare_cause(job.state.cause, is_called=place is not None) else None
    pages.put(key, page)


def keep_places_around(context: Context, jobs: Sequence[Job]) -> None:
    """Before those are removed, since the places of an earlier release's jobs rest on them."""
    kin = {name for job in jobs for name in kin_of(context, job)}
    kin.update([name for job in filter(None, map(context.tables.jobs.get, kin)) for name in job.reruns])
    for job in jobs:
        place_of(context, job.id)
    store_places(context, sorted(kin - {job.id for job in jobs}, key=int))


def first_submitted_with(tables: Tables, job: Job) -> JobId:
    return submission.jobs[0] if (submission := tables.submissions.get(job.submission)) else job.id


def removed_from_chains(tables: Tables, who: Identity, firsts: Iterable[JobId]) -> dict[JobId, Removed]:
    wanted = set(firsts)
    ends = ((name, end, end.link) for page in (tables.removed.values() if wanted else ()) for name, end in page.items())
    return {
        name: end
        for name, end, link in ends
        if link and (link.place.first if link.place else name) in wanted and who.may_see(end.user)
    }


def page_of_removed(tables: Tables, who: Identity, request: GetRemoved) -> dict[JobId, Removed]:
    found = removed_from_chains(tables, who, request.firsts)
    names = heapq.nsmallest(MAX_JOBS_PER_REQUEST, (name for name in found if int(name) > request.after), key=int)
    return {name: found[name] for name in names}


def forget_old_removals(tables: Tables) -> None:
    pages = tables.removed
    surplus = sum(map(len, pages.values())) - MAX_REMOVED
    while surplus > 0:
        surplus -= len(pages[oldest := next(iter(pages))])
        pages.drop(oldest)


def end_of(tables: Tables, name: JobId) -> Removed:
    """`name` is an id that has been given."""
    return tables.removed.get(_page_of(name), {}).get(name, Removed())


def removed_by_submitter(tables: Tables) -> dict[JobId, list[JobId]]:
    found = dict[JobId, list[JobId]]()
    for name, end in ((name, end) for page in tables.removed.values() for name, end in page.items() if end.submitter):
        found.setdefault(end.submitter, []).append(name)
    return found


def newest_removed(tables: Tables, user: str, names: set[str]) -> dict[str, JobId]:
    """For those of the names that a removed job of that user had."""
    ends = ((id, end) for page in (tables.removed.values() if names else ()) for id, end in page.items())
    found = (
        (int(id), name) for id, end in ends if end.user == user and (name := name_of(end.name, end.member)) in names
    )
    return {name: str(id) for id, name in sorted(found)}
