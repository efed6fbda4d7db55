"""Tells the coordinator how far the job has come, and when a restarted one has come as far as it had before.

`coordinator/state/lost_work.py` says why.
"""

import asyncio
from collections.abc import Callable, Sequence

from towline.pilot.lead.gang import Gang
from towline.protocol import gang
from towline.protocol.orders import Reached, Report
from towline.protocol.snapshot import Printed
from towline.protocol.spawned import is_spawned
from towline.protocol.user_events import Position

# Followers get new lines in batches, so that a job which prints all the time does not flood the coordinator.
_GAP_S, _GAP_PER_PROCESS_S = 0.1, 0.001
_LONG_POLL_S = 30.0


class PositionReporter:
    def __init__(self, nodes: Gang, report: Callable[[Report], None], is_idle: Callable[[], bool]) -> None:
        """`is_idle`: a batch script runs, and none of its steps."""
        self._gang, self._report, self._is_idle = nodes, report, is_idle
        self._lines: dict[int, tuple[int, int]] = {}
        self._has_caught_up = False
        self._step_begun, self._turn = asyncio.Event(), asyncio.Lock()
        self._next_turn_s = 0.0

    def count_step(self) -> None:
        """Just before a step begins, while no cut is under way."""
        self._gang.own.steps_begun += 1
        self._step_begun.set()
        self.tell()

    async def before_showing(self, pieces: Sequence[Printed]) -> None:
        """Returns once a report that covers this output is on its way."""
        if self._unreported(pieces):
            async with self._turn:
                loop = asyncio.get_running_loop()
                await asyncio.sleep(self._next_turn_s - loop.time())
                if lines := self._unreported(pieces):
                    self._lines = self._lines | lines
                    self._next_turn_s = loop.time() + _GAP_S + _GAP_PER_PROCESS_S * len(self._lines)
                    self.tell()

    def _unreported(self, pieces: Sequence[Printed]) -> dict[int, tuple[int, int]]:
        """A spawned process may get another id after a restart, so its lines mark no position."""
        lines: dict[int, tuple[int, int]] = {}
        for piece in pieces:
            stdout, stderr = lines.get(piece.rank) or self._lines.get(piece.rank, (0, 0))
            if piece.lines > (stderr if piece.stderr else stdout) and not is_spawned(piece.rank):
                lines[piece.rank] = (stdout, piece.lines) if piece.stderr else (piece.lines, stderr)
        return lines

    async def await_position(self, position: Position) -> None:
        while self._gang.own.steps_begun < position.steps:
            self._step_begun.clear()
            await self._step_begun.wait()
        request = gang.AwaitLines(lines=position.lines, wait_s=_LONG_POLL_S)
        while position.lines and not all(await self._gang.ask_all(request, bool)):
            pass
        self._has_caught_up = True
        self.tell()

    def tell(self) -> None:
        position = Position(steps=self._gang.own.steps_begun, lines=self._lines)
        report = Reached(incarnation=self._gang.launch.incarnation, position=position)
        report.is_idle, report.has_caught_up = self._is_idle(), self._has_caught_up
        self._report(report)
