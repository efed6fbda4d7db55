"""What a server requires of a pack that a node has written for it. The tests play the node."""

import asyncio
import os
import threading

import pytest

from tests.store.test_disk_errors import opened
from towline.host.tasks import Tasks
from towline.protocol.carrying import Carried, Done, Way
from towline.protocol.transfers import Bulk, Urgency
from towline.store.api import digest_of
from towline.store.pack import GrowingPack, PackFile
from towline.store.server.copies.carriers import Carriers
from towline.store.server.own_packs import OwnPacks

WAY = Way(site="a", server=0, bulk=Bulk(Urgency.MOVE, is_paced=False))
DATA = b"x" * (1 << 20)
DIGEST = digest_of(DATA)


class Fetch:
    """One run of a server, which has asked a node for one chunk."""

    async def begin(self, store, tasks):
        self._carriers = Carriers(60.0, tasks)
        self._carrier = self._carriers.named("node")
        self._pack = OwnPacks(store, tasks).begin(None, 60.0, self._carrier)
        self.fetching = tasks.start(self._pack.fetch(WAY, [DIGEST]))
        [errand] = await self._carrier.next_errands()
        self.path, self.done = store.path / "chunks" / errand.work.pack, Done(number=errand.number, fetched=[DIGEST])
        self.file = GrowingPack(errand.work.pack, lambda: PackFile(self.path))
        return self

    def answer(self, done):
        self._carriers.hear(Carried(carrier="node", done=[done]))

    async def finish(self):
        """Returns the server's error, if any."""
        self.answer(self.done)
        await self.fetching
        self._pack.close()
        [errand] = await self._carrier.next_errands()
        self.answer(Done(number=errand.number, table_hash=self.file.finish()))
        return await self._pack.stored


@pytest.fixture
async def server(tmp_path):
    store, tasks = await opened(tmp_path), Tasks()
    yield store, tasks
    await tasks.close()
    await store.close()


async def test_a_restarted_server_takes_no_answer_to_an_earlier_errand_for_its_own(server):
    before, after = await Fetch().begin(*server), await Fetch().begin(*server)
    for each in (after, before):
        each.answer(before.done)
    assert await before.fetching == {DIGEST}
    assert not after.fetching.done()


async def test_a_chunk_that_is_still_being_written_is_not_stored(server, monkeypatch):
    fetch, begun, gate, write = await Fetch().begin(*server), threading.Event(), threading.Event(), PackFile.write

    def stall(*_):
        monkeypatch.setattr(PackFile, "write", write)
        begun.set()
        gate.wait(60)

    monkeypatch.setattr(PackFile, "write", stall)
    writing = asyncio.create_task(asyncio.to_thread(fetch.file.write, {DIGEST: DATA}))
    await asyncio.to_thread(begun.wait)
    error = await fetch.finish()
    gate.set()
    await writing
    assert not await server[0].sizes([DIGEST], hashed_within_s=3600)
    assert error and not fetch.path.exists()


async def test_the_server_syncs_a_pack_that_may_have_reached_only_its_memory(server, monkeypatch):
    """As where its host exports its own disk to the nodes with NFS's `async`."""
    fetch, synced, finish, fsync = await Fetch().begin(*server), set(), PackFile.finish, os.fsync
    monkeypatch.setattr(os, "fsync", lambda fd: synced.add(os.readlink(f"/proc/self/fd/{fd}")) or fsync(fd))
    monkeypatch.setattr(PackFile, "finish", lambda *args: finish(*args) or synced.clear())
    fetch.file.write({DIGEST: DATA})
    assert await fetch.finish() is None
    assert synced >= {str(path.resolve()) for path in (fetch.path, *fetch.path.parents[:2])}
    assert bytes((await server[0].read([DIGEST]))[DIGEST]) == DATA
