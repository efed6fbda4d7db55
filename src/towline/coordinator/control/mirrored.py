"""SQLite with mirrors on store servers, so that a lone coordinator survives the loss of its disk, or an older one.

The mirrors are two servers at each of up to three sites. Those away from the coordinator's own site are *witnesses*;
with one site, all are.

- A commit goes to the local disk, and then to the mirrors. It waits only for those within reach, so that leases and
  moves go on without them. It is `replicated` once its term is proven and a witness has it.
- A term begins once the mirrors of all sites but one have answered, from the best records among them and the disk.
- A term is *proven* once every witness has answered with no better records, and one of them has taken the term's
  number. It then holds all that was ever replicated, and no other proven term has its number. If the records were
  last proven at another site, or never, other mirrors may have been their witnesses, so all must answer.
- A server that has been added, and has never acknowledged a commit, need not answer: see `witnesses.py`.
- Where a second voter can be had for each commit, any one witness need not answer: see `quorum.py`.
- Records are ranked by their newest proven commit. So what an unproven term adds never hides a replicated commit.
- But records that have halted never replace a copy that has got further: see `standing.py`.
- A copy is checked against its checksum before it is used or passed on. A damaged one counts as empty, and with a
  damaged disk no term begins until a mirror has intact records. Mirrors are written afresh every few hours, so that
  damage does not wait in one unseen.
- A mirror of another deployment's records counts as empty, and is never written. A disk that has no id yet takes that
  of the mirrors, if they agree. If one was last served under another authority, that takes the operator's word.
- Replicated coordinators keep no mirrors, and have given up all records from before them. So a mirror that is older
  than their term counts as empty, and no term begins on such a disk.

Commits that are not replicated can be lost with the disk. `state/committed_statuses.py` shows users nothing that
must last until it is replicated, and `state/rollback.py` recovers from the loss of the rest.
"""

import asyncio
import contextlib
import itertools
import logging
import math
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from towline.coordinator.control.api import Changes, ControlStore, Deposed, Follower, Term
from towline.coordinator.control.checksum import Damaged
from towline.coordinator.control.lineage import (
    LAST_COMMIT_KEY,
    LINEAGE_KEY,
    CheckedRecords,
    LastCommit,
    Lineage,
    check_in_slices,
    read_last_commit,
)
from towline.coordinator.control.mirror import Claim, Mirror, ask_claim, read_all
from towline.coordinator.control.quorum import QUORUM_KEY, AgentVoter, Name, Quorum, Voter, address_of, choose_voters
from towline.coordinator.control.standing import Standing
from towline.coordinator.control.witnesses import WITNESSES_KEY, Witnesses
from towline.coordinator.state.tables import META_KEY, read_meta
from towline.host.backoff import growing_waits
from towline.host.tasks import cancel_all, together, watched
from towline.net.network import Network
from towline.protocol.base import Endpoint
from towline.store.api import StoreError
from towline.store.fleet import Fleet
from towline.store.remote import Server

log = logging.getLogger(__name__)

MAX_SITES, SERVERS_PER_SITE = 3, 2
REWRITE_ONE_MIRROR_EVERY_S = 3600.0
_SITE_KEY = "~at"  # of the coordinator that last proved the records. Earlier releases stored none
_OWN_KEYS = LINEAGE_KEY, LAST_COMMIT_KEY, _SITE_KEY, WITNESSES_KEY, QUORUM_KEY


def _lasting_id(records: Changes) -> str:
    meta = read_meta(records)
    return meta.id if meta.is_id_lasting else ""


async def _holds_more(server: Server, lineage: Lineage, standing: Standing) -> bool:
    """Whether records of that standing give way to the mirror's. Only halted ones ever do, so it is seldom read."""
    if standing.is_halted and lineage.revision:
        with contextlib.suppress(Damaged):
            return standing.gives_way_to(Standing.of((await read_all(server, lineage)).records))
    return False


async def _outdone(best: CheckedRecords, mirrors: dict[Server, Lineage], own: CheckedRecords | None) -> set[Lineage]:
    """If the best copy by rank gives way to some others, returns it and all the rest."""
    standing = Standing.of(best.records)
    further = {lineage for server, lineage in mirrors.items() if await _holds_more(server, lineage, standing)}
    if own and standing.gives_way_to(Standing.of(own.records)):
        further.add(own.lineage)
    return {*mirrors.values(), own.lineage if own else Lineage()} - further if further else set()


@dataclass
class _Distrust:
    """The mirrors whose claims are worthless."""

    own_id: str
    consent: Path | None  # if this file exists, records from under another authority are this deployment's
    damaged: set[Server] = field(default_factory=set)
    strangers: set[Lineage] = field(default_factory=set)  # of foreign records on servers that remember no id
    outdone: set[Lineage] = field(default_factory=set)  # halted records that give way, and copies that are no better
    replicas_terms: dict[str, int] = field(default_factory=dict)  # by the records' id

    async def ask(self, server: Server) -> Claim:
        """What one server knows of replicas goes for all, since another may have been down in their time."""
        claim = await ask_claim(server)
        if claim.records_id and claim.replicas_term > self.replicas_terms.get(claim.records_id, 0):
            self.replicas_terms[claim.records_id] = claim.replicas_term
        return claim

    def is_foreign(self, claim: Claim) -> bool:
        return claim.lineage in self.strangers or (bool(self.own_id) and claim.records_id not in ("", self.own_id))

    def awaits_consent(self, claim: Claim) -> bool:
        """A reused `path` looks just like the last copy of records whose authority was lost with their disk."""
        return claim.had_other_authority and not self.own_id and not (self.consent and self.consent.exists())

    def lineage(self, server: Server, claim: Claim) -> Lineage:
        if self.is_foreign(claim):
            return Lineage()
        if claim.lineage.term < (replicas_term := self.replicas_terms.get(claim.records_id, 0)):
            return Lineage(term=replicas_term)
        return Lineage(term=claim.lineage.term) if server in self.damaged else self.unless_outdone(claim.lineage)

    def unless_outdone(self, lineage: Lineage) -> Lineage:
        return Lineage(term=lineage.term) if lineage in self.outdone else lineage

    def require_one_owner(self, claims: dict[Server, Claim]) -> None:
        if all(map(self.is_foreign, claims.values())):
            raise Deposed("its `path` holds another deployment's records than the stores do: give it an empty one")
        owners = {server: claim.records_id for server, claim in claims.items() if claim.records_id}
        if not self.own_id and len(set(owners.values())) > 1:
            listed = ", ".join(f"{server} has {owner[:8]}" for server, owner in owners.items())
            raise Deposed(f"the stores hold the records of several deployments ({listed}): give the strays empty paths")
        if doubtful := [str(server) for server, claim in claims.items() if self.awaits_consent(claim)]:
            raise Deposed(
                f"the data at {', '.join(doubtful)} was last served under other credentials. If it is another "
                "deployment's, give that server an empty `path`. If this deployment has lost its coordinator's disk "
                f"and replaced all its credentials, create the file {self.consent}"
            )


class MirroredStore:
    def __init__(self, local: ControlStore, network: Network, consent: Path | None = None) -> None:
        self._local, self._network, self._consent = local, network, consent
        self._fleet = Fleet(network)
        self._wait_s = network.deployment.timing.mirror_wait_s
        self._copies = network.deployment.copies
        sites = network.deployment.storage_sites[:MAX_SITES]
        self._servers = [server for site in sites for server in self._fleet.servers(site)[:SERVERS_PER_SITE]]
        self._witnesses = [each for each in self._servers if each.site != network.identity.site] or self._servers
        self._term: MirroredTerm | None = None
        self._surveyed: dict[Server, Lineage] | None = None  # the answers so far, during a survey

    @property
    def awaited(self) -> str:
        if self._surveyed is not None:
            silent = [server for server in self._servers if server not in self._surveyed]
        else:
            silent = self._term.unheard if self._term else []
        if not silent:
            return ""
        return (
            f"it waits for {', '.join(map(str, silent))}, which may hold newer records than its own disk. Start each, "
            "with an empty `path` if its disk is gone for good"
        )

    async def campaign(self, above: int = 0, follower: Follower | None = None) -> Term:
        term = await self._local.campaign(above)  # so that a standby asks the mirrors only once it is its turn
        records = await term.load()
        own: CheckedRecords | None = None
        try:
            own = await check_in_slices(records)
        except Damaged as damage:
            log.error("this disk is damaged, so the records must come from a mirror: %s", damage)
        distrust = _Distrust(_lasting_id(own.records) if own else "", self._consent)
        better, highest_term = await self._find_better(own, distrust)
        if term.number <= highest_term:
            term = await self._local.campaign(highest_term)
        if better:
            await term.commit(dict.fromkeys(records) | better.records)
        if (current := better or own) is None:
            raise Deposed("its disk is damaged, and no mirror has intact records: restore a backup")
        distrust.own_id = _lasting_id(current.records)
        if follower is not None:
            await follower.absorb(current.records)
            await follower.absorb(dict.fromkeys(_OWN_KEYS))
        self._term = MirroredTerm(term, current, self._servers, self._witnesses, distrust, self._network)
        await self._term.begin()
        return self._term

    async def _find_better(self, own: CheckedRecords | None, distrust: _Distrust) -> tuple[CheckedRecords | None, int]:
        """Returns intact records that are better than the disk's, and the highest term seen."""
        while True:
            own_lineage = distrust.unless_outdone(own.lineage) if own else Lineage()
            found = await self._survey(own is not None and not own.records, distrust)
            if own_lineage.term < distrust.replicas_terms.get(distrust.own_id, 0):
                raise Deposed(
                    "its `path` holds records from before the deployment had several coordinators. Jobs cannot be "
                    "carried over: undo the edit. To give up all jobs and their data, name an empty `path`, and run "
                    "`towline accept-loss`"
                )
            highest_term = max(lineage.term for lineage in found.values())
            best, lineage = max(found.items(), key=lambda item: item[1].rank)
            if lineage.rank <= own_lineage.rank:
                if own and (outdone := await _outdone(own, found, own)):
                    distrust.outdone |= outdone
                    continue
                return None, highest_term
            try:
                better = await read_all(best, lineage)
            except Damaged as damage:
                log.error("the mirror on %s is damaged, and will be written again: %s", best, damage)
                distrust.damaged.add(best)
                continue
            if distrust.own_id not in ("", read_meta(better.records).id):
                distrust.strangers.add(lineage)
                continue
            if outdone := await _outdone(better, found, own):
                distrust.outdone |= outdone
                continue
            log.warning(
                "this disk was at revision %d; catching up to %d from %s", own_lineage.revision, lineage.revision, best
            )
            return better, highest_term

    async def close(self) -> None:
        if self._term:
            await self._term.resign()
        await self._fleet.close()
        await self._local.close()

    def _suffice(self, found: dict[Server, Lineage], is_new: bool) -> bool:
        """Whether enough mirrors have answered for a term to begin.

        An empty mirror may have lost its disk, so its answer does not count unless the deployment seems to be new.
        """
        is_new = is_new and not any(lineage.term for lineage in found.values())
        unsure = {each.site for each in self._servers if each not in found or not (found[each].revision or is_new)}
        return len(found) == len(self._servers) or len(unsure) < self._copies

    async def _survey(self, is_new: bool, distrust: _Distrust) -> dict[Server, Lineage]:
        """Asks every mirror for its lineage. Once enough have answered, it waits only briefly for the rest."""
        found: dict[Server, Lineage] = {}
        self._surveyed = found
        claims: dict[Server, Claim] = {}
        enough = asyncio.Event()

        async def ask(server: Server) -> None:
            for retry_s in growing_waits():
                with contextlib.suppress(StoreError):
                    claims[server] = await distrust.ask(server)
                    found.update((each, distrust.lineage(each, claim)) for each, claim in claims.items())
                    break
                await asyncio.sleep(min(retry_s, self._wait_s / 4))
            if self._suffice(found, is_new):
                enough.set()

        asking = [watched(asyncio.create_task(ask(server))) for server in self._servers]
        try:
            while not enough.is_set():
                try:
                    async with asyncio.timeout(8 * self._wait_s):
                        await enough.wait()
                except TimeoutError:
                    silent = ", ".join(str(server) for server in self._servers if server not in found)
                    log.warning("cannot tell whether this disk is current until a mirror answers: %s", silent)
            await asyncio.wait(asking, timeout=self._wait_s)
        finally:
            self._surveyed = None
            for task in asking:
                task.cancel()
        distrust.require_one_owner({server: claims[server] for server in self._servers if server in claims})
        return found


class MirroredTerm:
    def __init__(
        self,
        local: Term,
        current: CheckedRecords,
        servers: list[Server],
        witnesses: list[Server],
        distrust: _Distrust,
        network: Network,
    ) -> None:
        site = network.identity.site
        self.number, self.limit_bytes, self.confirm = local.number, local.limit_bytes, local.confirm
        self._local, self._network, self._wait_s = local, network, network.deployment.timing.mirror_wait_s
        self._first = self._lineage = first = current.lineage
        self._checksum, self._distrust = current.checksum, distrust
        # What a mirror lacks of the records that the term began with, by the lineage that it may have.
        self._lacking: dict[Lineage, Changes] = {first: {}}
        if last := read_last_commit(current.records):
            self._lacking[last.before] = {key: current.records.get(key) for key in last.keys}
        self._standing = Standing.of(current.records)
        self._is_proven = False
        self._first_proven = math.inf  # the revision of the term's first commit after it was proven
        self._overtaken = asyncio.Event()
        self._writing = asyncio.Lock()
        self._loads: dict[object, dict[str, bytes | None]] = {}  # what has been committed during each that is under way
        self._progress = asyncio.Event()
        # Each with the event that wakes its sender.
        self._mirrors = {Mirror(server, first.revision): asyncio.Event() for server in servers}
        proven_at = current.records.get(_SITE_KEY)
        has_same_witnesses = first.proven != (0, 0) and proven_at in (None, site.encode())
        listed = current.records.get(WITNESSES_KEY) if has_same_witnesses else None
        self._witnesses = Witnesses([mirror for mirror in self._mirrors if mirror.server in witnesses], listed)
        self._must_hear_all = not has_same_witnesses
        self._with_proof = {} if proven_at == site.encode() else {_SITE_KEY: site.encode()}
        self._agents: list[AgentVoter] = []
        voters = choose_voters(network.deployment, site, [Name("store", each.site, each.index) for each in witnesses])
        self._quorum = Quorum(current.records.get(QUORUM_KEY), voters, self._make_voter)
        self._tasks: list[asyncio.Task[None]] = []

    def _make_voter(self, name: Name) -> Voter | None:
        if name.role == "store":
            return next((each for each in self._mirrors if (each.server.site, each.server.index) == name[1:]), None)
        if (address := address_of(self._network.deployment, name)) is None:
            return None
        self._agents.append(agent := AgentVoter(self._network, Endpoint(name.site, address), self.number, self._first))
        return agent

    @property
    def unheard(self) -> list[Server]:
        """The mirrors that may hold a promise which this term lacks."""
        if self._is_proven or (self._quorum.vouches and not self._must_hear_all):
            return []
        to_hear = list(self._mirrors) if self._must_hear_all else self._witnesses.to_hear
        return [mirror.server for mirror in to_hear if not mirror.heard]

    async def begin(self) -> None:
        await self._write({})
        works = [*itertools.starmap(self._follow, self._mirrors.items()), self._prove(), self._rewrite_mirrors()]
        works += [agent.follow(self._progress.set) for agent in self._agents]
        self._tasks = [watched(asyncio.create_task(work)) for work in works]
        await self._mirrored()

    async def load(self) -> dict[str, bytes]:
        records, _ = await self._load_checked()
        for key in _OWN_KEYS:
            records.pop(key, None)
        return records

    async def _load_checked(self, mirror: Mirror | None = None) -> tuple[dict[str, bytes], Lineage]:
        """Damage ends the term, and the next one catches up from a mirror.

        Commits go on meanwhile, or leases would run out. `mirror`, which is to be refilled, notes the later ones.
        """
        meanwhile = self._loads[token := object()] = {}
        try:
            records = await self._local.load()
            async with self._writing:
                lineage = self._lineage
        finally:
            del self._loads[token]
        if mirror:
            mirror.restart(lineage.revision)
        for key, value in meanwhile.items():
            if value is None:
                records.pop(key, None)
            else:
                records[key] = value
        try:
            if (await check_in_slices(records)).lineage != lineage:
                raise Damaged("its disk has lost its newest commits")
        except Damaged:
            self._overtaken.set()
            raise
        return records, lineage

    async def commit(self, changes: Changes) -> None:
        await self._write(changes)
        if META_KEY in changes:
            self._standing = Standing.of(changes)
        if META_KEY in changes and not self._distrust.own_id:
            self._distrust.own_id = _lasting_id(changes)
        await self._mirrored()

    async def replicated(self) -> None:
        revision = self._lineage.revision
        while not self._is_witnessed(revision) or not self._ask_quorum(max(revision, int(self._first_proven))):
            await self._await_progress()

    def _ask_quorum(self, revision: int) -> bool:
        """An agent's mark is raised only for commits that somebody waits for, since each costs it a sync."""
        for agent in self._agents:
            agent.raise_to(revision)
        return self._quorum.has(revision)

    async def ended(self) -> None:
        """A mirror that was away at the start may turn out to be ahead. The next term catches up from it."""
        await self._overtaken.wait()

    async def resign(self) -> None:
        await cancel_all(self._tasks)
        await self._local.resign()

    async def _write(self, changes: Changes) -> None:
        async with self._writing:
            revision = self._lineage.revision + 1
            proven = (self.number, revision) if self._is_proven else self._lineage.proven
            if self._is_proven and self._first_proven == math.inf:
                changes = {**changes, **self._with_proof, **self._witnesses.record()}
            changes = {**changes, LAST_COMMIT_KEY: msgspec.msgpack.encode(LastCommit(self._lineage, list(changes)))}
            self._checksum.apply(changes)
            lineage = Lineage(self.number, revision, proven).with_checksum(self._checksum)
            changes = {**changes, LINEAGE_KEY: msgspec.msgpack.encode(lineage)}
            await self._local.commit(changes)
            self._lineage = lineage
            for meanwhile in self._loads.values():
                meanwhile.update(changes)
            if proven == (self.number, revision):
                self._first_proven = min(self._first_proven, revision)
            for mirror, news in self._mirrors.items():
                mirror.add(changes)
                news.set()

    async def _prove(self) -> None:
        while self.unheard or all(each.revision < 0 for each in self._witnesses.counting) or not self._quorum.has(0):
            await self._await_progress()
        self._is_proven = True
        try:
            await self._write({})
            await together([self._add_witnesses(), self._change_voters()])
        except Deposed:
            self._overtaken.set()

    async def _add_witnesses(self) -> None:
        while not self._witnesses.are_all_counting:
            if self._witnesses.advance(self._lineage.revision):
                await self._write(self._witnesses.record())
            else:
                await self._await_progress()

    async def _change_voters(self) -> None:
        while not self._quorum.is_as_wanted:
            if self._quorum.is_changing or self._quorum.begin_change():
                await self._write(self._quorum.record())
                await self.replicated()
                self._quorum.end_change()
                await self._write(self._quorum.record())
                self._progress.set()
            else:
                await self._await_progress()

    async def _rewrite_mirrors(self) -> None:
        for mirror, news in itertools.cycle(self._mirrors.items()):
            await asyncio.sleep(REWRITE_ONE_MIRROR_EVERY_S)
            mirror.restart(None)
            news.set()

    def _is_witnessed(self, revision: int) -> bool:
        return any(each.revision >= max(revision, self._first_proven) for each in self._witnesses.counting)

    async def _mirrored(self) -> None:
        revision = self._lineage.revision

        def lagging() -> list[Mirror]:
            behind = [mirror for mirror in self._mirrors if mirror.revision < revision and mirror.in_reach]
            return [] if self._is_witnessed(revision) else behind

        try:
            async with asyncio.timeout(self._wait_s):
                while lagging():
                    await self._await_progress()
        except TimeoutError:
            for mirror in lagging():
                mirror.in_reach = False

    async def _await_progress(self) -> None:
        self._progress.clear()
        await self._progress.wait()

    async def _follow(self, mirror: Mirror, news: asyncio.Event) -> None:
        retries = growing_waits()
        while not self._overtaken.is_set():
            news.clear()
            try:
                await self._bring_up(mirror)
                mirror.in_reach, retries = True, growing_waits()
            except (StoreError, Deposed) as error:
                if mirror.in_reach:
                    log.warning("the mirror on %s falls behind: %s", mirror.server, error)
                mirror.in_reach = False
                if isinstance(error, StoreError) and error.code == "fenced":
                    self._overtaken.set()
                self._progress.set()
                await asyncio.sleep(next(retries))
                continue
            self._progress.set()
            if mirror.base is not None:
                # Even with no news it is asked now and then, in case it has lost its disk.
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(8 * self._wait_s):  # Python 3.11's wait_for can lose a cancellation
                        await news.wait()

    async def _bring_up(self, mirror: Mirror) -> None:
        if self._standing.is_halted and (await ask_claim(mirror.server)).lineage.term != self.number:
            mirror.restart(None)  # its newest disk may be back, and an update checks only the revision
        if not mirror.heard or mirror.base is None:  # it is a waste to load everything for one that is away
            claim = await self._distrust.ask(mirror.server)
            if self._distrust.awaits_consent(claim):
                raise StoreError("it was last served under other credentials", "fenced")
            if self._distrust.is_foreign(claim):
                mirror.heard = True
                mirror.restart(None)
                raise StoreError("it holds another deployment's records")
            held = self._distrust.lineage(mirror.server, claim)
            if held.proven > self._lineage.proven or (held.term >= self.number and not mirror.heard):
                raise StoreError(f"it holds term {held.term}, revision {held.revision}", "fenced")
            if await _holds_more(mirror.server, held, self._standing):
                raise StoreError("it holds records that have got further than these halted ones", "fenced")
            if not mirror.heard:
                mirror.had_proven_records = 0 < held.proven[0] == held.term
            # Two unproven terms may share a number, so equal marks do not always mean equal records.
            if held in self._lacking and 0 < held.proven[0] == held.term:
                mirror.go_back(held.revision, self._lacking[held])
            else:
                mirror.restart(None)
            mirror.heard = True
        if mirror.base is not None:
            return await mirror.update(mirror.base, self._lineage.mark)
        records, lineage = await self._load_checked(mirror)
        await mirror.refill(records, lineage.mark)
        self._distrust.damaged.discard(mirror.server)
