"""Writes to one site: chunks are hashed, gathered into messages, and stored in the background.

A node that shares a file system with its site's store writes a cut there as packs. Any other sends it to a few of the
servers (`streams.py`). While all of those are hung, a cut goes to other sites, and one that races a kill does so
while they are quiet too. An upload is spread by hash.

A chunk that the site probably has is claimed where it lies. After any trouble with that, it is written again.
"""

import asyncio
import contextlib
import threading
from collections import OrderedDict
from collections.abc import Awaitable, Collection, Iterable, Iterator, Sequence
from concurrent.futures import Executor

from blake3 import blake3

from towline.host.clock import now_s
from towline.host.tasks import batches, for_each, together
from towline.protocol.base import Digest
from towline.protocol.store import FINAL_CUT_AGAIN, MAX_DIGESTS, AwaitTurn, Claim, Hold, LeaveTurn, Put
from towline.protocol.transfers import Priority, Urgency
from towline.store.api import MAX_CHUNK_BYTES, Data, ServerId, StoreError, digest_of
from towline.store.fleet import Fleet, worst
from towline.store.hangs import SURELY_HUNG_S, or_elsewhere, unless_hung
from towline.store.locating import Locator, holders_of
from towline.store.manifest import save_manifest
from towline.store.pack_writer import PackWriter
from towline.store.pool import borrow, finish, finished_digest
from towline.store.remote import Server
from towline.store.streams import Streams
from towline.store.wire import MAX_CHUNKS, Chunks

LEAST_PACKED_BYTES = 1 << 20  # a smaller cut is stored sooner by one commit of a server's index
_MESSAGES_IN_FLIGHT = 32  # each waits for several flushes of a disk
_FULL_BYTES = MAX_CHUNK_BYTES // 2  # a message with more is sent at once
_HASHED_IN_THREAD_BYTES = 128 << 10
_SLICE_BYTES = 512 << 10
_REMEMBERED_DIGESTS = 1 << 16
_CLAIMS_AT_ONCE = 4
_LEAST_SOUGHT_BYTES = 32 << 10  # less is written sooner than the site could be asked whether it has it


def _copy_and_hash(data: memoryview) -> tuple[Digest, Data]:
    """In slices, because copying holds the interpreter's lock and hashing lets go of it."""
    if isinstance(data.obj, bytes) and len(data.obj) == len(data):
        return digest_of(data.obj), data.obj
    copy, hasher = borrow(len(data)), blake3()
    for at in range(0, len(data), _SLICE_BYTES):
        copy[at : at + _SLICE_BYTES] = data[at : at + _SLICE_BYTES]
        hasher.update(copy[at : at + _SLICE_BYTES])
    return (digest := hasher.hexdigest()), finish(copy, digest)


def _broken_off() -> StoreError:
    return StoreError("the write was broken off")


class SiteWriter:
    def __init__(
        self,
        fleet: Fleet,
        site: str,
        hold: Hold,
        copy_to: Sequence[str],
        urgency: Urgency,
        priority: Priority = Priority(),
        known: Collection[Digest] = (),
    ) -> None:
        self._fleet, self._site, self._hold, self._urgency = fleet, site, hold, urgency
        self._priority, self._began_s = priority, now_s()
        self._copy_to = [other for other in copy_to[: fleet.network.deployment.copies] if other != site]
        self._preferred = copy_to
        self.other_sites: set[str] = set()  # those that have taken parts of a cut because this site was hung
        self.holders: dict[Digest, ServerId] = {}  # of a cut's chunks: the server that last confirmed each
        self._gathered: Chunks = {}
        self._gathered_bytes = 0
        self._recent: OrderedDict[Digest, None] = OrderedDict()
        self._remembering = threading.Lock()
        self._room = asyncio.Semaphore(_MESSAGES_IN_FLIGHT)
        self._sending: set[asyncio.Future[None]] = set()
        self._failure: StoreError | None = None
        is_own_cut = hold.epoch > 0 and (fleet.network.identity.role, fleet.network.identity.site) == ("proxy", site)
        self._streams = Streams(fleet, site, self) if is_own_cut else None
        self._known, self._locator, self._expects_known = known, Locator(fleet, site), False
        self._surely_new: set[Digest] = set()  # of the chunks that have yet to be sent
        # A pack is written without a look at what the site has, so each try would store the output once more.
        self._is_repeat = hold.cut >= FINAL_CUT_AGAIN
        self._packs: PackWriter | None = None
        if is_own_cut and not self._is_repeat:
            is_alone = bool(copy_to) and not self._copy_to
            self._packs = PackWriter(
                fleet,
                hold,
                self._copy_to,
                urgency,
                priority,
                self._through_servers,
                self._note_held,
                is_read_back_early=is_alone,
            )

    async def put(self, data: Data) -> Digest:
        return await self._put(data, is_surely_new=False)

    async def _put(self, data: Data, *, is_surely_new: bool) -> Digest:
        view = memoryview(data).cast("B")
        if len(view) > MAX_CHUNK_BYTES:
            raise StoreError(f"a chunk of {len(view):,} bytes is over the limit of {MAX_CHUNK_BYTES:,}", "invalid")
        copy: Data = view
        if not (digest := finished_digest(view)):
            large = len(view) >= _HASHED_IN_THREAD_BYTES
            digest, copy = await asyncio.to_thread(_copy_and_hash, view) if large else _copy_and_hash(view)
        async with self._room:  # holds the caller back while every message is under way
            self._raise_failure()
        if self._is_new(digest):
            if self._gathered_bytes + len(copy) > MAX_CHUNK_BYTES:
                self._dispatch()
            self._gathered[digest] = copy
            if is_surely_new and digest not in self._known:
                self._surely_new.add(digest)
            self._gathered_bytes += len(copy)
            if len(self._gathered) == MAX_CHUNKS or self._gathered_bytes > _FULL_BYTES:
                self._dispatch()
                await asyncio.sleep(0)
        return digest

    async def put_some(self, chunks: Iterator[Data], threads: Executor, rank: int = 0) -> list[tuple[Digest, int]]:
        self._raise_failure()
        if self._packs and self._packs.is_open:
            try:
                done, left_over = await self._packs.add_from(chunks, threads, self._is_new, self._known)
            except BaseException as error:  # a chunk may count as put that was not
                self._failure = self._failure or (error if isinstance(error, StoreError) else _broken_off())
                raise
        else:
            done, left_over = [], None
        if not done and left_over is None:
            left_over = await asyncio.get_running_loop().run_in_executor(threads, next, chunks, None)
        if left_over is not None:
            done.append((await self._put(left_over, is_surely_new=True), len(left_over)))
        return done

    def _is_new(self, digest: Digest) -> bool:
        """True only once for a digest, as far as they are remembered. Threads call it too."""
        with self._remembering:
            if digest in self._recent:
                return False
            self._recent[digest] = None
            if len(self._recent) > _REMEMBERED_DIGESTS:
                self._recent.popitem(last=False)
            return True

    async def put_manifest(
        self, payload: bytes, chunks: Iterable[Digest] = (), manifests: Iterable[Digest] = ()
    ) -> Digest:
        return await save_manifest(self.put, payload, chunks, manifests)

    async def sync(self) -> None:
        self._dispatch()
        if self._sending:
            await asyncio.wait(self._sending)
        if self._packs and not self._failure:
            await self._packs.sync()
        self._raise_failure()

    def _raise_failure(self) -> None:
        if self._failure:
            raise StoreError(str(self._failure), self._failure.code)

    def _dispatch(self) -> None:
        if self._gathered:
            task = self._fleet.background.start(self._send(self._gathered))
            self._gathered, self._gathered_bytes = {}, 0
            self._sending.add(task)
            task.add_done_callback(self._sent)

    def _sent(self, task: asyncio.Future[None]) -> None:
        self._sending.discard(task)
        if task.cancelled() or task.exception():
            self._failure = self._failure or _broken_off()

    async def _send(self, chunks: Chunks) -> None:
        try:
            async with self._room:
                if self._failure:
                    return
                if self._packs and (self._packs.is_open or sum(map(len, chunks.values())) >= LEAST_PACKED_BYTES):
                    if chunks := await self._unless_held(chunks, list(filter(self._known.__contains__, chunks))):
                        await self._packs.add(chunks)
                else:
                    await self._through_servers(chunks)
        except StoreError as error:
            self._failure = self._failure or error
        finally:
            self._surely_new.difference_update(chunks)

    async def _through_servers(self, chunks: Chunks) -> None:
        if self._is_repeat:
            chunks = await self._lacked_by_all(chunks)
        fleet, servers = self._fleet, self._fleet.servers(self._site)
        writing = fleet.patiently(lambda: self._to_own_site(chunks))
        if self._hold.epoch and len(fleet.search_order()) > 1:
            is_racing = self._urgency == Urgency.RESCUE  # any other had better wait for a server that restarts
            await or_elsewhere(writing, servers, lambda: self._to_another_site(chunks), or_quiet=is_racing)
        elif self._copy_to and len(fleet.search_order()) > fleet.network.deployment.copies:
            await unless_hung(writing, servers, SURELY_HUNG_S)  # the client then uploads to the next site
        else:
            await writing

    async def _to_own_site(self, chunks: Chunks) -> None:
        sought = [digest for digest in chunks if digest not in self._surely_new]
        is_claimed_anyway = self._is_repeat or not (self._streams or self._fleet.servers(self._site)[1:])
        if chunks := chunks if is_claimed_anyway else await self._unless_held(chunks, sought):
            await (self._streams.store(chunks) if self._streams else self._spread(self._site, chunks))

    async def _unless_held(self, chunks: Chunks, sought: list[Digest]) -> Chunks:
        """Such as libraries, unchanged memory, or inputs that a copy has put on any server."""
        if sum(len(chunks[digest]) for digest in sought) < _LEAST_SOUGHT_BYTES:
            return chunks
        if not self._expects_known and any(digest in self._known for digest in sought):
            self._expects_known = True  # others will follow, and are looked up with their neighbours
            self._locator.expect(list(self._known))
        held = await self.claim_where_held(sought)
        return {digest: data for digest, data in chunks.items() if digest not in held}

    async def claim_where_held(self, digests: Sequence[Digest]) -> set[Digest]:
        """Those that a server of the site has hashed lately, and promptly. They stay as if they had just been put."""
        held = set[Digest]()

        async def claim(server: Server, share: list[Digest]) -> None:
            with contextlib.suppress(StoreError):
                held.update(await server.promptly(self._claim(server, share)))

        async def claim_batch(batch: Sequence[Digest]) -> None:
            shares = await holders_of(self._fleet, self._site, batch, self._locator)
            await together(claim(*each) for each in shares.items())

        await for_each(batches(digests, MAX_DIGESTS), claim_batch, _CLAIMS_AT_ONCE)
        return held

    async def _to_another_site(self, chunks: Chunks) -> None:
        """Best is one that is to get a copy anyway."""
        fleet, errors = self._fleet, list[StoreError]()
        sites = [site for site in dict.fromkeys([*self._preferred, *fleet.search_order()]) if site != self._site]
        for site in sorted(sites, key=lambda site: all(map(Server.is_suspect, fleet.servers(site)))):
            try:
                await unless_hung(self._spread(site, chunks), fleet.servers(site))
            except StoreError as error:
                errors.append(error)
            else:
                return self.other_sites.add(site)
        raise worst(errors)

    async def _lacked_by_all(self, chunks: Chunks) -> Chunks:
        held = await self.claim_anywhere(list(chunks))
        return {digest: data for digest, data in chunks.items() if digest not in held}

    async def claim_anywhere(self, digests: Sequence[Digest]) -> set[Digest]:
        """Those that any server of the site has. They then stay as if they had just been put."""
        held = set[Digest]()
        for server in self._fleet.responsive(self._site):
            with contextlib.suppress(StoreError):
                held.update(await server.promptly(self._claim(server, [d for d in digests if d not in held])))
        return held

    async def _claim(self, server: Server, digests: list[Digest]) -> dict[Digest, int]:
        had: dict[Digest, int] = {}
        for batch in batches(digests, MAX_DIGESTS):
            claim = Claim(digests=list(batch), hold=self._hold, copy_to=self._copy_to, urgency=self._urgency)
            claim.priority = self._priority.after(now_s() - self._began_s)
            had |= await server.call(claim, dict[Digest, int])
        self._note_held(server, had)
        return had

    def _note_held(self, server: Server, digests: Iterable[Digest]) -> None:
        if self._hold.epoch:  # an upload may have any number
            self.holders.update(dict.fromkeys(digests, server.id))

    async def _spread(self, site: str, chunks: Chunks) -> None:
        def place(server: Server, digests: list[Digest]) -> Awaitable[None]:
            return self._store_at(server, {digest: chunks[digest] for digest in digests}, was_slow=server in slow)

        slow = set(filter(self._fleet.is_slow, self._fleet.servers(site)))  # when the servers are chosen
        await self._fleet.spread(site, chunks, place, patient=self._hold.epoch > 0)

    async def _store_at(self, server: Server, chunks: Chunks, *, was_slow: bool) -> None:
        had = await self._claim(server, list(chunks))
        missing = {digest: data for digest, data in chunks.items() if digest not in had}
        if missing and self._fleet.is_slow(server) and not was_slow:  # an answer has said so since
            await self._spread(server.site, missing)
        elif missing:
            await self.put_at(server, missing)

    def has_backlog(self) -> bool:
        return any(wire.waits_for_card() for server in self._fleet.servers(self._site) for wire in server.near_wires)

    async def await_turn(self, server: Server, turn: str, fills_card: bool) -> float:
        priority = self._priority.after(now_s() - self._began_s)
        request = AwaitTurn(turn=turn, hold=self._hold, urgency=self._urgency, priority=priority, fills_card=fills_card)
        return float(await server.call(request, float))

    async def leave_turn(self, server: Server, turn: str) -> None:
        await server.hint(LeaveTurn(turn=turn))

    async def put_at(self, server: Server, chunks: Chunks, is_repeat: bool = False, turn: str = "") -> None:
        put = Put(hold=self._hold, copy_to=self._copy_to, urgency=self._urgency, is_repeat=is_repeat, turn=turn)
        put.priority = self._priority.after(now_s() - self._began_s)
        if set(await server.call(put, list[Digest], list(chunks.values()))) != chunks.keys():
            raise StoreError(f"{server} received other data than was sent")
        self._note_held(server, chunks)
