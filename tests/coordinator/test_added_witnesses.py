"""A start does not wait for an added store server that has never run, and never goes without one that has counted."""

import asyncio
import contextlib
import copy
import random
import shutil

import pytest

from tests.coordinator.test_mirrors import changes, first_term, waits
from tests.support.stores import Stores
from towline.coordinator.control.api import Deposed
from towline.coordinator.control.mirrored import MirroredStore
from towline.coordinator.control.sqlite import SqliteStore
from towline.host.tasks import first_of


def coordinator(stores):
    return MirroredStore(SqliteStore(stores.home.path / "disk"), stores.network("coordinator", "a"))


async def change_own_site(stores, change_disk):
    stores.kill("a", 0)
    for path in (stores.home.path / "disk", stores.path("a", 0)):
        change_disk(path, path.with_suffix(".older"))
    await stores.start("a", 0)


def put_back(path, older):
    shutil.rmtree(path)
    shutil.copytree(older, path)


@pytest.fixture
async def stores(tmp_path):
    """The sites a and b have run. Then c was added, and is down."""
    async with Stores(tmp_path, ("a", "b", "c"), servers=1, lease_s=4.0) as stores:
        stores.kill("c", 0)
        whole = stores.home.deployment
        stores.home.deployment = copy.deepcopy(whole)
        del stores.home.deployment.sites["c"]
        await first_term(store := coordinator(stores))
        await store.close()
        stores.home.deployment = whole
        await change_own_site(stores, shutil.copytree)
        yield stores


async def proven_term(store):
    async def is_proven(term):
        await term.replicated()
        return True

    while True:
        with contextlib.suppress(Deposed):
            term = await store.campaign()
            if await first_of(is_proven(term), term.ended):
                return term
            await term.resign()


async def test_no_start_waits_for_a_server_that_has_never_run(stores):
    for revision in range(1, 3):
        async with asyncio.timeout(60):
            term = await proven_term(store := coordinator(stores))
            await term.commit(changes(revision))
            await term.replicated()
        await store.close()


async def test_an_emptied_witness_cannot_show_that_an_added_one_never_counted(stores):
    stores.kill("b", 0)
    shutil.rmtree(stores.path("b", 0))
    await stores.start("b", 0)
    starting = asyncio.create_task(proven_term(store := stores.closing(coordinator(stores))))
    assert await waits(starting) and "store 0 at c" in store.awaited
    await stores.start("c", 0)
    await starting


@pytest.mark.parametrize("seed", range(4))
async def test_what_an_added_server_alone_acknowledged_outlasts_older_disks(stores, seed):
    draw = random.Random(seed)
    await stores.start("c", 0)
    term = await proven_term(store := coordinator(stores))
    async with asyncio.timeout(60):
        while not term._witnesses.are_all_counting:
            await asyncio.sleep(0.01)
    stores.kill("b", 0)
    await term.commit(changes(1, job=b"acknowledged"))
    await term.replicated()
    await store.close()

    stores.kill("c", 0)
    if draw.random() < 0.9:
        await change_own_site(stores, put_back)
    if draw.random() < 0.6:
        shutil.rmtree(stores.path("b", 0))
    await stores.start("b", 0)
    starting = asyncio.create_task(proven_term(stores.closing(coordinator(stores))))
    assert await waits(starting)
    await stores.start("c", 0)
    assert (await (await starting).load())["job"] == b"acknowledged"


async def test_an_added_server_does_not_count_until_the_earlier_ones_know_of_it(stores):
    term = await proven_term(stores.closing(coordinator(stores)))
    stores.kill("b", 0)
    await stores.start("c", 0)
    await term.commit(changes(1))
    replicated = asyncio.create_task(term.replicated())
    assert await waits(replicated)
    await stores.start("b", 0)
    await replicated
