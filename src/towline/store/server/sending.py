"""Reads the chunks that a caller asks for, and says when and how fast they may leave."""

import functools
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field, replace

from towline.protocol.base import Digest
from towline.protocol.identity import Identity
from towline.protocol.store import BULK_BYTES, Get
from towline.protocol.transfers import Urgency
from towline.store.api import Data, StoreError
from towline.store.server.chunk_store import ChunkStore
from towline.store.server.copies.forwarding import Fresh
from towline.store.server.inspection import Finding
from towline.store.server.pacing import Pacer
from towline.store.server.precedence import RightOfWay
from towline.store.wire import MAX_CHUNKS, Chunks, fit_parts

_SENT_TO = "sent_to:"  # begins the name of the index's fact for each site


@dataclass
class Sending:
    """Either the chunks of one message, or for each of several messages a call that reads them, and blocks."""

    bytes_s: float | None
    chunks: Sequence[Data] = ()
    parts: Sequence[Callable[[], Sequence[Data]]] = ()
    findings: list[Finding] = field(default_factory=list)  # what reading the parts has shown
    digests: Collection[Digest] = ()  # of the parts
    found: Chunks = field(default_factory=dict)  # `chunks` by their digests, if they were read from the disk


class Sender:
    def __init__(self, store: ChunkStore, site: str, pacer: Pacer) -> None:
        self._store, self._site, self._pacer = store, site, pacer
        self.fresh = Fresh()
        self.uplink = RightOfWay()
        self.sent_bytes: int = store.index.facts.get("sent_bytes", 0)
        noted = store.index.facts.items()
        self.sent_to = Counter({key.removeprefix(_SENT_TO): size for key, size in noted if key.startswith(_SENT_TO)})

    async def note_totals(self) -> None:
        index = self._store.index
        totals = {"sent_bytes": self.sent_bytes} | {_SENT_TO + site: size for site, size in self.sent_to.items()}
        for key, size in totals.items():
            if size != index.facts.get(key, 0):
                await index.note(key, size)

    async def answer(self, peer: Identity, request: Get) -> Sending:
        if not request.digests:  # a probe, whose answer is how callers learn that the disk hangs
            return Sending(None)
        if request.in_parts:
            return await self._in_parts(peer, request)
        if fresh := self._take_fresh(peer, request.digests):
            return await self.of_chunks(peer, fresh, request.urgency)
        found = await self._store.read(request.digests[:MAX_CHUNKS], unchecked=request.unchecked)
        if not found:
            self._raise_doubt(request.digests)
        return replace(await self.of_chunks(peer, list(found.values()), request.urgency), found=found)

    def _take_fresh(self, peer: Identity, digests: Sequence[Digest]) -> list[Data]:
        """Nothing if the chunk must be read from the disk anyway."""
        is_wanted = peer.site != self._site and not any(map(self._store.verifier.is_awaited, digests[:1]))
        return self.fresh.take(digests) if is_wanted else []

    async def of_chunks(self, peer: Identity, chunks: Sequence[Data], urgency: Urgency | None) -> Sending:
        return Sending(await self._await_turn(peer, sum(map(len, chunks)), urgency), chunks)

    def _raise_doubt(self, digests: Sequence[Digest]) -> None:
        if doubt := next(filter(None, map(self._store.doubt, digests)), None):
            raise StoreError(doubt)

    async def _in_parts(self, peer: Identity, request: Get) -> Sending:
        store, findings = self._store, list[Finding]()
        look = store.inspector.read_unchecked if request.unchecked else store.inspector.read
        rows = {row.digest: row for row in await store.table.places(request.digests)}
        sizes = {digest: rows[digest].plausible_size for digest in request.digests if digest in rows}

        def read(digests: Sequence[Digest]) -> list[Data]:
            places = [rows[digest] for digest in digests]
            found = store.examine(
                places if all(row.blob for row in places) else store.table.rows(digests), look, reads_all=True
            )
            findings.extend(finding._replace(data=None) for finding in found)
            return [finding.data for finding in found if finding.data is not None]

        parts: list[Callable[[], Sequence[Data]]] = [
            fresh.copy if (fresh := self._take_fresh(peer, group)) else functools.partial(read, group)
            for group in fit_parts(sizes)
        ]
        return Sending(await self._await_turn(peer, sum(sizes.values()), request.urgency), (), parts, findings, sizes)

    async def finish(self, sending: Sending) -> None:
        """Acts on any damage that reading the parts has shown. Call it before the final reply is sent."""
        self._store.note_copied(sending.findings)
        await self._store.act_on(sending.findings)
        if not any(finding.is_whole for finding in sending.findings):
            self._raise_doubt([finding.row.digest for finding in sending.findings])

    async def _await_turn(self, peer: Identity, size_bytes: int, urgency: Urgency | None) -> float | None:
        """Returns the rate at which to send."""
        if peer.site != self._site and urgency is not None and size_bytes >= BULK_BYTES:
            self.uplink.note(urgency)
        bytes_s = await self._pacer.await_turn(peer.site, size_bytes, Urgency.RESCUE if urgency is None else urgency)
        if peer.site != self._site:
            self.sent_bytes += size_bytes
            if peer.site:
                self.sent_to[peer.site] += size_bytes
        return bytes_s
