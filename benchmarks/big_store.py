"""One site's store servers with millions of chunks: a restart, collections, the removal of one job, and an audit.

The index, the manifests and the packs' tables are real. The chunks of 4 MiB are holes, which none of this reads. Each
root is an output of 100 GB. A probe writes a small chunk ten times a second. It needs 0.6 GB of disk a million chunks.
"""

import argparse
import asyncio
import contextlib
import os
import sqlite3
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from towline.embedded import describe_local
from towline.host.services import services
from towline.net.network import Network
from towline.protocol.identity import Identity
from towline.protocol.jobs import Stored
from towline.protocol.store import BeginCollection, Claim, Hold, Keep
from towline.store.admin import StoreAdmin
from towline.store.api import MAX_CHUNK_BYTES, StoreError, digest_of
from towline.store.client import StoreClient
from towline.store.manifest import _encode
from towline.store.pack import Place, encode_ending
from towline.store.server import index
from towline.store.server.packs import COVERS_DISK

CHUNKS_PER_PACK, PACKS_PER_ROOT = 256, 94


def add_pack(db, folder, name):
    digests = os.urandom(32 * CHUNKS_PER_PACK).hex(" ", 32).split()
    places = [Place(name, at * MAX_CHUNK_BYTES, MAX_CHUNK_BYTES, digest) for at, digest in enumerate(digests)]
    (path := folder / "chunks" / name).parent.mkdir(exist_ok=True)
    with path.open("wb") as file:
        file.seek(CHUNKS_PER_PACK * MAX_CHUNK_BYTES)
        file.write(encode_ending(places)[0])
    stamp = f"{(status := path.stat()).st_size}:{status.st_mtime_ns}"
    db.executemany("INSERT INTO chunks VALUES (?, ?, ?, ?, NULL)", [(p.digest, p.size, str(p), stamp) for p in places])
    db.execute("INSERT INTO packs VALUES (?, ?)", (name, status.st_size))
    return digests


def fill(paths, millions):
    databases, roots = [], []
    for path in paths:
        (path / "chunks").mkdir(parents=True)
        index._open_examined(path / index.INDEX_FILE, False).close()
        databases.append(db := sqlite3.connect(path / index.INDEX_FILE))
        db.executescript("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA cache_size = -2000000")
        index.put_fact(db, COVERS_DISK, 1)
    for job in range(1, round(millions * 1e6 / CHUNKS_PER_PACK / PACKS_PER_ROOT) + 1):
        named = []
        for number in range(PACKS_PER_ROOT):
            at = number % len(paths)
            named += add_pack(databases[at], paths[at], f"p-{job}.1.1-{job:016x}/{number}.pack")
        roots.append(root := digest_of(manifest := _encode(b"", named, ())))
        databases[0].execute("INSERT INTO chunks VALUES (?, ?, NULL, NULL, ?)", (root, len(manifest), manifest))
    for db, path in zip(databases, paths, strict=True):
        db.commit()
        db.close()
        with (path / index.INDEX_FILE).open("rb") as file:  # or the server's first commit would wait for all of it
            os.fsync(file.fileno())
    return roots


async def main(top, args):
    home = describe_local(top / "home", ["a"], stores=args.servers)
    roots = fill([home.resolve(each.path) for each in home.deployment.sites["a"].stores], args.millions)
    network, children, waits_s = Network(home, Identity("coordinator", "0", "a")), [], []
    admin, client = StoreAdmin(network, 1, lambda: 1), StoreClient(network)

    async def keep():
        return Keep(roots=[Stored(root=root, sites=["a"]) for root in roots], holds=[], lasting=list(roots))

    async def probe():
        while True:
            began_s, writer = time.monotonic(), client.writer("a", Hold.of_upload("probe"))
            await writer.put(os.urandom(4096))
            await writer.sync()
            waits_s.append(time.monotonic() - began_s)
            await asyncio.sleep(0.1)

    async def until_all(request, is_done):
        for server in admin._fleet.servers("a"):
            while True:
                with contextlib.suppress(StoreError):
                    if is_done(await server.call(request, object)):
                        break
                await asyncio.sleep(0.1)

    def start():
        children[:] = [each.start(home) for each in services(home.deployment) if each.kind == "store"]
        return until_all(BeginCollection(leader=admin._leader(), audit=False), bool)

    def stop():
        for child in children:
            child.kill()
            child.wait()

    def core_s():
        return sum(sum(psutil.Process(child.pid).cpu_times()[:2]) for child in children)

    async def timed(name, work):
        began_s, before_s = time.monotonic(), core_s()
        waits_s.clear()
        result = await work
        statuses = (Path(f"/proc/{child.pid}/status").read_text() for child in children)
        peak_mb = max(int(text.partition("VmHWM:")[2].split()[0]) for text in statuses) / 1000
        line = f"{name}: {time.monotonic() - began_s:.1f} s, {core_s() - before_s:.2f} core-s, peak {peak_mb:.0f} MB"
        line += f", slowest write {max(waits_s):.2f} s" if waits_s else ""
        print(line + (f", freed {result.freed_bytes / 1e9:.0f} GB" if result else ""), flush=True)
        assert not (result and (result.incomplete or result.doubtful or result.partial))

    def remove_one():
        roots.pop()
        return admin.collect("a", keep, audit=False)

    try:
        await timed("start", start())
        await timed("first collection, as after an upgrade", admin.collect("a", keep, audit=False))
        stop()
        await timed("restart, until it serves and collects", start())
        probing = asyncio.create_task(probe())
        await timed("first collection", admin.collect("a", keep, audit=False))
        await timed("removing one job while the index is checked", remove_one())
        await timed("the rest of that check", until_all(Claim(digests=["0" * 64], with_doubts=True), {}.__eq__))
        await timed("doing nothing, for comparison", asyncio.sleep(5))
        await timed("a collection that frees nothing", admin.collect("a", keep, audit=False))
        for _ in range(3):
            await timed("removing one job", remove_one())
        await timed("audit", admin.collect("a", keep, audit=True))
        assert probing.cancel(), "a write has failed"
    finally:
        stop()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("millions", type=float)
    parser.add_argument("--servers", type=int, default=1)
    with tempfile.TemporaryDirectory() as folder:
        uvloop.run(main(Path(folder), parser.parse_args()))
