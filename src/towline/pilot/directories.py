"""A proxy's directories on its node.

A killed proxy cannot clean up. So each holds a lock on its directories while it lives, and removes those of its
account that nobody holds when it starts.
"""

import contextlib
import fcntl
import os
import shutil
import stat
import tempfile
from pathlib import Path

from towline.protocol.base import Refusal

MEMORY_PATH = Path("/dev/shm")
_PREFIX = "node-"


def account_directory(parent: Path) -> Path:
    """Shared by this account's proxies on this host, and closed to everyone else."""
    path = parent / f"towline-{os.getuid()}"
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


def remove_tree(path: Path) -> None:
    """Also removes what the program has made read-only."""
    shutil.rmtree(path, ignore_errors=True)
    for parent, directories, _ in os.walk(path):
        for child in (Path(parent, name) for name in directories):
            with contextlib.suppress(OSError):
                if not child.is_symlink():
                    child.chmod(0o700)
    shutil.rmtree(path, ignore_errors=True)


class HeldDirectory:
    def __init__(self, parent: Path) -> None:
        self._account = account_directory(parent)
        lock = None
        while lock is None or not self.path.exists():  # another proxy's sweep may get in before the lock
            self.path: Path = Path(tempfile.mkdtemp(prefix=_PREFIX, dir=self._account))
            with contextlib.suppress(FileNotFoundError):
                lock = try_lock(self.path)
        self._lock = lock

    def sweep(self) -> None:
        """Removes what dead proxies have left."""
        for path in self._account.glob(f"{_PREFIX}*"):
            with contextlib.suppress(OSError):
                if (lock := try_lock(path)) is not None:
                    remove_tree(path)
                    os.close(lock)

    def remove(self) -> None:
        remove_tree(self.path)
        os.close(self._lock)
