"""The hash of a whole file, which is read once for as long as it stays unchanged."""

import hashlib
import os
from functools import lru_cache

import blake3

Version = tuple[int, int, int, int]
COSTLY_BYTES = 1 << 30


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
