"""Tells a reader which of the site's servers hold chunks, so that it has to dial only those. Its answers are hints.

A chunk may lie on any server, so in general all are asked. But the dealing server knows where each chunk of a copy has
gone. A server whose callers wait for a copy follows those additions, and asks the others only a few times a second.
"""

import asyncio
import contextlib
import itertools
from collections import OrderedDict, deque

from towline.host.clock import now_s
from towline.host.tasks import Wakeup, batches
from towline.protocol.base import Digest
from towline.protocol.store import MAX_DIGESTS, Added, FollowCopies, Locate
from towline.store.api import StoreError
from towline.store.fleet import Fleet

_MOST_REMEMBERED = 1 << 17
_FOLLOW_S = 1.0  # the longest that one request for news waits, and that a server follows after its last caller
_FOLLOW_GAP_S, _LOOK_GAP_S = 0.008, 0.04  # for each server of the site, so that a larger one makes no more calls
_LOOK_AGAIN_S = 3.0

Places = dict[Digest, tuple[int, int]]  # the server's number, and the size


class Additions:
    """The chunks that were lately found or stored at the site, the newest last."""

    def __init__(self) -> None:
        self._places: OrderedDict[Digest, tuple[float, tuple[int, int]]] = OrderedDict()
        self._news: deque[Digest] = deque(maxlen=_MOST_REMEMBERED)
        self._count = 0
        self.changed = Wakeup()

    def note(self, places: Places) -> None:
        now = now_s()
        for digest, place in places.items():
            self._places[digest] = now, place
            self._places.move_to_end(digest)
        while len(self._places) > _MOST_REMEMBERED:
            self._places.popitem(last=False)
        self._news += places
        self._count += len(places)
        if places:
            self.changed.notify()

    def place_since(self, digest: Digest, since_s: float) -> tuple[int, int] | None:
        return known[1] if (known := self._places.get(digest)) and known[0] >= since_s else None

    async def after(self, count: int | None) -> Added:
        """A follower that has fallen behind, or that followed another server, misses some."""
        if count is None or not 0 <= self._count - count <= len(self._news):
            return Added(count=self._count)
        await self.changed.until(lambda: self._count > count, _FOLLOW_S)
        unheard = list(itertools.islice(reversed(self._news), self._count - count))[::-1]
        places = {each: self._places[each][1] for each in unheard[:MAX_DIGESTS] if each in self._places}
        return Added(count=self._count - len(unheard[MAX_DIGESTS:]), places=places)


class Directory:
    def __init__(self, fleet: Fleet, site: str) -> None:
        self._fleet, self._site = fleet, site
        self._heard = Additions()
        self._unasked: dict[Digest, None] = {}
        self._asked_s: OrderedDict[Digest, float] = OrderedDict()  # lately, the oldest first
        self._awaited: dict[object, list[Digest]] = {}  # by request
        self._needed_until_s = 0.0
        self._following: asyncio.Task[None] | None = None
        self._looking: asyncio.Task[None] | None = None
        self._has_unasked = Wakeup()

    async def locate(self, request: Locate) -> Places:
        if not request.wait_s:
            return await self._ask_all(request.digests)
        since_s, found = now_s() - self._fleet.network.silence_s, Places()

        def look_up() -> Places:
            found.update((each, place) for each in request.digests if (place := self._heard.place_since(each, since_s)))
            return found

        look_up()
        self._unasked.update(
            (each, None) for each in request.digests if each not in found and each not in self._asked_s
        )
        self._has_unasked.notify()
        self._awaited[key := object()] = request.digests
        if not self._following or self._following.done():
            self._following = self._fleet.background.start(self._follow())
        if not self._looking or self._looking.done():
            self._looking = self._fleet.background.start(self._keep_looking())
        try:
            await self._heard.changed.until(lambda: found or look_up(), request.wait_s)
        finally:
            del self._awaited[key]
            self._needed_until_s = now_s() + _FOLLOW_S
        return found

    def _is_needed(self) -> bool:
        return bool(self._awaited) or now_s() < self._needed_until_s

    async def _ask_all(self, digests: list[Digest]) -> Places:
        found = await self._fleet.glance(digests, self._site)
        return {digest: (server.index, size) for digest, (server, size) in found.items()}

    async def _follow(self) -> None:
        followed, count = None, None
        while self._is_needed():
            dealer = self._fleet.coordinating_server(self._site)
            try:
                asking = dealer.call(FollowCopies(count=count if dealer is followed else None), Added)
                added: Added = await dealer.promptly(asking, None)
            except StoreError:
                await asyncio.sleep(_FOLLOW_S)
                continue
            followed, count = dealer, added.count
            self._heard.note(added.places)
            await asyncio.sleep(_FOLLOW_GAP_S * len(self._fleet.servers(self._site)))

    async def _keep_looking(self) -> None:
        """For the chunks that were here before, or that no copy brings."""
        while self._is_needed():
            with contextlib.suppress(StopIteration):
                while next(iter(self._asked_s.values())) < now_s() - _LOOK_AGAIN_S:
                    self._asked_s.popitem(last=False)
            awaited = itertools.chain(self._unasked, *self._awaited.values())
            due, self._unasked = [each for each in dict.fromkeys(awaited) if each not in self._asked_s], {}
            self._asked_s.update(dict.fromkeys(due, now_s()))
            for batch in batches(due, MAX_DIGESTS):
                self._heard.note(await self._ask_all(list(batch)))
            await asyncio.sleep(_LOOK_GAP_S * len(self._fleet.servers(self._site)) if due else 0)
            await self._has_unasked.until(lambda: self._unasked, _FOLLOW_S / 2)
        self._unasked = {}
        self._asked_s.clear()
