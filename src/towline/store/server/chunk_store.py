"""The chunks that one server holds.

A chunk is in the index only after its bytes are hash-checked and fsynced. Deleting needs proof:

- A copy is damaged only if two reads succeed with the wrong hash. It is then dropped, so that it is copied back.
- A copy whose file is absent loses its row. Nothing is unlinked, and `reconcile` takes the file back if it returns.
- A copy that cannot be read is `unreadable`. It stays, and gives way only to a whole copy of the same chunk.

The server says that it lacks a chunk only if it `is_sure`: its index is checked, and covers all that is on the disk.

Every claim and write tells `collection.py` first. Between the decision to delete a chunk and the deletion it is
`dying`, and reads as absent.
"""

import asyncio
import contextlib
import errno
import itertools
import logging
import sqlite3
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple, TypeVar

from msgspec.structs import astuple

from towline.host.clock import now_s
from towline.host.tasks import batches, for_each, uninterrupted
from towline.protocol.base import Digest
from towline.protocol.store import Hold
from towline.store.api import MAX_CHUNK_BYTES, Data, StoreError, digest_of
from towline.store.server.blobs import Blobs, digest_in_name
from towline.store.server.collection import Collector
from towline.store.server.index import Index

_DISK_THREADS = 24
_ROWS_AT_ONCE = 256
_INSERT_ATTEMPTS = 5
_TRUSTED_S, _MOST_TRUSTED = 6 * 3600.0, 1 << 20  # a hash check is relied on for one to two such periods
_HOLD = "INSERT OR IGNORE INTO held VALUES (?, ?, ?, ?)"
_INSERT = "INSERT OR IGNORE INTO chunks VALUES (?, ?, ?, ?, ?)"
_REPLACE = "UPDATE chunks SET blob = ?, stamp = ?, data = ? WHERE digest = ? AND blob IS ?"

T = TypeVar("T")
log = logging.getLogger(__name__)


class Row(NamedTuple):
    digest: Digest
    size: int
    blob: str | None
    stamp: str | None = None
    data: Data | None = None

    @property
    def owns_blob(self) -> bool:
        """A damaged row may name another chunk's file, or no file at all."""
        return isinstance(self.blob, str) and digest_in_name(self.blob) == self.digest


class _Finding(NamedTuple):
    """What a look at one copy showed. With none of the fields set, it is whole."""

    row: Row
    data: Data | None = None
    new_stamp: str | None = None
    absent: bool = False
    damaged: bool = False
    error: OSError | None = None

    @property
    def is_whole(self) -> bool:
        return not (self.absent or self.damaged or self.error)


@contextlib.contextmanager
def _as_store_error() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG):
            raise StoreError(f"its disk is full ({error.strerror})", "full") from None
        raise StoreError(str(error)) from None


class ChunkStore:
    def __init__(self, path: Path, blobs: Blobs, quota_bytes: int | None, *, suspect: bool = False) -> None:
        """Blocks. Follow it with `index.load`, and with `reconcile` to make it sure."""
        self._blobs = blobs
        self._quota_bytes = quota_bytes
        self._unsettled: list[str] = []  # used only by the index's thread
        self.index = Index(path / "index.sqlite", self._settle, suspect=suspect)
        self._threads = ThreadPoolExecutor(_DISK_THREADS, "disk")
        self.collector = Collector(self.index, self._delete_garbage)
        self.is_sure = False
        self.has_seen_damage = suspect
        self._hashed = set[Digest](), set[Digest]()  # lately, and a while before that
        self._hashed_since_s = now_s()
        self.unreadable: dict[Digest, _Finding] = {}
        self._dying: Counter[Digest] = Counter()
        self._changing: Counter[Digest] = Counter()  # their files are being written or deleted
        self._changed_meanwhile: list[set[Digest]] = []  # for each `reconcile` under way
        self._arriving_bytes = 0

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

    @contextlib.contextmanager
    def _changing_files(self, digests: Sequence[Digest]) -> Iterator[None]:
        self._changing.update(digests)
        for changed in self._changed_meanwhile:
            changed.update(digests)
        try:
            yield
        finally:
            self._changing -= Counter(digests)

    def _rows(self, digests: Sequence[Digest]) -> list[Row]:
        self.index.check_present()
        marks = ",".join("?" * len(digests))
        return [Row(*row) for row in self.index.query(f"SELECT * FROM chunks WHERE digest IN ({marks})", digests)]

    @property
    def stored_bytes(self) -> int:
        return max(0, self.index.size_bytes)

    def free_bytes(self) -> int:
        with _as_store_error():
            limits = [self._blobs.free_bytes()]
        if self._quota_bytes is not None:
            limits.append(self._quota_bytes - self.stored_bytes)
        return max(0, min((limit for limit in limits if limit is not None), default=1 << 60))

    def doubt(self, digest: Digest) -> str | None:
        """For a chunk that was not found: why it may be here all the same."""
        if finding := self.unreadable.get(digest):
            return f"it cannot read {digest[:16]}: {finding.error}"
        return None if self.is_sure else "it is still checking its disk"

    # Reading and checking

    def _read_copy(self, row: Row, *, cached: bool = True) -> _Finding:
        """Only the second try is believed: a cache may hold a wrong page, or a stale "no such file"."""
        if row.blob is None:
            is_whole = isinstance(row.data, bytes) and (digest_of(row.data), len(row.data)) == (row.digest, row.size)
            return _Finding(row, row.data) if is_whole else _Finding(row, damaged=True)
        finding = _Finding(row, absent=True)
        for use_cache in (cached, False) if row.owns_blob else ():
            try:
                data = self._blobs.read(row.blob, cached=use_cache)
            except OSError as error:
                finding = _Finding(row, absent=True) if error.errno == errno.ENOENT else _Finding(row, error=error)
                continue
            if digest_of(data) == row.digest:
                return _Finding(row, data) if len(data) == row.size else _Finding(row, absent=True)
            finding = _Finding(row, damaged=True)
        return finding

    def _check_copy(self, row: Row, rely: bool) -> _Finding:
        """A blob is read again if it was rewritten or unreadable, or is to be relied on and was not hashed lately."""
        stamp = None
        if row.blob and row.owns_blob:
            with contextlib.suppress(OSError):
                stamp = self._blobs.stamp(row.blob)
            is_plausible = isinstance(row.size, int) and 0 <= row.size <= MAX_CHUNK_BYTES
            is_trusted = not rely or self._blobs.checks_itself or any(row.digest in each for each in self._hashed)
            if stamp and stamp == row.stamp and is_plausible and is_trusted and row.digest not in self.unreadable:
                return _Finding(row)
        finding = self._read_copy(row, cached=False)
        return finding._replace(data=finding.data and b"", new_stamp=None if stamp == row.stamp else stamp)

    def _note_hashed(self, digests: Iterable[Digest]) -> None:
        if len(self._hashed[0]) > _MOST_TRUSTED or now_s() > self._hashed_since_s + _TRUSTED_S:
            self._hashed, self._hashed_since_s = (set(), self._hashed[0]), now_s()
        self._hashed[0].update(digests)

    async def _act_on(self, findings: Sequence[_Finding]) -> None:
        for finding in findings:
            if finding.error:
                if not self.unreadable:
                    log.warning("a chunk cannot be read, and is kept: %s", finding.error)
                self.unreadable[finding.row.digest] = finding
            else:
                self.unreadable.pop(finding.row.digest, None)
        self._note_hashed(finding.row.digest for finding in findings if finding.row.blob and finding.data is not None)
        self.has_seen_damage |= any(finding.damaged for finding in findings)
        gone = [finding.row for finding in findings if finding.absent or finding.damaged]
        stamps = [(each.new_stamp, *each.row[:3:2]) for each in findings if each.is_whole and each.new_stamp]
        with contextlib.suppress(StoreError):  # a full disk; what is gone reads as absent all the same
            if gone:
                self.collector.note_lost()
                log.warning("dropping damaged or missing copies", extra={"count": len(gone), "first": gone[0].digest})
                await self._delete(gone, [finding.row for finding in findings if finding.damaged])
            if stamps:
                sql = "UPDATE chunks SET stamp = ? WHERE digest = ? AND blob = ?"
                await self.index.change(lambda db: db.executemany(sql, stamps).rowcount)

    async def read(self, digests: Sequence[Digest], *, cached: bool = True) -> dict[Digest, Data]:
        """Those that are here and whole, up to MAX_CHUNK_BYTES in all. Ask `doubt` about the others."""

        def read() -> list[_Finding]:
            findings, room_bytes = list[_Finding](), MAX_CHUNK_BYTES
            for row in self._rows(digests):
                if findings and not (isinstance(row.size, int) and row.size <= room_bytes):
                    continue
                findings.append(finding := self._read_copy(row, cached=cached))
                room_bytes -= len(finding.data or b"")
            return findings

        findings = await self._off_loop(read)
        await self._act_on(findings)
        return {finding.row.digest: finding.data for finding in findings if finding.data is not None}

    async def sizes(self, digests: Sequence[Digest], *, rely: bool = False) -> dict[Digest, int]:
        """Of those chunks that are here and look whole. Ask `doubt` about the others.

        `rely`: the answer stands in for a write, or makes something count, so silent damage must not pass.
        """
        sizes: dict[Digest, int] = {}

        async def check(batch: Sequence[Digest]) -> None:
            findings = await self._off_loop(lambda: [self._check_copy(row, rely) for row in self._rows(batch)])
            await self._act_on(findings)
            sizes.update((finding.row.digest, finding.row.size) for finding in findings if finding.is_whole)

        await for_each(batches([d for d in digests if d not in self._dying], _ROWS_AT_ONCE), check, 4)
        return sizes

    async def indexed(self, digests: Sequence[Digest]) -> list[Digest]:
        """Those that were here and readable when last looked at. It asks nothing of the disk or the bucket."""
        self.index.check_present()
        sql = f"SELECT digest FROM chunks WHERE digest IN ({','.join('?' * len(digests))})"
        found = (row[0] for row in await self._off_loop(self.index.query, sql, digests))
        return [digest for digest in found if digest not in self._dying and digest not in self.unreadable]

    async def claim(self, digests: Sequence[Digest], hold: Hold | None, *, rely: bool = True) -> dict[Digest, int]:
        """Like `sizes`, and those chunks then stay as if they had just been written."""
        self.collector.touch(digests, hold)
        sizes = await self.sizes(digests, rely=rely)
        if hold is None or not sizes:
            return sizes

        def hold_present(db: sqlite3.Connection) -> dict[Digest, int]:
            db.executemany(_HOLD, [(*astuple(hold), digest) for digest in sizes])
            present = "SELECT 1 FROM chunks WHERE digest = ?"
            return {digest: size for digest, size in sizes.items() if db.execute(present, (digest,)).fetchone()}

        self.collector.touch(list(sizes), hold)
        return await self.index.change(hold_present)

    async def digests_after(self, digest: str, count: int) -> list[Digest]:
        sql = "SELECT digest FROM chunks WHERE digest > ? ORDER BY digest LIMIT ?"
        return [row[0] for row in await self._off_loop(self.index.query, sql, (digest, count))]

    async def retry_unreadable(self) -> None:
        """Stops at the first batch of which nothing can be read, and begins with another next time."""
        for batch in batches(list(self.unreadable), 16):
            before = {digest: self.unreadable[digest] for digest in batch if digest in self.unreadable}
            await self.sizes(batch)
            for digest in [digest for digest in before if digest in self.unreadable]:
                if (finding := self.unreadable.pop(digest)) is not before[digest]:  # else it has no row any more
                    self.unreadable[digest] = finding
            if all(digest in self.unreadable for digest in batch):
                return

    async def reconcile(self, *, verify: bool = True) -> None:
        """Compares the index with one listing of the blobs, and indexes those that it lacks.

        `verify`: also looks at each chunk whose file is absent or has been rewritten.
        """

        def compare() -> tuple[list[Row], list[Digest]]:
            listed = self._blobs.listing()
            sql = "SELECT digest, size, blob, stamp FROM chunks WHERE blob NOT NULL"
            changed = []
            for row in itertools.starmap(Row, self.index.query(sql, slow=True)):
                found = listed.pop(row.blob, None) if row.blob and row.owns_blob else None
                if found != (row.size, row.stamp):
                    changed.append(row.digest)
            # With no stamp, each is hashed before it is relied on.
            readable = ((digest_in_name(name), size, name) for name, (size, stamp) in listed.items() if stamp)
            return [Row(digest, size, name) for digest, size, name in readable if digest], changed

        self._changed_meanwhile.append(busy := set(self._changing))
        try:
            strays, changed = await self._off_loop(compare)
            strays = [row for row in strays if row.digest not in busy]
        finally:
            self._changed_meanwhile = [other for other in self._changed_meanwhile if other is not busy]
        with self._changing_files([row.digest for row in strays]):
            for batch in batches(strays, 16 * _ROWS_AT_ONCE):
                await self._off_loop(self._blobs.adopt, [row.blob for row in batch])
                await self._insert(list(batch), None, proven=False)
        self.is_sure = True
        if verify:
            await self.sizes([*changed, *(row.digest for row in strays)])

    # Writing

    def require_room(self, size: int) -> int:
        """Returns how much there is."""
        free_bytes = self.free_bytes()
        if size + self._arriving_bytes > free_bytes:
            over_quota = self._quota_bytes is not None and self._quota_bytes - self.stored_bytes <= free_bytes
            limit = f"its quota of {self._quota_bytes:,} bytes is used up" if over_quota else "its disk is full"
            raise StoreError(limit, "full")
        return free_bytes - self._arriving_bytes

    async def write(self, chunks: dict[Digest, Data], hold: Hold | None) -> None:
        """The caller has checked the hashes. A write goes on if its caller gives up, so that the counts stay right."""
        size = sum(map(len, chunks.values()))
        self.require_room(size)
        self._arriving_bytes += size
        await uninterrupted(self._write(chunks, hold, size))

    async def _write(self, chunks: dict[Digest, Data], hold: Hold | None, size: int) -> None:
        inline = self._blobs.inline_below_bytes
        rows = [Row(digest, len(data), None, None, data) for digest, data in chunks.items() if len(data) < inline]
        large = [digest for digest, data in chunks.items() if len(data) >= inline]

        async def write_blob(digest: Digest) -> None:
            name, stamp = await self._off_loop(self._blobs.write, digest, chunks[digest])
            rows.append(Row(digest, len(chunks[digest]), name, stamp))

        with self._changing_files(large):
            try:
                for outcome in await asyncio.gather(*map(write_blob, large), return_exceptions=True):
                    if outcome:
                        raise outcome
                await self._insert(rows, hold)
            except StoreError as error:
                if error.code == "full":  # after any other error, the index may name them
                    await self._delete_blobs(rows)
                raise
            finally:
                self._arriving_bytes -= size

    async def _insert(self, rows: list[Row], hold: Hold | None, *, proven: bool = True) -> None:
        """Leaves in `rows` those that it has not dealt with. `proven`: their hashes have just been checked."""

        def insert(db: sqlite3.Connection) -> list[Row]:
            self._unsettled += [row.blob for row in rows if row.blob]
            if hold:
                db.executemany(_HOLD, [(*astuple(hold), row.digest) for row in rows])
            return [row for row in rows if not db.execute(_INSERT, row).rowcount]

        for _ in range(_INSERT_ATTEMPTS):
            self.collector.touch(offered := [row.digest for row in rows], hold)
            duplicates = await self.index.change(insert)
            self.collector.note_added((Counter(offered) - Counter(row.digest for row in duplicates)).keys())
            self._note_hashed({row.digest for row in rows if row.blob and proven} - {row.digest for row in duplicates})
            rows[:] = duplicates
            whole = await self.sizes([row.digest for row in rows], rely=True)  # a damaged copy must give way
            spare = [row for row in rows if row.digest in whole]
            blocked = [row for row in rows if row.digest not in whole and row.digest in self.unreadable]
            rows[:] = [row for row in rows if row.digest not in whole and row.digest not in self.unreadable]
            await self._delete_blobs(spare)
            if blocked and proven:
                rows += await self._replace_unreadable(blocked)
            if not rows:
                return
        raise StoreError("it cannot replace a damaged copy")

    async def _replace_unreadable(self, rows: list[Row]) -> list[Row]:
        """Returns those whose old copy has gone or been replaced meanwhile."""
        old = {row.digest: self.unreadable[row.digest].row for row in rows if row.digest in self.unreadable}

        def replace(db: sqlite3.Connection) -> list[Row]:
            return [
                row
                for row in rows
                if row.digest in old and db.execute(_REPLACE, (*row[2:], row.digest, old[row.digest].blob)).rowcount
            ]

        replaced = {row.digest for row in await self.index.change(replace)}
        for digest in old:
            self.unreadable.pop(digest, None)
        await self._delete_blobs([old[digest] for digest in replaced])
        return [row for row in rows if row.digest not in replaced]

    # Deleting

    async def _delete_blobs(self, rows: Sequence[Row]) -> None:
        """One that cannot be deleted now is found again by `reconcile`."""

        async def delete(row: Row) -> None:
            with contextlib.suppress(StoreError):
                await self._off_loop(self._blobs.delete, row.blob)

        await for_each([row for row in rows if row.owns_blob], delete, 4)

    async def _delete_garbage(self, rows: Sequence[tuple[Digest, int, str | None]]) -> int:
        garbage = [Row(*row) for row in rows]
        return await self._delete(garbage, garbage, unread=True)

    async def _delete(self, rows: Sequence[Row], with_files: Sequence[Row], *, unread: bool = False) -> int:
        """Returns the bytes freed. `unread`: the rows were listed without their data."""

        def delete(db: sqlite3.Connection) -> int:
            # A whole copy may have replaced a damaged one since that was read. A damaged name is no longer the text
            # that was read from it, so any name that is not this chunk's is taken to match.
            sql = """DELETE FROM chunks WHERE digest = ?1 AND (blob IS ?2 OR NOT instr(blob, ?1) OR ?2 LIKE '%\ufffd%')
                AND (?3 OR data IS ?4 OR typeof(data) NOT IN ('blob', 'null'))"""
            gone = [row for row in rows if db.execute(sql, (row.digest, row.blob, unread, row.data)).rowcount]
            return sum(row.size for row in gone if isinstance(row.size, int))

        digests = [row.digest for row in rows]
        with self._changing_files(digests):
            self._dying.update(digests)
            try:
                freed_bytes = await self.index.change(delete)
            except StoreError as error:
                if error.code != "full":
                    raise
                await self._delete_blobs(with_files)  # makes room for the index to record it
                freed_bytes = await self.index.change(delete)
            finally:
                self._dying -= Counter(digests)
            for digest in digests:
                self.unreadable.pop(digest, None)
            await self._delete_blobs(with_files)
        return freed_bytes
