"""A server answers, but its disk finishes no write, or no read. Only a test's own switch ever ends that."""

import asyncio
import contextlib

import pytest

from tests.store.steps import CUT, SIZES, assert_readable, failure, keeping, write
from tests.support.stores import Stores
from towline.lab.disk_faults import DiskSwitch
from towline.protocol.jobs import Stored
from towline.protocol.store import Hold
from towline.protocol.transfers import Urgency
from towline.store.api import StoreError, digest_of

LEASE_S, LIMIT_S = 600, 100
either_way = pytest.mark.parametrize("direct", [False, True], ids=["through servers", "as packs"])


@pytest.fixture
def deployment(tmp_path, monkeypatch):
    @contextlib.asynccontextmanager
    async def start(sites, servers, direct=False, lease_s=LEASE_S):
        """Gives the stores, and the switch of the disk of a's first server."""
        async with Stores(tmp_path / "home", sites, servers, lease_s=lease_s, direct=direct) as stores:
            with monkeypatch.context() as patch:
                for name, value in (switch := DiskSwitch(tmp_path / "switch")).environment.items():
                    patch.setenv(name, value)
                stores.kill("a", 0)
                await stores.start("a", 0)
            async with asyncio.timeout(LIMIT_S):
                # So that the hang begins in mid-cut. A later write could have the same empty or tiny chunk.
                await write(stores.client("a"), "a", Hold(CUT.name, CUT.epoch, 0), (50, *SIZES[2:]))
                yield stores, switch
            assert all("Traceback" not in stores.log(site, index) for site in sites for index in range(servers))

    return start


@either_way
async def test_a_cut_and_its_copy_go_to_the_sites_other_server(deployment, direct):
    async with deployment("ab", 2, direct) as (stores, disk):
        disk.limit_iops(0)
        admin, nodes = stores.admin(), [stores.client("a") for _ in range(6)]
        written = await asyncio.gather(*(write(node, "a", copy_to=["a", "b"]) for node in nodes))
        await asyncio.gather(*(admin.make_durable(root, site, ["a"]) for root, _ in written for site in "ab"))
        stores.kill("a", 0)
        await assert_readable(stores.client("b"), {d: data for _, chunks in written for d, data in chunks.items()})


async def test_a_copy_from_another_site_goes_to_the_other_server(deployment):
    async with deployment("ab", 2) as (stores, disk):
        written = [await write(stores.client("b"), "b", sizes=sizes) for sizes in (SIZES, [100] * 600, SIZES, SIZES)]
        disk.limit_iops(0)
        admin = stores.admin()
        await asyncio.gather(*(admin.make_durable(root, "a", ["b"]) for root, _ in written))
        for site, index in [("a", 0), ("b", 0), ("b", 1)]:
            stores.kill(site, index)
        for _, chunks in written:
            await assert_readable(stores.client("a"), chunks)


@either_way
async def test_a_cut_goes_to_other_sites_if_the_only_server_is_hung(deployment, direct):
    async with deployment("abc", 1, direct) as (stores, disk):
        disk.limit_iops(0)
        writer, admin = stores.client("a").writer("a", CUT, ["a", "c"]), stores.admin()
        chunks = {await writer.put(data): data for data in (bytes([size % 251]) * size for size in SIZES)}
        root = await writer.put_manifest(b"root", chunks)
        await writer.sync()
        assert "c" in writer.other_sites
        refusal = await failure(admin.make_durable(root, "a", ["a", "c"], urgency=Urgency.RESCUE))
        assert refusal.code == "unreachable" and "store 0 at a is hung" in str(refusal)
        for site in "bc":
            await admin.make_durable(root, site, ["a", "c"], urgency=Urgency.RESCUE)
        await assert_readable(stores.client("a"), chunks)


async def test_a_hung_server_is_named_until_it_recovers_and_then_takes_its_copy(deployment, monkeypatch):
    monkeypatch.setattr("towline.store.admin._UPKEEP_PATIENCE_S", 0.0)  # as after a long hang
    async with deployment("ab", 1) as (stores, disk):
        admin = stores.admin()
        root, chunks = await write(stores.client("b"), "b")
        disk.limit_iops(0)
        copying = asyncio.create_task(admin.make_durable(root, "a", ["b"]))
        usage = await admin.usage("a")
        assert usage.free_bytes and "store 0 at a: it is hung" in usage.problem and usage.failing and not usage.slow
        assert not copying.done()  # no other site could stand in
        disk.limit_iops(None)
        await copying
        assert (await admin.usage("a")).problem is None
        await admin.collect("a", keeping([Stored(root=root, sites=["a", "b"])]))
        stores.kill("b", 0)
        await assert_readable(stores.client("a"), chunks)


async def test_an_upload_leaves_a_hung_site_if_two_others_remain(deployment):
    async with deployment("abc", 1) as (stores, disk):
        disk.limit_iops(0)
        client = stores.client("a")
        assert "is hung" in str(await failure(write(client, "a", Hold.of_upload("inputs"), copy_to="abc")))
        assert (await client.answering_first("abc"))[0] == "b"


@either_way
async def test_a_write_with_nowhere_else_to_go_outlasts_the_hang(deployment, direct):
    async with deployment("ab", 1, direct) as (stores, disk):
        stores.kill("b", 0)
        disk.limit_iops(0)
        writing = asyncio.create_task(write(stores.client("a"), "a"))
        assert "hung" in (await stores.admin().usage("a")).problem and not writing.done()
        disk.limit_iops(None)
        await assert_readable(stores.client("a"), (await writing)[1])


async def test_a_disk_that_is_only_slow_keeps_its_cuts_and_is_not_called_hung(deployment):
    async with deployment("ab", 1) as (stores, disk):
        disk.limit_iops(4 / 2.5)  # a sync takes 2.5 s
        usage = await (admin := stores.admin()).usage("a")
        writer = stores.client("a").writer("a", CUT, ["a", "b"])
        assert await writer.put(b"data") == digest_of(b"data")
        await writer.sync()
        assert not writer.other_sites
        assert usage.problem is None and (await admin.usage("a")).slow


def chunks_at_a(stores):
    return stores.home.resolve(stores.home.deployment.sites["a"].stores[0].path) / "chunks"


async def problem_at_a(admin, is_wanted=bool):
    while not is_wanted(problem := (await admin.usage("a")).problem):
        await asyncio.sleep(0.1)
    return problem


async def test_readers_confirmations_and_copies_leave_a_server_whose_reads_hang(deployment):
    async with deployment("abc", 1) as (stores, disk):
        root, chunks = await write(stores.client("a"), "a")
        await (admin := stores.admin()).make_durable(root, "b", ["a"])
        disk.fail_reads(chunks_at_a(stores), hang=True)
        await assert_readable(stores.client("a"), chunks)
        assert "store 0 at a is hung" in str(await failure(admin.make_durable(root, "a", ["a"], afresh=True)))
        await admin.make_durable(root, "c", ["a", "b"])
        assert "store 0 at a: it is hung, since its storage does not answer a read" in await problem_at_a(admin)
        disk.fail_reads(None)
        await problem_at_a(admin, lambda problem: not problem)


async def test_an_only_copy_whose_reads_hang_is_out_of_reach_and_is_kept(deployment):
    async with deployment("ab", 1, lease_s=5) as (stores, disk):
        root, chunks = await write(stores.client("a"), "a", sizes=[4 << 20] * 3)
        disk.fail_reads(chunks_at_a(stores), hang=True)
        admin, reading = stores.admin(), stores.client("a").reader().get(next(iter(chunks)))
        for refusal in await asyncio.gather(failure(reading), failure(admin.make_durable(root, "b", ["a"]))):
            assert refusal.code == "unreachable" and "store 0 at a" in str(refusal)
        disk.fail_reads(None)
        await problem_at_a(admin, lambda problem: not problem)
        await assert_readable(stores.client("a"), chunks)


async def test_one_file_that_hangs_is_replaced_and_does_not_stop_its_server_for_good(deployment):
    async with deployment("ab", 1, lease_s=5) as (stores, disk):
        root, chunks = await write(stores.client("a"), "a", sizes=[1 << 20])
        await (admin := stores.admin()).make_durable(root, "b", ["a"])
        disk.fail_reads(next(chunks_at_a(stores).glob(f"*/{next(iter(chunks))}.*")), hang=True)
        while True:
            with contextlib.suppress(StoreError):
                await admin.make_durable(root, "a", ["a", "b"], afresh=True)
                break
            await admin.usage("a")
        await problem_at_a(admin, lambda problem: not problem)
        stores.kill("b", 0)
        await assert_readable(stores.client("a"), chunks)


async def test_a_copy_that_cannot_be_read_back_is_given_up(deployment):
    async with deployment("ab", 1) as (stores, disk):
        root, _ = await write(stores.client("b"), "b")
        disk.fail_reads(chunks_at_a(stores))
        assert (await failure(stores.admin().make_durable(root, "a", ["b"], is_cut=True))).code == "unreachable"
