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
    """Where a program finds libmpich.so.12, libmpi.so.12, and the libraries that came with that.

    The second is the `lib` of the prefix in which Towline is installed. It may hold any other library too.
    """
    for file in importlib.metadata.files("mpich") or ():
        if file.name == LIBMPI:
            wheel = Path(file.locate()).parent.resolve()
            return NATIVE_DIR / "abi", wheel, wheel / "mpich"
    raise FileNotFoundError(f"the Python package mpich is installed without {LIBMPI}")


@functools.cache
def own_libraries() -> dict[str, Path]:
    """By name. The wheel's libmpi.so is left out, as it is a script for the linker."""
    abi, wheel, below = library_dirs()
    recorded = (file for file in importlib.metadata.files("mpich") or () if ".so." in file.name)
    in_prefix = (wheel / file.name for file in recorded if Path(file.locate()).parent.resolve() == wheel)
    return {path.name: path for path in (*below.glob("*"), *in_prefix, *abi.glob("*")) if path.is_file()}


def supplied(name: str) -> Path | None:
    """Towline's own library of that name."""
    ours = own_libraries()
    return ours.get(name) or (ours[LIBMPI] if MPICH_NAMES.fullmatch(name) else None)
