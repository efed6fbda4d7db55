"""The parts of this machine's C library that travel: the loader, the libraries beside it, locales and the time zone."""

import functools
import os
import re
import struct
from collections.abc import Mapping
from pathlib import Path

from towline.host.elf import GLIBC
from towline.protocol.base import Refusal

_LOCALE_DIR, _ZONE_DIR = "/usr/lib/locale", "/usr/share/zoneinfo"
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


def time_zone_files(env: Mapping[str, str]) -> list[str]:
    zones = filter(None, [env.get("TZ", "").removeprefix(":")])
    paths = [os.path.join(env.get("TZDIR", _ZONE_DIR), zone) for zone in zones]
    return ["/etc/localtime", "/etc/timezone", *filter(os.path.isfile, paths)]


def locale_dirs() -> tuple[Path, ...]:
    return tuple(Path(entry) for entry in (*os.environ.get("LOCPATH", "").split(":"), _LOCALE_DIR) if entry)


def locale_variables(env: Mapping[str, str]) -> dict[str, str]:
    return {name: value for name, value in env.items() if _LOCALE_VARIABLE.fullmatch(name)}


@functools.cache
def locale_files(name: str, directories: tuple[Path, ...]) -> dict[str, Path | bytes]:
    """By their paths below a directory on LOCPATH. A locale that is not installed has none, and acts as C."""
    normal = re.sub(r"(?<=\.)[^@]+", lambda charset: re.sub(r"\W|_", "", charset[0]).lower(), name)
    if not re.fullmatch(r"\w[\w.@-]*", name):
        return {}
    for path in (directory / each for directory in directories for each in (name, normal)):
        if path.is_dir():
            return {path.name: path}
    archive = directories[-1] / "locale-archive"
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
