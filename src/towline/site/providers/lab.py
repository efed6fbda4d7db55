"""The client of one of the lab's emulated queues."""

import asyncio

import msgspec

from towline.net import sockets
from towline.protocol.base import PilotId
from towline.protocol.lab import MAX_LINE_BYTES, CancelInQueue, ListQueue, QueueReply, QueueRequest, SubmitToQueue
from towline.protocol.providers import LabConfig, Listed, PilotRequest
from towline.site.providers.base import QueueError, QueueRefusal, Site


class LabProvider:
    def __init__(self, site: Site, config: LabConfig) -> None:
        self._site, self._config = site, config

    async def submit(self, request: PilotRequest) -> None:
        await self._call(SubmitToQueue(request=request))

    async def poll(self) -> list[Listed]:
        return (await self._call(ListQueue())).pilots

    async def cancel(self, pilot: PilotId) -> None:
        await self._call(CancelInQueue(pilot=pilot))

    async def _call(self, request: QueueRequest) -> QueueReply:
        sock = await sockets.connect(self._config.address, self._site.home.path)
        reader, writer = await asyncio.open_connection(sock=sock, limit=MAX_LINE_BYTES)
        try:
            writer.write(msgspec.json.encode(request) + b"\n")
            reply = msgspec.json.decode(await reader.readline(), type=QueueReply)
        except msgspec.DecodeError:
            raise QueueError("the queue hung up") from None
        finally:
            writer.close()
        if reply.error is not None:
            raise (QueueRefusal if reply.refused else QueueError)(reply.error)
        return reply
