"""Commands that travel although no script of the job names them, since it may well run them all the same.

A name can be computed, or stand in a Makefile, a module or a compiled program. A site's build of any other command must
be the submitter's (pilot/software/sites_files.py), so these are what lets ordinary jobs run on another distribution.
"""

import contextlib
import functools
import os
import re
from collections.abc import Iterable, Iterator
from pathlib import Path

from towline.host.clock import now_s
from towline.host.fingerprint import build_of
from towline.programs.mentions import constants_of
from towline.protocol.software import MACHINES_COMMAND, SITES_COMMAND, name_hash

# Each needs nothing but its libraries, or one of the shells.
STANDARD_COMMANDS = """
    sh bash [ arch base64 basename cat chgrp chmod chown cksum comm cp csplit cut date dd df dirname du echo env expand
    expr false fmt fold head id install join link ln logname ls md5sum mkdir mkfifo mktemp mv nice nl nohup nproc numfmt
    od paste printenv printf pwd readlink realpath rm rmdir seq sha1sum sha256sum sha512sum shuf sleep sort split stat
    stty sum sync tac tail tee test timeout touch tr true truncate tsort tty uname unexpand uniq unlink wc whoami yes
    awk sed grep egrep fgrep find xargs cmp diff tar gzip gunzip zcat bzip2 bunzip2 bzcat xz unxz xzcat unzip
    bc flock getopt hostname kill make rev setsid which
""".split()  # noqa: SIM905
_STARTS_COMMANDS = re.compile(
    rb"(system|popen|exec[lv]p?e?|posix_spawnp?|_gfortran_(system|execute_command_line)\w*|for_execute\w+)\0"
)
_SYMBOLS_WITHIN_BYTES = 4 << 20  # the loader's table of names comes early in a file
_FIRST_WORD = re.compile(rb"(?<=[^ -~]|[;|&(`/]) {0,4}([\w.+-]{2,40})(?=[ \0])")
_IN_CODE = re.compile(
    r"""(?m)(?:^|[;&|(`]|:-|\b(?:if|then|else|do|time|exec|xargs) )[ \t"']*([\w.+-]{2,40})(?![\w.+/=-])"""
)
_NEEDS_MODULES = re.compile(r"(python|perl)[\d.]*")
_MOST_S = 5.0


def starts_commands(binary: Path) -> bool:
    with open(binary, "rb") as file:
        return bool(_STARTS_COMMANDS.search(file.read(_SYMBOLS_WITHIN_BYTES)))


def commands_in_binary(path: Path) -> list[str]:
    """The words that stand where a command would, in a program that can start commands."""
    if not starts_commands(path):
        return []
    return _that_may_travel(map(os.fsdecode, set(_FIRST_WORD.findall(b"\0" + constants_of(str(path))))))


@functools.lru_cache(maxsize=128)
def commands_in_code(code: str) -> list[str]:
    """The same for shell code, in which a variable's value may begin with a command too."""
    return _that_may_travel(set(_IN_CODE.findall(code)))


def _that_may_travel(words: Iterable[str]) -> list[str]:
    return sorted(
        word for word in words if not any(k.fullmatch(word) for k in (_NEEDS_MODULES, SITES_COMMAND, MACHINES_COMMAND))
    )


def describe_commands(folders: Iterable[str]) -> dict[bytes, list[bytes]]:
    """The builds of the commands in these folders, by the hash of each name, and of the name that a link leads to."""
    builds: dict[bytes, set[bytes]] = {}
    end_s = now_s() + _MOST_S
    for entry in _entries(dict.fromkeys(map(os.path.realpath, filter(os.path.isabs, folders)))):
        with contextlib.suppress(OSError):
            if entry.is_file() and os.access(entry.path, os.X_OK):
                real = os.path.realpath(entry.path) if entry.is_symlink() else entry.path
                for name in {entry.name, os.path.basename(real)}:
                    known = builds.setdefault(name_hash(name), set())
                    if now_s() < end_s:  # a name with no build is one that no site's command can be shown to equal
                        known.add(build_of(real))
    return {name: sorted(known) for name, known in sorted(builds.items())}


def _entries(folders: Iterable[str]) -> Iterator[os.DirEntry[str]]:
    for folder in folders:
        with contextlib.suppress(OSError):
            yield from list(os.scandir(folder))
