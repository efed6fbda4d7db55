"""The submitted directory only moves forwards, and what comes back to it never passes for the user's write."""

import pytest

from tests.end_to_end.test_directives import me, write  # noqa: F401
from tests.support.command import shared_home  # noqa: F401

# ruff: noqa: F811


def submit(me, code, *after, ending="afterok"):
    write(me, f"#!/bin/sh\n#SBATCH -n 1{f' -d {ending}:' * bool(after)}{':'.join(after)}\n{code}")
    return me("submit", "job.slurm").stdout.strip()


def test_an_old_leg_goes_only_to_another_directory(me):
    first = submit(me, "echo 1 >restart; touch log1")
    me("wait", second := submit(me, "echo 2 >restart", first))
    for choice in ([], ["--include", "restart"], ["-f"]):
        assert f"Fetch job {second} there" in me("fetch", first, ".", *choice, status=1).stderr
    assert not (me.cwd / "restart").exists()
    me("fetch", first, "../first"), me("fetch", second, ".")
    assert [(me.cwd / name).read_text() for name in ("../first/restart", "restart", "log1")] == ["1\n", "2\n", ""]


@pytest.mark.parametrize("ending", ["exit 1", "exit 0"])
def test_a_table_that_was_moved_away_does_not_come_back_with_its_writers(me, ending):
    (me.cwd / "table").write_text("head\n")
    members = [submit(me, f"echo {row} >>table") for row in "ab"]
    me("wait", mover := submit(me, f"mv table table.1; {ending}", *members), status=int(ending[-1]))
    for member in members:
        me("fetch", member, ".", status=1 - int(ending[-1]))  # one may go back to the legs before a failed job
    me("wait", last := submit(me, "echo c >>table", mover, ending="afterany"))
    assert me("cat", last, "table").stdout == "c\n"
