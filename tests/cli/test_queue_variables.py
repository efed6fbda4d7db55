"""A queue's variable is true or refused by name, however a program comes to read it."""

import subprocess

import pytest

from tests.cli.test_needs import user  # noqa: F401

ASKING = """#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int count, char **words) {
    MPI_Init(0, 0);
    for (int at = 1; at < count; at++) {
        char name[80];
        sprintf(name, "SLURM_%s", words[at]);
        printf("%s%c", getenv(name) ?: "unset", at + 1 < count ? ' ' : '\\n');
    }
    return MPI_Finalize();
}"""
ALLOCATION = {
    **dict.fromkeys(("SLURM_JOB_ID", "SLURM_JOBID", "SLURM_STEP_ID", "SLURM_NTASKS", "SLURM_PROCID"), "64"),
    **dict.fromkeys(("SLURM_JOB_NODELIST", "SLURM_NODELIST"), "n[1-2]"),
    "SLURM_MEM_PER_NODE": "4096",
    "SLURM_TASKS_PER_NODE": "32(x2)",
    "SLURM_SUBMIT_DIR": "/begun/here",
}


def build(user, compiler="mpicc.mpich", source=ASKING):  # noqa: F811
    subprocess.run([compiler, "-x", "c", "-o", user.cwd / "ask", "-"], input=source, text=True, check=True)


@pytest.mark.parametrize("compiler", ["mpicc.mpich", "mpicc.openmpi"])
@pytest.mark.parametrize("env", [{}, ALLOCATION])
def test_those_that_say_which_work_to_do_are_true_and_a_probe_finds_no_queue(user, compiler, env):  # noqa: F811
    build(user, compiler)
    names = ["ARRAY_TASK_ID", "ARRAY_TASK_COUNT", "PROCID", "NTASKS", "LOCALID", "JOB_ID", "SUBMIT_DIR"]
    ids = user("submit", "-n", 2, "--array", "3-4", "--", "./ask", *names, **env).stdout.split()
    user("wait", *ids)
    for member, job in zip((3, 4), ids, strict=True):
        lines = [f"{member} 2 {rank} 2 0 unset {env.get('SLURM_SUBMIT_DIR', user.cwd)}" for rank in (0, 1)]
        assert user("logs", job).stdout.splitlines() == lines


@pytest.mark.parametrize(
    "command",
    [["./ask"], ["python3", "-c", "import os, sys; print(os.environ.get('SLURM_' + sys.argv[1], 'unset'))"]],
)
def test_one_that_stayed_behind_fails_the_job_that_asks_until_the_user_decides(user, command):  # noqa: F811
    build(user)
    command, name = ["-n", 1, "--", *command, "MEM_PER_NODE"], "SLURM_MEM_PER_NODE"
    assert f"--env {name}=VALUE" in user("run", *command, status=1, **ALLOCATION).stderr
    for option, printed in ((name, "4096\n"), (f"{name}=7", "7\n"), (f"{name}=", "unset\n")):
        assert user("run", "--env", option, *command, **ALLOCATION).stdout == printed
    assert user("run", *command).stdout == "unset\n"


def test_one_that_libraries_ask_for_too_is_looked_for_in_the_program(user):  # noqa: F811
    build(user, source=ASKING + 'const char *name = "SLURM_JOB_NODELIST";')
    assert "names the variable SLURM_JOB_NODELIST" in user("run", "-n", 1, "./ask", status=1, **ALLOCATION).stderr


def test_an_array_that_is_submitted_from_within_another_never_gives_all_members_one_index_unasked(user):  # noqa: F811
    def printed(*command):
        ids = user("submit", "-n", 1, "--array", "1-2", *command, **outer).stdout.split()
        user("wait", *ids)
        return [user("logs", job).stdout.strip() for job in ids]

    build(user)
    outer, named = {"SLURM_ARRAY_TASK_ID": "7"}, ["--", "printenv", "SLURM_ARRAY_TASK_ID"]
    assert "its own array or" in user("submit", "-n", 1, "--array", "1-2", *named, status=1, **outer).stderr
    assert printed("--env", "SLURM_ARRAY_TASK_ID", *named) == ["7", "7"]
    assert printed("--", "./ask", "ARRAY_TASK_ID") == ["1", "2"]
