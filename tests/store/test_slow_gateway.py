"""A copy between sites goes round a gateway that carries next to nothing."""

import asyncio

from tests.store.steps import assert_readable, write
from tests.support.stores import Stores
from towline.store.api import MAX_CHUNK_BYTES


async def test_a_copy_does_not_wait_for_the_connections_that_crawl(tmp_path):
    """One gateway passes handshakes at once and then holds all back, for less than this lease."""
    stores = Stores(tmp_path, servers=1, gateways=2, lease_s=600)
    slow = stores.home.deployment.sites["a"].gateways[1]
    slow.public, slow.listen, held_back = f"unix:{tmp_path}/slow", slow.public, asyncio.Event()

    async def pass_on(reader, writer):
        passed_bytes = 0
        while (data := await reader.read(1 << 16)) and (passed_bytes := passed_bytes + len(data)) < 1 << 19:
            writer.write(data)
        held_back.set() if data else writer.close()

    async def relay(*caller):
        gateway = await asyncio.open_unix_connection(tmp_path / slow.listen.removeprefix("unix:"))
        stack.append((caller, gateway))
        await asyncio.gather(pass_on(caller[0], gateway[1]), pass_on(gateway[0], caller[1]), return_exceptions=True)

    stack = []
    server = await asyncio.start_unix_server(relay, tmp_path / "slow")
    try:
        async with stores, asyncio.timeout(120):
            while not held_back.is_set():
                root, chunks = await write(stores.client("a"), "a", sizes=[MAX_CHUNK_BYTES] * 12)
                await stores.admin().make_durable(root, "b", ["a"])
            stores.kill("a", 0)
            await assert_readable(stores.client("b"), chunks)
    finally:
        server.close()
        for _, writer in (end for ends in stack for end in ends):
            writer.close()
