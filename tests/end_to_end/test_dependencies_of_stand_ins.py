"""A dependency agrees with what the stand-ins show of the job that it names."""

from tests.end_to_end.test_directives import me  # noqa: F401
from tests.end_to_end.test_stand_ins import sh  # noqa: F401
from tests.support.command import shared_home  # noqa: F401
from tests.support.lab import wait_until

# ruff: noqa: F811


def test_a_removed_job_meets_the_dependencies_that_its_end_has_met(me, sh):
    array = int(sh("sbatch --parsable --wait -a 1-2 --wrap 'echo day >>restart'"))
    me("remove", str(array), str(array + 1))
    for words in (f"afterok:{array}", f"afterany:{array}_2"):
        assert sh(f"sbatch -Q --wait -d {words} -o seen --wrap 'cat restart'; cat seen; rm seen") == "day\nday"
    assert "no job" in sh(f"sbatch -d afternotok:{array} --wrap true", status=1)
    assert "no job 987654" in sh(f"sbatch -d afterok:{array}:987654 --wrap true", status=1)


def test_a_rescue_job_that_a_late_failure_has_missed_says_so_and_runs_when_submitted_again(sh):
    model = sh("sbatch --parsable --wrap 'echo job >result'")
    call = f"sbatch --parsable -d afternotok:{model} --wrap 'echo rescued >rescue'"
    rescue = sh(f"{call}; echo user >result")
    wait_until(lambda: not sh(f"squeue -h -j {model},{rescue}"), 300)
    assert f"job {model} reads FAILED only for its files" in sh(f"sacct -nP -o Reason -j {rescue}")
    assert sh(f"{call} --wait >/dev/null; cat rescue") == "rescued"
