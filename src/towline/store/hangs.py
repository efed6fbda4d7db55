"""Getting past a server that answers, but whose disk leaves a write or a read unfinished.

Only the server can tell that, and it says so in each reply (`server/medium.py`). Even it cannot be sure, since a hang
begins like one slow commit. So a write is not given up: it is made elsewhere too, and the first to end is taken.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import NoReturn, TypeVar

from towline.host.clock import now_s
from towline.host.tasks import first_of
from towline.store.api import StoreError
from towline.store.remote import DOUBT_S, Quiet, Server

HUNG_AFTER_S = 2.0
SURELY_HUNG_S = 5.0  # after which a person is told
TIMES_SLOWER = 4  # than its recent commits or reads, before a disk is called hung
_LONGEST_LOOK_GAP_S = 5.0
_RETRY_S = 1.0

T = TypeVar("T")


async def _refresh(servers: Sequence[Server]) -> None:
    if probes := [probe for server in servers if (probe := server.refresh())]:
        await asyncio.wait(probes, timeout=DOUBT_S)


async def _look_at(servers: Sequence[Server]) -> None:
    """One server that is well shows that not all are hung. So a node does not dial every server, only to ask that."""
    hung = [server for server in servers if server.is_hung()]
    others = [server for server in servers if server not in hung]
    if not others:
        return await _refresh(hung)
    began_s = now_s()
    witness = max(others, key=lambda server: (not server.is_suspect(), server.heard_at_s, server.asked_at_s))
    await _refresh([witness, *hung])
    if witness.is_hung() or witness.is_suspect() or witness.heard_at_s < began_s - DOUBT_S:
        await _refresh([server for server in others if server is not witness])


async def until_hung(servers: Sequence[Server], for_s: float = 0.0) -> Server:
    """Returns a server that has been hung for so long, once each of the others is too, or is out of reach.

    It asks less often as time passes, since thousands of nodes may be waiting for a server that is only busy.
    """
    began_s, wait_s = now_s(), DOUBT_S
    while True:
        hung = [server for server in servers if server.hung_s > for_s]
        if hung and all(server in hung or server.is_suspect() for server in servers):
            return hung[0]
        await asyncio.sleep(wait_s)
        await _look_at(servers)
        waited_s = now_s() - began_s
        wait_s = max(HUNG_AFTER_S + DOUBT_S / 2 - waited_s, min(waited_s / 4, _LONGEST_LOOK_GAP_S))


async def unless_hung(work: Awaitable[T], servers: Sequence[Server], for_s: float = 0.0) -> T:
    """Raises Quiet once these servers have been hung for so long."""

    async def give_up() -> NoReturn:
        raise Quiet(f"{await until_hung(servers, for_s)} is hung: its disk does not answer")

    return await first_of(work, give_up)


async def or_elsewhere(work: Awaitable[T], servers: Sequence[Server], elsewhere: Callable[[], Awaitable[T]]) -> T:
    """While these servers are hung, tries `elsewhere` beside `work`."""

    async def keep_trying() -> T:
        while True:
            await until_hung(servers)
            try:
                return await elsewhere()
            except StoreError as error:
                if error.code not in ("unreachable", "full"):
                    raise
            await asyncio.sleep(_RETRY_S)

    return await first_of(work, keep_trying)
