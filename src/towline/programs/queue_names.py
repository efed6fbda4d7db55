"""Refuses code that would read a queue's variable as empty.

A shell looks its variables up in its own memory, and so do `make` and Perl, so nothing can be caught while they run.
A read passes if it has a default, or if it depends on a test for that queue: such code is written to run without one.
Where `mpiexec` would have given the variable a value, the test must be shown to keep the read from running, and no
name may come from data.
"""

import functools
import os
import re
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from towline.programs.data_names import lookup_by_data, variables_from_data
from towline.programs.queue_branches import reachable
from towline.programs.text_inputs import text_inputs
from towline.protocol.base import Refusal
from towline.protocol.queue_variables import QUEUE_VARIABLE, SIGN_OF_A_QUEUE, queue_of, queue_remedy
from towline.protocol.software import SYSTEM_PATH
from towline.shell.shell_commands import Command, outermost_commands
from towline.shell.shell_text import COMMAND_START, SHELL, code_lines, read_script

_NAME = rf"\b(?P<name>{QUEUE_VARIABLE.pattern})\b"
_WORD = rf"""["']?\w?\$\{{?{_NAME}(?::?-)?\}}?["']?"""
_NOTHING = r"""(?:""|''|["']?[xX_]["']?)"""
_TESTS = (
    re.compile(rf"(?<!echo )(?<!\w)-[nzefrs][ \t]+{_WORD}(?![\w./\"'])"),
    re.compile(rf"(?:\[|\btest)[ \t]+(?:![ \t]+)?{_WORD}(?:[ \t]+[!=]?=[ \t]+{_NOTHING})?[ \t]*(?:[];&|]|$)", re.M),
    re.compile(rf"\bcase[ \t]+{_WORD}\s+in\s+\(?(?:{_NOTHING}|\?\*)\)"),
    re.compile(rf"(?:-v[ \t]+|\$\{{?\?|(?:\bif|!)[ \t]+printenv[ \t]+){_NAME}"),  # $?NAME is csh's
    re.compile(rf"\$\{{{_NAME}:?\+"),
    re.compile(rf"""=["']?\$\{{{_NAME}:?-"""),  # for a later test of the copy
)
_GIVEN_A_VALUE = (
    re.compile(
        rf"(?:{COMMAND_START}|\b(?:export|env|declare|typeset|local|readonly)(?:[ \t]+[-\w]\S*)*?[ \t]+)"
        rf"""{_NAME}=(?!["']?\$\{{?(?P=name)\b(?!:?[-=]))""",
        re.MULTILINE,
    ),
    re.compile(rf"\$\{{{_NAME}:?[=?]"),  # ${NAME:?} fails by name
    re.compile(rf"\bsetenv[ \t]+{_NAME}"),
)
_TAKES_NO_VALUE = re.compile(rf"\$\{{{_NAME}:?-|\bunset(?:env)?\b[ \t\w-]*|[ \t]#[ \t][^\n\"']*$", re.MULTILINE)
_TAKES_A_VALUE = re.compile(r"""(?:\$\{?#?|\[["']?|ENV\{["']?)\w+|(?:\(\(|\$\[|\blet\b|\benv *\|)[^\n"';]*""")
_TAKEN_IN_OTHER_TEXT = re.compile(rf"""(?:\$[({{]?|ENV(?:\{{|IRON\[)["']?){_NAME}(?!:?[-=?+])""")
_LOOKS_NAMES_UP = re.compile(r"\$\{!|\b(eval|printenv|envsubst|(declare|local|typeset)[ \t]+-n)\b")
_MAKES_CAPITALS = re.compile(r"\^\^|@U\}|\btr\b|toupper")
_START_OF_A_NAME = re.compile(r"(SLURM|PBS|LSB)(_([A-Z]+_)*)?")
_ENDS = ("JOB_ID", "JOBID", "JOB_NODELIST", "NODELIST", "NODEFILE", "ARRAY_TASK_ID", "ARRAY_JOB_ID", "ARRAY_INDEX")
_USUAL_NAMES = frozenset(f"{queue}_{end}" for queue in ("SLURM", "PBS", "LSB") for end in _ENDS)
_CHOOSES = re.compile(r"\b(if|case|while|until)\b|&&|\|\|")
_LEAVES = re.compile(r"\b(exit|return|exec(?![ \t]*\d*[<>]))\b")
_DIRECTIVE = re.compile(r"^#(SBATCH|PBS|BSUB|\$ -)", re.MULTILINE)
_CONDITION = re.compile(r"(?P<bracket>\[\[?|test)[ \t]+(?P<terms>.*?)(?:[ \t]+\]\]?)?[ \t]*", re.DOTALL)
_TERM = re.compile(
    rf"""(?P<negated>![ \t]+)?(?:(?P<flag>-[nzefrsv])[ \t]+)?(?P<quote>["']?)(?P<prefix>[xX_]?)(?:\$\{{?)?{_NAME}"""
    rf"""(?::?-|:?\+\w+)?\}}?["']?(?:[ \t]+(?P<relation>[!=]?=)[ \t]+(?P<other>{_NOTHING}))?"""
)
_ID_OR_NODES = re.compile(r"\w+_(JOB_?ID|NODELIST|NODEFILE|HOSTS|HOSTFILE)")
_THE_COMMAND = "the job's command"


@dataclass(frozen=True)
class _Script:
    user: str  # as a refusal names it
    code: str

    @functools.cached_property
    def commands(self) -> list[Command]:
        return list(outermost_commands(self.code, os.path.basename(self.user)))


class QueueNames:
    """One for all members of a submission. `left_behind` are the submitter's variables that the job will lack.

    With `only`, any other variable is unset under the queue too, and may be read.
    """

    def __init__(self, left_behind: frozenset[str], only: frozenset[str] | None = None) -> None:
        self._left_behind, self._only = left_behind, only
        self._text_of, self._in_inputs = functools.cache(_text_of), functools.cache(_taken_in_inputs)
        self._reads = functools.lru_cache(16)(self._find_reads)

    def refuse_empty(
        self,
        code: Collection[Path],
        inputs: Path,
        texts: Sequence[str],
        present: Collection[str],
        given: Mapping[str, str],
    ) -> None:
        """`texts` are the job's commands, `present` the variables that it will have, and `given` those of `--env`."""
        own = tuple(sorted(path for path in code if not SYSTEM_PATH.match(str(path))))
        with_value = frozenset({*present, *given} - {name for name, value in given.items() if not value})
        values = " ".join(given.values())
        for user, verb, names in self._reads(own, inputs, "\n".join(texts), values, with_value):
            if empty := sorted((names & (self._only or names)) - with_value - given.keys()):
                others = f". The same goes for {', '.join(empty[1:])}" * (len(empty) > 1)
                raise Refusal(f"{user} {verb} the variable {empty[0]}, {queue_remedy(empty[0])}{others}")

    def _find_reads(
        self, code: Sequence[Path], inputs: Path, command: str, values: str, with_value: frozenset[str]
    ) -> list[tuple[str, str, set[str]]]:
        texts = {path: self._text_of(path) for path in code}
        scripts = [_Script(_THE_COMMAND, "\n".join(code_lines(command)))]
        scripts += [_Script(str(path), text) for path, text in texts.items() if is_shell_script(path)]
        looks_up = any(_LOOKS_NAMES_UP.search(script.code) for script in scripts)
        reads = list(self._unguarded_reads(scripts, with_value, looks_up=looks_up))
        running = _running(scripts, with_value) if self._left_behind else []
        for user, names in self._unguarded_reads(running, with_value, looks_up=looks_up, heeds_tests=False):
            reads.append((user, names & self._left_behind))
        # To any other text an unset variable is what it would be under `mpiexec`, unless the submitter has it.
        others = {path: _taken_in(text) for path, text in texts.items() if not is_shell_script(path)}
        if self._left_behind or looks_up:
            others |= {path: names for path, names in self._in_inputs(inputs).items() if path.resolve() not in texts}
        for path, names in others.items():
            is_expanded = looks_up and path not in texts and any(path.name in script.code for script in scripts)
            reads.append((str(path), names if is_expanded else names & self._left_behind))
        found = [(user, "reads", names) for user, names in reads]
        expected = self._left_behind
        functions = (each.within for script in scripts for each in script.commands) if running else ()
        from_data = variables_from_data("\n".join(script.code for script in running), functions)
        for script in running:
            if lookup := lookup_by_data(script.code, from_data):
                verb = f"takes a name from data in {lookup}, and so may read"
                found.append((script.user, verb, set(filter(_ID_OR_NODES.fullmatch, expected))))
            if _LOOKS_NAMES_UP.search(script.code):
                found.append((script.user, "looks names up, and --env gives it that of", _words(values) & expected))
        return found

    def _unguarded_reads(
        self, scripts: list[_Script], with_value: frozenset[str], *, looks_up: bool, heeds_tests: bool = True
    ) -> Iterator[tuple[str, set[str]]]:
        def read_in(code: str) -> set[str]:
            """Where names are looked up, any word may be a name or part of one, also a script's argument."""
            rest = _TAKES_NO_VALUE.sub(" ", code)
            words = _words(rest if looks_up else " ".join(_TAKES_A_VALUE.findall(rest)))
            if looks_up:
                words |= set(_put_together(words, parts, _USUAL_NAMES | self._left_behind))
                words |= set(map(str.upper, words)) if _MAKES_CAPITALS.search(rest) else set()
            return {word for word in words if QUEUE_VARIABLE.fullmatch(word) and not word.endswith("_")}

        parts = _words(" ".join(script.code for script in scripts)) if looks_up else set()
        if not (empty := {name for script in scripts for name in read_in(script.code)} - with_value):
            return
        empty -= {name for script in scripts for name in _found(_GIVEN_A_VALUE, script.code)}
        for queue in sorted(set(map(queue_of, empty))):
            guarded = _guarded(scripts, queue, with_value) if heeds_tests else set()
            for script in scripts:
                rest = "\n".join(each.text for at, each in enumerate(script.commands) if (script, at) not in guarded)
                yield script.user, {name for name in read_in(rest) & empty if queue_of(name) == queue}


def _guarded(scripts: list[_Script], queue: str, with_value: frozenset[str]) -> set[tuple[_Script, int]]:
    """The commands that run, or not, according to a test for that queue."""
    guarded: set[tuple[_Script, int]] = set()
    answers: set[str] = set()  # the variables and functions that pass the test's result on
    called: set[str] = set()  # what the guarded commands name, which may be functions and files
    while True:
        count = len(guarded)
        for script in scripts:
            left: set[str] = set()  # the functions and the file that a guarded command may have left by now
            for at, (within, text) in enumerate(script.commands):
                is_test = queue in map(queue_of, _found(_TESTS, text) - with_value)
                is_test |= bool(_CHOOSES.search(text) and answers & _words(text))
                if is_test or within in called or left & {within, script.user}:
                    guarded.add((script, at))
                    called |= set(_callees(text))
                if is_test:
                    answers |= {within, *re.findall(r"(\w+)[ \t]*=", text)}
                    left |= {within if way == "return" else script.user for way in _LEAVES.findall(text)}
        if len(guarded) == count:
            return guarded


def _running(scripts: list[_Script], with_value: frozenset[str]) -> list[_Script]:
    """What may run of each script while the queue's variables are unset, without the tests for them."""
    is_set = with_value.union(*(_found(_GIVEN_A_VALUE, script.code) for script in scripts))
    outcome = functools.partial(_outcome, is_set=is_set)
    kept = [_Script(script.user, reachable(script.code, outcome)).commands for script in scripts]
    named = {name for script in scripts for each in script.commands for name in _callees(each.text)}
    while True:  # drops the functions and files that only dropped code names
        uncalled = named - {name for commands in kept for each in commands for name in _callees(each.text)}
        if not any(each.within in uncalled for commands in kept for each in commands):
            break
        kept = [[each for each in commands if each.within not in uncalled] for commands in kept]
    codes = ["\n".join(each.text for each in commands) for commands in kept]
    for test in _TESTS:
        codes = [test.sub(lambda found: found[0].replace(found["name"], "tested"), code) for code in codes]
    return [_Script(script.user, code) for script, code in zip(scripts, codes, strict=True)]


def _outcome(command: str, is_set: frozenset[str]) -> bool | None:
    """Whether a test for a queue succeeds. None for any other command."""
    if not (condition := _CONDITION.fullmatch(command)):
        return None
    results = set()
    for either in re.split(r"\s(?:-o|\|\|)\s", condition["terms"]):
        terms = (_TERM.fullmatch(each.strip()) for each in re.split(r"\s(?:-a|&&)\s", either))
        both = {_holds(each, condition["bracket"]) if each and each["name"] not in is_set else None for each in terms}
        results.add(False if False in both else None if None in both else True)
    return True if True in results else None if None in results else False


def _holds(term: re.Match[str], bracket: str) -> bool:
    if term["relation"]:
        holds = (term["prefix"] == term["other"].strip("\"'")) != (term["relation"] == "!=")
    elif term["flag"] in (None, "-v") or term["quote"] or term["prefix"] or bracket == "[[":
        holds = (term["flag"] == "-z") != bool(term["prefix"])
    else:
        holds = True  # without quotes the word vanishes, and `[ -n ]` is true
    return holds != bool(term["negated"])


def _callees(code: str) -> list[str]:
    """The words that may name a function or a file."""
    return re.findall(r"[\w:.+-]+", code)


def is_shell_script(path: Path) -> bool:
    with path.open("rb") as file:
        start = os.fsdecode(file.read(256))
    if start.startswith("#!"):
        return bool(re.search(rf"\b{SHELL}\b", start.partition("\n")[0]))
    return "\0" not in start and path.suffix not in (".py", ".jl", ".R")


def _text_of(path: Path) -> str:
    """Without comments. Nothing for a binary."""
    return "" if "\0" in (text := read_script(path)) else "\n".join(code_lines(text))


def _taken_in_inputs(directory: Path) -> dict[Path, set[str]]:
    """A script that merely lies there may be the one that is submitting. So a batch script does not
    count, nor the job's id in any other script, nor a text that tests for a queue.
    """
    texts = ((path, os.fsdecode(data)) for path, data in text_inputs(directory) if b"$" in data or b"ENVIRON" in data)
    found = {}
    for path, text in texts:
        if (names := _taken_in("\n".join(code_lines(text)))) and not (_DIRECTIVE.search(text) or _found(_TESTS, text)):
            found[path] = {name for name in names if not (text.startswith("#!") and SIGN_OF_A_QUEUE.fullmatch(name))}
    return found


def _taken_in(text: str) -> set[str]:
    return _found([_TAKEN_IN_OTHER_TEXT], text)


def _found(patterns: Iterable[re.Pattern[str]], code: str) -> set[str]:
    return {found["name"] for pattern in patterns for found in pattern.finditer(code)}


def _words(code: str) -> set[str]:
    return set(re.findall(r"\w+", code))


def _put_together(words: set[str], parts: set[str], names: Collection[str]) -> Iterator[str]:
    """The names that begin with one of the words, and end with one of the parts."""
    ends = {part.lstrip("_") for part in words | parts}
    for start in filter(_START_OF_A_NAME.fullmatch, words):
        yield from (name for name in names if name.startswith(start) and name[len(start) :].lstrip("_") in ends)
