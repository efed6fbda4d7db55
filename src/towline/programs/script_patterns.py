"""Finds the patterns and listings in a job's scripts that are sure to take a folder's names.

A job fails for what is found here, so whatever cannot be resolved is left out: quoted text, other languages' stars,
and any name, folder or command with a variable of unknown value.
"""

import functools
import os
import re
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from itertools import chain, islice, repeat, takewhile
from typing import NamedTuple

from towline.shell.shell_branches import branches_of
from towline.shell.shell_text import LONGEST_LINE, SHELL, code_lines
from towline.store.tree import Lister

WORD = r"[^\s;&|()<>`]+"
_START = r"(?:^|[;{]|&&|\|\||\b(?:then|else|do)\b)[ \t]*"
_ASSIGNMENT = re.compile(rf"(?<![\w/$.-])(\w+)(\+?)=({WORD})?(`?)")
_QUOTING = re.compile(r"""\\.|\$\(|\$\{\w+\}|[^\\$"'`()#]+|.""", re.DOTALL)
_MASKED = str.maketrans("*?[ \t\n;&|()<>`{}", "\1\2\3" + "_" * 13)
_UNMASKED = str.maketrans("\1\2\3", "*?[")
_HERE_DOCUMENT = re.compile(
    r"""(?<!<)<<-?[ \t]*["'\\]?([A-Za-z_]\w*)["']?(.*)(?:\n.*)*?(?:\n[ \t]*\1[ \t]*$|\Z)""", re.M
)
_NO_WORDS = re.compile(r"\$?\(\(.*?\)\)|\[\[\s.*?\s\]\]")
_LIST = re.compile(r"(?:\w+\+?=|\bset +\w+ *= *|\bforeach +\w+ *)\(")
_TOKEN = re.compile(r"\$\(|[;&|()`\n]|[ \t]+|(?:\$\{[^{}\n]*\}|\$(?!\()|[^\s;&|()`$])+")
_BEFORE_A_COMMAND = re.compile(r"if|then|elif|else|while|until|do|time|command|builtin|exec|nice|[{!]|\w+=.*")
_IDLE_COMMANDS = {"rm", "rmdir", "du", "chmod", "chgrp", "chown", "echo", "case", "let", "expr", "@"}
_TAKE_ONLY_NAMES = {"for", "foreach", "select", ":", "set", "printf", "basename", "dirname", "ln"}  # ":" is an array
_LISTERS_PATH = re.compile(r"(?<![\w/.])(?:command +|(?:/usr)?/bin/)(?=(?:ls|find)\b)")
# What these find only shows in the job's output, is tidied away, or is narrowed to the job's own.
_IDLE_LISTING = re.compile(
    rf"({_START})(?:ls\b(?:2>&1|2>|[^;&|>\n])*|ls +-\w*l[^;&|>\n]*\| *(?:head|tail)\b[^;&|>\n]*"
    r"|(?:ls|find)\b[^;&|\n]*(?:-exec|\| *xargs)\b[^;&|\n]*\b(?:rm|chmod|chgrp|chown)\b[^;&|\n]*"
    r"|ls\b[^;&|>\n]*\| *grep\b[^;&|>\n$]*\$[^;&|>\n]*)(?=;|&&|\|\||$)",
    re.MULTILINE,
)
_SEARCH = re.compile(r"(\S+)(?: -maxdepth \d+)?(?: -type f)? -name (\S+)(?: -type f| -print0?| \d?> ?\S*| -exec .*)*")
_BACK = re.compile(r"[-./]*|\$\{?(?:SLURM_SUBMIT_DIR|PBS_O_WORKDIR|(?:OLD)?PWD)\}?/?")
_MOVE = re.compile(rf"\b(?:cd|pushd) +(?!(?:\$\{{?(?:SLURM_SUBMIT_DIR|PBS_O_WORKDIR)\}}?|\.)/?(?!{WORD}))")
_FUNCTION = re.compile(r"^[ \t]*(?:function +\w|[\w:.-]+ *\(\))", re.MULTILINE)
_COUNT = re.compile(
    rf"(?P<before>(?:^|(?<=[;&|]))[^;&|\n]*?)\b(?:ls(?: +-\w+)*|find) +(?!-)(?P<word>{WORD})"
    r"(?: +-type +f)?(?: *2> */dev/null)? *\| *wc\b",
    re.MULTILINE,
)
_CLASSES = {"digit": "0-9", "lower": "a-z", "upper": "A-Z", "alpha": "a-zA-Z", "alnum": "a-zA-Z0-9"}
_KEEPS_RESULT = re.compile(r"(?!.*\b(?:echo|printf)\b).*(?:\$\(|`) *")
_PYTHONS_GLOB = re.compile(
    r"""(?:(?<![\w.])(?:glob\.)?i?glob|open_mfdataset|Path\((["'])(?P<folder>[^"']+)\1\)\.glob)"""
    r"""\( *[fr]?(["'])(?P<word>[^"']+)\3 *(?:\)|,(?!.*root_dir))"""
)
# These hand on every name in a folder, with nothing in between that could pick some.
_ALL_NAMES = (
    rf"\b(?:(?P<find>find)(?: +-L)?|ls(?: +-[1trv]+)*) +(?!-)(?P<word>{WORD})"
    r"(?: +-type +f| +-print0?| *2> */dev/null| *\| *sort(?: +-\w+)*)*"
)
_NOT_IDLE = r"(?![^;&|\n]*\b(?:rm|rmdir|chmod|chgrp|touch|ls|du|echo|printf)\b)"
_NO_CHOICE = r"(?:(?!\b(?:if|case|continue|break|grep|done)\b|&&|\|\|)[\s\S]){0,2000}\bdone\b"
_GATHERINGS = [
    re.compile(each, re.MULTILINE)
    for each in (
        rf"{_ALL_NAMES} *(?:\| *xargs\b|-exec\b){_NOT_IDLE}",
        rf"{_ALL_NAMES} *\| *while\b{_NO_CHOICE}",
        rf"\bfor +\w+ +in +(?:\$\(|`){_ALL_NAMES} *[)`]{_NO_CHOICE}",
        rf"{_START}{_NOT_IDLE}(?!(?:for|if|elif|while|until|test)\b)[\w./$-]+ [^;&|=\n]*(?:\$\(|`){_ALL_NAMES} *[)`]",
        rf"{_ALL_NAMES} *(?P<kept>>) *[\w$]",
    )
]
_PYTHONS_GATHERING = re.compile(
    r"""^([ \t]*)for \w+ in (?:sorted\()?(?:os\.(?:listdir|scandir)|(?:pathlib\.)?Path)\(f?["'](?P<word>[^"']+)["']\)"""
    r"(?:\.iterdir\(\))?\)?:(?!.*\bif\b).*(?:\n\1[ \t](?!.*\b(?:if|continue|break)\b).*)*$(?!\n\1[ \t])",
    re.MULTILINE,
)


class Glob(NamedTuple):
    folders: tuple[str, ...]  # the last ones of its path, as far as they are known. With none, the job's directory
    name: str
    wildcard: str  # the name as `fnmatch` must be given it
    lister: Lister
    may_be_elsewhere: bool = False  # its path begins with something unknown, or a `cd` may have changed its start
    is_for_folders: bool = False  # its path goes on
    may_not_run: bool = False  # it stands only in functions and branches, and its command would look at the files
    is_counted: bool = False  # the script computes with the number of its names
    is_in_count: bool = False  # it takes that number, if only to print it


class Gathering(NamedTuple):
    """A command that takes every name in a folder, as `find obs -type f | xargs cat` does."""

    folders: tuple[str, ...]  # as in `Glob`
    is_recursive: bool
    only_lists: bool  # the names go to a file


def with_known_values(code: str, branches: Sequence[range] = ()) -> str:
    """Those of the variables that are set once. One that is set in one of the `branches` is known only there."""
    assigned = list(_ASSIGNMENT.finditer(code))
    counts = Counter([*(each[1] for each in assigned), *re.findall(r"\b(?:for|read(?: +-\w+)*) +(\w+)", code)])
    whole = (each for each in assigned if counts[each[1]] == 1 and not (each[2] or each[4]))
    values = {each[1]: each for each in whole if re.fullmatch(r"[^*?]*[^*?$]", each[3] or "")}

    @functools.cache
    def reach_of(name: str) -> range:
        at = values[name].start()
        return next((range(at, each.stop) for each in branches if at in each), range(len(code)))

    def value_of(use: re.Match[str]) -> str:
        name = use[1] or use[2]
        return values[name][3] if name in values and use.start() in reach_of(name) else use[0]

    return re.sub(r"\$(\w+)|\$\{(\w+)\}", value_of, code)


class ScriptPatterns:
    def __init__(self, texts: Sequence[str], names: Sequence[str]) -> None:
        """The first text is the job's script. `names` are those of the others' files."""
        codes = ["\n".join(line for line in code_lines(text) if len(line) < LONGEST_LINE) for text in texts]
        shells: list[str] = []
        for text, code, name in zip(texts, codes, chain([""], names, repeat("?")), strict=False):
            shells.append(_without_quotes(code) if _is_shell(text, name, shells) else "")
        whole = with_known_values(whole := "\n\0\n".join(shells), branches_of(whole, with_functions=False))
        whole = _IDLE_LISTING.sub(r"\1:", _LISTERS_PATH.sub("", whole))
        moves, sure = bool(_MOVE.search(whole)), _names_that_surely_run(whole)
        self.globs = {
            glob._replace(may_not_run=glob.may_not_run and glob.name not in sure, wildcard=_for_fnmatch(glob.name))
            for at, code in enumerate(whole.split("\0"))
            for glob in _shells_globs(code, is_unsure=moves and bool(at or _FUNCTION.search(code)))
        }
        for found in _PYTHONS_GLOB.finditer(anything := "\n".join(codes)):
            self.globs.update(_globs_of(os.path.join(found["folder"] or "", found["word"]), "program", "", True))
        matches = [*(m for each in _GATHERINGS for m in each.finditer(whole)), *_PYTHONS_GATHERING.finditer(anything)]
        self.gatherings = {
            Gathering(glob.folders, bool(each.get("find")), "kept" in each)
            for each in (match.groupdict() for match in matches)
            for glob in _globs_of(each["word"].rstrip("/") + "/*", "program", "", False)
            if glob.name == "*" and glob.folders
        }


def _names_that_surely_run(code: str) -> set[str]:
    parts, at = list[str](), 0
    for branch in sorted(branches_of(code, with_functions=True), key=lambda each: each.start):
        parts.append(code[at : branch.start])
        at = max(at, branch.stop)
    return {name for word in re.findall(WORD, " ".join([*parts, code[at:]])) for name in word.split("/")}


def _for_fnmatch(name: str) -> str:
    """A shell and `find` also know `[^a]` and `[[:digit:]]`."""
    return re.sub(r"\[:(\w+):\]", lambda found: _CLASSES.get(found[1], found[0]), name.replace("[^", "[!"))


def _is_shell(text: str, name: str, callers: Sequence[str]) -> bool:
    if text.startswith("#!"):
        return bool(re.match(rf".*\b{SHELL}\b", text))
    call = rf"(?<![\w.-])(?:{SHELL}|source|\.) +(?:-\w+ +)*(?:\S*/)?{re.escape(name)}(?!{WORD})"
    return not name or bool(re.fullmatch(rf".*\.{SHELL}", name)) or any(re.search(call, each) for each in callers)


def _without_quotes(code: str) -> str:
    """What was quoted becomes part of one word, and its stars are masked. Comments and here-documents are dropped."""
    code = _HERE_DOCUMENT.sub(r"\2", code)
    parts, within, at = list[str](), [""], 0
    while token := _QUOTING.match(code, at):
        text, at = token[0], token.end()
        is_quoted = within[-1] == '"'
        if text.startswith("\\"):
            text = text[1:].translate(_MASKED).replace("$", "_")
        elif text == "'" and not is_quoted:
            end = code.find("'", at) % (len(code) + 1)
            text, at = code[at:end].translate(_MASKED).replace("$", "_"), end + 1
        elif text == "#" and not is_quoted and code[token.start() - 1 : token.start()] in " \t\n;":
            text, at = "", code.find("\n", token.start()) % (len(code) + 1)
        elif text in ('"', "`"):
            within = within[:-1] if within[-1] == text else [*within, text]
            text = text.strip('"')
        elif text == "$(" or (text == "(" and not is_quoted):
            within.append("(")
        elif text == ")" and within[-1] == "(":
            within.pop()
        elif is_quoted and not text.startswith("$"):
            text = text.translate(_MASKED)
        parts.append(text)
    return _NO_WORDS.sub("$_", "".join(parts))


@dataclass
class _Shell:
    """Or a subshell."""

    closer: str
    place: str  # the word of the last `cd`, or "" for the job's directory
    is_unsure: bool
    words: list[str] = field(default_factory=lambda: [""])


def _commands(code: str, is_unsure: bool) -> Iterator[tuple[list[str], _Shell]]:
    shells = [_Shell("", "", is_unsure)]
    for token in _TOKEN.findall(_LIST.sub("(: ", code) + "\n"):
        shell = shells[-1]
        if token in ("$(", "(", "`") and token != shell.closer:
            shells.append(_Shell("`" if token == "`" else ")", shell.place, shell.is_unsure))
        elif token in (";", "&", "|", "\n", ")", "`"):
            words, shell.words = list(filter(None, shell.words)), [""]
            while words and _BEFORE_A_COMMAND.fullmatch(words[0]):
                del words[0]
            if words and words[0] in ("cd", "pushd", "popd"):
                is_back = words[0] == "popd" or (len(words) > 1 and _BACK.fullmatch(words[1]))
                shell.is_unsure |= bool(_MOVE.match(" ".join(words)) or len(words) == 1)
                shell.place = "" if is_back else words[-1] if len(words) == 2 else "$_"
            elif words:
                yield words, shell
            if token == shell.closer:
                shells.pop()
                shells[-1].words[-1] += "$_"
        elif token.isspace():
            shell.words.append("")
        else:
            shell.words[-1] += token


def _opens_each(variable: str, later: Iterable[tuple[list[str], _Shell]]) -> bool:
    """Whether a loop's variable is a whole argument of a command that looks at files, before the next `done`."""
    others = _TAKE_ONLY_NAMES | _IDLE_COMMANDS | {"[", "test"}
    body = takewhile(lambda words: words[0] not in ("done", "end"), (words for words, _ in later))
    return any(command not in others and {f"${variable}", f"${{{variable}}}"} & {*words} for command, *words in body)


def _shells_globs(code: str, *, is_unsure: bool) -> Iterator[Glob]:
    counts = (count for count in _COUNT.finditer(code) if _KEEPS_RESULT.fullmatch(count["before"]))
    counted = {count["word"] for count in counts}
    code = _COUNT.sub(lambda count: f"{count['before']}\4 {count['word']} | wc", code)
    commands = [(words, replace(shell)) for words, shell in _commands(code, is_unsure)]
    for at, ((command, *words), shell) in enumerate(commands):
        opens_each = (
            command in ("for", "foreach") and bool(words) and _opens_each(words[0], islice(commands, at + 1, None))
        )
        if "$" in (command := os.path.basename(command)) or command in _IDLE_COMMANDS:
            continue
        uses: list[tuple[str, Lister, bool]] = [(word, "shell", command == "\4" and word in counted) for word in words]
        if (
            command == "\4" and words and not re.search(r"[*?\[]", words[0])
        ):  # to count a folder's names is to use `folder/*`
            uses = [(words[0].rstrip("/") + "/*", "program", words[0] in counted)]
        elif command == "find" and (search := _SEARCH.fullmatch(" ".join(words))):
            uses = [(f"{search[1].rstrip('/')}/{search[2].translate(_UNMASKED)}", "program", False)]
        for word, lister, is_counted in uses:
            for glob in _globs_of(word, lister, shell.place, shell.is_unsure):
                leaves_trace = lister == "shell" and (opens_each or command not in _TAKE_ONLY_NAMES)
                yield glob._replace(is_counted=is_counted, is_in_count=command == "\4", may_not_run=leaves_trace)


def _globs_of(word: str, lister: Lister, place: str, is_unsure: bool) -> Iterator[Glob]:
    """`place` is where a relative word starts."""
    start, slash, rest = word.partition("/")
    if slash and start.startswith("$") and _BACK.fullmatch(start) and "PWD" not in start:
        word, place, is_unsure = rest, "", False
    before, own = place.rstrip("/").split("/") if place else [], word.split("/")
    folders: tuple[str, ...] = ()
    has_lost_track = False
    for at, name in enumerate([*before, *own]):
        if name in ("", "..") or re.search(r"[${~]", name):
            folders, has_lost_track = (), True
        elif name != ".":
            if (folders or not has_lost_track) and at >= len(before) and re.search(r"[*?]|\[.+\]", name):
                has_own_folder = not set(own[: at - len(before)]) <= {"."}
                may_be_elsewhere = has_lost_track or (is_unsure and not has_own_folder)
                yield Glob(folders, name, name, lister, may_be_elsewhere, at < len(before) + len(own) - 1)
            folders += (name,)
