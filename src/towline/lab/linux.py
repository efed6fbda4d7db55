"""The system calls for namespaces and mounts, which Python 3.11 lacks."""

import contextlib
import ctypes
import os
import stat
from collections.abc import Iterable, Iterator
from pathlib import Path

NEW_MOUNTS, NEW_HOSTNAME, NEW_IPC, NEW_NETWORK = 0x00020000, 0x04000000, 0x08000000, 0x40000000
_BIND_RECURSIVELY = 0x1000 | 0x4000
_PR_CAPBSET_DROP = 24
_CAP_DAC_READ_SEARCH = 2
_CAP_SETFCAP = 31  # root needs it to make a user namespace, as anyone may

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


def drop_privileges(software: Iterable[Path]) -> None:
    """From the next exec on, since nobody has root at a real site. File modes then hold for root too.

    The exception is root with `software` in another user's closed home, as under sudo: it can still read everything.
    """
    kept = {_CAP_SETFCAP} if all(map(_is_open_to_us, software)) else {_CAP_SETFCAP, _CAP_DAC_READ_SEARCH}
    for capability in set(range(int(Path("/proc/sys/kernel/cap_last_cap").read_text()) + 1)) - kept:
        _check(_libc.prctl(_PR_CAPBSET_DROP, ctypes.c_ulong(capability), 0, 0, 0), "drop a capability")


def _is_open_to_us(path: Path) -> bool:
    statuses = (each.stat() for each in (path, *path.parents))
    return all(found.st_uid == os.geteuid() or found.st_mode & stat.S_IROTH for found in statuses)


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
