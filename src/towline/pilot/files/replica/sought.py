"""The last names that restored processes of earlier releases have looked for in vain. `uses.py` has all others'."""

import heapq
from collections.abc import Iterable, Mapping

from towline.pilot.files.replica.file_table import FileTable
from towline.store.tree import SOUGHT_NAME_BYTES, WAS_PUT

_MOST_NAMES = 20_000


def newest_looks(looks: Iterable[Mapping[bytes, int]]) -> dict[bytes, int]:
    merged: dict[bytes, int] = {}
    for name, time_ns in (look for each in looks for look in each.items()):
        merged[name] = max(time_ns, merged.get(name, 0))
    return dict(heapq.nlargest(_MOST_NAMES, merged.items(), key=lambda look: look[1]))


class Sought:
    def __init__(self, file_table: FileTable) -> None:
        self._file_table = file_table
        self.earlier: dict[bytes, int] = {}  # of earlier incarnations, and the names that were put

    def note_put(self, name: bytes) -> None:
        """The job may well remove that file, and look for it again."""
        self.earlier[name[:SOUGHT_NAME_BYTES]] = WAS_PUT

    def so_far(self) -> dict[bytes, int]:
        """As in `Tree.sought`. A look that comes after the cut does no harm."""
        return newest_looks([self.earlier, self._file_table.sought()])
