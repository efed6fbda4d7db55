"""Many copies of roots with many manifests, between sites of several servers.

The lease is so long here that a copy which waited for a time-out would never end.
"""

import asyncio
import itertools
import os
from collections import Counter

import pytest

from tests.store.steps import assert_readable, failure
from tests.support.stores import Stores
from towline.host.tasks import batches, cancel_all
from towline.lab.disk_faults import DiskSwitch
from towline.net.network import Network
from towline.protocol.deployment import LinkConfig
from towline.protocol.identity import Identity
from towline.protocol.store import CompareTallies, Get, Hold, Locate, Put
from towline.protocol.transfers import Urgency
from towline.store.api import digest_of
from towline.store.fleet import Fleet
from towline.store.manifest import save_manifest
from towline.store.server import roots
from towline.store.server.copies.fetcher import Fetcher
from towline.store.server.copies.puller import Puller
from towline.store.server.daemon import keep_serving
from towline.store.server.requests import Requests

LEASE_S, LIMIT_S = 600, 200


async def write_cut(servers, job, ranks, sizes, shared=(), copy_to=()):
    """The servers take turns. Returns the root and all the chunks."""
    chunks = {}

    async def put(data):
        chunks[digest := digest_of(data)] = bytes(data)
        return digest

    manifests = [
        await save_manifest(put, b"rank", [await put(data) for data in (*shared, *map(os.urandom, sizes))], [])
        for _ in range(ranks)
    ]
    nodes = [await save_manifest(put, b"node", [], node) for node in batches(manifests, 64)]
    root = await save_manifest(put, b"root", [], nodes)
    put = Put(hold=Hold(str(job), 1, 1), copy_to=list(copy_to))
    for at, server in enumerate(servers):
        for message in batches(list(chunks.values())[at :: len(servers)], (4 << 20) // max(sizes) // 2):
            await server.call(put, list, message)
    return root, chunks


def paced(path, sites="ab"):
    stores = Stores(path, sites, servers=3, lease_s=LEASE_S)
    stores.home.deployment.links[:] = [
        LinkConfig(between=pair, rtt_ms=1 + at, bytes_s=25e6)
        for at, pair in enumerate(itertools.combinations(sites, 2))
    ]
    return stores


def servers_at(stores, site):
    return stores.closing(Fleet(stores.network("proxy", site))).servers(site)


async def until_copying(stores):
    while not stores.blobs("b"):
        await asyncio.sleep(0.01)


@pytest.mark.parametrize(("fault", "victim"), [("kill", 0), ("pause", 0), ("pause", 2), ("slow", 0)])
async def test_copies_outlast_a_target_that_fails_in_the_middle(tmp_path, monkeypatch, fault, victim):
    """The first server is also the one that deals them out."""
    switch = DiskSwitch(tmp_path / "switch")
    async with paced(tmp_path / "home") as stores, asyncio.timeout(LIMIT_S):
        if fault == "slow":
            stores.kill("b", victim)
            for name, value in switch.environment.items():
                monkeypatch.setenv(name, value)
            await stores.start("b", victim)
        admin, sources, shared = stores.admin(), servers_at(stores, "a"), [os.urandom(300_000)]
        cuts = [await write_cut(sources, job, 40, [300_000, 5000], shared) for job in range(1, 7)]
        copies = asyncio.gather(*(admin.make_durable(root, "b", ["a"], urgent=True) for root, _ in cuts))
        await until_copying(stores)
        switch.limit_iops(0.1) if fault == "slow" else getattr(stores, fault)("b", victim)
        assert await copies == [sum(map(len, chunks.values())) for _, chunks in cuts]
        switch.limit_iops(None)
        if fault == "pause":
            stores.pause("b", victim, paused=False)
        elif fault == "kill":
            await stores.start("b", victim)
        for index in range(3):
            stores.kill("a", index)
        await asyncio.gather(*(assert_readable(stores.client("b"), chunks) for _, chunks in cuts))
        assert all("Traceback" not in stores.log(site, index) for site in "ab" for index in range(3))


async def test_only_the_copies_that_need_a_dead_source_fail_and_they_name_it(tmp_path):
    async with paced(tmp_path) as stores, asyncio.timeout(LIMIT_S):
        admin, sources, shared = stores.admin(), servers_at(stores, "a"), [os.urandom(300_000)]
        sound = [await write_cut(sources[:2], job, 40, [300_000], shared) for job in (1, 2)]
        struck = [await write_cut(sources, job, 40, [300_000], shared) for job in (3, 4)]
        stores.kill("a", 2)
        errors = asyncio.gather(*(failure(admin.make_durable(root, "b", ["a"])) for root, _ in struck))
        await asyncio.gather(*(admin.make_durable(root, "b", ["a"]) for root, _ in sound))
        assert all(
            error.code == "unreachable" and "store 2 at a is out of reach" in str(error) for error in await errors
        )


async def test_a_copy_turns_to_another_site_when_a_source_freezes_in_the_middle(tmp_path):
    async with paced(tmp_path, "abc") as stores, asyncio.timeout(LIMIT_S):
        admin, (root, chunks) = stores.admin(), await write_cut(servers_at(stores, "a"), 1, 40, [1 << 20])
        await admin.make_durable(root, "c", ["a"])
        copy = asyncio.create_task(admin.make_durable(root, "b", ["a", "c"]))
        await until_copying(stores)
        stores.pause("a", 1)
        assert await copy == sum(map(len, chunks.values()))


async def test_a_reader_that_waits_is_told_where_a_copy_has_put_each_chunk(stores):
    admin, (root, chunks) = stores.admin(), await write_cut(servers_at(stores, "a"), 1, 20, [300_000])
    servers, places = servers_at(stores, "b"), {}
    assert await servers[1].call(Locate(digests=list(chunks), wait_s=0.1), dict) == {}
    copy = asyncio.create_task(admin.make_durable(root, "b", ["a"]))
    async with asyncio.timeout(LIMIT_S):
        while rest := [digest for digest in chunks if digest not in places]:
            places |= await servers[1].call(Locate(digests=rest, wait_s=5), dict)
    await copy
    for digest, (index, size) in places.items():
        assert size == len(chunks[digest]) and digest in await servers[index].get([digest])


class CountedStores(Stores):
    """The servers run in this process."""

    serving = ()

    async def start(self, site, index, kind="store"):
        if kind != "store":
            return await super().start(site, index, kind)
        network = Network(self.home, Identity("store", str(index), site))
        self.serving += (asyncio.create_task(keep_serving(network, self.home.deployment.sites[site].stores[index])),)

    async def __aenter__(self):
        await super().__aenter__()
        while not await self.client("a").all_answer("ab"):
            await asyncio.sleep(0.1)
        return self

    async def __aexit__(self, *error):
        await cancel_all(self.serving)
        await super().__aexit__(*error)


async def test_a_wide_cut_takes_a_few_calls_for_each_server(tmp_path, monkeypatch):
    calls, answer, servers = Counter(), Requests._answer, 6

    async def counted(service, peer, request, chunks):
        if not (isinstance(request, CompareTallies) or (isinstance(request, Get) and not request.digests)):
            calls[type(request).__name__] += 1  # those others are made by the clock
        return await answer(service, peer, request, chunks)

    monkeypatch.setattr(Requests, "_answer", counted)
    async with CountedStores(tmp_path, servers=servers, lease_s=LEASE_S) as stores, asyncio.timeout(LIMIT_S):
        admin, (root, _) = stores.admin(), await write_cut(servers_at(stores, "a"), 1, 512, [3000] * 6)
        calls.clear()
        await asyncio.gather(*(admin.make_durable(root, site, ["a"], is_cut=True) for site in "ab"))
        assert calls.total() < 45 * servers, calls


async def test_a_warm_up_connects_each_target_to_two_sources_and_tolerates_unknown_sites(tmp_path, monkeypatch):
    fleets, warm_up = set(), Fetcher.warm_up

    def streams(fleet):
        return sorted(source.connections_for(Urgency.MOVE).count_idle() for source in fleet.servers("a"))

    monkeypatch.setattr(
        Fetcher, "warm_up", lambda fetcher, order: fleets.add(fetcher._fleet) or warm_up(fetcher, order)
    )
    async with CountedStores(tmp_path, servers=3, lease_s=LEASE_S) as stores, asyncio.timeout(LIMIT_S):
        (client := stores.client("a")).warm_up("a", ["nowhere", "a"], Urgency.MOVE)
        client.warm_up("a", ["a", "b"], Urgency.MOVE)
        while list(map(streams, fleets)) != [[0, 2, 2]] * 3:
            await asyncio.sleep(0.05)


async def test_a_pull_that_was_slow_on_its_way_does_not_fetch_again_what_has_come_meanwhile(tmp_path, monkeypatch):
    pull, held, fetched = Puller.pull, [], Counter()

    async def in_turn(puller, request):
        """Both have found the chunks missing before either is served."""
        if not request.are_manifests:
            held.append(turn := asyncio.Event())
            if len(held) == 2:
                held[0].set()
            await turn.wait()
            await asyncio.sleep(request.missed_ago_s % LIMIT_S)  # as long again as its search took
        holders = await pull(puller, request)
        for turn in held[1:] if not request.are_manifests else ():
            turn.set()
        return holders

    async def counted(fetcher, request, fetch=Fetcher.fetch):
        fetched.update(request.sizes.keys())
        return await fetch(fetcher, request)

    monkeypatch.setattr(Puller, "pull", in_turn)
    monkeypatch.setattr(Fetcher, "fetch", counted)
    monkeypatch.setattr(roots, "_JUST_BEFORE_S", LIMIT_S)  # for a busy machine
    async with CountedStores(tmp_path, servers=1, lease_s=LEASE_S) as stores, asyncio.timeout(LIMIT_S):
        admin, (root, chunks) = stores.admin(), await write_cut(servers_at(stores, "a"), 1, 4, [1 << 20])
        await asyncio.gather(*(admin.make_durable(root, "b", ["a"]) for _ in range(2)))
        assert fetched == dict.fromkeys(chunks, 1)


@pytest.mark.parametrize("servers", [2, 3])
async def test_an_upload_stores_nothing_again_that_a_copy_has_put_on_any_server(tmp_path, servers):
    async with Stores(tmp_path, servers=servers, lease_s=LEASE_S) as stores, asyncio.timeout(LIMIT_S):
        admin, (root, chunks) = stores.admin(), await write_cut(servers_at(stores, "a")[:1], 1, 20, [300_000])
        await admin.make_durable(root, "b", ["a"])
        before = await admin.usage("b")
        writer = stores.client("b").writer("b", Hold.of_upload("again"))
        for data in [data for data in chunks.values() if len(data) == 300_000]:
            await writer.put(data)
        await writer.sync()
        assert (await admin.usage("b")).stored_bytes == before.stored_bytes
