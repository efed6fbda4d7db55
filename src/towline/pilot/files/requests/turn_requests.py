"""Answers a process that must wait its turn among the nodes: for the token or a file lock."""

import errno

from towline.host.layouts.files import LOCK_EXCLUSIVE, LOCK_WHOLE_FILE
from towline.pilot.files.coherence.deadlocks import Deadlocks
from towline.pilot.files.coherence.locks import Locks
from towline.pilot.files.coherence.token_holder import TokenHolder
from towline.pilot.files.replica.file_table import FileTable, Token
from towline.pilot.files.requests.requests import Handlers, Kind, Request


class TurnRequests:
    def __init__(self, file_table: FileTable, token: TokenHolder, locks: Locks, deadlocks: Deadlocks) -> None:
        self._header, self._locks, self._deadlocks = file_table.header, locks, deadlocks
        self.handlers: Handlers = {
            Kind.TOKEN: lambda request: token.acquire(Token(request.detail)),
            Kind.LOCK: self._lock,
            Kind.LOCK_OUTSIDE: self._lock_outside,
            Kind.STUCK: self._report_stuck,
        }

    async def _lock(self, request: Request) -> int:
        exclusive, whole_file = bool(request.detail & LOCK_EXCLUSIVE), bool(request.detail & LOCK_WHOLE_FILE)
        turn = await self._locks.may_lock(
            request.file_id, request.start, request.end, exclusive=exclusive, whole_file=whole_file
        )
        return -errno.EAGAIN if turn is None else turn

    async def _lock_outside(self, request: Request) -> int:
        exclusive = bool(request.detail & LOCK_EXCLUSIVE)
        turn = await self._locks.may_lock_outside(request.file_id, slot=request.start, exclusive=exclusive)
        return -errno.EAGAIN if turn is None else turn

    async def _report_stuck(self, request: Request) -> int:
        wanted = request.file_id, request.start, request.end, bool(request.detail & LOCK_EXCLUSIVE)
        is_deadlocked = self._deadlocks.report(request.thread, request.detail >> 1, wanted)
        return -errno.EDEADLK if is_deadlocked else int(self._header.epoch)
