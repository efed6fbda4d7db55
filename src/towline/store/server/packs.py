"""A server's side of packs: it makes their directories, takes them over, and removes or compacts them.

Nothing in a directory is touched while its hold lasts, except a pack that its node gives up. After that, a pack goes
when no chunk in it is needed. A file that was never handed over goes too if this process made its directory, and so
knows that. Any other is indexed by its table, as unverified chunks, since an index may have been lost. Files that a
node writes later are found by the next audit.

The index may also be older than the disk, so a pack that it does not know may have been handed over long ago. Its
chunks are therefore never said to be absent: the pack is indexed as soon as somebody asks for one of them.
"""

import asyncio
import contextlib
import functools
import itertools
import logging
import secrets
import sqlite3
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import TYPE_CHECKING

from towline.protocol.base import Digest
from towline.protocol.store import DropPack, HandOver, Hold, PackDirectory
from towline.store.api import MAX_CHUNK_BYTES, StoreError
from towline.store.pack import MAX_PACK_BYTES, Place, hold_of, place_in_name, read_table
from towline.store.server.blobs import Row
from towline.store.wire import fit_messages

if TYPE_CHECKING:
    from towline.store.server.chunk_store import ChunkStore

COVERS_DISK = "covers_packs"  # a fact: the index has taken in a whole listing of the disk
_LOOK_AGAIN_S = (0.05, 0.5, 2.0)  # NFS may go on saying for a while that a new file does not exist
# A pack is always compacted when less than the first share of it is in use. The second share applies if its chunks will
# last, or room is short.
_NEARLY_EMPTY, _WASTEFUL = 0.125, 0.7
_COMPACTED_BYTES_PER_SWEEP = 4 << 30
_OWN_PACKS_PER_DIRECTORY = 4096
_ROOM_PER_ALLOWANCE = 16  # a node may have two packs under way, and each may pass its allowance by a chunk
ROWS_OF_PACK = "FROM chunks WHERE blob > ?1 || '@' AND blob < ?1 || 'A'"  # A follows @
_ANY_ROW = f"SELECT 1 {ROWS_OF_PACK} LIMIT 1"

log = logging.getLogger(__name__)


class Packs:
    def __init__(self, store: "ChunkStore") -> None:
        self._store, self._files = store, store.blobs.pack_files
        self._room, self._off_loop = store.room, store.table.off_loop
        self._opened: dict[str, set[str]] = {}  # this process's directories, with the packs that were handed over
        self._unknown: set[str] = set()  # directories in which a listing showed a file that is not indexed, or none
        self.unindexed: dict[Digest, str] = {}  # the chunks of such files, by their tables
        self._adopting = asyncio.Lock()
        self._thinned = store.table.thinned_packs
        self._taking: Counter[str] = Counter()  # packs and directories that are on their way into the index
        self._removing: set[str] = set()
        self._hollowed: dict[str, int] = {}  # by pack: how many chunks it had then
        self._own_directory, self._own_count = "", 0  # where this server's next pack goes, and how many have gone there

    async def open_directory(self, hold: Hold) -> PackDirectory:
        if not hold_of(name := f"p-{hold.name}.{hold.epoch}.{hold.cut}-{secrets.token_hex(8)}"):
            raise StoreError("only a job's cut is written as packs", "invalid")
        if not (most_bytes := self.allowance_bytes(newcomers=1)):
            raise StoreError("it has too little room for packs", "full")
        self._store.collector.touch([], hold)
        self._opened[name] = set()
        await self._off_loop(self._files.make_directory, name)
        return PackDirectory(name=name, most_bytes=most_bytes)

    def name_own_pack(self) -> str:
        """For a pack that this server is about to write. Its directory has a hold that no job has."""
        if not self._own_directory or self._own_count == _OWN_PACKS_PER_DIRECTORY:
            self._own_directory, self._own_count = f"p-0.0.0-{secrets.token_hex(8)}", 0
        self._own_count += 1
        return f"{self._own_directory}/{self._own_count}.pack"

    async def _remove_if_empty(self, directory: str) -> None:
        """No pack is named in the directory from now on, so none can find it gone."""
        if directory == self._own_directory:
            self._own_directory = ""
        if directory not in self._taking:
            await self._off_loop(self._files.remove_if_empty, directory)

    def allowance_bytes(self, newcomers: int = 0) -> int:
        """For a writer's next pack. A pack counts only once it is handed over, so the writers get a part of the room.

        It is 0 once room is short. The rest is then filled through the server, which counts each byte beforehand.
        """
        free_bytes = self._room.free_bytes() - self._room.arriving_bytes
        share_bytes = free_bytes // (_ROOM_PER_ALLOWANCE * max(1, len(self._opened) + newcomers))
        return min(share_bytes, MAX_PACK_BYTES - 4 * MAX_CHUNK_BYTES) if share_bytes >= MAX_CHUNK_BYTES else 0

    async def _read_table(self, pack: str) -> tuple[list[Place], bytes, int, str]:
        """With the table's hash, and the file's size and stamp."""

        def read() -> tuple[list[Place], bytes, int, str]:
            with self._store.reads.timing(pack, pack):
                size_bytes, stamp = self._files.open_pack(pack)
                return *read_table(pack, size_bytes, functools.partial(self._files.read_part, pack)), size_bytes, stamp

        return await self._store.reads.in_thread(read, [pack])

    async def read_new_table(self, pack: str) -> tuple[list[Place], bytes, int, str]:
        """The same, for a file that a node has just written.

        It is synced here too: the node's sync may have reached only this host's memory, as with NFS's `async` exports.
        """
        table = await self._await_table(pack)
        with self._store.medium.writing():  # only once, since a second sync would hide the first one's error
            await self._off_loop(self._files.adopt, [pack])
        return table

    async def _await_table(self, pack: str) -> tuple[list[Place], bytes, int, str]:
        for delay_s in _LOOK_AGAIN_S:
            with contextlib.suppress(StoreError):
                return await self._read_table(pack)
            await asyncio.sleep(delay_s)
        return await self._read_table(pack)

    @contextlib.contextmanager
    def taking(self, name: str) -> Iterator[None]:
        self._taking[name] += 1
        try:
            yield
        finally:
            self._taking -= Counter([name])

    async def take_over(self, request: HandOver) -> dict[Digest, int]:
        """Returns the sizes of the pack's chunks."""
        pack = request.pack
        if hold_of(pack) != request.hold or pack in self._removing:
            raise StoreError(f"{pack} is not a pack of that cut", "invalid")
        self._store.collector.touch([], request.hold)
        with self.taking(pack):
            places, table_hash, size_bytes, stamp = await self.read_new_table(pack)
            if (size_bytes, table_hash) != (request.size_bytes, request.table_hash):
                raise StoreError(f"{pack} is not the file that the node wrote", "invalid")
            with self._room.reserving(size_bytes, is_written=True):
                self._opened.get(pack.partition("/")[0], set()).add(pack)
                await self.index(pack, places, size_bytes, stamp, request.hold)
        return {place.digest: place.size for place in places}

    async def drop(self, request: DropPack) -> None:
        """A hand-over whose answer was lost may have succeeded, which `remove` allows for."""
        if hold_of(request.pack) == request.hold and request.pack.partition("/")[0] in self._opened:
            await self.remove(request.pack)

    async def index(
        self,
        pack: str,
        places: list[Place],
        size_bytes: int,
        stamp: str,
        hold: Hold | None,
        *,
        proven: bool = False,
    ) -> None:
        """`proven`: for a pack whose chunks this server has hashed as it wrote them."""

        def add_pack(db: sqlite3.Connection) -> None:
            db.execute("INSERT OR IGNORE INTO packs VALUES (?, ?)", (pack, size_bytes))

        self._thinned.add(pack)  # some of its chunks may be here already
        rows = [Row(place.digest, place.size, str(place), stamp) for place in places]
        await self._store.insert(rows, hold, proven=proven, also=add_pack)
        for place in places if self.unindexed else ():
            self.unindexed.pop(place.digest, None)

    async def _adopt(self, pack: str) -> bool:
        """False if it has no whole table."""
        try:
            places, _, size_bytes, stamp = await self._read_table(pack)
        except StoreError as error:
            if error.code == "invalid":
                return False
            raise
        await self._off_loop(self._files.adopt, [pack])
        async with self._store.collector.adopting():
            await self.index(pack, places, size_bytes, stamp, None)
        return True

    async def _known(self, directory: str = "") -> dict[str, int]:
        sql = "SELECT name, size FROM packs WHERE name >= ?1 AND name < ?1 || '~'"
        rows = await self._off_loop(lambda: self._store.index.query(sql, (directory,), slow=not directory))
        return {name: size for name, size in rows if isinstance(name, str) and isinstance(size, int)}

    async def note_listing(self, names: Iterable[str]) -> None:
        """`names`: all that a listing of the disk has shown. A new index takes in every pack that has a table."""
        known, index = await self._known(), self._store.index
        unknown = [name for name in names if name not in known and hold_of(name)]
        self._unknown.update(name.partition("/")[0] for name in unknown)
        is_new, unindexed = COVERS_DISK not in index.facts, dict[Digest, str]()
        for pack in unknown:
            directory, _, file = pack.partition("/")
            if not file or directory in self._opened or pack in self._taking:
                continue
            try:
                if is_new:
                    await self._adopt(pack)
                else:
                    unindexed |= {place.digest: pack for place in (await self._read_table(pack))[0]}
            except StoreError as error:
                if error.code not in ("invalid", "newer") and (is_new or not self._store.is_sure):
                    raise
        self.unindexed = unindexed
        if is_new:
            await index.note(COVERS_DISK, 1)

    async def find_thin(self, *, only_empty: bool) -> None:
        """Finds the packs that were thinned before the server started. Unless `only_empty`, that reads every row."""
        rows = ROWS_OF_PACK.replace("?1", "name")
        is_thin = f"NOT EXISTS (SELECT 1 {rows})"
        is_thin = is_thin if only_empty else f"(SELECT total(chunks.size) {rows}) < {_WASTEFUL} * packs.size"
        query = functools.partial(self._store.index.query, f"SELECT name FROM packs WHERE {is_thin}", slow=True)
        self._thinned.update(name for (name,) in await self._off_loop(query) if isinstance(name, str))

    async def take_in(self, digests: Sequence[Digest]) -> None:
        """Indexes the unknown packs that have any of these chunks. After an error, they stay `unindexed`."""
        for pack in sorted({self.unindexed[digest] for digest in digests if digest in self.unindexed}):
            async with self._adopting:
                if any(self.unindexed.get(digest) == pack for digest in digests):
                    with _logged_failure(pack):
                        await self._adopt(pack)

    async def forget(self, packs: Iterable[str]) -> None:
        """For files that seem to be absent. They are not deleted, and are indexed again if they come back."""
        names, sql = [(pack,) for pack in packs], "DELETE FROM packs WHERE name = ?"
        await self._store.index.change(lambda db: db.executemany(sql, names).rowcount, frees_room=True)

    async def sweep(self, has_ended: Callable[[Hold], bool], any_lasts: Callable[[Sequence[Digest]], bool]) -> int:
        """After the chunks have been swept. Returns the bytes freed."""

        def is_over(name: str) -> bool:
            return bool((hold := hold_of(name)) and has_ended(hold)) and name not in self._taking

        for directory in sorted(filter(is_over, {*self._opened, *self._unknown})):
            with _logged_failure(directory):
                await self._clear_directory(directory)
        freed_bytes, compacted_bytes = 0, 0
        is_short = self._room.free_bytes() < self._room.stored_bytes / 4
        # Those with nothing left go first, since the others need room to be emptied into.
        query, thinned = self._store.index.query, sorted(filter(is_over, self._thinned))
        if len(thinned) > 1:
            await self._off_loop(lambda: thinned.sort(key=lambda pack: bool(query(_ANY_ROW, (pack,)))))
        for pack in thinned:
            with _logged_failure(pack):
                self._thinned.discard(pack)
                size_bytes = (await self._known(pack)).get(pack, 0)
                sql = f"SELECT digest, size, blob, stamp {ROWS_OF_PACK}"
                rows = [Row(*row) for row in await self._off_loop(self._store.index.query, sql, (pack,))]
                used_bytes = sum(row.size for row in rows if isinstance(row.size, int))
                if not size_bytes or used_bytes >= _WASTEFUL * size_bytes:
                    continue
                self._thinned.add(pack)  # until it has gone
                is_due = is_short or used_bytes < _NEARLY_EMPTY * size_bytes
                is_due = is_due or await self._off_loop(any_lasts, [row.digest for row in rows])
                if rows and is_due and compacted_bytes < _COMPACTED_BYTES_PER_SWEEP:
                    compacted_bytes += used_bytes
                    try:
                        freed_bytes -= await self._unpack(rows)
                    except StoreError as error:
                        if error.code != "full":
                            raise
                        freed_bytes += await self._hollow_out(pack, size_bytes)
                if (is_due or not rows) and not await self._has_hidden_rows(pack) and await self.remove(pack):
                    freed_bytes += size_bytes
        return freed_bytes

    async def _has_hidden_rows(self, pack: str) -> bool:
        """An index that has yet to be checked may find a row by its hash, and not by its pack."""
        if not self._store.is_index_unchecked:
            return False
        places = (await self._read_table(pack))[0]
        return any(row.pack == pack for row in await self._store.table.places([place.digest for place in places]))

    async def _unpack(self, rows: list[Row]) -> int:
        """Gives these chunks files of their own: written, synced, read back, and then switched. Returns the bytes."""
        store, old, moved_bytes = self._store, {row.digest: row for row in rows}, 0

        async def switch(new: list[Row]) -> None:
            nonlocal moved_bytes
            if len(await store.read_back(new)) < len(new):
                raise StoreError("a chunk did not read back as it was written")
            left = await store.table.replace(new, old)
            moved_bytes += sum(row.size for row in new) - sum(row.size for row in left)
            await store.table.delete_blobs(left)

        sizes = {row.digest: min(row.size, MAX_CHUNK_BYTES) for row in rows if isinstance(row.size, int)}
        for group in fit_messages(sizes):
            await store.write_files(await store.read(list(group)), switch)
        return moved_bytes

    async def _hollow_out(self, pack: str, size_bytes: int) -> int:
        """For a pack whose chunks have no room to move to: frees what lies between them. Returns the bytes freed."""
        index, sql = self._store.index, f"SELECT blob {ROWS_OF_PACK}"
        blobs = await index.change(lambda db: db.execute(sql, (pack,)).fetchall())
        needed = {place_in_name(blob) for (blob,) in blobs}
        if self._hollowed.get(pack) == len(needed) or self._store.is_index_unchecked:
            return 0
        places = (await self._read_table(pack))[0]
        if pack in self._taking or not needed.issubset(places):  # a damaged row may stand for any of them
            return 0
        self._hollowed[pack] = len(needed)
        runs = (list(run) for is_needed, run in itertools.groupby(sorted(places), needed.__contains__) if not is_needed)
        ranges = [(run[0].offset, run[-1].offset + run[-1].size) for run in runs]
        left_bytes = await self._off_loop(self._files.hollow_out, pack, ranges)
        if not left_bytes or left_bytes >= size_bytes:
            return 0

        def resize(db: sqlite3.Connection) -> None:
            if db.execute("DELETE FROM packs WHERE name = ?", (pack,)).rowcount:
                db.execute("INSERT INTO packs VALUES (?, ?)", (pack, left_bytes))

        del self._hollowed[pack]  # until the index has it
        await index.change(resize, frees_room=True)
        self._hollowed[pack] = len(needed)
        await self._store.sizes([place.digest for place in places if place in needed])  # which hashes and stamps them
        return size_bytes - left_bytes

    async def _clear_directory(self, directory: str) -> None:
        known, handed_over = await self._known(f"{directory}/"), self._opened.get(directory)
        for pack in await self._off_loop(self._files.list_directory, directory):
            if pack not in known and pack not in self._taking:
                is_garbage = handed_over is not None and pack not in handed_over
                if is_garbage or not await self._adopt(pack):
                    await self.remove(pack)
        await self._remove_if_empty(directory)
        self._opened.pop(directory, None)
        self._unknown.discard(directory)

    async def remove(self, pack: str) -> bool:
        """Only if the index has no chunk in it."""

        def is_unused(db: sqlite3.Connection) -> bool:
            return not db.execute(_ANY_ROW, (pack,)).fetchone()

        if pack in self._taking:
            return False
        self._removing.add(pack)
        try:
            if not await self._store.index.change(is_unused):  # in line, and it needs no room on a full disk
                return False
            await self._off_loop(self._files.delete, pack)
            await self._remove_if_empty(pack.partition("/")[0])
            await self.forget([pack])
        finally:
            self._removing.discard(pack)
        self._thinned.discard(pack)
        self._hollowed.pop(pack, None)
        return True


@contextlib.contextmanager
def _logged_failure(name: str) -> Iterator[None]:
    try:
        yield
    except StoreError as error:
        log.warning("%s is left as it is until the next collection: %s", name, error)
