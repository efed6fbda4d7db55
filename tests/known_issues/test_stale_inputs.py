"""Changes that a job of the stand-ins misses."""

import sys

from tests.end_to_end.test_directives import me  # noqa: F401
from tests.end_to_end.test_rivals import GATE, jobs  # noqa: F401
from tests.end_to_end.test_stand_ins import sh  # noqa: F401
from tests.known_issues.runner import known_issue
from tests.support.command import shared_home  # noqa: F401

# ruff: noqa: F811


@known_issue("chmod-hides-write-to-open-input")
def test_a_job_that_rewinds_an_input_fails_if_you_have_written_it_and_then_changed_its_mode(jobs):
    jobs.sh("echo old >obs")
    lines = "import os", "file = open('obs', 'rb', 0)", "file.read()", f"os.system('touch used; {GATE}')"
    (jobs.towline.cwd / "model.py").write_text("\n".join([*lines, "file.seek(0), file.read()"]))
    reader = jobs.submit(f"{sys.executable} -S model.py")
    jobs.await_file(reader, "used")
    jobs.sh('echo new >obs; touch note; until [ "$(stat -c %z obs)" != "$(stat -c %y obs)" ]; do chmod 600 obs; done')
    return jobs.outcome(jobs.let_end(reader))[0] == "FAILED"


@known_issue("follower-lacks-file-that-you-wrote-after-its-removal")
def test_a_follower_gets_a_file_that_you_wrote_after_its_running_predecessor_had_removed_it(jobs):
    jobs.sh("echo old >obs")
    first = jobs.submit(f"rm obs; touch used; {GATE}")
    jobs.await_file(first, "used"), jobs.sh("echo mine >obs")
    jobs.let_end(first)
    follower = jobs.sh(f"sbatch --parsable -d afterok:{first} --wrap 'cat obs; true'").strip()
    state, _ = jobs.outcome(jobs.await_end(follower))
    return state == "FAILED" or jobs.sh(f"cat slurm-{follower}.out") == "mine"


@known_issue("your-touch-fails-job-that-replaced-the-file")
def test_a_job_that_has_replaced_a_file_completes_if_you_only_touch_the_old_version(jobs):
    jobs.sh("echo 0 >state")
    jobs.await_end(job := jobs.submit("echo 1 >new; mv new state"))
    jobs.sh("touch state")
    return jobs.outcome(job)[0] == "COMPLETED"
