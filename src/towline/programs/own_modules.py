"""Finds the Python modules that a job imports and that are its submitter's own work, and not from a package index."""

import functools
import os
import re
from collections.abc import Iterable, Sequence
from pathlib import Path

from towline.programs.python import PACKAGE_DIRS, Python
from towline.shell.shell_text import read_script

_IMPORT = re.compile(r"(?:\bfrom|\bimport|(?<!\S)-m)\s+([\w.]+(?:(?: as \w+)?, *[\w.]+)*)")


def own_imports(python: Python, code: Iterable[Path], texts: Sequence[str]) -> set[Path]:
    """All files of each such package, also of those that these import in turn."""
    places = _places(python)
    found = set[Path]()
    waiting = _names_in("\n".join(texts)).union(*map(_imported_by, code))
    done = set[str]()
    while waiting := (waiting & places.keys()) - done:
        done.add(name := waiting.pop())
        found.update(files := _files_of(places[name]))
        waiting = waiting.union(*map(_imported_by, files))
    return found


def _names_in(text: str) -> set[str]:
    return {name for listed in _IMPORT.findall(text) for name in re.findall(r"(?<![\w.])\w+", listed)}


def _imported_by(path: Path) -> set[str]:
    return _read_imports(path, path.stat().st_mtime_ns)


@functools.lru_cache(maxsize=4096)
def _read_imports(path: Path, mtime_ns: int) -> set[str]:
    return _names_in(read_script(path))


def _files_of(place: Path) -> list[Path]:
    paths = (*place.rglob("*.py"), place.with_name(f"{place.name}.py"))
    return [path for path in paths if path.is_file() and os.access(path, os.R_OK)]


@functools.lru_cache(maxsize=16)
def _places(python: Python) -> dict[str, Path]:
    """By name, without `.py`: what lies on PYTHONPATH, or was installed from a folder or a repository."""
    found = python.found
    paths = list(map(Path, found.editable))
    for entry in map(Path, filter(os.path.isabs, found.path)):
        if entry.name not in PACKAGE_DIRS and not entry.is_relative_to(found.stdlib):
            paths += entry.glob("*")
        for origin in entry.glob("*.dist-info/direct_url.json"):
            if (record := origin.with_name("RECORD")).is_file() and not (Path(found.prefix) / "conda-meta").exists():
                paths += (entry / re.split("[/,]", line)[0] for line in read_script(record).splitlines())
    names = ((path.name.removesuffix(".py"), path) for path in reversed(paths))
    return {name: path.with_name(name) for name, path in names if name.isidentifier()}
