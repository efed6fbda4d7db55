"""The lead's part in `--deliver`: it has all nodes drop the delivered files, and watches new output pile up."""

import asyncio
import contextlib
from collections.abc import Callable
from dataclasses import dataclass, field

from towline.host.clock import now_s
from towline.host.tasks import Tasks, Wakeup
from towline.pilot.lead.gang import Gang
from towline.protocol import delivery
from towline.protocol.base import Digest
from towline.protocol.delivery import DeliveredFile, DeliveryTerms
from towline.protocol.orders import OutputPiledUp, Report
from towline.protocol.transfers import Urgency
from towline.store.api import StoreError
from towline.store.client import StoreClient

_ROOTS_REMEMBERED = 64
_MOST_DROPPED_FILES, _MOST_LISTED_BYTES = 50_000, 32 << 20  # in one pause. The rest go at later cuts
_RESCUE_PATIENCE_S = 0.5
_FASTEST_NODE_BYTES_S = 2e9
_LEAST_GAP_S, _MOST_GAP_S = 0.02, 10.0  # between two measurements
_GAP_PER_MEASURING = 4  # so they take at most a fifth of a proxy's time


@dataclass(frozen=True)
class DeliveryFacts:
    """Of one cut."""

    latest_ns: int = 0
    read_back: list[bytes] = field(default_factory=list)  # as in `Snapshot`


class Deliveries:
    def __init__(self, nodes: Gang, store: StoreClient, tasks: Tasks, changes: Wakeup) -> None:
        self._gang, self._store, self._tasks, self._changes = nodes, store, tasks, changes
        self.terms: DeliveryTerms | None = None  # None for a job that delivers nothing
        self._latest_ns: dict[Digest, int] = {}  # of the cuts from which the present files have come
        self._offer: list[DeliveredFile] = []
        self._offered_ns = 0
        self._dropping: asyncio.Task[object] | None = None
        self._stored_cut = self._pauses = 0
        self._frozen_bytes = self._new_bytes = 0  # of unstored output: from before the last pause, and since
        self._stored, self._stored_s = Wakeup(), now_s()
        self._is_fast = False  # the present batch has piled up within a lease

    def note_start(self) -> None:
        """Before anything can change the restored files."""
        if self.terms and (resume := self._gang.launch.resume):
            self._latest_ns[resume.root] = self._gang.own.files.dropping.latest_ns

    async def ask_what_is_delivered(self, urgency: Urgency) -> None:
        """For the next pause. Without a timely answer, the files go at a later cut."""
        launch, terms, self._offer = self._gang.launch, self.terms, []
        if not terms or terms.delivered not in self._latest_ns:
            return
        targets = delivery.targets_of(launch.spec.deliveries, terms.owner, launch.incarnation.job, launch.user)
        timing = self._gang.own.context.home.deployment.timing
        self._offered_ns, size_bytes = self._latest_ns[terms.delivered], 0
        with contextlib.suppress(StoreError, TimeoutError):
            async with asyncio.timeout(_RESCUE_PATIENCE_S if urgency == Urgency.RESCUE else timing.delivered_list_s):
                files = await self._store.list_delivered(targets, terms.delivered, terms.taken)
            for file in sorted(files, key=lambda file: -file.size_bytes)[:_MOST_DROPPED_FILES]:
                if (size_bytes := size_bytes + len(file.path + file.place + file.pieces)) <= _MOST_LISTED_BYTES:
                    self._offer.append(file)

    async def in_pause(self, attempt: int, *, final: bool) -> DeliveryFacts:
        """Once all nodes have settled. If it is interrupted, call `finish_dropping` before the processes go on."""
        if not self.terms:
            return DeliveryFacts()
        offer, own = [] if final else self._offer, self._gang.own.files.dropping
        request = delivery.FindDroppable(files=offer, unchanged_since_ns=self._offered_ns)
        answers: list[delivery.Droppable] = await self._gang.ask_all(request, delivery.Droppable)
        self._frozen_bytes += sum(answer.new_bytes for answer in answers)
        self._offer, self._new_bytes, self._pauses = [], 0, self._pauses + 1
        if agreed := set(range(len(offer))).intersection(*(answer.indexes for answer in answers)):
            drop = delivery.DropFiles(attempt=attempt, files=[offer[index] for index in sorted(agreed)])
            self._dropping = self._tasks.start(self._gang.ask_all(drop))
            await self.finish_dropping()
        if not final:
            return DeliveryFacts(own.latest_ns)
        listed = await self._gang.ask_all(delivery.ListReadBack(), list[bytes])
        return DeliveryFacts(read_back=sorted({path for paths in listed for path in paths}))

    async def finish_dropping(self) -> None:
        """The nodes must never run with different ideas of where a file's content is."""
        if self._dropping:
            await asyncio.shield(self._dropping)

    def note_stored(self, cut: int, root: Digest, facts: DeliveryFacts) -> None:
        self._stored_cut, self._frozen_bytes, self._latest_ns[root] = cut, 0, facts.latest_ns
        self._stored_s = now_s()
        self._stored.notify()
        if len(self._latest_ns) > _ROOTS_REMEMBERED:
            del self._latest_ns[next(iter(self._latest_ns))]

    def _has_batches(self, count: int) -> bool:
        batch_bytes = self.terms.batch_bytes if self.terms else 0
        return 0 < count * batch_bytes <= self._frozen_bytes + self._new_bytes

    @property
    def must_wait(self) -> bool:
        """Whether the ranks are to stay parked until the next cut, since more output might not fit in the stores.

        They then also stay so while that cut is written, which a fast writer would outrun.
        """
        return self._has_batches(1 if self._is_fast else 2)

    async def watch_output(self, report: Callable[[Report], None]) -> None:
        """It looks again by the time that the fastest writers could have made a batch."""
        reported = None
        while self.terms:
            began_s, pauses = now_s(), self._pauses
            new_bytes = sum(await self._gang.ask_all(delivery.MeasureOutput(), int))
            self._new_bytes = new_bytes if pauses == self._pauses else 0
            if not self.must_wait:
                self._is_fast = now_s() - self._stored_s < self._gang.own.context.home.deployment.timing.lease_s
            if self._has_batches(1) and reported != (reported := (self._stored_cut, self.must_wait)):
                piled = OutputPiledUp(incarnation=self._gang.launch.incarnation, after_cut=self._stored_cut)
                piled.size_bytes, piled.ranks_wait = self._frozen_bytes + self._new_bytes, self.must_wait
                report(piled)
                self._changes.notify()
            gap_s = self.terms.batch_bytes / _FASTEST_NODE_BYTES_S / len(self._gang.nodes)
            gap_s = max(gap_s, _LEAST_GAP_S, min(1.0, _GAP_PER_MEASURING * (now_s() - began_s)))
            is_idle = self.must_wait or not self.terms.batch_bytes
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(min(_MOST_GAP_S, max(gap_s, 0.25 * is_idle))):
                    await self._stored.wait()
