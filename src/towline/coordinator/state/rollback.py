"""Noticing that the records are older than what the sites have seen, and going on from there.

Carrying on as if nothing had happened would reuse epochs and job ids, and collect data that the lost records name. So
the coordinator stores the fact and does nothing more, in this term or a later one, until the loss is accepted.

- If a promise is among what was lost, as when everything is put back from a backup, only an admin can accept it.
- A lone coordinator may lose other commits with its disk. It accepts that by itself, once its term is proven and the
  agents have had their say.
- Such a commit may hold an epoch that is still leased. So until every agent has shown that it knows of none, or a lease
  has passed, only unbroken leases are renewed. An incarnation that has one can have no successor.
- Until the agents have had their say, no user hears of jobs: an id that is given out now might be another job's.
- Nor is anything deleted or delivered: see `withheld.py`. Users are served after a lease in any case, but time alone
  never shows that records are current. So that wait counts only from when the first agent has been heard.
- A store or an agent that remembers other records is refused, and its evidence is not about these. But records that
  have no id yet, or drew it without asking that agent, cannot claim to be the deployment's, so they halt. New
  ones do not halt for a store that nothing ties to this deployment, since accepting that loss would delete its data.
- While only an admin can end the halt, the stores that are as old as the records are set aside: see
  `store/server/fence.py`. If the true records return before those stores' true disks, the stores count as down.
- The agents that knew of such an epoch may have lost their disks too: `epochs.py` sees that it is not used again.
"""

import math
import secrets

from msgspec.structs import replace

from towline.coordinator.state.context import Context
from towline.coordinator.state.identity import RecordsIdentity
from towline.coordinator.state.instructions import AnnounceHalt, Log
from towline.coordinator.state.nodes.agents import CLOCK_DRIFT
from towline.protocol.base import Refusal
from towline.protocol.site import SiteHello
from towline.protocol.store import Halt, Usage
from towline.store.api import StoreError

# Accepting a loss skips these many, which is more than the lost records can have used.
SKIPPED_TERMS = SKIPPED_EPOCHS = SKIPPED_JOBS = 1_000_000
SKIPPED_REVISIONS = 1_000_000_000
MAX_ACCEPTED_HALTS = 16


class RollbackRecovery:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._meta = meta = context.tables.meta
        self.identity = RecordsIdentity(context)
        self._first_revision, self._first_promised = meta.revision, meta.promised
        self._unheard = {name for name, site in context.deployment.sites.items() if site.agents}
        self._leased_until_s = context.now_s + max(meta.lease_s, context.timing.lease_s) * CLOCK_DRIFT
        self._unchecked = set(self._unheard)  # sites that have not shown yet what they were promised
        self._is_vouched_for = not meta.revision  # the stores refuse empty records that are not the first
        self._listens_until_s = math.inf
        self._first_hello_s = math.inf
        self._may_be_an_old_backup = meta.next_job > 1 and not meta.id
        self._has_announced_halt = False
        self._stores_halts: set[str] = set()  # for which stores have said in this term that they are set aside

    @property
    def is_in_doubt(self) -> bool:
        """Whether an epoch that these records lack may hold a lease."""
        return self._context.is_mirrored and bool(self._unheard) and self._context.now_s <= self._leased_until_s

    @property
    def is_halted(self) -> bool:
        return self._meta.behind is not None or self._context.term <= self._meta.skipped_terms

    @property
    def _may_catch_up(self) -> bool:
        return self._context.is_mirrored and self._context.replicated is None

    def require_current(self) -> None:
        if self._meta.behind is not None and self._may_catch_up:
            raise Refusal("its records are out of date, and it waits for the other sites' stores", "not_leader")
        if self._meta.behind is not None and not self._meta.is_harmless:
            raise Refusal(
                f"the coordinator's records are out of date, so it does nothing: {self._meta.behind}. Put back its "
                "newest disk, and the stores' too before you start any of them, or run `towline accept-loss` to go on "
                "without what was lost",
                "behind",
            )
        if self.is_halted:
            raise Refusal("this coordinator has lost its newest records, and is recovering", "not_leader")

    @property
    def _awaits_agents(self) -> bool:
        return bool(self._unchecked) and not self._is_vouched_for and self._context.now_s <= self._listens_until_s

    @property
    def _has_met_an_agent(self) -> bool:
        return self._first_hello_s < math.inf

    @property
    def is_trusted(self) -> bool:
        """Whether data may be deleted or overwritten on the word of these records, unless they have halted."""
        until_s = max(self._listens_until_s, self._first_hello_s + self._context.timing.lease_s)
        return self._is_vouched_for or not self._unchecked or self._context.now_s > until_s

    @property
    def has_waited_in_vain(self) -> bool:
        return not (self.is_trusted or self._awaits_agents or self._has_met_an_agent)

    @property
    def wait(self) -> str:
        return f"waits to hear from {', '.join(sorted(self._unchecked))} whether its records are current"

    def require_checked(self) -> None:
        if self._awaits_agents:
            raise Refusal(f"it {self.wait}", "not_leader")

    def require_trusted(self) -> None:
        self.require_current()
        if not self.is_trusted:
            raise Refusal(f"it {self.wait}", "not_leader")

    def settle(self) -> None:
        """For each batch while it has not halted."""
        self._begin_to_listen()
        if not self._first_revision:
            self.identity.settle([])
        elif not self._awaits_agents and (self._has_met_an_agent or not self._unchecked):
            self.identity.settle(sorted(self._unchecked))

    def _begin_to_listen(self) -> None:
        if not self._may_catch_up:  # before that, the other sites may not have been started yet
            self._listens_until_s = min(self._listens_until_s, self._context.now_s + self._context.timing.lease_s)

    def is_foreign(self, site: str, hello: SiteHello) -> bool:
        return self.identity.is_sure_of(site) and self.identity.differs(hello.records_id)

    def check_agent(self, site: str, hello: SiteHello) -> None:
        jobs = self._context.tables.jobs
        self._check_id(f"the agent at {site}", hello.records_id, site)
        self._first_hello_s = min(self._first_hello_s, self._context.now_s)
        if hello.heard_all:
            self._unheard.discard(site)
        # Promises of this term must not make up for lost ones, and a site hears of none before its first hello.
        if hello.highest_promise > (self._first_promised if site in self._unchecked else self._meta.promised):
            evidence = f"{site} knows that users were told of revision {hello.highest_promise}, which is not in them"
            self._halt(evidence, is_harmless=False)
        self._unchecked.discard(site)
        self._is_vouched_for |= hello.was_leased
        if hello.highest_term > self._context.term:
            self._halt(f"{site} has seen term {hello.highest_term}, and this is term {self._context.term}")
            self._meta.lost_term = max(self._meta.lost_term, hello.highest_term)
        term, revision = hello.obeyed
        if revision > (known := self._first_revision if term < self._context.term else self._meta.revision):
            self._halt(f"{site} has obeyed revision {revision}, and they were at {known}")
        for job, epoch in hello.highest_epochs.items():
            is_known = job in jobs and epoch <= max(jobs[job].epoch, self._meta.skipped_epochs)
            if not is_known and (job in jobs or (job.isdecimal() and int(job) >= self._meta.next_job)):
                self._halt(f"{site} has seen epoch {epoch} of job {job}, which is not in them")
                self._meta.epoch_floor = max(self._meta.epoch_floor, epoch)

    def check_store(self, result: object) -> None:
        # A store that has served a coordinator has its mirror too, unless that was a replica, which keeps none.
        is_harmless = self._first_revision > 0
        self._stores_halts.update(result.halts if isinstance(result, Usage) else ())
        if isinstance(result, StoreError) and result.code in ("behind", "fenced"):
            self._halt(str(result), is_harmless=is_harmless)
        elif isinstance(result, Usage) and result.foreign_id:
            if self._may_be_an_old_backup or not result.is_stranger:
                self._check_id("a store", result.foreign_id)
        elif isinstance(result, Usage) and result.highest_revision > self._meta.revision:
            evidence = f"a store has seen revision {result.highest_revision}, and they are at {self._meta.revision}"
            self._halt(evidence, is_harmless=is_harmless)

    def without_rash_advice(self, site: str, result: Usage | StoreError) -> Usage | StoreError:
        """A store that refuses these records asks for an empty disk. But it may be the records that are wrong."""
        may_be_wrong = not self.identity.lasting and (self.is_halted or self._may_catch_up)
        if isinstance(result, Usage) and result.foreign_id and may_be_wrong:
            return replace(result, problem=f"the data at {site} belongs to other records than this coordinator has")
        return result

    def _check_id(self, who: str, remembered: str, agents_site: str | None = None) -> None:
        if agents_site and not self.identity.differs(remembered):
            self.identity.confirm(agents_site)
        elif self.identity.differs(remembered) and not self.identity.is_sure_of(agents_site):
            self._halt(
                f"{who} belongs to other records, this deployment's lost ones or another deployment's",
                is_harmless=False,
            )
            self._meta.lost_id = self._meta.lost_id or remembered

    def recover(self) -> None:
        self._begin_to_listen()
        if (
            self._meta.is_harmless
            and self._context.replicated is not None
            and not (self.is_in_doubt or self._awaits_agents)
        ):
            self._context.instruct(Log("behind", "nothing that was promised is lost; every job restarts"))
            self.accept_loss()
        elif self._meta.behind is not None:
            self._announce_halt()

    def _announce_halt(self) -> None:
        meta = self._meta
        meta.halt = meta.halt or Halt(id=secrets.token_hex(8), revision=meta.revision)
        if not (meta.is_harmless or self._may_catch_up or self._has_announced_halt):
            self._has_announced_halt = True
            for site in self._context.deployment.storage_sites:
                self._context.instruct(AnnounceHalt(site, meta.halt))

    def accept_stores(self) -> None:
        """On an admin's word, the stores that are set aside serve with the disks that they have."""
        self._accept_halts(sorted(self._stores_halts))

    def _accept_halts(self, ids: list[str]) -> None:
        self._meta.accepted_halts = [*dict.fromkeys(self._meta.accepted_halts + ids)][-MAX_ACCEPTED_HALTS:]

    def accept_loss(self) -> None:
        """Ends the term. The next one stops every incarnation, and restarts each job from what it still has."""
        meta = self._meta
        if self._may_catch_up:
            self.require_current()
        elif meta.behind is not None:
            self.require_checked()
            # The lost records may have accepted losses of their own, as after an earlier restore of the same backup.
            # The term may have followed theirs already, so the revision tells how often these records have skipped.
            term = self._context.term
            all_skips = 1 + max(meta.lost_term, term) // SKIPPED_TERMS
            skips = max(1, all_skips - meta.revision // SKIPPED_REVISIONS)
            meta.skipped_terms, meta.lost_term = all_skips * SKIPPED_TERMS + term % SKIPPED_TERMS, 0
            meta.skipped_epochs = max(meta.skipped_epochs, meta.epoch_floor) + skips * SKIPPED_EPOCHS
            meta.next_job += skips * SKIPPED_JOBS
            meta.first_job_after_loss = meta.next_job
            meta.revision += skips * SKIPPED_REVISIONS
            meta.outlast_leases = True
            meta.restored_term = meta.restored_term if meta.is_harmless else meta.skipped_terms
            meta.promised = meta.promised if meta.is_harmless else meta.revision
            if meta.halt and not meta.is_harmless:
                self._accept_halts([meta.halt.id])
            meta.behind, meta.is_harmless, meta.halt = None, False, None
            if meta.lost_id:
                self.identity.adopt(meta.lost_id)
                meta.lost_id = ""

    def _halt(self, evidence: str, *, is_harmless: bool = True) -> None:
        """Records the evidence and halts.

        A leader that has merely been deposed cannot commit this, so nobody sees it.
        """
        if not self.is_halted or (self._meta.is_harmless and not is_harmless):
            self._meta.behind, self._meta.is_harmless = evidence, is_harmless and self._context.is_mirrored
            self._context.instruct(Log("behind", f"the records are out of date: {evidence}"))
