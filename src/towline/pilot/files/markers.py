"""Finds the moments at which the program's restart set is whole, for `--checkpoint files`.

Each node tells the others of the shares that its ranks finish. The process that finishes the last one is held until the
cut has begun. Holding only makes success likely: what counts is the check that is made once all ranks are parked.
"""

import asyncio
import contextlib
import fcntl
import os
import stat
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

import msgspec

from towline.host.clock import now_s
from towline.host.tasks import Tasks
from towline.pilot.contracts import NodeContext
from towline.pilot.files.changes import Change, Marked, Renamed, Touched
from towline.pilot.files.disk import is_in_use
from towline.pilot.files.errors import readable
from towline.pilot.files.exchange import Exchange
from towline.pilot.files.linked_names import LinkedNames
from towline.pilot.files.model import OUTPUT_TOPS
from towline.pilot.files.replica import Replica
from towline.pilot.files.restart_sets import Harm, Rule, Shares, without_numbers
from towline.pilot.files.snapshot import is_input
from towline.pilot.files.versions import Numbered, Overwritten, RanksAhead, Replaced, Versions
from towline.pilot.image import procfs
from towline.pilot.image.pids import rank_of

_LONGEST_HOLD_S = 5.0
_LOOK_AGAIN_S = 0.05
MOST_MISSES, PATIENCE_S = 4, 60.0  # a job fails once it has gone past both without a whole set


class _CutStatus(msgspec.Struct):
    shares: dict[int, int]
    obstacle: str | None
    harms: list[Harm]
    replaced: list[Replaced]
    overwritten: list[Overwritten]
    numbered: list[Numbered] = []
    unflushed: set[bytes] = set()


class _Misses:
    def __init__(self) -> None:
        self._count, self._since_s = 0, 0.0

    def too_many(self, *, missed: bool) -> bool:
        self._since_s = self._since_s if self._count else now_s()
        self._count = self._count + 1 if missed else 0
        return self._count >= MOST_MISSES and now_s() - self._since_s >= PATIENCE_S


class Markers:
    def __init__(self, context: NodeContext, replica: Replica, exchange: Exchange, tasks: Tasks) -> None:
        self._context, self._replica, self._exchange, self._tasks = context, replica, exchange, tasks
        self.rule = Rule(context.launch.spec, LinkedNames(replica).of, context.launch.level)
        self._shares = Shares(self.rule, replica.model, context.fail)
        # A job that an earlier release launched is held only to the checks that it has passed so far.
        self._is_strict = context.launch.level >= 2
        all_mark = self.rule.writers == context.launch.spec.ranks
        self._versions = Versions(self.rule, replica.model) if self._is_strict and not all_mark else None
        self._ahead = RanksAhead(self.rule, context.launch.spec.ranks)
        self.unflushed: set[bytes] = set()  # at the last cut, on any node: paths without their numbers
        self.on_whole_set: list[Callable[[], None]] = []  # when it becomes known on this node
        self.on_own_change: Callable[[Change], None] = lambda change: None
        self._everywhere: Counter[int] = Counter()  # finished shares, by rank
        self._ordered = exchange.nodes > 1 and self.rule.writers > 1
        self._unordered: deque[asyncio.Future[bool]] = deque()  # one for each held process
        self._lingering: set[int] = set()
        self._finished: set[int] = set()  # files whose last change was a rename or a touch, which no failure makes
        self._closers: dict[int, int | None] = {}  # by rank: the thread that closed its last marker, unless it failed
        self._abandoned: set[int] = set()  # unchanged since a process that had them open failed
        self._past_writers: dict[int, int] = {}  # by marker: the last thread that closed it while another had it open
        self._touched: set[int] = set()  # markers whose time has been set since they were last closed
        self._waiter: asyncio.Future[None] | None = None
        self._parked = asyncio.Event()
        self._uneven, self._spoiled = _Misses(), _Misses()

    async def whole_set(self) -> None:
        if not self._replica.file_table.header.watching:
            self._require_leases()
            self._replica.drain()  # what the `before` step wrote is no share
            self._replica.on_own_change = self._on_own_change
            self._replica.file_table.header.watching = True
        self._waiter = asyncio.get_running_loop().create_future()
        await self._waiter

    def _on_own_change(self, change: Change) -> None:
        self._shares.on_change(change)
        self.on_own_change(change)
        self._abandoned.discard(change.id)
        is_touch = isinstance(change, Touched) and change.mtime_ns is not None
        if (is_touch or isinstance(change, Renamed)) and self._replica.is_file(change.id):
            self._finished.add(change.id)
        else:
            self._finished.discard(change.id)
        if is_touch and self._replica.is_file(change.id) and self.rule.is_marker(self._replica.model.path(change.id)):
            self._touched.add(change.id)
        if self._versions:
            self._versions.on_change(change)

    def _require_leases(self) -> None:
        (probe := self._replica.root / ".lease").touch()
        with probe.open("rb") as file:
            if is_in_use(file.fileno(), fcntl.F_RDLCK):
                self._context.fail(
                    f"the file system of {self._replica.root} grants no leases, so it cannot show when a restart marker"
                    " is closed. Set the site's node_path to a local disk, or use --checkpoint process."
                )

    def is_written_marker(self, file_id: int) -> bool:
        is_written = file_id in self._shares.changed or file_id in self._touched
        return is_written and self.rule.is_marker(self._replica.model.path(file_id))

    async def on_closed(self, file_id: int, rank: int, thread: int) -> None:
        """A process has closed a descriptor through which it could write the file, or has renamed the file."""
        if file_id in self._touched:  # as `touch` does to a marker that exists
            self._touched.remove(file_id)
            self._shares.changed.add(file_id)
        if file_id not in self._shares.changed or not 0 <= rank < self._context.launch.spec.ranks:
            return
        hold = self._versions.on_closed(file_id, rank) if self._versions else None
        if not self.rule.is_marker(self._replica.model.path(file_id)):
            self._shares.on_closed(file_id, rank)
            if hold:
                await hold
            return
        if not await self._has_writers(file_id):
            await self._count_marker(file_id, rank, thread)
            return
        self._past_writers[file_id] = thread
        if file_id not in self._lingering:
            self._lingering.add(file_id)
            self._tasks.start(self._await_last_writer(file_id, rank, thread))

    async def _has_writers(self, file_id: int) -> bool:
        """A shell closes the first descriptor of a redirection before anything is written."""
        if not self._replica.is_file(file_id):
            return False
        fd = await self._replica.open(file_id, os.O_RDONLY)
        try:
            return is_in_use(fd, fcntl.F_RDLCK)
        finally:
            os.close(fd)

    async def _await_last_writer(self, file_id: int, rank: int, thread: int) -> None:
        """The last writer may be killed, or end with several threads, and so never be heard to close the marker.

        If it does close it, that call counts it, and is held.
        """
        looks = 0
        while file_id in self._shares.changed and looks < 2:
            await asyncio.sleep(_LOOK_AGAIN_S)
            self._replica.drain()
            looks = 0 if await self._has_writers(file_id) else looks + 1
        self._lingering.remove(file_id)
        del self._past_writers[file_id]
        if looks == 2:  # or it has been counted, and the next version may be under way
            await self._count_marker(file_id, rank, thread, is_closed=False)

    def on_failing(self, thread: int) -> None:
        """The thread's process exits with an error. Its script may have yet to close a marker for it."""
        with contextlib.suppress(OSError):  # it has been killed
            self._abandoned |= self._open_for_writing(thread)
        self._abandoned |= {file_id for file_id, writer in self._past_writers.items() if writer == thread}
        for rank, closer in self._closers.items():
            if closer and os.path.exists(f"/proc/{thread}/task/{closer}"):
                self._closers[rank] = None

    @property
    def may_be_torn(self) -> bool:
        """Whether a rank's last marker was only closed, as a failing program's files are."""
        return bool(self._closers)

    @property
    def is_in_doubt(self) -> bool:
        """Whether a process has failed, or may have been killed, after it wrote a rank's last marker."""
        return None in self._closers.values()

    async def _count_marker(self, file_id: int, rank: int, thread: int, *, is_closed: bool = True) -> None:
        self._replica.drain()
        if file_id not in self._shares.changed or not self._shares.on_closed(file_id, rank):
            return
        self._closers[rank] = thread if is_closed and file_id not in self._abandoned else None
        if file_id in self._finished:
            del self._closers[rank]
        still_open = self._open_in(thread) if self._is_strict and self._shares.changed else ()
        self._shares.seal(rank, sizes := self._shares.take_share(rank, still_open))
        self._exchange.flush(marked := Marked(file_id, rank, sizes if self._is_strict else {}))
        if self._ordered:  # by the hub, so that only one node takes its share for the last
            self._unordered.append(completes := asyncio.get_running_loop().create_future())
            whole = await completes
        else:
            whole = self._count_share(marked)
        if whole and self._waiter and not self._waiter.done():
            self._waiter.set_result(None)
            self._parked.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_LONGEST_HOLD_S):
                    await self._parked.wait()

    def _open_in(self, pid: int) -> set[int]:
        """The job's files that a process, or one that started it, has open. A restart file may never be closed."""
        files = set[int]()
        with contextlib.suppress(OSError):  # it has ended
            while pid not in (0, 1, os.getpid()):
                files |= self._open_for_writing(pid)
                pid = procfs.stat(pid).parent
        return files

    def _open_for_writing(self, pid: int) -> set[int]:
        files = set[int | None]()
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                if descriptor.lstat().st_mode & stat.S_IWUSR:
                    files.add(self._replica.id_of(descriptor.stat()))
        return {file_id for file_id in files if file_id}

    def _writers(self) -> dict[int, set[int]]:
        """By file, the ranks of this node that have it open for writing."""
        writers, pids = defaultdict(set), procfs.children(os.getpid())
        for pid in pids:
            pids += procfs.children(pid)
            with contextlib.suppress(OSError):  # it has ended
                if (rank := rank_of(pid)) is not None and 0 <= rank < self._context.launch.spec.ranks:
                    for file_id in self._open_for_writing(pid):
                        writers[file_id].add(rank)
        return writers

    def _open_outputs(self, open_files: Iterable[int]) -> set[bytes]:
        """A buffer may hold a part of these. Fortran opens inputs for writing too."""
        model = self._replica.model
        inodes = (model.inodes[file_id] for file_id in open_files if file_id in model.inodes)
        paths = (model.path(inode.id) for inode in inodes if inode.changed_ns or not is_input(inode.id))
        return {without_numbers(path) for path in paths if path.startswith(OUTPUT_TOPS) and not self.rule.names(path)}

    def on_marked(self, marked: Marked, origin: int) -> None:
        """In the hub's order."""
        if origin != self._exchange.node:
            self._replica.drain()
            self._shares.seal(marked.rank, marked.sizes)
            self._count_share(marked)
        elif self._ordered:
            whole, completes = self._count_share(marked), self._unordered.popleft()
            if not completes.done():
                completes.set_result(whole)

    def _count_share(self, marked: Marked) -> bool:
        shares = self._everywhere
        leads = shares[marked.rank] == max(shares.values(), default=0)
        shares[marked.rank] += 1
        whole = self.rule.is_whole(shares)
        if whole:
            for listener in self.on_whole_set:
                listener()
            if self._versions:
                self._versions.on_whole_set(shares)
        if len(shares) > self.rule.writers:
            self._context.fail(
                f"{len(shares)} ranks write files that match the restart marker, where the job names"
                f" {self.rule.writers}, so it does not show that a set is whole. Give --markers-per-rank and"
                " --marker-ranks, or a marker that one rank writes after all have finished."
            )
        elif (whole or leads) and self._uneven.too_many(missed=not whole):
            self._context.fail(
                f"no restart set becomes whole: {len(shares)} of the {self.rule.writers} ranks that should write"
                f" markers have done so, for {min(shares.values())} to {max(shares.values())} sets each."
                " Check --restart-marker, --markers-per-rank and --marker-ranks."
            )
        return whole

    @property
    def excused(self) -> list[bytes]:
        return sorted(self._ahead.excused)

    def on_parked(self) -> None:
        self._parked.set()

    def forget(self, file_id: int) -> None:
        self._shares.forget(file_id)
        if self._versions:
            self._versions.forget(file_id)
        self._touched.discard(file_id)
        self._abandoned.discard(file_id)
        self._finished.discard(file_id)

    def cut_status(self) -> str:
        """This node's shares, and any obstacle to a cut. Call it while the node's ranks are parked."""
        self._replica.drain()
        shares, writers = self._shares, self._writers()
        status = _CutStatus(dict(shares.finished), shares.obstacle(), shares.harms, [], [])
        status.unflushed = self._open_outputs(writers)
        if versions := self._versions:
            status.replaced, status.numbered = versions.replaced(), versions.numbered()
            status.overwritten = versions.overwritten(lambda file_id: writers.get(file_id, ()))
        return msgspec.json.encode(status).decode()

    def may_cut(self, statuses: Sequence[str]) -> bool:
        nodes = [msgspec.json.decode(cut_status, type=_CutStatus) for cut_status in statuses]
        shares = {rank: count for node in nodes for rank, count in node.shares.items()}
        self.unflushed = {path for node in nodes for path in node.unflushed}
        # A node may not have heard of a rank's newest share yet. Harm to the one before does not matter.
        harmed = (harm.path for node in nodes for harm in node.harms if harm.share == shares.get(harm.rank))
        obstacle = next((f"{readable(path)} was changed after its writer's marker" for path in harmed), None)
        obstacle = obstacle or next((node.obstacle for node in nodes if node.obstacle), None)
        if not obstacle and not self.rule.is_whole(shares):
            obstacle = "some ranks had written another set"
        self._ahead.excused.clear()
        obstacle = obstacle or self._ahead.with_own_file((file for node in nodes for file in node.replaced), shares)
        obstacle = obstacle or self._ahead.in_shared_file((file for node in nodes for file in node.overwritten), shares)
        obstacle = obstacle or self._ahead.with_numbered_files(
            (each for node in nodes for each in node.numbered), shares
        )
        if self._spoiled.too_many(missed=bool(obstacle)):
            self._context.fail(
                f"no restart set stays whole until the ranks have stopped; the last time, {obstacle}."
                " If that file is no restart file, name those that are with --restart-files. If it is one, let"
                " each rank end its set on a marker of its own, and give --markers-per-rank."
            )
        return not obstacle
