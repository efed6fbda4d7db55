"""Deleting needs proof: an error is not damage, and damage takes no more than it has hit."""

import asyncio
import errno
import os
import random
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing

import pytest

from tests.store.steps import CUT, SIZES, assert_readable, failure, keeping, write
from tests.support.stores import Stores
from towline.lab.disk_faults import DiskSwitch, flip_bits
from towline.net.credentials import issue
from towline.protocol.identity import Identity
from towline.protocol.jobs import Stored
from towline.protocol.store import Hold, Put
from towline.store.api import StoreError, digest_of
from towline.store.client import StoreClient
from towline.store.fleet import Fleet
from towline.store.server.blobs import DiskBlobs
from towline.store.server.chunk_store import ChunkStore
from towline.store.server.daemon import make_sure
from towline.store.server.reconcile import reconcile


@pytest.fixture
def reads(tmp_path, monkeypatch):
    failing = DiskSwitch(tmp_path / "switch")
    for name, value in failing.environment.items():
        monkeypatch.setenv(name, value)
    return failing


async def eventually(attempt):
    async with asyncio.timeout(90):
        while True:
            try:
                if (result := await attempt()) is not False:
                    return result
            except StoreError as error:
                assert error.code == "unreachable", error
            await asyncio.sleep(0.1)


async def test_the_only_copy_outlasts_reads_that_fail(tmp_path, reads):
    async with Stores(tmp_path / "home", "a", servers=1) as stores:
        client, admin = stores.client("a"), stores.admin()
        root, chunks = await write(client, "a")
        keep, files = keeping([Stored(root=root, sites=["a"])]), stores.blobs("a")
        reads.fail_reads(stores.path("a", 0) / "chunks")
        error = await failure(assert_readable(client, chunks))
        assert error.code == "unreachable" and "Input/output error" in str(error)
        assert (await failure(admin.make_durable(root, "a", ["a"]))).code == "unreachable"
        collected = await admin.collect("a", keep)
        assert (collected.incomplete, collected.doubtful) == ([], [root])
        assert f"cannot read {len(files)} of its chunks" in (await admin.usage("a")).problem
        reads.fail_reads(None)

        async def is_well():
            return (await admin.usage("a")).problem is None

        await eventually(is_well)
        assert (await admin.collect("a", keep)).whole == [root] and stores.blobs("a") == files
        await assert_readable(client, chunks)


async def test_a_file_that_can_never_be_read_gives_way_to_a_whole_copy(tmp_path, reads):
    async with Stores(tmp_path / "home", servers=1) as stores:
        admin, (root, chunks) = stores.admin(), await write(stores.client("a"), "a")
        size_bytes = await admin.make_durable(root, "b", ["a"])
        reads.fail_reads(bad := stores.blobs("b")[0])
        await assert_readable(stores.client("b"), chunks)
        await admin.make_durable(root, "b", ["a"])
        stores.kill("a", 0)
        await assert_readable(stores.client("b"), chunks)
        assert (await admin.usage("b")).stored_bytes == size_bytes and not bad.exists()


async def test_an_index_that_cannot_be_read_for_a_while_is_kept(tmp_path, reads):
    async with Stores(tmp_path / "home", "a", servers=1) as stores:
        root, chunks = await write(stores.client("a"), "a", sizes=[100_000] * 60 + [1 << 20])  # more than its cache
        reads.fail_reads(stores.path("a", 0) / "index.sqlite")
        assert (await failure(assert_readable(stores.client("a"), chunks))).code == "unreachable"

        async def has_tried_to_open_it():
            return "nothing is deleted" in stores.log("a", 0)

        await eventually(has_tried_to_open_it)
        reads.fail_reads(None)
        await eventually(lambda: stores.admin().collect("a", keeping([Stored(root=root, sites=["a"])])))
        await assert_readable(stores.client("a"), chunks)
        assert not list(stores.path("a", 0).glob("*.damaged"))


async def test_a_server_that_starts_while_its_index_cannot_be_read_waits_for_it(tmp_path, reads):
    async with Stores(tmp_path / "home", "a", servers=1) as stores:
        _, chunks = await write(stores.client("a"), "a")
        stores.kill("a", 0)
        reads.fail_reads(stores.path("a", 0) / "index.sqlite")
        starting = asyncio.create_task(stores.start("a", 0))
        while "nothing is deleted" not in stores.log("a", 0) and not starting.done():
            await asyncio.sleep(0.05)
        reads.fail_reads(None)
        await starting
        await assert_readable(stores.client("a"), chunks)


async def opened(path, **options):
    store = ChunkStore(path, DiskBlobs(path / "chunks"), None, **options)
    try:
        store.index.load()
        await make_sure(store)
        store.index.check_present()
    except StoreError:
        await store.close()
        assert not options, "it is still broken after it was examined"
        return await opened(path, suspect=True)
    return store


def some_chunks(luck):
    return {digest_of(data): data for data in map(luck.randbytes, [50, 900, 5000] * 40 + [140_000] * 10)}


async def test_a_damaged_page_of_the_index_costs_only_its_own_chunks(tmp_path):
    store, chunks = await opened(tmp_path), some_chunks(random.Random(1))
    await store.write(chunks, CUT)
    await store.close()
    with (tmp_path / "index.sqlite").open("r+b") as file:
        at = file.read().index(next(data for data in chunks.values() if len(data) == 900))
        file.seek(at - at % 4096)
        file.write(bytes(4096))
    store = await opened(tmp_path)
    assert (tmp_path / "index.damaged").exists()
    assert len(chunks) - 8 <= len(await store.sizes(list(chunks))) < len(chunks)
    await store.close()


@pytest.mark.parametrize("seed", range(30))
async def test_flipped_bits_in_the_index_lose_no_file_and_stop_nothing(tmp_path, seed):
    luck = random.Random(seed)
    store, chunks = await opened(tmp_path), some_chunks(luck)
    await store.write(chunks, CUT)
    await store.index.note("epoch/1", 3)
    await store.close()
    index = bytearray((tmp_path / "index.sqlite").read_bytes())
    for text in [*luck.sample(sorted(chunks), 2), luck.choice([*chunks][-10:]), "epoch/1", "CREATE"][seed % 5 :][:2]:
        places = [at for at in range(len(index)) if index.startswith(text.encode(), at)]
        index[luck.choice(places) + luck.randrange(-8, 100)] ^= 1 << luck.randrange(8)
    (tmp_path / "index.sqlite").write_bytes(index)
    store = await opened(tmp_path)
    assert store.index.facts.get("epoch/1", 3) == 3
    for _ in range(2):  # the first drops a damaged row, and the second takes its file back
        await reconcile(store)
    for digest, data in chunks.items():
        assert bytes((await store.read([digest])).get(digest, data if len(data) < 140_000 else b"")) == data
    await store.write(chunks, CUT)
    assert all([await store.read([digest]) for digest in chunks])
    await store.collector.sweep(store.collector.begin(), [])
    assert not list(tmp_path.glob("chunks/*/*"))
    await store.close()


async def test_silent_damage_to_a_whole_disk_is_repaired(tmp_path):
    async with Stores(tmp_path, servers=1) as stores:
        admin, (root, chunks) = stores.admin(), await write(stores.client("a"), "a", sizes=SIZES * 3)
        await admin.make_durable(root, "b", ["a"])
        stores.kill("b", 0)
        flip_bits(stores.path("b", 0), random.Random(1), share=1.0)
        await stores.start("b", 0)
        await eventually(lambda: admin.make_durable(root, "b", ["a"]))  # with no read to find the damage first
        stores.kill("a", 0)
        await assert_readable(stores.client("b"), chunks)


async def test_a_server_serves_before_it_has_checked_its_disk_but_calls_nothing_lost(tmp_path):
    store, data = await opened(tmp_path), os.urandom(200_000)
    await store.write({digest_of(data): data}, CUT)
    await store.close()
    store = ChunkStore(tmp_path, DiskBlobs(tmp_path / "chunks"), None)
    store.index.load()
    assert store.room.stored_bytes == len(data) and await store.read([digest_of(data)]) and store.doubt("0" * 64)
    await make_sure(store)
    assert store.doubt("0" * 64) is None
    await store.close()


async def test_the_first_releases_index_opens_whole(tmp_path):
    with closing(sqlite3.connect(tmp_path / "index.sqlite")) as db, db:
        db.executescript("""
            CREATE TABLE chunks (digest TEXT PRIMARY KEY, size INTEGER NOT NULL, blob TEXT, stamp TEXT, data BLOB);
            CREATE TABLE held (name TEXT, epoch INTEGER, cut INTEGER, digest TEXT,
                PRIMARY KEY (name, epoch, cut, digest)) WITHOUT ROWID;
            CREATE TABLE facts (key TEXT PRIMARY KEY, value) WITHOUT ROWID;
            INSERT INTO facts VALUES ('epoch/7', 4), ('leader', x'7b7d');
            PRAGMA user_version = 1;
        """)
        db.execute("INSERT INTO chunks VALUES (?, 5, NULL, NULL, ?)", (digest_of(b"small"), b"small"))
        db.execute("INSERT INTO held VALUES ('7', 4, 1, ?)", (digest_of(b"small"),))
    store = await opened(tmp_path)
    assert (store.room.stored_bytes, store.index.facts["epoch/7"], store.index.facts["leader"]) == (5, 4, b"{}")
    assert await store.collector.sweep(store.collector.begin(), [Hold("7", 4, 1)]) == 0
    assert await store.read([digest_of(b"small")]) == {digest_of(b"small"): b"small"}
    await store.close()


def test_the_scrub_does_not_keep_a_file_from_a_purge(tmp_path):
    blobs = DiskBlobs(tmp_path / "chunks")
    name, _ = blobs.write("0" * 64, b"data")
    os.utime(tmp_path / "chunks" / name, (1000, 1000))
    assert blobs.read(name, cached=False) == b"data" and (tmp_path / "chunks" / name).stat().st_atime == 1000


async def test_a_persons_read_outlasts_dials_that_time_out(tmp_path):
    async with Stores(tmp_path, "a", servers=1) as stores:
        _, chunks = await write(stores.client("a"), "a")
        issue(stores.home, Identity("user", "guest"))
        network, timeouts = stores.network("user"), iter(range(3))
        dial, network.silence_s = network.dial, 1.0

        async def starved_dial(*args, **options):
            if next(timeouts, None) is not None:
                await asyncio.sleep(1.1)
                raise TimeoutError("no answer")
            assert options["timeout_s"] > network.silence_s
            network.silence_s, network.dial = 30.0, dial
            return await dial(*args, **options)

        network.dial = starved_dial
        await assert_readable(stores.closing(StoreClient(network)), chunks)


async def test_a_purge_that_takes_the_folder_of_chunks_is_repaired(tmp_path):
    async with Stores(tmp_path, servers=1) as stores:
        admin, (root, _) = stores.admin(), await write(stores.client("a"), "a", sizes=[4 << 20] * 3)
        await admin.make_durable(root, "b", ["a"])
        shutil.rmtree(stores.path("b", 0) / "chunks")
        assert (await admin.collect("b", keeping([Stored(root=root, sites=["a", "b"])]))).incomplete == [root]
        shutil.rmtree(stores.path("b", 0) / "chunks")
        await admin.make_durable(root, "b", ["a"])
        assert await admin.is_whole(root, "b")


def test_an_unmounted_file_system_is_not_taken_for_a_purge(tmp_path):
    (top := tmp_path / "store").mkdir()
    blobs = DiskBlobs(top / "chunks")
    (top / "chunks").rmdir()  # and there is no index
    for call in (blobs.listing, lambda: blobs.write(digest_of(b""), b"")):
        with pytest.raises(FileNotFoundError):
            call()
    assert not list(top.iterdir())


@pytest.mark.parametrize("index_is_new", [False, True])
async def test_a_folder_that_cannot_be_listed_puts_only_its_own_chunks_in_doubt(tmp_path, monkeypatch, index_is_new):
    store, data = await opened(tmp_path), os.urandom(200_000)
    await store.write({digest_of(data): data}, None)
    await store.close()
    if index_is_new:
        (tmp_path / "index.sqlite").unlink()
    store = ChunkStore(tmp_path, DiskBlobs(tmp_path / "chunks"), None)
    store.index.load()

    def fail(*_, **__):
        raise OSError(errno.EIO, "Input/output error")

    for call in ("list_directory", "stamp", "read"):
        monkeypatch.setattr(store.blobs, call, fail)
    if index_is_new:
        assert "cannot be listed" in str(await failure(reconcile(store)))
    else:
        await reconcile(store)
    assert store.doubt(digest_of(data)) and store.is_sure != index_is_new
    await store.close()


async def test_no_statement_has_more_variables_than_an_old_sqlite_takes(tmp_path):
    store, chunks = await opened(tmp_path), {digest_of(data): data for data in map(os.urandom, [10] * 1100)}
    for db in (store.index._reader.db, store.index._scanner.db, store.index._writer):
        db.setlimit(sqlite3.SQLITE_LIMIT_VARIABLE_NUMBER, 999)
    await store.write(chunks, None)
    assert sorted(await store.sizes(list(chunks))) == sorted(chunks)
    assert await store.collector.sweep(store.collector.begin(), []) == 11_000
    await store.close()


async def test_an_output_is_hashed_afresh_however_lately_it_was_hashed(tmp_path):
    async with Stores(tmp_path, servers=1, lease_s=600) as stores:
        admin, (root, chunks) = stores.admin(), await write(stores.client("a"), "a", sizes=[200_000])
        await admin.make_durable(root, "b", ["a"])
        [file] = stores.blobs("b")
        status = file.stat()
        file.write_bytes(bytes(status.st_size))
        os.utime(file, ns=(status.st_atime_ns, status.st_mtime_ns))
        await admin.make_durable(root, "b", ["a"], afresh=True)
        assert [each.read_bytes() for each in stores.blobs("b")] == list(chunks.values())


async def test_a_server_that_cannot_write_chunks_says_so_until_it_can(tmp_path):
    async with Stores(tmp_path, "a", servers=1) as stores:
        admin, top = stores.admin(), stores.path("a", 0) / "chunks"
        top.rmdir()
        top.touch()  # the index still takes writes
        await failure(write(stores.client("a"), "a", sizes=[200_000]))
        usage = await admin.usage("a")
        assert usage.full and usage.failing and "cannot write" in usage.problem
        top.unlink()

        async def is_well():
            return not (await admin.usage("a")).problem

        await eventually(is_well)


@pytest.mark.parametrize("first_is_damaged", [False, True])
async def test_an_audit_leaves_one_whole_copy_of_what_two_servers_of_a_site_have(site, first_is_damaged):
    admin, data, writer = site.admin(), os.urandom(200_000), site.client("a").writer("a", CUT)
    root = await writer.put_manifest(b"", [digest_of(data)])
    await writer.sync()
    for server in site.closing(Fleet(site.network("proxy", "a"))).servers("a"):
        await server.call(Put(hold=CUT), list, [data])
    first, second = site.blobs("a")
    if first_is_damaged:
        status = first.stat()
        first.write_bytes(bytes(status.st_size))
        os.utime(first, ns=(status.st_atime_ns, status.st_mtime_ns))
    await admin.collect("a", keeping([Stored(root=root, sites=["a"])]))
    assert site.blobs("a") == [second if first_is_damaged else first]


UPGRADE_ON_A_FULL_DISK = """
import contextlib, os, pathlib, subprocess, sys
from towline.store.server import index

subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", disk := pathlib.Path(sys.argv[1])], check=True)
with contextlib.closing(index.connect(disk / "index.sqlite")) as db:
    db.create_function("checksum", 2, index.checksum)
    db.executescript("PRAGMA auto_vacuum = 1; PRAGMA journal_mode = WAL; PRAGMA user_version = 2")
    db.executescript("".join(index._MIGRATIONS[:2]) + "INSERT INTO chunks VALUES ('kept', 0, NULL, NULL, x'')")
(disk / "index.ballast").write_bytes(os.urandom(4 << 20))
with contextlib.suppress(OSError):
    (disk / "filler").write_bytes(os.urandom(8 << 20))
assert index.Index(disk / "index.sqlite", lambda: None).query("SELECT digest FROM chunks") == [("kept",)]
"""


def test_an_index_of_an_earlier_release_opens_on_a_full_disk(tmp_path):
    own_mounts = ["unshare", "--map-root-user", "--mount"]
    subprocess.run([*own_mounts, sys.executable, "-c", UPGRADE_ON_A_FULL_DISK, tmp_path], check=True)


async def test_a_server_that_cannot_read_what_it_writes_takes_no_copies_until_it_can(tmp_path, reads):
    async with Stores(tmp_path / "home", servers=2) as stores:
        upload = Hold.of_upload("inputs")  # which both servers at a take, and so both at b
        admin, (root, _) = stores.admin(), await write(stores.client("a"), "a", upload, [200_000] * 30)
        reads.fail_reads(stores.path("b", 1) / "chunks")

        async def is_well():
            return not (await admin.usage("b")).problem

        await eventually(lambda: admin.make_durable(root, "b", ["a"]))
        assert "cannot read what it writes" in (await admin.usage("b")).problem
        reads.fail_reads(None)
        await eventually(is_well)
