"""One incarnation on one node. It does what its lead asks, as `protocol/gang.py` lays down."""

import asyncio
import contextlib
import dataclasses
import functools
import logging
from collections.abc import Callable, Collection, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec

from towline.host.clock import Stopwatch, now_s
from towline.host.tasks import Tasks, Wakeup, together
from towline.pilot.accounts.descriptors import JobDescriptors
from towline.pilot.accounts.memory import JobMemory
from towline.pilot.contracts import NodeContext, Part
from towline.pilot.fabric.network.directory import incarnation_id
from towline.pilot.fabric.part import Fabric
from towline.pilot.image.limits import naming_the_limit
from towline.pilot.image.records import LacksFile, NodeIsBusy
from towline.pilot.node.arrivals import Arrivals, ReaderOfArrivals
from towline.pilot.node.branch import Branch
from towline.pilot.node.cut import HELPERS, IMAGES, NodeCut, NodeCuts
from towline.pilot.node.prefetch import Announcer, PageChunks, room_ahead_bytes
from towline.pilot.node.rank_processes import CannotStart
from towline.pilot.node.resources import NodeResources
from towline.pilot.node.scripts import saved_steps
from towline.pilot.node.scripts.queue_desk import QueueDesk
from towline.pilot.node.scripts.stand_ins import Launcher
from towline.pilot.node.snapshot_index import share_of
from towline.pilot.node.steps import NodeSteps, Surroundings
from towline.pilot.node.user_events import NodeEvents
from towline.pilot.node.verdict import Ending, Loss, judge
from towline.pilot.node.watch.pace import PaceMeter
from towline.pilot.run_directory import RunPath
from towline.pilot.software.bundles import unpack_bundle
from towline.protocol import delivery, gang
from towline.protocol.base import Digest, Refusal
from towline.protocol.causes import (
    DataUnreadable,
    Failure,
    FileLacking,
    NeedsWholeCells,
    NetworkFault,
    Node,
    NodeBreakage,
    NodeFault,
    NodeUnavailable,
    PrefersWholeCells,
)
from towline.protocol.gang import NodeState
from towline.protocol.looks import decode_looks
from towline.protocol.networks import TCP
from towline.protocol.orders import Broken, FormerNodes, Launch, Noted, Report
from towline.protocol.snapshot import Follow, Snapshot, decode_snapshot
from towline.protocol.spawned import root_rank_of
from towline.protocol.stacks import GetStacks
from towline.protocol.steps import MAIN, Step, planned_steps
from towline.protocol.transfers import Urgency
from towline.protocol.user_events import Sight
from towline.store.api import StoreError

log = logging.getLogger(__name__)

FILES = "files"
SIGNAL_SPREAD_S = 1.0  # a queue signals a pilot's processes one by one
_MOST_NOTES = 10


class NodeIncarnation:
    def __init__(
        self, node_resources: NodeResources, launch: Launch, node: int, report: Callable[[Report], None]
    ) -> None:
        self._node_resources, self._launch, self._spec, self._report = node_resources, launch, launch.spec, report
        self.facts = {"job": launch.incarnation.job, "epoch": launch.incarnation.epoch}
        self._killing, self._cleanup = contextlib.AsyncExitStack(), contextlib.AsyncExitStack()
        self._tasks = Tasks(self.crash)
        self._changes = Wakeup()
        self._name, self._network = launch.nodes[node].name, launch.nodes[node].network
        self._state = NodeState()
        self._broken = self.has_had_trouble = False
        self._notes: list[str] = []
        self._lease_until_s = self._next_line_s = 0.0
        self.first_step = planned_steps(launch.spec)[0].number  # the one to begin with, or to go on with
        self.is_restored = self._has_resumed = False
        self.launched = b""  # the lead's records of the steps that had been launched at the checkpoint
        self.former_signals = 0  # as in `Snapshot`
        self.lingered_s = self.stuck_s = 0.0  # likewise
        self.steps_begun = 0  # likewise
        self.sights: list[Sight] = []  # likewise
        self.killed: set[str] = set()  # likewise
        self.put: dict[bytes, int] = {}  # likewise
        self.put_logs: dict[int, str] = {}  # likewise
        self.makers = makers = node_resources.makers
        self._claim = makers.claim_cores(self._spec.slots_of(launch.nodes[node].ranks), node_resources.slots)
        self._cleanup.callback(self.release_cores)
        self._cleanup.callback(node_resources.software.use(launch.spec.bundle))
        run_dir = RunPath(self._make_directory(node_resources.memory_dir))
        self._line = line = node_resources.peer_connections.open(launch, node)
        line.listen(gang.PREFETCH_PURPOSE, (announcer := Announcer(self._slot_of)).serve)
        self._cuts = NodeCuts(launch.incarnation, node_resources.store, self._open_cut, announcer)
        self._cuts.on_error = node_resources.health.doubt
        # A restore from the site's own storage yields to copies, which keep the scarcer links busy.
        is_at_hand = launch.resume and launch.nodes[node].endpoint.site in launch.resume.sites
        sites = [*(launch.resume.sites if launch.resume else ()), *launch.input_sites]
        store, urgency = node_resources.store, Urgency.MOVE if is_at_hand else Urgency.RESTART
        self._source = store.node_reader(sites, urgency, node_resources.shared_chunks.get)
        arrivals = Arrivals(self._source)
        self._reader = ReaderOfArrivals(self._source, arrivals)
        cargo = store.cargo(room_ahead_bytes(node_resources, launch, node))
        self._pages = PageChunks(
            self._source.unshared(),
            arrivals,
            cargo,
            self._tasks,
            f"restore of {launch.incarnation.job}.{launch.incarnation.epoch}",
        )
        self._killing.callback(self._pages.stop_waiting)
        self._cleanup.callback(self._pages.free)
        self._cuts.restored = self._pages.named
        self._knows_its_start = self._reads_ahead = False
        self._times, self._pace = Stopwatch(), PaceMeter()
        self.context = NodeContext(
            launch=launch,
            node=node,
            home=node_resources.home,
            run_dir=run_dir,
            data_dir=self._make_directory(node_resources.disk_dir),
            cache_dir=node_resources.cache_dir,
            cores=self._claim.cores,
            page=makers.page(run_dir, launch.level),
            peers=line,
            reader=self._reader,
            fail=lambda text: self._fail(Failure(text=text, is_refusal=True)),
            break_off=self._break_here,
            software_reader=self._source,
            pages=self._pages,
            announce_image=announcer.note_image,
            avoid_site=lambda reason: self.break_off(reason, FileLacking),
            need_whole_cells=lambda text: self.break_off(text, NeedsWholeCells),
            prefer_whole_cells=lambda text: self.break_off(text, PrefersWholeCells),
            note=self._note,
            network_dir=self._hold_network_directory(),
            blame_provider=lambda why: self.break_off(why, functools.partial(NetworkFault, provider=self._network)),
            blame_disk=node_resources.health.note_refusal,
            fence=makers.fence(node_resources.home, launch, node),
            descriptors=self._descriptors_for(launch.nodes[node].ranks),
            memory=self._memory_for(launch.nodes[node].ranks),
        )
        self._cleanup.callback(self.context.fence.close)
        self.desk = QueueDesk(self.context)
        self._output = makers.output(self.context.data_dir / "output", self.context.reader, self._break_here)
        self._cleanup.callback(self._output.close)
        self.branch = Branch(self.context, self.handle, self._tasks)
        self._prepared = self._tasks.start(self._prepare())

    def _make_directory(self, parent: Path) -> Path:
        path = self.makers.make_directory(parent)
        self._cleanup.push_async_callback(asyncio.to_thread, self.makers.remove_directory, path)
        return path

    def _descriptors_for(self, ranks: Sequence[int]) -> JobDescriptors:
        def stop(reason: str, is_hopeless: bool) -> None:
            loop.call_soon_threadsafe(self.context.fail if is_hopeless else self._break_here, reason)

        loop, resources, spec = asyncio.get_running_loop(), self._node_resources, self._spec
        most_slots = min(resources.slots, spec.slots_of(range(min(spec.ranks, resources.slots))))
        return JobDescriptors(resources.descriptors, len(ranks), spec.slots_of(ranks), most_slots, stop)

    def _memory_for(self, ranks: Sequence[int]) -> JobMemory:
        resources, asked_bytes = self._node_resources, sum(self._spec.size_at(at).memory_bytes or 0 for at in ranks)
        return JobMemory(resources.memory, asked_bytes, min(1.0, self._spec.slots_of(ranks) / resources.slots))

    def _hold_network_directory(self) -> Path | None:
        if self._network == TCP or not (directory := self.makers.network_directory(incarnation_id(self._launch).hex)):
            return None
        self._cleanup.push_async_callback(asyncio.to_thread, directory.close)
        return directory.path

    def _slot_of(self, process: int) -> int:
        """What has no slot of its own, such as a script, goes with the node's first."""
        if (step := self.steps.table.step_of(root := root_rank_of(process))) and not step.is_serial:
            return step.slot_of(step.rank_of(root))
        return self._launch.nodes[self.context.node].ranks[0]

    def signal_script(self, number: int) -> None:
        self._rank_processes.signal_script(number)

    def read_ahead(self, former: FormerNodes) -> None:
        """Asks the nodes that have this one's slots now for the names of what they write."""
        if not (self._reads_ahead or self._knows_its_start):
            self._reads_ahead, own = True, set(self._launch.nodes[self.context.node].ranks)
            for node, place in enumerate(former.nodes):
                if slots := sorted(own.intersection(place.ranks)):
                    dial = functools.partial(self._line.dial_former_node, former, node)
                    self._tasks.start(self._pages.learn_from(dial, slots))

    def resume_as(self, launch: Launch, *, awaits_copy: bool) -> None:
        """Gives the checkpoint to start from, or none. With `awaits_copy`, it reads only what has reached this site."""
        self._launch.resume = launch.resume
        if not self._knows_its_start:
            self._knows_its_start = True
            self._changes.notify()
        if not awaits_copy:
            self._pages.stop_waiting()

    @property
    def can_run(self) -> bool:
        return self._rank_processes.processes.can_run

    def is_running(self, launcher: Launcher) -> bool:
        return self._rank_processes.processes.is_running(launcher.owner, launcher.pid)

    @property
    def runs_script(self) -> bool:
        return (
            self._spec.batch and self.steps.table.by_number[MAIN].step.first_id in self._rank_processes.processes.pids()
        )

    def resident_bytes(self) -> int:
        return self._rank_processes.resident_bytes()

    def release_cores(self) -> None:
        self._claim.release()

    def lease_until(self, instant_s: float) -> None:
        self._lease_until_s = max(self._lease_until_s, instant_s)
        self.context.page.lease_until(self._lease_until_s)
        self._changes.notify()

    def break_off(self, reason: str, kind: Callable[[str, Node], NodeBreakage] = NodeUnavailable) -> None:
        """From here on this node helps with no cut and no exit."""
        if not self._broken:
            self._broken = self.has_had_trouble = True
            log.warning("broken: %s", cause := kind(reason, self._name), extra=self.facts)
            self._report(Broken(incarnation=self._launch.incarnation, cause=cause))

    def _break_here(self, reason: str) -> None:
        """For what went wrong on this node. On a healthy pilot it may well recur, so it is tried only a few times."""
        self.break_off(reason, NodeFault if self._node_resources.killed_at_s is None else NodeUnavailable)

    def crash(self, error: BaseException) -> None:
        if isinstance(error, CannotStart):
            self._fail(Failure(text=str(error), exit_status=127))
        elif isinstance(error, StoreError):
            self.break_off(str(error), DataUnreadable)
        elif isinstance(error, NodeIsBusy):
            self.break_off(str(error))
        elif isinstance(error, LacksFile):
            self.break_off(str(error), FileLacking)
        elif not self._broken:
            log.error("the incarnation cannot go on", exc_info=error, extra=self.facts)
            self._break_here(naming_the_limit(error))

    def _note(self, text: str) -> None:
        if text not in self._notes and len(self._notes) < _MOST_NOTES:
            self._notes.append(text)
            self._report(Noted(incarnation=self._launch.incarnation, texts=list(self._notes)))

    def _fail(self, failure: Failure) -> None:
        self.has_had_trouble = True
        if self._state.failure is None:
            self._update(failure=msgspec.structs.replace(failure, node=self._name))

    def _update(self, **changed: Any) -> None:
        if (state := msgspec.structs.replace(self._state, **changed)) != self._state:
            self._state = msgspec.structs.replace(state, version=state.version + 1)
            self._changes.notify()

    def _note_last_line(self, *, at_once: bool) -> None:
        """Each change of the state travels up the gang's tree, so it is made only now and then."""
        if (at_once or now_s() >= self._next_line_s) and (line := self._output.last_line()) != self._state.last_line:
            self._next_line_s = now_s() + self.context.home.deployment.timing.last_line_gap_s
            self._update(last_line=line)

    async def handle(self, request: gang.Request) -> Any:
        if isinstance(request, gang.Watch):
            await self._changes.until(lambda: self._state.version != request.since, request.wait_s)
            unreachable = self.steps.look() if self._has_resumed else []
            self._update(leased=self.context.page.leased or not self._has_resumed, unreachable=unreachable)
            if self._has_resumed:
                must_save = self._node_resources.must_save(self._lease_until_s, self.resident_bytes)
                is_under_notice = must_save and self._node_resources.killed_at_s is not None
                self._update(must_save=must_save, is_under_notice=is_under_notice)
                self._note_last_line(at_once=request.since < 0 or self.context.node == 0)
            return self._state
        await self._outcome(self._prepared)
        match request:
            case gang.Prepare():
                return None
            case gang.Resume():
                return await self._resume()
            case gang.Begin():
                await self._changes.until(lambda: self.context.page.leased)
                return await self.steps.handle(request)
            case gang.Collect() | gang.Feed() | gang.SignalStep() | gang.Kill() | gang.Forget():
                return await self.steps.handle(request)
            case gang.Measure():
                traffic = msgspec.structs.asdict(self.steps.traffic())
                return msgspec.convert(traffic | {"resident_bytes": self.resident_bytes()}, gang.Usage)
            case gang.CheckProgress(asks_for_timers=asks_for_timers):
                return await self._rank_processes.diagnosis.progress(asks_for_timers)
            case GetStacks():
                return await self._rank_processes.diagnosis.stacks()
            case gang.MeasurePace():
                if not (pace := self._pace.look(counts := self.steps.counts())).exchanges_per_s and counts:
                    self._rank_processes.processes.look_for_suspended()
                return pace
            case gang.ListLooks(after=after):
                return self.context.looks[after:]
            case gang.Search(text=text, skips_traces=skips_traces):
                return await self._output.contains(text, skips_traces=skips_traces)
            case gang.CountPrograms():
                return self._output.most_programs()
            case gang.SearchBeforeStart(text=text):
                return await self._output.contained_before_start(text)
            case gang.FindErrors(known=known, within_s=within_s):
                return self._output.other_errors(range(self._spec.ranks), known, within_s)
            case gang.AreLeftoversIdle():
                return self._rank_processes.are_leftovers_idle()
            case gang.EndIdleTools():
                return await self._rank_processes.end_idle_tools()
            case gang.StopWaiting(for_output_too=for_output_too):
                self._rank_processes.processes.stop_waiting(for_output_too=for_output_too)
            case _ if isinstance(request, delivery.NodeRequest):
                return await self.files.dropping.answer(request)
            case gang.ListUnread():
                self.files.unread.add_copies(request.known)
                return self.files.unread.remaining()
            case gang.ListReads():
                return self.files.input_reads_ns(request.put)
            case gang.SignalRanks() | gang.PlaceFiles() | gang.CheckHandlers():
                return await self._events.handle(request)
            case gang.CatchUp(allocate_s=allocate_s, copy_to=copy_to):
                if copy_to:
                    self._cuts.expect(self._rank_processes.resident_bytes(), copy_to, request.urgency)
                if allocate_s:
                    await self._rank_processes.processes.prepare_buffers(allocate_s, request.urgency < Urgency.PERIODIC)
                return await self.files.flush()
            case gang.AwaitLines(lines=lines, wait_s=wait_s):
                return await self._output.await_lines(lines, wait_s)
            case Follow():
                return await self._output.follow(request)
            case _:
                answer = await self._cuts.step(request)
                if isinstance(request, gang.Freeze):
                    self._check_shield()
                if self._broken and not isinstance(request, gang.EndCut):
                    raise Refusal("the incarnation is broken", gang.PASSING)
                return answer

    async def _outcome(self, task: asyncio.Task[None]) -> None:
        await asyncio.wait([task])
        if task.cancelled() or task.exception():
            raise Refusal("the node could not start its part", gang.PASSING)

    async def _prepare(self) -> None:
        launch, context = self._launch, self.context
        if missing := self.makers.missing_cpu_flags(launch.cpu_flags):
            raise RuntimeError(f"this node's processor lacks {', '.join(missing)}")
        self._killing.enter_context(self._node_resources.memory.hosting(context.memory))
        self._killing.enter_context(self._node_resources.descriptors.hosting(context.descriptors))
        await context.descriptors.draw_for_ranks()
        self.files = self.makers.files(context)
        self._cleanup.push_async_callback(self.files.close)
        around = Surroundings(
            make_fabric=self._make_fabric,
            judge=self._judge,
            is_sound=self._is_sound,
            fail=self._fail,
            publish=lambda states: self._update(steps=states),
            crash=self.crash,
        )
        self.steps = NodeSteps(context, self.files, around)
        self._cleanup.push_async_callback(self.steps.close)
        if launch.early:
            self.steps.open_fabrics()
        snapshot, _ = await together([self._start_parts(), self._open_rank_processes()])
        self._events = NodeEvents(self.files, self._rank_processes, self._tasks)
        self.former_signals = snapshot.former_signals if snapshot else 0
        ranks = [process for each in self.steps.table if not each.pipes for process in each.processes]
        await self._output.start(ranks, snapshot.output if snapshot else [])
        # A checkpoint with the restart markers of an earlier release has images only of the helpers of `before`.
        if snapshot and (images := snapshot.parts.get(IMAGES) or snapshot.parts.get(HELPERS)):
            if IMAGES in snapshot.parts:
                self.is_restored, self.lingered_s, self.steps.current = True, snapshot.lingered_s, snapshot.step
                self.stuck_s = snapshot.stuck_s
                self.desk.state = snapshot.script or self.desk.state
                self.steps_begun, self.sights = snapshot.steps_begun, snapshot.sights
            with self.files.all_readable():
                await self._rank_processes.load(self.steps.running(), images)
        self._pages.free()
        self._times.note("processes")
        await self._changes.until(lambda: context.page.leased)
        self._times.note("lease")
        log.info("ready", extra=self.facts | {"steps_s": self._times.ends_s})

    def _make_fabric(self, step: Step) -> Fabric:
        context = dataclasses.replace(self.context, break_off=lambda why: self.break_off(why, NetworkFault))
        return self.makers.fabric(context, step)

    async def _open_rank_processes(self) -> None:
        bundle = await self._unpack_bundle()
        await self.context.fence.build(self.context.run_dir, self.context.data_dir, bundle, self.context.network_dir)
        if self.context.fence.is_up:
            self._tasks.start(self.context.fence.keep_current())
        self._rank_processes = self.steps.processes = self.makers.rank_processes(
            self.context, self.files, self.steps.table, self._output, self._claim, bundle
        )
        self._killing.push_async_callback(self._rank_processes.close)
        self._killing.push_async_callback(self.steps.stop)
        self._rank_processes.open_desk(self.desk)
        self._times.note("software")

    async def _start_parts(self) -> Snapshot | None:
        await self._changes.until(lambda: self._knows_its_start)
        self._times.note("order")
        snapshot = None
        if resume := self._launch.resume:
            snapshot = decode_snapshot("the checkpoint", await self._reader.get_manifest(resume.root))
            snapshot = share_of(snapshot, self._launch, self.context.node)
            self.first_step, self.killed, self.put = snapshot.step, set(snapshot.killed), snapshot.put
            self.put_logs = snapshot.put_logs
            if snapshot.unread:
                self.files.unread.paths |= snapshot.unread
            if snapshot.looks and self.context.node == 0:
                self.context.looks.extend(decode_looks(await self._reader.get_manifest(snapshot.looks)))
        self._times.note("snapshot")
        saved = snapshot.parts if snapshot else {}
        files = self.files.start([snapshot.files, *saved[FILES]] if snapshot else None)
        await together([files, self._start_steps(saved)])
        self._times.note("files and messages")
        return snapshot

    async def _start_steps(self, saved: Mapping[str, Sequence[Digest]]) -> None:
        launched = saved_steps.FrozenSteps([], b"")
        if saved_steps.PART in saved:
            launched = await saved_steps.read(saved[saved_steps.PART], self._reader, leads=self.context.node == 0)
        self.launched = launched.records
        await self.steps.start(launched.running, saved)

    async def _unpack_bundle(self) -> Path | None:
        if self._spec.bundle is None:
            return None
        await self._node_resources.software.make_room(self.context.cache_dir)
        return await unpack_bundle(self._spec.bundle, self._source, self.context.cache_dir)

    async def _resume(self) -> None:
        await self._changes.until(lambda: self.context.page.leased)
        if not self._has_resumed:
            self._has_resumed = True
            self.steps.resume()

    def _is_sound(self) -> bool:
        self._check_shield()
        return not self._broken

    def _check_shield(self) -> None:
        """Once a queue's signal may have reached a program, no cut or exit of this epoch counts."""
        warned_at_s = self._node_resources.warned_at_s
        if warned_at_s is not None and self.files.may_have_been_signalled(warned_at_s - SIGNAL_SPREAD_S):
            self.break_off("the queue's signal may have reached a static or Go program, which this node cannot trace")

    async def _judge(self, ending: Ending) -> Failure | None:
        oom_killed = self._rank_processes.oom_killed()
        await asyncio.sleep(ending.grace_s)
        warned, stderr = self._node_resources.killed_at_s is not None, self._rank_processes.stderr_tail(ending.rank)
        verdict = judge(ending, warned=warned, oom_killed=oom_killed, stderr=stderr)
        is_seen_by_script = self._spec.batch and isinstance(verdict, Failure)  # which may go on with less
        if is_seen_by_script and (ailment := await self._node_resources.health.examine()):
            verdict = Loss(f"{verdict}\nIts node is sick: {ailment.text}", NodeFault)
        if isinstance(verdict, Failure) and (purged := await self.files.find_purged()):
            verdict = Loss(purged, NodeFault)
        if not isinstance(verdict, Loss):
            return msgspec.structs.replace(verdict, process=ending.rank)
        if self._state.failure is None:
            self.break_off(verdict.reason, verdict.cause)
        return None

    def parts(self, *, final: bool) -> dict[str, Part]:
        return {FILES: self.files, **({} if final else self.steps.parts())}

    async def _open_cut(self, park: gang.Park, reclaimed: Collection[Digest]) -> NodeCut:
        if park.final:
            await self._end_processes()
            self.files.prepare_output()
        if park.whole:
            self.files.forget_stored()
            self._output.forget_stored()
            self._rank_processes.processes.forget_stored(reclaimed)
        return NodeCut(self.parts(final=park.final), None if park.final else self._rank_processes, self._output)

    async def _end_processes(self) -> None:
        await self.steps.stop_watching()
        self._update(killed=self._state.killed or self._rank_processes.leftover_names())
        await self._rank_processes.let_catch_up()
        await self._rank_processes.come_to_rest()
        await self._rank_processes.close()

    async def stop(self) -> None:
        """Returns once the processes are dead."""
        self._broken = True
        self.context.page.lease_until(0)
        self._node_resources.peer_connections.close(self._launch)
        self.branch.close()
        await self._tasks.close()
        await self._killing.aclose()
        self.release_cores()

    async def clean_up(self) -> None:
        try:
            await self._cuts.close()
        finally:
            await self._cleanup.aclose()
