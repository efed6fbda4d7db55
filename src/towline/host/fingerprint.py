"""The hash of a whole file, which is read once for as long as it stays unchanged."""

import hashlib
import os
import re
from functools import lru_cache

import blake3

Version = tuple[int, int, int, int]
COSTLY_BYTES = 1 << 30
_FIRST_PAGE_BYTES = 4096
_BUILD_NOTE = re.compile(rb"\x7fELF.*\x04\0\0\0.\0\0\0(\x03\0\0\0GNU|\x04\0\0\0Go\0)\0", re.DOTALL)


def version_of(found: os.stat_result) -> Version:
    """What must stay the same for a file to count as unchanged.

    A large file is not read again while this stays the same, so it uses the ctime, which no program can set back.
    """
    changed_ns = found.st_ctime_ns if found.st_size > COSTLY_BYTES else found.st_mtime_ns
    return found.st_dev, found.st_ino, found.st_size, changed_ns


@lru_cache(maxsize=4096)
def fingerprint_of(path: bytes, version: Version) -> str:
    with open(path, "rb") as file:
        return hashlib.file_digest(file, blake3.blake3).hexdigest()  # type: ignore[type-var]


def fingerprint_now(path: bytes) -> bytes:
    """Unlike `version_of`, it is not misled by a file that `cp -p` has replaced with one of the same size and time."""
    found = os.stat(path)
    return bytes.fromhex(fingerprint_of(path, (found.st_dev, found.st_ino, found.st_size, found.st_ctime_ns)))


def build_of(command: str) -> bytes:
    """Tells builds of a command apart. If the first page has the linker's hash of it all, the rest is not read."""
    with open(command, "rb") as file:
        start, size_bytes = file.read(_FIRST_PAGE_BYTES), os.fstat(file.fileno()).st_size
    rest = (
        b"%d" % size_bytes
        if _BUILD_NOTE.match(start) or size_bytes == len(start)
        else fingerprint_now(os.fsencode(command))
    )
    return blake3.blake3(start + rest).digest(8)
