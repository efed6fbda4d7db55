"""Crashes that end otherwise than under `mpiexec`."""

from pathlib import Path

from tests.known_issues.runner import known_issue
from tests.support.scenario import compile_into


@known_issue("crashed-thread-is-outrun", is_race=True)
def test_a_fault_in_one_thread_ends_the_process_before_another_can(towline):
    compile_into(towline.cwd, "gcc", Path(__file__).with_name("programs") / "outrun.c", "-pthread")
    towline.script("job.sh", "for try in 1 2 3 4 5; do ./model; echo $?; done")
    return towline("run", "-n", 1, "--batch", "job.sh").stdout.split() == ["139"] * 5
