"""Reads what archives and compressed files hold, as streams."""

import bz2
import gzip
import lzma
import re
import tarfile
import zipfile
import zlib
from collections.abc import Callable, Iterator
from typing import IO, Any

_HEAD_BYTES, _READ_BYTES = 512, 1 << 20
_MOST_LAYERS = 4
_COMPRESSIONS: dict[bytes, Callable[[IO[bytes]], Any]] = {
    b"\x1f\x8b": gzip.open,
    b"BZh": bz2.open,
    b"\xfd7zXZ\0": lzma.open,
}
_ZIP = b"PK\x03\x04"
_OTHER_FORMATS = re.compile(rb"\x28\xb5\x2f\xfd|\x04\x22\x4d\x18|\x1f\x9d|7z\xbc\xaf|07070[127]\w{70}")  # zstd ... cpio
DAMAGE = (OSError, EOFError, RuntimeError, zlib.error, lzma.LZMAError, tarfile.TarError, zipfile.BadZipFile)


class CannotUnpack(Exception):
    """It is packed too many times, or of a format that Python does not read."""


def plain_files(name: str, file: IO[bytes], layers: int = _MOST_LAYERS) -> Iterator[tuple[str, bytes, IO[bytes]]]:
    """The file itself, or else all that is packed in it: each name, its first bytes, and a stream of the rest.

    Reading may raise any of DAMAGE.
    """
    head = file.read(_HEAD_BYTES)
    is_packed = head.startswith((*_COMPRESSIONS, _ZIP)) or head[257:262] == b"ustar"
    if _OTHER_FORMATS.match(head) or (is_packed and not layers):
        raise CannotUnpack
    if not is_packed:
        yield name, head, file
        return
    file.seek(0)
    for member in _members(name, file, head):
        yield from plain_files(*member, layers - 1)


def _members(name: str, file: IO[bytes], head: bytes) -> Iterator[tuple[str, IO[bytes]]]:
    if magic := next(filter(head.startswith, _COMPRESSIONS), None):
        yield name.rpartition(".")[0], _COMPRESSIONS[magic](file)
    elif head.startswith(_ZIP):
        with zipfile.ZipFile(file) as zipped:
            yield from ((each.filename, zipped.open(each)) for each in zipped.infolist())
    else:
        with tarfile.open(fileobj=file, mode="r:") as tar:
            yield from ((each.name, member) for each in tar if each.isfile() and (member := tar.extractfile(each)))
