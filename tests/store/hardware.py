"""A site's cards, disks and clock, simulated under its real lines, windows and streams."""

import asyncio
import contextlib
import math
import random
import selectors
from types import SimpleNamespace

import pytest

from towline.host import clock
from towline.host.tasks import Tasks
from towline.protocol.store import CompareTallies, Hold
from towline.protocol.transfers import Priority, Urgency
from towline.store import streams
from towline.store.api import StoreError
from towline.store.server.file_system_turns import FileSystemTurns
from towline.store.server.intake import Intake
from towline.store.server.line import Line
from towline.store.server.places import Kind
from towline.store.turns import Turn

MB = 1 << 20
CHUNK = 4 * MB


@pytest.fixture(name="simulate")
def simulation(monkeypatch):
    """Runs a coroutine on a loop whose clock jumps to the next timer."""
    now = SimpleNamespace(s=0.0)

    class Jumping(selectors.SelectSelector):
        def select(self, timeout):
            assert timeout is not None and now.s < 1000, "it never ends"
            now.s += timeout
            return []

    monkeypatch.setattr(clock, "time", SimpleNamespace(clock_gettime=lambda _: now.s, CLOCK_BOOTTIME=None))

    monkeypatch.setattr(streams, "until_in_trouble", lambda _: asyncio.Future())

    def new_loop():
        loop = asyncio.SelectorEventLoop(Jumping())
        loop.time = lambda: now.s
        return loop

    with asyncio.Runner(loop_factory=new_loop) as runner:
        yield runner.run


class Card:
    """Carries slices of all its messages in turn."""

    def __init__(self, mb_s):
        self.mb_s, self._lock = mb_s, asyncio.Lock()

    def is_busy(self):
        return self._lock.locked()

    async def carry(self, size_bytes):
        async with self._lock:
            await asyncio.sleep(size_bytes / MB / self.mb_s)


async def send(size_bytes, *cards, slices=8):
    async def through(card):
        for _ in range(slices):
            await card.carry(size_bytes / slices)

    await asyncio.gather(*map(through, cards))


class Server:
    def __init__(self, site, index, mb_s):
        self.index, self.card, self.is_dead, self._site = index, Card(mb_s), False, site
        self.disk, self.commit_s = Card(math.inf), 0.02
        self.intake, self.turns = Intake(32), FileSystemTurns(site.background)
        self.line = Line(site.fleet(str(index)), lambda: self.intake.bytes_s + self.turns.bytes_s)

    def is_suspect(self):
        return self.is_dead

    def is_hung(self):
        return False

    async def take(self, name, urgency, priority, size_bytes, card, kind, turn=None):
        """One request, as `Requests` and `Wire` serve it."""
        await asyncio.sleep(0.002)

        async def read(_, allowance):
            left_bytes = size_bytes
            while left_bytes:
                piece_bytes = allowance(min(left_bytes, MB), 0.0)
                await (send(piece_bytes, card, self.card, slices=1) if piece_bytes else asyncio.sleep(0.02))
                if self.is_dead:
                    raise StoreError("it is out of reach")
                left_bytes -= piece_bytes
            return {"": range(size_bytes)}

        wire = SimpleNamespace(read_chunks=read, while_working=lambda turn: turn, received_bytes=int)
        async with self.intake.receiving(self.line.write(Hold(name), urgency, priority), kind, wire, None, turn):
            await self.disk.carry(size_bytes)
            await asyncio.sleep(self.commit_s)

    async def answer(self, sender, request):
        await asyncio.sleep(0.001)
        self._site.requests += 1
        if isinstance(request, CompareTallies):
            answer = self.line.compare(sender, request.own)
        else:
            transfer = self.line.write(request.hold, request.urgency, request.priority)
            answer = await self.turns.watch(transfer, request.node, request.is_paused, request.wrote_bytes)
        if self.is_dead:
            raise StoreError("it is out of reach")
        return answer


class Site:
    def __init__(self, servers, mb_s):
        self.background, self.requests, self.ended_s = Tasks(self._failed), 0, {}
        self.servers = [Server(self, index, mb_s) for index in range(servers)]

    def _failed(self, error):
        asyncio.get_running_loop().stop()

    def fleet(self, name):
        def coordinating_server(_):
            server = min(self.servers, key=Server.is_suspect)
            return SimpleNamespace(
                index=server.index,
                is_suspect=server.is_suspect,
                call=lambda request, _: server.answer(name, request),
                promptly=lambda call, _: call,
            )

        network = SimpleNamespace(identity=SimpleNamespace(site="a", name=name))
        return SimpleNamespace(network=network, background=self.background, coordinating_server=coordinating_server)

    async def put(self, name, mb, node_mb_s, *, worth_s=1.0, due_in_s=None, urgency=Urgency.RESCUE, streams=3):
        """One node, whose streams take the chunks as they are free and go round the servers."""
        priority, card, began_s = Priority(due_in_s, worth_s, mb * MB), Card(node_mb_s), clock.now_s()
        chunks, draw = iter(range(mb * MB // CHUNK)), random.Random(name)

        async def stream():
            for _ in chunks:
                while True:
                    server = draw.choice([each for each in self.servers if not each.is_dead])
                    with contextlib.suppress(StoreError):
                        left = priority.after(clock.now_s() - began_s)
                        await server.take(name, urgency, left, CHUNK, card, Kind.USUAL)
                        break

        await asyncio.gather(*(stream() for _ in range(streams)))
        self.ended_s[name] = clock.now_s()

    async def cut(self, name, mb, node_mb_s=1000, *, worth_s=1.0, due_in_s=None, urgency=Urgency.RESCUE, node=""):
        """One node, with its real streams."""
        priority, card, began_s = Priority(due_in_s, worth_s, mb * MB), Card(node_mb_s), clock.now_s()
        ranked = random.Random(name + node).sample(self.servers, len(self.servers))
        fleet = SimpleNamespace(pack_key="", background=self.background, is_slow_or_hung=Server.is_hung)
        fleet.ranked = fleet.servers = lambda *_: ranked

        def put_at(server, chunks, is_repeat, turn):
            kind, left = Kind.REPEAT if is_repeat else Kind.USUAL, priority.after(clock.now_s() - began_s)
            return server.take(name, urgency, left, len(chunks) * CHUNK, card, kind, turn)

        async def await_turn(server, turn, fills_card):
            await asyncio.sleep(0.001)
            transfer = server.line.write(Hold(name), urgency, priority.after(clock.now_s() - began_s))
            transfer.fills_card |= fills_card
            bytes_s = await server.intake.keep_turn(transfer, turn)
            await asyncio.sleep(0.001)
            if server.is_dead:
                raise StoreError("it is out of reach")
            return bytes_s

        async def leave_turn(server, turn):
            await asyncio.sleep(0.001)
            server.intake.drop_turn(turn)

        calls = SimpleNamespace(put_at=put_at, await_turn=await_turn, leave_turn=leave_turn, has_backlog=card.is_busy)
        writer, blocks = streams.Streams(fleet, "a", calls), iter(range(mb * MB // CHUNK))

        async def store():
            for block in blocks:
                await writer.store({block: range(CHUNK)})

        await asyncio.gather(*(store() for _ in range(32)))
        self.ended_s[name] = clock.now_s()

    async def write_packs(
        self, name, mb, node_mb_s, file_system, *, worth_s=1.0, nodes=1, urgency=Urgency.RESCUE, due_in_s=None
    ):
        async def node():
            turn = Turn(self.fleet("node"), Hold(name), urgency, Priority(due_in_s, worth_s, nodes * mb * MB))
            card = Card(node_mb_s)
            for _ in range(mb * MB // CHUNK):
                turn.begin()
                await turn.begin_write()
                await send(CHUNK, card, file_system)
                turn.end_write(CHUNK)
            turn.end()

        await asyncio.gather(*(node() for _ in range(nodes)))
        self.ended_s[name] = clock.now_s()

    async def run(self, *work):
        await asyncio.gather(*work)
        await self.background.close()
        return self.ended_s


async def later(delay_s, work):
    await asyncio.sleep(delay_s)
    await work
