"""Reads a job's scripts for what it does with the names that it lists or tests.

A shell makes the same calls for `rm -f *.tmp` as for `cat *`, and whether or not a line depends on a test. Only the
text tells these apart. What the job has really listed and tested is recorded: see `Sights` in store/tree.py.
"""

import functools
import os
import re
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from towline.programs.shell_commands import outermost_commands
from towline.programs.shell_text import LONGEST_LINE, code_lines, words_in

VARIABLE = r"\$\d|\$\w+|\$?\{[^{}]*\}"
_WORD = r"[^\s;&|()<>`]+"
_START = r"(?:^|[;{]|&&|\|\||\b(?:then|else|do)\b)[ \t]*"
_ASSIGNMENT = re.compile(rf"(?<![\w/$.-])(\w+)=({_WORD})?")
# What these find only shows in the job's output, or is tidied away.
_IDLE = re.compile(
    rf"{_START}(?:(?:ls|du|rm|chmod|chgrp)\b(?:2>&1|2>|[^;&|>\n])*|ls +-\w*l[^;&|>\n]*\| *(?:head|tail)\b[^;&|>\n]*"
    r"|find\b[^;&|\n]* -delete *|ls\b[^;&|>\n]*\| *grep\b[^;&|>\n$]*\$[^;&|>\n]*)"
    r"(?=;|&&|\|\| *(?:true|:)|$)",
    re.MULTILINE,
)
_NO_GLOB = re.compile(
    r"\$\(\(.*?\)\)|\$[*?]|(?<=\w)[#%]+[^{}\s]*(?=\})|\[\*\]|(?:^|;;|\bin)[ \t]*[^\s()]+\)", re.MULTILINE
)
# As in `(a + b)*t` or `x[i]`, in a program that the script runs or holds.
_FORMULA = re.compile(r"\w*(?:\*+[^\W_]\w*)+|(?!.*\[\d-\d\])[^*?]*")
_QUOTED = re.compile(r"""'[^']*'|"[^"]*"|\\.""")
_CD = re.compile(rf"\b(?:cd|pushd) +({_WORD})|\bpopd\b")
_BACK = re.compile(r"[-./]*|\$\{?(?:SLURM_SUBMIT_DIR|PBS_O_WORKDIR|(?:OLD)?PWD)?\}?/?")
_COUNT = re.compile(
    rf"(?P<before>(?:^|(?<=[;&|]))[^;&|\n]*?)\b(?:ls(?: +-\w+)*|find) +(?!-)(?P<word>{_WORD})"
    r"(?: +-type +f)?(?: *2> */dev/null)? *\| *wc\b",
    re.MULTILINE,
)
_KEEPS_RESULT = re.compile(r"(?!.*\b(?:echo|printf)\b).*(?:\$\(|`) *")
_LISTER = re.compile(r"\b(?:ls|find|listdir|scandir|iterdir|walk|readdir|list\.files)\b")
# These hand on every name in a folder, with nothing in between that could pick some.
_ALL_NAMES = (
    rf"\b(?:(?P<find>find)(?: +-L)?|ls(?: +-[1trv]+)*) +(?!-)(?P<word>{_WORD})"
    r"(?: +-type +f| +-print0?| *2> */dev/null| *\| *sort(?: +-\w+)*)*"
)
_NOT_IDLE = r"(?![^;&|\n]*\b(?:rm|rmdir|chmod|chgrp|touch|ls|du|echo|printf)\b)"
_NO_CHOICE = r"(?:(?!\b(?:if|case|continue|break|grep|done)\b|&&|\|\|)[\s\S])*\bdone\b"
_GATHERINGS = [
    re.compile(each, re.MULTILINE)
    for each in (
        rf"{_ALL_NAMES} *(?:\| *xargs\b|-exec\b){_NOT_IDLE}",
        rf"{_ALL_NAMES} *\| *while\b{_NO_CHOICE}",
        rf"\bfor +\w+ +in +(?:\$\(|`){_ALL_NAMES} *[)`]{_NO_CHOICE}",
        rf"{_START}{_NOT_IDLE}(?!(?:for|if|elif|while|until|test)\b)[\w./$-]+ [^;&|=\n]*(?:\$\(|`){_ALL_NAMES} *[)`]",
        r"^([ \t]*)for \w+ in (?:sorted\()?(?:os\.(?:listdir|scandir)|(?:pathlib\.)?Path)\((?P<word>[^()\s]+)\)"
        r"(?:\.iterdir\(\))?\)?:(?!.*\bif\b).*(?:\n\1[ \t](?!.*\b(?:if|continue|break)\b).*)*$(?!\n\1[ \t])",
    )
]
_TEST = re.compile(rf"(?:\bif[ !]+)?(?:(?:\[\[?|\btest|\()[ !]*-(?P<kind>[aefrsw])|\bls|\bstat) +(?P<word>{_WORD})")
_HARMLESS = re.compile(
    r"(?:\s|[!{}]|\b(?:if|then|else|fi|endif)\b)*"
    r"(?:(?:\[\[?|-\w|:|test|true|touch|chmod|chgrp|mkdir|sleep|echo)(?: [^>]*)?)?"
)
_PYTHONS_TEST = re.compile(r"^([ \t]*)if .*(?:exists|is_?file)\(.*?:(.*(?:\n\1[ \t].*)*)", re.MULTILINE)


class Glob(NamedTuple):
    folders: tuple[str, ...]  # the last ones of its path, as far as they are known
    name: str
    entered: str  # where a relative one starts, by a variable or the last `cd`, unless that may be the job's directory

    is_idle: bool = False
    is_counted: bool = False  # the script computes with the number of its names

    @property
    def is_bare(self) -> bool:
        """As `*` and `$DATA/*` are, which may stand for any name in any folder."""
        return not self.folders and not re.search(r"\w", re.sub(VARIABLE, "", self.name))


class Gathering(NamedTuple):
    """A command that uses every name in a folder, as `find obs -type f | xargs cat` does."""

    folders: tuple[str, ...]  # as in `Glob`
    is_recursive: bool


class NameUses:
    def __init__(self, texts: Iterable[str] = ()) -> None:
        lines = (line for text in texts for line in code_lines(text) if len(line) < LONGEST_LINE)
        code = re.sub(
            r"(?:(?<=[(,])|(?<=[,=] ))[fr](?=[\"'])|\\?[\"']|[ \t]#.*", "", "\n".join(map(_without_quoted_stars, lines))
        )
        assigned = _ASSIGNMENT.findall(code)
        counts = Counter(name for name, _ in assigned)
        values = {name: value for name, value in assigned if counts[name] == 1 and value and not value.endswith("$")}
        self._code = re.sub(r"\$(\w+)|\$\{(\w+)\}", lambda found: values.get(found[1] or found[2], found[0]), code)

    @functools.cached_property
    def names(self) -> set[str]:
        """Those that are written out, also as parts of paths."""
        return {name for word in words_in([self._code]) for name in word.split("/")}

    @functools.cached_property
    def uses_a_lister(self) -> bool:
        return bool(_LISTER.search(_IDLE.sub("", self._code)))

    @functools.cached_property
    def globs(self) -> set[Glob]:
        code = _NO_GLOB.sub("", self._code)
        used = _COUNT.sub(_as_pattern, _IDLE.sub("", code))
        kept = (count for count in _COUNT.finditer(used) if _KEEPS_RESULT.fullmatch(count["before"]))
        counted = {(glob.folders, glob.name) for count in kept for glob in _globs_in(count["word"])}
        idle = {glob._replace(is_idle=True) for glob in _globs_in("\n".join(_IDLE.findall(code)))}
        return idle | {glob._replace(is_counted=(glob.folders, glob.name) in counted) for glob in _globs_in(used)}

    @functools.cached_property
    def gatherings(self) -> set[Gathering]:
        found = (each.groupdict() for pattern in _GATHERINGS for each in pattern.finditer(self._code))
        ends = ((glob, each) for each in found for glob in _globs_in(each["word"].rstrip("/") + "/*"))
        return {
            Gathering(glob.folders, bool(each.get("find"))) for glob, each in ends if glob.name == "*" and glob.folders
        }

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


def _without_quoted_stars(line: str) -> str:
    """Those are no patterns, unless the line hands them to something that lists."""
    if re.search(r"glob|fnmatch|mfdataset|\b(?:find|eval)\b|sh +-\w*c\b", line):
        return line
    return _QUOTED.sub(lambda found: found[0] if "$(" in found[0] else re.sub(r"[*?]", "_", found[0]), line)


def _as_pattern(count: re.Match[str]) -> str:
    """To count a folder's names is to use `folder/*`."""
    word = count["word"] if re.search(r"[*?\[]", count["word"]) else count["word"].rstrip("/") + "/*"
    return f"{count['before']}ls {word} | wc"


def _may_be(word: str, name: str) -> bool:
    return bool(re.fullmatch(".*".join(map(re.escape, re.split(VARIABLE, word))), name))


def _globs_in(code: str) -> Iterator[Glob]:
    moves, place = {cd.start(): cd[1] or "" for cd in _CD.finditer(code)}, ""
    for found in re.finditer(r"(?:\{[^{}\s]*\}|[^\s;&|()<>`=,])+", code):
        word, place = found[0], moves.get(found.start(), place)
        start = word.rpartition("/")[0] if re.match(r"/|\.\.|\$.*/", word) else place
        entered = "" if _BACK.fullmatch(start) else start
        folders: tuple[str, ...] = ()
        for name in word.split("/"):
            if re.search(r"[*?]|\[.+\]", name) and (folders or not _FORMULA.fullmatch(name)):
                yield Glob(folders, name, entered)
            if name in ("", "..", "~") or re.search(VARIABLE, name):
                folders = ()
            elif name != ".":
                folders += (name,)
