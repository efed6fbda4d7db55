"""Keeps a copy of a lone coordinator's records, as `protocol/mirror.py` lays down.

It has a file of its own. So it outlives a damaged index, and the coordinator's commits never wait behind chunks'.
"""

import asyncio
import shutil
import sqlite3
from pathlib import Path

from towline.host.ballast import Ballast
from towline.host.disk import sync_directory
from towline.host.sqlite import is_full
from towline.host.threads import ThreadPool
from towline.protocol.mirror import (
    MIRROR_PAGE_BYTES,
    MirrorMark,
    MirrorPage,
    MirrorRequest,
    ReadMirror,
    RefillMirror,
    UpdateMirror,
)
from towline.protocol.versions import check_version
from towline.store.api import StoreError, invalid
from towline.store.server.index import MIRROR_FILE, Index, open_prepared, set_aside_if_damaged

MIRROR_TABLES_VERSION = 2  # version 1 was in the index
_ROOM_PER_REFILLED_BYTE = 5  # a draft, and then both it and the records in SQLite's log, with their indexes
_SCHEMA = """
PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS records (key TEXT PRIMARY KEY, value BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS draft (key TEXT PRIMARY KEY, value BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS marks (name TEXT PRIMARY KEY, term INTEGER, revision INTEGER, pages INTEGER);
CREATE TABLE IF NOT EXISTS format (version INTEGER);
"""


def _prepare(db: sqlite3.Connection) -> None:
    db.executescript(_SCHEMA)
    # A damaged schema can still be a valid one, with a wrong name in it.
    db.execute("SELECT name, term, revision, pages, version FROM marks, format LIMIT 0")
    db.execute("SELECT key, value FROM records UNION SELECT key, value FROM draft LIMIT 0")


def free_bytes(path: Path) -> int:
    return shutil.disk_usage(path).free


class MirrorFile:
    """The file is opened at the first request, since most servers never get one."""

    def __init__(self, index: Index) -> None:
        self._index, self._path = index, index.path.parent / MIRROR_FILE
        self._ballast = Ballast(self._path)
        self._thread = ThreadPool(1, "mirror")
        self._db: sqlite3.Connection | None = None
        self._inode = 0
        self._is_suspect = False

    async def answer(self, request: MirrorRequest) -> object:
        return await asyncio.get_running_loop().run_in_executor(self._thread, self._transact, request)

    async def close(self) -> None:
        await asyncio.get_running_loop().run_in_executor(self._thread, self._disconnect)
        self._thread.shutdown()

    def _disconnect(self) -> None:
        if self._db:
            self._db.close()
        self._db = None

    def _transact(self, request: MirrorRequest) -> object:
        try:
            db = self._db = self._db or self._connect()
            may_be_refused = isinstance(request, RefillMirror) and request.total_bytes > 0
            if isinstance(request, RefillMirror) and may_be_refused and request.index == 0:
                self._require_room(request.total_bytes)
            answer = self._ballast.commit(db, lambda: self._answer_in(db, request), may_use=not may_be_refused)
            # An open database goes on working after its file is deleted, and would promise what no disk holds.
            if self._path.stat().st_ino != self._inode:
                raise OSError("it has been replaced")
            return answer
        except (sqlite3.Error, OSError, UnicodeError) as error:
            if not is_full(error):
                self._is_suspect = True
                self._disconnect()
            raise StoreError(f"cannot use {self._path}: {error}", "full" if is_full(error) else "unreachable") from None

    def _require_room(self, refilled_bytes: int) -> None:
        """Half a refill would use up the room that updates need."""
        if free_bytes(self._path) < _ROOM_PER_REFILLED_BYTE * refilled_bytes:
            raise StoreError(f"there is no room to write {self._path} afresh", "full")

    def _answer_in(self, db: sqlite3.Connection, request: MirrorRequest) -> object:
        with db:
            db.execute("BEGIN")
            self._check_format(db)
            return _answer(db, request)

    def _connect(self) -> sqlite3.Connection:
        if self._is_suspect:
            set_aside_if_damaged(self._path, _prepare)
        db = open_prepared(self._path, _prepare)
        sync_directory(self._path.parent)
        self._inode, self._is_suspect = self._path.stat().st_ino, False
        return db

    def _check_format(self, db: sqlite3.Connection) -> None:
        if (version := db.execute("SELECT version FROM format").fetchone()) is None:
            self._take_over_from_index(db)
            db.execute("INSERT INTO format VALUES (?)", (MIRROR_TABLES_VERSION,))
        else:
            check_version("its mirror", version[0], MIRROR_TABLES_VERSION, error=invalid)

    def _take_over_from_index(self, db: sqlite3.Connection) -> None:
        """Copies a mirror of version 1 out of the index.

        The old tables stay: copying them again only gives an older state.
        """
        if self._index.query("SELECT 1 FROM sqlite_master WHERE name = 'mirror_marks'"):
            db.executemany("INSERT INTO records VALUES (?, ?)", self._index.query("SELECT key, value FROM mirror"))
            whole = self._index.query("SELECT name, term, revision, pages FROM mirror_marks WHERE name = 'whole'")
            db.executemany("INSERT INTO marks VALUES (?, ?, ?, ?)", whole)


def _answer(db: sqlite3.Connection, request: MirrorRequest) -> object:
    row = db.execute("SELECT term, revision FROM marks WHERE name = 'whole'").fetchone() or (0, 0)
    held = MirrorMark(term=row[0], revision=row[1]) if all(isinstance(each, int) for each in row) else MirrorMark()
    if isinstance(request, ReadMirror):
        return MirrorPage(mark=held, records={} if request.after is None else _read(db, request.after))
    if (request.mark.term, request.mark.revision) < (held.term, held.revision):
        raise StoreError(f"it holds term {held.term}, revision {held.revision}", "fenced")
    if isinstance(request, UpdateMirror):
        return _update(db, held, request)
    _refill(db, request)
    return None


def _read(db: sqlite3.Connection, after: str) -> dict[str, bytes]:
    records: dict[str, bytes] = {}
    size_bytes = 0
    rows = db.execute("SELECT CAST(key AS TEXT), CAST(value AS BLOB) FROM records WHERE key > ? ORDER BY key", (after,))
    for key, value in rows:
        records[key] = value
        size_bytes += len(key) + len(value)
        if size_bytes > MIRROR_PAGE_BYTES:
            break
    rows.close()
    return records


def _update(db: sqlite3.Connection, held: MirrorMark, request: UpdateMirror) -> bool:
    # Within a term the changes may be applied again, as after a lost answer.
    if held.revision != request.base and not (held.term == request.mark.term and held.revision > request.base):
        return False
    if request.only_at not in (None, held):
        return False
    changes = request.changes.items()
    db.executemany("REPLACE INTO records VALUES (?, ?)", [(key, value) for key, value in changes if value is not None])
    db.executemany("DELETE FROM records WHERE key = ?", [(key,) for key, value in changes if value is None])
    _mark(db, "whole", request.mark, 0)
    return True


def _refill(db: sqlite3.Connection, request: RefillMirror) -> None:
    mark = request.mark
    draft = db.execute("SELECT term, revision, pages FROM marks WHERE name = 'draft'").fetchone()
    if request.index == 0:
        db.execute("DELETE FROM draft")
    elif draft != (mark.term, mark.revision, request.index):
        raise StoreError("the refill was interrupted")
    db.executemany("REPLACE INTO draft VALUES (?, ?)", request.records.items())
    _mark(db, "draft", mark, 0 if request.last else request.index + 1)
    if request.last:
        db.execute("DELETE FROM records")
        db.execute("INSERT INTO records SELECT * FROM draft")
        db.execute("DELETE FROM draft")
        _mark(db, "whole", mark, 0)


def _mark(db: sqlite3.Connection, name: str, mark: MirrorMark, pages: int) -> None:
    db.execute("REPLACE INTO marks VALUES (?, ?, ?, ?)", (name, mark.term, mark.revision, pages))
