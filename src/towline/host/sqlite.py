"""Keeping SQLite's files private, and telling a damaged one from one that cannot be read at present.

SQLite reports a failed read as corruption.
"""

import contextlib
import logging
import os
import sqlite3
import stat
from collections.abc import Callable
from pathlib import Path

from towline.host.disk import sync_directory

# SQLITE_ERROR is what a garbled schema gives. Text that is not UTF-8 gives no code.
_CODES_OF_DAMAGE = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)
_READ_BYTES = 1 << 20
MAX_VARIABLES = 900  # in one statement: SQLite before 3.32, as on RHEL 8, takes no more than 999

log = logging.getLogger(__name__)


def create_private(path: Path) -> None:
    """Makes the file, if it is missing, for this account alone. SQLite gives its logs the same mode.

    An existing file is never opened, since closing it would release the locks that this process has on it.
    """
    with contextlib.suppress(FileExistsError):
        os.close(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600))


def close_to_others(path: Path) -> None:
    """Mends the modes of a database that an earlier release made, of its logs, and of any damaged one beside it."""
    for name in (path.name, path.with_suffix(".damaged").name):
        for each in (path.with_name(name + ending) for ending in ("", "-wal", "-shm", "-journal")):
            try:
                if (mode := stat.S_IMODE(each.stat().st_mode)) & 0o077:
                    each.chmod(mode & 0o700)
            except FileNotFoundError:
                pass
            except OSError as error:
                log.warning("other accounts may be able to read %s: %s", each, error)


def is_full(error: Exception) -> bool:
    """SQLite reports a file system's quota as a failed write."""
    return getattr(error, "sqlite_errorcode", 0) in (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_WRITE)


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
