"""Reads a job's shell text for the paths that it builds, the files that it sources and the folders that it searches.

This is a guess that only decides what travels. What it misses fails the job on a node, and is named there.
"""

import contextlib
import os
import re
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

from towline.host.elf import is_elf
from towline.protocol.software import LOGIN_FILE, MACHINES_PATH, SECRET_PATH

MAX_SCRIPT_BYTES = 1 << 20
_UNKNOWN = "\0"
_MOST_SOURCED = 200
LONGEST_LINE = 1 << 13  # a longer one is data, on which the patterns below would take minutes
_VARIABLE = re.compile(
    r"\$(?P<plain>\w+)|\$\{(?P<braced>\w+)(?:\[0\])?(?::?[-=?](?P<default>[^{}]*))?\}|(?<![\w/])~(?=/)"
)
_OWN_NAME = r"\$(?:0|\{0\}|BASH_SOURCE|\{BASH_SOURCE(?:\[0\])?\})"
_OWN_FOLDER = re.compile(rf"(?:\$\(|`)dirname (?:-- )?(?:{_OWN_NAME}|\$\((?:realpath|readlink -f) {_OWN_NAME}\))[)`]")
_FOLDER = re.compile(
    r"\$\( ?cd ([^\s$()]+)[^$()]*?(?:;|&&) *pwd(?: -P)? ?\)|\$\((?:realpath|readlink -f) ([^\s$()]+)\)"
)
_ASSIGNMENT = re.compile(r"(?<![\w/$.-])(?:(\w+)=|setenv +(\w+) +)([^\s;&|()]+)|\bset +(path) *= *\(([^)]*)\)")
SHELL = r"(?:ba|da|k|z|t?c)?sh"
# Where a shell takes a word for a command's name.
COMMAND_START = (
    r"(?:^|[;&|({!`)]|\b(?:if|then|else|elif|do|while|until|time|eval|command|builtin|exec)\b|sh +(?:-\w+ +)*-\w*c\b)"
    r"[ \t]*(?:\w+=\S*[ \t]+)*"
)
_SOURCE = re.compile(rf"{COMMAND_START}(?:\\?\.|source)[ \t]+([^\s;&|()]+)")
_ACTIVATE = re.compile(
    r"\bactivate(?: +--?[\w-]+)* +([\w./+-]+)"
    r"|\b(?:conda|mamba|micromamba) +run\b.*? (?:-[np]|--name|--prefix)[ =]+(\S+)"
)
_MAMBA_RUN = re.compile(r"mamba +run\b")
_CONDA_ROOT = re.compile(
    r"(/[\w./+-]+)/(?:(?:conda)?bin/(?:activate|conda|mamba)|etc/profile\.d/(?:conda|mamba)\.c?sh)\b"
)
_CSH_WITH_SETTINGS = re.compile(r"(?<![\w.-])t?csh(?![\w./-])(?![ \t]+(?:-\w+[ \t]+)*-\w*f)")
_DOT_FILE = re.compile(r"(?<![\w.])\.[a-z_]+\b")
_WORD = re.compile(r"[\w.+/-]{1,255}")


def words_in(texts: Iterable[str]) -> set[str]:
    return {word for text in texts for word in _WORD.findall(text)}


def read_script(path: Path) -> str:
    with path.open("rb") as file:
        return os.fsdecode(file.read(MAX_SCRIPT_BYTES))


def code_lines(text: str) -> list[str]:
    """The lines that are no comments, with continued ones joined."""
    return (
        "\n".join(line for line in text.splitlines() if not line.lstrip().startswith("#"))
        .replace("\\\n", " ")
        .split("\n")
    )


class ShellReader:
    """One for all scripts of a job, since each inherits the variables of the one that starts it."""

    def __init__(self, directory: Path, env: Mapping[str, str]) -> None:
        self._directory, self._env = directory, env
        self._paths = {"PWD": str(directory)}  # the variables to which the scripts give paths
        self._conda_roots: dict[str, None] = {}
        self.searched: dict[Path, None] = {}  # what the scripts put on PATH
        self.activated: dict[Path, None] = {}  # the `bin` folders of conda environments
        self.runs_in_mamba = False
        self.sourced: dict[Path, str] = {}  # each with its text as `read` gives it
        self.start_up: set[Path] = set()  # those of them that a shell reads unasked

    def start_bash(self) -> None:
        if name := self._env.get("BASH_ENV"):
            self._start_with(self._directory / self._expanded(name))

    def start_csh(self, command: str) -> None:
        """If the command starts one that reads its user's settings."""
        if _CSH_WITH_SETTINGS.search(command):
            for name in (".tcshrc", ".cshrc"):
                self._start_with(Path(self._env.get("HOME", "/"), name))

    def _start_with(self, path: Path) -> None:
        before = set(self.sourced)
        self._source(path)
        self.start_up |= self.sourced.keys() - before

    def read(self, text: str, script: Path | None = None) -> str:
        """The code without its quotes, and with the values of its variables where they are known."""
        return "\n".join(self._read_line(line, script) for line in code_lines(text) if len(line) < LONGEST_LINE)

    def _read_line(self, line: str, script: Path | None) -> str:
        line = re.sub(r"[\"']", "", line).replace("$(pwd)", "$PWD")
        if script:
            line = _OWN_FOLDER.sub(lambda _: str(script.parent), line)
        commands = [self._read_command(each) for each in re.split(r"(?<=[;&])(?=[^()]*(?:\(|$))", line)]
        return "".join(commands)

    def _read_command(self, text: str) -> str:
        text = _FOLDER.sub(
            lambda found: os.path.normpath(self._directory / (found[1] or found[2])), self._expanded(text)
        )
        for name, csh_name, value, csh_path, entries in _ASSIGNMENT.findall(text):
            if csh_path or (name or csh_name) == "PATH":
                self.search(*(entries.split() or value.split(":")))
            elif value.startswith(("/", "../")) and _UNKNOWN not in value and len(value) < LONGEST_LINE:
                self._paths[name or csh_name] = value
        self.start_csh(text)
        self._conda_roots |= dict.fromkeys(_CONDA_ROOT.findall(text))
        for name in _SOURCE.findall(text):
            self._source(self._directory / name)
        for name in filter(LOGIN_FILE.fullmatch, _DOT_FILE.findall(text)):  # however the script gets to it
            self._source(Path(self._env.get("HOME", "/"), name))
        self.activate(text)
        return text

    def activate(self, command: str) -> None:
        """If the command enters a conda environment."""
        self.runs_in_mamba |= bool(_MAMBA_RUN.search(command))
        for names in _ACTIVATE.findall(command):
            if prefix := next(
                (each for each in self._environments("".join(names)) if os.path.isdir(each / "conda-meta")), None
            ):
                self.activated[prefix / "bin"] = None
                self.search(str(prefix / "bin"))

    def search(self, *entries: str) -> None:
        folders = (Path(os.path.normpath(self._directory / entry)) for entry in entries if _UNKNOWN not in entry)
        self.searched |= dict.fromkeys(filter(os.path.isdir, folders))

    def _expanded(self, text: str) -> str:
        def value_of(found: re.Match[str]) -> str:
            name = found["plain"] or found["braced"] or "HOME"
            value = self._paths.get(name) or self._env.get(name) or _VARIABLE.sub(value_of, found["default"] or "")
            return _UNKNOWN if name == "PATH" else value or _UNKNOWN

        return _VARIABLE.sub(value_of, text)

    def _source(self, path: Path) -> None:
        path = Path(os.path.normpath(path))
        if path in self.sourced or len(self.sourced) >= _MOST_SOURCED or SECRET_PATH.search(f"/{path.name}"):
            return
        with contextlib.suppress(OSError):
            if os.path.isfile(path) and not MACHINES_PATH.fullmatch(str(path)) and not is_elf(path):
                self.sourced[path] = ""
                self.sourced[path] = self.read(read_script(path), path)

    def _environments(self, name: str) -> Iterator[Path]:
        """Where conda may have the environment of that name."""
        env, home = self._env, Path(self._env.get("HOME", "/"))
        if "/" in name:
            yield Path(os.path.normpath(self._directory / name))
            return
        named = " ".join(
            f"{entry}/conda" for entry in env.get("PATH", "").split(":") if os.path.isfile(f"{entry}/conda")
        )
        roots = [*self._conda_roots, *_CONDA_ROOT.findall(f"{env.get('CONDA_EXE', '')} {named}")]
        roots += filter(None, [env.get("MAMBA_ROOT_PREFIX")])
        yield from (Path(each, name) for each in env.get("CONDA_ENVS_PATH", "").split(":") if each)
        yield from (Path(root) if name == "base" else Path(root, "envs", name) for root in (*roots, home / ".conda"))
        with contextlib.suppress(OSError):
            known = map(Path, read_script(home / ".conda/environments.txt").splitlines())
            yield from (prefix for prefix in known if prefix.name == name)
