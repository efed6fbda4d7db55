"""Finds the moments at which a program's own restart files are whole, where the job names no marker.

A program writes its restart set in a burst, and then computes for much longer. So a cut needs a lull: no file is open
that was opened lately, and none has changed for half of the longest recent lull. Logs never rest, so a file that has
only ever been appended to does not count once it is old. One file that is always renamed into place needs no lull.
A lull is passed over if `restart_sets.py` finds that it may be a rest in the middle of a set.
"""

import asyncio
import contextlib
import os
import stat
import time
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from pathlib import Path

from towline.host.clock import now_s
from towline.pilot.changes import Changes
from towline.pilot.memory import family
from towline.pilot.parts import CannotCut
from towline.pilot.restart_sets import LONGEST_REST_S, SHORTEST_REST_S, RestartSets
from towline.protocol.jobs import JobSpec

OLD_S = 300.0  # or half of the run so far, if that is less
SET_UP_S = 30.0  # a lull before this does not show that there will be more
VERDICT_AFTER_S = 240.0
_REMEMBERED_LENGTHS = 4  # so that one long silence, such as the start, does not set the bar for good
_CLEARLY_SHORTER, _MARGIN = 0.75, 1.1
_LOOK_EVERY_S = 0.01
_LOOKING_SHARE = 0.1
_HEAD_BYTES = 256


def marker_of(spec: JobSpec) -> str | None:
    return spec.restart_marker if spec.checkpoint == "files" else None


@dataclass
class _File:
    version: tuple[int, int, int]  # inode, size and time of change
    created_s: float
    head: bytes | None = None  # read at its first growth, to tell an append from a longer rewrite
    rewritten: bool = False
    changed_in_place: bool = False
    replaced: bool = False  # by its latest change, which was then no piece of an earlier write


class Lulls:
    def __init__(self, directory: Path, pids: Callable[[], Iterable[int]], stalled: Callable[[], bool]) -> None:
        self._sets = RestartSets()
        self._prefix, self._pids, self._stalled = f"{directory.resolve()}/", pids, stalled
        self._looking = asyncio.Lock()
        self._files: dict[str, _File] = {}
        self._opened_s: dict[str, float] = {}
        self._changed: set[str] = set()  # all that are not logs, and have changed in this incarnation
        self._started_s = self._changed_s = now_s()
        self._last_changed = ""
        self._lulls_s: list[tuple[float, float]] = []  # when each is forgotten, and its length
        self._looked, self._looked_s = Changes(), now_s()
        self._survey_cpu_s = 0.0  # not elapsed time: a busy node would then look too seldom to see a lull
        self._proven = False

    async def start(self) -> None:
        """Before the ranks do."""
        self._started_s = self._changed_s = now_s()
        self._files = {path: _File(version, 0.0) for path, version in (await asyncio.to_thread(self._list)).items()}

    async def watch(self) -> None:
        while True:
            await self._look()
            await asyncio.sleep(max(_LOOK_EVERY_S, self._survey_cpu_s / _LOOKING_SHARE))

    def _busy(self) -> list[str]:
        atomic = len(self._changed) <= 1 and not any(self._files[path].changed_in_place for path in self._changed)
        resting = atomic or self._looked_s - self._changed_s >= self._needed_s()
        if busy := self._newly_open() or ([] if resting else [self._last_changed]):
            return busy
        return [path] if (path := self._sets.doubt(self._looked_s)) else []

    def _needed_s(self) -> float:
        """Of two kinds of lull, the shorter may be a rest within a set."""
        # The longest may be the start, or a stall, which would make every usual lull look short.
        longest_s, usual_s, *shorter_s = sorted([0.0, 0.0, *(length_s for _, length_s in self._lulls_s)], reverse=True)
        rests_s = (length_s * _MARGIN for length_s in shorter_s if length_s < usual_s * _CLEARLY_SHORTER)
        return max([SHORTEST_REST_S, min(longest_s / 2, LONGEST_REST_S), *rests_s])

    def _newly_open(self) -> list[str]:
        return [path for path, at_s in self._opened_s.items() if not (self._is_old(at_s) or self._is_log(path))]

    async def wait(self, wait_s: float) -> None:
        await self._looked.until(lambda: not self._busy(), wait_s)

    async def require(self) -> None:
        """With the ranks parked. Raises CannotCut unless this is a lull."""
        await self._look()
        busy = self._busy()
        if not busy:
            return
        raise CannotCut(
            f"the program keeps writing files, such as {busy[0].removeprefix(self._prefix)!r}, so its restart files "
            "may not be whole. Name a file that it writes after each whole set with --restart-marker",
            lasting=not self._proven and now_s() - self._started_s > VERDICT_AFTER_S,
        )

    def _is_old(self, instant_s: float) -> bool:
        return now_s() - instant_s >= min(OLD_S, (now_s() - self._started_s) / 2)

    async def spread_changes(self, flush: Callable[[], Awaitable[None]]) -> None:
        """Writes to a file that stays open reach other nodes late, which would put their lulls out of step."""
        spread_s = self._changed_s

        def has_news() -> bool:
            return self._changed_s != spread_s

        while await self._looked.until(has_news):
            spread_s = self._changed_s
            await flush()

    async def _look(self) -> None:
        async with self._looking:
            versions, open_paths = await asyncio.to_thread(self._survey, list(self._pids()))
            self._opened_s = {path: self._opened_s.get(path, now_s()) for path in open_paths}
            changed = [path for path, version in versions.items() if self._has_changed(path, version)]
            removed = self._files.keys() - versions.keys()
            inodes = {versions[path][0] for path in changed}
            for path in removed:
                if self._files.pop(path).version[0] in inodes:
                    self._sets.forget(path)
            self._changed = self._changed.union(changed) - removed
            quiet_until_s, self._looked_s = self._looked_s, now_s()  # a gap between two looks is no lull
            self._lulls_s = [lull for lull in self._lulls_s if lull[0] > now_s()]
            for path in sorted(changed):
                self._sets.note(path, versions[path][1], self._looked_s, replaced=self._files[path].replaced)
            if active := [*changed, *removed, *self._newly_open()]:
                length_s = quiet_until_s - self._changed_s
                self._lulls_s.append((now_s() + _REMEMBERED_LENGTHS * length_s, length_s))
                self._changed_s, self._last_changed = self._looked_s, active[0]
            elif self._stalled():  # ranks that wait for the network are not resting
                self._changed_s = now_s()
            self._proven = self._proven or (now_s() - self._started_s > SET_UP_S and not self._busy())
            self._looked.announce()

    def _has_changed(self, path: str, version: tuple[int, int, int]) -> bool:
        """False for an append to an old log."""
        if not (file := self._files.get(path)):
            self._files[path] = _File(version, now_s())
            return True
        before, file.version = file.version, version
        if version == before:
            return False
        file.changed_in_place |= version[0] == before[0]
        file.replaced = version[0] != before[0]
        file.rewritten |= file.replaced or version[1] < before[1]
        if version[1] == before[1]:  # a rewrite, or an append whose time showed before its size
            file.rewritten |= file.head is None
            return True
        head = b""
        with contextlib.suppress(OSError), open(path, "rb") as content:
            head = content.read(min(_HEAD_BYTES, version[1]))
        known, file.head = file.head, head
        if known is None:
            return True
        # What another node wrote may read as zeros here.
        if version[1] > before[1] and any(known) and any(head) and not head.startswith(known):
            file.rewritten = file.replaced = True
        if not self._is_log(path):
            return True
        self._changed.discard(path)
        self._sets.forget(path)
        return False

    def _is_log(self, path: str) -> bool:
        file = self._files.get(path)
        return bool(file and file.head is not None and not file.rewritten and self._is_old(file.created_s))

    def _list(self) -> dict[str, tuple[int, int, int]]:
        versions = {}
        for parent, _, names in os.walk(self._prefix):
            for path in (os.path.join(parent, name) for name in names):
                with contextlib.suppress(OSError):  # removed meanwhile
                    found = os.lstat(path)
                    versions[path] = found.st_ino, found.st_size, found.st_mtime_ns
        return versions

    def _survey(self, pids: list[int]) -> tuple[dict[str, tuple[int, int, int]], set[str]]:
        began_s, open_paths = time.thread_time(), set()
        for descriptors in (Path(f"/proc/{member}/fd") for pid in pids for member in family(pid)):
            with contextlib.suppress(OSError):  # it has exited
                for link in descriptors.iterdir():
                    with contextlib.suppress(OSError):  # closed meanwhile
                        if link.lstat().st_mode & stat.S_IWUSR and (path := os.readlink(link)).startswith(self._prefix):
                            open_paths.add(path)
        versions = self._list()
        self._survey_cpu_s = time.thread_time() - began_s
        return versions, open_paths
