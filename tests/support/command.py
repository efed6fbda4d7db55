"""Runs the `towline` command as a user would."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.patience import run_patiently

TOWLINE = Path(sys.executable).with_name("towline")


class Command:
    def __init__(self, home, cwd, program=TOWLINE):
        self.home, self.cwd, self.program = home, cwd, program
        self.env = {**os.environ, "TOWLINE_HOME": str(home), "XDG_STATE_HOME": str(cwd.parent / "state")}

    def __call__(self, *words, status=0, input="", **env):
        done = run_patiently([self.program, *map(str, words)], 200, input, cwd=self.cwd, env={**self.env, **env})
        assert status in (None, done.returncode), f"towline {words} gave {done.returncode}:\n{done.stderr}"
        assert "Traceback" not in done.stderr
        return done

    def script(self, name, text):
        (self.cwd / name).write_text(f"#!/bin/sh\n{text}\n")
        (self.cwd / name).chmod(0o755)


@pytest.fixture
def towline(tmp_path):
    """Its home starts empty, and its directory is `towline.cwd`."""
    (tmp_path / "work").mkdir()
    command = Command(tmp_path / "home", tmp_path / "work")
    yield command
    command("down")


@pytest.fixture(scope="module")
def shared_home(tmp_path_factory):
    """A deployment on this machine, for tests that only run jobs on it."""
    top = tmp_path_factory.mktemp("deployment")
    (top / "empty").mkdir()
    command = Command(top / "home", top / "empty")
    command("submit", "-n", 1, "true")
    yield command.home
    command("down")


def run_stock(directory, ranks, argv):
    """What the program prints under stock mpiexec."""
    command = ["mpiexec.mpich", "-hosts", "127.0.0.1", "-iface", "lo", "-n", str(ranks), *argv]
    env = {**os.environ, "PWD": str(directory), "UCX_TLS": "self,sm"}
    return subprocess.check_output(command, cwd=directory, env=env, stdin=subprocess.DEVNULL, text=True, timeout=100)
