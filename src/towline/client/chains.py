"""Finds the jobs that other jobs have submitted with `sbatch` or `qsub`, as the coordinator has them now."""

from collections.abc import Collection
from typing import NamedTuple

from towline.client.client import Client
from towline.protocol.base import JobId
from towline.protocol.jobs import JobStatus


class Descendant(NamedTuple):
    job: JobStatus
    submitter: JobId


def descendants(client: Client, ids: Collection[JobId]) -> list[Descendant]:
    """The other jobs that these have submitted, directly or not. Each comes after its submitter and all it follows."""
    known, found = set(ids), []
    for job in sorted(client.jobs(after=min(ids, key=int)) if ids else (), key=lambda job: int(job.id)):
        if job.id not in known and job.submitter in known:
            known.add(job.id)
            found.append(Descendant(job, job.submitter))
    return found


def cancel_chains(client: Client, ids: Collection[JobId]) -> None:
    """A job may end, and so submit another, while it is being cancelled. So this goes on until none is left."""
    cancelled, due = set[JobId](), list(ids)
    while due:
        client.cancel(due, by_id=True)
        cancelled.update(due)
        due = [each.job.id for each in descendants(client, cancelled)]
