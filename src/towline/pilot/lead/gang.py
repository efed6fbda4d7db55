"""The lead's hold on the nodes of its incarnation."""

from collections.abc import Collection
from typing import Any
from weakref import WeakKeyDictionary

from towline.host.tasks import together
from towline.net.channel import MAX_FRAME_BYTES, decoder_of
from towline.pilot.contracts import CannotCut
from towline.pilot.node.branch import RefusedBelow
from towline.pilot.node.incarnation import NodeIncarnation
from towline.protocol import gang
from towline.protocol.base import Refusal
from towline.protocol.causes import Node
from towline.store.api import StoreError

ALL_ANSWERS_BYTES = MAX_FRAME_BYTES // 2


class Gang:
    def __init__(self, own: NodeIncarnation) -> None:
        self.own = own
        self.launch = own.context.launch
        self.nodes = range(len(self.launch.nodes))
        self.refusers = WeakKeyDictionary[Exception, Node]()  # the node that gave each refusal

    async def ask(self, node: int, request: gang.Request, reply: Any = None) -> Any:
        return (await self.ask_some([node], request, reply))[0]

    async def ask_all(self, request: gang.Request, reply: Any = None) -> list[Any]:
        return await self.ask_some(self.nodes, request, reply)

    async def ask_some(self, nodes: Collection[int], request: gang.Request, reply: Any = None) -> list[Any]:
        """`nodes` are in rising order. Raises the first Refusal."""
        others = [node for node in nodes if node]
        try:
            if len(others) == len(nodes):
                return await self._ask_others(others, request, reply)
            if not others:
                return [await self.own.handle(request)]
            theirs, own = await together([self._ask_others(others, request, reply), self.own.handle(request)])
            return [own, *theirs]
        except (CannotCut, Refusal, StoreError) as error:
            self.refusers[error] = self.name(error.node if isinstance(error, RefusedBelow) else 0)
            raise

    async def _ask_others(self, nodes: list[int], request: gang.Request, reply: Any) -> list[Any]:
        ask = self.own.branch.ask_below
        answers = await ask(nodes, request, ALL_ANSWERS_BYTES // len(nodes))
        if too_large := [node for node in nodes if node not in answers]:
            for answer in await together(ask([node], request, None) for node in too_large):
                answers |= answer
        return [decoder_of(reply).decode(answers[node]) for node in nodes]

    def name(self, node: int) -> Node:
        return self.launch.nodes[node].name
