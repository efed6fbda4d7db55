"""Has a moving job's next incarnation built and filled while its cut is still being written and copied.

No promise rests on this. An early launch has no epoch in the records, so no lease names it, and its ranks cannot run.
It becomes an incarnation only if the placement that is stored later has the same epoch, nodes and checkpoint.

Nothing here is stored. After a failover the proxies give up what is no longer repeated to them.
"""

from dataclasses import dataclass
from math import inf

from towline.coordinator.state.context import Context
from towline.coordinator.state.launches import assignments, launch_of, next_epoch
from towline.coordinator.state.records import Job
from towline.coordinator.state.storage.replication import Replication
from towline.protocol.base import Digest, Incarnation, JobId
from towline.protocol.jobs import Stored
from towline.protocol.orders import Assignment, EarlyLaunch, FormerNodes
from towline.scheduler.instructions import PrepareJob


@dataclass
class _Early:
    name: str
    epoch: int
    nodes: list[Assignment]
    root: Digest | None = None  # once set it never changes, since processes cannot be filled twice
    sent_s: float = -inf


class EarlyLaunches:
    def __init__(self, context: Context, replication: Replication) -> None:
        self._context, self._replication = context, replication
        self._early: dict[JobId, _Early] = {}

    def __contains__(self, job: JobId) -> bool:
        return job in self._early

    def prepare(self, job: Job, plan: PrepareJob) -> None:
        nodes = assignments(self._context.tables, plan.shares)
        if (early := self._early.get(job.id)) and early.nodes == nodes:
            return
        self.call_off(job)
        if nodes and job.incarnation:  # a first launch has yet to fix the job's processor features
            self._begin(job, nodes)

    def advance(self, job: Job) -> None:
        if (early := self._early.get(job.id)) is None:
            return
        if job.outcome or job.is_terminating or job.exit or job.held_by:
            return self.call_off(job)
        context, resume = self._context, self._fill_from(job)
        root = resume.root if resume else None
        if early.root not in (None, root) or early.epoch != next_epoch(context.tables, job):
            self.call_off(job)
            early = self._begin(job, early.nodes)
        if root != early.root or context.now_s >= early.sent_s + context.timing.order_repeat_s:
            early.root, early.sent_s = root, context.now_s
            self._send(job, early, resume)

    def conclude(self, job: Job, epoch: int, nodes: list[Assignment]) -> str:
        """Returns the name of the early launch that the next incarnation takes over, if any."""
        early, resume = self._early.get(job.id), job.resume_point
        if early and (early.epoch, early.nodes) == (epoch, nodes) and early.root in (None, resume and resume.root):
            return self._early.pop(job.id).name
        self.call_off(job)
        return ""

    def _begin(self, job: Job, nodes: list[Assignment]) -> _Early:
        context = self._context
        name = f"{context.term}.{context.new_ticket()}"
        early = self._early[job.id] = _Early(name, next_epoch(context.tables, job), nodes)
        context.due[job.id] = None
        return early

    def _fill_from(self, job: Job) -> Stored | None:
        """What the job will resume from if all goes well. None while that is unknown, or it is too soon to read it."""
        last = job.incarnation
        if not last or (job.is_live and not last.stay_parked) or (job.holds_slots and last.is_being_cut):
            return None
        if not job.candidates:
            return self._replication.stored(job.kept[-1].root) if job.kept else None
        newest = job.candidates[-1]  # before its copy's turn, nothing may use the link for it
        return Stored(root=newest.root, sites=newest.sources) if newest.copy_to else None

    def call_off(self, job: Job) -> None:
        if (early := self._early.pop(job.id, None)) and early.sent_s > -inf:
            self._send(job, early, None, called_off=True)

    def _send(self, job: Job, early: _Early, resume: Stored | None, *, called_off: bool = False) -> None:
        launch = launch_of(self._context.tables, self._replication, job, Incarnation(job.id, early.epoch), early.nodes)
        launch.resume, launch.early = resume, early.name
        order = EarlyLaunch(launch=launch, called_off=called_off)
        if job.incarnation and job.holds_slots and not (resume or called_off):
            order.former = FormerNodes(incarnation=job.incarnation.id, nodes=job.incarnation.nodes)
        if job.candidates:
            order.copy_to = job.candidates[-1].copy_to[: self._context.deployment.copies]
        for site in dict.fromkeys(node.endpoint.site for node in early.nodes):
            self._context.order(site, order)
