"""Stored records whose version is checked before the rest of them is read."""

from typing import TypeVar

import msgspec

from towline.protocol.base import Versioned
from towline.store.api import Data, StoreError

T = TypeVar("T")


def decode_versioned(data: Data, shape: type[T], version: int, *, name: str, it_has: str, oldest: int = 0) -> T:
    """`shape` also fits the versions back to `oldest`, if that is given.

    `name` and `it_has` go into error messages: "invalid NAME", and "IT_HAS version 9".
    """
    try:
        found = msgspec.msgpack.decode(data, type=Versioned).version
        if not (oldest or version) <= found <= version:
            raise StoreError(f"{it_has} version {found}; this Towline reads {version}", "invalid")
        return msgspec.msgpack.decode(data, type=shape)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise StoreError(f"invalid {name}: {error}", "invalid") from None
