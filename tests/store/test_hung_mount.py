"""A node whose own calls to the store's file system hang, while the servers are well."""

import asyncio
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.store.steps import CUT, assert_readable, failure, write
from tests.store.test_packs import LARGE, packs, shared  # noqa: F401
from towline.protocol.deployment import Timing
from towline.store import direct_reads, pack, pool
from towline.store.shared_disk import SharedDisk


@pytest.fixture
def mended(monkeypatch):
    monkeypatch.setattr(direct_reads, "READ_LIMIT_S", 0.2)
    yield (event := threading.Event())
    event.set()


async def test_reads_go_to_a_server_and_no_more_threads_are_lost(shared, mended, monkeypatch):  # noqa: F811
    client, (_, chunks), calls = shared.client("a"), await write(shared.client("a"), "a", sizes=LARGE), []
    writer, reader = client.writer("a", CUT), client.reader()
    manifest = await writer.put_manifest(b"", chunks)
    await writer.sync()
    await reader.get_manifest(manifest)
    monkeypatch.setattr(direct_reads, "_read", lambda *args: calls.append(args) or mended.wait())
    for digest, data in chunks.items():
        assert bytes(await reader.get(digest)) == data
    assert len(calls) == 1


@pytest.mark.parametrize("call", ["write", "finish", "write by an encoder"])
async def test_a_write_fails_its_cut_and_the_next_goes_through_the_servers(shared, mended, monkeypatch, call):  # noqa: F811
    async def encode():
        (view := pool.borrow(1 << 20))[:] = os.urandom(1 << 20)
        writer = client.writer("a", CUT)
        await writer.put(os.urandom(LARGE[0]))
        while not (writer._packs._open and writer._packs._open.places):
            await asyncio.sleep(0.01)
        strike()
        await writer.put_some(iter([pool.finish(view)]), ThreadPoolExecutor(1))
        await writer.sync()

    def strike():
        monkeypatch.setattr(Timing, "hung_write_s", 1.0, raising=False)
        monkeypatch.setattr(pack.PackFile, call.split()[0], lambda *_: mended.wait())

    client = shared.client("a")
    writing = encode() if "encoder" in call else strike() or write(client, "a", sizes=LARGE)
    assert "has not answered this node" in str(await failure(writing))
    root, chunks = await write(client, "a", sizes=LARGE)
    await shared.admin().make_durable(root, "b", ["a"])
    await assert_readable(shared.client("b"), chunks)
    monkeypatch.undo()
    mended.set()
    while client._fleet.shared_disk.is_hung:
        await asyncio.sleep(0.01)
    before = set(packs(shared))
    await write(client, "a", sizes=LARGE)
    assert set(packs(shared)) - before


async def test_a_long_call_is_waited_for_while_others_end():
    disk, loop = SharedDisk(), asyncio.get_running_loop()
    waiting = asyncio.ensure_future(disk.wait(slow := loop.create_future(), 1.0))
    for _ in range(30):
        await disk.wait(asyncio.ensure_future(asyncio.sleep(0.05)), 60.0)
    slow.set_result("done")
    assert await waiting == "done" and not disk.is_hung
