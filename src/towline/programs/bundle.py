"""The files that travel with one job, besides its input directory. protocol/software.py has their layout."""

import os
from collections.abc import Mapping
from pathlib import Path

import msgspec

from towline.programs import glibc
from towline.programs.elf import Binary, linkage
from towline.programs.environment import Shell
from towline.programs.python import Python, copy_name
from towline.protocol.base import Refusal
from towline.protocol.settings import SETTINGS_FILE
from towline.protocol.software import BUNDLE_PATH, SOFTWARE_FILE, SOFTWARE_VERSION, Loader, Software


class Bundle:
    """With `whole`, the job brings the C library, commands and Python that it would use on this machine."""

    def __init__(self, *, whole: bool) -> None:
        self.whole = whole
        self.files: dict[str, Path | bytes] = {}  # a path may be a directory
        self._optional: dict[str, Path] = {}  # gives way to a file of the same name that the program needs
        self._software = Software(version=SOFTWARE_VERSION, loaders={}, aliases={}, pythons=[], fixed_rpaths=[], env={})

    def add(self, name: str, path: Path) -> None:
        first = self.files.setdefault(name, path)
        if isinstance(first, Path) and first != path and not first.samefile(path):
            raise Refusal(f"the job needs two different files called {path.name}: {first} and {path}")

    def add_binary(self, binary: Binary, *, needed: bool) -> None:
        """What a program runs on. It is `needed` if the job is seen to run it, and not only to name it."""
        for name, path in binary.libraries.items():
            if needed:
                self.add(f"lib/{name}", path)
            else:
                self._optional.setdefault(f"lib/{name}", path)
        loaders = self._software.loaders
        if self.whole and binary.libc and binary.loader not in loaders:
            directory = f"glibc/{len(loaders)}"
            files = glibc.glibc_files(binary.loader, binary.libc)
            self.files |= {f"{directory}/{name}": path for name, path in files.items()}
            loader = f"{directory}/{os.path.basename(binary.loader)}"
            loaders[binary.loader] = Loader(path=loader, takes_argv0=glibc.takes_argv0(binary.loader))

    def add_command(self, path: Path, names: list[str], *, on_path: bool) -> str:
        """`names` are the paths by which the job may run it. Returns its name in the bundle."""
        name = copy_name(path)
        self.files[name] = path
        if on_path:
            self._optional.setdefault(f"bin/{os.path.basename(names[0])}", path)
            names = [*names, f"{BUNDLE_PATH}/bin/{os.path.basename(names[0])}"]
        self._software.aliases = dict.fromkeys(names, name) | self._software.aliases
        return name

    def add_python(self, python: Python, files: Mapping[str, Path | bytes]) -> None:
        self.files |= files
        self._optional = {f"lib/{name}": path for name, path in python.libraries.items()} | self._optional
        names = map(copy_name, (python.executable, python.base_executable))
        self._software.pythons = sorted({*self._software.pythons, *names})
        self._software.env["PYTHONUSERBASE"] = f"{BUNDLE_PATH}/{copy_name(python.user_base)}"

    def finish(self, shell: Shell, env: Mapping[str, str]) -> dict[str, Path | bytes]:
        """`env` is what the job sets itself."""
        files = self._optional | self.files | {SETTINGS_FILE: shell.settings}
        if self.whole:
            software = self._software
            for name in set(self.files).intersection(self._optional):
                software.aliases.pop(f"{BUNDLE_PATH}/{name}", None)
            for locale in sorted(set(glibc.locale_variables({**shell.env, **env}).values())):
                files |= {f"locale/{name}": part for name, part in glibc.locale_files(locale, glibc.LOCALE_DIR).items()}
            if "LOCPATH" not in env:
                software.env["LOCPATH"] = f"{BUNDLE_PATH}/locale"
            libraries = [(n, path) for n, path in files.items() if n.startswith("lib/") and isinstance(path, Path)]
            software.fixed_rpaths = sorted(n for n, path in libraries if linkage(path).has_fixed_rpath)
            files[SOFTWARE_FILE] = msgspec.json.encode(software, order="sorted")
        return files
