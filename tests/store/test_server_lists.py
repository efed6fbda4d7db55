"""Copies of deployment.toml that differ: nobody takes a server that it does not know for one that lacks the data."""

import asyncio
import copy

import pytest

from tests.store.steps import assert_readable, failure, keeping, write
from tests.support.stores import Stores
from towline.protocol.deployment import StoreConfig
from towline.protocol.jobs import Stored
from towline.protocol.store import Hold
from towline.store.admin import StoreAdmin
from towline.store.api import digest_of
from towline.store.client import StoreClient

UPLOAD, MANY = Hold.of_upload("inputs"), [1000] * 40  # so that each server gets some
NOWHERE = digest_of(b"never stored")


def with_one_server(deployment, site):
    del (old := copy.deepcopy(deployment)).sites[site].stores[1:]
    return old


async def restart_with(stores, deployment, site, index):
    current = stores.home.deployment
    stores.kill(site, index)
    stores.home.save(deployment)
    await stores.start(site, index)
    stores.home.save(current)


def network_with(stores, deployment, role, site=""):
    network = stores.network(role, site)
    network.deployment = deployment
    return network


async def test_older_files_learn_of_a_server_that_another_site_has_added(stores):
    old = with_one_server(stores.home.deployment, "b")
    for index in (0, 1):
        await restart_with(stores, old, "a", index)
    root, chunks = await write(stores.client("b"), "b", UPLOAD, MANY)
    await assert_readable(stores.closing(StoreClient(network_with(stores, old, "admin"))), chunks)
    admin = stores.closing(StoreAdmin(network_with(stores, old, "coordinator", "a"), 1, lambda: 0))
    await admin.make_durable(root, "a", ["b"])
    await admin.usage("b")
    assert (await admin.usage("b")).servers_up == 2
    assert (await admin.collect("b", keeping([Stored(root=root, sites=["a", "b"])]))).whole == [root]
    assert (await failure(admin.make_durable(NOWHERE, "a", ["b"]))).code == "lost"


async def test_a_server_that_has_yet_to_hear_of_its_new_neighbour_gives_no_verdict(stores):
    old = with_one_server(stores.home.deployment, "b")
    root, _ = await write(stores.client("b"), "b", UPLOAD, MANY)
    for site, index in ("b", 0), ("a", 0), ("a", 1):  # in this order, or b would tell a of the new server
        await restart_with(stores, old, site, index)
    admin = stores.closing(StoreAdmin(network_with(stores, old, "coordinator", "a"), 1, lambda: 0))
    async with asyncio.timeout(90):
        while "deployment.toml is out of date" not in ((await admin.usage("b")).problem or ""):
            await asyncio.sleep(0.1)
    error = await failure(admin.make_durable(root, "a", ["b"]))
    assert error.code == "unreachable" and "deployment.toml is out of date" in str(error)
    assert not (await admin.collect("b", keeping([Stored(root=root, sites=["b"])]))).incomplete


async def test_stores_that_know_fewer_sites_than_the_coordinator_give_no_verdict(stores):
    newer = copy.deepcopy(stores.home.deployment)
    newer.sites["c"] = copy.deepcopy(newer.sites["b"])
    admin = stores.closing(StoreAdmin(network_with(stores, newer, "coordinator", "a"), 1, lambda: 0))
    error = await failure(admin.make_durable(NOWHERE, "a", ["c"]))
    assert error.code == "unreachable" and "deployment.toml is out of date" in str(error)


@pytest.mark.parametrize("change", ["moved", "new site"])
async def test_a_user_with_an_old_file_reads_by_the_coordinators_list(tmp_path, change):
    async with Stores(tmp_path, servers=1) as stores:
        _, chunks = await write(stores.client("b"), "b", sizes=[1000])
        old = copy.deepcopy(stores.home.deployment)
        if change == "moved":
            old.sites["b"].stores = [StoreConfig(address="unix:run/gone", path="gone")]
        else:
            del old.sites["b"]

        async def ask_coordinator():
            return stores.home.deployment.store_addresses

        await assert_readable(stores.closing(StoreClient(network_with(stores, old, "admin"), ask_coordinator)), chunks)


async def test_a_client_keeps_its_list_while_no_coordinator_answers(tmp_path):
    async def ask():
        raise ConnectionError("no coordinator answers")

    client = StoreClient(Stores(tmp_path).network("admin"), ask)
    before = client._fleet.server_list.addresses
    client._update_servers()
    await client._updating
    assert client._fleet.server_list.addresses == before
    await client.close()
