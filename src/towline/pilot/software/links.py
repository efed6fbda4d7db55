"""Leads the loader to the libraries that were chosen for a process, whatever other processes on the node have chosen.

The loader asks for a library by its bare name, and looks first in a folder of links that all processes of one program
share. A name there keeps its first meaning, since another process may be about to use it. A process that needs another
file under that name gets a private folder, which is named after its contents and never changes.
"""

import contextlib
import os
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace

from towline.host.elf_stub import stub_library
from towline.pilot.run_directory import RunPath
from towline.pilot.software.libraries import NO_FILE, Library
from towline.pilot.software.view import Found
from towline.protocol.software import RUN_PATH, name_hash

SHARED_LINKS = "libraries"  # in the run directory, and on every process's LD_LIBRARY_PATH
NOWHERE = f"{RUN_PATH}/not-found"
_STUB = "towline-stub.so"  # native/image/dlopen.c knows it by this name


class Links:
    def __init__(self, run_dir: RunPath) -> None:
        self._run_dir = run_dir
        self._meanings: dict[str, dict[str, str]] = defaultdict(dict)  # by folder: each name's file
        (run_dir / SHARED_LINKS).mkdir()

    def taken(self, folder: str, libraries: Iterable[Library]) -> list[Library]:
        """Those whose names mean other files in the folder."""
        meanings = self._meanings[folder]
        return [each for each in libraries if meanings.get(each.name, each.found.real) != each.found.real]

    def has_link(self, folder: str, name: str) -> bool:
        return os.path.islink(self._run_dir.unchecked / folder / name)

    def share(self, folder: str, chosen: Iterable[Library], linked: Iterable[Library]) -> None:
        """The names of `chosen` get their meaning even without a link, or a later link would come before them."""
        self._meanings[folder] |= {each.name: each.found.real for each in chosen}
        self._link(folder, linked)

    def private(self, libraries: Sequence[Library], *others: str) -> str:
        folder = folder_for("private", *others, *(word for each in libraries for word in (each.name, each.file)))
        self._link(folder, (each for each in libraries if "/" not in each.name))
        return folder

    def stub(self, target: Library, libraries: Sequence[Library]) -> str:
        """Makes a library that needs `target` and then `libraries`, and has a private folder for its DT_RPATH.

        The loader reads all of its needs before any of theirs, and never searches for a name that it has loaded. A
        library that is needed by its path gets a second stub, whose soname is that path.
        """
        versions = (version for each in libraries if "/" in each.name for version in each.loaded.linkage.versions)
        folder = self.private(libraries, target.file, *versions)
        needed = [target.file]
        for number, each in enumerate(libraries):
            if "/" in each.name:
                needed.append(self._stub_for_path(folder, str(number), each))
            else:
                needed.append(each.name)
        return self._write(folder, _STUB, stub_library(needed, rpath=f"{RUN_PATH}/{folder}"))

    def preloads(self, order: Sequence[str], by_path: Mapping[str, Library], mapped: Sequence[Library]) -> list[str]:
        """What a program's loader is to load first, so that it never opens the paths by which `mapped` are needed.

        Each gets a stub whose soname is its path. The needs up to the last of them keep their order, and so each symbol
        its meaning. A path is given as a link, since the loader would split it at a blank.
        """
        files = [replace(each, name=f"by-path-{number}") for number, each in enumerate(by_path.values())]
        versions = (version for each in mapped for version in each.loaded.linkage.versions)
        folder = self.private(files, *by_path, *versions)
        links = {name: f"{RUN_PATH}/{folder}/{each.name}" for name, each in zip(by_path, files, strict=True)}
        names = order[: max(order.index(each.name) for each in mapped) + 1]
        first = [links.get(name, name) for name in names if not name.startswith("ld-linux")]
        return [*first, *(self._stub_for_path(folder, name_hash(each.name).hex(), each) for each in mapped)]

    def _stub_for_path(self, folder: str, prefix: str, library: Library) -> str:
        content = stub_library([library.file], soname=library.name, versions=library.loaded.linkage.versions)
        return self._write(folder, f"{prefix}-{_STUB}", content)

    def absent(self, name: str) -> Library:
        """Stands for a library that the job lacks. The loader stops at it, and says that there is no such file."""
        folder = self.private((), name)
        file = self._write(folder, _STUB, stub_library([f"{NOWHERE}/{os.path.basename(name)}"]))
        return Library(name, NO_FILE, Found("site", file, str(self._run_dir.unchecked / folder / _STUB)), file)

    def target_of(self, path: str) -> str:
        """Where a process's path leads, if it is one of these links. Otherwise the path itself."""
        if path.startswith(f"{RUN_PATH}/{SHARED_LINKS}"):
            with contextlib.suppress(OSError):
                return (self._run_dir / path.removeprefix(f"{RUN_PATH}/")).readlink()
        return path

    def _link(self, folder: str, libraries: Iterable[Library]) -> None:
        """A process reads a link to learn its library's true path, so that must be the one that holds on every node."""
        (self._run_dir / folder).mkdir(exist_ok=True)
        for library in libraries:
            with contextlib.suppress(FileExistsError):
                (self._run_dir / folder / library.name).symlink_to(library.file)

    def _write(self, folder: str, name: str, content: bytes) -> str:
        with contextlib.suppress(FileExistsError):
            (self._run_dir / folder / name).write_bytes(content, os.O_EXCL)
        return f"{RUN_PATH}/{folder}/{name}"


def folder_for(*words: str) -> str:
    """Restored processes have such names on their loaders' paths, so the same words must always give the same."""
    return f"{SHARED_LINKS}-" + name_hash("\0".join(words)).hex()
