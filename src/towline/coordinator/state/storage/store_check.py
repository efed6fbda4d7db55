"""Tells `towline apply` what would be lost with the stores of some sites.

The records alone cannot tell, since a disk may have been emptied a moment ago. So the other sites are audited first.
"""

from towline.coordinator.state.admission import lies_below
from towline.coordinator.state.context import Context
from towline.coordinator.state.delivery.inherited_deliveries import deliveries_read_by, named_givers
from towline.coordinator.state.records import Job
from towline.coordinator.state.storage.replication import Replication
from towline.coordinator.state.storage.retention import counted_roots
from towline.coordinator.state.storage.store_maintenance import StoreMaintenance
from towline.protocol.api import CheckStores, StoresChecked
from towline.protocol.base import Digest, JobId, Refusal
from towline.protocol.delivery import roots_for
from towline.protocol.deployment import USER_FIELD
from towline.protocol.identity import Identity
from towline.protocol.jobs import Delivery

_MOST_NAMED = 10


class StoreCheck:
    def __init__(self, context: Context, replication: Replication, maintenance: StoreMaintenance) -> None:
        self._context, self._replication, self._maintenance = context, replication, maintenance
        self._token, self._asked_s = "", context.now_s

    def answer(self, who: Identity, request: CheckStores) -> StoresChecked:
        if who.role != "admin":
            raise Refusal("only an admin may have the stores checked", "denied")
        storage, leaving = self._replication.storage, set(request.without)
        absent = [site for site, each in storage.items() if not each.has_all_servers]
        if not leaving:
            return StoresChecked(absent=absent, delivering=self._deprived_by(request))
        if request.token != self._token:
            self._token, self._asked_s = request.token, self._context.now_s
            self._maintenance.audit_all()
        others = storage.keys() - leaving - set(absent)
        audits = {site: self._maintenance.audit_since(site, self._asked_s) for site in others}
        if None in audits.values() or self._maintenance.has_verdicts_left:
            return StoresChecked(absent=absent, is_auditing=True)
        # An audit needs a witness. If the only one is a dead server that is to be replaced, the records must do.
        has_excuse = not leaving.isdisjoint(absent)
        sound = {site for site in others if (audits[site] or has_excuse) and storage[site].replaced_at_s is None}
        count, jobs = self._dependents(leaving, sound)
        return StoresChecked(absent=absent, last_copies=count, jobs=sorted(jobs, key=int)[:_MOST_NAMED])

    def _deprived_by(self, request: CheckStores) -> list[JobId]:
        """The stores drop delivered files, so the job, and each that gets its files, reads them at the destination."""
        tables = self._context.tables
        jobs = sorted(tables.jobs.values(), key=lambda job: int(job.id)) if request.leaving or request.roots else []
        readers = {
            job.id
            for job in jobs
            for each in deliveries_read_by(tables.specs[job.id])
            if self._is_cut_off(job, each, request)
        }
        for job in jobs:
            if not readers.isdisjoint(named_givers(tables.specs[job.id])):
                readers.add(job.id)
        unended = (job.id for job in jobs if job.outcome is None or job.awaits_delivery(tables.specs[job.id]))
        return [name for name in unended if name in readers][:_MOST_NAMED]

    def _is_cut_off(self, job: Job, delivery: Delivery, request: CheckStores) -> bool:
        site, deployment = delivery.site, self._context.deployment
        if site not in request.roots or site not in deployment.sites:
            return site in request.leaving
        left = (root.replace(USER_FIELD, job.user) for root in request.roots[site])
        was_allowed = lies_below(delivery.directory, roots_for(deployment, site, job.user))
        return was_allowed and not lies_below(delivery.directory, left)

    def _dependents(self, leaving: set[str], sound: set[str]) -> tuple[int, set[JobId]]:
        """How many roots have no sound copy elsewhere, and some of their jobs. The archive is judged by its groups."""
        tables, storage = self._context.tables, self._replication.storage
        archived = tables.archive.roots

        def depends(root: Digest) -> bool:
            holders = set(self._replication.holders(root))
            return bool(holders & leaving) and all(root in storage[site].doubtful for site in holders & sound)

        groups = [each for each in archived.groups() if leaving & set(each.sites) and sound.isdisjoint(each.sites)]
        roots = {root for site in sound for root in storage[site].doubtful if root in archived and depends(root)}
        examples = [*(next(group.roots()) for group in groups), *sorted(roots)][:_MOST_NAMED]
        jobs = {name for root in examples for name in tables.archive.some_jobs_with(root)}
        for job in tables.jobs.values():
            for root in filter(depends, counted_roots(job, tables.specs[job.id])):
                jobs.add(job.id)
                if root not in archived:
                    roots.add(root)
        return len(roots) + sum(group.count for group in groups), jobs
