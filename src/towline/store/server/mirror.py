"""Keeps a copy of a lone coordinator's records in the server's index, as `protocol/mirror.py` lays down."""

import sqlite3

from towline.protocol.mirror import (
    MIRROR_PAGE_BYTES,
    MirrorMark,
    MirrorPage,
    MirrorRequest,
    ReadMirror,
    RefillMirror,
    UpdateMirror,
)
from towline.store.api import StoreError
from towline.store.server.index import Index

MIRROR_TABLES_VERSION = 1
_TABLES = (
    "mirror (key TEXT PRIMARY KEY, value BLOB NOT NULL)",
    "mirror_draft (key TEXT PRIMARY KEY, value BLOB NOT NULL)",
    "mirror_marks (name TEXT PRIMARY KEY, term INTEGER, revision INTEGER, pages INTEGER)",
)


async def answer_mirror(index: Index, request: MirrorRequest) -> object:
    """A refusal is returned by the change and raised here, since raising would undo the others in its commit."""
    answer = await index.change(lambda db: _answer(db, request))
    if isinstance(answer, StoreError):
        raise answer
    return answer


def _answer(db: sqlite3.Connection, request: MirrorRequest) -> object:
    if (version := db.execute("SELECT value FROM facts WHERE key = 'mirror_version'").fetchone()) is None:
        for table in _TABLES:
            db.execute(f"CREATE TABLE IF NOT EXISTS {table}")
        db.execute("INSERT INTO facts VALUES ('mirror_version', ?)", (MIRROR_TABLES_VERSION,))
    elif version[0] != MIRROR_TABLES_VERSION:
        return StoreError(f"its mirror has version {version[0]}; this Towline reads {MIRROR_TABLES_VERSION}", "invalid")
    row = db.execute("SELECT term, revision FROM mirror_marks WHERE name = 'whole'").fetchone() or (0, 0)
    held = MirrorMark(term=row[0], revision=row[1])
    if isinstance(request, ReadMirror):
        return MirrorPage(mark=held, records={} if request.after is None else _read(db, request.after))
    if (request.mark.term, request.mark.revision) < (held.term, held.revision):
        return StoreError(f"it holds term {held.term}, revision {held.revision}", "fenced")
    return _update(db, held, request) if isinstance(request, UpdateMirror) else _refill(db, request)


def _read(db: sqlite3.Connection, after: str) -> dict[str, bytes]:
    records: dict[str, bytes] = {}
    size_bytes = 0
    rows = db.execute("SELECT key, value FROM mirror WHERE key > ? ORDER BY key", (after,))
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
    changes = request.changes.items()
    db.executemany("REPLACE INTO mirror VALUES (?, ?)", [(key, value) for key, value in changes if value is not None])
    db.executemany("DELETE FROM mirror WHERE key = ?", [(key,) for key, value in changes if value is None])
    _mark(db, "whole", request.mark, 0)
    return True


def _refill(db: sqlite3.Connection, request: RefillMirror) -> StoreError | None:
    mark = request.mark
    draft = db.execute("SELECT term, revision, pages FROM mirror_marks WHERE name = 'draft'").fetchone()
    if request.index == 0:
        db.execute("DELETE FROM mirror_draft")
    elif draft != (mark.term, mark.revision, request.index):
        return StoreError("the refill was interrupted")
    db.executemany("REPLACE INTO mirror_draft VALUES (?, ?)", request.records.items())
    _mark(db, "draft", mark, 0 if request.last else request.index + 1)
    if request.last:
        db.execute("DELETE FROM mirror")
        db.execute("INSERT INTO mirror SELECT * FROM mirror_draft")
        db.execute("DELETE FROM mirror_draft")
        _mark(db, "whole", mark, 0)
    return None


def _mark(db: sqlite3.Connection, name: str, mark: MirrorMark, pages: int) -> None:
    db.execute("REPLACE INTO mirror_marks VALUES (?, ?, ?, ?)", (name, mark.term, mark.revision, pages))
