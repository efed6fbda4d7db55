"""How jobs that scripts have submitted belong together. `wait`, `fetch`, `status` and the web page all ask this.

- A job's chain is all that it has submitted, directly or not. A job that has been removed stays a link of it.
- A rerun takes the place of its earlier try, and of all that this has submitted. A spare job does not count.
- Of the jobs that one script has submitted, its next legs are those that are most like it: see `ChainPlace`. If none
  is like it, they are those that lead on to such a job, as a spin-up's successor does. All others are side jobs.
"""

import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

from towline.protocol.base import JobId
from towline.protocol.jobs import ENDED, JobStatus
from towline.protocol.queue_job import ChainPlace
from towline.protocol.stops import Withdrawn, was_not_needed


def is_spare_cause(cause: object, *, is_called: bool) -> bool:
    return isinstance(cause, Withdrawn) or (is_called and was_not_needed(cause))


def was_spare(job: JobStatus) -> bool:
    """Whether a script has queued it only in case it was needed, and it was not."""
    return is_spare_cause(job.cause, is_called=job.call is not None)


def place_of(job: JobStatus) -> ChainPlace:
    return job.call.place if job.call else ChainPlace(first=job.id, within=job.id, number=1)


class Chains:
    """Give it the removed jobs too, as `Removed.status` has them. Its lists are in the order of the ids."""

    def __init__(self, jobs: Iterable[JobStatus] = ()) -> None:
        self.jobs = {job.id: job for job in sorted(jobs, key=_id)}
        self._submitted = defaultdict[JobId, list[JobStatus]](list)
        self._submitters: dict[JobId, JobId] = {}
        self._strays = set[JobId]()  # all that is known of them is their chain's first job
        self._members: dict[JobId, int | None] = {}  # a later leg may lack the number of its member
        self._link()
        called = [job for job in self.jobs.values() if job.call]
        self._replaced = {
            old for job in called for old in job.rerun_of if self._submitters.get(old) == self._submitters.get(job.id)
        }
        self._lead_to_legs = set[JobId]()
        for job in reversed(called):
            place = place_of(job)
            if (place.likeness or job.id in self._lead_to_legs) and self.counts(job) and not place.is_in_array:
                self._lead_to_legs.add(self._submitters.get(job.id, ""))

    def _link(self) -> None:
        """A job whose submitter is forgotten comes after the last leg of its member that is known from before that."""
        callers = defaultdict[JobId, list[JobStatus]](list)
        for job in self.jobs.values():
            place, submitter = place_of(job), self.jobs.get(job.submitter)
            if job.call and not submitter:
                before = (each for each in reversed(callers[place.within]) if int(each.id) < int(job.submitter))
                submitter = next((each for each in before if place_of(each).number < place.number - 1), None)
                if not submitter and (submitter := self.jobs.get(place.first)):
                    self._strays.add(job.id)
            self._members[job.id] = self._members[submitter.id] if submitter and job.member is None else job.member
            if submitter:
                self._submitters[job.id] = submitter.id
                self._submitted[submitter.id].append(job)
            if job.has_submitted and (place.likeness or place.is_in_array or not job.call):
                callers[job.id if place.is_in_array else place.within].append(job)

    def counts(self, job: JobStatus) -> bool:
        """Whether it is part of its submitter's chain."""
        return job.id not in self._replaced and not was_spare(job)

    def submitter_of(self, job: JobStatus) -> JobStatus | None:
        return self.jobs.get(self._submitters.get(job.id, ""))

    def before(self, job: JobStatus) -> Iterator[JobStatus]:
        """Its submitter, and so on."""
        while submitter := self.submitter_of(job):
            yield (job := submitter)

    def after(self, job: JobStatus, *, with_all_tries: bool = False) -> list[JobStatus]:
        """The rest of its chain. `with_all_tries` also gives the jobs that do not count."""
        found = [job]
        for each in found:  # which grow meanwhile
            found += self._submitted.get(each.id, ()) if with_all_tries else self._made_by(each)
        return sorted(found[1:], key=_id)

    def lacks_calls_of(self, job: JobStatus) -> bool:
        """Whether its script may have submitted a job of which nothing is known any more."""
        return len({each.submission for each in self._submitted.get(job.id, ())}) < job.calls

    def _made_by(self, job: JobStatus) -> list[JobStatus]:
        return list(filter(self.counts, self._submitted.get(job.id, ())))

    def legs_from(self, first: JobStatus) -> list[JobStatus]:
        """The job and its later legs, in the order in which they run."""
        legs, member = [first], self._members.get(first.id, first.member)
        for leg in legs:  # which grow meanwhile
            own = [each for each in self._made_by(leg) if each.member in (None, member) and each.id not in self._strays]
            own = [each for each in own if not place_of(each).is_in_array]
            if likeness := max((place_of(each).likeness for each in own), default=0):
                legs += (each for each in own if place_of(each).likeness == likeness)
            else:
                legs += (each for each in own if each.id in self._lead_to_legs)
        return sorted(legs, key=lambda leg: (place_of(leg).number, _id(leg)))

    def heirs_of(self, job: JobStatus) -> list[JobStatus]:
        """The job, and those that have its directory one after another: its legs, and what the last one leaves it to.

        They end where the chain forks, since no one job then has the files of all.
        """
        heirs = list[JobStatus]()
        start: JobStatus | None = job
        while start:
            legs, ids = self.legs_from(start), {start.id}
            heirs.append(start)
            for _, peers in itertools.groupby(legs[1:], lambda leg: place_of(leg).number):
                if able := [each for each in peers if self._submitters[each.id] in ids and _may_have_files(each)]:
                    if (leg := _one_of(able)) is None:
                        return heirs
                    heirs.append(leg)
                    ids.add(leg.id)
            last = heirs[-1]
            made = list(filter(_may_have_files, self._made_by(last)))
            namesakes = [each for each in made if (each.name, each.member) == (last.name, last.member)]
            start = _one_of(namesakes or made) if len(self.legs_from(last)) == 1 else None
        return heirs

    def earlier_tries(self, job: JobStatus) -> list[JobStatus]:
        """The jobs whose results its own replace, though it has not had their changes.

        These are the earlier tries of it, of the jobs that it comes from and of their side jobs, and all that those
        tries have submitted. Members of an array do not replace each other's results.
        """
        line = [job, *self.before(job)]
        sides = (each for leg in line[1:] for each in self._made_by(leg) if not place_of(each).is_in_array)
        ids = {old for each in (*line, *sides) for old in each.rerun_of}
        tries = list(filter(None, map(self.jobs.get, ids)))
        found = {each.id: each for old in tries for each in (old, *self.after(old, with_all_tries=True))}
        return sorted((found[id] for id in found.keys() - {each.id for each in line}), key=_id)


def _may_have_files(job: JobStatus) -> bool:
    """Or else it has ended before it could start."""
    return bool(job.snapshot or job.has_submitted) or job.state not in ENDED or job.state == "completed"


def _one_of(jobs: Sequence[JobStatus]) -> JobStatus | None:
    """Of several, it is the one that has gone on. That cannot be told before all have ended."""
    if len(jobs) > 1 and all(job.state in ENDED for job in jobs):
        jobs = [job for job in jobs if job.has_submitted]
    return jobs[0] if len(jobs) == 1 else None


def _id(job: JobStatus) -> int:
    return int(job.id)
