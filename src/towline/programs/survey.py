"""Lists the directories near a job, so that a node can tell a file that was left behind from one that did not exist.

Names leave this machine only as hashes, except those of commands and those in the system's directories. For a directory
that the survey does not cover, a node never assumes that a file was absent.
"""

import contextlib
import functools
import itertools
import os
import re
from collections import deque
from collections.abc import Collection, Iterable, Iterator, Sequence
from pathlib import Path

import msgspec

from towline.host.clock import now_s
from towline.host.elf import SYSTEM_LIBRARY_DIRS, system_libraries
from towline.programs import glibc
from towline.programs.mounts import MountProbes
from towline.protocol.software import (
    MACHINES_PATH,
    SECRET_PATH,
    UNKNOWN_IDENTITY,
    Listing,
    NamedFile,
    Survey,
    disk_of,
    identity_of,
    kind_of,
    link_hash,
    mark_of,
    name_hash,
)

MOST_NAMES_IN_ONE = 100_000
# Limits on the survey: directories near the job's own, directories of the system, and the names and seconds of each
# pass. Listing a directory may take a round trip to a file server.
MOST_NEARBY, MOST_OF_THE_SYSTEM, MOST_NAMES, MOST_S = 1_000, 3_000, 100_000, 2.0
_MOST_IDENTITIES = 1_000
_BUILDERS_HOMES = "/home"  # packaged programs probe the paths at which they were built, such as /home/conda
_SYSTEM_TREES = ("/etc", "/usr", "/var")
_NOT_WORTH_LISTING = re.compile(
    rf"^({MACHINES_PATH.pattern})$|{SECRET_PATH.pattern}"
    r"|^/(usr|var)/(.*/)?(doc|man|info|src|tmp|node_modules|(site|dist)-packages)$|^/usr/share/locale/|^/usr/include/|/\.git$"
)
_SYSTEM = (*SYSTEM_LIBRARY_DIRS, "/usr/share", "/usr/local/share", "/usr/local/lib", "/usr/libexec", "/opt")
# A compiler tries each of these for every header, also when a Makefile or a Python package has started it.
_HEADERS = (
    "/usr/lib/gcc",
    "/usr/include/c++",
    "/usr/include/finclude",
    "/usr/include/x86_64-linux-gnu",
    "/usr/local/include",
)
_LISTED_BY_HABIT = re.compile(r"/(etc|usr(/[^/]+)?)|.*/s?bin")  # csh lists each folder on its PATH


class _Surveyor:
    def __init__(self) -> None:
        searched = (*os.get_exec_path(), *SYSTEM_LIBRARY_DIRS)
        self._searched = {os.path.realpath(path) for path in searched if path.startswith("/")}
        self.listings: dict[bytes, Listing] = {}
        self.names = 0
        self.disks: dict[int, int] = {}  # by device
        self._subdirectories: dict[str, list[str]] = {}
        self.mounts = MountProbes()

    def visit(self, directory: str) -> list[str]:
        """Lists the directory, unless that has been done. Returns its subdirectories."""
        if directory not in self._subdirectories:
            self._subdirectories[directory] = []
            if not self.mounts.can_list(directory):
                return []
            try:
                with os.scandir(directory) as scan:
                    entries = sorted(itertools.islice(scan, MOST_NAMES_IN_ONE + 1), key=lambda entry: entry.name)
            except OSError:
                return []
            if len(entries) <= MOST_NAMES_IN_ONE:
                folders = [entry for entry in entries if entry.is_dir(follow_symlinks=False)]
                others = [entry for entry in entries if not entry.is_dir(follow_symlinks=False)]
                identities = _identities(folders, self.mounts)
                listing = Listing(_hashes(folders), identities, _hashes(others), b"".join(_links(others)))
                if directory in self._searched or _LISTED_BY_HABIT.fullmatch(directory):
                    listing.kinds = {os.fsencode(entry.name): kind_of(entry) for entry in entries}
                known = (e for e, n in zip(folders, listing.identities, strict=True) if n != UNKNOWN_IDENTITY)
                listing.marks = self._marks(directory, known)
                self.listings[name_hash(directory)] = listing
                self.names += len(entries)
                self._subdirectories[directory] = [entry.path for entry in folders]
        return self._subdirectories[directory]

    def _marks(self, directory: str, folders: Iterable[os.DirEntry[str]]) -> bytes:
        marks = b""
        with contextlib.suppress(OSError):
            for path, status in (
                (directory, os.stat(directory)),
                *((e.path, e.stat(follow_symlinks=False)) for e in folders),
            ):
                if status.st_dev not in self.disks:
                    self.disks[status.st_dev] = _disk_of(path)
                marks += mark_of(path, self.disks[status.st_dev], status)
        return marks

    def add_archived_locales(self) -> None:
        """Lists each archived locale as a directory, which is how a job's programs look for it."""
        self.visit(glibc.LOCALE_DIR)
        if listing := self.listings.get(name_hash(glibc.LOCALE_DIR)):
            names = glibc.archived_locales()
            listing.directories += b"".join(map(name_hash, names))
            listing.identities += [UNKNOWN_IDENTITY] * len(names)

    def spread(self, starts: Iterable[str], known: set[str], most: int, *, is_wanted: bool = False) -> None:
        """Breadth first, so that the nearest come first. Adds the directories that it meets to `known`.

        Without `is_wanted`, it leaves out directories that jobs seldom use, such as manuals.
        """
        waiting, end_s, most_names = deque(dict.fromkeys(starts)), now_s() + MOST_S, self.names + MOST_NAMES
        for _ in range(most):
            if not waiting or self.names > most_names or now_s() > end_s:
                break
            below = [path for path in self.visit(waiting.popleft()) if path not in known]
            waiting += [path for path in below if not (SECRET_PATH if is_wanted else _NOT_WORTH_LISTING).search(path)]
            known.update(below)


def _disk_of(path: str) -> int:
    with contextlib.suppress(OSError):
        return disk_of(path)
    return 0


def _hashes(entries: Iterable[os.DirEntry[str]]) -> bytes:
    return b"".join(name_hash(entry.name) for entry in entries)


def _links(entries: Iterable[os.DirEntry[str]]) -> Iterator[bytes]:
    for entry in filter(os.DirEntry.is_symlink, entries):
        with contextlib.suppress(OSError):
            yield link_hash(entry.path)


def _identities(folders: Sequence[os.DirEntry[str]], mounts: MountProbes) -> list[int]:
    """Each identity takes a trip to a file server, so none is recorded for a large directory such as /home."""
    with contextlib.suppress(OSError):
        if len(folders) <= _MOST_IDENTITIES:
            silent = mounts.silent_among(entry.path for entry in folders)
            return [
                UNKNOWN_IDENTITY if entry.path in silent else identity_of(entry.stat(follow_symlinks=False))
                for entry in folders
            ]
    return [UNKNOWN_IDENTITY] * len(folders)


def survey(
    inputs: Collection[Path],
    searched: Iterable[str],
    trees: Iterable[str],
    whole: Collection[str],
    named: dict[bytes, NamedFile | None],
    commands: dict[bytes, list[bytes]] | None = None,
) -> bytes:
    """The content of a bundle's SURVEY_FILE.

    The job may look in `searched` and anywhere below `trees`. It has all of `inputs` and `whole`.
    """
    real_path = functools.cache(os.path.realpath)
    cached = {name: real_path(os.path.dirname(path)) for name, path in system_libraries().items()}
    library_dirs = sorted(set(cached.values()))
    surveyor, known = _Surveyor(), {*whole, *map(str, inputs)}
    home = os.path.realpath(os.path.expanduser("~"))
    parents = sorted({str(path.parent) for path in inputs})
    usual = filter(surveyor.mounts.can_list, (*_SYSTEM, "/dev/shm", "/tmp", _BUILDERS_HOMES))
    for path in {Path(os.path.realpath(each)) for each in (home, *parents, *searched, *library_dirs, *usual)}:
        for directory in itertools.takewhile(lambda each: each not in known, map(str, (*reversed(path.parents), path))):
            surveyor.visit(directory)
    wanted = (tree for tree in (*_HEADERS, *sorted(trees)) if tree not in known)
    surveyor.spread(wanted, known, MOST_OF_THE_SYSTEM, is_wanted=True)
    # Do not start from a top-level directory such as /tmp or /home, which holds other people's files too.
    starts = [*parents[:1], home, *(os.path.dirname(parent) for parent in parents[:1])]
    surveyor.spread((start for start in starts if start.count("/") > 1 or start == home != "/"), known, MOST_NEARBY)
    surveyor.spread(_SYSTEM_TREES, known, MOST_OF_THE_SYSTEM)
    surveyor.add_archived_locales()
    for folder in (f"{home.rstrip('/')}/{name}" for name in (".cache", ".config")):
        if not os.path.lexists(folder):  # shown as empty, so that a node learns what a process wants to make there
            surveyor.listings[name_hash(folder)] = Listing(b"", [], b"")
    return msgspec.msgpack.encode(
        Survey(
            listings=dict(sorted(surveyor.listings.items())),
            library_dirs=list(map(os.fsencode, library_dirs)),
            cached_libraries={name_hash(name): library_dirs.index(directory) for name, directory in cached.items()},
            named=named,
            disks=sorted(surveyor.disks.values()),
            watches_own_files=True,
            commands=commands,
        )
    )
