"""A program without a launcher that has given the success text must give it again whenever it runs last.

Unlike a guess from the commands alone, this takes no tool for a leg: a tool has never given the text.
"""

import asyncio
import itertools
from collections.abc import Iterable
from pathlib import Path

from towline.pilot.files.replica.counted_writes import Moment, Run
from towline.pilot.lead.gang import Gang
from towline.pilot.lead.success.case_names import are_case_names, new_names
from towline.pilot.node.success.script_runs import AFTER_ALL_PERIODS, MOST_LINES, SCRIPT, files_at
from towline.pilot.node.success.words import is_traced
from towline.pilot.node.success.written_words import was_written


class SerialLegs:
    def __init__(self, nodes: Gang, text: str, traced: str, named: list[Path]) -> None:
        """`named` are the files of `--success-file`."""
        self._own, self._text, self._traced = nodes.own, text, traced
        self._named, self._runs = named, nodes.own.files.counted.runs
        self._is_output_a_copy = bool(nodes.launch.spec.queue)  # of the script's files, which comes later
        self._givers: dict[int, bool] = {}  # by the period in which each run starts

    async def silent_leg(self) -> Run | None:
        for last in {run.likeness: run for run in self._runs}.values():
            for run in [run for run in reversed(self._runs) if run.likeness == last.likeness and _precedes(run, last)]:
                if await self._is_model(run):
                    if not await self._may_have_given(last, run):
                        return last
                    break
        for program in sorted({run.program for run in self._runs} - {b""}):
            if leg := await self._silent_case([run for run in self._runs if run.program == program]):
                return leg
        return None

    async def _silent_case(self, runs: list[Run]) -> Run | None:
        """Among the runs of one program: one that differs only in a case's name from the last that gave the text."""
        later: list[Run] = []
        while len(runs) > 1 and not await self._is_model(runs[-1]):
            later.append(runs.pop())
        if not (later and await self._is_model(giver := runs[-1])):
            return None
        for run in (each for each in later if _precedes(giver, each)):
            if await self._may_have_given(run, giver):
                return None
            if not set(run.calls).issubset(giver.calls):
                continue  # a wrapper has passed the word on to another program
            for path in self._files([run.program]):
                if names := new_names(giver.likeness, run.likeness, path):
                    await self._own.files.materialize(path)
                    if await asyncio.to_thread(are_case_names, names, path, self._text):
                        return run
        return None

    async def _may_have_given(self, run: Run, giver: Run) -> bool:
        """Unless its end was watched, a log may have been renamed or edited, and a filter may have taken its time."""
        if self._had_text(run) or len(run.line_starts or ()) >= MOST_LINES:
            return True
        if any(self._is_blurred(each) and each.likeness.encode() not in run.calls for each in self._within(giver)):
            return True  # that command may be the model, and this run had other work
        if run.line_starts is not None and run.is_seen and self._had_text(giver):
            return await self._came_during(run)
        if run.end and not run.prints_elsewhere and len(self._files(run.logs)) == len(run.logs):
            own_logs = self._files(set(run.logs) - set(run.callers_logs))
            since = range(run.start.period, AFTER_ALL_PERIODS)
            return await self._came_during(run) or await self._was_written([*own_logs, *self._named], since)
        logs = itertools.chain.from_iterable((*each.logs, *each.callers_logs) for each in self._runs)
        return await self._came(set(logs), run.start, None)

    async def _is_model(self, run: Run) -> bool:
        """It has given the text itself, and is the first program to do so. A later one may only show a log."""
        if not run.is_alone or run.is_viewer or self._is_blurred(run) or not await self._has_given(run):
            return False
        others = [each for each in self._within(run) if not self._is_blurred(each)]
        first = next(each for each in self._runs if _is_one_program(each, run))
        others += [each for each in self._runs if _precedes(each, first)]
        return not any([await self._has_given(each) for each in others])

    def _within(self, run: Run) -> list[Run]:
        return [each for each in self._runs if run.start.period < each.start.period and not _precedes(run, each)]

    def _is_blurred(self, run: Run) -> bool:
        """Behind a pipe, a command such as `hostname` seems to last as long as its caller, and to print its words."""
        callers = (each for each in self._runs if each.start.period < run.start.period and each.pid != run.pid)
        return not run.program and bool(run.end) and any(each.end == run.end for each in callers)

    async def _has_given(self, run: Run) -> bool:
        if (key := run.start.period) not in self._givers:
            self._givers[key] = self._had_text(run) or await self._came_during(run)
        return self._givers[key]

    def _had_text(self, run: Run) -> bool:
        return not all(is_traced(self._traced, start) for start in run.line_starts or ())

    async def _came_during(self, run: Run) -> bool:
        return await self._came({*run.logs, *run.callers_logs}, run.start, run.end)

    async def _came(self, logs: Iterable[bytes], start: Moment, end: Moment | None) -> bool:
        periods = range(start.period, end.period if end else AFTER_ALL_PERIODS)
        if await self._was_written([*self._files(logs), *self._named], periods):
            return True
        marks = self._own.steps.processes.model_marks
        if self._is_output_a_copy or not marks:
            return False
        ends = end.sizes if end else None
        return await marks.output.contains_between(SCRIPT, self._text, self._traced, start.sizes, ends)

    async def _was_written(self, paths: list[Path], periods: range) -> bool:
        return await was_written(self._text, self._traced, self._own.files, paths, periods)

    def _files(self, logs: Iterable[bytes]) -> list[Path]:
        return files_at(self._own.files, self._own.context.fence, logs)


def _is_one_program(one: Run, other: Run) -> bool:
    return (one.program or one.likeness) == (other.program or other.likeness)


def _precedes(run: Run, later: Run) -> bool:
    return bool(run.end and run.end.period < later.start.period)
