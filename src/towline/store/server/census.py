"""Compares the keys of all that a site's servers hold with all that its roots reach. One server does so for the site.

An error is no verdict: a root is `incomplete` only if every server of the site is sure to lack a part of it.
"""

import asyncio
import contextlib
import itertools

import numpy as np

from towline.host.tasks import together
from towline.protocol.base import Digest
from towline.protocol.store import CheckRoots, Claim, Collected, GiveUp, KeyPage, ListKeys
from towline.store.api import StoreError
from towline.store.fleet import Fleet
from towline.store.remote import Server
from towline.store.server.chunk_store import ChunkStore
from towline.store.server.chunk_table import KEYS_PER_PAGE, ROWS_PER_COMMIT
from towline.store.server.keys import Keys, are_among, distinct, pack_keys, packed, unpack_keys
from towline.store.server.reach import CountsLost, Reach


class Census:
    def __init__(self, fleet: Fleet, store: ChunkStore, site: str) -> None:
        self._fleet, self._store, self._site = fleet, store, site

    async def page(self, after: str) -> KeyPage:
        store = self._store
        keys, last = await store.table.keys_after(after)
        doubts = [*itertools.islice(itertools.chain(store.table.unreadable, store.packs.unindexed), KEYS_PER_PAGE)]
        keys = keys[~are_among(keys, distinct(unpack_keys(pack_keys(store.table.unreadable))))]
        is_sure = not store.doubt("") and len(doubts) < KEYS_PER_PAGE
        doubted = b"" if last else pack_keys(doubts)
        return KeyPage(keys=packed(keys), last=last, doubts=doubted, is_sure=is_sure, owns_folder=store.owns_folder)

    async def check(self, request: CheckRoots) -> Collected:
        collector, servers = self._store.collector, self._fleet.servers(self._site)
        held, doubts, unsure = dict[Server, Keys](), list[bytes](), set[Server]()
        may_share = set[Server]()  # their files, so their copies are not known to be second ones
        unwell = set[Server]()

        async def count(server: Server) -> None:
            keys, after = bytearray(), ""
            with contextlib.suppress(StoreError):
                while server not in held:
                    page: KeyPage = await server.call(ListKeys(after=after), KeyPage)
                    keys += unpack_keys(page.keys).tobytes()
                    doubts.append(page.doubts)
                    unsure.update([] if page.is_sure and not server.disagreement else [server])
                    may_share.update([] if page.owns_folder else [server])
                    unwell.update([] if page.is_well else [server])
                    if not (after := page.last):
                        held[server] = np.frombuffer(keys, np.uint64)

        def judge(reach: Reach) -> None:
            absent = reach.keys.named_but_not_in(held.values())
            lacking = reach.roots_reaching(absent)
            surely = absent[~are_among(absent, distinct(unpack_keys(*doubts))) & all_answered]
            incomplete = lacking if len(surely) == len(absent) else reach.roots_reaching(surely)
            lacking = lacking.union(reach.unresolved)
            for root in reach.roots:
                if root not in lacking:
                    verdicts.whole.append(root)
                elif self._site in collection.holders.get(root, {self._site}):
                    (verdicts.incomplete if root in incomplete else verdicts.doubtful).append(root)

        verdicts = Collected()
        async with collector.turn(request.tickets[int(self._fleet.network.identity.name)]) as collection:
            await together(count(server) for server in servers if server.index in request.tickets)
            all_answered = not unsure and len(held) == len(self._fleet.servers(self._site)) == len(request.tickets)
            try:
                for reach in (collector.lasting, collector.passing):
                    await self._store.collector.names.compute(judge, reach)
            except CountsLost:
                collection.is_marked = False
                collector.count_afresh()
                raise StoreError("it has found a damaged row, and will read its manifests again") from None
        if request.audit and all_answered and not may_share:
            held = {server: keys for server, keys in held.items() if server not in unwell}
            with contextlib.suppress(StoreError):  # it only saves room
                await _give_up_second_copies(held, request.tickets)
        return verdicts

    async def give_up(self, request: GiveUp) -> None:
        """The copy that stays is hashed first. That spares it in this collection, so garbage is left out."""
        digests = [row.digest for _, row in await self._store.table.with_keys(unpack_keys(request.keys))]
        collector = self._store.collector
        digests = await collector.names.compute(collector.needed_among, digests)
        keeper = self._fleet.servers(self._site)[request.keeper]
        claim = Claim(digests=digests, hashed_within_s=0.0, afresh=True)
        whole = await keeper.promptly(keeper.call(claim, dict[Digest, int]))
        if not keeper.is_hung():
            collector.find(request.ticket).surplus.update(whole)


async def _give_up_second_copies(held: dict[Server, Keys], tickets: dict[int, str]) -> None:
    """A repair makes them while a server is away, and a write that is repeated elsewhere does too.

    The copy that stays is at the first server in the list, so no two collections can each give up the other's copy.
    """

    def take_doubles(first: Server, second: Server) -> Keys:
        is_double = are_among(keys := held[second], held[first])
        held[second] = keys[~is_double] if is_double.any() else keys
        return keys[is_double]

    for first, second in itertools.combinations(sorted(held, key=lambda server: server.index), 2):
        doubles = await asyncio.to_thread(take_doubles, first, second)
        for at in range(0, len(doubles), ROWS_PER_COMMIT):
            keys = packed(doubles[at : at + ROWS_PER_COMMIT])
            await second.call(GiveUp(ticket=tickets[second.index], keys=keys, keeper=first.index))
