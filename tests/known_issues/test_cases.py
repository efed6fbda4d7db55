"""Runs the scripts in `cases/`. Each shows one open bug on Towline's own programs, and leaves with its fix.

A case exits 0 if Towline does right, 1 if the bug shows, and 2 if it could not be set up. With CONTROL=1 it leaves its
trigger out. Any of them may miss its bug on a busy machine, so doing right is no failure here.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from tests.known_issues.runner import CASES, BugShows, case_names

LIMIT_S = 300
BUG_SHOWS = 1


def run_case(name, log):
    script = CASES / name / "run.sh"
    command = [script] if script.exists() else [sys.executable, script.with_name("case.py")]
    if os.getuid() == 0:  # some mount a file system that hangs, which no other test may see
        command = ["unshare", "--mount", *command]
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as home, log.open("w") as file:
        env = {name: value for name, value in os.environ.items() if not name.startswith(("TOWLINE_HOME", "XDG_"))}
        env |= {"HOME": home, "PYTHONPATH": str(CASES / "_lib"), "PYTHONDONTWRITEBYTECODE": "1"}
        env |= {"PATH": f"{Path(sys.executable).parent}:{env['PATH']}", "SLURM_CONF": os.devnull}
        env["TOWLINE_POLLS_ONLY"] = "1"  # a case chooses when its jobs' files come back
        command = ["timeout", "-k", "30", str(LIMIT_S), *command]
        return subprocess.run(command, stdin=subprocess.DEVNULL, stdout=file, stderr=file, env=env).returncode


@pytest.mark.parametrize(
    "name", [pytest.param(name, marks=pytest.mark.xfail(raises=BugShows, reason=name)) for name in case_names()]
)
def test_case(name, tmp_path):
    status = run_case(name, tmp_path / "log")
    print(said := (tmp_path / "log").read_text(errors="replace"))
    if status == BUG_SHOWS:
        raise BugShows(name)
    if status:
        pytest.skip(f"it could not be set up: {said[-300:]}")
