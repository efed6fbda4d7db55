"""Chooses among the gateways that could take a connection one hop further.

Only the first half of the handshake is raced, and the request goes to the winner alone. If requests were raced, each
slow hop would multiply the work of the next, and a busy site would never recover.
"""

import functools
from collections.abc import Awaitable, Callable, Hashable, Sequence
from typing import Generic, TypeVar

from towline.host.clock import now_s
from towline.net.handshake import Callee, Request, Unreachable
from towline.net.link import Link
from towline.net.race import first_success

_LEAST_STAGGER_S, _MOST_STAGGER_S = 0.25, 1.0
_AVOID_S = 5.0
H = TypeVar("H", bound=Hashable)


class Hops(Generic[H]):
    def __init__(self, call: Callable[[H], Awaitable[Callee]]) -> None:
        self._call = call
        self._usual_s = 0.0  # how long a gateway takes to answer
        self._avoided_until_s: dict[H, float] = {}

    async def relay(self, hops: Sequence[H], request: Request) -> Link:
        """Tries the gateways in order, except that those which have lately failed or been slow come last."""
        left = sorted(hops, key=lambda hop: self._avoided_until_s.get(hop, 0.0) > now_s())
        while True:
            stagger_s = min(max(4 * self._usual_s, _LEAST_STAGGER_S), _MOST_STAGGER_S)
            attempts = [functools.partial(self._wake, hop) for hop in left]
            try:
                hop, callee = await first_success(attempts, stagger_s, lambda late: late[1].close())
            except OSError as error:
                raise ConnectionError(f"none of {len(hops)} gateways answers; the last said: {error}") from None
            self._avoid(left[: left.index(hop)])
            self._avoided_until_s.pop(hop, None)
            left.remove(hop)
            try:
                return await callee.ask(request)
            except Unreachable:
                raise
            except BaseException as error:
                self._avoid([hop])
                if not (left and isinstance(error, OSError)):
                    raise

    async def _wake(self, hop: H) -> tuple[H, Callee]:
        started_s = now_s()
        callee = await self._call(hop)
        self._usual_s += (now_s() - started_s - self._usual_s) / 4
        return hop, callee

    def _avoid(self, hops: Sequence[H]) -> None:
        self._avoided_until_s.update(dict.fromkeys(hops, now_s() + _AVOID_S))
