"""What an ELF file asks of the dynamic loader."""

import functools
from dataclasses import dataclass
from pathlib import Path

from elftools.elf.elffile import ELFFile

ELF_MAGIC = b"\x7fELF"


@dataclass(frozen=True)
class Linkage:
    machine: str
    loader: str | None  # None in a static program, and in most libraries
    needed: tuple[str, ...]
    rpath: tuple[str, ...]  # DT_RPATH, which is searched before any library path. DT_RUNPATH comes after.

    @property
    def has_fixed_rpath(self) -> bool:
        return any(entry.startswith("/") for entry in self.rpath)


def is_elf(path: Path) -> bool:
    with path.open("rb") as file:
        return file.read(4) == ELF_MAGIC


def read_linkage(path: Path) -> Linkage:
    """Raises ValueError for a file that is damaged."""
    status = path.stat()
    return _read(path, (status.st_ino, status.st_size, status.st_mtime_ns))


@functools.lru_cache(maxsize=4096)
def _read(path: Path, version: tuple[int, int, int]) -> Linkage:
    with path.open("rb") as file:
        try:
            elf = ELFFile(file)
            loaders = [segment.get_interp_name() for segment in elf.iter_segments("PT_INTERP")]  # type: ignore[attr-defined]
            tags = [tag for segment in elf.iter_segments("PT_DYNAMIC") for tag in segment.iter_tags()]  # type: ignore[attr-defined]
            return Linkage(
                machine=str(elf["e_machine"]),
                loader=loaders[0] if loaders else None,
                needed=tuple(tag.needed for tag in tags if tag["d_tag"] == "DT_NEEDED"),
                rpath=tuple(entry for tag in tags if tag["d_tag"] == "DT_RPATH" for entry in tag.rpath.split(":")),
            )
        except Exception as error:  # pyelftools meets wild offsets with errors of every kind
            raise ValueError(str(error)) from None
