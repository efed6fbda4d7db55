"""Finds processes that wait for each other's fcntl locks, so that one gets EDEADLK as it would from one kernel.

A process that has waited long reports what it wants and what it holds. Reports of different ages can show a cycle that
never was. So the finder keeps the cycle, and believes it only once each member has reported the same wait twice more,
and no lock that it held has gone: it was waiting, with those locks, all the while.
"""

import contextlib
import os
import re
from dataclasses import dataclass, field
from pathlib import Path

from towline.host.clock import now_s
from towline.pilot.files.coherence.exchange import Exchange
from towline.pilot.files.replica.changes import Stuck
from towline.pilot.files.replica.replica import Replica
from towline.pilot.files.replica.spans import END

_FORGOTTEN_AFTER_S = 30.0
_CONFIRMATIONS = 2
_POSIX_LOCK = re.compile(r"^lock:.* POSIX +\w+ +(READ|WRITE) +\S+ \S+ ([0-9]+) ([0-9]+|EOF)$", re.MULTILINE)

Lock = tuple[int, int, int, bool]
_Who = tuple[int, int]  # a node, and a process there


@dataclass
class _Waiter:
    stuck: Stuck
    heard_s: float = 0.0
    reports: int = 0
    suspects: dict[_Who, tuple["_Waiter", int]] = field(default_factory=dict)  # with their `reports` at the time


def _conflict(one: Lock, other: Lock) -> bool:
    return one[0] == other[0] and one[1] < other[2] and other[1] < one[2] and (one[3] or other[3])


class Deadlocks:
    def __init__(self, replica: Replica, exchange: Exchange) -> None:
        self._replica, self._exchange = replica, exchange
        self._waiters: dict[_Who, _Waiter] = {}

    def report(self, thread: int, wait: int, wanted: Lock) -> bool:
        """True if this process must give up. Of a cycle, only the first by node and process id does."""
        try:
            process = int(re.findall(r"^Tgid:\s+([0-9]+)", Path(f"/proc/{thread}/status").read_text(), re.MULTILINE)[0])
            stuck = Stuck(wanted[0], process, wait, wanted, self._locks_of(process))
        except OSError:  # it has gone
            return False
        if not stuck.held:
            return False
        self._exchange.flush(stuck)
        self.on_stuck(stuck, self._exchange.node)
        waiter = self._waiters[who := (self._exchange.node, process)]
        if not waiter.suspects or any(
            self._waiters.get(each) is not seen for each, (seen, _) in waiter.suspects.items()
        ):
            waiter.suspects = {each: (self._waiters[each], self._waiters[each].reports) for each in self._cycle(who)}
        return bool(waiter.suspects) and all(
            seen.reports >= reports + _CONFIRMATIONS for seen, reports in waiter.suspects.values()
        )

    def on_stuck(self, stuck: Stuck, origin: int) -> None:
        self._waiters = {
            who: each for who, each in self._waiters.items() if now_s() - each.heard_s < _FORGOTTEN_AFTER_S
        }
        waiter = self._waiters.get(who := (origin, stuck.process))
        if waiter is None or waiter.stuck != stuck:
            waiter = self._waiters[who] = _Waiter(stuck)
        waiter.heard_s, waiter.reports = now_s(), waiter.reports + 1

    def _cycle(self, first: _Who) -> list[_Who]:
        paths, seen = [[first]], {first}
        for path in paths:
            wanted = self._waiters[path[-1]].stuck.wanted
            for who, holder in self._waiters.items():
                if who >= first and who != path[-1] and any(_conflict(wanted, held) for held in holder.stuck.held):
                    if who == first:
                        return path
                    if who not in seen:
                        seen.add(who)
                        paths.append([*path, who])
        return []

    def _locks_of(self, process: int) -> list[Lock]:
        locks = set()
        for info in Path(f"/proc/{process}/fdinfo").iterdir():
            with contextlib.suppress(OSError):  # closed meanwhile
                for kind, first, last in _POSIX_LOCK.findall(info.read_text()):
                    if (file_id := self._replica.id_of(os.stat(f"/proc/{process}/fd/{info.name}"))) is not None:
                        locks.add((file_id, int(first), END if last == "EOF" else int(last) + 1, kind == "WRITE"))
        return sorted(locks)
