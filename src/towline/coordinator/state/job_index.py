"""Sorts the jobs that are not archived into kinds, so that no regular work has to look at each job of a long queue."""

from collections import Counter

from towline.coordinator.state.job_states import Ended, Queued
from towline.coordinator.state.records import Job
from towline.protocol.base import Digest, JobId
from towline.protocol.jobs import JobSpec


def _is_fresh(job: Job) -> bool:
    """It waits, has never been placed, and has no data but its inputs."""
    return isinstance(job.state, Queued) and not (job.incarnation or job.kept or job.missing or job.events)


class JobIndex:
    def __init__(self) -> None:
        self.fresh: dict[JobId, JobSpec] = {}
        self.fresh_inputs = Counter[Digest]()
        self.begun: dict[JobId, Job] = {}  # neither fresh nor ended
        self.ended: dict[JobId, Job] = {}  # the last to have ended, or to have left the archive, comes last

    def note(self, name: JobId, job: Job | None, spec: JobSpec | None) -> None:
        """Call it whenever either row has changed."""
        for root in self.fresh.pop(name).roots if name in self.fresh else ():
            self.fresh_inputs[root] -= 1
            if not self.fresh_inputs[root]:
                del self.fresh_inputs[root]
        is_fresh = job is not None and _is_fresh(job)
        for jobs, has_ended in ((self.begun, False), (self.ended, True)):
            if job and spec and not is_fresh and has_ended == (job.outcome is not None):
                jobs[name] = job
            else:
                jobs.pop(name, None)
        if spec and is_fresh:
            self.fresh[name] = spec
            for root in spec.roots:
                self.fresh_inputs[root] += 1

    def not_fresh(self) -> list[Job]:
        return [*self.begun.values(), *self.ended.values()]

    def sort(self) -> None:
        """Makes the order independent of the one in which the records were read."""

        def place(job: Job) -> tuple[float, int, JobId]:
            return job.state.at if isinstance(job.state, Ended) else 0.0, len(job.id), job.id

        self.begun = {job.id: job for job in sorted(self.begun.values(), key=place)}
        self.ended = {job.id: job for job in sorted(self.ended.values(), key=place)}
