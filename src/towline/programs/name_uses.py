"""Reads a job's scripts for what it does with the names that it lists or tests.

A shell makes the same calls for `rm -f *.tmp` as for `cat *`, and whether or not a line depends on a test. Only the
text tells these apart. What the job has really listed and tested is recorded: see `Sights` in store/tree.py.
"""

import functools
import os
import re
from collections.abc import Sequence

from towline.programs.script_patterns import WORD, ScriptPatterns, with_known_values
from towline.shell.shell_commands import outermost_commands
from towline.shell.shell_text import LONGEST_LINE, code_lines, words_in

_VARIABLE = r"\$\d|\$\w+|\$?\{[^{}]*\}"
_TEST = re.compile(rf"(?:\bif[ !]+)?(?:(?:\[\[?|\btest|\()[ !]*-(?P<kind>[aefrsw])|\bls|\bstat) +(?P<word>{WORD})")
_HARMLESS = re.compile(
    r"(?:\s|[!{}]|\b(?:if|then|else|fi|endif)\b)*"
    r"(?:(?:\[\[?|-\w|:|test|true|touch|chmod|chgrp|mkdir|sleep|echo)(?: [^>]*)?)?"
)
_PYTHONS_TEST = re.compile(r"^([ \t]*)if .*(?:exists|is_?file)\(.*?:(.*(?:\n\1[ \t].*)*)", re.MULTILINE)


class NameUses:
    def __init__(self, texts: Sequence[str] = (), names: Sequence[str] = ()) -> None:
        """As for `ScriptPatterns`."""
        self._texts, self.file_names = texts, names
        lines = (line for text in texts for line in code_lines(text) if len(line) < LONGEST_LINE)
        code = re.sub(r"(?:(?<=[(,])|(?<=[,=] ))[fr](?=[\"'])|\\?[\"']|[ \t]#.*", "", "\n".join(lines))
        self._code = with_known_values(code)

    @functools.cached_property
    def names(self) -> set[str]:
        """Those that are written out, also as parts of paths."""
        return {name for word in words_in([self._code]) for name in word.split("/")}

    @functools.cached_property
    def patterns(self) -> ScriptPatterns:
        return ScriptPatterns(self._texts, self.file_names)

    @functools.cached_property
    def _tests(self) -> list[tuple[str, str, str]]:
        """Each with its letter, the last name of its path, and the commands that depend on it."""
        rests = ((test, self._code[test.start() :][:LONGEST_LINE]) for test in _TEST.finditer(self._code))
        return [
            (test["kind"], os.path.basename(test["word"]), next(outermost_commands(rest, "")).text)
            for test, rest in rests
        ]

    def tests_size_of(self, name: str) -> bool:
        return any(kind == "s" and _may_be(word, name) for kind, word, _ in self._tests)

    def writes_if_empty(self, name: str) -> bool:
        """As `[ -s table ] || echo head >>table` does."""
        return any(
            kind == "s" and _may_be(word, name) and re.search(rf"(?:>|tee -a) *(?:\S*/)?{re.escape(word)}", governed)
            for kind, word, governed in self._tests
        )

    def only_touches_if_missing(self, name: str) -> bool:
        """As `[ -f log ] || touch log` does, which leaves a shared file as it is."""
        commands = re.findall(r"\btouch +([^;&|()\n]+)", self._code)
        touched = {os.path.basename(word) for words in commands for word in words.split()}
        if words := {name} & touched or {word for word in touched if _may_be(word, name)}:
            governed = re.sub(
                r"\d?>(&\d| */dev/null)", "", ";".join(text for _, word, text in self._tests if word in words)
            )
            return all(map(_HARMLESS.fullmatch, re.split(r"[;&|()\n]", governed)))
        blocks = [block.strip() for _, block in _PYTHONS_TEST.findall(self._code) if ".touch(" in block]
        return bool(blocks) and not any(re.search(r"[;\n]", block) for block in blocks)


def _may_be(word: str, name: str) -> bool:
    return bool(re.fullmatch(".*".join(map(re.escape, re.split(_VARIABLE, word))), name))
