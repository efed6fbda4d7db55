"""Judges whether a node's processes have done anything but wait for each other since the last look.

In doubt they are taken to work. A process that computes, reads, writes or sleeps for a set time may be doing long
serial work for which all the others wait.
"""

import asyncio
import contextlib
import os
import signal
import stat
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass

from towline.host.clock import now_s
from towline.pilot.contracts import Ranks
from towline.pilot.fabric.router.node_file import Mailbox
from towline.pilot.process import procfs
from towline.protocol.gang import Activity, Progress

_LEAST_WAITING_OF_WALL, _LEAST_WAITING_OF_CPU, _MOST_IDLE_CPU = 0.25, 0.9, 0.02
_TICK_S = 1 / os.sysconf("SC_CLK_TCK")
_READ, _PAUSE, _WAIT4, _SIGSUSPEND, _FUTEX, _WAITID = 0, 34, 61, 130, 202, 247
_EVENT_WAITS = (b"7", b"43", b"232", b"281", b"288")  # poll, epoll and accept. A wait in MPI is in ppoll
_PRIVATE_FUTEX, _JOIN = 128, 265  # operations. Other futexes may be Towline's own waits for a file or a lease
_STANDBY_THREAD = b"towline-standby"  # native/fabric/transport/standby.c: its polling is none of the program's work


@dataclass(frozen=True)
class _Sample:
    at_s: float
    sent_bytes: int
    waited_s: dict[int, float]  # in MPI, by rank
    cpu_s: dict[tuple[int, int], float]  # by process and thread


class ProgressWatch:
    def __init__(self, processes: Ranks, mailboxes: Callable[[], Mapping[int, Mailbox]]) -> None:
        """`mailboxes` gives those of the running steps' ranks, by their ids."""
        self._processes, self._mailboxes = processes, mailboxes
        self._exchanges: int | None = None
        self._last: _Sample | None = None
        self._suspensions = 0

    @contextlib.contextmanager
    def suspended(self) -> Iterator[None]:
        """For while processes are being parked. They then neither work nor wait in MPI."""
        self._last, self._suspensions = None, self._suspensions + 1
        try:
            yield
        finally:
            self._suspensions -= 1

    async def look(self) -> Progress | None:
        """None if it cannot tell yet."""
        mailboxes = self._mailboxes()
        before, self._exchanges = self._exchanges, sum(each.exchanges for each in mailboxes.values())
        if before not in (None, self._exchanges):  # the usual case, which costs next to nothing
            self._last = None
            return Progress(ranks={"works"})
        families = {owner: pids for owner, pids in self._processes.families().items() if pids}
        waited_s = {owner: each.waited_s for owner, each in mailboxes.items()}
        sent_bytes = sum(sum(each.sent_bytes().values()) for each in mailboxes.values())
        sample = _Sample(now_s(), sent_bytes, waited_s, await asyncio.to_thread(_cpu_s, families))
        last, self._last = self._last, sample if self._processes.can_run and not self._suspensions else None
        if not (last and self._last):
            return None
        if last.sent_bytes != sample.sent_bytes or last.waited_s.keys() != waited_s.keys():
            return Progress(ranks={"works"})
        return await asyncio.to_thread(_Change(last, sample).judge, families)


@dataclass(frozen=True)
class _Change:
    last: _Sample
    now: _Sample

    def _cpu_s(self, pids: Sequence[int]) -> dict[tuple[int, int], float] | None:
        """By thread. None if one has begun or ended."""
        last, now = ({key: s for key, s in each.cpu_s.items() if key[0] in pids} for each in (self.last, self.now))
        return {key: now[key] - last[key] for key in now} if last.keys() == now.keys() else None

    def judge(self, families: Mapping[int, Sequence[int]]) -> Progress:
        progress = Progress()
        for owner, pids in families.items():
            (progress.ranks if owner in self.now.waited_s else progress.scripts).add(self._activity(owner, pids))
        return progress

    def _activity(self, owner: int, pids: Sequence[int]) -> Activity:
        """Of a rank or a script, with all that it has started. It awaits messages only if other threads are idle."""
        wall_s = self.now.at_s - self.last.at_s
        if (cpu_s := self._cpu_s(pids)) is None:
            return "works"
        busy = {key: used_s for key, used_s in cpu_s.items() if used_s > _MOST_IDLE_CPU * wall_s + _TICK_S}
        waited_s = self.now.waited_s.get(owner, 0.0) - self.last.waited_s.get(owner, 0.0)
        only_polls = len(busy) <= 1 and all(pid == thread for pid, thread in busy)
        if only_polls and waited_s >= max(_LEAST_WAITING_OF_WALL * wall_s, _LEAST_WAITING_OF_CPU * sum(busy.values())):
            active = [each for each in cpu_s if each in busy or not _is_idle(*each)]
            return "awaits messages" if len(active) <= 1 else "works"
        return "blocked" if not busy and all(_waits_without_limit(*each) for each in cpu_s) else "works"


def _cpu_s(families: Mapping[int, Sequence[int]]) -> dict[tuple[int, int], float]:
    used_s = {}
    for pid in (pid for pids in families.values() for pid in pids):
        with contextlib.suppress(OSError):
            for thread in map(int, os.listdir(f"/proc/{pid}/task")):
                head, _, rest = procfs.read(pid, f"task/{thread}/stat").rpartition(b") ")
                state, *fields = rest.split()
                if state not in b"ZX" and head.partition(b"(")[2] != _STANDBY_THREAD:
                    used_s[pid, thread] = (int(fields[10]) + int(fields[11])) * _TICK_S
    return used_s


def _is_idle(pid: int, thread: int) -> bool:
    """MPI libraries have threads that wait for events for as long as the process lives."""
    with contextlib.suppress(OSError):
        if procfs.read(pid, f"task/{thread}/syscall").partition(b" ")[0] in _EVENT_WAITS:
            return True
    return _waits_without_limit(pid, thread)


def _waits_without_limit(pid: int, thread: int) -> bool:
    """Whether only another of the job's threads or processes can wake it."""
    with contextlib.suppress(OSError, ValueError):  # it runs, or the node does not let the proxy look
        number, *arguments = (int(word, 0) for word in procfs.read(pid, f"task/{thread}/syscall").split())
        if number == _READ:
            return stat.S_ISFIFO(os.stat(f"/proc/{pid}/fd/{arguments[0] & 0xFFFF_FFFF}").st_mode)
        if number == _FUTEX:
            return not arguments[3] and bool(arguments[1] & _PRIVATE_FUTEX or arguments[1] == _JOIN)
        if number == _PAUSE:  # a process that handles alarms may have set one
            return not int(procfs.table(pid, "status")[b"SigCgt"], 16) & 1 << (signal.SIGALRM - 1)
        return number in (_WAIT4, _SIGSUSPEND, _WAITID)
    return False
