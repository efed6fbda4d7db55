"""In a script without steps, a program that has given the success text must give it again whenever it runs last.

Unlike a guess from the commands alone, this takes no tool for a leg: a tool has never given the text.
"""

import itertools
import os
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path

from towline.pilot.files.replica.counted_writes import Moment, Run
from towline.pilot.lead.gang import Gang
from towline.pilot.node.script_runs import SCRIPT

WasWritten = Callable[[list[Path], range], Awaitable[bool]]  # whether the text was, to these files in those periods
_AFTER_ALL_PERIODS = 1 << 62


class SerialLegs:
    def __init__(self, nodes: Gang, text: str, traced: str, named: list[Path], was_written: WasWritten) -> None:
        """`named` are the files of `--success-file`."""
        self._own, self._text, self._traced = nodes.own, text, traced
        self._named, self._was_written, self._runs = named, was_written, nodes.own.files.counted.runs
        self._is_output_a_copy = bool(nodes.launch.spec.queue)  # of the script's files, which comes later

    async def silent_leg(self) -> Run | None:
        for last in {run.likeness: run for run in self._runs}.values():
            earlier = [run for run in self._runs if run.likeness == last.likeness and run.is_alone]
            earlier = [run for run in earlier if run.end and run.end.period < last.start.period]
            if earlier and not await self._may_have_given(last):
                for run in earlier:
                    if await self._has_given(run):
                        return last
        return None

    async def _may_have_given(self, run: Run) -> bool:
        """A log may have been renamed or edited since, and a filter may have taken its time."""
        if run.end and not run.prints_elsewhere and len(self._files(run.logs)) == len(run.logs):
            own_logs = self._files(set(run.logs) - set(run.callers_logs))
            since = range(run.start.period, _AFTER_ALL_PERIODS)
            return await self._came_during(run) or await self._was_written([*own_logs, *self._named], since)
        logs = itertools.chain.from_iterable((*each.logs, *each.callers_logs) for each in self._runs)
        return await self._came(set(logs), run.start, None)

    async def _has_given(self, run: Run) -> bool:
        """Itself, and not through a program that it ran."""
        if not (run.end and await self._came_during(run)):
            return False
        inner = (each for each in self._runs if run.start.period < each.start.period < run.end.period)
        return not any([await self._came_during(each) for each in inner])

    async def _came_during(self, run: Run) -> bool:
        return await self._came({*run.logs, *run.callers_logs}, run.start, run.end)

    async def _came(self, logs: Iterable[bytes], start: Moment, end: Moment | None) -> bool:
        periods = range(start.period, end.period if end else _AFTER_ALL_PERIODS)
        if await self._was_written([*self._files(logs), *self._named], periods):
            return True
        marks = self._own.steps.processes.model_marks
        if self._is_output_a_copy or not marks:
            return False
        ends = end.sizes if end else None
        return await marks.output.contains_between(SCRIPT, self._text, self._traced, start.sizes, ends)

    def _files(self, logs: Iterable[bytes]) -> list[Path]:
        paths = ((self._own.files.cwd / os.fsdecode(log)).resolve() for log in logs)
        return [path for path in paths if path.is_file() and self._own.context.fence.may_read(bytes(path))]
