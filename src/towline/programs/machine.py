"""What has been found out about this machine's programs. The members of an array share it, so each is read once."""

import functools
import os
import shutil
from collections.abc import Mapping
from pathlib import Path

from towline.programs.elf import Binary, examine, library_path
from towline.programs.environment import find_code
from towline.programs.python import Python, examine_python
from towline.protocol.base import Refusal


class Machine:
    def __init__(self) -> None:
        self._binaries: dict[tuple[Path, str], Binary | Refusal] = {}
        self._pythons: dict[tuple[Path, str, str | None], Python] = {}
        self.which = functools.cache(shutil.which)
        self.code_in = functools.cache(find_code)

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
