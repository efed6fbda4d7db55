"""Work on all that a root reaches, which one server does for its whole site.

A site confirms a root only if it has hashed each of the root's chunks lately:

- For an output, since the site was asked.
- For inputs or a repair, since a lease before that.
- For a cut, within a day. The 64 MB that have gone longest unchecked are treated like inputs, so silent damage is not
  reused in one checkpoint after another. journal/reused-chunks.md has the trade.

Only a read from the server's own disk counts as a check, so each new copy is read back.
"""

import asyncio
import contextlib
import functools
import math
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Collection, Iterable, Sequence

from towline.host.clock import now_s
from towline.host.tasks import batches, for_each, together
from towline.protocol.base import Digest
from towline.protocol.store import MAX_DIGESTS, Claim, GetHashAges, MakeDurable, Pull
from towline.store.api import MAX_CHUNK_BYTES, Data, StoreError
from towline.store.fleet import MAX_PROMPT_DIGESTS, Fleet
from towline.store.manifest import Manifest, load_manifest
from towline.store.remote import Server
from towline.store.server.inspection import TRUSTED_FOR_CUTS_S, TRUSTED_S
from towline.store.server.names import NameTable, names_in

_MANIFESTS_AT_ONCE = 32
_BATCHES_AT_ONCE = 4  # of manifests; each takes several round trips to another site, and a commit
_MAX_COPY_ROUNDS = 5
RECHECKED_BYTES = 64_000_000  # of the chunks that a cut reuses
_REMEMBERED_ROOTS = 64
_LEAST_LEFT_BYTES = MAX_CHUNK_BYTES  # less is read sooner than another site could be asked whether it will fetch them

Manifests = dict[Digest, Manifest | StoreError]  # without their payloads
Get = Callable[[Digest], Awaitable[Data]]


async def _walk(roots: Iterable[Digest], prepare: Callable[[Sequence[Digest]], Awaitable[Get]]) -> Manifests:
    """Reads a level at a time. `prepare` hears of each level first, and gives the way to read it."""
    manifests: Manifests = {}
    level = list(dict.fromkeys(roots))

    async def visit(get: Get, digest: Digest) -> None:
        try:
            manifest = await load_manifest(get, digest)
            manifests[digest] = Manifest(b"", manifest.chunks, manifest.manifests)
        except StoreError as error:
            manifests[digest] = error

    async def visit_all(batch: Sequence[Digest]) -> None:
        await for_each(batch, functools.partial(visit, await prepare(batch)), _MANIFESTS_AT_ONCE)

    while level:
        await for_each(batches(level, MAX_PROMPT_DIGESTS), visit_all, _BATCHES_AT_ONCE)
        read = (each for digest in level if isinstance(each := manifests[digest], Manifest))
        level = [child for child in dict.fromkeys(d for each in read for d in each.manifests) if child not in manifests]
    return manifests


def _reach(root: Digest, manifests: Manifests) -> tuple[dict[Digest, None], list[StoreError]]:
    """All that the root is known to need, and the errors of the manifests that could not be read."""
    digests, gaps, seen, waiting = {root: None}, [], {root}, [root]
    while waiting:
        if isinstance(manifest := manifests[waiting.pop()], StoreError):
            gaps.append(manifest)
            continue
        digests.update(dict.fromkeys([*manifest.manifests, *manifest.chunks]))
        waiting += [child for child in manifest.manifests if child not in seen]
        seen.update(manifest.manifests)
    return digests, gaps


def _side_by_side(digests: Iterable[Digest], manifests: Manifests) -> list[Digest]:
    """Orders chunks so that all manifests advance together, since a restore fills all of a node's ranks at once."""
    lists = (each.chunks for each in manifests.values() if isinstance(each, Manifest))
    shares = {chunk: index / len(chunks) for chunks in lists for index, chunk in enumerate(chunks)}
    return sorted(digests, key=lambda digest: shares.get(digest, 0.0))


class Roots:
    def __init__(self, fleet: Fleet, site: str, names: NameTable) -> None:
        self._fleet, self._site, self._names = fleet, site, names
        self._rechecked: OrderedDict[Digest, list[Digest]] = OrderedDict()  # by root, for a request that is repeated

    async def _sizes_here(
        self, digests: Sequence[Digest], hashed_since_s: float, afresh: bool = False
    ) -> dict[Digest, int]:
        servers = self._fleet.responsive(self._site)
        sizes: dict[Digest, int] = {}
        for batch in batches(digests, MAX_DIGESTS):
            found, _ = await self._fleet.locate(batch, servers, hashed_within_s=now_s() - hashed_since_s, afresh=afresh)
            sizes.update((digest, size) for digest, (_, size) in found.items())
        return sizes

    async def _pull(self, digests: Sequence[Digest], request: MakeDurable, *, patient: bool) -> None:
        async def pull(server: Server, share: list[Digest]) -> None:
            await server.call(Pull(digests=share, sources=request.sources, urgency=request.urgency, root=request.root))

        def spread(share: Sequence[Digest]) -> Awaitable[None]:
            return self._fleet.spread(self._site, share, pull, patient=patient)

        await for_each(batches(digests, MAX_DIGESTS), spread, 2)

    async def _bring_here(
        self, digests: Sequence[Digest], request: MakeDurable, hashed_since_s: float, trusted: Collection[Digest] = ()
    ) -> int:
        """Ends with a round that finds nothing missing, because a server may lose its disk during a long copy."""
        others = [digest for digest in digests if digest not in trusted]
        for _ in range(_MAX_COPY_ROUNDS):
            sizes = await self._sizes_here(others, hashed_since_s, request.afresh)
            sizes |= await self._sizes_here(list(trusted), hashed_since_s - TRUSTED_FOR_CUTS_S)
            if not (missing := [digest for digest in digests if digest not in sizes]):
                return sum(sizes.values())
            await self._pull(missing, request, patient=len(digests) > MAX_PROMPT_DIGESTS)
        raise StoreError(f"the store at {self._site} keeps losing what is copied to it")

    async def _refuse_if_too_large(self, missing: Sequence[Digest], request: MakeDurable) -> None:
        """Half a copy would only fill the site. A chunk that no source tells of is taken to be small."""
        if request.most_bytes is None or len(missing) * MAX_CHUNK_BYTES <= request.most_bytes:
            return
        others = [site for site in self._fleet.search_order() if site in request.sources and site != self._site]
        servers, size_bytes = [server for site in others for server in self._fleet.responsive(site)], 0
        for batch in batches(missing, MAX_DIGESTS):
            found, _ = await self._fleet.locate(batch, servers)
            size_bytes += sum(size for _, size in found.values())
        if size_bytes > request.most_bytes:
            raise StoreError(
                f"the store at {self._site} is too full for its copy, which needs {size_bytes / 1e6:,.0f} MB: "
                "raise its `quota_bytes`, add a server, or `towline remove` ended jobs",
                "too_large",
            )

    async def _hash_ages_s(self, digests: Sequence[Digest]) -> dict[Digest, float]:
        ages_s: dict[Digest, float] = {}

        async def ask(server: Server) -> None:
            with contextlib.suppress(StoreError):  # its chunks then count as never hashed
                for batch in batches(digests, MAX_DIGESTS):
                    found = await server.promptly(server.call(GetHashAges(digests=list(batch)), dict[Digest, float]))
                    ages_s.update((each, min(age_s, ages_s.get(each, age_s))) for each, age_s in found.items())

        await together(map(ask, self._fleet.responsive(self._site)))
        return ages_s

    async def _trusted(self, sizes: dict[Digest, int], request: MakeDurable) -> dict[Digest, None]:
        """The chunks of a cut that need not be hashed again."""
        if sum(sizes.values()) <= RECHECKED_BYTES:
            return {}
        ages_s, room_bytes = await self._hash_ages_s(list(sizes)), RECHECKED_BYTES
        trusted = dict.fromkeys(digest for digest in sizes if ages_s.get(digest, math.inf) < TRUSTED_FOR_CUTS_S)
        if not (request.asked_ago_s and request.root in self._rechecked):
            self._rechecked[request.root] = []
            for digest in sorted(trusted, key=ages_s.__getitem__, reverse=True):
                if room_bytes <= 0:
                    break
                room_bytes -= sizes[digest]
                self._rechecked[request.root].append(digest)
        for digest in self._rechecked[request.root]:
            trusted.pop(digest, None)
        if len(self._rechecked) > _REMEMBERED_ROOTS:
            self._rechecked.popitem(last=False)
        return trusted

    async def _hash_beside_copies(self, digests: Sequence[Digest], request: MakeDurable, since_s: float) -> None:
        """What another site is about to fetch is hashed as it is sent, which spares a read (`verifier.py`)."""
        fleet = self._fleet
        far = [each for site in fleet.search_order() if site in request.copied_to for each in fleet.responsive(site)]

        async def leave_to_copy(server: Server, left: list[Digest]) -> None:
            claim = Claim(digests=left, hashed_within_s=now_s() - since_s, afresh=request.afresh, leaves_to_copy=True)
            with contextlib.suppress(StoreError):
                await server.promptly(server.call(claim, dict))

        async def hash_all(batch: Sequence[Digest]) -> None:
            there, _ = await fleet.locate(batch, far)
            left = [digest for digest in batch if digest not in there]
            waits = [leave_to_copy(server, left) for server in fleet.responsive(self._site) if left]
            await together([self._sizes_here(list(there), since_s, request.afresh), *waits])

        await for_each(batches(digests if far else [], MAX_DIGESTS), hash_all, _BATCHES_AT_ONCE)

    async def _confirm(self, digests: Sequence[Digest], request: MakeDurable, asked_at_s: float) -> int:
        """What is here already is hashed while the rest is on its way."""
        here = await self._sizes_here(digests, -math.inf)
        since_s = asked_at_s - (0.0 if request.afresh else self._fleet.network.deployment.timing.lease_s)
        trusted = await self._trusted(here, request) if request.is_cut and not request.afresh else {}
        due = [digest for digest in digests if digest in here and digest not in trusted]
        if missing := [digest for digest in digests if digest not in here]:
            await self._refuse_if_too_large(missing, request)
            pulling = self._pull(missing, request, patient=len(digests) > MAX_PROMPT_DIGESTS)
            await together([pulling, self._sizes_here(due, since_s, request.afresh)])
        elif sum(map(here.__getitem__, due)) >= _LEAST_LEFT_BYTES:
            await self._hash_beside_copies(due, request, since_s)
        return await self._bring_here(digests, request, since_s, trusted)

    async def make_durable(self, request: MakeDurable) -> int:
        """Manifests come first, so that a collection meanwhile can see which chunks they need."""
        root, sites = request.root, self._fleet.search_order(request.sources)
        asked_at_s = now_s() - request.asked_ago_s

        async def bring(level: Sequence[Digest]) -> Get:
            await self._bring_here(level, request, asked_at_s - TRUSTED_S)
            return await self.read_here(level, sites)

        digests, gaps = _reach(root, manifests := await _walk([root], bring))
        if gaps:
            raise gaps[0]
        if request.afresh:
            self._fleet.background.start(self._remember(manifests))
        return await self._confirm(_side_by_side(digests, manifests), request, asked_at_s)

    async def _remember(self, manifests: Manifests) -> None:
        """An output stays listed even if it is destroyed, and a collection must then know what it named."""
        read = [(digest, each) for digest, each in manifests.items() if isinstance(each, Manifest)]
        with contextlib.suppress(StoreError):
            await self._names.store(await asyncio.to_thread(lambda: {digest: names_in(each) for digest, each in read}))

    async def is_whole(self, root: Digest) -> bool:
        digests, gaps = _reach(root, await _walk([root], lambda level: self.read_here(level, [])))
        return not gaps and len(await self._sizes_here(list(digests), now_s() - TRUSTED_S)) == len(digests)

    async def read_here(self, digests: Sequence[Digest], elsewhere: Sequence[str]) -> Get:
        """Reads manifests from the site's servers, in few requests. What the site lacks is looked for `elsewhere`."""
        searched = self._fleet.server_list.addresses
        found, errors = await self._fleet.get_many(digests, self._site)
        asked = set(digests)

        async def get(digest: Digest) -> Data:
            if digest in found:
                return found[digest]
            if digest in asked and not errors and not elsewhere:
                raise self._fleet.not_found(digest, [], searched, [self._site])
            return await self._fleet.get(digest, elsewhere or [self._site])

        return get

    async def surely_absent(self, digests: Sequence[Digest]) -> set[Digest]:
        """Those that every server of the site says that it lacks."""
        absent, servers = set[Digest](), self._fleet.responsive(self._site)
        for batch in batches(digests if servers == self._fleet.servers(self._site) else [], MAX_PROMPT_DIGESTS):
            found, errors = await self._fleet.locate(batch, servers)
            if not errors and not any(server.disagreement for server in servers):
                absent.update(digest for digest in batch if digest not in found)
        return absent
