"""Rewrites a traced program's `execve` of a brought program or script, which the kernel would start without its needs.

It asks what native/image/software.c asks for a process that has the shim, and applies the answer in the same way.
"""

import itertools
import os
import struct
from collections.abc import Sequence

from towline.pilot.files.tracing.raw_paths import resolve, text_at
from towline.pilot.process import procfs

_POINTER = struct.Struct("Q")
_WORD_BYTES = 128 << 10  # Linux's limit for one argument or variable


class BroughtStart:
    """Its methods raise OSError if the process has gone, or has given a bad address."""

    def __init__(self, thread: int, arguments: Sequence[int]) -> None:
        self._thread, self._given = thread, text_at(thread, arguments[0])
        self._argv = _pointers_at(thread, arguments[1])
        self._env = {each: text_at(thread, each, _WORD_BYTES) for each in _pointers_at(thread, arguments[2])}

    def question(self, real: bytes) -> list[bytes]:
        argv0 = text_at(self._thread, self._argv[0], _WORD_BYTES) if self._argv else self._given
        cwd = os.readlink(b"/proc/%d/cwd" % self._thread)
        settings = map(self._variable, (b"LD_LIBRARY_PATH=", b"LD_PRELOAD="))
        return [os.path.realpath(real), real, self._given, argv0, cwd, *settings]

    def _variable(self, start: bytes) -> bytes:
        return next((text.removeprefix(start) for text in self._env.values() if text.startswith(start)), b"")

    def laid_out(self, answer: bytes, address: int) -> tuple[bytes, list[int]]:
        """The memory that the call needs at `address`, and its three arguments."""
        words = answer.split(b"\0")
        file_at = words.index(b"") + 1
        places = list(itertools.accumulate((len(word) + 1 for word in words), initial=address))[:-1]
        changed = {word.partition(b"=")[0]: at for at, word in enumerate(words[: file_at - 1])}
        env = [place for place, text in self._env.items() if text.partition(b"=")[0] not in changed]
        env += [places[at] for name, at in changed.items() if words[at] != name + b"="]
        argv = [*places[file_at + 1 :], *self._argv[1:], 0]
        texts = answer + bytes(_POINTER.size - len(answer) % _POINTER.size)
        argv_at = address + len(texts)
        memory = texts + b"".join(map(_POINTER.pack, (*argv, *env, 0)))
        return memory, [places[file_at], argv_at, argv_at + len(argv) * _POINTER.size]


def program_of(thread: int) -> bytes:
    """The file that a process has just begun to run, also if it was started as its loader's argument."""
    if b"\0TOWLINE_COMMAND=" in b"\0" + procfs.read(thread, "environ"):
        words = procfs.read(thread, "cmdline").split(b"\0")
        if b"--library-path" in words[:-2]:
            return resolve(thread, words[words.index(b"--library-path") + 2], True)
    return b"/proc/%d/exe" % thread


def _pointers_at(thread: int, address: int) -> list[int]:
    pointers: list[int] = []
    with open(f"/proc/{thread}/mem", "rb", buffering=0) as memory:
        while address and any(read := os.pread(memory.fileno(), _POINTER.size, address % 2**63)):
            pointers.append(int.from_bytes(read, "little"))
            address += _POINTER.size
    return pointers
