"""Which leg of each chain `towline fetch` writes, and where."""

from collections.abc import Iterator, Sequence
from pathlib import Path

from towline.cli.common import as_ranges, note
from towline.client import Client
from towline.client.chains import Chains
from towline.client.places import places_in
from towline.protocol.base import JobId
from towline.protocol.jobs import ENDED, JobStatus


class FetchedLegs:
    """A chain's folder is that of the job that was named. If two of one chain are named, each gets its own files."""

    def __init__(self, client: Client, ids: Sequence[JobId], directory: Path, *, follows_chains: bool) -> None:
        self._client, self._follows_chains = client, follows_chains
        self._named = {job.id: job for job in client.jobs(ids)}
        self._look()
        whole = {id: self._chains.legs_before(job) + self._legs[id] for id, job in self._named.items()}
        self._folders = places_in(directory, list(self._named.values()), whole)

    def _look(self) -> None:
        self._chains = Chains(self._client, list(self._named.values()) if self._follows_chains else [])
        self._legs = dict[JobId, list[JobStatus]]()
        for id, job in self._named.items():
            legs = self._chains.legs_from(job)
            self._legs[id] = legs if self._named.keys().isdisjoint(leg.id for leg in legs[1:]) else [job]

    def _present(self, id: JobId) -> JobStatus:
        return next((leg for leg in reversed(self._legs[id]) if leg.snapshot), self._named[id])

    @property
    def places(self) -> dict[JobId, Path]:
        return {self._present(id).id: folder for id, folder in self._folders.items()}

    @property
    def so_far(self) -> list[JobStatus]:
        """The jobs whose work the folders get."""
        return [leg for id, legs in self._legs.items() for leg in legs[: legs.index(self._present(id)) + 1]]

    def in_turn(self) -> Iterator[dict[JobId, Path]]:
        """The caller follows each set of jobs to its end. A leg is due once it has files."""
        followed = set[JobId]()
        while True:
            if due := {id: folder for id, folder in self.places.items() if id not in followed}:
                yield due
                followed.update(due)
            elif coming := [leg.id for legs in self._legs.values() for leg in legs[1:] if leg.state not in ENDED]:
                changes = self._client.watch(coming)
                next(jobs for jobs in changes if any(job.snapshot or job.state in ENDED for job in jobs))
            else:
                return
            self._named |= {job.id: job for job in self._client.jobs(list(self._named), missing_ok=True)}
            self._look()

    def note_what_is_left(self) -> None:
        going_on, lacked = list[JobId](), list[JobId]()
        for id, job in self._named.items():
            if later := self._chains.after(job):
                present = self._present(id)
                had = {
                    present.id,
                    *self._named,
                    *self._client.jobs_had_by(present),
                    *(leg.id for leg in self._legs[id]),
                }
                going_on += (each.id for each in later if each.state not in ENDED and each.id != present.id)
                lacked += (each.id for each in later if each.state == "completed" and each.id not in had)
        if going_on:
            note(f"the chain goes on with {_jobs(going_on)}. Fetch again after `towline wait`")
        if lacked:
            note(f"the chain has also submitted {_jobs(lacked)}, whose changes this leg lacks. Fetch those apart")


def _jobs(ids: Sequence[JobId]) -> str:
    return f"job{'s' * (len(set(ids)) > 1)} {as_ranges(set(ids))}"
