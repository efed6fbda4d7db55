"""Whichever job of the stand-ins is asked about first, the directory gets each change of those before it once."""

import pytest

from tests.end_to_end.test_directives import me  # noqa: F401
from tests.end_to_end.test_no_rivals import after
from tests.end_to_end.test_rivals import GATE, jobs  # noqa: F401
from tests.end_to_end.test_stand_ins import sh  # noqa: F401
from tests.support.command import shared_home  # noqa: F401

# ruff: noqa: F811


def test_the_last_leg_of_an_array_brings_the_others_back_first(jobs):
    first = jobs.sh("sbatch --parsable -a 1-3%1 --wrap 'echo $SLURM_ARRAY_TASK_ID | tee -a obs >restart'")
    jobs.await_end(str(int(first) + 2))
    assert jobs.sh(f"sacct -n -o State -j {first}_3") == "COMPLETED"
    assert jobs.sh("cat obs restart").split() == ["old", "1", "2", "3", "3"]


@pytest.mark.parametrize("is_fetched", [False, True])
def test_a_follower_brings_the_changes_of_a_rerun(jobs, is_fetched):
    script = f"echo half >restart; echo one >>obs; {GATE}; test ! -e stop && echo whole >restart"
    first = jobs.sh(f"sbatch --parsable --wrap '{script}'")
    jobs.sh("touch ../stop"), jobs.towline("put", first, "../stop", "../go")
    assert jobs.outcome(first)[0] == "FAILED"
    rerun = jobs.let_end(jobs.towline("rerun", first).stdout.strip())
    follower = after(jobs, rerun, f"{GATE}; echo two >>obs")
    jobs.await_end(rerun)
    if is_fetched:
        jobs.towline("fetch", "--no-chain", rerun, ".")
    assert jobs.outcome(jobs.let_end(follower)) == ("COMPLETED", "")
    assert jobs.sh("cat obs restart").split() == ["old", "one", "two", "whole"]


def test_a_follower_brings_the_changes_of_a_job_that_the_stand_ins_do_not_know(jobs):
    (jobs.towline.cwd / "spin").write_text("#!/bin/sh\n#SBATCH -n 1\necho one >>obs; echo spun >restart; rm tool\n")
    follower = jobs.await_end(after(jobs, first := jobs.towline("submit", "spin").stdout.strip(), "echo two >>obs"))
    assert jobs.outcome(follower) == ("COMPLETED", "")
    assert jobs.sh("echo too[l]; cat obs restart").split() == ["too[l]", "old", "one", "two", "spun"]
    assert "only moves forwards" in jobs.towline("fetch", "--no-chain", first, ".", status=1).stderr
    assert jobs.sh("cat obs").split() == ["old", "one", "two"]


def test_a_folder_that_has_yet_to_come_back_was_not_removed_by_the_user(jobs):
    second = after(jobs, first := jobs.submit("mkdir made; echo 1 >made/a"), f"{GATE}; tar cf made.tar made")
    jobs.await_end(first), jobs.sh("touch notes")
    assert jobs.outcome(jobs.let_end(second)) == ("COMPLETED", "")
