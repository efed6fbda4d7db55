"""What has been found out about this machine's programs. The members of an array share it, so each is read once."""

import functools
import os
import shutil
from collections.abc import Mapping
from pathlib import Path

from towline.host.elf import is_elf
from towline.programs.elf import Binary, examine, library_path
from towline.programs.environment import Shell
from towline.programs.python import Python, examine_python
from towline.protocol.base import Refusal


class Machine:
    def __init__(self) -> None:
        self._binaries: dict[tuple[Path, str], Binary | Refusal] = {}
        self._pythons: dict[tuple[Path, str, str | None], Python] = {}
        self.which = functools.cache(shutil.which)
        self.binaries_in = functools.cache(_binaries_in)
        self.shell = Shell()

    def binary(self, path: Path, directory: Path, env: Mapping[str, str]) -> Binary:
        real = Path(os.path.realpath(path))
        key = (real, library_path(directory, env))
        if key not in self._binaries:
            try:
                self._binaries[key] = examine(real, directory, env)
            except Refusal as refusal:
                self._binaries[key] = refusal
        if isinstance(found := self._binaries[key], Refusal):
            raise found
        return found

    def python(self, path: Path, directory: Path, env: Mapping[str, str]) -> Python:
        key = (path, library_path(directory, env), env.get("PYTHONPATH"))
        if key not in self._pythons:
            self._pythons[key] = examine_python(path, directory, env)
        return self._pythons[key]


def _binaries_in(directory: Path) -> list[Path]:
    """The executable programs and libraries in a directory: a job may use any of them."""
    found = []
    for parent, folders, names in os.walk(directory):
        folders[:] = [name for name in folders if not name.startswith(".") and name != "site-packages"]
        paths = (os.path.join(parent, name) for name in names)
        found += [Path(path) for path in paths if os.access(path, os.R_OK | os.X_OK) and os.path.isfile(path)]
    return list(filter(is_elf, found))
