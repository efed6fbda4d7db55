"""Finds where shell code looks up a variable whose name comes from data, such as a file or a command's output."""

import re
from collections import defaultdict
from collections.abc import Iterable

_DATA = re.compile(r"\$\((?!\()|`")
_READ = re.compile(r"\b(?:read|mapfile|readarray)\b([^\n;<|&]*)")
_ASSIGNED = re.compile(
    r"""\b(\w+)(?:\[[^\]\n]*\])?\+?=((?:"[^"\n]*"|\([^)\n]*\)|[^\s;&|])*)|\bfor[ \t]+(\w+)([^\n;]*)"""
)
_LOOKUP = re.compile(
    r"\$\{!(?P<variable>\w+)(?![\w@*]|\[[@*]\])"
    r"""|\bprintenv[ \t]+(?P<word>[^\s;&|<>]+)|\bxargs\b[^\n;|]*\bprintenv\b"""
    r"""|\beval\b[^\n;]*?(?:\\\$|'\$\{?')(?P<evaluated>[{\w]*["']?[$`][^\s;]*)"""
    r"""|\b(?:declare|local|typeset)[ \t]+-n[ \t]+\w+=(?P<target>[^\s;]+)"""
)
_ARGUMENTS = "@"  # stands for $1, $2 and so on


def lookup_by_data(code: str, from_data: set[str]) -> str | None:
    """The text of the first such look-up."""
    for found in _LOOKUP.finditer(code):
        name = f"${found['variable']}" if found["variable"] else found["word"] or found["evaluated"] or found["target"]
        if not name or _DATA.search(name) or _variables_in(name) & from_data:
            return found[0] + "}" * bool(found["variable"])
    return None


def variables_from_data(code: str, functions: Iterable[str]) -> set[str]:
    values = [(found[1] or found[3], found[2] or found[4] or "") for found in _ASSIGNED.finditer(code)]
    callees = {"set", *functions}
    calls = re.finditer(r"(\w+)(?=[ \t]([^\n;]{0,200}))", code)
    values += [(_ARGUMENTS, found[2]) for found in calls if found[1] in callees]
    waiting = ["REPLY", "MAPFILE", *re.findall(r"\w+", " ".join(_READ.findall(code)))]
    made_from = defaultdict(list)
    for variable, value in values:
        waiting += [variable] * bool(_DATA.search(value))
        for source in _variables_in(value):
            made_from[source].append(variable)
    from_data = set()
    while waiting:
        from_data.add(variable := waiting.pop())
        waiting += made_from.pop(variable, ())
    return from_data


def _variables_in(text: str) -> set[str]:
    return {name or _ARGUMENTS for name in re.findall(r"\$\{?(?:([A-Za-z_]\w*)|[1-9@*])", text)}
