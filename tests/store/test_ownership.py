"""A collection frees exactly what no root reaches, and its work follows what has changed."""

import asyncio
import functools
import itertools
import multiprocessing
import os
import random
import shutil
import sqlite3
from collections import Counter
from contextlib import closing

import numpy as np
import pytest

from tests.store.steps import CUT, assert_readable, keeping, write
from tests.store.test_disk_errors import opened
from towline.host.tasks import Tasks
from towline.protocol.jobs import Stored
from towline.protocol.store import Keep, Names
from towline.store.api import MAX_CHUNK_BYTES, digest_of
from towline.store.server import chunk_table, index, keys
from towline.store.server.keys import KeyCounts, pack_keys, packed, unpack_keys
from towline.store.server.own_packs import OwnPacks


def test_counts_agree_with_a_counter(monkeypatch):
    monkeypatch.setattr(keys, "_LONGEST_RUN", 100)
    luck, counts, lists = random.Random(1), KeyCounts(), []
    pool = np.array(sorted(luck.getrandbits(64) for _ in range(600)), np.uint64)
    for _ in range(300):
        before = {key for each in lists for key in each}
        for _ in range(luck.randrange(4)):
            if len(lists) > luck.randrange(20):
                counts.remove(packed(lists.pop(luck.randrange(len(lists)))))
            else:
                lists.append(pool[luck.choices(range(len(pool)), k=luck.randrange(1, 60))])
                counts.add(packed(lists[-1]))
        model = Counter(key for each in lists for key in each)
        assert set(counts.not_named(pool)) == set(pool) - model.keys()
        assert list(counts.named_but_not_in([pool[:100], pool[:0]])) == sorted(model.keys() - set(pool[:100]))
        assert before - model.keys() <= set(unpack_keys(counts.take_freed()))


@pytest.mark.parametrize("seed", range(3))
async def test_roots_that_share_manifests_and_chunks_come_and_go_at_random(site, seed):
    """Meanwhile servers restart, and rows of their tables of names are damaged or lost."""
    luck, client, admin = random.Random(seed), site.client("a"), site.admin()
    reaches, roots, lasting, ever = {}, [], set(), set()

    async def keep():
        listed = [Stored(root=root, sites=["a"]) for root in roots]
        return Keep(roots=listed, holds=[], lasting=[root for root in roots if root in lasting])

    for turn in range(30):
        writer, live = client.writer("a", CUT), sorted({each for root in roots for each in reaches[root]})
        for _ in range(3):
            chunks = [await writer.put(b"%d" % luck.randrange(100)) for _ in range(3)] + luck.sample(
                live, len(live) // 20
            )
            children = luck.sample(
                some := [each for each in live if reaches.get(each, {0}) <= {*live}], min(len(some), luck.randrange(3))
            )
            root = await writer.put_manifest(luck.randbytes(8), chunks, children)
            reaches[root] = {root, *chunks}.union(*map(reaches.get, children))
            ever |= reaches[root]
            live = sorted({*live, *reaches[root]})
        await writer.sync()
        roots = [each for each in roots if luck.random() < 0.8] + [root]
        lasting ^= {luck.choice(roots)}
        if turn % 10 == 5:
            site.kill("a", number := luck.randrange(2))
            with closing(sqlite3.connect(site.path("a", number) / "index.sqlite")) as db, db:
                db.execute("UPDATE names SET keys = zeroblob(8), manifests = x'' WHERE rowid % 3 = 0")
                db.execute("DELETE FROM names WHERE rowid % 3 = 1")
            await site.start("a", number)
        while (collected := await admin.collect("a", keep, audit=turn % 10 == 9)).partial:
            await asyncio.sleep(0.1)
        assert not (collected.incomplete or collected.missed)
        found, errors = await admin._fleet.locate(sorted(ever), admin._fleet.servers("a"), patient=True)
        assert not errors and found.keys() == {each for root in roots for each in reaches[root]}


async def store_with_roots(path, count):
    """Returns the store, and for each root its 20 chunks."""
    store = await opened(path)
    jobs = {digest_of(b"%d" % n): {digest_of(d): d for d in map(os.urandom, [9] * 20)} for n in range(count)}
    await store.write({digest: data for chunks in jobs.values() for digest, data in chunks.items()}, None)
    store.collector.lasting.change(jobs, ())
    assert await collect(store, jobs) == 0
    return store, jobs


async def collect(store, jobs):
    async def read(manifests):
        return {manifest: Names(pack_keys(jobs[manifest]), b"") for manifest in manifests}

    collector = store.collector
    await collector.release()
    assert not await collector.lasting.resolve(collector.lasting.unresolved, read)
    return await collector.sweep(collector.begin(), [])


async def test_removing_a_root_costs_the_index_no_more_among_many_than_among_few(tmp_path):
    steps = Counter()
    for count in (3, 1000):
        (tmp_path / str(count)).mkdir()
        store, jobs = await store_with_roots(tmp_path / str(count), count)
        for db in (store.index._reader.db, store.index._scanner.db, store.index._writer):
            db.set_progress_handler(functools.partial(steps.update, [count]), 1)
        store.collector.lasting.change((), [*jobs][:1])
        assert await collect(store, {}) == 20 * 9
        await store.close()
    assert steps[1000] < 1.1 * steps[3]


async def test_a_row_that_is_damaged_after_it_was_counted_takes_nothing_from_another_root(tmp_path, monkeypatch):
    monkeypatch.setattr(chunk_table, "KEYS_PER_PAGE", 7)
    store, jobs = await store_with_roots(tmp_path, 2)
    gone, kept = jobs
    sql = "UPDATE names SET keys = ? WHERE manifest = ?"
    await store.index.change(lambda db: db.execute(sql, (pack_keys(jobs[kept]), gone)).rowcount)
    store.collector.lasting.change((), [gone])
    await collect(store, jobs)
    assert (await store.sizes([*jobs[gone], *jobs[kept]])).keys() == jobs[kept].keys()
    assert await store.collector.names.listed() == [kept]
    await store.close()


async def test_an_unchecked_index_that_hides_a_packs_rows_does_not_lose_the_pack(tmp_path, monkeypatch):
    store, chunks = await opened(tmp_path), {digest_of(d): d for d in map(os.urandom, [MAX_CHUNK_BYTES] * 2)}
    await OwnPacks(store, Tasks()).write(chunks, CUT)
    store.is_index_unchecked = True
    monkeypatch.setattr("towline.store.server.packs.ROWS_OF_PACK", "FROM chunks WHERE blob = ?1")
    monkeypatch.setattr("towline.store.server.packs._ANY_ROW", "SELECT 1 FROM chunks WHERE blob = ?1")
    assert await store.collector.sweep(store.collector.begin(), [CUT]) == 0 and store.doubt("0" * 64)
    assert len(await store.sizes(list(chunks), 0.0)) == 2
    await store.close()


async def test_a_destroyed_manifest_that_any_server_has_read_keeps_only_what_it_named(stores):
    admin, (_, chunks) = stores.admin(), await write(stores.client("b"), "b")
    needed, writer = stores.blobs("b"), stores.client("a").writer("a", CUT)
    await write(stores.client("b"), "b")
    keep = keeping([Stored(root=await writer.put_manifest(os.urandom(200_000), chunks), sites=["a"])])
    await writer.sync()
    await admin.collect("a", keep)
    stores.blobs("a")[0].unlink()
    assert (await admin.collect("b", keep)).missed == [] and stores.blobs("b") == needed
    await assert_readable(stores.client("b"), chunks)


def migrate_and_die(path, statements):
    connect, left = index.connect, itertools.count(statements, -1)

    def connect_doomed(path):
        (db := connect(path)).set_trace_callback(lambda _: next(left) or os._exit(9))
        return db

    index.connect = connect_doomed
    index._open_examined(path, False)


@pytest.mark.parametrize("version", [1, 2])
async def test_a_migration_that_is_killed_at_any_statement_loses_nothing(tmp_path, version):
    with closing(sqlite3.connect(old := tmp_path / "index.sqlite")) as db:
        db.create_function("checksum", 2, index.checksum)
        db.executescript(index._MIGRATIONS[0])
        db.executemany(
            "INSERT INTO chunks VALUES (?, 4, NULL, NULL, ?)", [(digest_of(d), d) for d in (b"held", b"junk")]
        )
        db.execute("INSERT INTO held VALUES ('1', 1, 1, ?)", [held := digest_of(b"held")])
        db.executescript(f"{''.join(index._MIGRATIONS[1:version])} PRAGMA user_version = {version}")
    for statements in itertools.count():
        (path := tmp_path / str(statements)).mkdir()
        shutil.copy(old, path)
        child = multiprocessing.get_context("fork").Process(target=migrate_and_die, args=(path / old.name, statements))
        child.start()
        child.join()
        store = await opened(path)
        assert await store.collector.sweep(store.collector.begin(), [CUT]) == 4 == store.room.stored_bytes
        assert await store.read([held]) and not list(path.glob("*.damaged"))
        await store.close()
        if child.exitcode != 9:
            break
    assert child.exitcode == 0 and statements > 10
