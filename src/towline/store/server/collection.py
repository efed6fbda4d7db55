"""One server's part in a collection: which of its chunks may go.

A chunk is deleted only if no listed root reaches it (`reach.py`), no listed hold has it, and nothing has touched it
since the collection began.

A root with a manifest that no site can find may have named anything. So all the chunks that were here when it was
first missed stay for as long as it must be kept. A row keeps its number, so one for each such root says which.
Files that come back get new rows, although they may be far older, so the numbers are then taken afresh.

A sweep looks only at the suspects: chunks that are new, that a root has ceased to reach, or that the last sweep had to
spare. Those are known only in memory, so after a restart, and at each audit, every chunk's key is a suspect.
"""

import asyncio
import contextlib
import functools
import itertools
import logging
import secrets
import sqlite3
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field

from msgspec.structs import astuple

from towline.protocol.base import Digest
from towline.protocol.store import Hold
from towline.store.api import StoreError
from towline.store.server.blobs import Row
from towline.store.server.chunk_table import KEYS_OF_ROWS, ROWS_PER_COMMIT, ChunkTable, parse_keys
from towline.store.server.keys import KEY_DIGITS, Keys, are_among, distinct, pack_keys, packed, unpack_keys
from towline.store.server.names import NameTable
from towline.store.server.reach import CountsLost, Reach

_OF_HOLD = "FROM held WHERE name = ?1 AND epoch = ?2 AND cut = ?3"
_IS_TYPED = "typeof(name) || typeof(epoch) || typeof(cut) = 'textintegerinteger'"
_HELD_PER_COMMIT = 8 * ROWS_PER_COMMIT  # these rows lie side by side
_SORTED_AT_ONCE = 1 << 16
_INLINE_BYTES_PER_COMMIT = 1 << 20  # their pages pass through SQLite's log, for which the least ballast must do
_MISSED = "missed/"  # and a root: the highest row number when it was first missed

SweepPacks = Callable[[Callable[[Hold], bool], Callable[[Sequence[Digest]], bool]], Awaitable[int]]
log = logging.getLogger(__name__)


@dataclass
class Collection:
    ticket: str  # see `BeginCollection`
    is_marked: bool = False  # all that the listed roots reach has been counted
    holders: dict[Digest, set[str]] = field(default_factory=dict)  # of the roots that do not last
    touched: set[Digest] = field(default_factory=set)  # since it began
    holds: set[Hold | None] = field(default_factory=set)  # used since it began, so perhaps too new to be listed
    missed_roots: set[Digest] = field(default_factory=set)
    surplus: set[Digest] = field(default_factory=set)  # needed, but another server of the site keeps them


def _commits(rows: Iterable[tuple[int, Row]]) -> Iterator[list[tuple[int, Row]]]:
    """Chunks in files come first, since deleting one that lies in the index itself needs room before it makes any."""
    batch, inline_bytes = list[tuple[int, Row]](), 0
    for number, row in sorted(rows, key=lambda each: each[1].blob is None):
        batch.append((number, row))
        inline_bytes += row.size if row.blob is None and isinstance(row.size, int) else 0
        if len(batch) == ROWS_PER_COMMIT or inline_bytes >= _INLINE_BYTES_PER_COMMIT:
            yield batch
            batch, inline_bytes = [], 0
    if batch:
        yield batch


class Collector:
    def __init__(self, table: ChunkTable, sweep_packs: SweepPacks) -> None:
        self._table, self._index, self._sweep_packs = table, table.index, sweep_packs
        self.names = NameTable(table.index)
        self.lasting, self.passing = Reach(self.names), Reach(self.names)  # as in `Keep`
        self.lasting_id = ""
        self._current: Collection | None = None
        self._turn = asyncio.Lock()
        self._suspects: list[bytes] = []  # keys
        self._suspects_all = True
        self._losses = secrets.token_hex(4)  # changes with each

    def note_added(self, digests: Iterable[Digest]) -> None:
        self._suspects.append(pack_keys(digests))

    def note_lost(self) -> None:
        """Has the next collection check which roots are whole."""
        self._losses = secrets.token_hex(4)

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
            self._current.touched.update(digests)
            self._current.holds.add(hold)

    def begin(self, *, audit: bool = False) -> Collection:
        """Begins a collection, which ends any earlier collection."""
        self._suspects_all |= audit
        self._current = Collection(f"{secrets.token_hex(8)}/{self.lasting_id}/{self._losses}")
        return self._current

    def find(self, ticket: str) -> Collection:
        if not self._current or self._current.ticket != ticket:
            raise StoreError("it has restarted or begun another collection")
        return self._current

    @contextlib.asynccontextmanager
    async def turn(self, ticket: str) -> AsyncIterator[Collection]:
        """For each step that changes the counts or relies on them. A request may come twice, or late."""
        async with self._turn:
            yield self.find(ticket)

    async def release(self) -> bool:
        """Makes suspects of what the removed roots reached. False if all roots must be resolved again."""
        try:
            released = [*await self.lasting.release(), *await self.passing.release()]
        except CountsLost:
            self.count_afresh()
            return False
        await self._forget_names(released)
        return True

    async def _forget_names(self, manifests: Iterable[Digest]) -> None:
        lasting, passing = self.lasting.uses, self.passing.uses
        await self.names.forget([each for each in manifests if each not in lasting and each not in passing])

    def count_afresh(self) -> None:
        lasting, passing = self.lasting.roots, self.passing.roots
        self.lasting, self.passing, self._suspects_all = Reach(self.names), Reach(self.names), True
        self.lasting.change(lasting, ())
        self.passing.change(passing, ())

    def _not_needed(self, keys: Keys) -> Keys:
        return self.passing.keys.not_named(self.lasting.keys.not_named(keys))

    def needed_among(self, digests: Sequence[Digest]) -> list[Digest]:
        """Blocks."""
        keys = unpack_keys(pack_keys(digests))
        return list(itertools.compress(digests, ~are_among(keys, distinct(self._not_needed(keys)))))

    def _any_lasts(self, digests: Sequence[Digest]) -> bool:
        keys = parse_keys(" ".join(str(digest)[:KEY_DIGITS] for digest in digests))
        return len(self.lasting.keys.not_named(keys)) < len(keys)

    async def sweep_marked(self, ticket: str, holds: Sequence[Hold]) -> int:
        async with self.turn(ticket) as collection:
            if not collection.is_marked:
                raise StoreError("it does not know all that must be kept")
            return await self.sweep(collection, holds)

    async def sweep(self, collection: Collection, holds: Sequence[Hold]) -> int:
        """Returns the bytes freed."""
        first_cuts = {(hold.name, hold.epoch): hold.cut for hold in sorted(holds, key=lambda hold: -hold.cut)}

        def has_ended(hold: Hold) -> bool:
            is_listed = hold.cut >= first_cuts.get((hold.name, hold.epoch), hold.cut + 1)
            return not is_listed and hold not in collection.holds and self._current is collection

        def read_holds() -> tuple[dict[Hold, int], Keys]:
            sql = f"SELECT name, epoch, cut, count(*) FROM held GROUP BY name, epoch, cut HAVING {_IS_TYPED}"
            known = {Hold(*row[:3]): row[3] for row in self._index.query(sql, slow=True)}
            live = (astuple(hold) for hold in known if not has_ended(hold))
            texts = (self._index.query(f"SELECT {KEYS_OF_ROWS} {_OF_HOLD}", hold, slow=True)[0][0] for hold in live)
            return known, distinct(unpack_keys(*(packed(parse_keys(text)) for text in texts)))

        try:
            await self._index.change(lambda _: None)  # so that every earlier write is seen
        except StoreError as error:
            if error.code != "full":  # it needs no room, but may have shared a commit
                raise
        known, held = await self.names.compute(read_holds)
        spared_to = await self._spare_for(collection.missed_roots)
        try:
            freed_bytes = await self._delete_garbage(collection, held, spared_to)
        except StoreError as error:
            if error.code == "full" and self._current is collection:  # this may make room for the next sweep
                await self._sweep_packs(has_ended, self._any_lasts)
            raise
        if self._current is collection:
            freed_bytes += await self._sweep_packs(has_ended, self._any_lasts)
        await self._end_holds(known, has_ended)
        if self._current is collection:
            self._current = None
        return freed_bytes

    async def _gather_suspects(self) -> Keys:
        """Returns those that no root reaches, which are then the first item of `_suspects`."""
        if self._suspects_all:
            await self._forget_names(await self.names.listed())
            keys, after = await self._table.keys_after("")
            self._suspects.append(packed(keys))
            while after:
                keys, after = await self._table.keys_after(after)
                self._suspects.append(packed(await self.names.compute(self._not_needed, keys)))
            self._suspects_all = False

        def sift(parts: list[bytes]) -> Keys:
            freed = self.lasting.keys.take_freed(), self.passing.keys.take_freed()
            return self._not_needed(distinct(unpack_keys(*parts, *freed)))

        keys = await self.names.compute(sift, taken := self._suspects[:])
        self._suspects[: len(taken)] = [packed(keys)]
        return keys

    async def _delete_garbage(self, collection: Collection, held: Keys, spared_to: int) -> int:
        suspects, surplus = await self._gather_suspects(), distinct(unpack_keys(pack_keys(collection.surplus)))
        freed_bytes, spared = 0, list[bytes]()

        async def delete(rows: Sequence[tuple[int, Row]], are_suspects: bool) -> int:
            """On a full disk, in halves. Each is judged afresh, since a chunk may have been used meanwhile."""
            garbage = [row for number, row in rows if number > spared_to and row.digest not in collection.touched]
            garbage = [row for row in garbage if are_suspects or row.digest in collection.surplus]
            if len(garbage) < len(rows):
                spared.append(pack_keys(row.digest for _, row in rows))
            if not garbage or self._current is not collection:
                return 0
            log.debug("collecting what nothing needs", extra={"digests": [row.digest for row in garbage]})
            try:
                return await self._table.delete(garbage, garbage, unread=True)
            except StoreError as error:
                if error.code != "full" or not (half := len(rows) // 2):
                    raise
            return await delete(rows[:half], are_suspects) + await delete(rows[half:], are_suspects)

        for keys in (suspects, surplus):
            is_held = await self.names.compute(are_among, keys, held)
            spared.append(packed(keys[is_held]))
            async for rows in self._rows_of(keys[~is_held]):
                freed_bytes += await delete(rows, are_suspects=keys is suspects)
                if self._current is not collection:
                    return freed_bytes
        self._suspects[0] = b"".join(spared)
        return freed_bytes

    async def _rows_of(self, keys: Keys) -> AsyncIterator[Sequence[tuple[int, Row]]]:
        """In batches for one commit. Rows that were written together share pages, so they are deleted together."""
        for at in range(0, len(keys), _SORTED_AT_ONCE):
            for batch in _commits(await self._table.with_keys(keys[at : at + _SORTED_AT_ONCE])):
                yield batch

    async def _end_holds(self, counts: dict[Hold, int], has_ended: Callable[[Hold], bool]) -> None:
        """Each step is judged as it takes its place in line, since a hold may be used again."""
        sql = f"DELETE {_OF_HOLD} AND digest IN (SELECT digest {_OF_HOLD} LIMIT ?4)"

        def delete(step: list[tuple[object, ...]], db: sqlite3.Connection) -> None:
            db.executemany(sql, step)

        while counts:
            step, room = list[tuple[object, ...]](), _HELD_PER_COMMIT
            while counts and room:
                hold, count = counts.popitem()
                if has_ended(hold):
                    step.append((*astuple(hold), share := min(count, room)))
                    counts.update({hold: count - share} if count > share else {})
                    room -= share
            if step:
                await self._index.change(functools.partial(delete, step), frees_room=True)

    async def _spare_for(self, missed_roots: Iterable[Digest]) -> int:
        """Returns the highest row number that one of these roots may have named."""
        index, keys = self._index, [_MISSED + root for root in sorted(missed_roots)]
        await self._forget_missed(but=keys)
        while new := [key for key in keys if key not in index.facts]:
            [(highest,)] = await self.names.compute(index.query, "SELECT coalesce(max(rowid), 0) FROM chunks")
            await asyncio.gather(*(index.put_fact(key, highest, frees_room=True) for key in new))
        return max((index.facts[key] for key in keys), default=0)
