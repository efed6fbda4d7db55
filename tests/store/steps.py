import json
import os

import pytest

from towline.protocol.store import Hold, Keep
from towline.store.api import MAX_CHUNK_BYTES, StoreError
from towline.store.fleet import Fleet

CUT = Hold("1", 1, 1)
SIZES = (0, 1, 5000, 200_000, 300_000, 1 << 20, MAX_CHUNK_BYTES, 70_000, 150_000, 160_000, 170_000, 180_000)


async def write(client, site, hold=CUT, sizes=SIZES, copy_to=(), **options):
    writer = client.writer(site, hold, copy_to, **options)
    chunks = {await writer.put(data): data for data in map(os.urandom, sizes)}
    inner = await writer.put_manifest(b"inner", chunks)
    root = await writer.put_manifest(b"root", manifests=[inner])
    await writer.sync()
    return root, chunks


async def assert_readable(client, chunks):
    reader = client.reader()
    for digest, data in chunks.items():
        assert bytes(await reader.get(digest)) == data


async def failure(call):
    with pytest.raises(StoreError) as caught:
        await call
    return caught.value


def keeping(roots=(), holds=()):
    async def keep():
        return Keep(roots=list(roots), holds=list(holds))

    return keep


async def holder_of(stores, site, digest):
    """The index of the one server that has it. A copy goes to whichever servers are free."""
    servers = stores.closing(Fleet(stores.network("proxy", site))).servers(site)
    [index] = [server.index for server in servers if await server.get([digest])]
    return index


def repeated_bytes(stores, site):
    """Of the fetches that the site has given up waiting for, as it may whenever a busy machine stalls a server."""
    logs = (stores.log(*key[1:]) for key in stores.processes if key[:2] == ("store", site))
    return sum(json.loads(line)["bytes"] for log in logs for line in log.splitlines() if "may be repeated" in line)
