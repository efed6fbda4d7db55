"""One node's side of one attempt at a cut. `parts.py` gives the order of the steps."""

import asyncio
from collections.abc import Callable, Coroutine, Iterable, Mapping
from typing import Any

from towline.pilot.output import FrozenOutput, Output
from towline.pilot.parts import Frozen, Part, Ranks
from towline.pilot.tasks import cancel_all, together
from towline.protocol.base import Digest
from towline.protocol.gang import NodeStored
from towline.store.api import Data, Writer

IMAGES = "images"


class CountingWriter:
    def __init__(self, writer: Writer) -> None:
        self._writer = writer
        self.size_bytes = 0

    async def put(self, data: Data) -> Digest:
        self.size_bytes += memoryview(data).nbytes
        return await self._writer.put(data)

    async def put_manifest(
        self, payload: bytes, chunks: Iterable[Digest] = (), manifests: Iterable[Digest] = ()
    ) -> Digest:
        return await self._writer.put_manifest(payload, chunks, manifests)

    async def sync(self) -> None:
        await self._writer.sync()


class NodeCut:
    """`imaged`: the processes' memory is part of the cut. With `ranks` None there are no processes left to park."""

    def __init__(
        self, attempt: int, parts: Mapping[str, Part], ranks: Ranks | None, output: Output, *, imaged: bool
    ) -> None:
        self.attempt = attempt
        self._parts, self._ranks, self._output, self._imaged = parts, ranks, output, imaged
        self._steps: dict[str, asyncio.Task[Any]] = {}
        self._frozen: dict[str, Frozen] = {}
        self._frozen_output: FrozenOutput | None = None
        self._ending: asyncio.Task[None] | None = None
        self.parked = True

    @property
    def ended(self) -> bool:
        return self._ending is not None

    @property
    def storing(self) -> bool:
        return "Store" in self._steps and not self.ended

    async def once(self, step: str, work: Callable[[], Coroutine[Any, Any, Any]]) -> Any:
        """A repeated call joins the first. Returns None if the attempt is ended meanwhile."""
        if step not in self._steps:
            self._steps[step] = asyncio.create_task(work())
        task = self._steps[step]
        await asyncio.wait([task])
        return None if task.cancelled() else task.result()

    async def park(self) -> dict[str, str]:
        if self._ranks:
            await self._ranks.park()
        return {name: part.standing() for name, part in self._parts.items()}

    async def settle(self) -> None:
        await together(part.settle() for part in self._parts.values())

    async def freeze(self, *, stay_parked: bool) -> None:
        for name, part in self._parts.items():
            self._frozen[name] = await part.freeze()
        if self._ranks and self._imaged:
            self._frozen[IMAGES] = await self._ranks.freeze(stay_parked=stay_parked)
        self._frozen_output = self._output.freeze()

    def thaw(self) -> None:
        if self.parked:
            self.parked = False
            for part in self._parts.values():
                part.thaw()
            if self._ranks:
                self._ranks.release()

    async def store(self, site: str, writer: Writer) -> NodeStored:
        assert self._frozen_output is not None
        counting = CountingWriter(writer)
        output, *digests = await together(
            frozen.store(counting) for frozen in (self._frozen_output, *self._frozen.values())
        )
        await writer.sync()
        parts = dict(zip(self._frozen, digests, strict=True))
        return NodeStored(site=site, output=output, parts=parts, size_bytes=counting.size_bytes)

    async def end(self) -> None:
        self._ending = self._ending or asyncio.create_task(self._end())
        await asyncio.shield(self._ending)

    async def _end(self) -> None:
        if freezing := self._steps.get("Freeze"):  # it is quick, and what it captures must not be lost track of
            await asyncio.wait([freezing])
        await cancel_all(self._steps.values())
        while self._frozen:
            self._frozen.popitem()[1].discard()
        self.thaw()
