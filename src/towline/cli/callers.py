"""Tells whether the processes above this one may read the pipe that is its standard input.

A process is given as its folder in /proc.
"""

import contextlib
import os
import re
import stat
import sys
from pathlib import Path

from towline.programs.shell_text import COMMAND_START, SHELL, code_lines, read_script

_FIRST_PRIVATE = 10  # a shell keeps its own descriptors from this number on
_MAY_READ = re.compile(rf"{COMMAND_START}((read|mapfile|readarray|select|source)\b|\.[ \t])")
# A here-document on that very command, and its text up to the first expansion.
_HERE_DOCUMENT = re.compile(
    r"""(?i:submit)[\w"}]*[ \t](?:\\\n|>&|"[^"]*"|'[^']*'|[^;&|\n"'])*?<<-?[ \t]*["'\\]?(?P<end>[\w!-]+).*\n"""
    r"(?P<text>[^$`\\]*?)(?:[$`\\]|^\t*(?P=end)$)",
    re.MULTILINE,
)


def callers_with_stdin() -> list[Path] | None:
    """Nearest first, less wrappers such as `timeout`. None if that cannot be seen."""
    callers, process = list[Path](), Path(f"/proc/{os.getppid()}")
    try:
        while process.name != "0" and _has_stdin(process, stat.S_IRUSR):
            callers += [] if _is_wrapper(process, callers) else [process]
            process = _parent_of(process)
    except OSError:  # such as another user's process
        return callers or None
    return callers


def only_passes_it_on(process: Path, data: bytes | None = None) -> bool:
    """Whether it is a shell whose script reads nothing, or has the pipe only to give it to `submit`.

    dash opens a command's here-document itself, just as it does a loop's, so only its script tells them apart. Until
    the pipe's `data` is known, any of the here-documents that it gives to `submit` will do.
    """
    with contextlib.suppress(OSError):
        if re.fullmatch(SHELL, shell := _program(process)):
            script = _script_of(process)
            for found in _HERE_DOCUMENT.finditer(script) if shell == "dash" and _has_redirected(process) else ():
                if data is None or data.replace(b"\t", b"").startswith(os.fsencode(found["text"]).replace(b"\t", b"")):
                    return True
            return not any(map(_MAY_READ.search, code_lines(script)))
    return False


def has_child_writing_stdin(process: Path) -> bool:
    with contextlib.suppress(OSError):
        for child in (process / "task" / process.name / "children").read_text().split():
            with contextlib.suppress(OSError):
                if _has_stdin(Path("/proc", child), stat.S_IWUSR):
                    return True
    return False


def is_output_of(process: Path) -> bool:
    """Whether it is that process's stdout, or that of a shell in the pipeline which has redirected one step."""
    with contextlib.suppress(OSError):
        if os.readlink(process / "fd/1") == os.readlink("/proc/self/fd/0"):
            return True
        if re.fullmatch(SHELL, _program(process)) and _has_stdin(process, stat.S_IWUSR, _FIRST_PRIVATE):
            return not _is_above(process) and not _has_stdin(process, stat.S_IRUSR)
    return False


def _is_above(process: Path) -> bool:
    each = Path(f"/proc/{os.getppid()}")
    while each.name not in ("0", process.name):
        each = _parent_of(each)
    return each == process


def _has_stdin(process: Path, access: int, first: int = 0) -> bool:
    """A shell that redirects a builtin's input keeps its own under another number meanwhile."""
    own = os.fstat(0)
    for descriptor in (each for each in (process / "fd").iterdir() if int(each.name) >= first):
        with contextlib.suppress(OSError):
            if descriptor.lstat().st_mode & access and os.path.samestat(own, descriptor.stat()):
                return True
    return False


def _is_wrapper(process: Path, below: list[Path]) -> bool:
    """Whether it was started only to run the command below it."""
    command = _words(below[-1])[1:] if below else sys.argv[1:]
    ends_in_command = bool(command) and _words(process)[-len(command) :] == command
    return ends_in_command and not re.fullmatch(SHELL, _program(process))


def _private_descriptors(shell: Path) -> list[Path]:
    """The readable ones that are out of a script's reach: the script itself, and what a redirection has put aside."""
    return [
        each
        for each in (shell / "fd").iterdir()
        if int(each.name) >= _FIRST_PRIVATE and each.lstat().st_mode & stat.S_IRUSR
    ]


def _has_redirected(shell: Path) -> bool:
    names = set(map(os.path.basename, _words(shell)))
    return any(each.readlink().name not in names for each in _private_descriptors(shell))


def _script_of(shell: Path) -> str:
    """Its words, and the files that it runs."""
    files = filter(Path.is_file, _private_descriptors(shell))
    scripts = [read_script(each) for each in files if not each.lstat().st_mode & stat.S_IWUSR]
    words = _words(shell)[1:]
    if not scripts and _words(parent := _parent_of(shell)) == _words(shell):  # a subshell closes the script
        return _script_of(parent)
    if not scripts and not any(re.fullmatch(r"-\w*c\w*", word) for word in words):
        raise FileNotFoundError  # its commands come from a terminal, or from the pipe itself
    return "\n".join([*words, *scripts])


def _parent_of(process: Path) -> Path:
    return Path("/proc", (process / "stat").read_bytes().rpartition(b")")[2].split()[1].decode())


def _words(process: Path) -> list[str]:
    return os.fsdecode((process / "cmdline").read_bytes()).split("\0")[:-1]


def _program(process: Path) -> str:
    return (process / "exe").readlink().name
