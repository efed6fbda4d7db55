"""Starts a job's own programs on the loader, C library and interpreters that it brought (protocol/software.py).

A program is the job's own if it lies in the bundle or the job's directory, or if the bundle has an alias for its
path. Any other is the site's, and starts as it is. native/image/software.c asks here at each exec.
"""

import asyncio
import contextlib
import os
import re
import socket
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from towline.host.elf import ELF_MAGIC, Linkage, read_linkage
from towline.net.sockets import short_path
from towline.protocol.base import Refusal
from towline.protocol.software import BUNDLE_PATH, JOB_PATH, SOFTWARE_FILE, SOFTWARE_VERSION, WORK_PATH, Software

_SOCKET_NAME = "software.sock"
_PROGRAM_VARIABLE = "TOWLINE_PROGRAM"
_MAX_QUESTION_BYTES = 1 << 18
_FIRST_LINE = re.compile(r"#![ \t]*([^\s\0]+)[ \t]*([^\n\0]*?)[ \t]*(?:\n|\Z)")
_FIRST_LINE_BYTES = 256  # as in the kernel
_SHOWN_ROOTS = {"job": JOB_PATH, "bundle": BUNDLE_PATH}


@dataclass
class Start:
    file: str
    words: list[str]  # in the place of argv[0]
    env: dict[str, str] = field(default_factory=dict)  # an empty value drops the variable


def read_software(bundle: Path | None) -> Software | None:
    if not bundle or not (bundle / SOFTWARE_FILE).exists():
        return None
    record = msgspec.json.decode((bundle / SOFTWARE_FILE).read_bytes())
    if record["version"] != SOFTWARE_VERSION:
        raise Refusal(f"the job's software has version {record['version']}; this Towline reads {SOFTWARE_VERSION}")
    return msgspec.convert(record, Software)


class Starter:
    """`stable` turns a path below one of `roots` into one that any process can open on any node."""

    def __init__(
        self, software: Software, roots: Mapping[str, Path], run_dir: Path, stable: Callable[[str], str]
    ) -> None:
        self._software, self._stable = software, stable
        self._bundle = roots["bundle"]
        self._roots = [(path.resolve(), path, _SHOWN_ROOTS[name]) for name, path in roots.items()]
        if job := roots.get("job"):  # a link leads to the working directory
            self._roots.insert(0, ((job / "work").resolve(), job / "work", WORK_PATH))
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        with short_path(run_dir / _SOCKET_NAME) as address:
            self._socket.bind(address)
        asyncio.get_running_loop().add_reader(self._socket.fileno(), self._answer)

    def close(self) -> None:
        asyncio.get_running_loop().remove_reader(self._socket.fileno())
        self._socket.close()

    def _answer(self) -> None:
        with contextlib.suppress(OSError):  # the process may have been killed meanwhile
            question, sender = self._socket.recvfrom(_MAX_QUESTION_BYTES)
            real, name, argv0, library_path, link, *_ = os.fsdecode(question).split("\0")
            if (own := self._own_file(link, "")) and own.is_relative_to(self._bundle) and link != real:
                real = link  # such as the Python of an environment in the input directory
            start = self.start(real, name, argv0, library_path)
            words = [*(f"{key}={value}" for key, value in start.env.items()), "", start.file, *start.words, ""]
            self._socket.sendto(os.fsencode("\0".join(words)), sender)

    def start(self, real: str, name: str, argv0: str, library_path: str) -> Start:
        """`name` is the path as the process gave it, and `real` where that leads on this node, or empty."""
        start = Start(name, [argv0])
        if own := self._own_file(real, name):
            with contextlib.suppress(OSError, ValueError):  # the kernel then refuses it in its usual words
                start = self._start_own(own, name if own.samefile(real or "/") else None, argv0, library_path)
        start.env = dict.fromkeys((_PROGRAM_VARIABLE, *self._software.env), "") | start.env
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
            head = file.read(_FIRST_LINE_BYTES)
        path = self._stable(str(own))
        if head.startswith(ELF_MAGIC):
            linkage = read_linkage(own)
            if linkage.loader in self._software.loaders:
                return self._through_loader(own, linkage, argv0, library_path)
        elif (line := _FIRST_LINE.match(os.fsdecode(head))) and (interpreter := self._interpreter(line[1])):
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
        words = ["ld.so", "--library-path", ":".join(dict.fromkeys(search))]
        unsearched = [""] * linkage.has_fixed_rpath + [f"{bundle}/{name}" for name in software.fixed_rpaths]
        if unsearched:
            words += ["--inhibit-rpath", ":".join(unsearched)]
        if loader.takes_argv0:
            words += ["--argv0", argv0]
        return Start(f"{bundle}/{loader.path}", [*words, path], software.env | {_PROGRAM_VARIABLE: path})
