"""What all launchers share: tables of flags, their values, the job's nodes, and the files that flags name."""

import bisect
import os
import re
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from towline.protocol.jobs import Mpi
from towline.protocol.queue_job import OPEN_SIZE_REMEDY
from towline.protocol.queue_nodes import QueueNode
from towline.protocol.spawned import FIRST_SPAWNED_ID, SPAWNS_PER_RANK

MOST_RANKS = FIRST_SPAWNED_ID // SPAWNS_PER_RANK // 2
MOST_FILE_BYTES = 16 << 20  # of one that a flag names
HINT = ""  # the option of a flag that changes only speed, or the launcher's own messages


class CannotHonour(Exception):
    """The job fails. The text follows the launcher's name."""


class UnknownFlag(CannotHonour):
    """That is so whatever the flag's value, and whatever the job."""


class NeedsFile(CannotHonour):
    """Ask again with that file in `Allocation.files`."""

    def __init__(self, path: str) -> None:
        super().__init__(f"needs the file {path}")
        self.path = path


@dataclass
class Allocation:
    """What a launcher knows of its job."""

    slots: int
    mpi: Mpi
    nodes: Sequence[QueueNode] = ()
    has_asked_for_nodes: bool = False  # if not, a script's idea of them is a guess, and gives way to the job's slots
    step_id: int = 0  # as Slurm counts
    files: Mapping[str, bytes] = field(default_factory=dict)  # by the names that the command line gives them
    is_size_open: bool = False  # as in `NodeSize`: only a job of an earlier release
    is_mpi_known: bool = False  # if not, "mpich" may stand for Intel's
    asked_task_cores: int = 0  # these two as in `QueueJob`
    asked_node_cores: int = 0

    def __post_init__(self) -> None:
        self.nodes = self.nodes or [QueueNode(range(self.slots))]

    def require_node_size(self) -> None:
        """For a step that would fill its nodes."""
        if self.is_size_open:
            raise CannotHonour(f"was given no number of ranks. {OPEN_SIZE_REMEDY}")

    def lines_of(self, path: str) -> list[str]:
        """Without comment lines and empty ones. A backslash joins two lines."""
        if path not in self.files:
            raise NeedsFile(path)
        text = self.files[path].decode("utf-8-sig", "surrogateescape").replace("\r\n", "\n").replace("\\\n", " ")
        if "\0" in text:
            raise CannotHonour(f"cannot read {path}, which is not text in UTF-8")
        return [line for line in map(str.strip, text.split("\n")) if line and not line.startswith("#")]

    def node_named(self, host: str) -> int:
        """Any rank's host name stands for the node that holds its slot."""
        if host in ("localhost", "127.0.0.1"):
            return 0
        if not (name := re.fullmatch(r"rank-(\d{1,9})([-.].*)?", host, re.ASCII)) or int(name[1]) >= self.slots:
            raise CannotHonour(
                f"was given the host {host!r}, which is none of the job's. Take their names from $SLURM_JOB_NODELIST"
                " or $PBS_NODEFILE"
            )
        return bisect.bisect_right(self.nodes, int(name[1]), key=lambda node: node.slots.start) - 1


class Flag(NamedTuple):
    option: str
    values: int = 1  # how many words follow it. With 0 it may still have a value after `=`


class Given(NamedTuple):
    flag: str  # as it was written, or the variable that stands for it
    text: str

    def __str__(self) -> str:
        return f"{self.flag}={self.text}"

    def number(self, least: int = 1, most: int = MOST_RANKS) -> int:
        if not re.fullmatch(r"\s*\d{1,12}\s*", self.text, re.ASCII) or not least <= int(self.text) <= most:
            raise CannotHonour(f"needs a number from {least} to {most:,} for {self.flag}, and was given {self.text!r}")
        return int(self.text)


class Options(dict[str, Given]):
    """The last value of each option."""

    def number(self, option: str, least: int = 1) -> int:
        """0 if it is not given."""
        return self[option].number(least) if option in self else 0

    def text(self, option: str) -> str:
        return self[option].text if option in self else ""


def table(flags: Mapping[str, Flag]) -> dict[str, Flag]:
    return {name: flag for names, flag in flags.items() for name in names.split()}


def unknown(flag: str) -> UnknownFlag:
    return UnknownFlag(f"does not take the flag {flag}, which could change the result. Remove it")


def take_value(flag: str, words: list[str]) -> str:
    if not words:
        raise CannotHonour(f"needs a value after {flag}")
    return words.pop(0)


def split_at_colons(words: Sequence[str]) -> list[list[str]]:
    parts: list[list[str]] = [[]]
    for word in words:
        if word == ":":
            parts.append([])
        else:
            parts[-1].append(word)
    return [part for part in parts if part] or [[]]


def refuse_variables(names: re.Pattern[str], env: Mapping[str, str]) -> None:
    for name in sorted(name for name, value in env.items() if value and names.fullmatch(name)):
        raise CannotHonour(f"cannot take the variable {name}, which could change the result. Unset it")


def pattern_of(text: str, field: Callable[[str, str], str | bytes | None]) -> bytes:
    """Turns a launcher's `%` codes into a pattern of protocol/steps.py.

    `field` takes a code's letter and width. It gives plain text, a piece of pattern as bytes, or None to keep the code.
    """
    pieces = (field(each[-1], each[1:-1]) if at % 2 else None for at, each in enumerate(_CODE.split(text)))
    kept = (code if piece is None else piece for piece, code in zip(pieces, _CODE.split(text), strict=True))
    return b"".join(each if isinstance(each, bytes) else os.fsencode(each.replace("%", "%%")) for each in kept)


_CODE = re.compile(r"(%\d{0,2}[A-Za-z%])", re.ASCII)


def enter(directory: bytes, text: str) -> tuple[bytes, dict[bytes, bytes | None]]:
    """The ranks' directory, and the variable that names it."""
    path = os.path.join(directory, os.fsencode(text))
    return (path, {b"PWD": os.path.normpath(path)}) if text else (directory, {})
