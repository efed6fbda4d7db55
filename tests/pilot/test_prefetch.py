"""Reading a moving job's chunks ahead at its next node."""

import asyncio
import sys

import psutil
import pytest
from msgspec.structs import replace

from towline.host.tasks import Tasks
from towline.pilot.node import prefetch
from towline.pilot.node.arrivals import Arrivals
from towline.protocol.base import Endpoint
from towline.protocol.orders import Assignment, EarlyLaunch, Exited, Started
from towline.store.carrying import Cargo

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
    return sum(path.stat().st_size for path in (rig.home.path / "sites" / site / "store-0").rglob("*"))


@pytest.mark.parametrize("guess", ["right", "wrong", "dead"])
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

    async def repeat_order():
        while True:
            next_node.order(EarlyLaunch(launch=early))
            await asyncio.sleep(0.2)

    ordering = asyncio.create_task(repeat_order())
    nodes = [replace(early.nodes[0], endpoint=Endpoint("b", "unix:run/nobody"))] if guess == "dead" else early.nodes
    proxy = psutil.Process(next_node.process.pid)
    before_bytes = proxy.memory_info().rss
    checkpoint = await run.cut(stay_parked=True, copy_to=["a", "b"], next_nodes=nodes)
    while stored_bytes(rig, "b") < 64 << 20 or (
        guess != "dead" and proxy.memory_info().rss < before_bytes + (48 << 20)
    ):
        await asyncio.sleep(0.1)
    await run.stop()
    (gates / "go").touch()
    ordering.cancel()
    launch, node = (replace(early, resume=checkpoint), next_node) if guess == "right" else (None, other)
    exited = await rig.send(launch or rig.plan(spec, [other], checkpoint), [node]).report(Exited)
    assert await rig.printed(exited) == "True\n"


class Site:
    """Stands in for a reader, at a site where chunks arrive when the test says so."""

    def __init__(self, most_bytes):
        self.arrived, self.reads, self.tasks = set(), [], Tasks()
        self.cargo = Cargo(None, most_bytes)
        self.cargo.expect = lambda _: None
        self.pages = prefetch.PageChunks(self, Arrivals(self), self.cargo, self.tasks)

    async def has_arrived(self, chunk):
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


async def test_each_next_node_hears_only_of_its_own_ranks(monkeypatch):
    heard = {}

    class Channel:
        def __init__(self, endpoint):
            self.send, self.close = lambda coming: heard.setdefault(endpoint.address, []).extend(coming.chunks), list

        async def drain(self):
            pass

    monkeypatch.setattr(prefetch, "Channel", Channel)
    nodes = [Assignment(pilot="p", node=n, endpoint=Endpoint("b", f"n{n}"), held=[2 * n, 2 * n + 1]) for n in (0, 1)]
    announcer = prefetch.Announcer(nodes, lambda process: process, lambda endpoint: asyncio.sleep(0, endpoint))
    for rank in range(4):
        announcer.note(rank, f"of {rank}", prefetch.LEAST_BYTES // 2)
    await until(lambda: len(heard) == 2)
    assert heard == {"n0": ["of 0", "of 1"], "n1": ["of 2", "of 3"]}
    announcer.close()
