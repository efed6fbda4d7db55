"""Steps and success checks that end otherwise than their users expect."""

import subprocess

from tests.known_issues.runner import known_issue


@known_issue("success-check-doubts-serial-model")
def test_a_model_without_mpi_may_read_its_last_log(towline):
    (towline.cwd / "last").write_text("NORMAL END\n")
    towline.script("model.sh", "grep -q END last && echo NORMAL END")
    command = [towline.program, "run", "-n", "1", "--success-text", "NORMAL END", "./model.sh"]
    done = subprocess.run(command, cwd=towline.cwd, env=towline.env, input="", capture_output=True, text=True)
    assert done.returncode == 0 or "may be a copy" in done.stderr
    return done.returncode == 0
