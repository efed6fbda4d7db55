"""Looks up hosts' names so that one which does not resolve holds up no other.

An event loop's own look-ups share a few threads and cannot be cancelled. The retries towards a site whose name servers
are down would fill their queue. Here each name has at most one look-up under way, on a thread of its own.
"""

import asyncio
import contextlib
import errno
import socket
import threading
from concurrent.futures import Future
from typing import Any

Target = tuple[socket.AddressFamily, tuple[Any, ...]]

_under_way: dict[str, Future[Target]] = {}
_lock = threading.Lock()  # a process may have several event loops


async def look_up(host: str, port: int) -> Target:
    """The family and the address to connect to. Raises OSError."""
    with contextlib.suppress(socket.gaierror):
        return _first_address(host, port, socket.AI_NUMERICHOST)
    with _lock:
        if not (answer := _under_way.get(host)):
            (answer := Future[Target]()).set_running_or_notify_cancel()  # so that no caller can cancel it for the rest
            try:
                threading.Thread(target=_ask, args=(host, answer), name="look-up", daemon=True).start()
            except RuntimeError:
                raise OSError(errno.EAGAIN, f"no thread can be started to look up {host}") from None
            _under_way[host] = answer
    family, (address, _, *rest) = await asyncio.wrap_future(answer)
    return family, (address, port, *rest)


def _first_address(host: str, port: int, flags: int = 0) -> Target:
    family, _, _, _, target = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=flags)[0]
    return family, target


def _ask(host: str, answer: Future[Target]) -> None:
    found: Target | Exception
    try:
        found = _first_address(host, 0)
    except Exception as error:
        found = error
    with _lock:
        del _under_way[host]
    answer.set_exception(found) if isinstance(found, Exception) else answer.set_result(found)
