"""A Python that travels: its interpreter and all that it can import. The job finds them where they were."""

import functools
import os
import subprocess
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path

import msgspec

from towline.host.elf import is_elf
from towline.programs import parts, python_probe
from towline.programs.installation import STANDARD_DIRECTORIES, Installations
from towline.programs.parts import Part
from towline.protocol.base import Refusal

_PROBE_S = 60
_REMEDY = "If every site has the same Python and packages, submit with --software site"
_IMPORTABLE = (".py", ".pyc", ".so", ".dist-info", ".egg-info", "/__pycache__")
_PACKAGE_DIRS = ("site-packages", "dist-packages")
_NOT_OF_THE_ENVIRONMENT = ("envs", "pkgs", "conda-bld")  # in conda's base


class _Found(msgspec.Struct):
    """What python_probe.py prints."""

    executable: str
    prefix: str
    base_prefix: str
    base_executable: str
    stdlib: str
    path: list[str]
    package_dirs: list[str]  # whether they exist or not
    editable: list[str]


@dataclass(eq=False)
class Python:
    path: Path  # by which it was found
    found: _Found
    installations: Installations

    @property
    def base_executable(self) -> Path:
        return Path(os.path.realpath(self.found.base_executable))

    @functools.cached_property
    def parts(self) -> list[Part]:
        found = self.found
        files = [found.executable, found.base_executable, f"{found.prefix}/pyvenv.cfg"]
        brought = [*map(self.installations.file, files), *_directories(found, self.installations)]
        if not all(brought):
            raise Refusal(
                f"{found.executable} cannot travel: it has too many files, or some cannot be listed. {_REMEDY}"
            )
        if not is_elf(self.path):
            wrapper = os.path.realpath(self.path)
            brought.append(Part(wrapper, wrappers={wrapper: found.executable}))
        return list(filter(None, brought))

    @functools.cached_property
    def mpi_module(self) -> Path | None:
        """The extension module that shows which MPI this Python uses.

        mpi4py's wheel has a module for each MPI and so shows nothing. Then h5py's or PETSc's module decides.
        """
        for package, pattern in (("mpi4py", "MPI.*.so"), ("h5py", "h5p.*.so"), ("petsc4py", "lib/**/PETSc.*.so")):
            directory = next((path for entry in self.found.path if (path := Path(entry, package)).is_dir()), None)
            if directory and len(modules := list(directory.glob(pattern))) == 1:
                return modules[0]
        return None


def examine_python(path: Path, env: Mapping[str, str], installations: Installations) -> Python:
    return Python(path, _probe(path, env), installations)


def _directories(found: _Found, installations: Installations) -> Iterator[Part | None]:
    whole = [found.stdlib, *found.package_dirs, *found.editable, *(f"{path}.py" for path in found.editable)]
    for prefix in dict.fromkeys((found.prefix, found.base_prefix)):
        if os.path.exists(f"{prefix}/conda-meta"):
            whole += [f"{prefix}/{name}" for name in os.listdir(prefix) if name not in _NOT_OF_THE_ENVIRONMENT]
        elif prefix != found.base_prefix:  # a virtual environment may lie among a project's other files
            whole += [f"{prefix}/{name}" for name in (*STANDARD_DIRECTORIES, "include")]
    whole += [entry for entry in found.path if entry.endswith(_PACKAGE_DIRS) or not os.path.isdir(entry)]
    tops = {os.path.realpath(path) for path in whole}
    for path in dict.fromkeys((*whole, *found.path)):
        real = Path(os.path.realpath(path))
        if not tops.isdisjoint(map(str, real.parents)):
            yield installations.way_to(path)
        elif not real.is_dir():
            yield installations.file(path)
        elif str(real) in tops:
            yield installations.directory(path, float("inf"))
        else:
            yield modules_in(path, installations)


def modules_in(directory: str, installations: Installations) -> Part | None:
    """A directory on Python's path may be a whole project or a home. Only its modules and packages are wanted."""
    return installations.directory(directory, float("inf"), _is_importable)


def _is_importable(path: str) -> bool:
    name = os.path.basename(path)
    is_package = name.isidentifier() and os.access(path, os.R_OK) and any(Path(path).glob("*.py"))
    return path.endswith(_IMPORTABLE) or (is_package and not parts.is_common(path))


def _probe(path: Path, env: Mapping[str, str]) -> _Found:
    """Relative entries of PYTHONPATH mean the job's working directory, and are left to the job."""
    entries = {**os.environ, **env}.get("PYTHONPATH", "").split(":")
    probe_env = {**os.environ, "PYTHONPATH": ":".join(filter(os.path.isabs, entries))}
    command = [str(path), "-c", Path(python_probe.__file__).read_text()]
    try:
        done = subprocess.run(
            command, env=probe_env, stdin=subprocess.DEVNULL, capture_output=True, timeout=_PROBE_S, check=True
        )
        return msgspec.json.decode(done.stdout.splitlines()[-1], type=_Found)
    except (subprocess.SubprocessError, OSError, IndexError, msgspec.DecodeError):
        raise Refusal(f"{path} cannot travel, because it does not run here as Python 3 does. {_REMEDY}") from None
