"""What a disk can do short of being lost: be slow or hung, fail its reads for a while, or silently change a bit."""

import contextlib
import os
import random
from pathlib import Path

from towline.host.native import NATIVE_DIR

_PATH_MAX = 4096
_HUNG = 2**32 - 1
_BYTES_PER_FLIP = 64 << 10
_MOST_FLIPS_IN_A_FILE = 8


class DiskSwitch:
    """A switch for processes that are started with `environment`. It does not reach etcd, which uses no libc."""

    def __init__(self, switch: Path) -> None:
        self.switch = switch
        switch.parent.mkdir(parents=True, exist_ok=True)
        switch.write_bytes(bytes(_PATH_MAX + 8))
        library = NATIVE_DIR / "libtowline-disk-faults.so"
        self.environment = {"LD_PRELOAD": str(library), "TOWLINE_DISK_FAULTS": str(switch)}

    def limit_iops(self, iops: float | None) -> None:
        """Syncs then take turns, and four operations each. At 0 they hang until the limit is changed."""
        operation_us = 0 if iops is None else round(1e6 / iops) if iops else _HUNG
        with self.switch.open("r+b", buffering=0) as file:
            os.pwrite(file.fileno(), operation_us.to_bytes(4, "little"), _PATH_MAX)

    def fail_reads(self, under: Path | None, *, hang: bool = False) -> None:
        """Reads of every file whose path begins so fail with EIO, or hang. None: they work again."""
        path = os.fsencode(under.resolve()) if under else b"\0"
        with self.switch.open("r+b", buffering=0) as file:
            if under:
                os.pwrite(file.fileno(), hang.to_bytes(4, "little"), _PATH_MAX + 4)
            # The first byte turns it on, so the rest is in place before it.
            os.pwrite(file.fileno(), b"\0" + path[1:] + b"\0", 0)
            os.pwrite(file.fileno(), path[:1], 0)


def flip_bits(disk: Path, luck: random.Random, share: float = 0.5) -> list[Path]:
    """Damages that share of the files, and at least one, leaving their sizes and times. Returns them."""
    files = sorted(path for path in disk.rglob("*") if path.is_file() and not path.is_symlink())
    chosen = [path for path in files if luck.random() < share] or luck.sample(files, min(1, len(files)))
    for path in chosen:
        with contextlib.suppress(FileNotFoundError, PermissionError), path.open("r+b", buffering=0) as file:
            status = os.fstat(fd := file.fileno())
            # Zeros are mostly room that was only set aside.
            used_bytes = len(os.pread(fd, min(status.st_size, 64 << 20), 0).rstrip(b"\0"))
            for _ in range(min(-(-used_bytes // _BYTES_PER_FLIP), _MOST_FLIPS_IN_A_FILE)):
                at = luck.randrange(used_bytes)
                os.pwrite(fd, bytes([os.pread(fd, 1, at)[0] ^ 1 << luck.randrange(8)]), at)
            os.utime(fd, ns=(status.st_atime_ns, status.st_mtime_ns))
    return chosen
