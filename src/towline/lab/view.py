"""What a process in the lab sees of the file system.

It sees the system's directories and the software that Towline runs on. All else is hidden, so it can read neither
a submitter's directory nor another machine's disk. This catches mistakes; it is no defence against a hostile program.
"""

import contextlib
import os
import shutil
import stat
import sys
from dataclasses import dataclass
from pathlib import Path

import towline
from towline.lab import linux

_SYSTEM = {"bin", "sbin", "usr", "etc", "opt", "var", "run", "dev", "proc", "sys", "nix", "gnu", "snap", "cvmfs"}
_PRIVATE_MEMORY = (Path("/dev/shm"), Path("/var/tmp"))


@dataclass(frozen=True)
class View:
    home: Path
    tmp: Path  # becomes /tmp
    software: list[Path]
    shown: dict[Path, Path]  # what is seen at each path in spite of all, and where it really is

    def enter(self) -> None:
        """For a child, between fork and exec."""
        linux.unshare(linux.NEW_MOUNTS)
        sources = {path: os.open(path, os.O_PATH) for path in (self.tmp, *self.software, *self.shown.values())}
        for directory in (*_hidden_directories(), *filter(Path.is_dir, _PRIVATE_MEMORY)):
            linux.mount("tmpfs", directory)
        _show(sources[self.tmp], Path("/tmp"))
        for path in self.software:
            _show(sources[path], path)
        if os.environ.get("HOME", "").startswith("/home/"):  # programs expect their user's home, if only an empty one
            with contextlib.suppress(OSError):
                os.makedirs(os.environ["HOME"], exist_ok=True)
        self.home.mkdir(parents=True, exist_ok=True)
        linux.mount("tmpfs", self.home)
        for target, source in self.shown.items():
            _show(sources[source], target)
        os.chdir(self.home)


def software_paths(shared: list[str]) -> list[Path]:
    """Python, its packages, and whatever else all sites are to have; without any that another one holds."""
    paths = {Path(entry) for entry in (sys.prefix, sys.base_prefix, *sys.path, *shared) if entry}
    paths.add(Path(towline.__file__).parent)
    for program in filter(None, (sys.executable, shutil.which("etcd"))):
        path = Path(program)
        paths.add(path.parent.parent if path.is_symlink() or program == sys.executable else path)
        while path.is_symlink():
            path = Path(os.path.normpath(path.parent / path.readlink()))
            paths.add(path.parent.parent)
    paths = {form for path in paths if path.exists() for form in (path.absolute(), path.resolve())}
    paths -= {Path("/"), Path("/tmp")}
    return sorted(path for path in paths if paths.isdisjoint(path.parents) and _is_hidden(path))


def _is_hidden(path: Path) -> bool:
    return not _is_system(path.parts[1]) or any(path.is_relative_to(private) for private in _PRIVATE_MEMORY)


def _is_system(name: str) -> bool:
    return name in _SYSTEM or name.startswith("lib")


def _hidden_directories() -> list[Path]:
    entries = [entry for entry in os.scandir("/") if entry.is_dir(follow_symlinks=False)]
    return [Path(entry.path) for entry in entries if not _is_system(entry.name) and entry.name != "tmp"]


def _show(source_fd: int, target: Path) -> None:
    if not target.exists():
        target.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        target.mkdir() if stat.S_ISDIR(os.fstat(source_fd).st_mode) else target.touch()
    linux.bind(source_fd, target)
