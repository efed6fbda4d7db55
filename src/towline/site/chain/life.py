"""The signs by which a job's daemons show that they may be alive, however frozen they are.

The job's keeper opens a listening socket and locks a file, and every daemon inherits both. The kernel gives them up
only when the last of those processes has died. So the job is dead if its host refuses the connection and the lock is
free. Either alone could mislead: a firewall may refuse, and a file system may keep locks for each host apart, or
take them from a host that is cut off. Silence proves nothing, and neither does the queue's word.
"""

import asyncio
import contextlib
import enum
import fcntl
import os
import socket
from collections.abc import Callable
from pathlib import Path

from towline.host.turns import Turns
from towline.net import sockets
from towline.net.listener import Listener
from towline.protocol.strict_sites import Turn


class Life(enum.Enum):
    AWAKE = enum.auto()
    FROZEN = enum.auto()  # its processes exist, but its keeper does not answer
    UNKNOWN = enum.auto()
    DEAD = enum.auto()


class SignsOfLife:
    """They last as long as this process, and any that it gives `descriptors` to."""

    def __init__(self, host: str, lock_file: Path, on_probe: Callable[[], object]) -> None:
        async def answer(caller: socket.socket) -> None:
            on_probe()
            with caller:
                caller.send(b".")

        lock = os.open(lock_file, os.O_RDWR | os.O_CREAT, 0o600)
        with contextlib.suppress(OSError):  # some file systems have no locks
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        sock = sockets.bind(address := sockets.join_address(host, 0), Path())
        self.listener = Listener(sock, address, answer)
        self.descriptors = (lock, sock.fileno())


async def probe(turns: Turns, turn: Turn, timeout_s: float) -> Life:
    """This also makes the job look at once for a newer turn."""
    found = Life.UNKNOWN
    try:
        async with asyncio.timeout(timeout_s):
            with await sockets.connect(turn.life, Path()) as sock:
                found = Life.FROZEN
                await sockets.receive_exactly(sock, 1)
    except ConnectionRefusedError:
        return Life.UNKNOWN if _may_be_locked(turns.lock_file(turn.job)) else Life.DEAD
    except OSError:
        return found
    return Life.AWAKE


async def end_the_dead(turns: Turns, timeout_s: float, *, before: Turn | None = None) -> list[Turn]:
    """Returns the turns that may still be running."""
    unended = [each for each in turns.unended() if before is None or each.number < before.number]
    lives = await asyncio.gather(*(probe(turns, each, timeout_s) for each in unended))
    left = []
    for turn, life in zip(unended, lives, strict=True):
        if life is Life.DEAD:
            turns.end(turn)
        else:
            left.append(turn)
    return left


def doubt_about(turn: Turn, site: str) -> str:
    return (
        f"the daemons' {turn} cannot be shown to have ended, so no other may use their files yet. If that node has "
        f"crashed or is switched off, and not just cut off, run `towline up --node-is-off {turn.host}` at {site}"
    )


def _may_be_locked(path: Path) -> bool:
    try:
        with path.open("rb") as file:
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except OSError as error:
                return isinstance(error, BlockingIOError)
    except OSError as error:
        return not isinstance(error, FileNotFoundError)
    return False
