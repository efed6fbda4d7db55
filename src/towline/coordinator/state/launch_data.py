"""What a job's next launch reads, and what follows when the stores have lost it or are out of reach.

A checkpoint that no site has is set aside, and nothing is deleted, since the disks may only be unmounted for a while.
"""

from towline.coordinator.state.context import Context
from towline.coordinator.state.machine import events
from towline.coordinator.state.records import Job
from towline.coordinator.state.storage.replication import Replication
from towline.coordinator.state.storage.store_maintenance import StoreMaintenance
from towline.coordinator.state.tied_events import due_events, lost_tie
from towline.protocol.base import Digest
from towline.protocol.stops import DataDestroyed, TieLost
from towline.protocol.waits import DataOutOfReach, DataSought


class LaunchData:
    def __init__(self, context: Context, replication: Replication, maintenance: StoreMaintenance) -> None:
        self._context, self._replication, self._maintenance = context, replication, maintenance

    def follow_audits(self, job: Job) -> bool:
        """Sets lost checkpoints aside, so that the job falls back on an older one, and takes back those that return.

        Returns whether the job has changed.
        """
        context, replication, has_changed = self._context, self._replication, False
        for checkpoint in job.kept:
            if replication.is_lost(checkpoint.root):
                has_changed |= context.apply(job, events.CheckpointLost(checkpoint))
        for checkpoint in job.missing:
            if sites := replication.holders(checkpoint.root):
                has_changed |= context.apply(job, events.CheckpointFound(checkpoint, sites))
        context.garbage_marks += has_changed
        return has_changed

    def check(self, job: Job) -> None:
        """Fails a job that can never be launched again."""
        if job.exit is None and not self.follow_audits(job) and (cause := self.destroyed(job)):
            self._context.apply(job, events.CannotRun(cause))

    def cannot_rerun(self, job: Job) -> DataDestroyed | TieLost | None:
        """What `check` would fail the job for, once it had let go of its exit and taken its checkpoints back."""
        self.follow_audits(job)
        return None if any(self._replication.holders(each.root) for each in job.missing) else self.destroyed(job)

    def destroyed(self, job: Job) -> DataDestroyed | TieLost | None:
        """For a job that has followed the audits."""
        lost = (DataDestroyed(what) for what, root in self._read_by(job) if self._replication.is_lost(root))
        return next(lost, None) or lost_tie(job)

    def unreadable(self, job: Job) -> DataOutOfReach | DataSought | None:
        for what, root in self._read_by(job):
            holders = self._replication.holders(root)
            if holders and not self._replication.any_reachable(holders):
                return DataOutOfReach(what, tuple(holders))
            if not holders or self._maintenance.is_in_doubt(root):
                return DataSought(what)
        return None

    def recheck(self, job: Job, done: set[Digest]) -> bool:
        """Has the stores look for whatever is not in `done`, and adds it. Returns whether an answer is outstanding."""
        roots = [root for _, root in self._read_by(job)]
        for root in roots:
            if root not in done:
                self._maintenance.recheck(root)
        done.update(roots)
        return any(map(self._maintenance.is_in_doubt, roots))

    def _read_by(self, job: Job) -> list[tuple[str, Digest]]:
        spec, resume = self._context.tables.specs[job.id], job.resume_point
        start = (f"checkpoint {resume.number}", resume.root) if resume else ("its inputs", spec.inputs)
        puts = [(event.what, event.files) for event in due_events(job) if event.files]
        program = [("its program", spec.bundle)] if spec.bundle else []
        return [
            start,
            *puts,
            *program,
            *((f"its list of the dataset {each.name}", each.root) for each in spec.datasets),
        ]
