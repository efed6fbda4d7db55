"""The stored form of a manifest.

A manifest is stored as a chunk like any other; only the place that names it says that it is one. If it is too large
for a chunk, it is cut into pieces, and what is stored under its digest lists those.
"""

from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass

import msgspec

from towline.protocol.base import Digest, Versioned
from towline.store.api import MAX_CHUNK_BYTES, Data, StoreError, digest_of, is_in_place

MANIFEST_VERSION = 1
MAX_PIECES = 256  # so a manifest holds up to 1 GiB
_DIGEST_BYTES = 32


class _Stored(Versioned, omit_defaults=True):
    payload: bytes = b""
    chunks: bytes = b""  # raw digests, end to end
    manifests: bytes = b""
    pieces: bytes = b""


@dataclass(frozen=True)
class Manifest:
    payload: bytes
    chunks: list[Digest]  # with its own pieces
    manifests: list[Digest]


def pack_digests(digests: Iterable[Digest]) -> bytes:
    return bytes.fromhex("".join(dict.fromkeys(digests)))


def _whole(packed: bytes) -> bytes:
    if len(packed) % _DIGEST_BYTES:
        raise StoreError("invalid manifest: a digest is cut short", "invalid")
    return packed


def unpack_digests(packed: bytes) -> list[Digest]:
    return _whole(packed).hex(" ", _DIGEST_BYTES).split()


def _decode(data: Data) -> _Stored:
    """A version or a field that this release does not know may name chunks, so it is never passed over."""
    try:
        fields = msgspec.msgpack.decode(data, type=dict[str, msgspec.Raw])
        version = msgspec.msgpack.decode(data, type=Versioned).version
        unknown = sorted(fields.keys() - set(_Stored.__struct_fields__))
        if version != MANIFEST_VERSION or unknown:
            what = f"the field {unknown[0][:40]!r}" if version == MANIFEST_VERSION else f"version {version}"
            raise StoreError(f"a manifest has {what}, which this Towline does not read: upgrade it", "newer")
        return msgspec.msgpack.decode(data, type=_Stored)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise StoreError(f"invalid manifest: {error}", "invalid") from None


def _encode(payload: bytes, chunks: Iterable[Digest], manifests: Iterable[Digest]) -> bytes:
    stored = (chunk for chunk in chunks if not is_in_place(chunk))
    return msgspec.msgpack.encode(_Stored(MANIFEST_VERSION, payload, pack_digests(stored), pack_digests(manifests)))


def digest_of_list(manifests: Iterable[Digest]) -> Digest:
    """What `put_manifest(b"", (), manifests)` returns, for up to 100,000."""
    return digest_of(_encode(b"", (), manifests))


async def save_manifest(
    put: Callable[[Data], Awaitable[Digest]], payload: bytes, chunks: Iterable[Digest], manifests: Iterable[Digest]
) -> Digest:
    data = memoryview(_encode(payload, chunks, manifests))
    if len(data) <= MAX_CHUNK_BYTES:
        return await put(data)
    if len(data) > MAX_PIECES * MAX_CHUNK_BYTES:
        raise StoreError(f"a manifest of {len(data):,} bytes is too large", "invalid")
    pieces = [await put(data[at : at + MAX_CHUNK_BYTES]) for at in range(0, len(data), MAX_CHUNK_BYTES)]
    return await put(msgspec.msgpack.encode(_Stored(MANIFEST_VERSION, pieces=bytes.fromhex("".join(pieces)))))


async def load_manifest(get: Callable[[Digest], Awaitable[Data]], digest: Digest) -> Manifest:
    payload, chunks, manifests = await load_packed(get, digest)
    return Manifest(payload, unpack_digests(chunks), unpack_digests(manifests))


async def load_packed(get: Callable[[Digest], Awaitable[Data]], digest: Digest) -> tuple[bytes, bytes, bytes]:
    """The fields of `Manifest`, with each list as raw digests end to end."""
    stored = _decode(await get(digest))
    pieces = unpack_digests(own := stored.pieces)
    if len(pieces) > MAX_PIECES:
        raise StoreError(f"invalid manifest: it has {len(pieces):,} pieces", "invalid")
    if pieces:
        stored = _decode(b"".join([await get(piece) for piece in pieces]))
    return stored.payload, own + _whole(stored.chunks), _whole(stored.manifests)
