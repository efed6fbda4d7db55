"""Telling a damaged SQLite file from one that cannot be read at present. SQLite reports a failed read as corruption."""

import os
import sqlite3
from collections.abc import Callable
from pathlib import Path

from towline.host.disk import sync_directory

# SQLITE_ERROR is what a garbled schema gives. Text that is not UTF-8 gives no code.
_CODES_OF_DAMAGE = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)
_READ_BYTES = 1 << 20


def is_damaged(path: Path, is_sound: Callable[[Path], bool]) -> bool:
    """True only if the check fails twice, and the file can be read whole after each time.

    Raises OSError or sqlite3.Error if it cannot tell. No connection of this process may be open.
    """
    for _ in range(2):
        try:
            if is_sound(path):
                return False
        except UnicodeError:
            pass
        except sqlite3.DatabaseError as error:
            if getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT) & 0xFF not in _CODES_OF_DAMAGE:
                raise
        read_whole(path)
    return True


def read_whole(path: Path) -> None:
    """Reads the file and its log, to raise the OSError that SQLite would hide."""
    for each in filter(Path.exists, (path, _log_of(path))):
        with each.open("rb") as file:
            for offset in range(0, os.fstat(file.fileno()).st_size, _READ_BYTES):
                os.pread(file.fileno(), _READ_BYTES, offset)  # the call that SQLite makes


def move_aside(path: Path, replacement: Path | None = None) -> Path:
    """Keeps the file and its log under another name, which it returns. `replacement` then takes the file's place."""
    kept = path.with_suffix(".damaged")
    for old, new in ((path, kept), (_log_of(path), _log_of(kept))):
        new.unlink(missing_ok=True)
        if old.exists():
            old.rename(new)
    if replacement:
        replacement.rename(path)
    sync_directory(path.parent)
    return kept


def _log_of(path: Path) -> Path:
    return path.with_name(f"{path.name}-wal")
