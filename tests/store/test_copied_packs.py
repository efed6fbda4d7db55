"""Packs that a server writes of what a copy brings."""

import asyncio
import errno
import os
import threading

import pytest

from tests.store.steps import CUT, SIZES, assert_readable, failure, keeping, write
from tests.store.test_copies import flip_a_bit
from tests.store.test_disk_errors import opened
from tests.support.stores import Stores
from towline.host.tasks import Tasks
from towline.lab.disk_faults import DiskSwitch
from towline.protocol.jobs import Stored
from towline.protocol.transfers import Urgency
from towline.store import pack
from towline.store.api import MAX_CHUNK_BYTES, digest_of
from towline.store.server.own_packs import OwnPacks
from towline.store.server.reconcile import reconcile

MANY = (*SIZES, *[MAX_CHUNK_BYTES, 3_000_001] * 8, *[900] * 1500)


@pytest.fixture
async def pair(tmp_path):
    async with Stores(tmp_path, servers=1, lease_s=30) as stores:
        yield stores
        assert all("Traceback" not in stores.log(site, 0) for site in "ab")


async def copy(stores, root):
    return await stores.admin().make_durable(root, "b", ["a"], urgency=Urgency.PERIODIC)


async def test_a_large_copy_is_one_file_from_which_a_lost_index_is_rebuilt_and_which_goes_with_its_root(pair):
    root, chunks = await write(pair.client("a"), "a", sizes=MANY)
    size_bytes = await copy(pair, root)
    assert [path.suffix for path in pair.blobs("b")] == [".pack"]
    assert (await pair.admin().usage("a")).sent_bytes == size_bytes
    pair.kill("b", 0)
    for file in pair.path("b", 0).glob("index.*"):
        file.unlink()
    await pair.start("b", 0)
    await copy(pair, root)
    assert (await pair.admin().usage("a")).sent_bytes < size_bytes + (1 << 20)
    pair.kill("a", 0)
    await pair.admin(2).collect("b", keeping([Stored(root=root, sites=["b"])]))
    await assert_readable(pair.client("b"), chunks)
    await pair.admin(3).collect("b", keeping())
    assert not list((pair.path("b", 0) / "chunks").iterdir()) and not (await pair.admin(3).usage("b")).stored_bytes


async def test_a_chunk_that_its_source_sends_damaged_never_enters_the_pack(pair):
    root, _ = await write(pair.client("a"), "a", sizes=MANY)
    flip_a_bit(bad := max(pair.blobs("a"), key=lambda path: path.stat().st_size), silently=True)
    wrong = bad.read_bytes()[:64]
    assert (await failure(copy(pair, root))).code == "lost"
    assert not any(wrong in path.read_bytes() for path in pair.blobs("b"))


async def test_a_copy_in_packs_stays_within_a_quota(tmp_path):
    stores = Stores(tmp_path, servers=1)
    stores.home.deployment.sites["b"].stores[0].quota_bytes = quota_bytes = 30 << 20
    async with stores:
        root, _ = await write(stores.client("a"), "a", sizes=MANY)
        assert (await failure(copy(stores, root))).code == "full"
        assert (await stores.admin().usage("b")).stored_bytes <= quota_bytes


async def test_a_source_that_cannot_read_its_disk_is_not_taken_to_have_lost_the_chunks(tmp_path, monkeypatch):
    for name, value in (switch := DiskSwitch(tmp_path / "switch")).environment.items():
        monkeypatch.setenv(name, value)
    async with Stores(tmp_path / "home", servers=1) as stores:
        root, chunks = await write(stores.client("a"), "a", sizes=MANY)
        switch.fail_reads(stores.path("a", 0) / "chunks")
        assert (await failure(copy(stores, root))).code == "unreachable"
        switch.fail_reads(None)
        await copy(stores, root)
        stores.kill("a", 0)
        await assert_readable(stores.client("b"), chunks)


async def test_the_messages_of_one_request_share_a_file(pair):
    client = pair.client("a")
    chunks = {digest_of(data): data for data in map(os.urandom, [3_000_001, 900] * 8)}
    await client.writer("a", CUT).put_at(client._fleet.servers("a")[0], chunks)
    assert len(pair.blobs("a")) == 1
    await assert_readable(client, chunks)


def begin_pack(store):
    chunks = {digest_of(data): data for data in map(os.urandom, [200_000, 50])}
    own = OwnPacks(store, Tasks(pytest.fail)).begin(CUT, 1000)
    return own, chunks


async def test_audits_and_sweeps_leave_a_pack_alone_until_it_is_in_the_index(tmp_path, monkeypatch):
    store, finished, may_go_on = await opened(tmp_path), threading.Event(), threading.Event()
    real_finish = pack.PackFile.finish

    def finish_and_wait(*args):
        real_finish(*args)
        finished.set()
        may_go_on.wait(60)

    async def audit_and_sweep():
        await reconcile(store)
        await store.collector.sweep(store.collector.begin(), [CUT])
        assert len(list(tmp_path.glob("chunks/*/*"))) == 1

    monkeypatch.setattr(pack.PackFile, "finish", finish_and_wait)
    own, chunks = begin_pack(store)
    with own.writing(1, 2):
        await asyncio.to_thread(own.write, chunks)
        await audit_and_sweep()
    own.close()
    await asyncio.to_thread(finished.wait)
    await audit_and_sweep()
    assert not await store.sizes(list(chunks))
    may_go_on.set()
    assert await own.stored is None
    await audit_and_sweep()
    assert await store.read(list(chunks)) == chunks
    await store.close()


@pytest.mark.parametrize("call", ["__init__", "write", "finish"])
async def test_a_pack_that_meets_an_error_is_not_indexed_and_leaves_nothing(tmp_path, monkeypatch, call):
    def fail(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    store = await opened(tmp_path)
    monkeypatch.setattr(pack.PackFile, call, fail)
    own, chunks = begin_pack(store)
    with own.writing(1, 2):
        await asyncio.to_thread(own.write, chunks)
    own.close()
    assert (await own.stored).code == "full"
    assert not await store.sizes(list(chunks)) and not list((tmp_path / "chunks").iterdir())
    await store.close()


async def test_a_pack_that_a_crash_left_half_written_goes_at_the_next_sweep(tmp_path):
    store = await opened(tmp_path)
    own, chunks = begin_pack(store)
    with own.writing(1, 2):
        await asyncio.to_thread(own.write, chunks)
        own.stored.cancel()
    own._growing._file.close()
    await store.close()
    store = await opened(tmp_path)
    await store.collector.sweep(store.collector.begin(), [CUT])
    assert not list((tmp_path / "chunks").iterdir())
    await store.close()
