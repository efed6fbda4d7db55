"""A job or an array as a user describes it: in a TOML file, on the command line or in Python."""

import datetime
import functools
import numbers
import os
import re
import shlex
import tomllib
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec

from towline.batch.arrays import parse_array
from towline.batch.units import parse_duration, parse_size
from towline.client.deliveries import parse_delivery
from towline.client.placeholders import fill
from towline.host.text import read_text
from towline.host.toml import read_toml
from towline.programs.batch_script import find_script, has_directives
from towline.protocol.base import Refusal
from towline.protocol.jobs import PROJECT_NAME
from towline.shell.shell_text import SHELL

D = TypeVar("D", "Command", "Job")

_PARSERS: dict[str, Callable[[str], object]] = {
    "array": parse_array,
    "time": parse_duration,
    "max_time": parse_duration,
    "fail_if_stuck": parse_duration,
    "checkpoint_every": parse_duration,
    "max_uncopied": parse_duration,
    "linger": parse_duration,
    "memory_per_rank": parse_size,
}
REMOVED_SETTINGS = ("restart_marker", "markers_per_rank", "marker_ranks", "restart_files")
_LISTS = ("bring", "writes", "site_software", "sites", "templates", "needs", "input_from", "deliver", "datasets")
_CHOICES = {"software": ("mine", "site"), "checkpoint": ("process", "files"), "vendors": ("one", "any")}
_CHOICES |= {"raw_calls": ("check", "allow")}
_QUOTED = re.compile(r"""\\.|'[^']*'|"(?:\\.|[^"\\])*\"""", re.DOTALL)
_WORD = re.compile(rf"(?:{_QUOTED.pattern}|\S)+", re.DOTALL)
_EXPANSION = re.compile(r"`|\$(?=[\w{(])")
_SHELL_SIGN = re.compile(rf"[<>|&;*?]|\[(?=.+\])|\{{(?=[^{{}}]*(,|\.\.)[^{{}}]*\}})|^[~#]|{_EXPANSION.pattern}")
_SHELL_WITH_CODE = re.compile(rf"(^|[ /]){SHELL}( -\w+)* -\w*c\w*$")
_SIGN_IN_VALUE = re.compile(r"\$(?=[A-Za-z_{(])|(?<![^:])~(?=/|$)")
N = TypeVar("N", int, float)


def _plain(value: object) -> object:
    """Python's own type for a path, or for one of NumPy's numbers or arrays."""
    if isinstance(value, os.PathLike):
        return os.fspath(value)
    if hasattr(value, "tolist"):
        value = value.tolist()
    if isinstance(value, Iterable) and not isinstance(value, str | bytes | Mapping):
        return list(map(_plain, value))
    return value


def as_number(name: str, value: object, kind: type[N]) -> N:
    """Takes NumPy's numbers, and a whole float such as 2e9 for an int."""
    try:
        return msgspec.convert(_plain(value), kind, strict=False)
    except msgspec.ValidationError:
        raise ValueError(f"`{name}` must be {'a whole' if kind is int else 'a'} number, not {value!r}") from None


def _words(command: Any) -> list[str]:
    words = [command] if isinstance(command, os.PathLike) else command
    return [str(word) if isinstance(word, numbers.Number) else os.fsdecode(word) for word in words]


@functools.cache
def _fields_of(kind: type[msgspec.Struct]) -> tuple[msgspec.structs.FieldInfo, ...]:
    return msgspec.structs.fields(kind)


def _make_plain(described: "Command | Job") -> None:
    """Gives each field its declared type, which nothing else checks in what comes from Python."""
    for info in _fields_of(type(described)):
        field, value = info.name, getattr(described, info.name)
        value = _words(value) if field == "command" and not isinstance(value, str | None) else _plain(value)
        if value is None and not info.required:
            value = info.default_factory() if callable(info.default_factory) else info.default
        elif info.type in (str, str | None) and isinstance(value, int | float):
            value = str(value)
        elif field in _PARSERS and isinstance(value, datetime.timedelta):
            value = f"{value.total_seconds():f}s"
        elif field == "env" and isinstance(value, Mapping):
            if unset := [name for name, each in value.items() if each is None]:
                raise ValueError(f"`env` has no value for {unset[0]}. Leave it out, or give it a text such as 'None'")
            value = {name: str(each) for name, each in value.items()}
        elif field == "array" and isinstance(value, list):
            value = ",".join(map(str, value))
        elif field in _LISTS and isinstance(value, str | int):
            value = [value]
        elif field == "programs" and isinstance(value, list):
            value = [_checked(each) if isinstance(each, Command) else each for each in value]
        if field in _CHOICES and value not in (None, *_CHOICES[field]):
            raise ValueError(f"`{field}` must be {' or '.join(map(repr, _CHOICES[field]))}")
        try:
            setattr(described, field, msgspec.convert(value, info.type, strict=False))
        except msgspec.ValidationError as error:
            raise ValueError(f"`{field}`: {error}") from None


def _checked(described: D) -> D:
    return type(described)(**msgspec.structs.asdict(described))


def _check_values(described: "Command | Job") -> None:
    """Checks that values parse and fit the 64-bit numbers of a message. The coordinator checks the real limits."""
    for field, value in msgspec.structs.asdict(described).items():
        try:
            if field in _PARSERS and value is not None and not (value := _PARSERS[field](value)) and field != "linger":
                raise ValueError("it must be above zero")
        except ValueError as error:
            raise ValueError(f"`{field}`: {error}") from None
        if isinstance(value, int) and value.bit_length() > 63:
            raise ValueError(f"`{field}` is far too large")
    if described.cores_per_rank is not None and described.cores_per_rank < 1:
        raise ValueError("`cores_per_rank` must be at least 1")


def _on_one_line(command: str) -> str:
    """Joins the lines that a backslash continues, as a shell does."""

    def joined(quoted: re.Match[str]) -> str:
        is_literal = quoted[0].startswith("'")
        return quoted[0] if is_literal else re.sub(r"(?s)\\.", lambda pair: pair[0] * (pair[0] != "\\\n"), quoted[0])

    return _QUOTED.sub(joined, command)


def _shell_sign(command: str) -> str | None:
    """Describes the first thing in it that a shell would not pass on as it stands."""
    if re.search(r"\n\s*[^\s-]", bare := _QUOTED.sub("_", command).strip()):  # no command begins with a dash
        return "a line that may be another command, since no backslash continues the one before"
    if re.search(r"\s:\s+--?np?\b", bare):
        raise ValueError("`command` is one program, and has `: -n`. Give each of several as one of `programs`")
    words = _WORD.findall(command)
    for at, word in enumerate(words):
        is_code = bool(_SHELL_WITH_CODE.search(" ".join(words[:at])))  # that shell expands it, with the job's variables
        if sign := _SHELL_SIGN.search(_QUOTED.sub("_", word)):
            return f"an unquoted {sign[0]}"
        for quoted in _QUOTED.findall(word):
            sign = _EXPANSION.search(re.sub(r"\\.", "", quoted)) if quoted[0] == '"' else None
            if sign and not is_code:
                return f"a {sign[0]} in double quotes"
    return None


class Command(msgspec.Struct, forbid_unknown_fields=True):
    """One executable of a job. A string is split into words as a shell would, but no shell runs it."""

    ranks: int
    command: list[str] | str
    cores_per_rank: int | None = None  # this and `memory_per_rank` override the job's values
    memory_per_rank: str | None = None

    def __post_init__(self) -> None:
        _make_plain(self)
        _check_values(self)
        if self.ranks < 1:
            raise ValueError("`ranks` must be at least 1")
        if not self.argv or not self.argv[0]:
            raise ValueError("`command` is empty")
        if isinstance(self.command, str) and (sign := _shell_sign(_on_one_line(self.command))):
            raise ValueError(
                f"`command` has {sign}, and no shell runs it. Write it as"
                f""" ["sh", "-c", "..."], or put single quotes around a word that is meant as it stands"""
            )

    @property
    def argv(self) -> list[str]:
        return shlex.split(_on_one_line(self.command)) if isinstance(self.command, str) else self.command


class Job(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    """docs/jobs.md describes each field. Give `command` and `ranks`, or `programs`, or a batch script."""

    command: list[str] | str | None = None
    ranks: int | None = None
    programs: list[Command] = []
    batch: bool | None = None  # None: if the program has a queue's directives
    name: str = ""
    input: str = "."
    array: str | None = None
    parameters: str | None = None
    time: str | None = None
    max_time: str | None = None
    env: dict[str, str | int | float] = {}
    software: Literal["mine", "site"] | None = None
    open_mpi: str | None = None
    bring: list[str] = []
    writes: list[str] = []
    site_software: list[str] = []
    checkpoint: Literal["process", "files"] = "process"
    checkpoint_every: str | None = None
    cores_per_rank: int | None = None
    memory_per_rank: str | None = None
    ranks_per_cell: int | None = None
    sites: list[str] = []
    vendors: Literal["one", "any"] | None = None
    raw_calls: Literal["check", "allow"] = "check"
    max_slowdown: float | None = None
    max_uncopied: str | None = None
    priority: int = 0
    retries: int = 0
    stdin: str | None = None
    stdin_from: str = "."  # where a relative `stdin` is looked for besides `input`; `load` sets it
    stdin_copied_from: list[str] = []  # the names of the file in `< FILE`, if `stdin` is a copy of it
    before: str | None = None
    after: str | None = None
    fail_if_stuck: str | None = None
    linger: str | None = None
    success_text: str | None = None
    success_file: str | None = None
    success_step: str | None = None
    key: str | None = None
    templates: list[str] = []
    needs: list[str | int] = []
    needs_at_least: int | None = None
    input_from: list[str] = []
    deliver: list[str] = []
    datasets: list[str] = []
    project: str = ""
    given: list[str] = []  # fields that override a #TOWLINE line even with their default values
    # REMOVED_SETTINGS, which are here only to be refused with the upgrade step.
    restart_marker: Any = None
    markers_per_rank: Any = None
    marker_ranks: Any = None
    restart_files: Any = None

    def __post_init__(self) -> None:
        _make_plain(self)
        if removed := [field for field in REMOVED_SETTINGS if getattr(self, field) is not None]:
            raise ValueError(
                f"`{removed[0]}` has been removed, with all restart markers. Leave out their settings and"
                " `checkpoint`: the job is then saved as process images, which are exact. If no image can hold the"
                " program, split its run into legs, as docs/legs.md shows"
            )
        if self.programs and (self.command or self.ranks):
            raise ValueError("`programs` takes the place of `command` and `ranks`: give one or the other")
        if not self.commands or not (self.programs or self.ranks or self.is_batch):
            raise ValueError("a job needs both `command` and `ranks`")
        if self.batch and len(self.commands) > 1:
            raise ValueError("`batch` takes one script, which launches the programs")
        _check_values(self)
        if sum(each.ranks for each in self.commands).bit_length() > 63:
            raise ValueError("`ranks` is far too large")
        if self.max_slowdown is not None and not 1 <= self.max_slowdown < 1e9:
            raise ValueError("`max_slowdown` must be a number from 1 up, such as 1.5")
        for delivery in self.deliver:
            parse_delivery(delivery)
        if self.ranks_per_cell is not None and self.ranks_per_cell < 1:
            raise ValueError("`ranks_per_cell` must be at least 1")
        if self.retries < 0:
            raise ValueError("`retries` cannot be negative")
        if (self.needs_at_least or 0) < 0:
            raise ValueError("`needs_at_least` cannot be negative")
        if self.project and not PROJECT_NAME.fullmatch(self.project):
            raise ValueError(
                "`project` takes up to 80 letters, digits, spaces and . : / @ + - _, from a letter or digit"
            )
        if self.success_text is not None and not self.success_text.strip():
            raise ValueError("`success_text` is empty")
        if self.success_file and not self.success_text:
            raise ValueError("`success_file` needs `success_text`")
        if self.success_step and not self.success_text:
            raise ValueError("`success_step` needs `success_text`")
        if not all(name and "=" not in name for name in self.env):
            raise ValueError("`env` has a name that is empty or holds =")

    @property
    def commands(self) -> list[Command]:
        if self.command is not None:
            return [Command(1 if self.ranks is None else self.ranks, self.command)]
        return self.programs

    @property
    def script_path(self) -> Path | None:
        """Of its program, if that is a text and may be a batch script. In an array, that of the first member."""
        if self.batch is False or len(self.commands) != 1:
            return None
        first = {"member": str(parse_array(self.array)[0][0])} if self.array else {}
        try:
            return find_script(fill(self.commands[0].argv[0], first), Path(fill(self.input, first)))
        except Refusal:  # it has a placeholder that only a table can fill
            return None

    @property
    def is_batch(self) -> bool:
        return bool(self.batch or ((path := self.script_path) and has_directives(path)))

    @property
    def changes_its_inputs(self) -> bool:
        """Whether its ranks may start on other files than were submitted."""
        return bool(self.before or self.input_from or self.templates)

    def checked(self) -> "Job":
        """A copy in which fields that were set later have been read and checked like the others."""
        return _checked(self)

    @classmethod
    def load(cls, path: Path | str) -> "Job":
        """Reads a job file. Its paths start at its own directory."""
        path = Path(path)
        job = read_toml(path, cls)
        if misplaced := [name for name in job.env if name.replace("-", "_") in cls.__struct_fields__]:
            raise Refusal(
                f"{path}: `{misplaced[0]}` stands below [env], which makes it a variable. Move it above that line."
                f" If the variable is meant, pass it with --env"
            )
        # A number in a variable stays as it was written: 1.10 is not 1.1 to a script.
        text = read_text(path)
        job.env = tomllib.loads(text, parse_float=lambda number: number.replace("_", "")).get("env", {})
        for name, value in job.env.items():
            if (sign := _SIGN_IN_VALUE.search(str(value))) and f"'{value}'" not in text:
                raise Refusal(
                    f"{path}: the variable {name} has a {sign[0]}, and no shell reads it. Write the value out, pass it"
                    f" with --env {name}=..., or put it in single quotes if it is meant as it stands"
                )
        job.name, job.stdin_from = job.name or path.stem, str(path.parent)
        job.input = os.path.join(path.parent, os.path.expanduser(job.input))
        job.parameters = job.parameters and os.path.join(path.parent, os.path.expanduser(job.parameters))
        job.open_mpi = job.open_mpi and os.path.join(path.parent, os.path.expanduser(job.open_mpi))
        job.bring = [os.path.join(path.parent, os.path.expanduser(each)) for each in job.bring]
        job.writes = [os.path.join(path.parent, os.path.expanduser(each)) for each in job.writes]
        job.site_software = [os.path.join(path.parent, os.path.expanduser(each)) for each in job.site_software]
        return job
