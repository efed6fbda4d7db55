"""Records, for the success check, the programs that a script runs without a launcher. See `pilot/lead/serial_legs.py`.

A run ends at the first moment at which nothing is left of the job but a script that waits, and those that called it.
So what was written during a run that was alone is that program's, even if it came through a filter.
"""

import contextlib
import os
import re
import shlex
from collections.abc import Iterator, Sequence
from pathlib import Path

from towline.pilot.contracts import Ranks
from towline.pilot.files import Workspace
from towline.pilot.files.replica.counted_writes import Moment, Run
from towline.pilot.node.output import Output
from towline.pilot.process import procfs

SCRIPT = 0  # the id of its process
_MOST_RUNS = 256
_PARENT_FIELD = 4  # of /proc/PID/stat
# These pass on the words of others, or have none.
_TOOL = re.compile(
    r"[bxz]*cat|tee|head|tail|[efz]?grep|sed|[gmn]?awk|cut|tr|sort|uniq|diff|cp|mv|rm|ln|ls|mkdir|touch|tar|rsync"
    r"|g(un)?zip|echo|printf|date|sleep|seq|expr|basename|dirname|towline-script"
)
_RUNS_A_PROGRAM = re.compile(r"((ba|da|k|z|t?c)?sh|python|perl|Rscript|julia|env|time|towline-relay)[\d.]*")
_DATA_FILE = re.compile(r"[\w./+-]+(\.(?!(?:\w*sh|py|pl|R|jl|m|ncl|jar|gp|x|exe)$)[A-Za-z]\w*)")


def likeness_of(argv: Sequence[bytes]) -> str:
    """Equal for legs of one model, whose commands differ only in numbers and in files of the same kind."""
    words = [word.decode(errors="replace") for word in argv]
    names = (at for at, word in enumerate(words) if not re.match(r"-|\w+=", word))
    program = next((at for at in names if not _RUNS_A_PROGRAM.fullmatch(os.path.basename(words[at]))), 0)
    rest = (found[1] if (found := _DATA_FILE.fullmatch(word)) else word for word in words[program + 1 :])
    return "\0".join([*words[: program + 1], *(re.sub(r"\d+(\.\d+)?", "0", word) for word in rest)])


class ScriptRuns:
    def __init__(self, files: Workspace, output: Output, processes: Ranks) -> None:
        self._files, self._output, self._processes = files, output, processes

    async def note_start(self, pid: int, argv: Sequence[bytes]) -> None:
        words = [word.decode(errors="replace") for word in argv]
        if not words or _TOOL.fullmatch(os.path.basename(words[0])):
            return
        line = self._with_callers(pid)
        known = [self._processes.known_pid(SCRIPT, each) for each in line]
        run = Run(shlex.join(words)[:200], likeness_of(argv), known[0], await self._moment())
        run.logs = sorted(set(self._logs_of(pid)))
        run.callers_logs = sorted({log for each in line[1:] for log in self._logs_of(each)})
        run.prints_elsewhere = not list(self._logs_of(pid, [1]))
        runs = self._files.counted.runs
        for other in runs:
            if not other.end and other.pid not in known:
                other.is_alone = run.is_alone = False
        runs[:] = [*runs[1 - _MOST_RUNS :], run]

    async def note_childs_end(self, pid: int) -> None:
        is_running = self._processes.is_running
        ended = [run for run in self._files.counted.runs if not run.end]
        if ended and len(self._family()) <= len(self._with_callers(pid)):
            ended = [run for run in ended if not is_running(SCRIPT, run.pid)]
            moment = await self._moment() if ended else None
            for run in ended:
                run.end = moment

    def _family(self) -> Sequence[int]:
        return self._processes.families([SCRIPT]).get(SCRIPT, ())

    def _with_callers(self, pid: int) -> list[int]:
        line, family = [pid], self._family()
        while (parent := int(procfs.stat(line[-1]).field(_PARENT_FIELD))) in family:
            line.append(parent)
        return line

    def _logs_of(self, pid: int, fds: Sequence[int] = (1, 2)) -> Iterator[bytes]:
        """The job's files that are its stdout and stderr, from the job's directory."""
        for fd in fds:
            with contextlib.suppress(OSError):
                path = Path(os.fsdecode(procfs.link(pid, f"fd/{fd}")))
                if path.is_absolute() and path.is_file() and self._files.inode_at(path):
                    yield os.fsencode(os.path.relpath(path, self._files.cwd.resolve()))

    async def _moment(self) -> Moment:
        await self._files.flush()
        return Moment(self._files.counted.begin_part(), self._output.sizes_of(SCRIPT))
