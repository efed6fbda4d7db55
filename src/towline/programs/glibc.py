"""The parts of this machine's C library that travel: the loader, the libraries that must match it, and locales."""

import functools
import os
import re
import struct
from collections.abc import Mapping
from pathlib import Path

from towline.programs.elf import GLIBC
from towline.protocol.base import Refusal

LOCALE_DIR = Path("/usr/lib/locale")
_LOCALE_VARIABLE = re.compile(r"LANG|LC_[A-Z]+")
# In the archive's order. The seventh entry stands for LC_ALL.
_CATEGORIES = (
    *("LC_CTYPE", "LC_NUMERIC", "LC_TIME", "LC_COLLATE", "LC_MONETARY", "LC_MESSAGES/SYS_LC_MESSAGES", None),
    *("LC_PAPER", "LC_NAME", "LC_ADDRESS", "LC_TELEPHONE", "LC_MEASUREMENT", "LC_IDENTIFICATION"),
)


@functools.cache
def glibc_files(loader: str, libc: Path) -> dict[str, Path]:
    """By name. glibc loads libgcc_s by itself, to end a thread."""
    beside = [path for path in sorted(libc.parent.iterdir()) if path.is_file()]
    files = {path.name: path for path in beside if GLIBC.fullmatch(path.name) or path.name == "libgcc_s.so.1"}
    return files | {os.path.basename(loader): Path(loader)}


@functools.cache
def takes_argv0(loader: str) -> bool:
    return b"--argv0" in Path(loader).read_bytes()


def locale_variables(env: Mapping[str, str]) -> dict[str, str]:
    return {name: value for name, value in env.items() if _LOCALE_VARIABLE.fullmatch(name)}


@functools.cache
def locale_files(name: str, directory: Path) -> dict[str, Path | bytes]:
    """By their paths below a directory on LOCPATH. A locale that is not installed has none, and acts as C."""
    normal = re.sub(r"(?<=\.)[^@]+", lambda charset: re.sub(r"\W|_", "", charset[0]).lower(), name)
    if not re.fullmatch(r"\w[\w.@-]*", name):
        return {}
    for each in (name, normal):
        if (directory / each).is_dir():
            return {each: directory / each}
    archive = directory / "locale-archive"
    parts = _from_archive(archive.read_bytes(), normal) if archive.exists() else {}
    return {f"{normal}/{category}": data for category, data in parts.items()}


def _from_archive(archive: bytes, name: str) -> dict[str, bytes]:
    """LOCPATH reads only directories, and no tool takes a locale out of the archive. Its layout is in locarchive.h."""
    try:
        table, size = struct.unpack_from("<8xI4xI", archive)
        for _, name_at, record_at in struct.iter_unpack("<3I", archive[table : table + 12 * size]):
            if record_at and archive.startswith(os.fsencode(name) + b"\0", name_at):
                places = [struct.unpack_from("<2I", archive, record_at + 4 + 8 * n) for n in range(len(_CATEGORIES))]
                return {part: archive[at : at + n] for part, (at, n) in zip(_CATEGORIES, places, strict=True) if part}
    except struct.error:
        raise Refusal("this machine's locale-archive is damaged; set LANG=C.UTF-8, or rebuild it") from None
    return {}
