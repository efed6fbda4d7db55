"""The connection on which a node reads from another, which leaves a gateway that is far slower than the next.

One connection cannot tell a slow gateway from a slow link. So once no answer has come for a while, one waiting request
is also made through the next gateway, and the connection that answers it first is kept.
"""

import asyncio
import contextlib
import math
from typing import Any

from towline.host.clock import now_s
from towline.host.tasks import first_of
from towline.net.channel import Channel
from towline.pilot.contracts import NodeContext
from towline.pilot.files.coherence.wire import dial
from towline.protocol.base import Message

_LEAST_PATIENCE_S = 1.0
_TIMES_SLOWER = 4  # than the winner of the last trial, before there is another. So a slow link has few trials
_RETRY_S = 0.005


def _has_other_gateway(context: NodeContext, node: int) -> bool:
    sites = {context.launch.nodes[each].endpoint.site for each in (context.node, node)}
    return len(sites) > 1 and any(len(context.home.deployment.sites[site].gateways) > 1 for site in sites)


class PeerChannel:
    def __init__(self, context: NodeContext, node: int, purpose: str) -> None:
        self._peers, self._node, self._purpose = context.peers, node, purpose
        self._has_choice = _has_other_gateway(context, node)
        self._via = context.node + node  # the gateway that was tried last
        self._channel: Channel | None = None
        self._dialling, self._trying = asyncio.Lock(), asyncio.Lock()
        self._answered_at_s, self._patience_s = -math.inf, _LEAST_PATIENCE_S

    def close(self) -> None:
        if self._channel:
            self._channel.close()

    async def call(self, request: Message, reply: Any) -> Any:
        """Tries for as long as it takes, so the request must be one that may be repeated."""
        while True:
            async with self._dialling:
                if not (self._channel and self._channel.is_open):
                    self._channel = Channel(await dial(self._peers, self._node, self._purpose, self._via))
            with contextlib.suppress(OSError):
                if self._has_choice:
                    return await self._call_watched(self._channel, request, reply)
                return await self._channel.call(request, reply)
            await asyncio.sleep(_RETRY_S)

    async def _call_watched(self, channel: Channel, request: Message, reply: Any) -> Any:
        began_s = now_s()
        try:
            answer = await first_of(channel.call(request, reply), lambda: self._try_others(request, reply, began_s))
        finally:
            if channel is not self._channel:  # its other requests are then made again
                channel.close()
        if _TIMES_SLOWER**2 * (now_s() - began_s) < self._patience_s:
            self._patience_s = max(self._patience_s / 2, _LEAST_PATIENCE_S)
        self._answered_at_s = now_s()
        return answer

    async def _try_others(self, request: Message, reply: Any, began_s: float) -> Any:
        """It is cancelled when the present connection answers this request."""
        while True:
            async with self._trying:
                while (early_s := max(began_s, self._answered_at_s) + self._patience_s - now_s()) > 0:
                    await asyncio.sleep(early_s)
                began_s, self._via = now_s(), self._via + 1
                try:
                    with contextlib.suppress(OSError), contextlib.ExitStack() as unless_it_wins:
                        rival = Channel(await self._peers.dial(self._node, self._purpose, self._via))
                        unless_it_wins.callback(rival.close)
                        answer = await rival.call(request, reply)
                        unless_it_wins.pop_all()
                        self._channel, self._answered_at_s = rival, now_s()
                        return answer
                finally:
                    self._patience_s = max(_TIMES_SLOWER * (now_s() - began_s), _LEAST_PATIENCE_S)
