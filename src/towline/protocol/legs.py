"""Which of the jobs that a job has submitted are its later legs."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from towline.protocol.base import JobId
from towline.protocol.jobs import ENDED, JobStatus
from towline.protocol.stops import Withdrawn, was_not_needed


def was_spare(job: JobStatus) -> bool:
    """Whether a script has queued it only in case it was needed, and it was not."""
    return isinstance(job.cause, Withdrawn) or (bool(job.alias) and was_not_needed(job.cause))


def newest_tries(jobs: Sequence[JobStatus]) -> list[JobStatus]:
    tries = {id for job in jobs for id in job.rerun_of}
    return [job for job in jobs if job.id not in tries]


def next_leg(job: JobStatus, submitted: Sequence[JobStatus]) -> JobStatus | None:
    """Of several, it is the one that has gone on in turn, or else the namesake."""
    namesakes = [each for each in submitted if (each.name, each.member) == (job.name, job.member)]
    legs = [each for each in submitted if each.has_submitted] or namesakes or submitted
    legs = legs if len(legs) == 1 else [each for each in legs if each in namesakes]
    return legs[0] if len(legs) == 1 else None


class Legs:
    """Each job's later legs, for display: its `next_leg`, or all its namesakes if it has queued several, and so on."""

    def __init__(self, jobs: Iterable[JobStatus] = ()) -> None:
        self._lines: dict[JobId, list[JobStatus]] = {}  # by each of a line's jobs, where there are several
        self._numbers: dict[JobId, int] = {}
        self._present: dict[JobId, JobStatus] = {}  # by a line's first job
        related = sorted((job for job in jobs if job.call or job.has_submitted or job.member is not None), key=_number)
        submitted = defaultdict[JobId, list[JobStatus]](list)
        for job in (job for job in related if job.submitter and not was_spare(job)):
            submitted[job.submitter].append(job)
        for job in (job for job in related if job.id in submitted):
            line = self._lines.get(job.id, [job])
            own = [each for each in newest_tries(submitted[job.id]) if each.member in (None, line[0].member)]
            is_array_call = len(own) < len(newest_tries(submitted[job.id]))
            namesakes = [each for each in own if each.name == job.name and not (is_array_call and each.array_id)]
            for leg in namesakes or filter(None, [None if is_array_call else next_leg(job, own)]):
                self._lines[job.id] = self._lines[leg.id] = line
                line.append(leg)
                self._numbers[line[0].id], self._numbers[leg.id] = 1, len(line)

    def first_of(self, job: JobStatus) -> JobStatus:
        return self._lines.get(job.id, [job])[0]

    def is_later(self, job: JobStatus) -> bool:
        return self.number_of(job) > 1

    def number_of(self, job: JobStatus) -> int:
        """From 1, or 0 if the job is no part of a chain."""
        return self._numbers.get(job.id, 0)

    def present(self, member: JobStatus) -> JobStatus:
        """The leg that its chain has reached, with the work of those before it."""
        if not (line := self._lines.get(member.id)):
            return member
        if (first := line[0]).id not in self._present:
            last = next((leg for leg in reversed(line) if leg.incarnations or leg.state == "failed"), first)
            leg = next((leg for leg in line if leg.state not in ENDED), last)
            work_s = sum(each.spent.work_s for each in line if each.spent)
            self._present[first.id] = replace(leg, spent=leg.spent and replace(leg.spent, work_s=work_s))
        return self._present[first.id]


def _number(job: JobStatus) -> int:
    return int(job.id)
