"""The room that cuts take at each site. A store that is short of it drops older checkpoints, and then refuses."""

import math

from towline.scheduler.events import StorageChanged
from towline.sim.model.members import Cut, Job
from towline.sim.model.world import World

RECOUNT_S = 15.0  # room comes free only with the store's next collection
AMPLE = 0.8  # a store that is less full than this is heard from less often, to save the simulator's time


class Quotas:
    def __init__(self, world: World, jobs: dict[str, Job]) -> None:
        self._world, self._jobs = world, jobs
        self._bytes = {name: site.storage_quota_bytes for name, site in world.sites.items() if site.storage_quota_bytes}
        self._counted: dict[str, tuple[float, float]] = {}  # when, and the bytes in use
        self._told_s: dict[str, float] = {}
        if self._bytes:
            self._report_regularly()

    def reserve(self, job: Job, cut: Cut, site: str) -> bool:
        """Sets room aside for the whole of the cut. Returns whether there was enough."""
        if site in self._bytes and site not in cut.room_bytes:
            size_bytes = job.bytes_missing_at(site, cut)
            short_bytes = self._used_bytes(site, size_bytes) + size_bytes - self._bytes[site]
            older = self._older(site) if short_bytes > 0 else []
            if sum(each.checkpoints[0].room_bytes[site] for each in older) < short_bytes:
                return False
            freed_bytes = 0.0
            while freed_bytes < short_bytes:
                freed_bytes += older.pop().checkpoints.pop(0).room_bytes[site]
            at_s, used_bytes = self._counted[site]
            self._counted[site] = (at_s, used_bytes + size_bytes - freed_bytes)
            cut.room_bytes[site] = job.state_missing_at(site, cut)
        return True

    def has_room(self, job: Job, cut: Cut, site: str) -> bool:
        news = self.news(site)
        return news.used_bytes - news.freeable_bytes + job.bytes_missing_at(site, cut) <= (news.quota_bytes or math.inf)

    def news(self, site: str) -> StorageChanged:
        news = StorageChanged(site=site, writable=self._world.writable(site))
        news.is_readable = False  # no trace takes an agent away without its store, so the agent's word decides
        if site in self._bytes:
            news.used_bytes, news.quota_bytes = math.ceil(self._used_bytes(site)), int(self._bytes[site])
            news.freeable_bytes = int(sum(job.checkpoints[0].room_bytes[site] for job in self._older(site)))
        return news

    def _used_bytes(self, site: str, more_bytes: float = 0.0) -> float:
        """A cut that builds on earlier ones is charged the whole state once they are gone.

        An old count errs on the high side, so it serves while there is ample room even with `more_bytes`.
        """
        counted_s, used_bytes = self._counted.get(site, (-math.inf, 0.0))
        every_s = self._world.timing.idle_pilot_s if used_bytes + more_bytes < AMPLE * self._bytes[site] else 0.0
        if counted_s < self._world.clock.now_s - max(every_s, RECOUNT_S):
            used_bytes = 0.0
            for job in self._jobs.values():
                cuts = [*job.checkpoints, *job.copying, job.held, job.run and job.run.cutting, job.unheard]
                if here := [cut for cut in cuts if cut and site in cut.room_bytes]:
                    sizes = [cut.room_bytes[site] for cut in here]
                    used_bytes += sum(sizes) + max(cut.state_bytes for cut in here) - max(sizes)
                    used_bytes += job.undelivered_bytes(max(cut.progress_s for cut in here))
            self._counted[site] = (self._world.clock.now_s, used_bytes)
        return self._counted[site][1]

    def _older(self, site: str) -> list[Job]:
        """The jobs whose older checkpoint may go, since the newest is whole at enough sites."""
        return [
            job
            for job in self._jobs.values()
            if job.ended_s is None and len(job.checkpoints) > 1 and site in job.checkpoints[0].room_bytes
            if len(job.checkpoints[-1].whole_at) >= self._world.copies
        ]

    def _report_regularly(self) -> None:
        """Leaves out the reports that could only repeat the last one."""
        world = self._world
        is_stale = world.clock.now_s < world.flows.changed_s + RECOUNT_S + 2 * world.timing.lease_s
        for site in self._bytes if is_stale or world.faults else ():
            _, used_bytes = self._counted.get(site, (-math.inf, 0.0))
            is_recent = world.clock.now_s < self._told_s.get(site, -math.inf) + world.timing.idle_pilot_s
            if world.in_touch([site]) and not (is_recent and used_bytes < AMPLE * self._bytes[site]):
                self._told_s[site] = world.clock.now_s
                world.tell(self.news(site))
        world.clock.after(world.timing.lease_s, self._report_regularly)
