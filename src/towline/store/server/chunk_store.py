"""Reads, checks and writes the chunks that one server holds, and decides which copy of each to believe.

A chunk is in the index only after its bytes are fsynced. Deleting needs proof:

- A copy is damaged only if two reads succeed with the wrong hash. It is then dropped, so that it is copied back.
- A copy whose file is absent loses its row. Nothing is unlinked, and `reconcile` takes the file back if it returns.
- A copy that cannot be read is `unreadable`. It stays, and gives way only to a whole copy of the same chunk.

The server says that it lacks a chunk only if its index is checked, and it `is_sure` that the index covers the disk.
Every claim and write tells `collection.py` first.
"""

import asyncio
import contextlib
import functools
import logging
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

from towline.host.clock import now_s
from towline.host.tasks import batches, for_each, uninterrupted
from towline.protocol.base import Digest
from towline.protocol.store import Hold
from towline.store.api import MAX_CHUNK_BYTES, Data, StoreError
from towline.store.server.blobs import Blobs, Row
from towline.store.server.chunk_table import ChunkTable
from towline.store.server.collection import Collector
from towline.store.server.fence import SET_ASIDE, halt_id
from towline.store.server.index import Change
from towline.store.server.inspection import TRUSTED_FOR_CUTS_S, TRUSTED_S, Finding, Inspector
from towline.store.server.medium import Medium
from towline.store.server.packs import Packs
from towline.store.server.read_batch import ReadBatch
from towline.store.server.reads import Reads
from towline.store.server.room import Room
from towline.store.server.verifier import Verifier

_ROWS_AT_ONCE = 256
_FEW_ROWS, _TINY_BYTES = 16, 32 << 10
_INSERT_ATTEMPTS = 5

Look = Callable[[Row, ReadBatch], Finding | None]
log = logging.getLogger(__name__)


def _is_tiny(row: Row) -> bool:
    """Such a chunk came with its row, and is hashed sooner than a thread could be woken."""
    return row.blob is None and isinstance(row.data, bytes) and len(row.data) <= _TINY_BYTES


class ChunkStore:
    def __init__(
        self, path: Path, blobs: Blobs, quota_bytes: int | None, *, suspect: bool = False, owns_folder: bool = True
    ) -> None:
        """Blocks. Follow it with `index.load`, and with `reconcile` to make it sure."""
        self.path, self.blobs, self.owns_folder = path, blobs, owns_folder
        self.table = ChunkTable(path, blobs, suspect=suspect)
        self.index = self.table.index
        self.room = Room(self.index, blobs, quota_bytes)
        self.reads = Reads()
        self.medium = Medium(blobs, self.table, self.reads)
        self.verifier = Verifier()
        self.inspector = Inspector(blobs, self.reads, self.verifier.is_awaited)
        self.packs = Packs(self)
        self.collector = Collector(self.table, self.packs.sweep)
        self._unreadable = self.table.unreadable
        self.is_sure = False
        self.is_index_unchecked = False  # a large one is checked while the server works
        self.why_unsure = "it is still checking its disk"
        self.has_seen_damage = suspect

    async def close(self) -> None:
        await self.table.close()
        self.reads.close()

    def doubt(self, digest: Digest) -> str | None:
        """For a chunk that was not found: why it may be here all the same."""
        if finding := self._unreadable.get(digest):
            return f"it cannot read {digest[:16]}: {finding.error}"
        if digest in self.packs.unindexed:
            return f"it has yet to index {self.packs.unindexed[digest]}"
        if halt_id(self.index):
            return SET_ASIDE
        return None if self.is_sure and not self.is_index_unchecked else self.why_unsure

    # Reading and checking

    def examine(self, rows: Sequence[Row], look: Look, *, reads_all: bool = False) -> list[Finding]:
        """Blocks. Pass its findings to `act_on`. An absent file may have been replaced, so its row is read anew."""
        findings, batch = [], ReadBatch(self.blobs, rows if reads_all else ())
        for row in rows:
            finding = look(row, batch)
            while finding and finding.absent and (now := self.table.rows([row.digest])):
                if now[0].blob == finding.row.blob:
                    break
                finding = look(now[0], batch)
            findings += [finding] if finding else []
        return findings

    async def _examine_and_act(
        self, digests: Sequence[Digest], look: Look, *, reads_all: bool = False
    ) -> list[Finding]:
        examine = functools.partial(self.examine, look=look, reads_all=reads_all)
        if len(digests) > _FEW_ROWS:
            findings = await self.reads.in_thread(lambda: examine(self.table.rows(digests)), digests)
        elif all(map(_is_tiny, rows := await self.table.few_rows(digests))):
            findings = examine(rows)
        else:
            findings = await self.reads.in_thread(lambda: examine(rows), digests)
        await self.act_on(findings)
        return findings

    async def act_on(self, findings: Sequence[Finding]) -> None:
        for finding in findings:
            if finding.error:
                if not self._unreadable:
                    log.warning("a chunk cannot be read, and is kept: %s", finding.error)
                self._unreadable[finding.row.digest] = finding
                self.collector.note_lost()
            else:
                self._unreadable.pop(finding.row.digest, None)
        hashed = [each for each in findings if each.is_whole and each.hashed_at]
        restamped = [each.row._replace(stamp=each.hashed_at) for each in hashed if each.hashed_at != each.row.stamp]
        gone = [finding.row for finding in findings if finding.absent or finding.damaged]
        damaged = [finding.row for finding in findings if finding.damaged]
        self.has_seen_damage |= bool(damaged)
        self.medium.doubts_reads |= any(finding.error or finding.damaged for finding in findings)
        with contextlib.suppress(StoreError):  # a full disk; what is gone reads as absent all the same
            if absent := {each.row.pack for each in findings if each.absent and each.row.pack}:
                await self.packs.forget(sorted(absent))
            if gone:
                self.collector.note_lost()
                log.warning("dropping damaged or missing copies", extra={"count": len(gone), "first": gone[0].digest})
                await self.table.delete(gone, damaged)
                self.collector.note_lost()  # again, since a check may have seen their rows meanwhile
            if restamped:
                await self.table.restamp(restamped)

    def note_copied(self, findings: Sequence[Finding]) -> None:
        """These chunks were read for a copy to another site, so a check that is under way need not wait any longer."""
        self.verifier.note_hashed([finding.row.digest for finding in findings])

    async def survey(self, digests: Sequence[Digest]) -> dict[Digest, tuple[int, float]]:
        """The size and the age of the last hash of each that has a row. The age is infinite if no check is known."""
        rows = [row for row in await self.table.places(digests) if row.digest not in self._unreadable]
        ages_s = {row.digest: self.inspector.hash_age_s(row) for row in rows}
        if forgotten := [digest for digest, age_s in ages_s.items() if age_s == math.inf]:
            ages_s |= await self.table.off_loop(self.table.recorded_hash_ages_s, forgotten)
        return {row.digest: (row.plausible_size, ages_s[row.digest]) for row in rows}

    async def read(
        self, digests: Sequence[Digest], *, cached: bool = True, unchecked: bool = False
    ) -> dict[Digest, Data]:
        """Returns the chunks that are here and whole, up to MAX_CHUNK_BYTES in all. Ask `doubt` about the others."""
        room_bytes = MAX_CHUNK_BYTES

        def look(row: Row, batch: ReadBatch) -> Finding | None:
            nonlocal room_bytes
            if room_bytes < MAX_CHUNK_BYTES and not (isinstance(row.size, int) and row.size <= room_bytes):
                return None
            finding = (
                self.inspector.read_unchecked(row, batch) if unchecked else self.inspector.read(row, cached=cached)
            )
            room_bytes -= len(finding.data or b"")
            return finding

        findings = await self._examine_and_act(digests, look)
        if unchecked:
            self.note_copied(findings)
        return {finding.row.digest: finding.data for finding in findings if finding.data is not None}

    async def sizes(
        self,
        digests: Sequence[Digest],
        hashed_within_s: float = math.inf,
        *,
        afresh: bool = False,
        leaves_to_copy: bool = False,
    ) -> dict[Digest, int]:
        """Returns the sizes of the chunks that are here and look whole. Ask `doubt` about the others.

        With `hashed_within_s`, it reads and hashes each that it has not hashed for that long. Where the storage
        checks itself, that also takes `afresh`. `leaves_to_copy` is as in `Claim`.
        """
        sizes: dict[Digest, int] = {}
        unhashed: dict[Digest, int] = {}
        since_s = now_s() - hashed_within_s

        async def check(some: Sequence[Digest], *, may_defer: bool = False, reads_all: bool = False) -> None:
            ages_s: dict[Digest, float] = {}
            if TRUSTED_FOR_CUTS_S <= hashed_within_s < math.inf:
                ages_s = await self.table.off_loop(self.table.recorded_hash_ages_s, some)

            def look(row: Row, batch: ReadBatch) -> Finding | None:
                is_trusted = self.inspector.is_trusted(row, since_s, afresh=afresh)
                is_trusted |= ages_s.get(row.digest, math.inf) < hashed_within_s
                if may_defer and not is_trusted:
                    unhashed[row.digest] = row.plausible_size
                    return None
                return self.inspector.check(row, batch, must_read=not is_trusted or row.digest in self._unreadable)

            findings = await self._examine_and_act(some, look, reads_all=reads_all)
            sizes.update((finding.row.digest, finding.row.size) for finding in findings if finding.is_whole)

        living = [digest for digest in digests if digest not in self.table.dying]
        await for_each(batches(living, _ROWS_AT_ONCE), lambda batch: check(batch, may_defer=True), 4)
        if unhashed:
            in_order = {digest: unhashed[digest] for digest in living if digest in unhashed}
            left = await self.verifier.run(
                in_order, functools.partial(check, reads_all=True), leaves_to_copy=leaves_to_copy
            )
            await for_each(batches(left, _ROWS_AT_ONCE), check, 4)
        return sizes

    async def glance(self, digests: Sequence[Digest]) -> dict[Digest, int]:
        """Like `claim`, for a hint. It looks at no file, which in S3 would take a request for each pack."""
        self.collector.touch(digests, None)
        possible = [each for each in self.table.presence.possible(digests) if each not in self.table.dying]
        rows = await self.table.places(possible) if possible else []
        return {row.digest: row.plausible_size for row in rows if row.digest not in self._unreadable}

    async def claim(
        self, digests: Sequence[Digest], hold: Hold | None, hashed_within_s: float = TRUSTED_S, **how: bool
    ) -> dict[Digest, int]:
        """Like `sizes`, and those chunks then stay as if they had just been written."""
        self.collector.touch(digests, hold)
        sizes = await self.sizes(digests, hashed_within_s, **how)
        if hold is None or not sizes:
            return sizes
        self.collector.touch(list(sizes), hold)
        return {digest: sizes[digest] for digest in await self.table.hold(list(sizes), hold)}

    async def read_back(self, rows: Sequence[Row]) -> list[Row]:
        """Reads new copies from the disk, and returns the rows of the whole ones."""

        def is_whole(row: Row) -> bool:
            return not row.blob or self.inspector.read(row, cached=False).is_whole

        return await self.reads.in_thread(lambda: list(filter(is_whole, rows)), [row.digest for row in rows])

    # Writing

    async def write(self, chunks: dict[Digest, Data], hold: Hold | None) -> None:
        """The caller has checked the hashes. A write goes on if its caller gives up, so that the counts stay right."""
        await uninterrupted(self.write_files(chunks, lambda rows: self.insert(rows, hold)))

    async def write_files(self, chunks: dict[Digest, Data], index: Callable[[list[Row]], Awaitable[None]]) -> None:
        """Writes a file for each large chunk, and then calls `index` with the rows of all the chunks."""
        inline = self.blobs.inline_below_bytes
        rows = [Row(digest, len(data), None, None, data) for digest, data in chunks.items() if len(data) < inline]
        large = [digest for digest, data in chunks.items() if len(data) >= inline]

        async def write_blob(digest: Digest) -> None:
            with self.medium.writing():
                name, stamp = await self.table.off_loop(self.blobs.write, digest, chunks[digest])
            rows.append(Row(digest, len(chunks[digest]), name, stamp))

        with self.room.reserving(sum(map(len, chunks.values()))), self.table.changing_files(large):
            try:
                for outcome in await asyncio.gather(*map(write_blob, large), return_exceptions=True):
                    if outcome:
                        raise outcome
                await index(rows)
            except StoreError as error:
                if error.code == "full":  # after any other error, the index may name them
                    await self.table.delete_blobs(rows)
                raise

    async def insert(
        self, rows: list[Row], hold: Hold | None, *, proven: bool = True, also: Change[None] | None = None
    ) -> None:
        """Indexes new copies. After an error, `rows` holds only the unindexed. `proven`: they have just been hashed."""
        unreadable = self._unreadable
        for _ in range(_INSERT_ATTEMPTS):
            self.collector.touch(offered := [row.digest for row in rows], hold)
            duplicates = await self.table.add(rows, hold, also)
            self.collector.note_added((Counter(offered) - Counter(row.digest for row in duplicates)).keys())
            rows[:] = duplicates
            if not rows:
                return
            # A damaged copy must give way. Before a proven one is thrown away for it, it is read again.
            whole = await self.sizes([row.digest for row in rows], 0.0 if proven else TRUSTED_S)
            spare = [row for row in rows if row.digest in whole]
            blocked = [row for row in rows if row.digest not in whole and row.digest in unreadable]
            rows[:] = [row for row in rows if row.digest not in whole and row.digest not in unreadable]
            await self.table.delete_blobs(spare)
            if blocked and not proven:  # an unverified copy never displaces another
                blocked = await self.read_back(blocked)
            if blocked:
                old = {row.digest: unreadable[row.digest].row for row in blocked if row.digest in unreadable}
                rows += await self.table.replace(blocked, old)
            if not rows:
                return
        raise StoreError("it cannot replace a damaged copy")
