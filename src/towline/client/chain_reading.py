"""Gets the jobs of some chains from the coordinator, with those that have been removed."""

from collections.abc import Iterable, Sequence

from towline.client.names import all_jobs
from towline.client.session import Session
from towline.host.tasks import batches
from towline.protocol.api import MAX_JOBS_PER_REQUEST, GetJobs, GetRemoved, Removed
from towline.protocol.base import JobId
from towline.protocol.chains import Chains, place_of
from towline.protocol.jobs import ENDED, JobStatus


class ChainReader:
    """Reads all that the named jobs have submitted. `with_earlier`: also the jobs before them, and other tries."""

    def __init__(self, session: Session, named: Sequence[JobStatus], *, with_earlier: bool = False) -> None:
        self._session, self._with_earlier = session, with_earlier
        self._named, self._jobs = named, {job.id: job for job in named}
        self._listed_to: int | None = None

    async def read(self) -> Chains:
        """The next call reads only what may have changed.

        A job's end is shown only once all that it has submitted exists, so new jobs are listed after the known ones
        have been read. Removed ones come last, so that none is missed.
        """
        unended = [job.id for job in self._jobs.values() if job.state not in ENDED]
        now = await self._find(unended)
        self._jobs = {id: job for id, job in self._jobs.items() if job.state in ENDED} | {job.id: job for job in now}
        named = [self._jobs.get(job.id, job) for job in self._named]
        firsts = {place_of(job).first for job in named if job.id not in self._jobs or self._has_chain(job)}
        if firsts and self._with_earlier:
            firsts.update([old for job in await self._find(firsts) for old in job.rerun_of])
        if firsts:
            if self._listed_to is None:
                starts = {place_of(job).first if self._with_earlier else job.id for job in named}
                self._listed_to = min(map(int, starts | (firsts if self._with_earlier else set()))) - 1
            listed = await all_jobs(self._session, self._listed_to)
            self._listed_to = int(listed[-1].id) if listed else self._listed_to
            self._jobs.update((job.id, job) for job in listed if job.call or job.id in firsts)
        self._jobs.update((job.id, job) for job in await removed_from(self._session, firsts))
        return Chains(self._jobs.values())

    def _has_chain(self, job: JobStatus) -> bool:
        return job.has_submitted or job.is_removed or (self._with_earlier and bool(job.call or job.rerun_of))

    async def _find(self, ids: Iterable[JobId]) -> list[JobStatus]:
        requests = [GetJobs(ids=list(some), missing_ok=True) for some in batches(sorted(ids), MAX_JOBS_PER_REQUEST)]
        return [job for request in requests for job in await self._session.leader.call(request, list[JobStatus])]


async def removed_from(session: Session, firsts: Iterable[JobId]) -> list[JobStatus]:
    """The removed jobs of the chains that those have begun."""
    ends = dict[JobId, Removed]()
    for some in batches(sorted(firsts), MAX_JOBS_PER_REQUEST):
        request = GetRemoved(firsts=list(some))
        while page := await session.leader.call(request, dict[JobId, Removed]):
            ends |= page
            request.after = max(map(int, page))
    return [end.status(id) for id, end in ends.items()]
