"""The MPICH that comes with Towline, which stands in for every MPI of its ABI."""

import functools
import importlib.metadata
import re
from pathlib import Path

from towline.host.native import NATIVE_DIR

LIBMPI = "libmpi.so.12"
# Debian's name, and Cray's such as libmpi_gnu_123.so.12. Intel's and MVAPICH's is LIBMPI.
MPICH_NAMES = re.compile(r"libmpi(ch)?(_(gnu|intel|cray|aocc|amd|nvidia|pgi)(_\d+|_mp)?)?\.so\.12")


@functools.cache
def library_dirs() -> tuple[Path, ...]:
    """Where a program finds libmpich.so.12, libmpi.so.12, and the libraries that came with that."""
    for file in importlib.metadata.files("mpich") or ():
        if file.name == LIBMPI:
            wheel = Path(file.locate()).parent.resolve()
            return NATIVE_DIR / "abi", wheel, wheel / "mpich"
    raise FileNotFoundError(f"the Python package mpich is installed without {LIBMPI}")


def supplied(name: str) -> Path | None:
    """Towline's own library of that name."""
    names = (name, LIBMPI) if MPICH_NAMES.fullmatch(name) else (name,)
    return next((path for each in names for directory in library_dirs() if (path := directory / each).is_file()), None)
