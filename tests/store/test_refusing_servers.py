"""A server that cannot do a request refuses it, and a caller goes past one that is quiet.

The lease is so long that no time-out ends a wait within a test's limit.
"""

import asyncio
import copy

import pytest

from tests.store.steps import CUT, assert_readable, failure, keeping, write
from tests.store.test_hangs import chunks_at_a, deployment, problem_at_a  # noqa: F401
from tests.support.patience import patiently
from tests.support.stores import Stores
from towline.protocol.jobs import Stored
from towline.protocol.store import Claim, Get, Hold, OpenPacks, Put
from towline.protocol.transfers import Urgency
from towline.store.api import StoreError, digest_of
from towline.store.server import index

LEASE_S, LIMIT_S = 1200, 60
DATA = bytes(200_000)


def first_choice(client):
    return client._fleet.ranked("a", client._fleet.pack_key)[0]


async def refusal_of(server, request, *more):
    """Asks until it is refused."""
    while True:
        try:
            await server.call(request, object, *more)
        except StoreError as error:
            return error
        await asyncio.sleep(0.1)


@pytest.mark.parametrize("sizes", [[100], [3 << 20]])
async def test_a_cuts_only_request_is_repeated_elsewhere_once_its_server_is_quiet(tmp_path, sizes):
    async with Stores(tmp_path, "a", servers=2, lease_s=LEASE_S) as stores:
        stores.pause("a", stopped := first_choice(client := stores.client("a")).index)
        _, chunks = await patiently(write(client, "a", sizes=sizes), LIMIT_S)
        stores.kill("a", stopped)
        await assert_readable(stores.client("a"), chunks)


async def test_a_pack_is_sent_to_another_server_once_its_own_is_quiet(tmp_path, monkeypatch):
    # On a busy machine the pack could otherwise be handed over early, or never be begun.
    monkeypatch.setattr("towline.store.pack_writer._IDLE_S", LEASE_S)
    monkeypatch.setattr("towline.store.fleet.READ_LIMIT_S", LEASE_S)
    monkeypatch.setattr("towline.store.remote.Server.promptly", lambda server, call, *_: call)
    async with Stores(tmp_path, "a", servers=2, lease_s=LEASE_S, direct=True) as stores:
        writer = stores.client("a").writer("a", CUT)
        chunks = {await writer.put(data): data for data in (b"a" * (3 << 20), b"b" * (3 << 20))}
        await asyncio.gather(*writer._sending)
        assert len(writer._packs._open.places) == 2
        stores.pause("a", stopped := writer._packs._server.index)
        await patiently(writer.sync(), LIMIT_S)
        assert set(writer.holders.values()) == {("a", 1 - stopped)}
        stores.kill("a", stopped)
        await assert_readable(stores.client("a"), chunks)


async def test_a_cut_that_races_a_kill_goes_to_another_site_once_the_only_server_is_quiet(tmp_path):
    async with Stores(tmp_path, "ab", servers=1, lease_s=LEASE_S) as stores:
        stores.pause("a", 0)
        writing = write(stores.client("a"), "a", copy_to="ab", urgency=Urgency.RESCUE)
        _, chunks = await patiently(writing, LIMIT_S)
        stores.kill("a", 0)
        await assert_readable(stores.client("b"), chunks)


async def test_a_confirmation_is_repeated_elsewhere_once_its_server_is_quiet(tmp_path):
    async with Stores(tmp_path, "ab", servers=2, lease_s=LEASE_S) as stores:
        root, _ = await write(stores.client("a"), "a")
        await (admin := stores.admin()).usage("b")  # a new connection would fail soon
        stores.pause("b", admin._fleet.ranked("b", root)[0].index)
        assert await patiently(admin.make_durable(root, "b", ["a"]), LIMIT_S)


async def test_a_server_whose_reads_hang_takes_no_chunks_until_they_work(deployment):  # noqa: F811
    async with deployment("a", 1) as (stores, disk):
        [server] = stores.client("a")._fleet.servers("a")
        await server.call(Put(hold=CUT), list, [DATA])
        disk.fail_reads(chunks_at_a(stores), hang=True)
        reading = asyncio.create_task(server.get([digest_of(DATA)]))
        assert "does not answer a read" in str(await refusal_of(server, Put(hold=CUT), [b"small"]))
        for request in (OpenPacks(hold=CUT), Claim(digests=[digest_of(b"small")], hold=CUT)):
            assert (await failure(server.call(request, object))).code == "unreachable"
        disk.fail_reads(None)
        await reading
        await problem_at_a(stores.admin(), lambda problem: not problem)
        await write(stores.client("a"), "a")


async def test_a_server_whose_index_hangs_says_so_and_its_site_goes_on(deployment):  # noqa: F811
    async with deployment("ab", 2) as (stores, disk):
        root, chunks = await write(stores.client("b"), "b")
        admin, server = stores.admin(), stores.client("a")._fleet.servers("a")[0]
        disk.fail_reads(stores.path("a", 0), hang=True)
        await admin.usage("a")  # its commit empties the cache of the connection that reads
        await admin.make_durable(root, "a", ["b"])
        assert "store 0 at a: it is hung, since its storage does not answer a read of its index" in await problem_at_a(
            admin
        )
        for request, *more in [(Get(digests=[root]),), (Claim(digests=[root] * 20),), (Put(hold=CUT), [DATA])]:
            assert "of its index" in str(await failure(server.call(request, object, *more)))
        disk.fail_reads(None)
        await problem_at_a(admin, lambda problem: not problem)
        await assert_readable(stores.client("a"), chunks)


async def test_a_long_query_that_makes_progress_is_not_hung(tmp_path, monkeypatch):
    clock, seen = [0.0], []
    monkeypatch.setattr(index, "now_s", lambda: clock[0])
    table = index.Index(tmp_path / "index", lambda: None)

    def take_time(row):
        clock[0] += 0.001
        seen.append(table.queries_hung_s)
        return row

    table._scanner.db.create_function("take_time", 1, take_time)
    rows = "WITH RECURSIVE rows (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM rows WHERE n < 60000)"
    table.query(f"{rows} SELECT sum(take_time(n)) FROM rows", slow=True)
    assert clock[0] > 50 and not any(seen)
    await table.close()


async def restart_without_way_out(stores, site, indexes):
    """Their own deployment.toml gives the site's gateway an address at which nobody listens."""
    wrong = copy.deepcopy(right := stores.home.deployment)
    wrong.sites[site].gateways[0].address += "-nowhere"
    stores.home.save(wrong)
    for at in indexes:
        stores.kill(site, at)
        await stores.start(site, at)
    stores.home.save(right)


@pytest.mark.parametrize("cut_off", [[0], [0, 1]])
async def test_servers_without_a_way_out_leave_copies_reads_and_cuts_to_the_one_that_has(tmp_path, cut_off):
    async with Stores(tmp_path, "ab", servers=3, lease_s=LEASE_S) as stores:
        await restart_without_way_out(stores, "b", cut_off)
        (root, _), (_, chunks) = await write(stores.client("a"), "a"), await write(stores.client("a"), "a")
        await patiently((admin := stores.admin()).make_durable(root, "b", ["a"]), LIMIT_S)
        await patiently(assert_readable(stores.client("b"), chunks), LIMIT_S)
        for at in cut_off:
            server = stores.client("b")._fleet.servers("b")[at]
            assert "reaches no gateway" in str(await patiently(refusal_of(server, Put(hold=CUT), [DATA]), LIMIT_S))
            assert f"store {at} at b: it reaches no gateway" in (await admin.usage("b")).problem


async def test_a_site_whose_gateways_are_all_gone_still_stores_its_own_cuts(tmp_path):
    async with Stores(tmp_path, "ab", servers=2, lease_s=LEASE_S) as stores:
        root, _ = await write(stores.client("b"), "b")
        stores.kill("a", 0, "gateway")
        assert (await failure(stores.admin().make_durable(root, "a", ["b"]))).code == "unreachable"
        for server in stores.client("a")._fleet.servers("a"):
            await server.call(Put(hold=Hold("2", 1, 1)), list, [DATA])


async def test_an_audit_never_gives_up_a_copy_for_one_on_a_server_that_hangs(deployment):  # noqa: F811
    async with deployment("a", 2) as (stores, disk):
        admin, writer = stores.admin(), (client := stores.client("a")).writer("a", CUT)
        root = await writer.put_manifest(b"", [digest_of(DATA)])
        await writer.sync()
        hung, sound = client._fleet.servers("a")
        for server in (hung, sound):
            await server.call(Put(hold=CUT), list, [DATA, other := bytes(300_000)])
        disk.fail_reads(next(chunks_at_a(stores).glob(f"*/{digest_of(other)}.*")), hang=True)
        reading = asyncio.create_task(hung.get([digest_of(other)]))

        async def keep():
            while not hung.is_hung():
                await asyncio.sleep(0.1)
                await hung.probe()
            return await keeping([Stored(root=root, sites=["a"])])()

        await admin.collect("a", keep)
        assert await sound.get([digest_of(DATA)])
        disk.fail_reads(None)
        await reading
        await admin.collect("a", keeping([Stored(root=root, sites=["a"])]))
        assert not await sound.get([digest_of(DATA)])
