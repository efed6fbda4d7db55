"""Content that lies in a plain file at a site, and in no store.

Such a file is read in pieces of PIECE_BYTES, from its start. An extent names a piece by an address, where it would
otherwise name a chunk by its digest. Every `Reader` takes addresses, and no manifest lists them, so the stores neither
copy nor count nor check that content. A server of the site reads a piece when it is asked, and checks its hash.
"""

import re
from collections.abc import Iterable
from typing import NamedTuple
from urllib.parse import quote_from_bytes, unquote_to_bytes

from towline.protocol.base import Digest
from towline.protocol.delivery import DeliveredFile
from towline.store.api import MAX_CHUNK_BYTES, invalid
from towline.store.api import is_in_place as is_in_place
from towline.store.tree import Extent, File

PIECE_BYTES = MAX_CHUNK_BYTES
_DIGEST_BYTES = 32
_ADDRESS = re.compile(r"([0-9a-f]{64}):([0-9]{1,12}):([^:]+):(/.+)")


class Piece(NamedTuple):
    digest: Digest
    number: int
    site: str
    path: bytes

    @property
    def address(self) -> str:
        return f"{self.digest}:{self.number}:{self.site}:{quote_from_bytes(self.path)}"

    @classmethod
    def at(cls, address: str) -> "Piece":
        if not (match := _ADDRESS.fullmatch(address)) or b"\0" in (path := unquote_to_bytes(match[4])):
            raise invalid(f"invalid tree: {address[:200]!r} names no chunk")
        return cls(match[1], int(match[2]), match[3], path)


def digest_in(chunk: str) -> Digest:
    """The hash of what a digest or an address names."""
    return chunk[: 2 * _DIGEST_BYTES]


def count_pieces(size_bytes: int) -> int:
    return -(-size_bytes // PIECE_BYTES)


def digest_at(pieces: bytes, number: int) -> Digest:
    """`pieces` has the raw digests of all of a file's pieces, end to end. Beyond the last, the answer is empty."""
    return pieces[number * _DIGEST_BYTES : (number + 1) * _DIGEST_BYTES].hex()


def data_ranges(file: File) -> list[tuple[int, int]]:
    return [(extent.offset, extent.offset + extent.length) for extent in file.extents]


def extents_in_place(copy: DeliveredFile, ranges: Iterable[tuple[int, int]]) -> list[Extent]:
    """The extents that name these ranges, which are in order, by their place in the copy. Holes stay holes."""
    joined: list[tuple[int, int]] = []
    for start, end in ranges:
        joined.append((joined.pop()[0] if joined and joined[-1][1] == start else start, end))
    extents = []
    for start, end in joined:
        for number in range(start // PIECE_BYTES, count_pieces(end)):
            low, high = max(start, number * PIECE_BYTES), min(end, (number + 1) * PIECE_BYTES)
            piece = Piece(digest_at(copy.pieces, number), number, copy.site, copy.place)
            extents.append(Extent(low, high - low, piece.address, low % PIECE_BYTES))
    return extents
