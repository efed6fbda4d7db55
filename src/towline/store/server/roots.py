"""Work on all that a root reaches, which one server does for its whole site.

A site confirms a root only if it has hashed each of the root's chunks lately:

- For an output, since the site was asked.
- For inputs or a repair, since a lease before that.
- For a cut, within a day. The 64 MB that have gone longest unchecked are treated like inputs, so silent damage is not
  reused in one checkpoint after another. journal/reused-chunks.md has the trade.

Only a read from the server's own disk counts as a check, so each new copy is read back.
All servers are asked once which chunks they have, and after that each only of its own. `copies/` brings the rest.
"""

import asyncio
import contextlib
import functools
import itertools
import logging
from collections import OrderedDict, defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from towline.host.clock import now_s
from towline.host.tasks import batches, for_each, together
from towline.protocol.base import Digest
from towline.protocol.store import MAX_DIGESTS, Claim, Locate, MakeDurable, Pull, SurveyChunks
from towline.store.api import MAX_CHUNK_BYTES, Data, StoreError
from towline.store.fleet import MAX_PROMPT_DIGESTS, Fleet
from towline.store.manifest import Manifest, load_manifest
from towline.store.remote import Quiet, Server
from towline.store.server.inspection import TRUSTED_FOR_CUTS_S, TRUSTED_S
from towline.store.server.names import NameTable, names_in

_MANIFESTS_AT_ONCE = 32
_BATCHES_AT_ONCE = 4  # of manifests; each takes several round trips to another site, and a commit
_PULLS_AT_ONCE = 32
_MAX_COPY_ROUNDS = 5
# A first pull also takes what came this long before its search, since the pull's own time on the way is not known.
_JUST_BEFORE_S = 5.0
RECHECKED_BYTES = 64_000_000  # of the chunks that a cut reuses
_REMEMBERED_ROOTS = 64
_LEAST_LEFT_BYTES = MAX_CHUNK_BYTES  # less is read sooner than another site could be asked whether it will fetch them

Manifests = dict[Digest, Manifest | StoreError]  # without their payloads
Get = Callable[[Digest], Awaitable[Data]]
Held = dict[Digest, tuple[Server, int]]  # with their sizes
log = logging.getLogger(__name__)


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


class _Copy(NamedTuple):
    """The best that the site seems to have of one chunk."""

    server: Server
    size_bytes: int
    hash_age_s: float
    is_only: bool = True


def _by_server(holders: dict[Digest, Server]) -> list[tuple[Server, Sequence[Digest]]]:
    """In batches that fit a request. The servers take turns, so that all of them are asked at once."""
    shares: dict[Server, list[Digest]] = defaultdict(list)
    for digest, server in holders.items():
        shares[server].append(digest)
    turns = ([(server, batch) for batch in batches(share, MAX_DIGESTS)] for server, share in shares.items())
    return [each for turn in itertools.zip_longest(*turns) for each in turn if each]


class Roots:
    def __init__(self, fleet: Fleet, site: str, names: NameTable) -> None:
        self._fleet, self._site, self._names = fleet, site, names
        self._rechecked: OrderedDict[Digest, list[Digest]] = OrderedDict()  # by root, for a request that is repeated

    @contextlib.contextmanager
    def _stage(self, root: Digest, stage: str) -> Iterator[None]:
        """Logs one that takes long. The dealing server does so for the wait for the chunks themselves."""
        lease_s = self._fleet.network.deployment.timing.lease_s
        text = f"confirming {root[:16]} has waited {lease_s:.0f} s for {stage}"
        timer = asyncio.get_running_loop().call_later(lease_s, log.info, text)
        try:
            yield
        finally:
            timer.cancel()

    async def _survey(self, digests: Sequence[Digest]) -> dict[Digest, _Copy]:
        """Asks each server's index once. One that is quiet is waited for only if much is missing without it."""
        best, quiet = dict[Digest, _Copy](), list[Server]()

        async def ask(server: Server, *, patient: bool = False) -> None:
            try:
                for batch in batches(digests, MAX_DIGESTS):
                    asking = server.call(SurveyChunks(digests=list(batch)), dict[Digest, tuple[int, float]])
                    found = await self._fleet.search(server, asking, is_prompt=not patient)
                    for digest, (size_bytes, age_s) in found.items():
                        copy = _Copy(server, size_bytes, age_s)
                        if (other := best.get(digest)) and other.server is not server:
                            copy = min(other, copy, key=lambda each: (each.server.is_hung(), each.hash_age_s))
                            copy = copy._replace(is_only=False)
                        best[digest] = copy
            except StoreError as error:  # its chunks then count as missing
                quiet.extend([server] if isinstance(error, Quiet) else [])

        await together(map(ask, self._fleet.responsive(self._site)))
        if len(digests) - len(best) > MAX_PROMPT_DIGESTS:
            await together(ask(server, patient=True) for server in quiet[:] if not server.is_silent())
        return best

    async def _find(self, digests: Sequence[Digest], since_s: float, afresh: bool = False) -> Held:
        """Asks all servers for copies that are hashed since then."""
        servers, held = self._fleet.responsive(self._site), Held()
        for batch in batches(digests, MAX_DIGESTS):
            held |= (await self._fleet.locate(batch, servers, hashed_within_s=now_s() - since_s, afresh=afresh))[0]
        return held

    async def _check(self, holders: dict[Digest, Server], since_s: float, afresh: bool = False) -> Held:
        """The same, but each server is asked only for what it is thought to hold."""
        held = Held()

        async def ask(share: tuple[Server, Sequence[Digest]]) -> None:
            if not (server := share[0]).is_silent():
                found, _ = await self._fleet.locate(
                    share[1], [server], hashed_within_s=now_s() - since_s, afresh=afresh
                )
                held.update(found)

        await for_each(_by_server(holders), ask, 2 * len(self._fleet.servers(self._site)))
        return held

    async def _pull(
        self, digests: Sequence[Digest], request: MakeDurable, missed_at_s: float, *, are_manifests: bool = False
    ) -> dict[Digest, Server]:
        """Returns where they have been put."""
        holders: dict[Digest, Server] = {}

        async def pull(batch: Sequence[Digest]) -> None:
            pull = Pull(digests=list(batch), sources=request.sources, urgency=request.urgency, root=request.root)
            pull.hold, pull.priority = request.hold, request.priority
            pull.missed_ago_s, pull.are_manifests = now_s() - missed_at_s, are_manifests
            numbers = await self._fleet.ask_dealer(self._site, pull, dict[Digest, int])
            servers = dict(enumerate(self._fleet.servers(self._site)))
            holders.update((digest, servers[number]) for digest, number in numbers.items() if number in servers)

        await for_each(batches(digests, MAX_DIGESTS), pull, _PULLS_AT_ONCE)
        return holders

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

    def _trusted(self, here: dict[Digest, _Copy], request: MakeDurable) -> dict[Digest, None]:
        """The chunks of a cut that need not be hashed again."""
        if sum(copy.size_bytes for copy in here.values()) <= RECHECKED_BYTES:
            return {}
        room_bytes = RECHECKED_BYTES
        trusted = dict.fromkeys(digest for digest, copy in here.items() if copy.hash_age_s < TRUSTED_FOR_CUTS_S)
        if not (request.asked_ago_s and request.root in self._rechecked):
            self._rechecked[request.root] = []
            for digest in sorted(trusted, key=lambda each: here[each].hash_age_s, reverse=True):
                if room_bytes <= 0:
                    break
                room_bytes -= here[digest].size_bytes
                self._rechecked[request.root].append(digest)
        for digest in self._rechecked[request.root]:
            trusted.pop(digest, None)
        if len(self._rechecked) > _REMEMBERED_ROOTS:
            self._rechecked.popitem(last=False)
        return trusted

    async def _hash_beside_copies(self, due: dict[Digest, _Copy], request: MakeDurable, since_s: float) -> None:
        """What another site is about to fetch is hashed as it is sent, which spares a read (`verifier.py`).

        A chunk that lies here twice is not left to the copy, which may read the other one.
        """
        fleet, left = self._fleet, {digest: copy.server for digest, copy in due.items() if copy.is_only}

        async def ask_far(site: str, batch: Sequence[Digest]) -> None:
            server = fleet.ranked(site, request.root)[0]
            with contextlib.suppress(StoreError):
                for digest in await server.promptly(server.call(Locate(digests=list(batch)), dict), None):
                    left.pop(digest, None)

        async def leave_to_copy(server: Server, share: Sequence[Digest]) -> None:
            claim = Claim(digests=list(share), hashed_within_s=now_s() - since_s, afresh=request.afresh)
            with contextlib.suppress(StoreError):
                await server.promptly(server.call(replace(claim, leaves_to_copy=True), dict))

        for site in [site for site in fleet.search_order() if site in request.copied_to]:
            await for_each(batches(list(left), MAX_DIGESTS), functools.partial(ask_far, site), _BATCHES_AT_ONCE)
        others = {digest: copy.server for digest, copy in due.items() if digest not in left}
        await together(
            [self._check(others, since_s, request.afresh), *itertools.starmap(leave_to_copy, _by_server(left))]
        )

    async def _confirm(self, digests: Sequence[Digest], request: MakeDurable, asked_at_s: float) -> int:
        """What is here already is hashed while the rest is on its way."""
        since_s = asked_at_s - (0.0 if request.afresh else self._fleet.network.deployment.timing.lease_s)
        surveyed_s = now_s()
        with self._stage(request.root, "the servers' indexes"):
            here = await self._survey(digests)
        trusted = self._trusted(here, request) if request.is_cut and not request.afresh else {}
        due = {digest: here[digest] for digest in digests if digest in here and digest not in trusted}
        due = {digest: copy for digest, copy in due.items() if request.afresh or now_s() - copy.hash_age_s < since_s}
        holders = {digest: copy.server for digest, copy in here.items()}
        if missing := [digest for digest in digests if digest not in here]:
            await self._refuse_if_too_large(missing, request)

            async def pull() -> None:
                holders.update(await self._pull(missing, request, surveyed_s - _JUST_BEFORE_S))

            await together([pull(), self._check({each: holders[each] for each in due}, since_s, request.afresh)])
        elif request.copied_to and sum(copy.size_bytes for copy in due.values()) >= _LEAST_LEFT_BYTES:
            with self._stage(request.root, f"the copy to {', '.join(request.copied_to)} to read it"):
                await self._hash_beside_copies(due, request, since_s)
        return await self._settle(digests, holders, request, since_s, trusted)

    async def _settle(
        self,
        digests: Sequence[Digest],
        holders: dict[Digest, Server],
        request: MakeDurable,
        since_s: float,
        trusted: Collection[Digest],
    ) -> int:
        """Ends with a round in which the servers vouch for every chunk, since one may lose its disk meanwhile."""

        async def vouched(some: list[Digest], hashed_since_s: float) -> Held:
            held = await self._check({each: holders[each] for each in some if each in holders}, hashed_since_s, afresh)
            return held | await self._find([each for each in some if each not in held], hashed_since_s, afresh)

        others, afresh = [digest for digest in digests if digest not in trusted], request.afresh
        for _ in range(_MAX_COPY_ROUNDS):
            began_s = now_s()
            with self._stage(request.root, "the servers to read it back"):
                held, also = await together(
                    [vouched(others, since_s), vouched(list(trusted), since_s - TRUSTED_FOR_CUTS_S)]
                )
            held |= also
            if not (missing := [digest for digest in digests if digest not in held]):
                return sum(size_bytes for _, size_bytes in held.values())
            holders = {digest: server for digest, (server, _) in held.items()} | await self._pull(
                missing, request, began_s
            )
        raise StoreError(f"the store at {self._site} keeps losing what is copied to it")

    async def make_durable(self, request: MakeDurable) -> int:
        """Manifests come first, so that a collection meanwhile can see which chunks they need."""
        root, sites = request.root, self._fleet.search_order(request.sources)
        asked_at_s = now_s() - request.asked_ago_s

        async def bring(level: Sequence[Digest]) -> Get:
            began_s = now_s()
            found, _ = await self._fleet.get_many(level, self._site, is_hint=True)
            if missing := [digest for digest in level if digest not in found]:
                found |= await self._fleet.get_from(
                    await self._pull(missing, request, began_s - _JUST_BEFORE_S, are_manifests=True)
                )

            async def get(digest: Digest) -> Data:
                return found[digest] if digest in found else await self._fleet.get(digest, sites)

            return get

        with self._stage(root, "its manifests"):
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
        return not gaps and len(await self._find(list(digests), now_s() - TRUSTED_S)) == len(digests)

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
