"""Has the files of a put copied to a second site, once for all the jobs that they go to.

Only the jobs' events are stored, so a new leader starts the copy again. The upload's hold keeps the files until then.
"""

from dataclasses import dataclass, field

from towline.coordinator.state.context import Context
from towline.coordinator.state.records import Job
from towline.coordinator.state.storage.replication import Copying, Replication
from towline.coordinator.state.storage.retention import Retention
from towline.protocol.base import JobId
from towline.protocol.user_events import UserEvent


@dataclass
class _Put:
    jobs: set[JobId] = field(default_factory=set)
    copying: Copying | None = None


class PutCopies:
    def __init__(self, context: Context, replication: Replication, retention: Retention) -> None:
        self._context, self._replication, self._retention = context, replication, retention
        self._puts: dict[str, _Put] = {}  # by the event's key, which is also the name of the upload

    def follow(self, job: Job, event: UserEvent) -> str | None:
        """Returns None while the copy is under way, and then what went wrong, which is empty if nothing did."""
        assert event.files
        context, put = self._context, self._puts.setdefault(event.key, _Put())
        put.jobs.add(job.id)
        if put.copying is None:
            sites = [event.uploaded_to]
            put.copying = self._replication.begin(
                event.files, sites, sites, lambda: context.due.update(dict.fromkeys(put.jobs)), urgent=True
            )
        self._retention.note_used([event.key])
        if put.copying.durable:
            self._replication.record(put.copying)
            return ""
        if put.copying.lost:
            return f"the files are no longer stored ({put.copying.lost})"
        if put.copying.stuck_for_s() > context.timing.patience_s:
            return f"the files cannot be stored at {context.deployment.copies} sites: {put.copying.trouble}"
        return None

    def leave(self, job: JobId, key: str) -> None:
        """The job waits for the copy no longer. The upload ends in the commit in which the last one leaves."""
        put = self._puts.setdefault(key, _Put())
        put.jobs.discard(job)
        if not put.jobs:
            if copying := self._puts.pop(key).copying:
                self._replication.end(copying)
            self._retention.close_upload(key)
            self._context.garbage_marks += 1

    def tick(self) -> None:
        context = self._context
        for key, job in [(key, job) for key, put in self._puts.items() for job in put.jobs]:
            if job in context.tables.jobs:
                context.due[job] = None
            else:
                self.leave(job, key)
