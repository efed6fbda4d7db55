"""Describes the files that a job names but does not bring, so that a node can tell whether a site's is the same."""

import contextlib
import itertools
import os
import stat
from collections.abc import Iterable, Iterator

from towline.host.clock import now_s
from towline.host.fingerprint import fingerprint_of, version_of
from towline.programs.installation import looks_private
from towline.programs.parts import is_common
from towline.protocol.software import MACHINES_PATH, SECRET_PATH, SYSTEM_PATH, NamedFile, name_hash

# Past these limits a site's file cannot be shown to be the same, unless it lies on a file system that both see.
MOST_HASHED_BYTES, MOST_FILES, MOST_S = 1 << 30, 10_000, 5.0


def describe(named: Iterable[str], umask: int, brought: Iterable[str]) -> dict[bytes, NamedFile | None]:
    """By the hash of each path. A name may also be that of a folder, or the start of some files' names."""
    described: dict[bytes, NamedFile | None] = {}
    tops, room_bytes, end_s = set(brought), MOST_HASHED_BYTES, now_s() + MOST_S
    names = sorted({os.path.normpath(name) for name in named})
    for path in itertools.islice(itertools.chain(names, *map(_files_meant_by, names)), MOST_FILES):
        if now_s() > end_s:
            break
        real = os.path.realpath(path)
        if MACHINES_PATH.fullmatch(real) or SECRET_PATH.search(real) or _is_among(real, tops):
            continue
        try:
            status = os.stat(path)
            is_software = SYSTEM_PATH.match(real) and (status.st_mode & stat.S_IXUSR or ".so" in real)
            if not stat.S_ISREG(status.st_mode) or is_software:
                continue
            file = NamedFile(status.st_size, status.st_mtime_ns, ctime_ns=status.st_ctime_ns)
            if status.st_size <= room_bytes and not looks_private(real, umask):
                room_bytes -= status.st_size
                file.fingerprint = fingerprint_of(os.fsencode(real), version_of(status))
            described[name_hash(path)] = described[name_hash(real)] = file
        except FileNotFoundError:
            described[name_hash(_first_absent(path))] = None
        except OSError:
            continue
    return dict(sorted(described.items()))


def _is_among(path: str, tops: set[str]) -> bool:
    while path and path not in tops:
        path = path.rpartition("/")[0]
    return bool(path)


def _first_absent(path: str) -> str:
    return path if os.path.lexists(parent := os.path.dirname(path)) else _first_absent(parent)


def _files_meant_by(name: str) -> Iterator[str]:
    folder, start = (name, "") if os.path.isdir(name) else os.path.split(name)
    if not os.path.isfile(name) and not SYSTEM_PATH.match(folder) and not is_common(folder):
        with contextlib.suppress(OSError), os.scandir(folder) as entries:
            paths = (entry.path for entry in itertools.islice(entries, MOST_FILES) if entry.name.startswith(start))
            yield from sorted(paths)
