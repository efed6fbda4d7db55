"""Lets the filters that a script leaves behind write their last lines, before all that it has left is killed.

A *filter* is a process that reads a named pipe, or any pipe as its stdin, such as the script's `tee`. It is waited for
if its input has really ended.

Behind `tail -f` the input would never end, and a program may take its end for the event that it awaits. So once
the pipes are empty, all are killed together, as under a queue. Only standard text filters such as `grep` are spared,
since they hold lines back and can do nothing but write them.
"""

import asyncio
import contextlib
import fcntl
import os
import select
import signal
import stat
import termios
import time
from collections.abc import Callable, Iterable
from typing import NamedTuple

from towline.pilot.image.leftovers import POLL_S, let_catch_up, names_of, waits_on_pipe
from towline.pilot.image.named_pipes import has_writer, read_by
from towline.pilot.image.records import SavedFilters
from towline.pilot.image.standard_tools import is_behind, is_copier, is_idle_tool, is_tail, is_text_filter, is_timed
from towline.pilot.process import procfs
from towline.shell.shells import shell_among

_STANDSTILL_S = 10.0
_LOOK_S, _REST_PER_LOOK = 0.25, 200
_OWN_TIME_FIELDS = (14, 15)  # of /proc/PID/stat


class _Input(NamedTuple):
    pipe: int  # its inode
    has_ended: bool
    unread_bytes: int


def _input_of(pid: int) -> _Input | None:
    with contextlib.suppress(OSError):
        if procfs.link(pid, "fd/0").startswith(b"pipe:"):
            with open(os.open(f"/proc/{pid}/fd/0", os.O_RDONLY | os.O_NONBLOCK), "rb") as pipe:
                (hang_ups := select.poll()).register(pipe, select.POLLHUP)
                unread = int.from_bytes(fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)), "little")
                return _Input(os.fstat(pipe.fileno()).st_ino, bool(hang_ups.poll(0)), unread)
    with contextlib.suppress(OSError):
        if named := read_by(pid):  # it must not be opened, so its backlog is unknown
            return _Input(named.st_ino, not has_writer(named, pid), 0)
    return None


def _work_of(pid: int) -> object:
    """It changes while the process does anything."""
    with contextlib.suppress(OSError):
        return pid, *map(procfs.stat(pid).field, _OWN_TIME_FIELDS), procfs.read(pid, "io")
    return pid


class Filters:
    """Those of one rank. `find` gives its leftovers, parents first."""

    def __init__(self, find: Callable[[], list[int]], can_run: Callable[[], bool], linger_s: float) -> None:
        self._find, self._can_run, self._left_s = find, can_run, max(linger_s, _STANDSTILL_S)
        self._ended_early: set[int] | None = None  # pipes. None: any may have
        self._least_unread: dict[int, int] = {}  # by pipe, of those that have had a backlog and still have a writer
        self.killed: list[str] = []

    def saved(self, known_pid: Callable[[int], int], family: Callable[[], list[int]]) -> SavedFilters | None:
        """The processes must be parked. None if there is nothing to keep."""
        if self._ended_early is None:
            return None
        names = dict[int, tuple[int, int]]()
        for pid in family():
            with contextlib.suppress(OSError):
                for fd in procfs.descriptors(pid):
                    names[os.stat(f"/proc/{pid}/fd/{fd}").st_ino] = known_pid(pid), fd
        ended_early = [names[inode] for inode in self._ended_early if inode in names]
        return SavedFilters(ended_early=ended_early, left_s=self._left_s)

    def restore(self, saved: SavedFilters, host_pid: Callable[[int], int]) -> None:
        """Before the processes go on."""
        paths = (f"/proc/{host_pid(pid)}/fd/{fd}" for pid, fd in saved.ended_early or ())
        self._ended_early = (
            None if saved.ended_early is None else {os.stat(p).st_ino for p in paths if os.path.exists(p)}
        )
        self._left_s = saved.left_s

    async def watch(self, ending: asyncio.Future[int], family: Callable[[], list[int]]) -> None:
        """Notes which pipes end before the script does. A monitor that was read from a here-document has one."""
        self._ended_early, rest_s = self._ended_early or set(), _LOOK_S
        while not (await asyncio.wait([ending], timeout=rest_s))[0]:
            began_s = time.thread_time()
            with contextlib.suppress(OSError):
                script, *others = family()
                ended = {each.pipe for each in map(_input_of, others) if each and each.has_ended}
                if self._can_run() and procfs.descriptors(script):  # or else it is exiting, which ends its pipes
                    self._ended_early = ended
            rest_s = max(_LOOK_S, (time.thread_time() - began_s) * _REST_PER_LOOK)

    async def let_finish(self, *, outlasts_cuts: bool) -> None:
        await self._wait_while(self._work_on_last_lines, outlasts_cuts)
        if self._feed_filters(filter(is_idle_tool, self._find())):
            await self._end_together(outlasts_cuts)

    async def end_idle_tools(self) -> list[str]:
        """For a rank whose other leftovers are waited for. Returns the names of those that it has killed."""
        await let_catch_up(self._find())
        tools = list(filter(is_idle_tool, self._find()))
        if self._feed_filters(pid for pid in tools if is_tail(pid) and not is_timed(pid)):
            await self._end_together(outlasts_cuts=False)
            return self.killed
        names = names_of(tools)
        _signal(tools, signal.SIGKILL)  # `mpiexec` would see these end too
        return names

    def _feed_filters(self, writers: Iterable[int]) -> bool:
        inputs = {source.pipe for source in map(_input_of, self._find()) if source}
        return any(not inputs.isdisjoint(_outputs_of(pid)) for pid in writers)

    async def _end_together(self, outlasts_cuts: bool) -> None:
        await self._wait_while(self._work_of_tails, outlasts_cuts)
        await let_catch_up(self._find())
        await self._wait_while(self._work_on_last_lines, outlasts_cuts)
        while outlasts_cuts and not self._can_run():
            await asyncio.sleep(POLL_S)
        if not self._can_run():
            return
        doomed = list[int]()  # All are stopped first, so that none can act on the end of another.
        while more := [pid for pid in self._doomed() if pid not in doomed]:
            _signal(more, signal.SIGSTOP)
            doomed += more
        self.killed = sorted({*self.killed, *names_of(doomed)})
        _signal(doomed, signal.SIGKILL)
        await self._wait_while(lambda: {pid for pid in doomed if _is_alive(pid)}, outlasts_cuts)
        await self._wait_while(lambda: {_work_of(pid) for pid in self._find() if not is_copier(pid)}, outlasts_cuts)

    def _doomed(self) -> list[int]:
        """A text filter behind any other program goes too, or a part of that one's data would pass for the whole."""
        pids = [pid for pid in self._find() if not is_copier(pid)]
        spared = {pid: source.pipe for pid in pids if is_text_filter(pid) and (source := _input_of(pid))}
        writers = [pid for pid in pids if not (pid in spared or is_idle_tool(pid) or _is_shell(pid))]
        for writer in writers:
            written = _outputs_of(writer)
            writers += (behind := [pid for pid, pipe in spared.items() if pipe in written])
            spared = {pid: pipe for pid, pipe in spared.items() if pid not in behind}
        return [pid for pid in pids if pid not in spared]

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


def _signal(pids: Iterable[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.kill(pid, number)


def _is_shell(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return bool(shell_among([os.fsdecode(procfs.read(pid, "cmdline").partition(b"\0")[0]).removeprefix("-")]))
    return False


def _outputs_of(pid: int) -> set[int]:
    """The inodes of what it has open for writing, other than devices."""
    inodes = set[int]()
    with contextlib.suppress(OSError):
        for path in (f"/proc/{pid}/fd/{fd}" for fd in procfs.descriptors(pid)):
            with contextlib.suppress(OSError):
                if os.lstat(path).st_mode & stat.S_IWUSR and not stat.S_ISCHR((file := os.stat(path)).st_mode):
                    inodes.add(file.st_ino)
    return inodes


def _is_reading(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return waits_on_pipe(pid)
    return False


def _is_alive(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return not procfs.stat(pid).ended
    return False
