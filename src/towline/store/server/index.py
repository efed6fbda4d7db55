"""A server's SQLite database: which chunks it has, the small ones themselves, their holds, and a few facts.

Changes take effect in the order in which they were asked for. All that wait together share one commit, and so one
fsync. Readers see only what is committed.

SQLite reports a failed read as corruption, so such a report only makes the index `broken`: it serves nothing until it
has been examined. It is replaced only on proof of damage, and what can still be read of it is kept (`salvage.py`).
A query that makes no progress makes the server hung (`medium.py`), and those that would wait for it fail.
"""

import asyncio
import contextlib
import errno
import functools
import logging
import math
import sqlite3
import threading
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import closing
from pathlib import Path
from typing import Any, TypeVar

from blake3 import blake3

from towline.host.ballast import Ballast
from towline.host.clock import now_s
from towline.host.disk import sync_directory
from towline.host.sqlite import MAX_VARIABLES, create_private, is_damaged, is_full, move_aside
from towline.host.tasks import batches, watched
from towline.host.threads import ThreadPool
from towline.protocol.versions import check_version
from towline.store import spent
from towline.store.api import StoreError
from towline.store.hangs import HUNG_AFTER_S, SURELY_HUNG_S, TIMES_SLOWER

INDEX_VERSION = 3
INDEX_FILE, MIRROR_FILE = "index.sqlite", "mirror.sqlite"  # in the server's `path`
_FULL_VACUUM = 1
_CACHE_BYTES = 32 << 20
_STEPS_OF_PROGRESS = 2000  # of SQLite's machine, or some hundred rows. Each sign takes the interpreter's lock
_LOOK_EVERY_S = 0.25


def _own_size(row: str) -> str:
    """As SQL. A pack counts as a whole, so a chunk in one adds nothing."""
    return f"{row}.size * (instr(coalesce({row}.blob, ''), '@') = 0)"


# Each takes the index from the version at its position to the next.
_MIGRATIONS = [
    """
    CREATE TABLE chunks (digest TEXT PRIMARY KEY, size INTEGER NOT NULL, blob TEXT, stamp TEXT, data BLOB);
    CREATE TABLE held (name TEXT, epoch INTEGER, cut INTEGER, digest TEXT, PRIMARY KEY (name, epoch, cut, digest))
        WITHOUT ROWID;
    CREATE TABLE facts (key TEXT PRIMARY KEY, value) WITHOUT ROWID;
    """,
    f"""
    CREATE TABLE checked_facts (key TEXT PRIMARY KEY, value, checksum BLOB) WITHOUT ROWID;
    INSERT INTO checked_facts SELECT key, value, checksum(key, value) FROM facts;
    CREATE TABLE totals AS SELECT coalesce(sum(size), 0) AS size_bytes, count(*) AS chunks FROM chunks;
    CREATE TABLE packs (name TEXT PRIMARY KEY, size INTEGER) WITHOUT ROWID;
    CREATE INDEX by_blob ON chunks (blob);
    CREATE TRIGGER added AFTER INSERT ON chunks
        BEGIN UPDATE totals SET size_bytes = size_bytes + {_own_size("new")}, chunks = chunks + 1; END;
    CREATE TRIGGER removed AFTER DELETE ON chunks
        BEGIN UPDATE totals SET size_bytes = size_bytes - {_own_size("old")}, chunks = chunks - 1; END;
    CREATE TRIGGER moved AFTER UPDATE OF blob ON chunks
        BEGIN UPDATE totals SET size_bytes = size_bytes + {_own_size("new")} - {_own_size("old")}; END;
    CREATE TRIGGER pack_added AFTER INSERT ON packs BEGIN UPDATE totals SET size_bytes = size_bytes + new.size; END;
    CREATE TRIGGER pack_removed AFTER DELETE ON packs BEGIN UPDATE totals SET size_bytes = size_bytes - old.size; END;
    """,
    """
    CREATE TABLE names (manifest TEXT PRIMARY KEY, keys BLOB, manifests BLOB, checksum BLOB);
    CREATE TABLE hashed (chunk INTEGER PRIMARY KEY, at);
    CREATE TRIGGER unhashed AFTER DELETE ON chunks BEGIN DELETE FROM hashed WHERE chunk = old.rowid; END;
    """,
]
_TOTALS = "SELECT CAST(total(size_bytes) AS INTEGER), CAST(total(chunks) AS INTEGER) FROM totals"
_MISCOUNT = f"""
SELECT CAST(total({_own_size("chunks")}) + (SELECT total(size) FROM packs) AS INTEGER)
    - (SELECT size_bytes FROM totals), count(*) - (SELECT chunks FROM totals)
FROM chunks
"""

T = TypeVar("T")
Change = Callable[[sqlite3.Connection], T]
log = logging.getLogger(__name__)


def connect(path: Path) -> sqlite3.Connection:
    create_private(path)
    # unix-excl locks out other processes and needs no shared memory, which network file systems may lack.
    uri = f"{path.as_uri()}?vfs=unix-excl"
    db = sqlite3.connect(uri, uri=True, isolation_level=None, check_same_thread=False, timeout=5)
    db.text_factory = lambda text: text.decode(errors="replace")  # one damaged row must not fail a whole query
    return db


def checksum(key: object, value: object) -> bytes:
    return blake3(repr((key, value)).encode()).digest(8)


def put_fact(db: sqlite3.Connection, key: str, value: object) -> None:
    db.execute("REPLACE INTO checked_facts VALUES (?, ?, ?)", (key, value, checksum(key, value)))


def _may_be_damage(error: Exception) -> bool:
    code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT) & 0xFF
    return code in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR, sqlite3.SQLITE_IOERR)


def open_prepared(path: Path, prepare: Change[object]) -> sqlite3.Connection:
    db = connect(path)
    try:
        prepare(db)
    except BaseException:
        db.close()
        raise
    return db


def set_aside_if_damaged(path: Path, prepare: Change[object]) -> None:
    """`prepare` raises sqlite3.Error if the schema is not as it should be."""

    def is_sound(path: Path) -> bool:
        with closing(open_prepared(path, prepare)) as db:
            return db.execute("PRAGMA integrity_check(1)").fetchall() == [("ok",)]

    if is_damaged(path, is_sound):
        log.error("%s is damaged, and is kept as %s; starting a new one", path, move_aside(path))


def _migrate(db: sqlite3.Connection, version: int) -> None:
    db.create_function("checksum", 2, checksum)
    with db:
        db.executescript(f"BEGIN; {''.join(_MIGRATIONS[version:])} PRAGMA user_version = {INDEX_VERSION}; COMMIT")


def _prepare(db: sqlite3.Connection, path: Path) -> None:
    """Writes nothing to an index that is up to date, so that it opens on a full disk."""
    if db.execute("PRAGMA auto_vacuum").fetchone()[0] != _FULL_VACUUM:
        db.execute(f"PRAGMA auto_vacuum = {_FULL_VACUUM}")
    db.executescript("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL")
    db.execute(f"PRAGMA journal_size_limit = {16 << 20}")
    version = db.execute("PRAGMA user_version").fetchone()[0]
    check_version(path, version, INDEX_VERSION, oldest=0)
    if version < INDEX_VERSION:
        Ballast(path).commit(db, lambda: _migrate(db, version))  # only a server that runs can empty a full disk
    # A damaged schema can still be a valid one, with a wrong name in it.
    db.execute("SELECT digest, size, blob, stamp, data FROM chunks LIMIT 0")
    db.execute("SELECT name, epoch, cut, digest FROM held LIMIT 0")
    db.execute("SELECT key, value, checksum, size_bytes, chunks FROM checked_facts, totals LIMIT 0")
    db.execute("SELECT chunk, at, manifest, keys, manifests, checksum FROM hashed, names LIMIT 0")
    db.execute("EXPLAIN INSERT INTO chunks VALUES (0, 0, 0, 0, 0)")
    db.execute("EXPLAIN DELETE FROM chunks")
    db.execute("EXPLAIN UPDATE chunks SET blob = 0")
    db.execute("EXPLAIN INSERT INTO packs (name, size) VALUES (0, 0)")
    db.execute("EXPLAIN DELETE FROM packs")
    if not db.execute("SELECT 1 FROM totals").fetchall():
        raise sqlite3.DatabaseError("the index has lost its totals")


def _open_examined(path: Path, suspect: bool) -> sqlite3.Connection:
    prepare = functools.partial(_prepare, path=path)
    try:
        if not suspect:
            try:
                return open_prepared(path, prepare)
            except (sqlite3.Error, UnicodeError) as error:
                if not _may_be_damage(error):
                    raise
        set_aside_if_damaged(path, prepare)
        return open_prepared(path, prepare)
    except (sqlite3.Error, UnicodeError) as error:
        text = f"cannot open {path}: {error}"
        raise (OSError(errno.EIO, text) if _may_be_damage(error) else OSError(text)) from None


class _Querier:
    """A connection that only reads, and for one query at a time."""

    def __init__(self, path: Path) -> None:
        self.db, self.lock = connect(path), threading.Lock()
        self.progress_at_s = math.inf  # of the query under way

    def note_progress(self) -> None:
        self.progress_at_s = now_s()


class Index:
    def __init__(self, path: Path, before_commit: Callable[[], None], *, suspect: bool = False) -> None:
        """Blocks, but reads the whole file only if it is `suspect`. OSError if it cannot be read at present."""
        self._writer = _open_examined(path, suspect)
        sync_directory(path.parent)
        self.broken = False  # it must be opened again, as a suspect
        self.path = path
        self._inode = path.stat().st_ino
        self._before_commit = before_commit
        self._reader, self._scanner, self._checker = _Querier(path), _Querier(path), _Querier(path)
        self._timed = self._reader, self._scanner  # a check gives no sign of progress, and holds up no request
        for querier in self._timed:
            querier.db.set_progress_handler(querier.note_progress, _STEPS_OF_PROGRESS)
        for db in (self._writer, self._scanner.db):  # or one commit's pages, and a large index's inner ones, do not fit
            with contextlib.suppress(sqlite3.Error, UnicodeError):
                db.execute(f"PRAGMA cache_size = -{_CACHE_BYTES >> 10}")
        with contextlib.suppress(sqlite3.Error, UnicodeError):  # or a statement of many rows would write in /tmp
            self._writer.execute("PRAGMA temp_store = MEMORY")
        self._thread = ThreadPool(1, "index")
        self._waiting: list[tuple[Change[Any], asyncio.Future[Any]]] = []  # bounded by the requests in progress
        self._ballast, self._waiting_frees_room = Ballast(path), False
        self._committer: asyncio.Task[None] | None = None
        self.size_bytes, self.chunk_count = 0, 0
        self.facts: dict[str, Any] = {}
        self._commits_s = deque([0.0] * 3, maxlen=3)
        self._committing_since_s = math.inf

    @property
    def lag_s(self) -> float:
        """How long a commit takes. A single slow commit does not count, unless it is still going on."""
        return max(sorted(self._commits_s)[1], now_s() - self._committing_since_s)

    @property
    def committing_since_s(self) -> float:
        """Infinite while no commit is under way."""
        return self._committing_since_s

    @property
    def longest_recent_commit_s(self) -> float:
        return max(self._commits_s)

    @property
    def queries_hung_s(self) -> float:
        """For how long a query has made no progress, if that is too long; or else 0."""
        stalled_s = now_s() - min(querier.progress_at_s for querier in self._timed)
        return stalled_s if stalled_s > max(HUNG_AFTER_S, TIMES_SLOWER * self.longest_recent_commit_s) else 0.0

    def require_answers(self) -> None:
        if self.queries_hung_s > SURELY_HUNG_S:
            raise StoreError("it is hung, since its storage does not answer a read of its index")

    def measure_lag(self) -> None:
        """Makes a commit, unless one is under way, so that `lag_s` shows how the disk is doing now."""
        if self._committer is None or self._committer.done():
            commit = self.change(lambda db: put_fact(db, "timed_at_s", now_s()))
            commit.add_done_callback(lambda _: commit.exception())  # a failure shows at the next real commit

    def load(self) -> None:
        """Blocks. A damaged fact is forgotten, as if the disk were new: a wrong term would refuse every leader."""
        [(self.size_bytes, self.chunk_count)] = self.query(_TOTALS)
        rows = self.query("SELECT key, value, checksum FROM checked_facts")
        self.facts = {key: value for key, value, stored in rows if stored == checksum(key, value)}

    def check_present(self) -> None:
        """An open database goes on working after its file is deleted, and would then promise what no disk holds."""
        try:
            self.broken |= self.path.stat().st_ino != self._inode
        except FileNotFoundError:
            self.broken = True
        except OSError as error:
            raise StoreError(f"cannot read {self.path}: {error.strerror}") from None
        if self.broken:
            raise StoreError(f"{self.path} was removed, or cannot be read")

    def _failure(self, error: Exception) -> StoreError:
        if is_full(error):
            return StoreError(f"its disk is full, or takes no writes ({error})", "full")
        self.broken |= _may_be_damage(error)
        return StoreError(f"cannot read {self.path}: {error}")

    def query(self, sql: str, values: Sequence[object] = (), *, slow: bool = False) -> list[Any]:
        """Blocks. A `slow` query holds up no ordinary one."""
        return self._query(self._scanner if slow else self._reader, sql, values)

    def _query(self, querier: _Querier, sql: str, values: Sequence[object] = ()) -> list[Any]:
        while not querier.lock.acquire(timeout=_LOOK_EVERY_S):
            self.require_answers()  # or the waiters would use up the threads that writes need too
        try:
            querier.note_progress()
            return querier.db.execute(sql, values).fetchall()
        except (sqlite3.Error, UnicodeError) as error:
            raise self._failure(error) from None
        finally:
            querier.progress_at_s = math.inf
            querier.lock.release()

    def query_each(self, sql: str, values: Sequence[object]) -> list[Any]:
        """Blocks. `sql` has `IN ({})` where the values go, of which there may be any number."""
        groups = batches(list(dict.fromkeys(values)), MAX_VARIABLES)
        return [row for group in groups for row in self.query(sql.format(",".join("?" * len(group))), group)]

    async def check(self) -> None:
        """Reads the whole file, while it goes on serving."""
        query = functools.partial(self._query, self._checker)
        if await asyncio.to_thread(query, "PRAGMA integrity_check(1)") != [("ok",)]:
            self.broken = True
        self.check_present()
        if any(miscount := (await asyncio.to_thread(query, _MISCOUNT))[0]):
            correction = "UPDATE totals SET size_bytes = size_bytes + ?, chunks = chunks + ?"
            await self.change(lambda db: db.execute(correction, miscount).rowcount)

    def change(self, change: Change[T], *, frees_room: bool = False) -> asyncio.Future[T]:
        """Takes its place in line at once. The future is done when the change is on disk.

        On a full disk, only a commit with a change that `frees_room` may use the ballast. It is then run again.
        """
        self._waiting_frees_room |= frees_room
        future: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        self._waiting.append((change, future))
        if self._committer is None or self._committer.done():
            self._committer = watched(asyncio.create_task(self._commit_waiting()))
        return future

    async def put_fact(self, key: str, value: object, *, frees_room: bool = False) -> None:
        await self.change(lambda db: put_fact(db, key, value), frees_room=frees_room)
        self.facts[key] = value

    async def note(self, key: str, value: object) -> None:
        """Like `put_fact`, but gives up on a full disk, which must not stop the collection that would make room."""
        try:
            await self.put_fact(key, value)
        except StoreError as error:
            if error.code != "full":
                raise

    async def forget(self, keys: Sequence[str]) -> None:
        sql = "DELETE FROM checked_facts WHERE key = ?"
        await self.change(lambda db: db.executemany(sql, zip(keys)).rowcount, frees_room=True)
        for key in keys:
            self.facts.pop(key, None)

    async def _commit_waiting(self) -> None:
        while batch := self._waiting:
            commit = functools.partial(self._commit, [change for change, _ in batch], self._waiting_frees_room)
            self._waiting, self._waiting_frees_room = [], False
            self._committing_since_s, changed_before = now_s(), self._writer.total_changes
            try:
                results = await asyncio.get_running_loop().run_in_executor(self._thread, commit)
            except Exception as error:
                for _, future in batch:
                    if not future.done():
                        future.set_exception(error)
            else:
                for (_, future), result in zip(batch, results, strict=True):
                    if not future.done():
                        future.set_result(result)
                if self._writer.total_changes != changed_before:  # else it had nothing to sync
                    self._commits_s.append(now_s() - self._committing_since_s)
                    spent.note("commit", self._commits_s[-1])
            self._committing_since_s = math.inf

    def _commit(self, changes: list[Change[Any]], frees_room: bool) -> list[Any]:
        def transaction() -> tuple[list[Any], tuple[int, int]]:
            with self._writer:
                self._writer.execute("BEGIN")
                results = [change(self._writer) for change in changes]
                totals = self._writer.execute(_TOTALS).fetchone()
                self._before_commit()
            return results, totals

        try:
            results, totals = self._ballast.commit(self._writer, transaction, may_use=frees_room)
        except (sqlite3.Error, UnicodeError) as error:
            raise self._failure(error) from None
        self.size_bytes, self.chunk_count = totals
        self.check_present()
        return results

    async def close(self) -> None:
        if self._committer:
            await self._committer
        self._thread.shutdown()
        self._scanner.db.interrupt()
        self._checker.db.interrupt()
        for querier in (self._checker, self._scanner, self._reader):
            with querier.lock:
                querier.db.close()
        self._writer.close()
