"""Lets the filters that a script leaves behind write their last lines, before all that it has left is killed.

A *filter* is a process whose stdin is a pipe, such as the script's `tee`, or `grep` behind `tail -f`. Only `tail -f`
and `sleep` are ended for a filter's sake. Ending any other writer would have a part of its data pass for the whole.
Under a queue the input behind them would never end, and a filter may take that end for the event that it awaits. So its
pipe is held open until it has had every line. A *watcher*, which holds no lines, is then killed. Any other filter is
disarmed before it sees the end: see `pilot/process/disarmed.py`.
"""

import asyncio
import contextlib
import fcntl
import os
import re
import select
import signal
import stat
import termios
import time
from collections.abc import Callable, Iterable
from typing import NamedTuple

from towline.pilot.image.leftovers import POLL_S, let_catch_up, names_of, waits_on_pipe
from towline.pilot.image.records import SavedFilters
from towline.pilot.image.standard_tools import is_behind, is_idle_tool, is_tail, is_timed, opens_files_for_last_lines
from towline.pilot.process import procfs
from towline.pilot.process.disarmed import disarm
from towline.shell.shells import shell_among

_STANDSTILL_S = 10.0
_LOOK_S, _REST_PER_LOOK = 0.25, 200
_OWN_TIME_FIELDS = (14, 15)  # of /proc/PID/stat
_WAIT_CALLS = (b"61 ", b"247 ")  # wait4 and waitid
_SELECT_CALLS = (b"7 ", b"23 ", b"270 ", b"271 ", b"232 ", b"281 ")  # poll, select and epoll, as for `read -t`
_READ_CALLS = (b"0 ", b"19 ", b"275 ")  # read, readv and splice
_INTERPRETER = re.compile(r"(python|perl|ruby|tclsh)[\d.]*")


class _Input(NamedTuple):
    pipe: int  # its inode
    has_ended: bool
    unread_bytes: int


def _input_of(pid: int) -> _Input | None:
    with contextlib.suppress(OSError):
        if stat.S_ISFIFO(os.stat(path := f"/proc/{pid}/fd/0").st_mode):
            with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb") as pipe:
                (hang_ups := select.poll()).register(pipe, select.POLLHUP)
                unread = int.from_bytes(fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)), "little")
                return _Input(os.fstat(pipe.fileno()).st_ino, bool(hang_ups.poll(0)), unread)
    return None


def _work_of(pid: int) -> object:
    """It changes while the process does anything."""
    with contextlib.suppress(OSError):
        return pid, *map(procfs.stat(pid).field, _OWN_TIME_FIELDS), procfs.read(pid, "io")
    return pid


def _writes_of(pid: int) -> object:
    with contextlib.suppress(OSError):
        return pid, procfs.table(pid, "io")[b"wchar"]
    return pid


class Filters:
    """Those of one rank. `find` gives its leftovers, parents first."""

    def __init__(self, find: Callable[[], list[int]], can_run: Callable[[], bool], linger_s: float) -> None:
        self._find, self._can_run, self._left_s = find, can_run, max(linger_s, _STANDSTILL_S)
        self._ended_early: set[int] | None = None  # pipes. None: any may have
        self._least_unread: dict[int, int] = {}  # by pipe, of those that have had a backlog and still have a writer
        self._scripts_files: set[int] = set()  # the inodes of what the script itself last had open for writing
        self._held: dict[int, int] = {}  # by pipe: a descriptor that keeps it from ending
        self.killed: list[str] = []

    def saved(self, known_pid: Callable[[int], int], family: Callable[[], list[int]]) -> SavedFilters | None:
        """The processes must be parked. None if there is nothing to keep."""
        if self._ended_early is None and not self._held:
            return None
        names = dict[int, tuple[int, int]]()
        for pid in family():
            with contextlib.suppress(OSError):
                for fd in procfs.descriptors(pid):
                    names[os.stat(f"/proc/{pid}/fd/{fd}").st_ino] = known_pid(pid), fd
        early, files, held = (
            [names[inode] for inode in inodes if inode in names]
            for inodes in (self._ended_early or (), self._scripts_files, self._held)
        )
        ended_early = None if self._ended_early is None else early
        return SavedFilters(ended_early=ended_early, scripts_files=files, held=held, left_s=self._left_s)

    def restore(self, saved: SavedFilters, host_pid: Callable[[int], int]) -> None:
        """Before the processes go on."""

        def paths(names: list[tuple[int, int]]) -> dict[int, str]:
            found = (f"/proc/{host_pid(pid)}/fd/{fd}" for pid, fd in names)
            return {os.stat(path).st_ino: path for path in found if os.path.exists(path)}

        self._ended_early = None if saved.ended_early is None else set(paths(saved.ended_early))
        self._scripts_files, self._left_s = set(paths(saved.scripts_files)), saved.left_s
        for pipe, path in paths(saved.held).items():
            with contextlib.suppress(OSError):
                self._held[pipe] = os.open(path, os.O_WRONLY | os.O_NONBLOCK)

    async def watch(self, ending: asyncio.Future[int], family: Callable[[], list[int]]) -> None:
        """Notes which pipes end before the script does. A monitor that was read from a here-document has one."""
        self._ended_early, rest_s = self._ended_early or set(), _LOOK_S
        while not (await asyncio.wait([ending], timeout=rest_s))[0]:
            began_s = time.thread_time()
            with contextlib.suppress(OSError):
                script, *others = family()
                ended = {each.pipe for each in map(_input_of, others) if each and each.has_ended}
                files = _outputs_of(script)
                if self._can_run() and procfs.descriptors(script):  # or else it is exiting, which ends its pipes
                    self._ended_early, self._scripts_files = ended, files
            rest_s = max(_LOOK_S, (time.thread_time() - began_s) * _REST_PER_LOOK)

    async def let_finish(self, *, outlasts_cuts: bool) -> None:
        await self._wait_while(self._work_on_last_lines, outlasts_cuts)
        if self._held or self._to_end_for_filters():
            await self._wait_while(self._work_of_tails, outlasts_cuts)
            await let_catch_up(self._find())
            while outlasts_cuts and not self._can_run():
                await asyncio.sleep(POLL_S)
            self.killed = names_of(pids := self._to_end_for_filters() if self._can_run() else [])
            await self._end_writers(pids, self._pipes_behind(pids), self._is_watcher, outlasts_cuts)

    async def end_idle_tools(self) -> list[str]:
        """For a rank whose other leftovers are waited for, and so are not killed. Returns the tools' names."""
        await let_catch_up(self._find())
        names = names_of(tools := list(filter(is_idle_tool, self._find())))
        endless = [pid for pid in tools if is_tail(pid) and not is_timed(pid)]  # `mpiexec` would see the others end
        if (pipes := self._pipes_behind(endless)) or self._held:
            await self._end_writers(tools, pipes, lambda _: False, outlasts_cuts=False)
        else:
            _kill(tools)
        return names

    async def _end_writers(
        self, pids: list[int], pipes: dict[int, int], is_doomed: Callable[[int], bool], outlasts_cuts: bool
    ) -> None:
        """Kills them. Each of the `pipes` ends once its readers have had every line, and are disarmed or killed."""

        def work() -> set[object]:
            return self._end_drained_pipes(is_doomed) | self._work_on_last_lines()

        try:
            for pipe, reader in pipes.items():
                with contextlib.suppress(OSError):
                    if pipe not in self._held:
                        self._held[pipe] = os.open(f"/proc/{reader}/fd/0", os.O_WRONLY | os.O_NONBLOCK)
            _kill(pids)
            await self._wait_while(lambda: {pid for pid in pids if _is_alive(pid)}, outlasts_cuts)
            await self._wait_while(work, outlasts_cuts)
            while stalled := self._held_alone():
                self._end_pipes(stalled, is_doomed)
                await self._wait_while(work, outlasts_cuts)
        finally:
            self._end_pipes(self._held_alone(), is_doomed)
            self._end_pipes(set(self._held), lambda _: False)

    def _is_watcher(self, pid: int) -> bool:
        """Unlike a shell, an interpreter keeps lines until its input ends. So it is spared if it has its own output."""
        with contextlib.suppress(OSError):
            name = os.path.basename(os.fsdecode(procfs.read(pid, "cmdline").partition(b"\0")[0]))
            if _INTERPRETER.fullmatch(name):
                return _outputs_of(pid) <= self._scripts_files
            return bool(shell_among([name.removeprefix("-")]))
        return False

    def _pipes_behind(self, writers: Iterable[int]) -> dict[int, int]:
        """Those that would end with them, each with a reader. Not those that the script wrote to, whose end is real."""
        inputs = {pid: source.pipe for pid in self._find() if (source := _input_of(pid))}
        pipes, pending = dict[int, int](), list(writers)
        while pending:
            written = _outputs_of(pending.pop()) - self._scripts_files
            readers = [pid for pid, pipe in inputs.items() if pipe in written]
            pipes |= {inputs.pop(pid): pid for pid in reversed(readers)}
            pending += readers
        return pipes

    def _held_alone(self) -> set[int]:
        return set(self._held).difference(*map(_outputs_of, self._find() if self._held else ()))

    def _readers_of(self, pipe: int) -> dict[int, _Input]:
        return {pid: source for pid in self._find() if (source := _input_of(pid)) and source.pipe == pipe}

    def _end_drained_pipes(self, is_doomed: Callable[[int], bool]) -> set[object]:
        """Those whose readers have dealt with their last lines. Returns the work on all whose writers have gone."""
        work = set[object]()
        for pipe in self._held_alone():
            readers = self._readers_of(pipe)
            unread_bytes = sum(source.unread_bytes for source in readers.values())
            work.add((pipe, unread_bytes))
            if not is_doomed(next(iter(readers), 0)):  # it may have read far ahead, which a shell does not
                work.update(map(_writes_of, readers))
            is_awaited = any(_awaits_input(pid, pipe) for pid in readers)
            if not readers or (self._can_run() and not unread_bytes and is_awaited):
                self._end_pipes({pipe}, is_doomed)
        return work

    def _end_pipes(self, pipes: set[int], is_doomed: Callable[[int], bool]) -> None:
        for pipe in pipes:
            try:
                pids = [pid for pid in self._readers_of(pipe) if not _make_harmless(pid) or is_doomed(pid)]
                self.killed = sorted({*self.killed, *names_of(pids)})
                _kill(pids)
            finally:
                os.close(self._held.pop(pipe))

    async def _wait_while(self, work: Callable[[], set[object]], outlasts_cuts: bool) -> None:
        """While there is any `work`, and it changes. A look may miss a process whose parent is just ending."""
        last, still_s, could_run = None, 0.0, True
        while (now := work() or work()) and still_s < _STANDSTILL_S and self._left_s > 0:
            ran_before, could_run = could_run, self._can_run()
            await asyncio.sleep(POLL_S)
            waited_s = POLL_S * (self._can_run() or not outlasts_cuts)
            # A reader looks as if it were at work while it is parked, and just before and after that.
            if not outlasts_cuts or (ran_before and could_run and self._can_run()):
                last, still_s = now, still_s * (now == last) + waited_s
            self._left_s -= waited_s

    def _work_on_last_lines(self) -> set[object]:
        """A backlog that shrinks always counts. Other work counts only if the input ended with the script."""
        work = set[object]()
        for pid in self._find():
            if (source := _input_of(pid)) and source.has_ended:
                work.add(source)
                if self._ended_early is not None and source.pipe not in self._ended_early:
                    work.add(_work_of(pid))
            elif source and (source.unread_bytes or (source.pipe in self._least_unread and not _is_reading(pid))):
                least = min(self._least_unread.get(source.pipe, source.unread_bytes), source.unread_bytes)
                self._least_unread[source.pipe] = least
                work.add((source.pipe, least))
        return work

    def _work_of_tails(self) -> set[object]:
        return {_work_of(pid) for pid in self._find() if is_idle_tool(pid) and is_behind(pid)}

    def _to_end_for_filters(self) -> list[int]:
        """The idle tools for which filters wait, and first the shells that would go on to their next commands."""
        pids = self._find()
        inputs = {pid: source for pid in pids if (source := _input_of(pid))}
        awaited = {source.pipe for source in inputs.values() if not source.has_ended}
        doomed, readers = set[int](), set[int]()
        for pid in reversed(pids if awaited else ()):
            with contextlib.suppress(OSError):
                is_writing_tool = pid not in inputs and is_idle_tool(pid) and _writes_to(pid, awaited)
                if is_writing_tool or not doomed.isdisjoint(procfs.children(pid)):
                    doomed.add(pid)
                elif pid in inputs and _is_reading(pid) and not procfs.children(pid):
                    readers.add(pid)
        for pid in reversed(pids if doomed else ()):
            if not readers.isdisjoint(procfs.children(pid)):
                readers.add(pid)
                if _waits_for_child(pid):
                    doomed.add(pid)
        return [pid for pid in pids if pid in doomed]


def _kill(pids: Iterable[int]) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.kill(pid, signal.SIGKILL)


def _outputs_of(pid: int) -> set[int]:
    """The inodes of what it has open for writing, other than devices."""
    inodes = set[int]()
    with contextlib.suppress(OSError):
        for path in (f"/proc/{pid}/fd/{fd}" for fd in procfs.descriptors(pid)):
            with contextlib.suppress(OSError):
                if os.lstat(path).st_mode & stat.S_IWUSR and not stat.S_ISCHR((file := os.stat(path)).st_mode):
                    inodes.add(file.st_ino)
    return inodes


def _make_harmless(pid: int) -> bool:
    with contextlib.suppress(OSError):
        if not opens_files_for_last_lines(pid):
            disarm(pid)
        return True
    return False


def _awaits_input(pid: int, pipe: int) -> bool:
    """From that pipe, and not from a command that it runs for the last line."""
    with contextlib.suppress(OSError):
        for thread in map(int, os.listdir(f"/proc/{pid}/task")):
            call = procfs.read(thread, "syscall")
            if call.startswith(_READ_CALLS) and os.stat(f"/proc/{pid}/fd/{int(call.split()[1], 16)}").st_ino == pipe:
                return True
            if call.startswith(_SELECT_CALLS) and thread == pid:
                return True
    return False


def _writes_to(pid: int, pipes: set[int]) -> bool:
    files = (os.stat(f"/proc/{pid}/fd/{fd}") for fd in procfs.descriptors(pid))
    return any(stat.S_ISFIFO(each.st_mode) and each.st_ino in pipes for each in files)


def _is_reading(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return waits_on_pipe(pid)
    return False


def _waits_for_child(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return procfs.read(pid, "syscall").startswith(_WAIT_CALLS)
    return False


def _is_alive(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return not procfs.stat(pid).ended
    return False
