"""Compares plain files with the digests of their pieces. Its calls block."""

import contextlib
import errno
import itertools
import os
from collections.abc import Iterable

from blake3 import blake3

from towline.store.api import digest_of
from towline.store.in_place import count_pieces, digest_at
from towline.store.server.site_files import closing, open_file, read_piece

NO_HARD_LINKS = (errno.EPERM, errno.EOPNOTSUPP, errno.ENOSYS)


def in_the_way() -> OSError:
    return FileExistsError(errno.EEXIST, "Something that the job has not delivered is in the way. Move that elsewhere")


def hashed_name(path: bytes, detail: bytes) -> bytes:
    return blake3(path + b"\0" + detail).hexdigest(16).encode()


def digests_in(pieces: bytes) -> list[tuple[int, str]]:
    """Each with its number."""
    return list(enumerate(itertools.takewhile(bool, (digest_at(pieces, number) for number in itertools.count()))))


def has_pieces(fd: int, digests: Iterable[tuple[int, str]]) -> bool:
    return all(digest_of(read_piece(fd, number)) == digest for number, digest in digests)


def sync_and_check(fd: int, digests: Iterable[tuple[int, str]]) -> None:
    """Reads what has been written back from the disk."""
    os.fsync(fd)
    os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
    if not has_pieces(fd, digests):
        raise OSError(errno.EIO, "The disk gave back other bytes than were written")


def _is_untouched(before: os.stat_result, now: os.stat_result) -> bool:
    fields = "st_ino", "st_size", "st_mtime_ns", "st_ctime_ns"
    return all(getattr(before, name) == getattr(now, name) for name in fields)


def holds(at: int, path: bytes, pieces: bytes, known: os.stat_result | None = None) -> os.stat_result | None:
    """The file's status, if it has just that content. `known`, an earlier answer, saves reading an untouched file."""
    with contextlib.suppress(FileNotFoundError):
        for _ in range(3):  # a file that was touched while it was read has to be read again
            with closing(open_file(at, path)) as fd:
                status, digests = os.fstat(fd), digests_in(pieces)
                if known and _is_untouched(known, status):
                    return status
                if count_pieces(status.st_size) != len(digests) or not has_pieces(fd, reversed(digests)):
                    return None
                known = status
    return None
