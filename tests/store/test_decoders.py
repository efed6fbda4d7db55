import asyncio
import contextlib
import itertools
import os
import random
import socket
import time
from unittest import mock

import msgspec
import pytest

from towline.net.link import Link
from towline.protocol.identity import Identity
from towline.protocol.store import Claim, Hold, Offer, Request
from towline.store.api import MAX_CHUNK_BYTES, StoreError, digest_of
from towline.store.manifest import load_manifest, save_manifest
from towline.store.wire import MAX_HEADER_BYTES, MAX_REQUEST_MESSAGES, WIRE_VERSION, Wire, decode


def mutated(rng, data):
    data = bytearray(data)
    for _ in range(rng.randint(1, 4)):
        at = rng.randrange(len(data))
        data[at : at + rng.randint(0, 2)] = rng.randbytes(rng.randint(0, 2))
    return bytes(data)


@contextlib.contextmanager
def wires(silence_s=10.0):
    (one, other), keys, peer = socket.socketpair(), (os.urandom(32), os.urandom(32)), Identity("store", "0", "a")
    with (
        contextlib.closing(Wire(Link(one, peer, *keys, silence_s))) as caller,
        contextlib.closing(Wire(Link(other, peer, *reversed(keys), silence_s))) as server,
    ):
        yield caller, server


async def test_a_mutated_manifest_loads_or_is_refused():
    rng, chunks = random.Random(1), {}

    async def put(data):
        chunks[digest_of(data)] = bytes(data)
        return digest_of(data)

    async def get(digest):
        if digest not in chunks:
            raise StoreError("gone", "lost")
        return chunks[digest]

    good = await save_manifest(put, b"payload", ["ab" * 32, "cd" * 32, "ab" * 32], ["ef" * 32])
    manifest = await load_manifest(get, good)
    assert (manifest.payload, manifest.chunks, manifest.manifests) == (b"payload", ["ab" * 32, "cd" * 32], ["ef" * 32])
    with pytest.raises(StoreError, match="version 2"):
        await load_manifest(get, await put(msgspec.msgpack.encode({"version": 2})))
    for _ in range(20_000):
        with contextlib.suppress(StoreError):
            manifest = await load_manifest(get, await put(mutated(rng, chunks[good])))
            assert all(len(digest) == 64 for digest in manifest.chunks + manifest.manifests)


async def test_a_mutated_request_is_read_or_refused():
    rng = random.Random(1)
    good = msgspec.msgpack.encode((WIRE_VERSION, Claim(digests=["ab" * 32], hold=Hold("1", 1, 1)), [0], None))
    for _ in range(3000):
        with wires() as (caller, server), contextlib.suppress(ConnectionError, StoreError):
            caller._write(caller._framing.seal(mutated(rng, good)))
            caller.close()
            header = await server.next_request(10)
            assert sum(header.sizes) <= MAX_CHUNK_BYTES
            assert isinstance(decode(header.body, Request), Request)


@pytest.mark.parametrize(
    ("body", "sizes"), [(bytes(MAX_HEADER_BYTES), []), (None, [MAX_CHUNK_BYTES, 1]), (None, [-1])], ids=range(3)
)
async def test_a_message_past_the_limits_ends_the_connection(body, sizes):
    with wires() as (caller, server):
        frame = caller._framing.seal(msgspec.msgpack.encode((WIRE_VERSION, body, sizes, None)))
        caller._write(frame[:10_000])
        with pytest.raises(ConnectionError):
            await server.next_request(10)


async def test_a_request_with_too_many_parts_ends_the_connection():
    with wires() as (caller, server):
        call = asyncio.create_task(caller.call("put", [bytes(MAX_CHUNK_BYTES)] * (MAX_REQUEST_MESSAGES + 1), print))
        with pytest.raises(ConnectionError, match="too much"):
            await server.read_chunks(await server.next_request(10))
        server.close()
        with pytest.raises(ConnectionError):
            await call


async def test_parts_that_a_slow_disk_holds_up_do_not_make_the_caller_give_up():
    def read():
        time.sleep(2.5)
        return [b"late"]

    with wires(silence_s=2.0) as (caller, server):
        found = {}
        call = asyncio.create_task(caller.call("get", [], found.update))
        await server.next_request(10)
        await server.send_parts([lambda: [b"early"], read], None)
        await server.reply(None)
        await call
        assert sorted(map(bytes, found.values())) == [b"early", b"late"]


async def test_a_paused_body_arrives_whole_and_its_caller_is_kept_waiting():
    chunks, asked = [random.Random(at).randbytes(MAX_CHUNK_BYTES) for at in range(2)], itertools.count()

    def allowance(wanted_bytes, limit_s):
        return 0 if 3 <= next(asked) < 8 else min(wanted_bytes, 100_000)

    with wires(silence_s=120.0) as (caller, server), mock.patch.object(server, "_write", wraps=server._write) as write:
        call = asyncio.create_task(caller.call("put", chunks, print))
        assert await server.read_chunks(await server.next_request(120), allowance) == {digest_of(c): c for c in chunks}
        assert write.call_count == 5
        await server.reply(None)
        await call


async def test_chunks_of_any_sizes_arrive_whole():
    rng = random.Random(1)
    with wires() as (caller, server):
        for _ in range(20):
            sizes = rng.choices([0, 1, 4095, (1 << 20) - 1, 1 << 20], k=rng.randint(0, 4))
            chunks = [rng.randbytes(size) for size in sizes]
            found = {}
            call = asyncio.create_task(caller.call("echo", chunks, found.update))
            await server.reply(None, list((await server.read_chunks(await server.next_request(10))).values()), 1e9)
            await call
            assert found == {digest_of(chunk): chunk for chunk in chunks}


def test_a_mutated_offer_is_read_within_its_limits_or_refused():
    rng = random.Random(1)
    good = msgspec.msgpack.encode(Offer(sizes={"ab" * 32: MAX_CHUNK_BYTES, "cd" * 32: 1}, hold=Hold("1", 1, 1)))
    for _ in range(20_000):
        with contextlib.suppress(StoreError):
            sizes = decode(mutated(rng, good), Offer).sizes
            assert all(len(digest) == 64 and 0 <= size <= MAX_CHUNK_BYTES for digest, size in sizes.items())
