"""Looking after the stores: probing them, collecting what is no longer needed, and rebuilding lost copies."""

import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass, field

from towline.coordinator.state.context import Context
from towline.coordinator.state.incarnations import Incarnations
from towline.coordinator.state.instructions import Collect, Log, ProbeStorage
from towline.coordinator.state.job_states import OUTPUT_DESTROYED
from towline.coordinator.state.machine.events import OutputAudited
from towline.coordinator.state.records import Copies, Job
from towline.coordinator.state.sizes import SIZES
from towline.coordinator.state.storage.repair_room import MAX_REPAIRS
from towline.coordinator.state.storage.replication import Copying, Replication, Storage
from towline.coordinator.state.storage.retention import counted_roots
from towline.coordinator.state.turns import take_first
from towline.protocol.base import Digest
from towline.protocol.store import Collected, DiskAge, Usage
from towline.protocol.transfers import Urgency
from towline.scheduler.events import StandbyFilled, StorageChanged
from towline.store.api import StoreError

_MOST_NAMED = 5  # jobs, in a notice
ROOTS_PER_AUDIT_LEASE = 20  # the more an audit costs, the rarer it is
COLLECTION_DUTY = 0.25  # the most of its time that a store spends collecting


@dataclass
class _Chores:
    probe_at_s: float = 0.0
    probing: bool = False
    collecting_since_s: float | None = None
    auditing: bool = False
    last_audit: tuple[float, bool] = (-math.inf, False)  # that has ended: when it began, and whether it succeeded
    collected_since_s: float = -math.inf  # when the last collection that has ended began
    probing_after_s: float = -math.inf  # the value of `collected_since_s` when the probe under way began
    spanned: set[str] = field(default_factory=set)  # the sites that jobs spanned at the last probe
    took_s: float = 0.0  # the last collection
    rested_at_s: float = 0.0
    audit_at_s: float = 0.0
    garbage_marks: int = 0
    vanished_bytes: int = 0  # by how much more it has shrunk than collection explains
    disks: dict[int, DiskAge] = field(default_factory=dict)
    audited_disks: dict[int, DiskAge] = field(default_factory=dict)  # `disks`, when the last audit began
    failing_since_s: float | None = None  # of its collections
    at_fault_since_s: float = math.inf  # likewise, of those that it was sent
    doubt_since_s: float | None = None
    incomplete: dict[Digest, None] = field(default_factory=dict)  # roots of archived jobs, yet to be struck off
    suspects: set[Digest] = field(default_factory=set)  # roots that a replaced disk may have held, until its audit
    archived_suspects: dict[Digest, None] = field(default_factory=dict)  # likewise, until their repairs begin
    told: StorageChanged | None = None


def _some(jobs: list[str]) -> str:
    return " ".join(jobs[:_MOST_NAMED]) + (" ..." if len(jobs) > _MOST_NAMED else "")


def _uncounted_roots(job: Job) -> list[Digest]:
    return [each.root for each in (*job.candidates, job.exit, job.former_exit) if each and each.root]


class StoreMaintenance:
    def __init__(self, context: Context, replication: Replication) -> None:
        self._context = context
        self._replication = replication
        self._chores = {site: _Chores() for site in replication.storage}
        for site, chores in self._chores.items():
            chores.disks = dict(context.tables.sites[site].disks) if site in context.tables.sites else {}
        self._began_s = context.now_s
        self._archived = archived = context.tables.archive.roots
        self._unaudited = {site for copies in archived.others.values() for site in copies.sites}  # in this term
        self._unaudited.update(site for group in archived.groups() for site in group.sites)
        self._repairs: dict[Digest, Copying] = {}
        self._survey_at_s = context.now_s
        self._repairs_changed = False

    def probed(self, site: str, result: Usage | StoreError) -> None:
        context, storage, chores = self._context, self._replication.storage[site], self._chores[site]
        chores.probing = False
        was_reachable, before, old_fault = storage.reachable, storage.usage, storage.fault
        if isinstance(result, Usage) and result.servers_up:
            storage.usage, storage.down_since_s, storage.measured_since_s = result, None, chores.probing_after_s
            storage.repair_room.probed()
            storage.hung_since_s = {index: storage.hung_since_s.get(index, context.now_s) for index in result.hung}
            if before.disks.keys() - result.disks.keys() or result.servers_up < before.servers_up:
                storage.server_left_s, storage.whole_in_reach = context.now_s, set()
            storage.up_since_s = storage.up_since_s if was_reachable else context.now_s
            storage.fault = result.problem or (f"the storage at {site} is full" if result.full else None)
            chores.vanished_bytes += max(0, before.stored_bytes - result.stored_bytes)
            shrunk = False
            if chores.collecting_since_s is None:
                shrunk, chores.vanished_bytes = chores.vanished_bytes > 0, 0
            replaced = self._note_disks(site, result.disks)
            storage.notices["slow"] = "; ".join(result.slow)
            is_late = context.now_s >= self._began_s + context.timing.probe_gap_s
            if site in self._unaudited and is_late and storage.replaced_at_s is None:
                storage.notices["audit"] = "its disks are being checked, which may show a need for repair"
            changed = result.servers_up != before.servers_up or result.unreadable != before.unreadable
            if not was_reachable or shrunk or replaced or changed:
                chores.audit_at_s = chores.rested_at_s = 0.0  # data may be down to one copy, which cannot wait
        else:
            problem = result.problem if isinstance(result, Usage) and result.halts else None
            storage.fault = problem or f"the storage at {site} is out of reach"
            storage.down_since_s = context.now_s if storage.reachable else storage.down_since_s
        self._record_absence(site)
        if storage.fault != old_fault:
            context.instruct(Log("storage", storage.fault or f"the storage at {site} is well again"))
        if storage.reachable != was_reachable:
            context.wake_jobs()
        usage = storage.usage
        news = StorageChanged(
            site=site,
            writable=storage.reachable and not usage.full,
            used_bytes=usage.stored_bytes,
            quota_bytes=usage.stored_bytes + usage.free_bytes if usage.servers_up else None,
            is_readable=storage.has_all_servers,
            has_fault=storage.fault is not None,
            freeable_bytes=min(storage.freeable_bytes, usage.stored_bytes),
        )
        if news != chores.told:
            chores.told = news
            context.tell(news)

    def _record_absence(self, site: str) -> None:
        """Or every new term would begin the wait for that site afresh."""
        context, down_since_s = self._context, self._replication.storage[site].down_since_s
        if down_since_s is None:
            if self._away_since_at(site) is not None:
                context.edit_site(site).storage_away_since_at = None
        elif self._away_since_at(site) is None and context.now_s > down_since_s + context.timing.lease_s:
            context.edit_site(site).storage_away_since_at = context.unix_s - (context.now_s - down_since_s)

    def _away_since_at(self, site: str) -> float | None:
        return record.storage_away_since_at if (record := self._context.tables.sites.get(site)) else None

    def _away_for_s(self, site: str) -> float:
        """Earlier terms count only after a lease, since the site may be starting along with this leader."""
        context, down_since_s = self._context, self._replication.storage[site].down_since_s
        own_s, since_at = 0.0 if down_since_s is None else context.now_s - down_since_s, self._away_since_at(site)
        return max(own_s, context.unix_s - since_at) if since_at and own_s > context.timing.lease_s else own_s

    def _note_disks(self, site: str, disks: dict[int, DiskAge]) -> bool:
        """Returns whether one has been replaced by an empty or an older one."""
        known, storage = self._chores[site].disks, self._replication.storage[site]
        replaced = [
            index
            for index, age in disks.items()
            if index in known and (age.identity != known[index].identity or age.probes < known[index].probes)
        ]
        known.update((index, age) for index, age in disks.items() if age.probes or index in known)
        if known.keys() - (stored := self._stored_disks(site)).keys():
            self._context.edit_site(site).disks = known | stored
        if replaced:
            self._replication.distrust(site)
            storage.replaced_at_s = self._context.now_s
            storage.notices["disk"] = f"store {replaced[0]} has an empty or an older disk, which is being checked"
            self._context.instruct(Log("storage", f"at {site}, {storage.notices['disk']}"))
            self._repair_before_audit(site)
        return bool(replaced)

    def _repair_before_audit(self, site: str) -> None:
        """The audit must read the manifests of the whole archive again, and data with one copy cannot wait so long.

        It need not, since a repair finds out by itself what is missing.
        """
        replication, chores = self._replication, self._chores[site]
        chores.suspects = {root for root in self._needed_roots() if site in replication.holders(root)}
        groups = [group for group in self._archived.groups() if site in group.sites]
        chores.archived_suspects = dict.fromkeys(root for group in groups for root in group.roots())
        replication.storage[site].lost_copies |= bool(chores.suspects)
        self._survey_at_s = self._context.now_s

    def _stored_disks(self, site: str) -> dict[int, DiskAge]:
        """The records follow a replaced disk only after its audit, so a term that begins sooner notices it again."""
        return record.disks if (record := self._context.tables.sites.get(site)) else {}

    def collected(self, site: str, result: Collected | StoreError, *, was_sent: bool = True) -> None:
        """An order that was never sent says nothing about the site."""
        context, chores, storage = self._context, self._chores[site], self._replication.storage[site]
        began_s = chores.collecting_since_s or context.now_s
        chores.collecting_since_s = None
        if chores.auditing:
            chores.last_audit = began_s, isinstance(result, Collected)
        # A collection that was slow only because of an outage must not put off the next for longer still.
        cost_s, chores.took_s = min(context.now_s - began_s, chores.took_s), context.now_s - began_s
        chores.rested_at_s = context.now_s + max(context.timing.collection_rest_s, cost_s / COLLECTION_DUTY)
        if isinstance(result, StoreError):
            chores.audit_at_s = 0.0 if chores.auditing else chores.audit_at_s
            chores.garbage_marks, chores.rested_at_s = -1, context.now_s + context.timing.collection_rest_s
            context.instruct(Log("storage", f"could not collect at {site}: {result}"))
            chores.failing_since_s = context.now_s if chores.failing_since_s is None else chores.failing_since_s
            storage.whole_in_reach = set()
            if was_sent:
                chores.at_fault_since_s = min(chores.at_fault_since_s, context.now_s)
            storage.is_unverifiable = context.now_s >= chores.at_fault_since_s + context.timing.absent_storage_s
            if context.now_s > chores.failing_since_s + context.timing.lease_s:
                storage.notices["collection"] = f"nothing is deleted or audited: {result}"
            return
        chores.failing_since_s, chores.at_fault_since_s, storage.is_unverifiable = None, math.inf, False
        storage.notices.pop("collection", None)
        if chores.auditing:
            self._unaudited.discard(site)
            storage.notices.pop("audit", None)
        if chores.auditing and not result.partial and chores.audited_disks:
            context.edit_site(site).disks = self._stored_disks(site) | chores.audited_disks
        chores.vanished_bytes -= result.freed_bytes
        chores.collected_since_s = began_s
        if result.freed_bytes or storage.usage.full:
            chores.probe_at_s = 0.0
        if result.partial:  # the audit is repeated, since garbage is left and a server may be gone for good
            chores.audit_at_s = min(chores.audit_at_s, context.now_s + context.timing.doubt_audit_s)
        elif chores.auditing and storage.replaced_at_s is not None and storage.replaced_at_s <= began_s:
            storage.replaced_at_s = None
            chores.suspects.clear()
            chores.archived_suspects.clear()
            del storage.notices["disk"]
        is_current = result.partial and began_s >= storage.server_left_s
        storage.whole_in_reach = set(result.whole if is_current else ())
        storage.unread = set(result.missed)
        self._take_verdicts(site, result)
        self._note_doubts(site, result)
        self._explain_kept_garbage(storage, result)

    def _take_verdicts(self, site: str, result: Collected) -> None:
        context, replication = self._context, self._replication
        replication.distrust(site, set(result.incomplete) - replication.storage[site].arrived)
        later = self._chores[site].incomplete
        later.update(dict.fromkeys(result.incomplete))
        for root in [root for root in self._needed_roots() if root in later] if later else ():
            del later[root]
            self._strike_off(site, root)
        self._strike_off_more(site)
        has_losses = any(each.lost for each in self._archived.others.values())
        whole = result.whole if has_losses or any(group.is_lost for group in self._archived.groups()) else []
        for root in filter(replication.is_lost, whole):  # as when a file system was not mounted for a while
            context.tables.copies.put(root, Copies(sites=[site]))
            self._survey_at_s = context.now_s
            context.due.update((job.id, None) for job in context.tables.index.not_fresh() if job.missing)
            for job in self._owners_of_output(root):
                context.apply(job, OutputAudited(is_lost=False))
                context.narrate(job, "found", f"its output is back at {site}")
        if result.incomplete:
            self._survey()  # at once, or the site would look well for a moment
            context.wake_jobs()

    def audit_all(self) -> None:
        for chores in self._chores.values():
            chores.audit_at_s = chores.rested_at_s = chores.probe_at_s = 0.0

    def audit_since(self, site: str, since_s: float) -> bool | None:
        """Whether an audit that began at that time or later has succeeded. None until one has ended."""
        began_s, has_succeeded = self._chores[site].last_audit
        return has_succeeded if began_s >= since_s else None

    @property
    def has_verdicts_left(self) -> bool:
        return any(chores.incomplete for chores in self._chores.values())

    def _strike_off_more(self, site: str) -> None:
        """A lost disk may have held more roots than one commit can change. If the term ends, the next audits again."""
        for root in take_first(self._chores[site].incomplete, SIZES.verdicts_per_turn):
            self._strike_off(site, root)

    def _strike_off(self, site: str, root: Digest) -> None:
        context, replication, chores = self._context, self._replication, self._chores[site]
        if root in replication.storage[site].arrived:  # the store may have looked while the copy was under way
            chores.audit_at_s = min(chores.audit_at_s, context.now_s + context.timing.lease_s)
        elif site in (holders := replication.holders(root)):
            context.instruct(Log("storage", f"the copy of {root[:12]} at {site} is damaged or gone"))
            holders.remove(site)
            replication.storage[site].lost_copies = True
            context.tables.copies.put(root, Copies(sites=holders))

    def _note_doubts(self, site: str, result: Collected) -> None:
        """Notes roots with an unreadable part. The site still counts as their holder, unless the trouble lasts."""
        context, chores, storage = self._context, self._chores[site], self._replication.storage[site]
        storage.doubtful = set(result.doubtful)
        if not storage.doubtful:
            chores.doubt_since_s = None
            return
        chores.doubt_since_s = context.now_s if chores.doubt_since_s is None else chores.doubt_since_s
        chores.audit_at_s = min(chores.audit_at_s, context.now_s + context.timing.doubt_audit_s)

    def _explain_kept_garbage(self, storage: Storage, result: Collected) -> None:
        tables, missed = self._context.tables, set(result.missed)
        some_archived = itertools.islice(filter(self._archived.__contains__, result.missed), _MOST_NAMED + 1)
        named = dict.fromkeys(name for root in some_archived for name in tables.archive.some_jobs_with(root))
        jobs = [*tables.jobs.values(), *(tables.jobs[name] for name in named)] if missed else []
        owners = [
            job
            for job in jobs
            if missed.intersection(counted_roots(job, tables.specs[job.id]))
            or (job.exit and job.exit.is_missing and job.exit.root in missed)
        ]
        ruined = [job.id for job in owners if job.output is None or job.output in missed]
        storage.notices.pop("garbage", None)
        if result.obstacle:
            writers = [job for job in jobs if missed.intersection(_uncounted_roots(job))]
            blocking = list(dict.fromkeys(job.id for job in owners + writers))
            storage.notices["garbage"] = f"nothing is deleted while a manifest cannot be read: {result.obstacle}"
            if blocking:
                storage.notices["garbage"] += f". Mend that store, or cancel and remove job {_some(blocking)}"
        elif ruined:
            names = _some(ruined)
            storage.notices["garbage"] = (
                f"older data is not deleted, since no site has a manifest that may name it: `towline remove {names}` "
                "gives that up"
            )
        elif owners:
            storage.notices["garbage"] = (
                f"older data is not deleted, since no site has the inputs or the checkpoint of job {owners[0].id}, "
                "whose output is whole: fetch that before the job is removed"
            )

    def recheck(self, root: Digest) -> None:
        """Someone could not read it. Finds out where it is whole, ahead of other repairs."""
        if root not in self._repairs and not self._replication.is_lost(root):
            self._begin_repair(root, Urgency.RESTART)
        elif root in self._repairs:
            self._repairs[root].is_standby = False

    def is_in_doubt(self, root: Digest) -> bool:
        return root in self._repairs and not (self._repairs[root].done or self._repairs[root].is_standby)

    def settle(self) -> None:
        """Takes in what the audits and the repairs have found."""
        for site in self._chores:
            self._strike_off_more(site)
        if not self._repairs_changed:
            return
        context, self._repairs_changed = self._context, False
        context.wake_jobs(fresh=not context.tables.index.fresh_inputs.keys().isdisjoint(self._repairs))
        for root, copying in list(self._repairs.items()):
            if copying.lost:
                context.tables.copies.put(root, Copies(sites=[], lost=True))
                context.instruct(Log("storage", f"every copy of {root[:12]} has been destroyed"))
                self._tell_owners_of_lost_output(root)
            elif set(copying.done) - set(self._replication.holders(root)) or copying.durable:
                self._replication.record(copying)
            for site in copying.done:
                self._replication.storage[site].doubtful.discard(root)
            if copying.lost or copying.durable:
                self._replication.end(self._repairs.pop(root))
                for chores in self._chores.values():
                    chores.suspects.discard(root)
                self._survey_at_s = min(self._survey_at_s, context.now_s)

    def tick(self, incarnations: Incarnations) -> None:
        context = self._context
        now_s, timing = context.now_s, context.timing
        spanned = {site for active in incarnations.active.values() if len(active.sites) > 1 for site in active.sites}
        for site, chores in self._chores.items():
            # The stores pace their copies as soon as they hear that a job spans.
            if not chores.probing and (now_s >= chores.probe_at_s or spanned - chores.spanned):
                chores.probing, chores.probe_at_s = True, now_s + timing.probe_gap_s
                chores.probing_after_s = chores.collected_since_s
                chores.spanned = spanned
                context.instruct(ProbeStorage(site, sorted(spanned)))
            storage, audit = self._replication.storage[site], now_s >= chores.audit_at_s
            audit |= storage.needs_audit
            wanted = (audit or chores.garbage_marks != context.garbage_marks) and now_s >= chores.rested_at_s
            ready = storage.reachable and storage.usage.servers_up and chores.collecting_since_s is None
            # Until all verdicts are taken in, the records name holders that a collection must not rely on.
            if ready and not self.has_verdicts_left and (wanted or storage.needs_room):
                chores.collecting_since_s, chores.garbage_marks = now_s, context.garbage_marks
                chores.auditing, storage.needs_room, storage.needs_audit = audit, False, False
                storage.arrived.clear()
                if audit:
                    chores.audited_disks = dict(chores.disks)
                    gap_s = len(context.tables.copies) / ROOTS_PER_AUDIT_LEASE * timing.lease_s
                    chores.audit_at_s = now_s + min(max(gap_s, timing.shortest_audit_gap_s), timing.longest_audit_gap_s)
                context.instruct(Collect(site, audit))
        if now_s >= self._survey_at_s:
            self._survey_at_s = now_s + timing.lease_s
            self._survey()
        self._fill_standbys()

    def _fill_standbys(self) -> None:
        """A job that waits for a silent site can then restart elsewhere as soon as that is given up."""
        context, replication = self._context, self._replication
        for name, site in context.scheduler.standbys().items():
            if not ((job := context.tables.jobs.at_hand(name)) and job.kept):
                continue
            if site in replication.holders(root := job.kept[-1].root):
                context.tell(StandbyFilled(job=name, site=site))
            elif root not in self._repairs and len(self._repairs) < MAX_REPAIRS and not replication.is_lost(root):
                self._begin_repair(root, Urgency.REPAIR, site)

    def _survey(self) -> None:
        """Starts repairs of the roots that have too few copies, and ends those of roots that nobody needs."""
        context, replication = self._context, self._replication
        limit_s = context.timing.absent_storage_s
        present = {site for site in replication.storage if self._away_for_s(site) < limit_s}
        present -= {site for site, storage in replication.storage.items() if storage.is_unverifiable}

        def lacks_a_copy(sites: list[str], is_lost: bool) -> bool:
            return not is_lost and len(present.intersection(sites)) < context.deployment.copies

        short = {root for root, copies in self._archived.others.items() if lacks_a_copy(copies.sites, copies.lost)}
        groups = [group for group in self._archived.groups() if lacks_a_copy(group.sites, group.is_lost)]
        for site, chores in self._chores.items():
            short.update(root for root in chores.suspects if not replication.is_lost(root))
            if chores.doubt_since_s is not None and chores.doubt_since_s < context.now_s - context.timing.patience_s:
                short.update(root for root in replication.storage[site].doubtful if not replication.is_lost(root))
        for storage in replication.storage.values():
            storage.notices.pop("repair", None)
        if not (short or groups or self._repairs or any(each.archived_suspects for each in self._chores.values())):
            return
        needed, copies = self._needed_roots(), context.tables.copies
        for root in [root for root in self._repairs if root not in needed and root not in self._archived]:
            replication.end(self._repairs.pop(root))
        needed |= dict.fromkeys(sorted(filter(self._archived.__contains__, short)))
        shared = (root for root in needed if root in self._archived and root in copies)
        in_groups = {root for root in shared if lacks_a_copy(copies[root].sites, copies[root].lost)}
        urgent = [root for root in needed if root in short or root in in_groups]
        if count := len(urgent) - len(in_groups) + sum(group.count for group in groups):
            lacking = [storage for storage in replication.storage.values() if storage.doubtful or storage.lost_copies]
            for storage in lacking or replication.storage.values():
                storage.notices["repair"] = f"repairing: {count:,} inputs, checkpoints or outputs lack a copy"
        else:
            for storage in replication.storage.values():
                storage.lost_copies = False
        # A stuck repair stays, and tries again by itself, but must not keep other repairs waiting.
        stuck = sum(copying.trouble is not None for copying in self._repairs.values())
        room = min(MAX_REPAIRS + stuck, 32 * MAX_REPAIRS) - len(self._repairs)
        in_turn = itertools.chain(urgent, *(group.roots() for group in groups), self._take_archived_suspects())
        for root in itertools.islice((root for root in in_turn if root not in self._repairs), max(0, room)):
            self._begin_repair(root, Urgency.REPAIR)

    def _take_archived_suspects(self) -> Iterator[Digest]:
        for chores in self._chores.values():
            while chores.archived_suspects:
                root, _ = chores.archived_suspects.popitem()
                if root in self._archived and not self._replication.is_lost(root):
                    yield root

    def _needed_roots(self) -> dict[Digest, None]:
        """Those of the jobs that are not archived, the most urgent first."""
        index, specs = self._context.tables.index, self._context.tables.specs
        begun, ended = (
            [root for job in jobs.values() for root in counted_roots(job, specs[job.id])]
            for jobs in (index.begun, index.ended)
        )
        removed = (root for side in self._context.tables.removed_side_jobs.values() for root in side.roots)
        return dict.fromkeys([*begun, *index.fresh_inputs, *ended, *removed])

    def _begin_repair(self, root: Digest, urgency: Urgency, standby: str | None = None) -> None:
        sources = self._replication.stored(root).sites
        prefer = [*sources, *self._replication.holders(root)]  # a site with one new disk still has most of it
        prefer = [standby, *prefer] if standby else prefer
        self._repairs[root] = self._replication.begin(
            root, sources, prefer, self._note_change, urgency=urgency, is_repair=True
        )
        self._repairs[root].is_standby = standby is not None

    def _note_change(self) -> None:
        self._repairs_changed = True

    def _tell_owners_of_lost_output(self, root: Digest) -> None:
        for job in self._owners_of_output(root):
            self._context.apply(job, OutputAudited(is_lost=True))
            self._context.narrate(job, "lost", OUTPUT_DESTROYED)

    def _owners_of_output(self, root: Digest) -> list[Job]:
        tables = self._context.tables
        archived = (tables.jobs[name] for name in tables.archive.jobs_with_output(root))
        return [job for job in [*tables.index.ended.values(), *archived] if job.output == root]
