"""Which of a node's copies of software are still in use. The rest are deleted before they can fill its disk."""

import asyncio
import secrets
import shutil
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from towline.protocol.base import Digest

MOST_IDLE = 4  # bundles that are kept for the next member of an array, while the disk is at least half free
MAPPED = "mapped"  # the folder of pilot/image/copies.py


def bundle_name(bundle: Digest) -> str:
    return f"bundle-{bundle[:16]}"


class SoftwareCache:
    def __init__(self) -> None:
        self._users: Counter[Digest | None] = Counter()  # the one that was left longest ago comes first

    def use(self, bundle: Digest | None) -> Callable[[], None]:
        """For one incarnation. Returns what to call once its processes are gone."""
        self._users[bundle] += 1

        def leave() -> None:
            self._users[bundle] = self._users.pop(bundle) - 1

        return leave

    async def make_room(self, directory: Path) -> None:
        """For an incarnation that has called `use`, and has yet to fetch anything."""
        idle = [bundle for bundle, count in self._users.items() if bundle and not count]
        disk = shutil.disk_usage(directory)
        if not (doomed := idle if disk.free < disk.total / 2 else idle[:-MOST_IDLE]):
            return
        names = [*map(bundle_name, doomed), *[MAPPED] * (self._users.total() == 1)]
        for bundle in doomed:
            del self._users[bundle]
        # Renamed at once, so that an incarnation which wants one of them meanwhile starts with a folder of its own.
        renamed = [
            (directory / name).rename(directory / f"deleted-{name}-{secrets.token_hex(8)}")
            for name in names
            if (directory / name).exists()
        ]
        await asyncio.to_thread(_delete, renamed)


def _delete(directories: list[Path]) -> None:
    for directory in directories:
        shutil.rmtree(directory, ignore_errors=True)
