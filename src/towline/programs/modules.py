"""Refuses a call of `module` that would fail in a rank, where the script would go on without the module.

One that may never run is left to the nodes, which fail the job if it does.
"""

import os
import re
from collections.abc import Callable

from towline.protocol.base import Refusal
from towline.protocol.settings import MODULES_REMEDY
from towline.shell.shell_text import COMMAND_START, SHELL, code_lines
from towline.shell.shells import without_here_documents

_CALL = re.compile(
    rf"{COMMAND_START}\\?(?:(module)(?:[ \t]+-\S+)*[ \t]+((?:try-)?(?:load|add)(?:-any)?|swap|sw|switch|restore)\b"
    r"|(ml)[ \t]+(?:-\S+[ \t]+)*(?!(?:list|av|avail|spider|show|purge)\b)[\w.$])",
    re.MULTILINE,
)
# Text in quotes is code only after `eval` or a shell's -c, and in a command substitution.
_QUOTED = re.compile(r"""(\beval[ \t]+|sh +(?:-\w+ +)*-\w*c[ \t]+)?(?:"([^"\n]*)"|'([^'\n]*)')|(?<!\S)#.*""")
_SETS_UP = re.compile(
    rf"\A#!.* (-l|--login)\b|\bmodule *\(\)|(?<![\w.-]){SHELL} +(-\w+ +)*(-[a-z]*l[a-z]*|--login)\b"
    r"|(\.|\bsource) +\S*(profile|modules\.c?sh|lmod\S*|/init/\w+|/etc/(bash\.)?bashrc)\b"
)
_SET_BY_MODULES = ("BASH_FUNC_module%%", "MODULEPATH", "MODULESHOME", "LMOD_CMD")
_ASKS = re.compile(r"\b(?:command[ \t]+-[vV]|type|which|hash|declare|typeset)(?:[ \t]+-\w+)*[ \t]+(?:module|ml)\b")
_DROPS_PATH = re.compile(r"\b(?:PATH=|setenv +PATH |set +path *=)(?![^\n;]*\$\{?(?:PATH|path)\b)|\benv +-i\b")
_CASE = re.compile(
    r"\bcase[ \t][^\n]{1,200}?[ \t]in\b.{0,20000}?\besac\b|\bswitch[ \t]*\(.{0,20000}?\bendsw\b", re.DOTALL
)


def sets_up_modules(text: str) -> bool:
    return bool(_SETS_UP.search("\n".join([text.partition("\n")[0], *code_lines(text)])))


class ModuleCalls:
    """`module` is a shell function. It works only on this machine, in bash, and if the submitter exported it."""

    def __init__(self, which: Callable[[str], str | None], *, is_elsewhere: bool) -> None:
        self._which = which
        self.works_in_bash = "BASH_FUNC_module%%" in os.environ and not is_elsewhere
        # Where there are modules, one of a script's branches is for this machine, and a rank would not take it.
        self._has_modules = any(name in os.environ for name in _SET_BY_MODULES)
        self._is_careful = self._drops_path = False
        self._doubtful: Refusal | None = None  # for a call that may never run

    @property
    def need_watching(self) -> bool:
        """Whether only running the job can tell. A script that asks whether there are modules must hear a no."""
        return self._doubtful is not None and not self._is_careful

    def check(self, text: str, what: str, *, is_sourced: bool = False) -> None:
        if (self.works_in_bash and "bash" in text.partition("\n")[0]) or sets_up_modules(text):
            return
        code = "\n".join(code_lines(text))
        self._is_careful |= bool(_ASKS.search(code))
        self._drops_path |= bool(_DROPS_PATH.search(code))
        if call := self._call_in(code):
            self._doubtful, sure = Refusal(f"{what} calls `{call}`, {MODULES_REMEDY}"), without_here_documents(code)
            if not self._has_modules:
                sure = "" if is_sourced or _ASKS.search(code) else _CASE.sub("", sure)
            if self._call_in(sure):
                raise self._doubtful
        if self._doubtful and self._has_modules and (self._is_careful or self._drops_path):  # no node would see it
            raise self._doubtful

    def _call_in(self, code: str) -> str | None:
        lines = (line for line in code.split("\n") if re.search(r"\b(module|ml)[ \t]", line))
        calls = _CALL.findall(_QUOTED.sub(_as_code, "\n".join(lines)))
        return next((ml or f"module {action}" for module, action, ml in calls if not self._which(module or ml)), None)


def _as_code(quoted: re.Match[str]) -> str:
    text = quoted[2] or quoted[3] or ""
    if quoted[1]:
        return quoted[1] + text
    if substituted := re.findall(r"\$\([^()]*\)?", quoted[2] or ""):
        return "_".join(substituted)
    return re.sub(r"[^\w$]", "_", text)
