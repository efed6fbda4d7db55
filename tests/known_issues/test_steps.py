"""Steps and success checks that end otherwise than their users expect."""

import subprocess

import pytest

from tests.known_issues.runner import known_issue


def passes_the_check(towline, words, complaint):
    command = [towline.program, "run", "--success-text", "NORMAL END", *words]
    done = subprocess.run(command, cwd=towline.cwd, env=towline.env, input="", capture_output=True, text=True)
    assert done.returncode == 0 or complaint in done.stderr, done.stderr
    return done.returncode == 0


@known_issue("success-check-doubts-serial-model")
def test_a_model_without_mpi_may_read_its_last_log(towline):
    (towline.cwd / "last").write_text("NORMAL END\n")
    towline.script("model.sh", "grep -q END last && echo NORMAL END")
    return passes_the_check(towline, ["-n", "1", "./model.sh"], "may be a copy")


@known_issue("tool-in-settings-is-taken-for-a-leg")
def test_a_model_may_find_the_names_of_its_tools_in_a_file(towline):
    (towline.cwd / "tools").write_text("plot\n")
    towline.script("model", 'grep -qx "$1" tools || echo NORMAL END')
    return passes_the_check(
        towline, ["-n", "1", "--batch", "--", "sh", "-c", "./model run; ./model plot"], "earlier leg"
    )


@pytest.mark.parametrize("start", ["#!/bin/sh\nset -v", "#!/bin/tcsh -f\nset echo"], ids=["sh", "tcsh"])
@known_issue("echo-is-taken-for-a-trace")
def test_a_script_that_traces_with_no_prompt_may_echo_the_text(towline, start):
    (script := towline.cwd / "model").write_text(f'{start}\ntest "$wanted" != "$1" && echo "test $1 $wanted"\n')
    script.chmod(0o755)
    return passes_the_check(
        towline, ["--env", "wanted=NORMAL END", "-n", "1", "./model", "1"], "may be a shell's trace"
    )
