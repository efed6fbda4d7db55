"""A server's SQLite database: which chunks it has, the small ones themselves, their holds, and a few facts.

Changes take effect in the order in which they were asked for. All that wait together share one commit, and so one
fsync. Readers see only what is committed.
"""

import asyncio
import logging
import sqlite3
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

from towline.host.disk import sync_directory
from towline.protocol.base import Refusal
from towline.store.api import StoreError

INDEX_VERSION = 1
_SCHEMA = f"""
BEGIN;
CREATE TABLE chunks (digest TEXT PRIMARY KEY, size INTEGER NOT NULL, blob TEXT, stamp TEXT, data BLOB);
CREATE TABLE held (name TEXT, epoch INTEGER, cut INTEGER, digest TEXT, PRIMARY KEY (name, epoch, cut, digest))
    WITHOUT ROWID;
CREATE TABLE facts (key TEXT PRIMARY KEY, value) WITHOUT ROWID;
PRAGMA user_version = {INDEX_VERSION};
COMMIT;
"""

T = TypeVar("T")
Change = Callable[[sqlite3.Connection], T]
log = logging.getLogger(__name__)


def _connect(path: Path) -> sqlite3.Connection:
    # unix-excl locks out other processes and needs no shared memory, which network file systems may lack.
    uri = f"{path.as_uri()}?vfs=unix-excl"
    return sqlite3.connect(uri, uri=True, isolation_level=None, check_same_thread=False, timeout=5)


def _is_damage(error: sqlite3.Error) -> bool:
    return getattr(error, "sqlite_errorcode", 0) & 0xFF in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)


def _open_sound(path: Path) -> sqlite3.Connection | None:
    db = _connect(path)
    try:
        db.executescript("PRAGMA auto_vacuum = FULL; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL")
        db.execute(f"PRAGMA journal_size_limit = {16 << 20}")
        version = db.execute("PRAGMA user_version").fetchone()[0]
        if version not in (0, INDEX_VERSION):
            raise Refusal(f"{path} has version {version}; this Towline reads {INDEX_VERSION}")
        if version == 0:
            db.executescript(_SCHEMA)
        if db.execute("PRAGMA quick_check(1)").fetchone()[0] == "ok":
            return db
    except sqlite3.Error as error:
        if not _is_damage(error):
            db.close()
            raise OSError(f"cannot open {path}: {error}") from None
    db.close()
    return None


class Index:
    def __init__(self, path: Path, before_commit: Callable[[], None]) -> None:
        """Blocks. A damaged database is set aside: its chunks then count as lost, and are copied back."""
        while (db := _open_sound(path)) is None:
            log.error("the index is damaged; starting a new one", extra={"path": path})
            path.replace(path.with_suffix(".damaged"))
            path.with_name(f"{path.name}-wal").unlink(missing_ok=True)
        sync_directory(path.parent)
        self.broken = False  # it must be opened again
        self._path = path
        self._inode = path.stat().st_ino
        self._before_commit = before_commit
        self._writer, self._reader = db, _connect(path)
        self._reading = threading.Lock()
        self._thread = ThreadPoolExecutor(1, "index")
        self._waiting: list[tuple[Change[Any], asyncio.Future[Any]]] = []  # bounded by the requests in progress
        self._committer: asyncio.Task[None] | None = None

    def check_present(self) -> None:
        """An open database goes on working after its file is deleted, and would then promise what no disk holds."""
        try:
            self.broken |= self._path.stat().st_ino != self._inode
        except FileNotFoundError:
            self.broken = True
        if self.broken:
            raise StoreError(f"{self._path} was removed or damaged")

    def _failure(self, error: sqlite3.Error) -> StoreError:
        self.broken |= _is_damage(error)
        # SQLite reports a file system's quota as a failed write.
        if getattr(error, "sqlite_errorcode", 0) in (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_WRITE):
            return StoreError(f"its disk is full, or takes no writes ({error})", "full")
        return StoreError(f"{self._path}: {error}")

    def query(self, sql: str, values: Sequence[object] = ()) -> list[Any]:
        """Blocks."""
        try:
            with self._reading:
                return self._reader.execute(sql, values).fetchall()
        except sqlite3.Error as error:
            raise self._failure(error) from None

    def change(self, change: Change[T]) -> asyncio.Future[T]:
        """Takes its place in line at once. The future is done when the change is on disk."""
        future: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        self._waiting.append((change, future))
        if self._committer is None or self._committer.done():
            self._committer = asyncio.create_task(self._commit_waiting())
        return future

    def fact(self, key: str, default: T) -> T:
        """Blocks."""
        rows = self.query("SELECT value FROM facts WHERE key = ?", (key,))
        return rows[0][0] if rows else default

    async def note(self, key: str, value: object) -> None:
        """Gives up on a full disk, which must not stop the collection that would make room."""
        try:
            await self.change(lambda db: db.execute("REPLACE INTO facts VALUES (?, ?)", (key, value)).rowcount)
        except StoreError as error:
            if error.code != "full":
                raise

    async def _commit_waiting(self) -> None:
        while batch := self._waiting:
            self._waiting = []
            changes = [change for change, _ in batch]
            try:
                results = await asyncio.get_running_loop().run_in_executor(self._thread, self._commit, changes)
            except Exception as error:
                for _, future in batch:
                    if not future.done():
                        future.set_exception(error)
            else:
                for (_, future), result in zip(batch, results, strict=True):
                    if not future.done():
                        future.set_result(result)

    def _commit(self, changes: list[Change[Any]]) -> list[Any]:
        try:
            with self._writer:
                self._writer.execute("BEGIN")
                results = [change(self._writer) for change in changes]
                self._before_commit()
        except sqlite3.Error as error:
            raise self._failure(error) from None
        self.check_present()
        return results

    async def close(self) -> None:
        if self._committer:
            await self._committer
        self._thread.shutdown()
        with self._reading:
            self._reader.close()
        self._writer.close()
