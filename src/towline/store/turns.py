"""A node's side of `server/file_system_turns.py`: it writes packs to a shared file system only in its turn.

A write that has begun cannot be paused, and those of the next node queue behind it. So a node begins with one write at
a time, and may have one more under way for each that has just ended quickly.
"""

import asyncio
import contextlib
import secrets
import threading
from collections import deque

from towline.host.clock import now_s
from towline.host.tasks import Wakeup
from towline.protocol.store import Hold, WatchTurn
from towline.protocol.transfers import Priority, Urgency
from towline.store.api import StoreError
from towline.store.fleet import Fleet
from towline.store.remote import Server

_FIRST_ANSWER_S = 0.5  # it waits no longer than this to hear whether it is its turn
_LINGER_S = 0.1
_RETRY_S = 0.25
_MOMENT_S = 0.5
_MOST_WRITES = 256


class Turn:
    """Turns only save time, so a node writes whenever no server answers."""

    def __init__(self, fleet: Fleet, hold: Hold, urgency: Urgency, priority: Priority) -> None:
        self._fleet, self._hold, self._urgency, self._priority = fleet, hold, urgency, priority
        self._made_s, self._name = now_s(), secrets.token_hex(8)
        self._may_write = asyncio.Event()
        self._may_write.set()
        self._is_known = False  # a server has answered, or has been given time to
        self._asked: Server | None = None
        self._watching: asyncio.Task[None] | None = None
        self._expiry: asyncio.TimerHandle | None = None
        self._loop = asyncio.get_running_loop()
        self._write_ended, self._waiters = Wakeup(), 0
        self._counting = threading.Lock()  # of the following
        self._untold_bytes = 0
        self._began_s = deque[float]()  # of the writes under way, which are taken to end in order
        self._ended_s = deque[float](maxlen=_MOST_WRITES)

    def begin(self) -> None:
        """Call it before each `wait` and `begin_write`."""
        if self._expiry:
            self._expiry.cancel()
        if not self._watching:
            self._watching = self._fleet.background.start(self._watch())
            if not self._is_known:
                self._may_write.clear()
                asyncio.get_running_loop().call_later(_FIRST_ANSWER_S, self._stop_waiting_for_answer)

    def _stop_waiting_for_answer(self) -> None:
        if not self._is_known:
            self._is_known = True
            self._may_write.set()

    @property
    def may_write(self) -> bool:
        return self._may_write.is_set()

    async def wait(self) -> None:
        await self._may_write.wait()

    def try_to_begin_write(self) -> bool:
        """Any thread may call it. If it is True, `end_write` must follow."""
        with self._counting:
            while self._ended_s and self._ended_s[0] < now_s() - _MOMENT_S:
                self._ended_s.popleft()
            is_begun = self.may_write and len(self._began_s) <= len(self._ended_s)
            self._began_s.extend([now_s()] if is_begun else [])
        return is_begun

    async def begin_write(self) -> None:
        self._waiters += 1
        try:
            while not self.try_to_begin_write():
                await (self._write_ended.wait() if self.may_write else self.wait())
        finally:
            self._waiters -= 1

    def end_write(self, size_bytes: int) -> None:
        """Any thread may call it."""
        with self._counting:
            is_quick = now_s() < self._began_s.popleft() + _MOMENT_S
            self._untold_bytes += size_bytes
            self._ended_s.extend([now_s()] if size_bytes and is_quick else [])
        if self._waiters:
            with contextlib.suppress(RuntimeError):  # the loop has closed
                self._loop.call_soon_threadsafe(self._write_ended.notify)

    def end_soon(self) -> None:
        """Unless `begin` is called first."""
        if self._expiry:
            self._expiry.cancel()
        self._expiry = asyncio.get_running_loop().call_later(_LINGER_S, self.end)

    def end(self) -> None:
        if self._watching:
            self._watching.cancel()
        self._watching = None
        self._may_write.set()

    async def _watch(self) -> None:
        while True:
            with contextlib.suppress(StoreError):
                while True:
                    is_paused = await self._ask()
                    self._is_known = True
                    self._may_write.clear() if is_paused else self._may_write.set()
            server = self._fleet.coordinating_server(self._fleet.network.identity.site)
            if server.is_suspect() or server is self._asked:  # else the next server takes over, and the order holds
                self._may_write.set()
                await asyncio.sleep(_RETRY_S)

    async def _ask(self) -> bool:
        self._asked = server = self._fleet.coordinating_server(self._fleet.network.identity.site)
        with self._counting:
            wrote_bytes, self._untold_bytes = self._untold_bytes, 0
        request = WatchTurn(
            hold=self._hold,
            urgency=self._urgency,
            priority=self._priority.after(now_s() - self._made_s),
            node=self._name,
            is_paused=not self.may_write if self._is_known else None,
            wrote_bytes=wrote_bytes,
        )
        return bool(await server.promptly(server.call(request, bool), None))
