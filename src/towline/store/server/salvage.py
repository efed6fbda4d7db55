"""Takes from a damaged index what is still whole: its small chunks, which exist nowhere else at the site, and holds."""

import asyncio
import contextlib
import itertools
import logging
import sqlite3
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from towline.host.sqlite import read_whole
from towline.store.api import StoreError, digest_of
from towline.store.server.index import Index, connect

_ROWS_AT_ONCE = 256
_MOST_FAILURES = 100_000  # in a row, when stepping over damaged pages

log = logging.getLogger(__name__)


def _rows(db: sqlite3.Connection, sql: str) -> Iterator[Any]:
    """Up to the first damaged page."""
    with contextlib.suppress(sqlite3.DatabaseError, UnicodeError):
        yield from db.execute(sql)


def _small_chunks(db: sqlite3.Connection) -> Iterator[bytes]:
    """Seeks each row afresh, so that one damaged page costs only its own rows."""
    after, failures = 0, 0
    while failures < _MOST_FAILURES:
        try:
            row = db.execute("SELECT rowid, data FROM chunks WHERE rowid > ? LIMIT 1", (after,)).fetchone()
        except (sqlite3.DatabaseError, UnicodeError):
            after, failures = after + 1, failures + 1
            continue
        if row is None:
            return
        after, failures = max(after + 1, row[0]), 0
        if isinstance(row[1], bytes):
            yield row[1]


async def salvage(index: Index) -> None:
    """Copies from a damaged index beside this one, if any. Each start repeats that until no read has failed."""
    damaged = index.path.with_suffix(".damaged")
    try:
        if index.facts.get("salvaged") or not damaged.exists():
            return
        await _copy_rows(damaged, index)
        await asyncio.to_thread(read_whole, damaged)
    except (OSError, sqlite3.Error) as error:
        raise StoreError(f"cannot read {damaged}: {error}") from None
    await index.note("salvaged", 1)
    log.warning("kept what was whole of the damaged index, which may now be deleted", extra={"path": damaged})


async def _copy_rows(damaged: Path, index: Index) -> None:
    """A chunk is named by its hash as it is now, so one that is damaged is only garbage."""
    old = connect(damaged)
    chunks = ((digest_of(data), len(data), data) for data in _small_chunks(old))
    holds = _rows(old, "SELECT name, epoch, cut, digest FROM held")
    for sql, rows in (
        ("INSERT OR IGNORE INTO chunks VALUES (?, ?, NULL, NULL, ?)", chunks),
        ("INSERT OR IGNORE INTO held VALUES (?, ?, ?, ?)", holds),
    ):
        while batch := await asyncio.to_thread(list, itertools.islice(rows, _ROWS_AT_ONCE)):
            await index.change(lambda db: db.executemany(sql, batch).rowcount)  # noqa: B023
    old.close()
