"""Decides when jobs run behind a fence: once the deployment has a second person, unless its users trust each other.

Whoever made the deployment is an admin, so anyone who is no admin is a second person. Only admins' jobs therefore ever
run unfenced. Those that still do are held and released, which restores them behind a fence. Nobody's data is taken in
until the last has stopped.
"""

from towline.coordinator.state.context import Context
from towline.coordinator.state.lifecycle import Lifecycle
from towline.coordinator.state.machine.bookkeeping import FENCING_HOLDER
from towline.protocol.api import MOVING_BEHIND_FENCES
from towline.protocol.base import Refusal
from towline.protocol.identity import Identity
from towline.scheduler.events import FencesNeeded

_MOST_HOMES = 1000


class Fencing:
    def __init__(self, context: Context, lifecycle: Lifecycle) -> None:
        self._context, self._lifecycle, self._meta = context, lifecycle, context.tables.meta
        if not self._meta.first_person:  # an earlier release kept no note of it
            for person in {job.user for job in context.tables.jobs.values()}:
                self._note(person)
        if context.deployment.users_trust_each_other:
            self._meta.fenced_from_job = 0
        elif self._meta.fenced_from_job:
            context.tell(FencesNeeded())
        self._begin_if_shared()

    def admit(self, who: Identity) -> None:
        """For a person who is about to store data or to start a job. Raises Refusal while unfenced jobs still run."""
        meta = self._meta
        self._note(who.name)
        meta.is_shared |= who.role != "admin"
        self._begin_if_shared()
        unfenced = (self._context.tables.jobs[name] for name in meta.unfenced_epochs if self._runs_unfenced(name))
        if count := sum(job.user != who.name for job in unfenced):
            raise Refusal(
                f"{count} of the other users' jobs began while the deployment fenced no job, and so they could read"
                " your data. They are being saved, to go on behind a fence. Try again shortly. If it lasts, an admin"
                " can ask `towline why`, or cancel them",
                MOVING_BEHIND_FENCES,
            )

    def note_homes(self, *paths: str) -> None:
        """A home is never forgotten, since its data stays when its daemons have gone."""
        new = sorted(set(paths).difference(self._meta.homes, [""]))
        self._meta.homes = (self._meta.homes + new)[:_MOST_HOMES]

    def _note(self, person: str) -> None:
        self._meta.first_person = self._meta.first_person or person
        self._meta.is_shared |= person != self._meta.first_person

    def _begin_if_shared(self) -> None:
        context, meta = self._context, self._meta
        if meta.is_shared and not meta.fenced_from_job and not context.deployment.users_trust_each_other:
            meta.fenced_from_job = meta.next_job
            meta.unfenced_epochs = {job.id: job.epoch for job in context.tables.index.not_fresh() if job.holds_slots}
            context.tell(FencesNeeded())
            self.tick()

    def _runs_unfenced(self, name: str) -> bool:
        job = self._context.tables.jobs.get(name)
        is_unfenced = job and job.holds_slots and job.epoch == self._meta.unfenced_epochs[name]
        return bool(is_unfenced and self._meta.fenced_from_job)

    def tick(self) -> None:
        jobs, controls = self._context.tables.jobs, self._lifecycle.controls
        for name in list(self._meta.unfenced_epochs):
            if self._runs_unfenced(name):
                controls.hold(jobs[name], FENCING_HOLDER)
            elif name in jobs and jobs[name].held_by == FENCING_HOLDER and not jobs[name].outcome:
                if not jobs[name].wanted_cut:
                    controls.release(jobs[name], "Towline")
            else:
                del self._meta.unfenced_epochs[name]
