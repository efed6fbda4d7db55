"""Reading a moving job's chunks ahead at its next node."""

import asyncio
import contextlib
import sys
from types import SimpleNamespace

import psutil
import pytest
from msgspec.structs import replace

from tests.pilot.test_early_launches import rank_processes
from tests.store.steps import write
from tests.support.stores import Stores
from towline.host.tasks import Tasks
from towline.pilot.node import prefetch
from towline.pilot.node.arrivals import Arrivals
from towline.protocol.base import Endpoint
from towline.protocol.orders import EarlyLaunch, Exited, FormerNodes, Started
from towline.protocol.transfers import Urgency
from towline.store.carrying import Cargo
from towline.store.reader import NearestReader

HOLD = """if True:
    import hashlib, os, sys, time
    state = os.urandom(80 << 20)
    digest = hashlib.md5(state).digest()
    open(sys.argv[1] + "/ready", "w").close()
    while not os.path.exists(sys.argv[1] + "/go"):
        time.sleep(0.05)
    print(hashlib.md5(state).digest() == digest)
"""


def stored_bytes(rig, site):
    """The server makes and removes files and folders meanwhile."""
    with contextlib.suppress(FileNotFoundError):
        return sum(path.stat().st_size for path in (rig.home.path / "sites" / site / "store-0").rglob("*"))
    return 0


def resident_bytes(node):
    """A chunk waits in the proxy, or is in its rank already."""
    total = 0
    for process in (psutil.Process(node.process.pid), *rank_processes([node])):
        with contextlib.suppress(psutil.NoSuchProcess):
            total += process.memory_info().rss
    return total


@pytest.mark.parametrize("guess", ["right", "late", "wrong", "dead"])
async def test_a_move_is_right_whatever_became_of_the_guess(two_sites, tmp_path, guess):
    rig = two_sites
    source, next_node, other = await rig.add_nodes("a", "b", "b")
    (gates := tmp_path / "gates").mkdir()
    spec = await rig.spec(1, sys.executable, "-c", HOLD, str(gates), env={"TOWLINE_WRITABLE": str(gates)})
    run = rig.launch(spec, [source])
    await run.report(Started)
    while not (gates / "ready").exists():
        await asyncio.sleep(0.05)
    early = replace(rig.plan(spec, [next_node]), early="1.1")
    former = FormerNodes(incarnation=run.incarnation, nodes=run.launch.nodes)
    if guess == "dead":
        former.nodes = [replace(former.nodes[0], endpoint=Endpoint("a", "unix:run/nobody"))]

    async def repeat_order():
        while True:
            next_node.order(EarlyLaunch(launch=early, former=former))
            await asyncio.sleep(0.2)

    filled_bytes = 0 if guess == "dead" else resident_bytes(next_node) + (48 << 20)
    ordering = None if guess == "late" else asyncio.create_task(repeat_order())
    checkpoint = await run.cut(stay_parked=True, copy_to=["a", "b"])
    ordering = ordering or asyncio.create_task(repeat_order())
    while stored_bytes(rig, "b") < 64 << 20 or resident_bytes(next_node) < filled_bytes:
        await asyncio.sleep(0.1)
    await run.stop()
    (gates / "go").touch()
    ordering.cancel()
    launch = rig.plan(spec, [other], checkpoint) if guess == "wrong" else replace(early, resume=checkpoint)
    exited = await rig.send(launch, [other if guess == "wrong" else next_node]).report(Exited)
    assert await rig.printed(exited) == "True\n"


class Site:
    """Stands in for a reader, at a site where chunks arrive when the test says so."""

    def __init__(self, most_bytes):
        self.arrived, self.reads, self.tasks = set(), [], Tasks()
        self.looked_for = set()  # at every server
        self.cargo = Cargo(None, most_bytes)
        self.cargo.expect = lambda _: None
        self.pages = prefetch.PageChunks(self, Arrivals(self), self.cargo, self.tasks, "restore")

    async def has_arrived(self, chunk):
        self.looked_for.add(chunk)
        return chunk in self.arrived

    async def arrivals_among(self, chunks, wait_s):
        return [chunk for chunk in chunks if chunk in self.arrived]

    def expect(self, chunks):
        pass

    async def get(self, chunk):
        self.reads.append(chunk)
        await asyncio.sleep(0)
        return chunk.encode().ljust(1000)


async def until(condition):
    while not condition():
        await asyncio.sleep(0.001)


@pytest.mark.parametrize("room", [10, 2000], ids=["too little room", "room for all"])
async def test_each_chunk_is_read_once_and_only_after_it_has_arrived(room):
    site, chunks = Site(room * 1000), [str(number) for number in range(1500)]
    site.pages._add(["stale", *chunks[:1200]])
    site.arrived.update(["stale", *chunks[:1000]])
    await until(lambda: site.cargo.is_full or site.cargo.size_bytes == 1001 * 1000)
    assert set(site.reads) <= site.arrived and len(site.reads) <= room + prefetch._READS_AT_ONCE
    assert not site.looked_for
    site.pages.expect_only([chunks[::2], chunks[1::2]])
    assert "stale" not in site.cargo

    async def fill(some):
        for chunk in some:
            await site.pages.wait_for(chunk)
            assert (await site.pages.get(chunk)).strip() == chunk.encode()

    filling = asyncio.gather(fill(chunks[::2]), fill(chunks[1::2]))
    await until(lambda: len(site.reads) == 1001)
    site.arrived.update(chunks)
    await filling
    assert sorted(site.reads) == sorted(["stale", *chunks]) and not site.cargo.size_bytes
    site.pages.stop_waiting()
    await site.tasks.close()


async def test_what_is_filled_before_the_root_keeps_its_room_and_is_not_read_again():
    site, chunks = Site(100_000), [str(number) for number in range(200)]
    site.pages._add(chunks)
    taken = []
    for chunk in chunks[:10]:  # each grows to a tenth of the room
        site.arrived.add(chunk)
        taken.append(await site.pages.take_early(chunk, 10_000))
    assert [data.strip().decode() for data in taken] == chunks[:10] and site.cargo.is_full
    late = asyncio.create_task(site.pages.take_early(chunks[10], 10_000))
    site.pages.expect_only([chunks[10:]])
    assert await late is None and await site.pages.next_image() is None and not site.cargo.is_full
    site.arrived.update(chunks)
    for chunk in chunks[10:]:
        await site.pages.wait_for(chunk)
        await site.pages.get(chunk)
    assert sorted(site.reads) == sorted(chunks)
    site.pages.stop_waiting()
    await site.tasks.close()


@pytest.mark.parametrize("quota_bytes", [None, 1], ids=["with room", "full"])
async def test_a_restore_at_a_site_without_a_copy_searches_only_if_the_site_cannot_take_one(
    tmp_path, monkeypatch, quota_bytes
):
    stores, searched, search = Stores(tmp_path, lease_s=600), [], NearestReader._search
    for config in stores.home.deployment.sites["b"].stores:
        config.quota_bytes = quota_bytes
    monkeypatch.setattr(NearestReader, "_search", lambda reader, chunk: searched.append(chunk) or search(reader, chunk))
    monkeypatch.setattr("towline.store.remote.Server.promptly", lambda server, call, *_: call)  # for a busy machine
    async with stores:
        _, chunks = await write(stores.client("a"), "a", sizes=[200_000] * 40)
        client, tasks = stores.client("b"), Tasks()
        reader = client.node_reader(["a"], Urgency.RESTART, None)
        pages = prefetch.PageChunks(reader, Arrivals(reader), client.cargo(1 << 30), tasks, "restore")
        pages.stop_waiting()
        pages.expect_only([list(chunks)])
        for digest, data in chunks.items():
            await pages.wait_for(digest)
            assert bytes(await pages.get(digest)) == data
        await tasks.close()
    assert len(searched) == 40 if quota_bytes else len(searched) < 20


async def test_a_next_node_hears_of_its_own_slots_chunks_in_each_cut_however_late_it_asks():
    heard, announcer = [], prefetch.Announcer(lambda process: process // 10)
    channel = SimpleNamespace(send=lambda coming: heard.extend(coming.chunks), drain=lambda: asyncio.sleep(0))
    for cut in ("old", "first"):
        announcer.forget()
        for process in (10, 20, 30):
            announcer.note(process, f"{cut} {process}")
    telling = asyncio.create_task(announcer._tell(channel, {1, 3}))
    await until(lambda: heard)
    announcer.forget()
    announcer.note(20, "second 20")
    announcer.note(30, "second 30")
    await until(lambda: len(heard) > 2)
    assert heard == ["first 10", "first 30", "second 30"]
    telling.cancel()
