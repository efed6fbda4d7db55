"""The system calls for namespaces and mounts, which Python 3.11 lacks."""

import contextlib
import ctypes
import os
from collections.abc import Iterator
from pathlib import Path

NEW_MOUNTS, NEW_HOSTNAME, NEW_NETWORK = 0x00020000, 0x04000000, 0x40000000
_BIND_RECURSIVELY = 0x1000 | 0x4000
_PR_CAPBSET_DROP = 24
# Root needs the first two to read software in a user's home, and the third to make a user namespace as anyone may.
_KEPT_CAPABILITIES = {"dac_override": 1, "dac_read_search": 2, "setfcap": 31}

_libc = ctypes.CDLL(None, use_errno=True)


def _check(result: int, what: str) -> None:
    if result:
        raise OSError(ctypes.get_errno(), f"{what}: {os.strerror(ctypes.get_errno())}")


def unshare(flags: int) -> None:
    _check(_libc.unshare(flags), "unshare")


def mount(kind: str, target: Path) -> None:
    _check(_libc.mount(kind.encode(), os.fsencode(target), kind.encode(), ctypes.c_ulong(0), None), f"mount {target}")


def bind(source_fd: int, target: Path) -> None:
    source = f"/proc/self/fd/{source_fd}".encode()
    _check(_libc.mount(source, os.fsencode(target), None, ctypes.c_ulong(_BIND_RECURSIVELY), None), f"bind {target}")


def drop_privileges() -> None:
    """From the next exec on, since nobody has root at a real site."""
    for capability in range(int(Path("/proc/sys/kernel/cap_last_cap").read_text()) + 1):
        if capability not in _KEPT_CAPABILITIES.values():
            _check(_libc.prctl(_PR_CAPBSET_DROP, ctypes.c_ulong(capability), 0, 0, 0), "drop a capability")


def _own_network() -> int:
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


@contextlib.contextmanager
def _returning() -> Iterator[None]:
    before = _own_network()
    try:
        yield
    finally:
        _check(_libc.setns(before, NEW_NETWORK), "setns")
        os.close(before)


def new_network() -> int:
    """A descriptor, which keeps the namespace alive."""
    with _returning():
        unshare(NEW_NETWORK)
        return _own_network()


@contextlib.contextmanager
def in_network(namespace_fd: int) -> Iterator[None]:
    """Sockets and children made in this block belong to that namespace. The block must not await."""
    with _returning():
        _check(_libc.setns(namespace_fd, NEW_NETWORK), "setns")
        yield
