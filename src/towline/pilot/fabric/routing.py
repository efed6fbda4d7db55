"""The proxy's end of its router: starts the process, dials its lanes, and asks it to take part in cuts."""

import asyncio
import contextlib
import itertools
import logging
import os
import socket
import subprocess
import sys

import msgspec

from towline.net.link import Link
from towline.pilot.parts import CannotCut, NodeContext
from towline.pilot.router import control
from towline.protocol.base import Message

_PURPOSE = "fabric-lane"
_FIRST_RETRY_S, _LAST_RETRY_S = 0.02, 1.0
_ROOM_RETRY_S = 0.002
# Without these the allocator hands each packet's memory back to the kernel, and faults it in again for the next.
_ALLOCATOR = {"MALLOC_MMAP_THRESHOLD_": str(32 << 20), "MALLOC_TRIM_THRESHOLD_": str(64 << 20)}

log = logging.getLogger(__name__)


class Routing:
    def __init__(self, context: NodeContext, routes: control.Routes) -> None:
        self._context = context
        self._far = set(routes.far)
        self._loop = asyncio.get_running_loop()
        self._tickets = itertools.count()
        self._answers: dict[int, asyncio.Future[None]] = {}
        self._dials: set[asyncio.Task[None]] = set()
        self._ended = False
        self.unreachable: list[int] = []
        (context.run_dir / control.ROUTES).write_bytes(msgspec.msgpack.encode(routes))
        ours, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        with theirs:
            self._process = subprocess.Popen(
                [sys.executable, "-m", "towline.pilot.router"],
                stdin=theirs.fileno(),
                cwd=context.run_dir,
                env=os.environ | _ALLOCATOR,
            )
        ours.setblocking(False)
        self._control: control.Control[control.ToProxy] = control.Control(
            ours, msgspec.msgpack.Decoder(control.ToProxy)
        )
        self._loop.add_reader(ours, self._listen)
        context.peers.listen(_PURPOSE, self._hand_over)

    async def settle(self) -> None:
        await self._ask(control.Settle(ticket=next(self._tickets)))

    async def held(self, ranks: list[int]) -> dict[int, bytes]:
        """The records that have reached this node and that its ranks have not read. They stay where they are."""
        await self._ask(control.CopyHeld(ticket=next(self._tickets)))
        held = {}
        for rank in ranks:
            path = self._context.run_dir / f"held.{rank}"
            held[rank] = path.read_bytes()
            path.unlink()
        return held

    async def close(self) -> None:
        self._end()
        self._process.kill()
        await asyncio.gather(*self._dials, asyncio.to_thread(self._process.wait), return_exceptions=True)

    def _end(self) -> None:
        if self._ended:
            return
        self._ended = True
        self._loop.remove_reader(self._control.sock)
        self._control.sock.close()
        for dial in self._dials:
            dial.cancel()
        for answer in self._answers.values():
            if not answer.done():
                answer.set_exception(CannotCut("the router has ended"))

    async def _send(self, message: Message, *fds: int) -> None:
        while not self._ended:
            with contextlib.suppress(BlockingIOError, ConnectionError):  # `_listen` is about to learn of the latter
                return self._control.send(message, fds)
            await asyncio.sleep(_ROOM_RETRY_S)

    async def _ask(self, request: control.Settle | control.CopyHeld) -> None:
        if self._ended:
            raise CannotCut("the router has ended")
        answer = self._answers[request.ticket] = self._loop.create_future()
        try:
            await self._send(request)
            await answer
        finally:
            del self._answers[request.ticket]

    def _listen(self) -> None:
        try:
            message, _ = self._control.receive()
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
                dial = asyncio.create_task(self._dial(node, via))
                self._dials.add(dial)
                dial.add_done_callback(self._dials.discard)
            case control.Unreachable(nodes=nodes):
                self.unreachable = nodes

    async def _dial(self, node: int, via: int) -> None:
        # Each pair of nodes starts at a different gateway, so that trunks with one lane are spread over them all.
        gateway = via + node + self._context.node
        delay_s = _FIRST_RETRY_S
        while True:
            try:
                link = await self._context.peers.dial(node, _PURPOSE, gateway)
            except OSError as error:
                log.debug("cannot reach node %d: %r", node, error)
            else:
                return await self._hand_over(node, link, via)
            await asyncio.sleep(delay_s)
            delay_s = min(2 * delay_s, _LAST_RETRY_S)

    async def _hand_over(self, node: int, link: Link, via: int | None = None) -> None:
        keys = (link.send_key, link.receive_key) if node in self._far else None
        with link.sock:
            await self._send(
                control.NewLane(node=node, via=via, keys=keys, silence_s=link.silence_s), link.sock.fileno()
            )
