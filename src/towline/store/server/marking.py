"""Brings what a server knows to be needed into line with the coordinator's list of roots.

One server of a site goes first, and reads the manifests that are new. The others ask it what those name.

A manifest that is out of reach may name any chunk, so as a rule nothing is deleted while one is. A root that is listed
as `unconfirmed` stops less. What was written for it is older than its first listing, so it is enough to spare all that
was here when it was first missed (`collection.py`). A copy may bring newer chunks, but the root counts only by a
confirmation that begins after this collection, and that finds or fetches each of its chunks again.
"""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Sequence

from towline.host.tasks import for_each, together
from towline.protocol.base import Digest
from towline.protocol.store import GetNames, Marked, MarkRoots, Names
from towline.store.api import StoreError
from towline.store.fleet import Fleet
from towline.store.manifest import load_packed, unpack_digests
from towline.store.remote import Server
from towline.store.server.chunk_store import ChunkStore
from towline.store.server.keys import keys_of_raw
from towline.store.server.reach import is_blinding
from towline.store.server.roots import Roots
from towline.store.wire import MAX_HEADER_BYTES

_ROW_BYTES = 80  # in a reply, besides the names

log = logging.getLogger(__name__)


class Marker:
    def __init__(self, fleet: Fleet, store: ChunkStore, site: str, roots: Roots) -> None:
        self._fleet, self._store, self._site, self._roots = fleet, store, site, roots
        self._collector = store.collector

    async def mark(self, request: MarkRoots) -> Marked:
        collector = self._collector
        async with collector.turn(request.ticket) as collection:
            collection.is_marked = False
            self._change_lasting(request)
            collection.holders = holders = dict[Digest, set[str]]()
            for stored in request.roots:
                holders.setdefault(stored.root, set()).update(stored.sites)
            caches = {root for root, sites in holders.items() if self._is_only_cached(sites)}
            absent = await self._roots.surely_absent(sorted(caches))
            removed = [root for root in collector.passing.roots if root not in holders or root in absent]
            collector.passing.change([root for root in holders if root not in absent], removed)
            gaps = await self._resolve(caches, request.helper)
            if not await collector.release():
                gaps = await self._resolve(caches, request.helper)
            out_of_reach = [root for root in request.stranded if root in gaps and gaps[root].code == "unreachable"]
            for root in await self._never_copied_here(out_of_reach):
                del gaps[root]
            if unindexed := list(self._store.packs.unindexed):
                await self._store.packs.take_in(await asyncio.to_thread(collector.needed_among, unindexed))
            spared = () if self._store.packs.unindexed else set(request.unconfirmed)  # such packs have no rows to spare
            blinding = (error for root, error in gaps.items() if not (root in spared and error.code == "unreachable"))
            obstacle = next((str(error) for error in blinding if is_blinding(error)), None)
            collection.missed_roots, collection.is_marked = set(gaps), not obstacle
        if obstacle:
            log.warning("nothing is deleted while a manifest cannot be read: %s", obstacle)
        return Marked(unread=list(gaps), obstacle=obstacle)

    def _change_lasting(self, request: MarkRoots) -> None:
        collector, change = self._collector, request.lasting
        if change.base and collector.lasting_id not in (change.base, change.id):
            raise StoreError("it has another list of roots than the coordinator thinks")
        added = dict.fromkeys(unpack_digests(change.added))
        others = () if change.base else (root for root in collector.lasting.roots if root not in added)
        collector.lasting.change(added, [*unpack_digests(change.removed), *others])
        collector.lasting_id = change.id

    def _is_only_cached(self, holders: set[str]) -> bool:
        """Whether this site has the root only as a cache. It then keeps only what the manifests that are here reach.

        Until a root has all its copies, any site may hold the only copy of a part of it.
        """
        return self._site not in holders and len(holders) >= self._fleet.network.deployment.copies

    async def _resolve(self, caches: set[Digest], helper: int | None) -> dict[Digest, StoreError]:
        """Returns the roots that must be kept, and that have a manifest which cannot be read."""
        lasting, passing = self._collector.lasting, self._collector.passing
        anywhere = functools.partial(self._read, helper, self._fleet.search_order())
        gaps = await lasting.resolve(lasting.unresolved, anywhere)
        gaps |= await passing.resolve([root for root in passing.unresolved if root not in caches], anywhere)
        cached = [root for root in passing.unresolved if root in caches]
        errors = await passing.resolve(cached, functools.partial(self._read, helper, []))
        errors = await passing.resolve([root for root, error in errors.items() if is_blinding(error)], anywhere)
        return gaps | {root: error for root, error in errors.items() if is_blinding(error)}

    async def _never_copied_here(self, stranded: list[Digest]) -> list[Digest]:
        """Those of these unread roots whose missing manifests are surely not at this site.

        A copy brings manifests first, so none has relied on a chunk here, and all that they name was written elsewhere.
        """
        passing = self._collector.passing
        unresolved = [root for root in passing.unresolved if root in stranded]
        errors = await passing.resolve(unresolved, functools.partial(self._read, None, []))
        return [root for root, error in errors.items() if error.code == "lost"]

    async def _read(
        self, helper: int | None, elsewhere: list[str], manifests: Sequence[Digest]
    ) -> dict[Digest, Names | StoreError]:
        found: dict[Digest, Names | StoreError] = {}

        async def ask(server: Server, wanted: Sequence[Digest]) -> None:
            with contextlib.suppress(StoreError):
                while wanted:
                    asking = server.call(GetNames(manifests=list(wanted)), dict[Digest, Names])
                    found.update(known := await server.promptly(asking))
                    wanted = [manifest for manifest in wanted if known and manifest not in known]

        async def read(manifest: Digest) -> None:
            try:
                _, chunks, children = await load_packed(get, manifest)
                found[manifest] = Names(keys_of_raw(chunks), children)
            except StoreError as error:
                found[manifest] = error

        await together(ask(server, manifests) for server in self._fleet.servers(self._site) if server.index == helper)
        if unread := [manifest for manifest in manifests if manifest not in found]:
            get = await self._roots.read_here(unread, elsewhere)
            await for_each(unread, read, len(unread))
        # A server that read a manifest before it was destroyed or went out of reach still knows what it named.
        errors = {manifest: answer.code for manifest, answer in found.items() if isinstance(answer, StoreError)}
        if lost := [manifest for manifest, code in errors.items() if code in ("lost", "unreachable")]:
            await together(ask(server, lost) for site in elsewhere for server in self._fleet.responsive(site))
        return found

    async def names(self, manifests: Sequence[Digest]) -> dict[Digest, Names]:
        answer, room_bytes = {}, MAX_HEADER_BYTES * 3 // 4
        for manifest, names in (await asyncio.to_thread(self._collector.names.load, manifests)).items():
            if (size_bytes := len(names.keys) + len(names.manifests) + _ROW_BYTES) <= room_bytes:
                answer[manifest] = names
                room_bytes -= size_bytes
        return answer
