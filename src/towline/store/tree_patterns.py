"""Chooses paths of a tree by patterns, as `fetch --include` and `--input-from` do.

`*`, `?` and `[...]` stay within one name, and `**` stands for any number of directories. A pattern with no slash
matches a name at any depth, and any other from the top. One that matches a directory takes all that it holds.
"""

import glob
import itertools
import os
import re
from collections.abc import Sequence

from towline.protocol.base import Refusal

MAX_PATTERN_BYTES = 1024
_SPECIAL = re.compile(rb"\*+|\?|\[[!^]?\]?[^]]*\]|.", re.DOTALL)


def _name_expression(name: bytes) -> bytes:
    """The regular expression for one name.

    Text between two stars is matched without backtracking, to bound the time.
    """
    runs = [b""]
    for token in _SPECIAL.findall(name):
        if token.startswith(b"*"):
            runs.append(b"")
        elif len(token) > 2:
            negated = token[1:2] in b"!^"
            runs[-1] += b"(?!/)[%b%b]" % (b"^" * negated, re.escape(token[1 + negated : -1]).replace(b"\\-", b"-"))
        else:
            runs[-1] += b"[^/]" if token == b"?" else re.escape(token)
    middle = b"".join(b"(?>[^/]*?%b)" % run for run in runs[1:-1])
    return runs[0] + middle + (b"[^/]*" + runs[-1] if len(runs) > 1 else b"")


def _names_of(pattern: str) -> list[bytes]:
    """From the top."""
    text = os.fsencode(pattern)
    names = [name for name in text.split(b"/") if name not in (b"", b".")]
    if not text or text.startswith(b"/") or b".." in names or len(text) > MAX_PATTERN_BYTES or names.count(b"**") > 2:
        raise Refusal(
            f"{pattern[:100]!r} is not a pattern for a job's files. Give a path from its working directory, such as"
            " 'history/*.nc', with ** at most twice"
        )
    return names if b"/" in text.rstrip(b"/") or not names else [b"**", *names]


def fixed_start(pattern: str) -> list[bytes]:
    """The names with which every path that matches begins."""
    return list(itertools.takewhile(lambda name: not glob.has_magic(name), _names_of(pattern)))


def _expression(pattern: str) -> bytes:
    return b"".join(b"(?:[^/]+/)*" if name == b"**" else _name_expression(name) + b"/" for name in _names_of(pattern))


def _compile(patterns: Sequence[str]) -> re.Pattern[bytes] | None:
    try:
        return re.compile(b"|".join(map(_expression, patterns))) if patterns else None
    except re.error as error:
        raise Refusal(f"one of the patterns {', '.join(patterns)} cannot be read: {error.msg}") from None


class Patterns:
    def __init__(self, include: Sequence[str] = (), exclude: Sequence[str] = ()) -> None:
        self.include, self.exclude = tuple(include), tuple(exclude)
        self._included, self._excluded = _compile(include), _compile(exclude)

    def __bool__(self) -> bool:
        return bool(self.include or self.exclude)

    def excludes(self, path: bytes) -> bool:
        return bool(self._excluded and self._excluded.match(path + b"/"))

    def choose(self, path: bytes) -> bool:
        return not self.excludes(path) and (not self._included or bool(self._included.match(path + b"/")))
