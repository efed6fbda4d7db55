"""The site's own file systems, as a store server reaches them.

Users may change the directories there while the server works in them. So a path's links are resolved once, the result
is checked, and it is then opened a name at a time, with no link followed.
"""

import contextlib
import errno
import os
import stat
from collections.abc import Iterator

from towline.protocol.lab import SITE_FILES_VARIABLE
from towline.store.in_place import PIECE_BYTES
from towline.store.server.site_calls import note_progress, unless_stalled
from towline.store.tree import follow_links

_NO_LINK = (errno.EINVAL, errno.ENOENT, errno.ENOTDIR, errno.EACCES, errno.ELOOP, errno.ENAMETOOLONG)


def shown(path: bytes) -> str:
    return path.decode(errors="backslashreplace") or "/"


@contextlib.contextmanager
def closing(fd: int) -> Iterator[int]:
    try:
        yield fd
    finally:
        os.close(fd)
        note_progress()


def open_top() -> int:
    """The lab hides the host's files from its servers, and hands them a descriptor for this purpose."""
    handed = os.environ.get(SITE_FILES_VARIABLE)
    return os.dup(int(handed)) if handed else os.open("/", os.O_PATH)


def real_path(path: bytes) -> bytes:
    """The root is the empty path. Raises OSError if a file system on the way fails."""

    def link_at(place: bytes) -> bytes | None:
        note_progress()
        try:
            return os.readlink(place[1:], dir_fd=top)
        except OSError as error:
            if error.errno not in _NO_LINK:
                raise OSError(error.errno, error.strerror, path) from None
        return None

    with closing(open_top()) as top:
        return follow_links(path, link_at)


def real_root(path: bytes) -> bytes:
    """The same, for a path on a file system that the caller may not need. It also raises OSError if that hangs."""
    return unless_stalled(real_path, path)


def real_root_if_known(path: bytes) -> bytes:
    """A path that is out of reach is taken as it is written. That opens no way through a link."""
    with contextlib.suppress(OSError):
        return real_root(path)
    return path.rstrip(b"/")


def open_directory(at: int, path: bytes, *, made_with: int | None = None) -> int:
    """`made_with` is the mode for the directories that it has to make on the way."""
    fd = os.dup(at)
    for name in filter(None, path.split(b"/")):
        with closing(fd) as parent:
            if made_with is not None and not status_at(parent, name):
                with contextlib.suppress(FileExistsError):
                    os.mkdir(name, made_with, dir_fd=parent)
                sync_names(parent)
            fd = os.open(name, os.O_PATH | os.O_DIRECTORY | os.O_NOFOLLOW, dir_fd=parent)
    return fd


def open_file(at: int, path: bytes, flags: int = os.O_RDONLY) -> int:
    """Raises FileNotFoundError for anything but a regular file."""
    directory, _, name = path.rpartition(b"/")
    with closing(open_directory(at, directory)) as parent:
        if (status := status_at(parent, name)) and not stat.S_ISREG(status.st_mode):
            raise FileNotFoundError(2, "Not a regular file")
        return os.open(name, flags | os.O_NOFOLLOW | os.O_NONBLOCK, 0o600, dir_fd=parent)


def status_at(at: int, name: bytes) -> os.stat_result | None:
    note_progress()
    with contextlib.suppress(FileNotFoundError):
        return os.lstat(name, dir_fd=at)
    return None


def names_in(at: int) -> list[bytes]:
    with closing(os.open(".", os.O_RDONLY, dir_fd=at)) as fd, os.scandir(fd) as entries:
        names = []
        for entry in entries:
            names.append(os.fsencode(entry.name))
            note_progress()
        return names


def sync_names(at: int) -> None:
    with closing(os.open(".", os.O_RDONLY, dir_fd=at)) as fd:
        os.fsync(fd)


def read_piece(fd: int, number: int) -> bytes:
    data = b""
    while more := os.pread(fd, PIECE_BYTES - len(data), number * PIECE_BYTES + len(data)):
        data += more
        note_progress()
    return data
