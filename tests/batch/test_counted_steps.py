"""A count of a node's cores is followed from script to script."""

import subprocess

import pytest

from towline.batch.counted_steps import counted_among, counted_steps
from towline.batch.makefiles import as_shell
from towline.programs.launches import launches_in


def fails(job, other, ranks=1):
    steps = counted_steps({"/a/job": job, "/a/other": other}, ["RANKS"], has_tasks=False)
    launcher = "srun" if "srun" in job + other else "mpiexec"
    return bool(counted_among(steps, [launcher, "-n", str(ranks), "./model"], ranks, cores=[2, 2]))


@pytest.mark.parametrize(
    ("job", "other"),
    [
        ("./other", "mpiexec -n $(nproc) ./model >log 2>&1"),
        ("sbatch other; bash other", "N=$SLURM_CPUS_ON_NODE\nsrun --ntasks=$N ./model; sbatch job"),
        ('. "$(dirname $0)/other"\nmpirun -np $NP ./model', "export NP=`nproc`"),
        ("export NP=$(nproc)\n./other", 'srun -n"$NP" ./model'),
        ("time ./other x $SLURM_CPUS_ON_NODE", "N=$2\n$MPIRUN -np $N ./model"),
        ("./other", "mpiexec -n ${1:-$(nproc)} ./model"),
        ("run() {\n mpiexec -n $1 ./model\n}\nrun $(nproc)", ""),
        ("csh other", "set n = `nproc`\nmpirun -np $n ./model"),
        ("./other", '#!/bin/python\nn = environ["SLURM_CPUS_ON_NODE"]\nrun(["srun", "-n", n, "./model"])'),
        ("./other", '#!/bin/python\nsystem(f"mpiexec -n {len(os.sched_getaffinity(0))} ./model")'),
    ],
)
def test_a_count_of_cores_is_found(job, other):
    assert fails(job, other) and not fails(job, other, ranks=3)


@pytest.mark.parametrize(
    ("job", "other"),
    [
        (". ./other\nmpiexec -n 1 ./model", "export MAKEFLAGS=-j$(nproc)"),
        ("./other\nN=$SLURM_NNODES\nmpiexec -n $N ./model", "N=$(nproc); make -j $N"),
        ("N=$(nproc)\n./other", "N=$SLURM_NNODES\nmpiexec -n $N ./model"),
        ("./other $SLURM_NNODES", "mpiexec -n ${1:-$(nproc)} ./model"),
        ("NP=1 ./other", "mpiexec -n ${NP:-$(nproc)} ./model"),
        ("./other", "case $HOST in\nlaptop) mpirun -np $(nproc) ./model;;\n*) mpirun -np 1 ./model;;\nesac"),
        ("./other", "case $HOST in\nlaptop) N=$(nproc);;\n*) N=1;;\nesac\nmpirun -np $N ./model"),
        ("./other", 'if [ -n "$SLURM_JOB_ID" ]; then N=$A; else N=$(nproc); fi\nsrun -n $N ./model'),
        ("./other", "tests() { mpiexec -n $(nproc) ./check; }\nsrun -n $A -c $(nproc) ./model"),
        ("./other", "srun -n $A ./model -n $(nproc)"),
        ("./other -n 1", "N=$(nproc)\nwhile getopts n: o; do N=$OPTARG; done\nsrun -n $N ./model"),
        ("./other", "mpiexec -n ${RANKS:-$(nproc)} ./model"),
        ("./other 1", '#!/bin/python\nn = argv[1] if argv[1:] else cpu_count()\nrun(["srun", "-n", n, "./model"])'),
        ("if [ -d /data ]; then mpiexec -n $SLURM_NNODES ./model; else ./other; fi", "mpiexec -n $(nproc) ./model"),
        ("./other", "[ $LAPTOP ] && mpirun -np $(nproc) $EXE || srun -n $A $EXE"),
        ("./other", 'N=$(nproc); [ "$A" -a -n "$N" ] && $HEAD -n $N; srun -n $A $EXE'),
    ],
)
def test_other_uses_of_the_cores_fail_no_step(job, other):
    assert not fails(job, other)


def test_a_step_with_no_count_is_not_that_line():
    steps = counted_steps({"job": "[ $A ] && mpirun -np $(nproc) ./model || srun ./model"}, has_tasks=False)
    assert steps and not counted_among(steps, ["srun", "./model"], 1, cores=[1])


def test_a_product_may_have_the_cores_of_all_nodes():
    assert fails("./other", "C=$(nproc)\nmpiexec -n $((C * SLURM_NNODES)) ./model", ranks=4)


@pytest.mark.parametrize(
    ("job", "makefile", "is_counted"),
    [
        ("make run", "run:\n\t@mpiexec -n $(SLURM_CPUS_ON_NODE) ./model", True),
        ("make", "run: ; mpiexec -n $$(nproc) ./model", True),
        ("make", "RUN = mpiexec -np $(NP)\nNP := $(shell nproc)\nEXE = ./model\nrun:\n\t$(RUN) $(EXE)", True),
        ("make", "NP ?= ${SLURM_CPUS_ON_NODE}\nrun:\n\tmpiexec -n $(NP) \\\n\t  ./model", True),
        ("make NP=$(nproc)", "NP = 1\nrun:\n\tmpiexec -n $(NP) ./model", True),
        ("export NP=$(nproc); make", "run:\n\tmpiexec -n $(NP) ./model", True),
        ("make", "include rules.mk\nrun:\n\tmpiexec -n $(CORES) ./model", True),
        ("make NP=1", "NP := $(shell nproc)\nrun:\n\tmpiexec -n $(NP) ./model", False),
        ("export NP=$SLURM_NNODES; make", "NP ?= $(shell nproc)\nrun:\n\tmpiexec -n $(NP) ./model", False),
        ("make -j $(nproc)", "NP = 1\nrun:\n\tmpiexec -n $(NP) ./model", False),
        ("make", "run:\n\tmpiexec -n 1 ./model\ncheck:\n\tmpiexec -n $(shell nproc) ./check", False),
        ("make", "ifdef CI\nNP = 1\nelse\nNP = $(shell nproc)\nendif\nrun:\n\tmpiexec -n $(NP) ./model", False),
    ],
)
def test_a_count_is_followed_through_a_makefile(job, makefile, is_counted):
    recipes = {"/a/Makefile": as_shell(makefile, job), "/a/rules.mk": as_shell("CORES != nproc")}
    steps = counted_steps({"/a/job": job}, (), recipes, has_tasks=False)
    assert bool(counted_among(steps, ["mpiexec", "-np", "1", "./model"], 1, cores=[1])) == is_counted


@pytest.mark.parametrize(
    ("line", "variable", "job", "is_counted"),
    [
        ("mpiexec -n %s ./model", "SLURM_CPUS_ON_NODE", "./driver", True),
        ("mpiexec -n $SLURM_CPUS_ON_NODE ./model%s", "OPTIONS", "./driver", True),
        ("mpiexec -n %s ./model", "SLURM_NNODES", "./driver", False),
        ("mpiexec -n %s", "SLURM_CPUS_ON_NODE", "./driver --check; mpiexec -n $SLURM_NNODES ./model", False),
    ],
)
def test_and_into_a_compiled_program(tmp_path, line, variable, job, is_counted):
    source = f'int main() {{ char line[99]; sprintf(line, "{line}", getenv("{variable}")); return system(line); }}'
    source = f"#include <stdio.h>\n#include <stdlib.h>\n{source}"
    subprocess.run(["cc", "-xc", "-", "-o", driver := tmp_path / "driver"], input=source, text=True, check=True)
    steps = counted_steps({"/a/job": job}, binaries={str(driver): launches_in(driver)}, has_tasks=False)
    assert bool(counted_among(steps, ["mpiexec", "-n", "1", "./model"], 1, cores=[1])) == is_counted


def test_also_if_it_has_each_word_apart(tmp_path):
    source = 'int main() { execlp("srun", "srun", "-n", getenv("SLURM_CPUS_ON_NODE"), "./model", NULL); }'
    source = f"#include <stdlib.h>\n#include <unistd.h>\n{source}"
    subprocess.run(["cc", "-xc", "-", "-o", driver := tmp_path / "driver"], input=source, text=True, check=True)
    steps = counted_steps({"/a/job": "./driver"}, binaries={str(driver): launches_in(driver)}, has_tasks=False)
    assert counted_among(steps, ["srun", "-n", "1", "./model"], 1, cores=[1])


CORES, RUN = "NP = $(shell nproc)\n", "\n\t@mpiexec -n $(NP) ./model\n"
CHECK = "check:\n\tmpiexec -n 1 ./model\n"


@pytest.mark.parametrize(
    ("job", "makefile", "is_counted"),
    [
        ("make grid", f"{CORES}grid: NP = 1\ngrid bench:{RUN}", False),
        ("make bench", f"{CORES}grid: NP = 1\ngrid bench:{RUN}", True),
        ("make $1", f"{CORES}grid: NP = 1\ngrid bench:{RUN}", False),
        ("make grid", f"{CORES}grid: export NP := 1\ngrid: run\nrun:{RUN}", False),
        ("make grid", f"{CORES}grid: NP = $(SLURM_NNODES)\ngrid: run\nrun:{RUN}", False),
        ("make grid", f"{CORES}N ?= $(NP)\ngrid: NP = 1\ngrid:\n\tmpiexec -n $(N) ./model", False),
        ("make grid run", f"{CORES}grid: NP = 1\ngrid:\n\tmpiexec -n $(NP) ./grid\nrun:{RUN}", True),
        ("make run", f"NP = 1\nifdef BIG\nrun: {CORES}endif\nrun:{RUN}", False),
        ("make a.nc", f"{CORES}%.nc: NP = 1\n%.nc:{RUN}", False),
        ("make a.nc", f"{CORES}%.nc: NP = 1\na.nc:{RUN}", False),
        ("make small", f"{CORES}include rules.mk\nsmall large:{RUN}", False),
        ("make bench", f"NP = 1\nbench: {CORES}grid bench:{RUN}", True),
        ("make grid", f"NP = 1\nbench: {CORES}grid bench:{RUN}", False),
        ("make bench NP=1", f"bench: {CORES}bench:{RUN}", False),
        ("make -j $(nproc) run >log", f"{CORES}.PHONY: check run\n{CHECK}run:{RUN}", True),
        ("make", f"{CORES}all: run\n{CHECK}run:{RUN}", True),
        ("make", f"{CORES}all:\n\t$(MAKE) run\n{CHECK}run:{RUN}", True),
        ("make", f"{CORES}.DEFAULT_GOAL := run\nall:\n{CHECK}run:{RUN}", True),
        ("make", f"{CORES}{CHECK}run:{RUN}", False),
        ("make check", f"{CORES}run:{RUN}{CHECK}", False),
        ("make $GOAL", f"{CORES}run:{RUN}{CHECK}", False),
        ("make run-a", f"{CORES}all:\nrun-%: go-%\n\t@:\ngo-a:{RUN}", True),
        ("make run", f"{CORES}all:\ndefine go{RUN}endef\nrun:\n\t$(go)", True),
        ("make check run", f"{CORES}run:{RUN}check:\n\tmpiexec -n 1 ./model --self-test", True),
    ],
)
def test_it_matters_which_targets_the_job_makes(job, makefile, is_counted):
    rules = "small: NP = 1" if "include" in makefile else ""
    recipes = {"/a/Makefile": as_shell(makefile, job, [rules]), "/a/rules.mk": as_shell(rules, job, [makefile])}
    steps = counted_steps({"/a/job": job}, (), recipes, has_tasks=False)
    assert bool(counted_among(steps, ["mpiexec", "-n", "1", "./model"], 1, cores=[1])) == is_counted


def test_a_line_that_spells_its_ranks_out_excuses_only_its_own_calls():
    other = "mpiexec -n 1 ./model --self-test\nmpiexec -n $(nproc) ./model"
    steps = counted_steps({"/a/job": "./other", "/a/other": other}, has_tasks=False)
    assert counted_among(steps, ["mpiexec", "-n", "1", "./model"], 1, cores=[1])
    assert not counted_among(steps, ["mpiexec", "-n", "1", "./model", "--self-test"], 1, cores=[1])
