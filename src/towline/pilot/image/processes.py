"""This node's rank processes: starts them, and takes them through cuts and restores."""

import asyncio
import contextlib
import logging
import math
import os
import re
import select
import signal
import socket
import stat
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar, TypeVarTuple

from towline.host.tasks import together
from towline.pilot.accounts.descriptors import Use
from towline.pilot.contracts import CannotCut, Frozen, NodeContext, OpenStdio, RankSetup, Stdio
from towline.pilot.fabric.other_mpis import NEEDED_VARIABLES
from towline.pilot.image import baseline, clocks, limits, pages
from towline.pilot.image.address_space import MappedFiles
from towline.pilot.image.buffers import Buffers, Room
from towline.pilot.image.capture import (
    CapturedProcess,
    CapturedRank,
    NodeAtCut,
    Report,
    capture_rank,
    check_mapped_files,
)
from towline.pilot.image.cell_memory import CellMemory, Identity, makers_and_sizes
from towline.pilot.image.copies import Copies
from towline.pilot.image.filters import Filters
from towline.pilot.image.frozen import FrozenImages, StoredPages
from towline.pilot.image.head_starts import HeadStarts
from towline.pilot.image.isolation import Isolation
from towline.pilot.image.leftovers import (
    POLL_S,
    Leftovers,
    let_catch_up,
    linger_s,
    names_of,
    next_to_kill,
    waits_for_all,
)
from towline.pilot.image.node_ids import NodeIds
from towline.pilot.image.open_files import NodeFiles, OpenFiles, identity
from towline.pilot.image.parking import Parked, park_all
from towline.pilot.image.paths import LazyFiles, Roots, StablePaths
from towline.pilot.image.rank_parent import RankParent
from towline.pilot.image.records import IMAGE_VERSION, CannotRestore, NodeImages, RankImage
from towline.pilot.image.refusals import RESTARTS_IN_VAIN, DidNotStop, Patience, StandsStill
from towline.pilot.image.restore import (
    Restoration,
    SavedNodes,
    descriptors_to_restore,
    page_chunks,
    read_images,
    read_nodes,
)
from towline.pilot.image.shared_memory import SharedMemoryNames
from towline.pilot.image.standard_tools import is_copier
from towline.pilot.image.suspended import Suspensions
from towline.pilot.image.tasks import in_turns, to_the_end
from towline.pilot.image.tcp.service import JobTcp, carries_tcp
from towline.pilot.process import layout, owner, procfs
from towline.pilot.process.node_objects import NodeObjects
from towline.pilot.process.pid_shares import blocks_of
from towline.pilot.process.pids import PidTable, generations_of, rank_of, share_restored_ids
from towline.pilot.process.read_ends import ReadEnd, read_end_of
from towline.pilot.software import JobSoftware
from towline.pilot.software.bundles import read_settings
from towline.protocol.base import Digest
from towline.protocol.jobs import WRITABLE_VARIABLE
from towline.protocol.levels import Since
from towline.protocol.settings import ProcessSettings
from towline.protocol.spawned import is_spawned
from towline.protocol.steps import Step, planned_steps

log = logging.getLogger(__name__)

_PROCESSOR_TIME_FIELDS = range(14, 18)  # of /proc/PID/stat: a process's own, and that of its ended children
_THREADS = 64  # they mostly wait for a rank
_STILL_IN_BACKGROUND = (
    "a process that `before` left in the background has held the step's output for {:.0f} s, and the ranks"
    " wait for that. If they need its work, end the step with `wait`. If it is to run beside them, redirect both its"
    " outputs, as in `monitor >log 2>&1 &`"
)
_MOST_RUNS_IN_TURNS = 2000  # the orders to copy more do not fit in a socket, so sending them would hold up the others
_MOST_FILES_NAMED = 3
_KILL_POLL_S, _MOST_UNSURE_LOOKS = 0.002, 100
_MAY_BE_GLIBC = re.compile(rb"/(ld-|libc[.-]|mapped/)[^/]*$")  # the last is a copy from an earlier restore
_FILE_OF_A_RANK = re.compile(r"(?:clocks|owner|start|usage)-(\d+)")  # in the run directory
_Result = TypeVar("_Result")
_Arguments = TypeVarTuple("_Arguments")


@dataclass
class _Rank:
    pid: int  # of its first process
    ending: asyncio.Future[int]
    stdio: list[Identity]
    cpu_flags: list[str]
    pids: PidTable
    ids: owner.Owner = field(default_factory=owner.present)
    time: clocks.RankClocks = field(default_factory=clocks.RankClocks)
    leftovers: Leftovers = field(default_factory=Leftovers)
    filters: Filters = field(init=False)
    finishing: asyncio.Task[int] = field(init=False)

    @property
    def live(self) -> bool:
        return not self.ending.done() or (self.ending.result() == 0 and not self.finishing.done())


def _fds(stdio: Stdio) -> list[int]:
    return [stdio.stdin, stdio.stdout, stdio.stderr]


def _identities(stdio: Stdio) -> list[Identity]:
    return [identity(os.fstat(fd)) for fd in _fds(stdio)]


def _read_ends(stdio: Stdio) -> set[ReadEnd]:
    return {read_end_of(fd) for fd in _fds(stdio)[1:] if stat.S_ISFIFO(os.fstat(fd).st_mode)}


def _work_ticks(top: int) -> int:
    ticks = 0
    for pid in _with_offspring([top]):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            ticks += sum(map(procfs.stat(pid).field, _PROCESSOR_TIME_FIELDS))
    return ticks


def _with_offspring(pids: Iterable[int]) -> list[int]:
    """Parents come first."""
    family = list(pids)
    for pid in family:
        family += procfs.children(pid)
    return family


def _longest_pilot_s(context: NodeContext) -> float:
    sites = context.home.deployment.sites if context.home else {}
    allowed = [site for name, site in sites.items() if site.provider and name in (context.launch.spec.sites or sites)]
    return max((site.wall_limit_s or math.inf for site in allowed), default=math.inf)


def _paths_in_use(images: Iterable[RankImage], root: str) -> Iterator[bytes]:
    for image in images:
        states = [process.state for process in image.processes if process.state]
        places = [place for state in states for place in (state.cwd, *(each.source for each in state.mappings))]
        places += [file.place for file in image.files]
        yield from (place.path for place in places if place and place.root == root)


class Processes:
    """Implements `Ranks`. Others save what lies below `roots`; an image names such files relative to their root.

    `freeze` copies memory into buffers as far as the node can spare them. The rest, or all with `stay_parked`, is read
    from the processes as it is stored, and `release` takes effect only after that.
    """

    def __init__(
        self,
        context: NodeContext,
        roots: Mapping[str, Path],
        lazy_files: LazyFiles | None = None,
        step_of: Callable[[int], Step | None] | None = None,
    ) -> None:
        """Without `step_of`, there are only the planned steps."""
        self._context, planned = context, planned_steps(context.launch.spec)
        self._step_of = step_of or (lambda process: next((each for each in planned if each.includes(process)), None))
        self._roots, self._lazy_files = Roots(roots, lazy_files, context.fence), lazy_files
        writable = context.launch.spec.env.get(WRITABLE_VARIABLE, "").split(":")
        self._writable = tuple(os.fsencode(os.path.realpath(path)).rstrip(b"/") + b"/" for path in writable if path)
        self._stable = StablePaths(context.run_dir, roots)
        self._settings = read_settings(roots.get("bundle"))
        if (queue := context.launch.spec.queue) and queue.callers_umask is not None:
            self._settings = ProcessSettings(0, {}, queue.callers_umask, queue.callers_limits)
        self._software = JobSoftware(context, roots, lazy_files, self._stable.of_path)
        cache_dir = context.data_dir if context.fence.is_up else context.cache_dir  # the latter serves all users
        self._copies = Copies(context.reader, cache_dir, context.fence)
        self._threads = ThreadPoolExecutor(_THREADS, "image")
        self._rank_parent = RankParent(
            context.run_dir, context.fence, lambda: context.break_off("the ranks' parent process was killed")
        )
        self._head_starts = HeadStarts(context, self._rank_parent, self._threads)
        self._suspensions = Suspensions()
        self._patience = Patience(context.launch.repeats, _longest_pilot_s(context))
        self._stored_pages = StoredPages()
        self._objects = NodeObjects(context.run_dir, context.fence)
        self._names = SharedMemoryNames(context)
        self._ids = NodeIds(context)
        self._saved: SavedNodes | None = None
        self._isolation = Isolation(context.fence)
        self._tcp = JobTcp(context, lazy_files) if lazy_files and carries_tcp(context) else None
        self._ranks: dict[int, _Rank] = {}
        self._helpers: set[int] = set()  # what `before` had left running when it ended, or when that was restored
        self.left_behind: list[str] = []
        self.in_use: set[bytes] = set()
        self._parked = Parked()
        self._frozen: FrozenImages | None = None
        self._release_when_read = self._are_dead = self._is_loading = False
        self._buffers = Buffers(self._threads, context.memory.node, context.descriptors)
        context.memory.first_pids = lambda: procfs.children(self._rank_parent.pid)

    async def _run(self, function: Callable[[*_Arguments], _Result], *arguments: *_Arguments) -> _Result:
        return await asyncio.get_running_loop().run_in_executor(self._threads, function, *arguments)

    def rank_setup(self, rank: int) -> RankSetup:
        launch = self._context.launch
        env = {"TOWLINE_RUN_DIR": layout.RUN_DIR, "TOWLINE_RANK": str(rank)}
        step = self._step_of(rank)
        if launch.level >= Since.STEPS_WITHOUT_RANK:  # for ranks too, which may read variables that a step has saved
            env["TOWLINE_ALONE"] = "1" if step and step.is_serial else "0"
        if launch.level >= Since.LAUNCHED_STEPS:
            env["TOWLINE_WORLD"] = str(step.first_id if step and step.request else 0)
        return RankSetup(
            env=env | baseline.pin_to(launch.cpu_flags, launch.spec.env),
            preload=[layout.LIBRARY],
            library_dirs=self._software.library_dirs,
        )

    async def spawn(
        self, rank: int, executable: Path, argv: Sequence[str], env: Mapping[str, str], cwd: Path, stdio: Stdio
    ) -> None:
        pinned = self.rank_setup(rank).env
        if self._context.launch.level >= Since.STEPS_WITHOUT_RANK:  # a tool with its own variables is a world of one
            pinned |= {name: value for name, value in env.items() if name in NEEDED_VARIABLES and ";" not in value}
        env = self._stable.of_environment(env, pinned)
        file = self._stable.of_executable(executable, cwd)
        start = await self._software.start(rank, executable, file, argv[0], cwd, env)
        file, argv = start.file, [*start.words, *argv[1:]]
        if start.env.get("LD_LIBRARY_PATH") == "":  # a script that adds to it must find it as empty as it was
            env.pop("LD_LIBRARY_PATH", None)
        env |= {name: value for name, value in start.env.items() if value}
        self._names.begin()
        if (pids := self._new_pid_table()).generation:
            pids.publish(self._context.run_dir, rank)
        step, settings = self._step_of(rank), self._settings
        if step and step.inherited:
            settings = ProcessSettings(0, {}, step.inherited.umask, step.inherited.soft_limits)
        pid, ending = await self._rank_parent.spawn(file, argv, env, cwd, _fds(stdio), settings=settings)
        flags = baseline.flags_in_use(self._context.launch.cpu_flags)
        if step and step.is_serial:
            self._patience.step_started()
        elif not is_spawned(rank):
            self._patience.program_started()
        self._adopt(rank, _Rank(pid, ending, _identities(stdio), flags, pids), _read_ends(stdio))

    def _new_pid_table(self) -> PidTable:
        return self._ids.new_table(self._saved, self._rank_parent.pid)

    async def saved_ranks(self, saved: Sequence[Digest]) -> Collection[int]:
        return (await self._read_nodes(saved)).manifests.keys()

    async def _read_nodes(self, saved: Sequence[Digest]) -> SavedNodes:
        if self._saved is None:
            self._saved = await read_nodes(self._context.reader, saved)
        return self._saved

    def fill_ahead(self, bind: Callable[[int, int], None]) -> None:
        if self._context.pages:
            self._head_starts.begin(self._context.pages, bind)

    async def load(
        self,
        saved: Sequence[Digest],
        stdio: Mapping[int, OpenStdio],
        bind: Callable[[int, int], None] = lambda rank, pid: None,
    ) -> None:
        limits.check_node_allows(self._settings.soft_limits if self._settings else {})
        images = await read_images(self._context.reader, (await self._read_nodes(saved)).manifests, stdio.keys())
        head_starts = await self._head_starts.end(images)
        if self._context.pages:
            self._context.pages.expect_only(page_chunks(images, head_starts))
        glibcs = (copy for image in images.values() for copy in image.copies if _MAY_BE_GLIBC.search(copy.path))
        in_bundle = _paths_in_use(images.values(), "bundle")
        await self._software.restore(in_bundle, await self._copies.find_all(list(glibcs)))
        if self._lazy_files:
            ids = [each.pid for image in images.values() for each in image.processes]
            is_other_account = any(image.owner not in (None, owner.present()) for image in images.values())
            self._lazy_files.note_restored_ids(ids, is_other_account=is_other_account)
        pids = self._new_pid_table()
        restoration = Restoration(
            self._context,
            self._rank_parent,
            self._roots,
            self._copies,
            self._names,
            self._threads,
            pids.generation,
            pids.window,
            bind,
            makers_and_sizes(images),
            images,
            self._tcp,
            head_starts,
        )

        async def load_rank(rank: int, image: RankImage) -> None:
            ended: asyncio.Future[int] = asyncio.get_running_loop().create_future()
            entry, read_ends = _Rank(0, ended, [], image.cpu_flags, self._new_pid_table()), set[ReadEnd]()

            @contextlib.contextmanager
            def lend_stdio() -> Iterator[list[int]]:
                with stdio[rank]() as opened:
                    entry.stdio = _identities(opened)
                    read_ends.update(_read_ends(opened))
                    yield _fds(opened)

            if image.processes:
                entry.ids = image.owner or entry.ids
                owner.publish(self._context.run_dir, rank, entry.ids)
                restored = await restoration.restore(rank, image, lend_stdio)
                entry.pid, entry.ending, entry.pids, entry.time = restored
            else:
                with stdio[rank]() as opened:  # so that their owner sees them end
                    entry.stdio = _identities(opened)
            if image.exit_status is not None:
                ended.set_result(image.exit_status)
                entry.pid, entry.ending = 0, ended  # only its orphans were restored
            if (step := self._step_of(rank)) and step.is_serial and image.exit_status is None:
                self._patience.step_started()
            self._adopt(rank, entry, read_ends)

        self._is_loading = True
        try:
            await restoration.begin()
            await together(load_rank(rank, image) for rank, image in images.items())
            restoration.finish()
            self._names.check_names_are_free()
            for members in self._whole_cells():
                tables = {rank: self._ranks[rank].pids for rank in members if images[rank].processes}
                share_restored_ids(tables, self._context.run_dir, self._rank_parent.pid)
            for rank, image in images.items():
                if image.filters:
                    self._ranks[rank].filters.restore(image.filters, self._ranks[rank].pids.host_pid)
            self._helpers = {
                pid for rank, entry in self._ranks.items() if self._leaves_helpers(rank) for pid in entry.pids.restored
            }
        finally:
            self._is_loading = False
            restoration.close()
            self._parked = Parked({p.pid: p for tree in restoration.trees for p in tree.everyone})

    def _whole_cells(self) -> list[list[int]]:
        """The ranks of each that has several here, in their order."""
        cells = {members[0]: members for members in map(self._context.cells.members, self._ranks) if members[1:]}
        return [[rank for rank in members if rank in self._ranks] for members in cells.values()]

    def _adopt(self, rank: int, entry: _Rank, read_ends: set[ReadEnd]) -> None:
        self._ranks[rank] = entry
        is_awaited = not (step := self._step_of(rank)) or step.background != "killed"
        entry.leftovers = Leftovers(is_awaited, is_awaited and waits_for_all(self._context.launch.spec))
        entry.filters = Filters(
            lambda: self.leftovers([rank]), lambda: self.can_run, linger_s(self._context.launch.spec)
        )
        entry.finishing = asyncio.create_task(self._finish(rank, entry.ending, read_ends))

    def _leaves_helpers(self, rank: int) -> bool:
        return (step := self._step_of(rank)) is not None and step.background == "helpers"

    async def wait(self, rank: int) -> int:
        return await asyncio.shield(self._ranks[rank].finishing)

    async def wait_for_first(self, rank: int) -> None:
        await asyncio.wait([self._ranks[rank].ending])

    def awaited(self, rank: int) -> list[str]:
        return self._ranks[rank].leftovers.awaited

    def stop_waiting(self, *, for_output_too: bool) -> None:
        for entry in self._ranks.values():
            entry.leftovers.waits_for_others = False
            entry.leftovers.waits_for_output &= not for_output_too

    async def _finish(self, rank: int, ending: asyncio.Future[int], read_ends: set[ReadEnd]) -> int:
        """A rank that succeeds has ended only once the wait for what it left in the background is over.

        `read_ends` are of its output's pipes. Here they are never read, only asked whether any writer is left.
        """
        hang_ups = select.poll()

        def is_output_held() -> bool:
            return not self._are_dead and len(hang_ups.poll(0)) < len(read_ends)

        try:
            for end in read_ends:
                hang_ups.register(end.fd, select.POLLHUP)
            if (step := self._step_of(rank)) and step.is_serial and step.background == "killed":
                entry = self._ranks[rank]
                await entry.filters.watch(ending, lambda: [*_with_offspring([entry.pid]), *self.leftovers([rank])])
            if (status := await ending) == 0 and self._leaves_helpers(rank):
                await self._finish_before(rank, is_output_held)
            elif status == 0:
                await self._ranks[rank].leftovers.wait(lambda: self._left_by(rank), is_output_held)
            elif self._context.launch.spec.queue and not self._are_dead and any(map(is_copier, self.leftovers([rank]))):
                # The script's last lines say why it failed. A cut waits for this status, and so cannot be awaited.
                await self._ranks[rank].filters.let_finish(outlasts_cuts=False)
                await let_catch_up(self.leftovers([rank]))
            self._ids.check()
            return status
        finally:
            read_ends.clear()

    async def _finish_before(self, rank: int, is_output_held: Callable[[], bool]) -> None:
        """What `before` leaves with its output redirected is a helper, which runs beside the ranks."""
        home, polls = self._context.home, 0
        is_bounded = self._context.launch.level >= Since.BOUNDED_WAIT_AFTER_BEFORE
        most_s = home.deployment.timing.before_linger_s if home and is_bounded else 0
        while is_output_held():
            await asyncio.sleep(POLL_S)
            polls += 1
            if polls == int(most_s / POLL_S):
                self._context.fail(_STILL_IN_BACKGROUND.format(most_s))
        if self._ranks[rank].pid and not self._are_dead:  # it has run here, so no rank has begun
            self._helpers = set(_with_offspring(self._orphans()))

    def _left_by(self, rank: int) -> list[int] | None:
        """The processes of a rank whose first has ended. None if one is just starting or ending, and may be missed.

        A process's title overwrites the variable that tells its rank. Such a process counts as every rank's.
        """
        if self._are_dead:
            return []
        found, orphans = [], self._orphans()
        try:
            for pid in orphans:
                try:
                    its_rank = rank_of(pid)
                    if its_rank is None and (not procfs.read(pid, "environ") or rank_of(pid) is not None):
                        return None
                except PermissionError:  # it hides its memory
                    its_rank = None
                found += [pid] if its_rank == rank or (its_rank is None and pid not in self._helpers) else []
        except (FileNotFoundError, ProcessLookupError):
            return None
        found = _with_offspring(found)
        return found if orphans == self._orphans() else None

    def leftovers(self, ranks: Collection[int] | None = None) -> list[int]:
        return _with_offspring(self._orphans() if ranks is None else self._orphans_of(ranks)[0])

    async def let_filters_finish(self, ranks: Collection[int]) -> None:
        if self.leftovers(ranks):
            await together(self._ranks[rank].filters.let_finish(outlasts_cuts=True) for rank in ranks)

    async def end_idle_tools(self, ranks: Collection[int]) -> list[str]:
        return sorted(set[str]().union(*await together(self._ranks[rank].filters.end_idle_tools() for rank in ranks)))

    def _orphans_of(self, ranks: Collection[int]) -> tuple[list[int], bool]:
        """Also whether that is sure: a process shows no variables while it starts or ends."""
        sessions, found, is_sure = {self._ranks[rank].pid for rank in ranks}, [], True
        for pid in (orphans := self._orphans()):
            try:
                if procfs.stat(pid).session in sessions or (its_rank := rank_of(pid)) in ranks:
                    found.append(pid)
                elif its_rank is None and not procfs.read(pid, "environ"):
                    is_sure = False
            except OSError as error:
                is_sure &= isinstance(error, PermissionError)
        return found, is_sure and orphans == self._orphans()

    async def kill(self, ranks: Collection[int]) -> list[str]:
        while self._parked.remotes:  # a cut is still reading their memory
            await asyncio.sleep(POLL_S)
        entries, unsure_looks = [self._ranks[rank] for rank in ranks], 0
        names = sorted(set(names_of(self.leftovers(ranks))).union(*(entry.filters.killed for entry in entries)))
        for entry in entries:
            entry.leftovers.waits_for_output = entry.leftovers.waits_for_others = False
        while True:
            self._rank_parent.catch_up()
            orphans, is_sure = self._orphans_of(ranks)
            living = _with_offspring([*(entry.pid for entry in entries if not entry.ending.done()), *orphans])
            if not living and (is_sure or (unsure_looks := unsure_looks + 1) > _MOST_UNSURE_LOOKS):
                break
            for pid in await next_to_kill(living):
                with contextlib.suppress(ProcessLookupError, PermissionError):
                    os.kill(pid, signal.SIGKILL)
            await asyncio.sleep(_KILL_POLL_S)
        await together(asyncio.shield(entry.finishing) for entry in entries)
        return names

    def drop(self, ranks: Collection[int]) -> None:
        for rank in ranks:
            del self._ranks[rank]
            PidTable.withdraw(self._context.run_dir, rank)
        numbers = set(map(str, ranks))
        for name in self._context.run_dir.names():
            if (found := _FILE_OF_A_RANK.match(name)) and found[1] in numbers:
                (self._context.run_dir / name).unlink(missing_ok=True)

    def known_pid(self, rank: int, host_pid: int) -> int:
        return self._ranks[rank].pids.program_pid(host_pid)

    def is_running(self, rank: int, known_pid: int) -> bool:
        pids = self._ranks[rank].pids
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            host_pid = pids.host_pid(known_pid)
            return pids.program_pid(host_pid) == known_pid and not procfs.stat(host_pid).ended
        return False

    @property
    def can_run(self) -> bool:
        return not (self._is_loading or self._parked.remotes) and self._context.page.leased

    def _judge(self, error: CannotCut) -> CannotCut:
        """A program that has ended does not fail for want of a cut, until restarts show that the wait never ends."""
        is_waiting = any(entry.leftovers.awaited for entry in self._ranks.values())
        is_lenient = is_waiting and self._context.launch.repeats < RESTARTS_IN_VAIN
        return CannotCut(str(error)) if is_lenient else self._patience.judge(error)

    def families(self, ranks: Collection[int] | None = None) -> dict[int, list[int]]:
        tops = {rank: [pid] if pid and not self._ranks[rank].ending.done() else [] for rank, pid in self.pids().items()}
        for pid in self._orphans():
            with contextlib.suppress(OSError):
                if (rank := rank_of(pid)) is not None:
                    tops.setdefault(rank, []).append(pid)
        return {rank: _with_offspring(pids) for rank, pids in tops.items() if ranks is None or rank in ranks}

    def look_for_suspended(self) -> None:
        if problem := self._suspensions.look(pid for pids in self.families().values() for pid in pids):
            self._context.break_off(problem)

    def _orphans(self) -> list[int]:
        firsts = {entry.pid for entry in self._ranks.values()}
        return [pid for pid in procfs.children(self._rank_parent.pid) if pid not in firsts]

    def forget(self, spawned_id: int) -> bool:
        for pid in self._orphans():
            with contextlib.suppress(OSError):
                environment = procfs.read(pid, "environ").split(b"\0")
                if b"TOWLINE_RANK=%d" % spawned_id in environment or environment == [b""]:  # the latter: inside exec
                    return False
        self.drop([spawned_id])
        return True

    def pids(self) -> Mapping[int, int]:
        return {rank: entry.pid for rank, entry in self._ranks.items() if entry.live}

    async def prepare_buffers(self, within_s: float, is_awaited: bool = False) -> None:
        if self._frozen is None:  # a cut that is being stored has the buffers, and a second set is not wanted
            await self._buffers.prepare(self.pids().values(), within_s, is_awaited)

    async def park(self) -> None:
        def accounted_for(parked: Parked) -> bool:
            self._rank_parent.catch_up()
            return all(entry.ending.done() or entry.pid in parked.children for entry in self._ranks.values())

        def make_room(processes: int) -> None:
            if why_not := self._context.descriptors.draw_for_cut(Use.PROCESSES, max(0, processes - len(self._ranks))):
                raise CannotCut(why_not)

        try:
            self._parked = await park_all(self._context.run_dir, self._rank_parent.pid, accounted_for, make_room)
        except DidNotStop as error:
            incarnation = self._context.launch.incarnation
            facts = {"job": incarnation.job, "epoch": incarnation.epoch, "threads": error.threads}
            log.warning("on %s, %s", socket.gethostname(), error, extra=facts)
            if is_worn_out := self._patience.is_worn_out_by(error, _work_ticks(error.pid)):
                self._context.break_off(str(error))
            if is_worn_out or isinstance(error, StandsStill):
                raise
            raise self._judge(error) from None
        except CannotCut as error:
            raise self._judge(error) from None
        self._patience.all_have_parked()
        if self._lazy_files and (ended := [rank for rank, entry in self._ranks.items() if entry.ending.done()]):
            families = self.families()  # an image without processes brings back no file in /dev/shm
            self._lazy_files.forget_ranks({rank for rank in ended if not families.get(rank)})

    async def settle(self) -> None:
        if self._tcp:
            await self._tcp.settle()

    async def freeze(self, *, stay_parked: bool) -> Frozen:
        ends = self._tcp.ends if self._tcp else None
        files = NodeFiles(self._roots, self._writable, self._context.data_dir, self._context.descriptors, ends)
        cells = {members[0]: CellMemory() for members in self._whole_cells()}
        ranks = [
            self._empty_capture(rank, entry, files, cells.get(self._context.cells.members(rank)[0]))
            for rank, entry in self._ranks.items()
        ]
        times = [entry.time for entry in self._ranks.values()]
        steps = {rank: step for rank in self._ranks if (step := self._step_of(rank)) and not is_spawned(rank)}
        slots = {step.slot_of(step.rank_of(rank)) for rank, step in steps.items() if not step.is_serial}
        cores = self._context.launch.spec.slots_of(sorted(slots))
        node = self._empty_node()
        frozen = FrozenImages(
            ranks, node, self._copies, self._stored_pages, self._threads, cores, self._on_read, self._on_stored
        )
        frozen.leads_other_nodes = self._context.node == 0 and len(self._context.launch.nodes) > 1
        frozen.announce_image = self._context.announce_image if stay_parked else None
        try:
            await self._capture(ranks, files)
            if not stay_parked:
                await self._fill_buffers([process for rank in ranks for process in rank.processes], frozen.buffers)
            alive = [each for rank in ranks for each in rank.ids(self._ranks[rank.rank].pids)]
            node.generations_alive, node.blocks_alive = sorted(generations_of(alive)), sorted(blocks_of(alive))
            if problem := self._ids.check():
                raise CannotCut(problem)
        except BaseException as error:
            frozen.discard()
            if isinstance(error, CannotCut):
                raise self._judge(error) from None
            if isinstance(error, OSError):
                raise self._judge(CannotCut(f"a process could not be read ({error}). Try again")) from error
            raise
        now = clocks.read_host()  # last, so that no signal in an image comes from a timer that is still to run out
        for captured, time in zip(ranks, times, strict=True):
            captured.image.clocks_ns = time.at(now)
        self._patience.succeeded()
        self.left_behind = sorted({path.decode(errors="replace") for rank in ranks for path in rank.left_behind})[
            :_MOST_FILES_NAMED
        ]
        self.in_use = set(_paths_in_use((rank.image for rank in ranks), "job"))
        self._frozen = frozen
        return frozen

    def forget_stored(self, kept: Collection[Digest] = ()) -> None:
        self._copies.forget_stored()
        if not kept:
            self._stored_pages = StoredPages()
        for table in self._stored_pages.tables.values():
            table.keep_only(kept)

    def _empty_node(self) -> NodeImages:
        held = {each for entry in self._ranks.values() for each in entry.pids.generations_held}
        generation = self._new_pid_table().generation
        return NodeImages(version=IMAGE_VERSION, ranks={}, generation=generation, generations_held=sorted(held))

    def _empty_capture(self, rank: int, entry: _Rank, files: NodeFiles, cell: CellMemory | None) -> CapturedRank:
        image = RankImage(
            version=IMAGE_VERSION,
            cpu_flags=entry.cpu_flags,
            restores=entry.pids.restores,
            rank_parent_pid=entry.pids.program_pid(self._rank_parent.pid),
            exit_status=None if entry.pid in self._parked.remotes else entry.ending.result(),
            owner=entry.ids if self._context.launch.level >= Since.KEPT_OWNER_IDS else None,
        )
        script = [entry.pid] if image.exit_status is None else []
        image.filters = entry.filters.saved(
            entry.pids.program_pid, lambda: [*_with_offspring(script), *self.leftovers([rank])]
        )
        return CapturedRank(rank, image, OpenFiles(rank, entry.stdio, files, cell), [])

    async def _capture(self, ranks: Sequence[CapturedRank], files: NodeFiles) -> None:
        """One thread does it, since a second would take the interpreter's lock from it at each system call."""
        parked = self._parked
        tops = {rank: [entry.pid] if entry.pid in parked.remotes else [] for rank, entry in self._ranks.items()}
        firsts = {entry.pid for entry in self._ranks.values()}
        reports = {pid: Report(remote) for pid, remote in parked.remotes.items()}
        await to_the_end(self._run(in_turns, map(Report.read, reports.values())))
        for orphan in (pid for pid in parked.children[self._rank_parent.pid] if pid not in firsts):
            report = reports[orphan]
            if report.rank not in tops and self._context.launch.spec.batch:
                os.kill(orphan, signal.SIGKILL)  # it has left its session and changed its title, and so was missed
                raise CannotCut(f"{procfs.name(orphan)} has outlived its step")
            if report.rank not in tops:
                raise CannotCut(f"{procfs.name(orphan)} belongs to no rank. Leave TOWLINE_RANK as it is")
            tops[report.rank].append(orphan)
        if (level := self._context.launch.level) >= 2:  # a job of an earlier release is not refused late
            self._objects.note_used_by(parked.remotes)
        made = self._objects.check()
        files.made_in_shared_memory.update(*made.values())
        mapped = MappedFiles(files, self._context.run_dir)
        node = NodeAtCut(parked, reports, {}, mapped, self._isolation, made, level)
        pids, readers = list(parked.remotes), min(len(parked.remotes), len(os.sched_getaffinity(0)), _THREADS)
        await to_the_end(*(self._run(node.read_ahead, pids[first::readers]) for first in range(readers)))
        by_rank = {rank.rank: rank for rank in ranks}
        in_cells_order = dict.fromkeys(member for rank in by_rank for member in self._context.cells.members(rank))
        entries = [(by_rank[rank], self._ranks[rank]) for rank in in_cells_order if rank in by_rank]  # cell_memory.py

        def describe() -> None:
            for rank, entry in entries:
                capture_rank(rank, tops[rank.rank], entry.pids, entry.time, node)

        # Describing a rank may empty and refill its pipes, so it must finish before any process is released.
        await to_the_end(self._run(describe))
        files.objects.note_in(images := {rank.rank: rank.image for rank in ranks}, self._context)
        check_mapped_files(ranks, self._context)
        if self._tcp:
            self._tcp.ends.check_all_are_described()
        if why_not := self._context.descriptors.why_not_restorable(descriptors_to_restore(images, self._context.cells)):
            raise CannotCut(f"no checkpoint could be restored, since {why_not}")

    async def _fill_buffers(self, processes: Sequence[CapturedProcess], buffers: dict[int, Room]) -> None:
        buffers |= self._buffers.take({process.remote.pid: process.space.size_bytes for process in processes})
        by_thread: dict[int, list[Iterator[None]]] = {}
        for process in processes:
            if room := buffers.get(pid := process.remote.pid):
                runs = pages.first_of(process.space.runs, room.size_bytes)
                job = pages.fill_buffer(process.remote, process.space, runs, room.buffer)
                by_thread.setdefault(pid if len(runs) > _MOST_RUNS_IN_TURNS else 0, []).append(job)
        await to_the_end(*(self._run(in_turns, jobs) for jobs in by_thread.values()))
        for pid in [pid for pid, room in buffers.items() if room.buffer.is_recalled]:
            del buffers[pid]  # that process stays parked until it has been read

    def _on_read(self, frozen: FrozenImages) -> None:
        if frozen is self._frozen and self._release_when_read:
            self.release()

    def _on_stored(self, frozen: FrozenImages) -> None:
        self._buffers.keep(frozen.buffers)
        self._context.descriptors.note(Use.FILES, 0)
        if frozen is self._frozen:
            self._frozen = None
            if self._release_when_read:
                self.release()
        frozen.buffers.clear()

    def release(self) -> None:
        try:
            self._names.begin()
        except (CannotRestore, OSError) as error:
            return self._context.break_off(str(error))
        self._release_when_read = self._frozen is not None and self._frozen.needs_processes
        if not self._release_when_read:
            self._parked.release()
            self._parked = Parked()
            self._context.descriptors.note(Use.PROCESSES, 0)
            if self._tcp and not self._are_dead:
                self._tcp.go_on()

    async def close(self) -> None:
        await self._ids.close()
        await self._rank_parent.close()
        self._are_dead = True
        await self._head_starts.end({})
        self._names.close()
        if self._tcp:
            await self._tcp.close()
        await self._software.close()
        await together(entry.finishing for entry in self._ranks.values())
        self._frozen = None
        self.release()
        self._buffers.close()
        self._threads.shutdown(wait=False)
