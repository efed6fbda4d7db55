"""Brings a restore the chunks of its ranks' memory, ahead of their use.

A cut's root is written last. So while it is being written, each new node asks the old ones for the names of its ranks'
chunks, and fetches each as it reaches its site. A chunk waits in the memory that its rank is about to take, for as long
as the early launch lasts, and is freed as the rank is filled from it. For a large rank that begins before the root
(`image/head_starts.py`). What the root does not name is dropped.

A restore at a site that has no copy of the checkpoint asks for one of its own chunks, and reads them as they arrive.
"""

import asyncio
import contextlib
import itertools
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Sequence

from towline.host.tasks import Tasks, Wakeup
from towline.net.channel import Channel
from towline.net.link import Link
from towline.pilot.node.arrivals import Arrivals
from towline.pilot.node.resources import NodeResources
from towline.protocol.base import Digest
from towline.protocol.gang import AwaitChunks, Coming, ComingImage
from towline.protocol.orders import Launch
from towline.store.api import Data, StoreError
from towline.store.carrying import Cargo
from towline.store.reader import NearestReader

_MEMORY_SHARE = 0.75  # of what the launch's slots may use
_AHEAD_BYTES = 128 << 20  # once the ranks are being filled, since more would only touch fresh memory
_MOST_COMING = 1 << 18
_AWAITED_AT_ONCE, _READS_AT_ONCE = 256, 32


def room_ahead_bytes(resources: NodeResources, launch: Launch, node: int) -> int:
    """Call it before the launch is in the node's account. A job without a limit may be using its slots' memory."""
    share = min(1.0, launch.spec.slots_of(launch.nodes[node].ranks) / resources.slots)
    room_bytes = int(_MEMORY_SHARE * share * resources.memory_bytes)
    if launch.early and room_bytes > _AHEAD_BYTES:
        return min(room_bytes, max(_AHEAD_BYTES, resources.memory.lendable_bytes()))
    return room_bytes


class Announcer:
    """Keeps the names of the newest cut's chunks of memory, for the next nodes, which may ask at any time."""

    def __init__(self, slot_of: Callable[[int], int]) -> None:
        self._slot_of = slot_of
        self._written: list[tuple[int, Digest | ComingImage]] = []  # each with its slot
        self._changed = Wakeup()

    def forget(self) -> None:
        self._written = []

    def note(self, process: int, digest: Digest) -> None:
        self._written.append((self._slot_of(process), digest))
        self._changed.notify()

    def note_image(self, process: int, payload: bytes) -> None:
        self._written.append((slot := self._slot_of(process), ComingImage(slot=slot, process=process, payload=payload)))
        self._changed.notify()

    async def serve(self, _: int, link: Link) -> None:
        tasks = Tasks()

        def begin(channel: Channel, request: AwaitChunks) -> None:
            tasks.start(self._tell(channel, set(request.slots)))

        try:
            await Channel(link, AwaitChunks, begin).wait_closed()
        finally:
            await tasks.close()

    async def _tell(self, channel: Channel, slots: set[int]) -> None:
        def untold() -> list[tuple[int, Digest | ComingImage]]:
            return self._written[count if self._written is told_of else 0 :]

        told_of, count = self._written, 0
        with contextlib.suppress(OSError):
            while await self._changed.until(untold):
                news = [each for slot, each in untold() if slot in slots]
                told_of, count = self._written, len(self._written)
                if chunks := [each for each in news if isinstance(each, str)]:
                    channel.send(Coming(chunks=chunks))
                for image in (each for each in news if isinstance(each, ComingImage)):
                    await channel.drain()
                    channel.send(Coming(chunks=[], image=image))
                await channel.drain()


class PageChunks:
    """Implements `Pages` for one launch. Each chunk is fetched once, by whichever comes to it first."""

    def __init__(self, reader: NearestReader, arrivals: Arrivals, cargo: Cargo, tasks: Tasks, name: str) -> None:
        """`name` is the same for all nodes of the launch."""
        self._name = name
        self._reader, self._arrivals, self._cargo, self._tasks = reader, arrivals, cargo, tasks
        cargo.on_arrival, self._stop_awaiting_copy = arrivals.let_go, arrivals.stop_waiting
        self._coming: OrderedDict[Digest, None] = OrderedDict()  # in the order in which they are to be read
        self._wanted: set[Digest] = set()  # those that the restore has yet to take, as far as they are known
        self.named: dict[Digest, None] = {}  # all that were ever wanted. The ranks' first cut may make them again
        self._reading: dict[Digest, asyncio.Task[None]] = {}
        self._turns = asyncio.Semaphore(_READS_AT_ONCE)
        self._freed = Wakeup()
        self._bringers = 0
        self._has_root = asyncio.Event()
        self._images: dict[int, ComingImage | None] = {}  # by process. None once it has been given out
        self._news = Wakeup()  # for those who fill before the root

    async def learn_from(self, dial: Callable[[], Awaitable[Link]], slots: list[int]) -> None:
        """From the `Announcer` of one old node, until the root is known."""

        def note(_: Channel, coming: Coming) -> None:
            if not self._has_root.is_set() and len(self._wanted) < _MOST_COMING:
                self._add(coming.chunks)
                if coming.image:
                    self._images.setdefault(coming.image.process, coming.image)
                    self._news.notify()

        with contextlib.suppress(OSError), contextlib.closing(Channel(await dial(), Coming, note)) as channel:
            channel.send(AwaitChunks(slots=slots))
            await self._has_root.wait()

    async def next_image(self) -> ComingImage | None:
        await self._news.until(lambda: self._has_root.is_set() or any(self._images.values()))
        if self._has_root.is_set():
            return None
        image = next(filter(None, self._images.values()))
        self._images[image.process] = None
        return image

    async def take_early(self, chunk: Digest, size_bytes: int) -> Data | None:
        """The pages count as if the chunk were still here, so a cut that fails leaves no more behind than it would."""
        await self._news.until(lambda: self._has_root.is_set() or not self._is_lacking(chunk))
        if self._has_root.is_set() or self._cargo.is_full or (data := self.take(chunk)) is None:
            return None
        self._cargo.spent_bytes += size_bytes
        return data

    def _stop_reading_ahead(self) -> None:
        self._has_root.set()
        self._images.clear()
        self._cargo.spent_bytes = 0
        self._news.notify()

    def expect_only(self, chunks: Sequence[Sequence[Digest]]) -> None:
        self._stop_reading_ahead()
        needed = {chunk for each in chunks for chunk in each}
        self._wanted &= needed
        self._cargo.keep_only(needed)
        side_by_side = [chunk for turn in itertools.zip_longest(*chunks) for chunk in turn if chunk]
        self._reader.expect(side_by_side)
        if self._arrivals.is_over:  # no copy is coming, though the site may lack the checkpoint
            self._arrivals = arrivals = Arrivals(self._reader)
            bringing = self._tasks.start(self._reader.bring(side_by_side, self._name))
            bringing.add_done_callback(lambda _: arrivals.stop_waiting())
        self._add(side_by_side)
        self._freed.notify()

    def _add(self, chunks: Sequence[Digest]) -> None:
        new = [chunk for chunk in chunks if chunk not in self._wanted]
        self._wanted.update(new)
        self.named.update(dict.fromkeys(new))
        self._coming.update(dict.fromkeys(new))
        self._cargo.expect(new)
        for _ in range(min(len(new), _AWAITED_AT_ONCE - self._bringers)):
            self._bringers += 1
            self._tasks.start(self._bring_coming())

    def _is_lacking(self, chunk: Digest) -> bool:
        return chunk in self._wanted and chunk not in self._cargo

    async def _bring_coming(self) -> None:
        try:
            while self._coming:
                await self._bring(self._coming.popitem(last=False)[0])
                self._news.notify()
        finally:
            self._bringers -= 1

    def _has_room(self) -> bool:
        return not (self._cargo.is_full or (self._has_root.is_set() and self._cargo.size_bytes > _AHEAD_BYTES))

    def _tell_of_room(self) -> None:
        if self._has_room():
            self._freed.notify()

    async def _bring(self, chunk: Digest) -> None:
        async with self._turns:  # a chunk that is awaited is kept, room or not
            await self._freed.until(lambda: self._has_room() or not self._is_lacking(chunk))
        if self._is_lacking(chunk):
            await self._arrivals.wait_for(chunk, is_new=not self._has_root.is_set())
        async with self._turns:
            await self._freed.until(lambda: self._has_room() or not self._is_lacking(chunk))
            if self._is_lacking(chunk):
                self._reading[chunk] = reading = self._tasks.start(self._read(chunk))
                await reading

    async def _read(self, chunk: Digest) -> None:
        try:
            with contextlib.suppress(StoreError):  # the restore tries again, and reports it
                data = await self._reader.get(chunk)
                if chunk in self._wanted:
                    self._cargo.add(chunk, data)
        finally:
            del self._reading[chunk]

    def take(self, chunk: Digest) -> Data | None:
        if (data := self._cargo.take(chunk)) is not None:
            self._wanted.discard(chunk)
            self._tell_of_room()
        return data

    async def wait_for(self, chunk: Digest) -> None:
        if chunk not in self._cargo and chunk not in self._reading:
            await self._arrivals.wait_for(chunk)

    async def get(self, chunk: Digest) -> Data:
        if reading := self._reading.get(chunk):
            await asyncio.wait([reading])
        self._wanted.discard(chunk)
        data = self._cargo.take(chunk)
        self._tell_of_room()
        return await self._reader.get(chunk) if data is None else data

    def stop_waiting(self) -> None:
        """No copy is coming, or it has come."""
        self._stop_awaiting_copy()
        self._cargo.stop()

    def free(self) -> None:
        self._stop_reading_ahead()
        self._wanted.clear()
        self._cargo.empty()
        self._freed.notify()
