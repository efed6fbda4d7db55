"""A Python that travels: its interpreter, all that it can import, and the libraries that those need."""

import os
import re
import subprocess
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path

import msgspec

from towline.programs import python_probe, python_site
from towline.programs.elf import GLIBC, MPICH, OPEN_MPI, linkage, locate
from towline.protocol.base import Refusal
from towline.protocol.software import BUNDLE_PATH, WORK_PATH

_PROBE_S = 60
_REMEDY = "If every site has the same Python and packages, submit with --software site"
_IMPORTABLE = (".py", ".pyc", ".so", ".dist-info", ".egg-info")
_PACKAGE_DIRS = ("site-packages", "dist-packages")
_LIBRARY = re.compile(r".*\.so(\.[\d.]+)?")


class _Found(msgspec.Struct):
    """What python_probe.py prints."""

    executable: str
    prefix: str
    base_prefix: str
    base_executable: str
    stdlib: str
    user_base: str
    path: list[str]
    editable: list[str]


def copy_name(path: Path) -> str:
    return f"root{path}"


def _real(path: str) -> Path:
    return Path(os.path.realpath(path))


@dataclass(frozen=True)
class Python:
    executable: Path  # in its virtual environment, if it has one
    base_executable: Path
    prefix: Path
    stdlib: Path
    user_base: Path
    installed: list[Path]  # directories that travel whole
    path: dict[str, Path]  # sys.path, and where each entry really is
    editable: dict[str, Path]
    libraries: dict[str, Path]

    def files(self, directory: Path) -> dict[str, Path | bytes]:
        """By their names in the bundle. Modules in the input directory are imported from the working directory."""
        whole = [*self.installed, self.executable, self.base_executable]
        copies = {}
        for original, real in (self.path | self.editable).items():
            copies[original] = f"{BUNDLE_PATH}/{copy_name(real)}"
            if any(map(real.is_relative_to, self.installed)):
                continue
            if real.is_relative_to(directory):
                copies[original] = os.path.normpath(WORK_PATH / real.relative_to(directory))
            else:
                whole += _importable(real) if original in self.path else [real, real.with_suffix(".py")]
        files: dict[str, Path | bytes] = {copy_name(path): path for path in whole if path.exists()}
        words = [str(len(self.path)), *(word for pair in copies.items() for word in pair), ""]
        files[copy_name(self.prefix / python_site.PATHS_FILE)] = os.fsencode("\0".join(words))
        files[copy_name(self.stdlib / "sitecustomize.py")] = Path(python_site.__file__).read_bytes()
        if (config := self.prefix / "pyvenv.cfg").exists():
            home = os.fsencode(f"home = {BUNDLE_PATH}/{copy_name(self.base_executable.parent)}")
            files[copy_name(config)] = re.sub(rb"(?m)^home\s*=.*$", lambda _: home, config.read_bytes())
        return files

    def package(self, name: str) -> Path | None:
        """The directory or file that `import name` reads, unless that is in the standard library."""
        places = [real for real in self.path.values() if real != self.stdlib]
        found = [path for real in places for path in (real / name, real / f"{name}.py")]
        return next((path for path in (*found, *self.editable.values()) if path.stem == name and path.exists()), None)

    def open_mpi_module(self) -> Path | None:
        """mpi4py's module, if it was built for Open MPI alone."""
        modules = sorted((self.package("mpi4py") or self.stdlib).glob("MPI.*.so"))
        return modules[0] if modules and all(any(map(OPEN_MPI.fullmatch, linkage(m).needed)) for m in modules) else None


def examine_python(path: Path, directory: Path, env: Mapping[str, str]) -> Python:
    found = _probe(path, env)
    prefix, base_prefix, stdlib = _real(found.prefix), _real(found.base_prefix), _real(found.stdlib)
    base_executable = _real(found.base_executable)
    if not stdlib.is_relative_to(base_executable.parent.parent):
        raise Refusal(f"{path} cannot travel, because its library in {stdlib} is not beside it. {_REMEDY}")
    in_venv = prefix != base_prefix
    executable = prefix / "bin" / os.path.basename(found.executable) if in_venv else base_executable
    entries = {entry: _real(entry) for entry in found.path}
    # Packages keep libraries and data in an environment's lib and share. Other prefixes, as /usr, hold far more.
    environments = [root for root in (prefix, base_prefix) if (root / "conda-meta").exists()] + [prefix] * in_venv
    parts = {stdlib, *(_real(str(root / part)) for root in environments for part in ("lib", "share"))}
    parts |= {real for real in entries.values() if real.name in _PACKAGE_DIRS}
    installed = sorted(part for part in parts if part.is_dir() and not parts.intersection(part.parents))
    editable = {entry: _real(entry) for entry in found.editable}
    modules = [stdlib, *editable.values(), *(each for real in entries.values() for each in _importable(real))]
    located = locate([base_executable, *sorted({file for m in modules for file in _libraries_in(m)})], directory, env)
    libraries = {name: Path(at) for name, at in located.items() if _needs_a_copy(name, at, installed)}
    user_base = _real(found.user_base)
    return Python(executable, base_executable, prefix, stdlib, user_base, installed, entries, editable, libraries)


def _probe(path: Path, env: Mapping[str, str]) -> _Found:
    """Relative entries of PYTHONPATH mean the job's working directory, and are left to the job."""
    entries = [entry for text in (env, os.environ) for entry in text.get("PYTHONPATH", "").split(":")]
    probe_env = {**os.environ, "PYTHONPATH": ":".join(filter(os.path.isabs, entries))}
    command = [str(path), "-c", Path(python_probe.__file__).read_text()]
    try:
        done = subprocess.run(
            command, env=probe_env, stdin=subprocess.DEVNULL, capture_output=True, timeout=_PROBE_S, check=True
        )
        return msgspec.json.decode(done.stdout.splitlines()[-1], type=_Found)
    except (subprocess.SubprocessError, OSError, IndexError, msgspec.DecodeError):
        raise Refusal(f"{path} cannot travel, because it does not run here as Python 3 does. {_REMEDY}") from None


def _importable(entry: Path) -> list[Path]:
    """A directory on the path may be a whole project or a home. Only its modules and packages are wanted."""
    if not os.path.isdir(entry):
        return [entry]
    children = [child for child in sorted(entry.iterdir()) if os.access(child, os.R_OK)]
    packages = [child for child in children if child.name.isidentifier() and any(child.glob("*.py"))]
    return children if entry.name in _PACKAGE_DIRS else packages + [c for c in children if c.name.endswith(_IMPORTABLE)]


def _libraries_in(module: Path) -> Iterator[Path]:
    below = (Path(parent, name) for parent, _, names in os.walk(module) for name in names if ".so" in name)
    return (path for path in (module, *below) if _LIBRARY.fullmatch(path.name))


def _needs_a_copy(name: str, location: str, installed: list[Path]) -> bool:
    """A library that was found relative to its user will be found so in the bundle."""
    is_relative = "/../" in location or any(f"/{part}/" in location for part in _PACKAGE_DIRS)
    if is_relative and any(map(_real(location).is_relative_to, installed)):
        return False
    return "/" not in name and not any(kind.fullmatch(name) for kind in (GLIBC, MPICH, OPEN_MPI))
