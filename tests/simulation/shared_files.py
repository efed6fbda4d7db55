"""Stands in for a node's access to its site's shared file system, which needs no store server to be up."""

import errno
from collections.abc import Sequence
from pathlib import Path

from tests.simulation.disks import Disk
from tests.simulation.kernel import Kernel
from towline.store.api import Data


def _find(kernel: Kernel, path: Path) -> tuple[Disk, str]:
    """A path is `/STORE/chunks/NAME`."""
    disk: Disk = kernel.shared_disks[kernel.host.site, path.parts[1]]
    return disk, "/".join(path.parts[3:])


def read_range(
    kernel: Kernel, path: Path, offset: int, size_bytes: int, flags: int = 0, *, cached: bool = True
) -> Data:
    disk, name = _find(kernel, path)
    return disk.read_part(name, offset, size_bytes)


class PackFile:
    """It goes on writing to its file after that has been deleted, as an open descriptor does."""

    def __init__(self, kernel: Kernel, path: Path) -> None:
        self._disk, self._name = _find(kernel, path)
        self._data = self._disk.create_pack(self._name)

    def write(self, offset: int, pieces: Sequence[Data]) -> None:
        if not self._disk.free_bytes():
            raise OSError(errno.ENOSPC, "No space left on device")
        data = b"".join(pieces)
        self._data.extend(bytes(max(0, offset - len(self._data))))
        self._data[offset : offset + len(data)] = data

    def finish(self, offset: int, ending: bytes) -> None:
        self.write(offset, [ending])
        self._disk.sync_pack(self._name)

    def close(self) -> None:
        pass
