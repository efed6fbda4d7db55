"""The check that every reader of a stored format makes first."""

from collections.abc import Callable
from typing import TypeVar

import msgspec

from towline.protocol.base import Refusal, Versioned

T = TypeVar("T")
MakeError = Callable[[str], Exception]


def check_version(
    what: object, found: int, current: int, *, oldest: int | None = None, error: MakeError = Refusal
) -> None:
    """Versions from `oldest` to `current` pass. `what` is the subject of the message."""
    if not (current if oldest is None else oldest) <= found <= current:
        raise error(f"{what} has version {found}; this Towline reads {current}")


def decode_versioned(
    what: str,
    data: bytes | bytearray | memoryview,
    shape: type[T],
    current: int,
    *,
    oldest: int | None = None,
    error: MakeError = Refusal,
) -> T:
    """Decodes MessagePack. `shape` must fit every version that passes."""
    try:
        check_version(what, msgspec.msgpack.decode(data, type=Versioned).version, current, oldest=oldest, error=error)
        return msgspec.msgpack.decode(data, type=shape)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as cause:
        raise error(f"{what} is damaged: {cause}") from None
