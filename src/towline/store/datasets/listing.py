"""The list of a dataset's names, as a site sends it and as it is stored."""

import stat
import zlib
from collections.abc import Iterable, Iterator, Sequence

import msgspec
from blake3 import blake3

from towline.host.tasks import batches
from towline.protocol.base import Versioned
from towline.protocol.datasets import Listed
from towline.protocol.versions import decode_versioned
from towline.store.api import invalid
from towline.store.paged.records import decode_page

LISTING_VERSION = 1
_PAGE_NAMES = 2000  # even the longest paths and links then fit in one reply


class _Stored(Versioned):
    pages: list[bytes]


def in_pages(names: Sequence[Listed]) -> list[bytes]:
    return [zlib.compress(msgspec.msgpack.encode(batch), 1) for batch in batches(names, _PAGE_NAMES)]


def decode_listed(page: bytes) -> list[Listed]:
    return decode_page(page, list[Listed])


def encode_listing(names: Sequence[Listed]) -> bytes:
    return msgspec.msgpack.encode(_Stored(LISTING_VERSION, in_pages(names)))


def decode_listing(payload: bytes) -> Iterator[Listed]:
    for page in decode_versioned("a dataset's list", payload, _Stored, LISTING_VERSION, error=invalid).pages:
        yield from decode_listed(page)


def content_of(listed: Listed) -> tuple[int, int, bytes]:
    """What must be the same at all sites."""
    return stat.S_IFMT(listed.mode), listed.size_bytes, listed.content


def content_id(names: Iterable[Listed]) -> str:
    hasher = blake3()
    for each in names:
        hasher.update(msgspec.msgpack.encode((each.path, *content_of(each))))
    return hasher.hexdigest(16)
