"""A host that vanishes sends no reset. The lease is so long here that a call which waited for it would never end."""

import asyncio
import time

import pytest

from tests.store.steps import CUT, SIZES, assert_readable, failure, write
from tests.support.stores import Stores
from towline.protocol.store import Hold
from towline.protocol.transfers import Urgency
from towline.store.api import StoreError
from towline.store.fleet import Fleet
from towline.store.remote import Quiet
from towline.store.server.copies.puller import Puller
from towline.store.server.copies.wants import Want
from towline.store.server.line import Transfer

LEASE_S, LIMIT_S = 600, 90


@pytest.mark.parametrize("silent", [0, 1])
async def test_a_silent_server_is_passed_over_long_before_its_calls_time_out(tmp_path, silent):
    async with Stores(tmp_path, lease_s=LEASE_S) as stores, asyncio.timeout(LIMIT_S):
        client, admin = stores.client("a"), stores.admin()
        root, chunks = await write(client, "a")
        await admin.make_durable(root, "b", ["a"])
        stores.pause("a", silent)
        await assert_readable(stores.client("a"), chunks)
        stores.pause("b", silent)
        root, chunks = await write(client, "a", Hold.of_upload("inputs"), SIZES[2:])
        await asyncio.gather(*(admin.make_durable(root, site, ["a"], urgent=True) for site in "ab"))
        await assert_readable(stores.client("b"), chunks)


async def test_a_silent_site_is_passed_over_if_another_would_do(tmp_path):
    async with Stores(tmp_path, "abc", servers=1, lease_s=LEASE_S) as stores, asyncio.timeout(LIMIT_S):
        client, admin = stores.client("a"), stores.admin()
        root, _ = await write(client, "a")
        stores.pause("b", 0)
        assert (await client.answering_first("bca"))[0] != "b"
        assert (await failure(admin.make_durable(root, "b", ["a"], urgent=True))).code == "unreachable"
        stores.pause("b", 0, paused=False)
        while not await client.all_answer("b"):
            await asyncio.sleep(0.05)
        await stores.admin().make_durable(root, "b", ["a"])


async def test_the_only_copy_is_waited_for(tmp_path):
    async with Stores(tmp_path, "a", lease_s=LEASE_S) as stores, asyncio.timeout(LIMIT_S):
        _, chunks = await write(stores.client("a"), "a")
        for index in (0, 1):
            stores.pause("a", index)
        reading = asyncio.create_task(assert_readable(stores.client("a"), chunks))
        assert not (await asyncio.wait([reading], timeout=5))[0]
        for index in (0, 1):
            stores.pause("a", index, paused=False)
        await reading


@pytest.mark.parametrize("hold", [CUT, Hold.of_upload("inputs")], ids=["cut", "upload"])
async def test_a_write_outlasts_one_server_that_stalls_while_the_other_is_dead(tmp_path, hold):
    async with Stores(tmp_path, "a", lease_s=LEASE_S) as stores, asyncio.timeout(LIMIT_S):
        stores.pause("a", 0)
        stores.kill("a", 1)
        writing = asyncio.create_task(write(stores.client("a"), "a", hold))
        assert not (await asyncio.wait([writing], timeout=4))[0]
        stores.pause("a", 0, paused=False)
        await assert_readable(stores.client("a"), (await writing)[1])


async def test_a_caller_that_did_not_run_does_not_blame_the_server(tmp_path):
    async with Stores(tmp_path, "a", servers=1, lease_s=LEASE_S) as stores, asyncio.timeout(LIMIT_S):
        [server] = stores.closing(Fleet(stores.network("proxy", "a"))).servers("a")
        stores.pause("a", 0)
        asking = asyncio.create_task(server.promptly(server.get([])))
        await asyncio.sleep(0.6)
        time.sleep(3)
        await asyncio.sleep(0.1)
        assert not asking.done()
        asking.cancel()


async def test_a_holder_that_fails_a_fetch_during_a_search_has_not_said_that_it_lacks_the_chunk(stores):
    fleet = stores.closing(Fleet(stores.network("store", "a")))
    holder, want = fleet.servers("b")[1], Want(Transfer(Urgency.RESTART))
    want.set_holder("0" * 64, None)
    holder.is_suspect, holder.is_silent = lambda: True, lambda: False  # so it is asked last

    async def locate(*_, **__):
        want.failed_sources[holder] = StoreError("store 1 at b is out of reach")
        return {}, []

    fleet.locate, puller = locate, Puller(fleet, None, None, None, None)
    puller._note_size = lambda _: None
    assert (await failure(puller._find_holders(want, ["b"]))).code == "unreachable"


async def test_a_server_that_is_passed_over_as_slow_is_asked_again_if_the_other_is_silent(tmp_path, monkeypatch):
    async with Stores(tmp_path, "a", lease_s=LEASE_S) as stores, asyncio.timeout(LIMIT_S):
        stores.kill("a", 1)
        root, _ = await write(stores.client("a"), "a")
        await stores.start("a", 1)
        stores.pause("a", 1)
        admin = stores.admin()
        slow, silent = admin._fleet.servers("a")

        async def proves_slow(call, _):
            call.close()
            raise Quiet("it is slow")

        monkeypatch.setattr(slow, "promptly", proves_slow)
        monkeypatch.setattr(admin._fleet, "is_slow", lambda server: server is slow)
        monkeypatch.setattr(admin._fleet, "ranked", lambda *_: [slow, silent])
        assert await admin.make_durable(root, "a", ["a"], urgent=True)
