"""The open files of a restore that are not one rank's alone. For threads."""

import os
import threading
from collections import Counter
from collections.abc import Callable, Mapping

from towline.pilot.image.named_pipes import Opened
from towline.pilot.image.records import OpenFile, RankImage
from towline.pilot.image.tcp.rejoining import Rejoining


class CommonFiles:
    """Each is made as late, and handed over as soon, as it can be, since the proxy may have only so many."""

    def __init__(self, images: Mapping[int, RankImage], named_pipes: dict[int, Opened], tcp: Rejoining | None) -> None:
        self._named_pipes, self._tcp = named_pipes, tcp
        self._holders_left = Counter(file.first_holder for image in images.values() for file in image.files)
        self._opened: dict[tuple[int, int], int] = {}  # by first holder
        self._lock = threading.Lock()

    def open(self, rank: int, index: int, file: OpenFile, open_alone: Callable[[], int]) -> int:
        """Call it once for each of each rank's `files`. The caller closes the descriptor."""
        if not (file.kind in ("named_pipe", "tcp") or file.first_holder):
            return open_alone()
        with self._lock:
            if self._tcp and file.tcp:
                return self._tcp.open(rank, file.tcp, file.flags)
            if not (first := file.first_holder):
                return self._named_pipes[rank].pop(index)
            if first not in self._opened:
                self._opened[first] = open_alone()
            self._holders_left[first] -= 1
            return os.dup(self._opened[first]) if self._holders_left[first] else self._opened.pop(first)

    def close(self) -> None:
        with self._lock:
            while self._opened:
                os.close(self._opened.popitem()[1])
            for opened in self._named_pipes.values():
                while opened:
                    os.close(opened.popitem()[1])
            if self._tcp:
                self._tcp.close()
