"""Reads a Makefile as the shell code that it would run if all its targets were made."""

import functools
import re

MAKE = re.compile(r"(?<![\w.-])g?make(?![\w./-])")
_ASSIGNMENT = re.compile(r"(?m)^ *(?:(?:export|override) +)*(\w+)[ \t]*(:{0,2}|[?+!])=[ \t]*([^#\n]*)")
_REFERENCE = re.compile(r"(?<!\$)\$[({](\w+)[)}]")
_CONDITION = re.compile(r" *(ifn?(?:eq|def)|endif)\b")
INCLUDE = re.compile(r"(?m)^ *[-s]?include +(.*)")
_DEPTH, _MOST_VALUE_CHARS, _MOST_LINE_CHARS, _MOST_CHARS = 5, 500, 2000, 1 << 19


def as_shell(makefile: str, callers: str = "") -> str:
    """`callers` is the code that may run `make`, and give it variables. One with a single value is written out."""
    lines = filter(MAKE.search, callers.split("\n"))
    return _translated(makefile, frozenset(name for line in lines for name in re.findall(r"\b(\w+)=", line)))


@functools.lru_cache(maxsize=64)  # for the members of an array
def _translated(makefile: str, given: frozenset[str]) -> str:
    text = makefile.replace("\\\n", " ").replace("$(shell ", "$( ")
    fixed: dict[str, str | None] = {}
    for name, how, value in _ASSIGNMENT.findall(text):
        fixed[name] = None if name in fixed or name in given or how in ("?", "+", "!") else value.strip()
    fixed["MAKE"] = "make"

    def expanded(code: str) -> str:
        for _ in range(_DEPTH):
            code = _REFERENCE.sub(lambda found: (fixed.get(found[1]) or found[0])[:_MOST_VALUE_CHARS], code)
            code = code[:_MOST_LINE_CHARS]
        return _REFERENCE.sub(r"${\1}", code).replace("$$", "$")

    settings, recipes = [], []
    for line in (line[:_MOST_LINE_CHARS] for line in text.split("\n")):
        if line.startswith("\t"):
            recipes.append(expanded(line).lstrip("\t @+-"))
        elif found := _ASSIGNMENT.match(line):
            name, how, value = found[1], found[2], expanded(found[3].strip())
            value = f"$({value})" if how == "!" else value
            settings.append(f'{name}="${{{name}:-{value}}}"' if how == "?" or name in given else f'{name}="{value}"')
        elif found := _CONDITION.match(line):
            settings.append("fi" if found[1] == "endif" else "if true; then")
        elif found := INCLUDE.match(line):
            settings += [f". {name}" for name in expanded(found[1]).split()]
        elif found := re.match(r"[^#=:]*:[^#=;]*;(.*)", line):
            recipes.append(expanded(found[1]).lstrip("\t @+-"))
    return "\n".join([*settings, *recipes])[:_MOST_CHARS]
