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
def test_those_that_say_which_work_to_do_are_true(user, compiler, env):  # noqa: F811
    build(user, compiler)
    names = ["ARRAY_TASK_ID", "ARRAY_TASK_COUNT", "PROCID", "NTASKS", "LOCALID", "JOB_ID", "SUBMIT_DIR"]
    ids = user("submit", "-n", 2, "--array", "3-4", "--", "./ask", *names, **env).stdout.split()
    user("wait", *ids)
    for member, job in zip((3, 4), ids, strict=True):
        outer = f"{env.get('SLURM_JOB_ID', 'unset')} {env.get('SLURM_SUBMIT_DIR', user.cwd)}"
        lines = [f"{member} 2 {rank} 2 {rank} {outer}" for rank in (0, 1)]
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


@pytest.mark.parametrize("compiler", ["mpicc.mpich", "mpicc.openmpi"])
def test_the_id_and_the_nodes_are_true_by_any_name_in_a_batch_script_and_within_an_allocation(user, compiler):  # noqa: F811
    build(user, compiler)
    (user.cwd / "ask.py").write_text("import os, sys; print(*(dict(os.environ)['SLURM_' + a] for a in sys.argv[1:]))")
    names = "JOB_ID JOB_NODELIST TASKS_PER_NODE"
    (user.cwd / "job.sh").write_text(f"#!/bin/sh\npython3 ask.py {names}\nsrun ./ask {names}\ncat $PBS_NODEFILE\n")
    [job] = user("submit", "-n", 2, "--batch", "job.sh", **ALLOCATION).stdout.split()
    user("wait", job)
    assert user("logs", job).stdout == f"{job} rank-0 2\n" * 3 + "rank-0\n" * 2
    for command in (["./ask"], ["python3", "ask.py"]):
        assert user("run", "-n", 2, *command, *names.split(), **ALLOCATION).stdout == "64 rank-0 2\n" * 2
    apart = user("run", "-n", 2, "--ranks-per-cell", 1, "./ask", *names.split(), "LOCALID", **ALLOCATION)
    assert apart.stdout == "64 rank-[0-1] 1(x2) 0\n" * 2


@pytest.mark.parametrize("name", ["JOB_ID", "NODELIST"])
def test_under_a_key_the_program_fails_by_asking_for_them_and_its_mpi_does_not(user, name):  # noqa: F811
    build(user, "mpicc.openmpi")
    assert user("run", "-n", 2, "--key", f"without {name}", "./ask", "NTASKS", **ALLOCATION).stdout == "2\n2\n"
    failed = user("run", "-n", 2, "--key", name, "./ask", name, status=1, **ALLOCATION)
    assert f"--env SLURM_{name}=VALUE" in failed.stderr


@pytest.mark.parametrize("options", [[], ["--key", "probe"], ["--batch"]])
def test_a_part_of_an_mpi_finds_no_queue(user, options):  # noqa: F811
    probe = '#include <stdlib.h>\nint probe(void) { return getenv("SLURM_JOBID") || getenv("SLURM_NODELIST"); }'
    command = ["cc", "-shared", "-fPIC", "-x", "c", "-o", user.cwd / "mca_ess_slurm.so", "-"]
    subprocess.run(command, input=probe, text=True, check=True)
    code = "import ctypes; print(ctypes.CDLL('./mca_ess_slurm.so').probe())"
    assert user("run", "-n", 1, *options, "python3", "-c", code, **ALLOCATION).stdout == "0\n"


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
