"""Looks for links, stores and slots that stand idle while a job waits for them. No estimate excuses that.

It goes by the truth of the model alone, and asks the policy for no reasons.
"""

import math
from collections import Counter
from collections.abc import Iterator

from towline.sim.model.members import Job
from towline.sim.model.queues import Queues
from towline.sim.model.quotas import Quotas
from towline.sim.model.world import World

Wait = tuple[str, Job]  # what for
LOOKS = {"link": 4, "store": 4, "slots": 10}  # slots at its own site are worth a short wait: they spare a link
PASSES_PER_STAY = 4  # over storage: the write, both ends of the copy, and the restore


class Watch:
    """A wait counts once it has been seen at some looks in a row, so the delay of a message never does."""

    def __init__(self, world: World, jobs: dict[str, Job], queues: Queues, quotas: Quotas) -> None:
        self._world, self._jobs, self._queues, self._quotas = world, jobs, queues, quotas
        self._interval_s = world.timing.patience_s / 3
        self._looks: dict[Wait, int] = {}
        self.needless_waits_s: dict[str, float] = {"link": 0.0, "store": 0.0, "slots": 0.0}  # summed over the jobs
        self.first = ""
        self._look()

    def _look(self) -> None:
        world = self._world
        waits = set() if world.faults else set(self._waits())
        self._looks = {wait: self._looks.get(wait, 0) + 1 for wait in waits}
        for (what, job), looks in self._looks.items():
            if looks >= LOOKS[what]:
                self.needless_waits_s[what] += self._interval_s
                self.first = self.first or f"{job.id} waited for idle {what} at {world.clock.now_s:.0f} s"
        world.clock.after(self._interval_s, self._look)

    def _waits(self) -> Iterator[Wait]:
        world = self._world
        busy = {pipe for flow in world.flows.active for pipe in flow.pipes}
        live = [job for job in self._jobs.values() if not job.exited]
        for cut in (cut for job in live for cut in job.copying):
            if all(flow.is_done for flow in cut.flows):
                # It is being committed. Every look would fall into that moment if a copy took just as long as a look.
                busy.update(world.outbound[site] for site in cut.parts)
            if any(target not in cut.copy_to[:2] for target, _ in cut.flows.values()):
                # A fault has sent this copy another way, and the policy is not told of that until it counts.
                busy.update(world.inbound[site] for site in cut.copy_to[:2] if site not in cut.parts)
        pilots = (pilot for at_site in self._queues.live.values() for pilot in at_site)
        warned = {run for pilot in pilots if pilot.span and pilot.span.warned_s is not None for run in pilot.on_change}
        for job in live:
            if run := job.run:
                if run.over or run not in warned or not job.next_shares:  # with nowhere to go, it may as well run on
                    continue
                next_s = min([math.inf, *job.boundaries_s[run.leg : run.leg + 1]]) - run.progress_s + run.progress_at_s
                needs_image = next_s > min(pilot.ends_s for pilot in run.pilots)  # else a boundary comes in time
                if needs_image and not run.cutting and busy.isdisjoint(world.storage[site] for site in run.sites):
                    yield "store", job
            elif job.held and not job.copying:
                targets = (job.next_sites or world.sites.keys()) - job.held.parts.keys() or world.sites.keys()
                pairs = [(one, other) for one in job.held.parts for other in targets if one != other]
                if any(
                    busy.isdisjoint(world.route(*pair)) and self._quotas.has_room(job, job.held, pair[1])
                    for pair in pairs
                ):
                    yield "link", job
        yield from self._waits_for_slots(live)

    def _waits_for_slots(self, live: list[Job]) -> Iterator[Wait]:
        """A job may be kept out of slots that are being gathered for a wider one."""
        stopped = [job for job in live if job.run is None or job.run.over]
        widest = max((job.member.ranks for job in stopped), default=0)
        ready = [job for job in stopped if job.member.ranks == widest and not (job.run or job.held or job.copying)]
        free_slots = self._free_slots(live) if ready else Counter[str]()
        making_way = sum(bool(job.run and job.run.parked) for job in live)
        for job in ready[making_way:]:
            fitting = [site for site, slots in free_slots.items() if slots >= widest and self._can_keep_up(job, site)]
            if fitting:
                free_slots[fitting[0]] -= widest
                yield "slots", job

    def _free_slots(self, live: list[Job]) -> Counter[str]:
        """On pilots that have no notice and most of their life ahead of them."""
        now_s, slots = self._world.clock.now_s, Counter[str]()
        for site in self._world.sites:
            for pilot in self._queues.running(site):
                if pilot.joined and pilot.span and pilot.ends_s - now_s >= 0.7 * (pilot.wall_s or math.inf):
                    slots[site] += sum(pilot.free_slots) if pilot.span.warned_s is None else 0
        for job in live:
            for site in job.next_sites:
                slots[site] -= job.member.ranks
        return slots

    def _can_keep_up(self, job: Job, name: str) -> bool:
        """Whether the site's storage and uplink could serve the restarts, if such jobs had all its slots."""
        world, site = self._world, self._world.sites[name]
        pilots = math.ceil(job.member.ranks / site.slots_per_node / site.max_nodes_per_pilot)
        stops_per_s = pilots * site.preemption.per_pilot_hour / 3600 + 1 / (site.wall_limit_s or math.inf)
        bytes_s = stops_per_s * site.node_limit * site.slots_per_node * job.member.state_bytes_per_rank
        return PASSES_PER_STAY * bytes_s < world.store_hosts[name].bytes_s and bytes_s < world.outbound[name].bytes_s
