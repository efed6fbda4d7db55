"""Who may ask a server what, and how each request is answered."""

import asyncio
import contextlib
import functools
import logging
import math
import secrets
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from typing import assert_never, cast, get_args

from msgspec.structs import replace

from towline.host.tasks import uninterrupted
from towline.net.link import Link
from towline.protocol.base import Digest, Message
from towline.protocol.carrying import Carried, Carry
from towline.protocol.datasets import ListDataset, ReadDataset, SurveyDataset
from towline.protocol.delivery import ListDelivered, ReadInPlace
from towline.protocol.identity import Identity, Role
from towline.protocol.mirror import MirrorPage, ReadMirror, RefillMirror, UpdateMirror
from towline.protocol.store import (
    BULK_BYTES,
    IN_DOUBT,
    Awaited,
    AwaitTurn,
    BeginCollection,
    Bring,
    CheckRoot,
    CheckRoots,
    Claim,
    CompareTallies,
    Deliver,
    DiskAge,
    DropPack,
    Fetch,
    FindBlobs,
    FollowCopies,
    Get,
    GetNames,
    GetThrough,
    GetUsage,
    GiveUp,
    HandOver,
    Hold,
    JoinChains,
    LeaveReport,
    LeaveTurn,
    ListKeys,
    Locate,
    MakeDurable,
    MarkRoots,
    NoteHalt,
    Offer,
    OpenPacks,
    Pull,
    Put,
    Request,
    Reserve,
    SealPack,
    Steer,
    StoreDatasetFiles,
    SurveyChunks,
    Sweep,
    TryWayOut,
    Usage,
    WarmUp,
    WatchTurn,
)
from towline.protocol.transfers import Urgency
from towline.store.api import MAX_CHUNK_BYTES, StoreError
from towline.store.connections import KEPT_S
from towline.store.fleet import Fleet
from towline.store.remote import Server
from towline.store.server.arrivals import Arrivals
from towline.store.server.census import Census
from towline.store.server.chunk_store import ChunkStore
from towline.store.server.copies.fetcher import Fetcher
from towline.store.server.copies.forwarding import Forwarder
from towline.store.server.copies.puller import Puller
from towline.store.server.copies.read_through import ReadThrough
from towline.store.server.datasets.service import DatasetService
from towline.store.server.delivery.service import DeliveryService
from towline.store.server.directory import Additions, Directory
from towline.store.server.fence import FOREIGN, SET_ASIDE, Fence, halt_id
from towline.store.server.file_system_turns import FileSystemTurns
from towline.store.server.inspection import TRUSTED_S
from towline.store.server.intake import Intake
from towline.store.server.left_reports import LeftReports
from towline.store.server.line import Line, Transfer
from towline.store.server.marking import Marker
from towline.store.server.mirror import MirrorFile
from towline.store.server.own_packs import OwnPacks
from towline.store.server.pacing import Pacer
from towline.store.server.places import Kind
from towline.store.server.puts import Puts
from towline.store.server.reader_chains import ReaderChains
from towline.store.server.reconcile import reconcile, retry_unreadable
from towline.store.server.roots import Roots
from towline.store.server.sending import Sender, Sending
from towline.store.server.shared_connection import AnsweringEnd, LargeReplies
from towline.store.server.way_out import WayOut
from towline.store.server.window import Window
from towline.store.spent import Timed, note
from towline.store.wire import MAX_HEADER_BYTES, MAX_LEADER_HEADER_BYTES, Chunks, Exchange, Header, Wire, decode

_TRANSFERS_AT_ONCE = 32  # of each kind and for each site, so that one cannot starve or deadlock another
_READERS: set[Role] = set(get_args(Role)) - {"gateway"}
_WRITERS: set[Role] = {"user", "admin", "proxy", "coordinator", "store"}
_ROLES: list[tuple[tuple[type, ...], set[Role]]] = [
    ((Get, GetThrough, Locate, GetUsage, ReadInPlace), _READERS),
    ((Deliver, Steer), {"coordinator"}),
    ((CompareTallies,), {"store"}),
    ((ListDelivered,), {"coordinator", "proxy"}),
    ((SurveyDataset, ListDataset, ReadDataset), _READERS),
    ((StoreDatasetFiles,), {"user", "admin", "coordinator"}),
    ((Put, Claim), _WRITERS),
    ((Offer, Pull, Fetch, SealPack, Awaited, FollowCopies), {"store"}),
    ((Reserve, SurveyChunks, GetNames, ListKeys, GiveUp, TryWayOut), {"store"}),
    ((FindBlobs, OpenPacks, HandOver, DropPack, WatchTurn, LeaveReport, Carry, Carried), {"proxy"}),
    ((Bring, JoinChains, AwaitTurn, LeaveTurn), {"proxy"}),
    ((WarmUp,), {"proxy", "store"}),
    ((MakeDurable, CheckRoot, BeginCollection, MarkRoots, CheckRoots, Sweep, NoteHalt), {"coordinator"}),
    ((ReadMirror, UpdateMirror, RefillMirror), {"coordinator"}),
]
_ROLES_BY_KIND = {kind: roles for kinds, roles in _ROLES for kind in kinds}

_AskedOfItself = Claim | SurveyChunks | Pull | Fetch | SealPack | FollowCopies
_Write = Put | Claim | StoreDatasetFiles
log = logging.getLogger(__name__)


def _authorise(peer: Identity, request: Request) -> None:
    if peer.role not in _ROLES_BY_KIND.get(type(request), ()):
        raise StoreError(f"{peer} may not send {type(request).__name__}", "denied")
    if isinstance(request, GetUsage) and request.leader and peer.role != "coordinator":
        raise StoreError(f"{peer} is not a coordinator", "denied")
    if peer.is_person and isinstance(request, _Write) and (request.hold is None or request.hold.epoch):
        raise StoreError(f"{peer} may write only uploads", "denied")


def _bucket_asker(store: ChunkStore) -> Callable[[str], Awaitable[str]] | None:
    owner = getattr(store.blobs, "owner", None)
    return owner and functools.partial(store.table.off_loop, owner)


class Requests:
    def __init__(self, fleet: Fleet, store: ChunkStore) -> None:
        identity = fleet.network.identity
        self._site, self._name = identity.site, f"store {identity.name} at {identity.site}"
        self._fleet, self._store = fleet, store
        self._fence = Fence(store.index, fleet.network.authority_mark, _bucket_asker(store))
        self.mirror = MirrorFile(store.index)
        self._pacer = Pacer(fleet, self._site)
        self._line = Line(fleet, lambda: self._intake.bytes_s + self._file_system.bytes_s)
        self.way_out = WayOut(fleet)
        own_packs = OwnPacks(store, fleet.background)
        self._puts = Puts(store, own_packs)
        self._arrivals = Arrivals(fleet.network.deployment.timing.lease_s)
        self._fetcher, self._read_through = Fetcher(fleet, store, own_packs), ReadThrough(fleet, store)
        self._additions = Additions()
        self._puller = Puller(fleet, self._line, self._additions, self._pacer.route_from, self._arrivals.note)
        self._directory, self._reader_chains = Directory(fleet, self._site), ReaderChains()
        self._deliveries = DeliveryService(fleet)
        self._datasets = DatasetService(fleet, store.path, store.room)
        self._roots = Roots(fleet, self._site, store.collector.names)
        self._marker, self._census = Marker(fleet, store, self._site, self._roots), Census(fleet, store, self._site)
        self._forwarders = {to: Forwarder(fleet, to) for to in fleet.search_order() if to != self._site}
        self.sender = Sender(store, self._site, self._pacer)
        self._new_disk_identity = secrets.token_hex(8)
        self._retrying: asyncio.Task[None] | None = None
        self._windows: dict[object, Window] = defaultdict(lambda: Window(_TRANSFERS_AT_ONCE))
        self._intake = Intake(_TRANSFERS_AT_ONCE)
        self._large_replies = LargeReplies()
        self._left_reports = LeftReports(store.index, fleet.network.deployment.timing.patience_s)
        self._reads = {urgency: Transfer(urgency) for urgency in Urgency}
        self._file_system = FileSystemTurns(fleet.background)
        fleet.servers(self._site)[int(identity.name)].shortcut = self._shortcut

    def _shortcut(self, request: Message) -> Awaitable[object] | None:
        """Half of the requests that a small job causes are those that a server asks of itself."""
        is_plain_get = isinstance(request, Get) and request.digests and not (request.in_parts or request.unchecked)
        return (
            self._answer_itself(cast(Request, request)) if is_plain_get or isinstance(request, _AskedOfItself) else None
        )

    async def _answer_itself(self, request: Request) -> object:
        try:
            with Timed(f"{type(request).__name__} by store"):
                answer = await self._answer(self._fleet.network.identity, request, {})
        except StoreError as error:
            raise self._named(error) from None
        return answer.found if isinstance(answer, Sending) else answer

    def _named(self, error: StoreError) -> StoreError:
        is_named = str(error).startswith(("store ", "no ")) or error.code not in ("full", "unreachable", "declined")
        return error if is_named else StoreError(f"{self._name}: {error}", error.code)

    def _disk_state(self) -> tuple[float, float]:
        return self._store.index.lag_s, self._store.medium.hung_s

    async def serve(self, link: Link) -> None:
        note("dialled", 0.0)
        if link.is_shared:
            return await AnsweringEnd(link, self._serve_one, self._disk_state, self._large_replies).run()
        most_bytes = MAX_LEADER_HEADER_BYTES if link.peer.role == "coordinator" else MAX_HEADER_BYTES
        with contextlib.closing(Wire(link, most_bytes, self._disk_state)) as wire, contextlib.suppress(OSError):
            if (link.peer.role, link.peer.site) == ("proxy", self._site):
                wire.yield_on_loss()
            while True:
                header = await wire.next_request(2 * KEPT_S)
                if not await self._large_replies.send(header, wire):
                    await self._serve_one(wire, header)

    async def _serve_one(self, wire: Exchange, header: Header) -> None:
        wire.roster = self._fleet.server_list.roster_for(wire.peer)  # from before the work, which it may have shaped
        try:
            request: Request = decode(header.body, Request)
            _authorise(wire.peer, request)
            self._refuse_former_coordinator(wire.peer)
        except StoreError as error:
            await wire.read_chunks(header)
            return await wire.refuse(error)
        with Timed(f"{type(request).__name__} by {wire.peer.role}"):
            await self._serve_request(wire, header, request)

    async def _serve_request(self, wire: Exchange, header: Header, request: Request) -> None:
        async with self._turn(wire, request, header) as chunks:
            try:
                answer = await wire.while_working(self._answer(wire.peer, request, chunks))
                if isinstance(answer, Sending) and answer.parts:
                    # An overdue read ends the connection, on which its thread could otherwise still write.
                    sending = wire.send_parts(answer.parts, answer.bytes_s)
                    await self._store.reads.unless_overdue(sending, answer.digests)
                    await wire.while_working(asyncio.ensure_future(self.sender.finish(answer)))
            except StoreError as error:
                return await wire.refuse(self._named(error))
            if isinstance(answer, Sending):
                await wire.reply(None, answer.chunks, answer.bytes_s)
            else:
                await wire.reply(answer)

    def _refuse_former_coordinator(self, peer: Identity) -> None:
        """One that was replaced while its host was down comes back with its old deployment.toml, and would lead."""
        sites = {each.site for each in self._fleet.network.deployment.coordinators}
        if peer.role == "coordinator" and peer.site not in sites:
            raise StoreError(f"{self._name} has a deployment.toml that lists no coordinator at {peer.site}")

    @contextlib.asynccontextmanager
    async def _turn(self, wire: Exchange, request: Request, header: Header) -> AsyncIterator[Chunks]:
        """Reads the request's chunks. Whatever moves chunks waits for a place, in the order of the site's line."""
        if not isinstance(request, Put | Get | GetThrough) or (isinstance(request, Get) and not request.digests):
            yield await wire.read_chunks(header)
            return
        urgency = Urgency.RESCUE if request.urgency is None else request.urgency
        if isinstance(request, Put):
            if self._store.medium.writes_hung_s:  # what it took in would stay in memory, even once the caller had gone
                await wire.while_working(asyncio.ensure_future(self._store.medium.until_not_hung()))
            transfer = self._line.write(request.hold, urgency, request.priority)
            is_small = sum(header.sizes) < BULK_BYTES and not header.is_part
            kind = Kind.SMALL if is_small else Kind.REPEAT if request.is_repeat else Kind.USUAL
            if wire.peer.site == self._site:
                if (
                    wire.peer.role == "proxy"
                    and isinstance(wire, Wire)
                    and self._intake.needs_small_buffer(request.turn)
                ):
                    wire.keep_senders_back()
                async with self._intake.receiving(transfer, kind, wire, header, (wire.peer, request.turn)) as chunks:
                    yield chunks
                return
        else:
            transfer, kind = self._reads[urgency], Kind.USUAL
            uplink = self.sender.uplink
            if wire.peer.site != self._site and urgency >= Urgency.PERIODIC and uplink.must_wait(urgency):
                await wire.while_working(asyncio.ensure_future(uplink.await_turn(urgency)))
        window = self._windows[type(request), wire.peer.site]
        place = window.ask(transfer, kind)
        try:
            await place.await_turn(wire.while_working)
            yield (chunks := await wire.read_chunks(header))
            transfer.count(size_bytes := sum(map(len, chunks.values())))
            window.leave(place, size_bytes)
        finally:
            window.leave(place)

    async def _answer(self, peer: Identity, request: Request, chunks: Chunks) -> object:
        if isinstance(request, Deliver | MakeDurable | CheckRoot | BeginCollection | MarkRoots | CheckRoots | Sweep):
            await self._fence.admit_leader(request.leader)
        if isinstance(request, Claim | Put | OpenPacks | HandOver) and request.hold:
            await self._fence.admit_hold(request.hold)
            if not request.hold.epoch:  # an upload is in use even while it brings nothing new
                self._arrivals.note(request.hold.name)
        if isinstance(request, Claim | Get | SurveyChunks) and self._store.packs.unindexed:
            await self._store.packs.take_in(request.digests)
        if isinstance(request, Put | OpenPacks | HandOver | Fetch) or (isinstance(request, Claim) and request.hold):
            self.way_out.require()
            await self._store.medium.require_able(self._fleet.background)
        match request:
            case Claim(is_hint=True, hold=None):
                return await self._store.glance(request.digests)
            case Claim():
                within_s = self._hashed_within_s(peer, request)
                how = {"afresh": request.afresh, "leaves_to_copy": request.leaves_to_copy}
                sizes = await self._store.claim(request.digests, request.hold, within_s, **how)
                self._forward(sizes, request)
                doubts = filter(self._store.doubt, request.digests if request.with_doubts else ())
                return dict.fromkeys(doubts, IN_DOUBT) | sizes
            case SurveyChunks():
                return await self._store.survey(request.digests)
            case Put():
                with self._noting_growth(request.hold):
                    await self._puts.take(chunks, request.hold)
                if request.copy_to and self._store.blobs.checks_itself:
                    self.sender.fresh.keep(chunks)
                self._forward({digest: len(data) for digest, data in chunks.items()}, request)
                return list(chunks)
            case Get():
                return await self.sender.answer(peer, request)
            case GetThrough():
                data = await self.way_out.declining(
                    self._read_through.read(request.digest, request.sources, request.urgency)
                )
                return await self.sender.of_chunks(peer, [data], request.urgency)
            case Locate():
                return await self._directory.locate(request)
            case Bring(digests=digests, sources=sources, urgency=urgency, name=name):
                pull = Pull(digests=digests, sources=sources, urgency=urgency, root=name, is_restore=True)
                await self._fleet.ask_dealer(self._site, pull, dict)
                return None
            case JoinChains():
                return self._reader_chains.join(peer.site, request)
            case FindBlobs():
                rows = await self._store.table.places(request.digests)
                return {row.digest: (row.blob or "", row.size) for row in rows if row.owns_blob or row.blob is None}
            case Carry():
                return await self._fetcher.carriers.named(request.carrier).next_errands()
            case Carried():
                self._fetcher.hear_carrier(request)
                return None
            case OpenPacks():
                return await self._store.packs.open_directory(request.hold)
            case HandOver():
                with self._noting_growth(request.hold):
                    self._forward(await uninterrupted(self._store.packs.take_over(request)), request)
                return self._store.packs.allowance_bytes()
            case DropPack():
                await uninterrupted(self._store.packs.drop(request))
                return None
            case LeaveReport():
                await self._left_reports.keep(peer.site, request.report)
                return None
            case WatchTurn():
                transfer = self._line.write(request.hold, request.urgency, request.priority)
                return await self._file_system.watch(transfer, request.node, request.is_paused, request.wrote_bytes)
            case AwaitTurn():
                transfer = self._line.write(request.hold, request.urgency, request.priority)
                transfer.fills_card |= request.fills_card
                return await self._intake.keep_turn(transfer, (peer, request.turn))
            case LeaveTurn():
                self._intake.drop_turn((peer, request.turn))
                return None
            case CompareTallies():
                return self._line.compare(peer.name, request.own)
            case Steer():
                return self._line.steer(request.orders)
            case Pull():
                return await self.way_out.declining(self._puller.pull(request))
            case Fetch():
                fetched = await self._fetcher.fetch(request)
                if fetched.failure and not fetched.arrived:
                    await self.way_out.require_afresh()
                return fetched
            case TryWayOut():
                return not await self.way_out.why_none()
            case SealPack():
                return await self._fetcher.seal(request.pack)
            case Awaited():
                self._puller.await_at(self._server_of(peer), request)
                return None
            case FollowCopies():
                return await self._additions.after(request.count)
            case Offer():
                self.way_out.require("declined")
                await self._puller.take_offer(self._server_of(peer), request)
                return None
            case WarmUp():
                for site in request.targets:
                    if request.source == self._site and site in self._forwarders:
                        self._forwarders[site].warm_up(request)
                    elif request.source in self._forwarders and site == self._site:
                        self._fetcher.warm_up(request)
                return None
            case Reserve():
                return self._pacer.reserve(request.site, request.size_bytes)
            case MakeDurable():
                return await self._roots.make_durable(request)
            case Deliver():
                return await self._deliveries.deliver(request.leader.term, request.round)
            case ListDelivered():
                return await self._deliveries.list_delivered(request)
            case ReadInPlace():
                return await self.sender.of_chunks(peer, [await self._deliveries.read(request.address)], None)
            case SurveyDataset() | ListDataset() | StoreDatasetFiles():
                return await self._datasets.answer(request)
            case ReadDataset():
                return await self.sender.of_chunks(peer, [await self._datasets.read(request)], Urgency.RESTART)
            case CheckRoot():
                return await self._roots.is_whole(request.root)
            case BeginCollection():
                if not self._store.is_sure:
                    raise StoreError(self._store.why_unsure)
                if request.audit:
                    await reconcile(self._store)
                return self._store.collector.begin(audit=request.audit).ticket
            case MarkRoots():
                return await self._marker.mark(request)
            case GetNames():
                return await self._marker.names(request.manifests)
            case CheckRoots():
                return await uninterrupted(self._census.check(request))
            case ListKeys():
                keys = await self._census.page(request.after)
                return replace(keys, is_well=not (self._store.medium.hung_s or self.way_out.problem))
            case GiveUp():
                await self._census.give_up(request)
                return None
            case Sweep():
                await asyncio.gather(*map(self._fence.learn_epoch, request.holds))
                return await uninterrupted(self._store.collector.sweep_marked(request.ticket, request.holds))
            case ReadMirror():
                page, fence = cast(MirrorPage, await self.mirror.answer(request)), self._fence
                page.records_id, page.had_other_authority = fence.records_id, fence.had_other_authority
                return replace(page, replicas_term=fence.replicas_term)
            case UpdateMirror() | RefillMirror():
                return await self.mirror.answer(request)
            case NoteHalt():
                await self._fence.note_halt(request.leader, request.halt)
                return None
            case GetUsage():
                if request.leader:
                    with contextlib.suppress(StoreError):
                        await self._store.medium.unless_surely_hung(self._fence.admit_leader(request.leader))
                        if request.spanned is not None:
                            self._fleet.spanning.note(request.spanned)
                if request.leader and self._fence.is_foreign_to(request.leader):
                    usage = Usage(full=True, failing=True, problem=f"{self._name}: {FOREIGN}")
                    return replace(usage, foreign_id=self._fence.owner_id, is_stranger=self._fence.is_stranger)
                if halt := halt_id(self._store.index):
                    return Usage(full=True, failing=True, problem=f"{self._name}: {SET_ASIDE}", halts=[halt])
                reports = await self._left_reports.for_leader(request.leader.term) if request.leader else []
                return replace(await self._usage(), left_reports=reports)
            case _:
                assert_never(request)

    def _hashed_within_s(self, peer: Identity, claim: Claim) -> float:
        if claim.hold:  # the caller will not write the chunks that it is told are here
            return self._fleet.network.deployment.timing.lease_s
        if claim.hashed_within_s is not None:
            return claim.hashed_within_s
        return TRUSTED_S if peer.site == self._site else math.inf  # another site hashes what it fetches

    @contextlib.contextmanager
    def _noting_growth(self, hold: Hold | None) -> Iterator[None]:
        """A writer that sends the same chunks again and again makes no progress."""
        before_bytes = self._store.room.stored_bytes
        yield
        if hold and hold.epoch and self._store.room.stored_bytes != before_bytes:
            self._arrivals.note(hold.name)

    def _server_of(self, peer: Identity) -> Server:
        for server in self._fleet.servers(peer.site):
            if str(server.index) == peer.name:
                return server
        raise StoreError(f"{peer} is not in this server's list of stores", "invalid")

    def _forward(self, sizes: dict[Digest, int], request: Claim | Put | HandOver) -> None:
        for site in request.copy_to:
            if request.hold and site in self._forwarders:
                self._forwarders[site].add(sizes, request.hold, request.urgency, request.priority)

    async def _usage(self) -> Usage:
        leader, store, facts = self._fence.leader, self._store, self._store.index.facts
        usage = Usage(
            stored_bytes=store.room.stored_bytes,
            free_bytes=store.room.free_bytes(),
            arrivals=self._arrivals.ages_s(),
            unreadable=bool(store.table.unreadable),
            sent_bytes=self.sender.sent_bytes,
            sent_to=dict(self.sender.sent_to),
            homes=[self._fleet.network.home.reported_path],
            servers_up=1,
            highest_term=leader.term if leader else 0,
            highest_revision=leader.revision if leader else 0,
        )
        if store.table.unreadable:
            if not self._retrying or self._retrying.done():
                self._retrying = self._fleet.background.start(self._retry_unreadable())
            error = next(iter(store.table.unreadable.values())).error
            usage.problem = f"{self._name} cannot read {len(store.table.unreadable):,} of its chunks: {error}"
        try:
            await store.medium.unless_surely_hung(self._require_writable())
        except StoreError as refusal:
            usage.full, usage.problem = True, "; ".join(filter(None, (f"{self._name}: {refusal}", usage.problem)))
            usage.free_bytes = usage.free_bytes if store.medium.hung_s else 0  # or more disk space would be advised
            usage.failing = refusal.code != "full"
        age = DiskAge(identity=facts.get("disk", self._new_disk_identity), probes=facts.get("probes", 0))
        usage.disks = {int(self._fleet.network.identity.name): age}
        return usage

    async def _require_writable(self) -> None:
        store, facts = self._store, self._store.index.facts
        self.way_out.require()
        store.room.require(MAX_CHUNK_BYTES)
        if "disk" not in facts:
            await store.index.put_fact("disk", self._new_disk_identity)
        # This also tries a write, because free space does not show a file system's quota.
        await store.index.put_fact("probes", facts.get("probes", 0) + 1)
        await store.medium.require_writable(self._fleet.background, self._fleet.network.silence_s)

    async def _retry_unreadable(self) -> None:
        with contextlib.suppress(StoreError):
            await retry_unreadable(self._store)
