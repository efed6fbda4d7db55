"""Lets a batch script call the submitter's own Lmod or Environment Modules, on any node.

The module system travels with its interpreter and all modulefiles, and runs in the job, so every call gives what it
gives here. The script's calls are also tried here first, but only to learn which software must travel. What that
misses fails the job on a node, and is named there.
"""

import functools
import os
import re
import shlex
import subprocess
from collections.abc import Iterator, Mapping
from pathlib import Path

from towline.programs.profile.login import variables_in
from towline.programs.queue_names import is_shell_script
from towline.protocol.base import Refusal
from towline.shell.shell_text import COMMAND_START, ShellReader, read_script, words_in

_PATIENCE_S, _MOST_SCRIPTS = 600, 50
_CALL = re.compile(rf"{COMMAND_START}\\?((?:module|ml)(?![^\s;|&])[^\n;&|<>()#`]*?)(?:\d?>|[;&|<()#`]|$)", re.MULTILINE)
_LOADS = (
    "load|add|try-load|try-add|load-any|add-any|load_any|swap|sw|switch|unload|rm|del|purge|use|unuse|restore|reset"
)
_CHANGES_VARIABLES = re.compile(rf"module(\s+-\S+)*\s+({_LOADS})\b|ml\s+(?!(save|s|disable)\b)")
_ASSIGNMENT = re.compile(r"""\b(\w+) ?= ?["']?([\w.+/-]+)["']?[ \t]*(?:[;#]|$)""", re.MULTILINE)
_START_FILE = re.compile(r"(.*)/init/(ba|k|z|t?c)?sh")
_INTERPRETER = re.compile(r"/[\w./+-]*/(?:lua|tclsh)[\d.]*(?![\w./-])")
_LUAS_FOLDER = re.compile(r"(/[\w./+-]+)/\?")
_NAMED_BY_MODULECMD = re.compile(r"/[\w./+-]*/libtclenvmodules\.so|/[\w./+-]*(?=/siteconfig\.tcl)")
_SETTINGS = (
    *("/etc/lmod", "/etc/lmodrc.lua", "/etc/environment-modules", "/etc/modulefiles"),
    *("~/.lmod.d", "~/.config/lmod", "~/.lmodrc.lua", "~/.module", "~/.modulerc", "~/.modulerc.lua"),
)
_NAME_SETTINGS = re.compile(r"MODULEPATH|MODULERCFILE|MODULES_SITECONFIG|LMOD_(RC|MODULERC\w*|PACKAGE_PATH|ADMIN_FILE)")
_SET_UP_BY_PROFILE = re.compile(r"/etc/profile\.d/[\w.-]*(?:[lL]mod|[mM]odules)[\w.-]*")
_BETWEEN = b"\0\0"


class ModuleSystem:
    """For one script. `home` is empty if that calls no `module`, or if this machine has none."""

    def __init__(self, text: str, directory: Path, env: Mapping[str, str]) -> None:
        self._directory, self._env = directory, env
        reader = ShellReader(directory, {**env, **dict(_ASSIGNMENT.findall(text))})
        self._code = _with_helpers(text, directory, reader)
        sourced = (found[1] for path in reader.sourced if (found := _START_FILE.fullmatch(str(path))))
        homes = [home for home in (*sourced, env.get("MODULESHOME")) if home and os.path.isfile(f"{home}/init/bash")]
        self.home = homes[0] if homes and _CALL.search(self._code) else ""

    @functools.cached_property
    def variables(self) -> dict[str, str]:
        """Those that the calls change. One that holds paths has all that it ever held, the newest first."""
        if not self.home:
            return {}
        calls = [call for call in _CALL.findall(self._code) if _CHANGES_VARIABLES.match(call)]
        known = [shlex.join(word for word in call.split() if "\0" not in word) for call in calls]
        states = self._try(known)
        if any("\0" in call for call in calls):  # a name comes from a variable, so any word may be one
            states = self._try([*known, *self._loads_of_any_word(states)]) + states
        values: dict[str, dict[str, None]] = {}
        for name, value in (each for state in reversed(states) for each in state.items()):
            if name not in values or value.startswith("/"):
                values.setdefault(name, {}).update(dict.fromkeys(value.split(":")))
        joined = ((name, ":".join(entries)) for name, entries in values.items() if not name.startswith("BASH_"))
        return {name: value for name, value in joined if value != self._env.get(name)}

    @property
    def library_dirs(self) -> list[str]:
        """If the calls change them. Their libraries all travel, since each step may find another of one name."""
        return list(filter(os.path.isabs, self.variables.get("LD_LIBRARY_PATH", "").split(":")))

    def _try(self, calls: list[str]) -> list[dict[str, str]]:
        """The variables after each call."""
        lines = (f". {shlex.quote(self.home)}/init/bash", *calls)
        code = "".join(f"{line} >&2 </dev/null; /usr/bin/env -0; printf '\\0'\n" for line in lines)
        return list(map(variables_in, self._output_of("/bin/bash", code).split(_BETWEEN)))

    def _output_of(self, program: str, code: str) -> bytes:
        try:
            return subprocess.run(
                [program],
                input=os.fsencode(code),
                env=self._env,
                cwd=self._directory,
                capture_output=True,
                timeout=_PATIENCE_S,
                check=False,
            ).stdout
        except (OSError, subprocess.TimeoutExpired) as error:
            raise Refusal(f"the script's calls of `module` cannot be tried here: {error}") from None

    def _loads_of_any_word(self, states: list[dict[str, str]]) -> Iterator[str]:
        folders = {folder for state in states for folder in state.get("MODULEPATH", "").split(":") if folder}
        for word in sorted(word for word in words_in([self._code]) if word[0].isalpha()):
            if any(os.path.exists(f"{folder}/{word}{ending}") for folder in folders for ending in ("", ".lua")):
                yield from (f"module load {word}", f"module unload {word}")

    @functools.cached_property
    def own_files(self) -> tuple[set[str], set[str]]:
        """The module system's programs, and its data."""
        env = {**self._env, **self.variables}
        commands = set(filter(os.path.isfile, (env.get("LMOD_CMD", ""), env.get("MODULES_CMD", ""))))
        named = (f"{self.home}/init/bash", f"{self.home}/libexec/myGlobals.lua", *commands)
        text = "\n".join(read_script(Path(path)) for path in named if os.path.isfile(path))
        interpreters = set(filter(os.path.isfile, _INTERPRETER.findall(text)))
        data = {self.home, *commands, *_SETTINGS, *_LUAS_FOLDER.findall(text), *_SET_UP_BY_PROFILE.findall(self._code)}
        data.update(path for name in filter(_NAME_SETTINGS.fullmatch, env) for path in env[name].split(":") if path)
        for tcl in (path for path in interpreters if "tclsh" in os.path.basename(path)):
            data.update(os.fsdecode(self._output_of(tcl, "puts [info library]")).splitlines())
        data.update(_NAMED_BY_MODULECMD.findall(text))
        return interpreters, data


def _with_helpers(text: str, directory: Path, reader: ShellReader) -> str:
    """The code of the script, of what it sources, and of the scripts beside it that it names."""
    codes, seen = [reader.read(text)], set[Path]()
    for code in codes:
        for path in sorted({directory / word for word in words_in([code])} - seen - reader.sourced.keys()):
            is_own = path.is_relative_to(directory) and os.path.isfile(path) and os.access(path, os.R_OK)
            if is_own and len(codes) < _MOST_SCRIPTS and is_shell_script(path):
                seen.add(path)
                codes += [reader.read(helper, path)] if (helper := read_script(path)).startswith("#") else []
    own = (code for path, code in reader.sourced.items() if "/init/" not in str(path))
    return "\n".join([*own, *codes])
