"""Makes a plan's directories, opens the read-only ones for the time of a commit, and sets their modes and times."""

import contextlib
import os
import stat

from towline.client.fetching.plan import Plan, Planner
from towline.client.fetching.record import ModeSet, Record
from towline.store.times import both_times, mtime_of
from towline.store.tree import Directory

_MODE_BITS = 0o3777
WHILE_FILLED = 0o700


class Folders:
    def __init__(self, planner: Planner, plan: Plan) -> None:
        self._planner, self._plan, self._record = planner, plan, planner.record
        self._made: set[bytes] = set()

    def intend(self) -> bool:
        """Enters in the record what is to be made or opened. Returns whether there is any."""
        planner, record, found = self._planner, self._record, self._plan.found
        wanted = [directory.path for directory in self._plan.directories]
        missing = [real for real in wanted if not planner.is_directory(real)]
        record.directories.update(missing)
        record.interim_directories.update(missing if planner.is_interim else ())
        record.modes.update((real, ModeSet(planner.job, -1, WHILE_FILLED)) for real in missing)
        emptied = {os.path.dirname(real) for real in self._plan.removals}
        present = [real for real in (*wanted, *sorted(emptied)) if real in found and planner.is_directory(real)]
        for real in [planner.root] * (planner.root in record.modes and planner.root not in missing) + present:
            if not os.access(real, os.R_OK | os.W_OK | os.X_OK):
                record.opened[real] = stat.S_IMODE(os.lstat(real).st_mode)
        return bool(missing or record.opened)

    def open(self) -> None:
        for real, mode in self._record.opened.items():
            with contextlib.suppress(PermissionError):
                os.chmod(real, mode | 0o700)

    def make(self, real: bytes) -> None:
        self._record.written.pop(real, None)
        os.mkdir(real, WHILE_FILLED)
        self._made.add(real)

    def finish(self) -> None:
        for directory in reversed(self._plan.directories):
            with contextlib.suppress(PermissionError, FileNotFoundError):  # another user's, or a driver has removed it
                self._finish(directory)
        close_opened(self._record)
        if modes := self._planner.root_modes:
            with contextlib.suppress(PermissionError):
                self._apply_chmod(self._planner.root, *modes)

    def _finish(self, directory: Directory) -> None:
        """A submitted directory gets only what the job changed. One that the user made is left as it is."""
        real, sent, before = directory.path, self._planner.sent.get(directory.path), self._plan.found[directory.path]
        if real in self._record.opened:
            os.chmod(real, self._record.opened.pop(real))
        last, mtime_ns = self._record.modes.get(real), directory.mtime_ns
        is_unfinished = last is not None and last.wanted < 0
        if real not in self._made and not is_unfinished and before and sent and isinstance(sent.entry, Directory):
            self._apply_chmod(real, sent.entry.mode, directory.mode)
            mtime_ns = mtime_of(before) if directory.mtime_ns == sent.entry.mtime_ns else mtime_ns
        elif real not in self._record.directories:
            return
        elif last and (
            (mode := os.lstat(real).st_mode) & 0o777 in (last.shown & 0o777, directory.mode & 0o777)
            or (is_unfinished and real in self._record.interim_directories)
        ):
            # Elsewhere, keep the set-group-ID bit inherited from a shared project's folder.
            self._set_mode(real, directory.mode, 0 if self._planner.updates else mode & stat.S_ISGID)
        os.utime(real, ns=both_times(mtime_ns))

    def _apply_chmod(self, real: bytes, sent_mode: int, mode: int) -> None:
        """Makes the job's change of mode once, so that a repeated fetch does not undo the user's next."""
        last = self._planner.last_mode(real)
        if mode != (last.wanted if last else sent_mode):
            self._set_mode(real, mode, 0)

    def _set_mode(self, real: bytes, wanted: int, inherited: int) -> None:
        if stat.S_IMODE(os.lstat(real).st_mode) != (mode := wanted & _MODE_BITS | inherited):
            os.chmod(real, mode)
        self._record.modes[real] = ModeSet(self._planner.job, wanted, mode)


def close_opened(record: Record) -> None:
    """Gives read-only directories their modes back, also after a fetch that was killed."""
    for real, mode in reversed(record.opened.items()):
        with contextlib.suppress(OSError):
            if os.lstat(real).st_mode == stat.S_IFDIR | mode | 0o700:
                os.chmod(real, mode)
    record.opened = {}
