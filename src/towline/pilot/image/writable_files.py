"""Open files below TOWLINE_WRITABLE. The next node may have the very same file, none, or another of that name.

The same file is used as it is, with the changes made since the cut. Otherwise the saved content takes its place, and
nothing that was there is destroyed. Blocking, so for threads.
"""

import contextlib
import os
import secrets
import threading
from typing import BinaryIO

from towline.pilot.image import sparse
from towline.pilot.image.records import FileStatus, LacksFile

_STEP_BYTES = 1 << 20
_one_at_a_time = threading.Lock()  # several ranks may have the file open


def find_again(path: bytes, flags: int, saved: FileStatus | None, spare: BinaryIO | None) -> bytes | None:
    """The path to open. None: the file is missing, and was empty. Images before version 6 have nothing `saved`."""
    access, nameless = flags & os.O_ACCMODE, spare and b"/proc/self/fd/%d" % spare.fileno()
    with _one_at_a_time:
        if is_there := os.path.exists(path):
            found = os.stat(path)
            only_appends = access == os.O_WRONLY and flags & os.O_APPEND
            if not saved or only_appends or (found.st_ino == saved.inode and found.st_mtime_ns >= saved.modified_ns):
                return path
            if _is_equal(path, nameless) if nameless else found.st_size >= saved.size_bytes:
                return path
        if not nameless:
            if saved.size_bytes if saved else access == os.O_RDWR:
                raise LacksFile(
                    f"the job has {os.fsdecode(path)} open, which is missing or shorter here, and was too large to"
                    " travel with it. Keep the file in $TMPDIR, or keep the job to nodes that share that directory"
                )
            return None
        if is_there and access == os.O_RDONLY:
            return nameless
        try:
            _make(path, nameless, saved, sets_aside=is_there)
        except OSError:  # it cannot be made at this site, and the user has said that its changes may be left behind
            return nameless
    return path


def _is_equal(path: bytes, other_path: bytes) -> bool:
    with open(path, "rb") as file, open(other_path, "rb") as other:
        while (data := file.read(_STEP_BYTES)) == other.read(_STEP_BYTES):
            if not data:
                return True
    return False


def _make(path: bytes, content: bytes, saved: FileStatus | None, *, sets_aside: bool) -> None:
    os.makedirs(os.path.dirname(path), exist_ok=True)
    tag = secrets.token_hex(4).encode()
    draft = os.path.join(os.path.dirname(path), b".towline-" + tag)  # other nodes may be making it too
    with open(draft, "xb") as file:
        try:
            sparse.copy(content, file)
            if saved:
                set_status(file, saved.mode | 0o600, saved.modified_ns)
            if sets_aside and not _is_equal(path, content):
                os.rename(path, path + b".before-restore-" + tag)
            with contextlib.suppress(FileExistsError):
                os.link(draft, path)
        finally:
            os.unlink(draft)


def set_status(file: BinaryIO, mode: int, modified_ns: int) -> None:
    file.flush()
    os.fchmod(file.fileno(), mode)
    os.utime(file.fileno(), ns=(modified_ns, modified_ns))
