"""Chooses the shell that runs the `before` and `after` commands."""

from collections.abc import Mapping

import msgspec

from towline.protocol.jobs import Program

# Where /bin/sh is not bash, a command should mean what it means with no function exported. So braces are not expanded,
# and `echo` is dash's. The option xpg_echo would not do: in POSIX mode it prints "-n".
_AS_DASH = (
    '[ /bin/sh -ef /bin/bash ] || { set +B; echo() { local IFS=" "; '
    """if [ "${1-}" = -n ]; then shift; printf %b "$*"; else printf '%b\\n' "$*"; fi; }; }; """
)


def keeping_functions(shell: Program, env: Mapping[str, str]) -> Program:
    """`shell` ends with `-c COMMAND`. dash would drop exported functions, even for a bash script that it starts."""
    if not any(name.startswith("BASH_FUNC_") for name in env):
        return shell
    name, *options, command = shell.argv
    return msgspec.structs.replace(shell, executable="/bin/bash", argv=[name, "--posix", *options, _AS_DASH + command])
