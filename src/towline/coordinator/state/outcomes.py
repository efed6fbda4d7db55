"""Takes the reports of a job's last files, and makes those durable. `machine/transitions.py` has the rules."""

from towline.coordinator.state.context import Context, Transition
from towline.coordinator.state.incarnations import Incarnations
from towline.coordinator.state.launch_data import LaunchData
from towline.coordinator.state.machine import events
from towline.coordinator.state.records import Job
from towline.coordinator.state.storage.replication import Copying, Replication
from towline.protocol import stops, waits
from towline.protocol.base import Digest, JobId
from towline.protocol.causes import OutputNotStored, Stall
from towline.protocol.orders import CutStored, Exited, Terminated
from towline.protocol.stops import StorageTrouble


class Outcomes:
    def __init__(
        self, context: Context, replication: Replication, data: LaunchData, incarnations: Incarnations
    ) -> None:
        self._context, self._replication, self._data = context, replication, data
        self._incarnations = incarnations
        self._copying: dict[JobId, Copying] = {}
        self._rechecked: dict[JobId, set[Digest]] = {}  # what has been looked for since the job's output was lost
        self._with_former_exit: set[JobId] = set()
        context.observers.append(self._follow)

    def exited(self, job: Job, report: Exited) -> None:
        stall = self._incarnations.active[job.id].stall if job.is_live else None
        was_hindered = stall is not None and not isinstance(stall, OutputNotStored)
        event = events.Exited(report.root, report.sites, report.cause, report.killed, was_hindered, report.calls)
        self._context.apply(job, event)

    def stalled(self, job: Job, stall: Stall | None) -> None:
        """A retry would discard the files of a failed attempt, so it does not wait until a store takes them."""
        has_retry = job.retries_used < self._context.tables.specs[job.id].retries and not job.is_terminating
        failure = stall.failure if isinstance(stall, OutputNotStored) and stall.has_tried_all else None
        if failure and has_retry and not failure.is_final and not self._data.cannot_rerun(job):
            self._context.apply(job, events.Exited(None, [], failure))

    def stored_late(self, job: Job, report: CutStored | Exited | Terminated) -> None:
        if report.root:
            cut = report.cut if isinstance(report, CutStored) else None
            has_succeeded = isinstance(report, Exited) and report.cause is None
            self._context.apply(
                job, events.LateFilesStored(report.root, report.sites, cut, has_succeeded, report.calls)
            )

    def commit(self, job: Job) -> None:
        """A failure is left alone until the ranks are gone, since it has not been judged before."""
        context, exit = self._context, job.exit
        if exit is None or (exit.failure and job.holds_slots and job.outcome is None):
            return
        if exit.root is None:
            context.apply(job, events.ExitGivenUp(stops.FilesNotStored()))
            return
        if job.id not in self._copying:
            self._copying[job.id] = self._replication.begin(
                exit.root, exit.sources, (), lambda: context.touch(job.id), afresh=True
            )
        copying = self._copying[job.id]
        if copying.durable:
            if self._incarnations.unheard_site(job):
                return  # this is a cut, and the output is committed once: the site may have something newer
            self._replication.record(copying)
            if exit.failure is None and job.outcome is None:
                self._incarnations.credit(job, exit.at)
            context.apply(job, events.ExitCounted(self._replication.holders(exit.root)))
            context.promise(job.id)
        elif copying.lost:
            self._take_loss(job, copying, stops.FilesDestroyed(copying.lost))
        elif exit.failure and (unsaved := self.overdue(job)):
            context.apply(job, events.ExitGivenUp(unsaved))

    def _take_loss(self, job: Job, copying: Copying, why: stops.FilesDestroyed) -> None:
        """A success is dropped only once it is known if the job can run again: the same disks may hold its inputs."""
        event, data = events.ExitDestroyed(why), self._data
        if self._has_succeeded_in_vain(job):
            if data.follow_audits(job) or data.recheck(job, self._rechecked.setdefault(job.id, set())):
                return
            event.cannot_rerun = data.destroyed(job)
        copying.may_return = True
        self._context.garbage_marks += self._context.apply(job, event)  # so that `sites` says what is kept for them

    def _has_succeeded_in_vain(self, job: Job) -> bool:
        copying = self._copying.get(job.id)
        is_success = job.exit is not None and job.exit.failure is None and not (job.outcome or job.is_terminating)
        return is_success and copying is not None and copying.lost is not None

    def overdue(self, job: Job) -> StorageTrouble | None:
        """Why the job's end should wait no longer for its files. An exit waits for as long as they are in reach."""
        copying = self._copying.get(job.id)
        if job.exit is None or copying is None or copying.stuck_for_s() <= self._context.timing.patience_s:
            return None
        is_out_of_reach = not self._is_within_reach(copying) and self._replication.is_steady()
        return copying.trouble if job.exit.is_cut_short or is_out_of_reach else None

    def obstacle(self, job: Job) -> waits.Obstacle | None:
        """Why an exit keeps the job from running again. Output that stays out of reach is made afresh."""
        if (exit := job.exit) is None:
            return None
        if self._has_succeeded_in_vain(job):
            return waits.OutputLost()
        copying = self._copying.get(job.id)
        if copying is None or copying.trouble is None:
            return waits.CommittingOutput()
        if exit.failure is None and self.overdue(job) and not self._incarnations.has_just_returned(copying.sources):
            return None
        return waits.OutputNotDurable(copying.trouble, exit.failure)

    def trouble(self, job: Job) -> StorageTrouble | None:
        return self._copying[job.id].trouble if job.id in self._copying else None

    def stuck_for_s(self, job: Job) -> float:
        return self._copying[job.id].stuck_for_s() if job.id in self._copying else 0.0

    def forget(self, name: JobId) -> None:
        self._rechecked.pop(name, None)
        if copying := self._copying.pop(name, None):
            self._replication.end(copying)

    def _follow(self, job: Job, transition: Transition) -> None:
        if isinstance(transition.event, events.LateFilesStored) or (transition.had_exit and job.exit is None):
            self.forget(job.id)
            self._context.garbage_marks += 1
        if job.former_exit:
            self._with_former_exit.add(job.id)
        elif job.id in self._with_former_exit:
            self._with_former_exit.remove(job.id)
            self._context.garbage_marks += 1

    def _is_within_reach(self, copying: Copying) -> bool:
        replication = self._replication
        has_sources = all(replication.storage[site].reachable for site in copying.sources)
        return replication.is_whole_in_reach(copying) or (has_sources and not replication.is_stranded(copying))
