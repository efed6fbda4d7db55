"""Gives each name in /dev/shm one owner, so that a job's result does not depend on which ranks share a node.

The rank that makes a file there owns its name until the file is gone, and the file moves with that rank. The other
ranks of its cell may use it, once cells are whole. Each of those then has names of its own: see native/files/outside.c.
If any other process gives the name to a call, on any node, the job fails. A listing shows the files of all nodes, by
way of stand-ins in the run directory, so that a glob fails in the same way.

Nothing is announced. A node that lacks a name asks all others. It first notes a name that it is about to make, so of
two nodes that do so at once, at least one finds the other.

No image holds a file that a step or a spawned process has left behind. So it is removed at once, and its name stays
taken for the rest of the job, whether that moves or not.

A name that another job on the node has made is that job's, and no person's input. A job that uses it fails.

A job of an earlier release may already have a file of one name on each node. It fails only if a rank misses another
node's file, and does not make its own within a minute.
"""

import asyncio
import contextlib
import os
import re
import time
from collections.abc import Callable, Collection
from dataclasses import dataclass
from pathlib import Path

from towline.pilot.contracts import CannotCut, NodeContext
from towline.pilot.files.errors import readable
from towline.pilot.files.outside.divided_nodes import name_in_first_cell, names_of_other_cells, uses_another_cells
from towline.pilot.files.outside.questions import Questions
from towline.pilot.files.replica.changes import SoughtInMemory
from towline.pilot.process import procfs
from towline.pilot.process.node_objects import SHARED_MEMORY_DIR, NodeObjects, is_shared_memory
from towline.pilot.process.other_jobs import Note, OtherJobs, job_in
from towline.pilot.process.pids import rank_of
from towline.protocol.levels import Since

# Runtimes make these under random names, and work without them or for one process only.
_OF_RUNTIMES = (b"sem.mp-", b"mpich", b"__KMP", b"pym-", b"ucx")
_SEMAPHORE = b"sem."
_PORT = re.compile(rb"@localhost:(\d+)")
_BOUND_SOCKET = re.compile(rb"(?m)^(?:\S+ +){6}(\d+) @")
PATIENCE_S = 60.0
_MAKING_S, _LOOK_EVERY_S = 1.0, 0.01  # from a note to its file
_MOST_NAMES = 10_000
_NO_RANK = 1 << 32  # the owner of an abandoned name
_ELSEWHERE = "elsewhere"  # in native/files/outside.c


@dataclass
class _Maker:
    rank: int
    is_under_way: bool  # the file has not been seen yet


def is_always_allowed(path: bytes) -> bool:
    """Whether a change needs no owner. A semaphore that the job has not made is a person's, and there to be used."""
    return path.removeprefix(SHARED_MEMORY_DIR + b"/").startswith((*_OF_RUNTIMES, _SEMAPHORE))


def _two_ranks_use(path: bytes) -> str:
    if (name := os.path.basename(path)).startswith(_SEMAPHORE):
        return (
            f"two ranks use the named semaphore /{readable(name.removeprefix(_SEMAPHORE))}, but a move may put them on"
            " different nodes. Lock a file in the working directory instead."
        )
    return (
        f"two ranks use {readable(path)}, but a move may put them on different nodes. Keep the file in $TMPDIR, which"
        " all ranks and steps share. If each is to have its own, put the rank in its name and in any pattern for it,"
        " and remove it before its step ends."
    )


def _is_recent(note: Note) -> bool:
    return abs(time.time() - note.noted_ns / 1e9) < _MAKING_S


class SharedMemory:
    def __init__(self, context: NodeContext, questions: Questions, is_named: Callable[[bytes], bool]) -> None:
        """`is_named` tells the places in TOWLINE_WRITABLE, which are each node's own."""
        self._fail, self._questions, self._is_named = context.fail, questions, is_named
        self._cells, self._need_whole_cells = context.cells, context.need_whole_cells
        self._launch, self._spec, self._node = context.launch, context.launch.spec, context.node
        self._on_node, self._objects = context.fence.on_node, NodeObjects(context.run_dir, context.fence)
        self.is_strict = context.launch.level >= Since.OWNED_SHM_NAMES
        self._elsewhere = context.run_dir / _ELSEWHERE
        self._makers: dict[bytes, _Maker] = {}  # of the latest names. The notes of `NodeObjects` have all
        self.abandoned: set[bytes] = set()  # each cut saves them
        self._bound: dict[bytes, dict[int, int]] = {}  # abstract sockets and ports: each inode, and who bound it
        self._listing, self._has_listed = asyncio.Lock(), False
        self._other_jobs = OtherJobs(context.run_dir, context.fence)
        self._heeds_other_jobs = context.launch.level >= Since.NAMES_OF_ONE_JOB
        self._of_other_cells: dict[bytes, bytes] = {}  # in the newest listing: see divided_nodes.py
        self._missed: dict[bytes, tuple[str, asyncio.TimerHandle]] = {}  # why the job fails unless it makes each

    def may_be_owned(self, path: bytes) -> bool:
        return (
            is_shared_memory(path) and not os.path.basename(path).startswith(_OF_RUNTIMES) and not self._is_named(path)
        )

    def owner_here(self, path: bytes) -> int | None:
        if not self.may_be_owned(path):
            return None
        if path in self.abandoned:
            return _NO_RANK
        exists, maker = os.path.lexists(self._on_node(path)), self._makers.get(path)
        if exists and not maker and (rank := self._objects.maker_of(path)) is not None:  # it was restored
            maker = self._note(path, rank)
        if maker and exists:
            maker.is_under_way = False
        return maker.rank if maker and (exists or maker.is_under_way) else None

    def abandon(self, ranks: Collection[int]) -> None:
        """For processes that have ended, and whose ids may be given to others."""
        owners = {path: self.owner_here(path) for path in self._taken_here()} if self.is_strict else {}
        for path, rank in owners.items():
            if rank is None or rank not in ranks:
                continue
            if heirs := [each for each in self._cells.members(rank) if each not in ranks]:
                self._makers.setdefault(path, _Maker(rank, is_under_way=False))
                self._note(path, heirs[0])
            else:
                self.abandoned.add(path)
                self._objects.forget(rank, path)
                with contextlib.suppress(FileNotFoundError):
                    os.unlink(self._on_node(path))

    def _refuse(self, path: bytes, rank: int | None) -> None:
        """For a name that another process owns. Whether that is of the rank's own cell shows once cells are whole."""
        if rank is not None and self._cells.may_be_split(rank):
            self._need_whole_cells(f"two ranks use {readable(path)}")
        else:
            self._fail(_two_ranks_use(path))

    def _is_refused_as_another_jobs(self, path: bytes) -> bool:
        """Fails the job if so. What a job that has died has left behind is removed."""
        if not (self._heeds_other_jobs and self.may_be_owned(path) and os.path.lexists(self._on_node(path))):
            return False
        if not (note := self._other_jobs.newest_note(path)) or self._other_jobs.is_before_own(note, path):
            return False
        if not note.is_alive:
            with contextlib.suppress(FileNotFoundError):
                os.unlink(self._on_node(path))
            return False
        self._fail(
            f"the program uses {readable(path)}, which {job_in(note.directory)} has made on the same node. Put the"
            " job's id in the name, or keep the file in $TMPDIR."
        )
        return True

    async def _is_made_first_by_another_job(self, path: bytes, rank: int) -> bool:
        """For a name that has just been noted. Of two jobs that do so at once, the later waits for the other's file."""
        note = self._other_jobs.newest_note(path) if self._heeds_other_jobs else None
        if not (note and _is_recent(note) and self._other_jobs.is_before_own(note, path)):
            return False
        self._objects.forget(rank, path)
        while _is_recent(note) and not os.path.lexists(self._on_node(path)):
            await asyncio.sleep(_LOOK_EVERY_S)
        if self._is_refused_as_another_jobs(path):
            return True
        self._objects.note_made(rank, path)
        return False

    def _may_use(self, path: bytes, rank: int) -> bool:
        return self.owner_here(path) in self._cells.members(rank)

    def _taken_here(self) -> list[bytes]:
        return [*(path for _, path in self._objects.made()), *self.abandoned]

    def _note(self, path: bytes, rank: int) -> _Maker:
        if (earlier := self._makers.pop(path, None)) and earlier.rank != rank:
            self._objects.forget(earlier.rank, path)
        self._objects.note_made(rank, path)
        maker = self._makers[path] = _Maker(rank, is_under_way=True)
        if len(self._makers) > _MOST_NAMES:
            del self._makers[next(iter(self._makers))]
        return maker

    async def on_named(self, path: bytes, rank: int | None) -> None:
        """A process is about to give the path to a call. `rank` is None for the first release's library."""
        if not self.may_be_owned(path):
            return
        if not self._has_listed and self._is_refused_as_another_jobs(path):  # `ls -l /dev/shm` uses no file
            return
        if self.owner_here(path) is not None:
            if self.is_strict:
                self._check_user(path, rank)
        elif (real := self._of_other_cells.get(path)) and await self._is_taken(real):
            self._fail(uses_another_cells(path))
        elif await self._ask_others(path):  # even if the file is here: several nodes may be on one host
            if self.is_strict:
                self._refuse(path, rank)
            else:
                self._note_missed(path, _two_ranks_use(path))
        elif (first := name_in_first_cell(self._launch, path)) and await self._is_taken(first):
            self._note_missed(path, uses_another_cells(path))

    async def _is_taken(self, path: bytes) -> bool:
        return self.owner_here(path) is not None or bool(await self._ask_others(path))

    def _note_missed(self, path: bytes, why: str) -> None:
        if not (path in self._missed or path in self._makers or os.path.lexists(self._on_node(path))):
            self._missed[path] = why, asyncio.get_running_loop().call_later(PATIENCE_S, self._fail, why)

    def on_opened(self, path: bytes, rank: int | None) -> None:
        if not self._is_refused_as_another_jobs(path):
            self._check_user(path, rank)

    def _check_user(self, path: bytes, rank: int | None) -> None:
        is_checked = self.is_strict or not os.path.basename(path).startswith(_SEMAPHORE)
        if is_checked and rank is not None and self.owner_here(path) is not None and not self._may_use(path, rank):
            self._refuse(path, rank)

    async def may_change(self, path: bytes, rank: int, *, is_file: bool) -> bool:
        """Whether it is the rank's own file, or becomes that now. A link or a folder could not move with the rank."""
        if not (is_file and self.may_be_owned(path)) or self._is_refused_as_another_jobs(path):
            return False
        self._check_user(path, rank)
        if not os.path.lexists(self._on_node(path)) and self.owner_here(path) is None:
            self._note(path, rank)
            if await self._is_made_first_by_another_job(path, rank):
                return False
            if missed := self._missed.pop(path, None):
                missed[1].cancel()
            if (self.is_strict or os.path.basename(path).startswith(_SEMAPHORE)) and await self._ask_others(path):
                self._refuse(path, rank)
        if (owner := self.owner_here(path)) is None or not self._may_use(path, rank):
            return False
        self._objects.note_made(owner, path)  # a cut drops the note of a file that is not there yet
        return True

    async def on_bound(self, name: bytes, inode: int, thread: int) -> None:
        """A process has tried to bind an abstract socket or a loopback port. Each node's kernel lets one do so."""
        if inode:
            with contextlib.suppress(OSError):
                self._bound[name] = self._still_bound(name) | {inode: int(procfs.table(thread, "status")[b"Tgid"])}
        if self._has_binders_in_two_cells(name) or await self._ask_others(name):
            what, place = f"the abstract socket {readable(name.rstrip(b'@'))}", "the socket's name"
            if port := _PORT.fullmatch(name):
                what, place = f"port {int(port[1])} of the loopback address", "the port's number"
            self._fail(
                f"ranks on two nodes bind {what}, so neither would find it taken. Lock a file in the working directory"
                f" instead, or put the rank in {place}."
            )

    def _has_binders_in_two_cells(self, name: bytes) -> bool:
        """Each cell has its own ports, even where several are on one node."""
        ranks = set[int | None]()
        for pid in self._bound.get(name, {}).values() if self._spec.cells and _PORT.fullmatch(name) else ():
            with contextlib.suppress(OSError):
                ranks.add(rank_of(pid))
        slots = [self._cells.slot_of(rank, self._spec) for rank in ranks if rank is not None]
        return len(slots) > 1 and not self._cells.are_of_one_cell(slots, self._spec)

    def _still_bound(self, name: bytes) -> dict[int, int]:
        if not (binders := self._bound.get(name)):
            return {}
        listed = set(map(int, _BOUND_SOCKET.findall(Path("/proc/net/unix").read_bytes())))
        # The kernel lists no TCP socket that is only bound.
        return {
            inode: pid
            for inode, pid in binders.items()
            if inode in listed or (_PORT.fullmatch(name) and b"socket:[%d]" % inode in procfs.open_objects(pid))
        }

    async def on_listed(self) -> None:
        """Brings the stand-ins up to date, before a process reads the names in /dev/shm."""
        self._has_listed = True
        async with self._listing:
            found = await self._ask_others(SHARED_MEMORY_DIR) | dict.fromkeys(self.abandoned, 0)
            here = {path: self._size_bytes(path) for path in self._taken_here()}
            self._of_other_cells = names_of_other_cells(self._launch, self._node, taken := here | found)
            found |= {path: taken[real] for path, real in self._of_other_cells.items() if path not in taken}
            sizes = {os.path.basename(path): found[path] for path in found if not os.path.lexists(self._on_node(path))}
            self._elsewhere.mkdir(exist_ok=True)
            for stale in set(self._elsewhere.names()).difference(map(os.fsdecode, sizes)):
                (self._elsewhere / stale).unlink(missing_ok=True)
            for name, size_bytes in sizes.items():
                with open((self._elsewhere / os.fsdecode(name)).open(os.O_WRONLY | os.O_CREAT), "wb") as file:
                    file.truncate(size_bytes)

    async def on_listed_unseen(self, rank: int | None) -> None:
        """A static program opens /dev/shm, and cannot be shown stand-ins."""
        if self.is_strict:
            allowed = [None, *(() if rank is None else self._cells.members(rank))]
            here = [path for path in self._taken_here() if self.owner_here(path) not in allowed]
            for path in here or await self._ask_others(SHARED_MEMORY_DIR):
                self._fail(_two_ranks_use(path))

    async def _ask_others(self, path: bytes) -> dict[bytes, int]:
        """The sizes of the files that ranks on other nodes own there."""
        return await self._questions.ask(SoughtInMemory(0, path))

    def on_sought(self, change: SoughtInMemory, origin: int) -> None:
        if self._still_bound(change.path):
            self._questions.answer(change, origin, {change.path: 0})
            return
        paths = self._taken_here() if change.path == SHARED_MEMORY_DIR else [change.path]
        if sizes_bytes := {path: self._size_bytes(path) for path in paths if self.owner_here(path) is not None}:
            self._questions.answer(change, origin, sizes_bytes)
        elif self.is_strict and (former := self._makers.pop(change.path, None)):  # the asker may make it on this host
            self._objects.forget(former.rank, change.path)

    def _size_bytes(self, path: bytes) -> int:
        with contextlib.suppress(FileNotFoundError):
            return os.lstat(self._on_node(path)).st_size
        return 0

    def check(self, *, final: bool) -> None:
        """At a cut."""
        for why, _ in self._missed.values():
            if not final:
                raise CannotCut(why)
            self._fail(why)
