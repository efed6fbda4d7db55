"""Who may ask a server what, and how each request is answered."""

import asyncio
import contextlib
import logging
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from typing import assert_never, get_args

from towline.host.tasks import uninterrupted
from towline.net.link import Link
from towline.protocol.base import Digest
from towline.protocol.identity import Identity, Role
from towline.protocol.mirror import ReadMirror, RefillMirror, UpdateMirror
from towline.protocol.store import (
    BeginCollection,
    CheckRoot,
    Claim,
    Get,
    GetThrough,
    GetUsage,
    Hold,
    MakeDurable,
    Mark,
    MarkRoots,
    Offer,
    Pull,
    Put,
    Request,
    Reserve,
    Sweep,
    Usage,
    WarmUp,
)
from towline.store.api import Data, StoreError
from towline.store.fleet import Fleet
from towline.store.remote import IDLE_S, Server
from towline.store.server.copying import Puller
from towline.store.server.fence import Fence
from towline.store.server.forwarding import Forwarder, Fresh
from towline.store.server.mirror import answer_mirror
from towline.store.server.pacing import Pacer
from towline.store.server.roots import Roots
from towline.store.server.shelf import Collection, Shelf
from towline.store.wire import MAX_CHUNKS, MAX_HEADER_BYTES, MAX_LEADER_HEADER_BYTES, Chunks, Header, Wire, decode

_TRANSFERS_AT_ONCE = 32  # of each kind and for each site, so that one cannot starve or deadlock another
_READERS: set[Role] = set(get_args(Role)) - {"gateway"}
_WRITERS: set[Role] = {"user", "admin", "proxy", "coordinator"}
_ROLES: list[tuple[tuple[type, ...], set[Role]]] = [
    ((Get, GetThrough, GetUsage), _READERS),
    ((Put, Claim), _WRITERS),
    ((Claim, Offer, Pull, Reserve, Mark), {"store"}),
    ((WarmUp,), {"proxy", "store"}),
    ((MakeDurable, CheckRoot, BeginCollection, MarkRoots, Sweep), {"coordinator"}),
    ((ReadMirror, UpdateMirror, RefillMirror), {"coordinator"}),
]

log = logging.getLogger(__name__)


@dataclass
class _Sending:
    chunks: Sequence[Data]
    bytes_s: float | None


def _authorise(peer: Identity, request: Request) -> None:
    if not any(isinstance(request, kinds) and peer.role in roles for kinds, roles in _ROLES):
        raise StoreError(f"{peer} may not send {type(request).__name__}", "denied")
    if isinstance(request, GetUsage) and request.leader and peer.role != "coordinator":
        raise StoreError(f"{peer} is not a coordinator", "denied")
    if peer.is_person and isinstance(request, Put | Claim) and (request.hold is None or request.hold.epoch):
        raise StoreError(f"{peer} may write only uploads", "denied")


class Requests:
    def __init__(self, fleet: Fleet, shelf: Shelf) -> None:
        identity = fleet.network.identity
        self._site, self._name = identity.site, f"store {identity.name} at {identity.site}"
        self._fleet, self._shelf = fleet, shelf
        self._fence = Fence(shelf.index)
        self._pacer = Pacer(fleet, self._site)
        self._puller = Puller(fleet, shelf, self._site, self._pacer.streams_from)
        self._roots = Roots(fleet, self._site)
        self._forwarders = {to: Forwarder(fleet, to) for to in fleet.search_order() if to != self._site}
        self._fresh = Fresh()
        self._transfers: dict[object, asyncio.Semaphore] = defaultdict(lambda: asyncio.Semaphore(_TRANSFERS_AT_ONCE))
        self.sent_bytes = shelf.index.fact("sent_bytes", 0)

    async def serve(self, link: Link) -> None:
        wire = Wire(link, MAX_LEADER_HEADER_BYTES if link.peer.role == "coordinator" else MAX_HEADER_BYTES)
        with contextlib.closing(wire), contextlib.suppress(OSError):
            while True:
                await self._serve_one(wire, await wire.next_request(2 * IDLE_S))

    async def _serve_one(self, wire: Wire, header: Header) -> None:
        try:
            request: Request = decode(header.body, Request)
            _authorise(wire.peer, request)
        except StoreError as error:
            await wire.read_chunks(header)
            return await wire.refuse(error)
        async with contextlib.AsyncExitStack() as stack:
            if header.sizes or isinstance(request, GetThrough) or (isinstance(request, Get) and request.digests):
                room = self._transfers[type(request), wire.peer.site]
                entering = stack.enter_async_context(room)
                await (wire.while_working(asyncio.ensure_future(entering)) if room.locked() else entering)
            chunks = await wire.read_chunks(header)
            try:
                answer = await wire.while_working(asyncio.ensure_future(self._answer(wire.peer, request, chunks)))
            except StoreError as error:
                named = str(error).startswith(("store ", "no ")) or error.code not in ("full", "unreachable")
                return await wire.refuse(error if named else StoreError(f"{self._name}: {error}", error.code))
            if isinstance(answer, _Sending):
                await wire.reply(None, answer.chunks, answer.bytes_s)
            else:
                await wire.reply(answer)

    async def _answer(self, peer: Identity, request: Request, chunks: Chunks) -> object:
        if isinstance(request, MakeDurable | CheckRoot | BeginCollection | MarkRoots | Sweep):
            await self._fence.admit_leader(request.leader)
        if isinstance(request, Claim | Put) and request.hold:
            await self._fence.admit_hold(request.hold)
        match request:
            case Claim():
                sizes = await self._shelf.claim(request.digests, request.hold)
                self._forward(sizes, request.hold, request.copy_to)
                return sizes
            case Put():
                await self._shelf.write(chunks, request.hold)
                if request.copy_to:
                    self._fresh.keep(chunks)
                self._forward({digest: len(data) for digest, data in chunks.items()}, request.hold, request.copy_to)
                return list(chunks)
            case Get():
                if peer.site != self._site and (fresh := self._fresh.take(request.digests)):
                    return await self._sending(peer, fresh)
                return await self._sending(peer, list((await self._shelf.read(request.digests[:MAX_CHUNKS])).values()))
            case GetThrough():
                return await self._sending(peer, [await self._puller.read_through(request.digest, request.sources)])
            case Pull():
                await self._puller.pull(request.digests, request.sources)
                return None
            case Offer():
                await self._puller.take_offer(self._server_of(peer), request.sizes, request.hold)
                return None
            case WarmUp():
                for site in request.targets:
                    if request.source == self._site and site in self._forwarders:
                        self._forwarders[site].warm_up(request)
                    elif request.source in self._forwarders and site == self._site:
                        self._puller.warm_up(request.source)
                return None
            case Reserve():
                return self._pacer.reserve(request.site, request.size_bytes)
            case MakeDurable():
                return await self._roots.make_durable(request.root, request.sources)
            case CheckRoot():
                return await self._roots.is_whole(request.root)
            case BeginCollection():
                return self._shelf.begin_collection().ticket
            case MarkRoots():
                return await self._roots.mark(request.roots, request.tickets)
            case Mark():
                present = list(await self._shelf.sizes(request.digests))
                self._collection(request.ticket).keep.update(present)
                return present
            case Sweep():
                await asyncio.gather(*map(self._fence.learn_epoch, request.holds))
                return await uninterrupted(self._shelf.sweep(self._collection(request.ticket), request.holds))
            case ReadMirror() | UpdateMirror() | RefillMirror():
                return await answer_mirror(self._shelf.index, request)
            case GetUsage():
                if request.leader:
                    with contextlib.suppress(StoreError):
                        await self._fence.admit_leader(request.leader)
                        if request.spanned is not None:
                            self._pacer.note_spanned(request.spanned)
                return await self._usage()
            case _:
                assert_never(request)

    def _server_of(self, peer: Identity) -> Server:
        for server in self._fleet.servers(peer.site):
            if str(server.index) == peer.name:
                return server
        raise StoreError(f"{peer} is not in this server's list of stores", "invalid")

    def _forward(self, sizes: dict[Digest, int], hold: Hold | None, copy_to: list[str]) -> None:
        for site in copy_to:
            if hold and site in self._forwarders:
                self._forwarders[site].add(sizes, hold)

    async def _sending(self, peer: Identity, chunks: list[Data]) -> _Sending:
        size_bytes = sum(map(len, chunks))
        bytes_s = await self._pacer.await_turn(peer.site, size_bytes)
        if peer.site != self._site:
            self.sent_bytes += size_bytes
        return _Sending(chunks, bytes_s)

    def _collection(self, ticket: str) -> Collection:
        if not (collection := self._shelf.collection) or collection.ticket != ticket:
            raise StoreError("it has restarted or begun another collection")
        return collection

    async def _usage(self) -> Usage:
        leader = self._fence.leader
        usage = Usage(
            stored_bytes=self._shelf.stored_bytes,
            free_bytes=self._shelf.free_bytes(),
            sent_bytes=self.sent_bytes,
            servers_up=1,
            highest_term=leader.term if leader else 0,
            highest_revision=leader.revision if leader else 0,
        )
        try:
            await self._shelf.check_writable()
        except StoreError as error:
            usage.full, usage.free_bytes, usage.problem = True, 0, f"{self._name}: {error}"
        return usage
