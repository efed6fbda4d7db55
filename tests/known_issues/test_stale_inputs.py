"""Changes that a job of the stand-ins misses."""

from tests.end_to_end.test_directives import me  # noqa: F401
from tests.end_to_end.test_rivals import GATE, jobs  # noqa: F401
from tests.end_to_end.test_stand_ins import sh  # noqa: F401
from tests.known_issues.runner import known_issue
from tests.store.test_removal_times import follower_of_a_removal_of_appended_lines
from tests.support.command import shared_home  # noqa: F401

# ruff: noqa: F811


@known_issue("your-touch-fails-job-that-replaced-the-file")
def test_a_job_that_has_replaced_a_file_completes_if_you_only_touch_the_old_version(jobs):
    jobs.sh("echo 0 >state")
    jobs.await_end(job := jobs.submit("echo 1 >new; mv new state"))
    jobs.sh("touch state")
    return jobs.outcome(job)[0] == "COMPLETED"


@known_issue("follower-lacks-table-that-you-wrote-after-its-removal")
def test_a_follower_gets_a_table_that_you_began_anew_while_its_remover_ran():
    def write(queue, first):
        queue.bring_back(first, ("append", "d/a", "row"))
        queue.directory.rewrite("d/a", "mine")

    return follower_of_a_removal_of_appended_lines(write) == ["mine"]
