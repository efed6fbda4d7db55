"""Known issues of the stand-ins for Slurm's commands."""

from tests.end_to_end.test_directives import me  # noqa: F401
from tests.end_to_end.test_stand_ins import sh  # noqa: F401
from tests.known_issues.runner import known_issue
from tests.support.command import shared_home  # noqa: F401
from tests.support.lab import wait_until


def has_failed(run, jobs):
    wait_until(lambda: not run(f"squeue -h -j {jobs}"), 300)
    return "FAILED" in run(f"sacct -n -o State -j {jobs}")


@known_issue("equal-writes-hide-a-lost-update")
def test_two_jobs_add_the_same_to_a_counter(sh):  # noqa: F811
    sh("echo 0 >count")
    jobs = [sh("sbatch --parsable --wrap 'echo $(($(cat count) + 1)) >count'") for _ in range(2)]
    return has_failed(sh, ",".join(jobs)) or sh("cat count") == "2"


@known_issue("stand-in-job-misses-late-input")
def test_an_input_is_edited_after_the_submission(sh):  # noqa: F811
    job = sh("echo old >obs; sbatch --parsable --wrap 'cat obs >used'; echo new >obs")
    return has_failed(sh, job) or sh("cat used") == "new"
