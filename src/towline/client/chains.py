"""Finds the jobs that other jobs have submitted with `sbatch` or `qsub`, as the coordinator has them now."""

from collections import defaultdict
from collections.abc import Collection, Sequence
from typing import NamedTuple

from towline.client.client import Client
from towline.host.clock import now_s
from towline.host.tasks import batches
from towline.protocol.api import MAX_JOBS_PER_REQUEST
from towline.protocol.base import JobId
from towline.protocol.jobs import ENDED, JobStatus
from towline.protocol.legs import newest_tries, next_leg, was_spare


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


def wait_for_chains(client: Client, ids: Sequence[JobId], timeout_s: float | None) -> list[JobStatus]:
    """As `Client.wait`, and also for all that these submit, directly or not. Those are returned too, if they count."""
    began_s, named = now_s(), client.wait(ids, timeout_s)
    ended, later = named, list[JobStatus]()
    while callers := [job.id for job in ended if job.has_submitted or not job.ranks]:  # or it has been removed
        known, ended = {job.id for job in (*named, *later)}, []
        for due in batches(
            [job.id for job, _ in descendants(client, callers) if job.id not in known], MAX_JOBS_PER_REQUEST
        ):
            ended += client.wait(due, timeout_s and max(0.0, began_s + timeout_s - now_s()))
        later += ended
    return named + [job for job in newest_tries(later) if not was_spare(job)]


class Chains:
    """What some jobs have submitted so far, directly or not."""

    def __init__(self, client: Client, jobs: Sequence[JobStatus]) -> None:
        self._client, self._submitted = client, defaultdict[JobId, list[JobStatus]](list)
        if callers := [job.id for job in jobs if job.has_submitted]:
            for job in client.jobs(after=min(callers, key=int)):
                if job.submitter and not was_spare(job):
                    self._submitted[job.submitter].append(job)

    def after(self, job: JobStatus) -> list[JobStatus]:
        found = list(self._submitted[job.id])
        for each in found:  # which grow meanwhile
            found += self._submitted[each.id]
        return found

    def legs_from(self, job: JobStatus) -> list[JobStatus]:
        """The job and its later legs, each of which starts from the final directory of the one before."""
        legs = [job]
        while leg := next_leg(legs[-1], self._with_files(self._submitted[legs[-1].id])):
            legs.append(leg)
        return legs

    @staticmethod
    def _with_files(jobs: Sequence[JobStatus]) -> list[JobStatus]:
        """Those that have some, or may yet."""
        return [job for job in newest_tries(jobs) if job.snapshot or job.state not in ENDED]

    def legs_before(self, job: JobStatus) -> list[JobStatus]:
        had = self._client.jobs_had_by(job)[-MAX_JOBS_PER_REQUEST:] if job.submitter else []
        by_id, legs = {each.id: each for each in (self._client.jobs(had, missing_ok=True) if had else ())}, [job]
        while leg := by_id.get(legs[-1].submitter):
            legs.append(leg)
        return legs[:0:-1]


def cancel_chains(client: Client, ids: Collection[JobId]) -> None:
    """A job may end, and so submit another, while it is being cancelled. So this goes on until none is left."""
    cancelled, due = set[JobId](), list(ids)
    while due:
        client.cancel(due, by_id=True)
        cancelled.update(due)
        due = [each.job.id for each in descendants(client, cancelled)]
