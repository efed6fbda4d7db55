"""Goes through a script of sh or bash from top to bottom, and spells out each command's words as far as they are known.

It runs nothing. It knows plain assignments, `cd`, sourced files, `$(dirname ...)` and `$(pwd)`. What it yields may be
used to advise or to refuse, but never to decide what a job does.
"""

import os
import re
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

UNKNOWN = "\0"  # stands in a word for any text
_MOST_NESTING, _LONGEST_WORD = 8, 4096
_BLANKS = re.compile(r"(?:[ \t]|\\\n|#.*)*")
_OPERATOR = re.compile(r"\d*(?:<<<|<<-?|[<>]&|>>|>\||<>|[<>](?!\())|&>>?|&&|\|\||;;&?|\|&|[\n;&|()]")
_PLAIN = re.compile(r"""[^\s;&|()<>\\'"`$]+|\\.?|'[^']*'?""", re.DOTALL)
_IN_QUOTES = re.compile(r"""[^\\"`$]+|\\.?""", re.DOTALL)
_VARIABLE = re.compile(r"\$([A-Za-z_]\w*|[\d@*#?$!-])")
_BRACED = re.compile(r"(\w+)(?:(:?[-=?])(.*))?", re.DOTALL)
_ASSIGNMENT = re.compile(r"([A-Za-z_]\w*)(\+?=|\[)")
_FAILING_EXIT = re.compile(r"exit [1-9]\d?")
_OPENERS = {"if", "case", "for", "while", "until", "select", "{"}
_CLOSERS = {"fi", "esac", "done", "}"}
_BEFORE_A_COMMAND = {"then", "elif", "else", "do", "!", "time", "command", "builtin"}
_DECLARERS = {"export", "declare", "typeset", "local", "readonly"}
_SETTERS = {"read", "unset", "getopts", "mapfile", "readarray", "printf", "let"}
_MAY_SET_ANYTHING = {"eval", "source", "."}


class Word(NamedTuple):
    text: str
    is_sure: bool = True  # or else something that may or may not have run has given it another value


class Command(NamedTuple):
    words: list[Word]
    outputs: list[Word]  # the files of its redirections
    inputs: list[Word]
    directory: Word
    is_sure: bool  # it stands in no branch, loop or function, and the script cannot have ended well before it


def _end_of_group(text: str, at: int, opener: str, closer: str) -> int:
    """Just after the closer that ends the group which is open at `at`."""
    depth = 1
    for found in re.compile(rf"""\\.|'[^']*'|[\{opener}\{closer}]""", re.DOTALL).finditer(text, at):
        if not (depth := depth + (found[0] == opener) - (found[0] == closer)):
            return found.end()
    return len(text)


def _parts(text: str, at: int) -> Iterator[tuple[str, str, int]]:
    """Of the word that begins there: each part's kind, text and end."""
    is_quoted = False
    while at < len(text):
        if text[at] == '"':
            is_quoted, kind, part, at = not is_quoted, "text", "", at + 1
        elif text.startswith(("$(", "${"), at) or (not is_quoted and text.startswith(("<(", ">("), at)):
            kind, end = text[at : at + 2], _end_of_group(text, at + 2, *("{}" if text[at + 1] == "{" else "()"))
            part, at = text[at + 2 : end - 1], end
        elif text[at] == "`":
            end = text.find("`", at + 1) % (len(text) + 1)
            kind, part, at = "$(", text[at + 1 : end], end + 1
        elif found := _VARIABLE.match(text, at):
            kind, part, at = "${", found[1], found.end()
        elif text[at] == "$":
            kind, part, at = "text", UNKNOWN, at + 1
        elif found := (_IN_QUOTES if is_quoted else _PLAIN).match(text, at):
            kind, part, at = "text", found[0], found.end()
            part = part[1:].strip("\n") if part[0] == "\\" else part if is_quoted else part.strip("'")
        else:
            return
        yield kind, part, at


def _tokens(text: str) -> Iterator[tuple[bool, str]]:
    """Whether each is an operator, and its text. Comments and the bodies of here-documents are left out."""
    at, ends, previous = 0, list[str](), ""
    while (at := _BLANKS.match(text, at).end()) < len(text):  # type: ignore[union-attr]
        if operator := _OPERATOR.match(text, at):
            token, at = operator[0], operator.end()
        else:
            end = max((end for _, _, end in _parts(text, at)), default=at + 1)
            token, at = text[at:end], end
            ends += [re.sub(r"""["'\\]""", "", token)] * (previous.lstrip("0123456789") in ("<<", "<<-"))
        yield bool(operator), (previous := token)
        while token == "\n" and ends:
            last = re.compile(rf"^\t*{re.escape(ends.pop(0))}$", re.MULTILINE).search(text, at)
            at = last.end() if last else len(text)


def words_of_several_lines(text: str) -> Iterator[str]:
    return (token for is_operator, token in _tokens(text) if not is_operator and "\n" in token)


@dataclass
class ShellWalk:
    """`read` gives the text of a file that is sourced, or None."""

    variables: dict[str, Word]  # PWD is the current directory
    read: Callable[[str], str | None]
    functions: set[str] = field(default_factory=set)
    _open: list[str] = field(default_factory=list)  # the keywords and brackets that have not been closed
    _outside_subshells: list[dict[str, Word]] = field(default_factory=list)
    _set_in_functions: set[str] = field(default_factory=set)
    _nesting: int = 0
    _has_lost_track: bool = False  # code that it could not read has run, which may have ended the script too
    may_have_ended: bool = False  # and without failing the job

    @classmethod
    def starting_with(cls, env: Mapping[str, str], read: Callable[[str], str | None]) -> "ShellWalk":
        return cls({name: Word(value) for name, value in env.items()}, read)

    def commands(self, text: str, *, is_sure: bool = True) -> Iterator[Command]:
        raw, files, pending = list[str](), list[tuple[str, str]](), ""
        is_conditional, is_piped = not is_sure, False
        for is_operator, token in _tokens(text + "\n"):
            if not is_operator:
                files.append((pending, token)) if pending else raw.append(token)
                pending = ""
            elif "<" in token or ">" in token:
                pending = token.lstrip("0123456789")
            else:
                if token == "(" and len(raw) == 1 and raw[0] not in _OPENERS | _BEFORE_A_COMMAND and "=" not in raw[0]:
                    raw = ["function", *raw]
                raw = self._without_keywords(raw)
                runs = not (is_conditional or self._open or self.may_have_ended or self._has_lost_track)
                leaves = raw[:1] == ["exit"] or (raw[:1] == ["exec"] and len(raw) > 1)
                self.may_have_ended |= leaves and (runs or not _FAILING_EXIT.fullmatch(" ".join(raw)))
                if runs and raw[:1] in (["exit"], ["return"]):
                    return
                is_sure &= raw[:1] != ["return"] or "function" in self._open
                if raw or files:
                    before = dict(self.variables) if is_piped or token in ("|", "|&", "&") else None
                    yield from self._run(raw, files * (raw[:1] != ["[["]), is_sure=runs)
                    if runs and leaves:
                        return
                    self.variables, is_piped = before or self.variables, token in ("|", "|&")
                if token == "||" or (token == "&&" and raw[:1] not in (["mkdir"], ["cd"])):
                    is_conditional = True
                elif token != "&&" and "|" not in token and (raw or files or token != "\n"):
                    is_conditional = not is_sure
                self._note_bracket(token)
                raw, files, pending = [], [], ""

    def _without_keywords(self, raw: list[str]) -> list[str]:
        while raw and raw[0] in _OPENERS | _CLOSERS | _BEFORE_A_COMMAND | {"function"}:
            keyword, *raw = raw
            if keyword == "function":
                self.functions.update(raw[:1])
                self._open.append(keyword)
                raw = raw[1:]
            elif keyword in _OPENERS:
                self._open.append(keyword)
            elif keyword in _CLOSERS:
                del self._open[-1 - (self._open[-2:-1] == ["function"]) :]
            if keyword in ("for", "select") and raw:
                self._set(raw[0], Word(UNKNOWN), is_sure=False)
                return [":", *raw[2:]]
            if keyword == "case":
                return []
        return raw

    def _note_bracket(self, token: str) -> None:
        if token == "(":
            self._open.append(token)
            self._outside_subshells.append(dict(self.variables))
        elif token == ")" and self._open[-1:] == ["("] and self._outside_subshells:
            self._open.pop()
            self.variables = self._outside_subshells.pop()

    def _run(self, raw: list[str], files: list[tuple[str, str]], *, is_sure: bool) -> Iterator[Command]:
        is_declaration = bool(raw) and raw[0] in _DECLARERS
        first = next((at for at, each in enumerate(raw) if not _ASSIGNMENT.match(each)), len(raw))
        for each in raw if is_declaration or first == len(raw) else ():
            if found := _ASSIGNMENT.match(each):
                value = self.word(each[found.end() :]) if found[2] == "=" and each[found.end() :] else Word(UNKNOWN)
                self._set(found[1], value, is_sure=is_sure)
        words, directory = [] if is_declaration else list(map(self.word, raw[first:])), self._value("PWD")
        outputs = [self.word(name) for how, name in files if how in (">", ">>", ">|", "&>", "&>>")]
        inputs = [self.word(name) for how, name in files if how == "<"]
        yield Command(words, outputs, inputs, directory, is_sure)
        name, operands = words[0].text if words else "", [each for each in words[1:] if not each.text.startswith("-")]
        if name in ("cd", "pushd", "popd"):
            place = self._path(operands[0]) if len(operands) == 1 else Word(UNKNOWN)
            plain = place.text if UNKNOWN in place.text else os.path.normpath(place.text)
            self._set("PWD", Word(plain, place.is_sure), is_sure=is_sure)
        elif name in _SETTERS:
            for operand in operands:
                self._set(operand.text.partition("=")[0], Word(UNKNOWN), is_sure=is_sure)
        elif name in ("source", ".") and operands and (text := self._sourced(operands[0])) is not None:
            self._nesting += 1
            yield from self.commands(text, is_sure=is_sure and self._path(operands[0]).is_sure)
            self._nesting -= 1
        elif name in _MAY_SET_ANYTHING:
            self.variables = {name: Word(each.text, False) for name, each in self.variables.items()}
            self._has_lost_track = True

    def _sourced(self, name: Word) -> str | None:
        path = self._path(name).text
        return self.read(path) if UNKNOWN not in path and self._nesting < _MOST_NESTING else None

    def _path(self, name: Word) -> Word:
        return absolute(name, self._value("PWD"))

    def _set(self, name: str, value: Word, *, is_sure: bool) -> None:
        if "function" in self._open:  # it may be called at any time
            self._set_in_functions.add(name)
        self.variables[name] = Word(value.text, value.is_sure and is_sure)

    def _value(self, name: str) -> Word:
        value = self.variables.get(name, Word(UNKNOWN))
        return Word(value.text, value.is_sure and name not in self._set_in_functions)

    def word(self, raw: str, nesting: int = 0) -> Word:
        if nesting > _MOST_NESTING:
            return Word(UNKNOWN)
        raw = re.sub(r"^~(?=/|$)", "${HOME}", raw) if not re.match(r"~[^/]", raw) else UNKNOWN
        parts = [self._part(kind, text, nesting + 1) for kind, text, _ in _parts(raw, 0)]
        text = "".join(each.text for each in parts)
        may_split = len(text.split()) > 1 and '"' not in raw and bool(re.search("[$`]", raw))
        return Word(UNKNOWN if may_split or len(text) > _LONGEST_WORD else text, all(each.is_sure for each in parts))

    def _part(self, kind: str, text: str, nesting: int) -> Word:
        if kind == "text":
            return Word(text)
        if kind == "${" and (found := _BRACED.fullmatch(text)):
            if found[1] in self.variables or not found[2] or "?" in found[2]:
                return self._value(found[1])
            return Word(self.word(found[3], nesting).text, False)  # the job may have a variable that this shell lacks
        tokens = list(_tokens(text)) if kind == "$(" else []
        words = [] if any(is_operator for is_operator, _ in tokens) else [token for _, token in tokens]
        if words == ["pwd"]:
            return self._value("PWD")
        if len(words) != 2 or words[0] not in ("dirname", "basename"):
            return Word(UNKNOWN)
        path = self.word(words[1], nesting)
        name = path.text.rstrip("/") or "/"
        part = os.path.basename(name) if words[0] == "basename" else os.path.dirname(name) or "."
        return Word(UNKNOWN if UNKNOWN in name else part, path.is_sure)


def may_end_well(code: str) -> bool:
    """Whether the script may leave in that code without failing the job, by `exit` or `exec`."""
    walk = ShellWalk.starting_with({}, lambda _: None)
    for _ in walk.commands(code, is_sure=False):
        pass
    return walk.may_have_ended


def absolute(name: Word, directory: Word) -> Word:
    if name.text.startswith(("/", UNKNOWN)):
        return name
    return Word(f"{directory.text}/{name.text}", name.is_sure and directory.is_sure)
