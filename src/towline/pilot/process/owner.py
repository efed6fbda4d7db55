"""The user and group ids that a rank knows: those of the account that it started in. See native/image/owner.c."""

import os

from towline.host.layouts import packer
from towline.host.layouts.image import SwappedIds
from towline.pilot.run_directory import RunPath

Owner = tuple[int, int]
_FILE = packer(SwappedIds, "users groups")


def present() -> Owner:
    return os.getuid(), os.getgid()


def publish(run_dir: RunPath, rank: int, known: Owner) -> None:
    if known != (real := present()):
        _path(run_dir, rank).write_bytes(_FILE.pack(known[0], real[0], known[1], real[1]))


def swapped(run_dir: RunPath, rank: int) -> list[tuple[int, int]]:
    """The two users, and then the two groups. Raises OSError if the rank is in its first account."""
    ids = _FILE.unpack(_path(run_dir, rank).read_bytes())
    return [ids[:2], ids[2:]]


def _path(run_dir: RunPath, rank: int) -> RunPath:
    return run_dir / f"owner-{rank & 0xFFFF_FFFF}"
