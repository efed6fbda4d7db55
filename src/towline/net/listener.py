"""Accepts sockets, and runs one task for each."""

import asyncio
import logging
import socket
from collections.abc import Callable, Coroutine

from towline.net import sockets

log = logging.getLogger(__name__)


class Listener:
    """`serve` owns the socket, unless it raises. Closing the listener cancels the tasks that still run."""

    def __init__(
        self, sock: socket.socket, address: str, serve: Callable[[socket.socket], Coroutine[None, None, None]]
    ) -> None:
        self._sock, self._serve = sock, serve
        self.address = sockets.bound_address(sock, address)
        self._loop = asyncio.get_running_loop()
        self._tasks: set[asyncio.Task[None]] = set()
        self._watch()

    def close(self) -> None:
        if self._sock.fileno() >= 0:
            self._loop.remove_reader(self._sock.fileno())
            self._sock.close()
        for task in self._tasks:
            task.cancel()

    def __enter__(self) -> "Listener":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _watch(self) -> None:
        if self._sock.fileno() >= 0:
            self._loop.add_reader(self._sock.fileno(), self._accept)

    def _accept(self) -> None:
        try:
            sock, _ = self._sock.accept()
        except (BlockingIOError, ConnectionAbortedError):
            return
        except OSError as error:  # out of descriptors, most likely: pause rather than spin
            log.warning("cannot accept on %s: %s", self.address, error)
            self._loop.remove_reader(self._sock.fileno())
            self._loop.call_later(0.5, self._watch)
            return
        task = self._loop.create_task(self._run(sock))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _run(self, sock: socket.socket) -> None:
        try:
            with sockets.closed_on_error(sock):
                sock.setblocking(False)
                sockets.tune(sock)
                await self._serve(sock)
        except OSError as error:
            log.debug("a connection to %s ended: %r", self.address, error)
        except Exception:
            log.exception("a connection to %s failed", self.address)
