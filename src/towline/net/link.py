"""An authenticated socket, and the cipher for what is sent on it."""

import asyncio
import socket
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from towline.net.sockets import receive_exactly
from towline.protocol.identity import Identity

TAG_BYTES = 16
Buffer = bytes | bytearray | memoryview


@dataclass
class Link:
    """`sock` is non-blocking, and nothing has been read from it beyond the handshake.

    The keys are fresh for this connection and differ by direction, so a counter is a safe nonce. Give each to one
    Cipher only.
    """

    sock: socket.socket
    peer: Identity
    send_key: bytes = field(repr=False)
    receive_key: bytes = field(repr=False)
    silence_s: float = 10.0  # how long the deployment's timing lets a peer say nothing
    is_shared: bool = False  # many calls will be under way on it at a time: see store/shared_connection.py
    dial_again: Callable[[], Awaitable["Link"]] | None = None  # given if ranks may wait for this link: see channel.py
    is_roundabout: bool = False  # it passes a gateway on another host, though the end there has one on its own

    def close(self) -> None:
        self.sock.close()

    async def send_once(self, plain: bytes) -> None:
        """Sends the only message that may be sealed with `send_key`. The other end must know its size."""
        sealed = bytearray(len(plain) + TAG_BYTES)
        Cipher(self.send_key).seal_into(plain, sealed)
        await asyncio.get_running_loop().sock_sendall(self.sock, sealed)

    async def receive_once(self, size_bytes: int) -> bytes:
        return Cipher(self.receive_key).open(await receive_exactly(self.sock, size_bytes + TAG_BYTES))


class Cipher:
    """AES-GCM for one direction of one link. Frames must be opened in the order in which they were sealed."""

    def __init__(self, key: bytes) -> None:
        self._aes = AESGCM(key)
        self._count = 0

    def seal_into(self, plain: Buffer, out: bytearray | memoryview) -> None:
        """`out` is exactly TAG_BYTES longer than `plain`."""
        self._aes.encrypt_into(self._next_nonce(), plain, None, out)

    def open(self, sealed: Buffer) -> bytes:
        try:
            return self._aes.decrypt(self._next_nonce(), sealed, None)
        except InvalidTag:
            raise ConnectionError("a frame was altered on its way") from None

    def open_into(self, sealed: Buffer, out: bytearray | memoryview) -> None:
        try:
            self._aes.decrypt_into(self._next_nonce(), sealed, None, out)
        except InvalidTag:
            raise ConnectionError("a frame was altered on its way") from None

    def _next_nonce(self) -> bytes:
        self._count += 1
        return self._count.to_bytes(12, "little")
