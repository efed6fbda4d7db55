"""Writes one node's share of a cut as packs. `pack.py` has the rules."""

import asyncio
import contextlib
import itertools
import logging
import threading
from collections.abc import Awaitable, Callable, Container, Coroutine, Iterable, Iterator, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

from towline.host.clock import now_s
from towline.host.tasks import batches, for_each
from towline.protocol.base import Digest
from towline.protocol.store import MAX_DIGESTS, Claim, DropPack, HandOver, Hold, OpenPacks, PackDirectory
from towline.protocol.transfers import Priority, Urgency
from towline.store.api import Data, StoreError, digest_of
from towline.store.fleet import Fleet
from towline.store.hangs import or_elsewhere
from towline.store.pack import MAX_PACK_CHUNKS, PackFile, Place, encode_ending, lay_out, read_range
from towline.store.pool import finished_digest
from towline.store.remote import Server
from towline.store.shared_disk import Hung
from towline.store.turns import Turn
from towline.store.wire import MAX_CHUNKS, Chunks, fit_messages

_WRITES_AT_ONCE = 8
_CHUNKS_A_TURN = 16  # that a thread makes and writes before the event loop hears of them
_IDLE_S = 5.0  # after which a pack is handed over, since its cut may have been given up
_LEAST_STREAMED_S, _STREAMED_SHARE = 0.02, 0.1  # a pack that is awaited elsewhere closes at this share of the cut's age
_READ_BACK_PACK_BYTES = 64 << 20  # one that is read back early closes at this size, or at that share of the cut so far

T = TypeVar("T")
log = logging.getLogger(__name__)


@dataclass(eq=False)
class _Pack:
    name: str
    file: PackFile
    most_bytes: int
    end: int = 0
    places: list[Place] = field(default_factory=list)  # of the chunks that have been written
    chunk_count: int = 0
    writes: set[asyncio.Task[object]] = field(default_factory=set)
    timer: asyncio.TimerHandle | None = None
    _laying_out: threading.Lock = field(default_factory=threading.Lock)

    @property
    def is_full(self) -> bool:
        return self.end >= self.most_bytes or self.chunk_count > MAX_PACK_CHUNKS - MAX_CHUNKS

    def make_room(self, chunks: Chunks) -> list[Place]:
        with self._laying_out:
            places, self.end = lay_out(self.name, self.end, chunks)
            self.chunk_count += len(places)
        return places

    def write(self, places: list[Place], chunks: Chunks) -> None:
        """Blocks."""
        self.file.write(places[0].offset, [chunks[place.digest] for place in places])
        self.places.extend(places)


class PackWriter:
    def __init__(
        self,
        fleet: Fleet,
        hold: Hold,
        copy_to: Sequence[str],
        urgency: Urgency,
        priority: Priority,
        through_servers: Callable[[Chunks], Awaitable[None]],
        note_held: Callable[[Server, Iterable[Digest]], None],
        *,
        is_read_back_early: bool,
    ) -> None:
        """`is_read_back_early`: the cut is to count here, and no copy will read it back."""
        self._is_read_back_early, self._sealed_bytes = is_read_back_early, 0
        self._fleet, self._hold, self._copy_to, self._urgency = fleet, hold, list(copy_to), urgency
        self._site = fleet.network.identity.site
        self._through_servers, self._note_held = through_servers, note_held
        self._turn = Turn(fleet, hold, urgency, priority)
        self._priority = priority
        self._began_s = now_s()
        self._server: Server | None = None
        self._directory = PackDirectory(name="", most_bytes=0)
        self._top = Path()
        self._count = 0
        self._open: _Pack | None = None
        self._opening = asyncio.Lock()
        self._room = asyncio.Semaphore(_WRITES_AT_ONCE)
        self._adding = 0
        self._sealing: dict[asyncio.Task[None], _Pack] = {}
        self._failure: StoreError | None = None
        self._has_given_up = False
        self._hang: Hung | None = None

    @property
    def is_open(self) -> bool:
        return self._open is not None or self._opening.locked() or not self._turn.may_write

    async def _off_loop(self, work: Callable[..., T], *args: object) -> T:
        if self._hang:
            raise self._hang
        return await self._unless_hung(
            asyncio.get_running_loop().run_in_executor(self._fleet.disk_threads, work, *args)
        )

    async def _unless_hung(self, call: asyncio.Future[T]) -> T:
        """A hang fails the cut, since what was written cannot be read back. The next goes through the servers."""
        try:
            return await self._fleet.shared_disk.wait(call, self._fleet.network.deployment.timing.hung_write_s)
        except Hung as error:
            self._give_up(error)
            self._hang, self._failure = error, self._failure or StoreError(str(error.strerror))
            raise

    async def _await_end(self, call: asyncio.Future[T]) -> None:
        with contextlib.suppress(Exception):  # whoever wants the result gets the error
            await self._unless_hung(call)

    @contextlib.contextmanager
    def _in_use(self) -> Iterator[None]:
        self._adding += 1
        try:
            yield
        finally:
            self._adding -= 1
            if not self._adding:
                self._turn.end_soon()

    async def add(self, chunks: Chunks) -> None:
        """Returns once the chunks' memory is free. They are stored after `sync`."""
        with self._in_use():
            is_written = not self._has_given_up and await self._write(chunks)
        if not is_written:
            await self._through_servers(chunks)
        if self._failure:
            raise self._failure

    async def _write(self, chunks: Chunks) -> bool:
        async with self._room:
            await self._await_turn()
            await self._turn.begin_write()
            is_written = False
            try:
                return (is_written := await self._write_now(chunks))
            finally:
                self._turn.end_write(sum(map(len, chunks.values())) if is_written else 0)

    async def _write_now(self, chunks: Chunks) -> bool:
        if not (pack := await self._pack_to_write()):
            return False
        places = pack.make_room(chunks)

        async def write() -> None:
            try:
                await self._off_loop(pack.write, places, chunks)
            except OSError as error:
                self._give_up(error)

        writing = self._start_writing(pack, write())
        self._seal_when_due(pack)
        await asyncio.shield(writing)
        return not self._has_given_up

    async def add_from(
        self, chunks: Iterator[Data], threads: Executor, is_new: Callable[[Digest], bool], known: Container[Digest]
    ) -> tuple[list[tuple[Digest, int]], Data | None]:
        """One thread makes chunks and writes each at once, without the event loop, for as long as nothing changes.

        Returns the digests and sizes of the chunks written, and any chunk that it took but left, such as a small one
        or one that is `known`.
        """
        done: list[tuple[Digest, int]] = []
        failed: Chunks = {}
        is_wanted = True

        def write_some(pack: _Pack) -> Data | None:
            for data in itertools.islice(chunks, _CHUNKS_A_TURN):
                if pack.is_full or not (digest := finished_digest(memoryview(data))):
                    return data
                if digest in known or not self._turn.try_to_begin_write():
                    return data
                done.append((digest, len(data)))
                wrote_bytes = 0
                try:
                    if is_new(digest):
                        pack.write(pack.make_room({digest: data}), {digest: data})
                        wrote_bytes = len(data)
                except OSError as error:
                    self._give_up(error)
                    failed[digest] = data
                finally:
                    self._turn.end_write(wrote_bytes)
                del data  # so that the next is made in the same memory
                if not (is_wanted and pack is self._open and self._turn.may_write) or self._has_given_up:
                    break
            return None

        with self._in_use():
            await self._await_turn()
            if not (pack := await self._pack_to_write()):
                return [], None
            making = asyncio.get_running_loop().run_in_executor(threads, write_some, pack)
            try:
                await asyncio.shield(self._start_writing(pack, self._await_end(making)))
            finally:
                is_wanted = False
            self._seal_when_due(pack)
        if self._hang and self._failure:
            raise self._failure
        left_over = making.result()
        if failed:
            await self._through_servers(failed)
        if self._failure:
            raise self._failure
        return done, left_over

    async def _await_turn(self) -> None:
        async with self._opening:
            if not (self._server or self._has_given_up):
                await self._find_directory()
        if self._server and not self._has_given_up:
            self._turn.begin()
            await self._turn.wait()

    async def _pack_to_write(self) -> _Pack | None:
        """None if the chunks must go through the servers."""
        async with self._opening:
            if not self._has_given_up and not self._open:
                self._open = await self._begin_pack()
            return None if self._has_given_up else self._open

    def _start_writing(self, pack: _Pack, work: Coroutine[object, object, object]) -> asyncio.Task[object]:
        """The pack is not handed over until that has ended."""
        pack.writes.add(writing := self._fleet.background.start(work))
        writing.add_done_callback(pack.writes.discard)
        return writing

    def _seal_when_due(self, pack: _Pack) -> None:
        if pack.is_full:
            self._seal(pack)
        elif not self._copy_to and pack is self._open:
            self._seal_after(pack, _IDLE_S)

    def _give_up(self, error: Exception) -> None:
        if not self._has_given_up:
            log.warning("the rest of this cut goes through the store's servers: %s", error)
        self._has_given_up = True

    async def _find_directory(self) -> None:
        try:
            self._has_given_up |= not await self._open_directory()
        except (OSError, StoreError) as error:
            self._give_up(error)

    async def _begin_pack(self) -> _Pack | None:
        try:
            if self._server and self._server.is_hung():  # only for now, since it may turn out to be slow
                return None
            # What has not been handed over is in no count, so it must not run far ahead of the server's word.
            while sum(min(pack.end, pack.most_bytes) for pack in self._sealing.values()) > self._directory.most_bytes:
                await asyncio.wait(self._sealing, return_when=asyncio.FIRST_COMPLETED)
            if self._has_given_up or not self._directory.most_bytes:
                self._has_given_up = True
                return None
            name, self._count = f"{self._directory.name}/{self._count}.pack", self._count + 1
            pack = _Pack(name, await self._off_loop(PackFile, self._top / name), self._next_pack_bytes())
        except (OSError, StoreError) as error:
            if self._server and isinstance(error, FileNotFoundError | PermissionError):
                self._server.unshared_since_s = now_s()  # a directory of the same name on this node's own disk
            self._give_up(error)
            return None
        if self._copy_to:
            self._seal_after(pack, max(_LEAST_STREAMED_S, _STREAMED_SHARE * (now_s() - self._began_s)))
        return pack

    def _next_pack_bytes(self) -> int:
        soon_bytes = max(_READ_BACK_PACK_BYTES, int(_STREAMED_SHARE * self._sealed_bytes))
        return min(soon_bytes, self._directory.most_bytes) if self._is_read_back_early else self._directory.most_bytes

    async def _open_directory(self) -> bool:
        """At any one server that shares its file system with this node, has room, and is neither hung nor slow."""
        for server in self._fleet.ranked(self._site, self._fleet.pack_key):
            if not (server.is_suspect() or server.is_hung()) and (top := await self._fleet.shared_directory(server)):
                try:
                    directory = await server.promptly(server.call(OpenPacks(hold=self._hold), PackDirectory))
                except StoreError as error:
                    if error.code == "fenced":
                        raise
                    continue  # `invalid` if it runs a release that has no packs
                self._server, self._directory, self._top = server, directory, top
                if not self._fleet.is_slow(server):
                    break
        return self._server is not None

    def _seal_after(self, pack: _Pack, delay_s: float) -> None:
        if pack.timer:
            pack.timer.cancel()
        pack.timer = asyncio.get_running_loop().call_later(delay_s, self._seal, pack)

    def _seal(self, pack: _Pack) -> None:
        if pack is self._open:
            self._open, self._sealed_bytes = None, self._sealed_bytes + pack.end
            if pack.timer:
                pack.timer.cancel()
            task = self._fleet.background.start(self._hand_over(pack))
            self._sealing[task] = pack
            task.add_done_callback(self._sealed)

    def _sealed(self, task: asyncio.Task[None]) -> None:
        del self._sealing[task]
        if task.cancelled() or task.exception():
            self._failure = self._failure or StoreError("the write was broken off")

    async def _hand_over(self, pack: _Pack) -> None:
        assert self._server
        if pack.writes:
            await asyncio.wait(pack.writes)
        try:
            try:
                if len(pack.places) < pack.chunk_count:
                    raise OSError("a write to it has failed")
                ending, table_hash = encode_ending(pack.places)
                await self._off_loop(pack.file.finish, pack.end, ending)
                request = HandOver(
                    hold=self._hold,
                    pack=pack.name,
                    size_bytes=pack.end + len(ending),
                    table_hash=table_hash,
                    copy_to=self._copy_to,
                    urgency=self._urgency,
                    priority=self._priority.after(now_s() - self._began_s),
                )
                await or_elsewhere(self._ask_to_take(request, pack), [self._server], lambda: self._send_again(pack))
            except (OSError, StoreError) as error:
                self._give_up(error)
                with contextlib.suppress(OSError):
                    await self._off_loop(pack.file.close)
                try:
                    await self._send_again(pack)
                finally:  # it is in no count, and its hold may last for long
                    await self._drop(pack)
        except (OSError, StoreError) as error:
            self._failure = self._failure or (error if isinstance(error, StoreError) else StoreError(str(error)))

    async def _ask_to_take(self, request: HandOver, pack: _Pack) -> None:
        assert self._server
        self._directory.most_bytes = await self._server.call(request, int)
        self._note_held(self._server, (place.digest for place in pack.places))
        if self._is_read_back_early and pack.end >= _READ_BACK_PACK_BYTES:
            for batch in batches([place.digest for place in pack.places], MAX_DIGESTS):
                self._fleet.background.start(self._server.hint(Claim(digests=list(batch))))

    async def _drop(self, pack: _Pack) -> None:
        if self._server and not self._server.is_suspect():
            with contextlib.suppress(StoreError):  # then it goes when its hold has ended
                await self._server.promptly(self._server.call(DropPack(hold=self._hold, pack=pack.name)))

    async def _send_again(self, pack: _Pack) -> None:
        """Sends a pack's chunks through the servers. Their memory has been reused, so they are read back and hashed."""
        places = {place.digest: place for place in pack.places}

        def read(sizes: dict[str, int]) -> Chunks:
            path = self._top / pack.name
            chunks = {digest: read_range(path, *places[digest][1:3], cached=False) for digest in sizes}
            if any(digest_of(data) != digest for digest, data in chunks.items()):
                raise OSError(f"{path} does not hold what was written to it")
            return chunks

        async def send(sizes: dict[str, int]) -> None:
            await self._through_servers(await self._off_loop(read, sizes))

        await for_each(fit_messages({digest: place.size for digest, place in places.items()}), send, _WRITES_AT_ONCE)

    async def sync(self) -> None:
        """After every `add` has returned."""
        if self._open:
            self._seal(self._open)
        if self._sealing:
            await asyncio.wait(self._sealing)
        if not self._adding:
            self._turn.end()
        if self._failure:
            raise StoreError(str(self._failure), self._failure.code)
