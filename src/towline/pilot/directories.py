"""A proxy's directories on its node.

A killed proxy cannot clean up. So each holds a lock on its directories while it lives, and removes those of its
account that nobody holds when it starts.

On a shared file system, a lock on a directory is seen only through the mount by which it was taken. So a directory's
name gives its host, that host's boot and the mount, and a free lock proves nothing about those of other hosts.
"""

import contextlib
import errno
import fcntl
import hashlib
import os
import socket
import stat
import tempfile
from pathlib import Path

from towline.host.removal import remove_tree as remove_tree
from towline.protocol.base import Refusal

MEMORY_PATH = Path("/dev/shm")
NETWORKS = "networks"  # in the account's directory there: see fabric/network/directory.py
CACHE_NAME = "cache"
_NOWHERE = Path("/dev/null")  # nothing can be made in it
_OF_A_SICK_DISK = (errno.ENOSPC, errno.EDQUOT, errno.EROFS, errno.EIO, errno.ESTALE, errno.ENOTCONN, errno.ESHUTDOWN)
_BOOT_ID = Path("/proc/sys/kernel/random/boot_id")


def boot_id() -> str:
    return _BOOT_ID.read_text()


def account_name() -> str:
    return f"towline-{os.getuid()}"


def account_directory(parent: Path) -> Path:
    """Shared by this account's proxies on this host, and closed to everyone else."""
    path = parent / account_name()
    path.mkdir(mode=0o700, parents=True, exist_ok=True)
    found = path.lstat()
    if not stat.S_ISDIR(found.st_mode) or found.st_uid != os.getuid() or found.st_mode & 0o022:
        raise Refusal(f"{path} is not a private directory of this account; remove it, or set another node_path")
    return path


def try_lock(path: Path, flags: int = os.O_RDONLY) -> int | None:
    """A descriptor that holds the lock, or None if another has it."""
    fd = os.open(path, flags, 0o600)
    try:
        fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(fd)
        return None
    return fd


def _tag(text: str) -> str:
    """Short, because the paths of Unix sockets must be."""
    return hashlib.blake2s(os.fsencode(text), digest_size=4).hexdigest()


class HeldDirectory:
    def __init__(self, parent: Path) -> None:
        self._account = account_directory(parent)
        self._host, self._boot = _tag(socket.gethostname()), _tag(boot_id())
        self._prefix = f"{self._host}-{self._boot}-{self._account.stat().st_dev:x}-"
        lock = None
        while lock is None or not self.path.exists():  # another proxy's sweep may get in before the lock
            self.path: Path = Path(tempfile.mkdtemp(prefix=self._prefix, dir=self._account))
            with contextlib.suppress(FileNotFoundError):
                lock = try_lock(self.path)
        self._lock = lock

    def sweep(self) -> None:
        """Removes what dead proxies have left on this host."""
        for path in self._account.glob(f"{self._host}-*"):
            sees_its_lock = path.name.startswith(self._prefix)
            is_of_earlier_boot = not path.name.startswith(f"{self._host}-{self._boot}-")
            with contextlib.suppress(OSError):
                if (sees_its_lock or is_of_earlier_boot) and (lock := try_lock(path)) is not None:
                    remove_tree(path)
                    os.close(lock)

    def remove(self) -> None:
        remove_tree(self.path)
        os.close(self._lock)


class NodeDirectories:
    """A proxy's directories in memory and on disk.

    With `may_be_sick`, a proxy whose disk is at fault joins without them, so that its pilot's other nodes can work.
    """

    def __init__(self, parents: list[Path], *, may_be_sick: bool) -> None:
        self._parents, self._may_be_sick = parents, may_be_sick
        self._held: list[HeldDirectory] = []
        self._error: OSError | Refusal | None = None
        self.paths, self.are_made = [_NOWHERE for _ in parents], False

    def make(self) -> list[Path]:
        """Makes those that are missing, and may block."""
        try:
            for index in range(len(self._held), len(self._parents)):
                self._held.append(HeldDirectory(self._parents[index]))
                self.paths[index] = self._held[index].path
            if not self.are_made:
                (self.paths[-1] / CACHE_NAME).mkdir(exist_ok=True)
        except (OSError, Refusal) as error:
            self._error = error
            text = error.strerror if isinstance(error, OSError) else str(error)
            raise OSError(None, text, str(self._parents[min(len(self._held), len(self._parents) - 1)])) from None
        self._error, self.are_made = None, True
        return self.paths

    def raise_unless_made_or_sick(self) -> None:
        """Any other error is one of the site's settings, which no other node would do better with."""
        error = self._error
        if error and not (self._may_be_sick and isinstance(error, OSError) and error.errno in _OF_A_SICK_DISK):
            raise error

    def sweep(self) -> None:
        for directory in self._held:
            directory.sweep()

    def remove(self) -> None:
        for directory in self._held:
            directory.remove()
