"""What is checked in a batch script before it is submitted."""

import contextlib
import os
import re
import shlex
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from towline.host.elf import is_elf
from towline.pilot.lead.launcher_flags import Allocation, CannotHonour, UnknownFlag, read_request
from towline.programs.shell_text import read_script
from towline.protocol.base import Refusal
from towline.protocol.queue_commands import LAUNCHER, REFUSED, REFUSED_REMEDY

_DIRECTIVE = re.compile(r"#(SBATCH|PBS|BSUB|MSUB|COBALT|OAR|PJM|TOWLINE|(?i:flux):|\$(?=[ \t]*-))(?![^ \t-])(.*)")
_COMMAND = re.compile(r"[ \t]*(?:(?:exec|time|if|!)[ \t]+|\w+=\$\()*(?:[^\s#=]*/)?([\w.]+)(?=[ \t]|$)(?![ \t]*[=(])")
_LINE = re.compile(r"(?:.*\\\n)*+.*\n?")  # with those that continue it
_SHELL = re.compile(r"#!.*\b(ba|da|k|z|t?c)?sh\b")
# These name a job, choose where and for how long a queue runs it, or say whom it tells.
_ACCEPTED = {
    "SBATCH": re.compile(
        r"-[pAqCJt].*|--(partition|account|qos|constraint|mail-user|mail-type|job-name|time|exclusive)(=.*)?"
    ),
    "PBS": re.compile(r"-[qAPNmM]"),
}
_NAMING = re.compile(r"(?:-[JN]|--job-name=?)(.*)")  # of those that are accepted


class BatchScript(NamedTuple):
    argv: list[str]  # the command that runs it
    job_name: str  # as a queue would choose it. The script can read it, and may name its files after it


def read_batch_script(argv: Sequence[str], directory: Path) -> BatchScript:
    """As under sbatch, it need not be executable."""
    path = directory / argv[0]
    if not os.path.isfile(path) or not os.access(path, os.R_OK) or is_elf(path):
        return BatchScript(list(argv), path.name)
    first, *_ = lines = (text := read_script(path)).split("\n")
    *_, job_name = path.name, *filter(None, _names_in_directives(argv[0], lines))
    if _SHELL.match(first):
        _refuse_commands(argv[0], text)
    if os.access(path, os.X_OK) or not first.startswith("#!") or first.endswith("\r"):
        return BatchScript(list(argv), job_name)
    return BatchScript([*first[2:].strip().split(maxsplit=1), *argv], job_name)


def _names_in_directives(name: str, lines: Sequence[str]) -> Iterator[str]:
    """The job's names. Refuses any other directive that could change the result."""
    for number, line in enumerate(lines, 1):
        if line.strip() and not line.lstrip().startswith("#"):  # where the queues stop reading, too
            return
        if directive := _DIRECTIVE.match(line):
            try:
                words = shlex.split(directive[2], comments=True)
            except ValueError as error:
                raise Refusal(f"{name}, line {number}, cannot be read: {error}") from None
            accepted = _ACCEPTED.get(directive[1])
            for word in words[:1] + [word for word in words[1:] if word.startswith("-")]:
                if not (accepted and accepted.fullmatch(word)):
                    raise Refusal(
                        f"{name}, line {number}, has #{directive[1]} {word}, which Towline does not read yet. Remove"
                        " it, and give its meaning as an option of Towline's, such as -n, --array or --memory-per-rank"
                    )
            for word, following in zip(words, [*words[1:], ""], strict=False):
                if naming := _NAMING.fullmatch(word):
                    yield naming[1] or following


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
