"""The processes that one incarnation has on one node: starting them, and watching how they end."""

import asyncio
import contextlib
import dataclasses
import errno
import functools
import itertools
import logging
import os
import signal
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path

from towline.batch.variables import known_id
from towline.host.clock import now_s
from towline.host.native import NATIVE_DIR
from towline.host.tasks import Tasks, Wakeup, for_each, together
from towline.pilot import memory
from towline.pilot.contracts import CannotCut, NodeContext, Ranks, RankSetup, Stdio
from towline.pilot.fabric import spawn_server
from towline.pilot.fabric.environment import serial_setup, setup_for
from towline.pilot.fabric.part import prepare_serial_steps
from towline.pilot.fabric.spawn_request import CannotSpawn, SpawnRequest
from towline.pilot.files import Workspace
from towline.pilot.image import Processes, handlers
from towline.pilot.image.leftovers import (
    POLL_S,
    let_catch_up,
    names_of,
    only_wait_for_idle_tools,
)
from towline.pilot.image.limits import lowered
from towline.pilot.image.standard_tools import has_copied, is_copier, sizes_to_copy
from towline.pilot.node.cores import CoreClaim
from towline.pilot.node.environment import build_environment, find_executable, of_the_site
from towline.pilot.node.output import Output
from towline.pilot.node.scripts import step_notes
from towline.pilot.node.scripts.queue_desk import QueueDesk
from towline.pilot.node.scripts.script_start import STARTER, place_script, script_arguments, starter_argv
from towline.pilot.node.scripts.stand_ins import CannotLaunch, Launcher, StandIns
from towline.pilot.node.scripts.step_environment import launched_environment
from towline.pilot.node.scripts.step_shell import keeping_functions
from towline.pilot.node.scripts.withheld_stdin import WithheldStdin
from towline.pilot.node.step_table import NodeStep, StepTable
from towline.pilot.node.success.mpi_start import ModelMarks
from towline.pilot.node.verdict import Ending, with_stderr
from towline.pilot.node.watch.diagnosis import Diagnosis
from towline.pilot.node.watch.memory_limits import Allowance, MemoryLimits
from towline.pilot.node.watch.memory_use import overfills_node, use_above
from towline.pilot.process import job_input, layout, procfs
from towline.pilot.process.pids import rank_of
from towline.pilot.software.bundles import read_settings, read_submitter
from towline.pilot.software.queue_commands import STAND_IN
from towline.protocol.base import Digest
from towline.protocol.gang import Failure
from towline.protocol.levels import Since
from towline.protocol.queue_commands import STAND_INS
from towline.protocol.queue_nodes import scripts_node
from towline.protocol.settings import Submitter
from towline.protocol.spawned import is_spawned, root_rank_of
from towline.protocol.steps import MAIN, Step

log = logging.getLogger(__name__)

SHELL = Path("/bin/sh")
MEMORY_CHECK_S = 0.5
MAX_RUNNING_SPAWNED = 256  # of one rank
_STARTS_AT_ONCE = 32  # each holds three descriptors while it waits for the rank parent
_FORGET_POLL_S, _BACKGROUND_POLL_S = 0.05, 0.25
_REST_LIMIT_S, _COPY_LIMIT_S = 2.0, 10.0
_PROGRAM_ERRORS = (errno.ENOENT, errno.EACCES, errno.ENOEXEC, errno.ENOTDIR, errno.EISDIR, errno.E2BIG, errno.ELOOP)


class CannotStart(Exception):
    """The job itself is at fault."""


def _spawned_of(each: NodeStep) -> list[int]:
    return each.fabric.spawned() if each.fabric else []


class RankProcesses:
    """Processes go by their ids: see protocol/steps.py."""

    def __init__(
        self,
        context: NodeContext,
        files: Workspace,
        steps: StepTable,
        output: Output,
        claim: CoreClaim,
        bundle: Path | None,
    ) -> None:
        self._context, self._spec = context, context.launch.spec
        self._files, self._steps, self._output, self._claim, self._bundle = files, steps, output, claim, bundle
        free_cores, slots = iter(claim.cores), context.launch.nodes[context.node].ranks
        self._cores = {slot: list(itertools.islice(free_cores, self._spec.size_at(slot).cores)) for slot in slots}
        roots = {**files.roots, **({"bundle": bundle} if bundle else {})}
        self.processes: Ranks = Processes(context, roots, files, steps.step_of)
        if context.launch.early:
            self.processes.fill_ahead(lambda slot, pid: claim.bind(pid, self._cores.get(slot, ())))
        if any(each.step.is_serial and each.processes for each in steps):
            prepare_serial_steps(context)
        self._stdin = bundle / "stdin" if bundle else Path(os.devnull)  # what was piped to `towline run`, if anything
        if self._spec.stdin:
            self._stdin = files.cwd / self._spec.stdin
        self._withheld_stdin: WithheldStdin | None = None
        self._why_withheld = read_submitter(bundle).withheld_stdin if bundle else ""
        settings = read_settings(bundle)
        self._lowered_limits = tuple(lowered(settings.soft_limits).values()) if settings else ()
        self._statuses: dict[int, asyncio.Future[int]] = {}
        self._changes = Wakeup()
        self._tasks = Tasks(lambda error: context.break_off(f"the job's processes could not be served: {error!r}"))
        self.diagnosis = Diagnosis(context, self.processes, steps, self._tasks)
        self._spawn_listener = spawn_server.listen(context.run_dir)
        self._tasks.start(spawn_server.serve(self._spawn_listener, self._take_spawn))
        self.model_marks = None
        if self._spec.success and context.launch.level >= Since.SUCCESS_AFTER_START:
            self.model_marks = ModelMarks(context, files, steps, output, self._tasks)
        self._stand_ins = StandIns(context, self._identify, lambda: steps.launchers)
        self._desks_tasks = Tasks(lambda error: context.break_off(f"a queue's command was not served: {error!r}"))
        self._excused: set[int] = set()
        self._first_pids: dict[int, int | None] = {}  # on this node. A rank that was restored as ended is left out
        self._killed_steps: set[int] = set()
        self._spawning = asyncio.Lock()
        self._parked = False
        self._closing: asyncio.Future[None] | None = None
        self._oom_kills = memory.oom_kills()
        self._oom_seen_s: float | None = None

    def _name_of(self, process: int) -> str:
        return self._steps.of(process).step.name_of(process)

    async def spawn(self, each: NodeStep) -> None:
        step = each.step
        is_copied = step.number == MAIN and self._spec.queue and self._spec.queue.copy
        programs = (
            ()
            if step.request or is_copied
            else (step.programs[step.program_index(step.rank_of(p))] for p in each.processes)
        )
        for executable in {program.executable for program in programs if program.source == "input"}:
            await self._fetch(executable)
        start = functools.partial(self._launch if step.request else self._spawn, each)
        await for_each(each.processes, start, _STARTS_AT_ONCE)
        self._adopt(each.processes)

    async def load(self, running: Sequence[NodeStep], saved: Sequence[Digest]) -> None:
        """The processes stay parked. A step that is not `running` any more may have left helpers."""
        homes = {process for each in self._steps for process in each.processes}
        ranks = [process for each in running for process in (*each.processes, *_spawned_of(each))]
        earlier = [rank for rank in await self.processes.saved_ranks(saved) if root_rank_of(rank) in homes]
        if ranks := list(dict.fromkeys([*ranks, *earlier])):
            if any(map(self._gets_stdin, ranks)) and self._spec.stdin and self._stdin.exists():
                await self._files.materialize(self._stdin)
            await self.processes.load(saved, {rank: functools.partial(self._stdio, rank) for rank in ranks}, self._bind)
            self._parked = True
            self._adopt(ranks)

    async def _fetch(self, name: str) -> None:
        path = self._files.cwd / name
        await self._files.materialize(path)
        if not path.exists():
            raise CannotStart(f"{name} is not in the working directory")

    def _gets_stdin(self, process: int) -> bool:
        return process == self._steps.by_number[MAIN].step.first_id

    def _gets_withheld_stdin(self, process: int) -> bool:
        if (step := self._steps.of(process).step).inherited:
            return step.inherited.has_withheld_input and step.reads_input(step.rank_of(process))
        return bool(self._why_withheld) and self._gets_stdin(process)

    def _setups(self, each: NodeStep, process: int) -> list[RankSetup]:
        rank = each.step.rank_of(process)
        for_mpi = each.fabric.rank_setup(rank) if each.fabric else serial_setup(self._context.launch.level)
        return [self.processes.rank_setup(process), self._files.rank_setup(process), for_mpi]

    async def _spawn(self, each: NodeStep, process: int) -> None:
        step = each.step
        program = step.programs[step.program_index(step.rank_of(process))]
        if self._gets_stdin(process) and self._spec.stdin:
            await self._fetch(self._spec.stdin)
        env = self._environment(step, process, self._setups(each, process))
        if step.number != MAIN:
            program = keeping_functions(program, env)
        with self._starting(program.argv[0]):
            if self._spec.queue and step.number == MAIN:
                executable, argv = STARTER, starter_argv(self._spec, self._known_id(), env)
                self._files.note_given(script_arguments(self._spec), env)
            else:
                executable, argv = find_executable(program, self._files.cwd, self._bundle, env), program.argv
            if self._spec.batch and step.is_serial:
                env["PATH"] = f"{layout.RUN_DIR}/{STAND_INS}:{env['PATH']}"
            with self._stdio(process) as stdio:
                await self.processes.spawn(process, executable, argv, env, self._files.cwd, stdio)

    async def _launch(self, each: NodeStep, process: int) -> None:
        """The stand-in enters the rank's directory, and becomes its program."""
        step = each.step
        assert step.request and each.places
        program = step.request.programs[step.program_index(step.rank_of(process))]
        stdin = each.places.fill(program.input, step.rank_of(process))
        argv = ["towline-rank", *map(os.fsdecode, (program.directory, stdin, *program.argv))]
        env = self._environment(step, process, self._setups(each, process))
        with self._starting(argv[3]), self._stdio(process) as stdio:
            await self.processes.spawn(process, NATIVE_DIR / STAND_IN, argv, env, self._files.cwd, stdio)

    @contextlib.contextmanager
    def _starting(self, name: str) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            if error.errno not in (None, *_PROGRAM_ERRORS):
                raise
            site = self._context.launch.nodes[self._context.node].endpoint.site
            raise CannotStart(f"{name} could not be started at {site}: {error.strerror or error}") from None

    def open_desk(self, desk: QueueDesk) -> None:
        def first_variables(pid: int) -> dict[str, str] | None:
            each = self._steps.find(process) if (process := rank_of(pid)) is not None else None
            if process is None or not each or not each.step.is_serial:
                return None
            return self._environment(each.step, process, self._setups(each, process))

        if self._spec.queue:
            place_script(self._spec.queue, self._bundle, self._context.run_dir)
        desk.open(self._desks_tasks, read_submitter(self._bundle) if self._bundle else Submitter(), first_variables)

    async def _identify(self, pid: int) -> Launcher:
        process = rank_of(pid)
        step = self._steps.step_of(process) if process is not None else None
        if process is None or not step or not step.is_serial:
            who = step.name_of(process) if step and process is not None else "a process of no step"
            name = os.fsdecode(procfs.read(pid, "cmdline").split(b"\0")[0])
            raise CannotLaunch(
                f"{who} ran {name}, but a rank cannot launch a step. Call the program directly there, or submit the"
                " script with --batch, so that it runs once"
            )
        await self._await_start(process)
        return Launcher(owner=process, pid=self.processes.known_pid(process, pid))

    async def _await_start(self, process: int) -> None:
        """The news of it may come after the process's first call."""
        await self._changes.until(lambda: process in self._statuses)

    async def _take_spawn(self, caller: int, request: SpawnRequest) -> None:
        async with self._spawning:
            await self._serve_spawn(caller, request)

    async def _serve_spawn(self, caller: int, request: SpawnRequest) -> None:
        root_rank, cwd = root_rank_of(caller), self._files.cwd
        home = self._steps.find(root_rank)
        if not home or not home.fabric or home.step.number in self._killed_steps:
            raise CannotSpawn(f"only ranks may spawn processes, and this is {home.step.name if home else 'none'}")
        running = sum(not status.done() for each, status in self._family(root_rank).items() if each != root_rank)
        if running + request.count > MAX_RUNNING_SPAWNED:
            raise CannotSpawn(
                f"a rank and its offspring may have at most {MAX_RUNNING_SPAWNED} spawned processes at once, since"
                " these share the rank's node. Spawn from several ranks, or start them with the job: -n 8 a : -n 2 b",
                may_pass=request.count <= MAX_RUNNING_SPAWNED,  # processes that have just disconnected are about to end
            )
        counts = [command.count for command in request.commands]
        commands = [command for command in request.commands for _ in range(command.count)]
        for index, spawned_id in enumerate(home.fabric.add_spawned(root_rank, request.count)):
            setups = [self.processes.rank_setup(spawned_id), self._files.rank_setup(spawned_id)]
            setups.append(setup_for(counts, index, request.parent_port))
            env = self._environment(home.step, root_rank, setups)
            argv = commands[index].shell_argv
            try:
                with self._stdio(spawned_id) as stdio:
                    await self.processes.spawn(spawned_id, SHELL, argv, env, cwd, stdio)
            except OSError as error:
                self._context.fail(f"{self._name_of(spawned_id)} could not be started: {error.strerror}")
                raise CannotSpawn(str(error)) from None
            self._adopt([spawned_id])

    def _family(self, root_rank: int) -> dict[int, asyncio.Future[int]]:
        return {each: status for each, status in self._statuses.items() if root_rank_of(each) == root_rank}

    async def _forget_when_ended(self, each: NodeStep, spawned_id: int) -> None:
        """A failed process stays, to be judged. A cut must find a spawned process in all parts or in none."""
        assert each.fabric
        await asyncio.shield(self._statuses[spawned_id])
        while spawned_id in self._statuses and each.step.number not in self._killed_steps:
            if not self._ending(spawned_id).clean:
                return
            if not (self._parked or each.fabric.has_unsent(spawned_id)) and self.processes.forget(spawned_id):
                each.fabric.remove_spawned(spawned_id)
                self._files.forget_ranks([spawned_id])
                del self._statuses[spawned_id]
                return
            await asyncio.sleep(_FORGET_POLL_S)

    def has_started(self, each: NodeStep) -> bool:
        return each.processes[0] in self._statuses

    def _members_of(self, each: NodeStep) -> list[int]:
        return list(filter(each.step.includes, self._statuses))

    async def kill(self, each: NodeStep) -> list[str]:
        """Returns the names of the background processes that it has killed."""
        async with self._spawning:
            self._killed_steps.add(each.step.number)
        return await self.processes.kill(self._members_of(each))

    def forget(self, each: NodeStep) -> None:
        """Follows `kill`."""
        self.processes.drop(members := self._members_of(each))
        self._files.forget_ranks(members)
        for process in members:
            del self._statuses[process]
            self._first_pids.pop(process, None)
        self._excused.difference_update(members)
        self._killed_steps.remove(each.step.number)

    @contextlib.contextmanager
    def _stdio(self, process: int) -> Iterator[Stdio]:
        pipes = self._steps.of(process).pipes
        stdio = pipes.open(process) if pipes else Stdio(self._open_stdin(process), *self._output.open_pipes(process))
        try:
            if self._gets_withheld_stdin(process):
                self._withheld_stdin = self._withheld_stdin or WithheldStdin(self._context, self._why_withheld)
                path = bytes(self._withheld_stdin.path.unchecked)
                withheld = self._context.fence.open(path, os.O_RDONLY | job_input.MARK)
                os.dup2(withheld, stdio.stdin, inheritable=False)
                os.close(withheld)
            yield stdio
        finally:
            for fd in (stdio.stdin, stdio.stdout, stdio.stderr):
                os.close(fd)

    def _open_stdin(self, process: int) -> int:
        is_given = self._gets_stdin(process) and self._stdin.exists()  # a program may remove it
        source = self._stdin if is_given else Path(os.devnull)
        if not (fence := self._context.fence).may_read(bytes(source)):
            raise PermissionError(errno.EACCES, "its stdin leads to a place that is hidden from the job")
        return fence.open(bytes(source), os.O_RDONLY | job_input.MARK * (source == self._stdin))

    def _slot_of(self, process: int) -> int | None:
        """None unless it is a rank of an MPI world."""
        step = self._steps.step_of(process)
        return step.slot_of(step.rank_of(process)) if step and not (step.is_serial or is_spawned(process)) else None

    def _adopt(self, ranks: Sequence[int]) -> None:
        pids = self.processes.pids()
        spawned = {process: each for each in self._steps for process in _spawned_of(each)}
        families = {} if spawned.keys() >= set(ranks) else self.processes.families(set(ranks))
        for rank in ranks:
            self._statuses[rank] = asyncio.ensure_future(self.processes.wait(rank))
            self._statuses[rank].add_done_callback(lambda _: self._changes.notify())
            if rank in spawned:
                self._tasks.start(self._forget_when_ended(spawned[rank], rank))
            if pid := pids.get(rank):
                memory.sacrifice_first(pid)
            if rank not in spawned and (pid or not self._parked):
                self._first_pids[rank] = pid
            for pid in families.get(rank, ()):
                self._bind(rank, pid)
        self._changes.notify()

    def _bind(self, rank: int, pid: int) -> None:
        if (slot := self._slot_of(rank)) is not None and (step := self._steps.of(rank).step).has_own_cores:
            node = None if step.request else scripts_node(self._spec, self._context.launch.level)
            slots = node.slots if node else [slot]
            self._claim.bind(pid, [core for each in slots for core in self._cores.get(each, ())])

    async def park(self) -> None:
        if not self._parked:
            async with self.diagnosis.parking():
                await self.processes.park()
            self._parked = True

    async def come_to_rest(self) -> None:
        """Before a kill whose files are to be kept, so that it finds no process half way through changing one."""
        if self._statuses and self.processes.pids():
            with contextlib.suppress(CannotCut, TimeoutError):
                async with asyncio.timeout(_REST_LIMIT_S):
                    await self.park()

    async def watch_background(self, ranks: Sequence[int], tell: Callable[[list[str]], None]) -> None:
        """Once only background processes keep the step from ending here, `tell` keeps getting their names."""
        await together(map(self.processes.wait_for_first, ranks))
        while True:
            await asyncio.sleep(_BACKGROUND_POLL_S)
            waiting = [each for rank in ranks for each, status in self._family(rank).items() if not status.done()]
            names = [self.processes.awaited(each) for each in waiting]
            tell(sorted({name for each in names for name in each}) if all(names) else [])

    async def let_catch_up(self, each: NodeStep | None = None) -> None:
        """Before the step's end, or the job's: gives what copies output in the background time for its last lines."""
        ranks = self._members_of(each) if each and each.step.request else None
        if each and each.step.background == "killed":
            await self.processes.let_filters_finish(self._members_of(each))
        await let_catch_up(self.processes.leftovers(ranks) if self._statuses else [])
        if not each and self._statuses and not self._parked:
            await self._let_running_script_copy()
        if not each and self._statuses and not self._parked and any(map(is_copier, self.processes.leftovers())):
            await self.processes.kill(self._steps.by_number[MAIN].processes)  # what a failed script has left

    async def _let_running_script_copy(self) -> None:
        """If the job ends before its script does, the copier is not yet among the leftovers."""
        for pid in filter(is_copier, self.processes.pids().values()):
            sizes = sizes_to_copy(pid)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_COPY_LIMIT_S):
                    while not has_copied(pid, sizes):
                        await asyncio.sleep(POLL_S)

    def are_leftovers_idle(self) -> bool:
        return only_wait_for_idle_tools(self._awaited_pids())

    async def end_idle_tools(self) -> list[str]:
        return await self.processes.end_idle_tools(list(filter(self.processes.awaited, self._statuses)))

    def _awaited_pids(self) -> list[int]:
        ranks = list(filter(self.processes.awaited, self._statuses))
        return self.processes.leftovers(ranks) if ranks else []

    def leftover_names(self) -> list[str]:
        return names_of(self.processes.leftovers() if self._statuses else ())

    def _live_ranks(self) -> list[int]:
        return [rank for rank, pid in self.processes.pids().items() if pid and self._slot_of(rank) is not None]

    def signal_ranks(self, number: int) -> bool:
        """To the ranks of every step that runs. Returns whether there were any."""
        return self.signal(self._live_ranks(), number)

    def signal(self, ranks: Iterable[int], number: int) -> bool:
        """To each rank's process group, as mpiexec does. Returns whether any rank was left."""
        has_untraced = (self._context.run_dir / layout.UNTRACED_DIR).exists()
        pids = list(filter(None, map(self.processes.pids().get, ranks)))
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                group = os.getpgid(pid)
                if has_untraced:  # as in native/image/signals.c
                    os.killpg(group, number)
                os.killpg(group, handlers.stand_in_for(number))
        return bool(pids)

    def signal_script(self, number: int) -> None:
        """To the batch script's own process alone, as a queue does."""
        first = self.processes.pids().get(self._steps.by_number[MAIN].step.first_id)
        for pid in list(memory.family(first))[bool(self._spec.queue) :][:1] if first else ():  # past its starter
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, handlers.stand_in_for(number))

    def are_ready_for(self, number: int) -> bool | None:
        """Whether the ranks take the signal. None if none of them runs."""
        ranks, families = self._live_ranks(), self.processes.families()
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
        ending = found()[0]
        return dataclasses.replace(ending, crash=await self.diagnosis.crash_of(ending))

    def _ending(self, rank: int) -> Ending:
        each, status = self._steps.of(rank), self._statuses[rank].result()
        unfinished = each.fabric.rank_exited(rank) if each.fabric else None
        if each.fabric and each.fabric.aborted.done():
            return self.abort(each)
        run_dir, name, limits = self._context.run_dir, self._name_of(rank), self._lowered_limits
        if fault := step_notes.other_mpi_fault(run_dir, each.step, rank, self._spec.mpi):
            self._context.fail(fault)
        is_own_kill = status == -signal.SIGKILL and self._has_killed(each.step, rank)
        return Ending(name, rank, status, unfinished=unfinished, lowered_limits=limits, is_own_kill=is_own_kill)

    def _has_killed(self, step: Step, rank: int) -> bool:
        if (
            rank not in self._first_pids
        ):  # a checkpoint holds a killed rank only once that has been judged its own doing
            return bool(step.request) and not is_spawned(rank)
        return step_notes.has_killed(self._context.run_dir, step, self._first_pids[rank])

    def abort(self, each: NodeStep) -> Ending:
        assert each.fabric
        rank, code = each.fabric.aborted.result()
        return Ending(self._name_of(rank), rank, code, abort_code=code, lowered_limits=self._lowered_limits)

    def stderr_tail(self, process: int) -> str:
        """Empty for a launched step's, whose stderr has gone to its launcher."""
        each, queue = self._steps.find(process), self._spec.queue
        is_joined = bool(queue and queue.error and queue.error == queue.output and self._gets_stdin(process))
        return self._output.stderr_tail(process, is_joined=is_joined) if each and not each.pipes else ""

    def excuse(self, process: int) -> None:
        """Its failure is its own, and its step goes on without it."""
        self._excused.add(process)

    async def any_ended_badly(self) -> bool:
        """A checkpoint of such a process would bring its death back with every restore."""
        passed_over = self.processes.pids().keys() | self._excused
        ended = [status for rank, status in self._statuses.items() if rank not in passed_over]
        return any([await asyncio.shield(status) for status in ended])

    def _known_id(self) -> str:
        return known_id(self._spec, self._context.launch.incarnation.job, self._context.launch.level)

    def _environment(self, step: Step, root: int, setups: Sequence[RankSetup]) -> dict[str, str]:
        """For that rank of the step, or for a process that it spawns."""
        if places := self._steps.of(root).places:
            return launched_environment(self._spec, self._bundle, step, places, step.rank_of(root), setups)
        inherited = of_the_site(self._context.home.deployment, self._bundle)
        slot, job, level = self._slot_of(root), self._known_id(), self._context.launch.level
        return build_environment(self._spec, self._files.cwd, self._bundle, setups, inherited, slot, job, level)

    def resident_bytes(self) -> int:
        return sum(map(memory.resident_bytes, self.processes.pids().values()))

    def oom_killed(self) -> bool:
        """Whether the kernel has killed a process on this node for memory in the last moments."""
        if (kills := memory.oom_kills()) != self._oom_kills:
            self._oom_kills, self._oom_seen_s = kills, now_s()
        return self._oom_seen_s is not None and now_s() - self._oom_seen_s < 10 * MEMORY_CHECK_S

    async def outgrown_memory(self) -> tuple[int, Failure]:
        """Waits until ranks use more than their job or pilot asked for. Meanwhile it keeps `oom_killed` current."""
        limits = MemoryLimits(self._spec, self._context.launch.level)
        has_limits = any(self._spec.size_at(slot).memory_bytes for slot in self._cores)
        while True:
            await asyncio.sleep(MEMORY_CHECK_S)
            self.oom_killed()
            sharers: dict[Allowance, dict[int, list[int]]] = {}
            for rank, pids in self._processes_by_rank().items() if has_limits else ():
                if (slot := self._slot_of(rank)) is not None and not (each := self._steps.of(rank)).has_outgrown_memory:
                    sharers.setdefault(limits.allowance(each.step, slot), {})[rank] = pids
            for allowance, families in sharers.items():
                pids = [pid for family in families.values() for pid in family]
                if allowance.size_bytes and (used := await use_above(allowance.size_bytes, pids, self._context)):
                    text = functools.partial(allowance.excess_text, ranks=len(families), used_bytes=used)
                    if found := self._blame_largest(families, text):
                        return found
            if found := await self._has_overfilled_node():
                return found

    async def _has_overfilled_node(self) -> tuple[int, Failure] | None:
        def text(largest: str) -> str:
            return (
                f"{largest} ran out of memory: the job uses {entry.counted_bytes >> 20} MiB of a node that has"
                f" {int(entry.node.size_bytes) >> 20} MiB for all its jobs. Ask for its memory with --memory-per-rank"
            )

        entry, families = self._context.memory, {}
        for rank, pids in self._processes_by_rank().items() if entry.node.may_be_overfull() else ():
            if (each := self._steps.find(rank)) and not each.has_outgrown_memory:
                families[rank] = pids
        is_to_blame = await overfills_node([pid for pids in families.values() for pid in pids], self._context)
        return self._blame_largest(families, text) if is_to_blame else None

    def _blame_largest(
        self, families: Mapping[int, Sequence[int]], text: Callable[[str], str]
    ) -> tuple[int, Failure] | None:
        rank = max(families, key=lambda rank: sum(map(memory.own_bytes, families[rank])))
        if not (largest := self._steps.find(rank)):  # its step may have ended during the count
            return None
        largest.has_outgrown_memory = True
        return rank, Failure(text=with_stderr(text(self._name_of(rank)), self.stderr_tail(rank)))

    def _processes_by_rank(self) -> dict[int, list[int]]:
        """A job of an earlier release was never charged for orphans, or for the children of other threads."""
        families = self.processes.families()
        if self._context.launch.level < Since.CHARGED_ORPHANS:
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
        await self.diagnosis.close()
        self._spawn_listener.close()
        if self.model_marks:
            self.model_marks.close()
        if self._withheld_stdin:
            self._withheld_stdin.close()
        await self.processes.close()
        await self._stand_ins.close()  # last, or a script would see its launcher fail, and go on
        await self._desks_tasks.close()
        while self._statuses:
            self._statuses.popitem()[1].cancel()
