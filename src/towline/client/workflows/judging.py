"""Judges a job of the stand-ins against the user's changes, and those of all others in the ledger."""

import contextlib
import functools
import math
import os
from collections.abc import Callable, Sequence

from towline.client.client import Client
from towline.client.stale.listings import shape_of
from towline.client.stale.rivals import Rivals
from towline.client.workflows.identity import Presence
from towline.client.workflows.ledger import Entry, Ledger
from towline.client.workflows.tools import own_folders
from towline.protocol.base import JobId, Refusal
from towline.protocol.jobs import ENDED, JobStatus
from towline.protocol.steps import numbers_in

Statuses = Callable[[Sequence[Entry]], dict[JobId, JobStatus]]


def _loop_of(entry: Entry) -> tuple[str, str]:
    return entry.directory, shape_of(os.path.basename(entry.row["Command"]))


class Judge:
    """For the jobs that one poll has found ended."""

    def __init__(self, client: Client, ledger: Ledger, statuses: Statuses) -> None:
        self._client, self._ledger, self._statuses = client, ledger, statuses
        self._has_others = False

    def finding(self, entry: Entry, job: JobStatus) -> tuple[str, list[str]]:
        """Why the job does not pass, if so, and notes on what is in doubt.

        Call it before its files come back, which hides what the user has done.
        """
        with Rivals.open(self._ledger.rivals) as rivals:
            try:
                self._record(rivals, entry, job)
            except Refusal as refusal:
                if refusal.code != "lost":  # bringing it back will say so
                    raise
            if not self._has_others:
                self._record_others(rivals)
            finding = self._client.judge(rivals, job.id)
        return finding and f"it {finding}", list(rivals.doubts.values())

    def _record_others(self, rivals: Rivals) -> None:
        """Also those that nobody has asked about, so that a stale reader fails itself wherever it can."""
        unended = list(self._ledger.entries())
        ended = {id: self._ledger.get(id) for id in set(rivals.not_back()).difference(each.id for each in unended)}
        times_at = {id: entry.ended_at or math.inf if entry else 0.0 for id, entry in ended.items()}
        rivals.note_back(times_at, min((entry.copied_at for entry in unended), default=0.0))
        jobs = self._statuses(unended)
        for entry in unended:
            if (job := jobs.get(entry.id)) and job.state in ENDED and job.snapshot:
                with contextlib.suppress(OSError, Refusal):  # it is recorded at its own end, then
                    if entry.look_for_directory() is not Presence.GONE:
                        self._record(rivals, entry, job)
        self._has_others = True

    @functools.cached_property
    def _last_submissions(self) -> dict[tuple[str, str], float]:
        oldest_at = min((entry.submitted_at for entry in self._ledger.entries()), default=math.inf)
        entries = sorted(self._ledger.entries(oldest_at), key=lambda entry: entry.copied_at)
        return {_loop_of(entry): entry.copied_at for entry in entries}

    def _follows(self, id: JobId) -> list[JobId]:
        return entry.follows if (entry := self._ledger.get(id)) else []

    def _record(self, rivals: Rivals, entry: Entry, job: JobStatus) -> None:
        if not rivals.has(job.id, job.submitted_at, job.ended_at):
            exempt = [entry.row[name] for name in ("Command", "StdOut", "StdErr")]
            exempt += own_folders(is_cylc=bool(entry.status_file)) if entry.is_of_tool else ()
            rivals.repeated_at[job.id] = self._last_submissions.get(_loop_of(entry), 0.0)
            self._client.record_uses(rivals, job, entry.copied_at, exempt)
            rivals.note_order(job.id, entry.follows, is_of_tool=entry.is_of_tool)
        if not entry.copied_at:  # an earlier release has submitted it, or its chain
            rivals.note_ancestors(job.id, self._follows)
        if entry.fetched:
            rivals.note_fetched(job.id, numbers_in(entry.fetched))
