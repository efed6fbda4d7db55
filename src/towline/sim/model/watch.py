"""Looks for links, stores and slots that stand idle while a job waits for them. No estimate excuses that."""

from collections import Counter
from collections.abc import Iterator

from towline.sim.model.members import Job
from towline.sim.model.queues import Queues
from towline.sim.model.world import World

Wait = tuple[str, Job]  # what for


class Watch:
    """A wait counts once it has been seen at two looks in a row, so the delay of a message never does."""

    def __init__(self, world: World, jobs: dict[str, Job], queues: Queues) -> None:
        self._world, self._jobs, self._queues = world, jobs, queues
        self._interval_s = world.timing.patience_s
        self._seen: set[Wait] = set()
        self.needless_waits_s: dict[str, float] = {"link": 0.0, "store": 0.0, "slots": 0.0}  # summed over the jobs
        self._look()

    def _look(self) -> None:
        world = self._world
        waits = set() if world.faults else set(self._waits())
        for what, _ in waits & self._seen:
            self.needless_waits_s[what] += self._interval_s
        self._seen = waits
        world.clock.after(self._interval_s, self._look)

    def _waits(self) -> Iterator[Wait]:
        world = self._world
        busy = {pipe for flow in world.flows.active for pipe in flow.pipes}
        free_slots: Counter[str] | None = None
        for job in self._jobs.values():
            if not job.known or job.ended_s is not None or job.exited:
                continue
            if run := job.run:
                is_warned = not run.over and any(p.span and p.span.warned_s is not None for p in run.pilots)
                if is_warned and not run.cutting and busy.isdisjoint(world.storage[site] for site in run.sites):
                    yield "store", job
            elif job.held and not job.copying:
                targets = (job.next_sites or world.sites.keys()) - job.held.parts.keys() or world.sites.keys()
                pairs = [(one, other) for one in job.held.parts for other in targets if one != other]
                if any(busy.isdisjoint(world.route(*pair)) for pair in pairs):
                    yield "link", job
            elif not job.copying:
                free_slots = self._free_slots() if free_slots is None else free_slots
                for site in [site for site, slots in free_slots.items() if slots >= job.member.ranks][:1]:
                    free_slots[site] -= job.member.ranks
                    yield "slots", job

    def _free_slots(self) -> Counter[str]:
        """On pilots that have no notice and most of their life ahead of them."""
        now_s, slots = self._world.clock.now_s, Counter[str]()
        for site in self._world.sites:
            for pilot in self._queues.running(site):
                if pilot.joined and pilot.span and pilot.ends_s - now_s >= 0.6 * (pilot.wall_s or float("inf")):
                    slots[site] += sum(pilot.free_slots)
        for job in self._jobs.values():
            for site in job.next_sites:
                slots[site] -= job.member.ranks
        return slots
