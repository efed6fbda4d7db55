"""Writes the stand-ins to a directory that the user chooses. Installing Towline itself shadows no command."""

import os
import shlex
import sys
from collections.abc import Sequence
from importlib import resources
from pathlib import Path

from towline.client.batch_jobs import SbatchJob, with_own_directives
from towline.client.workflows.commands import COMMANDS
from towline.host.disk import replace_file
from towline.host.home import Home
from towline.protocol.base import Refusal
from towline.protocol.queue_commands import REAL_QUEUE_VARIABLE

CYLC_RUNNER = "towline_runner"
_MARK = "written by `towline stand-ins`"
_COMMAND = """\
#!{shell}
# Towline's stand-in for Slurm's {name}, {mark}.
if [ -n "${variable}" ]; then  # the caller is a site's agent or a pilot, and needs the centre's own command
    set -f
    IFS=:
    for folder in $PATH; do
        real=${{folder:-.}}/{name}
        if [ -f "$real" ] && [ -x "$real" ] && ! command -p grep -qsF '{mark}' "$real"; then
            exec "$real" "$@"
        fi
    done
    echo "{name}: only Towline's stand-in is on PATH, and not the centre's command" >&2
    exit 127
fi
TOWLINE_HOME={home} exec {python} -P -m towline.cli.stand_ins {options} {name} "$@"
"""


def write_stand_ins(directory: Path, home: Home, own_options: Sequence[str] = ()) -> None:
    """They submit to the deployment in `home`, with these options of `towline submit` for every job."""
    with_own_directives(SbatchJob(command=sys.executable, batch=True, own_options=[*own_options]))
    quoted = {"home": str(home.path.absolute()), "python": sys.executable, "options": shlex.join(own_options)}
    quoted = {name: shlex.quote(text) for name, text in quoted.items()}
    # Dash drops exported functions, and each variable whose name is no identifier. With -p, bash passes them on unread.
    quoted["shell"] = "/bin/bash -p" if os.access("/bin/bash", os.X_OK) else "/bin/sh"
    files = {name: _COMMAND.format(name=name, mark=_MARK, variable=REAL_QUEUE_VARIABLE, **quoted) for name in COMMANDS}
    files[f"{CYLC_RUNNER}.py"] = (resources.files(__package__) / "cylc_runner.py").read_text()
    for path in (directory / name for name in files):
        if path.is_symlink() or (path.exists() and _MARK.encode() not in path.read_bytes()):
            raise Refusal(f"{path} exists, and is no stand-in of Towline's. Choose a directory of their own")
    directory.mkdir(parents=True, exist_ok=True)
    for name, text in files.items():
        replace_file(directory / name, text.encode(), 0o755 if name in COMMANDS else 0o644)
