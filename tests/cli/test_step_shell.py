"""`before` and `after` keep the functions that the submitter has exported, and mean the same with or without any."""

import subprocess

import pytest

from towline.pilot.node.scripts.step_shell import keeping_functions
from towline.protocol.jobs import Program

FUNCTION = {"BASH_FUNC_scale%%": "() { echo 7; }"}


@pytest.mark.parametrize(
    "command",
    [
        r'echo "a\nb" "c\td" "e\\\\f" "\0101"',
        r'echo -n one; echo -e two; echo; echo -n; echo "three\c" four',
        "IFS=,; echo a b {1,2} {1..3} '%s'; set -u; echo",
        "false; echo never",
        "echo $0 $#; x=$(false; echo never); echo $x",
        "# a comment\necho one\necho two",
    ],
)
def test_a_function_that_is_exported_changes_no_other_command(command):
    def result(env):
        shell = keeping_functions(Program(ranks=1, argv=["sh", "-e", "-c", command], executable="/bin/sh"), env)
        done = subprocess.run(shell.argv, executable=shell.executable, env=env, capture_output=True)
        return done.returncode, done.stdout

    assert result(FUNCTION) == result({})


def test_the_bash_scripts_that_a_step_starts_have_the_exported_functions(towline):
    (towline.cwd / "setup").write_text("scale > factor || true\n")
    towline.env |= FUNCTION
    towline(
        "run",
        "-n",
        1,
        "--before",
        "bash setup",
        "--after",
        r'bash -c scale >> factor; echo -n "8\n9" >> factor',
        "true",
    )
    assert (towline.cwd / "factor").read_text() == "7\n7\n8\n9"
