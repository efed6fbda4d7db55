"""What a binary needs, and whether Towline can run it."""

import contextlib
import os
import re
from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path

from elftools.elf.enums import ENUM_E_MACHINE

from towline.host.elf import GLIBC, X86_64, Linkage, Loaded, read_linkage, system_places
from towline.host.mpich import MPICH_NAMES
from towline.protocol.base import Refusal

OPEN_MPI_LIBRARY = "libmpi.so.40"  # of versions 3 to 5
OPEN_MPI = re.compile(r"lib(mpi\.so\.[2-9]\d|mpi_(mpifh|cxx|usempi\w*)\.so\..*|open-(pal|rte)\.so\..*|mca_common_.*)")
LIBRARY_NAME = re.compile(r".*\.so(\.[\d.]+)?")


@dataclass(frozen=True)
class LibraryPath:
    directories: tuple[str, ...] = ()
    open_mpi: str | None = None  # an installation that takes the place of the one that a program was built with


@dataclass
class Binary:
    """A program or a library, with all that the loader would load for it."""

    own: Loaded
    libraries: dict[str, Loaded] = field(default_factory=dict)  # by the name that is asked for; not glibc's or MPICH's
    missing: list[str] = field(default_factory=list)
    libc: Path | None = None
    mpi_names: set[str] = field(default_factory=set)  # the names by which it asks for libraries of MPICH's ABI

    @property
    def uses_mpi(self) -> bool:
        return bool(self.mpi_names) or OPEN_MPI_LIBRARY in self.libraries


def examine(path: Path, library_path: LibraryPath) -> Binary:
    """Raises Refusal, with the remedy, for a program that could not start."""
    own = linkage(path)
    if own.machine != X86_64:
        name = next((name for name, number in ENUM_E_MACHINE.items() if number == own.machine), "another processor")
        raise Refusal(f"{path} is built for {name.removeprefix('EM_')}; Towline runs x86-64 programs only")
    if not own.loader:
        if own.is_library:
            raise Refusal(f"{path} is a library, not a program: name the program that loads it")
        raise Refusal(
            f"{path} is statically linked, so Towline cannot supply its MPI or take its image. "
            "Link it dynamically: drop -static"
        )
    binary = follow_needs(Loaded(str(path), own), library_path)
    if OPEN_MPI_LIBRARY not in binary.libraries and any(map(OPEN_MPI.fullmatch, binary.libraries)):
        raise Refusal(
            f"{path} is linked with an Open MPI before version 3. Rebuild it with version 4 or 5, or with MPICH"
        )
    if OPEN_MPI_LIBRARY in binary.libraries and binary.mpi_names:
        raise Refusal(f"{path} is linked with both Open MPI and MPICH. Rebuild it and its libraries with one of them")
    for name in (*binary.libraries, *binary.missing):
        if "/" in name:
            raise Refusal(f"{path} names the library {name} by its path, so it cannot travel: link it with -l")
    for name in binary.missing:
        raise Refusal(f"{path} needs {name}, which is not found. Load its module, or set LD_LIBRARY_PATH")
    return binary


def is_static(path: Path | str) -> bool:
    with contextlib.suppress(OSError, ValueError):
        return (own := read_linkage(path)).machine == X86_64 and not own.loader and not own.is_library
    return False


def follow_needs(first: Loaded, library_path: LibraryPath) -> Binary:
    """Finds a file's libraries in the loader's order.

    `ldd` would show only the first name of a library that has two.
    """
    binary, waiting = Binary(first), deque([first])
    while waiting:
        user = waiting.popleft()
        for name in user.linkage.needed:
            if MPICH_NAMES.fullmatch(name):
                binary.mpi_names.add(name)
            elif GLIBC.fullmatch(name):
                if name == "libc.so.6" and not binary.libc and (libc := find_library(name, user, library_path)):
                    binary.libc = Path(libc.path)
            elif name not in binary.libraries and name not in binary.missing:
                if found := find_library(name, user, library_path):
                    binary.libraries[name] = found
                    waiting.append(found)
                else:
                    binary.missing.append(name)
    return binary


def find_library(name: str, user: Loaded, library_path: LibraryPath) -> Loaded | None:
    directories = list(filter(os.path.isabs, user.search_path(library_path.directories)))
    if library_path.open_mpi and OPEN_MPI.fullmatch(name):
        directories[:0] = [
            os.path.join(library_path.open_mpi, below) for below in ("lib", "lib64", "lib/x86_64-linux-gnu")
        ]
    for path in (*(os.path.join(directory, name) for directory in directories), *system_places(name)):
        with contextlib.suppress(OSError, ValueError):
            if (found := read_linkage(path)).machine == X86_64:
                return Loaded(path, found, user)
    return None


def linkage(path: Path) -> Linkage:
    try:
        return read_linkage(path)
    except ValueError as error:
        raise Refusal(f"{path} is damaged or cut short: {error}") from None


def library_path(directory: Path, env: Mapping[str, str], open_mpi: str | None) -> LibraryPath:
    """The job's LD_LIBRARY_PATH and then the submitter's, as they read in `directory`."""
    search = [env.get("LD_LIBRARY_PATH", ""), os.environ.get("LD_LIBRARY_PATH", "")]
    entries = (entry for text in search if text for entry in text.split(":"))  # an empty one means `directory`
    return LibraryPath(tuple(str(directory / entry) for entry in entries), open_mpi)
