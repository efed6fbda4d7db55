"""The user and group ids that a rank knows: those of the account that it started in. Mirrors native/image/owner.c."""

import os
import struct
from pathlib import Path

Owner = tuple[int, int]


def present() -> Owner:
    return os.getuid(), os.getgid()


def publish(run_dir: Path, rank: int, known: Owner) -> None:
    if known != (real := present()):
        _path(run_dir, rank).write_bytes(struct.pack("4I", known[0], real[0], known[1], real[1]))


def swapped(run_dir: Path, rank: int) -> list[tuple[int, int]]:
    """The two users, and then the two groups. Raises OSError if the rank is in its first account."""
    return list(struct.iter_unpack("2I", _path(run_dir, rank).read_bytes()))


def _path(run_dir: Path, rank: int) -> Path:
    return run_dir / f"owner-{rank & 0xFFFF_FFFF}"
