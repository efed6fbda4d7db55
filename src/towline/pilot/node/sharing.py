"""Passes the chunks that many nodes read, such as software and inputs, from node to node within a site.

1. A node that wants a chunk joins its chain, at one store server (`store/server/reader_chains.py`). The first node of a
   chain reads the store, and each other one asks the node before it.
2. A node passes each piece on as soon as it has it, so a whole chain takes little longer than one node.
3. Every node hashes the whole chunk before it uses any of it. After any trouble it reads the store itself, and goes on
   serving the node after it.
4. Chunks are kept for a while in the proxy's own memory, which no job can read. Only proxies are served, and any proxy
   could read the same chunk from the store.
"""

import asyncio
import contextlib
import functools
import logging
from collections import OrderedDict
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from towline.host.tasks import Tasks, Wakeup, batches
from towline.net.channel import Channel
from towline.net.link import Link
from towline.pilot.node.peer_connections import PeerConnections
from towline.protocol.base import Digest, Refusal
from towline.protocol.gang import ChunkPiece, PassChunk
from towline.protocol.store import MAX_DIGESTS
from towline.store.api import MAX_CHUNK_BYTES, Data, digest_of
from towline.store.client import StoreClient
from towline.store.pool import held_bytes

log = logging.getLogger(__name__)

MOST_KEPT_BYTES, MEMORY_SHARE = 512 << 20, 1 / 64
_KEPT_S = 120.0  # after its last use
_PIECE_BYTES = 64 << 10
_SILENCE_S = 2.0  # of a node, after which the store is read
_PATIENCE_S = 30.0  # for one chunk from a node that does answer
_SHUNNED_S = 60.0
_IDLE_S = 10.0  # after which a connection to another node is closed


@dataclass(eq=False)
class _Chunk:
    data: Data = field(default_factory=bytearray)  # as much as has come. It is checked only once `reading` has ended
    changed: Wakeup = field(default_factory=Wakeup)
    reading: asyncio.Task[Data] = field(init=False)
    expiry: asyncio.TimerHandle | None = None  # once it is whole


class _Upstream:
    """A connection to a node that is before this one in some chains."""

    def __init__(self, dial: Awaitable[Link], tasks: Tasks) -> None:
        self._awaited: dict[Digest, tuple[_Chunk, bytearray]] = {}
        self._opening = tasks.start(self._open(dial))
        self._channel: Channel | None = None
        self.closing: asyncio.TimerHandle | None = None

    async def _open(self, dial: Awaitable[Link]) -> Channel:
        async with asyncio.timeout(_SILENCE_S):
            self._channel = Channel(await dial, ChunkPiece, self._take, silence_s=_SILENCE_S)
        return self._channel

    @property
    def is_idle(self) -> bool:
        return not self._awaited

    def _take(self, channel: Channel, piece: ChunkPiece) -> None:
        if piece.chunk not in self._awaited:
            return
        chunk, data = self._awaited[piece.chunk]
        if len(data) + len(piece.data) > MAX_CHUNK_BYTES:
            return channel.close("it sent too much for one chunk")
        data += piece.data
        chunk.changed.notify()

    async def read(self, digest: Digest, chunk: _Chunk) -> bytearray:
        """Raises OSError. What it returns has not been checked, and is empty if that node no longer has the chunk."""
        chunk.data = data = bytearray()
        self._awaited[digest] = chunk, data
        try:
            await (await asyncio.shield(self._opening)).call(PassChunk(chunk=digest), timeout_s=_PATIENCE_S)
        except Refusal as error:
            raise ConnectionError(str(error)) from None
        finally:
            del self._awaited[digest]
        return data

    def close(self) -> None:
        if self.closing:
            self.closing.cancel()
        if self._channel:
            self._channel.close()


class SharedChunks:
    def __init__(self, store: StoreClient, memory_bytes: int, connections: PeerConnections) -> None:
        self._store, self._dial = store, connections.dial_for_chunks
        connections.serve_chunks = self._serve
        self.address = ""  # of this node's proxy, once it listens
        self._room_bytes = min(MOST_KEPT_BYTES, int(memory_bytes * MEMORY_SHARE))
        self._chunks: OrderedDict[Digest, _Chunk] = OrderedDict()  # the one that was used longest ago comes first
        self._joining: list[Digest] = []
        self._joined: asyncio.Task[dict[Digest, str]] | None = None
        self._upstreams: dict[str, _Upstream] = {}
        self._shunned: set[str] = set()
        self._tasks = Tasks(lambda _: None)  # those who wait for a task hear of its failure

    async def get(self, digest: Digest, from_store: Callable[[], Awaitable[Data]]) -> Data:
        if not (chunk := self._chunks.get(digest)):
            chunk = self._chunks[digest] = _Chunk()
            chunk.reading = self._tasks.start(self._read(digest, chunk, from_store))
            chunk.reading.add_done_callback(lambda _: self._note_read(digest, chunk))
        elif chunk.expiry:
            self._keep_longer(digest, chunk)
        return await asyncio.shield(chunk.reading)

    async def _read(self, digest: Digest, chunk: _Chunk, from_store: Callable[[], Awaitable[Data]]) -> Data:
        address = await self._join(digest)
        if not address or address in self._shunned or (data := await self._from_node(address, digest, chunk)) is None:
            data = await from_store()
        chunk.data = data
        return data

    async def _join(self, digest: Digest) -> str | None:
        """Returns the address of the node before this one. The chunks that are wanted together take one call."""

        async def join_all() -> dict[Digest, str]:
            joining, self._joining, self._joined = self._joining, [], None
            before: dict[Digest, str] = {}
            for batch in batches(joining, MAX_DIGESTS):
                before |= await self._store.join_chains(batch, self.address)
            return before

        self._joining.append(digest)
        self._joined = self._joined or self._tasks.start(join_all())
        return (await asyncio.shield(self._joined)).get(digest)

    async def _from_node(self, address: str, digest: Digest, chunk: _Chunk) -> Data | None:
        if not (upstream := self._upstreams.get(address)):
            upstream = self._upstreams[address] = _Upstream(self._dial(address), self._tasks)
        try:
            data = await upstream.read(digest, chunk)
        except OSError as error:
            self._shun(address, str(error) or "it does not answer")
            return None
        finally:
            if upstream.closing:
                upstream.closing.cancel()
            upstream.closing = asyncio.get_running_loop().call_later(_IDLE_S, self._close_if_idle, address, upstream)
        return memoryview(data).toreadonly() if await asyncio.to_thread(digest_of, data) == digest else None

    def _close_if_idle(self, address: str, upstream: _Upstream) -> None:
        if upstream.is_idle and self._upstreams.get(address) is upstream:
            self._upstreams.pop(address).close()

    def _shun(self, address: str, reason: str) -> None:
        if address not in self._shunned:
            log.info("reading from the store in place of the node at %s: %s", address, reason)
            self._shunned.add(address)
            asyncio.get_running_loop().call_later(_SHUNNED_S, self._shunned.remove, address)
            self._upstreams.pop(address).close()

    def _note_read(self, digest: Digest, chunk: _Chunk) -> None:
        chunk.changed.notify()
        if chunk.reading.cancelled() or chunk.reading.exception():
            del self._chunks[digest]
            return
        self._room_bytes -= held_bytes(chunk.data)
        self._keep_longer(digest, chunk)
        while self._room_bytes < 0:
            self._forget(next(other for other, each in self._chunks.items() if each.expiry))

    def _keep_longer(self, digest: Digest, chunk: _Chunk) -> None:
        if chunk.expiry:
            chunk.expiry.cancel()
        chunk.expiry = asyncio.get_running_loop().call_later(_KEPT_S, self._forget, digest)
        self._chunks.move_to_end(digest)

    def _forget(self, digest: Digest) -> None:
        chunk = self._chunks.pop(digest)
        assert chunk.expiry
        chunk.expiry.cancel()
        self._room_bytes += held_bytes(chunk.data)

    async def _serve(self, link: Link) -> None:
        """For a node that is after this one in some chains."""
        await Channel(link, PassChunk, self._pass_on).wait_closed()

    async def _pass_on(self, channel: Channel, request: PassChunk) -> None:
        def has_news(chunk: _Chunk) -> bool:
            return len(chunk.data) > sent_bytes or chunk.reading.done()

        sent_bytes, chunk = 0, self._chunks.get(request.chunk)
        with contextlib.suppress(OSError):
            while chunk and await chunk.changed.until(functools.partial(has_news, chunk), _PATIENCE_S):
                if not (piece := bytes(chunk.data[sent_bytes : sent_bytes + _PIECE_BYTES])):
                    return
                channel.send(ChunkPiece(chunk=request.chunk, data=piece))
                sent_bytes += len(piece)
                await channel.drain()

    async def close(self) -> None:
        await self._tasks.close()
        while self._upstreams:
            self._upstreams.popitem()[1].close()
        for digest in list(self._chunks):
            self._forget(digest)
