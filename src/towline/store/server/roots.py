"""Work on all that a root reaches, which one server does for its whole site."""

import logging
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field

from towline.host.tasks import batches, for_each
from towline.protocol.base import Digest
from towline.protocol.jobs import Stored
from towline.protocol.store import MAX_DIGESTS, Mark, Marked, Pull
from towline.store.api import Data, StoreError
from towline.store.fleet import MAX_PROMPT_DIGESTS, Fleet
from towline.store.manifest import load_manifest
from towline.store.remote import Server

_MANIFESTS_AT_ONCE = 16
_ROOTS_AT_ONCE = 4
_MAX_COPY_ROUNDS = 5

log = logging.getLogger(__name__)


@dataclass
class _Reach:
    digests: dict[Digest, None] = field(default_factory=dict)
    gaps: list[StoreError] = field(default_factory=list)  # manifests that could not be read


async def _walk(
    root: Digest,
    get: Callable[[Digest], Awaitable[Data]],
    before_level: Callable[[Sequence[Digest]], Awaitable[object]] | None = None,
) -> _Reach:
    reach, walked, level = _Reach(), set[Digest](), [root]
    children: list[Digest] = []

    async def visit(digest: Digest) -> None:
        try:
            manifest = await load_manifest(get, digest)
        except StoreError as error:
            reach.gaps.append(error)
        else:
            reach.digests.update(dict.fromkeys(manifest.chunks))
            children.extend(manifest.manifests)

    while level:
        walked.update(level)
        reach.digests.update(dict.fromkeys(level))
        if before_level:
            await before_level(level)
        await for_each(level, visit, _MANIFESTS_AT_ONCE)
        level = [digest for digest in dict.fromkeys(children) if digest not in walked]
        children.clear()
    return reach


class Roots:
    def __init__(self, fleet: Fleet, site: str) -> None:
        self._fleet, self._site = fleet, site

    async def _sizes_here(self, digests: Sequence[Digest]) -> dict[Digest, int]:
        servers = self._fleet.responsive(self._site)
        sizes: dict[Digest, int] = {}
        for batch in batches(digests, MAX_DIGESTS):
            found, _ = await self._fleet.locate(batch, servers)
            sizes.update((digest, size) for digest, (_, size) in found.items())
        return sizes

    async def _bring_here(self, digests: Sequence[Digest], sources: list[str]) -> int:
        """Ends with a round that finds nothing missing, because a server may lose its disk during a long copy."""

        async def pull(server: Server, share: list[Digest]) -> None:
            await server.call(Pull(digests=share, sources=sources))

        async def spread(share: Sequence[Digest]) -> None:
            await self._fleet.spread(self._site, share, pull, patient=len(digests) > MAX_PROMPT_DIGESTS)

        for _ in range(_MAX_COPY_ROUNDS):
            sizes = await self._sizes_here(digests)
            if not (missing := [digest for digest in digests if digest not in sizes]):
                return sum(sizes.values())
            await for_each(batches(missing, MAX_DIGESTS), spread, 2)
        raise StoreError(f"the store at {self._site} keeps losing what is copied to it")

    async def make_durable(self, root: Digest, sources: list[str]) -> int:
        """Manifests come first, so that a collection meanwhile can see which chunks they need."""
        sites = self._fleet.search_order(sources)
        reach = await _walk(
            root, lambda digest: self._fleet.get(digest, sites), lambda level: self._bring_here(level, sources)
        )
        if reach.gaps:
            raise reach.gaps[0]
        return await self._bring_here(list(reach.digests), sources)

    async def is_whole(self, root: Digest) -> bool:
        reach = await _walk(root, lambda digest: self._fleet.get(digest, [self._site]))
        return not reach.gaps and len(await self._sizes_here(list(reach.digests))) == len(reach.digests)

    async def mark(self, roots: Sequence[Stored], tickets: dict[int, str]) -> Marked:
        servers = dict.fromkeys(server for server in self._fleet.servers(self._site) if server.index in tickets)
        holders: dict[Digest, set[str]] = {}
        for stored in roots:
            holders.setdefault(stored.root, set()).update(stored.sites)
        incomplete: list[Digest] = []
        unread: list[Digest] = []
        blind: list[StoreError] = []

        async def mark_root(root: Digest) -> None:
            reach = await _walk(root, lambda digest: self._get_for_marking(digest, holders[root]))
            blind.extend(gap for gap in reach.gaps if gap.code == "unreachable")
            if reach.gaps and not self._is_only_cached(holders[root]):
                unread.append(root)
            present: set[Digest] = set()

            async def mark_at(server: Server) -> None:
                try:
                    for batch in batches(list(reach.digests), MAX_DIGESTS):
                        present.update(await server.call(Mark(ticket=tickets[server.index], digests=list(batch)), list))
                except StoreError:
                    servers.pop(server, None)

            await for_each(list(servers), mark_at, len(servers))
            if self._site in holders[root] and (reach.gaps or len(present) < len(reach.digests)):
                incomplete.append(root)

        await for_each(holders, mark_root, _ROOTS_AT_ONCE)
        if blind:
            log.warning("nothing is deleted while a manifest is out of reach: %s", blind[0])
        return Marked(
            servers=[] if blind else [server.index for server in servers], incomplete=incomplete, unread=unread
        )

    def _is_only_cached(self, holders: set[str]) -> bool:
        """Until a root has all its copies, any site may hold the only copy of a part of it."""
        return self._site not in holders and len(holders) >= self._fleet.network.deployment.copies

    async def _get_for_marking(self, digest: Digest, holders: set[str]) -> Data:
        """A root that counts elsewhere is only cached here, and is kept as far as its manifests are here."""
        try:
            return await self._fleet.get(digest, [self._site])
        except StoreError as error:
            if error.code == "lost" and self._is_only_cached(holders):
                raise
        return await self._fleet.get(digest, self._fleet.search_order(holders))
