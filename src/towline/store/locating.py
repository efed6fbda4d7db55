"""Finds which of a site's servers hold chunks, by asking one of them. Every answer is only a hint."""

import asyncio
import contextlib
import itertools
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from towline.host.tasks import batches
from towline.protocol.base import Digest
from towline.protocol.store import MAX_DIGESTS, Locate
from towline.store.api import StoreError, is_in_place
from towline.store.fleet import Fleet
from towline.store.remote import Server

_FEW_SERVERS = 2  # so few are asked directly, which spares a round trip
_LOOKED_UP_TOGETHER = 256  # neighbours in a manifest
_MOST_REMEMBERED = 1 << 17


class Holder(NamedTuple):
    server: Server
    size_bytes: int


async def locate(fleet: Fleet, site: str, digests: Sequence[Digest], wait_s: float = 0.0) -> dict[Digest, Holder]:
    """Asks the server that this process writes to first. `wait_s` is as in `Locate`."""
    request = Locate(digests=list(digests), wait_s=wait_s)
    for server in fleet.ranked(site, fleet.pack_key)[:2]:
        with contextlib.suppress(StoreError):
            found = await server.promptly(server.call(request, dict[Digest, tuple[int, int]]))
            servers = {each.index: each for each in fleet.servers(site)}
            return {digest: Holder(servers[at], size) for digest, (at, size) in found.items() if at in servers}
    return {}


async def holders_of(
    fleet: Fleet, site: str, digests: Sequence[Digest], locator: "Locator | None" = None
) -> dict[Server, list[Digest]]:
    """Which servers are worth asking about which of these chunks."""
    if len(servers := fleet.servers(site)) <= _FEW_SERVERS:
        return {server: list(digests) for server in servers if not server.is_suspect()}
    shares: dict[Server, list[Digest]] = defaultdict(list)
    for digest, holder in (await (locator.find_all(digests) if locator else locate(fleet, site, digests))).items():
        shares[holder.server].append(digest)
    return shares


class Locator:
    """For one reader or writer. One call asks about all the chunks that are wanted just then, and their neighbours."""

    def __init__(self, fleet: Fleet, site: str) -> None:
        self._fleet, self._site = fleet, site
        self._holders: dict[Digest, Holder] = {}
        self._neighbours: dict[Digest, Sequence[Digest]] = {}  # of those that have not been asked about
        self._wanted: dict[Digest, asyncio.Future[Holder | None]] = {}
        self._is_asking = False

    def expect(self, digests: Sequence[Digest]) -> None:
        if len(self._neighbours) + len(self._holders) > _MOST_REMEMBERED:
            self._neighbours.clear()
            self._holders.clear()
        unknown = [digest for digest in digests if digest not in self._holders and not is_in_place(digest)]
        for batch in batches(unknown, _LOOKED_UP_TOGETHER):
            self._neighbours.update(dict.fromkeys(batch, batch))

    def forget(self, digest: Digest) -> None:
        self._holders.pop(digest, None)

    async def find(self, digest: Digest) -> Holder | None:
        if holder := self._holders.get(digest):
            return holder
        if digest not in self._wanted:
            self._wanted[digest] = asyncio.get_running_loop().create_future()
        if not self._is_asking:
            self._is_asking = True
            self._fleet.background.start(self._ask_about_wanted())
        return await asyncio.shield(self._wanted[digest])

    async def find_all(self, digests: Sequence[Digest]) -> dict[Digest, Holder]:
        holders = await asyncio.gather(*map(self.find, digests))
        return {digest: holder for digest, holder in zip(digests, holders, strict=True) if holder}

    async def ask(self, digests: Sequence[Digest], wait_s: float = 0.0) -> list[Digest]:
        """Returns those that the site has."""
        self._holders |= (found := await locate(self._fleet, self._site, digests, wait_s))
        return list(found)

    async def _ask_about_wanted(self) -> None:
        try:
            while wanted := list(itertools.islice(self._wanted, MAX_DIGESTS)):
                asked = dict.fromkeys(wanted)
                for digest in wanted:
                    if len(asked) + len(neighbours := self._neighbours.get(digest, ())) <= MAX_DIGESTS:
                        asked.update((each, None) for each in neighbours if self._neighbours.pop(each, None))
                await self.ask(list(asked))
                for digest in [*wanted, *(each for each in self._wanted if each in self._holders)]:
                    if answer := self._wanted.pop(digest, None):
                        answer.set_result(self._holders.get(digest))
        finally:
            self._is_asking = False
            while self._wanted:
                self._wanted.popitem()[1].set_result(None)
