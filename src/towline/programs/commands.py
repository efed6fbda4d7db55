"""The commands and interpreters that a job names. They travel, since a site's may be of other versions."""

import contextlib
import dataclasses
import os
import re
from collections.abc import Iterable, Mapping
from pathlib import Path

from towline.host.elf import Loaded, is_elf
from towline.programs.bundle import Bundle
from towline.programs.elf import follow_needs, is_static, linkage
from towline.programs.machine import SETS_IDS, Machine
from towline.programs.mpi import Evidence
from towline.programs.parts import Part
from towline.programs.python import Python, modules_in
from towline.programs.spare_commands import STANDARD_COMMANDS, commands_in_code
from towline.protocol.base import Refusal
from towline.protocol.software import SITES_COMMAND, SYSTEM_PATH
from towline.shell.shell_text import ShellReader, read_script, words_in

_PYTHON = re.compile(r"python(3[\d.]*)?")
_PERL = re.compile(r"perl[\d.]*")
_SETTINGS_FOLDER = re.compile(r"(?<![\w./])((?:/[\w.-]+)*/\.[\w./-]+)/[\w.-]*\*")  # as in ~/.csh.d/*.csh
_STARTS_A_PROCESS = re.compile(r"subprocess|\b(system|[pP]open|run|call|check_\w+|exec\w*|spawn\w*)\(")


class Commands:
    """Finds the commands that a job may run, treating any word of a script as a possible command.

    A command that cannot travel is left to the site, except Python, for which the job is refused. If the job is to use
    a site's commands, only those that use MPI travel.
    """

    def __init__(self, directory: Path, env: Mapping[str, str], machine: Machine, bundle: Bundle) -> None:
        self._directory, self._env, self._machine, self._bundle = directory, env, machine, bundle
        self.which = machine.which_for(env, directory)
        self.pythons: set[Python] = set()
        self._carried: dict[str, str | None] = {}
        self._names: set[str] = set()  # the words that a shell would look up on PATH
        self.reader = ShellReader(directory, bundle.env)
        self.reader.search(*filter(None, env.get("PATH", "").split(":")))

    def add_script(self, text: str, *, is_python: bool, path: Path | None = None) -> None:
        """Adds the commands that a script names.

        In Python, only strings on lines that seem to start a process count.
        """
        first, *lines = text.split("\n")
        lines = [line for line in (first, *lines) if not line.lstrip().startswith("#")]
        if is_python or "python" in first:
            lines = [found for line in filter(_STARTS_A_PROCESS.search, lines) for found in _quoted(line)]
        expanded = self.reader.read("\n".join(lines), path)
        if self._bundle.scope.own_system or not path or not SYSTEM_PATH.match(str(path)):
            self._bundle.add_named_in(expanded)
        self.add_words(words_in([*lines, expanded]))

    def is_named(self, *names: str) -> bool:
        return any(os.path.basename(word) in names for word in (*self._names, *self._carried))

    def add_found_by_scripts(self) -> None:
        """Adds what the scripts source, and the commands in the folders that they put on PATH."""
        reader, done = self.reader, set[Path]()
        reader.start_bash()
        while True:
            sourced = [path for path in reader.sourced if path not in done]
            paths = {folder / name for folder in reader.searched for name in self._names}
            paths |= {folder / name for folder in reader.activated for name in ("python", "python3")}
            if not sourced and paths <= done:
                return
            for path in sourced:
                self._bundle.add_named_in(f"{path}\n{reader.sourced[path]}")
                if path in reader.start_up and self._bundle.scope.elsewhere:
                    folders = _SETTINGS_FOLDER.findall(reader.sourced[path])
                    self._bundle.add_all(map(self._machine.installations.settings, folders))
                if not path.name.startswith((".", "activate")):  # those name many commands that no job runs
                    with contextlib.suppress(Refusal):
                        self.add_words(words_in([reader.sourced[path]]))
            for path in sorted(paths - done):
                with contextlib.suppress(Refusal):  # the script may never use it, and fails on a node if it does
                    self._add(str(path), path)
            done |= {*sourced, *paths}

    def add_interpreter(self, text: str) -> None:
        if text.startswith("#!"):
            self.reader.start_csh(text[2:].partition("\n")[0])
            self.add_words(words_in([text[2:].partition("\n")[0]]))

    def add_words(self, words: set[str]) -> None:
        for word in sorted(words):
            if word.endswith("bin/activate"):
                for name in ("python", "python3"):
                    self._add(name, (self._directory / word).with_name(name))
        for word in sorted(words):
            self.add(word)

    def add(self, word: str) -> str | None:
        """Returns the command's name in the bundle, if it travels."""
        if "/" in word:
            return self._add(word, self._directory / word)
        self._names.add(word)
        if not (found := self.which(word)):
            return None
        if name := self._add(word, Path(found).absolute()):
            self._bundle.command_dirs.add(os.path.dirname(os.path.abspath(found)))
        return name

    def _add(self, word: str, path: Path) -> str | None:
        if word not in self._carried and os.path.isfile(path) and os.access(path, os.R_OK | os.X_OK):
            self._carried[word] = None
            self._carried[word] = self._carry(word, Path(os.path.normpath(path)))
        return self._carried.get(word)

    def _carry(self, word: str, path: Path) -> str | None:
        if self._bundle.is_sites(path):
            return None
        if _PYTHON.fullmatch(path.name):
            travels = self._add_python(path)
        elif path.is_relative_to(self._directory) and "/" in word:
            return None
        elif SITES_COMMAND.fullmatch(path.name):
            self._bundle.add_sites_command(path)
            return None
        elif (travels := self._add_needs(path)) and _PERL.fullmatch(path.name):
            self._bundle.add_data(self._machine.perl_path(path))
        return self._bundle.add_file(path) if travels else None

    def add_spare(self, programs: Iterable[Path]) -> None:
        """Adds the standard commands, and those that the job's compiled programs seem to start."""
        bundle, machine = self._bundle, self._machine
        commands = machine.standard_commands(bundle.library_path)
        bundle.add_spare(set[Part]().union(*(parts for real, parts in commands.items() if not bundle.is_sites(real))))
        self._add_spare_words({word for program in programs for word in machine.commands_in(program)})

    def add_spare_from(self, codes: Iterable[str]) -> None:
        """Adds the commands of shell code of which only a part may run."""
        self._add_spare_words({word for code in codes for word in commands_in_code(code)})

    def _add_spare_words(self, words: set[str]) -> None:
        bundle, machine = self._bundle, self._machine
        for path in (
            Path(found).absolute() for found in map(self.which, sorted(words - {*STANDARD_COMMANDS})) if found
        ):
            with contextlib.suppress(Refusal, OSError):
                if is_elf(path) and not bundle.is_sites(path) and not path.stat().st_mode & SETS_IDS:
                    bundle.add_spare_command(path, machine.binary(path, bundle.library_path))

    def _add_python(self, path: Path) -> bool:
        bundle = self._bundle
        try:
            python = self._machine.python(path, self._env)
        except Refusal:
            if bundle.scope.own_system:
                raise
            return False
        self.pythons.add(python)
        if module := python.mpi_module:
            bundle.mpi.note(follow_needs(Loaded(str(module), linkage(module)), bundle.library_path), Evidence.PYTHON)
        if bundle.scope.own_system:
            if python.needs_its_wrapper:
                added = filter(os.path.isabs, python.changed.get("LD_LIBRARY_PATH", "").split(":"))
                directories = tuple(dict.fromkeys((*bundle.library_path.directories, *added)))
                bundle.library_path = dataclasses.replace(bundle.library_path, directories=directories)
                self._add_needs(path)
            for part in python.parts:
                bundle.add(part)
            bundle.add_binary(self._machine.binary(python.base_executable, bundle.library_path), Evidence.PYTHON)
        else:
            bundle.add_sites_modules(part.path for part in python.parts)
            entries = (self._machine.shell.for_sites_software | dict(self._env)).get("PYTHONPATH", "").split(":")
            for entry in filter(os.path.isdir, filter(os.path.isabs, entries if bundle.scope.elsewhere else ())):
                bundle.add_all(modules_in(entry, self._machine.installations))
        return bundle.scope.own_system

    def _add_needs(self, path: Path) -> bool:
        """Adds what the command needs to the bundle. Returns whether the command itself travels."""
        own_system = self._bundle.scope.own_system
        if path.stat().st_mode & SETS_IDS:
            return False
        if not is_elf(path):
            text = read_script(path)
            interpreters = words_in([text[2:].partition("\n")[0]]) if text.startswith("#!") else set()
            if not interpreters or any(SITES_COMMAND.fullmatch(os.path.basename(word)) for word in interpreters):
                return False
            self.add_interpreter(text)
            self.add_script(text, is_python=False, path=path)
            if own_system:
                self._bundle.add_named_in(text)
            return own_system
        try:
            binary = self._machine.binary(path, self._bundle.library_path)
        except Refusal:
            return own_system and is_static(path)
        if own_system or binary.uses_mpi:
            self._bundle.add_binary(binary, Evidence.NAMED)
        return own_system or binary.uses_mpi


def _quoted(line: str) -> list[str]:
    return [double or single for double, single in re.findall(r'"([^"]*)"|\'([^\']*)\'', line)]
