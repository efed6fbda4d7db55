"""Looks for old logs inside archives and compressed files."""

import bz2
import gzip
import io
import lzma
import tarfile
import zipfile
import zlib
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import IO, Any

HEAD_BYTES = 512
_MOST_UNPACKED_BYTES = 256 << 20
_MOST_LAYERS = 4
_COMPRESSIONS: dict[bytes, Callable[[IO[bytes]], Any]] = {
    b"\x1f\x8b": gzip.open,
    b"BZh": bz2.open,
    b"\xfd7zXZ\0": lzma.open,
}
_ZIP = b"PK\x03\x04"
_OTHER_FORMATS = (b"\x28\xb5\x2f\xfd", b"\x04\x22\x4d\x18", b"\x1f\x9d", b"7z\xbc\xaf", b"07070")  # zstd, lz4, .Z, cpio
_DAMAGE = (OSError, EOFError, RuntimeError, zlib.error, lzma.LZMAError, tarfile.TarError, zipfile.BadZipFile)


class CannotUnpack(Exception):
    """It is too large, damaged, or of a format that Python does not read."""


@dataclass(frozen=True)
class Member:
    data: bytes
    name: str  # empty for what a compressed file holds


def is_packed(head: bytes) -> bool:
    return head.startswith((*_COMPRESSIONS, _ZIP, *_OTHER_FORMATS)) or head[257:262] == b"ustar"


def members_with(text: bytes, packed: bytes) -> list[Member]:
    found, layer, room_bytes = [], [Member(packed, "")], _MOST_UNPACKED_BYTES
    for _ in range(_MOST_LAYERS):
        inner = []
        try:
            for name, file in (each for outer in layer for each in _opened(outer.data)):
                data = file.read(room_bytes + 1)
                if (room_bytes := room_bytes - len(data)) < 0:
                    raise CannotUnpack
                if is_packed(data):
                    inner.append(Member(data, name))
                elif text in data:
                    found.append(Member(data, name))
        except _DAMAGE:
            raise CannotUnpack from None
        if not (layer := inner):
            return found
    raise CannotUnpack


def _opened(packed: bytes) -> Iterator[tuple[str, IO[bytes]]]:
    if magic := next(filter(packed.startswith, _COMPRESSIONS), None):
        yield "", _COMPRESSIONS[magic](io.BytesIO(packed))
    elif packed.startswith(_ZIP):
        with zipfile.ZipFile(io.BytesIO(packed)) as zipped:
            yield from ((each.filename, zipped.open(each)) for each in zipped.infolist())
    else:
        with tarfile.open(fileobj=io.BytesIO(packed), mode="r:") as tar:
            yield from ((each.name, file) for each in tar if each.isfile() and (file := tar.extractfile(each)))
