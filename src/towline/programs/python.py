"""A Python that travels: its interpreter and all that it can import. The job finds them where they were."""

import contextlib
import functools
import os
import re
import subprocess
from collections import deque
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
_EXTENSION = re.compile(r"\w+\.(cpython-[\w-]+|abi3)\.so|(?!lib)\w+\.so")
_SET_BY_ANY_SHELL = re.compile(r"_|SHLVL|(OLD)?PWD|PS\d|IFS|OPTIND|.*\W.*")
_OF_A_MANAGER = re.compile(r"_*(PYENV|ASDF|MISE)_")
_MOST_NAMESPACE_DIRS = 1_000
PACKAGE_DIRS = ("site-packages", "dist-packages")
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
    words: list[str]  # these two are what it was started with, each byte as one character
    variables: list[str]


@dataclass(eq=False)
class Python:
    path: Path  # by which it was found
    found: _Found
    installations: Installations
    changed: dict[str, str]  # the variables that a wrapper has set

    @property
    def base_executable(self) -> Path:
        return Path(os.path.realpath(self.found.base_executable))

    @property
    def needs_its_wrapper(self) -> bool:
        """Whether `path` is a script that does more than choose a Python, and so has to run."""
        has_options = self.found.words[1:2] != ["-c"]
        is_a_manager = any(map(_OF_A_MANAGER.match, self.changed))
        return not is_elf(self.path) and not is_a_manager and (has_options or bool(self.changed))

    @functools.cached_property
    def parts(self) -> list[Part]:
        found = self.found
        files = [found.executable, found.base_executable, f"{found.prefix}/pyvenv.cfg"]
        brought = [*map(self.installations.file, files), *_directories(found, self.installations)]
        if not all(brought):
            raise Refusal(
                f"{found.executable} cannot travel: it has too many files, or some cannot be listed. {_REMEDY}"
            )
        if not is_elf(self.path) and not self.needs_its_wrapper:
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
    """Relative entries of PYTHONPATH mean the job's working directory, and are left to the job."""
    entries = {**os.environ, **env}.get("PYTHONPATH", "").split(":")
    given = {**os.environ, "PYTHONPATH": ":".join(filter(os.path.isabs, entries))}
    found = _probe(path, given)
    got = dict(os.fsdecode(each.encode("latin-1")).partition("=")[::2] for each in found.variables)
    names = {name for name, _ in got.items() ^ given.items() if not _SET_BY_ANY_SHELL.fullmatch(name)}
    return Python(path, found, installations, {name: got.get(name, "") for name in names})


def _directories(found: _Found, installations: Installations) -> Iterator[Part | None]:
    whole = [found.stdlib, *found.package_dirs, *found.editable, *(f"{path}.py" for path in found.editable)]
    for prefix in dict.fromkeys((found.prefix, found.base_prefix)):
        if os.path.exists(f"{prefix}/conda-meta"):
            whole += [f"{prefix}/{name}" for name in os.listdir(prefix) if name not in _NOT_OF_THE_ENVIRONMENT]
        elif prefix != found.base_prefix:  # a virtual environment may lie among a project's other files
            whole += [f"{prefix}/{name}" for name in (*STANDARD_DIRECTORIES, "include")]
    whole += [entry for entry in found.path if entry.endswith(PACKAGE_DIRS) or not os.path.isdir(entry)]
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
            yield from modules_in(path, installations)


@functools.lru_cache(maxsize=64)
def modules_in(directory: str, installations: Installations) -> list[Part | None]:
    """A directory on Python's path may be a whole project or a home. Only its modules and packages are wanted."""
    namespaces = (installations.directory(path, float("inf"), _is_module) for path in _namespaces_in(directory))
    return [installations.directory(directory, float("inf"), _is_importable), *filter(None, namespaces)]


def _namespaces_in(directory: str) -> list[str]:
    """The folders of packages that have no Python file at their top, and so may be any folder with modules below it."""
    found, waiting = set[str](), deque(path for path in _folders_in(directory) if not _is_importable(path))
    for _ in range(_MOST_NAMESPACE_DIRS):
        if not waiting:
            break
        waiting += _folders_in(path := waiting.popleft())
        has_modules = any(Path(path).glob("*.py")) or any(
            _EXTENSION.fullmatch(each.name) for each in Path(path).glob("*.so")
        )
        while has_modules and len(path) > len(directory.rstrip("/")):
            found.add(path)
            path = os.path.dirname(path)
    return sorted(found)


def _folders_in(directory: str) -> list[str]:
    with contextlib.suppress(OSError):
        folders = (each for each in os.scandir(directory) if each.is_dir() and _may_be_a_package(each))
        return sorted(each.path for each in folders if os.access(each.path, os.R_OK) and not parts.is_common(each.path))
    return []


def _may_be_a_package(folder: os.DirEntry[str]) -> bool:
    """`pkgutil` lists one of any name that has no dot, if it is marked as a package."""
    return folder.name.isidentifier() or ("." not in folder.name and os.path.isfile(f"{folder.path}/__init__.py"))


def _is_module(path: str) -> bool:
    return path.endswith((".py", ".so")) and os.path.isfile(path)


def _is_importable(path: str) -> bool:
    name = os.path.basename(path)
    is_package = name.isidentifier() and os.access(path, os.R_OK) and any(Path(path).glob("*.py"))
    return path.endswith(_IMPORTABLE) or (is_package and not parts.is_common(path))


def _probe(path: Path, probe_env: Mapping[str, str]) -> _Found:
    command = [str(path), "-c", Path(python_probe.__file__).read_text()]
    try:
        done = subprocess.run(
            command, env=probe_env, stdin=subprocess.DEVNULL, capture_output=True, timeout=_PROBE_S, check=True
        )
        return msgspec.json.decode(done.stdout.splitlines()[-1], type=_Found)
    except (subprocess.SubprocessError, OSError, IndexError, msgspec.DecodeError):
        raise Refusal(f"{path} cannot travel, because it does not run here as Python 3 does. {_REMEDY}") from None
