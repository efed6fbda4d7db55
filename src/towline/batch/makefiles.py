"""Reads a Makefile as the shell code that it would run if all its targets were made."""

import functools
import re
from collections import ChainMap
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from towline.batch.make_targets import MAKE, NAME, Rule, goals_in, never_made

NEVER_MADE = "\n# The job makes none of the targets below.\n"
_SETS = r" *(?:(?:export|override|private) +)*(\w+)[ \t]*(:{0,2}|[?+!])=[ \t]*([^#\n]*)"
_ASSIGNMENT = re.compile(rf"(?m)^{_SETS}")
_TARGETS_ASSIGNMENT = re.compile(rf"(?m)^([^\t\n#=:][^\n#=:]*):\t*{_SETS}")
_RULE = re.compile(r"([^#=:]*)::?(?!:?=)([^#;]*)(?:;(.*))?")
_REFERENCE = re.compile(r"(?<!\$)\$[({](\w+)[)}]")
_CONDITION = re.compile(r" *(ifn?(?:eq|def)|endif)\b")
INCLUDE = re.compile(r"(?m)^ *[-s]?include +(.*)")
_VALUE = re.compile(r"(?m)^(?:(?!\t)[^=\n]*=|(?=\$\(\w+ ))(.*)")  # or a call of a function, such as `eval`
_CONDITIONAL = re.compile(r"(?ms)^ *ifn?(?:eq|def)\b(?:.*^ *endif\b|.*)")
_ANY_TARGET, _MOST_OWN = "%", 50
_DEPTH, _MOST_VALUE_CHARS, _MOST_LINE_CHARS, _MOST_CHARS = 5, 500, 2000, 1 << 19

_Values = Mapping[str, str | None]  # None for a variable that may have several


class _Own(NamedTuple):
    """A variable that some targets set for themselves and their prerequisites."""

    targets: set[str]
    values: dict[str, str | None]
    apart: set[str]  # the targets that they never lead to


def as_shell(makefile: str, callers: str = "", others: Iterable[str] = ()) -> str:
    """`callers` is the code that may run `make`, and give it variables. `others` are the job's other Makefiles.

    A variable with a single value is written out. The recipes that the job never runs follow NEVER_MADE.
    """
    lines = "\n".join(filter(MAKE.search, callers.replace("\\\n", " ").split("\n")))
    given, named = frozenset(re.findall(r"\b(\w+)=", lines)), _words_in(makefile).intersection(NAME.findall(callers))
    return _translated(makefile, given, goals_in(lines), named, tuple(others))


@functools.lru_cache(maxsize=64)
def _words_in(makefile: str) -> frozenset[str]:
    return frozenset(NAME.findall(makefile))


@functools.lru_cache(maxsize=64)
def _assigned_in(makefile: str) -> list[str]:
    return [name for name, _, _ in _ASSIGNMENT.findall(makefile)]


@functools.lru_cache(maxsize=64)  # for the members of an array
def _translated(
    makefile: str,
    given: frozenset[str],
    goals: frozenset[tuple[str, ...]] | None,
    named: frozenset[str],
    others: tuple[str, ...],
) -> str:
    text = makefile.replace("\\\n", " ").replace("$(shell ", "$( ")
    lines = [line[:_MOST_LINE_CHARS] for line in text.split("\n")]
    joined = others if any(map(INCLUDE.search, (text, *others))) else ()
    unfixed = dict.fromkeys(given.union(*map(_assigned_in, joined)))
    fixed: dict[str, str | None] = _single_values(_ASSIGNMENT.findall(text)) | unfixed | {"MAKE": "make"}
    rules = list(_rules_in(lines, fixed))
    in_values = frozenset(NAME.findall(" ".join(_VALUE.findall(text)))).union(*map(_words_in, others))
    unmade = never_made(rules, goals, named | in_values)
    own = []
    for targets, name, how, value in _TARGETS_ASSIGNMENT.findall("\n".join([text, *joined]))[:_MOST_OWN]:
        if not unmade.issuperset(targets := _expanded(targets, fixed).split()) and name not in given:
            apart = never_made(rules, [tuple(targets)], in_values.union(targets))
            values = _single_values([(name, how, value)])
            own.append(_Own(set(targets), values, apart if all(map(NAME.fullmatch, targets)) else set()))
    code = list(_settings_in(lines, fixed, given))
    for name, _, value in _ASSIGNMENT.findall(text):  # as in `N ?= $(NP)`, which no recipe has written out
        for each in (each for each in own if not fixed[name] and each.values.keys() & _REFERENCE.findall(value)):
            code.append(f"if true; then\n{_setting(name, '', value, fixed=fixed | each.values, given=given)}\nfi")
    unused: list[str] = []
    is_sure = not any(map(_TARGETS_ASSIGNMENT.search, _CONDITIONAL.findall("\n".join([text, *joined]))))
    for rule in rules:
        made = set(rule.targets) - unmade
        sure = {k: v for each in own if is_sure and made <= each.targets for k, v in each.values.items()}
        ways = [ChainMap(each.values, sure, fixed) for each in own if not made <= each.apart] + [ChainMap(sure, fixed)]
        for line in rule.recipe:
            forms = dict.fromkeys(_expanded(line, way).lstrip("\t @+-") for way in (ways if "$" in line else [fixed]))
            (code if made else unused).extend(forms)
    return ("\n".join(code) + NEVER_MADE + "\n".join(unused))[:_MOST_CHARS]


def _single_values(assignments: Iterable[Iterable[str]]) -> dict[str, str | None]:
    values: dict[str, str | None] = {}
    for name, how, value in assignments:
        values[name] = None if name in values or how in ("?", "+", "!") else value.strip()
    return values


def _expanded(code: str, fixed: _Values) -> str:
    for _ in range(_DEPTH):
        code = _REFERENCE.sub(lambda found: (fixed.get(found[1]) or found[0])[:_MOST_VALUE_CHARS], code)
        code = code[:_MOST_LINE_CHARS]
    return _REFERENCE.sub(r"${\1}", code).replace("$$", "$")


def _rules_in(lines: Iterable[str], fixed: _Values) -> Iterator[Rule]:
    """Their recipes stay as they are written, but for the name of `make`."""
    rule = Rule([_ANY_TARGET], "")
    for line in lines:
        line = re.sub(r"\$[({]MAKE[)}]", "make", line)
        if line.startswith("\t"):
            rule.recipe.append(line)
        elif not (_TARGETS_ASSIGNMENT.match(line) or _CONDITION.match(line)) and (found := _RULE.match(line)):
            yield rule
            rule = Rule(_expanded(found[1], fixed).split(), _expanded(found[2], fixed), [found[3]] if found[3] else [])
        elif line.startswith("define "):  # any target may run those lines
            yield rule
            rule = Rule([_ANY_TARGET], "")
    yield rule


def _settings_in(lines: Iterable[str], fixed: _Values, given: frozenset[str]) -> Iterator[str]:
    for line in lines:
        if found := _ASSIGNMENT.match(line):
            yield _setting(*found.groups(), fixed=fixed, given=given)
        elif found := _CONDITION.match(line):
            yield "fi" if found[1] == "endif" else "if true; then"
        elif found := INCLUDE.match(line):
            yield from (f". {name}" for name in _expanded(found[1], fixed).split())


def _setting(name: str, how: str, value: str, *, fixed: _Values, given: frozenset[str]) -> str:
    value = _expanded(value.strip(), fixed)
    value = f"$({value})" if how == "!" else value
    return f'{name}="${{{name}:-{value}}}"' if how == "?" or name in given else f'{name}="{value}"'
