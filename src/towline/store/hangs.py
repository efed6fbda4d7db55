"""Getting past a server that leaves a request unfinished, because its disk hangs or its host has vanished.

Only the server can tell that its disk hangs, and it says so in each reply (`server/medium.py`). Even it cannot be sure,
since a hang begins like one slow commit. A vanished host is quiet (`remote.py`), but so is a swamped one. So a write is
not given up: it is made elsewhere too, and the first to end is taken.
"""

import asyncio
import contextlib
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


async def _refresh(servers: Sequence[Server]) -> bool:
    probes = [probe for server in servers if (probe := server.refresh())]
    return not (probes and (await asyncio.wait(probes, timeout=DOUBT_S))[1])


async def _look_at(servers: Sequence[Server]) -> bool:
    """Returns whether it has left no question open.

    One server that is well shows that not all are hung. So a node does not dial every server, only to ask that.
    """
    hung = [server for server in servers if server.is_hung()]
    others = [server for server in servers if server not in hung]
    if not others:
        return await _refresh(hung)
    began_s = now_s()
    witness = max(others, key=lambda server: (not server.is_suspect(), server.heard_at_s, server.asked_at_s))
    is_settled = await _refresh([witness, *hung])
    if witness.is_hung() or witness.is_suspect() or witness.heard_at_s < began_s - DOUBT_S:
        is_settled &= await _refresh([server for server in others if server is not witness])
    return is_settled


async def until_hung(servers: Sequence[Server], for_s: float = 0.0, *, or_quiet: bool = False) -> Server:
    """Returns a server that has been hung for so long, once each of the others is too, or is out of reach.

    With `or_quiet` it is enough that none of them answers.
    It asks less often as time passes, since thousands of nodes may be waiting for a server that is only busy.
    """
    began_s, wait_s, has_looked = now_s(), DOUBT_S, False
    while True:
        hung = [server for server in servers if server.hung_s > for_s]
        if (hung or (or_quiet and has_looked)) and all(server in hung or server.is_suspect() for server in servers):
            return (hung or servers)[0]
        await asyncio.sleep(wait_s)
        is_settled, has_looked = await _look_at(servers), True
        waited_s = now_s() - began_s
        wait_s = max(HUNG_AFTER_S + DOUBT_S / 2 - waited_s, min(waited_s / 4, _LONGEST_LOOK_GAP_S)) * is_settled


async def until_in_trouble(servers: Sequence[Server]) -> Server:
    return await until_hung(servers, or_quiet=True)


async def unless_hung(work: Awaitable[T], servers: Sequence[Server], for_s: float = 0.0) -> T:
    """Raises Quiet once these servers have been hung for so long."""

    async def give_up() -> NoReturn:
        raise Quiet(f"{await until_hung(servers, for_s)} is hung: its disk does not answer")

    return await first_of(work, give_up)


async def or_elsewhere(
    work: Awaitable[T], servers: Sequence[Server], elsewhere: Callable[[], Awaitable[T]], *, or_quiet: bool = True
) -> T:
    """While these servers are hung or quiet, tries `elsewhere` beside `work`.

    If `work` cannot reach them in the end, a try that is under way elsewhere may still succeed.
    """
    trying: asyncio.Future[T] | None = None

    async def keep_trying() -> T:
        nonlocal trying
        while True:
            await until_hung(servers, or_quiet=or_quiet)
            try:
                return await asyncio.shield(trying := asyncio.ensure_future(elsewhere()))
            except StoreError as error:
                if error.code not in ("unreachable", "full"):
                    raise
            trying = None
            await asyncio.sleep(_RETRY_S)

    try:
        return await first_of(work, keep_trying)
    except StoreError as error:
        if trying and error.code == "unreachable":
            with contextlib.suppress(StoreError):
                return await trying
        raise
    finally:
        if trying and not trying.cancel() and not trying.cancelled():
            trying.exception()  # or asyncio would log it
        trying = None  # its error's traceback would keep the chunks
