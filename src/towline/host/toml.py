"""Reads a TOML file that a person wrote into a typed record."""

import tomllib
from pathlib import Path
from typing import TypeVar

import msgspec

from towline.protocol.base import Refusal

T = TypeVar("T")


def read_toml(path: Path, shape: type[T]) -> T:
    try:
        return msgspec.convert(tomllib.loads(path.read_text(encoding="utf-8-sig")), shape)
    except (OSError, UnicodeError, tomllib.TOMLDecodeError, msgspec.ValidationError) as error:
        raise Refusal(f"{path}: {error}") from None
