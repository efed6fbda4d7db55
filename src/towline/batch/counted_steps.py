"""Steps that take their number of ranks from a node's cores, in any script of a job that leaves those to the centre.

Such a line may never run, and a launcher sees only a number. So the submission finds the lines, and the job fails when
a launcher is called with the words of one, and with no more ranks than the job's cores would give.
"""

import itertools
import os
import re
from collections.abc import Collection, Iterator, Mapping, Sequence

from towline.batch.make_targets import MAKE
from towline.batch.makefiles import NEVER_MADE
from towline.batch.script_branches import unconditional, without_unused_fallbacks
from towline.batch.script_steps import WORD, assignments_in, code_of, counts_cores, variables_with_cores
from towline.protocol.queue_commands import LAUNCHER
from towline.protocol.settings import CountedStep

_COUNT_FLAG = re.compile(r"--?(np|n?tasks-per-node|ntasks|npernode|ppn|perhost|n)(?:=|(?![\w-]*[A-Za-z]))(.*)")
_PLAIN = re.compile(r"[\w./:=+,-]+")
_VARIABLE = re.compile(r'"?\$\{?(\w+)')
_NAME_FOR_A_LAUNCHER = re.compile(r"(?i)mpi_?(run|exec)|srun|launch")
_FUNCTION = re.compile(r"(?m)^[ \t]*(?:function +([\w-]+)|([\w-]+) *\(\))")
_SOURCE = re.compile(r"(?m)(?:^|(?<=[\s;]))(?:source|\.) +([^\n;&|]+)")
_ARGUMENT = re.compile(r"\$(?:argv\[)?([1-9])\]?|\$\{([1-9])(?::?-((?:[^{}]|\{[^{}]*\})*))?\}")
_IN_PYTHON = re.compile(rf"""\b(?:{LAUNCHER.pattern})\b[^\n]*?["'\s]-(?:np?|-ntasks)\b["'\s,=+]+(?P<count>[^\s,]+)""")
_OVERRIDE = re.compile(r"""\$\{([A-Za-z_]\w*):?[-=]|-z +"?\$\{?(\w+)|(?:environ\.get|getenv)\(["'](\w+)""")
_PYTHONS_ASSIGNMENT = re.compile(r"(?m)^\s*(\w+) *=(.*)")
_MOST_BYTES, _BYTES_PER_READING = 1 << 20, 1000


def counted_steps(
    scripts: Mapping[str, str],
    given: Collection[str] = (),
    recipes: Mapping[str, str] = {},
    binaries: Mapping[str, str] = {},
    *,
    has_tasks: bool,
) -> list[CountedStep]:
    """Takes the texts by their paths, and the names of the variables that the job starts with.

    The `recipes` of Makefiles, and the lines in `binaries`, come as shell code.
    """
    counts = frozenset(variables_with_cores(has_tasks=has_tasks))
    recipes = {path: code.partition(NEVER_MADE)[0] for path, code in recipes.items()}
    scripts = {**scripts, **recipes, **{path: lines for path, lines in binaries.items() if lines}}
    if not any(counts_cores(text, counts) for text in scripts.values()):
        return []
    search = _Search(scripts, recipes, has_tasks)
    overrides = {name for code in search.codes.values() for name in _overrides_in(code, counts)}
    for path in (path for path in scripts if path not in recipes):
        if not any(os.path.basename(path) in code for other, code in search.codes.items() if other != path):
            search.read(path, counts, (), overrides.intersection(given))
    for path in scripts:
        if all(path != each[0] for each in search.readings):
            search.read(path, counts, (), overrides.intersection(given))
    for step in search.found:
        step.is_recipe = step.script in map(_name_of, recipes)
        own = frozenset(step.words)
        alike = {(ranks, frozenset(words - own)) for words, ranks in search.spelt_out if words >= own}
        step.spelt_out = sorted(ranks for ranks, further in alike if not further)
        step.spelt_out_with = sorted((ranks, sorted(further)) for ranks, further in alike if further)
        step.overrides, step.is_multiplied = sorted(overrides), search.multiplies
    steps = [step for step in search.found if (step.words, step.is_srun) not in search.with_unknown_ranks]
    others, guessed = [set(words) for words, _ in search.with_unknown_ranks], set(map(_name_of, binaries))
    return [step for step in steps if step.script not in guessed or not any(each >= {*step.words} for each in others)]


def counted_among(
    steps: Sequence[CountedStep],
    argv: Sequence[str],
    ranks: int,
    cores: Sequence[int],
    arguments: Collection[str] = (),
    variables: Collection[tuple[str, str]] = (),
) -> CountedStep | None:
    """The one that this call of a launcher comes from, in a job with these cores by node, arguments and variables."""

    def fits(step: CountedStep) -> bool:
        has_words = step.is_srun in (None, argv[0] == "srun") and all(word in argv for word in step.words)
        is_given = ranks in step.spelt_out or any((name, str(ranks)) in variables for name in step.overrides)
        is_given |= any(each == ranks and not {*words}.isdisjoint(argv) for each, words in step.spelt_out_with)
        return has_words and not is_given and ranks <= (sum(cores) if step.is_multiplied else cores[0])

    has_count = any(map(_COUNT_FLAG.fullmatch, argv)) and str(ranks) not in arguments
    return next(filter(fits, steps), None) if has_count else None


def _name_of(path: str) -> str:
    return os.fsencode(os.path.basename(path)).decode(errors="replace")


def _overrides_in(code: str, counts: frozenset[str]) -> set[str]:
    """The variables for which a count of cores may be only the default."""
    lines = (line for line in code.split("\n") if counts_cores(line, counts))
    return {"".join(names) for line in lines for names in _OVERRIDE.findall(line)} - counts - {"OMP_NUM_THREADS"}


class _Search:
    def __init__(self, scripts: Mapping[str, str], makefiles: Collection[str], has_tasks: bool) -> None:
        # Not the scripts among them, which get their arguments from a recipe.
        self._makefiles = [
            path for path in makefiles if not (scripts[path].startswith("#!") or path.endswith((".sh", ".py")))
        ]
        self.codes, self._has_tasks = {path: code_of(text) for path, text in scripts.items()}, has_tasks
        self._pythons = {p for p, text in scripts.items() if p.endswith(".py") or "python" in text.partition("\n")[0]}
        self._by_name = {os.path.basename(path): path for path in scripts}
        self.readings: set[tuple[str, frozenset[str], tuple[str, ...]]] = set()
        assigned = assignments_in("\n".join(self.codes.values()))
        self._launchers, self._read_bytes = {name for name, value in assigned if LAUNCHER.search(value)}, 0
        self.found: list[CountedStep] = []
        self.multiplies = False  # a count of cores, as by the number of nodes
        self.with_unknown_ranks: list[tuple[list[str], bool | None]] = []  # the words and launchers of other steps
        self.spelt_out: list[tuple[set[str], int]] = []  # the words of other steps, with their ranks

    def read(
        self, path: str, inherited: frozenset[str], arguments: tuple[str, ...], others: Collection[str] = ()
    ) -> None:
        """It has `inherited` variables that count cores, and `others`. It gives none back unless it is sourced."""
        if (reading := (path, inherited, arguments)) in self.readings or self._read_bytes > _MOST_BYTES:
            return
        self.readings.add(reading)
        name = _name_of(path)
        numbers = [int(each) for each in arguments if each.isdecimal()]
        if path in self._pythons:
            return self._read_python(name, self.codes[path], set(inherited), numbers, others)
        code = "".join(f"{each}=0\n" for each in sorted(others)) + self._with_sourced(path, set())
        self._read_bytes += len(code) + _BYTES_PER_READING
        functions = {first or second for first, second in _FUNCTION.findall(code)}
        counts, commands = self._read_shell(name, _with_arguments(code, arguments), inherited, numbers)
        for words in commands:
            for at, word in enumerate(words if words[0] not in ("sbatch", "qsub", "echo", "cp", "chmod") else ()):
                for makefile in self._makefiles if MAKE.fullmatch(os.path.basename(word)) else ():
                    self.read(makefile, counts, (), {variable for variable, _ in assignments_in(code)} - counts)
                if not ((called := self._script_named(word)) or word in functions):
                    continue
                given = tuple(
                    "$(nproc)" if counts_cores(each, counts) else _number(each) for each in words[at + 1 :][:9]
                )
                if word in functions and "$(nproc)" in given:
                    self._read_shell(name, _with_arguments(_body_of(word, code), given), counts)
                elif called and called != path:
                    self.read(called, counts, given, {variable for variable, _ in assignments_in(code)} - counts)

    def _is_launcher(self, word: str) -> bool:
        name = found[1] if (found := _VARIABLE.match(word)) else ""
        return bool(LAUNCHER.search(word) or _NAME_FOR_A_LAUNCHER.search(name) or name in self._launchers)

    def _script_named(self, word: str) -> str | None:
        return self._by_name.get(os.path.basename(word).strip("\"'"))

    def _with_sourced(self, path: str, seen: set[str]) -> str:
        """Its code, with that of each file in the place where it is first sourced."""

        def text_of(line: re.Match[str]) -> str:
            named = next(filter(None, map(self._script_named, line[1].split())), None)
            return f"\n{self._with_sourced(named, seen)}\n" if named else line[0]

        if path in seen:
            return ""
        seen.add(path)
        return _SOURCE.sub(text_of, self.codes[path])

    def _read_shell(
        self, name: str, code: str, inherited: frozenset[str], given: Sequence[int] = ()
    ) -> tuple[frozenset[str], list[list[str]]]:
        """Returns the variables that count cores, and the commands. `given` are the numbers among its arguments."""
        code, counts = without_unused_fallbacks(code, has_tasks=self._has_tasks), set(inherited)
        sure, numbers = set(assignments_in(unconditional(code))), dict[str, set[str]]()
        for variable, value in assignments_in(code):
            numbers.setdefault(variable, set()).add(value.strip(" \"'="))
            if counts_cores(value, counts):
                counts.add(variable)
            elif (variable, value) in sure:
                counts.discard(variable)
        self._note_products(code, counts)
        for words in (commands := list(_commands(code))):
            launcher, *rest = list(itertools.dropwhile(lambda word: not self._is_launcher(word), words)) or [""]
            is_srun = None if _VARIABLE.match(os.path.basename(launcher)) else launcher.endswith("srun")
            for count, plain in _counts_among(rest) if words[0] != "echo" else ():
                step = CountedStep(script=name, words=plain, is_srun=is_srun)
                if counts_cores(count, counts) and step not in self.found:
                    self.found.append(step)
                values = numbers.get(count.strip("${}\"'"), {count.strip("\"'")})
                if not counts_cores(count, counts) and not all(map(_is_known, values)):
                    self.with_unknown_ranks.append((plain, is_srun))
                if any(not counts_cores(each, counts) for each in values):  # as from `getopts`
                    self.spelt_out += [(set(plain), each) for each in given]
                self.spelt_out += [(set(plain), int(each)) for each in values if re.fullmatch("[0-9]{1,6}", each)]
        return frozenset(counts), commands

    def _note_products(self, code: str, counts: set[str]) -> None:
        self.multiplies |= any("*" in line and counts_cores(line, counts) for line in code.split("\n"))

    def _read_python(
        self, name: str, code: str, counts: set[str], given: Sequence[int], others: Collection[str]
    ) -> None:
        for variable, value in _PYTHONS_ASSIGNMENT.findall(code):
            if counts_cores(value, counts) and _overrides_in(value, frozenset(counts)).isdisjoint(others):
                counts.add(variable)
        self._note_products(code, counts)
        for found in _IN_PYTHON.finditer(code):
            if counts_cores(found["count"], counts):
                programs = re.findall(r"""[\s"'](\.?/[\w./-]+)[\s"']""", code[found.end() :].partition("\n")[0])
                self.found.append(CountedStep(script=name, words=programs[:1]))
                self.spelt_out += [(set(programs[:1]), each) for each in given]


def _is_known(count: str) -> bool:
    """A function's argument is, once its calls have been read."""
    return count.isdecimal() or bool(_ARGUMENT.fullmatch(count))


def _number(word: str) -> str:
    """What stands for an argument that does not count cores."""
    return found[1] if (found := re.fullmatch(r"""(?:-\D+)?["']?([0-9]{1,6})["']?""", word)) else "0"


def _with_arguments(code: str, arguments: Sequence[str]) -> str:
    def value(found: re.Match[str]) -> str:
        return next(iter(arguments[int(found[1] or found[2]) - 1 :]), found[3] or found[0])

    return _ARGUMENT.sub(lambda found: f'"{value(found)}"' if value(found).isdecimal() else value(found), code)


def _body_of(function: str, code: str) -> str:
    start = next(found.end() for found in _FUNCTION.finditer(code) if function in found.groups())
    return re.split(r"[\n;]\s*\}", code[start:], maxsplit=1)[0]


def _commands(code: str) -> Iterator[list[str]]:
    for line in code.split("\n"):
        words: list[str] = []
        for word in [*WORD.findall(line[:2000]), "#"]:
            if word not in ";|&)#":
                words.append(word)
                continue
            yield from [words] if words else ()
            words = []
            if word == "#":
                break


def _counts_among(rest: list[str]) -> Iterator[tuple[str, list[str]]]:
    """Takes what follows a launcher. Each count comes with the other words that no shell changes."""
    rest = rest[: next((at for at, word in enumerate(rest) if re.match(r"\d?[<>]", word)), None)]
    for at, word in enumerate(rest):
        if word.startswith(("./", "/")) and ":" not in rest and not (at and rest[at - 1].endswith("file")):
            return  # the program's own flags follow
        if flag := _COUNT_FLAG.fullmatch(word):
            others = rest[:at] + rest[at + 1 + (not flag[2]) :]
            yield flag[2] or "".join(rest[at + 1 : at + 2]), list(filter(_PLAIN.fullmatch, others))
