"""Gathers what all nodes have seen of the submitter's machine, for a job with a key (protocol/looks.py)."""

import asyncio
import itertools

import msgspec

from towline.host.tasks import together
from towline.pilot.lead.gang import Gang
from towline.protocol import gang
from towline.protocol.base import Digest
from towline.protocol.looks import MOST_LOOKS, Look, Looks, records_looks
from towline.store.api import Writer


class GangLooks:
    """Each node is asked only for its new ones. The first node's begin with those of the checkpoint."""

    def __init__(self, nodes: Gang) -> None:
        self._gang, self._turn = nodes, asyncio.Lock()
        self._counts = dict.fromkeys(nodes.nodes, 0)
        self._looks: set[Look] = set()

    async def gather(self) -> Looks | None:
        """None if the job keeps no record. They are sorted, so that members which saw the same share one manifest."""
        if not records_looks(self._gang.launch):
            return None
        async with self._turn:
            await together(map(self._ask, self._gang.nodes))
        return Looks(looks=sorted(self._looks, key=msgspec.msgpack.encode))

    async def _ask(self, node: int) -> None:
        new = await self._gang.ask(node, gang.ListLooks(after=self._counts[node]), list[Look])
        self._counts[node] += len(new)
        for look in itertools.takewhile(lambda _: len(self._looks) <= MOST_LOOKS, new):
            self._looks.add(look)

    async def store(self, writer: Writer) -> Digest | None:
        looks = await self.gather()
        return await writer.put_manifest(msgspec.msgpack.encode(looks)) if looks else None
