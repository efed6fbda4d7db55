"""Keeps a wide job from dialling faster than gateways and proxies can answer.

A dial that times out has cost its handshakes for nothing, and is tried again. If thousands begin at once, none ends.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator

_DIALS_PER_JOB = 128  # under way at once. A gateway answers that many in about a second
_LONGEST_TURN_S = 5.0  # then the next dial begins too, so that one that hangs holds up no other for long


class DialTurns:
    def __init__(self, nodes: int, longest_turn_s: float = _LONGEST_TURN_S) -> None:
        self._free = asyncio.Semaphore(max(1, _DIALS_PER_JOB // nodes))
        self._longest_turn_s = longest_turn_s

    @contextlib.asynccontextmanager
    async def take(self) -> AsyncIterator[None]:
        await self._free.acquire()
        with contextlib.ExitStack() as turn:
            turn.callback(self._free.release)
            turn.callback(asyncio.get_running_loop().call_later(self._longest_turn_s, turn.close).cancel)
            yield
