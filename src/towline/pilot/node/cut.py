"""One node's side of a cut. `pilot/contracts.py` gives the order of the steps."""

import asyncio
import contextlib
import itertools
import sys
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Executor
from typing import Any

from towline.host.tasks import cancel_all, together
from towline.pilot.contracts import CannotCut, Frozen, Part, Summarised
from towline.pilot.image.limits import naming_the_limit
from towline.pilot.node.output import Output
from towline.pilot.node.prefetch import Announcer
from towline.pilot.node.rank_processes import RankProcesses
from towline.protocol import gang
from towline.protocol.base import Digest, Incarnation, Refusal
from towline.protocol.store import FINAL_CUT, Hold
from towline.protocol.transfers import Urgency
from towline.store.api import Data, ServerId, StoreError, Writer
from towline.store.client import StoreClient
from towline.store.null_writer import NullWriter
from towline.store.paged.names import paths_in_tree

IMAGES, HELPERS, _OUTPUT = "images", "helpers", "output"
ABORTED = "a rank has called MPI_Abort"
_LEAST_WARMED_BYTES = 128 << 20  # a smaller cut fits the connections that are kept open, and handshakes would slow it


def site_to_write(store: StoreClient, copy_to: Sequence[str]) -> str:
    """A site whose storage takes no writes is left out of `copy_to`."""
    nearest = store.nearest_site()
    return nearest if nearest in copy_to or not copy_to else copy_to[0]


class CountingWriter:
    """Counts what is put and what the manifests name, and tells the job's next nodes of their memory.

    `earlier` gives the sizes of the chunks that the cut before named, which this one may name without putting them.
    So it may that cut's manifests, and `earlier_manifests` gives the chunks of `earlier` that each of those names.
    """

    def __init__(
        self,
        writer: Writer,
        earlier: Mapping[Digest, int],
        announcer: Announcer | None = None,
        earlier_manifests: Mapping[Digest, Sequence[Digest]] | None = None,
    ) -> None:
        self._writer, self._earlier, self._announcer = writer, earlier, announcer
        self._earlier_manifests = earlier_manifests or {}
        self.manifests: dict[Digest, Sequence[Digest]] = {}
        self.sizes: dict[Digest, int] = {}
        self.written_bytes = 0
        self.only_named: set[Digest] = set()  # of the earlier chunks and manifests

    async def put(self, data: Data) -> Digest:
        self._count(digest := await self._writer.put(data), memoryview(data).nbytes)
        return digest

    async def put_some(self, chunks: Iterator[Data], threads: Executor, rank: int = 0) -> list[tuple[Digest, int]]:
        for digest, size_bytes in (done := await self._writer.put_some(chunks, threads)):
            self._count(digest, size_bytes)
            if self._announcer:
                self._announcer.note(rank, digest)
        return done

    def _count(self, digest: Digest, size_bytes: int) -> None:
        if digest not in self.sizes and digest not in self._earlier:
            self.written_bytes += size_bytes
        self.sizes[digest] = size_bytes
        self.only_named.discard(digest)

    async def put_manifest(
        self, payload: bytes, chunks: Iterable[Digest] = (), manifests: Iterable[Digest] = ()
    ) -> Digest:
        chunks, manifests = list(chunks), list(manifests)
        self._name(chunks)
        for manifest in manifests:
            if manifest in self._earlier_manifests and manifest not in self.manifests:
                self.manifests[manifest] = self._earlier_manifests[manifest]
                self.only_named.add(manifest)
                self._name(self.manifests[manifest])
        digest = await self._writer.put_manifest(payload, chunks, manifests)
        self.manifests[digest] = [chunk for chunk in chunks if chunk in self.sizes]
        return digest

    def _name(self, chunks: Sequence[Digest]) -> None:
        self.only_named.update(chunk for chunk in chunks if chunk in self._earlier and chunk not in self.sizes)
        self.sizes.update((chunk, self._earlier[chunk]) for chunk in chunks if chunk in self._earlier)

    async def sync(self) -> None:
        await self._writer.sync()


class NodeCut:
    """One attempt. `rank_processes` is None if no process is left, so that only files and output are saved."""

    def __init__(self, parts: Mapping[str, Part], rank_processes: RankProcesses | None, output: Output) -> None:
        self._parts, self._rank_processes, self._output = parts, rank_processes, output
        self._frozen: dict[str, Frozen] = {}
        self._left_behind: list[str] = []
        self._in_use: list[bytes] = []
        self._is_parked, self.stays_parked = True, False

    async def park(self) -> gang.CutStatus:
        if self._rank_processes:
            await self._rank_processes.park()
        statuses = {name: part.cut_status() for name, part in self._parts.items()}
        if not all(
            self._parts[name].may_cut([status]) for name, status in statuses.items()
        ):  # the lead may lack a part
            raise CannotCut(ABORTED)
        return gang.CutStatus(parts=statuses)

    async def settle(self) -> None:
        await together(part.settle() for part in self._parts.values())
        if self._rank_processes:
            await self._rank_processes.processes.settle()

    async def freeze(self, *, stay_parked: bool) -> None:
        self.stays_parked = stay_parked
        for name, part in self._parts.items():
            self._frozen[name] = await part.freeze()
        if self._rank_processes:
            self._frozen[IMAGES] = await self._rank_processes.processes.freeze(stay_parked=stay_parked)
            self._left_behind = self._rank_processes.processes.left_behind
            self._in_use = paths_in_tree(self._rank_processes.processes.in_use)
        self._frozen[_OUTPUT] = self._output.freeze()
        if self._rank_processes and await self._rank_processes.any_ended_badly():
            raise CannotCut("a rank has failed")

    def thaw(self) -> None:
        if self._is_parked:
            self._is_parked = False
            for part in self._parts.values():
                part.thaw()
            if self._rank_processes:
                self._rank_processes.release()

    async def store(self, site: str, writer: CountingWriter) -> gang.NodeStored:
        digests = await together(frozen.store(writer) for frozen in self._frozen.values())
        await writer.sync()
        parts = dict(zip(self._frozen, digests, strict=True))
        output, size_bytes = parts.pop(_OUTPUT), sum(writer.sizes.values())
        return gang.NodeStored(
            site=site,
            output=output,
            parts=parts,
            size_bytes=size_bytes,
            written_bytes=writer.written_bytes,
            left_behind=self._left_behind,
            in_use=self._in_use,
            summaries={name: each.summary() for name, each in self._frozen.items() if isinstance(each, Summarised)},
        )

    def discard(self) -> None:
        while self._frozen:
            self._frozen.popitem()[1].discard()


class NodeCuts:
    """Does each step once, however often and however late the lead's calls arrive."""

    def __init__(
        self,
        incarnation: Incarnation,
        store: StoreClient,
        open_cut: Callable[[gang.Park, Collection[Digest]], Awaitable[NodeCut]],
        announcer: Announcer,
    ) -> None:
        self._announcer = announcer
        self._incarnation, self._store, self._open_cut = incarnation, store, open_cut
        self._attempt = 0
        self._cut: NodeCut | None = None
        self._steps: dict[type, asyncio.Task[Any]] = {}
        self._changing = asyncio.Lock()
        self._tried: dict[Digest, int] = {}  # the new chunks of this attempt, whether or not they were stored
        self._sizes: dict[Digest, int] = {}  # of the chunks that the last stored cut names
        self._manifests: dict[Digest, Sequence[Digest]] = {}  # of that cut
        self._holders: dict[Digest, ServerId] = {}  # of that cut's chunks and manifests
        self._failed: Collection[Digest] = ()  # the new chunks of the last cut that was not stored
        self._reclaimed: Collection[Digest] = ()  # for the next attempt
        self.restored: dict[Digest, None] = {}  # the chunks of memory that the ranks came from, until a cut is stored
        self.on_error: Callable[[], None] = lambda: None  # for one of a store or of the system

    def expect(self, size_bytes: int, copy_to: Sequence[str], urgency: Urgency) -> None:
        """Lets the stores get ready while the ranks are being parked."""
        with contextlib.suppress(StoreError):  # the write will meet the same trouble, and report it
            self._store.open_streams(site := site_to_write(self._store, copy_to), size_bytes)
            if size_bytes >= _LEAST_WARMED_BYTES:
                self._store.warm_up(site, copy_to, urgency)

    async def step(self, step: gang.CutStep) -> Any:
        # The lead's own calls are cancelled with its tasks, which must not leave a change of attempt half made.
        task = await asyncio.shield(self._start(step))
        if isinstance(step, gang.EndCut):
            return {int(digest[:16], 16): size for digest, size in self._tried.items()} if step.has_failed else {}
        if task:
            await asyncio.wait([task])
        if task is None or task.cancelled():
            raise Refusal("the attempt has ended", gang.PASSING)
        try:
            return task.result()
        except CannotCut as error:
            raise Refusal(str(error), gang.LASTING if error.lasting else gang.PASSING) from None
        except (StoreError, OSError) as error:
            self.on_error()
            if isinstance(error, StoreError):
                raise Refusal(str(error), gang.NO_ROOM if error.code == "full" else gang.STORE_FAILED) from None
            raise Refusal(naming_the_limit(error), gang.PASSING) from None

    async def _start(self, step: gang.CutStep) -> asyncio.Task[Any] | None:
        async with self._changing:
            if step.attempt > self._attempt:
                is_next = step.attempt == self._attempt + 1 and isinstance(step, gang.Park) and step.keeps_reclaimed
                reclaimed, self._reclaimed = self._reclaimed if is_next else (), ()
                self._attempt, self._tried = step.attempt, {}
                await self._end()
                self._cut = await self._open_cut(step, reclaimed) if isinstance(step, gang.Park) else None
            if step.attempt == self._attempt and isinstance(step, gang.EndCut):
                await self._end()
            if step.attempt < self._attempt or self._cut is None:
                return None
            if type(step) not in self._steps:
                self._steps[type(step)] = asyncio.create_task(self._do(self._cut, step))
            return self._steps[type(step)]

    async def _do(self, cut: NodeCut, step: gang.CutStep) -> Any:
        match step:
            case gang.Park():
                return await cut.park()
            case gang.Settle():
                await cut.settle()
            case gang.Freeze(stay_parked=stay_parked):
                await cut.freeze(stay_parked=stay_parked)
            case gang.Thaw():
                cut.thaw()
            case gang.Store():
                return await self._write(cut, step)
            case gang.Reclaim():
                await self._reclaim(step)
            case gang.Weigh():
                await cut.store("", counting := CountingWriter(NullWriter(), {}))
                self._tried = counting.sizes

    async def _write(self, cut: NodeCut, step: gang.Store) -> gang.NodeStored:
        site = site_to_write(self._store, step.copy_to)
        hold = Hold.of_cut(self._incarnation, step.cut)
        known = dict.fromkeys(itertools.chain(self.restored, self._sizes, self._failed))
        writer = self._store.writer(site, hold, step.copy_to, step.urgency, step.priority, known)
        self._announcer.forget()
        counting = CountingWriter(writer, self._sizes, self._announcer if cut.stays_parked else None, self._manifests)
        try:
            stored = await cut.store(site, counting)
        finally:
            self._tried = {digest: size for digest, size in counting.sizes.items() if digest not in self._sizes}
            self._failed = self._tried
        self._sizes, self._manifests, self._failed = counting.sizes, counting.manifests, ()
        self.restored.clear()
        try:
            self._holders = await self._holders_of_earlier(counting.only_named, step) | writer.holders
        except StoreError as gap:
            fate = "has lost" if gap.code == "lost" else "cannot reach"
            stored.gap = f"the store {fate} a part of an earlier cut, so everything is to be written again: {gap}"
            if not step.may_repeat:
                raise CannotCut(stored.gap) from None
        stored.other_sites, stored.holders = sorted(writer.other_sites), sorted(set(self._holders.values()))
        return stored

    async def _holders_of_earlier(self, named: set[Digest], step: gang.Store) -> dict[Digest, ServerId]:
        if not step.confirm_at:
            return {digest: self._holders[digest] for digest in named if digest in self._holders}
        hashes = step.cut >= FINAL_CUT  # a move may be racing its pilot's end
        return await self._store.confirm(named, step.confirm_at, hashes=hashes, is_prompt=step.may_repeat)

    async def _reclaim(self, step: gang.Reclaim) -> None:
        """Only if the ranks have stood still since the last stored cut, or most of what it claims would be stale."""
        storing = self._steps.get(gang.Store)
        if storing and storing.done() and not storing.cancelled() and not storing.exception():
            hold = Hold.of_cut(self._incarnation, step.cut)
            writer = self._store.writer(site_to_write(self._store, step.copy_to), hold, step.copy_to, step.urgency)
            self._reclaimed = await writer.claim_where_held(list(self._sizes))
            self._holders |= writer.holders

    async def close(self) -> None:
        async with self._changing:
            self._attempt = sys.maxsize
            await self._end()

    async def _end(self) -> None:
        if freezing := self._steps.get(gang.Freeze):  # freezing is quick, and its captures must be discarded afterwards
            await asyncio.wait([freezing])
        await cancel_all(self._steps.values())
        cut, self._cut, self._steps = self._cut, None, {}
        if cut:
            cut.discard()
            cut.thaw()
