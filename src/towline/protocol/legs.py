"""Which jobs get a row in `status` and on the web page.

A chain's legs share one row. A member's side jobs share it too, and it is never better than the worst of them all.
A side job has a row of its own only until it has completed, and each member of an array always has one.
"""

import collections
from collections.abc import Collection, Iterable, Sequence

from msgspec.structs import replace

from towline.protocol.base import JobId
from towline.protocol.chains import Chains, place_of, was_spare
from towline.protocol.jobs import ENDED, JobStatus
from towline.protocol.progress import LastOutput, LostTo, TimeSpent


class Legs:
    """Takes jobs as `Chains` does. Those that the user has `named` get a row, unless they are later legs."""

    def __init__(self, jobs: Iterable[JobStatus] = (), named: Collection[JobId] = ()) -> None:
        self._chains = chains = Chains(jobs)
        self._lines: dict[JobId, list[JobStatus]] = {}  # the legs of each job that has any, or is one
        self._present: dict[JobId, JobStatus] = {}  # by a line's first job
        self._stands_for: dict[JobId, JobStatus] = {}  # the members whose rows show a side job, by that
        self._rows = set[JobId]()
        self.firsts = list[JobStatus]()  # of the lines that have a row, in order
        replaced = set[JobId]()
        for job in chains.jobs.values():
            submitter = chains.submitter_of(job)
            if submitter and (submitter.id in replaced or not chains.counts(job)):
                replaced.add(job.id)
            if job.id not in self._lines:
                line, later = (chains.legs_from(job), chains.after(job)) if job.has_submitted else ([job], [])
                self._lines.update((leg.id, line) for leg in line if len(line) > 1)
                self._present[job.id] = present = _worst(line, later if job.member is not None else [])
                is_notable = present.state != "completed" and job.id not in replaced and not was_spare(job)
                is_wanted = job.id in named or not submitter or place_of(job).is_in_array or is_notable
                if is_wanted or any(leg.state not in ENDED for leg in line):
                    self._add_row(line, later if job.member is not None else line)

    def _add_row(self, line: Sequence[JobStatus], later: Sequence[JobStatus]) -> None:
        first = line[0]
        if first.is_removed and all(job.is_removed for job in later):
            return
        self.firsts.append(first)
        self._rows.add((present := self._present[first.id]).id)
        if present.member is None:
            self._stands_for.setdefault(present.id, first)
        is_in_array = present.id != first.id and place_of(present).is_in_array
        if is_in_array or (present.state in ENDED and any(leg.state not in ENDED for leg in line)):
            self._rows.add(_reached(line).id)

    def _line_of(self, job: JobStatus) -> list[JobStatus]:
        return self._lines.get(job.id, [job])

    def first_of(self, job: JobStatus) -> JobStatus:
        """Of its legs, or of the member whose row it has."""
        return self._stands_for.get(job.id) or self._line_of(job)[0]

    def number_of(self, job: JobStatus) -> int:
        """From 1, or 0 if the job is no leg."""
        first = place_of((line := self._line_of(job))[0])
        if first.likeness and not self._chains.submitter_of(line[0]):  # the legs before it are not at hand
            return place_of(job).number
        return place_of(job).number - first.number + 1 if len(line) > 1 else 0

    def has_row(self, job: JobStatus) -> bool:
        return job.id in self._rows

    def rows_of(self, first: JobStatus) -> list[JobStatus]:
        """A leg that runs on after a failure is shown beside that."""
        jobs = {job.id: job for job in (self.present(first), _reached(self._line_of(first))) if self.has_row(job)}
        return list(map(self.summed, jobs.values()))

    def present(self, first: JobStatus) -> JobStatus:
        """The job that stands for a line of legs."""
        return self.summed(self._present.get(first.id, first))

    def reached(self, first: JobStatus) -> JobStatus:
        """The leg that it has got to."""
        return self.summed(_reached(self._line_of(first)))

    def summed(self, job: JobStatus) -> JobStatus:
        """A leg, with the time and the output of those before it."""
        line = self._line_of(job)
        so_far = line[: [leg.id for leg in line].index(job.id) + 1]
        if len(so_far) == 1 or not job.spent:
            return job
        return replace(job, spent=_spent_by(so_far), last_output=_last_output_of(so_far))

    def is_at_side_job(self, first: JobStatus) -> bool:
        return self._line_of(self._present.get(first.id, first))[0].id != first.id

    def goes_on(self, first: JobStatus) -> bool:
        return any(job.state not in ENDED for job in (first, *self._chains.after(first)))

    def may_have_legs(self, first: JobStatus) -> bool:
        return any(not place_of(job).is_in_array for job in self._chains.after(first))


def _worst(line: Sequence[JobStatus], later: Sequence[JobStatus]) -> JobStatus:
    """The first job that has failed, or else been cancelled, or else has yet to end. Legs come before side jobs."""
    jobs = [*line, *later]
    for states in ({"failed"}, {"cancelled"}, {job.state for job in jobs} - ENDED):
        if found := next((job for job in jobs if job.state in states), None):
            return found
    return next((job for job in (*reversed(line), *reversed(later)) if not job.is_removed), line[-1])


def _reached(line: Sequence[JobStatus]) -> JobStatus:
    return next((leg for leg in line if leg.state not in ENDED), line[-1])


def _last_output_of(legs: Sequence[JobStatus]) -> LastOutput | None:
    silent_s, last = 0.0, legs[-1]
    for leg in reversed(legs):
        if output := leg.last_output:
            age_s = last.submitted_at + last.spent.age_s - output.at if last.spent and leg is not last else output.age_s
            return replace(output, age_s=age_s, silent_s=output.silent_s + silent_s)
        silent_s += leg.spent.work_s if leg.spent else 0.0
    return None


def _spent_by(legs: Sequence[JobStatus]) -> TimeSpent:
    """A leg that is queued early waits for the one before, and that time is in the other's account already."""
    work_s, lost_s, until_at = 0.0, collections.defaultdict[LostTo, float](float), 0.0
    for leg, spent in ((leg, leg.spent) for leg in legs if leg.spent):
        work_s, shared_s = work_s + spent.work_s, max(0.0, until_at - leg.submitted_at)
        for cause in sorted(spent.lost_s, key=lambda cause: cause != "needs"):
            twice_s = min(shared_s, spent.lost_s[cause]) if cause in ("needs", "held") else 0.0
            lost_s[cause] += spent.lost_s[cause] - twice_s
            shared_s -= twice_s
        until_at = max(until_at, leg.submitted_at + spent.age_s)
    return TimeSpent(work_s + sum(lost_s.values()), work_s, dict(lost_s), spent.now, spent.now_for_s)
