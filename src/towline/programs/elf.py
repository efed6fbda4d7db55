"""What a binary needs, and whether Towline can run it."""

import os
import re
import subprocess
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from elftools.common.exceptions import ELFError
from elftools.elf.elffile import ELFFile

from towline.protocol.base import Refusal

# Every site has its own glibc, which must match its loader, and Towline brings the MPI.
_GLIBC = re.compile(r"ld-linux.*|lib(c|m|mvec|dl|rt|pthread|util|resolv|anl|nss_\w+)\.so\.\d+")
_MPICH = re.compile(r"lib(mpi|mpich)\.so\.12")
_OPEN_MPI = re.compile(r"lib(mpi\.so\.[2-9]\d|mpi_mpifh\..*|mpi_usempi.*|open-pal\..*)")
_LDD_LINE = re.compile(r"^\s*(\S+) => (/.*) \(0x", re.MULTILINE)


@dataclass(frozen=True)
class Binary:
    uses_mpi: bool
    libraries: dict[str, Path]  # those that must travel, by the name under which they are asked for


def is_elf(path: Path) -> bool:
    with path.open("rb") as file:
        return file.read(4) == b"\x7fELF"


def examine(path: Path, directory: Path, env: Mapping[str, str]) -> Binary:
    """Libraries are looked up as they would be in `directory` with `env`. Raises Refusal with the remedy."""
    machine, dynamic, needed = _read(path)
    if machine != "EM_X86_64":
        raise Refusal(f"{path} is built for {machine.removeprefix('EM_')}; Towline runs x86-64 programs only")
    if not dynamic:
        raise Refusal(
            f"{path} is statically linked, so Towline cannot supply its MPI or take its image. "
            "Link it dynamically: drop -static"
        )
    found = _locate(path, directory, env)
    if any(map(_OPEN_MPI.fullmatch, (*needed, *found))):
        raise Refusal(
            f"{path} is linked with Open MPI, and Towline runs programs of the MPICH ABI. Rebuild it, and any library "
            "of its that uses MPI, with MPICH's compilers (on Debian and Ubuntu: mpicc.mpich, mpifort.mpich)"
        )
    uses_mpi, libraries = False, dict[str, Path]()
    while needed:
        name = needed.pop()
        if _MPICH.fullmatch(name):
            uses_mpi = True
        elif name not in libraries and not _GLIBC.fullmatch(name):
            if "/" in name:
                raise Refusal(f"{path} names the library {name} by its path, so it cannot travel: link it with -l")
            if name not in found:
                raise Refusal(f"{path} needs {name}, which is not found. Load its module, or set LD_LIBRARY_PATH")
            libraries[name] = directory / found[name]
            needed += _read(libraries[name])[2]
    return Binary(uses_mpi, libraries)


def _read(path: Path) -> tuple[str, bool, list[str]]:
    """The machine, whether a dynamic loader starts it, and the libraries that it names."""
    try:
        with path.open("rb") as file:
            elf = ELFFile(file)
            dynamic = any(elf.iter_segments("PT_INTERP"))
            tags = [tag for segment in elf.iter_segments("PT_DYNAMIC") for tag in segment.iter_tags("DT_NEEDED")]  # type: ignore[attr-defined]
            return str(elf["e_machine"]), dynamic, [tag.needed for tag in tags]
    except (ELFError, ValueError) as error:
        raise Refusal(f"{path} is damaged or cut short: {error}") from None


def _locate(path: Path, directory: Path, env: Mapping[str, str]) -> dict[str, str]:
    search = [env.get("LD_LIBRARY_PATH", ""), os.environ.get("LD_LIBRARY_PATH", "")]
    entries = [str(directory / entry) for text in search for entry in text.split(":") if entry]
    listing = subprocess.run(
        ["ldd", path], env={**os.environ, "LD_LIBRARY_PATH": ":".join(entries)}, capture_output=True, check=False
    )
    return dict(_LDD_LINE.findall(os.fsdecode(listing.stdout)))
