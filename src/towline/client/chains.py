"""Waits for whole chains, and cancels them. `protocol/chains.py` says what belongs to one."""

from collections.abc import Collection, Sequence
from typing import NamedTuple

from towline.client.client import Client
from towline.host.clock import now_s
from towline.host.tasks import batches
from towline.protocol.api import MAX_JOBS_PER_REQUEST
from towline.protocol.base import JobId, Refusal
from towline.protocol.chains import Chains
from towline.protocol.job_names import as_ranges
from towline.protocol.jobs import ENDED, JobStatus


class Descendant(NamedTuple):
    job: JobStatus
    origin: JobId  # the named job that it comes from


def descendants(client: Client, ids: Collection[JobId]) -> list[Descendant]:
    """The other jobs that these have submitted, directly or not, in all tries. Each comes after all that it follows."""
    named = next(client.watch(list(ids)))
    chains, found = next(client.chains(named)), dict[JobId, Descendant]()
    for job in named:
        later = chains.after(job, with_all_tries=True)
        found |= {each.id: Descendant(each, job.id) for each in later if not each.is_removed}
    return [found[id] for id in sorted(found.keys() - {job.id for job in named}, key=int)]


def rest_of(chains: Chains, named: Sequence[JobStatus]) -> list[JobStatus]:
    """The other jobs of their chains."""
    found = {each.id: each for job in named for each in chains.after(job)}
    return [found[id] for id in sorted(found.keys() - {job.id for job in named}, key=int)]


def unended_after(client: Client, jobs: Sequence[JobStatus]) -> list[JobId]:
    """The jobs with which the chains go on of those that have completed or failed. A cancel ends a job's chain."""
    over = [job for job in jobs if job.state in ("completed", "failed")]
    named = {job.id for job in jobs}
    return [
        job.id for job in rest_of(next(client.chains(over)), over) if job.state not in ENDED and job.id not in named
    ]


def wait_for_chains(client: Client, ids: Sequence[JobId], timeout_s: float | None) -> list[JobStatus]:
    """As `Client.wait`, and also for the rest of their chains, which is returned too."""
    began_s, named = now_s(), client.wait(ids, timeout_s)
    for chains in client.chains(named):
        refuse_broken(chains, named)
        if not (due := [job.id for job in rest_of(chains, named) if job.state not in ENDED]):
            break
        for some in batches(due, MAX_JOBS_PER_REQUEST):
            client.wait(some, timeout_s and max(0.0, began_s + timeout_s - now_s()))
    return named + rest_of(chains, named)


def refuse_broken(chains: Chains, named: Sequence[JobStatus]) -> None:
    """An earlier release kept no record of a removed leg, so the legs after that one seem to begin a chain."""
    loose = [job for job in chains.jobs.values() if job.call and job.submitter == job.call.place.first]
    loose = [job for job in loose if job.submitter not in chains.jobs]
    for job in (*named, *rest_of(chains, named)) if loose else ():
        alike = [each for each in loose if (each.user, each.input_path) == (job.user, job.input_path)]
        later = [each.id for each in alike if int(each.submitter) > int(job.id)]
        if later and chains.lacks_calls_of(job):
            raise Refusal(
                f"job {job.id} has submitted a job that was removed before the upgrade, so nothing shows whether its"
                f" chain goes on with job {as_ranges(later[:20])}. If so, name that instead, or else add --no-chain",
                "broken_chain",
            )


def cancel_chains(client: Client, ids: Collection[JobId]) -> None:
    """A job may end, and so submit another, while it is being cancelled. So this goes on until none is left."""
    cancelled, due = set[JobId](), list(ids)
    while due:
        client.cancel(due, by_id=True)
        cancelled.update(due)
        due = [each.job.id for each in descendants(client, ids) if each.job.id not in cancelled]
