"""Stands in for a node's access to its site's shared file system, which needs no store server to be up."""

from pathlib import Path

from tests.simulation.disks import Disk, PackFile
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


def create_pack(kernel: Kernel, path: Path) -> PackFile:
    return PackFile(*_find(kernel, path))
