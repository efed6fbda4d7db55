"""Packs the running Towline, and the libraries that it needs, for a site that may have no internet and no compiler.

Towline's own files suit any Python. A library is taken as it is installed here if that suits the site's Python and
glibc. Otherwise this machine's pip downloads a wheel that does.
"""

import functools
import gzip
import io
import subprocess
import sys
import tarfile
import tempfile
import zipfile
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from email.parser import HeaderParser
from importlib import metadata
from os.path import normpath
from pathlib import Path
from typing import IO

from blake3 import blake3
from packaging import tags
from packaging.requirements import Requirement
from packaging.specifiers import SpecifierSet
from packaging.utils import canonicalize_name

from towline.host.elf import is_elf, read_linkage
from towline.host.native import NATIVE_DIR
from towline.protocol.base import Refusal

_PACKAGE = NATIVE_DIR.parent
_OLDEST_GLIBC = 28  # for which MPICH's wheel is built


@dataclass(frozen=True)
class Platform:
    """A site's Python, 3.`python`.`patch`, and its glibc, 2.`glibc`."""

    python: int
    patch: int
    glibc: int

    @property
    def version(self) -> str:
        return f"3.{self.python}.{self.patch}"

    @property
    def systems(self) -> list[str]:
        return [f"manylinux_2_{glibc}_x86_64" for glibc in range(self.glibc, 4, -1)] + ["manylinux2014_x86_64"]

    @functools.cached_property
    def _tags(self) -> set[tags.Tag]:
        python = (3, self.python)
        compiled = tags.cpython_tags(python, [f"cp3{self.python}"], self.systems)
        return {*compiled, *tags.compatible_tags(python, None, self.systems)}

    def needs(self, requirement: Requirement, extras: set[str]) -> bool:
        there = {"python_version": f"3.{self.python}", "python_full_version": self.version}
        marker = requirement.marker
        return not marker or any(marker.evaluate(there | {"extra": extra}) for extra in ("", *extras))

    def runs(self, library: metadata.Distribution) -> bool:
        built_for = HeaderParser().parsestr(library.read_text("WHEEL") or "").get_all("Tag", [])
        return (
            bool(library.read_text("RECORD"))
            and any(tags.parse_tag(tag) & self._tags for tag in built_for)
            and all(self.version in SpecifierSet(each) for each in library.metadata.get_all("Requires-Python", []))
        )


def own_files() -> dict[str, Path]:
    """By their names in `site-packages`."""
    files = (file for file in sorted(_PACKAGE.rglob("*")) if "__pycache__" not in file.parts and file.is_file())
    return {str(file.relative_to(_PACKAGE.parent)): file for file in files}


def release_id() -> str:
    """The package's version number would not tell two builds apart."""
    digests = [(name, blake3(file.read_bytes()).hexdigest()) for name, file in own_files().items()]
    return blake3(repr((digests, metadata.requires("towline"))).encode()).hexdigest(6)


def least_glibc() -> int:
    compiled = (file for file in NATIVE_DIR.rglob("*") if file.is_file() and is_elf(file))
    return max(_OLDEST_GLIBC, *(read_linkage(file).glibc_release for file in compiled))


def pack(platform: Platform, archive: IO[bytes], tell: Callable[[str], object]) -> None:
    """Writes a compressed tar file, to be unpacked in a new virtual environment."""
    packages = f"lib/python3.{platform.python}/site-packages"
    towline = metadata.distribution("towline")
    with (
        tempfile.TemporaryDirectory() as downloads,
        gzip.GzipFile("", "wb", 1, archive) as compressed,
        tarfile.open(fileobj=compressed, mode="w", dereference=True) as tar,
    ):
        for name, path in own_files().items():
            tar.add(path, f"{packages}/{name}")
        entry = tarfile.TarInfo(f"{packages}/towline-{towline.version}.dist-info/METADATA")
        entry.size = len(description := (towline.read_text("METADATA") or "").encode())
        tar.addfile(entry, io.BytesIO(description))
        for library in libraries(towline, platform, Path(downloads), tell):
            for file in library.files or ():
                name = normpath(f"{packages}/{file}")
                if file.suffix != ".pyc" and name.startswith("lib/"):
                    tar.add(file.locate(), name, recursive=False)


def libraries(
    root: metadata.Distribution, platform: Platform, downloads: Path, tell: Callable[[str], object]
) -> Iterator[metadata.Distribution]:
    """All that `root` needs there. pip cannot list them, since it judges requirements by the Python that runs it."""
    found: dict[str, metadata.Distribution] = {}
    waiting, followed = [(root, set[str]())], set[tuple[str, ...]]()
    while waiting:
        user, extras = waiting.pop(0)
        for needed in map(Requirement, user.requires or ()):
            name = canonicalize_name(needed.name)
            if not platform.needs(needed, extras) or (name, *sorted(needed.extras)) in followed:
                continue
            followed.add((name, *sorted(needed.extras)))
            if name not in found:
                found[name] = _library(needed, platform, downloads / name, tell)
                yield found[name]
            waiting.append((found[name], needed.extras))


def _library(
    needed: Requirement, platform: Platform, folder: Path, tell: Callable[[str], object]
) -> metadata.Distribution:
    installed = next(iter(metadata.distributions(name=needed.name)), None)
    if installed and platform.runs(installed):
        return installed
    what = f"{needed.name} for Python {platform.version} and glibc 2.{platform.glibc}"
    tell(f"downloading {what}")
    pip = [sys.executable, "-m", "pip", "download", "--quiet", "--no-input", "--no-deps", "--only-binary=:all:"]
    pip += [f"--dest={folder}", f"--python-version={platform.version}"]
    pip += [f"--platform={system}" for system in platform.systems]
    # The version that runs here is best, but it may have no wheel for that platform.
    for versions in [*([f"=={installed.version}"] if installed else []), str(needed.specifier)]:
        done = subprocess.run([*pip, needed.name + versions], capture_output=True, text=True, errors="replace")
        if not done.returncode:
            with zipfile.ZipFile(next(folder.glob("*.whl"))) as wheel:
                wheel.extractall(folder)
            return metadata.PathDistribution(next(folder.glob("*.dist-info")))
    raise Refusal(
        f"cannot download {what}: {done.stderr.strip().rpartition(chr(10))[2]}. Let this machine's pip reach a package "
        f"index, or set PIP_FIND_LINKS to a folder of such wheels. A site with Python 3.{sys.version_info.minor}, "
        "which --python or --setup can choose, needs the fewest"
    )
