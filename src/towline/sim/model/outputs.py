"""A member's output: what is left of it when the member exits, and its delivery from counted data."""

from collections.abc import Callable
from functools import partial

from towline.protocol.transfers import Urgency
from towline.sim.model.flows import Flow, Rank
from towline.sim.model.members import Cut, Job
from towline.sim.model.world import World


class Outputs:
    def __init__(self, world: World) -> None:
        self._world = world
        self._delivering: set[Job] = set()
        self._on_delivered: dict[Job, Callable[[], None]] = {}

    def commit(self, job: Job, home: str, then: Callable[[], None]) -> None:
        """Copies the output, which is stored at `home`, to a second site, and delivers the rest of it."""
        world = self._world
        targets = [site for site in world.sites if site != home and world.connected(home, site) and world.copies > 1]
        target = max(targets, key=lambda site: world.wan[home, site].bytes_s, default=None)
        sites = [home, target] if target else [home]

        def counted() -> None:
            cut = Cut(0, job.member.run_s, world.clock.now_s, {home: 1.0}, whole_at=sites)
            cut.room_bytes = dict.fromkeys(sites, 0.0)
            job.checkpoints, self._on_delivered[job] = [cut], then
            self.deliver(job)

        def copied() -> None:
            world.clock.after(world.costs.finish_s, world.send, [home], counted)

        if target and job.member.output_bytes:
            world.transfer(
                home, target, job.last_output_bytes(target), Rank(Urgency.RESTART, world.clock.now_s), copied
            )
        else:
            copied()

    def deliver(self, job: Job) -> None:
        """Delivers the output in the job's newest checkpoint. The destination's store fetches it first if need be."""
        world, site = self._world, job.member.deliver_to
        if job in self._delivering or job.ended_s is not None or not job.checkpoints:
            return
        cut = job.checkpoints[-1]
        if not site or not job.undelivered_bytes(cut.progress_s):
            return self._on_delivered.pop(job, lambda: None)()
        self._delivering.add(job)
        write = partial(self._write, job, site, cut.progress_s)
        if not (world.writable(site) and world.in_touch([site])):
            world.clock.after(world.timing.patience_s, self._delivered, job, job.delivered_s)
        elif site in cut.whole_at:
            write()
        else:
            source = max(cut.whole_at, key=lambda each: world.wan[each, site].bytes_s)
            world.transfer(source, site, job.output_missing_at(site, cut.progress_s), Rank(Urgency.PERIODIC), write)

    def _write(self, job: Job, site: str, progress_s: float) -> None:
        """A store host reads the chunks and writes the files."""
        pipes, done = dict.fromkeys(self._world.served(site, "out"), 2.0), partial(self._delivered, job, progress_s)
        self._world.flows.add(Flow(pipes, job.undelivered_bytes(progress_s), on_done=done, rank=Rank(Urgency.PERIODIC)))

    def _delivered(self, job: Job, progress_s: float) -> None:
        self._delivering.remove(job)
        job.delivered_s = progress_s
        self.deliver(job)
