"""The paths, libraries and variables that a binary or a script names. A job is likely to use them."""

import functools
import os
import re
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from elftools.common.exceptions import ELFError
from elftools.elf.elffile import ELFFile

_MOST_CONSTANT_BYTES = 64 << 20
_LIBRARY = re.compile(rb"lib[\w+-][\w.+-]{0,100}?\.so(?:\.\d+)*")
_VARIABLE = re.compile(r"\$(\w+)|\$\{(\w+)\}|(?<![\w/])(~)(?=/)")
# gfortran and `assert` name their source files for error messages.
_SOURCE = re.compile(r".*\.([fF](or|77|9[05]|0[38])?|[ch](pp|xx)?|[CH]|cc|hh|tcc|inc|cu|rs|go|pyx)")


@dataclass(frozen=True)
class Mentions:
    paths: tuple[str, ...] = ()  # absolute, or starting with `../`. In a binary, other text may follow each
    libraries: tuple[str, ...] = ()
    variables: tuple[str, ...] = ()


@functools.cache
def _path_pattern() -> re.Pattern[bytes]:
    tops = b"|".join(re.escape(name) for name in os.listdir(b"/") if name not in (b"proc", b"sys", b"dev"))
    return re.compile(rb"(?:\.\./|/(?:%b)/)[\w./+@=,-]{1,1000}" % tops)


def in_text(text: str, env: Mapping[str, str]) -> Mentions:
    """Variables are replaced as a shell would, where their values are known."""
    data = os.fsencode(_VARIABLE.sub(lambda found: env.get("HOME" if found[3] else found[1] or found[2], "\0"), text))
    starts = (
        found
        for found in _path_pattern().finditer(data)
        if not re.match(rb"[\w\0.]", data[max(found.start() - 1, 0) : found.start()])
    )
    paths = {os.fsdecode(found[0]) for found in starts}
    return Mentions(tuple(sorted(paths)), tuple(sorted(map(os.fsdecode, set(_LIBRARY.findall(data))))))


def in_binary(path: str, variables: frozenset[str]) -> Mentions:
    """What a binary's constants name. Any substring counts for `variables`, as Fortran's strings have no separators."""
    data = constants_of(path)
    paths = {os.fsdecode(found) for found in _path_pattern().findall(data)}
    libraries = set(map(os.fsdecode, _LIBRARY.findall(data)))
    named = (name for name in variables if os.fsencode(name) in data)
    return Mentions(tuple(sorted(paths)), tuple(sorted(libraries)), tuple(sorted(named)))


def constants_of(path: str) -> bytes:
    with open(path, "rb") as file:
        try:
            sections = filter(None, map(ELFFile(file).get_section_by_name, (".rodata", ".data")))
            return b"\0".join(section.data() for section in sections if section.data_size <= _MOST_CONSTANT_BYTES)
        except (ELFError, OverflowError, ValueError):
            return b""


def existing_path(mention: str, start: Path, *, is_packed: bool) -> str | None:
    """The existing path that a mention names, if any.

    `is_packed` means that other text may follow the path, so the longest prefix that names a file is accepted.
    """
    path = os.path.join(start, mention)
    if not os.path.exists(path):
        path = _longest_start(path) if is_packed else ""
    return path if path and not _SOURCE.fullmatch(path) else None


def _longest_start(path: str) -> str:
    directory, rest = os.path.split(path)
    while not os.path.isdir(directory):
        directory, rest = os.path.split(directory)
    starts = (os.path.join(directory, rest[:end]) for end in range(min(len(rest), 255), 2, -1))
    return next(filter(os.path.isfile, starts), "")
