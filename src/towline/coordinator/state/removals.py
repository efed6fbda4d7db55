"""How the last removed jobs had ended, for a command that waits for one and has not heard yet.

They are stored in pages of neighbouring ids, so that the removal of a large array writes few records.
"""

from collections.abc import Iterable

from towline.coordinator.state.job_states import Ended
from towline.coordinator.state.records import Job
from towline.coordinator.state.tables import Tables
from towline.protocol.api import Removed
from towline.protocol.base import JobId

MAX_REMOVED = 100_000
_PAGE_JOBS = 128


def _page_of(name: JobId) -> str:
    return str(int(name) // _PAGE_JOBS)


def note_removals(tables: Tables, jobs: Iterable[Job]) -> None:
    pages = tables.removed
    for job in jobs:
        page = pages.pop(key := _page_of(job.id), {})  # it becomes the newest
        assert isinstance(job.state, Ended)
        page[job.id] = end = Removed(user=job.user, state=job.outcome, exit_status=job.state.exit_status)
        end.failed_saves, end.work_lost = job.failed_saves, job.work_lost
        pages.put(key, page)
    surplus = sum(map(len, pages.values())) - MAX_REMOVED
    while surplus > 0:
        surplus -= len(pages[oldest := next(iter(pages))])
        pages.drop(oldest)


def end_of(tables: Tables, name: JobId) -> Removed:
    """`name` is an id that has been given."""
    return tables.removed.get(_page_of(name), {}).get(name, Removed())
