"""Gathers what the ranks print, for users who follow a job.

A follower calls again after each reply. A node's poll stays open from one call to the next, so that each call asks only
the nodes that have printed.
"""

import asyncio
import contextlib
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property

import msgspec

from towline.host.clock import now_s
from towline.host.tasks import Tasks, Wakeup
from towline.pilot.lead.gang import Gang
from towline.protocol.base import Refusal
from towline.protocol.snapshot import Follow, Printed
from towline.protocol.spawned import root_rank_of
from towline.protocol.steps import planned_steps
from towline.store.api import StoreError

MAX_WAIT_S = 30.0
MAX_REPLY_BYTES = 32 << 20
_FIRST_ANSWER_S = 2.0  # a node that takes longer does not hold up the output of the others
_KEPT_S = 5.0  # for a follower to come back

_Seen = frozenset[tuple[int, tuple[int, int]]]  # the items of `Follow.seen` that concern one node


@dataclass
class _Poll:
    asked_s: float
    wanted_until_s: float = 0.0
    has_answered: bool = False
    pieces: list[Printed] = field(default_factory=list)
    taken: asyncio.Event = field(default_factory=asyncio.Event)


class LiveOutput:
    def __init__(self, nodes: Gang, tasks: Tasks) -> None:
        self._gang, self._tasks = nodes, tasks
        self._polls: dict[tuple[int, _Seen], _Poll] = {}
        self._changes = Wakeup()

    @cached_property
    def _node_of(self) -> dict[int, int]:
        launch = self._gang.launch
        node_of = {rank: index for index, node in enumerate(launch.nodes) for rank in node.ranks}
        return node_of | {step.first_id: 0 for step in planned_steps(launch.spec) if step.is_serial}

    async def follow(self, request: Follow) -> list[Printed]:
        """Every node is heard before the reply goes, so that one which never stops printing hides no other."""
        seen, wait_s = defaultdict(list), max(0.0, min(request.wait_s, MAX_WAIT_S))
        for item in request.seen.items():
            seen[self._node_of.get(root_rank_of(item[0]))].append(item)
        polls = [self._poll(node, frozenset(seen.get(node, ())), wait_s) for node in self._gang.nodes]
        for poll in polls:
            await self._changes.until(lambda: poll.has_answered, poll.asked_s + _FIRST_ANSWER_S - now_s())  # noqa: B023
        await self._changes.until(lambda: any(poll.pieces for poll in polls), wait_s)
        pieces, room_bytes = list[Printed](), MAX_REPLY_BYTES
        for poll in sorted((poll for poll in polls if poll.pieces), key=lambda poll: poll.asked_s):
            if (room_bytes := room_bytes - sum(len(piece.data) for piece in poll.pieces)) >= 0:
                pieces += poll.pieces
                poll.taken.set()
        return sorted(pieces, key=lambda piece: self._node_of[root_rank_of(piece.rank)])

    def _poll(self, node: int, seen: _Seen, wait_s: float) -> _Poll:
        if not (poll := self._polls.get((node, seen))):
            poll = self._polls[node, seen] = _Poll(now_s())
            self._tasks.start(self._keep_asking(node, seen, poll))
        poll.wanted_until_s = max(poll.wanted_until_s, now_s() + wait_s + _KEPT_S)
        return poll

    async def _keep_asking(self, node: int, seen: _Seen, poll: _Poll) -> None:
        request = Follow(incarnation=self._gang.launch.incarnation, seen=dict(seen), wait_s=0.0)
        while not poll.pieces and now_s() < poll.wanted_until_s:
            try:
                poll.pieces = await self._gang.ask(node, request, list[Printed])
            except (Refusal, StoreError):
                await asyncio.sleep(min(request.wait_s, _FIRST_ANSWER_S))
            poll.has_answered, request = True, msgspec.structs.replace(request, wait_s=MAX_WAIT_S)
            self._changes.notify()
        if poll.pieces:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_KEPT_S):
                    await poll.taken.wait()
        del self._polls[node, seen]
