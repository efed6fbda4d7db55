"""Records, for the success check, the programs that a script runs without a launcher.

See `pilot/lead/success/serial_legs.py`.

A run ends at the first moment at which nothing is left of the job but a script that waits, and those that called it.
So what was written during a run that was alone is that program's, even if it came through a filter.
"""

import contextlib
import functools
import os
import re
import shlex
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from towline.pilot.contracts import NodeContext, Ranks
from towline.pilot.fence import NoFence
from towline.pilot.files import Workspace
from towline.pilot.files.replica.counted_writes import IN_A_STEP, Moment, Run
from towline.pilot.node.output import Output
from towline.pilot.node.success.written_words import was_written, written_in
from towline.pilot.process import procfs
from towline.protocol.base import Refusal
from towline.protocol.queue_commands import LAUNCHER

SCRIPT = 0  # the id of its process
AFTER_ALL_PERIODS = 1 << 62
MOST_LINES = 4  # of `Run.line_starts`
_OF_MPI_PROGRAMS = range(IN_A_STEP, AFTER_ALL_PERIODS)  # these periods do not say when
_MOST_RUNS, _MOST_NAMES = 256, 16
_PARENT_FIELD = 4  # of /proc/PID/stat
# These pass on the words of others, or have none.
_TOOL = re.compile(
    r"[bxz]*cat|tee|head|tail|[efz]?grep|sed|[gmn]?awk|cut|tr|sort|uniq|diff|cp|mv|rm|ln|ls|mkdir|touch|tar|rsync"
    r"|g(un)?zip|echo|printf|date|sleep|seq|expr|basename|dirname|towline-script"
)
_RUNS_A_PROGRAM = re.compile(r"((ba|da|k|z|t?c)?sh|python|perl|Rscript|julia|env|time|towline-relay)[\d.]*")
_OF_CODE = r"\w*sh|i?py(?:nb)?|pl|[Rr]|jl|m|ncl|jar|gp|gnu|plt|x|exe|rb|lua|js|tcl|sql|jnl|gs|pro"
_DATA_FILE = re.compile(rf"[\w./+-]+(\.(?!(?:{_OF_CODE})$)[A-Za-z]\w*)")


def _place_of_program(words: Sequence[str]) -> int:
    names = (at for at, word in enumerate(words) if not re.match(r"-|\w+=", word))
    return next((at for at in names if not _RUNS_A_PROGRAM.fullmatch(os.path.basename(words[at]))), 0)


def likeness_of(argv: Sequence[bytes]) -> str:
    """Equal for legs of one model, whose commands differ only in numbers and in files of the same kind."""
    words = [word.decode(errors="replace") for word in argv]
    program = _place_of_program(words)
    rest = (found[1] if (found := _DATA_FILE.fullmatch(word)) else word for word in words[program + 1 :])
    return "\0".join([*words[: program + 1], *(re.sub(r"\d+(\.\d+)?", "0", word) for word in rest)])


def files_at(files: Workspace, fence: NoFence, names: Iterable[bytes]) -> list[Path]:
    """Those of a `Run` that are still there."""
    paths = ((files.cwd / os.fsdecode(name)).resolve() for name in names)
    return [path for path in paths if path.is_file() and fence.may_read(bytes(path)) and files.inode_at(path)]


class _Copy(NamedTuple):
    """Where a `tee` or a `cat` puts what it reads."""

    logs: list[bytes]
    is_seen: bool


class ScriptRuns:
    def __init__(self, context: NodeContext, files: Workspace, output: Output, processes: Ranks) -> None:
        self._files, self._output, self._processes, self._fence = files, output, processes, context.fence
        self._text = check.text if (check := context.launch.spec.success) else ""
        self._is_output_a_copy = bool(context.launch.spec.queue)  # of the script's files, which comes later
        # The ends of pipes, by their links in /proc. Either may start first.
        self._writers, self._readers = dict[bytes, Run](), dict[bytes, _Copy]()

    async def note_start(self, pid: int, argv: Sequence[bytes]) -> None:
        if not (words := [word.decode(errors="replace") for word in argv]):
            return
        line, runs = self._with_callers(pid), self._files.counted.runs
        known = [self._processes.known_pid(SCRIPT, each) for each in line]
        callers = [other for other in runs if not other.end and other.pid in known]
        if _TOOL.fullmatch(name := os.path.basename(words[0])) or LAUNCHER.fullmatch(name):
            self._note_handed(callers, pid, argv[1:])
            return self._note_copy(pid, name, argv[1:])
        run = Run(shlex.join(words)[:200], likeness_of(argv), known[0], await self._moment())
        run.logs = sorted(set(self._logs_of(pid)))
        run.callers_logs = sorted({log for each in line[1:] for log in self._logs_of(each)})
        run.prints_elsewhere, run.is_seen = not list(self._logs_of(pid, [1])), self._is_seen(pid, 1)
        self._note_program(run, pid, argv, words)
        self._note_handed([run], pid, argv[_place_of_program(words) + 1 :])
        if run.prints_elsewhere and (self._is_seen(pid, 2) or _link(pid, 2) == _link(pid, 1)):
            self._writers[_link(pid, 1)] = run
            self._join_pipes()
        for other in runs:
            if not other.end and other.pid not in known:
                other.is_alone = run.is_alone = False
        for other in callers:
            other.calls = [*dict.fromkeys([*other.calls, run.program or run.likeness.encode()])][:_MOST_NAMES]
        runs.append(run)
        if len(runs) > _MOST_RUNS:
            runs[:] = _worth_keeping(runs)

    def _note_program(self, run: Run, pid: int, argv: Sequence[bytes], words: list[str]) -> None:
        """What an interpreter does, and so any installed program, may depend wholly on its stdin."""
        at = _place_of_program(words)
        reads_code = _RUNS_A_PROGRAM.fullmatch(os.path.basename(words[at])) or {"-", "-s"}.intersection(words[:at])
        run.program = b"" if reads_code else self._in_job(self._path_of(pid, argv[at]))
        if run.program:
            return
        if source := self._in_job(stdin := _link(pid, 0)):
            run.likeness = likeness_of([*argv, b"<", source])
        elif reads_code or stdin.startswith(b"pipe:") or stdin.endswith(b" (deleted)"):
            run.likeness += f"\0<{run.start.period}"

    def _note_handed(self, runs: list[Run], pid: int, arguments: Sequence[bytes]) -> None:
        if runs:
            paths = (_link(pid, 0), *(self._path_of(pid, word) for word in arguments[:_MOST_NAMES]))
            names = list(filter(None, map(self._in_job, paths)))
            for run in runs:
                run.handed = [*dict.fromkeys([*run.handed, *names])][-_MOST_NAMES:]

    def _note_copy(self, pid: int, name: str, arguments: Sequence[bytes]) -> None:
        if name == "tee" or (name == "cat" and not arguments):
            copies = (self._path_of(pid, word) for word in arguments if not word.startswith(b"-"))
            logs = [*self._logs_of(pid, [1]), *(os.path.relpath(path, bytes(self._top)) for path in copies)]
            self._readers[_link(pid, 0)] = _Copy(logs, self._is_seen(pid, 1))
            self._join_pipes()

    def _join_pipes(self) -> None:
        for pipe in self._writers.keys() & self._readers.keys():
            run, copy = self._writers.pop(pipe), self._readers.pop(pipe)
            run.logs, run.is_seen = sorted({*run.logs, *copy.logs}), copy.is_seen or bool(copy.logs)
        for ends in (self._writers, self._readers):
            for pipe in list(ends)[:-_MOST_NAMES]:
                del ends[pipe]

    def _is_seen(self, pid: int, fd: int) -> bool:
        link = _link(pid, fd)
        return bool(self._in_job(link)) or (not self._is_output_a_copy and self._output.is_pipe_of(SCRIPT, link))

    async def note_childs_end(self, pid: int) -> None:
        is_running = self._processes.is_running
        ended = [run for run in self._files.counted.runs if not run.end]
        if ended and len(self._family()) <= len(self._with_callers(pid)):
            ended = [run for run in ended if not is_running(SCRIPT, run.pid)]
            moment = await self._moment() if ended else None
            for run in ended:
                run.end = moment
            for run in ended:
                with contextlib.suppress(OSError, Refusal):
                    await self._search(run)

    async def _search(self, run: Run) -> None:
        """Now, since the script may go on to rename or reuse the logs."""
        assert run.end
        logs, files = self._files_at({*run.logs, *run.callers_logs}), self._files
        starts: dict[str, None] = {}

        def goes_on_after(line_start: str) -> bool:
            """Only the lead can tell a shell's trace, and only at the job's end."""
            starts[line_start] = None
            return len(starts) < MOST_LINES

        await was_written(self._text, goes_on_after, files, logs, range(run.start.period, run.end.period))
        if not self._is_output_a_copy:
            await self._output.contains_between(SCRIPT, self._text, goes_on_after, run.start.sizes, run.end.sizes)
        if starts:
            handed = self._files_at(set(run.handed) - {*run.logs, *run.callers_logs})
            earlier = (range(1, run.start.period), _OF_MPI_PROGRAMS)
            run.is_viewer = any([await was_written(self._text, "", files, handed, periods) for periods in earlier])
            run.line_starts = list(starts)
        elif len(self._files_at(run.logs)) == len(run.logs):
            run.line_starts = None if any(written_in(files, log, _OF_MPI_PROGRAMS) for log in logs) else []
        run.handed = []

    def _files_at(self, names: Iterable[bytes]) -> list[Path]:
        return files_at(self._files, self._fence, names)

    def _family(self) -> Sequence[int]:
        return self._processes.families([SCRIPT]).get(SCRIPT, ())

    def _with_callers(self, pid: int) -> list[int]:
        line, family = [pid], self._family()
        while (parent := int(procfs.stat(line[-1]).field(_PARENT_FIELD))) in family:
            line.append(parent)
        return line

    def _logs_of(self, pid: int, fds: Sequence[int] = (1, 2)) -> Iterator[bytes]:
        """The job's files that are its stdout and stderr, from the job's directory."""
        return filter(None, (self._in_job(_link(pid, fd)) for fd in fds))

    @functools.cached_property
    def _top(self) -> Path:
        return self._files.cwd.resolve()

    def _path_of(self, pid: int, name: bytes) -> bytes:
        """Where a path of that process leads on this node."""
        with contextlib.suppress(OSError):
            real = self._files.real_path(name) if name.startswith(b"/") else None
            return bytes(real) if real else os.path.join(procfs.link(pid, "cwd"), name)
        return os.fsencode(os.devnull)

    def _in_job(self, real: bytes) -> bytes:
        """From the job's directory. Empty unless it is one of the job's files."""
        with contextlib.suppress(OSError):
            if real.startswith(b"/") and os.path.isfile(real) and self._files.inode_at(Path(os.fsdecode(real))):
                return os.path.relpath(real, bytes(self._top))
        return b""

    async def _moment(self) -> Moment:
        await self._files.flush()
        return Moment(self._files.counted.begin_part(), self._output.sizes_of(SCRIPT))


def _link(pid: int, fd: int) -> bytes:
    with contextlib.suppress(OSError):
        return procfs.link(pid, f"fd/{fd}")
    return b""


def _worth_keeping(runs: list[Run]) -> list[Run]:
    """The newest, those that last gave the text, and the later runs of their programs."""
    givers = [run for run in runs if run.line_starts][-_MOST_RUNS // 8 :]
    programs = {run.program or run.likeness for run in givers}
    theirs = [run for run in runs if (run.program or run.likeness) in programs][-_MOST_RUNS // 8 :]
    kept = set(map(id, (*givers, *theirs, *runs[-_MOST_RUNS * 3 // 4 :])))
    return [run for run in runs if id(run) in kept]
