"""Packs that a server writes itself, of the chunks that a copy or a large write brings.

Many fetches write to one pack, each from its own thread. Its chunks enter the index only once it is finished and
synced, with its table, so it is never seen half written and never written again. Until then `packs.py` leaves it alone.
"""

import asyncio
import contextlib
from collections.abc import Iterator

from towline.host.tasks import Tasks, Wakeup, uninterrupted
from towline.protocol.base import Digest
from towline.protocol.carrying import Done, FetchInto, FinishPack, Way
from towline.protocol.store import MAX_DIGESTS, Hold
from towline.store.api import StoreError
from towline.store.pack import MAX_PACK_CHUNKS, GrowingPack, OpenPack, Place, most_bytes_for
from towline.store.server.chunk_store import ChunkStore
from towline.store.server.copies.carriers import Carrier
from towline.store.wire import Chunks, fit_messages

_UNSTORED_PACKS = 8  # at most this many full packs' worth of bytes may be on the way to the index

_Finished = tuple[list[Place], int, str]  # a pack's table, size and stamp


class OwnPack:
    def __init__(self, store: ChunkStore, hold: Hold | None, open_s: float, background: Tasks) -> None:
        self._store, self._hold, self._files = store, hold, store.blobs.pack_files
        self.name = store.packs.name_own_pack()
        self._directory = self.name.partition("/")[0]
        self._taking = contextlib.ExitStack()
        for name in (self._directory, self.name):
            self._taking.enter_context(store.packs.taking(name))
        self.is_open = True
        self._writers = self._expected_bytes = self._expected_chunks = 0
        self._changed = Wakeup()
        self.stored = background.start(self._store_when_closed(open_s))  # its result is None, or the error
        self._growing = GrowingPack(self.name, self._create)
        self.write = self._growing.write

    @property
    def digests(self) -> list[Digest]:
        return [place.digest for place in self._growing.places]

    @contextlib.contextmanager
    def writing(self, size_bytes: int, chunk_count: int) -> Iterator[None]:
        """Keeps the pack from being finished. Enter it only while the pack `is_open`, and call `write` only inside."""
        self._writers += 1
        self._expected_bytes += size_bytes
        self._expected_chunks += chunk_count
        if self._expected_bytes >= self._files.full_pack_bytes or self._expected_chunks > MAX_PACK_CHUNKS - MAX_DIGESTS:
            self.close()
        try:
            yield
        finally:
            self._writers -= 1
            self._changed.notify()

    def _create(self) -> OpenPack:
        self._files.make_directory(self._directory)
        return self._files.create_pack(self.name)

    def close(self) -> None:
        """Takes no new writers. The pack is stored as soon as its present writers have finished."""
        self.is_open = False
        self._changed.notify()

    async def _store_when_closed(self, open_s: float) -> StoreError | None:
        packs = self._store.packs
        try:
            with self._taking:
                await self._changed.until(lambda: not self.is_open, open_s)
                self.is_open = False
                await self._changed.until(lambda: not self._writers)
                if finished := await self._finish():
                    await packs.index(self.name, *finished, self._hold, proven=True)
        except StoreError as error:
            with contextlib.suppress(StoreError):  # then the next audit finds it
                await packs.remove(self.name)
            return error
        return None

    async def _finish(self) -> _Finished | None:
        if not (self._growing.places or self._growing.failure):
            return None

        def finish() -> _Finished:
            self._growing.finish()
            return self._growing.places, *self._files.open_pack(self.name)

        with self._store.medium.writing():
            return await self._store.table.off_loop(finish)


class CarriedPack(OwnPack):
    """A node writes it in the server's place. Any error drops that node. See `copies/carriers.py`."""

    def __init__(self, carrier: Carrier, store: ChunkStore, hold: Hold | None, open_s: float, tasks: Tasks) -> None:
        super().__init__(store, hold, open_s, tasks)
        self.carrier = carrier
        self._has_directory = False
        self._fetched: set[Digest] = set()

    @property
    def digests(self) -> list[Digest]:
        return sorted(self._fetched)

    async def fetch(self, way: Way, digests: list[Digest]) -> set[Digest]:
        """Returns those that the node has hashed and written."""
        try:
            if not self._has_directory:
                await self._store.table.off_loop(self._files.make_directory, self._directory)
                self._has_directory = True
            done = await self.carrier.run(FetchInto(way=way, digests=digests, pack=self.name))
        except StoreError:
            done = Done(number=0)
        if len(fetched := set(digests).intersection(done.fetched)) < len(digests):
            self.carrier.drop()
            self.close()
        self._fetched |= fetched
        return fetched

    async def _finish(self) -> _Finished:
        done = await self.carrier.run(FinishPack(pack=self.name))
        places, table_hash, size_bytes, stamp = await self._store.packs.read_new_table(self.name)
        if table_hash != done.table_hash or {place.digest for place in places} != self._fetched:
            raise StoreError(f"{self.name} is not the file that the node wrote")
        return places, size_bytes, stamp


class OwnPacks:
    def __init__(self, store: ChunkStore, background: Tasks) -> None:
        self._store, self._background = store, background
        self._unstored: dict[OwnPack, None] = {}

    def begin(self, hold: Hold | None, open_s: float, carrier: Carrier | None = None) -> OwnPack:
        how = self._store, hold, open_s, self._background
        self._unstored[pack := CarriedPack(carrier, *how) if carrier else OwnPack(*how)] = None
        pack.stored.add_done_callback(lambda _: self._unstored.pop(pack))
        return pack

    async def write(self, chunks: Chunks, hold: Hold | None) -> None:
        """Stores the chunks as one pack if they are large enough together, and otherwise as separate files."""
        sizes = {digest: len(data) for digest, data in chunks.items()}
        if sum(sizes.values()) < self._store.blobs.pack_files.least_packed_bytes:
            return await self._store.write(chunks, hold)

        async def write() -> None:
            with self._store.room.reserving(most_bytes_for(sizes.values())):
                pack = self.begin(hold, 0.0)
                groups = [{digest: chunks[digest] for digest in group} for group in fit_messages(sizes)]
                with pack.writing(sum(sizes.values()), len(sizes)):
                    await self._store.table.off_loop(lambda: list(map(pack.write, groups)))
                if error := await pack.stored:
                    raise error

        await uninterrupted(write())

    async def keep_up(self) -> None:
        """Holds a copy back while too much has yet to be stored. For S3 all of that is in memory."""
        most_bytes = _UNSTORED_PACKS * self._store.blobs.pack_files.full_pack_bytes
        while self._unstored and self._store.room.arriving_bytes > most_bytes:
            for pack in self._unstored:
                pack.close()
            await asyncio.wait([pack.stored for pack in self._unstored], return_when=asyncio.FIRST_COMPLETED)
