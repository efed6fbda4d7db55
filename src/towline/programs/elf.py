"""What a binary needs, and whether Towline can run it."""

import os
import re
import subprocess
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from towline.host.elf import Linkage, read_linkage
from towline.protocol.base import Refusal

# glibc travels whole or not at all (glibc.py), and Towline brings the MPI.
GLIBC = re.compile(r"ld-linux.*|lib(c|m|mvec|dl|rt|pthread|util|resolv|anl|nss_\w+)\.so\.\d+")
MPICH = re.compile(r"lib(mpi|mpich)\.so\.12")
OPEN_MPI = re.compile(r"lib(mpi\.so\.[2-9]\d|mpi_mpifh\..*|mpi_usempi.*|open-pal\..*)")
_LDD_LINE = re.compile(r"^\s*(\S+) => (/.*) \(0x", re.MULTILINE)
_FILES_PER_LDD = 32


@dataclass(frozen=True)
class Binary:
    uses_mpi: bool
    libraries: dict[str, Path]  # those that must travel, by the name under which they are asked for
    loader: str
    libc: Path | None


def examine(path: Path, directory: Path, env: Mapping[str, str]) -> Binary:
    """Libraries are looked up as they would be in `directory` with `env`. Raises Refusal with the remedy."""
    own = linkage(path)
    if own.machine != "EM_X86_64":
        raise Refusal(f"{path} is built for {own.machine.removeprefix('EM_')}; Towline runs x86-64 programs only")
    if not own.loader:
        raise Refusal(
            f"{path} is statically linked, so Towline cannot supply its MPI or take its image. "
            "Link it dynamically: drop -static"
        )
    needed, found = list(own.needed), locate([path], directory, env)
    if any(map(OPEN_MPI.fullmatch, (*needed, *found))):
        raise open_mpi_refusal(path)
    uses_mpi, libraries = False, dict[str, Path]()
    while needed:
        name = needed.pop()
        if MPICH.fullmatch(name):
            uses_mpi = True
        elif name not in libraries and not GLIBC.fullmatch(name):
            if "/" in name:
                raise Refusal(f"{path} names the library {name} by its path, so it cannot travel: link it with -l")
            if name not in found:
                raise Refusal(f"{path} needs {name}, which is not found. Load its module, or set LD_LIBRARY_PATH")
            libraries[name] = directory / found[name]
            needed += linkage(libraries[name]).needed
    return Binary(uses_mpi, libraries, own.loader, Path(found["libc.so.6"]) if "libc.so.6" in found else None)


def open_mpi_refusal(path: Path) -> Refusal:
    return Refusal(
        f"{path} is linked with Open MPI, and Towline runs programs of the MPICH ABI. Rebuild it, and any library "
        "of its that uses MPI, with MPICH's compilers (on Debian and Ubuntu: mpicc.mpich, mpifort.mpich)",
        "open_mpi",
    )


def linkage(path: Path) -> Linkage:
    try:
        return read_linkage(path)
    except ValueError as error:
        raise Refusal(f"{path} is damaged or cut short: {error}") from None


def library_path(directory: Path, env: Mapping[str, str]) -> str:
    """The job's LD_LIBRARY_PATH and then the submitter's, as they read in `directory`."""
    search = [env.get("LD_LIBRARY_PATH", ""), os.environ.get("LD_LIBRARY_PATH", "")]
    return ":".join(str(directory / entry) for text in search for entry in text.split(":") if entry)


def locate(files: Sequence[Path], directory: Path, env: Mapping[str, str]) -> dict[str, str]:
    """Where each library is that these files need, directly or not."""
    ldd_env = {**os.environ, "LD_LIBRARY_PATH": library_path(directory, env)}

    def listing(start: int) -> bytes:
        command = ["ldd", *map(str, files[start : start + _FILES_PER_LDD])]
        return subprocess.run(command, env=ldd_env, capture_output=True, check=False).stdout

    with ThreadPoolExecutor() as threads:
        listings = threads.map(listing, range(0, len(files), _FILES_PER_LDD))
        return dict(_LDD_LINE.findall(os.fsdecode(b"".join(listings))))
