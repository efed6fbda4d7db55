"""The programs that a batch script may launch, though it spells none of their paths out.

This is a guess that only decides what travels, and which MPI the job gets. What it misses fails the job, by name.
"""

import collections
import contextlib
import functools
import glob
import itertools
import os
import re
import tempfile
from collections.abc import Callable, Collection, Iterator
from pathlib import Path

from towline.host.archives import DAMAGE, CannotUnpack, plain_files
from towline.host.elf import ELF_MAGIC, Loaded, is_elf
from towline.programs import mentions, parts
from towline.programs.bundle import Bundle
from towline.programs.elf import OPEN_MPI_LIBRARY, Binary, LibraryPath, find_library, follow_needs, linkage
from towline.programs.machine import Machine
from towline.programs.mpi import Evidence, spelt_out_in
from towline.programs.text_inputs import text_inputs
from towline.protocol.base import Refusal
from towline.protocol.software import SYSTEM_PATH
from towline.shell.shell_text import ShellReader, read_script, words_in

_MOST_BYTES = 1 << 30  # of all such programs together
_MOST_NAMES = 2_000  # that are looked at below one path
_MOST_PATHS = 200
_MOST_PACKED_BYTES = 64 << 20
_MPI_COMPILER = re.compile(r"mpi(cc|cxx|c\+\+|CC|f77|f90|fort)(\.\w+)?")
_OF_OPEN_MPI = re.compile(r"libopen-pal\.so[.\d]*")


def add_step_programs(
    scripts: Collection[Path], directory: Path, machine: Machine, bundle: Bundle, which: Callable[[str], str | None]
) -> None:
    reader, texts = ShellReader(directory, bundle.env), {path: read_script(path) for path in sorted(scripts)}
    code = "\n".join(reader.read(text, path) for path, text in texts.items())
    words, is_spelt_out = {os.path.basename(word) for word in words_in([code])}, spelt_out_in(texts.values())
    starts = [os.path.join(directory, each) for each in mentions.in_text(code, bundle.env).paths[:_MOST_PATHS]]
    nearest = dict.fromkeys(_named_by_inputs(machine, directory), True)
    for start in starts:
        for path in _programs_from(machine, start):
            nearest[path] = nearest.get(path, False) or "/" not in str(path).removeprefix(os.path.normpath(start))[1:]
    is_meant = {path: path.name in words or is_spelt_out(path) for path in nearest}
    room_bytes = _MOST_BYTES
    for path in sorted(nearest, key=lambda path: not is_meant[path]):
        if (is_meant[path] or nearest[path]) and not (path.is_relative_to(directory) or bundle.is_left_to_sites(path)):
            with contextlib.suppress(Refusal, OSError):  # the job may never run it
                binary, size_bytes = machine.binary(path, bundle.library_path), path.stat().st_size
                if (is_meant[path] or binary.uses_mpi) and size_bytes <= room_bytes:
                    room_bytes -= size_bytes
                    bundle.add_binary(binary, Evidence.AMONG_INPUTS)
                    bundle.add_named_in(str(path))
                    bundle.mpi.note(binary, Evidence.SPELT_OUT if is_meant[path] else Evidence.AMONG_INPUTS)
    if not bundle.mpi.decide():  # the script may yet unpack its model, or build it
        tools = filter(None, map(which, sorted(filter(_MPI_COMPILER.fullmatch, words))))
        built = filter(None, (_open_mpi_of(Path(tool), bundle.library_path) for tool in tools))
        for binary in _packed_programs(machine, directory, bundle.library_path) or built:
            bundle.mpi.note(binary, Evidence.AMONG_INPUTS)
            bundle.add_needs(binary.libraries if bundle.scope.elsewhere else {})


def _is_program(path: str) -> bool:
    with contextlib.suppress(OSError, Refusal):
        may_run = os.access(path, os.R_OK | os.X_OK) and os.path.isfile(path) and not SYSTEM_PATH.match(path)
        return may_run and is_elf(Path(path)) and not linkage(Path(path)).is_library
    return False


# Each submission has a Machine of its own, so these are remembered only from one member of an array to the next.


@functools.lru_cache(maxsize=_MOST_PATHS)
def _programs_from(machine: Machine, start: str) -> list[Path]:
    """Those whose paths may begin so, the nearest first."""

    def paths() -> Iterator[str]:
        waiting = collections.deque([start] if os.path.exists(start) else sorted(glob.glob(f"{glob.escape(start)}*")))
        while waiting:
            yield (path := os.path.normpath(waiting.popleft()))
            if len(waiting) < _MOST_NAMES and not (parts.is_common(path) or SYSTEM_PATH.match(path)):
                waiting += sorted(itertools.islice(glob.iglob(f"{glob.escape(path)}/*"), _MOST_NAMES))

    return [Path(path) for path in itertools.islice(paths(), _MOST_NAMES) if _is_program(path)]


@functools.lru_cache(maxsize=1)
def _named_by_inputs(machine: Machine, directory: Path) -> list[Path]:
    """As in the file of `srun --multi-prog`."""
    paths = {path for _, text in text_inputs(directory) for path in mentions.in_text(os.fsdecode(text), {}).paths}
    return [Path(path) for path in (os.path.normpath(directory / each) for each in sorted(paths)) if _is_program(path)]


@functools.lru_cache(maxsize=1)
def _packed_programs(machine: Machine, directory: Path, library_path: LibraryPath) -> list[Binary]:
    """Those in the smallest archives and compressed files at the top of the input directory."""
    found, room_bytes = [], _MOST_PACKED_BYTES
    with tempfile.TemporaryDirectory() as scratch:
        copies = (Path(scratch, str(number)) for number in itertools.count())
        for size_bytes, path in sorted((each.stat().st_size, each) for each in directory.iterdir() if each.is_file()):
            if size_bytes > room_bytes:
                break
            with contextlib.suppress(OSError, CannotUnpack, *DAMAGE), path.open("rb") as packed:
                for _, head, member in plain_files(path.name, packed):
                    if member is not packed and head.startswith(ELF_MAGIC):
                        with (copy := next(copies)).open("wb") as unpacked:
                            unpacked.write(head + member.read(_MOST_BYTES // 4))
                        with contextlib.suppress(Refusal):
                            found.append(machine.binary(copy, library_path))
                        copy.unlink()
                room_bytes -= packed.tell()
    return found


def _open_mpi_of(tool: Path, library_path: LibraryPath) -> Binary | None:
    """The MPI library that goes with a compiler wrapper, if that is Open MPI's."""
    with contextlib.suppress(Refusal, OSError):
        wrapper = Loaded(str(tool.resolve()), linkage(tool)) if is_elf(tool) else None
        is_its = wrapper and any(map(_OF_OPEN_MPI.fullmatch, wrapper.linkage.needed))
        if library := wrapper and is_its and find_library(OPEN_MPI_LIBRARY, wrapper, library_path):
            binary = follow_needs(library, library_path)
            binary.libraries[OPEN_MPI_LIBRARY] = library
            return binary
    return None
