"""Copies of cuts between sites, their commit, and the loss and repair of storage."""

import math
from collections.abc import Callable
from functools import partial

from towline.scheduler.events import CutCommitted, CutFailed, JobBlocked
from towline.sim.model.flows import Flow
from towline.sim.model.members import Cut, Job
from towline.sim.model.world import World


class Stores:
    def __init__(self, world: World, jobs: dict[str, Job], believed_progress_s: Callable[[str], float]) -> None:
        self._world = world
        self._jobs = jobs
        self._believed_progress_s = believed_progress_s
        self._repairing = False

    def begin_early(self, job: Job, cut: Cut, most_bytes_s: float) -> None:
        """A cut that is to be copied starts on its way while it is written, and no faster."""
        (source,) = cut.parts
        target = next((site for site in cut.copy_to[: self._world.copies] if site != source), None)
        if target and self._can_receive(cut, target):
            size_bytes = job.bytes_missing_at(target)
            flow = self.transfer(source, target, size_bytes, lambda: None)
            flow.most_bytes_s, cut.early = most_bytes_s, (target, flow.left_bytes, flow)

    def end_early(self, cut: Cut) -> None:
        if cut.early:
            (target, size_bytes, flow), cut.early = cut.early, None
            self._world.flows.remove(flow)
            cut.sent_bytes[target] = (size_bytes - max(flow.left_bytes, 0.0)) * self._world.costs.copy_share

    def keep(self, job: Job, cut: Cut) -> None:
        """The coordinator has heard that the cut is stored."""
        job.held = cut
        if cut.copy_to or self._world.copies == 1:
            self.copy(job, cut.number, cut.copy_to)

    def copy(self, job: Job, number: int, copy_to: list[str]) -> None:
        cut = job.held
        if cut is None or cut.number != number:
            self._world.tell(CutFailed(job=job.id, cut=number))
            return
        cut.copy_to, job.held = copy_to or list(cut.parts), None
        job.copying.append(cut)
        self._start_copy(job, cut)

    def _start_copy(self, job: Job, cut: Cut) -> None:
        world = self._world
        self._stop_flows(cut)
        targets = [site for site in cut.copy_to if self._can_receive(cut, site)][: world.copies]
        if len(targets) < world.copies:
            self._fail(job, cut)
            return
        older = [each for each in [*job.checkpoints, *job.copying] if each is not cut]
        for target in targets:
            share = job.member.dirty_fraction if any(target in each.whole_at for each in older) else 1.0
            for source, part in cut.parts.items():
                if source != target:
                    done = partial(self._part_copied, job, cut, targets)
                    size_bytes = max(job.state_bytes * share * part - cut.sent_bytes.pop(target, 0.0), 0.0)
                    cut.flows.append(self.transfer(source, target, size_bytes, done))
        self._part_copied(job, cut, targets)

    def transfer(self, source: str, target: str, size_bytes: float, on_done: Callable[[], None]) -> Flow:
        world = self._world
        pipes = [world.storage[source], *world.route(source, target), world.storage[target]]
        return world.flows.add(Flow(dict.fromkeys(pipes, 1.0), size_bytes / world.costs.copy_share, on_done=on_done))

    def _can_receive(self, cut: Cut, site: str) -> bool:
        world = self._world
        if not cut.parts or not all(world.connected(source, site) for source in cut.parts):
            return False
        return site in cut.whole_at or world.writable(site)

    def _part_copied(self, job: Job, cut: Cut, targets: list[str]) -> None:
        if all(flow.left_bytes <= flow.bytes_s * 1e-6 for flow in cut.flows):
            commit = partial(self._commit, job, cut, targets)
            self._world.clock.after(self._world.costs.commit_s, self._world.send, targets, commit)

    def _commit(self, job: Job, cut: Cut, targets: list[str]) -> None:
        if cut not in job.copying:
            return
        if not all(self._can_receive(cut, site) for site in targets):
            self._start_copy(job, cut)
            return
        cut.whole_at = list(dict.fromkeys([*cut.whole_at, *targets]))
        for older in [each for each in job.copying if each.number <= cut.number]:
            self._drop(job, older)
        job.checkpoints = [*job.checkpoints[-1:], cut]
        job.spans[-1].checkpoints_s.append(self._world.clock.now_s)
        self._world.tell(CutCommitted(job=job.id, cut=cut.number, sites=cut.whole_at))
        cut.believed_progress_s = self._believed_progress_s(job.id)

    def _fail(self, job: Job, cut: Cut) -> None:
        self._drop(job, cut)
        self._world.send([], lambda: self._world.tell(CutFailed(job=job.id, cut=cut.number)))

    def _drop(self, job: Job, cut: Cut) -> None:
        self._stop_flows(cut)
        job.copying.remove(cut)

    def _stop_flows(self, cut: Cut) -> None:
        for flow in cut.flows:
            self._world.flows.remove(flow)
        cut.flows = []

    def drop_uncommitted(self, job: Job) -> None:
        job.held = None
        for cut in list(job.copying):
            self._drop(job, cut)

    def reroute(self) -> None:
        """Copies that stand still fall back on their next target."""
        for job in self._jobs.values():
            for cut in list(job.copying):
                if any(not flow.bytes_s and flow.left_bytes > 0 for flow in cut.flows):
                    self._start_copy(job, cut)

    def lose(self, site: str) -> None:
        if self._world.copies < min(2, len(self._world.sites)):
            return  # the policies that keep one copy are spared, so that the comparison is about scheduling
        for job in self._jobs.values():
            for cut in [*job.checkpoints, *job.copying, *filter(None, [job.held])]:
                cut.whole_at = [each for each in cut.whole_at if each != site]
                if site in cut.parts:
                    cut.parts = {}
            job.checkpoints = [cut for cut in job.checkpoints if cut.whole_at]

    def check_reach(self) -> None:
        """A job whose newest checkpoint is out of reach waits."""
        world = self._world
        for job in self._jobs.values():
            if job.known and job.ended_s is None and not job.exited:
                hidden = job.checkpoints and not any(world.in_touch([s]) for s in job.checkpoints[-1].whole_at)
                reason = "its checkpoint is out of reach" if hidden else None
                if reason != job.blocked:
                    job.blocked = reason
                    world.tell(JobBlocked(job=job.id, reason=reason))

    def repair(self) -> None:
        """Rebuilds lost copies, one at a time."""
        world = self._world
        if self._repairing:
            return
        for job in self._jobs.values():
            if job.ended_s is None and job.checkpoints and len(job.checkpoints[-1].whole_at) < world.copies:
                cut = job.checkpoints[-1]
                source = cut.whole_at[0]
                speeds = {
                    to: pipe.bytes_s for (at, to), pipe in world.wan.items() if at == source and world.writable(to)
                }
                target = max(speeds, key=speeds.__getitem__, default=None)
                if target and 0 < speeds[target] < math.inf:
                    self._repairing = True
                    self.transfer(source, target, job.state_bytes, partial(self._repaired, cut, target))
                    return

    def _repaired(self, cut: Cut, target: str) -> None:
        if cut.whole_at and self._world.writable(target):
            cut.whole_at.append(target)
        self._repairing = False
        self.repair()
