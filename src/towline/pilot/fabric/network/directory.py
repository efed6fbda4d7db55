"""Where a provider's files in /dev/shm really lie, so that none outlasts its job.

All nodes of an incarnation that are on one host share the directory, as the `shm` provider needs. Each holds a shared
lock on it. Whoever finds a directory that nobody holds removes it.
"""

import contextlib
import fcntl
import os
import uuid

from towline.pilot.directories import MEMORY_PATH, NETWORKS, account_directory, remove_tree, try_lock
from towline.protocol.orders import Launch


def incarnation_id(launch: Launch) -> uuid.UUID:
    """The same on each of its nodes, and unlike that of any other incarnation that may be running."""
    return uuid.uuid5(uuid.NAMESPACE_OID, repr((launch.incarnation, launch.early, launch.nodes[0].name)))


class NetworkDirectory:
    def __init__(self, name: str) -> None:
        self.path = account_directory(MEMORY_PATH) / NETWORKS / name
        while not self._hold():
            pass

    def _hold(self) -> bool:
        """False if another proxy has removed it before the lock."""
        with contextlib.suppress(FileNotFoundError, FileExistsError):
            self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
            self._lock = os.open(self.path, os.O_RDONLY)
            fcntl.flock(self._lock, fcntl.LOCK_SH)
            if os.fstat(self._lock).st_nlink:
                return True
            os.close(self._lock)
        return False

    def close(self) -> None:
        """Also removes what killed proxies have left."""
        os.close(self._lock)
        for path in self.path.parent.glob("*"):
            with contextlib.suppress(OSError):
                if (lock := try_lock(path)) is not None:
                    remove_tree(path)
                    os.close(lock)
