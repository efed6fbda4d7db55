"""Packs that a server writes itself, of the chunks that a copy or a large write brings.

Many fetches write to one pack, each from its own thread. Its chunks enter the index only once it is finished and
synced, with its table, so it is never seen half written and never written again. Until then `packs.py` leaves it alone.
"""

import asyncio
import contextlib
import threading
from collections.abc import Iterator

from towline.host.clock import now_s
from towline.host.tasks import Tasks, Wakeup, uninterrupted
from towline.protocol.store import MAX_DIGESTS, Hold
from towline.store.api import StoreError
from towline.store.pack import MAX_PACK_CHUNKS, Place, encode_ending, lay_out, most_bytes_for
from towline.store.server.blobs import OpenPack
from towline.store.server.chunk_store import ChunkStore
from towline.store.wire import Chunks, fit_messages

_UNSTORED_PACKS = 8  # at most this many full packs' worth of bytes may be on the way to the index


class OwnPack:
    def __init__(self, store: ChunkStore, hold: Hold | None, open_s: float, background: Tasks) -> None:
        self._store, self._hold, self._files = store, hold, store.blobs.pack_files
        self._name = store.packs.name_own_pack()
        self._directory = self._name.partition("/")[0]
        self._taking = contextlib.ExitStack()
        for name in (self._directory, self._name):
            self._taking.enter_context(store.packs.taking(name))
        self._began_s = now_s()
        self.is_open = True
        self._writers = self._expected_bytes = self._expected_chunks = 0
        self._changed = Wakeup()
        self.stored = background.start(self._store_when_closed(open_s))  # its result is None, or the error
        self._lock = threading.Lock()  # the writing threads share the fields below
        self._file: OpenPack | None = None
        self._end = 0
        self._places: list[Place] = []
        self._failure: OSError | None = None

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

    def write(self, chunks: Chunks) -> None:
        """Blocks. The caller has checked the hashes. An error is given by `stored`, since it spoils the whole pack."""
        try:
            with self._lock:
                if self._failure or not chunks:
                    return
                if not self._file:
                    self._files.make_directory(self._directory)
                    self._file = self._files.create_pack(self._name)
                offset = self._end
                places, self._end = lay_out(self._name, offset, chunks)
                self._places += places
            self._file.write(offset, [chunks[place.digest] for place in places])
        except OSError as error:
            self._failure = error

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
                if self._places or self._failure:
                    with self._store.medium.writing():
                        size_bytes, stamp = await self._store.table.off_loop(self._finish)
                    await packs.index(self._name, self._places, size_bytes, stamp, self._hold, self._began_s)
        except StoreError as error:
            with contextlib.suppress(StoreError):  # then the next audit finds it
                await packs.remove(self._name)
            return error
        return None

    def _finish(self) -> tuple[int, str]:
        if self._file:
            with contextlib.closing(self._file):
                if not self._failure:
                    self._file.finish(self._end, encode_ending(self._places)[0])
        if self._failure:
            raise self._failure
        return self._files.open_pack(self._name)


class OwnPacks:
    def __init__(self, store: ChunkStore, background: Tasks) -> None:
        self._store, self._background = store, background
        self._unstored: dict[OwnPack, None] = {}

    def begin(self, hold: Hold | None, open_s: float) -> OwnPack:
        self._unstored[pack := OwnPack(self._store, hold, open_s, self._background)] = None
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
