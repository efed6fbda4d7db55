"""Keeps this host's agents from starting pilots while `towline down` is at work.

The lock ends with that command, however it ends. If it cannot be had, as on a full disk, both sides go on without it.
"""

import contextlib
import fcntl
import socket
import time
from collections.abc import Iterator

from towline.host.home import Home

_TRIES, _TRY_EVERY_S = 200, 0.01  # an agent has the lock while it starts a pilot, and may be frozen then


@contextlib.contextmanager
def starts_allowed(home: Home) -> Iterator[bool]:
    """If it yields True, `down` does not look for pilots until the block has ended."""
    with contextlib.ExitStack() as stack:
        yield not _is_held_by_another(home, fcntl.LOCK_SH, stack)


@contextlib.contextmanager
def starts_forbidden(home: Home) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for _ in range(_TRIES):
            if not _is_held_by_another(home, fcntl.LOCK_EX, stack):
                break
            time.sleep(_TRY_EVERY_S)
        yield


def _is_held_by_another(home: Home, kind: int, stack: contextlib.ExitStack) -> bool:
    """Otherwise `stack` holds it."""
    try:
        file = stack.enter_context((home.path / "run" / f"stopping-{socket.gethostname()}").open("a+"))
        fcntl.flock(file, kind | fcntl.LOCK_NB)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False
