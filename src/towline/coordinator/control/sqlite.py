"""The control store of a deployment with one coordinator: a SQLite file, synced at every commit.

Each term begins with a check of the file's structure. A damaged one is moved aside, and a new one takes its place.
"""

import asyncio
import contextlib
import fcntl
import logging
import math
import os
import sqlite3
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from towline.coordinator.control.api import Changes, Deposed, Follower
from towline.host.ballast import Ballast
from towline.host.disk import sync_directory
from towline.host.sqlite import close_to_others, create_private, is_damaged, move_aside
from towline.host.threads import ThreadPool
from towline.protocol.versions import check_version

SQLITE_VERSION = 1
RETRY_S = 0.2
_PAGE_RECORDS = 500
# The only record in a file that has replaced a damaged one, so that the file is not taken for a new deployment's.
_REPLACED_KEY = "replaces-a-damaged-file"

log = logging.getLogger(__name__)

T = TypeVar("T")


class SqliteStore:
    """Whoever holds the lock on the directory leads, so a second coordinator on the same disk is a standby."""

    awaited = ""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        sync_directory(directory.parent)
        self._path = directory / "control.sqlite"
        close_to_others(self._path)
        self._ballast = Ballast(self._path)
        self._lock = os.open(directory / "lock", os.O_RDWR | os.O_CREAT, 0o600)
        self._thread = ThreadPool(1, "sqlite")
        self._database: sqlite3.Connection | None = None

    async def campaign(self, above: int = 0, follower: Follower | None = None) -> "SqliteTerm":
        while True:
            try:
                fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                await asyncio.sleep(RETRY_S)
        await self._off_the_loop(self._reopen)
        term = SqliteTerm(self, await self.transact(lambda database: _begin_term(database, above)))
        if follower is not None:
            await follower.absorb(await term.load())
        return term

    def _reopen(self) -> None:
        if self._database:
            self._database.close()
            self._database = None
        if is_damaged(self._path, _check):
            replacement = self._path.with_suffix(".new")
            replacement.unlink(missing_ok=True)
            with contextlib.closing(_open(replacement)) as database:
                database.execute("INSERT INTO records VALUES (?, x'')", (_REPLACED_KEY,))
            log.error("%s is damaged, and is kept as %s", self._path, move_aside(self._path, replacement))

    async def transact(self, work: Callable[[sqlite3.Connection], T]) -> T:
        """Runs `work` in one transaction, off the event loop."""

        def attempt(database: sqlite3.Connection) -> T:
            with database:
                database.execute("BEGIN IMMEDIATE")
                return work(database)

        def run() -> T:
            database = self._database = self._database or _open(self._path)
            return self._ballast.commit(database, lambda: attempt(database))

        return await self._off_the_loop(run)

    async def _off_the_loop(self, work: Callable[[], T]) -> T:
        try:
            return await asyncio.get_running_loop().run_in_executor(self._thread, work)
        except (sqlite3.Error, OSError) as error:
            raise Deposed(f"{self._path}: {error}") from error

    async def close(self) -> None:
        if self._database:
            await asyncio.get_running_loop().run_in_executor(self._thread, self._database.close)
        self._thread.shutdown()
        os.close(self._lock)


class SqliteTerm:
    limit_bytes = math.inf

    def __init__(self, store: SqliteStore, number: int) -> None:
        self.number = number
        self._store = store

    async def load(self) -> dict[str, bytes]:
        """A page at a time, so that commits can go between."""
        records: dict[str, bytes] = {}

        def next_page(database: sqlite3.Connection) -> dict[str, bytes]:
            query = "SELECT key, value FROM records WHERE key >= ? ORDER BY key LIMIT ?"
            rows = database.execute(query, (next(reversed(records), ""), _PAGE_RECORDS))
            return {key: value for key, value in rows if key not in records}

        while page := await self._store.transact(next_page):
            records.update(page)
        return records

    async def commit(self, changes: Changes) -> None:
        def write(database: sqlite3.Connection) -> None:
            self._check(database)
            written = [(key, value) for key, value in changes.items() if value is not None]
            deleted = [(key,) for key, value in changes.items() if value is None]
            database.executemany("INSERT OR REPLACE INTO records VALUES (?, ?)", written)
            database.executemany("DELETE FROM records WHERE key = ?", deleted)

        await self._store.transact(write)

    async def confirm(self) -> None:
        await self._store.transact(self._check)

    async def replicated(self) -> None:
        pass  # see `mirrored`

    async def ended(self) -> None:
        await asyncio.Future()  # the lock is lost only with the process

    async def resign(self) -> None:
        pass

    def _check(self, database: sqlite3.Connection) -> None:
        if database.execute("SELECT number FROM term").fetchone() != (self.number,):
            raise Deposed("a later term has begun")


def _open(path: Path) -> sqlite3.Connection:
    create_private(path)
    database = sqlite3.connect(path, isolation_level=None)
    try:
        _prepare(database, path)
    except BaseException:
        database.close()  # or its lock would keep every later connection out
        raise
    return database


def _prepare(database: sqlite3.Connection, path: Path) -> None:
    database.execute("PRAGMA locking_mode = EXCLUSIVE")  # so that the log needs no shared memory, which NFS lacks
    database.execute("PRAGMA journal_mode = WAL")
    database.execute("PRAGMA synchronous = FULL")
    (version,) = database.execute("PRAGMA user_version").fetchone()
    if version == 0:
        database.executescript(
            f"""BEGIN;
            CREATE TABLE records (key TEXT PRIMARY KEY, value BLOB NOT NULL);
            CREATE TABLE term (number INTEGER NOT NULL);
            INSERT INTO term VALUES (0);
            PRAGMA user_version = {SQLITE_VERSION};
            COMMIT;"""
        )
        sync_directory(path.parent)
    else:
        check_version(path, version, SQLITE_VERSION)


def _check(path: Path) -> bool:
    with contextlib.closing(_open(path)) as database:
        kinds = {(type(key), kind) for key, kind in database.execute("SELECT key, typeof(value) FROM records")}
        return (
            database.execute("PRAGMA integrity_check(1)").fetchall() == [("ok",)]
            and kinds <= {(str, "blob")}
            and database.execute("SELECT typeof(number) FROM term").fetchall() == [("integer",)]
        )


def _begin_term(database: sqlite3.Connection, above: int) -> int:
    database.execute("UPDATE term SET number = max(number, ?) + 1", (above,))
    return int(database.execute("SELECT number FROM term").fetchone()[0])
