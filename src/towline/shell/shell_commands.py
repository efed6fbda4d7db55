"""Splits shell code into its outermost commands, so that an `if` or a `&&` list is one with all that it governs.

Code that it cannot follow, such as an `if` that is never closed, comes out as one long command.
"""

import re
from collections.abc import Iterator
from typing import NamedTuple

TOKEN = re.compile(
    r"(?P<function>function[ \t]+[\w:.-]+(?:[ \t]*\(\))?|[\w:.-]+[ \t]*\(\))\s*\{"
    r"|(?P<comment>#.*)|(?P<joint>[&|]+\s*)|[;\n()]"
    r"""|(?:'[^']*'|"(?:\\[\s\S]|[^"\\])*"|\\.|[^\s;&|()])+"""
)
_OPENING = {"if", "case", "while", "until", "for", "select", "{"}
_CLOSING = {"fi", "esac", "done", "}", "endif"}
_BEFORE_A_COMMAND = {"if", "then", "elif", "else", "while", "until", "do", "{", "!", ";", "\n", "(", ")"}


class Command(NamedTuple):
    within: str  # the name of its function, or else of its file
    text: str


def outermost_commands(code: str, name: str) -> Iterator[Command]:
    """The commands of a function count as outermost too."""
    within, start, depth, parentheses, is_first_word = [name], 0, 0, 0, True
    for token in TOKEN.finditer(code):
        word, is_outermost = token[0], not (depth or parentheses)
        if token["function"] and is_outermost:
            within.append(re.findall(r"[\w:.-]+", token["function"])[-1])
            start = token.end()
        elif word in (";", "\n") and is_outermost:
            yield Command(within[-1], code[start : token.start()])
            start = token.end()
        elif word in ("(", ")") and not depth:  # a pattern of a `case` has only the second
            parentheses = max(0, parentheses + (1 if word == "(" else -1))
        elif token["function"] or (is_first_word and word in _OPENING):
            depth += 1
        elif is_first_word and word in _CLOSING and depth:
            depth -= 1
        elif is_first_word and word == "}" and len(within) > 1:
            within.pop()
        is_first_word = bool(token["function"] or token["joint"]) or word in _BEFORE_A_COMMAND
    yield Command(within[-1], code[start:])
