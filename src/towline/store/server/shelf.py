"""The chunks that one server holds.

A chunk is in the index only after its bytes are hash-checked and fsynced. A copy found damaged or missing is dropped
at once, so that it is copied back.

A collection deletes a chunk only if no listed hold has it, and nothing has touched it since the collection began.
Every claim and write touches first. Between the decision and the deletion a chunk is `dying`, and reads as absent.
"""

import asyncio
import contextlib
import errno
import itertools
import logging
import re
import secrets
import sqlite3
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple, TypeVar

from msgspec.structs import astuple

from towline.host.tasks import batches, for_each, uninterrupted
from towline.protocol.base import Digest
from towline.protocol.store import Hold
from towline.store.api import MAX_CHUNK_BYTES, Data, StoreError, digest_of
from towline.store.server.blobs import Blobs
from towline.store.server.index import Index

_DISK_THREADS = 24
_ROWS_AT_ONCE = 256
_INSERT_ATTEMPTS = 5
_BLOB_NAME = re.compile(r"(?:.*/)?([0-9a-f]{64})\.[0-9a-f]+")
_HOLD = "INSERT OR IGNORE INTO held VALUES (?, ?, ?, ?)"
_OF_HOLD = "FROM held WHERE name = ? AND epoch = ? AND cut = ?"
_INSERT = "INSERT OR IGNORE INTO chunks VALUES (?, ?, ?, ?, ?)"

T = TypeVar("T")
log = logging.getLogger(__name__)


class _Row(NamedTuple):
    digest: Digest
    size: int
    blob: str | None
    stamp: str | None = None
    data: Data | None = None


@dataclass
class Collection:
    ticket: str = field(default_factory=lambda: secrets.token_hex(8))
    keep: set[Digest] = field(default_factory=set)  # reached from a root, or touched since it began
    holds: set[Hold | None] = field(default_factory=set)  # used since it began, so perhaps too new to be listed


@contextlib.contextmanager
def _as_store_error() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG):
            raise StoreError(f"its disk is full ({error.strerror})", "full") from None
        raise StoreError(str(error)) from None


class Shelf:
    def __init__(self, path: Path, blobs: Blobs, quota_bytes: int | None) -> None:
        """Blocks."""
        self._blobs = blobs
        self._quota_bytes = quota_bytes
        self._unsettled: list[str] = []  # used only by the index's thread
        self.index = Index(path / "index.sqlite", self._settle)
        self._threads = ThreadPoolExecutor(_DISK_THREADS, "disk")
        self.collection: Collection | None = None
        self._dying: Counter[Digest] = Counter()
        self._arriving_bytes = 0
        self.stored_bytes: int = self.index.query("SELECT coalesce(sum(size), 0) FROM chunks")[0][0]

    async def close(self) -> None:
        await self.index.close()
        self._threads.shutdown(wait=False, cancel_futures=True)

    async def _off_loop(self, work: Callable[..., T], *args: object) -> T:
        with _as_store_error():
            return await asyncio.get_running_loop().run_in_executor(self._threads, work, *args)

    def _settle(self) -> None:
        names, self._unsettled = self._unsettled, []
        with _as_store_error():
            self._blobs.settle(names)

    def _touch(self, digests: Sequence[Digest], hold: Hold | None) -> None:
        if self.collection:
            self.collection.keep.update(digests)
            self.collection.holds.add(hold)

    def _rows(self, digests: Sequence[Digest]) -> list[_Row]:
        self.index.check_present()
        marks = ",".join("?" * len(digests))
        return [_Row(*row) for row in self.index.query(f"SELECT * FROM chunks WHERE digest IN ({marks})", digests)]

    def free_bytes(self) -> int:
        with _as_store_error():
            limits = [self._blobs.free_bytes()]
        if self._quota_bytes is not None:
            limits.append(self._quota_bytes - self.stored_bytes)
        return max(0, min((limit for limit in limits if limit is not None), default=1 << 60))

    # Reading and checking

    def _whole_data(self, row: _Row, *, cached: bool = True) -> Data | None:
        try:
            data = self._blobs.read(row.blob, cached=cached) if row.blob else row.data
        except OSError as error:
            if error.errno not in (errno.ENOENT, errno.EIO, errno.EBADMSG, errno.EUCLEAN):
                raise
            return None
        return data if isinstance(data, bytes | memoryview) and digest_of(data) == row.digest else None

    def _looks_whole(self, row: _Row) -> bool:
        """A blob is read again only if it has been rewritten. Silent damage is left to the scrub."""
        with contextlib.suppress(FileNotFoundError):
            if row.blob and self._blobs.stamp(row.blob) == row.stamp:
                return True
        return self._whole_data(row) is not None

    async def _drop_damaged(self, rows: list[_Row]) -> None:
        if rows:
            log.warning("dropping damaged or missing copies", extra={"count": len(rows), "first": rows[0].digest})
            with contextlib.suppress(StoreError):  # a full disk; they read as absent all the same
                await self._delete(rows)

    async def read(self, digests: Sequence[Digest], *, cached: bool = True) -> dict[Digest, Data]:
        """Those that are here and whole, up to MAX_CHUNK_BYTES in all."""

        def read() -> list[tuple[_Row, Data | None]]:
            rows = self._rows(digests)
            totals = itertools.accumulate(min(row.size, MAX_CHUNK_BYTES) for row in rows)
            fitting = (row for row, total in zip(rows, totals, strict=True) if total <= MAX_CHUNK_BYTES)
            return [(row, self._whole_data(row, cached=cached)) for row in fitting]

        found = await self._off_loop(read)
        await self._drop_damaged([row for row, data in found if data is None])
        return {row.digest: data for row, data in found if data is not None}

    async def sizes(self, digests: Sequence[Digest]) -> dict[Digest, int]:
        """Of those chunks that are here and look whole."""
        sizes: dict[Digest, int] = {}

        async def check(batch: Sequence[Digest]) -> None:
            checked = await self._off_loop(lambda: [(row, self._looks_whole(row)) for row in self._rows(batch)])
            await self._drop_damaged([row for row, whole in checked if not whole])
            sizes.update((row.digest, row.size) for row, whole in checked if whole)

        await for_each(batches([d for d in digests if d not in self._dying], _ROWS_AT_ONCE), check, 4)
        return sizes

    async def claim(self, digests: Sequence[Digest], hold: Hold | None) -> dict[Digest, int]:
        """Like `sizes`, and those chunks then stay as if they had just been written."""
        self._touch(digests, hold)
        sizes = await self.sizes(digests)
        if hold is None or not sizes:
            return sizes

        def hold_present(db: sqlite3.Connection) -> dict[Digest, int]:
            db.executemany(_HOLD, [(*astuple(hold), digest) for digest in sizes])
            present = "SELECT 1 FROM chunks WHERE digest = ?"
            return {digest: size for digest, size in sizes.items() if db.execute(present, (digest,)).fetchone()}

        self._touch(list(sizes), hold)
        return await self.index.change(hold_present)

    async def digests_after(self, digest: str, count: int) -> list[Digest]:
        sql = "SELECT digest FROM chunks WHERE digest > ? ORDER BY digest LIMIT ?"
        return [row[0] for row in await self._off_loop(self.index.query, sql, (digest, count))]

    # Writing

    def require_room(self, size: int) -> int:
        """Returns how much there is."""
        free_bytes = self.free_bytes()
        if size + self._arriving_bytes > free_bytes:
            over_quota = self._quota_bytes is not None and self._quota_bytes - self.stored_bytes <= free_bytes
            limit = f"its quota of {self._quota_bytes:,} bytes is used up" if over_quota else "its disk is full"
            raise StoreError(limit, "full")
        return free_bytes - self._arriving_bytes

    async def check_writable(self) -> None:
        """Tries a write, because free space does not show a file system's quota."""
        self.require_room(MAX_CHUNK_BYTES)
        await self.index.change(lambda db: db.execute("REPLACE INTO facts VALUES ('probe', random())").rowcount)

    async def write(self, chunks: dict[Digest, Data], hold: Hold | None) -> None:
        """The caller has checked the hashes. A write goes on if its caller gives up, so that the counts stay right."""
        size = sum(map(len, chunks.values()))
        self.require_room(size)
        self._arriving_bytes += size
        await uninterrupted(self._write(chunks, hold, size))

    async def _write(self, chunks: dict[Digest, Data], hold: Hold | None, size: int) -> None:
        inline = self._blobs.inline_below_bytes
        rows = [_Row(digest, len(data), None, None, data) for digest, data in chunks.items() if len(data) < inline]
        large = [digest for digest, data in chunks.items() if len(data) >= inline]

        async def write_blob(digest: Digest) -> None:
            name, stamp = await self._off_loop(self._blobs.write, digest, chunks[digest])
            rows.append(_Row(digest, len(chunks[digest]), name, stamp))

        try:
            for outcome in await asyncio.gather(*map(write_blob, large), return_exceptions=True):
                if outcome:
                    raise outcome
            await self._insert(rows, hold)
        except StoreError:
            await self._delete_blobs(rows)
            raise
        finally:
            self._arriving_bytes -= size

    async def _insert(self, rows: list[_Row], hold: Hold | None) -> None:
        """Leaves in `rows` those that it has not dealt with."""

        def insert(db: sqlite3.Connection) -> list[_Row]:
            self._unsettled += [row.blob for row in rows if row.blob]
            if hold:
                db.executemany(_HOLD, [(*astuple(hold), row.digest) for row in rows])
            return [row for row in rows if not db.execute(_INSERT, row).rowcount]

        for _ in range(_INSERT_ATTEMPTS):
            self._touch([row.digest for row in rows], hold)
            duplicates = await self.index.change(insert)
            self.stored_bytes += sum(row.size for row in rows) - sum(row.size for row in duplicates)
            rows[:] = duplicates
            whole = await self.sizes([row.digest for row in rows])  # a damaged copy must give way
            await self._delete_blobs([row for row in rows if row.digest in whole])
            rows[:] = [row for row in rows if row.digest not in whole]
            if not rows:
                return
        raise StoreError("it cannot replace a damaged copy")

    async def adopt_strays(self) -> None:
        """Before any write: indexes the blobs that a crash, or the loss of the index, left unlisted."""

        def strays() -> list[_Row]:
            known = {row[0] for row in self.index.query("SELECT blob FROM chunks")}
            matches = (_BLOB_NAME.fullmatch(name) for name in self._blobs.names() if name not in known)
            # With no stamp, each is hashed before it is relied on.
            return [_Row(match[1], self._blobs.adopt(match[0]), match[0]) for match in matches if match]

        if rows := await self._off_loop(strays):
            with contextlib.suppress(StoreError):  # a server with a full disk must still serve what it has indexed
                await self._insert(rows, None)

    # Deleting

    async def _delete_blobs(self, rows: Sequence[_Row]) -> None:
        names = [row.blob for row in rows if row.blob]
        await for_each(names, lambda name: self._off_loop(self._blobs.delete, name), 4)

    async def _delete(self, rows: Sequence[_Row], *, unread: bool = False) -> int:
        """`unread`: the rows were listed without their data."""

        def delete(db: sqlite3.Connection) -> int:
            # A whole copy may have replaced a damaged one since that was read.
            sql = "DELETE FROM chunks WHERE digest = ? AND blob IS ? AND (? OR data IS ?)"
            return sum(row.size for row in rows if db.execute(sql, (row.digest, row.blob, unread, row.data)).rowcount)

        digests = [row.digest for row in rows]
        self._dying.update(digests)
        try:
            freed_bytes = await self.index.change(delete)
        except StoreError as error:
            if error.code != "full":
                raise
            await self._delete_blobs(rows)  # makes room for the index to record it
            freed_bytes = await self.index.change(delete)
        finally:
            self._dying -= Counter(digests)
        self.stored_bytes -= freed_bytes
        await self._delete_blobs(rows)
        return freed_bytes

    def begin_collection(self) -> Collection:
        """Ends any earlier one."""
        self.collection = Collection()
        return self.collection

    async def sweep(self, collection: Collection, holds: Sequence[Hold]) -> int:
        """Returns the bytes freed."""
        first_cuts = {(hold.name, hold.epoch): hold.cut for hold in sorted(holds, key=lambda hold: -hold.cut)}

        def has_ended(hold: Hold) -> bool:
            return hold not in collection.holds and hold.cut < first_cuts.get((hold.name, hold.epoch), hold.cut + 1)

        def read_holds(db: sqlite3.Connection) -> tuple[list[Hold], set[Digest]]:
            known = [Hold(*row) for row in db.execute("SELECT DISTINCT name, epoch, cut FROM held")]
            live = (astuple(hold) for hold in known if not has_ended(hold))
            return known, {row[0] for hold in live for row in db.execute(f"SELECT digest {_OF_HOLD}", hold)}

        known, held = await self.index.change(read_holds)  # in line, so that it sees every earlier write
        freed_bytes, after = 0, ""
        page = "SELECT digest, size, blob FROM chunks WHERE digest > ? ORDER BY digest LIMIT 4096"
        while (rows := await self._off_loop(self.index.query, page, (after,))) and self.collection is collection:
            after = rows[-1][0]
            if garbage := [_Row(*row) for row in rows if row[0] not in held and row[0] not in collection.keep]:
                log.debug("collecting what no root or hold needs", extra={"digests": [row.digest for row in garbage]})
                freed_bytes += await self._delete(garbage, unread=True)
        if self.collection is collection:
            ended = [astuple(hold) for hold in known if has_ended(hold)]
            self.collection = None
            await self.index.change(lambda db: db.executemany(f"DELETE {_OF_HOLD}", ended).rowcount)
        return freed_bytes
