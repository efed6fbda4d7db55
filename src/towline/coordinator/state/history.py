"""Noticing that the records are older than what the sites have seen, and going on from there if an admin says so.

This happens when the control store was put back from a backup that no replica or mirror could bring up to date.
Carrying on would reuse epochs and job ids, and collect data that the lost records name. So the coordinator stores the
fact and does nothing more, in this term or a later one, until the loss is accepted.
"""

from towline.coordinator.state.context import Context
from towline.coordinator.state.instructions import Log
from towline.protocol.base import Refusal
from towline.protocol.site import SiteHello
from towline.protocol.store import Usage
from towline.store.api import StoreError

# Accepting a loss skips these many, which is more than the lost records can have used.
SKIPPED_TERMS = SKIPPED_EPOCHS = SKIPPED_JOBS = 1_000_000
SKIPPED_REVISIONS = 1_000_000_000


class History:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._meta = context.ledger.meta

    @property
    def is_halted(self) -> bool:
        return self._meta.behind is not None or self._context.term <= self._meta.skipped_terms

    def require_current(self) -> None:
        if self._meta.behind is not None:
            raise Refusal(
                f"the coordinator's records are out of date, so it does nothing: {self._meta.behind}. Put back its "
                "newest disk, or run `towline accept-loss` to go on without what was lost",
                "behind",
            )
        if self.is_halted:
            raise Refusal("this coordinator is starting a new term", "not_leader")

    def check_agent(self, site: str, hello: SiteHello) -> None:
        jobs = self._context.ledger.jobs
        if hello.highest_term > self._context.term:
            self._halt(f"{site} has seen term {hello.highest_term}, and this is term {self._context.term}")
        for job, epoch in hello.highest_epochs.items():
            if epoch > jobs[job].epoch if job in jobs else job.isdecimal() and int(job) >= self._meta.next_job:
                self._halt(f"{site} has seen epoch {epoch} of job {job}, which is not in them")

    def check_store(self, result: object) -> None:
        if isinstance(result, StoreError) and result.code in ("behind", "fenced"):
            self._halt(str(result))
        elif isinstance(result, Usage) and result.highest_revision > self._meta.revision:
            self._halt(f"a store has seen revision {result.highest_revision}, and they are at {self._meta.revision}")

    def accept_loss(self) -> None:
        """Ends the term. The next one stops every incarnation, and restarts each job from what it still has."""
        meta = self._meta
        if meta.behind is not None:
            meta.behind = None
            meta.skipped_terms = self._context.term + SKIPPED_TERMS
            meta.skipped_epochs += SKIPPED_EPOCHS
            meta.next_job += SKIPPED_JOBS
            meta.revision += SKIPPED_REVISIONS
            meta.outlast_leases = True

    def _halt(self, evidence: str) -> None:
        """A leader that has merely been deposed cannot commit this, so it never comes to light."""
        if not self.is_halted:
            self._meta.behind = evidence
            self._context.instruct(Log("behind", f"the records are out of date: {evidence}"))
