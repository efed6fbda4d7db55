"""The lead's side of a cut: it takes all nodes through the steps, and writes the root manifest.

Parked ranks are a second copy of their cut. So if such a cut needs something of a server that is hung or quiet, it is
taken again at once, and the nodes write only what the sound servers lack. The last try waits for that server.
"""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import Any, NoReturn

import msgspec

from towline.host.backoff import growing_waits
from towline.host.clock import Stopwatch, now_s
from towline.host.tasks import Wakeup, first_of, together
from towline.pilot.contracts import CannotCut
from towline.pilot.lead.deliveries import Deliveries, DeliveryFacts
from towline.pilot.lead.gang import Gang
from towline.pilot.lead.looks import GangLooks
from towline.pilot.lead.unread import note_unread_files
from towline.pilot.node.cut import ABORTED, site_to_write
from towline.pilot.node.incarnation import FILES
from towline.pilot.node.scripts import saved_steps
from towline.pilot.node.snapshot_index import write_index
from towline.protocol import gang
from towline.protocol.base import Digest, Refusal
from towline.protocol.causes import CutProblem, Node
from towline.protocol.jobs import Stored
from towline.protocol.queue_calls import ScriptState
from towline.protocol.snapshot import SNAPSHOT_VERSION, Snapshot
from towline.protocol.steps import Step
from towline.protocol.store import Hold
from towline.protocol.transfers import Priority, Urgency
from towline.protocol.user_events import Position
from towline.store.api import ServerId, StoreError
from towline.store.client import StoreClient

_MOST_TRIES = 3  # of one cut, since a swamped server is quiet too
_REPEAT_PATIENCE_S = 2.0

log = logging.getLogger(__name__)


class _Gap(Exception):
    """A part of a cut is not in prompt reach."""


@dataclass(frozen=True)
class Capture:
    """What all nodes have frozen at one instant."""

    attempt: int
    step: int  # the planned one
    launched: saved_steps.FrozenSteps | None
    final: bool
    pause_s: float
    lingered_s: float
    stuck_s: float
    position: Position
    times: Stopwatch
    delivery: DeliveryFacts
    script: ScriptState


@dataclass(frozen=True)
class Written:
    stored: Stored
    size_bytes: int  # all that it reaches
    written_bytes: int  # of that, what is new
    left_behind: list[str]
    holders: list[ServerId]  # as in `CutStored`
    capture: Capture  # a later one than was given, if the cut was taken again


class Cutter:
    """There is one capture at a time: a new attempt ends the last one at every node."""

    def __init__(
        self,
        nodes: Gang,
        store: StoreClient,
        deliveries: Deliveries,
        freeze_steps: Callable[[], Awaitable[saved_steps.FrozenSteps | None]],
    ) -> None:
        self._gang, self._store, self._freeze_steps = nodes, store, freeze_steps
        self._timing = nodes.own.context.home.deployment.timing
        self.looks, self.deliveries = GangLooks(nodes), deliveries
        self._attempt = 0
        self._turn = asyncio.Lock()
        self._is_parked, self._thawed = False, Wakeup()
        self._refused_bytes = 0  # the least that the last cut which failed would have written
        self._refused_by: Node | None = None
        self._whole_owed = self._is_whole = False
        self._written_at: set[str] = set()  # by the cuts that the next may build on

    def start_afresh(self) -> None:
        """The next capture builds on no earlier cut."""
        self._whole_owed = True

    async def begin(self, step: Step, count: Callable[[], None]) -> None:
        """For a planned step. No cut may find some nodes in one and some in the next."""
        async with self._turn:
            count()
            await self._gang.ask_all(gang.Begin(step=step))

    @contextlib.asynccontextmanager
    async def between_cuts(self) -> AsyncIterator[None]:
        """No cut begins inside it, and none has left the processes parked."""
        while True:
            await self._thawed.until(lambda: not self._is_parked)
            async with self._turn:
                if not self._is_parked:
                    yield
                    return

    async def park(self) -> None:
        """Keeps the processes still until `end` or the next capture. Raises CannotCut with them running."""
        async with self._turn, self._ended_on_refusal(), asyncio.timeout(self._timing.patience_s):
            self._attempt, self._is_parked = self._attempt + 1, True
            await self._gang.ask_all(gang.Park(attempt=self._attempt), gang.CutStatus)

    async def capture(
        self,
        *,
        stay_parked: bool = False,
        final: bool = False,
        patience_s: float = 0.0,
        copy_to: Sequence[str] = (),
        urgency: Urgency = Urgency.RESTART,
        cut: int | None = None,
    ) -> Capture:
        """Tries again for `patience_s`, then raises CannotCut with the ranks running. Follow it with `end`.

        With `cut` it must be stored under that number. It may reuse a try for which the ranks are still parked.
        """
        give_up_s = now_s() + patience_s
        if final and not await self._store.all_answer(sorted(self._written_at)):  # no later cut could make up for it
            self.start_afresh()
        for backoff_s in growing_waits(growth=2):
            started_s, reclaims = now_s(), False
            try:
                async with self._turn, self._ended_on_refusal():
                    if cut is not None and (reclaims := self._whole_owed and self._is_parked):
                        reclaim = gang.Reclaim(attempt=self._attempt, cut=cut, copy_to=list(copy_to), urgency=urgency)
                        await self._gang.ask_all(reclaim)
                    return await self._capture(stay_parked, final, copy_to, urgency, reclaims)
            except CannotCut as error:
                self._whole_owed |= reclaims  # what the nodes have kept is held only for this cut
                if error.lasting or now_s() >= give_up_s:
                    raise
            # The ranks must get most of the time, or they would never reach a point where a cut is possible.
            await asyncio.sleep(max(now_s() - started_s, backoff_s))
        raise AssertionError

    async def _capture(
        self, stay_parked: bool, final: bool, copy_to: Sequence[str], urgency: Urgency, has_reclaimed: bool
    ) -> Capture:
        times = Stopwatch()
        await self.deliveries.finish_dropping()
        if not final:
            allocate_s = 0.0 if stay_parked else self._timing.cut_allocation_s
            async with asyncio.timeout(self._timing.patience_s):  # or the parked ranks would wait for the backlog
                await self._gang.ask_all(gang.CatchUp(allocate_s=allocate_s, copy_to=list(copy_to), urgency=urgency))
        times.note("catch up")
        self._attempt += 1
        attempt, started_s = self._attempt, now_s()
        park = gang.Park(attempt=attempt, final=final, whole=self._whole_owed, keeps_reclaimed=has_reclaimed)
        self._is_whole, self._is_parked = park.whole, True
        async with asyncio.timeout(None if final else self._timing.patience_s):
            statuses = await self._gang.ask_all(park, gang.CutStatus)
            times.note("park")
            if park.whole:
                self._whole_owed, self._written_at = False, set()
            for name, part in self._gang.own.parts(final=final).items():
                if not part.may_cut([node.parts[name] for node in statuses if name in node.parts]):
                    raise CannotCut(ABORTED)
            launched = None if final else await self._freeze_steps()
            await self._gang.ask_all(gang.Settle(attempt=attempt))
        times.note("settle")
        delivery = await self.deliveries.in_pause(attempt, final=final)
        await self._gang.ask_all(gang.Freeze(attempt=attempt, stay_parked=stay_parked))
        times.note("freeze")
        own, pause_s = self._gang.own, now_s() - started_s
        position, script = Position(steps=own.steps_begun, sights=own.sights), own.desk.frozen()
        if not stay_parked:
            await self._gang.ask_all(gang.Thaw(attempt=attempt))
            self._note_thaw()
        return Capture(
            attempt,
            own.steps.current,
            launched,
            final,
            pause_s,
            own.lingered_s,
            own.stuck_s,
            position,
            times,
            delivery,
            script,
        )

    async def store(
        self,
        capture: Capture,
        cut: int,
        copy_to: Sequence[str] = (),
        urgency: Urgency = Urgency.RESTART,
        priority: Priority = Priority(),
        *,
        may_be_last: bool = False,
    ) -> Written:
        """Raises CannotCut with the ranks running. `may_be_last`: they may be stopped as soon as it is stored."""
        try:
            for tries in itertools.count(1):
                async with self._ended_on_refusal():
                    request = gang.Store(
                        attempt=capture.attempt, cut=cut, copy_to=list(copy_to), urgency=urgency, priority=priority
                    )
                    request.confirm_at = self._where_to_confirm(capture, may_be_last or not copy_to)
                    request.may_repeat = may_be_last and self._is_parked and not capture.final and tries < _MOST_TRIES
                    try:
                        return await self._write(capture, request)
                    except _Gap as gap:
                        log.info("cut %d is taken again: %s", cut, gap, extra=self._gang.own.facts)
                self.start_afresh()
                capture = await self.capture(
                    stay_parked=True, patience_s=_REPEAT_PATIENCE_S, copy_to=copy_to, urgency=urgency, cut=cut
                )
            raise AssertionError
        except BaseException:
            self.start_afresh()  # some nodes may have stored their share, which nobody will copy
            raise

    async def weigh_output(self) -> int:
        """The bytes that it needs at a site which has none of it. Raises CannotCut."""
        self.start_afresh()
        try:
            capture = await self.capture(final=True)
            async with self._ended_on_refusal():
                await self._gang.ask_all(gang.Weigh(attempt=capture.attempt))
                return await self.end(has_failed=True)
        finally:
            self.start_afresh()  # the nodes take what they have weighed for stored

    def _where_to_confirm(self, capture: Capture, copy_tells_late: bool) -> list[str]:
        """What a cut names of earlier ones may be gone. Its copy shows that, but perhaps only after the ranks' end."""
        sites = sorted(self._written_at)
        if capture.final or self._whole_owed:  # the latter: the order to start afresh came after the capture
            return sites
        if copy_tells_late and sites:  # it may be racing a pilot's end, so an earlier copy will do
            others = self._gang.own.context.home.deployment.storage_sites
            return list(dict.fromkeys((*sites, *others)))
        return []

    async def _write(self, capture: Capture, request: gang.Store) -> Written:
        cut, copy_to = request.cut, request.copy_to
        nodes: list[gang.NodeStored] = await self._gang.ask_all(request, gang.NodeStored)
        capture.times.note("store")
        if gap := next((node.gap for node in nodes if node.gap), None):
            raise _Gap(gap)
        site = site_to_write(self._store, copy_to)
        sites = sorted({site, *(each for node in nodes for each in (node.site, *node.other_sites))})
        self._written_at.update(sites)
        writer = self._store.writer(site, Hold.of_cut(self._gang.launch.incarnation, cut), copy_to, request.urgency)
        names = dict.fromkeys(name for node in nodes for name in node.parts)
        parts = {name: [node.parts[name] for node in nodes if name in node.parts] for name in names}
        if capture.launched:
            parts[saved_steps.PART] = [await capture.launched.store(writer)]
        merging = self._gang.own.makers.merge_files(parts[FILES], self._store.reader(sites), writer)
        if request.may_repeat:
            merging = self._read_promptly(merging, nodes)
        files, index = await together(list[Awaitable[Any]]([merging, write_index(self._gang.launch, nodes, writer)]))
        snapshot = Snapshot(
            version=SNAPSHOT_VERSION,
            files=files,
            index=index,
            output=[node.output for node in nodes],
            parts={} if capture.final else parts,
            step=capture.step,
            script=None if capture.final else capture.script,
            steps_begun=capture.position.steps,
            sights=capture.position.sights,
            stuck_s=capture.stuck_s,
            lingered_s=0.0 if capture.final else capture.lingered_s,
            killed=sorted(self._gang.own.killed),
            put=self._gang.own.put,
            put_logs=self._gang.own.put_logs,
            former_signals=self._gang.own.former_signals,
            in_use=sorted({path for node in nodes for path in node.in_use}),
            read_back=capture.delivery.read_back,
            unread={} if capture.final else await note_unread_files(self._gang),
            looks=await self.looks.store(writer),
        )
        summaries = [part.summary for part in index.parts.values()] if index else []
        manifests = [files, *summaries, *snapshot.output, *itertools.chain(*snapshot.parts.values())]
        manifests += [snapshot.looks] if snapshot.looks else []
        root = await writer.put_manifest(msgspec.msgpack.encode(snapshot), manifests=manifests)
        await writer.sync()
        sites = sorted({*sites, *writer.other_sites})
        self._written_at.update(sites)
        capture.times.note("root")
        size_bytes, written_bytes = sum(node.size_bytes for node in nodes), sum(node.written_bytes for node in nodes)
        facts = {"steps_s": capture.times.ends_s, "size_bytes": size_bytes, "written_bytes": written_bytes}
        keepers = " and ".join(copy_to[:2]) or "this site"
        log.info("stored cut %d, for %s", cut, keepers, extra=self._gang.own.facts | facts)
        if len(self._written_at) > len(sites):  # so that later cuts do not depend on a site that they no longer use
            self.start_afresh()
        self.deliveries.note_stored(cut, root, capture.delivery)
        stored = Stored(root=root, sites=sorted(self._written_at))
        holders = sorted({*writer.holders.values(), *(each for node in nodes for each in node.holders)})
        return Written(
            stored, size_bytes, written_bytes, max((node.left_behind for node in nodes), key=len), holders, capture
        )

    async def _read_promptly(self, reading: Awaitable[Digest], nodes: Sequence[gang.NodeStored]) -> Digest:
        """For work that reads what these nodes have just written. Raises _Gap."""

        async def give_up() -> NoReturn:
            server = await self._store.until_one_in_trouble(each for node in nodes for each in node.holders)
            raise _Gap(f"{server} has a part of it, and is hung or does not answer")

        try:
            return await first_of(reading, give_up)
        except StoreError as error:
            if error.code not in ("lost", "unreachable"):
                raise
            raise _Gap(str(error)) from None

    async def until_one_in_trouble(self, holders: Sequence[ServerId]) -> str:
        return await self._store.until_one_in_trouble(holders)

    async def end(self, *, has_failed: bool = False) -> int:
        """For a cut that has failed, returns the bytes that the nodes have tried to write. A chunk counts once."""
        request = gang.EndCut(attempt=self._attempt, has_failed=has_failed)
        tried: list[dict[int, int]] = await self._gang.ask_all(request, dict[int, int])
        self._note_thaw()
        return sum({key: size for sizes in tried for key, size in sizes.items()}.values())

    def _note_thaw(self) -> None:
        self._is_parked = False
        self._thawed.notify()

    def problem(self, error: CannotCut) -> CutProblem:
        """For the cut that has just failed."""
        return CutProblem(
            str(error), error.lasting, error.no_room, self._refused_bytes, self._refused_by, error.by_store
        )

    @contextlib.asynccontextmanager
    async def _ended_on_refusal(self) -> AsyncIterator[None]:
        try:
            yield
        except (CannotCut, Refusal, StoreError, TimeoutError) as error:
            self._refused_by = None if isinstance(error, TimeoutError) else self._gang.refusers.get(error)
            tried_bytes = await self.end(has_failed=True)
            self._refused_bytes = 0 if self._is_whole else tried_bytes  # or it counts what the stores have already
            if isinstance(error, CannotCut):
                raise
            code = None if isinstance(error, TimeoutError) else error.code
            reason = str(error) or "the nodes did not come to rest in time"
            no_room = code in (gang.NO_ROOM, "full")
            by_store = code == gang.STORE_FAILED or isinstance(error, StoreError)
            raise CannotCut(reason, lasting=code == gang.LASTING, no_room=no_room, by_store=by_store) from None
