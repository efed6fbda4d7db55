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
