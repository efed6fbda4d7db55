"""Which of the submitter's environment variables go with a job.

`mpiexec` passes them all, but a job's record is stored and sent to other sites, and a shell is full of secrets and
of paths that hold only here. So a variable goes only if it tunes a common runtime, or if the program names it.
"""

import functools
import mmap
import os
import re
from collections.abc import Collection, Iterable
from pathlib import Path

from towline.host.elf import ELF_MAGIC, is_elf
from towline.protocol.base import Refusal

_RUNTIMES = re.compile(r"(OMP|GOMP|KMP|MKL|OPENBLAS|GFORTRAN|FORT?|HDF5|NETCDF|NWCHEM|MPI4PY)_\w+|PYTHONHASHSEED|TZ")
_OF_THIS_MACHINE = re.compile(
    r"PATH|HOME|USER|LOGNAME|SHELL|SHLVL|(OLD)?PWD|TE?MP(DIR)?|HOST(NAME)?|DISPLAY|TERM|MAIL|_.*|.*_(proxy|PROXY)"
    r"|PYTHON(PATH|HOME|USERBASE)|LOCPATH|(LD|SSH|XDG|DBUS|SLURM|PBS|PMI|PMIX|FI|UCX|MPIR|GLIBC|TOWLINE|BASH)_.*"
)
_SECRET_NAME = re.compile(r"TOKEN|SECRET|PASS(WORD|WD|PHRASE)|CREDENTIAL|(^|_)(API_?)?KEY($|_)|AUTH($|_)|^AWS_", re.I)
_CODE_NAME = re.compile(r"\.(py|(ba|z|k|c)?sh|pl|R|jl|so(\.[\d.]+)?)$")
_SECRET_VALUE = re.compile(r"://[^/\s]*@")


def find_code(directory: Path) -> list[Path]:
    """The programs, scripts, modules and libraries in a directory: a job may use any of them."""
    found = []
    for parent, folders, names in os.walk(directory):
        folders[:] = [name for name in folders if not name.startswith(".") and name != "site-packages"]
        paths = [os.path.join(parent, name) for name in names]
        found += [Path(path) for path in paths if _CODE_NAME.search(path) or os.access(path, os.X_OK)]
    readable = [path for path in found if os.path.isfile(path) and os.access(path, os.R_OK)]
    return [path for path in readable if _CODE_NAME.search(path.name) or is_elf(path)]


def forwarded_environment(code: Iterable[Path]) -> dict[str, str]:
    """`code` holds the job's binaries, libraries and scripts."""
    candidates = _variables(secret=False)
    names = set(filter(_RUNTIMES.fullmatch, candidates))
    for path in code:
        names |= _named_in(path, path.stat().st_mtime_ns, candidates)
    return {name: os.environ[name] for name in sorted(names)}


def refuse_secrets(code: Iterable[Path], given: Collection[str]) -> None:
    """Sending a secret would leak it, and holding it back would change what the program does. So the user decides."""
    secrets = _variables(secret=True).difference(given)
    for path in sorted(code):
        for name in sorted(_named_in(path, path.stat().st_mtime_ns, secrets)):
            raise Refusal(
                f"{path} names the variable {name}, which is set and looks like a secret. A job's variables are stored "
                f"and sent to other sites. Pass it with --env {name}, or leave it out with --env {name}= or `unset`"
            )


def _variables(*, secret: bool) -> frozenset[str]:
    return frozenset(
        name
        for name, value in os.environ.items()
        if name.isidentifier()
        and not _OF_THIS_MACHINE.fullmatch(name)
        and secret == bool(_SECRET_NAME.search(name) or _SECRET_VALUE.search(value))
    )


@functools.lru_cache(maxsize=4096)
def _named_in(path: Path, mtime_ns: int, names: frozenset[str]) -> frozenset[str]:
    """Fortran packs its strings with nothing between them, so in a binary any occurrence counts."""
    if not path.stat().st_size:
        return frozenset()
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
        present = [name for name in names if data.find(name.encode()) >= 0]
        if data[:4] == ELF_MAGIC:
            return frozenset(present)
        return frozenset(name for name in present if re.search(rb"\b%s\b" % name.encode(), data))
