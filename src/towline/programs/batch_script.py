"""What is checked in a batch script before it is submitted."""

import contextlib
import os
import re
import shlex
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from towline.batch.directives import directives_in
from towline.batch.launchers.launcher_flags import Allocation, CannotHonour, UnknownFlag, read_request
from towline.host.elf import is_elf
from towline.programs.containers import refuse_container_script
from towline.programs.module_system import ModuleSystem
from towline.protocol.base import Refusal
from towline.protocol.queue_commands import LAUNCHER, REFUSED, REFUSED_REMEDY
from towline.shell.shell_text import read_script
from towline.shell.shells import command_for, shell_among

_COMMAND = re.compile(r"[ \t]*(?:(?:exec|time|if|!)[ \t]+|\w+=\$\()*(?:[^\s#=]*/)?([\w.]+)(?=[ \t]|$)(?![ \t]*[=(])")
_LINE = re.compile(r"(?:.*\\\n)*+.*\n?")  # with those that continue it


class ScriptStart(NamedTuple):
    interpreter: list[str]  # empty for a binary
    modules: ModuleSystem


def find_script(name: str, directory: Path) -> Path | None:
    """It may lie in the input directory or, as for `sbatch`, in the current one. None for a binary."""
    path = next(filter(os.path.isfile, (directory / name, Path(name))), None)
    return path if path and os.access(path, os.R_OK) and not is_elf(path) else None


def has_directives(path: Path) -> bool:
    """Also if it is saved in another encoding, so that its refusal names that."""
    directives = directives_in(re.sub("[\0\udcfe\udcff\ufeff]", "", read_script(path)).replace("\r", "\n"))
    return any(each.mark in ("SBATCH", "PBS", "TOWLINE") and not each.why_unread for each in directives)


def command_of(argv: Sequence[str], path: Path, start: ScriptStart) -> list[str]:
    """As under sbatch, the script need not be executable."""
    if shell_among(start.interpreter):
        _refuse_commands(argv[0], text := read_script(path))
        refuse_container_script(argv[0], text)
    command = command_for(start.interpreter, str(path), start.modules.home)
    is_direct = command == [*start.interpreter, str(path)] and os.access(path, os.X_OK)
    return list(argv) if is_direct else [*command, *argv[1:]]


def _joined_lines(text: str) -> Iterator[tuple[int, str]]:
    """Each with the number of its first part."""
    number = 1
    for line in _LINE.findall(text):
        yield number, line.replace("\\\n", "").rstrip("\n")
        number += line.count("\n")


def _refuse_commands(name: str, text: str) -> None:
    """Finds those that begin a line. Any other fails the job when it is run."""
    for number, line in _joined_lines(text):
        if not (command := _COMMAND.match(line)):
            continue
        if command[1] in REFUSED:
            raise Refusal(f"{name}, line {number}, calls `{command[1]}`, {REFUSED_REMEDY}")
        if LAUNCHER.fullmatch(command[1]) and (error := _unknown_flag(line[command.start(1) :])):
            raise Refusal(f"{name}, line {number}: Towline's {command[1]} {error}")


def _unknown_flag(line: str) -> UnknownFlag | None:
    """Whatever a variable holds, it passes for a number here, and ends the flags if it stands in the place of one."""
    with contextlib.suppress(CannotHonour, ValueError):
        try:
            words = ["1" if "$" in word[:2] else re.sub(r"\$.*", "1", word) for word in shlex.split(line)]
            read_request(words, {}, b"/", Allocation(1, "mpich"))
        except UnknownFlag as error:
            return error
    return None
