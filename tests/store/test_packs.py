"""Nodes that share a file system with their site's store."""

import asyncio
import contextlib
import errno
import os
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.store.steps import CUT, SIZES, assert_readable, failure, keeping, write
from tests.support.stores import Stores
from towline.protocol.jobs import Stored
from towline.protocol.store import FINAL_CUT, FINAL_CUT_AGAIN, HandOver, Hold, Keep, OpenPacks, PackDirectory, Put
from towline.store import pack, pack_writer, pool
from towline.store.api import MAX_CHUNK_BYTES, StoreError, digest_of
from towline.store.fleet import Fleet

LARGE = (MAX_CHUNK_BYTES, *SIZES, 3_000_001, MAX_CHUNK_BYTES)


@pytest.fixture
async def shared(tmp_path):
    async with Stores(tmp_path, servers=1, direct=True) as stores:
        yield stores
        assert all("Traceback" not in stores.log(site, 0) for site in "ab")


def packs(stores, site="a"):
    """Those that nodes wrote."""
    return [path for path in stores.blobs(site) if path.suffix == ".pack" and pack.hold_of(path.parent.name).epoch]


def only_in_packs(stores):
    return packs(stores) and packs(stores) == stores.blobs("a")


class Node:
    """Takes the steps one at a time."""

    def __init__(self, stores, hold=CUT):
        self.server, self.hold = stores.closing(Fleet(stores.network("proxy", "a"))).servers("a")[0], hold
        self.top, self.count = stores.path("a", 0) / "chunks", 0

    async def open(self):
        self.directory = (await self.server.call(OpenPacks(hold=self.hold), PackDirectory)).name
        return self

    def write(self, chunks):
        name, self.count = f"{self.directory}/{self.count}.pack", self.count + 1
        file, (places, end) = pack.PackFile(self.top / name), pack.lay_out(name, 0, chunks)
        file.write(0, [chunks[place.digest] for place in places])
        ending, table_hash = pack.encode_ending(places)
        file.finish(end, ending)
        return HandOver(hold=self.hold, pack=name, size_bytes=end + len(ending), table_hash=table_hash)


def some_chunks(*sizes):
    return {digest_of(data): data for data in map(os.urandom, sizes)}


async def test_a_cut_is_one_file_that_counts_whole_and_can_be_copied(shared):
    admin, (root, chunks) = shared.admin(), await write(shared.client("a"), "a", sizes=LARGE)
    assert only_in_packs(shared) and len(packs(shared)) == 1
    assert (await admin.usage("a")).stored_bytes == packs(shared)[0].stat().st_size
    assert await admin.make_durable(root, "a", ["a"]) == await admin.make_durable(root, "b", ["a"])
    shared.kill("a", 0)
    await assert_readable(shared.client("b"), chunks)


async def test_a_node_reads_a_manifests_chunks_itself_and_never_a_damaged_one(shared):
    client, (root, chunks) = shared.client("a"), await write(shared.client("a"), "a", sizes=LARGE)
    await shared.admin().make_durable(root, "b", ["a"])
    writer = client.writer("a", CUT)
    manifest, reader = await writer.put_manifest(b"", chunks), client.reader()
    await writer.sync()
    await reader.get_manifest(manifest)
    first, *others = chunks
    with packs(shared)[0].open("r+b") as file:
        file.seek(file.read().index(chunks[first][:64]))
        file.write(b"damage")
    assert bytes(await reader.get(first)) == chunks[first]
    shared.kill("a", 0)
    shared.kill("b", 0)
    for digest in others:
        assert bytes(await reader.get(digest)) == chunks[digest]


async def test_a_site_confirms_only_what_its_own_server_has_hashed(shared):
    root, _ = await write(shared.client("a"), "a", sizes=LARGE)
    status = (path := packs(shared)[0]).stat()
    with path.open("r+b") as file:
        file.write(b"damage")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert (await failure(shared.admin().make_durable(root, "a", ["a"]))).code == "lost"


async def test_a_pack_that_is_changed_after_it_counted_is_found_and_repaired(shared):
    admin, (root, chunks) = shared.admin(), await write(shared.client("a"), "a", sizes=LARGE)
    await asyncio.gather(*(admin.make_durable(root, site, ["a"]) for site in "ab"))
    with packs(shared)[0].open("r+b") as file:
        file.write(b"damage")
    await admin.make_durable(root, "b", ["a"])
    assert (await admin.collect("a", keeping([Stored(root=root, sites=["a", "b"])]))).incomplete == [root]
    await admin.make_durable(root, "a", ["b"])
    shared.kill("b", 0)
    await assert_readable(shared.client("a"), chunks)


async def test_an_unverified_chunk_does_not_displace_a_copy(shared):
    chunks, node = some_chunks(200_000), await Node(shared).open()
    await node.server.call(node.write(chunks), int)
    await node.server.call(node.write(dict.fromkeys(chunks, bytes(200_000))), int)
    await assert_readable(shared.client("a"), chunks)


async def test_a_zombie_can_neither_open_nor_hand_over_and_its_files_go(shared):
    admin, zombie = shared.admin(), await Node(shared).open()
    late = zombie.write(some_chunks(200_000))
    root, chunks = await write(shared.client("a"), "a", Hold("1", 2, 1), LARGE)
    assert (await failure(zombie.server.call(late, int))).code == "fenced"
    assert (await failure(Node(shared).open())).code == "fenced"
    await admin.collect("a", keeping([Stored(root=root, sites=["a"])], [Hold("1", 2, 2)]))
    assert len(packs(shared)) == 1
    with pytest.raises(FileNotFoundError):
        zombie.write(some_chunks(200_000))
    await assert_readable(shared.client("a"), chunks)


async def test_a_file_that_a_zombie_adds_beside_a_pack_that_is_needed_goes_later(shared):
    admin, node, chunks = shared.admin(), await Node(shared).open(), some_chunks(1 << 20)
    await node.server.call(node.write(chunks), int)
    writer = shared.client("a").writer("a", CUT)
    keep = keeping([Stored(root=await writer.put_manifest(b"", chunks), sites=["a"])])
    await writer.sync()
    await admin.collect("a", keep)
    needed = packs(shared)
    node.write(some_chunks(200_000))
    (node.top / node.directory / "9.pack").write_bytes(b"half a pack")
    for _ in range(2):
        await admin.collect("a", keep)
    assert packs(shared) == needed


async def test_nothing_of_a_live_hold_is_collected_or_adopted_even_after_a_restart(shared):
    admin, node, chunks = shared.admin(), await Node(shared).open(), some_chunks(200_000, 50)
    request = node.write(chunks)
    (node.top / node.directory / "1.pack").write_bytes(b"half a pack")
    shared.kill("a", 0)
    await shared.start("a", 0)
    await admin.collect("a", keeping(holds=[CUT]))
    assert len(packs(shared)) == 2 and (await admin.usage("a")).stored_bytes == 0
    await node.server.call(request, int)
    await assert_readable(shared.client("a"), chunks)
    await admin.collect("a", keeping())
    assert not list(node.top.iterdir()) and (await admin.usage("a")).stored_bytes == 0


async def test_a_hand_over_must_match_the_file_and_waits_for_it_to_show(shared):
    node = await Node(shared).open()
    request, other = node.write(some_chunks(200_000)), node.write(some_chunks(200_000))
    other.pack = request.pack
    assert (await failure(node.server.call(other, int))).code == "invalid"
    path = node.top / request.pack
    hidden = path.rename(path.with_name("hidden"))
    asyncio.get_running_loop().call_later(0.2, hidden.rename, path)
    await node.server.call(request, int)


async def test_a_lost_index_is_rebuilt_from_the_packs_with_their_manifests(shared):
    root, chunks = await write(shared.client("a"), "a", sizes=LARGE)
    shared.kill("a", 0)
    for file in shared.path("a", 0).glob("index.*"):
        file.unlink()
    await shared.start("a", 0)
    assert (await shared.admin().collect("a", keeping([Stored(root=root, sites=["a"])]))).whole == [root]
    await assert_readable(shared.client("a"), chunks)


async def test_what_lasts_is_taken_out_of_a_pack_that_is_mostly_garbage(shared):
    admin, client = shared.admin(), shared.client("a")
    _, chunks = await write(client, "a", sizes=[1 << 20] * 7 + [1000])
    kept, writer = dict(list(chunks.items())[-4:]), client.writer("a", CUT)
    stored = Stored(root=await writer.put_manifest(b"", kept), sites=["a"])
    await writer.sync()
    await admin.collect("a", keeping([stored]))
    assert len(packs(shared)) == 1  # a running job's next cuts may well free the rest

    async def keep():
        return Keep(roots=[stored], holds=[], lasting=[stored.root])

    before = (await admin.usage("a")).stored_bytes
    freed_bytes, after = (await admin.collect("a", keep, audit=False)).freed_bytes, await admin.usage("a")
    assert not packs(shared) and before - freed_bytes == after.stored_bytes < 3.01 * (1 << 20)
    await admin.collect("a", keep, audit=False)
    await assert_readable(client, kept)


@pytest.mark.parametrize("call", ["__init__", "write", "finish"])
async def test_after_any_error_the_chunks_go_through_the_server(shared, monkeypatch, call):
    real, calls = getattr(pack.PackFile, call), []

    def fail_late(*args):
        calls.append(call)
        if call != "write" or len(calls) > 1:
            raise OSError(errno.EIO, "Input/output error")
        return real(*args)

    monkeypatch.setattr(pack.PackFile, call, fail_late)
    admin, (root, chunks) = shared.admin(), await write(shared.client("a"), "a", sizes=LARGE)
    await admin.collect("a", keeping([Stored(root=root, sites=["a"])]))
    assert calls and not packs(shared)
    await assert_readable(shared.client("a"), chunks)


@pytest.mark.parametrize("trouble", [None, "full packs", "awaited elsewhere", "write", "finish"])
async def test_threads_write_the_chunks_that_they_make(shared, monkeypatch, trouble):
    real_write, on_threads = pack.PackFile.write, []

    def write_or_fail(*args):
        on_threads.append(threading.current_thread().name)
        if trouble == "write" and len(on_threads) > 4:
            raise OSError(errno.EIO, "Input/output error")
        real_write(*args)

    def made(pieces):
        for data in pieces:
            (view := pool.borrow(len(data)))[:] = data
            yield pool.finish(view)

    async def put_all(pieces):
        chunks, done = made(pieces), []
        while more := await writer.put_some(chunks, threads):
            done += more
        assert done == [(digest_of(data), len(data)) for data in pieces]

    monkeypatch.setattr(pack.PackFile, "write", write_or_fail)
    if trouble == "finish":
        monkeypatch.setattr(pack.PackFile, "finish", lambda *_: os.close(-1))
    if trouble == "full packs":
        monkeypatch.setattr(pack_writer._Pack, "is_full", property(lambda each: each.end > 9 << 20))
    writer = shared.client("a").writer("a", CUT, ["a", "b"] if trouble == "awaited elsewhere" else ())
    chunks = some_chunks(*LARGE * 3)
    pieces = list(chunks.values())
    await writer.put(pieces[0])
    while not on_threads:
        await asyncio.sleep(0.01)
    with ThreadPoolExecutor(3, "maker") as threads:
        await asyncio.gather(put_all(pieces[::2]), put_all(pieces[1::2]), put_all(pieces[::-3]), put_all([]))
    root = await writer.put_manifest(b"", chunks)
    await writer.sync()
    await shared.admin().make_durable(root, "a", ["a"])
    await assert_readable(shared.client("a"), chunks)
    assert trouble or (only_in_packs(shared) and any(name.startswith("maker") for name in on_threads))
    assert trouble or packs(shared)[0].stat().st_size < 1.05 * sum(map(len, pieces))


async def test_a_directory_of_the_same_name_on_the_nodes_own_disk_is_not_used(shared, tmp_path):
    client = shared.client("a")
    (own := tmp_path / "own" / "chunks").mkdir(parents=True)
    client._fleet.servers("a")[0].shared_directory = own
    _, chunks = await write(client, "a", sizes=LARGE)
    assert not list(own.iterdir()) and not packs(shared)
    await assert_readable(shared.client("a"), chunks)


async def test_a_cut_outlives_the_server_that_made_its_directory(tmp_path):
    async with Stores(tmp_path, "a", direct=True) as stores:
        writer, chunks = stores.client("a").writer("a", CUT), some_chunks(*[MAX_CHUNK_BYTES] * 3)
        for data in chunks.values():
            await writer.put(data)
        while not packs(stores):
            await asyncio.sleep(0.01)
        stores.kill("a", index := int(packs(stores)[0].parts[-4][-1]))
        await writer.sync()
        shutil.rmtree(stores.path("a", index))
        await assert_readable(stores.client("a"), chunks)


async def test_a_quota_counts_whole_packs(tmp_path):
    stores = Stores(tmp_path, "a", servers=1, direct=True)
    stores.home.deployment.sites["a"].stores[0].quota_bytes = quota_bytes = 30 << 20
    async with stores:
        assert (await failure(write(stores.client("a"), "a", sizes=[MAX_CHUNK_BYTES] * 12))).code == "full"
        assert (await stores.admin().usage("a")).stored_bytes <= quota_bytes


async def test_a_cut_that_is_awaited_elsewhere_is_offered_while_it_is_written(shared, monkeypatch):
    monkeypatch.setattr(pack_writer, "_IDLE_S", 1000)
    await shared.client("a").writer("a", CUT, ["a", "b"]).put(os.urandom(MAX_CHUNK_BYTES))
    async with asyncio.timeout(60):
        while not shared.blobs("b"):
            await asyncio.sleep(0.05)
    assert only_in_packs(shared)


def test_a_mutated_table_is_read_or_refused():
    luck, (places, end) = random.Random(1), pack.lay_out("p", 0, some_chunks(10, 200_000))
    whole = bytes(end) + pack.encode_ending(places)[0]
    assert pack.read_table("p", len(whole), lambda at, size: whole[at : at + size])[0] == places
    for _ in range(2000):
        data = bytearray(whole[: luck.choice([len(whole), luck.randrange(len(whole))])] or b"\0")
        data[luck.choice([-luck.randint(1, 48), end + luck.randrange(100)]) % len(data)] ^= 1 << luck.randrange(8)
        with contextlib.suppress(StoreError):
            assert pack.read_table("p", len(data), lambda at, size: data[at : at + size])[0] == places  # noqa: B023


@pytest.mark.parametrize("servers", [1, 2])
async def test_tries_to_store_an_output_take_its_room_only_once(tmp_path, servers):
    stores = Stores(tmp_path, "a", servers=servers, direct=True)
    for config in stores.home.deployment.sites["a"].stores:
        config.quota_bytes = (60 << 20) // servers
    async with stores:
        client, output = stores.client("a"), [os.urandom(1 << 20) for _ in range(40)]

        async def store(cut):
            writer = client.writer("a", Hold("1", 1, cut))
            try:
                for data in output:
                    await writer.put(data)
            finally:  # it waits for a failed try's last messages too, which would otherwise race the next try
                await writer.sync()

        await write(client, "a", Hold.of_upload("an old job"), sizes=[1 << 20] * 36)
        for cut in FINAL_CUT, FINAL_CUT_AGAIN, FINAL_CUT_AGAIN:
            assert (await failure(store(cut))).code == "full"
        assert sum(path.stat().st_blocks * 512 for path in stores.blobs("a")) <= 61 << 20
        await stores.admin().collect("a", keeping(holds=[Hold("1", 1, 0)]))
        await store(FINAL_CUT_AGAIN)
        assert (await stores.admin().usage("a")).stored_bytes < 41 << 20


async def test_an_older_index_never_disowns_the_packs_written_since(shared, tmp_path):
    admin, folder = shared.admin(), shared.path("a", 0)
    await admin.collect("a", keeping())  # by when the index has taken in the disk
    shared.kill("a", 0)
    shutil.copytree(folder, tmp_path / "backup", ignore=shutil.ignore_patterns("chunks"))
    await shared.start("a", 0)
    own, nodes = some_chunks(MAX_CHUNK_BYTES, MAX_CHUNK_BYTES, 200_000), some_chunks(200_000, 50)
    node = await Node(shared).open()
    await node.server.call(node.write(nodes), int)
    await node.server.call(Put(hold=CUT), list, list(own.values()))
    shared.kill("a", 0)
    for file in folder.glob("index.sqlite*"):
        file.unlink()
    shutil.copytree(tmp_path / "backup", folder, dirs_exist_ok=True)
    await shared.start("a", 0)
    await assert_readable(shared.client("b"), own | nodes)
