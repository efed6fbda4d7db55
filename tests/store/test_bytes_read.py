"""How much of their disks the stores read to count a cut or an output."""

import asyncio
import os
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from tests.store.steps import CUT, assert_readable, failure, repeated_bytes, write
from tests.store.test_copies import flip_a_bit
from tests.support.mesh import until
from tests.support.stores import Stores
from towline.host.tasks import batches
from towline.protocol.deployment import LinkConfig, Timing
from towline.store import pack_writer
from towline.store.api import MAX_CHUNK_BYTES, digest_of
from towline.store.server.roots import RECHECKED_BYTES


async def bytes_read(stores, root, **how):
    """By each site, while both confirm the root. The count leaves out sockets."""

    def counts():
        ids = ([each.pid for key, each in stores.processes.items() if key[:2] == ("store", site)] for site in "ab")
        return [sum(int(Path(f"/proc/{pid}/io").read_text().split()[1]) for pid in pids) for pids in ids]

    before = counts()
    await asyncio.gather(*(stores.leader.make_durable(root, site, ["a"], **how) for site in "ab"))
    return [new - old for new, old in zip(counts(), before, strict=True)]


@pytest.mark.parametrize(
    ("bytes_s", "how"), [(12e6, "is_cut"), (60e6, "is_cut"), (250e6, "is_cut"), (None, "is_cut"), (60e6, "afresh")]
)
async def test_the_source_reads_a_root_once_at_any_rate(tmp_path, bytes_s, how):
    stores = Stores(tmp_path, lease_s=60, direct=how == "is_cut")
    stores.home.deployment.links = [LinkConfig(between=("a", "b"), rtt_ms=1.0, bytes_s=bytes_s)]
    async with stores:
        stores.leader = stores.admin()
        root, _ = await write(stores.client("a"), "a", sizes=(sizes := [MAX_CHUNK_BYTES] * 16))
        at_source, at_target = await bytes_read(stores, root, **{how: True})
        # The first messages of an output may leave before the source has heard that they are to be hashed again.
        repeated = repeated_bytes(stores, "b") / sum(sizes)
        assert 1.0 <= at_source / sum(sizes) < (1.05 if how == "is_cut" else 1.5) + repeated
        assert 1.0 <= at_target / sum(sizes) < 1.05 + repeated


@pytest.mark.parametrize("at_once", [1, 20], ids=["as files", "in large writes"])
async def test_no_copy_counts_until_it_has_been_read_back(tmp_path, at_once):
    async with Stores(tmp_path, servers=1, lease_s=60) as stores:
        chunks = {digest_of(data): data for data in map(os.urandom, [MAX_CHUNK_BYTES] * 20)}
        for site in "ab":
            writer = stores.client(site).writer(site, CUT)
            for some in batches(list(chunks.values()), at_once):
                await asyncio.gather(*map(writer.put, some))
                await writer.sync()
            root = await writer.put_manifest(b"root", chunks)
            await writer.sync()
        for blob in stores.blobs("b"):  # as if the disk had stored other bytes than it was given
            flip_a_bit(blob, silently=True)
        await stores.admin().make_durable(root, "b", ["a"], is_cut=True)
        stores.kill("a", 0)
        await assert_readable(stores.client("b"), chunks)


@pytest.mark.parametrize("copy_to", [["a"], []], ids=["to count here", "only stored"])
async def test_a_cut_that_no_copy_reads_is_read_back_while_it_is_written(tmp_path, monkeypatch, copy_to):
    monkeypatch.setattr(pack_writer, "_IDLE_S", 3600)
    async with Stores(tmp_path, servers=1, direct=True) as stores:

        def chunks_read():
            return int(Path(f"/proc/{stores.processes['store', 'a', 0].pid}/io").read_text().split()[1]) >> 22

        writer, before = stores.client("a").writer("a", CUT, copy_to), chunks_read()
        chunks = [await writer.put(os.urandom(MAX_CHUNK_BYTES)) for _ in range(20)]
        if copy_to:
            await until(lambda: chunks_read() - before >= 16)
        root = await writer.put_manifest(b"root", chunks)
        await writer.sync()
        assert len([blob for blob in stores.blobs("a") if blob.suffix == ".pack"]) == (2 if copy_to else 1)
        await stores.admin().make_durable(root, "a", ["a"], is_cut=True)
        assert 20 <= chunks_read() - before < 32  # those that are being hashed at that moment may be read twice


async def test_a_source_reads_by_itself_once_the_copy_has_failed(tmp_path):
    stores = Stores(tmp_path, servers=1, direct=True)
    stores.home.deployment.sites["b"].stores[0].quota_bytes = 3 * MAX_CHUNK_BYTES
    async with stores:
        admin, (root, _) = stores.admin(), await write(stores.client("a"), "a", sizes=[MAX_CHUNK_BYTES] * 8)
        first, second = (admin.make_durable(root, site, ["a"], is_cut=True) for site in "ab")
        size_bytes, error = await asyncio.gather(first, failure(second))
        assert size_bytes > 8 * MAX_CHUNK_BYTES and error.code == "full"


def recorded_checks(stores, site):
    with closing(sqlite3.connect(stores.path(site, 0) / "index.sqlite")) as db:
        return {digest for [digest] in db.execute("SELECT digest FROM chunks JOIN hashed ON chunk = chunks.rowid")}


async def restart_both(stores):
    """They then know of no check within the last lease."""
    for site in "ab":
        stores.kill(site, 0)
    await asyncio.gather(*(stores.start(site, 0) for site in "ab"))


@pytest.fixture
async def history(tmp_path):
    """A small cut that reuses two and a half times as much as is hashed again.

    Checks are recorded once a lease, so that is short at first. It is long while reads are counted, since a request
    that outlasts its lease reads chunks again.
    """
    async with Stores(tmp_path, servers=1, lease_s=1.0) as stores:
        stores.leader, client = stores.admin(), stores.client("a")
        stores.chunks = {}
        for _ in range(40):  # one at a time, so that each is a file
            old, chunks = await write(client, "a", sizes=[MAX_CHUNK_BYTES])
            stores.chunks |= chunks
            await stores.leader.make_durable(old, "b", ["a"])
        writer = client.writer("a", CUT)
        stores.root = await writer.put_manifest(bytes(7000), stores.chunks)
        await writer.sync()
    while any(stores.chunks.keys() - recorded_checks(stores, site) for site in "ab"):
        async with stores:  # a server keeps its index locked while it runs
            stores.leader = stores.admin()
            await bytes_read(stores, stores.root, afresh=True)
            await asyncio.sleep(1.5)
    stores.home.deployment.timing = Timing(lease_s=60)
    async with stores:
        stores.leader = stores.admin()
        yield stores


async def test_a_cut_hashes_a_fixed_part_of_what_it_reuses_and_all_that_is_a_day_old(history):
    async def assert_only_a_part_is_read():
        counts = await bytes_read(history, history.root, is_cut=True)
        assert min(counts) >= RECHECKED_BYTES and sum(counts) < 140e6

    await assert_only_a_part_is_read()
    history.kill("b", 0)
    await history.start("b", 0)
    await assert_only_a_part_is_read()
    for step_s in (-25 * 3600, 3600):  # the second is as if the clock had been set back
        history.kill("b", 0)
        with closing(sqlite3.connect(history.path("b", 0) / "index.sqlite")) as db, db:
            db.execute("UPDATE hashed SET at = strftime('%s') + ?", [step_s])
        await history.start("b", 0)
        assert (await bytes_read(history, history.root, is_cut=True))[1] >= 40 * MAX_CHUNK_BYTES
    await restart_both(history)
    for how in ({}, {"afresh": True}):  # inputs or a repair, and an output
        assert min(await bytes_read(history, history.root, **how)) >= 40 * MAX_CHUNK_BYTES


async def test_cuts_take_turns_through_what_they_reuse_and_so_repair_all_of_it(history):
    for blob in history.blobs("b"):
        flip_a_bit(blob, silently=True)
    for _ in range(3):
        await history.leader.make_durable(history.root, "b", ["a"], is_cut=True)
    history.kill("a", 0)
    await assert_readable(history.client("b"), history.chunks)
