"""Who goes first. How much time that saves is for `benchmarks/transfers.py`."""

import asyncio
import tempfile
from pathlib import Path

import pytest

from tests.store.steps import CUT, SIZES, assert_readable, write
from tests.support.stores import Stores
from towline.lab.disk_faults import DiskSwitch
from towline.protocol.deployment import LinkConfig
from towline.protocol.store import Hold
from towline.protocol.transfers import Urgency

MEGABYTE = 1 << 20


def over_a_slow_link(path):
    stores = Stores(path, servers=1)
    stores.home.deployment.links[:] = [LinkConfig(between=("a", "b"), rtt_ms=1, bytes_s=20e6)]
    return stores


async def until_copying(stores):
    while not stores.blobs("b"):
        await asyncio.sleep(0.02)


async def test_an_urgent_copy_overtakes_and_one_that_is_called_off_stops_and_is_taken_up_again(tmp_path):
    async with over_a_slow_link(tmp_path) as stores, asyncio.timeout(120):
        client, admin = stores.client("a"), stores.admin()
        urgent, _ = await write(client, "a", Hold("2", 1, 1), [3 * MEGABYTE] * 4)
        periodic, _ = await write(client, "a", sizes=[3 * MEGABYTE] * 50, copy_to=["a", "b"], urgency=Urgency.PERIODIC)
        copy = asyncio.create_task(admin.make_durable(periodic, "b", ["a"], urgency=Urgency.PERIODIC))
        await until_copying(stores)
        await admin.make_durable(urgent, "b", ["a"], urgency=Urgency.MOVE)
        await asyncio.sleep(0.5)
        assert not copy.done()
        copy.cancel()
        sent = [-1, (await admin.usage("a")).sent_bytes]
        while sent[-1] != sent[-2]:
            await asyncio.sleep(1.5)
            sent.append((await admin.usage("a")).sent_bytes)
        assert sent[-1] < 54 * 3 * MEGABYTE
        sizes = [await admin.make_durable(root, "b", ["a"]) for root in (periodic, urgent)]
        assert (await admin.usage("a")).sent_bytes == sum(sizes)


async def test_a_newer_cut_ends_the_early_copy_of_the_one_before(tmp_path):
    async with over_a_slow_link(tmp_path) as stores, asyncio.timeout(120):
        client, admin = stores.client("a"), stores.admin()
        older, _ = await write(client, "a", CUT, [3 * MEGABYTE] * 50, ["a", "b"])
        newer, _ = await write(client, "a", Hold("1", 1, 2), [3 * MEGABYTE] * 2, ["a", "b"])
        while not await admin.is_whole(newer, "b"):
            await asyncio.sleep(0.05)
        assert not await admin.is_whole(older, "b")


async def test_an_upload_leaves_a_server_that_turns_out_to_be_slow(tmp_path, monkeypatch):
    async with Stores(tmp_path / "home", "a", servers=2, lease_s=60) as stores, asyncio.timeout(120):
        for name, value in (switch := DiskSwitch(tmp_path / "switch")).environment.items():
            monkeypatch.setenv(name, value)
        stores.kill("a", 1)
        await stores.start("a", 1)
        switch.limit_iops(0.2)
        _, chunks = await write(stores.client("a"), "a", Hold.of_upload("inputs"), SIZES * 4)
        stores.kill("a", 1)
        await assert_readable(stores.client("a"), chunks)


@pytest.fixture
def in_memory():
    """Beside servers on a disk that other tests keep busy, none would stand out as slow."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        yield Path(name)


async def test_work_avoids_a_slow_server_which_is_named(tmp_path, in_memory, monkeypatch):
    async with Stores(in_memory, "a", servers=3) as stores, asyncio.timeout(120):
        for name, value in (switch := DiskSwitch(tmp_path / "switch")).environment.items():
            monkeypatch.setenv(name, value)
        stores.kill("a", 1)
        await stores.start("a", 1)
        switch.limit_iops(2)
        admin, lags_s = stores.admin(), [None]
        while True:  # a lag that still grows is that of one commit, which counts only until it has ended
            is_named = any("store 1 at a is slow" in text for text in (await admin.usage("a")).slow)
            lags_s.append(admin._fleet.servers("a")[1].lag_s)
            if is_named and lags_s[-1] == lags_s[-2]:
                break
        _, chunks = await write(stores.client("a"), "a", Hold.of_upload("inputs"), SIZES * 4)
        assert stores.blobs("a") and not list(stores.path("a", 1).glob("chunks/*/*"))
        await assert_readable(stores.client("a"), chunks)
