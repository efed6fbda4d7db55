"""What the proxies of one site ask each other about their ranks' ports. It never travels over the provider."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Any

from towline.net.channel import Channel
from towline.net.link import Link
from towline.pilot.contracts import NodeContext
from towline.pilot.fabric.network.rank_file import Contact, PortState, RankFile
from towline.pilot.fabric.router.node_file import Phase
from towline.protocol.base import Message, Record, Refusal

Pair = tuple[int, int]  # the asking node's rank, and the other
_PURPOSE = "fabric-network"
_LIMIT_S = 5.0


class Introduce(Message):
    """-> Introduced"""

    pairs: list[Pair]
    contacts: dict[int, Contact]


class Introduced(Record):
    """A pair that is in neither list may be asked for again: its port is not open yet."""

    linked: list[Pair] = []
    refused: list[Pair] = []
    contacts: dict[int, Contact] = {}


class AskAfter(Message):
    """-> dict[int, Sign]"""

    ranks: list[int]


class Sign(Record):
    """Of a rank's life."""

    calls: int
    has_gone: bool
    has_left_mpi: bool
    has_failed: bool
    problem: str


class Neighbours:
    def __init__(
        self, context: NodeContext, files: Mapping[int, RankFile], node_of: Sequence[int], most_links: int
    ) -> None:
        self._context, self._files, self._node_of, self._most_links = context, files, node_of, most_links
        self._dialled: dict[int, Channel] = {}
        self._answered: dict[int, Channel] = {}
        self._dialling: dict[int, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._is_closed = False
        context.peers.listen(_PURPOSE, self._accept)

    async def introduce(self, pairs: Iterable[Pair]) -> list[Pair]:
        """Gives both ranks of each pair a link. Returns the pairs that need not be asked for again."""
        by_node = defaultdict(list)
        for pair in pairs:
            by_node[self._node_of[pair[1]]].append(pair)
        done = await asyncio.gather(*(self._introduce_at(*each) for each in by_node.items()))
        return [pair for each in done for pair in each]

    async def _introduce_at(self, node: int, pairs: list[Pair]) -> list[Pair]:
        request = Introduce(pairs=pairs, contacts={rank: self._files[rank].contact for rank, _ in pairs})
        answer: Introduced = await self._call(node, request, Introduced) or Introduced()
        for rank, peer in answer.linked:
            if self._has_room(self._files[rank], peer):
                self._files[rank].link_to(peer, answer.contacts[peer], greets=True)
        return answer.linked + answer.refused

    async def ask_after(self, peers: Collection[int]) -> dict[int, Sign]:
        """Leaves out those whose proxies do not answer. This node's ranks stop waiting for those that have gone."""
        by_node = defaultdict(list)
        for peer in peers:
            by_node[self._node_of[peer]].append(peer)
        calls = (self._call(node, AskAfter(ranks=ranks), dict[int, Sign]) for node, ranks in by_node.items())
        signs = {peer: sign for answer in await asyncio.gather(*calls) for peer, sign in (answer or {}).items()}
        gone = {peer for peer, sign in signs.items() if sign.has_gone}
        for file in self._files.values():
            for peer in gone & file.links.keys():
                file.links[peer].has_gone = True
        return signs

    async def _call(self, node: int, request: Message, reply: Any) -> Any:
        with contextlib.suppress(OSError, Refusal):
            async with asyncio.timeout(_LIMIT_S):
                async with self._dialling[node]:
                    if node not in self._dialled or not self._dialled[node].is_open:
                        self._dialled[node] = Channel(await self._context.peers.dial(node, _PURPOSE))
                return await self._dialled[node].call(request, reply)
        return None

    async def _accept(self, node: int, link: Link) -> None:
        if self._is_closed:
            return link.close()
        if node in self._answered:
            self._answered[node].close()
        self._answered[node] = Channel(link, Introduce | AskAfter, lambda _, request: self._answer(request))

    def _answer(self, request: Introduce | AskAfter) -> Introduced | dict[int, Sign]:
        if isinstance(request, AskAfter):
            return {rank: _sign_of(self._files[rank]) for rank in request.ranks}
        answer = Introduced()
        for peer, rank in request.pairs:
            file = self._files[rank]
            if file.shared.state == PortState.FAILED or not self._has_room(file, peer):
                answer.refused.append((peer, rank))
            elif file.shared.state == PortState.OPEN:
                file.link_to(peer, request.contacts[peer], greets=False)
                answer.linked.append((peer, rank))
                answer.contacts[rank] = file.contact
        return answer

    def _has_room(self, file: RankFile, peer: int) -> bool:
        return peer in file.links or len(file.links) < self._most_links

    def close(self) -> None:
        self._is_closed = True
        for channel in (*self._dialled.values(), *self._answered.values()):
            channel.close()


def _sign_of(file: RankFile) -> Sign:
    """Of a rank that has had a port."""
    return Sign(
        calls=file.shared.calls,
        has_gone=file.holder() is None,
        has_left_mpi=file.mailbox.phase > Phase.IN_MPI,
        has_failed=file.shared.state == PortState.FAILED,
        problem=file.problem,
    )
