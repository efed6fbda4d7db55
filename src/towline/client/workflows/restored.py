"""Opens the entries of jobs again whose end was lost when the deployment was restored from a backup."""

import time
from collections.abc import Iterable

from msgspec.structs import replace

from towline.client.client import Client
from towline.client.workflows.ledger import Entry, Ledger
from towline.protocol.jobs import ENDED, JobStatus


def has_lost_end(entry: Entry, job: JobStatus) -> bool:
    """The entry must have been read before the status, or the job may just have ended between the two."""
    is_same_end = job.state in ENDED and entry.job_ended_at in (None, job.ended_at)
    return entry.has_ended and entry.made_at == job.submitted_at and not is_same_end


def reopen(client: Client, ledger: Ledger, jobs: Iterable[JobStatus]) -> list[Entry]:
    """Returns the entries, of those of these jobs that run or have run again."""
    doubted = {job.id: entry for job in jobs if (entry := ledger.get(job.id)) and has_lost_end(entry, job)}
    opened = []
    for job in client.jobs(sorted(doubted, key=int), missing_ok=True) if doubted else ():
        with ledger.moving_cursor():  # every `Ledger.add` is under this lock, and nothing else changes an ended entry
            if has_lost_end(entry := doubted[job.id], job) and ledger.get(job.id) == entry:
                opened.append(_as_submitted(entry))
                ledger.add(opened[-1])
    return opened


def _as_submitted(entry: Entry) -> Entry:
    entry = replace(entry, state="PENDING", reason="", exit_status=0, cancel_was_asked=False, returning_since_ns=0)
    return replace(entry, started_at=None, ended_at=None, job_ended_at=None, reopened_ns=time.time_ns())
