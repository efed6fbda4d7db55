"""The two real ends of a shared connection, with a real `Server` in front and a made-up store behind."""

import asyncio
import contextlib
import os
import random
import socket
from types import SimpleNamespace

import msgspec
import pytest

from towline.embedded import describe_local
from towline.host.tasks import Tasks, Wakeup
from towline.net.frames import SealedFrames
from towline.net.link import Link
from towline.protocol.base import Message
from towline.protocol.identity import Identity
from towline.protocol.store import BULK_BYTES
from towline.store.api import StoreError, digest_of
from towline.store.remote import Server
from towline.store.server.shared_connection import AnsweringEnd, LargeReplies
from towline.store.server_list import ServerList
from towline.store.shared_connection import MAX_CALLS, SharedConnection, encode
from towline.store.spanning import Spanning
from towline.store.wire import Wire, decode

NODE, STORE = Identity("proxy", "node", "a"), Identity("store", "0", "a")


class Ask(Message):
    name: str = ""
    waits: bool = False
    chunk_bytes: int = 0
    padding: bytes = b""


def links(silence_s, is_shared):
    (one, other), keys = socket.socketpair(), (os.urandom(32), os.urandom(32))
    for sock in (one, other):
        sock.setblocking(False)
    return Link(one, STORE, *keys, silence_s, is_shared), Link(other, NODE, *reversed(keys), silence_s, is_shared)


def chunk_of(name, size_bytes):
    return random.Random(name).randbytes(size_bytes)


class Store:
    """It stands in for the network too."""

    def __init__(self, deployment):
        self.deployment, self.identity, self.silence_s = deployment, NODE, 60.0
        self.tasks, self.changed, self.large_replies = Tasks(), Wakeup(), LargeReplies()
        self.dials, self.ends, self.asked, self.cancelled, self.released = [], [], [], [], set()
        self.hung_s, self.is_roundabout = 0.0, False
        self.server = Server(self, ServerList(self), "a", 0, 0.0, self.tasks, Spanning(self))

    def is_pinned(self, endpoint):
        return True

    async def dial(self, *_, is_shared, **__):
        self.dials.append("shared" if is_shared else "stream")
        near, far = links(self.silence_s, is_shared)
        near.is_roundabout = self.is_roundabout
        self.tasks.start(self.serve(far))
        return near

    async def serve(self, link):
        if link.is_shared:
            self.ends.append(end := AnsweringEnd(link, self.answer, lambda: (0.0, self.hung_s), self.large_replies))
            return await end.run()
        with contextlib.closing(Wire(link)) as wire, contextlib.suppress(OSError):
            while True:
                if not await self.large_replies.send(header := await wire.next_request(600), wire):
                    await self.answer(wire, header)

    async def answer(self, exchange, header):
        ask, chunks = decode(header.body, Ask), await exchange.read_chunks(header)
        self.asked.append(ask.name)
        self.changed.notify()
        try:
            await exchange.while_working(self.changed.until(lambda: not ask.waits or ask.name in self.released))
        except asyncio.CancelledError:
            self.cancelled.append(ask.name)
            self.changed.notify()
            raise
        if ask.name == "refused":
            return await exchange.refuse(StoreError("no room", "full"))
        if ask.name == "broken":
            raise OSError("the disk does not answer")
        reply = [chunk_of(ask.name, ask.chunk_bytes)] * bool(ask.chunk_bytes)
        await exchange.reply([ask.name, len(ask.padding), *chunks], reply)

    def release(self, *names):
        self.released.update(names)
        self.changed.notify()

    async def has_been_asked(self, count):
        await self.changed.until(lambda: len(self.asked) >= count)

    def start(self, **fields):
        return asyncio.create_task(self.server.call(Ask(**fields), list))


@pytest.fixture
async def store(tmp_path):
    store = Store(describe_local(tmp_path, ["a"]).deployment)
    yield store
    store.server.close()
    await store.tasks.close()


async def test_calls_share_one_dial_and_end_in_any_order(store):
    names = [str(number) for number in range(200)]
    calls = {name: store.start(name=name, waits=True) for name in names}
    await store.has_been_asked(len(names))
    for name in random.Random(1).sample(names, len(names)):
        store.release(name)
        assert await calls.pop(name) == [name, 0]
        assert not any(call.done() for call in calls.values())
    assert store.dials == ["shared"]


async def test_a_call_that_is_cancelled_refused_or_broken_leaves_the_others_alone(store):
    kept, dropped = store.start(name="kept", waits=True), store.start(name="dropped", waits=True)
    await store.has_been_asked(2)
    dropped.cancel()
    await store.changed.until(lambda: store.cancelled)
    for name, code in ("refused", "full"), ("broken", "unreachable"):
        with pytest.raises(StoreError) as refusal:
            await store.start(name=name)
        assert refusal.value.code == code
    store.release("kept")
    assert await kept == ["kept", 0]
    assert (store.cancelled, store.dials) == (["dropped"], ["shared"])


@pytest.mark.parametrize(("size_bytes", "streams"), [(BULK_BYTES - 1, 0), (BULK_BYTES, 1), (4 << 20, 1)])
async def test_a_large_reply_comes_on_a_stream_and_is_made_once(store, size_bytes, streams):
    chunk = chunk_of("read", size_bytes)
    assert await store.server.fetch(Ask(name="read", chunk_bytes=size_bytes)) == {digest_of(chunk): chunk}
    assert (store.asked, store.dials) == (["read"], ["shared"] + ["stream"] * streams)


async def test_a_large_request_takes_a_stream(store):
    chunk = os.urandom(BULK_BYTES)
    assert await store.server.call(Ask(name="put"), list, [chunk]) == ["put", 0, digest_of(chunk)]
    assert await store.start(name="long", padding=bytes(600_000)) == ["long", 600_000]
    assert store.dials == ["stream"]
    assert await store.server.call(Ask(name="put"), list, [chunk[1:]]) == ["put", 0, digest_of(chunk[1:])]
    assert store.dials == ["stream", "shared"]


async def test_a_ticket_serves_only_the_caller_that_was_given_it(store):
    await store.start()
    collected, other = [], SimpleNamespace(peer=Identity("user", "guest"))

    async def collect(ticket):
        collected.append(await store.large_replies.send(SimpleNamespace(ticket=ticket), other))

    await store.server._shared.if_open().call(encode(Ask(chunk_bytes=BULK_BYTES)), (), pytest.fail, collect)
    await store.start()  # which follows the word that the first is over
    assert collected == [False] and not store.large_replies._waiting


async def test_a_reply_that_is_collected_too_late_is_made_again_and_the_wait_is_no_silence(store):
    store.silence_s = 0.2
    await store.start()
    store.silence_s, dial, shared = 60.0, store.dial, store.server._shared.if_open()

    async def slow_dial(*args, **options):
        while store.large_replies._waiting:
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.6)
        return await dial(*args, **options)

    store.dial, chunk = slow_dial, chunk_of("read", BULK_BYTES)
    assert await store.server.fetch(Ask(name="read", chunk_bytes=BULK_BYTES)) == {digest_of(chunk): chunk}
    assert store.asked == ["", "read", "read"] and shared.is_usable()


async def test_calls_beyond_the_limit_take_streams(store):
    calls = [store.start(name="held", waits=True) for _ in range(MAX_CALLS + 2)]
    await store.has_been_asked(len(calls))
    store.release("held")
    await asyncio.gather(*calls)
    assert store.dials == ["shared", "stream", "stream"]


async def test_calls_are_repeated_when_the_connection_breaks_and_the_server_drops_the_first_ones(store):
    calls = [store.start(name=name, waits=True) for name in "abc"]
    await store.has_been_asked(3)
    store.ends[0].link.sock.shutdown(socket.SHUT_RDWR)
    await store.has_been_asked(6)
    store.release(*"abc")
    assert [name for name, _ in await asyncio.gather(*calls)] == [*"abc"]
    assert (sorted(store.cancelled), store.dials) == ([*"abc"], ["shared", "shared"])


async def test_a_long_call_outlasts_the_limit_on_silence_and_brings_news_of_the_disk(store):
    store.silence_s, store.hung_s = 0.4, 7.0  # both ends count ticks of one event loop, so its speed does not matter
    call = store.start(name="long", waits=True)
    while not store.server.is_hung():
        await asyncio.sleep(0.01)
    assert not (await asyncio.wait([call], timeout=3 * store.silence_s))[0]
    store.release("long")
    await call
    assert store.dials == ["shared"]


async def test_a_silent_server_fails_every_call():
    near, far = links(0.1, True)
    with contextlib.closing(far):
        shared = SharedConnection(near, pytest.fail)
        calls = [shared.call(encode(Ask()), (), pytest.fail, pytest.fail) for _ in range(3)]
        assert [type(each) for each in await asyncio.gather(*calls, return_exceptions=True)] == [TimeoutError] * 3
        assert not shared.is_usable()


async def serve_raw(store, frames, silence_s=60.0):
    """Returns once the server has hung up."""
    near, far = links(silence_s, True)
    framing, serving = SealedFrames(near.send_key, near.receive_key), store.tasks.start(store.serve(far))
    with contextlib.closing(near):
        with contextlib.suppress(OSError):
            for frame in frames:
                await asyncio.get_running_loop().sock_sendall(near.sock, framing.seal(frame))
        await serving


def frame_of(*notes):
    return encode((notes, 0.0, 0.0))


@pytest.mark.parametrize(
    "frames",
    [
        [frame_of(*(("call", number, Ask(waits=True)) for number in range(MAX_CALLS + 1)))],
        [frame_of(("call", number, Ask(waits=True, padding=bytes(500_000)))) for number in range(17)],
        [frame_of(("call", 1, Ask(waits=True)), ("call", 1, Ask()))],
        [frame_of(("call", 1, Ask(), [bytes(BULK_BYTES)]))],
        [frame_of(("reply", 1))],
        [bytes(3 << 20)],
        [msgspec.msgpack.encode("nonsense")],
    ],
    ids=["many", "heavy", "same number", "large", "reply", "long frame", "no frame"],
)
async def test_a_caller_that_breaks_the_rules_is_cut_off(store, frames):
    await serve_raw(store, frames)
    assert not store.ends[0]._calls


async def test_a_caller_that_reads_no_replies_is_cut_off(store):
    await serve_raw(store, [frame_of(("call", number, Ask(chunk_bytes=200_000))) for number in range(40)], 0.2)
    assert len(store.asked) == 40


async def test_a_stream_that_loads_another_hosts_card_is_dialled_anew_until_it_does_not(store, monkeypatch):
    monkeypatch.setattr("towline.store.remote._ROUNDABOUT_S", -1.0)
    store.server._copies_cross_link = True
    for store.is_roundabout in (True, True, False, False, False):
        await store.server.call(Ask(name="large", padding=bytes(600 << 10)), list)
    assert store.dials == ["stream"] * 3
