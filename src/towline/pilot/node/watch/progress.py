"""Judges whether a node's processes have done anything but wait for each other since the last look.

In doubt they are taken to work. A process that computes, reads, writes or sleeps for a set time may be doing long
serial work for which all the others wait.
"""

import asyncio
import contextlib
import math
import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass

from towline.host.clock import now_s
from towline.pilot.contracts import Ranks
from towline.pilot.fabric.router.node_file import Mailbox
from towline.pilot.node.watch.thread_waits import is_idle, is_open_mpis, only_attends, waits_without_limit
from towline.pilot.process import procfs
from towline.pilot.stacks.alarms import Alarm
from towline.protocol.gang import Activity, Progress

_LEAST_WAITING_OF_WALL, _LEAST_WAITING_OF_CPU, _MOST_IDLE_CPU = 0.25, 0.9, 0.02
_MOST_UNCOUNTED_OF_WALL = 0.25
_LEAST_TICKS = 2
_SWITCHES = (b"voluntary_ctxt_switches", b"nonvoluntary_ctxt_switches")
_TICK_S = 1 / os.sysconf("SC_CLK_TCK")
_STANDBY_THREAD = b"towline-standby"  # native/fabric/transport/standby.c: its polling is none of the program's work


@dataclass(frozen=True)
class _Sample:
    at_s: float
    sent_bytes: int
    waited_s: dict[int, float]  # in MPI, by rank
    lone_sleeps: dict[int, int]
    cpu_s: dict[tuple[int, int], float]  # by process and thread
    switches: dict[tuple[int, int], int]  # how often each has left its core


@dataclass
class Countdown:
    """A timer with no interval, as seen at several looks. Its handler may set it again each time."""

    first_seen_s: float
    due_s: float = math.inf
    expiries: int = 0

    def only_ticks(self, at_s: float, left_s: float) -> bool:
        """A watchdog may warn and then allow more time, so one expiry proves nothing, nor does a longer setting."""
        self.expiries += self.due_s < at_s
        self.due_s = at_s + left_s
        return self.expiries >= _LEAST_TICKS and left_s * self.expiries <= at_s - self.first_seen_s


class ProgressWatch:
    def __init__(self, processes: Ranks, mailboxes: Callable[[], Mapping[int, Mailbox]]) -> None:
        """`mailboxes` gives those of the running steps' ranks, by their ids."""
        self._processes, self._mailboxes = processes, mailboxes
        self._exchanges: int | None = None
        self._last: _Sample | None = None
        self._suspensions = 0
        self._countdowns: dict[int, Countdown] = {}  # by owner, since the ranks last worked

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
        if (progress := await self._look()) and "works" in progress.ranks:
            self._countdowns.clear()
        return progress

    async def _look(self) -> Progress | None:
        mailboxes = self._mailboxes()
        before, self._exchanges = self._exchanges, sum(each.exchanges for each in mailboxes.values())
        if before not in (None, self._exchanges):  # the usual case, which costs next to nothing
            self._last = None
            return Progress(ranks={"works"})
        families = {owner: pids for owner, pids in self._processes.families().items() if pids}
        waited_s = {owner: each.waited_s for owner, each in mailboxes.items()}
        sent_bytes = sum(sum(each.sent_bytes().values()) for each in mailboxes.values())
        lone_sleeps = {owner: each.lone_sleeps for owner, each in mailboxes.items()}
        sample = _Sample(now_s(), sent_bytes, waited_s, lone_sleeps, *await asyncio.to_thread(_use, families))
        last, self._last = self._last, sample if self._processes.can_run and not self._suspensions else None
        if not (last and self._last):
            return None
        if last.sent_bytes != sample.sent_bytes or last.waited_s.keys() != waited_s.keys():
            return Progress(ranks={"works"})
        return await asyncio.to_thread(_Change(last, sample).judge, families)

    def allow_for(self, alarms: Mapping[int, set[Alarm]], progress: Progress) -> None:
        """A timer is a time limit, unless it only interrupts a lone thread's wait in MPI again and again."""
        ranks, families = self._mailboxes(), self._processes.families()
        earlier, self._countdowns = self._countdowns, {}
        for owner, timers in alarms.items():
            activities = progress.ranks if owner in ranks else progress.scripts
            is_limit = False
            if left_s := max((each.left_s for each in timers if not each.repeats), default=0):
                countdown = self._countdowns[owner] = earlier.get(owner) or Countdown(now_s())
                is_limit = not countdown.only_ticks(now_s(), left_s)
            if timers and (is_limit or activities != {"awaits messages"} or _own_threads(families.get(owner, ())) != 1):
                activities.add("works")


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
            if (activity := self._activity(owner, pids)) == "works" and self._cannot_send(owner, pids):
                progress.scripts.add("works")  # like a script, its other threads can free only a blocked rank
                activity = "awaits messages"
            (progress.ranks if owner in self.now.waited_s else progress.scripts).add(activity)
        return progress

    def _cannot_send(self, owner: int, pids: Sequence[int]) -> bool:
        """Whether it sleeps in an MPI call that keeps its other threads out of MPI, and those mostly sleep too."""
        if self.now.lone_sleeps.get(owner) == self.last.lone_sleeps.get(owner) or not (cpu_s := self._cpu_s(pids)):
            return False
        wall_s, waited_s = self.now.at_s - self.last.at_s, self.now.waited_s[owner] - self.last.waited_s[owner]
        is_one_process = len({pid for pid, thread in cpu_s if not is_idle(pid, thread)}) == 1
        return (
            is_one_process
            and max(wall_s - waited_s, sum(cpu_s.values())) <= _MOST_UNCOUNTED_OF_WALL * wall_s
            and all(pid == thread for pid, thread in self._busy(cpu_s))
        )

    def _busy(self, cpu_s: Mapping[tuple[int, int], float]) -> dict[tuple[int, int], float]:
        least_s = _MOST_IDLE_CPU * (self.now.at_s - self.last.at_s) + _TICK_S
        return {key: used_s for key, used_s in cpu_s.items() if used_s > least_s}

    def _activity(self, owner: int, pids: Sequence[int]) -> Activity:
        """Of a rank or a script, with all that it has started. It awaits messages only if other threads are idle."""
        wall_s = self.now.at_s - self.last.at_s
        if (cpu_s := self._cpu_s(pids)) is None:
            return "works"
        busy = self._busy(cpu_s)
        waited_s = self.now.waited_s.get(owner, 0.0) - self.last.waited_s.get(owner, 0.0)
        active = {each for each in cpu_s if each in busy or not is_idle(*each)}
        least_s = max(_LEAST_WAITING_OF_WALL * wall_s, _LEAST_WAITING_OF_CPU * sum(busy.values()))
        if len(active) > 1:  # each thread that has run may have added up to `wall_s` to the time waited
            active |= {each for each in cpu_s if self.now.switches[each] != self.last.switches[each]}
            least_s = (len(active) - _MOST_UNCOUNTED_OF_WALL) * wall_s
        if waited_s >= least_s:
            if len(active) <= 1 and all(pid == thread for pid, thread in busy):
                return "awaits messages"
            # The thread that polls may only serve the main one, which a script can still free.
            mains = [(pid, thread) for pid, thread in cpu_s.keys() - active if pid == thread]
            return "blocked" if all(waits_without_limit(*each) for each in mains) else "works"
        if busy:
            return "works"
        if not (timed := {pid for pid, thread in cpu_s if not waits_without_limit(pid, thread)}):
            return "blocked"
        return "awaits steps" if owner not in self.now.waited_s and all(map(only_attends, timed)) else "works"


def _own_threads(pids: Sequence[int]) -> int:
    return sum(not is_open_mpis(*each) for each in _use({0: pids})[0])


def _use(families: Mapping[int, Sequence[int]]) -> tuple[dict[tuple[int, int], float], dict[tuple[int, int], int]]:
    used_s, switches = {}, {}
    for pid in (pid for pids in families.values() for pid in pids):
        with contextlib.suppress(OSError):
            for thread in map(int, os.listdir(f"/proc/{pid}/task")):
                head, _, rest = procfs.read(pid, f"task/{thread}/stat").rpartition(b") ")
                state, *fields = rest.split()
                if state not in b"ZX" and head.partition(b"(")[2] != _STANDBY_THREAD:
                    status = procfs.table(pid, f"task/{thread}/status")
                    switches[pid, thread] = sum(int(status.get(name, 0)) for name in _SWITCHES)
                    used_s[pid, thread] = (int(fields[10]) + int(fields[11])) * _TICK_S
    return used_s, switches
