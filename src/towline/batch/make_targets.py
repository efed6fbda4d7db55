"""Tells which targets of a Makefile a job never makes. In doubt, it may make any."""

import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, field

MAKE = re.compile(r"(?<![\w.-])g?make(?![\w./-])")
NAME = re.compile(r"[\w-]+")
_CALL = re.compile(rf"{MAKE.pattern}([^\n;&|<>]*)")
_NO_GOAL = re.compile(r"""(?<!\S)(?:-[Cf] +|-j *(?=["$`\d])|--jobs=|\w+=)(?:\$\(.*?\)|`.*?`|".*?"|\S)*|(?<!\S)-\S+""")
_PLAIN = re.compile(r"[\w\s./+-]*")
_COMPUTED = re.compile(r"[$%](?!\S*\.\w+(?!\S))")  # not as in `%.c`, which is a file


@dataclass
class Rule:
    targets: list[str]
    prerequisites: str
    recipe: list[str] = field(default_factory=list)


def goals_in(code: str) -> frozenset[tuple[str, ...]] | None:
    """Those of each call of `make`. None if some are computed."""
    calls = [_NO_GOAL.sub("", arguments) for arguments in _CALL.findall(code)]
    return frozenset(tuple(call.split()) for call in calls) if all(map(_PLAIN.fullmatch, calls)) else None


def never_made(rules: Sequence[Rule], goals: Collection[tuple[str, ...]] | None, named: Iterable[str]) -> set[str]:
    """`named` are the words of all else that may lead to a target."""
    targets = [target for rule in rules for target in rule.targets if not target.startswith(".")]
    unmade = set(filter(NAME.fullmatch, targets)).difference(named)
    if not goals:
        return set()
    default = [target for target in targets if "%" not in target][:1]
    if any(set(targets).isdisjoint(call) for call in goals):
        unmade.difference_update(default)
    by_target, seen = defaultdict(set), set[int]()
    for at, rule in enumerate(rules):
        for target in rule.targets:
            by_target[target].add(at)
    waiting = list(by_target.keys() - unmade - {".PHONY"})
    while waiting:
        for at in by_target[waiting.pop()] - seen:
            seen.add(at)
            rule = rules[at]
            if _COMPUTED.search(rule.prerequisites) or (inner := goals_in(recipe := "\n".join(rule.recipe))) is None:
                return set()
            reached = unmade.intersection(NAME.findall(f"{rule.prerequisites} {recipe}") + default * (() in inner))
            unmade -= reached
            waiting += reached
    return unmade
