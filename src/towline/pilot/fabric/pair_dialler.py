"""Connects two ranks' proxies inside a site, in one round trip and with no TLS handshake.

A handshake costs each proxy milliseconds, and a wide job needs hundreds of sockets after every start and move. So:

1. Once for each pair of nodes, the caller asks over an authenticated link for an address and a key of its own.
2. For each socket it connects there, names the pair of ranks, and proves that with the key.
3. The other end proves the key in turn, or hangs up. Its owner takes each pair once, so no proof can be used again.
"""

import asyncio
import contextlib
import hmac
import secrets
import socket
import struct
from collections.abc import Callable, Collection, Coroutine

from towline.net import sockets
from towline.net.link import Link
from towline.pilot.contracts import NodeContext

Pair = tuple[int, int]  # this node's rank, and the other

_SOCKET_NAME = "pairs.sock"  # in the run directory
_PURPOSE = "fabric-pairs"
_KEY_BYTES = _PROOF_BYTES = 32
_OFFER = struct.Struct(f"<{_KEY_BYTES}s512s")  # and the address
_CALL = struct.Struct(f"<III{_PROOF_BYTES}s")  # the caller's node, its rank and the other
_LIMIT_S = 10.0
_MOST_UNPROVEN = 256  # further callers wait in the kernel's queue
_MOST_EARLY_NODES = 16
_ACCEPT_RETRY_S = 0.1


def _proof(key: bytes, role: bytes, callers_pair: Pair) -> bytes:
    return hmac.digest(key, role + struct.pack("<II", *callers_pair), "sha256")


class PairDialler:
    def __init__(
        self,
        context: NodeContext,
        near: Collection[int],
        claim: Callable[[int, Pair], bool],
        adopt: Callable[[Pair, socket.socket], None],
    ) -> None:
        """`near` is the site's other nodes. A call from one goes to `claim`, and if that agrees, to `adopt`."""
        self._context, self._near, self._claim, self._adopt = context, near, claim, adopt
        self._keys = {node: secrets.token_bytes(_KEY_BYTES) for node in near}  # that they call with
        self._offers: dict[int, asyncio.Task[tuple[bytes, str]]] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self._listeners: dict[str, socket.socket] = {}  # by the address that was asked for
        context.peers.listen(_PURPOSE, self._make_offer)
        for node in near if len(near) <= _MOST_EARLY_NODES else ():
            if node > context.node:  # the one that usually calls
                self._offer_of(node)

    def _spawn(self, work: Coroutine[None, None, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def dial(self, node: int, pair: Pair) -> socket.socket:
        """Raises OSError."""
        async with asyncio.timeout(_LIMIT_S):
            key, address = await asyncio.shield(self._offer_of(node))
            sock = await sockets.connect(address, self._context.run_dir.top, bursts=True)
        # No limit from here on: the other end may have given its rank the socket, and then this one must have it too.
        with sockets.closed_on_error(sock):
            sock.send(_CALL.pack(self._context.node, *pair, _proof(key, b"call", pair)))
            if not hmac.compare_digest(await sockets.receive_exactly(sock, _PROOF_BYTES), _proof(key, b"answer", pair)):
                raise ConnectionError(f"{address} is not the proxy of node {node}")
        return sock

    def _offer_of(self, node: int) -> asyncio.Task[tuple[bytes, str]]:
        def forget_failure(task: asyncio.Task[tuple[bytes, str]]) -> None:
            if task.cancelled() or task.exception():
                del self._offers[node]

        if node not in self._offers:
            self._offers[node] = asyncio.create_task(self._ask_for_offer(node))
            self._offers[node].add_done_callback(forget_failure)
        return self._offers[node]

    async def _ask_for_offer(self, node: int) -> tuple[bytes, str]:
        link = await self._context.peers.dial(node, _PURPOSE)
        with link.sock:
            key, address = _OFFER.unpack(await link.receive_once(_OFFER.size))
        return key, address.rstrip(b"\0").decode()

    async def _make_offer(self, node: int, link: Link) -> None:
        with link.sock, contextlib.suppress(OSError):
            if node in self._near:
                await link.send_once(_OFFER.pack(self._keys[node], self._address_beside(link).encode()))

    def _address_beside(self, link: Link) -> str:
        """Listens on the network over which the other node has called, since that is the fastest that joins the two."""
        if link.sock.family == socket.AF_UNIX:
            address = f"{sockets.UNIX}{self._context.run_dir.unchecked}/{_SOCKET_NAME}"
        else:
            address = sockets.join_address(link.sock.getsockname()[0], 0)
        if address not in self._listeners:
            listener = self._listeners[address] = self._bind(address)
            sockets.favour_bursts(listener)  # which its sockets inherit
            self._spawn(self._listen(listener))
        return sockets.bound_address(self._listeners[address], address)

    def _bind(self, address: str) -> socket.socket:
        run_dir = self._context.run_dir
        if not address.startswith(sockets.UNIX):
            return sockets.bind(address, run_dir.top)
        with (run_dir / _SOCKET_NAME).address() as path:
            return sockets.bind(sockets.UNIX + path, run_dir.top)

    async def _listen(self, listener: socket.socket) -> None:
        room = asyncio.Semaphore(_MOST_UNPROVEN)
        while True:
            try:
                sock, _ = await asyncio.get_running_loop().sock_accept(listener)
            except OSError:  # out of descriptors, or the caller has gone
                await asyncio.sleep(_ACCEPT_RETRY_S)
                continue
            with sockets.closed_on_error(sock):
                await room.acquire()
            self._spawn(self._answer(sock)).add_done_callback(lambda _: room.release())

    async def _answer(self, sock: socket.socket) -> None:
        with contextlib.suppress(OSError), sockets.closed_on_error(sock):
            async with asyncio.timeout(_LIMIT_S):
                node, theirs, ours, proof = _CALL.unpack(await sockets.receive_exactly(sock, _CALL.size))
            is_proven = node in self._keys and hmac.compare_digest(
                proof, _proof(self._keys[node], b"call", (theirs, ours))
            )
            if not (is_proven and self._claim(node, (ours, theirs))):
                raise ConnectionRefusedError
            sockets.tune(sock)
            sock.send(_proof(self._keys[node], b"answer", (theirs, ours)))
            self._adopt((ours, theirs), sock)

    async def close(self) -> None:
        tasks = [*self._tasks, *self._offers.values()]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        for listener in self._listeners.values():
            listener.close()
