"""Which leg of each chain `towline fetch` writes, and where."""

from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from towline.cli.common import jobs_in_words, note
from towline.client import Client
from towline.client.chains import refuse_broken, rest_of
from towline.client.fetching.record import try_named
from towline.client.places import places_in
from towline.protocol.base import JobId, Refusal
from towline.protocol.chains import Chains
from towline.protocol.jobs import ENDED, JobStatus


class Turn(NamedTuple):
    places: dict[JobId, Path]
    unfinished: set[JobId]  # of those, the jobs whose chains may go on


class FetchedLegs:
    """A chain's folder is that of the job that was named. If two of one chain are named, each gets its own files."""

    def __init__(self, client: Client, ids: Sequence[JobId], directory: Path, *, follows_chains: bool) -> None:
        self._client, self._follows_chains = client, follows_chains
        named = next(client.watch(ids)) if follows_chains else client.jobs(ids)
        self._named = {job.id: job for job in named}
        self._readings = client.chains(named, with_earlier=True)
        self._look()
        self._folders = places_in(directory, named, {id: self._kin_of(job) for id, job in self._named.items()})

    def _look(self) -> None:
        self._chains = next(self._readings)
        self._named = {id: self._chains.jobs.get(id, job) for id, job in self._named.items()}
        self._followed = self._chains if self._follows_chains else Chains()
        refuse_broken(self._followed, list(self._named.values()))
        self._legs = dict[JobId, list[JobStatus]]()
        for id, job in self._named.items():
            legs = self._followed.heirs_of(job)
            self._legs[id] = legs if self._named.keys().isdisjoint(leg.id for leg in legs[1:]) else [job]

    def _kin_of(self, job: JobStatus) -> list[JobStatus]:
        """The jobs from which its folder passes to it."""
        legs = self._legs[job.id]
        return [*self._chains.before(job), *legs, *self._chains.earlier_tries(legs[-1])]

    def _present(self, id: JobId) -> JobStatus:
        return next((leg for leg in reversed(self._legs[id]) if leg.snapshot), self._named[id])

    def _unended(self, id: JobId) -> list[JobId]:
        return [job.id for job in self._followed.after(self._named[id]) if job.state not in ENDED]

    @property
    def places(self) -> dict[JobId, Path]:
        for id in (id for id in self._named if self._present(id).is_removed):
            later = ", and no later leg has files yet" * bool(self._unended(id))
            raise Refusal(f"you have no job {id}{later}", "unknown_job")
        return {self._present(id).id: folder for id, folder in self._folders.items()}

    @property
    def discarded(self) -> dict[JobId, list[str]]:
        """As in `Chain`."""
        return {
            present.id: [try_named(job.id, job.submitted_at) for job in self._chains.earlier_tries(legs[-1])]
            for id, legs in self._legs.items()
            if (present := self._present(id)).id != legs[-1].id
        }

    @property
    def so_far(self) -> list[JobStatus]:
        """The jobs whose work the folders get."""
        return [leg for id, legs in self._legs.items() for leg in legs[: legs.index(self._present(id)) + 1]]

    def in_turn(self) -> Iterator[Turn]:
        """The caller follows each set of jobs to its end. A leg is due once it has files, and again as the last."""
        followed = set[tuple[JobId, JobId, bool]]()
        while True:
            turn = Turn({}, set())
            for id, folder in self._folders.items():
                leg = self._present(id)
                may_go_on = self._follows_chains and (leg.state not in ENDED or bool(self._unended(id)))
                may_go_on &= self._named.keys().isdisjoint(job.id for job in self._followed.after(leg))
                if (id, leg.id, may_go_on) not in followed and not leg.is_removed:
                    followed.add((id, leg.id, may_go_on))
                    turn.places[leg.id] = folder
                    turn.unfinished.update([leg.id] * may_go_on)
            if turn.places:
                yield turn
            elif coming := [job for id in self._named for job in self._unended(id)]:
                self._await_news(coming)
            else:
                return
            self._look()

    def _await_news(self, ids: Sequence[JobId]) -> None:
        """Until one of those has ended, or has got its first files."""
        lacking = {id for id in ids if not self._chains.jobs[id].snapshot}
        for jobs in self._client.watch(ids):
            if any(job.state in ENDED or (job.snapshot and job.id in lacking) for job in jobs):
                return

    def note_what_is_left(self) -> None:
        lacked, removed, shown = list[JobId](), list[JobId](), self.places.keys()
        for id, job in self._named.items():
            if later := [each for each in self._followed.after(job) if each.state == "completed"]:
                present, legs = self._present(id), [leg.id for leg in self._legs[id]]
                had = {*self._named, *self._client.jobs_had_by(present), *legs}
                lacked += (each.id for each in later if each.id not in had and not each.is_removed)
                removed += (leg.id for leg in self._legs[id][legs.index(present.id) + 1 :] if leg.is_removed)
        whole = [*self._named.values(), *rest_of(self._followed, list(self._named.values()))]
        others = [job for job in whole if job.id not in shown]
        for state, words in (("failed", "failed"), ("cancelled", "been cancelled")):
            if ids := [job.id for job in others if job.state == state]:
                note(f"{jobs_in_words(ids)} of the chain {'have' if len(ids) > 1 else 'has'} {words}")
        if removed:
            note(f"the chain went on with {jobs_in_words(removed)}, whose files have been removed")
        if going_on := [job.id for job in others if job.state not in ENDED]:
            note(f"the chain goes on with {jobs_in_words(going_on)}. Fetch again after `towline wait`")
        if lacked:
            note(
                f"the chain has also submitted {jobs_in_words(lacked)}, whose changes this leg lacks. Fetch those apart"
            )
