"""Turns the commands of a job into programs, and gathers the files that must travel with them."""

import contextlib
import functools
import os
import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path

from towline.host.elf import Loaded, is_elf
from towline.programs.batch_script import ScriptStart, command_of, find_script, has_directives
from towline.programs.bundle import Bundle
from towline.programs.commands import Commands
from towline.programs.containers import refuse_container_command
from towline.programs.elf import Binary, follow_needs, is_static, linkage
from towline.programs.machine import Machine
from towline.programs.makefiles import as_shell, read_makefiles, scripts_named_in
from towline.programs.modules import ModuleCalls, sets_up_modules
from towline.programs.mpi import Evidence, has_mpi_inside, spelt_out_in
from towline.programs.own_modules import own_imports
from towline.programs.python import modules_in
from towline.programs.step_programs import add_step_programs
from towline.programs.vendor import suits_any_vendor
from towline.protocol.base import Refusal
from towline.protocol.jobs import WRITABLE_VARIABLE, BuiltWith, Mpi, Program
from towline.protocol.software import SITES_COMMAND
from towline.shell.shell_text import COMMAND_START, LONGEST_LINE, SHELL, code_lines, read_script, words_in

# These run what their arguments name, and are taken from where they are installed.
_INTERPRETER = re.compile(r"(python|pypy|perl|ruby|julia|Rscript|bash|dash|sh|zsh|ksh|t?csh|env)[\d.]*")
_SYSTEM_DIRS = (Path("/bin"), Path("/usr/bin"))
_LAUNCHERS = r"(?:mpiexec|mpirun|srun|aprun)(?:\.\w+)?"
_GIVEN_TO_A_SHELL = re.compile(
    rf"{COMMAND_START}(?:[\w./-]*/)?(?:{SHELL}|perl)(?:[ \t]+-[\w-]+)*[ \t]+<?[ \t]*[\"']?([\w.+/-]{{1,255}})",
    re.MULTILINE,
)
_AWK_PROGRAM = re.compile(r"""awk\b.{0,200}? -f *["']?([\w./+-]+)""")
_RUN_BY_AWK = re.compile(r'(?:system *\(|\||=) *"([^"\n]+)"|"([^"\n]+)" *\|')
_OTHER_LANGUAGE = re.compile(r"#!.*\b(python|pypy|perl|ruby|julia|Rscript|[gm]?awk)")
_LAUNCH_LINE = re.compile(rf"^[ \t]*(?:exec +|time +)?(?:[^\s#=]*/)?({_LAUNCHERS})[ \t]", re.MULTILINE)


class Resolver:
    """Resolves the commands of one job, and adds what they need to `bundle`."""

    def __init__(
        self,
        directory: Path,
        env: Mapping[str, str],
        machine: Machine,
        bundle: Bundle,
        script: ScriptStart | None = None,
    ) -> None:
        self._script, self._submits = script, False
        self._directory, self._env, self._machine, self._bundle = machine.real_path(directory), env, machine, bundle
        self._real = machine.real_path
        self._commands = Commands(self._directory, env, machine, bundle)
        self._programs: list[Binary] = []
        self.code: set[Path] = set()  # the binaries and scripts that the job is seen to run
        self._libraries: set[Path] = set()
        self._module_calls = ModuleCalls(self._commands.which, is_elsewhere=bundle.scope.elsewhere)
        self._has_modules = False  # a script sets a site's `module` command up
        self._command_lines: list[str] = []
        self._started: set[Path] = set()  # what the ranks run first

    def resolve(self, ranks: int, argv: Sequence[str]) -> Program:
        if re.fullmatch(_LAUNCHERS, os.path.basename(argv[0])):
            raise Refusal(f"Towline takes the place of {argv[0]}: name the program itself")
        refuse_container_command(argv)
        if sites := self._sites_program(argv[0]):
            self.add_command_line(argv[1:], is_python=sites.name.startswith("python"))
            return Program(ranks=ranks, argv=list(argv), executable=str(sites), source="site")
        try:
            if self._script and (script := find_script(argv[0], self._directory)):
                argv = self._add_batch_script(argv, Path(os.path.abspath(script)), self._script)
            path, inside = self._find(argv[0])
            self._started.add(path)
            is_brought = SITES_COMMAND.fullmatch(path.name) and self._bundle.is_asked_for(path)
            is_interpreter = _INTERPRETER.fullmatch(path.name) and not is_brought
            if not inside and is_interpreter:
                uses_mpi = False
            elif is_elf(path):
                uses_mpi = self._add_binary(path, travels=inside or path.parent not in _SYSTEM_DIRS)
            else:
                uses_mpi = self._add_script(path, must_name_interpreter=True)
            if uses_mpi:
                self._bundle.add_named_in("\n".join(argv[1:]))
            else:
                self._add_shells_scripts("\n".join(" ".join(argv[at : at + 8]) for at in range(len(argv))))
                self._commands.reader.start_csh(" ".join(argv[:3]))
                self._commands.reader.activate(" ".join(argv[:8]))
                self.add_command_line(argv[1:], is_python=path.name.startswith("python"))
        except OSError as error:
            raise Refusal(f"cannot read {error.filename}: {error.strerror}") from None
        if inside:
            return Program(ranks=ranks, argv=list(argv), executable=os.path.relpath(path, self._directory))
        if not uses_mpi and (is_interpreter or path.parent in _SYSTEM_DIRS):
            executable = str(path) if "/" in argv[0] else argv[0]
            if name := self._commands.add(executable):
                return Program(ranks=ranks, argv=list(argv), executable=name, source="bundle")
            return Program(ranks=ranks, argv=list(argv), executable=executable, source="site")
        return Program(ranks=ranks, argv=list(argv), executable=self._bundle.add_file(path), source="bundle")

    def _add_batch_script(self, argv: Sequence[str], path: Path, start: ScriptStart) -> list[str]:
        """Returns the command that runs it."""
        if not start.interpreter:
            raise Refusal(f"{path} is neither a binary nor a script that starts with a line such as #!/bin/sh")
        command = command_of(argv, path, start)
        if start.modules.home and self._bundle.scope.elsewhere:
            interpreters, data = start.modules.own_files
            for interpreter in filter(is_elf, map(Path, sorted(interpreters))):
                self._bundle.add_asked_for(interpreter)
                self._bundle.add_needs(self._machine.binary(interpreter, self._bundle.library_path).libraries)
            self._bundle.add_data(sorted(data))
            self._bundle.add_all(map(self._machine.installations.libraries_in, start.modules.library_dirs))
        self._add_script(path, must_name_interpreter=False, is_run=True)
        self._bundle.add_file(path)
        if self._bundle.scope.elsewhere:  # a login's PATH may lack these, and a site's have them
            self._bundle.add_all(map(self._machine.installations.way_to, filter(os.path.isabs, os.get_exec_path())))
        return command

    def _sites_program(self, name: str) -> Path | None:
        """Its path, if it is below `--site-software`. This machine need not have it, but one here tells its MPI."""
        found = name if "/" in name or (self._directory / name).is_file() else self._commands.which(name)
        path = Path(os.path.normpath(self._directory / (found or name)))
        if not self._bundle.is_sites(path) or path.is_relative_to(self._directory):
            return None
        if path.is_file() and is_elf(path):
            self._bundle.mpi.note(self._machine.binary(path, self._bundle.library_path), Evidence.RUN)
        return path

    def add_command_line(self, texts: Sequence[str], *, is_python: bool = False) -> None:
        """Adds to the bundle what these arguments or shell commands name."""
        self._command_lines += texts
        self._note_submitters("\n".join(texts))
        self._refuse_modules("\n".join(texts), "the job's command")
        self._add_shells_scripts("" if is_python else "\n".join(texts))
        self._add_mentioned(texts)
        self._commands.add_script("\n".join(["", *texts]), is_python=is_python)

    def add_filled(self, path: Path, text: str) -> None:
        """Adds what a script names that only a template makes."""
        if text.startswith("#!") or path.suffix in (".sh", ".py") or self._real(path) in self.code:
            self._note_submitters(text)
            self._add_named_in_script(path, text)
            self._commands.add_interpreter(text)

    def _add_named_in_script(self, path: Path, text: str) -> None:
        self._add_mentioned([line for line in text.splitlines() if not line.lstrip().startswith("#")])
        self._commands.add_script(text, is_python=path.suffix == ".py", path=path)

    def _note_submitters(self, text: str) -> None:
        if re.search(r"\b(sbatch|qsub)\b", text):
            self._submits = self._machine.shell.submits = True

    def own_builds(self) -> set[Path]:
        """The job's programs, and those of their libraries that the system did not bring."""
        return self.code | {path for path in self._libraries if not self._real(path).is_relative_to("/usr/lib")}

    def imported(self, texts: Sequence[str]) -> set[Path]:
        """The submitter's own Python modules that the job's code or these commands import."""
        return {path for python in self._commands.pythons for path in own_imports(python, self.code, texts)}

    def variables(self) -> dict[str, str]:
        """Those that the job needs besides the submitter's. `mamba run` fails if it can make no lock in ~/.cache."""
        needs_lock = self._commands.reader.runs_in_mamba and WRITABLE_VARIABLE not in self._env
        return {"MAMBA_USE_LOCKFILES": "false"} if needs_lock else {}

    def suits_any_vendor(self) -> bool:
        return suits_any_vendor(self._started, self._libraries)

    def built_with(self) -> BuiltWith:
        return self._bundle.mpi.built_with(self._bundle.library_path)

    def neighbour_order(self) -> str:
        return self._bundle.mpi.neighbour_order(self._bundle.library_path)

    def mpi_version(self) -> str:
        return self._bundle.mpi.standard_version(self._bundle.library_path)

    def finish(self) -> Mpi:
        bundle = self._bundle
        for path in bundle.asked_for_files:  # a program or a Python is of no use without what it needs
            with contextlib.suppress(Refusal):
                self._commands.add(str(path))
        self._add_sourced()
        may_matter = bundle.scope.elsewhere or not any(binary.uses_mpi for binary in self._programs)
        for path in self._machine.binaries_in(self._directory) if may_matter else ():
            if path in self._started and self._real(path) in self.code:
                continue
            # A broken binary that no command names is no reason to refuse the job.
            with contextlib.suppress(Refusal, OSError):
                if linkage(path).is_library:
                    binary = follow_needs(Loaded(str(path), linkage(path)), bundle.library_path)
                    bundle.mpi.note(binary, Evidence.AMONG_INPUTS)
                    if bundle.scope.elsewhere:
                        bundle.add_file(path)
                else:
                    bundle.add_binary(binary := self._machine.binary(path, bundle.library_path), Evidence.AMONG_INPUTS)
                if binary.uses_mpi and self._is_spelt_out(path):
                    bundle.mpi.note(binary, Evidence.SPELT_OUT)
        if self._script:
            scripts = [path for path in self.code if not is_elf(path)]
            add_step_programs(scripts, self._directory, self._machine, bundle, self._commands.which)
        if bundle.scope.own_system:
            self._commands.add("/bin/sh")  # for `system`, `popen` and the steps
            for path, binary in self._machine.text_commands(bundle.library_path) if bundle.has_locale() else ():
                bundle.add_file(path)
                bundle.add_needs(binary.libraries)
            self._commands.add_spare(Path(binary.own.path) for binary in self._programs)
            self._commands.add_spare_from([*self._recipes().values(), *self._run_by_awk()])
        if bundle.add_fonts():
            self._commands.add("fc-list")  # matplotlib runs it to find the fonts
        mpi, preloads = bundle.add_mpi(), bundle.add_preloads()
        for binary in self._programs:
            self._machine.check_start(binary, mpi, preloads)
        return mpi

    def _recipes(self) -> dict[Path, str]:
        """If the job runs `make`, its Makefiles as shell code, and the scripts that only they name."""
        if not self._commands.is_named("make", "gmake"):
            return {}
        callers = self._all_code()
        makefiles = read_makefiles(self._machine.makefiles_in(self._directory), self._directory, callers)
        recipes = {path: as_shell(text) for path, text in makefiles.items()}
        return recipes | {path: text for path, text in scripts_named_in(recipes).items() if path not in self.code}

    def _run_by_awk(self) -> Iterator[str]:
        for name in _AWK_PROGRAM.findall(self._all_code()) if self._commands.is_named("awk", "gawk", "mawk") else ():
            with contextlib.suppress(OSError):
                text = read_script(path) if os.path.isfile(path := self._directory / name) else ""
                yield from map("".join, _RUN_BY_AWK.findall(text))

    def _all_code(self) -> str:
        """The job's commands and scripts."""
        command = " ".join([*(path.name for path in self._started), *self._command_lines])
        scripts = (read_script(path) for path in sorted(self.code) if not is_elf(path))
        return "\n".join(code_lines("\n".join([command, *scripts])))

    @functools.cached_property
    def _is_spelt_out(self) -> Callable[[Path], bool]:
        scripts = (path for path in self.code | self.imported(self._command_lines) if not is_elf(path))
        return spelt_out_in([*self._command_lines, *map(read_script, scripts)])

    def _add_mentioned(self, texts: Sequence[str]) -> None:
        """Adds the files that these arguments or script lines name, and what the executable ones need."""
        self._bundle.add_named_in("\n".join(texts))
        words = words_in(texts)
        paths = {self._directory / word.lstrip("/") for word in words | {word.partition("/")[2] for word in words}}
        if self._bundle.scope.elsewhere:
            paths |= {Path(word) for word in words if word.startswith("/") and word.endswith(".py")}
        for path in sorted(paths):  # also as in $PWD/model
            if not os.path.isfile(path) or self._real(path) in self.code or _INTERPRETER.fullmatch(path.name):
                continue
            if os.access(path, os.X_OK) and is_elf(path):
                if linkage(path).is_library:
                    self._bundle.add_file(path)
                elif not is_static(path) or has_mpi_inside(path):  # a static tool needs nothing
                    self._add_binary(path, travels=True)
            elif self._submits and os.access(path, os.R_OK) and has_directives(path):
                self._add_script(path, must_name_interpreter=False, is_run=True)
            elif path.suffix in (".sh", ".py") or os.access(path, os.X_OK):
                self._add_script(path, must_name_interpreter=False)

    def _add_shells_scripts(self, text: str) -> None:
        """A file that is given to a shell is a script, whatever its name and mode."""
        for path in (self._directory / name for name in _GIVEN_TO_A_SHELL.findall(text)):
            if os.path.isfile(path) and self._real(path) not in self.code and not is_elf(path):
                self._add_script(Path(os.path.normpath(path)), must_name_interpreter=False, is_run=True)

    def _refuse_modules(self, text: str, what: str, *, is_sourced: bool = False) -> None:
        if self._script and self._script.modules.home:
            return
        self._has_modules |= sets_up_modules(text)
        self._module_calls.check(text, what, is_sourced=is_sourced)
        self._bundle.watches_modules = self._module_calls.need_watching

    def _add_sourced(self) -> None:
        """A file that a script sources is code, whatever it is called."""
        self._commands.add_found_by_scripts()
        texts = {path: read_script(path) for path in self._commands.reader.sourced if self._real(path) not in self.code}
        if not (self._has_modules or self._module_calls.works_in_bash or any(map(sets_up_modules, texts.values()))):
            for path in sorted(texts.keys() - self._commands.reader.start_up):
                # A login file may end early in a shell that is not interactive.
                self._refuse_modules(re.split(r"\breturn\b", texts[path])[0], str(path), is_sourced=True)
        self.code |= {self._real(path) for path in texts if not path.name.startswith((".", "activate"))}

    def _find(self, name: str) -> tuple[Path, bool]:
        path, spelt = Path(os.path.normpath(self._directory / name)), self._directory / name
        if self._real(path.parent) != self._real(spelt.parent):  # as in link/../model
            path = self._real(spelt.parent) / spelt.name
        if "/" not in name and not path.is_file() and (installed := self._commands.which(name)):
            path = Path(installed).absolute()
        if not path.is_file():
            where = "" if name.startswith("/") else f" in {self._directory}" + ("" if "/" in name else " or on PATH")
            raise Refusal(f"the program {name} was not found{where}")
        if not os.access(path, os.X_OK):
            raise Refusal(f"{path} is not executable: chmod +x it, or name its interpreter first")
        real = self._real(path.parent) / path.name
        if real.is_relative_to(self._directory) and not path.is_relative_to(self._directory):
            path = real
        is_installed = _INTERPRETER.fullmatch(path.name) and ("/" not in name or path.name.startswith("python"))
        return path, path.is_relative_to(self._directory) and not is_installed

    def _add_binary(self, path: Path, *, travels: bool) -> bool:
        binary = self._machine.binary(path, self._bundle.library_path)
        if travels or binary.uses_mpi:
            self.code.add(self._real(path))
            self._libraries.update(Path(library.path) for library in binary.libraries.values())
            self._programs.append(binary)
            self._bundle.add_binary(binary, Evidence.RUN)
        return binary.uses_mpi

    def _add_script(self, path: Path, *, must_name_interpreter: bool, is_run: bool = False) -> bool:
        text = read_script(path)
        if must_name_interpreter and not text.startswith("#!"):
            raise Refusal(f"{path} is neither a binary nor a script that starts with a line such as #!/bin/sh")
        if must_name_interpreter and text.partition("\n")[0].endswith("\r"):
            raise Refusal(f"{path} has Windows line endings, which its interpreter cannot read: run dos2unix on it")
        if must_name_interpreter and is_static(interpreter := next(iter(text[2:].split()), "")):
            raise Refusal(f"{path} is run by {interpreter}, which is statically linked: name a dynamically linked one")
        if not (is_run or text.startswith("#!") or path.suffix in (".sh", ".py")):
            return False
        self.code.add(self._real(path))
        self._note_submitters(text)
        self._machine.shell.broadcasts |= "sbcast" in text
        if path.suffix != ".py" and not self._script and (launch := _LAUNCH_LINE.search(text)):
            line = text.count("\n", 0, launch.start()) + 1
            raise Refusal(
                f"{path}, line {line}, calls {launch[1]}, but every rank runs this script. Either call the program "
                "directly there, or submit the script with --batch, so that it runs once"
            )
        if path.suffix != ".py" and not _OTHER_LANGUAGE.match(text):
            self._refuse_modules(text, str(path))
            self._add_shells_scripts("\n".join(line for line in code_lines(text) if len(line) < LONGEST_LINE))
        elif (
            path.suffix == ".py"
            and self._bundle.scope.elsewhere
            and not self._real(path).is_relative_to(self._directory)
        ):
            self._bundle.add_all(modules_in(str(self._real(path).parent), self._machine.installations))
        self._add_named_in_script(path, text)
        if is_run or os.access(path, os.X_OK):
            self._commands.add_interpreter(text)
        return False
