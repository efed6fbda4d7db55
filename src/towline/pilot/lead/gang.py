"""The lead's hold on the nodes of its incarnation."""

import asyncio
import logging
from typing import Any
from weakref import WeakKeyDictionary

from towline.host.backoff import growing_waits
from towline.host.clock import now_s
from towline.host.tasks import together
from towline.net.channel import Channel
from towline.pilot.contracts import CannotCut, Peers
from towline.pilot.node.incarnation import NodeIncarnation
from towline.protocol import gang
from towline.protocol.base import Refusal
from towline.protocol.causes import Node
from towline.store.api import StoreError

log = logging.getLogger(__name__)


class Follower:
    """Calls outlast any broken connection. Whether a silent node is given up is for the coordinator to decide."""

    def __init__(self, peers: Peers, node: int) -> None:
        self._peers, self._node = peers, node
        self._channel: Channel | None = None
        self._dialling = asyncio.Lock()
        self.silent_since_s: float | None = None

    async def call(self, request: gang.Request, reply: Any) -> Any:
        for wait_s in growing_waits(growth=2):
            try:
                answer = await (await self._connect()).call(request, reply)
            except OSError as error:
                log.debug("node %d did not answer: %s", self._node, error)
                self.silent_since_s = self.silent_since_s or now_s()
                await asyncio.sleep(wait_s)
            else:
                self.silent_since_s = None
                return answer

    async def _connect(self) -> Channel:
        async with self._dialling:
            if not (self._channel and self._channel.is_open):
                self._channel = Channel(await self._peers.dial(self._node, gang.PURPOSE))
            return self._channel

    def close(self) -> None:
        if self._channel:
            self._channel.close()


class Gang:
    def __init__(self, own: NodeIncarnation) -> None:
        self.own = own
        self.launch = own.context.launch
        self.nodes = range(len(self.launch.nodes))
        self.followers = {node: Follower(own.context.peers, node) for node in self.nodes[1:]}
        self.refusers = WeakKeyDictionary[Exception, Node]()  # the node that gave each refusal

    async def ask(self, node: int, request: gang.Request, reply: Any = None) -> Any:
        try:
            return await (self.followers[node].call(request, reply) if node else self.own.handle(request))
        except (CannotCut, Refusal, StoreError) as error:
            self.refusers[error] = self.name(node)
            raise

    async def ask_all(self, request: gang.Request, reply: Any = None) -> list[Any]:
        """Raises the first Refusal."""
        return await together(self.ask(node, request, reply) for node in self.nodes)

    def name(self, node: int) -> Node:
        return self.launch.nodes[node].name

    def close(self) -> None:
        for follower in self.followers.values():
            follower.close()
