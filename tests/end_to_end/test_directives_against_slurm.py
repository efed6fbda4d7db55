"""A script sees the variables, files and answers that a real Slurm gives it."""

import re

from tests.end_to_end.test_directives import completed, me  # noqa: F401
from tests.support.command import shared_home  # noqa: F401
from tests.support.slurm import slurm_clusters
from tests.support.slurm_answers import answer_of_slurm
from towline.batch.variables import WITHOUT_VALUE

# Those that name the cluster, its nodes or the account, or count its hardware threads.
OF_THE_CLUSTER = re.compile(
    r"NODELIST|NODENAME|TOPOLOGY_ADDR$|JOB_?ID|CPUS_(ON|PER)_NODE|_(USER|[UG]ID|HOST|DIR)$|CLUSTER"
)
NOT_ASKED_FOR = {"SLURM_CONF", "SLURM_NODE_ALIASES", "SLURM_GET_USER_ENV", *WITHOUT_VALUE}
SCRIPT = """#!/bin/bash
#SBATCH -p low -o out-%x-%3a.%% --mem=100
{}
  #SBATCH -J indented
env | grep ^SLURM > variables
#SBATCH -J late
scontrol show hostnames 'n[08-10],a[1-2]b[3,5],login'
scontrol show hostlist n09,n10,n12,m1,login,n01; scontrol show hostlistsorted n3,n1,n2
scontrol show job $SLURM_JOB_ID | grep -oE '\\b(JobName|JobState|TimeLimit|NumNodes|NumTasks|CPUs/Task)=\\S*' | head -6
squeue -h -j $SLURM_JOB_ID -o '%.9j|%4T|%t|%l|%D' | head -1; squeue -h -j $SLURM_JOB_ID -O Name,TimeLimit:.12 | head -1
TZ=IST-5:30 SLURM_TIME_FORMAT='%z %Z' SQUEUE_FORMAT='%j %e' squeue -h -j $SLURM_JOB_ID | head -1
srun printenv SLURM_NTASKS SLURM_NNODES | sort -u
echo trouble >&2
"""


def seen_in(directory):
    variables = dict(line.split("=", 1) for line in (directory / "variables").read_text().splitlines())
    values = {name: "" if OF_THE_CLUSTER.search(name) else value for name, value in variables.items()}
    if "SLURM_NTASKS" not in values:  # then it counts the node's hardware threads
        values["SLURM_TASKS_PER_NODE"] = ""
    return values, {path.name: path.read_text() for path in directory.glob("out-*")}


def under_slurm(top, scripts):
    with slurm_clusters(top, ["a"]) as clusters:
        for index, script in enumerate(scripts):
            (real := top / f"real{index}").mkdir()
            (real / "job.slurm").write_text(script)
            clusters["a"].run("sbatch", "--wait", "-D", real, real / "job.slurm")
            variables, files = seen_in(real)
            yield {name: value for name, value in variables.items() if name not in NOT_ASKED_FOR}, files


def test_a_script_sees_the_same(me, tmp_path):  # noqa: F811
    cases = [
        "#SBATCH -N2 -t 5",
        "#SBATCH --nodes 2 --tasks-per-node=2 -t 0-0:30 # the most\n#SBATCH --job 'spring tide' -e out-errors",
        "#SBATCH -N 2 -n 3 --ntasks-per-core=1\n\n##SBATCH -n 9\n#SBATCH\t-t 1:00:00 -m block",
        "#SBATCH -n 1 -c 2 --array=7 -A ocean --export=ALL,A=1 --time 10:00",
        "#SBATCH -N 1 -n 1 -t 5 --overcommit --open-mode=append",
    ]
    scripts = [SCRIPT.format(directives) for directives in cases]
    question = [scripts, OF_THE_CLUSTER.pattern, sorted(NOT_ASKED_FOR)]
    answers = answer_of_slurm("directives", question, lambda: list(under_slurm(tmp_path, scripts)))
    for index, (directives, (wanted, wanted_files)) in enumerate(zip(cases, answers, strict=True)):
        (me.cwd / "job.slurm").write_text(scripts[index])
        me("fetch", "--no-chain", *completed(me, "job.slurm"), ours := tmp_path / f"ours{index}")
        variables, files = seen_in(next(ours.rglob("variables")).parent)
        assert {name: variables.get(name) for name in wanted} == wanted, directives
        assert files == wanted_files, directives
        assert variables.keys() - wanted.keys() <= {"SLURM_JOB_START_TIME", "SLURM_JOB_END_TIME"}  # since Slurm 23
