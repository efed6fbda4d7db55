"""Getting a root whole at enough sites, and knowing where each root is.

A Copying never trusts what was known before it began: each site counts only once its store has answered that all of
the root is hash-checked and synced there.
"""

from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field
from math import inf

from towline.coordinator.state.context import Context, Stopwatch
from towline.coordinator.state.instructions import CallOff, MakeDurable
from towline.coordinator.state.records import Candidate, Copies
from towline.coordinator.state.storage.places import Place
from towline.coordinator.state.storage.repair_room import RepairRoom
from towline.protocol.base import Digest, JobId
from towline.protocol.intervals import doubled
from towline.protocol.jobs import Stored
from towline.protocol.stops import StorageTrouble
from towline.protocol.store import Hold, Usage
from towline.protocol.transfers import Urgency
from towline.store.api import StoreError

MORE_ROOM = 1.1  # a withdrawn copy returns early if there is this much more room than it had
_SLOW_READ_BYTES_S = 10e6  # a site that only reads a cut back reports no progress, and is given time for this rate
_SHARE_FOR_NEW_JOBS = 0.05  # of a site's storage, which repairs leave free during an outage


@dataclass
class Storage:
    """What the last probe of a site's storage showed."""

    usage: Usage = field(default_factory=Usage)
    fault: str | None = None
    notices: dict[str, str] = field(default_factory=dict)  # by their subject
    down_since_s: float | None = None
    up_since_s: float = float("-inf")
    replaced_at_s: float | None = None  # a disk has come back empty or older, and no audit has seen all of it since
    lost_copies: bool = False  # since repair last had nothing to do
    doubtful: set[Digest] = field(default_factory=set)  # roots with a part that is out of reach here
    unread: set[Digest] = field(default_factory=set)  # roots with a manifest that the last collection could not read
    arrived: set[Digest] = field(default_factory=set)  # found whole here since the last collection began
    measured_since_s: float = float("-inf")  # `usage` shows the effect of a collection that began then
    server_left_s: float = float("-inf")  # when a probe last missed a server that the probe before had found
    hung_since_s: dict[int, float] = field(default_factory=dict)  # the servers that it found hung
    whole_in_reach: set[Digest] = field(default_factory=set)  # while a server is away: roots found whole without it
    is_unverifiable: bool = False  # its collections have failed for so long that its copies are made again elsewhere
    repair_room: RepairRoom = field(default_factory=RepairRoom)
    # These are set by `room.py`.
    next_cut_bytes: int = 0  # the largest that a running job may bring
    needs_room: bool = False  # the next collection cannot wait
    needs_audit: bool = False  # and it is to give up the chunks that two of the site's servers hold
    keeps_caches: bool = True
    freeable_bytes: int = 0
    crowded_until_s: float = float("-inf")  # until then it takes another site's cut only if all of that fits

    @property
    def problem(self) -> str | None:
        return "; ".join(filter(None, (self.fault, *self.notices.values()))) or None

    @property
    def reachable(self) -> bool:
        return self.down_since_s is None

    @property
    def takes_writes(self) -> bool:
        return self.reachable and not self.usage.full

    @property
    def has_all_servers(self) -> bool:
        return self.reachable and self.usage.servers_up > 0 and not self.usage.servers_down


@dataclass(eq=False)
class Copying:
    root: Digest
    sources: list[str]
    targets: list[str]  # best first
    on_change: Callable[[], None]
    place: Place
    stuck: Stopwatch  # runs from a failure until data arrives again
    stuck_since_s: float = inf  # if it was stuck under an earlier leader, and no data has arrived since
    done: list[str] = field(default_factory=list)
    flying: dict[str, int] = field(default_factory=dict)  # tickets, by site
    tried_s: dict[str, float] = field(default_factory=dict)  # when the newest try began, by site
    failures: dict[str, tuple[float, StoreError]] = field(default_factory=dict)  # when and why, by site
    usage_before: dict[str, Usage] = field(default_factory=dict)  # of each site, when the copy began there
    # The sites that keep none of it for want of room: until when, and how many bytes were not enough.
    withdrawn: dict[str, tuple[float, int]] = field(default_factory=dict)
    withdrawals: int = 0
    too_large_for: set[str] = field(default_factory=set)  # the sites that have not begun it, for want of room
    size_bytes: int | None = None  # known once a site has it whole
    urgent: bool = False  # a user is waiting
    afresh: bool = False  # for an output, which no later checkpoint will check again
    hold: Hold | None = None  # under which it was written, if it is a cut that has yet to count
    cut_bytes: int = 0
    idle: dict[str, Stopwatch] = field(default_factory=dict)  # by site: since its try has last shown a sign of life
    stalls: int = 0  # the tries that were given up for showing none
    outdated: set[int] = field(default_factory=set)  # the tickets of tries whose success no longer proves anything
    has_missed_source: bool = False  # another site's try has failed while the cut's source was out of reach
    is_queued: bool = False  # it waits for its turn at a site
    is_repair: bool = False
    is_standby: bool = False  # a repair of a root that nobody doubts
    queued_at: set[str] = field(default_factory=set)  # where other repairs have been lent the room that it needs
    durable: bool = False
    lost: str | None = None  # why it can never become durable
    may_return: bool = False  # once it is lost, it is looked for again
    search_gap_s: float = 0.0  # from one such search to the next. It grows, since each may hash all that is left
    inexplicable_since_s: float | None = None  # stuck and whole nowhere, although the stores are well
    trouble: StorageTrouble | None = None

    @property
    def is_cut(self) -> bool:
        return self.hold is not None

    def stuck_for_s(self) -> float:
        return self.stuck.elapsed_s if self.trouble is not None and not self.durable else 0.0


class Replication:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._copies = context.tables.copies
        self._needed = context.deployment.copies
        self.storage = {site: Storage() for site in context.deployment.storage_sites}
        self.short_of_room: dict[JobId, str] = {}  # why, as `room.py` has found
        self.active: dict[Copying, None] = {}
        self._tickets: dict[int, tuple[Copying, str]] = {}

    def holders(self, root: Digest) -> list[str]:
        copies = self._copies.get(root)
        return [site for site in copies.sites if site in self.storage] if copies else []

    def stored(self, root: Digest) -> Stored:
        """Sites within reach come first. One whose disk has just been replaced is named only for want of another."""
        holders = self.holders(root)
        for site in holders:
            if (storage := self.storage[site]).replaced_at_s is not None or not storage.reachable:
                break
        else:  # every status asks this, and usually all is well
            return Stored(root=root, sites=holders)
        holders = [site for site in holders if self.storage[site].replaced_at_s is None] or holders
        return Stored(root=root, sites=sorted(holders, key=lambda site: not self.storage[site].reachable))

    def is_safe(self, root: Digest, without: str = "") -> bool:
        """Whether enough sites hold the root, with no sign of trouble at any of them."""
        return self._needed <= sum(
            (storage := self.storage[site]).reachable
            and (storage.has_all_servers or root in storage.whole_in_reach)
            and not storage.is_unverifiable
            and storage.replaced_at_s is None
            and root not in storage.doubtful
            for site in self.holders(root)
            if site != without
        )

    def is_lost(self, root: Digest) -> bool:
        return root in self._copies and self._copies[root].lost

    def any_reachable(self, sites: Sequence[str]) -> bool:
        return any(site in self.storage and self.storage[site].reachable for site in sites)

    def hindrance(self, sources: Sequence[str]) -> StorageTrouble | None:
        """Why nothing written at these sites could become durable now."""
        unfit = {site: each.fault for site, each in self.storage.items() if not each.takes_writes}
        if len(self.storage) - len(unfit) >= self._needed:
            unfit = {site: problem for site, problem in unfit.items() if site in sources}
        text = "; ".join(filter(None, unfit.values()))
        return StorageTrouble(text, any(self.storage[site].usage.full for site in unfit)) if text else None

    def room_bytes(self) -> int:
        """What could be stored with all its copies."""
        free_bytes = sorted((each.usage.free_bytes for each in self.storage.values()), reverse=True)
        return min(free_bytes[: self._needed], default=0)

    def is_whole_in_reach(self, copying: Copying) -> bool:
        """Whether a site that has confirmed the root still has in reach all the servers that it did so with."""

        def is_whole_at(site: str) -> bool:
            storage, root = self.storage[site], copying.root
            is_unchanged = storage.server_left_s < copying.tried_s[site] and root not in storage.doubtful
            return storage.has_all_servers or (storage.reachable and (is_unchanged or root in storage.whole_in_reach))

        return any(map(is_whole_at, copying.done))

    def absent_servers(self) -> dict[str, list[int]]:
        """Those that the last probe has missed, by site."""
        sites = self._context.deployment.sites
        return {
            site: [at for at in range(len(sites[site].stores)) if not each.reachable or at not in each.usage.disks]
            for site, each in self.storage.items()
            if not each.reachable or each.usage.servers_down
        }

    def is_steady(self) -> bool:
        """Whether enough stores have been up for a lease, by when any that restarted with them would be up too."""
        since_s = self._context.now_s - self._context.timing.lease_s
        return sum(each.reachable and each.up_since_s < since_s for each in self.storage.values()) >= self._needed

    def is_stranded(self, copying: Copying) -> bool:
        """Whether it still fails everywhere, long after the stores seemed well: a part is on a server that is down."""
        since_s = copying.inexplicable_since_s
        patience_s = self._context.timing.patience_s
        return since_s is not None and any(at_s > since_s + patience_s for at_s, _ in copying.failures.values())

    def begin(
        self,
        root: Digest,
        sources: Sequence[str],
        prefer: Sequence[str],
        on_change: Callable[[], None],
        urgent: bool = False,
        urgency: Urgency = Urgency.RESTART,
        afresh: bool = False,
        is_repair: bool = False,
    ) -> Copying:
        """`on_change` is called when it becomes durable, lost or stuck. It must only take note."""
        copying = self._add(root, sources, prefer, on_change, Place(urgency))
        copying.urgent, copying.afresh, copying.is_repair = urgent, afresh, is_repair
        self._step(copying)
        return copying

    def begin_cut(self, cut: Candidate, hold: Hold, place: Place, on_change: Callable[[], None]) -> Copying:
        copying = self._add(cut.root, cut.sources, cut.copy_to, on_change, place)
        copying.hold, copying.cut_bytes = hold, cut.size_bytes
        if cut.stuck_since_at:
            copying.stuck_since_s = self._context.now_s - max(self._context.unix_s - cut.stuck_since_at, 0.0)
        self._step(copying)
        return copying

    def _add(
        self, root: Digest, sources: Sequence[str], prefer: Sequence[str], on_change: Callable[[], None], place: Place
    ) -> Copying:
        sources = [site for site in sources if site in self.storage]
        copying = Copying(root, sources, self._targets(prefer, sources), on_change, place, Stopwatch(self._context))
        self.active[copying] = None
        return copying

    def redirect(self, copying: Copying, prefer: Sequence[str], place: Place) -> None:
        """Changes where a copy goes, and its place. Whatever has arrived at a site is not sent there again."""
        targets, is_as_urgent = self._targets(prefer, copying.sources), place.urgency == copying.place.urgency
        copying.place = place
        if targets == copying.targets and is_as_urgent:
            return
        wanted = [site for site in targets if site not in copying.done][: max(0, self._needed - len(copying.done))]
        for site in [site for site in copying.flying if site not in wanted or not is_as_urgent]:
            self._call_off(copying, site)
        copying.targets = targets
        self._step(copying)

    def likely_targets(self, sources: Sequence[str], least_bytes: int = 0) -> list[str]:
        """Where a cut with no preference goes, best first.

        Ranks write at their own site if it is listed at all. So one without room is left out, if enough others have it.
        """
        in_reach = [site for site in self._targets((), sources) if self.storage[site].reachable]
        fit = [site for site in in_reach if self.storage[site].takes_writes]
        roomy = [site for site in fit if self.storage[site].usage.free_bytes >= least_bytes]
        return next((sites for sites in (roomy, fit) if len(sites) >= self._needed), in_reach)

    def _targets(self, prefer: Sequence[str], sources: Sequence[str]) -> list[str]:
        return [site for site in dict.fromkeys([*prefer, *sources, *self.storage]) if site in self.storage]

    def _call_off(self, copying: Copying, site: str) -> None:
        del self._tickets[ticket := copying.flying.pop(site)]
        self.storage[site].repair_room.settle(copying)
        self._context.instruct(CallOff(ticket))

    def withdraw_stuck_copy(self, site: str) -> bool:
        """Gives up, for now, the part of one output or repair that the site cannot finish. It is whole elsewhere."""
        context = self._context
        for copying in self.active:
            is_stuck = site in copying.failures and copying.stuck_for_s() > context.timing.patience_s
            is_stuck &= copying.afresh or copying.is_repair
            if is_stuck and site not in copying.withdrawn and self.is_whole_in_reach(copying):
                timing = context.timing
                away_s = doubled(timing.first_withdrawal_s, copying.withdrawals, timing.longest_withdrawal_s)
                usage = self.storage[site].usage
                before = copying.usage_before.pop(site, usage)
                # The first try may have begun on old figures. The next is not begun unless it seems to fit.
                room_bytes = before.free_bytes if copying.withdrawals else 0
                copying.withdrawn[site] = context.now_s + away_s, room_bytes
                copying.withdrawals += 1
                if site in copying.flying:
                    self._call_off(copying, site)
                context.garbage_marks += 1
                return True
        return False

    def withdraw_stuck_cuts(self, site: str) -> bool:
        """For a full site: gives up its parts of other sites' cuts. Returns whether that may free something."""
        context, was_crowded = self._context, self.is_crowded(site)
        self._note_crowded(site)
        cuts = (each for each in self.active if each.is_cut and self.turns_away(site, each.sources))
        stuck = [each for each in cuts if site in each.failures and site not in each.withdrawn and each.done]
        for copying in stuck:
            copying.withdrawn[site] = context.now_s + context.timing.patience_s, 0
            if site in copying.flying:
                self._call_off(copying, site)
        return bool(stuck) or not was_crowded

    def is_crowded(self, site: str) -> bool:
        return site in self.storage and self._context.now_s < self.storage[site].crowded_until_s

    def _note_crowded(self, site: str) -> None:
        context = self._context
        self.storage[site].crowded_until_s = context.now_s + context.timing.first_withdrawal_s

    def turns_away(self, site: str, sources: Sequence[str]) -> bool:
        """Whether the site wants all of a cut or none. If a source is in trouble, its part may be the only copy."""
        storages = (self.storage.get(source) for source in sources)
        is_sound = (each and each.has_all_servers and each.replaced_at_s is None for each in storages)
        return self.is_crowded(site) and bool(sources) and site not in sources and all(is_sound)

    def _most_bytes(self, copying: Copying, site: str) -> int | None:
        """The room that the site could make for a root of which it has no unique part. None: it is to try anyway."""
        storage = self.storage[site]
        if storage.usage.failing:  # its room is not known, and the try will say what is wrong
            return None
        if copying.is_repair:
            room_bytes = self._repair_bytes(copying, site)
            return storage.repair_room.lend(copying, room_bytes, in_full=site in copying.queued_at)
        is_second_copy = self.is_whole_in_reach(copying) or (len(copying.sources) == 1 and site not in copying.sources)
        must_fit = copying.afresh and is_second_copy and not storage.usage.full
        must_fit |= copying.is_cut and self.turns_away(site, copying.sources)
        if not (must_fit and storage.usage.servers_up):
            return None
        return min(storage.usage.free_bytes + storage.freeable_bytes, 1 << 62)

    def _is_for_outage(self, copying: Copying) -> bool:
        """Whether it is the repair of a root that has lost no copy, but has one at a server that is away."""
        if not copying.is_repair or (not copying.done and all(site in copying.failures for site in copying.sources)):
            return False
        holders = [self.storage[site] for site in self.holders(copying.root)]
        is_any_away = any(each.is_unverifiable or not each.has_all_servers for each in holders)
        return len(holders) >= self._needed and is_any_away

    def _repair_bytes(self, copying: Copying, site: str, freed_bytes: int = 0) -> int | None:
        """The room that a repair may take. An outage will probably end, so jobs must be able to go on meanwhile."""
        storage, usage = self.storage[site], self.storage[site].usage
        left_bytes = storage.next_cut_bytes + int(_SHARE_FOR_NEW_JOBS * (usage.stored_bytes + usage.free_bytes))
        room_bytes = usage.free_bytes + freed_bytes - (left_bytes if self._is_for_outage(copying) else 0)
        return min(max(0, room_bytes), 1 << 62) if usage.servers_up else None

    def _await_room(self, copying: Copying, site: str) -> None:
        """Such a try writes next to nothing, so it is soon made again."""
        context = self._context
        copying.too_large_for.add(site)
        if copying.is_cut:
            self._note_crowded(site)
        if self.is_whole_in_reach(copying):
            # A restart may wait for a cut for only a lease.
            for_s = context.timing.cut_room_wait_s if copying.is_cut else context.timing.patience_s
            copying.withdrawn[site] = context.now_s + for_s, self.storage[site].usage.free_bytes

    def awaits_room_at(self, site: str, *, from_checkpoints: bool = False) -> bool:
        """Whether a copy has no other site to go to, and might fit at this one if enough were deleted.

        A repair for an outage is worth jobs' older checkpoints only if those would make its room.
        """
        storage = self.storage[site]

        def most_bytes(copying: Copying) -> int:
            if from_checkpoints and self._is_for_outage(copying):
                return self._repair_bytes(copying, site, storage.freeable_bytes) or 0
            return storage.usage.stored_bytes + storage.usage.free_bytes

        return not storage.usage.failing and any(  # a failing store reports no room, however much it has
            site in each.too_large_for
            and site not in each.flying
            and not each.durable
            and each.trouble is not None
            and each.size_bytes is not None
            and each.size_bytes <= most_bytes(each)
            for each in self.active
        )

    def _review_withdrawals(self, copying: Copying) -> None:
        for site, (until_s, room_bytes) in list(copying.withdrawn.items()):
            usage = self.storage[site].usage
            has_more_room = not usage.full and usage.free_bytes > MORE_ROOM * room_bytes
            if has_more_room or self._context.now_s > until_s or not copying.done:
                del copying.withdrawn[site]

    def end(self, copying: Copying) -> None:
        """Until this is called, the root is safe from collection."""
        self.active.pop(copying, None)
        self._context.garbage_marks += copying.is_cut and any(map(self.is_crowded, copying.tried_s))
        for site in list(copying.flying):
            self._call_off(copying, site)

    def record(self, copying: Copying) -> None:
        """Notes where the root has been found whole."""
        for site in copying.done:
            self.storage[site].arrived.add(copying.root)
        self._copies.put(copying.root, Copies(sites=list(dict.fromkeys(copying.done + self.holders(copying.root)))))

    def distrust(self, site: str, roots: Collection[Digest] | None = None) -> None:
        """What the site has said of these roots, or of all, no longer holds. Copies under way ask it again."""
        for copying in [each for each in self.active if roots is None or each.root in roots]:
            if roots is None:  # a replaced disk may be the one that was missed
                copying.search_gap_s = 0.0
            if roots is None and site in copying.flying:  # its answer may be on the way already
                self._call_off(copying, site)
                self._step(copying)
            elif site in copying.done:
                copying.done.remove(site)
                copying.durable = False
                self._step(copying)
                copying.on_change()

    def confirm_again(self, site: str, roots: Collection[Digest]) -> None:
        """Only a try that begins after this call shows that the site has one of these roots."""
        for copying in [each for each in self.active if each.root in roots and site in each.flying]:
            copying.outdated.add(copying.flying[site])
        self.distrust(site, roots)

    def copied(self, ticket: int, result: int | StoreError) -> None:
        """`result`: the bytes that the root reaches, if it is whole at the site."""
        if ticket not in self._tickets:
            return
        copying, site = self._tickets.pop(ticket)
        del copying.flying[site]
        was_share = (room := self.storage[site].repair_room).is_share(copying)
        room.settle(copying, 0 if isinstance(result, StoreError) else result)
        if not isinstance(result, StoreError) and ticket in copying.outdated:
            copying.failures.pop(site, None)
        elif not isinstance(result, StoreError):
            copying.size_bytes = result
            if site not in copying.sources:
                self._try_returned_source(copying)
            copying.done.append(site)
            self.storage[site].arrived.add(copying.root)
            copying.failures.pop(site, None)
            copying.too_large_for.discard(site)
            copying.durable = len(copying.done) >= self._needed
        elif result.code == "lost" or (result.code == "invalid" and copying.root not in self._copies):
            # A root that has once been whole is well-formed, so there `invalid` is about the request.
            copying.lost = str(result)
        elif result.code == "too_large" and was_share:
            copying.queued_at.add(site)
        else:
            copying.failures[site] = (self._context.now_s, result)
            copying.has_missed_source |= result.code == "unreachable" and self._awaits_source(copying)
            if result.code == "too_large":
                self._await_room(copying, site)
        copying.outdated.discard(ticket)
        self._step(copying)
        copying.on_change()

    def note_arrivals(self, site: str, ages_s: dict[str, float]) -> None:
        """Data that has arrived ends a copy's wait. A try that has brought some is as good as a first one."""
        for copying in [each for each in self.active if each.root in ages_s]:
            copying.stuck.progressed(age_s := ages_s[copying.root])
            if self._context.now_s - age_s > copying.stuck_since_s + self._context.timing.stuck_copy_s:
                copying.stuck_since_s = inf
            if site in copying.idle:
                copying.idle[site].progressed(age_s)
            if site in copying.flying and self._context.now_s - age_s > copying.tried_s[site]:
                copying.failures.pop(site, None)
            self._step(copying)

    def note_progress(self, copying: Copying, site: str, has_advanced: bool, is_queued: bool, has_more: bool) -> None:
        """Takes a site's report on a try. One that neither advances nor waits in a line that moves fails in the end.

        `has_more`: the site is asking for bytes. Otherwise it may be hashing, which takes longer for a larger root.
        """
        if site not in copying.flying or copying not in self.active:
            return
        context, idle = self._context, copying.idle[site]
        if site not in copying.sources:
            copying.is_queued = is_queued
        awaits_others = site in copying.sources and not has_more and len(copying.flying) > 1  # it reads as they fetch
        idle_s = idle.unbroken(holds=not (has_advanced or is_queued or awaits_others))
        limit_s = context.timing.patience_s
        if not has_more:
            limit_s = (limit_s + copying.cut_bytes / _SLOW_READ_BYTES_S) * 2**copying.stalls
        if idle_s > limit_s and (has_more or copying.is_cut):
            self._call_off(copying, site)
            copying.stalls += 1
            copying.failures[site] = context.now_s, StoreError(f"the copy to {site} has come to a standstill")
            self._step(copying)
            copying.on_change()

    def tick(self) -> None:
        for copying in list(self.active):
            if copying.may_return:
                self._search_again(copying)
            self._step(copying)

    def _search_again(self, copying: Copying) -> None:
        timing, gap_s = self._context.timing, max(copying.search_gap_s, self._context.timing.lease_s)
        if self._context.now_s > max(copying.tried_s.values()) + gap_s:
            copying.lost, copying.may_return = None, False
            copying.search_gap_s = min(2 * gap_s, timing.longest_search_gap_s)

    def _step(self, copying: Copying) -> None:
        if copying.durable or copying.lost:
            return
        context = self._context
        self._review_withdrawals(copying)
        idle = [site for site in copying.targets if site not in copying.done and site not in copying.flying]
        copying.queued_at = {site for site in copying.queued_at if self.storage[site].reachable}
        queued = [site for site in idle if site in copying.queued_at]
        for site in queued:
            if self.storage[site].repair_room.has_all_for(copying, self._repair_bytes(copying, site)):
                self._try(copying, site)
        idle = [site for site in idle if site not in queued and not self._is_being_replaced(copying, site)]
        # Sites that have not failed come first, and then the site that failed longest ago.
        for site in sorted(idle, key=lambda site: copying.failures[site][0] if site in copying.failures else -1e18):
            taken = len(copying.done) + len(copying.flying) + len(copying.queued_at)
            if taken + (site not in copying.sources and self._awaits_source(copying)) >= self._needed:
                continue
            resting = (
                site in copying.failures and context.now_s < copying.failures[site][0] + context.timing.copy_retry_s
            )
            if self.storage[site].reachable and not resting and site not in copying.withdrawn:
                self._try(copying, site)
        self._judge(copying)

    def _awaits_source(self, copying: Copying) -> bool:
        """Whether a place is kept for the cut's source. No other site can have the cut before that is back in reach."""
        if not copying.is_cut or copying.done or len(copying.sources) != 1 or copying.sources[0] in copying.flying:
            return False
        source = copying.sources[0]
        has_refused = source in copying.failures and copying.failures[source][1].code != "unreachable"
        return source in copying.targets[: self._needed] and not has_refused and self._needed > 1

    def _try_returned_source(self, copying: Copying) -> None:
        """A site that has got the cut at last shows that its source is back, perhaps before a probe does."""
        if copying.has_missed_source and self._awaits_source(copying):
            self._try(copying, copying.sources[0])

    def _is_being_replaced(self, copying: Copying, site: str) -> bool:
        """Such a site's word would end the repair, and the next survey would begin it again."""
        return copying.is_repair and self.storage[site].is_unverifiable and site in self.holders(copying.root)

    def _try(self, copying: Copying, site: str) -> None:
        context = self._context
        copying.usage_before.setdefault(site, self.storage[site].usage)
        ticket = copying.flying[site] = context.new_ticket()
        self._tickets[ticket], copying.tried_s[site] = (copying, site), context.now_s
        sources = list(dict.fromkeys(copying.sources + copying.done))
        order = MakeDurable(ticket, copying.root, site, sources, copying.urgent, copying.place.urgency, copying.afresh)
        order.most_bytes, order.hold, order.stalls = self._most_bytes(copying, site), copying.hold, copying.stalls
        order.priority = copying.place.priority_at(context.now_s)
        copying.queued_at.discard(site)
        copying.idle[site], copying.is_queued = Stopwatch(context), copying.is_queued and site in copying.sources
        context.instruct(order)

    def _judge(self, copying: Copying) -> None:
        """A copy is stuck while too few sites have it or are on a try that has not followed a failure.

        A retry that has met no error for a lease, in which a hung server is noticed, may be hashing or waiting for its
        turn. It is not given up while it lasts, but if it fails with nothing arrived, all its time has counted,
        apart from that in a line. `note_progress` ends a try that would never end by itself.
        """
        context, was_stuck = self._context, copying.trouble is not None
        hopeful = [site for site in (*copying.flying, *copying.queued_at) if site not in copying.failures]
        is_well = len(copying.done) + len(hopeful) >= self._needed
        copying.stuck.look(holds=not (is_well or (copying.is_queued and copying.flying)))
        if is_well:
            copying.stuck.reset()
            copying.inexplicable_since_s = None
        lasting_s = context.now_s - context.timing.lease_s
        hopeful += [site for site in copying.flying if site not in hopeful and copying.tried_s[site] < lasting_s]
        if len(copying.done) + len(hopeful) >= self._needed:
            copying.trouble = None
            return copying.on_change() if was_stuck else None
        errors = {site: error for site, (_, error) in copying.failures.items()}
        stuck = [site for site in copying.targets if site not in copying.done and site not in hopeful]
        if self._awaits_source(copying):  # the others have not been tried, or fail for want of the source
            stuck = [site for site in stuck if site in errors or not self.storage[site].reachable]
        problems = (str(errors.get(site, f"the storage at {site} is out of reach")) for site in stuck)
        lacks_room = any(site in errors and errors[site].code == "full" for site in stuck)
        copying.trouble = StorageTrouble("; ".join(dict.fromkeys(problems)), lacks_room)
        if self.is_whole_in_reach(copying) or self.hindrance(copying.sources):
            copying.inexplicable_since_s = None
        elif copying.inexplicable_since_s is None:
            copying.inexplicable_since_s = self._context.now_s
        if not was_stuck:
            copying.on_change()
