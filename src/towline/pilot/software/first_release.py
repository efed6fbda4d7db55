"""Starts the programs of a job that the first release submitted with its own glibc, whose bundle has another layout.

A program is the job's own if it lies in the bundle or the job's directory, or if the bundle has an alias for its
path. Any other is the site's, and starts as it is.
"""

import contextlib
import os
from collections.abc import Callable, Mapping
from pathlib import Path

from towline.host.elf import ELF_MAGIC, Linkage, read_linkage
from towline.pilot.software.starting import COMMAND_VARIABLE, FIRST_LINE, FIRST_LINE_BYTES, PROGRAM_VARIABLE, Start
from towline.protocol.software import BUNDLE_PATH, JOB_PATH, FirstSoftware

_SHOWN_ROOTS = {"job": JOB_PATH, "bundle": BUNDLE_PATH}


class FirstStarter:
    def __init__(self, software: FirstSoftware, roots: Mapping[str, Path], stable: Callable[[str], str]) -> None:
        self._software, self._stable = software, stable
        self._bundle = roots["bundle"]
        self._roots = [(path.resolve(), path, _SHOWN_ROOTS[name]) for name, path in roots.items()]
        if job := roots.get("job"):  # a link may lead to the working directory
            self._roots.insert(0, ((job / "work").resolve(), job / "work", f"{JOB_PATH}/work"))

    def start(self, real: str, name: str, argv0: str, library_path: str) -> Start:
        """`name` is the path as the process gave it, and `real` where that leads on this node, or empty."""
        start = Start(name, [argv0])
        if own := self._own_file(real, name):
            with contextlib.suppress(OSError, ValueError):  # the kernel's exec then fails with its usual error
                start = self._start_own(own, name if own.samefile(real or "/") else None, argv0, library_path)
        start.env = dict.fromkeys((PROGRAM_VARIABLE, COMMAND_VARIABLE, *self._software.env), "") | start.env
        return start

    def _own_file(self, real: str, name: str) -> Path | None:
        aliases = self._software.aliases
        for resolved, root, shown in self._roots:
            if Path(real).is_relative_to(resolved):
                relative = Path(real).relative_to(resolved)
                alias = aliases.get(f"{shown}/{relative}")
                return self._bundle / alias if alias else root / relative
        alias = aliases.get(os.path.normpath(name)) or aliases.get(real)
        return self._bundle / alias if alias else None

    def _start_own(self, own: Path, name: str | None, argv0: str, library_path: str) -> Start:
        """`name` is None if `own` stands in for the file that was asked for."""
        if not os.access(own, os.X_OK):
            raise PermissionError
        with own.open("rb") as file:
            head = file.read(FIRST_LINE_BYTES)
        path = self._stable(str(own))
        if head.startswith(ELF_MAGIC):
            linkage = read_linkage(own)
            if linkage.loader in self._software.loaders:
                return self._through_loader(own, linkage, argv0, library_path)
        elif (line := FIRST_LINE.match(os.fsdecode(head))) and (interpreter := self._interpreter(line[1])):
            start = self._start_own(interpreter, None, line[1], library_path)
            start.words += [*filter(None, [line[2]]), name or path]
            return start
        return Start(name or path, [argv0])

    def _interpreter(self, name: str) -> Path | None:
        alias = self._software.aliases.get(name)
        return self._bundle / alias if alias else None

    def _through_loader(self, own: Path, linkage: Linkage, argv0: str, library_path: str) -> Start:
        software, bundle = self._software, self._stable(str(self._bundle))
        loader = software.loaders[linkage.loader or ""]
        path = self._stable(str(own))
        if own.is_relative_to(self._bundle) and (relative := str(own.relative_to(self._bundle))) in software.pythons:
            path = argv0 = f"{BUNDLE_PATH}/{relative}"
        # Towline's directories and the job's own keep their place. A site's come after all that the job brought.
        entries = [entry for entry in library_path.split(":") if entry]
        ours = [entry for entry in entries if not entry.startswith("/") or entry.startswith(("/proc/", "/dev/"))]
        search = [f"{bundle}/{os.path.dirname(loader.path)}", *ours, f"{bundle}/lib"]
        search += [*(linkage.rpath if linkage.has_fixed_rpath else ()), *entries]
        words = [argv0]
        unsearched = [""] * linkage.has_fixed_rpath + [f"{bundle}/{name}" for name in software.fixed_rpaths]
        if unsearched:
            words += ["--inhibit-rpath", ":".join(unsearched)]
        words += ["--library-path", ":".join(dict.fromkeys(search))]
        env = {PROGRAM_VARIABLE: path, COMMAND_VARIABLE: own.name}
        return Start(f"{bundle}/{loader.path}", [*words, path], software.env | env)
