"""Looks up hosts' names so that one which does not resolve holds up no other.

An event loop's own look-ups share a few threads and cannot be cancelled. The retries towards a site whose name servers
are down would fill their queue. Here each name has at most one look-up under way, on a thread of its own.

While one of several name servers is down, a look-up may outlast every dial that waits for it. So a slow answer is kept
for a while, and serves the retries.
"""

import asyncio
import contextlib
import errno
import socket
import threading
import time
from concurrent.futures import Future
from typing import Any

Target = tuple[socket.AddressFamily, tuple[Any, ...]]

_SLOW_S, _KEPT_S = 1.0, 60.0
_answers: dict[str, Future[Target]] = {}  # those that are under way or kept
_lock = threading.Lock()  # a process may have several event loops


async def look_up(host: str, port: int) -> Target:
    """The family and the address to connect to. Raises OSError."""
    with contextlib.suppress(socket.gaierror):
        return _first_address(host, port, socket.AI_NUMERICHOST)
    with _lock:
        if not (answer := _answers.get(host)):
            (answer := Future[Target]()).set_running_or_notify_cancel()  # so that no caller can cancel it for the rest
            try:
                threading.Thread(target=_ask, args=(host, answer), name="look-up", daemon=True).start()
            except RuntimeError:
                raise OSError(errno.EAGAIN, f"no thread can be started to look up {host}") from None
            _answers[host] = answer
    family, (address, _, *rest) = await asyncio.wrap_future(answer)
    return family, (address, port, *rest)


def _first_address(host: str, port: int, flags: int = 0) -> Target:
    family, _, _, _, target = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=flags)[0]
    return family, target


def _ask(host: str, answer: Future[Target]) -> None:
    began_s = time.monotonic()
    try:
        target = _first_address(host, 0)
    except Exception as error:
        _forget(host)
        return answer.set_exception(error)
    if time.monotonic() - began_s < _SLOW_S:
        _forget(host)
        return answer.set_result(target)
    answer.set_result(target)
    time.sleep(_KEPT_S)
    _forget(host)


def _forget(host: str) -> None:
    with _lock:
        del _answers[host]
