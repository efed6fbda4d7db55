"""The site's own file systems, as a store server reaches them.

Users may change the directories there while the server works in them. So a path's links are resolved once, the result
is checked, and it is then opened a name at a time, with no link followed.
"""

import asyncio
import contextlib
import os
import stat
from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar, TypeVarTuple

from towline.host.threads import ThreadPool
from towline.protocol.lab import SITE_FILES_VARIABLE
from towline.store.in_place import PIECE_BYTES
from towline.store.server.site_calls import note_progress
from towline.store.tree import follow_links, is_within

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

_threads = ThreadPool(32, "site-files")  # its own, so that a hung file system does not hold up the store's disk


async def in_thread(work: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
    """If it is cancelled, it still waits for the thread, which may be using the caller's descriptors."""
    running = asyncio.get_running_loop().run_in_executor(_threads, work, *arguments)
    try:
        return await asyncio.shield(running)
    except asyncio.CancelledError:
        while not running.done():
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.wait([running])
        running.exception()  # nobody is left to hear of it
        raise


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
    """The root is the empty path."""

    def link_at(place: bytes) -> bytes | None:
        with contextlib.suppress(OSError):
            return os.readlink(place[1:], dir_fd=top)
        return None

    with closing(open_top()) as top:
        return follow_links(path, link_at)


def root_above(real: bytes, roots: Iterable[str]) -> bytes | None:
    return next((root for each in roots if is_within(real, root := real_path(os.fsencode(each)))), None)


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
