"""How an extent names the content of a dataset's file.

A file of one piece has that piece's digest. A larger one has the digest of its *index*, a stored chunk that holds its
pieces' raw digests end to end. Either way the file is one extent, so a terabyte costs a job no more than its names do.
"""

import re
from typing import NamedTuple
from urllib.parse import quote_from_bytes, unquote_to_bytes

from towline.protocol.base import Digest
from towline.store.api import DATASET_MARK, MAX_CHUNK_BYTES, invalid

MAX_FILE_BYTES = MAX_CHUNK_BYTES // 32 * MAX_CHUNK_BYTES  # its index then fills a chunk
ONLY_PIECE, ALL_PIECES = -1, -2

_ADDRESS = re.compile(rf"{DATASET_MARK}([^:]+):([0-9a-f]{{64}}):(-[12]|[0-9]{{1,9}}):(/.+)")


class Address(NamedTuple):
    dataset: str
    digest: Digest  # the file's
    number: int  # of a piece in its index, or one of the constants above. A `Reader` takes any but ALL_PIECES
    path: bytes

    def __str__(self) -> str:
        return f"{DATASET_MARK}{self.dataset}:{self.digest}:{self.number}:{quote_from_bytes(self.path)}"

    @classmethod
    def parse(cls, text: str) -> "Address":
        if not (match := _ADDRESS.fullmatch(text)):
            raise invalid(f"invalid tree: {text[:200]!r} names no file of a dataset")
        return cls(match[1], match[2], int(match[3]), unquote_to_bytes(match[4]))
