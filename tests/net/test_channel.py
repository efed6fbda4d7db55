import asyncio
import random
import socket

import pytest

from tests.support.sites import Echo
from towline.net.channel import MAX_FRAME_BYTES, Channel
from towline.net.link import TAG_BYTES, Cipher, Link
from towline.protocol.base import Refusal
from towline.protocol.identity import Identity

KEYS = b"a" * 32, b"b" * 32


def link_pair():
    ends = socket.socketpair()
    for end in ends:
        end.setblocking(False)
    return Link(ends[0], Identity("store", "0", "b"), *KEYS), Link(ends[1], Identity("proxy", "node", "a"), *KEYS[::-1])


def sealed(plain):
    frame = bytearray(len(plain) + TAG_BYTES)
    Cipher(KEYS[0]).seal_into(plain, frame)
    return len(frame).to_bytes(4, "big") + frame


async def test_messages_of_all_sizes_arrive_in_order():
    near, far = link_pair()
    draw, got = random.Random(3), []
    server = Channel(far, Echo, lambda _, message: got.append(message.data))
    client = Channel(near)
    sent = [draw.randbytes(int(2 ** draw.uniform(0, 21))) for _ in range(300)]
    for data in sent:
        client.send(Echo(data=data))
    await client.call(Echo(data=b"last"))
    assert got == [*sent, b"last"]
    client.close()
    assert await server.wait_closed() == "it hung up"


async def test_a_refusal_reaches_the_caller(sites):
    with pytest.raises(Refusal, match="as asked") as raised:
        await sites.round_trip(sites.network("proxy", "b"), b"refuse")
    assert raised.value.code == "asked"


async def test_a_message_over_the_limit_is_refused_and_the_channel_lives_on():
    near, far = link_pair()
    Channel(far, Echo, lambda _, message: len(message.data))
    client = Channel(near)
    with pytest.raises(Refusal, match="over the limit"):
        await client.call(Echo(data=bytes(MAX_FRAME_BYTES)))
    assert await client.call(Echo(data=b"abc"), int) == 3
    client.close()


async def test_a_silent_peer_ends_the_calls_that_wait_for_it():
    near, far = link_pair()
    with far.sock, pytest.raises(ConnectionError, match="fell silent"):
        await Channel(near, silence_s=0.2).call(Echo(data=b""))


async def test_a_slow_answer_is_not_silence():
    near, far = link_pair()
    Channel(far, Echo, lambda *_: asyncio.sleep(1.5, "done"), silence_s=60)
    client = Channel(near, silence_s=0.4)
    assert await client.call(Echo(data=b""), str) == "done"
    client.close()


async def test_altered_and_malformed_frames_never_reach_the_handler():
    draw, got = random.Random(5), []
    good = b"\x93\xa4note\x00\x82\xa4type\xa4Echo\xa4data\xc4\x02hi"
    frames = [b"\xff\xff\xff\xff", sealed(b"\x93\xa4note\x00" + b"\x91" * 100_000)]
    for _ in range(150):
        flipped = bytearray(sealed(good))
        flipped[draw.randrange(4, len(flipped))] ^= 1 << draw.randrange(8)
        frames += [flipped, sealed(good[: draw.randrange(len(good) - 1)] + b"\xc1"), sealed(draw.randbytes(40))]
    for frame in [*frames, sealed(good)]:
        near, far = link_pair()
        server = Channel(far, Echo, lambda _, message: got.append(message.data))
        with near.sock:
            await asyncio.get_running_loop().sock_sendall(near.sock, frame)
        await server.wait_closed()
    assert got == [b"hi"]


class Gateway:
    """Passes bytes between the links `near` and `far`, each `piece_bytes` after `pause_s`, until it hangs."""

    def __init__(self, pause_s=0.0, piece_bytes=16 << 10):
        (self.near, first), (second, self.far) = link_pair(), link_pair()
        self.near.silence_s = self.far.silence_s = 1e6
        self.near.dial_again, self.has_other_way, self.dials = self._dial_again, True, asyncio.Queue()
        self._ends, self._pause_s, self._piece_bytes = (first.sock, second.sock), pause_s, piece_bytes
        self._pumps = [asyncio.create_task(self._pump(*ends)) for ends in (self._ends, self._ends[::-1])]

    def hang(self):
        for pump in self._pumps:
            pump.cancel()

    async def _pump(self, source, sink):
        loop = asyncio.get_running_loop()
        while data := await loop.sock_recv(source, self._piece_bytes):
            await loop.sock_sendall(sink, data)
            await asyncio.sleep(self._pause_s)

    async def _dial_again(self):
        self.dials.put_nowait(None)
        if not self.has_other_way:
            raise ConnectionError("no gateway answers")
        near, far = link_pair()
        far.close()
        return near

    async def __aenter__(self):
        self._channels = Channel(self.near), Channel(self.far, Echo, lambda *_: None)
        for _ in range(2):  # the second follows the first ping
            await self._channels[0].call(Echo(data=b""))
        return self._channels[0]

    async def __aexit__(self, *_):
        self.hang()
        await asyncio.wait(self._pumps)
        for each in (*self._channels, *self._ends):
            each.close()


async def test_a_silent_channel_is_left_as_soon_as_its_peer_answers_another_way():
    async with (gateway := Gateway()) as channel:
        gateway.has_other_way = False
        gateway.hang()
        for _ in range(2):
            await asyncio.wait_for(gateway.dials.get(), 60)
        assert channel.is_open
        gateway.has_other_way = True
        with pytest.raises(ConnectionError, match="a gateway on its way hangs"):
            await channel.call(Echo(data=b""))


async def test_a_ping_behind_a_long_message_on_a_slow_link_does_not_end_the_channel():
    async with Gateway(pause_s=0.05) as channel:
        await channel.call(Echo(data=bytes(1 << 20)))
