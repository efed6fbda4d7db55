"""Says whether a file is a log with a certain text, or has one packed inside it."""

import bz2
import gzip
import itertools
import lzma
import re
import tarfile
import zipfile
import zlib
from collections.abc import Callable, Iterator
from typing import IO, Any

from towline.pilot.node.words import holds_words

_HEAD_BYTES, _READ_BYTES = 512, 1 << 20
_MOST_LAYERS = 4
_COMPRESSIONS: dict[bytes, Callable[[IO[bytes]], Any]] = {
    b"\x1f\x8b": gzip.open,
    b"BZh": bz2.open,
    b"\xfd7zXZ\0": lzma.open,
}
_ZIP = b"PK\x03\x04"
_OTHER_FORMATS = re.compile(rb"\x28\xb5\x2f\xfd|\x04\x22\x4d\x18|\x1f\x9d|7z\xbc\xaf|07070[127]\w{70}")  # zstd ... cpio
_DAMAGE = (OSError, EOFError, RuntimeError, zlib.error, lzma.LZMAError, tarfile.TarError, zipfile.BadZipFile)
_SOURCE_CODE = re.compile(
    r"(site|dist)-packages/|\.((ba|c|tc|k|z)?sh|py|r|jl|pl|pm|rb|m|ncl|awk|[ch](c|pp|xx|90)?|f(\d\d|or|pp)?|inc)$", re.I
)


class CannotUnpack(Exception):
    """It is damaged, packed too many times, or of a format that Python does not read."""


def holds_log_with(text: str, name: str, file: IO[bytes], layers: int = _MOST_LAYERS) -> bool:
    """A log is any text that is no program. Of a binary file only the first bytes are read."""
    head = file.read(_HEAD_BYTES)
    if _OTHER_FORMATS.match(head):
        raise CannotUnpack
    if not (head.startswith((*_COMPRESSIONS, _ZIP)) or head[257:262] == b"ustar"):
        is_log = not (b"\0" in head or head.startswith(b"#!") or _SOURCE_CODE.search(name))
        return is_log and holds_words(itertools.chain([head], iter(lambda: file.read(_READ_BYTES), b"")), text)
    if not layers:
        raise CannotUnpack
    try:
        file.seek(0)
        return any(holds_log_with(text, *member, layers - 1) for member in _members(name, file, head))
    except _DAMAGE:
        raise CannotUnpack from None


def _members(name: str, file: IO[bytes], head: bytes) -> Iterator[tuple[str, IO[bytes]]]:
    if magic := next(filter(head.startswith, _COMPRESSIONS), None):
        yield name.rpartition(".")[0], _COMPRESSIONS[magic](file)
    elif head.startswith(_ZIP):
        with zipfile.ZipFile(file) as zipped:
            yield from ((each.filename, zipped.open(each)) for each in zipped.infolist())
    else:
        with tarfile.open(fileobj=file, mode="r:") as tar:
            yield from ((each.name, member) for each in tar if each.isfile() and (member := tar.extractfile(each)))
