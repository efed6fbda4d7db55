"""Cells and shared windows give under each MPI what its own launcher gives, through moves."""

import json
import secrets
from pathlib import Path

import pytest

from tests.other_mpis.installations import MPIS
from tests.support.command import Command, shared_home
from tests.support.lab import wait_until

__all__ = ["shared_home"]

PROGRAM = Path(__file__).parents[1] / "fabric" / "programs" / "cells.c"
STEPS = 80


@pytest.mark.parametrize("name", MPIS)
def test_a_random_program_through_a_move(shared_home, tmp_path, name):
    user, stop = Command(shared_home, tmp_path / "run"), tmp_path / "stop"
    MPIS[name].build(PROGRAM, user.cwd, "-pthread")
    command = ["./model", str(len(name)), str(STEPS), f"cells-{secrets.token_hex(6)}"]
    expected = MPIS[name].run(user.cwd, 4, "sh", "-c", 'STOCK_CELL=2 exec "$@" >> all', "sh", *command)[1]["all"]
    options = ["-n", 4, "--ranks-per-cell", 2, "--env", f"STOP={stop}", "--env", "PACE_US=40000"]
    [job] = user("submit", *options, "--", *command).stdout.split()
    wait_until(lambda: status(user, job)["state"] not in ("queued", "starting"))
    wait_until(lambda: user("checkpoint", job) and "step 9," in user("logs", job).stdout)
    user("hold", job)
    wait_until(lambda: status(user, job)["state"] == "queued")
    stop.touch()
    user("release", job)
    user("wait", job)
    assert status(user, job)["incarnations"][-1]["resumed_from"]
    assert sorted(user("logs", job).stdout.splitlines()) == sorted(expected.decode().splitlines())


def test_a_swap_compares_the_whole_of_a_type_that_is_not_built_in(shared_home, tmp_path):
    """MPICH's own library refuses such types."""
    user = Command(shared_home, tmp_path / "run")
    MPIS[next(name for name in MPIS if "open" in name)].build(
        Path(__file__).with_name("programs") / "swaps.c", user.cwd
    )
    [job] = user("submit", "-n", 2, "--ranks-per-cell", 2, "--", "./model").stdout.split()
    user("wait", job)
    assert user("logs", job).stdout == "1 1 10 10\n"


def status(user, job):
    return json.loads(user("status", job, "--json").stdout)
