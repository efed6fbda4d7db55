"""Nodes that fetch a part of a copy in this server's place, because they are about to fill ranks from it.

Such a chunk then reaches the ranks through no store host at this site. The server reads it back before it counts.

1. The stores still decide what is fetched, from whom and when, and reserve the room. A node only runs errands.
2. The node hashes each chunk as it arrives, writes it to a pack in the server's directory, and syncs that, just as the
   server would. The server indexes the pack only once it has itself found that file's table as the node described it,
   and has synced the file too.
3. A node that fails, hangs or leaves is dropped. Its unfinished packs are deleted, and the server fetches the rest.
"""

import asyncio
import contextlib
import itertools
import secrets
from collections.abc import Awaitable, Callable

from towline.host.tasks import Tasks, Wakeup
from towline.protocol.carrying import Carried, Connect, Done, Errand, FetchInto, FinishPack, Way
from towline.store.api import StoreError


class Carrier:
    def __init__(self, limit_s: float, background: Tasks, on_drop: Callable[["Carrier"], None]) -> None:
        """`limit_s` is for an errand, and for the node's silence."""
        self._limit_s, self._background, self._on_drop = limit_s, background, on_drop
        self.is_dropped = False
        # The node may yet answer errands from before this server restarted, or before it forgot the node's name.
        self._numbers = itertools.count(int(secrets.token_hex(7), 16))
        self._unsent: list[Errand] = []
        self._under_way: dict[int, asyncio.Future[Done | None]] = {}
        self._connecting: dict[tuple[str, int], asyncio.Task[None]] = {}
        self._changed = Wakeup()
        self._expiry = asyncio.get_running_loop().call_later(limit_s, self.drop)

    def drop(self) -> None:
        if not self.is_dropped:
            self.is_dropped = True
            while self._under_way:
                self._under_way.popitem()[1].set_result(None)
            self._changed.notify()
            self._on_drop(self)

    async def next_errands(self) -> list[Errand]:
        self._expiry.cancel()
        self._expiry = asyncio.get_running_loop().call_later(self._limit_s, self.drop)
        try:
            await self._changed.until(lambda: self._unsent or self.is_dropped, self._limit_s / 4)
        except asyncio.CancelledError:  # the node has hung up
            self.drop()
            raise
        if self.is_dropped:
            raise StoreError("this node is no longer asked to fetch", "fenced")
        errands, self._unsent = self._unsent, []
        return errands

    def note_done(self, done: Done) -> None:
        if answer := self._under_way.pop(done.number, None):
            answer.set_result(done)

    async def run(self, work: Connect | FetchInto | FinishPack) -> Done:
        """Raises StoreError only once the node is dropped."""
        if not self.is_dropped:
            self._unsent.append(errand := Errand(number=next(self._numbers), work=work))
            answer = self._under_way[errand.number] = asyncio.Future[Done | None]()
            self._changed.notify()
            await asyncio.wait([answer], timeout=self._limit_s)
            if answer.done() and (done := answer.result()):
                return done
        self.drop()
        raise StoreError("a node that was fetching a part of the copy has stopped")

    def is_connected(self, way: Way, count: int) -> bool:
        """The first call has the node dial. Meanwhile the server's own connections keep the link busy."""

        async def connect(dialling: Awaitable[Done]) -> None:
            with contextlib.suppress(StoreError):
                await dialling

        if (key := (way.site, way.server)) not in self._connecting:
            self._connecting[key] = self._background.start(connect(self.run(Connect(way=way, count=count))))
        return self._connecting[key].done()


class Carriers:
    def __init__(self, limit_s: float, background: Tasks) -> None:
        self._limit_s, self._background = limit_s, background
        self._by_name: dict[str, Carrier] = {}

    def get(self, name: str) -> Carrier | None:
        return carrier if (carrier := self._by_name.get(name)) and not carrier.is_dropped else None

    def named(self, name: str) -> Carrier:
        def forget(_: Carrier) -> None:
            # The name is kept until the node has had time to hear of it.
            asyncio.get_running_loop().call_later(self._limit_s, self._by_name.pop, name)

        if name not in self._by_name:
            self._by_name[name] = Carrier(self._limit_s, self._background, forget)
        return self._by_name[name]

    def hear(self, news: Carried) -> None:
        carrier = self.named(news.carrier)
        for done in news.done:
            carrier.note_done(done)
