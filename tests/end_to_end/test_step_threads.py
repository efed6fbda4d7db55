"""How many threads a batch script's steps get, and the programs that it runs itself."""

import subprocess

import pytest

from tests.support.command import Command, shared_home  # noqa: F401

SHOW = "printenv OMP_NUM_THREADS"


@pytest.fixture
def me(shared_home, tmp_path):  # noqa: F811
    (tmp_path / "work").mkdir()
    return Command(shared_home, tmp_path / "work")


def printed(me, *lines, **env):
    (me.cwd / "job.slurm").write_text("\n".join(lines) + "\n")
    return me("run", "job.slurm", **env).stdout.split()


def test_a_step_has_a_thread_for_each_of_its_cores_unless_the_script_chooses(me):
    wanted = {
        f"srun -n 1 {SHOW}": "2",
        f"srun -n 1 -c 3 {SHOW}": "3",
        f"srun -n 1 -c 3 --export=NONE /usr/bin/{SHOW}": "3",
        f"srun -n 4 {SHOW} | uniq": "1",
        f"mpiexec -n 1 --depth 4 {SHOW}": "4",
        f"mpiexec -n 1 --map-by slot:PE=3 {SHOW}": "3",
        f"OMP_NUM_THREADS=2 srun -n 1 -c 4 {SHOW}": "2",
        f"export OMP_NUM_THREADS=${{OMP_NUM_THREADS:-1}}; srun -n 1 -c 4 {SHOW}": "1",
    }
    assert printed(me, "#!/bin/bash", "#SBATCH -n 2 -c 2", *wanted) == list(wanted.values())


def test_each_component_has_its_own_threads_unless_the_submitter_chooses(me):
    script = ("#!/bin/sh", "#SBATCH -n 1", "#SBATCH hetjob", "#SBATCH -n 1 -c 2", f"srun {SHOW} : {SHOW} | sort")
    assert printed(me, *script) == ["1", "2"]
    assert printed(me, *script, OMP_NUM_THREADS="1") == ["1", "1"]


@pytest.mark.parametrize(("shell", "is_set"), [("sh", "0${OMP_NUM_THREADS+1}"), ("csh", "$?OMP_NUM_THREADS")])
def test_the_threads_of_a_scripts_own_programs_do_not_follow_the_node(me, shell, is_set):
    source = b'#include <omp.h>\n#include <stdio.h>\nint main(void) { printf("%d\\n", omp_get_max_threads()); }'
    for name, flags in (("shared", []), ("static", ["-static"])):
        subprocess.run(["gcc", "-fopenmp", *flags, "-xc", "-", "-o", me.cwd / name], input=source, check=True)
    lines = [f"{first}./{name} | cat" for first in ("", "env OMP_NUM_THREADS=5 ") for name in ("shared", "static")]
    assert printed(me, f"#!/bin/{shell}", "#SBATCH -n 1 -c 3", f"echo {is_set}", *lines) == ["0", "3", "3", "5", "5"]
