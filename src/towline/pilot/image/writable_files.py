"""Open files below TOWLINE_WRITABLE. The next node may have the very same file, none, or another of that name.

The same file is used as it is, with the changes made since the cut. Otherwise the saved content takes its place, and
nothing that was there is destroyed or taken from a program that is using it.
Blocking, so for threads.
"""

import contextlib
import errno
import fcntl
import os
import secrets
import shutil
import signal
import threading
from typing import BinaryIO

from towline.pilot.image import sparse
from towline.pilot.image.records import FileStatus, LacksFile, NameInUse

_STEP_BYTES = 1 << 20


class WritableFiles:
    """For the restore of one node. Until `close` it keeps open what it has made, so that others find it in use."""

    def __init__(self) -> None:
        self._one_at_a_time = threading.Lock()  # several ranks may have a file open
        self._made: dict[bytes, BinaryIO] = {}

    def close(self) -> None:
        for file in self._made.values():
            file.close()

    def find_again(self, path: bytes, flags: int, saved: FileStatus | None, spare: BinaryIO | None) -> bytes | None:
        """The path to open. None: the file is missing, and was empty. Images before version 6 have nothing `saved`."""
        access, nameless = flags & os.O_ACCMODE, b"/proc/self/fd/%d" % spare.fileno() if spare else None
        with self._one_at_a_time:
            if (is_there := os.path.exists(path)) and _will_do(path, flags, saved, nameless):
                if saved and nameless and _only_appends(flags) and not _is_same_file(path, saved):
                    _bring_up_to_date(path, nameless)
                return path
            if not nameless:
                if saved.size_bytes if saved else access == os.O_RDWR:
                    raise LacksFile(
                        f"the job has {os.fsdecode(path)} open, which is missing or shorter here, and was too large to"
                        " travel with it. Keep the file in $TMPDIR, or keep the job to nodes that share that directory"
                    )
                return None
            if is_there and (access == os.O_RDONLY or path in self._made):  # the latter: each old node had its own
                return path if access == os.O_WRONLY else nameless
            try:
                self._make(path, nameless, saved, is_there)
            except OSError:  # it cannot be made at this site, and the user has said that its changes may be left behind
                return nameless
            if path not in self._made and not _will_do(path, flags, saved, nameless):
                raise NameInUse(
                    f"the job has {os.fsdecode(path)} open, but on this node another program is using a file of that"
                    " name. Give it a name that no other job uses, or keep it in $TMPDIR"
                )
        return path

    def _make(self, path: bytes, content: bytes, saved: FileStatus | None, is_there: bool) -> None:
        """Leaves the name to a file that is in use, or that another restore has just made."""
        if is_there and _is_in_use(path):
            return
        os.makedirs(os.path.dirname(path), exist_ok=True)
        tag = secrets.token_hex(4).encode()
        with contextlib.ExitStack() as on_failure:
            file = on_failure.enter_context(open(draft := os.path.dirname(path) + b"/.towline-" + tag, "xb"))
            try:
                sparse.copy(content, file)
                if saved:
                    set_status(file, saved.mode | 0o600, saved.modified_ns)
                if is_there and not _is_in_use(path) and not _is_equal(path, content):
                    os.rename(path, path + b".before-restore-" + tag)
                with contextlib.suppress(FileExistsError):
                    os.link(draft, path)
                    self._made[path] = file
                    on_failure.pop_all()
            finally:
                os.unlink(draft)


def _only_appends(flags: int) -> bool:
    return flags & (os.O_ACCMODE | os.O_APPEND) == os.O_WRONLY | os.O_APPEND


def _is_same_file(path: bytes, saved: FileStatus) -> bool:
    found = os.stat(path)
    return found.st_ino == saved.inode and found.st_mtime_ns >= saved.modified_ns


def _will_do(path: bytes, flags: int, saved: FileStatus | None, content: bytes | None) -> bool:
    """Other jobs may be adding to a file that is only appended to, so that one is never set aside."""
    if not saved or _only_appends(flags) or _is_same_file(path, saved):
        return True
    return _is_equal(path, content) if content else os.stat(path).st_size >= saved.size_bytes


def _bring_up_to_date(path: bytes, content: bytes) -> None:
    """An earlier stay on this node has left a log as it was then. Nodes that share it all write the same bytes."""
    with contextlib.suppress(PermissionError):
        if not os.path.isfile(path) or os.path.getsize(path) >= os.path.getsize(content) or _is_in_use(path):
            return
        with open(path, "r+b") as file, open(content, "rb") as saved:
            while data := file.read(_STEP_BYTES):
                if data != saved.read(len(data)):
                    return
            file.seek(saved.tell())
            shutil.copyfileobj(saved, file)


def _is_in_use(path: bytes) -> bool:
    """A lease is granted only on a file that nobody else has open. A file system that has no leases cannot tell."""
    with open(path, "rb") as file:
        try:
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # SIGIO, for a broken lease, would end this process
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        except OSError as error:
            return error.errno != errno.EINVAL
    return False


def _is_equal(path: bytes, other_path: bytes) -> bool:
    with open(path, "rb") as file, open(other_path, "rb") as other:
        while (data := file.read(_STEP_BYTES)) == other.read(_STEP_BYTES):
            if not data:
                return True
    return False


def set_status(file: BinaryIO, mode: int, modified_ns: int) -> None:
    file.flush()
    os.fchmod(file.fileno(), mode)
    os.utime(file.fileno(), ns=(modified_ns, modified_ns))
