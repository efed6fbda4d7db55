"""Looking after the stores: probing them, collecting what is no longer needed, and rebuilding lost copies."""

from dataclasses import dataclass

from towline.coordinator.state.context import Context
from towline.coordinator.state.custody import Copying, Custody
from towline.coordinator.state.instructions import Collect, Log, ProbeStorage
from towline.coordinator.state.records import Copies
from towline.coordinator.state.retention import counted_roots
from towline.coordinator.state.runs import Runs
from towline.protocol.base import Digest
from towline.protocol.store import Collected, Usage
from towline.protocol.transfers import Urgency
from towline.scheduler.events import StorageChanged
from towline.store.api import StoreError

MAX_REPAIRS = 8
AUDIT_LEASES = 30  # a store with no garbage is still walked this often, to find damage
COLLECTION_DUTY = 0.25  # the most of its time that a store spends collecting
GIVEN_UP_PATIENCES = 10  # copies at a site that has been away this long are made again elsewhere


@dataclass
class _Chores:
    probe_at_s: float = 0.0
    probing: bool = False
    collecting_since_s: float | None = None
    took_s: float = 0.0  # the last collection
    rested_at_s: float = 0.0
    audit_at_s: float = 0.0
    garbage_marks: int = 0
    vanished_bytes: int = 0  # by how much more it has shrunk than collection explains


class Upkeep:
    def __init__(self, context: Context, custody: Custody) -> None:
        self._context = context
        self._custody = custody
        self._chores = {site: _Chores() for site in custody.storage}
        self._repairs: dict[Digest, Copying] = {}
        self._survey_at_s = context.now_s
        self._repairs_changed = False

    def probed(self, site: str, result: Usage | StoreError) -> None:
        context, storage, chores = self._context, self._custody.storage[site], self._chores[site]
        chores.probing = False
        was_reachable, before, old_problem = storage.reachable, storage.usage, storage.problem
        if isinstance(result, Usage) and result.servers_up:
            storage.usage, storage.down_since_s = result, None
            storage.up_since_s = storage.up_since_s if was_reachable else context.now_s
            storage.problem = result.problem or (f"the storage at {site} is full" if result.full else None)
            chores.vanished_bytes += max(0, before.stored_bytes - result.stored_bytes)
            shrunk = False
            if chores.collecting_since_s is None:
                shrunk, chores.vanished_bytes = chores.vanished_bytes > 0, 0
            if not was_reachable or shrunk or result.servers_up > before.servers_up:
                chores.audit_at_s = chores.rested_at_s = 0.0  # data may be down to one copy, which cannot wait
        else:
            storage.problem = f"the storage at {site} is out of reach"
            storage.down_since_s = context.now_s if storage.reachable else storage.down_since_s
        if storage.problem != old_problem:
            context.instruct(Log("storage", storage.problem or f"the storage at {site} is well again"))
        if storage.reachable != was_reachable:
            self._wake_jobs()
        if storage.reachable != was_reachable or storage.usage != before:
            usage = storage.usage
            writable = storage.reachable and not usage.full
            quota_bytes = usage.stored_bytes + usage.free_bytes if usage.servers_up else None
            context.tell(
                StorageChanged(site=site, writable=writable, used_bytes=usage.stored_bytes, quota_bytes=quota_bytes)
            )

    def collected(self, site: str, result: Collected | StoreError) -> None:
        context, chores = self._context, self._chores[site]
        took_s = context.now_s - (chores.collecting_since_s or context.now_s)
        chores.collecting_since_s = None
        # One that was slow only because of an outage must not put off the next for longer still.
        cost_s, chores.took_s = min(took_s, chores.took_s), took_s
        chores.rested_at_s = context.now_s + max(context.timing.lease_s / 2, cost_s / COLLECTION_DUTY)
        if isinstance(result, StoreError):
            chores.audit_at_s, chores.rested_at_s = 0.0, context.now_s + context.timing.lease_s / 2
            context.instruct(Log("storage", f"could not collect at {site}: {result}"))
            return
        chores.vanished_bytes -= result.freed_bytes
        for root in result.incomplete:
            if site in (holders := self._custody.holders(root)):
                context.instruct(Log("storage", f"the copy of {root[:12]} at {site} is damaged or gone"))
                holders.remove(site)
                context.ledger.copies.put(root, Copies(sites=holders))
                self._survey_at_s = context.now_s
        if result.incomplete:
            self._wake_jobs()

    def recheck(self, root: Digest) -> None:
        """Someone could not read it. Finds out where it is whole, ahead of other repairs."""
        if root not in self._repairs and not self._custody.is_lost(root):
            self._begin_repair(root, Urgency.RESTART)

    def is_in_doubt(self, root: Digest) -> bool:
        return root in self._repairs and not self._repairs[root].done

    def settle(self) -> None:
        """Takes in what the repairs have found."""
        if not self._repairs_changed:
            return
        context, self._repairs_changed = self._context, False
        for root, copying in list(self._repairs.items()):
            if copying.lost:
                context.ledger.copies.put(root, Copies(sites=[], lost=True))
                context.instruct(Log("storage", f"every copy of {root[:12]} has been destroyed"))
                self._tell_owners_of_lost_output(root)
            elif set(copying.done) - set(self._custody.holders(root)) or copying.durable:
                self._custody.record(copying)
            if copying.lost or copying.durable:
                self._custody.end(self._repairs.pop(root))
                self._survey_at_s = min(self._survey_at_s, context.now_s)
        self._wake_jobs()

    def tick(self, runs: Runs) -> None:
        context = self._context
        now_s, lease_s = context.now_s, context.timing.lease_s
        for site, chores in self._chores.items():
            if not chores.probing and now_s >= chores.probe_at_s:
                chores.probing, chores.probe_at_s = True, now_s + lease_s / 4
                spanning = (active.sites for active in runs.active.values() if len(active.sites) > 1)
                context.instruct(ProbeStorage(site, sorted({name for sites in spanning for name in sites})))
            wanted = now_s >= chores.audit_at_s or chores.garbage_marks != context.garbage_marks
            storage = self._custody.storage[site]
            ready = storage.reachable and storage.usage.servers_up and chores.collecting_since_s is None
            if wanted and ready and now_s >= chores.rested_at_s:
                chores.collecting_since_s, chores.garbage_marks = now_s, context.garbage_marks
                chores.audit_at_s = now_s + AUDIT_LEASES * lease_s
                context.instruct(Collect(site))
        if now_s >= self._survey_at_s:
            self._survey_at_s = now_s + lease_s
            self._survey()

    def _survey(self) -> None:
        """Starts repairs of the roots that have too few copies, and ends those of roots that nobody needs."""
        context, custody, ledger = self._context, self._custody, self._context.ledger
        limit_s = context.now_s - GIVEN_UP_PATIENCES * context.timing.patience_s
        present = {site for site, storage in custody.storage.items() if (storage.down_since_s or 1e18) > limit_s}
        short = {
            root
            for root, copies in ledger.copies.items()
            if not copies.lost and len(present.intersection(copies.sites)) < context.deployment.copies
        }
        if not short and not self._repairs:
            return
        jobs = sorted(ledger.jobs.values(), key=lambda job: job.outcome is not None)
        needed = dict.fromkeys(root for job in jobs for root in counted_roots(job, ledger.specs[job.id]))
        for root in [root for root in self._repairs if root not in needed]:
            custody.end(self._repairs.pop(root))
        # One that is stuck stays, and tries again by itself, but must not keep the others waiting.
        stuck = sum(copying.trouble is not None for copying in self._repairs.values())
        room = min(MAX_REPAIRS + stuck, 32 * MAX_REPAIRS) - len(self._repairs)
        for root in [root for root in needed if root in short and root not in self._repairs][: max(0, room)]:
            self._begin_repair(root, Urgency.PERIODIC)

    def _begin_repair(self, root: Digest, urgency: Urgency) -> None:
        holders = self._custody.stored(root).sites
        self._repairs[root] = self._custody.begin(root, holders, holders, self._note_change, urgency=urgency)

    def _note_change(self) -> None:
        self._repairs_changed = True

    def _wake_jobs(self) -> None:
        jobs = self._context.ledger.jobs.values()
        self._context.due.update(dict.fromkeys(job.id for job in jobs if job.outcome is None))

    def _tell_owners_of_lost_output(self, root: Digest) -> None:
        for job in self._context.ledger.jobs.values():
            if job.output == root:
                news = "every copy of its output has since been destroyed"
                job.reason = f"{job.reason}\n({news})" if job.reason else news
                self._context.narrate(job, "lost", news)
