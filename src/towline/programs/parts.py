"""Files and directories of this machine, each with what it takes to show it to a job at the same path."""

import os
import re
import stat
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from towline.host.elf import SYSTEM_LIBRARY_DIRS
from towline.host.home import Home
from towline.programs.elf import LIBRARY_NAME
from towline.protocol.software import SECRET_PATH
from towline.store.tree import follow_links

MOST_FILES = 500_000  # in one directory
_NOT_FOR_RUNNING = re.compile(r".*(/share/(doc|man|info)|/\.git)")
_STATIC_LIBRARY, _ARCHIVE_MAGIC = re.compile(r".*/lib[^/]*\.a"), b"!<arch>\n"
_OF_AN_ENVIRONMENT = ("pyvenv.cfg", "conda-meta")
# These hold many users' or many programs' files.
_COMMON = {
    *("/", "/usr", "/usr/local", "/var/tmp", "/dev/shm", *SYSTEM_LIBRARY_DIRS),
    *(
        f"{top}/{name}"
        for top in ("/usr", "/usr/local")
        for name in ("bin", "sbin", "lib", "lib64", "libexec", "share")
    ),
    *("/usr/local/etc", "/usr/include", "/usr/local/include", "/var/lib", "/var/cache", "/var/log"),
}


@dataclass(eq=False)
class Part:
    """The fields are as in `protocol.software.Software`."""

    path: str  # the real path, after following links
    sources: list[str] = field(default_factory=list)  # files, and directories that are stored with all below them
    links: dict[str, str] = field(default_factory=dict)
    whole: list[str] = field(default_factory=list)
    left_behind: list[str] = field(default_factory=list)
    named_but_left: list[str] = field(default_factory=list)  # left behind, unless a directory above it goes whole
    listable: list[str] = field(default_factory=list)
    wrappers: dict[str, str] = field(default_factory=dict)
    # The shared libraries among its files, any of which the job may load.
    libraries: list[str] = field(default_factory=list)
    surveyed: list[str] = field(default_factory=list)  # directories that stay here, and in which the job may look
    size_bytes: int = 0


class TooLarge(Exception):
    pass


def is_within(path: str, directory: str) -> bool:
    return path == directory or path.startswith(directory.rstrip("/") + "/")


def is_common(directory: str) -> bool:
    """Whether the directory is shared by many programs: a home, a system directory, or a parent of either."""
    home = os.path.realpath(os.path.expanduser("~"))
    personal = (f"{home}/{name}" for name in ("share", "etc", ".local/share", ".config", ".cache"))
    return directory in _COMMON or directory.count("/") < 2 or any(is_within(each, directory) for each in personal)


def follow(path: str, links: dict[str, str]) -> str:
    """The real path. Adds the links on the way to `links`."""

    def link_at(place: bytes) -> bytes | None:
        if not os.path.islink(place):
            return None
        text = links[os.fsdecode(place)] = os.readlink(os.fsdecode(place))
        return os.fsencode(text)

    return os.fsdecode(follow_links(os.fsencode(path), link_at)) or "/"


def way_to(path: str) -> Part:
    """A part that holds only the links on the way to the path."""
    part = Part(path)
    part.path = follow(path, part.links)
    return part


def to_survey(path: str) -> Part:
    part = way_to(path)
    part.surveyed.append(part.path)
    return part


def one_file(path: str) -> Part:
    """A part that holds one file. If the path has no file, the job finds none there either."""
    part = way_to(path)
    if os.path.isfile(part.path):
        _add_file(part, part.path, os.stat(part.path))
    else:
        part.whole.append(part.path)
    return part


def directory(
    path: str,
    most_bytes: float,
    wanted: Callable[[str], bool] | None = None,
    is_secret: Callable[[str], bool] = lambda _: False,
) -> Part | None:
    """A part that holds a directory, or None if it is too large. `wanted` chooses among the entries' paths."""
    part = way_to(path)
    walk = _Walk(part, most_bytes, is_secret)
    try:
        if wanted:
            part.listable.append(part.path)
            for entry in filter(wanted, [entry.path for entry in os.scandir(part.path)]):
                walk.add(follow(entry, part.links))
        else:
            walk.add_directory(part.path)
    except (TooLarge, PermissionError):
        return None
    return part


def _add_file(part: Part, path: str, status: os.stat_result, *, is_source: bool = True) -> None:
    part.size_bytes += status.st_size
    if is_source:
        part.sources.append(path)
        part.whole.append(path)
    if ".so" in path and LIBRARY_NAME.fullmatch(path):
        part.libraries.append(path)


class _Walk:
    def __init__(self, part: Part, most_bytes: float, is_secret: Callable[[str], bool]) -> None:
        self._part, self._most_bytes, self._is_secret = part, most_bytes, is_secret
        self._seen: set[str] = set()
        self._tops: list[str] = []
        self._count = 0
        # One with no limit was asked for, or is the job's Python. It goes wherever it lies.
        self._start = len(part.path) if most_bytes == float("inf") and holds_keys(part.path) else 0

    def add(self, path: str) -> None:
        """Adds the target of a link, unless it is something that must stay behind."""
        if path in self._seen or self._stays(path) or any(is_within(path, top) for top in self._tops):
            return
        self._seen.add(path)
        if os.path.isfile(path):
            self._add_file(path, os.stat(path), is_source=True)
        elif os.path.isdir(path) and not is_common(path) and not any(is_within(s, path) for s in self._tops):
            self.add_directory(path)

    def add_directory(self, top: str) -> None:
        part, waiting, elsewhere = self._part, [top], []
        part.sources.append(top)
        part.whole.append(top)
        self._tops.append(top)
        while waiting:
            for entry in list(os.scandir(waiting.pop())):
                path = entry.path
                if entry.is_symlink():
                    target = os.path.realpath(path)
                    if not is_within(target, top):
                        elsewhere.append(follow(path, part.links))
                elif self._stays(path) or not (entry.is_dir() or entry.is_file()):
                    part.left_behind.append(path)
                elif entry.is_dir():
                    waiting.append(path)
                else:
                    self._add_file(path, entry.stat(), is_source=False)
        for target in elsewhere:
            self.add(target)

    def _add_file(self, path: str, status: os.stat_result, *, is_source: bool) -> None:
        _add_file(self._part, path, status, is_source=is_source)
        self._count += 1
        if self._part.size_bytes > self._most_bytes or self._count > MOST_FILES:
            raise TooLarge

    def _stays(self, path: str) -> bool:
        if _NOT_FOR_RUNNING.fullmatch(path) or holds_keys(path, self._start * is_within(path, self._part.path)):
            return True
        if path.endswith("/credentials") and Home(Path(path).parent).file.exists():  # Towline's own
            return True
        if not os.access(path, os.R_OK) or path.startswith(("/proc/", "/sys/", "/dev/")) or self._is_secret(path):
            return True
        if _STATIC_LIBRARY.fullmatch(path) and os.path.isfile(path):  # some models' data files end in .a too
            with open(path, "rb") as file:
                return file.read(len(_ARCHIVE_MAGIC)) == _ARCHIVE_MAGIC
        return False


def holds_keys(path: str, start: int = 0) -> bool:
    """Whether the path, from `start` on, leads into a place for secrets. A Python environment called .env is none."""
    while found := SECRET_PATH.search(path, start):
        top = path[: found.end()]
        if not (found[0].strip("/") == ".env" and any(os.path.exists(f"{top}/{name}") for name in _OF_AN_ENVIRONMENT)):
            return True
        start = found.start() + 1
    return False


def is_private(path: str, umask: int) -> bool:
    """Whether the file is unreadable to other users although the umask would let them read a new file."""
    others = stat.S_IRGRP | stat.S_IROTH
    return not os.stat(path).st_mode & others and umask & others != others
