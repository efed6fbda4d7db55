"""Room set aside for a database, so that a `remove` can be recorded on a disk that others have filled.

Without it, the deletion that would make room waits for a commit that waits for room.
"""

import contextlib
import math
import os
import shutil
import sqlite3
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from towline.host.clock import now_s
from towline.host.sqlite import create_private, is_full

_LEAST_BYTES, _MOST_BYTES = 4 << 20, 256 << 20  # and between them, a quarter of the database's size
_STEP_BYTES = 256 << 10  # it is given up a little at a time, since whoever fills the disk may take what is free
_REFILL_EVERY_S = 60.0

T = TypeVar("T")


class Ballast:
    """A file beside the database. Every call blocks."""

    def __init__(self, database: Path) -> None:
        self._database, self._path = database, database.with_suffix(".ballast")
        self._refill_at_s = -math.inf

    def commit(self, db: sqlite3.Connection, transaction: Callable[[], T], *, may_use: bool = True) -> T:
        """Runs `transaction`, and on a full disk again with more room, for as long as there is some to give."""
        step_bytes = 0
        while True:
            try:
                result = transaction()
            except sqlite3.Error as error:
                if not (may_use and is_full(error)) or (step_bytes and not self._give_up(step_bytes)):
                    raise
                step_bytes = 2 * step_bytes or _STEP_BYTES
                self._refill_at_s = now_s() + _REFILL_EVERY_S
                with contextlib.suppress(sqlite3.Error):  # the log then begins again, and needs no new room
                    db.execute("PRAGMA wal_checkpoint(RESTART)")
            else:
                self._refill()
                return result

    def _give_up(self, size_bytes: int) -> bool:
        with contextlib.suppress(OSError):
            if had_bytes := self._path.stat().st_size:
                os.truncate(self._path, max(0, had_bytes - size_bytes))
                return True
        return False

    def _refill(self) -> None:
        """With random bytes, since a file system may compress zeros."""
        if now_s() < self._refill_at_s:
            return
        self._refill_at_s = now_s() + _REFILL_EVERY_S
        with contextlib.suppress(OSError):
            create_private(self._path)
            wanted_bytes = min(max(self._database.stat().st_size // 4, _LEAST_BYTES), _MOST_BYTES)
            lacking_bytes = min(wanted_bytes - self._path.stat().st_size, _LEAST_BYTES)  # so that no commit waits long
            if 0 < 2 * lacking_bytes < shutil.disk_usage(self._path).free:
                with self._path.open("ab") as file:
                    file.write(os.urandom(lacking_bytes))
