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
import math
import sqlite3
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from msgspec.structs import astuple

from towline.host.clock import now_s
from towline.host.tasks import batches, for_each, uninterrupted
from towline.protocol.base import Digest
from towline.protocol.store import Hold
from towline.store.api import MAX_CHUNK_BYTES, Data, StoreError
from towline.store.server.blobs import Blobs, Row, digest_in_name
from towline.store.server.collection import Collector
from towline.store.server.index import Change, Index
from towline.store.server.inspection import TRUSTED_S, Finding, Inspector
from towline.store.server.packs import Packs
from towline.store.server.verifier import Verifier
from towline.store.wire import fit_messages

_DISK_THREADS = 24
_ROWS_AT_ONCE = 256
_INSERT_ATTEMPTS = 5
_HOLD = "INSERT OR IGNORE INTO held VALUES (?, ?, ?, ?)"
_INSERT = "INSERT OR IGNORE INTO chunks VALUES (?, ?, ?, ?, ?)"
_REPLACE = "UPDATE chunks SET blob = ?, stamp = ?, data = ? WHERE digest = ? AND blob IS ?"

T = TypeVar("T")
log = logging.getLogger(__name__)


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
        self.packs = Packs(self, blobs.pack_files) if blobs.pack_files else None
        self.collector = Collector(self.index, self._delete_garbage, self._sweep_packs)
        self._verifier = Verifier()
        self.is_sure = False
        self.has_seen_damage = suspect
        self._inspector = Inspector(blobs)
        self.unreadable: dict[Digest, Finding] = {}
        self._dying: Counter[Digest] = Counter()
        self._changing: Counter[Digest] = Counter()  # their files are being written or deleted
        self._changed_meanwhile: list[set[Digest]] = []  # for each `reconcile` under way
        self._arriving_bytes = 0

    async def close(self) -> None:
        await self.index.close()
        self._threads.shutdown(wait=False, cancel_futures=True)

    async def off_loop(self, work: Callable[..., T], *args: object) -> T:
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

    def _check_copy(self, row: Row, hashed_since_s: float) -> Finding:
        must_read = row.digest in self.unreadable or not self._inspector.is_trusted(row, hashed_since_s)
        return self._inspector.check(row, must_read=must_read)

    def _read_back(self, rows: Sequence[Row]) -> list[Finding]:
        return [self._inspector.check(row, must_read=True) if row.blob else Finding(row) for row in rows]

    def _examine(self, digests: Sequence[Digest], look: Callable[[Row], Finding | None]) -> list[Finding]:
        """A file that is absent may only just have been replaced, so its row is read again."""
        findings = []
        for row in self._rows(digests):
            finding = look(row)
            while finding and finding.absent and (now := self._rows([row.digest])) and now[0].blob != finding.row.blob:
                finding = look(now[0])
            findings += [finding] if finding else []
        return findings

    async def _act_on(self, findings: Sequence[Finding]) -> None:
        for finding in findings:
            if finding.error:
                if not self.unreadable:
                    log.warning("a chunk cannot be read, and is kept: %s", finding.error)
                self.unreadable[finding.row.digest] = finding
            else:
                self.unreadable.pop(finding.row.digest, None)
        hashed = [each for each in findings if each.is_whole and each.hashed_at]
        stamps = [
            (each.hashed_at, each.row.digest, each.row.blob) for each in hashed if each.hashed_at != each.row.stamp
        ]
        gone = [finding.row for finding in findings if finding.absent or finding.damaged]
        damaged = [finding.row for finding in findings if finding.damaged]
        self.has_seen_damage |= bool(damaged)
        if not gone and not stamps:
            return
        with contextlib.suppress(StoreError):  # a full disk; what is gone reads as absent all the same
            if self.packs and (absent := {each.row.pack for each in findings if each.absent and each.row.pack}):
                await self.packs.forget(sorted(absent))
            if gone:
                self.collector.note_lost()
                log.warning("dropping damaged or missing copies", extra={"count": len(gone), "first": gone[0].digest})
                await self._delete(gone, damaged)
            if stamps:
                sql = "UPDATE chunks SET stamp = ? WHERE digest = ? AND blob = ?"
                await self.index.change(lambda db: db.executemany(sql, stamps).rowcount)

    async def read(
        self, digests: Sequence[Digest], *, cached: bool = True, unchecked: bool = False
    ) -> dict[Digest, Data]:
        """Those that are here and whole, up to MAX_CHUNK_BYTES in all. Ask `doubt` about the others."""
        room_bytes = MAX_CHUNK_BYTES

        def look(row: Row) -> Finding | None:
            nonlocal room_bytes
            if room_bytes < MAX_CHUNK_BYTES and not (isinstance(row.size, int) and row.size <= room_bytes):
                return None
            finding = self._inspector.read_unchecked(row) if unchecked else self._inspector.read(row, cached=cached)
            room_bytes -= len(finding.data or b"")
            return finding

        findings = await self.off_loop(self._examine, digests, look)
        await self._act_on(findings)
        if unchecked:
            self._verifier.note_hashed([finding.row.digest for finding in findings if finding.hashed_at])
        return {finding.row.digest: finding.data for finding in findings if finding.data is not None}

    async def sizes(self, digests: Sequence[Digest], hashed_within_s: float = math.inf) -> dict[Digest, int]:
        """Of those chunks that are here and look whole. Ask `doubt` about the others.

        With `hashed_within_s`, it reads and hashes each that it has not hashed for that long.
        """
        sizes: dict[Digest, int] = {}
        unhashed: list[Digest] = []
        since_s = now_s() - hashed_within_s

        def look(row: Row) -> Finding | None:
            if not self._inspector.is_trusted(row, since_s):
                unhashed.append(row.digest)
                return None
            return self._check_copy(row, since_s)

        async def check(batch: Sequence[Digest], look: Callable[[Row], Finding | None]) -> None:
            findings = await self.off_loop(self._examine, batch, look)
            await self._act_on(findings)
            sizes.update((finding.row.digest, finding.row.size) for finding in findings if finding.is_whole)

        def verify(batch: Sequence[Digest]) -> Awaitable[None]:
            return check(batch, lambda row: self._check_copy(row, since_s))

        living = [digest for digest in digests if digest not in self._dying]
        await for_each(batches(living, _ROWS_AT_ONCE), lambda batch: check(batch, look), 4)
        if unhashed:
            left = await self._verifier.run(list(filter(set(unhashed).__contains__, living)), verify)
            await for_each(batches(left, _ROWS_AT_ONCE), verify, 4)
        return sizes

    async def blobs_of(self, digests: Sequence[Digest]) -> dict[Digest, tuple[str, int]]:
        """Names and sizes, unchecked."""
        sql = f"SELECT digest, size, blob FROM chunks WHERE digest IN ({','.join('?' * len(digests))})"
        rows = itertools.starmap(Row, await self.off_loop(self.index.query, sql, digests))
        return {row.digest: (row.blob, row.size) for row in rows if row.blob and row.owns_blob}

    async def indexed(self, digests: Sequence[Digest]) -> list[Digest]:
        """Those that were here and readable when last looked at. It asks nothing of the disk or the bucket."""
        self.index.check_present()
        sql = f"SELECT digest FROM chunks WHERE digest IN ({','.join('?' * len(digests))})"
        found = (row[0] for row in await self.off_loop(self.index.query, sql, digests))
        return [digest for digest in found if digest not in self._dying and digest not in self.unreadable]

    async def claim(
        self, digests: Sequence[Digest], hold: Hold | None, hashed_within_s: float = TRUSTED_S
    ) -> dict[Digest, int]:
        """Like `sizes`, and those chunks then stay as if they had just been written."""
        self.collector.touch(digests, hold)
        sizes = await self.sizes(digests, hashed_within_s)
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
        return [row[0] for row in await self.off_loop(self.index.query, sql, (digest, count))]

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
            pack_names.extend(name for name in listed if name.startswith("p-"))
            sql = "SELECT digest, size, blob, stamp FROM chunks WHERE blob NOT NULL"
            changed = []
            for row in itertools.starmap(Row, self.index.query(sql, slow=True)):
                found = listed.pop(row.blob, None) if row.blob and row.owns_blob else None
                if row.pack and row.owns_blob and row.pack in listed:
                    found = row.size, listed[row.pack][1]
                if found != (row.size, row.stamp):
                    changed.append(row.digest)
            # With no stamp, each is hashed before it is relied on.
            readable = ((digest_in_name(name), size, name) for name, (size, stamp) in listed.items() if stamp)
            return [Row(digest, size, name) for digest, size, name in readable if digest], changed

        pack_names: list[str] = []
        self._changed_meanwhile.append(busy := set(self._changing))
        try:
            strays, changed = await self.off_loop(compare)
            strays = [row for row in strays if row.digest not in busy]
        finally:
            self._changed_meanwhile = [other for other in self._changed_meanwhile if other is not busy]
        with self._changing_files([row.digest for row in strays]):
            for batch in batches(strays, 16 * _ROWS_AT_ONCE):
                await self.off_loop(self._blobs.adopt, [row.blob for row in batch])
                await self.insert(list(batch), None, proven=False)
        if self.packs:
            await self.packs.note_listing(pack_names)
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
        await uninterrupted(self._write(chunks, lambda rows: self.insert(rows, hold)))

    @contextlib.contextmanager
    def reserving(self, size: int, *, is_written: bool = False) -> Iterator[None]:
        """`is_written`: it has its room on the disk already, and only the quota can refuse it."""
        over_quota = (
            self._quota_bytes is not None and self.stored_bytes + self._arriving_bytes + size > self._quota_bytes
        )
        if over_quota or not is_written:
            self.require_room(size)
        self._arriving_bytes += size
        try:
            yield
        finally:
            self._arriving_bytes -= size

    async def unpack(self, rows: Sequence[Row]) -> int:
        """Gives these chunks files of their own: written, synced, read back, and then switched. Returns the bytes."""
        old, moved_bytes = {row.digest: row for row in rows}, 0

        async def switch(new: list[Row]) -> None:
            nonlocal moved_bytes
            findings = await self.off_loop(self._read_back, new)
            if not all(finding.is_whole for finding in findings):
                raise StoreError("a chunk did not read back as it was written")
            left = await self._replace(new, old)
            moved_bytes += sum(row.size for row in new) - sum(row.size for row in left)
            await self._delete_blobs(left)

        sizes = {row.digest: min(row.size, MAX_CHUNK_BYTES) for row in rows if isinstance(row.size, int)}
        for group in fit_messages(sizes):
            await self._write(await self.read(list(group)), switch)
        return moved_bytes

    async def _write(self, chunks: dict[Digest, Data], index: Callable[[list[Row]], Awaitable[None]]) -> None:
        inline, began_s = self._blobs.inline_below_bytes, now_s()
        rows = [Row(digest, len(data), None, None, data) for digest, data in chunks.items() if len(data) < inline]
        large = [digest for digest, data in chunks.items() if len(data) >= inline]

        async def write_blob(digest: Digest) -> None:
            name, stamp = await self.off_loop(self._blobs.write, digest, chunks[digest])
            rows.append(Row(digest, len(chunks[digest]), name, stamp))

        with self.reserving(sum(map(len, chunks.values()))), self._changing_files(large):
            try:
                for outcome in await asyncio.gather(*map(write_blob, large), return_exceptions=True):
                    if outcome:
                        raise outcome
                self._inspector.note_hashed(rows, began_s)
                await index(rows)
            except StoreError as error:
                if error.code == "full":  # after any other error, the index may name them
                    await self._delete_blobs(rows)
                raise

    async def insert(
        self, rows: list[Row], hold: Hold | None, *, proven: bool = True, also: Change[None] | None = None
    ) -> None:
        """Leaves in `rows` those that it has not dealt with. `proven`: their hashes have just been checked."""

        def insert(db: sqlite3.Connection) -> list[Row]:
            self._unsettled += [row.blob for row in rows if row.blob]
            if also:
                also(db)
            if hold:
                db.executemany(_HOLD, [(*astuple(hold), row.digest) for row in rows])
            return [row for row in rows if not db.execute(_INSERT, row).rowcount]

        for _ in range(_INSERT_ATTEMPTS):
            self.collector.touch(offered := [row.digest for row in rows], hold)
            duplicates = await self.index.change(insert)
            self.collector.note_added((Counter(offered) - Counter(row.digest for row in duplicates)).keys())
            rows[:] = duplicates
            if not rows:
                return
            whole = await self.sizes([row.digest for row in rows], TRUSTED_S)  # a damaged copy must give way
            spare = [row for row in rows if row.digest in whole]
            blocked = [row for row in rows if row.digest not in whole and row.digest in self.unreadable]
            rows[:] = [row for row in rows if row.digest not in whole and row.digest not in self.unreadable]
            await self._delete_blobs(spare)
            if blocked and not proven:  # an unverified copy never displaces another
                findings = await self.off_loop(self._read_back, blocked)
                blocked = [finding.row for finding in findings if finding.is_whole]
            if blocked:
                old = {row.digest: self.unreadable[row.digest].row for row in blocked if row.digest in self.unreadable}
                rows += await self._replace(blocked, old)
            if not rows:
                return
        raise StoreError("it cannot replace a damaged copy")

    async def _replace(self, rows: list[Row], old: dict[Digest, Row]) -> list[Row]:
        """Switches to new copies, and deletes the old. Returns those whose old copy has gone meanwhile."""

        def replace(db: sqlite3.Connection) -> list[Row]:
            self._unsettled += [row.blob for row in rows if row.blob]
            return [
                row
                for row in rows
                if row.digest in old and db.execute(_REPLACE, (*row[2:], row.digest, old[row.digest].blob)).rowcount
            ]

        replaced = {row.digest for row in await self.index.change(replace)}
        for row in rows:
            self.unreadable.pop(row.digest, None)
        await self._delete_blobs(
            [old[row.digest] for row in rows if row.digest in replaced and old[row.digest].blob != row.blob]
        )
        return [row for row in rows if row.digest not in replaced]

    # Deleting

    async def _delete_blobs(self, rows: Sequence[Row]) -> None:
        """One that cannot be deleted now is found again by `reconcile`."""

        async def delete(row: Row) -> None:
            with contextlib.suppress(StoreError):
                await self.off_loop(self._blobs.delete, row.blob)

        if self.packs:
            self.packs.note_thinned(row.pack for row in rows if row.pack)
        await for_each([row for row in rows if row.owns_blob and not row.pack], delete, 4)

    async def _sweep_packs(self, has_ended: Callable[[Hold], bool], lasts: Callable[[Digest], bool]) -> int:
        return await self.packs.sweep(has_ended, lasts) if self.packs else 0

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
            return sum(row.size for row in gone if isinstance(row.size, int) and not row.pack)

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
