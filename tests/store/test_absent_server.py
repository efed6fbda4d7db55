"""One server that is away stops only what depends on it."""

import asyncio
import math

from tests.store.steps import assert_readable, write
from towline.protocol.jobs import Stored
from towline.protocol.store import Hold, Keep
from towline.protocol.transfers import Urgency
from towline.store import remote
from towline.store.client import StoreClient
from towline.store.fleet import Fleet
from towline.store.remote import Server


async def holders(fleet, digests):
    found, _ = await fleet.locate(list(digests), fleet.servers("a"), patient=True, hashed_within_s=math.inf)
    return {digest: server.index for digest, (server, _) in found.items()}


async def test_newer_garbage_goes_while_an_unconfirmed_root_is_out_of_reach_and_all_that_it_names_stays(site):
    client, admin, fleet = site.client("a"), site.admin(), site.closing(Fleet(site.network("proxy", "a")))
    while True:  # until the root hides chunks of the other server
        root, chunks = await write(client, "a", Hold.of_upload("cut"))
        away = (places := await holders(fleet, [root, *chunks]))[root]
        if 1 - away in map(places.get, chunks):
            break
    site.kill("a", away)

    async def collect(unconfirmed):
        async def keep():
            return Keep(roots=[Stored(root=root, sites=["a"])], holds=[], unconfirmed=unconfirmed)

        return await admin.collect("a", keep)

    assert (await collect([])).obstacle
    assert (await collect([root])).missed == [root]
    _, garbage = await write(client, "a", Hold.of_upload("later"), [300_000, 5000])
    assert (await collect([])).freed_bytes == 0
    assert (await collect([root])).obstacle is None
    assert not await holders(fleet, garbage)
    await site.start("a", away)
    async with asyncio.timeout(120):
        await assert_readable(site.client("a"), chunks)


async def test_a_reader_that_is_told_of_an_absent_server_does_not_ask_it(stores, monkeypatch):
    root, chunks = await write(stores.client("a"), "a", Hold.of_upload("output"))
    await stores.admin().make_durable(root, "b", ["a"])
    stores.kill("a", 0)
    asked, promptly = set(), Server.promptly
    monkeypatch.setattr(Server, "promptly", lambda server, *more: asked.add(str(server)) or promptly(server, *more))
    monkeypatch.setattr(remote, "DOUBT_S", 600.0)  # or a busy machine would make a sound server look as absent
    client = stores.closing(StoreClient(stores.network("admin")))
    client.avoid({"a": [0], "gone": [1]})
    async with asyncio.timeout(120):
        await assert_readable(client, chunks)
    assert asked and "store 0 at a" not in asked


async def test_the_source_of_a_repair_confirms_its_copy_while_the_other_site_has_yet_to_fetch_it(stores):
    root, _ = await write(stores.client("a"), "a", sizes=[3 << 20] * 4)
    admin = stores.admin()
    with admin.expecting_copy(root, "b", ["a"]):
        async with asyncio.timeout(120):
            assert await admin.make_durable(root, "a", ["a"], urgency=Urgency.REPAIR, afresh=True) > 12 << 20
