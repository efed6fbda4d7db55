"""What the leading coordinator does with the stores. Every call may be repeated, and raises only StoreError."""

import asyncio
import contextlib
import functools
import secrets
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

from msgspec.structs import replace

from towline.host.clock import now_s
from towline.host.tasks import Wakeup, first_of
from towline.net.network import Network
from towline.protocol.base import Digest, Message
from towline.protocol.delivery import Delivered, Round
from towline.protocol.store import (
    BeginCollection,
    CheckRoot,
    CheckRoots,
    Collected,
    Deliver,
    GetUsage,
    Halt,
    Hold,
    Keep,
    Leader,
    MakeDurable,
    Marked,
    MarkRoots,
    NoteHalt,
    RecordsId,
    RootsChange,
    Steer,
    Sweep,
    Usage,
)
from towline.protocol.transfers import Priority, Tallies, Tally, Urgency
from towline.store.api import StoreError
from towline.store.deliveries import deliverer_of
from towline.store.fleet import Fleet
from towline.store.hangs import SURELY_HUNG_S, or_elsewhere, unless_hung
from towline.store.manifest import pack_digests, unpack_digests
from towline.store.remote import Quiet, Server

_UPKEEP_PATIENCE_S = 4 * SURELY_HUNG_S  # with a hung server
_NEXT_COPY_S = 0.05  # within this time of a copy's failure, the coordinator tries another site if it has one
_SHOWN_LAG_S = 2.0  # a server is then called slow even if its site has no better one


async def _ask_all(
    servers: Iterable[Server], request: Callable[[Server], Message], reply: Any, *, needs_one: bool = True
) -> dict[Server, Any]:
    """Returns the answers of the servers in reach.

    A refusal from any server is raised, since those that accepted may have forgotten a newer term.
    """
    answers: dict[Server, Any] = {}
    errors: list[StoreError] = []

    async def ask(server: Server) -> None:
        try:
            asking = server.call(request(server), reply)  # even a hung server reports its usage
            answers[server] = await (asking if reply is Usage else unless_hung(asking, [server], _UPKEEP_PATIENCE_S))
        except StoreError as error:
            errors.append(error)

    await asyncio.gather(*map(ask, servers))
    for error in errors:
        if error.code not in ("unreachable", "full"):
            raise error
    if errors and needs_one and not answers:
        raise errors[0]
    return answers


def _without(packed: bytes, others: bytes) -> bytes:
    unwanted = set(unpack_digests(others) if packed else ())
    return pack_digests(root for root in unpack_digests(packed) if root not in unwanted) if unwanted else packed


@dataclass
class _Remembered:
    """What the next collection at a site builds on."""

    lasting_id: str = ""
    lasting: dict[bytes, None] = field(default_factory=dict)  # packed lists of roots
    losses: dict[Server, str] = field(default_factory=dict)  # from the tickets of the last check, if it left no doubt


class StoreAdmin:
    def __init__(
        self, network: Network, term: int, revision: Callable[[], int], records_id: Callable[[], RecordsId] = RecordsId
    ) -> None:
        """Make one for each term. `revision` counts the control store's commits, in all terms."""
        self._fleet = Fleet(network)
        self._term, self._token = term, secrets.token_hex(8)
        self._revision, self._first_revision = revision, revision()
        self._records_id = records_id
        self._remembered: dict[str, _Remembered] = defaultdict(_Remembered)
        self._fetching: dict[Digest, list[str]] = {}  # by root: the sites that are asked for it, and are no source
        self._fetch_ended = Wakeup()

    def _leader(self) -> Leader:
        return Leader(
            term=self._term,
            token=self._token,
            first_revision=self._first_revision,
            revision=self._revision(),
            records_id=self._records_id(),
            is_replica=len(self._fleet.network.deployment.coordinators) > 1,
        )

    async def _ask_any(
        self, site: str, key: str, request: Message, reply: Any, prompt_tries: int = 0, skipped: int = 0
    ) -> Any:
        """The first `prompt_tries` servers are given up on as soon as they are quiet, or slower than the next."""
        servers = self._fleet.ranked(site, key)
        first = skipped % max(sum(not server.is_suspect() for server in servers), 1)
        return await self._ask_in_turn([servers.pop(first), *servers], request, reply, prompt_tries)

    async def _ask_in_turn(
        self, servers: Sequence[Server], request: Message, reply: Any, prompt_tries: int, slow: Server | None = None
    ) -> Any:
        """`slow` has been passed over, but answers. It is still better than a last server that does not."""
        server, *others = servers

        def ask_others() -> Awaitable[Any]:
            passed = slow or (server if self._fleet.is_slow(server) and not server.is_hung() else None)
            return self._ask_in_turn(others, request, reply, prompt_tries - 1, passed)

        try:
            asking = server.call(request, reply)
            if prompt_tries > 0 or (slow and not others):
                return await server.promptly(asking, self._fleet.is_slow_or_hung if others else None)
            return await (or_elsewhere(asking, [server], ask_others) if others else asking)
        except StoreError as error:
            is_gone = error.code == "unreachable" and server.is_suspect()
            if not ((others or slow) and (error.code == "newer" or is_gone or isinstance(error, Quiet))):
                raise
        return await (slow.call(request, reply) if slow and not others else ask_others())

    @contextlib.contextmanager
    def expecting_copy(self, root: Digest, site: str, sources: Sequence[str]) -> Iterator[None]:
        """Meanwhile the sources leave their reading to this copy. Enter it early if `make_durable` must wait."""
        fetching = [] if site in sources else self._fetching.setdefault(root, [])
        fetching.append(site)
        try:
            yield
        finally:
            fetching.remove(site)
            if self._fetching.get(root) == []:
                del self._fetching[root]
                self._fetch_ended.notify()

    async def _confirm(self, site: str, request: MakeDurable, prompt_tries: int, stalls: int) -> Any:
        """A source that still waits when the copies from it have ended is asked again, and then reads by itself."""

        async def ask_after_copies() -> Any:
            while request.root in self._fetching:
                await self._fetch_ended.until(lambda: request.root not in self._fetching)
                await asyncio.sleep(_NEXT_COPY_S)
            waited = replace(request, asked_ago_s=now_s() - asked_at_s)
            return await self._ask_any(site, request.root, waited, int, prompt_tries, stalls)

        asked_at_s = now_s()
        await asyncio.sleep(0)  # a root's sites are asked at the same moment, in any order
        # A repair's copy may wait behind all others, while a restart waits to hear that the source has the root whole.
        if site not in request.sources or request.root not in self._fetching or request.urgency == Urgency.REPAIR:
            return await self._ask_any(site, request.root, request, int, prompt_tries, stalls)
        patient = replace(request, copied_to=sorted(set(self._fetching[request.root])))
        return await first_of(self._ask_any(site, request.root, patient, int, prompt_tries, stalls), ask_after_copies)

    async def make_durable(
        self,
        root: Digest,
        site: str,
        sources: Sequence[str],
        *,
        urgent: bool = False,
        urgency: Urgency = Urgency.RESTART,
        afresh: bool = False,
        most_bytes: int | None = None,
        is_cut: bool = False,
        hold: Hold | None = None,
        priority: Priority = Priority(),
        stalls: int = 0,
    ) -> int:
        """Returns, with their size in bytes, once all that `root` reaches is hash-checked and fsynced at `site`.

        It is also the repair. From before the call, every collection at `site` must be told to keep `root`.
        `urgent`: a person waits, so it soon fails at a silent site for which another could stand in.
        `stalls`: so many earlier tries came to a standstill, so their servers are passed over.
        It fails at a site whose servers are all hung: at once if a job waits and another site could stand in.
        """
        request = MakeDurable(leader=self._leader(), root=root, sources=list(sources), urgency=urgency, afresh=afresh)
        request.most_bytes, request.is_cut, request.hold, request.priority = most_bytes, is_cut, hold, priority
        deployment, servers = self._fleet.network.deployment, self._fleet.servers(site)
        has_spare_site = len(self._fleet.search_order()) > deployment.copies
        prompt_tries = len(servers) - (site in sources or not has_spare_site) if urgent else 0
        is_pressing = has_spare_site and (urgent or afresh or urgency <= Urgency.MOVE)
        patience_s = 0.0 if is_pressing else max(SURELY_HUNG_S, deployment.timing.lease_s)
        with self.expecting_copy(root, site, sources):
            return int(await unless_hung(self._confirm(site, request, prompt_tries, stalls), servers, patience_s))

    async def steer(self, site: str, orders: list[Tally]) -> Tallies:
        """The server that sums up the site's transfers passes their places on to the others."""
        server = self._fleet.coordinating_server(site)
        tallies: Tallies = await server.promptly(server.call(Steer(orders=orders), Tallies), None)
        return tallies

    async def deliver(self, order: Round) -> Delivered:
        server = deliverer_of(self._fleet, order.target)
        result: Delivered = await server.call(Deliver(leader=self._leader(), round=order), Delivered)
        return result

    async def is_whole(self, root: Digest, site: str) -> bool:
        return bool(await self._ask_any(site, root, CheckRoot(leader=self._leader(), root=root), bool))

    async def collect(self, site: str, keep: Callable[[], Awaitable[Keep]], *, audit: bool = True) -> Collected:
        """Deletes what `keep` does not list, and finds the roots that need repair.

        `keep` is called once the servers have begun to note what is used. It must give the state at that time or
        later: whatever it then misses was started too late to have touched anything unnoticed.
        Without `audit`, no disk is listed, and the roots are checked only if a server may have lost something.
        """
        servers, remembered = self._fleet.responsive(site) or self._fleet.servers(site), self._remembered[site]
        tickets = await _ask_all(servers, lambda _: BeginCollection(leader=self._leader(), audit=audit), str)
        marks = await self._mark(site, tickets, kept := await keep())
        losses, result = {server: tickets[server].split("/")[2] for server in marks}, Collected()
        if audit or losses != remembered.losses:
            remembered.losses, marked = {}, {server.index: tickets[server] for server in marks}
            request = CheckRoots(leader=self._leader(), tickets=marked, audit=audit)
            result = await self._ask_in_turn(list(marks), request, Collected, 0)

        def sweep(server: Server) -> Sweep:
            return Sweep(leader=self._leader(), ticket=tickets[server], holds=kept.holds)

        freed = await _ask_all((server for server, marked in marks.items() if not marked.obstacle), sweep, int)
        result.freed_bytes, result.partial = sum(freed.values()), len(freed) < len(self._fleet.servers(site))
        result.missed = list(dict.fromkeys(root for marked in marks.values() for root in marked.unread))
        result.obstacle = next((marked.obstacle for marked in marks.values() if marked.obstacle), None)
        remembered.losses = {} if result.doubtful or result.partial else losses
        return result

    async def _mark(self, site: str, tickets: dict[Server, str], kept: Keep) -> dict[Server, Marked]:
        """One server goes first, and the others learn from it. Returns the answers of those in reach."""
        remembered, lasting, new_id = self._remembered[site], dict.fromkeys(kept.lasting), secrets.token_hex(8)
        passing, marks = [stored for stored in kept.roots if stored.root not in lasting], dict[Server, Marked]()
        lists = dict.fromkeys([pack_digests(lasting), *kept.archived])
        bases = {"": {}, remembered.lasting_id: remembered.lasting}
        remembered.lasting_id, remembered.lasting = new_id, lists

        @functools.cache
        def change_from(base: str) -> RootsChange:
            added = b"".join(packed for packed in lists if packed not in bases[base])
            removed = b"".join(packed for packed in bases[base] if packed not in lists)
            return RootsChange(id=new_id, base=base, added=_without(added, removed), removed=_without(removed, added))

        def request(server: Server) -> MarkRoots:
            change = change_from(base if (base := tickets[server].split("/")[1]) in bases else "")
            helper = next((each.index for each in marks), None)
            marking = MarkRoots(leader=self._leader(), ticket=tickets[server], lasting=change, roots=passing)
            return replace(marking, helper=helper, stranded=kept.stranded, unconfirmed=kept.unconfirmed)

        first, *others = sorted(tickets, key=lambda server: (self._fleet.is_slow_or_hung(server), server.index))
        try:
            marks |= await _ask_all([first], request, Marked)
        except StoreError as error:
            if not others or error.code not in ("unreachable", "full"):
                raise
        return marks | await _ask_all(others, request, Marked, needs_one=not marks)

    async def usage(self, site: str, spanned: list[str] | None = None) -> Usage:
        return await site_usage(self._fleet, site, GetUsage(leader=self._leader(), spanned=spanned))

    async def note_halt(self, site: str, halt: Halt) -> None:
        await _ask_all(self._fleet.servers(site), lambda _: NoteHalt(leader=self._leader(), halt=halt), type(None))

    async def close(self) -> None:
        await self._fleet.close()


async def site_usage(fleet: Fleet, site: str, request: GetUsage | None = None) -> Usage:
    """Sums the servers in reach. Anyone with a credential may ask."""
    servers = fleet.servers(site)
    answers: dict[Server, Usage] = await _ask_all(
        fleet.responsive(site) or servers, lambda _: request or GetUsage(), Usage
    )
    parts = answers.values()
    problems = [answers[server].problem if server in answers else f"{server} is out of reach" for server in servers]
    problems += [server.disagreement for server in answers]
    foreign = max(parts, key=lambda part: (bool(part.foreign_id), not part.is_stranger, part.foreign_id))
    servers_up = sum(not part.halts for part in parts)
    return Usage(
        stored_bytes=sum(part.stored_bytes for part in parts),
        free_bytes=sum(part.free_bytes for part in parts),
        sent_bytes=sum(part.sent_bytes for part in parts),
        sent_to=dict(sum((Counter(part.sent_to) for part in parts), Counter[str]())),
        full=all(part.full for part in parts),
        slow=[
            f"{server} is slow: a commit takes {server.lag_s:.1f} s"
            for server in answers
            if (fleet.is_slow(server) or server.lag_s > _SHOWN_LAG_S) and not server.is_hung()
        ],
        hung=[server.index for server in answers if server.is_hung()],
        unreadable=any(part.unreadable for part in parts),
        failing=all(part.failing for part in parts),
        disks={index: age for part in parts for index, age in part.disks.items()},
        arrivals=dict(sorted((each for part in parts for each in part.arrivals.items()), key=lambda each: -each[1])),
        left_reports=[left for part in parts for left in part.left_reports],
        homes=sorted({home for part in parts for home in part.homes}),
        servers_up=servers_up,
        servers_down=len(fleet.servers(site)) - servers_up,
        problem="; ".join(filter(None, problems)) or None,
        highest_term=max(part.highest_term for part in parts),
        highest_revision=max(part.highest_revision for part in parts),
        foreign_id=foreign.foreign_id,
        is_stranger=foreign.is_stranger,
        halts=[halt for part in parts for halt in part.halts],
    )
