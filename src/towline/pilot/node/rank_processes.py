"""The processes that one incarnation has on one node: starting them, and watching how they end."""

import asyncio
import contextlib
import errno
import itertools
import logging
import os
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from towline.host.clock import now_s
from towline.host.tasks import Tasks, Wakeup, together
from towline.pilot import memory
from towline.pilot.contracts import CannotCut, NodeContext, Ranks, RankSetup, Stdio
from towline.pilot.fabric import Fabric, spawn_server
from towline.pilot.fabric.environment import setup_for
from towline.pilot.fabric.spawn_request import CannotSpawn, SpawnRequest
from towline.pilot.files import Workspace
from towline.pilot.image import Processes, handlers, job_input, layout
from towline.pilot.image.leftovers import let_catch_up, names_of
from towline.pilot.image.limits import lowered
from towline.pilot.node.cores import CoreClaim
from towline.pilot.node.environment import build_environment, find_executable, of_the_site
from towline.pilot.node.memory_use import use_above
from towline.pilot.node.output import Output
from towline.pilot.node.verdict import Ending, with_stderr
from towline.pilot.software.bundles import read_settings
from towline.protocol.base import Digest
from towline.protocol.gang import Failure
from towline.protocol.snapshot import Phase
from towline.protocol.spawned import name_of, root_rank_of

log = logging.getLogger(__name__)

SHELL = Path("/bin/sh")
MEMORY_CHECK_S = 0.5
MAX_RUNNING_SPAWNED = 256  # of one rank
_FORGET_POLL_S, _BACKGROUND_POLL_S = 0.05, 0.25
_REST_LIMIT_S = 2.0
_PROGRAM_ERRORS = (errno.ENOENT, errno.EACCES, errno.ENOEXEC, errno.ENOTDIR, errno.EISDIR, errno.E2BIG, errno.ELOOP)


class CannotStart(Exception):
    """The job itself is at fault."""


class RankProcesses:
    """The `before` and `after` steps run on the lead's node, as if they were the ranks -1 and N."""

    def __init__(
        self,
        context: NodeContext,
        files: Workspace,
        fabric: Fabric,
        output: Output,
        claim: CoreClaim,
        bundle: Path | None,
    ) -> None:
        self._context, self._spec = context, context.launch.spec
        self._files, self._fabric, self._output, self._claim, self._bundle = files, fabric, output, claim, bundle
        self._mpi_ranks = context.launch.nodes[context.node].ranks
        self.processes: Ranks = Processes(context, {**files.roots, **({"bundle": bundle} if bundle else {})}, files)
        self._stdin = bundle / "stdin" if bundle else Path(os.devnull)  # what was piped to `towline run`, if anything
        if self._spec.stdin:
            self._stdin = files.cwd / self._spec.stdin
        settings = read_settings(bundle)
        self._lowered_limits = tuple(lowered(settings.soft_limits).values()) if settings else ()
        self._statuses: dict[int, asyncio.Future[int]] = {}
        self._changes = Wakeup()
        self._tasks = Tasks(lambda error: context.break_off(f"spawned processes could not be served: {error!r}"))
        self._spawn_listener = spawn_server.listen(context.run_dir)
        self._tasks.start(spawn_server.serve(self._spawn_listener, self._serve_spawn))
        self._parked = False
        self._closing: asyncio.Future[None] | None = None
        self._oom_kills = memory.oom_kills()
        self._oom_seen_s: float | None = None

    def ranks_of(self, phase: Phase) -> Sequence[int]:
        if phase == "ranks":
            return self._mpi_ranks
        command, rank = (self._spec.before, -1) if phase == "before" else (self._spec.after, self._spec.ranks)
        return [rank] if command and self._context.node == 0 else []

    def name_of(self, rank: int) -> str:
        return {-1: "the `before` step", self._spec.ranks: "the `after` step"}.get(rank) or name_of(rank)

    async def spawn(self, phase: Phase) -> None:
        ranks = self.ranks_of(phase)
        if phase == "ranks":
            programs = (self._spec.program_of(rank) for rank in ranks)
            for executable in {program.executable for program in programs if program.source == "input"}:
                await self._fetch(executable)
        await together(map(self._spawn, ranks))
        self._adopt(ranks)

    async def load(self, phase: Phase, saved: Sequence[Digest]) -> None:
        """The processes stay parked. Those of an earlier phase may have left helpers running."""
        homes = {*self.ranks_of("before"), *self._mpi_ranks}
        ranks = [*self.ranks_of(phase), *self._fabric.spawned()]
        earlier = [rank for rank in await self.processes.saved_ranks(saved) if root_rank_of(rank) in homes]
        if ranks := list(dict.fromkeys([*ranks, *earlier])):
            if 0 in ranks and self._spec.stdin and self._stdin.exists():
                await self._files.materialize(self._stdin)
            with contextlib.ExitStack() as stack:
                stdio = {rank: stack.enter_context(self._stdio(rank)) for rank in ranks}
                await self.processes.load(saved, stdio)
            self._parked = True
            self._adopt(ranks)

    async def load_helpers(self, saved: Sequence[Digest]) -> None:
        """For a checkpoint with the restart markers of an earlier release. They stay parked."""
        await self.processes.saved_ranks(saved)
        if self.ranks_of("before"):
            await self.load("before", saved)

    async def _fetch(self, name: str) -> None:
        path = self._files.cwd / name
        await self._files.materialize(path)
        if not path.exists():
            raise CannotStart(f"{name} is not in the working directory")

    async def _spawn(self, rank: int) -> None:
        cwd = self._files.cwd
        setups = [self.processes.rank_setup(rank), self._files.rank_setup(rank), self._fabric.rank_setup(rank)]
        if is_step := not 0 <= rank < self._spec.ranks:
            argv = ["sh", "-e", "-c", (self._spec.before if rank < 0 else self._spec.after) or ""]
        else:
            argv = self._spec.program_of(rank).argv
        if rank == 0 and self._spec.stdin:
            await self._fetch(self._spec.stdin)
        env = self._environment(cwd, setups, None if is_step else rank)
        try:
            executable = SHELL if is_step else find_executable(self._spec.program_of(rank), cwd, self._bundle, env)
            with self._stdio(rank) as stdio:
                await self.processes.spawn(rank, executable, argv, env, cwd, stdio)
        except OSError as error:
            if error.errno not in (None, *_PROGRAM_ERRORS):
                raise
            site = self._context.launch.nodes[self._context.node].endpoint.site
            raise CannotStart(f"{argv[0]} could not be started at {site}: {error.strerror or error}") from None

    async def _serve_spawn(self, caller: int, request: SpawnRequest) -> None:
        root_rank, cwd = root_rank_of(caller), self._files.cwd
        if root_rank not in self._mpi_ranks:
            raise CannotSpawn(f"only the job's ranks may spawn processes, and this is {self.name_of(root_rank)}")
        running = sum(not status.done() for each, status in self._family(root_rank).items() if each != root_rank)
        if running + request.count > MAX_RUNNING_SPAWNED:
            raise CannotSpawn(
                f"a rank and its offspring may have at most {MAX_RUNNING_SPAWNED} spawned processes at once, since"
                " these share the rank's node. Spawn from several ranks, or start them with the job: -n 8 a : -n 2 b",
                may_pass=request.count <= MAX_RUNNING_SPAWNED,  # processes that have just disconnected are about to end
            )
        counts = [command.count for command in request.commands]
        commands = [command for command in request.commands for _ in range(command.count)]
        for index, spawned_id in enumerate(self._fabric.add_spawned(root_rank, request.count)):
            setups = [self.processes.rank_setup(spawned_id), self._files.rank_setup(spawned_id)]
            setups.append(setup_for(counts, index, request.parent_port))
            env = self._environment(cwd, setups, root_rank)
            argv = commands[index].shell_argv
            try:
                with self._stdio(spawned_id) as stdio:
                    await self.processes.spawn(spawned_id, SHELL, argv, env, cwd, stdio)
            except OSError as error:
                self._context.fail(f"{name_of(spawned_id)} could not be started: {error.strerror}")
                raise CannotSpawn(str(error)) from None
            self._adopt([spawned_id])

    def _family(self, root_rank: int) -> dict[int, asyncio.Future[int]]:
        return {each: status for each, status in self._statuses.items() if root_rank_of(each) == root_rank}

    async def _forget_when_ended(self, spawned_id: int) -> None:
        """A failed process stays, to be judged. A cut must find a spawned process in all parts or in none."""
        await asyncio.shield(self._statuses[spawned_id])
        if self._ending(spawned_id).clean:
            while self._parked or self._fabric.has_unsent(spawned_id) or not self.processes.forget(spawned_id):
                await asyncio.sleep(_FORGET_POLL_S)
            self._fabric.remove_spawned(spawned_id)
            del self._statuses[spawned_id]

    @contextlib.contextmanager
    def _stdio(self, rank: int) -> Iterator[Stdio]:
        source = self._stdin if rank == 0 and self._stdin.exists() else Path(os.devnull)  # a program may remove it
        if not (fence := self._context.fence).may_read(bytes(source)):
            raise PermissionError(errno.EACCES, "its stdin leads to a place that is hidden from the job")
        stdin = fence.open(bytes(source), os.O_RDONLY | job_input.MARK * (source == self._stdin))
        fds = (stdin, *self._output.open_pipes(rank))
        try:
            yield Stdio(*fds)
        finally:
            for fd in fds:
                os.close(fd)

    def _adopt(self, ranks: Sequence[int]) -> None:
        pids, free_cores = self.processes.pids(), iter(self._claim.cores)
        spawned = set(self._fabric.spawned())
        families = {} if spawned.issuperset(ranks) else self.processes.families()
        for rank in ranks:
            cores = (
                list(itertools.islice(free_cores, self._spec.size_at(rank).cores)) if rank in self._mpi_ranks else []
            )
            self._statuses[rank] = asyncio.ensure_future(self.processes.wait(rank))
            self._statuses[rank].add_done_callback(lambda _: self._changes.notify())
            if rank in spawned:
                self._tasks.start(self._forget_when_ended(rank))
            if pid := pids.get(rank):
                memory.sacrifice_first(pid)
            for pid in families.get(rank, ()):
                self._claim.bind(pid, cores)

    async def park(self) -> None:
        if not self._parked:
            await self.processes.park()
            self._parked = True

    async def come_to_rest(self) -> None:
        """Before a kill whose files are to be kept, so that it finds no process half way through changing one."""
        if self._statuses and self.processes.pids():
            with contextlib.suppress(CannotCut, TimeoutError):
                async with asyncio.timeout(_REST_LIMIT_S):
                    await self.park()

    async def watch_background(self, phase: Phase, tell: Callable[[list[str]], None]) -> None:
        """Once only background processes keep the phase from ending here, `tell` keeps getting their names."""
        ranks = self.ranks_of(phase)
        await together(map(self.processes.wait_for_first, ranks))
        while True:
            await asyncio.sleep(_BACKGROUND_POLL_S)
            waiting = [each for rank in ranks for each, status in self._family(rank).items() if not status.done()]
            names = [self.processes.awaited(each) for each in waiting]
            tell(sorted({name for each in names for name in each}) if all(names) else [])

    async def let_catch_up(self) -> None:
        await let_catch_up(self.processes.leftovers() if self._statuses else [])

    def leftover_names(self) -> list[str]:
        return names_of(self.processes.leftovers() if self._statuses else ())

    def signal_ranks(self, number: int) -> bool:
        """To each rank's process group, as mpiexec does. Returns whether any rank was left."""
        has_untraced = (self._context.run_dir / layout.UNTRACED_DIR).exists()
        pids = [pid for rank, pid in self.processes.pids().items() if pid and rank in self._mpi_ranks]
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                group = os.getpgid(pid)
                if has_untraced:  # as in native/image/signals.c
                    os.killpg(group, number)
                os.killpg(group, handlers.stand_in_for(number))
        return bool(pids)

    def are_ready_for(self, number: int) -> bool | None:
        """Whether the ranks take the signal. None if none of them runs."""
        live, families = self.processes.pids(), self.processes.families()
        ranks = [rank for rank in self._mpi_ranks if live.get(rank)]
        return all(handlers.is_ready_for(number, families.get(rank, ())) for rank in ranks) if ranks else None

    def release(self) -> None:
        self._parked = False
        self.processes.release()

    async def ending(self, rank: int) -> Ending:
        """The first bad ending among the rank and its spawned processes, or else the rank's own once all have ended."""

        def found() -> list[Ending]:
            family = self._family(rank)
            endings = [self._ending(each) for each, status in family.items() if status.done()]
            return [ending for ending in endings if not ending.clean] or (
                endings if len(endings) == len(family) else []
            )

        await self._changes.until(found)
        return found()[0]

    def _ending(self, rank: int) -> Ending:
        status = self._statuses[rank].result()
        unfinished = self._fabric.rank_exited(rank) if root_rank_of(rank) in self._mpi_ranks else None
        if self._fabric.aborted.done():
            return self.abort()
        return Ending(self.name_of(rank), rank, status, unfinished=unfinished, lowered_limits=self._lowered_limits)

    def abort(self) -> Ending:
        rank, code = self._fabric.aborted.result()
        return Ending(self.name_of(rank), rank, code, abort_code=code, lowered_limits=self._lowered_limits)

    async def any_ended_badly(self) -> bool:
        """A checkpoint of such a process would bring its death back with every restore."""
        live = self.processes.pids()
        return any([await asyncio.shield(status) for rank, status in list(self._statuses.items()) if rank not in live])

    def _environment(self, cwd: Path, setups: Sequence[RankSetup], rank: int | None) -> dict[str, str]:
        inherited = of_the_site(self._context.home.deployment, self._bundle)
        return build_environment(self._spec, cwd, self._bundle, setups, inherited, rank)

    def resident_bytes(self) -> int:
        return sum(map(memory.resident_bytes, self.processes.pids().values()))

    def oom_killed(self) -> bool:
        """Whether the kernel has killed a process on this node for memory in the last moments."""
        if (kills := memory.oom_kills()) != self._oom_kills:
            self._oom_kills, self._oom_seen_s = kills, now_s()
        return self._oom_seen_s is not None and now_s() - self._oom_seen_s < 10 * MEMORY_CHECK_S

    async def outgrown_memory(self) -> Failure:
        """Waits until a rank uses more than the job asked for. Meanwhile it keeps `oom_killed` up to date."""
        limits = {rank: limit for rank in self._mpi_ranks if (limit := self._spec.size_at(rank).memory_bytes)}
        while True:
            await asyncio.sleep(MEMORY_CHECK_S)
            self.oom_killed()
            for rank, pids in self._processes_by_rank().items() if limits else ():
                if (limit_bytes := limits.get(rank)) and (used := await use_above(limit_bytes, pids, self._context)):
                    text = f"rank {rank} ran out of memory: it uses {used >> 20} MiB of {limit_bytes >> 20} asked for"
                    return Failure(text=with_stderr(text, self._output.stderr_tail(rank)))

    def _processes_by_rank(self) -> dict[int, list[int]]:
        """A job of an earlier release was never charged for orphans, or for the children of other threads."""
        families = self.processes.families()
        if self._context.launch.level < 2:
            families = {rank: list(memory.family(pid)) for rank, pid in self.processes.pids().items()}
        by_rank: dict[int, list[int]] = {}
        for each, pids in families.items():
            by_rank.setdefault(root_rank_of(each), []).extend(pids)
        return by_rank

    async def close(self) -> None:
        """May be called again."""
        self._closing = self._closing or asyncio.ensure_future(self._close())
        await asyncio.shield(self._closing)

    async def _close(self) -> None:
        await self._tasks.close()
        self._spawn_listener.close()
        await self.processes.close()
        while self._statuses:
            self._statuses.popitem()[1].cancel()
