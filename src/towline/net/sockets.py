"""Plain sockets for an address: `host:port`, or `unix:PATH` with a path of any length."""

import asyncio
import contextlib
import errno
import os
import socket
from collections.abc import Iterator
from pathlib import Path

from towline.net.host_names import look_up

UNIX = "unix:"
_BACKLOG = 4096
_SEND_AGAIN_S = 0.002


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not (host and port.isdecimal() and int(port) < 65536):
        raise OSError(errno.EINVAL, f"{address!r} is not an address: write host:port or unix:PATH")
    return host.strip("[]"), int(port)


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


async def connect(address: str, base: Path, *, bursts: bool = False) -> socket.socket:
    """A relative Unix path starts at `base`."""
    loop = asyncio.get_running_loop()
    if address.startswith(UNIX):
        with short_path(base / address.removeprefix(UNIX)) as path, _guarded(socket.AF_UNIX) as sock:
            sock.connect(path)  # completes or fails at once
            return sock
    family, target = await look_up(*split_address(address))
    with _guarded(family) as sock:
        if bursts:
            favour_bursts(sock)
        await loop.sock_connect(sock, target)
        tune(sock)
        return sock


async def listens(address: str, base: Path) -> bool:
    try:
        (await connect(address, base)).close()
    except OSError:
        return False
    return True


def bind(address: str, base: Path) -> socket.socket:
    if address.startswith(UNIX):
        file = base / address.removeprefix(UNIX)
        file.parent.mkdir(parents=True, exist_ok=True)
        with short_path(file) as path, _guarded(socket.AF_UNIX) as sock:
            with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as probe:
                if probe.connect_ex(path) == errno.ECONNREFUSED:  # left behind by a process that died
                    file.unlink()
            sock.bind(path)
            sock.listen(_BACKLOG)
            return sock
    family, _, _, _, target = socket.getaddrinfo(*split_address(address), type=socket.SOCK_STREAM)[0]
    with _guarded(family) as sock:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        sock.bind(target)
        sock.listen(_BACKLOG)
        return sock


def bound_address(sock: socket.socket, address: str) -> str:
    """`address` with its host resolved, and the port that the kernel chose for port 0."""
    return address if sock.family == socket.AF_UNIX else join_address(*sock.getsockname()[:2])


def is_local(address: str) -> bool:
    """Whether this host could listen there."""
    if address.startswith(UNIX):
        return True
    try:
        bind(join_address(split_address(address)[0], 0), Path()).close()
    except OSError:
        return False
    return True


def tune(sock: socket.socket) -> None:
    """Turns off Nagle's algorithm, and turns on keep-alive so that a connection to a vanished host ends."""
    if sock.family != socket.AF_UNIX:
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 60)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 10)


def favour_bursts(sock: socket.socket) -> None:
    """Replaces BBR with CUBIC or Reno, for links that carry halo exchanges.

    BBR paces each burst at its old estimate of the bandwidth, and nearly stops every 10 s. Call this before connecting
    if you can: a socket that has once run BBR stays paced, which spreads any burst over a quarter of a round trip.
    """
    with contextlib.suppress(OSError):
        if sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).startswith(b"bbr"):
            for name in (b"reno", b"cubic"):  # the last that this account may choose wins
                sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, name)


def favour_throughput(sock: socket.socket) -> None:
    """Chooses BBR if this account may, for a copy that nothing paces. Reno's streams crawl for seconds after a loss."""
    with contextlib.suppress(OSError):
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")


@contextlib.contextmanager
def closed_on_error(sock: socket.socket) -> Iterator[socket.socket]:
    try:
        yield sock
    except BaseException:
        sock.close()
        raise


def _guarded(family: int) -> contextlib.AbstractContextManager[socket.socket]:
    sock = socket.socket(family, socket.SOCK_STREAM)
    sock.setblocking(False)
    return closed_on_error(sock)


@contextlib.contextmanager
def short_path(path: Path) -> Iterator[str]:
    """A socket's path may have 107 bytes at most, so go through a descriptor of its directory."""
    directory = os.open(path.parent, os.O_PATH | os.O_DIRECTORY)
    try:
        yield f"/proc/self/fd/{directory}/{path.name}"
    finally:
        os.close(directory)


def answer_datagram(sock: socket.socket, answer: bytes, asker: bytes) -> None:
    """Sends on a Unix datagram socket that does not block. The answer is dropped only if either end has gone.

    Answers count against the sender's buffer until they are read, so many askers that wait for a core can fill it.
    """
    try:
        sock.sendto(answer, asker)
    except OSError as error:
        if error.errno in (errno.EAGAIN, errno.ENOBUFS, errno.ENOMEM):
            asyncio.get_running_loop().call_later(_SEND_AGAIN_S, answer_datagram, sock, answer, asker)


async def receive_exactly(sock: socket.socket, size_bytes: int) -> bytes:
    data = b""
    while len(data) < size_bytes:
        if not (more := await asyncio.get_running_loop().sock_recv(sock, size_bytes - len(data))):
            raise ConnectionResetError("the other end hung up")
        data += more
    return data
