"""When a lone coordinator's records count as safe, and when it may start. The store servers are real."""

import asyncio
import contextlib
import itertools
import random
import shutil
import sqlite3
from types import SimpleNamespace

import pytest

from tests.support.stores import Stores
from towline.coordinator.control import mirrored
from towline.coordinator.control.api import Deposed
from towline.coordinator.control.mirror import MAX_BACKLOG_BYTES, Mirror, ask_claim
from towline.coordinator.control.mirrored import MirroredStore
from towline.coordinator.control.sqlite import SqliteStore
from towline.coordinator.state.records import Meta
from towline.coordinator.state.tables import META_KEY, encode
from towline.net.credentials import issue_all
from towline.protocol.mirror import MirrorMark, MirrorPage, ReadMirror, RefillMirror, UpdateMirror
from towline.store.api import StoreError
from towline.store.fleet import Fleet
from towline.store.remote import Server
from towline.store.server import mirror as mirror_file


@pytest.fixture
async def stores(tmp_path):
    async with Stores(tmp_path, ("a", "b"), servers=2, lease_s=4.0) as stores:
        yield stores


def with_empty_disk(stores, name):
    local = SqliteStore(stores.home.path / name)
    return stores.closing(MirroredStore(local, stores.network("coordinator", "a")))


def changes(revision, **records):
    return {META_KEY: encode(Meta(revision=revision)), **records}


async def first_term(store):
    """Returns once no mirror is empty. An empty one vouches for nothing, so it could hold up a later term."""
    term = await store.campaign()
    async with asyncio.timeout(60):
        await term.replicated()  # which waits for one witness only
        for server in store._servers:
            while not (await ask_claim(server)).lineage.revision:
                await asyncio.sleep(0.05)
    return term


async def waits(task):
    return not (await asyncio.wait([task], timeout=2))[0]


async def test_a_commit_is_replicated_only_once_two_sites_have_it_and_any_server_of_a_site_will_do(stores):
    term = await first_term(with_empty_disk(stores, "first"))
    stores.kill("b", 0), stores.kill("b", 1)
    await term.commit(changes(1, job=b"acknowledged"))
    replicated = asyncio.create_task(term.replicated())
    assert await waits(replicated)
    await stores.start("b", 1)
    await replicated
    await term.resign()

    stores.kill("a", 0), stores.kill("a", 1), stores.kill("b", 1)
    await stores.start("b", 0)  # which never saw the commit
    campaign = asyncio.create_task(with_empty_disk(stores, "second").campaign())
    assert await waits(campaign)
    await stores.start("b", 1)
    assert (await (await campaign).load())["job"] == b"acknowledged"


async def test_after_its_whole_site_is_wiped_it_catches_up_as_soon_as_the_other_is_back(stores):
    term = await with_empty_disk(stores, "first").campaign()
    await term.commit(changes(50, job=b"acknowledged"))
    await term.replicated()
    await term.resign()
    for index in range(2):
        stores.kill("a", index), stores.kill("b", index)
        shutil.rmtree(stores.path("a", index))
        await stores.start("a", index)

    store = with_empty_disk(stores, "second")
    term = await store.campaign()  # it cannot tell this from a new deployment
    await term.commit(changes(1, job=b"not acknowledged"))
    replicated = asyncio.create_task(term.replicated())
    await stores.start("b", 0), await stores.start("b", 1)
    await term.ended()
    assert await waits(replicated)
    replicated.cancel()
    await term.resign()
    assert (await (await store.campaign()).load())["job"] == b"acknowledged"


@pytest.mark.parametrize("old_site", ["wiped", "lagging"])
async def test_a_coordinator_that_is_moved_to_the_site_of_its_witnesses_waits_for_them(stores, old_site):
    term = await first_term(with_empty_disk(stores, "first"))
    stores.kill("a", 0), stores.kill("a", 1), stores.kill("b", 1)
    await term.commit(changes(50, job=b"acknowledged"))
    await term.replicated()
    await term.resign()
    stores.kill("b", 0)
    stores.home.deployment.coordinators[0].site = "b"
    stores.home.save(stores.home.deployment)
    issue_all(stores.home)
    for index in range(2):
        if old_site == "wiped":
            shutil.rmtree(stores.path("a", index))
        await stores.start("a", index)

    store = stores.closing(MirroredStore(SqliteStore(stores.home.path / "second"), stores.network("coordinator", "b")))
    for _ in range(2):  # so that its term is above the lost one's
        await term.resign()
        term = await store.campaign()
        replicated = asyncio.create_task(term.replicated())
        assert await waits(replicated) and "store 0 at b" in store.awaited
        replicated.cancel()
    await stores.start("b", 0), await stores.start("b", 1)
    await term.ended()
    await term.resign()
    term = await store.campaign()
    assert (await term.load())["job"] == b"acknowledged"
    await term.replicated()
    await term.resign()

    stores.kill("b", 0)  # from now on, only the other site's are its witnesses
    await (await store.campaign()).replicated()


async def test_a_site_that_is_rolled_back_whole_cannot_outgrow_what_was_replicated(stores, tmp_path):
    own_site = [stores.home.path / "disk", stores.path("a", 0), stores.path("a", 1)]

    async def restart(store, change_disk):
        await store.close()
        stores.kill("a", 0), stores.kill("a", 1)
        for path in own_site:
            change_disk(path, tmp_path / f"older-{path.name}")
        await stores.start("a", 0), await stores.start("a", 1)
        return MirroredStore(SqliteStore(own_site[0]), stores.network("coordinator", "a"))

    store = MirroredStore(SqliteStore(own_site[0]), stores.network("coordinator", "a"))
    await first_term(store)
    store = await restart(store, shutil.copytree)
    term = await store.campaign()
    await term.replicated()
    stores.kill("b", 0)
    await term.commit(changes(1, job=b"shown"))
    await term.replicated()
    stores.kill("b", 1)
    store = await restart(store, lambda path, older: (shutil.rmtree(path), older.rename(path)))
    await stores.start("b", 0)  # which lags
    term = await stores.closing(store).campaign()
    for revision in range(1, 50):
        await term.commit(changes(revision, job=b"never shown"))
    replicated = asyncio.create_task(term.replicated())
    assert await waits(replicated)
    replicated.cancel()
    await stores.start("b", 1)
    await term.ended()
    await term.resign()
    assert (await (await store.campaign()).load())["job"] == b"shown"


async def test_a_longer_tail_that_was_lost_does_not_replace_a_replicated_commit(stores):
    term = await first_term(with_empty_disk(stores, "first"))
    stores.kill("b", 0), stores.kill("b", 1)
    for revision in range(1, 50):
        await term.commit(changes(revision, job=b"never shown"))
    await term.resign()
    stores.kill("a", 0), stores.kill("a", 1)
    await stores.start("b", 0), await stores.start("b", 1)
    term = await with_empty_disk(stores, "second").campaign()
    await term.commit(changes(1, job=b"shown"))
    await term.replicated()
    await term.resign()
    await stores.start("a", 0), await stores.start("a", 1)
    assert (await (await with_empty_disk(stores, "third").campaign()).load())["job"] == b"shown"


async def test_a_term_can_be_given_up_just_as_its_mirrors_hear_of_a_commit(stores):
    store = with_empty_disk(stores, "first")
    for turns in range(4):
        term = await store.campaign()
        await term.replicated()
        await asyncio.sleep(0.2)  # so that each mirror waits for news
        await term._write({})  # a commit, without its wait for them
        for _ in range(turns):
            await asyncio.sleep(0)
        async with asyncio.timeout(10):
            await term.resign()


async def test_commits_go_on_while_the_records_are_read_for_a_mirror_and_it_gets_them_too(stores):
    term = await first_term(with_empty_disk(stores, "first"))
    await term.commit(changes(1, changed=b"old", deleted=b"old"))
    has_read, may_end, load = asyncio.Event(), asyncio.Event(), term._local.load

    async def load_slowly():
        records = await load()
        has_read.set()
        await may_end.wait()
        return records

    term._local.load = load_slowly
    async with asyncio.timeout(60):
        for mirror, news in term._mirrors.items():
            mirror.restart(None)
            news.set()
        await has_read.wait()
        await term.commit(changes(2, changed=b"new", deleted=None))
        may_end.set()
        await term.replicated()
    await term.resign()
    assert await (await with_empty_disk(stores, "second").campaign()).load() == changes(2, changed=b"new")


@pytest.mark.parametrize("missed", [1, 2])
async def test_mirrors_that_missed_only_the_last_commit_before_a_crash_are_not_refilled(stores, monkeypatch, missed):
    term = await first_term(store := with_empty_disk(stores, "first"))
    await term.commit(changes(1, kept=b"old", changed=b"old", deleted=b"old"))

    async def stop_once_all_have_it():
        async with asyncio.timeout(60):
            while any(mirror.revision < term._lineage.revision for mirror in term._mirrors):
                await asyncio.sleep(0.01)
        await term.resign()

    await stop_once_all_have_it()
    await term._write(changes(2, changed=b"new", deleted=None))
    for _ in range(missed - 1):
        await term._write({})
    refilled, refill = set(), Mirror.refill
    monkeypatch.setattr(Mirror, "refill", lambda mirror, *args: refilled.add(mirror) or refill(mirror, *args))
    term = await store.campaign()
    await term.replicated()
    await stop_once_all_have_it()
    assert len(refilled) == (0 if missed == 1 else 4)
    assert await (await with_empty_disk(stores, "second").campaign()).load() == changes(2, kept=b"old", changed=b"new")


def test_a_record_that_changes_often_does_not_use_up_a_mirrors_backlog():
    mirror, half = Mirror(None, 7), bytes(MAX_BACKLOG_BYTES // 2)
    for _ in range(5):
        mirror.add({"busy": half})
    assert mirror.base == 7
    mirror.add({"another": half})
    assert mirror.base is None


async def test_records_larger_than_a_message_reach_a_mirror_and_come_back(stores):
    records = {f"key{number}": bytes([number]) * (1 << 20) for number in range(70)}
    term = await with_empty_disk(stores, "first").campaign()
    await term.commit(changes(1, **records))
    await term.replicated()
    await term.resign()
    loaded = await (await with_empty_disk(stores, "second").campaign()).load()
    assert loaded == changes(1, **records)


def flip(directory, text):
    """One bit, wherever a file there holds that text."""
    for file in directory.glob("*.sqlite"):  # out of the log, whose own checksums would turn this into an older disk
        with contextlib.closing(sqlite3.connect(file)) as database:
            database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    files = [file for file in directory.glob("*.sqlite") if text in file.read_bytes()]
    assert files
    for file in files:
        file.write_bytes(file.read_bytes().replace(text, bytes([text[0] ^ 1]) + text[1:]))


async def write_and_stop(stores, **records):
    """Returns once every mirror has them."""
    store = MirroredStore(SqliteStore(stores.home.path / "disk"), stores.network("coordinator", "a"))
    term = await store.campaign()
    await term.replicated()
    await term.commit(changes(1, **records))
    while any(mirror.revision < term._lineage.revision for mirror in term._mirrors):
        await asyncio.sleep(0.01)
    await store.close()


async def load_from_disk(stores):
    """Campaigns again after a term that fails, as a coordinator does."""
    store = MirroredStore(SqliteStore(stores.home.path / "disk"), stores.network("coordinator", "a"))
    try:
        for _ in range(3):
            with contextlib.suppress(Deposed):
                term = await store.campaign()
                await term.replicated()
                return await term.load()
    finally:
        await store.close()


@pytest.mark.parametrize("text", [b"true hash", b"job/7", b"~lineage", b"checksum", b"SQLite format"])
async def test_a_flipped_bit_on_the_coordinators_disk_loses_to_the_mirrors(stores, text):
    await write_and_stop(stores, **{"job/7": b"true hash"})
    flip(stores.home.path / "disk", text)
    assert await load_from_disk(stores) == changes(1, **{"job/7": b"true hash"})


async def test_no_flipped_bit_anywhere_in_the_file_changes_a_record(stores):
    records, draw = {f"job/{number}": b"%d" % number * 50 for number in range(100)}, random.Random(1)
    await write_and_stop(stores, **records)
    path = stores.home.path / "disk" / "control.sqlite"
    for _ in range(60):
        data = bytearray(path.read_bytes())
        # Half of them fall on the pages' headers. The file's own header holds versions, which are refused by name.
        place = draw.choice(
            [draw.randrange(100, len(data)), draw.randrange(4096, len(data), 4096) + draw.randrange(16)]
        )
        data[place] ^= 1 << draw.randrange(8)
        path.write_bytes(data)
        assert await load_from_disk(stores) == changes(1, **records)


@pytest.mark.parametrize("text", [b"true hash", b"~lineage"])
async def test_an_empty_disk_passes_over_damaged_mirrors(stores, text):
    await write_and_stop(stores, job=b"true hash")
    shutil.rmtree(stores.home.path / "disk")
    for site, index in [("a", 0), ("a", 1), ("b", 0)]:
        stores.kill(site, index)
        flip(stores.path(site, index), text)
        await stores.start(site, index)
    assert await load_from_disk(stores) == changes(1, job=b"true hash")


async def test_with_every_copy_damaged_no_term_begins(stores):
    await write_and_stop(stores, job=b"true hash")
    flip(stores.home.path / "disk", b"true hash")
    for site, index in itertools.product("ab", range(2)):
        stores.kill(site, index)
        flip(stores.path(site, index), b"true hash")
        await stores.start(site, index)
    with pytest.raises(Deposed, match="no mirror has intact records"):
        await with_empty_disk(stores, "disk").campaign()


async def test_damage_that_waits_in_a_mirror_is_mended_while_the_term_runs(stores, monkeypatch):
    monkeypatch.setattr(mirrored, "REWRITE_ONE_MIRROR_EVERY_S", 0.1)
    await write_and_stop(stores, job=b"true hash")
    stores.kill("b", 0)
    flip(stores.path("b", 0), b"true hash")
    await stores.start("b", 0)
    await with_empty_disk(stores, "disk").campaign()
    server = stores.closing(Fleet(stores.network("coordinator", "a"))).servers("b")[0]
    async with asyncio.timeout(60):
        while (await server.call(ReadMirror(after=""), MirrorPage)).records["job"] != b"true hash":
            await asyncio.sleep(0.05)


async def test_witnesses_with_no_room_for_a_refill_catch_up_all_the_same(stores, monkeypatch):
    async def call(server, request, *rest, plain=Server.call):
        if isinstance(request, RefillMirror):
            raise StoreError("database or disk is full", "full")
        return await plain(server, request, *rest)

    term = await first_term(store := with_empty_disk(stores, "first"))
    await term.commit(changes(1, kept=b"old", changed=b"old", deleted=b"old"))
    await term.replicated()
    await term.resign()
    await term._write(changes(2, changed=b"new", deleted=None))
    await term._write({"added": b"new"})
    monkeypatch.setattr(Server, "call", call)
    async with asyncio.timeout(30):
        await (term := await store.campaign()).replicated()
    await term.resign()
    records = await (await with_empty_disk(stores, "second").campaign()).load()
    assert records == changes(2, kept=b"old", changed=b"new", added=b"new")


async def test_a_nearly_full_server_begins_no_refill_and_takes_differences_only_from_what_it_holds(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(mirror_file, "free_bytes", lambda _: 2000)
    file = mirror_file.MirrorFile(SimpleNamespace(path=tmp_path / "index", query=lambda _: []))
    mark, records = MirrorMark(term=2, revision=1), {"job": bytes(1000)}
    with pytest.raises(StoreError, match="no room"):
        await file.answer(RefillMirror(mark=mark, index=0, last=True, records=records, total_bytes=1003))
    assert not await file.answer(UpdateMirror(mark=mark, base=0, changes=records, only_at=MirrorMark(term=1)))
    assert await file.answer(UpdateMirror(mark=mark, base=0, changes=records, only_at=MirrorMark()))
    await file.close()
