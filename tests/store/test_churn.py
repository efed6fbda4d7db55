"""Cuts, copies, restores and back-to-back collections all at once, while servers and gateways are killed."""

import asyncio
import contextlib
import itertools
import random

import pytest

from tests.store.steps import assert_readable
from tests.support.stores import Stores
from towline.protocol.jobs import Stored
from towline.protocol.store import Hold, Keep
from towline.store.api import StoreError


class Churn:
    def __init__(self, stores, seed, sizes):
        self.stores, self.rng, self.admin = stores, random.Random(seed), stores.admin()
        # Few enough that garbage is often written again just as it is collected.
        self.pool = [self.rng.randbytes(self.rng.choice(sizes)) for _ in range(60)]
        self.roots, self.holds = {}, {}
        self.commits = self.collections = 0

    async def insist(self, attempt):
        while True:
            try:
                return await attempt()
            except StoreError as error:
                assert error.code == "unreachable", error
                await asyncio.sleep(0.05)

    async def run_job(self, job, site):
        client, chunks = self.stores.client(site), {}
        self.holds[job] = Hold(job, 1, 0)
        for cut in itertools.count(1):
            unchanged = dict(self.rng.sample(sorted(chunks.items()), len(chunks) // 2))

            async def store(cut=cut, unchanged=unchanged):
                copy_to, hold = self.rng.choice([[], ["a", "b"]]), Hold(job, 1, cut)
                lead, other = client.writer(site, hold, copy_to), client.writer(self.rng.choice("ab"), hold, copy_to)
                named = unchanged | {await other.put(data): data for data in self.rng.sample(self.pool, 4)}
                root = await lead.put_manifest(b"", manifests=[await other.put_manifest(b"", named)])
                await other.sync()
                await lead.sync()
                return root, named

            root, chunks = await self.insist(store)
            await asyncio.sleep(self.rng.uniform(0, 0.05))  # the report is on its way
            self.roots[job, cut], self.holds[job] = Stored(root=root, sites=[]), Hold(job, 1, cut + 1)
            self.roots.pop((job, cut - 1), None)
            await asyncio.sleep(self.rng.uniform(0, 0.3))
            if self.rng.random() < 0.3:
                continue  # it never counts, but the next one names its chunks
            for to in "ab":
                await self.insist(lambda root=root, to=to: self.admin.make_durable(root, to, [site]))
            self.roots[job, "counted"] = self.roots[job, cut] = Stored(root=root, sites=["a", "b"])
            self.commits += 1
            await self.insist(lambda chunks=chunks: assert_readable(client, chunks))

    async def collect(self, site):
        async def keep():
            kept = Keep(roots=list(self.roots.values()), holds=list(self.holds.values()))
            await asyncio.sleep(self.rng.uniform(0, 0.1))  # and it is out of date by the time that it is used
            return kept

        while True:
            await self.insist(lambda: self.admin.collect(site, keep))
            self.collections += 1

    async def run(self, kills):
        jobs = [self.run_job(str(number), "ab"[number % 2]) for number in range(4)]
        tasks = [asyncio.create_task(work) for work in (*jobs, self.collect("a"), self.collect("b"))]
        for _ in range(kills):
            for task in (await asyncio.wait(tasks, timeout=self.rng.uniform(0.2, 1)))[0]:
                task.result()
            victim = self.rng.choice("ab"), self.rng.randrange(2), self.rng.choice(["store", "store", "gateway"])
            self.stores.kill(*victim)
            await self.stores.start(*victim)
        for task in tasks:
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task
        await asyncio.sleep(3)  # the servers find each other again
        for stored in self.roots.values():
            assert all([await self.admin.is_whole(stored.root, site) for site in stored.sites])


@pytest.mark.parametrize("packs", [False, True])
async def test_collection_never_takes_what_is_needed(tmp_path, packs):
    """With packs, the cuts share so many chunks that packs are compacted while they are read."""
    async with Stores(tmp_path, gateways=2, direct=packs) as stores:
        churn = Churn(stores, seed=1, sizes=[50, 1_100_000 if packs else 140_000])
        await churn.run(kills=12)
        assert churn.commits and churn.collections
        assert all("Traceback" not in stores.log(site, index) for site in "ab" for index in (0, 1))
