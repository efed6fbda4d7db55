"""The process and thread ids that a program knows, which stay the same across restores. Mirrors native/image/pids.c.

An id is the host's, below a generation. Each node of each incarnation has a generation of its own, so that no two
processes of a job have one id: they share $TMPDIR, and name files after their ids. For a job with too many nodes
for that, see `pid_shares.py`.
"""

import os
import re
import secrets
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from towline.host.layouts import image as native
from towline.host.layouts import packer
from towline.pilot.process import procfs
from towline.pilot.process.layout import RUN_DIR_FD
from towline.pilot.run_directory import RunPath

# The room in a restored rank's table, beside the rank parent's entry. The first release keeps no threads.
MAX_THREADS, MAX_PROCESSES_AT_FIRST_LEVEL = 16383, 1023
_RANK_VARIABLE = re.compile(rb"(?:^|\0)TOWLINE_RANK=(-?\d+)\0")
_PAIR = packer(native.IdPair, "program host")
_WINDOW = packer(native.IdWindow, "first_host host_limit first count share_first share_count")
_HOST_PID_BITS = native.HOST_PID_BITS
NOBODY = native.NOBODY  # above all of the kernel's ids. The library gives it for one that is stale
_GENERATIONS = 511  # and 0, which leaves the host's ids as they are, and so is never for a restored rank
_SHORT_IDS, _WINDOW_FILE = range(NOBODY + 1, 10**7), "pid-window"
SHORT_GENERATIONS = {each >> _HOST_PID_BITS for each in _SHORT_IDS[::NOBODY]}
GENERATIONS_OF_VERSION_5 = range(256)  # such an image does not say which it holds


def first_generation(node: int) -> int:
    """The first node keeps the host's ids."""
    return node and next_generation(node - 1, 0, SHORT_GENERATIONS)


class Window(NamedTuple):
    """At a job's start, so many of a node's next ids have at most seven digits, like any of Linux's own.

    Programs make room for no more in a file's name. The first is random, as programs take seeds from their ids.
    A node without a generation of its own takes its further ids from its share, at the start and after any restore.
    """

    first_host: int = 0
    host_limit: int = 0
    first: int = 0
    size: int = 0
    share_first: int = 0
    share_size: int = 0

    @classmethod
    def empty(cls, next_host_pid: int) -> "Window":
        return cls(next_host_pid, int(Path("/proc/sys/kernel/pid_max").read_text()))

    @classmethod
    def of(cls, node: int, nodes: int, next_host_pid: int) -> "Window":
        host_limit, share = cls.empty(next_host_pid).host_limit, len(_SHORT_IDS) // (nodes - 1)
        skipped = secrets.randbelow(share // 4 + 1)
        return cls(
            next_host_pid, host_limit, _SHORT_IDS[(node - 1) * share + skipped], min(share - skipped, host_limit)
        )

    @property
    def ranges(self) -> list[range]:
        parts = ((self.first, self.size), (self.share_first, self.share_size))
        return [range(first, first + size) for first, size in parts if size]

    def publish(self, run_dir: RunPath) -> None:
        if not (path := run_dir / _WINDOW_FILE).exists():  # or else processes may be reading it
            path.write_bytes(_WINDOW.pack(*self))


def generations_after(last: int) -> list[int]:
    return [(last + step) % _GENERATIONS + 1 for step in range(_GENERATIONS)]


def free_generations(last: int, held: Collection[int], of_ended: Collection[int] = ()) -> list[int]:
    """They go round, so that the id of a process that has ended names nobody for as long as possible.

    Those of `held` that are `of_ended` processes alone are given out again if there are too few others.
    """
    in_turn = generations_after(last)
    free = [generation for generation in in_turn if generation not in held]
    return free + [generation for generation in in_turn if generation in of_ended]


def next_generation(node: int, last: int, held: Collection[int], of_ended: Collection[int] = ()) -> int:
    free = free_generations(last, held, of_ended) or generations_after(last)
    return free[node % len(free)]


def generations_of(ids: Iterable[int]) -> set[int]:
    return {each >> _HOST_PID_BITS for each in ids}


@dataclass
class PidTable:
    generation: int = 0
    restores: int = 0
    restored: dict[int, int] = field(default_factory=dict)  # the program's id by the host's
    window: Window = field(default_factory=Window)

    @property
    def generations_held(self) -> set[int]:
        first_and_last = (self.window.first, self.window.first + self.window.size)
        return {self.generation, *generations_of([*self.restored.values(), *first_and_last, self.window.share_first])}

    def program_pid(self, host_pid: int) -> int:
        if host_pid in self.restored:
            return self.restored[host_pid]
        for ids in self.window.ranges:
            if (offset := (host_pid - self.window.first_host) % self.window.host_limit) < len(ids):
                return ids[offset]
        return host_pid | self.generation << _HOST_PID_BITS

    def host_pid(self, pid: int) -> int:
        """An id that is not of this table stays as it is."""
        unrestored = pid % NOBODY if pid >> _HOST_PID_BITS == self.generation else pid
        for ids in self.window.ranges:
            if pid in ids:
                unrestored = (self.window.first_host + pid - ids.start) % self.window.host_limit
        return next((host_pid for host_pid, known in self.restored.items() if known == pid), unrestored)

    @classmethod
    def of_process(cls, pid: int) -> "PidTable":
        """Raises OSError if it has gone, or if its rank has the host's ids."""
        if (rank := rank_of(pid)) is None:
            return cls()
        return cls.of_rank(RunPath(Path(f"/proc/{pid}/fd/{RUN_DIR_FD}")), rank)

    @classmethod
    def of_rank(cls, run_dir: RunPath, rank: int) -> "PidTable":
        """Raises FileNotFoundError if it has the host's ids."""
        (generation, _), *pairs = _PAIR.iter_unpack(_path(run_dir, rank).read_bytes())
        table = cls(generation, restored={host_id: program_id for program_id, host_id in pairs})
        if (run_dir / _WINDOW_FILE).exists():
            table.window = Window(*_WINDOW.unpack((run_dir / _WINDOW_FILE).read_bytes()))
        return table

    def publish(self, run_dir: RunPath, rank: int) -> None:
        pairs = (_PAIR.pack(program_pid, host_pid) for host_pid, program_pid in self.restored.items())
        _path(run_dir, rank).write_bytes(_PAIR.pack(self.generation, len(self.restored)) + b"".join(pairs))

    def add_threads(self, run_dir: RunPath, rank: int) -> None:
        """Each restored thread but a process's first has appended its ids to the file."""
        _, *pairs = _PAIR.iter_unpack(_path(run_dir, rank).read_bytes())
        self.restored = {host_id: program_id for program_id, host_id in pairs}

    @staticmethod
    def withdraw(run_dir: RunPath, rank: int) -> None:
        _path(run_dir, rank).unlink(missing_ok=True)


def share_restored_ids(tables: Mapping[int, PidTable], run_dir: RunPath, rank_parent: int) -> None:
    """Lets the ranks of a cell know each other's processes. Those read their tables again before they go on."""
    everyone = {host: known for table in tables.values() for host, known in table.restored.items()}
    everyone.pop(rank_parent, None)  # each rank may know it by another id
    for rank, table in tables.items():
        others = {host: known for host, known in everyone.items() if host not in table.restored}
        _path(run_dir, rank).write_bytes(b"".join(_PAIR.pack(others[host], host) for host in others), os.O_APPEND)
        table.restored |= others


def rank_of(pid: int) -> int | None:
    found = _RANK_VARIABLE.search(procfs.read(pid, "environ"))
    return int(found[1]) if found else None


def _path(run_dir: RunPath, rank: int) -> RunPath:
    return run_dir / f"pids-{rank & 0xFFFF_FFFF:08x}"
