"""Keeps a cut of files alone away from a half-written restart file, where the job names no marker.

A log stays open for most of a run, while a restart file is opened, written and closed. So a file that was opened for
writing a short while ago is taken to be unfinished.
"""

import asyncio
import contextlib
import os
import stat
from collections.abc import Callable, Iterable
from pathlib import Path

from towline.host.clock import now_s
from towline.pilot.memory import family
from towline.pilot.parts import CannotCut
from towline.protocol.jobs import JobSpec

LONGEST_WRITE_S = 300.0
_LOOK_EVERY_S = 0.25


def marker_of(spec: JobSpec) -> str | None:
    return spec.restart_marker if spec.checkpoint == "files" else None


class OpenFiles:
    def __init__(self, directory: Path, pids: Callable[[], Iterable[int]]) -> None:
        self._prefix, self._pids = f"{directory.resolve()}/", pids
        self._started_s = now_s()
        self._opened_s: dict[str, float] = {}
        self._refusing_since_s: float | None = None

    async def watch(self) -> None:
        self._started_s = now_s()
        while True:
            self._look()
            await asyncio.sleep(_LOOK_EVERY_S)

    def _look(self) -> None:
        earlier, self._opened_s = self._opened_s, {}
        for pid in (member for rank in self._pids() for member in family(rank)):
            for link in Path(f"/proc/{pid}/fd").glob("*"):
                with contextlib.suppress(OSError):  # closed meanwhile
                    if link.lstat().st_mode & stat.S_IWUSR and (path := os.readlink(link)).startswith(self._prefix):
                        self._opened_s[path] = earlier.get(path, now_s())

    def require_finished(self) -> None:
        """With the ranks parked. A program that always has a new file open is cut in the end all the same."""
        self._look()
        recent_s = now_s() - min(LONGEST_WRITE_S, (now_s() - self._started_s) / 2)
        unfinished = [path for path, opened_s in self._opened_s.items() if opened_s > recent_s]
        self._refusing_since_s = self._refusing_since_s or now_s()
        if unfinished and now_s() - self._refusing_since_s < LONGEST_WRITE_S:
            raise CannotCut(f"the program is writing {unfinished[0].removeprefix(self._prefix)!r}")
        self._refusing_since_s = None
