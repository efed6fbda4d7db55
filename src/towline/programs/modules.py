"""Refuses a call of `module` that would fail in a rank, where the script would go on without the module."""

import os
import re
from collections.abc import Callable

from towline.programs.shell_text import COMMAND_START, SHELL, code_lines
from towline.protocol.base import Refusal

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


def sets_up_modules(text: str) -> bool:
    return bool(_SETS_UP.search("\n".join([text.partition("\n")[0], *code_lines(text)])))


def refuse_modules(text: str, what: str, which: Callable[[str], str | None], *, is_elsewhere: bool) -> None:
    """`module` is a shell function. It works only on this machine, in bash, and if the submitter exported it."""
    works_here = "BASH_FUNC_module%%" in os.environ and "bash" in text.partition("\n")[0]
    if (works_here and not is_elsewhere) or sets_up_modules(text):
        return
    lines = (line for line in code_lines(text) if re.search(r"\b(module|ml)[ \t]", line))
    for module, action, ml in _CALL.findall(_QUOTED.sub(_as_code, "\n".join(lines))):
        if not which(module or ml):
            raise Refusal(
                f"{what} calls `{ml or f'module {action}'}`, which no rank's shell will know. Load the modules before "
                "you submit, and drop that line: your environment, and the software that it names, go with the job"
            )


def _as_code(quoted: re.Match[str]) -> str:
    text = quoted[2] or quoted[3] or ""
    if quoted[1]:
        return quoted[1] + text
    if substituted := re.findall(r"\$\([^()]*\)?", quoted[2] or ""):
        return "_".join(substituted)
    return re.sub(r"[^\w$]", "_", text)
