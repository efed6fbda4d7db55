"""How the last removed jobs had ended, for a command that waits for one and has not heard yet.

They also keep their places in their chains, since a rerun may replace what they and later legs have delivered.
They are stored in pages of neighbouring ids, so that the removal of a large array writes few records.
"""

from towline.coordinator.state.chains.followed import kin_of, submitter_of
from towline.coordinator.state.context import Context
from towline.coordinator.state.job_states import Ended
from towline.coordinator.state.records import Job
from towline.coordinator.state.tables import Tables
from towline.protocol.api import Removed
from towline.protocol.base import JobId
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
    pages.put(key, page)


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
