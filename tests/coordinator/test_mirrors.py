"""When a lone coordinator's records count as safe, and when it may start. The store servers are real."""

import asyncio
import shutil

import pytest

from tests.support.stores import Stores
from towline.coordinator.control.mirrored import MirroredStore
from towline.coordinator.control.sqlite import SqliteStore
from towline.coordinator.state.ledger import META_KEY, encode
from towline.coordinator.state.records import Meta


@pytest.fixture
async def stores(tmp_path):
    async with Stores(tmp_path, ("a", "b"), servers=2, lease_s=4.0) as stores:
        yield stores


def with_empty_disk(stores, name):
    local = SqliteStore(stores.home.path / name)
    return stores.closing(MirroredStore(local, stores.network("coordinator", "a")))


def changes(revision, **records):
    return {META_KEY: encode(Meta(revision=revision)), **records}


async def waits(task):
    return not (await asyncio.wait([task], timeout=2))[0]


async def test_a_commit_is_replicated_only_once_two_sites_have_it_and_any_server_of_a_site_will_do(stores):
    term = await with_empty_disk(stores, "first").campaign()
    await term.replicated()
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
    await (await store.campaign()).replicated()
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
    term = await with_empty_disk(stores, "first").campaign()
    await term.replicated()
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


async def test_records_larger_than_a_message_reach_a_mirror_and_come_back(stores):
    records = {f"key{number}": bytes([number]) * (1 << 20) for number in range(70)}
    term = await with_empty_disk(stores, "first").campaign()
    await term.commit(changes(1, **records))
    await term.replicated()
    await term.resign()
    loaded = await (await with_empty_disk(stores, "second").campaign()).load()
    assert loaded == changes(1, **records)
