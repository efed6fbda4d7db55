"""Tells the coordinator how far the job has come, and when a restarted one has come as far as it had before.

`coordinator/state/lost_work.py` says why.
"""

import asyncio
from collections.abc import Callable, Sequence

from towline.host.clock import now_s
from towline.host.tasks import Wakeup
from towline.pilot.lead.gang import Gang
from towline.protocol import gang
from towline.protocol.orders import Reached, Report
from towline.protocol.snapshot import Printed
from towline.protocol.spawned import is_spawned
from towline.protocol.user_events import Position, Sight, newest_sights

# Followers get new lines in batches, so that a job which prints all the time does not flood the coordinator.
_GAP_S, _GAP_PER_PROCESS_S, _LONGEST_GAP_S = 0.1, 0.001, 2.0
_LONG_POLL_S, _FILE_POLL_S = 30.0, 0.1


class PositionReporter:
    def __init__(self, nodes: Gang, report: Callable[[Report], None], is_idle: Callable[[], bool]) -> None:
        """`is_idle`: a batch script runs, and none of its steps."""
        self._gang, self._report, self._is_idle = nodes, report, is_idle
        self._lines: dict[int, tuple[int, int]] = {}
        self._has_caught_up = False
        self._told_sights: list[Sight] = []
        self._changes = Wakeup()
        self._next_turn_s = 0.0

    def count_step(self) -> None:
        """Just before a step begins, while no cut is under way."""
        self._gang.own.steps_begun += 1
        self._gang.own.files.looking.note_step()
        self._changes.notify()
        self.tell()

    async def before_showing(self, pieces: Sequence[Printed]) -> None:
        """Returns once a report that covers this output is on its way."""
        if self._unreported(pieces):
            await self._await_turn()
            self._lines = self._lines | self._unreported(pieces)
            self.tell()

    def watch_looks(self) -> None:
        """Once the files are laid out, and before any process runs."""
        self._gang.own.files.looking.on_sights = self._note_sights
        self._gang.own.files.looking.note_step()

    def _note_sights(self, sights: list[Sight]) -> None:
        self._gang.own.sights = newest_sights([*self._gang.own.sights, *sights])

    async def before_showing_files(self) -> None:
        """Returns once a report that covers all looks so far is on its way."""
        if self._gang.own.sights != self._told_sights:
            await self._await_turn()
            self.tell()

    async def _await_turn(self) -> None:
        turn_s = max(self._next_turn_s, now_s())
        self._next_turn_s = turn_s + min(_GAP_S + _GAP_PER_PROCESS_S * len(self._lines), _LONGEST_GAP_S)
        await asyncio.sleep(turn_s - now_s())

    def _unreported(self, pieces: Sequence[Printed]) -> dict[int, tuple[int, int]]:
        """A spawned process may get another id after a restart, so its lines mark no position."""
        lines: dict[int, tuple[int, int]] = {}
        for piece in pieces:
            stdout, stderr = lines.get(piece.rank) or self._lines.get(piece.rank, (0, 0))
            if piece.lines > (stderr if piece.stderr else stdout) and not is_spawned(piece.rank):
                lines[piece.rank] = (stdout, piece.lines) if piece.stderr else (piece.lines, stderr)
        return lines

    async def await_position(self, position: Position) -> None:
        await self._await_sights(position.sights)  # first, since a file may change again
        await self._changes.until(lambda: self._gang.own.steps_begun >= position.steps)
        request = gang.AwaitLines(lines=position.lines, wait_s=_LONG_POLL_S)
        while position.lines and not all(await self._gang.ask_all(request, bool)):
            pass
        self._lines = position.or_further(Position(lines=self._lines)).lines  # this work may be lost once more
        self._has_caught_up = True
        self.tell()

    async def _await_sights(self, sights: list[Sight]) -> None:
        """The checkpoint names those that it is past. A file that was seen and later missed must first come again."""
        own = self._gang.own
        awaited = [each for each in newest_sights([*sights, *own.sights]) if each not in own.sights]
        while awaited:
            behind: list[Sight] = []
            for sight in awaited:
                is_early = sight.size_bytes is None and any(each.path == sight.path for each in behind)
                if is_early or not await own.files.looking.has_come_to(sight):
                    behind.append(sight)
                else:
                    self._note_sights([sight])
            if awaited := behind:
                await asyncio.sleep(_FILE_POLL_S)

    def tell(self) -> None:
        self._told_sights = self._gang.own.sights
        position = Position(steps=self._gang.own.steps_begun, lines=self._lines, sights=self._told_sights)
        report = Reached(incarnation=self._gang.launch.incarnation, position=position)
        report.is_idle, report.has_caught_up = self._is_idle(), self._has_caught_up
        self._report(report)
