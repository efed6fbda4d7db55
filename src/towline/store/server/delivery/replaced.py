"""Keeps what is written to a delivered file after a new version has taken its name. Its calls block.

Somebody may have the old version open. So it gets a second name in the job's part of `.towline-delivery` first, beside
a note of its size, time and path. The next round puts it beside the file as NAME.yours if it has been written to, and
otherwise deletes it. One that is seen to be open for writing is put there at once.
"""

import contextlib
import errno
import fcntl
import itertools
import os
import signal

from towline.host.change_times import is_on_nfs
from towline.store.server.delivery.copies import NO_HARD_LINKS, hashed_name
from towline.store.server.site_files import closing, names_in, open_directory, open_file, status_at, sync_names

_FOLDER, _NOTE = b"replaced", b".note"


def _is_open_for_writing(fd: int) -> bool:
    """On this host. NFS refuses leases for other reasons too, but there a write to a deleted file fails."""
    try:
        fcntl.fcntl(fd, fcntl.F_SETSIG, signal.SIGURG)  # which is ignored. Breaking a lease would send a deadly SIGIO
        fcntl.fcntl(fd, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        fcntl.fcntl(fd, fcntl.F_SETLEASE, fcntl.F_UNLCK)
    except OSError as error:
        return error.errno == errno.EAGAIN and not is_on_nfs(fd)
    return False


class Replaced:
    def __init__(self, top: int, state: int) -> None:
        """Takes the destination, and the job's folder in its `.towline-delivery`."""
        self._top, self._state = top, state

    def keep(self, path: bytes, seen: os.stat_result) -> None:
        """For a file that is about to be replaced. It does nothing on a file system without hard links."""
        name, (directory, _, last) = hashed_name(path, b""), path.rpartition(b"/")
        with closing(open_directory(self._state, _FOLDER, made_with=0o700)) as kept:
            self._settle(kept, name, is_due=True)
            os.symlink(b"%d %d %b" % (seen.st_size, seen.st_mtime_ns, path), name + _NOTE, dir_fd=kept)
            try:
                with closing(open_directory(self._top, directory)) as at:
                    os.link(last, name, src_dir_fd=at, dst_dir_fd=kept, follow_symlinks=False)
            except OSError as error:
                os.unlink(name + _NOTE, dir_fd=kept)
                if error.errno not in (errno.ENOENT, *NO_HARD_LINKS):
                    raise

    def put_back(self, path: bytes, at: int, old: os.stat_result) -> bool:
        """Gives that version its name in the folder `at` again, if it was kept."""
        with contextlib.suppress(FileNotFoundError), closing(open_directory(self._state, _FOLDER)) as kept:
            if os.path.samestat(os.lstat(name := hashed_name(path, b""), dir_fd=kept), old):
                os.rename(name, os.path.basename(path), src_dir_fd=kept, dst_dir_fd=at)
                sync_names(at)
                return True
        return False

    def settle(self, *, is_due: bool) -> None:
        """Hands over those that are or were written to. If it `is_due`, it deletes the others."""
        with contextlib.suppress(FileNotFoundError), closing(open_directory(self._state, _FOLDER)) as kept:
            for name in {each.removesuffix(_NOTE) for each in names_in(kept)}:
                with contextlib.suppress(OSError):  # it stays, and the next round tries again
                    self._settle(kept, name, is_due=is_due)
        with contextlib.suppress(OSError):  # it is not empty
            os.rmdir(_FOLDER, dir_fd=self._state)

    def _settle(self, kept: int, name: bytes, *, is_due: bool) -> None:
        if status_at(kept, name):
            note = os.readlink(name + _NOTE, dir_fd=kept) if status_at(kept, name + _NOTE) else b""
            with closing(open_file(kept, name)) as fd:
                is_open, status = _is_open_for_writing(fd), os.fstat(fd)
            is_unchanged = note.startswith(b"%d %d " % (status.st_size, status.st_mtime_ns))
            if note and status.st_nlink == 1 and (is_open or not is_unchanged):
                self._hand_over(kept, name, note.split(b" ", 2)[2])
            elif not is_due:
                return
        for each in (name, name + _NOTE):
            with contextlib.suppress(FileNotFoundError):
                os.unlink(each, dir_fd=kept)

    def _hand_over(self, kept: int, name: bytes, path: bytes) -> None:
        directory, _, last = path.rpartition(b"/")
        with closing(open_directory(self._top, directory, made_with=0o700)) as at:
            names = (last[:200] + b".yours" + b".%d" % count * (count > 1) for count in itertools.count(1))
            os.link(name, next(each for each in names if not status_at(at, each)), src_dir_fd=kept, dst_dir_fd=at)
            sync_names(at)
