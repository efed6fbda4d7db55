"""A moving job's next node fetches its share of the copy, and the copy is whole whatever becomes of that node."""

import asyncio
import errno
import threading
from pathlib import Path

import pytest

from tests.store.steps import assert_readable, keeping, write
from tests.support.stores import Stores
from towline.protocol.deployment import LinkConfig
from towline.protocol.jobs import Stored
from towline.protocol.transfers import Urgency
from towline.store import carrying, pack
from towline.store.locating import locate

SIZES = [1 << 20] * 100


@pytest.fixture
async def stores(tmp_path):
    stores = Stores(tmp_path, direct=True, lease_s=20.0)
    stores.home.deployment.links = [LinkConfig(between=("a", "b"), rtt_ms=1.0, bytes_s=25e6)]
    async with stores:
        stores.root, stores.chunks = await write(stores.client("a"), "a", sizes=SIZES)
        stores.leader = stores.admin()
        yield stores
        assert all("Traceback" not in stores.log(site, index) for site in "ab" for index in (0, 1))


def disk_bytes(stores, site):
    """Read and written by the site's servers. The counts leave out sockets."""
    ids = [each.pid for key, each in stores.processes.items() if key[:2] == ("store", site)]
    return [sum(int(Path(f"/proc/{pid}/io").read_text().split()[at]) for pid in ids) for at in (1, 3)]


async def next_node(stores, digests, most_bytes=1 << 30):
    """The node dials beforehand, so that the servers do not finish the copy meanwhile."""
    client = stores.client("b")
    assert await client.all_answer("b")
    for source in client._fleet.servers("a"):
        await asyncio.gather(*source.connections_for(Urgency.MOVE).open(4))
    (cargo := client.cargo(most_bytes)).expect(digests)
    return cargo


async def count(stores):
    how = {"is_cut": True, "urgency": Urgency.MOVE}
    await asyncio.gather(*(stores.leader.make_durable(stores.root, site, ["a"], **how) for site in "ab"))


async def assert_whole_at_b(stores):
    """Also after a collection and a restart, and with the first site gone."""
    collected = await stores.leader.collect("b", keeping([Stored(root=stores.root, sites=["b"])]))
    assert not collected.incomplete
    for site, index in [("a", 0), ("a", 1), ("b", 0), ("b", 1)]:
        stores.kill(site, index)
    await asyncio.gather(stores.start("b", 0), stores.start("b", 1))
    await assert_readable(stores.client("b"), stores.chunks)


async def test_what_nodes_fetch_is_read_back_once_by_their_servers_and_not_written(stores):
    digests = list(stores.chunks)
    shares = [(await next_node(stores, share), share) for share in (digests[::2], digests[1::2])]
    before = disk_bytes(stores, "a")[0], *disk_bytes(stores, "b")
    await count(stores)
    after = disk_bytes(stores, "a")[0], *disk_bytes(stores, "b")
    source_read, read, written = ((new - old) / SIZES[0] for new, old in zip(after, before, strict=True))
    taken = [{each: bytes(cargo.take(each)) for each in share if each in cargo} for cargo, share in shares]
    assert all(some and some.items() <= stores.chunks.items() for some in taken)
    assert source_read < 130 and len(digests) <= read < len(digests) + 5 and written < 110 - sum(map(len, taken))
    await assert_whole_at_b(stores)


async def test_a_node_keeps_no_more_than_it_may(stores):
    cargo = await next_node(stores, stores.chunks, most_bytes=3 * SIZES[0])
    await count(stores)
    assert sum(digest in cargo for digest in stores.chunks) == 3
    await assert_whole_at_b(stores)


@pytest.mark.parametrize("fault", ["leaves", "write fails", "sync fails", "hangs", "has another disk"])
async def test_the_servers_finish_what_a_node_does_not(stores, monkeypatch, tmp_path, fault):
    struck, mended = threading.Event(), threading.Event()

    def fail(*_):
        struck.set()
        mended.wait(60 if fault == "hangs" else 0)
        raise OSError(errno.EIO, "Input/output error")

    def create_elsewhere(path):
        struck.set()
        return pack.PackFile(tmp_path / f"{path.parent.name}-{path.name}")

    cargo = await next_node(stores, stores.chunks)
    if fault == "leaves":
        cargo.on_arrival = lambda _: struck.set() or cargo.stop()
    elif fault == "has another disk":
        monkeypatch.setattr(carrying, "PackFile", create_elsewhere)
    else:
        monkeypatch.setattr(pack.PackFile, "finish" if fault == "sync fails" else "write", fail)
    try:
        await count(stores)
    finally:
        mended.set()
    assert struck.is_set()
    await assert_whole_at_b(stores)


async def test_a_node_asks_no_server_for_the_bytes_of_a_chunk_that_it_can_read(stores):
    client, before = stores.client("a"), disk_bytes(stores, "a")[0]
    assert (await locate(client._fleet, "a", list(stores.chunks))).keys() == stores.chunks.keys()
    await assert_readable(client, stores.chunks)
    assert disk_bytes(stores, "a")[0] - before < 2 * SIZES[0]
