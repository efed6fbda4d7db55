import asyncio
import os
import resource
import threading

import msgspec
import pytest

from tests.store.steps import CUT, SIZES, assert_readable, failure, holder_of, keeping, write
from tests.store.test_ownership import store_with_roots
from tests.support.full_store import chunks_worth_after_a_collection
from tests.support.stores import Stores
from towline.net.credentials import issue
from towline.protocol.identity import Identity
from towline.protocol.jobs import Stored
from towline.protocol.store import BeginCollection, Claim, Hold, Keep, Leader, MarkRoots, Pull, Put, RootsChange, Sweep
from towline.store.api import digest_of
from towline.store.client import StoreClient
from towline.store.fleet import Fleet
from towline.store.server.blobs import DiskBlobs
from towline.store.server.chunk_store import ChunkStore


async def test_collection_keeps_roots_and_live_holds_across_a_restart(site):
    client, admin = site.client("a"), site.admin()
    holds = [*(Hold("1", 1, cut) for cut in (1, 2, 3, 4)), Hold.of_upload("open"), Hold.of_upload("over")]
    roots = [(await write(client, "a", hold))[0] for hold in holds]
    site.kill("a", 0)
    await site.start("a", 0)
    collected = await admin.collect("a", keeping([Stored(root=roots[1], sites=["a"])], [holds[2], holds[4]]))
    assert [await admin.is_whole(root, "a") for root in roots] == [False, True, True, True, True, False]
    assert collected.freed_bytes > 2 * sum(SIZES[2:])
    await admin.collect("a", keeping())
    assert (await admin.usage("a")).stored_bytes == 0
    assert site.blobs("a") == []


async def test_what_is_written_or_reused_during_a_collection_survives_it_and_the_next(site):
    client, admin, late = site.client("a"), site.admin(), Hold.of_upload("late")
    _, garbage = await write(client, "a")
    chunks = {}

    async def keep():
        writer = client.writer("a", late)
        chunks.update({await writer.put(data): data for data in [*garbage.values(), os.urandom(200_000)]})
        await writer.sync()
        return Keep(roots=[], holds=[])

    await admin.collect("a", keep)
    await admin.collect("a", keeping(holds=[late]))
    await assert_readable(client, chunks)


async def test_nothing_is_deleted_while_a_manifest_is_out_of_reach(stores):
    _, chunks = await write(stores.client("a"), "a")
    writer = stores.client("b").writer("b", CUT)
    root = await writer.put_manifest(b"", chunks)
    await writer.sync()
    stores.kill("b", 0)
    stores.kill("b", 1)
    assert (await stores.admin().collect("a", keeping([Stored(root=root, sites=["a", "b"])]))).freed_bytes == 0
    await assert_readable(stores.client("a"), chunks)


async def test_a_full_store_says_so_loses_nothing_and_recovers(tmp_path):
    stores = Stores(tmp_path)
    for config in stores.home.deployment.sites["b"].stores:
        config.quota_bytes = 9 << 20
    async with stores:
        client, admin = stores.client("b"), stores.admin()
        first, chunks = await write(client, "b")
        error = await failure(write(client, "b", sizes=[1 << 20] * 20))
        assert error.code == "full" and "at b: its quota of 9,437,184 bytes is used up" in str(error)
        root, others = await write(stores.client("a"), "a", sizes=[1 << 20] * 8)
        assert (await failure(admin.make_durable(root, "b", ["a"]))).code == "full"
        assert (await admin.usage("b")).full
        await assert_readable(client, chunks | others)
        await admin.collect("b", keeping([Stored(root=first, sites=["b"])]))
        await admin.make_durable(root, "b", ["a"])
        await assert_readable(client, chunks)


async def test_old_epochs_terms_and_disks_are_refused_even_after_a_restart(site):
    client = site.client("a")
    _, chunks = await write(client, "a", Hold("1", 2, 1))
    await site.admin(term=5, revision=40).collect("a", keeping(holds=[Hold("1", 2, 0)]))
    for index in (0, 1):
        site.kill("a", index)
    await asyncio.gather(site.start("a", 0), site.start("a", 1))
    assert (await failure(write(client, "a", Hold("1", 1, 9)))).code == "fenced"
    assert (await failure(site.admin(term=4, revision=99).collect("a", keeping()))).code == "fenced"
    for term in (5, 6):
        assert (await failure(site.admin(term=term, revision=39).collect("a", keeping()))).code == "behind"
    usage = await site.admin(term=1).usage("a")
    assert (usage.highest_term, usage.highest_revision) == (5, 40)
    await assert_readable(client, chunks)


async def test_users_write_only_uploads_and_only_coordinators_collect(stores):
    issue(stores.home, Identity("user", "guest"))
    user = stores.closing(StoreClient(stores.network("user")))
    _, chunks = await write(user, "b", Hold.of_upload("mine"))
    await assert_readable(user, chunks)
    assert (await failure(write(user, "b", CUT))).code == "denied"
    leader = Leader(term=9, token="t", first_revision=0, revision=0)
    for network in (stores.network("user"), stores.network("proxy", "a")):
        server = stores.closing(Fleet(network)).servers("a")[0]
        for request in (BeginCollection(leader=leader), Pull(digests=list(chunks), sources=["b"])):
            assert (await failure(server.call(request))).code == "denied"


async def test_a_disk_that_takes_no_writes_is_full_and_still_serves(stores):
    def limit_files(size_bytes):
        for index in (0, 1):
            pid = stores.processes["store", "a", index].pid
            resource.prlimit(pid, resource.RLIMIT_FSIZE, (size_bytes, resource.RLIM_INFINITY))

    client, admin = stores.client("a"), stores.admin()
    root, chunks = await write(client, "a")
    _, garbage = await write(client, "a")
    limit_files(0)
    for sizes in ([100], [1 << 20]):
        assert (await failure(write(client, "a", sizes=sizes))).code == "full"
    usage = await admin.usage("a")
    assert usage.full and "disk is full" in usage.problem
    await admin.make_durable(root, "b", ["a"])
    await failure(admin.collect("a", keeping([Stored(root=root, sites=["a", "b"])])))
    assert len(stores.blobs("a")) == len(stores.blobs("b"))  # it made room all the same
    limit_files(resource.RLIM_INFINITY)
    assert not (await admin.usage("a")).full
    writer = client.writer("a", CUT)
    for data in garbage.values():
        await writer.put(data)
    await writer.sync()
    await assert_readable(client, chunks | garbage)


async def test_a_chunk_can_be_written_again_while_its_old_file_is_slow_to_go(tmp_path):
    deleting, may_go_on = threading.Event(), threading.Event()

    class SlowBlobs(DiskBlobs):
        def delete(self, name):
            if not deleting.is_set():
                deleting.set()
                may_go_on.wait(60)
            super().delete(name)

    store, data = ChunkStore(tmp_path, SlowBlobs(tmp_path / "chunks"), None), os.urandom(200_000)
    chunk = {digest_of(data): data}
    await store.write(chunk, CUT)
    sweep = asyncio.create_task(store.collector.sweep(store.collector.begin(), []))
    await asyncio.to_thread(deleting.wait)
    try:
        await asyncio.gather(store.write(chunk, CUT), store.write(chunk, CUT))
    finally:
        may_go_on.set()
    await sweep
    assert await store.read(list(chunk)) == chunk
    await store.close()


async def test_a_sweep_deletes_nothing_unless_it_follows_its_own_marks(site):
    admin, (root, chunks) = site.admin(), await write(site.client("a"), "a")
    leader, nothing = admin._leader(), RootsChange(id="1", base="", added=b"", removed=b"")
    for server in admin._fleet.servers("a"):
        old, ticket = [await server.call(BeginCollection(leader=leader), str) for _ in range(2)]
        sweep = Sweep(leader=leader, ticket=ticket, holds=[])
        await failure(server.call(sweep, int))
        roots = [Stored(root=root, sites=["a"])]
        await server.call(MarkRoots(leader=leader, ticket=ticket, lasting=nothing, roots=roots), object)
        await failure(server.call(MarkRoots(leader=leader, ticket=old, lasting=nothing, roots=[]), object))
        await asyncio.gather(server.call(sweep, int), server.call(sweep, int), return_exceptions=True)
    await admin.collect("a", keeping(roots), audit=False)
    await assert_readable(site.client("a"), chunks)


async def test_a_sweep_that_runs_twice_does_not_expose_a_lasting_chunk_to_the_next(tmp_path):
    store, jobs = await store_with_roots(tmp_path, 1)
    [chunks], collection = jobs.values(), store.collector.begin(audit=True)
    for _ in range(2):
        await store.collector.sweep(collection, [])
    await store.collector.sweep(store.collector.begin(), [])
    assert await store.read(list(chunks)) == chunks
    await store.close()


async def spanning_cut(stores, cut, chunks):
    """Its root is at `a` alone, and the chunks that it names are at `b`."""
    writer = stores.client("a").writer("a", Hold("1", 1, cut))
    root = await writer.put_manifest(b"cut %d" % cut, chunks)
    await writer.sync()
    return root


@pytest.mark.parametrize("holders", [[], ["a"]])
async def test_a_root_that_does_not_count_yet_keeps_its_parts_at_every_site(stores, holders):
    _, chunks = await write(stores.client("b"), "b")
    root = await spanning_cut(stores, 1, chunks)
    await stores.admin().collect("b", keeping([Stored(root=root, sites=holders)], [Hold("1", 1, 2)]))
    await assert_readable(stores.client("a"), chunks)


async def test_a_root_that_another_site_has_just_collected_does_not_take_its_successors_chunks(stores):
    admin, (_, chunks) = stores.admin(), await write(stores.client("b"), "b")
    lists = [
        Keep(roots=[Stored(root=await spanning_cut(stores, cut, chunks), sites=[])], holds=[Hold("1", 1, cut + 1)])
        for cut in (1, 2)
    ]

    async def keep():
        if len(lists) == 1:
            return lists[0]
        await admin.collect("a", keeping(lists[1].roots, lists[1].holds))
        return lists.pop(0)

    await admin.collect("b", keep)
    await assert_readable(stores.client("a"), chunks)


@pytest.mark.parametrize("sites", [[], ["a", "b"]])
async def test_a_root_that_no_site_has_keeps_all_that_it_may_have_named_and_nothing_newer(stores, sites):
    """As when its hash is damaged in the coordinator's record, or its manifest is destroyed."""
    client, admin, keep = stores.client("b"), stores.admin(), keeping([Stored(root="0" * 64, sites=sites)])
    _, chunks = await write(client, "b")
    collected = await admin.collect("b", keep)
    assert (collected.freed_bytes, collected.missed) == (0, ["0" * 64])
    older = stores.blobs("b")
    stores.kill("b", 0)
    await stores.start("b", 0)
    await write(client, "b")
    await admin.collect("b", keep)
    assert stores.blobs("b") == older
    await assert_readable(client, chunks)
    await admin.collect("b", keeping())
    assert stores.blobs("b") == []


async def test_files_that_come_back_while_a_root_is_missed_are_kept_for_it(stores, tmp_path):
    """As when a server had a wrong `s3_url`, and the one with the manifest still has."""
    client, admin, keep = stores.client("b"), stores.admin(), keeping([Stored(root="0" * 64, sites=[])])
    await write(client, "b")
    files = stores.blobs("b")
    for number, file in enumerate(files):
        file.rename(tmp_path / f"away-{number}")
    await admin.collect("b", keep)
    for number, file in enumerate(files):
        file.parent.mkdir(exist_ok=True)
        (tmp_path / f"away-{number}").rename(file)
    for _ in range(3):  # the first takes them in
        await admin.collect("b", keep)
    assert stores.blobs("b") == files != []
    await admin.collect("b", keeping())
    assert stores.blobs("b") == []


@pytest.mark.parametrize("change", [{"version": 2}, {"packs": b"x" * 32}], ids=["version", "field"])
async def test_a_newer_releases_manifest_stops_collection_and_is_neither_lost_nor_durable(stores, change):
    admin, (_, chunks) = stores.admin(), await write(stores.client("a"), "a")
    writer = stores.client("a").writer("a", CUT)
    root = await writer.put(msgspec.msgpack.encode({"version": 1} | change))
    await writer.sync()
    for site in "ab":
        assert (await failure(admin.make_durable(root, site, ["a"]))).code == "newer"
    for _ in range(2):
        _, later = await write(stores.client("a"), "a")
        collected = await admin.collect("a", keeping([Stored(root=root, sites=["a", "b"])]))
        assert (collected.freed_bytes, collected.incomplete) == (0, []) and "upgrade" in collected.obstacle
    await assert_readable(stores.client("a"), chunks | later)


async def test_a_server_that_misses_a_collection_is_not_taken_for_damage(stores):
    admin, (root, chunks) = stores.admin(), await write(stores.client("a"), "a", sizes=SIZES * 4)
    await admin.make_durable(root, "b", ["a"])
    keep = keeping([Stored(root=root, sites=["a", "b"])])
    stores.kill("b", struck := await holder_of(stores, "b", next(iter(chunks))))
    collected = await admin.collect("b", keep)
    assert (collected.incomplete, collected.doubtful, collected.partial) == ([], [root], True)
    await stores.start("b", struck)
    assert (await admin.collect("b", keep)).whole == [root]


async def test_lasting_roots_are_marked_once_and_go_when_they_are_no_longer_listed(stores):
    client, admin = stores.client("a"), stores.admin()
    output, chunks = await write(client, "a", sizes=SIZES * 2)
    await admin.make_durable(output, "b", ["a"])

    async def keep():
        return Keep(roots=[Stored(root=output, sites=["a", "b"])], holds=[], lasting=[output])

    assert (await admin.collect("a", keep, audit=False)).whole == [output]
    kept, fleet = stores.blobs("a"), stores.closing(Fleet(stores.network("proxy", "a")))
    for step in ("nothing", "repair", "nothing", "restart", "nothing"):
        if step == "repair":  # the new file is a recent one
            kept[0].unlink()
            await admin.make_durable(output, "a", ["b"])
            kept = stores.blobs("a")
        if step == "restart":
            stores.kill("a", 0)
            await stores.start("a", 0)
        for server in fleet.servers("a"):  # as when two writers race
            for digest in await server.call(Claim(digests=list(chunks)), dict):
                await server.call(Put(hold=CUT), list, [chunks[digest]])
        await write(client, "a")
        assert (await admin.collect("a", keep, audit=False)).whole == ([] if step == "nothing" else [output])
        assert stores.blobs("a") == kept
    await assert_readable(client, chunks)
    await admin.collect("a", keeping(), audit=False)
    assert stores.blobs("a") == []


async def test_a_full_store_empties_a_thin_pack_into_the_room_that_the_same_collection_frees(tmp_path):
    assert await chunks_worth_after_a_collection(tmp_path, keeps_second=False) == 1


async def test_a_full_store_with_nothing_else_to_delete_frees_the_unneeded_part_of_a_pack(tmp_path):
    assert await chunks_worth_after_a_collection(tmp_path, keeps_second=True) == 5
    assert sum(pack.stat().st_blocks * 512 for pack in tmp_path.glob("chunks/*/*")) >> 22 == 5
