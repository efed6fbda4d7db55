import asyncio
import os
import shutil

import pytest

from tests.store.steps import CUT, SIZES, assert_readable, failure, holder_of, keeping, repeated_bytes, write
from tests.support.stores import Stores
from towline.protocol.jobs import Stored
from towline.store.api import MAX_CHUNK_BYTES
from towline.store.manifest import Manifest
from towline.store.server.roots import _side_by_side


async def test_a_durable_copy_outlives_the_first_site(stores):
    root, chunks = await write(stores.client("a"), "a")
    admin = stores.admin()
    assert not await admin.is_whole(root, "b")
    assert await admin.make_durable(root, "b", ["a"]) > sum(SIZES)
    for key in [("a", 0), ("a", 1), ("b", 0), ("b", 1)]:
        stores.kill(*key)
    await asyncio.gather(stores.start("b", 0), stores.start("b", 1))
    assert await admin.is_whole(root, "b")
    await assert_readable(stores.client("b"), chunks)
    await assert_readable(stores.client("a"), chunks)  # with its own site's servers down
    assert await stores.client("b").reader().get_manifest(root) == b"root"


async def test_a_chunk_crosses_between_sites_once(stores):
    admin = stores.admin()
    _, chunks = await write(stores.client("a"), "a")
    await asyncio.gather(*(assert_readable(stores.client("b"), chunks) for _ in range(4)))
    assert (await admin.usage("a")).sent_bytes == sum(SIZES)
    root, _ = await write(stores.client("a"), "a", sizes=SIZES[2:], copy_to=["b"])
    sizes = await asyncio.gather(*(admin.make_durable(root, "b", ["a"]) for _ in range(3)))
    assert 0 <= (await admin.usage("a")).sent_bytes - sum(SIZES) - sizes[0] <= repeated_bytes(stores, "b")


def test_a_copy_brings_each_ranks_chunks_in_order_and_all_ranks_together():
    manifests = {"a": Manifest(b"", ["a0", "a1", "a2", "a3"], []), "b": Manifest(b"", ["b0", "b1"], [])}
    digests = ["root", "b0", "b1", "a0", "a1", "a2", "a3"]
    assert _side_by_side(digests, manifests) == ["root", "b0", "a0", "a1", "b1", "a2", "a3"]


async def test_hints_alone_complete_a_copy(stores):
    root, _ = await write(stores.client("a"), "a", copy_to=["b"])
    admin = stores.admin()
    async with asyncio.timeout(60):
        while not await admin.is_whole(root, "b"):
            await asyncio.sleep(0.05)


async def test_a_root_may_span_sites_and_have_a_huge_manifest(stores):
    here, chunks = await write(stores.client("a"), "a")
    payload = os.urandom(2 * MAX_CHUNK_BYTES + 5)
    writer = stores.client("b").writer("b", CUT)
    root = await writer.put_manifest(payload, manifests=[here])
    await writer.sync()
    admin = stores.admin()
    assert await admin.make_durable(root, "a", ["a", "b"]) == await admin.make_durable(root, "b", ["a", "b"])
    stores.kill("b", 0)
    stores.kill("b", 1)
    assert await stores.client("a").reader().get_manifest(root) == payload
    await assert_readable(stores.client("a"), chunks)


async def test_a_buffer_may_be_reused_and_what_the_site_has_is_not_stored_again(site, monkeypatch):
    monkeypatch.setattr("towline.store.remote.Server.promptly", lambda server, call, *_: call)  # for a busy machine
    admin, buffer = site.admin(), bytearray(1 << 20)
    versions = [os.urandom(len(buffer)) for _ in range(40)]
    for _ in range(2):
        writer, chunks = site.client("a").writer("a", CUT), {}
        for data in versions:
            buffer[:] = data
            chunks[await writer.put(buffer)] = data
        await writer.sync()
        assert 40 << 20 <= (await admin.usage("a")).stored_bytes < 41 << 20  # packs have tables
    await assert_readable(site.client("a"), chunks)


@pytest.mark.parametrize("fault", ["kill", "pause"])
async def test_a_dead_server_does_not_stop_its_site(stores, fault):
    client, admin = stores.client("a"), stores.admin()
    await write(client, "a")
    getattr(stores, fault)("a", 0)
    getattr(stores, fault)("b", 1)
    root, chunks = await write(client, "a", sizes=SIZES[2:])
    await admin.make_durable(root, "b", ["a"])
    await assert_readable(stores.client("b"), chunks)
    assert "store 0 at a is out of reach" in (await admin.usage("a")).problem


async def test_lost_is_said_only_when_every_server_has_answered(stores):
    admin, unknown = stores.admin(), "0" * 64
    assert (await failure(admin.make_durable(unknown, "a", ["b"]))).code == "lost"
    assert (await failure(stores.client("a").reader().get(unknown))).code == "lost"
    stores.kill("b", 1)
    assert (await failure(admin.make_durable(unknown, "a", ["b"]))).code == "unreachable"
    assert (await failure(stores.client("a").reader().get(unknown))).code == "unreachable"


def flip_a_bit(blob, *, silently=False):
    status = blob.stat()
    with blob.open("r+b") as file:
        first = file.read(1)
        file.seek(0)
        file.write(bytes([first[0] ^ 1]))
    os.utime(blob, ns=(status.st_atime_ns, status.st_mtime_ns + (not silently)))


@pytest.mark.parametrize("damage", ["rewritten", "deleted", "empty disk", "older disk", "index", "wiped while running"])
async def test_damage_is_found_and_repaired(stores, damage, tmp_path):
    admin = stores.admin()
    for index in (0, 1):
        shutil.copytree(stores.path("b", index), tmp_path / f"older-{index}")
    root, chunks = await write(stores.client("a"), "a", sizes=SIZES + (100, 140_000) * 20)
    await admin.make_durable(root, "b", ["a"])
    struck = await holder_of(stores, "b", next(digest for digest, data in chunks.items() if len(data) == 100))
    if damage == "rewritten":
        flip_a_bit(stores.blobs("b")[0])
    elif damage == "deleted":
        stores.blobs("b")[0].unlink()
    elif damage == "wiped while running":
        shutil.rmtree(stores.path("b", struck).rename(tmp_path / "wiped"))  # or the server would meet it half done
    else:
        stores.kill("b", struck)
        if damage == "index":
            for file in stores.path("b", struck).glob("index.*"):
                file.write_bytes(b"rubbish" * 1000)
        else:
            shutil.rmtree(stores.path("b", struck))
        if damage == "older disk":
            shutil.copytree(tmp_path / f"older-{struck}", stores.path("b", struck))
        await stores.start("b", struck)
    keep = keeping([Stored(root=root, sites=["a", "b"])])
    async with asyncio.timeout(60):
        while (collected := await admin.collect("b", keep)).partial:  # no verdict until the server is back
            assert collected.incomplete == []
    assert collected.incomplete == [root]
    await admin.make_durable(root, "b", ["a"])
    assert (await admin.collect("b", keep)).incomplete == []
    stores.kill("a", 0)
    stores.kill("a", 1)
    await assert_readable(stores.client("b"), chunks)


async def test_a_silently_damaged_copy_is_never_served(stores):
    root, chunks = await write(stores.client("a"), "a")
    await stores.admin().make_durable(root, "b", ["a"])
    for blob in stores.blobs("b"):
        flip_a_bit(blob, silently=True)
    await assert_readable(stores.client("b"), chunks)


async def test_a_new_root_does_not_count_on_chunks_that_were_damaged_silently_a_lease_ago(tmp_path):
    async with Stores(tmp_path, servers=1, lease_s=1.0) as stores:
        admin, (old, chunks) = stores.admin(), await write(stores.client("a"), "a")
        await admin.make_durable(old, "b", ["a"])
        for blob in stores.blobs("b"):
            flip_a_bit(blob, silently=True)
        await asyncio.sleep(1.1)
        writer = stores.client("a").writer("a", CUT)
        new = await writer.put_manifest(b"new", chunks)
        await writer.sync()
        await admin.make_durable(new, "b", ["a"])
        stores.kill("a", 0)
        await assert_readable(stores.client("b"), chunks)


async def test_the_scrub_finds_silent_damage(tmp_path):
    async with Stores(tmp_path, ["a"], servers=1, lease_s=0.02) as stores:
        root, _ = await write(stores.client("a"), "a")
        flip_a_bit(stores.blobs("a")[0], silently=True)
        admin = stores.admin()
        async with asyncio.timeout(60):
            while await admin.is_whole(root, "a"):
                await asyncio.sleep(0.1)
