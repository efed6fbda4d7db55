"""One node's place in its gang's tree: it passes the lead's calls down, and answers and states up.

`protocol/gang.py` has the rules.
"""

import asyncio
import itertools
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Mapping
from typing import Any

import msgspec

from towline.host.backoff import growing_waits
from towline.host.clock import now_s
from towline.host.tasks import Tasks, Wakeup, together, uninterrupted
from towline.net.channel import Channel
from towline.net.link import Link
from towline.pilot.contracts import NodeContext, Peers
from towline.protocol import gang
from towline.protocol.base import Message, Refusal
from towline.protocol.steps import numbers_in, spans_of

log = logging.getLogger(__name__)

Answers = dict[int, msgspec.Raw]  # by node


class RefusedBelow(Refusal):
    def __init__(self, node: int, text: str, code: str) -> None:
        super().__init__(text, code)
        self.node = node


class _Child:
    """Calls outlast any broken connection. Whether a silent node is given up is for the coordinator to decide."""

    def __init__(self, peers: Peers, node: int, on_change: Callable[[], None]) -> None:
        self._peers, self._node, self._on_change = peers, node, on_change
        self._channel: Channel | None = None
        self._dialling = asyncio.Lock()
        self._numbers, self._is_closed = itertools.count(), False
        self.silent_since_s: float | None = None
        self.silence_below = gang.Silence()

    async def ask(self, nodes: list[int], request: gang.Request, most_bytes: int | None) -> Answers:
        call = gang.Ask(number=next(self._numbers), nodes=spans_of(nodes), request=request, most_bytes=most_bytes)
        try:
            reply: gang.Answered = await self.call(call, gang.Answered)
        except Refusal as refusal:
            raise RefusedBelow(self._node, str(refusal), refusal.code) from None
        except asyncio.CancelledError:
            if self._channel and nodes != [self._node]:
                self._channel.send(gang.Abandon(number=call.number))
            raise
        if reply.refusal:
            raise RefusedBelow(*reply.refusal)
        return reply.answers

    async def call(self, request: Message, reply: Any) -> Any:
        for wait_s in growing_waits(growth=2):
            try:
                answer = await (await self._connect()).call(request, reply)
            except OSError as error:
                log.debug("node %d did not answer: %s", self._node, error)
                self._note_silence(self.silent_since_s or now_s())
                await asyncio.sleep(wait_s)
            else:
                self._note_silence(None)
                return answer

    def _note_silence(self, since_s: float | None) -> None:
        if since_s != self.silent_since_s:
            self.silent_since_s = since_s
            self._on_change()

    async def _connect(self) -> Channel:
        async with self._dialling:
            if not (self._channel and self._channel.is_open):
                self._channel = Channel(await self._peers.dial(self._node, gang.PURPOSE))
            if self._is_closed:  # meanwhile. Its callers are about to be cancelled
                self._channel.close()
            return self._channel

    def close(self) -> None:
        self._is_closed = True
        if self._channel:
            self._channel.close()


class Branch:
    """`handle` answers a request for this node."""

    def __init__(
        self, context: NodeContext, handle: Callable[[gang.Request], Coroutine[Any, Any, Any]], tasks: Tasks
    ) -> None:
        self._node, self._handle, tree = context.node, handle, context.tree
        self._beat_s = context.home.deployment.timing.heartbeat_s
        self._parent = tree.parents[self._node]
        self._parents_channel: Channel | None = None
        self._children = {node: _Child(context.peers, node, self._review) for node in tree.children[self._node]}
        self._way_to = {node: child for top, child in self._children.items() for node in tree.subtree(top)}
        self._version, self._changes = 0, Wakeup()
        self._states: dict[int, tuple[int, gang.NodeState]] = {}  # with the version that brought each, oldest first
        self.silence = gang.Silence()
        context.peers.listen(gang.PURPOSE, self._serve_parent)
        tasks.start(self._watch_own())
        for child in self._children.values():
            tasks.start(self._watch(child))

    async def ask_below(self, nodes: Iterable[int], request: gang.Request, most_bytes: int | None) -> Answers:
        """Raises the first RefusedBelow."""
        shares = defaultdict[_Child, list[int]](list)
        for node in nodes:
            shares[self._way_to[node]].append(node)
        return await _joined([child.ask(share, request, most_bytes) for child, share in shares.items()])

    async def news(self, since: int, wait_s: float | None) -> gang.News:
        await self._changes.until(lambda: self._version != since, wait_s)
        states = {node: state for node, (version, state) in self._states.items() if version > since}
        return gang.News(version=self._version, states=states, silence=self.silence)

    async def _watch_own(self) -> None:
        since = -1
        while True:
            state = await self._handle(gang.Watch(since=since, wait_s=self._beat_s))
            self._review({} if state.version == since else {self._node: state})
            since = state.version

    async def _watch(self, child: _Child) -> None:
        since = 0
        while True:
            news: gang.News = await child.call(gang.WatchBranch(since=since, wait_s=self._beat_s), gang.News)
            since, child.silence_below = news.version, news.silence
            self._review(news.states)

    def _review(self, changed: Mapping[int, gang.NodeState] = {}) -> None:
        silence = gang.Silence()
        for node, child in self._children.items():
            heard = child.silence_below
            if child.silent_since_s is not None:
                is_long = now_s() - child.silent_since_s > self._beat_s
                heard = gang.Silence(is_any_unheard=True, node=node if is_long else heard.node)
            silence = gang.Silence(silence.is_any_unheard or heard.is_any_unheard, silence.node or heard.node)
        if changed or silence != self.silence:
            self._version, self.silence = self._version + 1, silence
            for node, state in changed.items():
                self._states.pop(node, None)
                self._states[node] = self._version, state
            self._changes.notify()

    async def _serve_parent(self, node: int, link: Link) -> None:
        if node != self._parent:
            return link.close()
        under_way: dict[int, asyncio.Task[gang.Answered]] = {}

        def hear(_: Channel, message: gang.FromParent) -> Awaitable[object] | None:
            if isinstance(message, gang.WatchBranch):
                return self.news(message.since, message.wait_s)
            if isinstance(message, gang.Ask):
                under_way[message.number] = asyncio.create_task(self._answer(message))
                return outcome(message.number)
            abandon([message.number])
            return None

        async def outcome(number: int) -> gang.Answered:
            await asyncio.wait([under_way[number]])
            return gang.Answered() if (task := under_way.pop(number)).cancelled() else task.result()

        def abandon(numbers: Iterable[int]) -> None:
            for task in filter(None, map(under_way.get, numbers)):
                task.cancel()

        if self._parents_channel:
            self._parents_channel.close()
        self._parents_channel = Channel(link, gang.FromParent, hear)
        self._parents_channel.closed.add_done_callback(lambda _: abandon(under_way))

    async def _answer(self, call: gang.Ask) -> gang.Answered:
        async def own() -> Answers:
            answer = msgspec.msgpack.encode(await uninterrupted(self._handle(call.request)))
            return {} if call.most_bytes and len(answer) > call.most_bytes else {self._node: msgspec.Raw(answer)}

        nodes = numbers_in(call.nodes)
        below = [node for node in nodes if node != self._node]
        work = [self.ask_below(below, call.request, call.most_bytes)] if below else []
        try:
            return gang.Answered(answers=await _joined([*work, own()] if len(below) < len(nodes) else work))
        except RefusedBelow as refusal:
            return gang.Answered(refusal=(refusal.node, str(refusal), refusal.code))

    def close(self) -> None:
        if self._parents_channel:
            self._parents_channel.close()
        for child in self._children.values():
            child.close()


async def _joined(work: list[Coroutine[Any, Any, Answers]]) -> Answers:
    if len(work) == 1:
        return await work[0]
    return {node: answer for answers in await together(work) for node, answer in answers.items()}
