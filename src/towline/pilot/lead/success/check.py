"""The check for models that exit with status 0 after a fatal error.

The text must stand as whole words in what a rank prints, or in a file. *The model* is any process that has called
MPI_Init, and its own words always count. The log of an earlier run is often among the inputs, and a script may print,
copy or edit it. So:

1. Only what is written after the model's start counts: see `pilot/node/success/mpi_start.py`. Without MPI and
   without steps, that is the end of `before`.
2. In a batch script with several steps, the last must give the text itself: see `last_steps.py`. After its only step,
   the script may give it too, as in `srun ./model && echo OK`.
3. Words that no MPI program gave itself fail the job whenever they *may* be an old log's, a shell's trace, or those of
   an earlier one of a rank's programs.
"""

import asyncio
import functools
import os
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path

from towline.pilot.files.replica.counted_writes import IN_A_STEP, OF_THE_MODEL, PUT
from towline.pilot.files.replica.model import InChunk, Inode
from towline.pilot.lead.gang import Gang
from towline.pilot.lead.success.copies import copied_ranges
from towline.pilot.lead.success.last_steps import LastSteps, StepWords
from towline.pilot.lead.success.old_logs import OldLogs
from towline.pilot.lead.success.script_logs import have_gained
from towline.pilot.node.success.words import holds_words
from towline.pilot.node.success.written_words import pieces_of, was_written
from towline.protocol.gang import CountPrograms, Failure, Printer, Search, SearchBeforeStart
from towline.protocol.jobs import SuccessCheck
from towline.protocol.levels import Since
from towline.store.api import Reader
from towline.store.paged.names import input_index, is_input
from towline.store.tree import Entry, File, HardLink, cut_extent, read_tree

_START = "MPI_Init, or a batch script's first step"
_IF_EARLY = "If the model runs earlier, and only a later tool has MPI, run that tool in --after"


async def check_success(check: SuccessCheck, nodes: Gang, last: LastSteps) -> Failure | None:
    problem, old_logs = None, OldLogs(nodes, check.text)
    if check.step or last.launches:
        problem = await _search_steps(check, nodes, last, _Doubts(check.text, nodes, last, old_logs, in_a_step=True))
    # Words that the step has printed and that did not count, as before MPI_Init, also reach the script's output.
    may_script_speak = last.launches == 1 and not check.step and not any(each.others_printed for each in last.ended)
    if not (check.step or last.launches) or (problem and may_script_speak):
        doubts = _Doubts(check.text, nodes, last, old_logs, in_a_step=False)
        if check.file is not None:
            problem = await _search_files(check.text, check.file, nodes, doubts)
        else:
            problem = await _search_output(check.text, nodes, doubts)
            if not problem and last.log_sizes is not None and not await have_gained(check.text, last.log_sizes, nodes):
                problem = f"{check.text!r} was printed only before {_START}. {_IF_EARLY}"
    return Failure(text=f"every rank exited with status 0, but {problem}") if problem else None


async def _search_steps(check: SuccessCheck, nodes: Gang, last: LastSteps, doubts: "_Doubts") -> str | None:
    if check.step and not (last.ended or last.unended):
        return f"no step's command has {check.step!r}, which --success-step names"
    if check.file is not None and (problem := await _search_files(check.text, check.file, nodes, doubts)):
        return problem
    if problem := await _search_last_steps(check, last, nodes) or await _search_legs(check, last, nodes):
        return problem
    doubt = await doubts.about_output() if check.file is None else None
    return doubt and f"{check.text!r} in its output {doubt}"


class _Doubts:
    """Rule 3."""

    def __init__(self, text: str, nodes: Gang, last: LastSteps, old_logs: OldLogs, *, in_a_step: bool) -> None:
        """`in_a_step`: only the words of the last steps are in question, and not the script's own."""
        self._text, self._nodes, self._last, self.old_logs, self._in_a_step = text, nodes, last, old_logs, in_a_step

    async def about_output(self) -> str | None:
        async def is_outside_traces() -> bool:
            if self._in_a_step:
                return all(each.printed_outside_traces for each in self._last.ended)
            return any(await self._nodes.ask_all(Search(text=self._text, skips_traces=True), set[Printer]))

        return await self.about(None, is_outside_traces)

    async def about(self, inode: Inode | None, is_outside_traces: Callable[[], Awaitable[bool]]) -> str | None:
        """Why the text may not be the model's: in a file that the model has not written it to, or in the output."""
        nodes, last = self._nodes, self._last
        if nodes.launch.level < Since.SUCCESS_AFTER_START or last.model_printed:
            return None
        if any("the model" in each for each in await nodes.ask_all(Search(text=self._text), set[Printer])):
            return None
        async for _, old_log in self.old_logs.read_before(inode):
            return (
                f"may be a copy: the job had read {old_log}, and no MPI program wrote or printed the text itself. Name"
                " the file that the model writes in --success-file, or choose a text that the old file lacks, or do"
                " not read it"
            )
        traces = await self.old_logs.traces(in_a_step=self._in_a_step and bool(last.ended))
        if traces == "unmarked" or (traces == "marked" and not await is_outside_traces()):
            return (
                "may be a shell's trace: a script spells it out, tracing is on, and no MPI program wrote or printed"
                " the text itself. Take out `set -x` or `set -v`"
            )
        counts = [count for each in last.ended for count in each.programs.values()]
        if not (counts and (self._in_a_step or any(each.has_model for each in last.ended))):
            counts += await nodes.ask_all(CountPrograms(), int)
        if (programs := max(counts)) > 1:
            return (
                f"may be an earlier leg's: one script ran {programs} programs without MPI and without a launcher."
                " In a batch script, start each with srun. Run tools in --before or --after"
            )
        return await self._about_scripts_words() if last.launches and not self._in_a_step else None

    async def _about_scripts_words(self) -> str | None:
        """After its only step, which has not given the text."""
        has_later_program = max(await self._nodes.ask_all(CountPrograms(), int)) > 0
        model_may_follow = has_later_program and all(each.is_tool for each in self._last.ended)
        if self._last.programs_before > 0 and not model_may_follow:
            return (
                "may be that of a program which the script ran before its step. Name the file that the model writes in"
                " --success-file, or run that program in --before"
            )
        for line in await self.old_logs.lines_that_spell_it():
            if any(await self._nodes.ask_all(Search(text=line, skips_traces=True), set[Printer])):
                return f"may be only a copy of a script or a variable: the output has {line!r}. Do not print that"
        return None


async def _search_output(text: str, nodes: Gang, doubts: _Doubts) -> str | None:
    """Returns what is wrong, if the text is not found."""
    if any(await nodes.ask_all(Search(text=text), set[Printer])):
        doubt = await doubts.about_output()
        return doubt and f"{text!r} in its output {doubt}"
    if any(await nodes.ask_all(SearchBeforeStart(text=text), bool)):
        return f"{text!r} was printed only before {_START}. {_IF_EARLY}"
    return f"{text!r} is not in the job's stdout or stderr, as whole words"


async def _search_last_steps(check: SuccessCheck, last: LastSteps, nodes: Gang) -> str | None:
    """Returns what is wrong, if one of them has not given the text."""
    paths = await _matches(check.file, nodes) if check.file else []

    async def has_given(step: StepWords) -> bool:
        """With no earlier step whose log it could show, the wrapper round an MPI program may give it too."""
        if step.has_printed or await _wrote(step, paths, nodes):
            return True
        return last.launches == 1 and (step.printed_after_model or await _wrote(step, paths, nodes, IN_A_STEP))

    silent = {each.place: each.name for each in last.deciding if not await has_given(each)}
    if not (silent := silent | last.unended):
        return None
    place, name = max(silent.items())
    remedy = "If that step is not the model, name the model's program in --success-step"
    if last.launches == 1:
        remedy = "If the model writes a log, name that in --success-file"
    if place not in {*last.unended, *(each.place for each in last.ended)}:
        return f"its last step with MPI, {name} (number {place}), did not itself give {check.text!r}. {remedy}"
    if len(last.ended) + len(last.unended) == 1:
        return f"its last step, {name} (number {place}), did not itself give {check.text!r}. {remedy}"
    return (
        f"its last steps ran side by side, and {name} (number {place}) did not print {check.text!r}. {remedy}. If each"
        " writes a log of its own, search those in --after instead"
    )


async def _search_legs(check: SuccessCheck, last: LastSteps, nodes: Gang) -> str | None:
    """Returns what is wrong, if the last steps may only have shown an earlier leg's text."""
    paths = await _matches(check.file, nodes) if check.file else []
    for *earlier, leg in () if any(each.has_model for each in last.ended) else last.legs.values():
        if not earlier or leg.has_printed or await _wrote(leg, paths, nodes):
            continue
        if any([each.has_printed or await _wrote(each, paths, nodes) for each in earlier]):
            return (
                f"its last leg, {leg.name} (number {leg.place}), did not give {check.text!r}, as an earlier one had."
                " If that step is not the model, name the model's program in --success-step"
            )
    return None


async def _wrote(step: StepWords, paths: list[Path], nodes: Gang, kind: int = 0) -> bool:
    """Whether the step wrote the text to one of these files while it ran alone. By default, its model if it has one."""
    period = (kind or (OF_THE_MODEL if step.has_model else IN_A_STEP)) + step.place
    return await was_written(step.text, nodes.own.files, paths, range(period, period + 1))


async def _matches(pattern: str, nodes: Gang) -> list[Path]:
    files = nodes.own.files
    matches = (files.cwd / name for name in sorted(await files.glob(pattern)))
    return [path.resolve() for path in matches if path.is_file() and nodes.own.context.fence.may_read(bytes(path))]


async def _search_files(text: str, pattern: str, nodes: Gang, doubts: _Doubts) -> str | None:
    """Returns what is wrong, if the text is not found."""
    files, reader = nodes.own.files, nodes.own.context.reader
    if not (paths := await _matches(pattern, nodes)):
        return f"no file matches {pattern}"
    entries = (await read_tree(reader, nodes.launch.spec.inputs)).entries
    inputs = _input_files(entries, files.shown_path(bytes(files.cwd.resolve())))
    problem, is_written = None, False
    for path in paths:
        await files.materialize(path)
        inode, size_bytes = files.inode_at(path), path.stat().st_size
        old = _kept_ranges(inode, entries) if inode else []
        namesake = inputs.get(files.shown_path(bytes(path)))
        if not old and namesake and size_bytes > namesake.size_bytes and await _begins_with(path, namesake, reader):
            old = [(0, namesake.size_bytes)]  # a longer copy has taken the input's place
        is_written |= not old or sum(end - start for start, end in old) < size_bytes
        if not await asyncio.to_thread(_holds, path, old, text):
            continue
        if not (doubt := await _doubt_about(text, path, old, nodes, doubts)):
            return None
        problem = f"{text!r} in {pattern} {doubt}"
    if problem:
        return problem
    if not is_written:
        return f"it did not write {pattern}: that is as it was among the inputs, or as it was put"
    return f"{text!r} is not in {pattern}, as whole words that the job wrote"


async def _doubt_about(text: str, path: Path, old: list[tuple[int, int]], nodes: Gang, doubts: _Doubts) -> str | None:
    """For a file that holds the text outside the `old` ranges. None if that counts."""
    files = nodes.own.files
    counted, inode = files.counted, files.inode_at(path)
    if nodes.launch.level < Since.SUCCESS_AFTER_START:
        copied = await copied_ranges(path, os.path.relpath(path, files.cwd.resolve()), inode, doubts.old_logs)
        if not await asyncio.to_thread(_holds, path, old + copied, text):
            return "is only part of a copy of a file that the job had read"

    async def is_written_since(period: int, *, skips_traces: bool = False) -> bool:
        earlier = counted.earlier_than(period, inode.counted, inode.size) if inode else []
        return await asyncio.to_thread(_holds, path, old + earlier, text, skips_traces=skips_traces)

    if inode and counted.period and await is_written_since(OF_THE_MODEL):
        return None
    if await is_written_since(counted.period):
        return await doubts.about(inode, functools.partial(is_written_since, counted.period, skips_traces=True))
    if nodes.launch.spec.before and not await is_written_since(1):
        return "was written only by the `before` step"
    return f"was written only before {_START}. {_IF_EARLY}"


def _input_files(entries: list[Entry], directory: bytes) -> dict[bytes, File]:
    """The job's input files, by the absolute paths under which it sees them."""
    files = {entry.path: entry for entry in entries if isinstance(entry, File)}
    files |= {entry.path: files[entry.target] for entry in entries if isinstance(entry, HardLink)}
    return {os.path.join(directory, path): file for path, file in files.items()}


def _kept_ranges(inode: Inode, inputs: list[Entry]) -> list[tuple[int, int]]:
    """Where the file is still the input or the put file that it began as, under whatever name.

    A model that empties its log and writes the same again has kept none, though a cut may give it the same chunk.
    """
    sent = inputs[input_index(inode.id)] if is_input(inode.id) and not inode.was_emptied else None
    if not isinstance(sent, File):
        spans = inode.counted.within() if inode.counted else []
        return [(start, end) for start, end, period in spans if period == PUT]
    return [
        (start, end)
        for extent in sent.extents
        for start, end, source in inode.sources.within(extent.offset, extent.offset + extent.length)
        if source == InChunk(extent.chunk, extent.offset - extent.chunk_offset)
    ]


async def _begins_with(path: Path, sent: File, reader: Reader) -> bool:
    with path.open("rb") as file:
        for extent in sent.extents:
            original = cut_extent(memoryview(await reader.get(extent.chunk)), extent)
            if os.pread(file.fileno(), extent.length, extent.offset) != bytes(original):
                return False
    return True


def _holds(path: Path, skipped: list[tuple[int, int]], text: str, *, skips_traces: bool = False) -> bool:
    """Whether the file holds the text as whole words, outside the ranges that are `skipped`."""
    return any(holds_words(stretch, text, skips_traces=skips_traces) for stretch in _stretches(path, skipped))


def _stretches(path: Path, skipped: list[tuple[int, int]]) -> Iterator[Iterator[bytes]]:
    """What lies between the ranges that are `skipped`. Each comes in pieces."""
    size_bytes, start = path.stat().st_size, 0
    with path.open("rb") as file:
        for end, next_start in (*sorted(skipped), (size_bytes, size_bytes)):
            yield pieces_of(file.fileno(), start, end)
            start = max(start, next_start)
