"""Turns the commands of a job into programs, and gathers the files that must travel with them."""

import os
import re
import shutil
from collections.abc import Mapping, Sequence
from pathlib import Path

from towline.programs.elf import Binary, examine, is_elf
from towline.protocol.base import Refusal
from towline.protocol.jobs import Program

# These find their own libraries relative to where they are installed, so a copy of the executable is no use.
_INTERPRETER = re.compile(r"(python|pypy|perl|ruby|julia|Rscript|bash|dash|sh|zsh|ksh|t?csh|env)[\d.]*")
_SYSTEM_DIRS = (Path("/bin"), Path("/usr/bin"))
_LAUNCHERS = r"(?:mpiexec|mpirun|srun|aprun)(?:\.\w+)?"
_LAUNCH_LINE = re.compile(rf"^[ \t]*(?:exec +|time +)?(?:[^\s#=]*/)?({_LAUNCHERS})[ \t]", re.MULTILINE)
_MAX_SCRIPT_BYTES = 1 << 20


class Resolver:
    """Resolves the commands of one job. Jobs of an array share `examined`, so that each binary is read once."""

    def __init__(self, directory: Path, env: Mapping[str, str], examined: dict[Path, Binary]) -> None:
        self._directory, self._env, self._examined = directory.resolve(), env, examined
        self.bundle: dict[str, Path] = {}
        self.code: set[Path] = set()  # the binaries and scripts that the job is seen to run

    def resolve(self, ranks: int, argv: Sequence[str]) -> Program:
        if re.fullmatch(_LAUNCHERS, os.path.basename(argv[0])):
            raise Refusal(f"Towline takes the place of {argv[0]}: name the program itself")
        try:
            path, inside = self._find(argv[0])
            if not inside and _INTERPRETER.fullmatch(path.name):
                uses_mpi = False
            elif is_elf(path):
                uses_mpi = self._add_binary(path, travels=inside or path.parent not in _SYSTEM_DIRS)
            else:
                uses_mpi = self._add_script(path, must_name_interpreter=True)
            if not uses_mpi:
                self.add_mentioned(argv[1:])
        except OSError as error:
            raise Refusal(f"cannot read {error.filename}: {error.strerror}") from None
        if inside:
            return Program(ranks=ranks, argv=list(argv), executable=os.path.relpath(path, self._directory))
        if not uses_mpi and (_INTERPRETER.fullmatch(path.name) or path.parent in _SYSTEM_DIRS):
            executable = str(path) if "/" in argv[0] else argv[0]
            return Program(ranks=ranks, argv=list(argv), executable=executable, source="site")
        self._carry(f"bin/{path.name}", path)
        return Program(ranks=ranks, argv=list(argv), executable=f"bin/{path.name}", source="bundle")

    def add_mentioned(self, texts: Sequence[str]) -> None:
        """Takes in the input directory's binaries and scripts that these arguments or script lines name."""
        words = {word for text in texts for word in re.findall(r"[\w.+/-]{1,255}", text)}
        words |= {word.partition("/")[2] for word in words}  # as in $PWD/model
        for word in sorted(words):
            path = self._directory / word.lstrip("/")
            if not os.path.isfile(path) or path.resolve() in self.code:
                continue
            if os.access(path, os.X_OK) and is_elf(path):
                self._add_binary(path, travels=True)
            elif path.suffix in (".sh", ".py") or os.access(path, os.X_OK):
                self._add_script(path, must_name_interpreter=False)

    def _find(self, name: str) -> tuple[Path, bool]:
        path = Path(os.path.normpath(self._directory / name))
        if "/" not in name and not path.is_file() and (installed := shutil.which(name)):
            path = Path(installed).absolute()
        if not path.is_file():
            where = "" if name.startswith("/") else f" in {self._directory}" + ("" if "/" in name else " or on PATH")
            raise Refusal(f"the program {name} was not found{where}")
        if not os.access(path, os.X_OK):
            raise Refusal(f"{path} is not executable: chmod +x it, or name its interpreter first")
        real = path.parent.resolve() / path.name
        if real.is_relative_to(self._directory) and not path.is_relative_to(self._directory):
            path = real
        return path, path.is_relative_to(self._directory) and not _INTERPRETER.fullmatch(path.name)

    def _add_binary(self, path: Path, *, travels: bool) -> bool:
        real = path.resolve()
        if real not in self._examined:
            self._examined[real] = examine(real, self._directory, self._env)
        binary = self._examined[real]
        if travels or binary.uses_mpi:
            self.code.add(real)
            for name, library in binary.libraries.items():
                self._carry(f"lib/{name}", library)
        return binary.uses_mpi

    def _add_script(self, path: Path, *, must_name_interpreter: bool) -> bool:
        with path.open("rb") as file:
            text = os.fsdecode(file.read(_MAX_SCRIPT_BYTES))
        if must_name_interpreter and not text.startswith("#!"):
            raise Refusal(f"{path} is neither a binary nor a script that starts with a line such as #!/bin/sh")
        if must_name_interpreter and text.partition("\n")[0].endswith("\r"):
            raise Refusal(f"{path} has Windows line endings, which its interpreter cannot read: run dos2unix on it")
        if not (text.startswith("#!") or path.suffix in (".sh", ".py")):
            return False
        self.code.add(path.resolve())
        if path.suffix != ".py" and (launch := _LAUNCH_LINE.search(text)):
            line = text.count("\n", 0, launch.start()) + 1
            raise Refusal(
                f"{path}, line {line}, calls {launch[1]}, but every rank runs this script. Either call the program "
                f"directly there, or run the script yourself with `towline run` in the place of {launch[1]}"
            )
        self.add_mentioned([line for line in text.splitlines() if not line.lstrip().startswith("#")])
        return False

    def _carry(self, name: str, path: Path) -> None:
        if not self.bundle.setdefault(name, path).samefile(path):
            raise Refusal(f"the job needs two different files called {path.name}: {self.bundle[name]} and {path}")
