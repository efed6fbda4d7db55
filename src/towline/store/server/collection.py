"""One server's part in a collection: which of its chunks may go.

A chunk is deleted only if no root was marked as reaching it, no listed hold has it, and nothing has touched it since
the collection began.

A root with a manifest that no site can find may have named anything. So all the chunks that were here when it was
first missed stay for as long as it must be kept. A row keeps its number, so one for each such root says which.
Files that come back get new rows, although they may be far older, so the numbers are then taken afresh.

Most roots last: inputs, and the outputs of ended jobs. What they reach is marked once, and a sweep of the recent
chunks then leaves it alone. The recent chunks are known only in memory, so after a restart a whole sweep comes first.
"""

import asyncio
import contextlib
import logging
import secrets
import sqlite3
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any

from msgspec.structs import astuple

from towline.host.tasks import batches
from towline.protocol.base import Digest
from towline.protocol.store import Hold
from towline.store.api import StoreError
from towline.store.server.index import Index

_PAGE_ROWS = 4096
_OF_HOLD = "FROM held WHERE name = ? AND epoch = ? AND cut = ?"
_ROWS = "SELECT rowid, digest, size, blob FROM chunks"
_MISSED = "missed/"  # and a root: the highest row number when it was first missed

Delete = Callable[[Sequence[tuple[Digest, int, str | None]]], Awaitable[int]]
SweepPacks = Callable[[Callable[[Hold], bool], Callable[[Digest], bool]], Awaitable[int]]
log = logging.getLogger(__name__)


@dataclass
class Collection:
    ticket: str  # `ID`, or `ID/ID` with that of the last one, if this may build on it
    keep: set[Digest] = field(default_factory=set)  # reached from a root, or touched since it began
    touched: set[Digest] = field(default_factory=set)
    lasting: set[Digest] = field(default_factory=set)  # here, and reached from a lasting root
    holds: set[Hold | None] = field(default_factory=set)  # used since it began, so perhaps too new to be listed
    missed_roots: set[Digest] = field(default_factory=set)

    def give_up(self, surplus: Iterable[Digest]) -> None:
        """Another server of the site keeps these. Whoever has touched one relies on this server's copy."""
        unused = set(surplus) - self.touched
        self.keep -= unused
        self.lasting -= unused


class Collector:
    def __init__(self, index: Index, delete: Delete, sweep_packs: SweepPacks) -> None:
        self._index, self._delete, self._sweep_packs = index, delete, sweep_packs
        self._current: Collection | None = None
        self._recent: set[Digest] = set()
        self._last_swept = ""  # the ID of the collection since which `_recent` is complete
        self._has_lost_chunks = False

    def note_added(self, digests: Iterable[Digest]) -> None:
        """Only for new rows: a lasting chunk that is written again must not become a recent one."""
        self._recent.update(digests)

    def note_lost(self) -> None:
        """A lasting chunk that is lost and written again needs a new mark."""
        self._has_lost_chunks = True

    @contextlib.asynccontextmanager
    async def adopting(self) -> AsyncIterator[None]:
        """For indexing files that were found on the disk. The first step is for a crash, the last for a sweep."""
        await self._forget_missed()
        try:
            yield
        finally:
            await self._forget_missed()

    async def _forget_missed(self, but: Sequence[str] = ()) -> None:
        if keys := [key for key in self._index.facts if key.startswith(_MISSED) and key not in but]:
            await self._index.forget(keys)

    def touch(self, digests: Sequence[Digest], hold: Hold | None) -> None:
        if self._current:
            self._current.keep.update(digests)
            self._current.touched.update(digests)
            self._current.holds.add(hold)

    def begin(self) -> Collection:
        """Begins a collection, which ends any earlier collection."""
        builds_on = f"/{self._last_swept}" if self._last_swept and not self._has_lost_chunks else ""
        self._current = Collection(secrets.token_hex(8) + builds_on)
        self._last_swept, self._has_lost_chunks = "", False
        return self._current

    def find(self, ticket: str) -> Collection:
        if not self._current or self._current.ticket != ticket:
            raise StoreError("it has restarted or begun another collection")
        return self._current

    async def sweep(self, collection: Collection, holds: Sequence[Hold], *, only_recent: bool = False) -> int:
        """Returns the bytes freed."""
        first_cuts = {(hold.name, hold.epoch): hold.cut for hold in sorted(holds, key=lambda hold: -hold.cut)}

        def has_ended(hold: Hold) -> bool:
            is_listed = hold.cut >= first_cuts.get((hold.name, hold.epoch), hold.cut + 1)
            return not is_listed and hold not in collection.holds and self._current is collection

        def read_holds(db: sqlite3.Connection) -> tuple[list[Hold], set[Digest]]:
            db.execute("DELETE FROM held WHERE typeof(name) || typeof(epoch) || typeof(cut) != 'textintegerinteger'")
            known = [Hold(*row) for row in db.execute("SELECT DISTINCT name, epoch, cut FROM held")]
            live = (astuple(hold) for hold in known if not has_ended(hold))
            return known, {row[0] for hold in live for row in db.execute(f"SELECT digest {_OF_HOLD}", hold)}

        try:
            known, held = await self._index.change(read_holds)  # in line, so that it sees every earlier write
        except StoreError as error:
            if error.code != "full":
                raise
            known, held = await self._index.change(read_holds)  # it needs no room, but may have shared a commit
        spared_to = await self._spare_for(collection.missed_roots)
        freed_bytes = 0
        async for rows in self._recent_pages() if only_recent else self._all_pages():
            if self._current is not collection:
                return freed_bytes
            # Never a lasting one, not even for a moment: a request that was sent again makes two sweeps overlap.
            self._recent.update(row[1] for row in rows if row[1] not in collection.lasting)
            garbage = [
                row[1:] for row in rows if row[0] > spared_to and row[1] not in held and row[1] not in collection.keep
            ]
            self._recent.difference_update(row[0] for row in garbage)
            if garbage:
                log.debug("collecting what no root or hold needs", extra={"digests": [row[0] for row in garbage]})
                freed_bytes += await self._delete(garbage)
        if self._current is collection:
            self._recent -= collection.lasting
            freed_bytes += await self._sweep_packs(has_ended, lambda digest: digest not in self._recent)
        if self._current is collection:
            ended = [astuple(hold) for hold in known if has_ended(hold)]
            self._current, self._last_swept = None, collection.ticket.partition("/")[0]
            await self._index.change(lambda db: db.executemany(f"DELETE {_OF_HOLD}", ended).rowcount, frees_room=True)
        return freed_bytes

    async def _spare_for(self, missed_roots: Iterable[Digest]) -> int:
        """Returns the highest row number that one of these roots may have named."""
        index, keys = self._index, [_MISSED + root for root in sorted(missed_roots)]
        await self._forget_missed(but=keys)
        while new := [key for key in keys if key not in index.facts]:
            [(highest,)] = await asyncio.to_thread(index.query, "SELECT coalesce(max(rowid), 0) FROM chunks")
            await asyncio.gather(*(index.put_fact(key, highest, frees_room=True) for key in new))
        return max((index.facts[key] for key in keys), default=0)

    async def _all_pages(self) -> AsyncIterator[list[Any]]:
        after, sql = 0, f"{_ROWS} WHERE rowid > ? ORDER BY rowid LIMIT {_PAGE_ROWS}"
        while rows := await asyncio.to_thread(self._index.query, sql, (after,)):
            after = max(after + 1, rows[-1][0])
            yield rows

    async def _recent_pages(self) -> AsyncIterator[list[Any]]:
        for batch in batches(sorted(self._recent, key=str), _PAGE_ROWS):
            yield await asyncio.to_thread(self._index.query_each, _ROWS + " WHERE digest IN ({})", batch)
