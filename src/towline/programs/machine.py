"""What has been found out about this machine's programs. The members of an array share it, so each is read once."""

import contextlib
import functools
import os
import shutil
import stat
import subprocess
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

from towline.host.elf import is_elf
from towline.programs.elf import LIBRARY_NAME, Binary, LibraryPath, examine
from towline.programs.environment import Shell
from towline.programs.installation import Installations
from towline.programs.makefiles import makefiles_in
from towline.programs.module_system import ModuleSystem
from towline.programs.mpi import refuse_other_mpichs
from towline.programs.parts import Part
from towline.programs.python import Python, examine_python
from towline.programs.spare_commands import STANDARD_COMMANDS, commands_in_binary
from towline.programs.symbols import check_symbols
from towline.programs.tools import refuse_tools
from towline.protocol.base import Refusal
from towline.protocol.jobs import Mpi

_TEXT_COMMANDS = ("awk", "comm", "date", "grep", "join", "ls", "printf", "sed", "sort", "tr", "uniq", "wc")
_SYSTEMS = ("/bin", "/usr/bin")
SETS_IDS = stat.S_ISUID | stat.S_ISGID  # a copy of such a command would not work


class Machine:
    def __init__(self, environ: Mapping[str, str] = os.environ) -> None:
        """`environ` has the variables that the job would start with on this machine."""
        self._binaries: dict[tuple[Path, LibraryPath], Binary | Refusal] = {}
        self._pythons: dict[tuple[Path, str | None], Python] = {}
        self.real_path = functools.cache(lambda path: Path(os.path.realpath(path)))
        self.which = functools.cache(functools.partial(shutil.which, path=environ.get("PATH")))
        self.text_commands = functools.cache(self._find_text_commands)
        self.standard_commands = functools.cache(self._find_standard_commands)
        self.commands_in = functools.cache(commands_in_binary)
        self.makefiles_in = functools.cache(makefiles_in)
        self.perl_path = functools.cache(_perl_path)
        self.binaries_in = functools.cache(_binaries_in)
        self._checked: set[tuple[object, ...]] = set()
        self.modules_of = functools.cache(lambda text, at, env: ModuleSystem(text, at, {**environ, **dict(env)}))
        self.shell = Shell(environ)
        self.installations = Installations(self.shell)

    def which_for(self, env: Mapping[str, str], directory: Path) -> Callable[[str], str | None]:
        """Looks commands up for a job that may set its own PATH, which the system's folders follow on a node."""
        if "PATH" not in env:
            return self.which
        folders = (os.path.join(directory, entry) for entry in f"{env['PATH']}:{os.defpath}".split(":"))
        return functools.partial(self.which, path=":".join(map(os.path.normpath, folders)))

    def binary(self, path: Path, library_path: LibraryPath) -> Binary:
        key = (self.real_path(path), library_path)
        if key not in self._binaries:
            try:
                self._binaries[key] = examine(*key)
            except Refusal as refusal:
                self._binaries[key] = refusal
        if isinstance(found := self._binaries[key], Refusal):
            raise found
        return found

    def _find_text_commands(self, library_path: LibraryPath) -> list[tuple[Path, Binary]]:
        """The commands whose output depends on the locale. A program may run them by `system` without naming them."""
        found = []
        for path in (Path(name).absolute() for name in map(self.which, _TEXT_COMMANDS) if name):
            with contextlib.suppress(Refusal, OSError):
                found.append((path, self.binary(path, library_path)))
        return found

    def _find_standard_commands(self, library_path: LibraryPath) -> dict[str, list[Part]]:
        """Each with its libraries, by its real path. One that is not the system's own may need more, so it stays."""
        found: dict[str, list[Part]] = {}
        for name in STANDARD_COMMANDS:
            for path in {self.which(name), f"/usr/bin/{name}", f"/bin/{name}"}:
                with contextlib.suppress(Refusal, OSError):
                    if path and os.path.dirname(path) in _SYSTEMS and not os.stat(path).st_mode & SETS_IDS:
                        needs = self.binary(Path(path), library_path).libraries.values() if is_elf(Path(path)) else ()
                        parts = list(map(self.installations.file, (path, *(each.path for each in needs))))
                        found.setdefault(parts[0].path, []).extend(parts)
        return found

    def check_start(self, binary: Binary, mpi: Mpi, preloads: Sequence[str]) -> None:
        """Refuses a program that could not start. Copies with the same name, size and linkage are checked only once."""
        path = Path(binary.own.path)
        key = (path.name, path.stat().st_size, binary.own.linkage, mpi, *preloads)
        if key not in self._checked:
            refuse_tools(str(path), [*binary.libraries, *preloads])
            refuse_other_mpichs(binary)
            check_symbols(binary, mpi, preloads)
            self._checked.add(key)

    def python(self, path: Path, env: Mapping[str, str]) -> Python:
        key = (path, env.get("PYTHONPATH"))
        if key not in self._pythons:
            self._pythons[key] = examine_python(path, env, self.installations)
        return self._pythons[key]


def _perl_path(perl: Path) -> list[str]:
    """The directories in which this Perl looks for modules."""
    command = [str(perl), "-e", r'print join "\0", @INC']
    printed = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, check=False).stdout
    return list(filter(os.path.isabs, os.fsdecode(printed).split("\0")))


def _binaries_in(directory: Path) -> list[Path]:
    """The programs and libraries in a directory: a job may use any of them."""
    found, todo = [], [str(directory)]
    while todo:  # not os.walk, which recurses
        with contextlib.suppress(OSError), os.scandir(todo.pop()) as entries:
            for entry in entries:
                if not entry.is_dir(follow_symlinks=False):
                    may_run = LIBRARY_NAME.fullmatch(entry.path) or os.access(entry.path, os.X_OK)
                    found += [Path(entry.path)] if may_run else []
                elif not entry.name.startswith(".") and entry.name != "site-packages":
                    todo.append(entry.path)
    return [path for path in found if os.path.isfile(path) and os.access(path, os.R_OK) and is_elf(path)]
