"""Finds at submission the symbols that a program would miss as it starts.

A job binds all symbols at the start, and MPICH's relatives run on Towline's MPICH. So this machine's loader is asked to
bind the program to those same libraries, as `ldd -r` does. Nothing of the program runs.
"""

import os
import re
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path

from towline.host.mpich import LIBMPI, library_dirs, own_libraries, supplied
from towline.host.native import NATIVE_DIR
from towline.programs.elf import OPEN_MPI, Binary
from towline.protocol.base import Refusal
from towline.protocol.jobs import Mpi

_UNDEFINED = re.compile(
    r"^undefined symbol: ([^\s,]+).*\((.*)\)$|: version `(\S+)' not found \(required by (.*)\)$", re.M
)
_MOST_NAMED = 5
_LOADER_S = 120


def check_symbols(binary: Binary, mpi: Mpi, preloads: Sequence[str]) -> None:
    if not (missing := _missing(binary, mpi, preloads)):
        return
    names, user = list(missing), os.path.basename(next(iter(missing.values())))
    listed = ", ".join(names[:_MOST_NAMED]) + (f" and {len(names) - _MOST_NAMED} more" if names[_MOST_NAMED:] else "")
    remedy = "Link it with the library that has them, or load the module that it was built with"
    if binary.uses_mpi and not mpi.startswith("openmpi") and any("mpi" in name.lower() for name in names):
        remedy = (
            "Towline runs it on MPICH 5, which lacks that extension of its own MPI. Build it without, or with MPICH"
        )
    raise Refusal(f"{binary.own.path} would not start, since {user} needs {listed}, which no library has. {remedy}")


def _missing(binary: Binary, mpi: Mpi, preloads: Sequence[str]) -> dict[str, str]:
    """Each symbol or version, with the file that needs it."""
    links = {name: Path(found.path) for name, found in binary.libraries.items()}
    first = [name for name in links if OPEN_MPI.fullmatch(name)]  # so that no RPATH leads to another
    directories = [str(binary.libc.parent)] if binary.libc else []
    if binary.uses_mpi and not first:
        ours = [
            path for name, path in own_libraries().items() if path.parent != library_dirs()[0] and "_abi" not in name
        ]
        ours += [library_dirs()[0] / "libmpich.so.12", *[NATIVE_DIR / "abi" / "libtowline-intel.so"] * (mpi == "intel")]
        links |= {path.name: path for path in ours} | {
            name: supplied(name) or Path(LIBMPI) for name in binary.mpi_names
        }
        first = [path.name for path in ours]
    links |= {f"preloaded-{number}.so": Path(path) for number, path in enumerate(preloads)}
    first += [name for name in links if name.startswith("preloaded-")]
    with tempfile.TemporaryDirectory() as directory:
        for name, path in links.items():
            Path(directory, name).symlink_to(path)
        preload = ":".join(f"{directory}/{name}" for name in first)
        env = {"LD_TRACE_LOADED_OBJECTS": "1", "LD_WARN": "1", "LD_BIND_NOW": "1", "LD_PRELOAD": preload}
        command = [
            binary.own.linkage.loader or "",
            "--library-path",
            ":".join([directory, *directories]),
            binary.own.path,
        ]
        try:
            done = subprocess.run(command, env=env, stdin=subprocess.DEVNULL, capture_output=True, timeout=_LOADER_S)
        except (OSError, subprocess.TimeoutExpired) as error:
            raise Refusal(f"the loader of {binary.own.path} does not run here: {error}") from None
    found = _UNDEFINED.findall(os.fsdecode(done.stdout + done.stderr))
    return {symbol or version: user or other for symbol, user, version, other in found}
