"""The proxy's end of its router: starts the process, dials its lanes, and asks it to take part in cuts."""

import asyncio
import contextlib
import functools
import itertools
import logging
import os
import socket
import subprocess
import sys

import msgspec

from towline.host.backoff import growing_waits
from towline.host.tasks import together
from towline.net.link import Link
from towline.net.sockets import favour_bursts
from towline.pilot.contracts import CannotCut, NodeContext
from towline.pilot.fabric.dial_turns import DialTurns
from towline.pilot.fabric.router import control
from towline.protocol.base import Message

_PURPOSE = "fabric-lane-{plane}"
_ROOM_RETRY_S = 0.002
_END_LIMIT_S = 1.0
_REAP_LIMIT_S = 10.0  # once it has been killed
# Without these the allocator hands each packet's memory back to the kernel, and faults it in again for the next.
_ALLOCATOR = {"MALLOC_MMAP_THRESHOLD_": str(32 << 20), "MALLOC_TRIM_THRESHOLD_": str(64 << 20)}

_Half = control.Control[control.ToProxy]

log = logging.getLogger(__name__)


class Routing:
    def __init__(self, context: NodeContext, routes: control.Routes) -> None:
        self._context = context
        self._far = routes.far()
        self._planes = routes.planes
        self._index_at_site = next(site.index(routes.node) for site in routes.sites if routes.node in site)
        self._loop = asyncio.get_running_loop()
        self._tickets = itertools.count()
        self._answers: dict[int, asyncio.Future[None]] = {}
        self._dials: set[asyncio.Task[None]] = set()
        self._near_turns, self._far_turns = (DialTurns(len(context.launch.nodes)) for _ in range(2))
        self._ended = False
        self._unreachable: dict[_Half, list[int]] = {}
        (context.run_dir / control.ROUTES).write_bytes(msgspec.msgpack.encode(routes))
        planes = routes.planes + bool(routes.trunks)  # the switch's lanes are dialled like those of one more plane
        pairs = [socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET) for _ in range(2 * planes)]
        with contextlib.ExitStack() as stack:
            fds = [stack.enter_context(theirs).fileno() for _, theirs in pairs]
            self._process = subprocess.Popen(
                [sys.executable, "-m", "towline.pilot.fabric.router", *map(str, fds)],
                stdin=subprocess.DEVNULL,
                pass_fds=fds,
                cwd=f"/proc/self/fd/{stack.enter_context(context.run_dir.opened_folder())}",
                env=os.environ | _ALLOCATOR,
            )
        halves = [self._attend(ours) for ours, _ in pairs]
        self._outbound, self._inbound = halves[::2], halves[1::2]  # by plane
        for plane, half in enumerate(self._inbound):
            context.peers.listen(_PURPOSE.format(plane=plane), functools.partial(self._hand_over, half, 0))

    @property
    def unreachable(self) -> list[int]:
        return sorted({node for nodes in self._unreachable.values() for node in nodes})

    def _attend(self, sock: socket.socket) -> _Half:
        sock.setblocking(False)
        half: _Half = control.Control(sock, msgspec.msgpack.Decoder(control.ToProxy))
        self._loop.add_reader(sock, self._listen, half)
        return half

    async def settle(self) -> None:
        halves = self._outbound[: self._planes]
        await together(self._ask(half, control.Settle(ticket=next(self._tickets))) for half in halves)

    async def held(self, ranks: list[int]) -> dict[int, bytes]:
        """The records that have reached this node and that its ranks have not read. They stay where they are."""
        halves = self._inbound[: self._planes]
        await together(self._ask(half, control.CopyHeld(ticket=next(self._tickets))) for half in halves)
        held = {}
        for rank in ranks:
            paths = [self._context.run_dir / f"held.{plane}.{rank}" for plane in range(self._planes)]
            held[rank] = b"".join(path.read_bytes() for path in paths)
            for path in paths:
                path.unlink()
        return held

    async def close(self) -> None:
        self._end()
        ending = asyncio.to_thread(self._process.wait, _END_LIMIT_S)  # it ends when it is hung up on
        await asyncio.gather(*self._dials, ending, return_exceptions=True)
        if self._process.poll() is None:
            self._process.kill()
            with contextlib.suppress(subprocess.TimeoutExpired):
                await asyncio.to_thread(self._process.wait, _REAP_LIMIT_S)

    def _end(self) -> None:
        if self._ended:
            return
        self._ended = True
        for half in self._outbound + self._inbound:
            self._loop.remove_reader(half.sock)
            half.sock.close()
        for dial in self._dials:
            dial.cancel()
        for answer in self._answers.values():
            if not answer.done():
                answer.set_exception(CannotCut("the router has ended"))

    async def _send(self, half: _Half, message: Message, *fds: int) -> None:
        while not self._ended:
            with contextlib.suppress(BlockingIOError, ConnectionError):  # `_listen` is about to learn of the latter
                return half.send(message, fds)
            await asyncio.sleep(_ROOM_RETRY_S)

    async def _ask(self, half: _Half, request: control.Settle | control.CopyHeld) -> None:
        if self._ended:
            raise CannotCut("the router has ended")
        answer = self._answers[request.ticket] = self._loop.create_future()
        try:
            await self._send(half, request)
            await answer
        finally:
            del self._answers[request.ticket]

    def _listen(self, half: _Half) -> None:
        try:
            message, _ = half.receive()
        except BlockingIOError:
            return
        except (EOFError, ConnectionError):
            self._end()
            return self._context.break_off("the node's router has ended")
        match message:
            case control.Done(ticket=ticket):
                if (answer := self._answers.get(ticket)) and not answer.done():
                    answer.set_result(None)
            case control.Dial(node=node, via=via):
                dial = asyncio.create_task(self._dial(self._outbound.index(half), node, via))
                self._dials.add(dial)
                dial.add_done_callback(self._dials.discard)
            case control.Unreachable(nodes=nodes):
                self._unreachable[half] = nodes

    async def _dial(self, plane: int, node: int, via: int) -> None:
        # Each stream starts at a different gateway, so that those with few lanes are spread over them all.
        gateway = via + (self._index_at_site if plane == self._planes else plane + node + self._context.node)
        for delay_s in growing_waits(growth=2):
            try:
                async with (self._far_turns if node in self._far else self._near_turns).take():
                    link = await self._context.peers.dial(node, _PURPOSE.format(plane=plane), gateway)
            except OSError as error:
                log.debug("cannot reach node %d: %r", node, error)
            else:
                return await self._hand_over(self._outbound[plane], via, node, link)
            await asyncio.sleep(delay_s)

    async def _hand_over(self, half: _Half, via: int, node: int, link: Link) -> None:
        keys = (link.send_key, link.receive_key) if node in self._far else None
        if keys:
            favour_bursts(link.sock)
        with link.sock:
            await self._send(
                half, control.NewLane(node=node, via=via, keys=keys, silence_s=link.silence_s), link.sock.fileno()
            )
