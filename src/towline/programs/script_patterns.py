"""Finds the patterns in a job's scripts that may explain why it has listed a folder.

What is not known widens a pattern: a variable stands for anything. A listing that nothing here explains may have been
after every name. `client/stale/listings.py` says what follows from that.
"""

import functools
import os
import re
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from itertools import chain, islice, repeat, takewhile
from typing import Literal, NamedTuple

from towline.shell.shell_branches import branches_of
from towline.shell.shell_text import LONGEST_LINE, SHELL, code_lines
from towline.shell.shell_walk import may_end_well
from towline.store.tree import Lister

Use = Literal["takes all", "picks one", "idles"]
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
# What these find only shows in the job's output, or is tidied away.
_IDLE_LISTING = re.compile(
    rf"({_START})(?=(?:ls\b(?:2>&1|2>|[^;&|>\n])*|ls +-\w*l[^;&|>\n]*\| *(?:head|tail)\b[^;&|>\n]*"
    r"|find\b[^;&|>\n]* -delete"
    r"|(?:ls|find)\b[^;&|\n]*(?:-exec|\| *xargs)(?: +-\w+)* +(?:rm|chmod|chgrp|chown)\b[^;&|\n]*"
    r")(?:;|&&|\|\||$))",
    re.MULTILINE,
)
_PICKING = re.compile(r"\b(?=ls\b[^;&|>\n]*(?:\| *sort\b[^;&|>\n]*)?\| *(?:head|tail) +-(?:n *)?1\b)")
_MARKS: dict[str, Use] = {"\4": "idles", "\5": "picks one"}  # these are put before such commands
_SEARCH = re.compile(r"(\S+)(?: -maxdepth \d+)?(?: -type f)? -name (\S+)(?: -type f| -print0?| \d?> ?\S*| -exec .*)*")
_VARIABLE = re.compile(r"\$\w+|\$?\{[^{}]*\}")
_WILDCARD = re.compile(r"[*?]|\[.+\]")
# A pattern in a variable's value, or in a text that another shell runs.
_HIDDEN_PATTERN = re.compile(rf"\w=[^\s(]*[*\x01]|(?:\beval|\b{SHELL} +-\w*c) [^\n;]*\x01")
_PYTHON_RUNS_A_PATTERN = re.compile(r"(?:system|popen)\(.*\*|\*.*shell *= *True")
_PYTHON_LISTS = re.compile(r"\b(?:listdir|scandir|iterdir|walk|rglob)\(")
_BACK = re.compile(r"[-./]*|\$\{?(?:SLURM_SUBMIT_DIR|PBS_O_WORKDIR|(?:OLD)?PWD)\}?/?")
_MOVE = re.compile(rf"\b(?:cd|pushd) +(?!(?:\$\{{?(?:SLURM_SUBMIT_DIR|PBS_O_WORKDIR)\}}?|\.)/?(?!{WORD}))")
_FUNCTION = re.compile(r"^[ \t]*(?:function +\w|[\w:.-]+ *\(\))", re.MULTILINE)
_CLASSES = {"digit": "0-9", "lower": "a-z", "upper": "A-Z", "alpha": "a-zA-Z", "alnum": "a-zA-Z0-9"}
_PYTHONS_GLOB = re.compile(
    r"""(?:(?<![\w.])(?:glob\.)?i?glob|open_mfdataset|Path\((["'])(?P<folder>[^"']+)\1\)\.glob)"""
    r"""\( *[fr]?(["'])(?P<word>[^"']+)\3 *(?:\)|,(?!.*root_dir))"""
)


class Glob(NamedTuple):
    folders: tuple[str, ...]  # the last ones of its path, as far as they are known. With none, the job's directory
    wildcard: str  # its last name, as `fnmatch` must be given it
    lister: Lister
    may_be_elsewhere: bool = False  # its path begins with something unknown, or a `cd` may have changed its start
    is_anywhere: bool = False  # nothing is known of its folder
    is_for_folders: bool = False  # its path goes on
    is_recursive: bool = False
    may_not_run: bool = False  # it stands only in functions and branches, and its command would look at the files
    use: Use = "takes all"
    is_spelt_out: bool = True  # no variable stands for a part of `wildcard`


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
        codes = list(map(_short_code, texts))
        shells: list[str] = []
        for text, code, name in zip(texts, codes, chain([""], names, repeat("?")), strict=False):
            shells.append(_without_quotes(code) if _is_shell(text, name, shells) else "")
        whole = with_known_values(whole := "\n\0\n".join(shells), branches_of(whole, with_functions=False))
        whole = _PICKING.sub("\5 ", _IDLE_LISTING.sub("\\1\4 ", _LISTERS_PATH.sub("", whole)))
        moves, sure, anything = bool(_MOVE.search(whole)), _names_that_surely_run(whole), "\n".join(codes)
        self.globs = {
            glob._replace(may_not_run=glob.may_not_run and glob.wildcard not in sure)
            for at, code in enumerate(whole.split("\0"))
            for glob in _shells_globs(code, is_unsure=moves and bool(at or _FUNCTION.search(code)))
        }
        pythons = list(_PYTHONS_GLOB.finditer(anything))
        for found in pythons:
            self.globs.update(_globs_of(os.path.join(found["folder"] or "", found["word"]), "python", "", True))
        self.unexplained = set[Lister]()  # these may have had other patterns too
        if _HIDDEN_PATTERN.search(_VARIABLE.sub("", whole)) or _PYTHON_RUNS_A_PATTERN.search(anything):
            self.unexplained.add("shell")
        if _PYTHON_LISTS.search(anything) or len(re.findall(r"glob\(|open_mfdataset\(", anything)) > len(pythons):
            self.unexplained.add("python")


def code_that_surely_runs(text: str) -> str:
    """Of a shell script: what is in no branch or function, without quotes, and with the values that are known.

    It ends where the script may have left with a status of 0.
    """
    code = _without_quotes(_short_code(text))
    parts = re.split(r"(?<=[;\n])", with_known_values(code, branches_of(code, with_functions=False)))
    leaving = (at for at, part in enumerate(parts, 1) if may_end_well(part))
    return _outside_branches("".join(parts[: next(leaving, None)]))


def _short_code(text: str) -> str:
    return "\n".join(line for line in code_lines(text) if len(line) < LONGEST_LINE)


def _outside_branches(code: str) -> str:
    parts, at = list[str](), 0
    for branch in sorted(branches_of(code, with_functions=True), key=lambda each: each.start):
        parts.append(code[at : branch.start])
        at = max(at, branch.stop)
    return " ".join([*parts, code[at:]])


def _names_that_surely_run(code: str) -> set[str]:
    return {_for_fnmatch(name) for word in re.findall(WORD, _outside_branches(code)) for name in word.split("/")}


def _for_fnmatch(name: str) -> str:
    """A shell and `find` also know `[^a]` and `[[:digit:]]`. A variable may stand for anything."""
    return re.sub(
        r"\[:(\w+):\]", lambda found: _CLASSES.get(found[1], found[0]), _VARIABLE.sub("*", name.replace("[^", "[!"))
    )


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
    commands = [(words, replace(shell)) for words, shell in _commands(code, is_unsure)]
    for at, ((command, *words), shell) in enumerate(commands):
        use = _MARKS.get(command, "idles" if os.path.basename(command) in _IDLE_COMMANDS else "takes all")
        while command in _MARKS and words:
            command, *words = words
        later, command = islice(commands, at + 1, None), os.path.basename(command)
        opens_each = command in ("for", "foreach") and bool(words) and _opens_each(words[0], later)
        leaves_trace = use != "idles" and (opens_each or command not in _TAKE_ONLY_NAMES)
        for word in words:
            for glob in _globs_of(word, "shell", shell.place, shell.is_unsure):
                yield glob._replace(may_not_run=leaves_trace, use=use)
        is_recursive = command == "find" or any(re.fullmatch(r"-\w*R\w*", word) for word in words)
        for word in _listed_by(command, words):
            for glob in _globs_of(word, "find" if command == "find" else "ls", shell.place, shell.is_unsure):
                yield glob._replace(is_recursive=is_recursive, use=use)


def _listed_by(command: str, words: list[str]) -> list[str]:
    """To list a folder is to use `folder/*`."""
    if command == "find" and (search := _SEARCH.fullmatch(" ".join(words))):
        return [f"{search[1].rstrip('/')}/{search[2].translate(_UNMASKED)}"]
    if command not in ("ls", "find"):
        return []
    return [f"{word.rstrip('/')}/*" for word in [each for each in words if not re.match(r"-|\d?>", each)] or ["."]]


def _globs_of(word: str, lister: Lister, place: str, is_unsure: bool) -> Iterator[Glob]:
    """`place` is where a relative word starts."""
    start, slash, rest = word.partition("/")
    if slash and start.startswith("$") and _BACK.fullmatch(start) and "PWD" not in start:
        word, place, is_unsure = rest, "", False
    before, own = place.rstrip("/").split("/") if place else [], word.split("/")
    folders: tuple[str, ...] = ()
    has_lost_track = False
    for at, name in enumerate([*before, *own]):
        if at >= len(before) and _WILDCARD.search(_VARIABLE.sub("", name)):
            has_own_folder = not set(own[: at - len(before)]) <= {"."}
            may_be_elsewhere = has_lost_track or (is_unsure and not has_own_folder)
            is_anywhere, goes_on = may_be_elsewhere and not folders, at < len(before) + len(own) - 1
            glob = Glob(folders, _for_fnmatch(name), lister, may_be_elsewhere, is_anywhere, goes_on)
            yield glob._replace(is_spelt_out=not _VARIABLE.search(name))
        if name in ("", "..") or re.search(r"[${~]", name):
            folders, has_lost_track = (), True
        elif name != ".":
            folders += (name,)
