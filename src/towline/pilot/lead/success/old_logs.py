"""Finds the old logs that a job has read: files that it was given, and that hold the success text, plain or packed.

Of a file outside the job's directory it is only known that it was read at some time, or that it was brought.
"""

import asyncio
import contextlib
import functools
import io
import os
import re
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any, Literal

from towline.chains.tree_put import read_put
from towline.pilot.files.cuts.saved_files import in_job
from towline.pilot.files.owner.puts import put_file_id
from towline.pilot.files.replica.model import Inode
from towline.pilot.lead.gang import Gang
from towline.pilot.lead.success.archives import CannotUnpack, holds_log_with
from towline.protocol.gang import ListReads, PlaceFiles
from towline.protocol.levels import Since
from towline.protocol.software import COPIES, SCRIPT_FILE
from towline.shell.shell_walk import words_of_several_lines
from towline.shell.shells import interpreter_of, shell_among
from towline.store.tree import File, read_tree
from towline.store.tree_content import StoredContent

_BUFFER_BYTES = _SCRIPT_BYTES = 1 << 18
_MOST_LINES = 16  # each costs a search of the output
_STARTS_TRACING = re.compile(
    r"(\bset|sh|SHELL\}?\"?)( +[-+]\w+( +pipefail)?)* +-[a-zA-Z]*[xvXV]|xtrace|\b(set(opt)?|-o) +(verbose|echo)\b"
)
_OPENING = re.compile(r"\A((#.*|set [-+\w ]*|)\n)*")  # a trace that these lines turn on does not reach into a step
_DIRECTIVE = re.compile(r"(?m)^#TOWLINE\b.*")
_SOFTWARE = re.compile(rb"/(lib\w*|s?bin|share|etc|include|conda-meta|pkgs)/|\.(so[\d.]*|pyc?)$")


@dataclass(frozen=True, eq=False)
class Given:
    """A file that the job was given, and has read."""

    name: str
    open: Callable[[], IO[bytes]]  # never on the event loop
    first_read_ns: int = 0
    id: int = 0  # of an input


class _StoredFile(io.RawIOBase):
    """Lets a thread read a file of the store."""

    def __init__(self, content: StoredContent, entry: File, loop: asyncio.AbstractEventLoop) -> None:
        self._content, self._entry, self._loop, self._offset = content, entry, loop, 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._offset = offset + (0, self._offset, self._entry.size_bytes)[whence]
        return self._offset

    def readinto(self, buffer: Any) -> int:
        if (end := min(self._offset + len(buffer), self._entry.size_bytes)) <= self._offset:
            return 0
        data = asyncio.run_coroutine_threadsafe(self._content.read(self._entry, self._offset, end), self._loop).result()
        buffer[: len(data)], self._offset = data, end
        return len(data)


def _shell_code(given: Given) -> str:
    """Empty if it is none. A file that is sourced needs no `#!`, so any short text without one may be."""
    with contextlib.suppress(OSError), given.open() as file:
        if file.seek(0, os.SEEK_END) <= _SCRIPT_BYTES:
            file.seek(0)
            text = file.read().decode(errors="replace")
            if "\0" not in text and shell_among(interpreter_of(text, "sh")):
                return text
    return ""


def _describe(given: Given, text: str) -> str:
    """Empty if it is no old log."""
    try:
        with contextlib.suppress(OSError), given.open() as file:  # it may be another site's
            if holds_log_with(text, given.name, file):
                return f"{given.name}, which already held that text"
    except CannotUnpack:
        return f"{given.name}, an archive that Towline cannot search for that text"
    return ""


def _opener(content: StoredContent, entry: File) -> Callable[[], IO[bytes]]:
    loop = asyncio.get_running_loop()
    return lambda: io.BufferedReader(_StoredFile(content, entry, loop), _BUFFER_BYTES)


async def logs_among(put: PlaceFiles, nodes: Gang) -> dict[int, str]:
    """As in `Snapshot.put_logs`. They are searched now, since the stores keep a put only until the next checkpoint."""
    if not (check := nodes.launch.spec.success) or nodes.launch.level < Since.PUT_LOGS_ARE_OLD:
        return {}
    reader, logs = nodes.own.context.reader, {}
    content = StoredContent([reader])
    for path, entry in zip(put.paths, (await read_put(reader, put.files)).entries, strict=True):
        if isinstance(entry, File):
            given = Given(path.decode(errors="backslashreplace"), _opener(content, entry))
            if description := await asyncio.to_thread(_describe, given, check.text):
                logs[put_file_id(put.key, path)] = description
    return logs


class OldLogs:
    def __init__(self, nodes: Gang, text: str) -> None:
        self._nodes, self._text, self._reader = nodes, text, nodes.own.context.reader
        self._content = StoredContent([self._reader])
        self._given: list[Given] | None = None
        self._doubts: dict[Given, str] = {}

    async def read_before(self, inode: Inode | None) -> AsyncIterator[tuple[Given, str]]:
        """Those that were read before that file's last change, or else at any time. Each comes with its description."""
        for given in await self._all_given():
            if inode is None or given.first_read_ns <= inode.ctime_ns:
                if given not in self._doubts:
                    self._doubts[given] = await asyncio.to_thread(_describe, given, self._text)
                if self._doubts[given]:
                    yield given, self._doubts[given]

    async def traces(self, *, in_a_step: bool) -> Literal["marked", "unmarked"] | None:
        """None unless the job's scripts and commands both spell the text out, and turn a shell's trace on.

        `set -x` marks a command's first line with a plus, unless PS4 is set. `set -v` and csh do not.
        """
        spec, (batch, scripts) = self._nodes.launch.spec, await self._scripts()
        is_its_own = in_a_step and "SHELLOPTS" not in batch and "SHELLOPTS" not in spec.env
        scripts.append(_OPENING.sub("", batch) if is_its_own else batch)
        commands = [" ".join(program.argv) for program in spec.programs]
        code = _DIRECTIVE.sub("", "\n".join([*scripts, *commands, *spec.env.values()]))
        spelling = r"""[\s\\"']+""".join(map(re.escape, self._text.split()))
        if not ((starts := [each[0] for each in _STARTS_TRACING.finditer(code)]) and re.search(spelling, code)):
            return None
        has_other_mark = (
            "PS4" in spec.env or "PS4" in code or any("csh" in each for each in (batch, *scripts, *commands))
        )
        long_words = (word for each in (*scripts, *commands) for word in words_of_several_lines(each))
        is_unmarked = has_other_mark or re.search("[vVX]|echo", " ".join(starts))
        return "unmarked" if is_unmarked or any(re.search(spelling, word) for word in long_words) else "marked"

    async def lines_that_spell_it(self) -> list[str]:
        """Of the job's scripts and variables, where they have more than the text."""
        batch, scripts = await self._scripts()
        variables = (f"{name}={value}" for name, value in self._nodes.launch.spec.env.items())
        lines = (line.strip() for each in (batch, *scripts, *variables) for line in each.splitlines())
        return list(dict.fromkeys(line for line in lines if self._text in line and line != self._text))[:_MOST_LINES]

    async def _scripts(self) -> tuple[str, list[str]]:
        """The batch script, and the others that the job has read or made."""
        own = self._nodes.own
        scripts = await asyncio.to_thread(list, filter(None, map(_shell_code, await self._all_given())))
        scripts += await own.files.made_scripts(_SCRIPT_BYTES)
        copy = own.context.run_dir / SCRIPT_FILE  # a batch script runs from there, as no input
        return _shell_code(Given(SCRIPT_FILE, lambda: io.FileIO(copy.open(os.O_RDONLY)))), scripts

    async def _all_given(self) -> list[Given]:
        if self._given is None:
            self._given = [each async for each in self._list_given()]
        return self._given

    async def _list_given(self) -> AsyncIterator[Given]:
        spec, put_logs = self._nodes.launch.spec, self._nodes.own.put_logs
        reads = await self._nodes.ask_all(ListReads(put=list(put_logs)), dict[int, int])
        for file_id, description in put_logs.items():
            if times_ns := [each[file_id] for each in reads if file_id in each]:
                self._doubts[given := Given("", io.BytesIO, min(times_ns), file_id)] = description
                yield given
        for file_id, entry in in_job(await read_tree(self._reader, spec.inputs)):
            if isinstance(entry, File) and (times_ns := [each[file_id] for each in reads if file_id in each]):
                name = os.fsdecode(entry.path.removeprefix(b"work/"))
                yield Given(name, _opener(self._content, entry), min(times_ns), file_id)
        for entry in (await read_tree(self._reader, spec.bundle)).entries if spec.bundle else ():
            is_data = entry.path.startswith(COPIES.encode()) and not _SOFTWARE.search(entry.path)
            if is_data and isinstance(entry, File):
                yield Given(os.fsdecode(entry.path).removeprefix(COPIES), _opener(self._content, entry))
        for outside in map(Path, map(os.fsdecode, self._nodes.own.files.read_outside())):
            if outside.is_file():
                yield Given(str(outside), functools.partial(io.FileIO, outside))
