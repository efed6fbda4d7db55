"""Collections run without a pause beside jobs that share chunks, while servers are killed."""

import asyncio
import contextlib
import functools
import random

import pytest

from tests.support.stores import Stores
from towline.protocol.jobs import Stored
from towline.protocol.store import Hold, Keep
from towline.store.api import StoreError

SITES, KILLS = ["a", "b"], 12


async def until_reached(call):
    """Any other error fails the test, above all a lost chunk."""
    while True:
        try:
            return await call()
        except StoreError as error:
            assert error.code == "unreachable", error
            await asyncio.sleep(0.05)


class Jobs:
    def __init__(self, stores, luck):
        self.stores, self.luck, self.admin = stores, luck, stores.admin()
        self.shared = [luck.randbytes(luck.choice([50, 200_000, 1 << 20])) for _ in range(60)]
        self.reaches, self.holds, self.listed, self.counted = {}, {}, set(), set()
        self.is_over = False

    async def keep(self):
        roots = [Stored(root=root, sites=SITES) for root in self.listed]
        lasting = [root for root in self.counted if self.luck.random() < 0.5]
        return Keep(roots=roots, holds=list(self.holds.values()), lasting=lasting)

    async def present(self, site, digests):
        fleet = self.admin._fleet
        found, errors = await fleet.locate(sorted(digests), fleet.servers(site), patient=True, hashed_within_s=0.0)
        if errors:
            raise errors[0]
        return found.keys()

    async def write_cut(self, client, site, hold, old_pages):
        writer = client.writer(site, hold)
        chunks = [await writer.put(data) for data in self.luck.sample(self.shared, 4)]
        page = await writer.put_manifest(b"", chunks)
        root = await writer.put_manifest(repr(hold).encode(), manifests=(pages := [page, *old_pages]))
        await writer.sync()
        self.reaches[page] = {page, *chunks}
        self.reaches[root] = {root}.union(*map(self.reaches.get, pages))
        return root, pages

    async def run(self, name, site):
        client, last, pages, cut = self.stores.client(site), None, [], 0
        while not self.is_over:
            hold = self.holds[name] = Hold(name, 1, cut := cut + 1)
            reused = self.luck.sample(pages, min(len(pages), 1))
            root, pages = await until_reached(functools.partial(self.write_cut, client, site, hold, reused))
            self.listed.add(root)
            del self.holds[name]
            asks = (functools.partial(self.admin.make_durable, root, to, [site], is_cut=True) for to in SITES)
            await asyncio.gather(*map(until_reached, asks))
            self.counted.add(root)
            for at in SITES if last else ():
                assert (
                    await until_reached(functools.partial(self.present, at, self.reaches[last])) == self.reaches[last]
                )
            self.listed.discard(last)
            self.counted.discard(last)
            last = root

    async def collect(self, site):
        while not self.is_over:
            with contextlib.suppress(StoreError):
                await self.admin.collect(site, self.keep, audit=self.luck.random() < 0.3)
            await asyncio.sleep(0.01)

    async def kill_servers(self):
        for _ in range(KILLS):
            written = len(self.reaches)
            while len(self.reaches) < written + 12:
                await asyncio.sleep(self.luck.random() / 10)
            self.stores.kill(*(server := (self.luck.choice(SITES), self.luck.randrange(2))))
            await self.stores.start(*server)
        self.is_over = True


@pytest.mark.parametrize("direct", [False, True])
async def test_no_kept_or_running_cut_loses_a_chunk(tmp_path, direct):
    async with Stores(tmp_path, direct=direct) as stores:
        jobs = Jobs(stores, random.Random(direct))
        await asyncio.gather(*map(jobs.run, "123", "aab"), *map(jobs.collect, SITES), jobs.kill_servers())
        needed = set().union(*map(jobs.reaches.get, jobs.counted))
        for site in SITES:
            collect = functools.partial(jobs.admin.collect, site, jobs.keep, audit=False)
            while (await until_reached(collect)).partial:
                await asyncio.sleep(0.1)
            assert await until_reached(functools.partial(jobs.present, site, needed)) == needed
            assert not any("Traceback" in stores.log(site, index) for index in range(2))
