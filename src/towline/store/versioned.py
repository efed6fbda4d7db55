"""Stored records whose version is checked before the rest of them is read."""

from typing import TypeVar

import msgspec

from towline.store.api import Data, StoreError

T = TypeVar("T")


class Versioned(msgspec.Struct):
    version: int


def decode_versioned(data: Data, shape: type[T], version: int, *, name: str, it_has: str) -> T:
    """`name` and `it_has` word the errors, as "tree" and "a tree has" do."""
    try:
        found = msgspec.msgpack.decode(data, type=Versioned).version
        if found != version:
            raise StoreError(f"{it_has} version {found}; this Towline reads {version}", "invalid")
        return msgspec.msgpack.decode(data, type=shape)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise StoreError(f"invalid {name}: {error}", "invalid") from None
