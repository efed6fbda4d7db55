"""Refuses shell code that would read a queue's variable as empty.

A shell looks its variables up in its own memory, so nothing can be caught while it runs. Code that tests whether such a
variable is set, or gives it a default, is written to run outside a queue too, and passes.
"""

import functools
import re
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from towline.programs.shell_text import SHELL, code_lines, read_script
from towline.protocol.base import Refusal
from towline.protocol.queue_variables import QUEUE_VARIABLE, queue_remedy
from towline.protocol.software import SYSTEM_PATH

_NAME = rf"\b(?P<name>{QUEUE_VARIABLE.pattern})\b"
_WORD = rf"""["']?\w?\$\{{?{_NAME}(?::?-)?\}}?["']?"""
_NOTHING = r"""(?:""|''|["']?[xX_]["']?)"""
_TESTS = (
    re.compile(rf"(?<!echo )(?<!\w)-[nzefrs][ \t]+{_WORD}(?![\w./\"'])"),
    re.compile(rf"(?:\[|\btest)[ \t]+(?:![ \t]+)?{_WORD}(?:[ \t]+[!=]?=[ \t]+{_NOTHING})?[ \t]*(?:[];&|]|$)", re.M),
    re.compile(rf"\bcase[ \t]+{_WORD}\s+in\s+\(?(?:{_NOTHING}|\?\*)\)"),
    re.compile(rf"(?:-v[ \t]+|\$\{{?\?|(?:\bif|!)[ \t]+printenv[ \t]+){_NAME}"),  # $?NAME is csh's
    re.compile(rf"\$\{{{_NAME}:?\+"),
)
_GIVEN_A_VALUE = (re.compile(rf"{_NAME}:?[=?]"), re.compile(rf"\bsetenv[ \t]+{_NAME}"))  # ${NAME:?} fails by name
_TAKES_NO_VALUE = re.compile(rf"\$\{{{_NAME}:?-|\bunset(?:env)?\b[ \t\w-]*|[ \t]#[ \t][^\n\"']*$", re.MULTILINE)
_TAKES_A_VALUE = re.compile(r"""(?:\$\{?#?|\[["']?|ENV\{["']?)\w+|(?:\(\(|\$\[|\blet\b)[^\n"';]*""")
_LOOKS_NAMES_UP = re.compile(r"\$\{!|\b(eval|printenv|(declare|local|typeset)[ \t]+-n)\b")
_START_OF_A_NAME = re.compile(r"(SLURM|PBS|LSB)(_([A-Z]+_)*)?")
_ENDS = ("JOB_ID", "JOBID", "JOB_NODELIST", "NODELIST", "NODEFILE", "ARRAY_TASK_ID", "ARRAY_JOB_ID", "ARRAY_INDEX")


@dataclass(frozen=True)
class _Names:
    code: str
    tested: frozenset[str]
    read: frozenset[str]


def refuse_empty_variables(
    code: Collection[Path], texts: Sequence[str], present: Collection[str], given: Mapping[str, str]
) -> None:
    """`texts` are the job's commands, `present` the variables that it will have, and `given` those of `--env`."""
    own = sorted(path for path in code if not SYSTEM_PATH.match(str(path)))
    users = {"the job's command": _names_in("\n".join(texts))}
    users |= {str(path): _names_in_file(path, path.stat().st_mtime_ns) for path in own}
    with_value = {*present, *given} - {name for name, value in given.items() if not value}
    # What such code runs or sources may lie behind its test.
    probing = {user: names.code for user, names in users.items() if names.tested - with_value}
    for user, names in users.items():
        empty = sorted(names.read - with_value - given.keys())
        if empty and user not in probing and not any(Path(user).name in text for text in probing.values()):
            others = f". The same goes for {', '.join(empty[1:])}" * (len(empty) > 1)
            raise Refusal(f"{user} reads the variable {empty[0]}, {queue_remedy(empty[0])}{others}")


@functools.lru_cache(maxsize=256)
def _names_in_file(path: Path, mtime_ns: int) -> _Names:
    """None for a binary, or for a script in another language, in which an unset variable is not an empty one."""
    text = read_script(path)
    first = text.partition("\n")[0]
    is_shell = re.search(rf"\b{SHELL}\b", first) if first.startswith("#!") else path.suffix not in (".py", ".jl", ".R")
    return _names_in(text if is_shell and "\0" not in text else "")


def _names_in(text: str) -> _Names:
    code = "\n".join(code_lines(text))
    tested = {found["name"] for each in _TESTS for found in each.finditer(code)}
    given = {found["name"] for each in _GIVEN_A_VALUE for found in each.finditer(code)}
    rest = _TAKES_NO_VALUE.sub(" ", code)
    if _LOOKS_NAMES_UP.search(rest):  # then any word may be a name, or part of one
        words = set(re.findall(r"\w+", rest))
        words.update(list(_put_together(words)))
    else:
        words = set(re.findall(r"\w+", " ".join(_TAKES_A_VALUE.findall(rest))))
    read = {word for word in words - given if QUEUE_VARIABLE.fullmatch(word) and not word.endswith("_")}
    return _Names(code, frozenset(tested), frozenset(read))


def _put_together(words: set[str]) -> Iterator[str]:
    """The usual names of which both the start and the rest are among the words."""
    ends = {word.lstrip("_") for word in words}
    for start in filter(_START_OF_A_NAME.fullmatch, words):
        names = (f"{start.partition('_')[0]}_{end}" for end in _ENDS)
        yield from (name for name in names if name.startswith(start) and name[len(start) :].lstrip("_") in ends)
