"""The parts of this machine's C library that travel: the loader, its libraries, locales, iconv and the time zone."""

import functools
import mmap
import os
import re
import struct
from collections.abc import Iterator, Mapping
from pathlib import Path

from towline.host.elf import GLIBC
from towline.protocol.base import Refusal
from towline.protocol.software import ICONV_LINK

LOCALE_DIR, _ZONE_DIR = "/usr/lib/locale", "/usr/share/zoneinfo"
LOCALE_NAME = re.compile(r"\b[a-z]{2,3}_[A-Z]{2}\b(?:\.[\w-]+)?(?:@\w+)?")
ICONV_CACHE = "gconv-modules.cache"
_CATALOGUE_DIRS = ("/usr/share/locale", "/usr/share/locale-langpack")
_LOCALE_VARIABLE = re.compile(r"LANG|LC_[A-Z]+")
# In the archive's order. The seventh entry stands for LC_ALL.
_CATEGORIES = (
    *("LC_CTYPE", "LC_NUMERIC", "LC_TIME", "LC_COLLATE", "LC_MONETARY", "LC_MESSAGES/SYS_LC_MESSAGES", None),
    *("LC_PAPER", "LC_NAME", "LC_ADDRESS", "LC_TELEPHONE", "LC_MEASUREMENT", "LC_IDENTIFICATION"),
)


@functools.cache
def glibc_files(loader: str, libc: Path) -> dict[str, Path]:
    """The loader and its libraries, by name. libgcc_s is among them, since glibc loads it to end a thread."""
    beside = [path for path in sorted(libc.parent.iterdir()) if path.is_file()]
    files = {path.name: path for path in beside if GLIBC.fullmatch(path.name) or path.name == "libgcc_s.so.1"}
    return files | {os.path.basename(loader): Path(loader)}


@functools.cache
def iconv_directory(libc: Path) -> str | None:
    found = re.search(rb"(/[\w/.+-]+)/" + re.escape(ICONV_CACHE.encode()), libc.read_bytes())
    return os.fsdecode(found[1]) if found and os.path.isdir(found[1]) else None


@functools.cache
def iconv_cache(directory: str) -> bytes | None:
    """A copy of iconv's cache, in which a path of the same length to the job's modules replaces their directory.

    GCONV_PATH would turn the cache off, and each command would then parse the list of modules.
    """
    path, old, new = Path(directory, ICONV_CACHE), os.fsencode(f"{directory}/\0"), f"/dev/fd/1023/{ICONV_LINK}/\0"
    if not path.exists() or old not in (cache := path.read_bytes()) or len(new) > len(old):
        return None
    return cache.replace(old, new.encode().rjust(len(old), b"/"))


@functools.cache
def locale_data(locales: frozenset[str], preferred: str) -> list[str]:
    """Where glibc looks besides LOCPATH: for aliases, the locale that Python falls back on, and translations."""
    names = {*locales, *preferred.split(":")}
    languages = {
        re.sub(part, "", name) for name in names for part in ("^", r"\.[^@]*", r"[.@].*", r"[_.][^@]*", r"[_.@].*")
    }
    catalogues = (f"{top}/{each}" for top in _CATALOGUE_DIRS for each in languages if re.fullmatch(r"\w[\w.@-]*", each))
    return [f"{_CATALOGUE_DIRS[0]}/locale.alias", f"{LOCALE_DIR}/C.utf8", f"{LOCALE_DIR}/C.UTF-8", *catalogues]


def time_zone_files(env: Mapping[str, str]) -> list[str]:
    zones = filter(None, [env.get("TZ", "").removeprefix(":")])
    paths = [os.path.join(env.get("TZDIR", _ZONE_DIR), zone) for zone in zones]
    return ["/etc/localtime", "/etc/timezone", *filter(os.path.isfile, paths)]


def locale_dirs() -> tuple[Path, ...]:
    return tuple(Path(entry) for entry in (*os.environ.get("LOCPATH", "").split(":"), LOCALE_DIR) if entry)


def locale_variables(env: Mapping[str, str]) -> dict[str, str]:
    return {name: value for name, value in env.items() if _LOCALE_VARIABLE.fullmatch(name)}


@functools.cache
def locale_files(name: str, directories: tuple[Path, ...]) -> dict[str, Path | bytes]:
    """A locale's files, by their paths below a directory on LOCPATH. A locale that is not installed has none."""
    normal = re.sub(r"(?<=\.)[^@]+", lambda charset: re.sub(r"\W|_", "", charset[0]).lower(), name)
    if not re.fullmatch(r"\w[\w.@-]*", name):
        return {}
    for path in (directory / each for directory in directories for each in (name, normal)):
        if path.is_dir():
            return {path.name: path}
    parts = next((parts for each, parts in _archived(directories[-1]) if each == normal), {})
    return {f"{normal}/{category}": bytes(data) for category, data in parts.items()}


def archived_locales() -> list[str]:
    return [name for name, _ in _archived(Path(LOCALE_DIR))]


def _archived(directory: Path) -> Iterator[tuple[str, dict[str, memoryview]]]:
    """Yields each locale of glibc's locale archive with its files. The layout is in locarchive.h.

    The archive is parsed here because LOCPATH reads only directories, and no tool extracts a locale.
    """
    try:
        with open(directory / "locale-archive", "rb") as file:
            archive = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
        table, size = struct.unpack_from("<8xI4xI", archive)
        for _, name_at, record_at in struct.iter_unpack("<3I", archive[table : table + 12 * size]):
            if record_at:
                places = [struct.unpack_from("<2I", archive, record_at + 4 + 8 * n) for n in range(len(_CATEGORIES))]
                parts = zip(_CATEGORIES, places, strict=True)
                name = os.fsdecode(archive[name_at : archive.find(b"\0", name_at)])
                yield name, {part: memoryview(archive)[at : at + n] for part, (at, n) in parts if part}
    except FileNotFoundError:
        return
    except (struct.error, ValueError):
        raise Refusal("this machine's locale-archive is damaged; set LANG=C.UTF-8, or rebuild it") from None
