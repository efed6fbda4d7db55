"""Finds the variables that the submitter's profile reads, by tracing it with a mark of its own in each."""

import os
import re
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from pathlib import Path

from towline.programs.profile.login import trace_of_login
from towline.shell.shell_text import read_script

_SOURCED = re.compile(r"^\++ (?:\.|source) '?(/[^\s']+)", re.MULTILINE)
_NAMED = re.compile(r"\$(?:\(\( *|\{?[?#]?)([A-Za-z_]\w*)")
_HIDES_THE_MARK = re.compile(r"\$(?:\(\( *|\{?[?#]|\{(?=\w+:?[^\w:}-]))([A-Za-z_]\w*)")  # as ${X:+text} does
_MARK = re.compile(r"/towline-of-(\w+)")
_CONDITION = re.compile(r"^(?:\++ (?:'?\[|test |case )|(?:else )?(?:if|switch) \( (?!.*\$)).*", re.MULTILINE)
# Whether a value is empty, or whether a list has an entry, as in `case :$LIST: in`.
_PLAIN_TEST = re.compile(r"-[nz] \S+|\S+ [=!]?= (?:''|[xX])?(?!\S)|(?<!\S)(?:''|[xX]) [=!]?= \S+|:\$\{?\w+\}?:")
_PATTERN = re.compile(r"(?:^|\bin |;;)\s*([^\s(]+)\)", re.MULTILINE)
_IN_CONDITION = re.compile(r"(?:/towline-of-|\$\{?)(\w+)")  # `case` is shown unexpanded
_CASE = re.compile(r"\bcase +\S+ +in\b")  # not every shell traces it
# Code in which no mark shows: arithmetic, a program that searches its environment, and what follows `set +x`.
_READS_BY_NAME = re.compile(r"\(\(.*?\)\)|\b(?:printenv|env *\||ENVIRON|environ\b|getenv).*")
_UNTRACED = re.compile(r"^.*\n\++ set \+x\n(?:(?!\+).*\n)*", re.MULTILINE)
_EDITED = re.compile(r"\$\{(\w+)[/#%]")  # by a pattern, which may match another value though not the mark


@dataclass
class Reads:
    used: set[str] = field(default_factory=set)
    tested: set[str] = field(default_factory=set)  # in conditions, where another value may take another branch
    compared: set[str] = field(default_factory=set)  # tested for more than being empty or having an entry
    words: set[str] = field(default_factory=set)  # of the conditions: what the profile may look for in a value
    code: str = ""  # as the traces show it
    sourced: set[str] = field(default_factory=set)


def reads_of_profile(shell: str, start: Mapping[str, str], suspects: Iterable[str]) -> Reads:
    """Among the `suspects`, and all variables that the profile's code names."""
    reads, names, marked = Reads(), set(suspects), None
    assigned = frozenset(names)
    while marked != (marked := names - reads.used - {"HOME", "IFS"}):  # a mark may have hidden further code
        marks = {name: f"/towline-of-{name}:{start.get(name) or os.defpath}" for name in marked}
        trace = trace_of_login(shell, {**start, **marks})
        sourced = map(read_script, filter(os.path.isfile, map(Path, set(_SOURCED.findall(trace)))))
        unshown = "\n".join(code for code in sourced if code[:100] not in trace)  # its stderr went elsewhere
        code, conditions = f"{trace}\n{unshown}", _CONDITION.findall(trace.replace("\\", ""))
        reads.code += code
        reads.sourced.update(_SOURCED.findall(trace))
        reads.words.update(re.findall(r"[\w./+-]+", " ".join([*conditions, *_PATTERN.findall(code)])))
        by_name = assigned.intersection(re.findall(r"\w+", " ".join(_READS_BY_NAME.findall(code))))
        conditions += [*_UNTRACED.findall(trace), *(f"${name}" for name in by_name)]
        reads.compared |= assigned.intersection(_EDITED.findall(code))
        if not shell.endswith("bash"):
            conditions += [unshown, *_CASE.findall(trace)]
        reads.tested |= names.intersection(_IN_CONDITION.findall("\n".join(conditions)))
        reads.compared |= names.intersection(_IN_CONDITION.findall(_PLAIN_TEST.sub("", "\n".join(conditions))))
        reads.used |= reads.tested | marked.intersection([*_MARK.findall(trace), *_HIDES_THE_MARK.findall(code)])
        names.update(_NAMED.findall(code))
    return reads
