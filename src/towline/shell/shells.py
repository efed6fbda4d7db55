"""The command that runs a batch script's text, and which of that text is code."""

import os
import re
import shlex

SCRIPTS_SUFFIX = re.compile(r"\.((ba|k|z|t?c)?sh|slurm|sbatch|pbs)$")
_SHELL = re.compile(r"(ba|da|k|z|t?c)?sh(?=[\d.]*$)")
HERE_DOCUMENT = re.compile(r"""(?<!<)<<-?[ \t]*['"\\]?([A-Za-z_]\w*)""")
_LOGIN = re.compile(r"--login|-[a-zA-Z]*l[a-zA-Z]*")


def interpreter_of(text: str, default: str = "") -> list[str]:
    """With its option. Only PBS has a `default`, for a script that names none."""
    first = text.partition("\n")[0]
    return first[2:].strip().split(maxsplit=1) if first.startswith("#!") else [default] * bool(default)


def shell_among(interpreter: list[str]) -> str:
    """Its kind, such as csh. Empty for another language."""
    return next((found[0] for found in map(_SHELL.match, map(os.path.basename, interpreter)) if found), "")


def is_shell_script(name: str, text: str) -> bool:
    """By its first line, or else by its name."""
    return "\0" not in text and bool(shell_among(interpreter_of(text, "sh" if SCRIPTS_SUFFIX.search(name) else "")))


def without_here_documents(code: str) -> str:
    kept, lines, ends = [], iter(code.split("\n")), set(map(str.strip, code.split("\n")))
    for line in lines:
        kept.append(line)
        for end in filter(ends.__contains__, HERE_DOCUMENT.findall(line)):  # unlike the shift in $((1<<bits))
            while next(lines, end).strip() != end:
                pass
    return "\n".join(kept)


def is_login(interpreter: list[str]) -> bool:
    return bool(shell_among(interpreter[:1]) and _LOGIN.fullmatch(interpreter[-1]))


def command_for(interpreter: list[str], script: str, modules_home: str = "") -> list[str]:
    """Without a login, whose variables go with the job. The shell first learns `module` from `modules_home`, if any."""
    if is_login(interpreter):
        option = interpreter[1].replace("--login", "-").replace("l", "")
        interpreter = interpreter[:1] + [option] * (option != "-")
    if not (modules_home and (shell := shell_among(interpreter))):
        return [*interpreter, script]
    start = shlex.quote(f"{modules_home}/init/{shell.replace('dash', 'sh')}")
    if shell.endswith("csh"):
        return [*interpreter, "-c", f"shift\nsource {start}\nsource {shlex.quote(script)}", script]
    return [*interpreter, "-c", f'. {start} || true\n. "$0"', script]
