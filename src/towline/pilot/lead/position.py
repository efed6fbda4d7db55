"""Tells the coordinator how far the job has come, and when a restarted one has come as far as it had before.

`coordinator/state/lost_work.py` says why.
"""

import asyncio
from collections.abc import Callable, Mapping, Sequence

from towline.host.clock import now_s
from towline.host.tasks import Wakeup
from towline.pilot.lead.gang import Gang
from towline.protocol import gang
from towline.protocol.orders import Reached, Report
from towline.protocol.snapshot import Printed
from towline.protocol.spawned import is_spawned
from towline.protocol.user_events import Position

# Followers get new lines in batches, so that a job which prints all the time does not flood the coordinator.
_GAP_S, _GAP_PER_PROCESS_S = 0.1, 0.001
_LONG_POLL_S, _FILE_POLL_S = 30.0, 0.5
_MOST_FILES = 32  # those that were read last


class PositionReporter:
    def __init__(self, nodes: Gang, report: Callable[[Report], None], is_idle: Callable[[], bool]) -> None:
        """`is_idle`: a batch script runs, and none of its steps."""
        self._gang, self._report, self._is_idle = nodes, report, is_idle
        self._lines: dict[int, tuple[int, int]] = {}
        self._has_caught_up = False
        self._sizes_bytes: dict[bytes, int] = {}
        self._changes = Wakeup()
        self._next_turn_s = 0.0

    def count_step(self) -> None:
        """Just before a step begins, while no cut is under way."""
        self._gang.own.steps_begun += 1
        self._changes.notify()
        self.tell()

    async def before_showing(self, pieces: Sequence[Printed]) -> None:
        """Returns once a report that covers this output is on its way."""
        if self._unreported(pieces):
            await self._await_turn()
            self._lines = self._lines | self._unreported(pieces)
            self.tell()

    async def before_showing_file(self, path: bytes, size_bytes: int) -> None:
        if size_bytes > self._sizes_bytes.get(path, -1):
            await self._await_turn()
            others = [each for each in self._sizes_bytes.items() if each[0] != path]
            self._sizes_bytes = dict([*others, (path, size_bytes)][-_MOST_FILES:])
            self._changes.notify()
            self.tell()

    async def _await_turn(self) -> None:
        turn_s = max(self._next_turn_s, now_s())
        self._next_turn_s = turn_s + _GAP_S + _GAP_PER_PROCESS_S * len(self._lines)
        await asyncio.sleep(turn_s - now_s())

    async def forget_replaced_files(self) -> None:
        """A restart from a later checkpoint would wait in vain for a file that the job has removed or cut short."""
        while True:
            await self._changes.until(lambda: self._sizes_bytes)
            await asyncio.sleep(_FILE_POLL_S)
            if gone := (await self._smaller_than(self._sizes_bytes)).items():
                self._sizes_bytes = dict(each for each in self._sizes_bytes.items() if each not in gone)
                self.tell()

    async def _smaller_than(self, sizes_bytes: Mapping[bytes, int]) -> dict[bytes, int]:
        files = self._gang.own.files
        return {path: size for path, size in sizes_bytes.items() if not await files.looking.has_grown_to(path, size)}

    def _unreported(self, pieces: Sequence[Printed]) -> dict[int, tuple[int, int]]:
        """A spawned process may get another id after a restart, so its lines mark no position."""
        lines: dict[int, tuple[int, int]] = {}
        for piece in pieces:
            stdout, stderr = lines.get(piece.rank) or self._lines.get(piece.rank, (0, 0))
            if piece.lines > (stderr if piece.stderr else stdout) and not is_spawned(piece.rank):
                lines[piece.rank] = (stdout, piece.lines) if piece.stderr else (piece.lines, stderr)
        return lines

    async def await_position(self, position: Position) -> None:
        sizes_bytes = position.sizes_bytes
        while sizes_bytes := await self._smaller_than(sizes_bytes):  # first, since a file may shrink again
            await asyncio.sleep(_FILE_POLL_S / 4)
        await self._changes.until(lambda: self._gang.own.steps_begun >= position.steps)
        request = gang.AwaitLines(lines=position.lines, wait_s=_LONG_POLL_S)
        while position.lines and not all(await self._gang.ask_all(request, bool)):
            pass
        self._has_caught_up = True
        self.tell()

    def tell(self) -> None:
        position = Position(steps=self._gang.own.steps_begun, lines=self._lines, sizes_bytes=self._sizes_bytes)
        report = Reached(incarnation=self._gang.launch.incarnation, position=position)
        report.is_idle, report.has_caught_up = self._is_idle(), self._has_caught_up
        self._report(report)
