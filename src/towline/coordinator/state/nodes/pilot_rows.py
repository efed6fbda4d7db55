"""A pilot's row is compressed, since each of its nodes lists the same processor features.

A new leader rewrites the row of every running pilot in its first commit, which the first leases wait for.
"""

import functools
import zlib

import msgspec
from msgspec import msgpack

from towline.coordinator.state.records import Pilot

_COMPRESSED = b"x"  # zlib's first byte. Earlier releases stored a plain map, which never begins so
_decode = msgpack.Decoder(Pilot).decode


def encode_pilot(pilot: Pilot) -> bytes:
    return zlib.compress(msgpack.encode(_sharing_features(pilot)), 1)


def decode_pilot(value: bytes) -> Pilot:
    try:
        return _sharing_features(_decode(zlib.decompress(value) if value.startswith(_COMPRESSED) else value))
    except zlib.error as error:
        raise msgspec.DecodeError(str(error)) from None


def _sharing_features(pilot: Pilot) -> Pilot:
    for node in pilot.news.nodes:
        node.cpu_flags = _one_list_of(tuple(node.cpu_flags))
    return pilot


@functools.lru_cache
def _one_list_of(features: tuple[str, ...]) -> list[str]:
    return list(features)
