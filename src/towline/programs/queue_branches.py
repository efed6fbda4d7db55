"""Finds the shell code that cannot run while a queue's variables are unset.

It follows `if`, `&&`, `||`, `exit` and `return`. Whatever it cannot follow counts as code that may run.
"""

import re
from collections.abc import Callable

from towline.shell.shell_commands import TOKEN
from towline.shell.shells import without_here_documents

# Whether a simple command succeeds outside a queue. None if that is not known.
Outcome = Callable[[str], bool | None]

_CLOSING = {"{": "}", "(": ")", "case": "esac", "for": "done", "while": "done", "until": "done", "select": "done"}
_ENDS_A_COMMAND = {";", "\n", "&", "&&", "||", "|", "|&", ")", ""}
_DEEPEST = 100


def reachable(code: str, outcome: Outcome) -> str:
    """The code, with an empty line in the place of each command that does not run, and of each test that shows it."""
    walk = _Walk(code := _with_inert_here_documents(code), outcome)
    walk.commands((), runs=True)
    pieces, start = [], 0
    for begin, end in walk.dropped:
        pieces.append(code[start:begin])
        start = end
    return "\n".join([*pieces, code[start:]])


def _with_inert_here_documents(code: str) -> str:
    """Each of their lines becomes the arguments of a command, so that it still reads variables but ends nothing."""
    commands, lines = without_here_documents(code).split("\n")[::-1], []
    for line in code.split("\n"):
        lines.append(commands.pop() if commands[-1:] == [line] else ": " + re.sub(r"""[;&|()'"#]""", " ", line))
    return "\n".join(lines)


class _Walk:
    def __init__(self, code: str, outcome: Outcome) -> None:
        self._code, self._outcome = code, outcome
        self._tokens = [token for token in TOKEN.finditer(code) if not token["comment"]]
        self._at = self._depth = 0
        self.dropped: list[tuple[int, int]] = []

    @property
    def _word(self) -> str:
        return self._tokens[self._at][0].rstrip() or "\n" if self._at < len(self._tokens) else ""

    def commands(self, ends: tuple[str, ...], *, runs: bool) -> tuple[bool | None, bool]:
        """Stops at one of `ends`. Returns the last command's outcome, and whether one of them is sure to leave."""
        status, leaves = None, False
        while self._word and self._word not in ends:
            if self._word in _ENDS_A_COMMAND:
                self._at += 1
                continue
            status, has_left = self._chain(runs=runs and not leaves)
            leaves |= has_left
        return status, leaves

    def _chain(self, *, runs: bool) -> tuple[bool | None, bool]:
        status, leaves = self._command(runs=runs)
        while (joint := self._word) in ("&&", "||", "|", "|&"):
            self._at += 1
            is_pipe, wanted = joint not in ("&&", "||"), joint == "&&"
            is_skipped = not is_pipe and status is (not wanted)
            after, has_left = self._command(runs=runs and not is_skipped and (is_pipe or not leaves))
            while self._word in ("|", "|&"):
                self._at += 1
                self._command(runs=runs and not is_skipped)
                after, has_left = None, False
            if is_pipe:
                status, leaves = None, False
            elif status is wanted:
                status, leaves = after, leaves or has_left
            elif not is_skipped:  # either command may be the last to run
                status = after if after is (not wanted) else None
        return status, leaves and self._word != "&"

    def _command(self, *, runs: bool) -> tuple[bool | None, bool]:
        is_negated = False
        while self._word in ("do", "!"):
            self._at, is_negated = self._at + 1, is_negated != (self._word == "!")
        if self._word in _ENDS_A_COMMAND:
            return None, False
        first = self._tokens[self._at]
        word = "{" if first["function"] else self._word
        if (word != "if" and word not in _CLOSING) or self._depth == _DEEPEST:
            status, leaves = self._simple(runs=runs)
            return (None if status is None else status != is_negated), leaves
        self._at, self._depth, leaves = self._at + 1, self._depth + 1, False
        if word == "if":
            leaves = self._branches(runs=runs)
        elif word == "case":  # each of its branches is a list of its own
            while self._word not in ("esac", ""):
                self._at += self._word == ";"
                self.commands(("esac", ";"), runs=runs)
        else:
            leaves = self.commands((_CLOSING[word],), runs=runs)[1] and word == "{" and not first["function"]
        self._at, self._depth = self._at + 1, self._depth - 1
        return None, leaves

    def _branches(self, *, runs: bool) -> bool:
        """Whether the `if` is sure to leave."""
        is_taken, all_leave = False, True
        while True:
            status = self.commands(("then",), runs=runs and not is_taken)[0]
            self._at += 1
            may_run = not is_taken and status is not False
            all_leave &= self.commands(("elif", "else", "fi"), runs=runs and may_run)[1] or not may_run
            is_taken |= status is True
            if self._word != "elif":
                break
            self._at += 1
        self._at += self._word == "else"
        return (self.commands(("fi",), runs=runs and not is_taken)[1] or is_taken) and all_leave

    def _simple(self, *, runs: bool) -> tuple[bool | None, bool]:
        first, start, is_bracketed, parentheses = self._word, self._tokens[self._at].start(), self._word == "[[", 0
        while self._word and (is_bracketed or parentheses or self._word not in _ENDS_A_COMMAND or self._redirects()):
            is_bracketed &= self._word != "]]"
            parentheses = max(0, parentheses + (self._word == "(") - (self._word == ")"))
            self._at += 1
        end = self._tokens[self._at - 1].end()
        status = self._outcome(text := self._code[start:end])
        if not runs or status is not None:
            self.dropped.append((start, end))
        return status, first in ("exit", "return") or bool(re.match(r"exec[ \t]+(?!\d*[<>&{])", text))

    def _redirects(self) -> bool:
        """As in `>&2` and `&>log`."""
        at = self._tokens[self._at].start()
        return self._word == "&" and (self._code[at - 1] in "<>" or self._code.startswith("&>", at))
