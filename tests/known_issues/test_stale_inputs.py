"""Changes that a job of the stand-ins misses."""

from tests.end_to_end.test_directives import me  # noqa: F401
from tests.end_to_end.test_rivals import GATE, jobs  # noqa: F401
from tests.end_to_end.test_stand_ins import sh  # noqa: F401
from tests.known_issues.runner import known_issue
from tests.support.command import shared_home  # noqa: F401

# ruff: noqa: F811


@known_issue("your-touch-fails-job-that-replaced-the-file")
def test_a_job_that_has_replaced_a_file_completes_if_you_only_touch_the_old_version(jobs):
    jobs.sh("echo 0 >state")
    jobs.await_end(job := jobs.submit("echo 1 >new; mv new state"))
    jobs.sh("touch state")
    return jobs.outcome(job)[0] == "COMPLETED"


@known_issue("pattern-from-a-command-hides-behind-another")
def test_a_pattern_that_a_command_prints_counts_beside_one_that_the_script_shows(jobs):
    jobs.sh("touch m1/a.nc; echo 'm1/*.nc' >wanted")
    job = jobs.submit(f"{GATE}; rm -f m1/*.tmp; cat $(cat wanted)")
    jobs.sh("touch m1/b.nc")
    return jobs.outcome(jobs.let_end(job))[0] == "FAILED"
