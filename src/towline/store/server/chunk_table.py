"""The index's rows of chunks, and the order in which they and their files change.

A file is synced before its row is committed, and deleted only after its row has gone. Between the decision to delete a
chunk and the deletion it is `dying`, and reads as absent.
"""

import asyncio
import contextlib
import functools
import itertools
import re
import sqlite3
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from operator import itemgetter
from pathlib import Path
from typing import Any, TypeVar

from msgspec.structs import astuple

from towline.host.clock import now_s
from towline.host.sqlite import MAX_VARIABLES
from towline.host.tasks import batches, for_each
from towline.host.threads import ThreadPool
from towline.protocol.base import Digest
from towline.protocol.store import Hold
from towline.store.api import StoreError
from towline.store.server.blobs import Blobs, Row, as_store_error
from towline.store.server.index import INDEX_FILE, Change, Index
from towline.store.server.inspection import Finding
from towline.store.server.keys import KEY_DIGITS, Keys, distinct, packed, unpack_keys
from towline.store.server.presence import Presence

ROWS_PER_COMMIT = 512  # in work that may be long, since every write waits for the commit before its own
KEYS_PER_PAGE = 1 << 15
KEYS_OF_ROWS = f"group_concat(substr(digest, 1, {KEY_DIGITS}), ' ')"  # SQL, for `parse_keys`
_DISK_THREADS = 24
_HOLD = "INSERT OR IGNORE INTO held VALUES {}"
_INSERT = "INSERT OR IGNORE INTO chunks VALUES {}"
_PRESENT = "SELECT digest FROM (VALUES {}) CROSS JOIN chunks ON digest = column1"
_ABSENT = "SELECT column1 FROM (VALUES {}) WHERE NOT EXISTS (SELECT 1 FROM chunks WHERE digest = column1)"
_NOTE_HASHED = """REPLACE INTO hashed SELECT chunks.rowid, column1
    FROM (VALUES {}) CROSS JOIN chunks ON digest = column2 AND blob = column3"""
_FORGET_CHECK = "DELETE FROM hashed WHERE chunk = (SELECT rowid FROM chunks WHERE digest = ?)"
_REPLACE = "UPDATE chunks SET blob = ?, stamp = ?, data = ? WHERE digest = ? AND blob IS ?"

T = TypeVar("T")


def parse_keys(text: str | None) -> Keys:
    """A damaged row may hold anything, and then has no key."""
    with contextlib.suppress(ValueError):
        if (data := bytes.fromhex(text or "")).hex(" ", KEY_DIGITS // 2) == text:
            return unpack_keys(data)
    return unpack_keys(*map(bytes.fromhex, re.findall(f"[0-9a-f]{{{KEY_DIGITS}}}", text or "")))


def _for_all(db: sqlite3.Connection, sql: str, values: Sequence[Sequence[object]]) -> list[Any]:
    """`sql` has `VALUES {}`. One statement takes many rows, since each lets go of the interpreter's lock five times."""
    found = []
    for group in batches(values, MAX_VARIABLES // len(values[0])) if values else ():
        marks = ",".join([f"({','.join('?' * len(group[0]))})"] * len(group))
        found += db.execute(sql.format(marks), list(itertools.chain(*group))).fetchall()
    return [first for first, *_ in found]


class ChunkTable:
    def __init__(self, path: Path, blobs: Blobs, *, suspect: bool) -> None:
        """Blocks."""
        self._blobs = blobs
        self._unsettled: list[str] = []  # used only by the index's thread
        self.index = Index(path / INDEX_FILE, self._settle, suspect=suspect)
        self._threads = ThreadPool(_DISK_THREADS, "disk")
        self.unreadable: dict[Digest, Finding] = {}
        self.presence = Presence()
        self.dying: Counter[Digest] = Counter()
        self.thinned_packs: set[str] = set()  # packs that may have room to free
        self._changing: Counter[Digest] = Counter()  # their files are being written or deleted
        self._watchers: list[set[Digest]] = []
        self._querying = asyncio.Lock()
        self._next_query: tuple[list[Digest], asyncio.Task[dict[Digest, Row]]] | None = None

    async def close(self) -> None:
        await self.index.close()
        self._threads.shutdown(wait=False, cancel_futures=True)

    async def off_loop(self, work: Callable[..., T], *args: object) -> T:
        with as_store_error():
            return await asyncio.get_running_loop().run_in_executor(self._threads, work, *args)

    def _settle(self) -> None:
        names, self._unsettled = self._unsettled, []
        with as_store_error():
            self._blobs.settle(names)

    @contextlib.contextmanager
    def changing_files(self, digests: Sequence[Digest]) -> Iterator[None]:
        self._changing.update(digests)
        for changed in self._watchers:
            changed.update(digests)
        try:
            yield
        finally:
            self._changing -= Counter(digests)

    @contextlib.contextmanager
    def watching_files(self) -> Iterator[set[Digest]]:
        """Gathers the chunks whose files are written or deleted at any time in the block."""
        self._watchers.append(changed := set(self._changing))
        try:
            yield changed
        finally:
            self._watchers = [other for other in self._watchers if other is not changed]

    def _select(self, columns: str, digests: Sequence[Digest]) -> list[Any]:
        self.index.check_present()
        return self.index.query_each(f"SELECT {columns} FROM chunks WHERE digest IN ({{}})", digests)

    def rows(self, digests: Sequence[Digest]) -> list[Row]:
        """Blocks."""
        return list(itertools.starmap(Row, self._select("*", digests)))

    async def few_rows(self, digests: Sequence[Digest]) -> list[Row]:
        """Callers that wait together share one query, which begins only after each of them has asked."""

        async def query(asked: list[Digest]) -> dict[Digest, Row]:
            async with self._querying:
                self._next_query = None
                return {row.digest: row for row in await self.off_loop(self.rows, asked)}

        self.index.require_answers()
        if not self._next_query:
            self._next_query = (asked := list[Digest]()), asyncio.create_task(query(asked))
            self._next_query[1].add_done_callback(lambda task: task.cancelled() or task.exception())
        self._next_query[0].extend(digests)
        rows = await asyncio.shield(self._next_query[1])
        return [rows[digest] for digest in dict.fromkeys(digests) if digest in rows]

    async def places(self, digests: Sequence[Digest]) -> list[Row]:
        """The rows without their data."""
        return list(itertools.starmap(Row, await self.off_loop(self._select, "digest, size, blob, stamp", digests)))

    async def keys_after(self, after: str) -> tuple[Keys, str]:
        """A page of all the chunks' keys, in order, and where the next begins. That is empty after the last."""
        page = f"SELECT digest FROM chunks WHERE digest > ? AND digest < 'g' ORDER BY digest LIMIT {KEYS_PER_PAGE}"

        def read() -> tuple[Keys, str]:
            self.index.check_present()
            [(text, count)] = self.index.query(f"SELECT {KEYS_OF_ROWS}, count(*) FROM ({page})", (after,), slow=True)
            keys = distinct(parse_keys(text))
            return keys, f"{keys[-1]:016x}g" if count == KEYS_PER_PAGE and len(keys) else ""

        return await self.off_loop(read)

    async def with_keys(self, keys: Keys) -> list[tuple[int, Row]]:
        """Their rows without stamp or data, each after its number, and in that order."""
        sql = """WITH keys (key) AS (VALUES {}) SELECT chunks.rowid, digest, size, blob
            FROM keys CROSS JOIN chunks ON digest > key AND digest < key || 'g'"""

        def read() -> list[tuple[int, Row]]:
            rows = []
            for batch in batches(packed(keys).hex(" ", KEY_DIGITS // 2).split(), MAX_VARIABLES):
                rows += self.index.query(sql.format(",".join(["(?)"] * len(batch))), batch, slow=True)
            return [(number, Row(digest, size, blob)) for number, digest, size, blob in sorted(rows, key=itemgetter(0))]

        return await self.off_loop(read)

    async def digests_after(self, digest: str, count: int) -> list[Digest]:
        sql = "SELECT digest FROM chunks WHERE digest > ? ORDER BY digest LIMIT ?"
        return [row[0] for row in await self.off_loop(self.index.query, sql, (digest, count))]

    async def hold(self, digests: Sequence[Digest], hold: Hold) -> list[Digest]:
        """Puts the chunks under the hold, and returns the ones that still have rows."""

        def hold_present(db: sqlite3.Connection) -> list[Digest]:
            _for_all(db, _HOLD, [(*astuple(hold), digest) for digest in digests])
            absent = set(_for_all(db, _ABSENT, list(zip(digests))))
            return [digest for digest in digests if digest not in absent]

        return await self.index.change(hold_present)

    async def add(self, rows: Sequence[Row], hold: Hold | None, also: Change[None] | None) -> list[Row]:
        """Inserts rows, and returns the ones whose chunks were in the index already."""

        def insert(db: sqlite3.Connection) -> list[Row]:
            self._unsettled += [row.blob for row in rows if row.blob]
            if also:
                also(db)
            if hold:
                _for_all(db, _HOLD, [(*astuple(hold), row.digest) for row in rows])
            present, new, duplicates = set(_for_all(db, _PRESENT, list(zip(digests)))), list[Row](), list[Row]()
            for row in rows:
                (duplicates if row.digest in present else new).append(row)
                present.add(row.digest)
            _for_all(db, _INSERT, new)
            return duplicates

        digests = [row.digest for row in rows]
        try:
            return await self.index.change(insert)
        finally:
            self.presence.add(digests)

    async def restamp(self, rows: Sequence[Row]) -> None:
        sql = "UPDATE chunks SET stamp = ? WHERE digest = ? AND blob = ?"
        await self.index.change(
            lambda db: db.executemany(sql, [(row.stamp, row.digest, row.blob) for row in rows]).rowcount
        )

    async def note_hashed(self, hashed: Sequence[tuple[Row, float]]) -> None:
        """Records when these copies were hashed, so that a restart does not make the next cut read them all."""
        booted_at = time.time() - now_s()
        for batch in batches([(int(booted_at + at_s), row.digest, row.blob) for row, at_s in hashed], ROWS_PER_COMMIT):
            await self.index.change(functools.partial(_for_all, sql=_NOTE_HASHED, values=batch))

    def recorded_hash_ages_s(self, digests: Sequence[Digest]) -> dict[Digest, float]:
        """Blocks. A time in the future, as after the clock was set back, says nothing."""
        sql = "SELECT digest, at FROM chunks JOIN hashed ON chunk = chunks.rowid WHERE digest IN ({})"
        rows, now = self.index.query_each(sql, digests), time.time()
        return {digest: now - at for digest, at in rows if isinstance(at, int) and at <= now}

    async def replace(self, rows: Sequence[Row], old: dict[Digest, Row]) -> list[Row]:
        """Switches to new copies, and deletes the old. Returns the rows whose old copy has gone meanwhile."""

        def replace(db: sqlite3.Connection) -> list[Row]:
            self._unsettled += [row.blob for row in rows if row.blob]
            db.executemany(_FORGET_CHECK, [(row.digest,) for row in rows])  # it was a check of the old copy
            return [
                row
                for row in rows
                if row.digest in old and db.execute(_REPLACE, (*row[2:], row.digest, old[row.digest].blob)).rowcount
            ]

        replaced = {row.digest for row in await self.index.change(replace)}
        for row in rows:
            self.unreadable.pop(row.digest, None)
        await self.delete_blobs(
            [old[row.digest] for row in rows if row.digest in replaced and old[row.digest].blob != row.blob]
        )
        return [row for row in rows if row.digest not in replaced]

    async def delete_blobs(self, rows: Sequence[Row]) -> None:
        """A file that cannot be deleted now is found again by `reconcile`."""

        async def delete(row: Row) -> None:
            with contextlib.suppress(StoreError):
                await self.off_loop(self._blobs.delete, row.blob)

        packs = [row.pack for row in rows]
        self.thinned_packs.update(filter(None, packs))
        await for_each([row for row, pack in zip(rows, packs, strict=True) if not pack and row.owns_blob], delete, 4)

    async def delete(self, rows: Sequence[Row], with_files: Sequence[Row], *, unread: bool = False) -> int:
        """Returns the bytes freed. `unread`: the rows were listed without their data."""

        def delete(db: sqlite3.Connection) -> int:
            # A whole copy may have replaced a damaged one since that was read. A damaged name is no longer the text
            # that was read from it, so any name that is not this chunk's is taken to match.
            sql = """DELETE FROM chunks WHERE digest = ?1 AND (blob IS ?2 OR NOT instr(blob, ?1) OR ?2 LIKE '%\ufffd%')
                AND (?3 OR data IS ?4 OR typeof(data) NOT IN ('blob', 'null'))"""
            values = [(row, row.pack, (row.digest, row.blob, unread, row.data)) for row in rows]
            db.executemany(sql, [each for _, pack, each in values if pack])
            gone = [row for row, pack, each in values if not pack and db.execute(sql, each).rowcount]
            return sum(row.size for row in gone if isinstance(row.size, int))

        digests = [row.digest for row in rows]
        with self.changing_files(digests):
            self.dying.update(digests)
            try:
                freed_bytes = await self.index.change(delete, frees_room=True)
            except StoreError as error:
                if error.code != "full":
                    raise
                await self.delete_blobs(with_files)  # makes room for the index to record it
                freed_bytes = await self.index.change(delete, frees_room=True)
            finally:
                self.dying -= Counter(digests)
            for digest in digests:
                self.unreadable.pop(digest, None)
            await self.delete_blobs(with_files)
        return freed_bytes
