"""Decides which ended jobs go into the archive, and puts them there a page in each commit.

Nothing depends on when that happens. An archived job reads like any other, and a change brings it back out.
"""

import itertools
from collections import deque

from towline.coordinator.state.archive import Entry, Rows
from towline.coordinator.state.baselines import store_recalled
from towline.coordinator.state.catalog import Label
from towline.coordinator.state.committed_statuses import CommittedStatuses
from towline.coordinator.state.context import Context
from towline.coordinator.state.instructions import Log
from towline.coordinator.state.lifecycle import Lifecycle
from towline.coordinator.state.records import Job
from towline.coordinator.state.sizes import SIZES
from towline.coordinator.state.storage.retention import counted_roots
from towline.coordinator.state.story import page_keys
from towline.coordinator.state.tables import encode
from towline.protocol.base import JobId
from towline.protocol.job_names import as_ranges
from towline.store.manifest import pack_digests

PAGE_BYTES = 512 << 10  # before compression. A page is closed once it has so much
MAX_JOB_BYTES = 3 << 20  # a larger job stays out, since its page might be more than one record can hold


class Archiving:
    def __init__(self, context: Context, lifecycle: Lifecycle, statuses: CommittedStatuses) -> None:
        self._context, self._tables, self._lifecycle, self._statuses = context, context.tables, lifecycle, statuses
        self._candidates = deque[JobId]()
        self._look_at_s = context.now_s + context.timing.first_plan_s  # a new leader has more urgent work

    def tick(self) -> None:
        context, ended = self._context, self._tables.index.ended
        if not self._candidates and context.now_s >= self._look_at_s:
            self._look_at_s = context.now_s + context.timing.probe_gap_s
            self._candidates.extend(itertools.islice(ended, max(0, len(ended) - SIZES.unarchived_jobs)))

    def take_turn(self) -> bool:
        """Returns whether there may be more to do."""
        tables = self._tables
        if not (page := self._next_page()):
            return tables.archive.tidy_one_page()
        names = [str(rows.entry.label.number) for rows in page]
        for name in names:
            store_recalled(tables, tables.jobs[name])
            self._statuses.forget_changes(name)
        tables.move_to_archive(page)
        self._context.instruct(Log("archived", f"archived the jobs {as_ranges(names)}"))
        return True

    def _next_page(self) -> list[Rows]:
        """A full one, or none."""
        page, size_bytes = list[Rows](), 0
        while self._candidates:
            job = self._tables.index.ended.get(self._candidates.popleft())
            if job and self._is_at_rest(job) and (rows := self._rows(job)).size_bytes <= MAX_JOB_BYTES:
                page.append(rows)
                size_bytes += rows.size_bytes
                if len(page) >= SIZES.jobs_per_page or size_bytes >= PAGE_BYTES:
                    return page
        return []

    def _is_at_rest(self, job: Job) -> bool:
        """No leader has anything left to do for it, and it keeps no data but its counted roots."""
        may_report = job.holds_slots or (job.incarnation is not None and not job.incarnation.closed)
        has_work = job.exit or job.candidates or job.missing or job.counted_calls or self._lifecycle.has_work_for(job)
        return not may_report and not has_work and self._statuses.is_settled(job.id)

    def _rows(self, job: Job) -> Rows:
        spec, stories = self._tables.specs[job.id], self._tables.stories
        assert job.outcome
        roots = pack_digests(counted_roots(job, spec))
        entry = Entry(Label.of(job.id, job.user, spec), job.outcome, roots, job.output is not None)
        return Rows(entry, encode(job), encode(spec), {key: stories[key] for key in page_keys(job) if key in stories})
