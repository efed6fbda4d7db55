"""The success check on scripts as a queue gets them: with directives, and so under Towline's starter."""

import subprocess

import pytest

from tests.end_to_end.test_directives import me  # noqa: F401
from tests.support.command import shared_home  # noqa: F401

# ruff: noqa: F811

MODEL = 'int puts(const char *); int main(int n, char **words) { puts(*words[1] == 49 ? "NORMAL END" : "BLEW UP"); }'
# It runs a static tool twice, as Python does `ldconfig`, whose bytes happen to hold the text.
DRIVER = """
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
    for (int i = 0; i < 2; i++) fork() ? wait(0) : execl("./static", "static", "2", NULL);
    puts("NORMAL END");
}
"""
TOOL = "int main(void) {}"


@pytest.mark.parametrize(
    ("script", "why"),
    [
        ("./model 1", ""),
        ("hostname; exec ./model 1", ""),
        ("./static 1 | cat; ./tool; ./tool", ""),
        ("./tool; ./static 1", ""),
        ("srun ./tool && echo NORMAL END", ""),
        ("#SBATCH -o logs/%x-%j.log -e /dev/null\ncd logs; srun ../tool; ../model 1", ""),
        ("echo waiting for NORMAL END; srun ./model 2", "only before"),
        ("./model 1 >prep.log; srun ./model 2 >model.log; tail *.log", "ran before its step"),
        ('srun ./model 2 >log; grep "NORMAL END" log; cat "$0"', "copy of a script"),
        ("set -x; srun ./model 2 >log; awk '\n/NORMAL END/ { n++ }' log", "a shell's trace"),
        ("./model 1 >prep.log; srun ./model 2 >model.log; ./model 2; tail *.log", "ran before its step"),
        ("./driver", ""),
        ("timeout 1000 ./static 1; timeout 1000 ./static 2", "ran 2 programs"),
        ("./model 1; ./model 2", "ran 2 programs"),
        ("./static 1; ./static 2", "ran 2 programs"),
        ("for leg in 1 2 3; do $PWD/static $leg; done | cat", "ran 3 programs"),
    ],
)
def test_a_script_passes_if_the_last_run_of_its_one_model_has(me, script, why):
    programs = [("model", MODEL), ("driver", DRIVER), ("static", MODEL, "-static"), ("tool", TOOL, "-static")]
    for name, code, *options in programs:
        subprocess.run(["cc", *options, "-xc", "-", "-o", me.cwd / name], input=code, text=True, check=True)
    (me.cwd / "job.sh").write_text(f"#!/bin/bash\n#SBATCH -n 1\n{script}\n")
    job = me("submit", "--success-text", "NORMAL END", "job.sh").stdout.strip()
    assert why in me("wait", job, status=int(bool(why))).stderr
