"""A connection whose end proves that the process at its far end has died.

- The holder never closes it without first sending a byte. So a bare FIN comes only from its kernel, at its death.
- Both kernels sign every segment (RFC 2385) with a key from the link's handshake, and drop any that is not signed.
  So no firewall or relay on the way can make that FIN.
- Nothing else proves anything: not a reset, a refusal or a time-out.

Where segments cannot be signed, or are rewritten on the way, no lifeline is tied.
"""

import asyncio
import contextlib
import hashlib
import logging
import os
import socket
import struct

from towline.net.link import Link
from towline.net.network import Network
from towline.net.revocation import never_cut
from towline.protocol.base import Endpoint

log = logging.getLogger(__name__)

_TCP_MD5SIG = 14
_TCP_CLOSE_WAIT = 8
_BEGIN, _LET_GO = b"b", b"g"
_PROOF_BYTES = hashlib.sha256().digest_size


async def watch(network: Network, endpoint: Endpoint, instance: str) -> bool:
    """Ties a lifeline to that proxy, and returns when it ends: whether that proves the proxy dead."""
    try:
        with contextlib.closing(await network.dial(endpoint, role="proxy")) as link:
            await tie(link, instance)
            return await ends_in_death(link)
    except OSError as error:
        log.info("no lifeline to %s, so its death would cost a lease: %r", endpoint.address, error)
        return False


async def tie(link: Link, instance: str) -> None:
    """Starts signing, and checks that the holder is the expected proxy.

    The holder answers only a signed request, so a FIN from before the signing cannot follow its answer.
    """
    _sign(link)
    async with asyncio.timeout(link.silence_s):
        await asyncio.get_running_loop().sock_sendall(link.sock, _BEGIN)
        proof = await link.receive_once(_PROOF_BYTES)
    if proof != _digest(instance):
        raise ConnectionError("another proxy listens there")


async def ends_in_death(link: Link) -> bool:
    if await asyncio.get_running_loop().sock_recv(link.sock, 1):
        return False
    # A read also comes back empty once the event loop has taken an error off the socket.
    is_local = link.sock.family == socket.AF_UNIX
    return is_local or link.sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == _TCP_CLOSE_WAIT


async def hold(link: Link, instance: str) -> None:
    """Holds a lifeline until the watcher hangs up.

    If this is cancelled, the connection lasts until the process ends.
    """
    anchor = os.dup(link.sock.fileno())
    await hold_while_running(link, instance)
    os.close(anchor)


async def hold_while_running(link: Link, instance: str) -> None:
    """Like `hold`, for a holder that is a task and not a process: the watcher takes its cancellation for its death."""
    loop = asyncio.get_running_loop()
    with contextlib.closing(link):
        with contextlib.suppress(OSError):
            _sign(link)
            async with asyncio.timeout(link.silence_s):
                await loop.sock_recv(link.sock, len(_BEGIN))
            await link.send_once(_digest(instance))
            await loop.sock_recv(link.sock, 1)
        with contextlib.suppress(OSError):
            link.sock.send(_LET_GO)


def _digest(instance: str) -> bytes:
    return hashlib.sha256(instance.encode()).digest()


def _sign(link: Link) -> None:
    never_cut(sock := link.sock)  # a shutdown after a revocation would look like a death
    if sock.family == socket.AF_UNIX:  # nothing on a Unix socket can forge a FIN
        return
    host = socket.inet_pton(sock.family, sock.getpeername()[0].partition("%")[0])
    address = struct.pack("=H2x" if sock.family == socket.AF_INET else "=H6x", sock.family) + host
    key = hashlib.sha256(b"lifeline" + b"".join(sorted((link.send_key, link.receive_key)))).digest()
    sock.setsockopt(socket.IPPROTO_TCP, _TCP_MD5SIG, struct.pack("=128s2xH4x80s", address, len(key), key))
