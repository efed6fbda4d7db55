"""A file that is only appended to, in batches that each have their length and their hash. A torn one ends it."""

import os
from collections.abc import Iterator
from typing import BinaryIO

from blake3 import blake3

from towline.store.server.site_calls import note_progress

_LENGTH_BYTES, _HASH_BYTES = 8, 16


def framed(data: bytes) -> bytes:
    return len(data).to_bytes(_LENGTH_BYTES) + blake3(data).digest(_HASH_BYTES) + data


def read_batches(file: BinaryIO) -> Iterator[bytes]:
    """From the file's position, which after each batch is that batch's end."""
    most_bytes = os.fstat(file.fileno()).st_size
    while 0 < (length := int.from_bytes(file.read(_LENGTH_BYTES))) < most_bytes:
        if file.read(_HASH_BYTES) != blake3(data := file.read(length)).digest(_HASH_BYTES):
            return
        note_progress()
        yield data
