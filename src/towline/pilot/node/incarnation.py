"""One incarnation on one node. It does what its lead asks, as `protocol/gang.py` lays down."""

import asyncio
import contextlib
import dataclasses
import logging
from collections.abc import Callable
from pathlib import Path
from typing import Any, Literal

import msgspec

from towline.host.clock import Stopwatch
from towline.host.tasks import Tasks, Wakeup, together
from towline.net.channel import Channel
from towline.net.link import Link
from towline.pilot.contracts import NodeContext, Part
from towline.pilot.image.records import LacksFile, NodeIsBusy
from towline.pilot.node.arrivals import Arrivals
from towline.pilot.node.cut import HELPERS, IMAGES, NodeCut, NodeCuts
from towline.pilot.node.prefetch import PrimedReader
from towline.pilot.node.rank_processes import CannotStart
from towline.pilot.node.resources import NodeResources
from towline.pilot.node.user_events import NodeEvents
from towline.pilot.node.verdict import Ending, Loss, judge
from towline.pilot.software.bundles import unpack_bundle
from towline.protocol import gang
from towline.protocol.base import Refusal
from towline.protocol.gang import Failure, NodeState
from towline.protocol.orders import Broken, Launch, Report
from towline.protocol.snapshot import SNAPSHOT_VERSION, Follow, Phase, Snapshot
from towline.protocol.transfers import Urgency
from towline.protocol.versions import decode_versioned
from towline.store.api import StoreError

log = logging.getLogger(__name__)

FILES, FABRIC = "files", "fabric"
SIGNAL_SPREAD_S = 1.0  # a queue signals a pilot's processes one by one


class NodeIncarnation:
    def __init__(
        self, node_resources: NodeResources, launch: Launch, node: int, report: Callable[[Report], None]
    ) -> None:
        self._node_resources, self._launch, self._spec, self._report = node_resources, launch, launch.spec, report
        self.facts = {"job": launch.incarnation.job, "epoch": launch.incarnation.epoch}
        self._killing, self._cleanup = contextlib.AsyncExitStack(), contextlib.AsyncExitStack()
        self._tasks = Tasks(self.crash)
        self._changes = Wakeup()
        self._state = NodeState()
        self._broken = False
        self._lease_until_s = 0.0
        self._phase: Phase = "before"
        self.is_restored = self._has_parked_helpers = False
        self.former_signals = 0  # as in `Snapshot`
        self.lingered_s = 0.0  # likewise
        self._begun: dict[Phase, asyncio.Task[None]] = {}
        self._watchers = Tasks(self.crash)
        self._lead_channel: Channel | None = None
        self.makers = makers = node_resources.makers
        self._claim = makers.claim_cores(self._spec.slots_of(launch.nodes[node].ranks), node_resources.slots)
        self._cleanup.callback(self.release_cores)
        self._cleanup.callback(node_resources.software.use(launch.spec.bundle))
        run_dir = self._make_directory(node_resources.memory_dir)
        line = node_resources.peer_connections.open(launch, node)
        self._cuts = NodeCuts(launch.incarnation, node_resources.store, self._open_cut, line.dial_next_node)
        self._arrivals = Arrivals(node_resources.store)
        self._killing.callback(self._arrivals.stop_waiting)
        # A restore from the site's own storage yields to copies, which keep the scarcer links busy.
        is_at_hand = launch.resume and launch.nodes[node].endpoint.site in launch.resume.sites
        sites = [*(launch.resume.sites if launch.resume else ()), *launch.input_sites]
        self._source = node_resources.store.reader(sites, Urgency.MOVE if is_at_hand else Urgency.RESTART)
        self._reader = PrimedReader(self._source, self._arrivals)
        self._cleanup.callback(self._reader.chunks.clear)
        self._knows_its_start = False
        self._steps = Stopwatch()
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
            fail=lambda text: self._fail(Failure(text=text)),
            break_off=self._break_here,
            software_reader=self._source,
            fence=makers.fence(node_resources.home, launch, node),
        )
        self._cleanup.callback(self.context.fence.close)
        self._output = makers.output(self.context.data_dir / "output", self.context.reader, self._break_here)
        self._cleanup.callback(self._output.close)
        self.context.peers.listen(gang.PURPOSE, self._serve_lead)
        self._prepared = self._tasks.start(self._prepare())

    def _make_directory(self, parent: Path) -> Path:
        path = self.makers.make_directory(parent)
        self._cleanup.push_async_callback(asyncio.to_thread, self.makers.remove_directory, path)
        return path

    def resume_as(self, launch: Launch, *, awaits_copy: bool) -> None:
        """Gives the checkpoint to start from, or none. With `awaits_copy`, it reads only what has reached this site."""
        if not awaits_copy:
            self._arrivals.stop_waiting()
        self._launch.resume = launch.resume
        if not self._knows_its_start:
            self._knows_its_start = True
            self._reader.chunks.update(self._node_resources.prefetch.hand_over(launch.incarnation.job))
            self._changes.notify()

    @property
    def can_run(self) -> bool:
        return self._rank_processes.processes.can_run

    def release_cores(self) -> None:
        self._claim.release()

    def lease_until(self, instant_s: float) -> None:
        self._lease_until_s = max(self._lease_until_s, instant_s)
        self.context.page.lease_until(self._lease_until_s)
        self._changes.notify()

    def break_off(
        self, reason: str, cause: Literal["pilot", "network", "restore", "data"] = "pilot", lacking_site: str = ""
    ) -> None:
        """From here on this node helps with no cut and no exit."""
        if not self._broken:
            self._broken = True
            log.warning("broken: %s", reason, extra=self.facts)
            self._report(
                Broken(incarnation=self._launch.incarnation, reason=reason, cause=cause, lacking_site=lacking_site)
            )

    def _break_here(self, reason: str) -> None:
        """For what went wrong on this node. On a healthy pilot it may well recur, so it is tried only a few times."""
        self.break_off(reason, "restore" if self._node_resources.killed_at_s is None else "pilot")

    def crash(self, error: BaseException) -> None:
        if isinstance(error, CannotStart):
            self._fail(Failure(text=str(error), exit_status=127))
        elif isinstance(error, StoreError):
            self.break_off(f"its data could not be read: {error}", "data")
        elif isinstance(error, NodeIsBusy):
            self.break_off(str(error))
        elif isinstance(error, LacksFile):
            self.break_off(str(error), "restore", self._launch.nodes[self.context.node].endpoint.site)
        elif not self._broken:
            log.error("the incarnation cannot go on", exc_info=error, extra=self.facts)
            self._break_here(str(error) or repr(error))

    def _fail(self, failure: Failure) -> None:
        if self._state.failure is None:
            self._update(failure=failure)

    def _update(self, **changed: Any) -> None:
        if (state := msgspec.structs.replace(self._state, **changed)) != self._state:
            self._state = msgspec.structs.replace(state, version=state.version + 1)
            self._changes.notify()

    async def _serve_lead(self, node: int, link: Link) -> None:
        if node != 0:
            return link.close()
        if self._lead_channel:
            self._lead_channel.close()
        self._lead_channel = Channel(link, gang.Request, lambda _, request: self.handle(request))

    async def handle(self, request: gang.Request) -> Any:
        if isinstance(request, gang.Watch):
            await self._changes.until(lambda: self._state.version != request.since, request.wait_s)
            unreachable = self.fabric.unreachable() if self._begun else []
            self._update(leased=self.context.page.leased or not self._begun, unreachable=unreachable)
            return self._state
        await self._outcome(self._prepared)
        match request:
            case gang.Prepare():
                return self._phase
            case gang.Begin(phase=phase):
                if phase not in self._begun:
                    self._begun[phase] = self._tasks.start(self._begin(phase))
                return await self._outcome(self._begun[phase])
            case gang.Measure():
                traffic = msgspec.structs.asdict(self.fabric.profile())
                return msgspec.convert(traffic | {"resident_bytes": self._rank_processes.resident_bytes()}, gang.Usage)
            case gang.Search(text=text):
                return await self._output.contains(text)
            case gang.StopWaiting(for_output_too=for_output_too):
                self._rank_processes.processes.stop_waiting(for_output_too=for_output_too)
            case gang.ListReads():
                return self.files.input_reads_ns()
            case gang.SignalRanks() | gang.PlaceFiles() | gang.CheckHandlers():
                return await self._events.handle(request)
            case gang.CatchUp(allocate_s=allocate_s, copy_to=copy_to):
                if copy_to:
                    self._cuts.expect(self._rank_processes.resident_bytes(), copy_to, request.urgency)
                if allocate_s:
                    await self._rank_processes.processes.prepare_buffers(allocate_s)
                return await self.files.flush()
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
        self.files = self.makers.files(context)
        self._cleanup.push_async_callback(self.files.close)
        self.fabric = self.makers.fabric(
            dataclasses.replace(context, break_off=lambda why: self.break_off(why, "network"))
        )
        self._cleanup.push_async_callback(self.fabric.close)
        if launch.early:
            self.fabric.open()
        snapshot, _ = await together([self._start_parts(), self._open_rank_processes()])
        self._events = NodeEvents(self.files, self._rank_processes, self._tasks)
        self.former_signals = snapshot.former_signals if snapshot else 0
        ranks = [rank for phase in ("before", "ranks", "after") for rank in self._rank_processes.ranks_of(phase)]
        await self._output.start(ranks, snapshot.output if snapshot else [])
        if snapshot and IMAGES in snapshot.parts:
            with self.files.all_readable():
                await self._rank_processes.load(self._phase, snapshot.parts[IMAGES])
            self.is_restored, self.lingered_s = True, snapshot.lingered_s
        elif snapshot and HELPERS in snapshot.parts:
            with self.files.all_readable():
                await self._rank_processes.load_helpers(snapshot.parts[HELPERS])
            self._has_parked_helpers = True
        self._reader.chunks.clear()
        self._steps.note("processes")
        await self._changes.until(lambda: context.page.leased)
        self._steps.note("lease")
        log.info("ready", extra=self.facts | {"steps_s": self._steps.ends_s})

    async def _open_rank_processes(self) -> None:
        bundle = await self._unpack_bundle()
        await self.context.fence.build(self.context.run_dir, self.context.data_dir, bundle)
        self._rank_processes = self.makers.rank_processes(
            self.context, self.files, self.fabric, self._output, self._claim, bundle
        )
        self._killing.push_async_callback(self._rank_processes.close)
        self._steps.note("software")

    async def _start_parts(self) -> Snapshot | None:
        await self._changes.until(lambda: self._knows_its_start)
        self._steps.note("order")
        snapshot = None
        if resume := self._launch.resume:
            payload = await self._reader.get_manifest(resume.root)
            snapshot = decode_versioned("the checkpoint", payload, Snapshot, SNAPSHOT_VERSION)
        self._phase = snapshot.phase if snapshot else "before" if self._spec.before else "ranks"
        self._steps.note("snapshot")
        saved = snapshot.parts if snapshot else {}
        files = self.files.start([snapshot.files, *saved[FILES]] if snapshot else None)
        await together([files, self.fabric.start(saved.get(FABRIC))])
        self._steps.note("files and messages")
        return snapshot

    async def _unpack_bundle(self) -> Path | None:
        if self._spec.bundle is None:
            return None
        await self._node_resources.software.make_room(self.context.cache_dir)
        return await unpack_bundle(self._spec.bundle, self._source, self.context.cache_dir)

    async def _begin(self, phase: Phase) -> None:
        await self._changes.until(lambda: self.context.page.leased)
        if self.is_restored and phase == self._phase:
            self._rank_processes.release()
        else:
            self._phase, self.lingered_s = phase, 0.0
            if self._has_parked_helpers:
                self._has_parked_helpers = False
                self._rank_processes.release()
            await self._rank_processes.spawn(phase)
        self._watchers.start(self._watch_phase(phase))
        if phase == "ranks":
            self._watchers.start(self._watch_abort())
            self._watchers.start(self._watch_memory())

    async def _watch_phase(self, phase: Phase) -> None:
        async def succeeds(rank: int) -> bool:
            if not (ending := await self._rank_processes.ending(rank)).clean:
                await self._judge(ending)
            return ending.clean

        background = self._watchers.start(
            self._rank_processes.watch_background(phase, lambda names: self._update(awaited=names))
        )
        if all(await together(map(succeeds, self._rank_processes.ranks_of(phase)))):
            background.cancel()
            await self._rank_processes.let_catch_up()
            await self.files.flush()
            self._check_shield()
            if not self._broken:
                self._update(finished=phase, awaited=[])

    def _check_shield(self) -> None:
        """Once a queue's signal may have reached a program, no cut or exit of this epoch counts."""
        warned_at_s = self._node_resources.warned_at_s
        if warned_at_s is not None and self.files.may_have_been_signalled(warned_at_s - SIGNAL_SPREAD_S):
            self.break_off("the queue's signal may have reached a static or Go program, which this node cannot trace")

    async def _watch_memory(self) -> None:
        self._fail(await self._rank_processes.outgrown_memory())

    async def _watch_abort(self) -> None:
        await asyncio.shield(self.fabric.aborted)
        await self._judge(self._rank_processes.abort())

    async def _judge(self, ending: Ending) -> None:
        oom_killed = self._rank_processes.oom_killed()
        await asyncio.sleep(ending.grace_s)
        warned, stderr = self._node_resources.killed_at_s is not None, self._output.stderr_tail(ending.rank)
        verdict = judge(ending, warned=warned, oom_killed=oom_killed, stderr=stderr)
        if not isinstance(verdict, Loss):
            self._fail(verdict)
        elif self._state.failure is None:
            self.break_off(verdict.reason, verdict.cause)

    async def _open_cut(self, park: gang.Park) -> NodeCut:
        if park.final:
            await self._end_processes()
            self.files.prepare_output()
        if park.whole:
            for part in (self.files, self._rank_processes.processes, self._output):
                part.forget_stored()
        parts: dict[str, Part] = {FILES: self.files}
        if self._phase == "ranks" and not park.final:
            parts[FABRIC] = self.fabric
        return NodeCut(parts, None if park.final else self._rank_processes, self._output)

    async def _end_processes(self) -> None:
        for begun in self._begun.values():
            await asyncio.wait([begun])
        await self._watchers.close()
        self._update(killed=self._state.killed or self._rank_processes.leftover_names())
        await self._rank_processes.let_catch_up()
        await self._rank_processes.come_to_rest()
        await self._rank_processes.close()

    async def stop(self) -> None:
        """Returns once the processes are dead."""
        self._broken = True
        self.context.page.lease_until(0)
        self._node_resources.peer_connections.close(self._launch)
        if self._lead_channel:
            self._lead_channel.close()
        await self._tasks.close()
        await self._watchers.close()
        await self._killing.aclose()
        self.release_cores()

    async def clean_up(self) -> None:
        try:
            await self._cuts.close()
        finally:
            await self._cleanup.aclose()
