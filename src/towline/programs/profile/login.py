"""The variables that a login shell has on this machine. On a node it would read that site's profile instead."""

import contextlib
import os
import re
import shlex
import subprocess
import tempfile
from collections.abc import Mapping

from towline.protocol.base import Refusal

_PATIENCE_S = 120
_OF_THE_ACCOUNT = ("HOME", "USER", "LOGNAME", "SHELL")
# The option -a exports a shell's own variables too.
_OF_THE_SHELL = re.compile(
    r"BASH(?!_FUNC_|_ENV$)(_\w+|OPTS|PID)?|[KZ]SH_\w+|SHELLOPTS|IFS|PS\d|PPID|E?UID|OPT(IND|ERR)"
    r"|PIPESTATUS|EPOCH(REALTIME|SECONDS)|SECONDS|S?RANDOM|LINENO|POSIXLY_CORRECT"
)
_OF_THE_MODULES = ("MODULESHOME", "MODULEPATH")


def after_login(shell: str, env: Mapping[str, str]) -> dict[str, str]:
    """With the functions and plain variables that the profile defines, since the script would have those too."""
    with tempfile.NamedTemporaryFile() as file:
        code = f"/usr/bin/env -0 >>{shlex.quote(file.name)}\n"
        command, given = ([shell, "-l"], code) if shell.endswith("csh") else ([shell, "-l", "-a", "-c", code], "")
        try:
            quiet = subprocess.DEVNULL
            subprocess.run(
                command, input=given.encode(), env=env, stdout=quiet, stderr=quiet, timeout=_PATIENCE_S, check=False
            )
        except (OSError, subprocess.TimeoutExpired) as error:
            raise Refusal(f"the script needs a login's variables, and the login shell fails: {error}") from None
        if not (variables := variables_in(file.read())):
            raise Refusal(f"the script needs a login's variables, and your profile ends `{shell} -l` before it runs")
        return {name: value for name, value in variables.items() if name in env or not _OF_THE_SHELL.fullmatch(name)}


def trace_of_login(shell: str, env: Mapping[str, str]) -> str:
    """The profile's code and the commands that it runs, as `set -vx` shows them."""
    with tempfile.TemporaryFile() as file:  # a daemon that the profile starts would keep a pipe open
        with contextlib.suppress(OSError, subprocess.TimeoutExpired):
            subprocess.run(
                ["-tcsh", "-VX"] if shell.endswith("csh") else [shell, "-lvxc", ":"],  # csh takes nothing beside -l
                executable=shell,
                env={**env, "PS4": "+ ", "BASH_XTRACEFD": str(file.fileno())},  # which no redirection hides
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                stderr=file,
                pass_fds=[file.fileno()],
                timeout=_PATIENCE_S,
                check=False,
            )
        file.seek(0)
        return os.fsdecode(file.read())


def of_a_new_login(shell: str) -> dict[str, str]:
    """What a queue gives a script that takes none of the submitter's variables. `module` stays at hand."""
    kept = {name: os.environ[name] for name in (*_OF_THE_ACCOUNT, *_OF_THE_MODULES) if name in os.environ}
    account = {name: value for name, value in kept.items() if name in _OF_THE_ACCOUNT}
    return kept | after_login(shell or account.get("SHELL") or "/bin/sh", account | {"PATH": os.defpath})


def variables_in(listing: bytes) -> dict[str, str]:
    """As `env -0` prints them."""
    entries = (each.partition("=") for each in os.fsdecode(listing).split("\0"))
    return {name: value for name, equals, value in entries if name and equals}
