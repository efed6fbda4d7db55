"""Each row of the table of `sbatch`'s options changes a job as it does under a real Slurm.

The real jobs run in a private cluster. Towline's side is worked out by the code that its jobs use, with no job.
"""

import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.end_to_end.test_directives_against_slurm import NOT_ASKED_FOR, OF_THE_CLUSTER
from tests.support.lab import wait_until
from tests.support.slurm import slurm_clusters
from tests.support.slurm_answers import answer_of_slurm
from towline.batch.arrays import parse_array
from towline.batch.directives import directives_in, read_directives
from towline.batch.launchers.launcher_flags import Allocation, CannotHonour, read_request
from towline.batch.launchers.slots import choose_slots
from towline.batch.plan import programs_for, queue_job
from towline.batch.slurm import OPTIONS
from towline.batch.variables import file_name, script_variables
from towline.batch.whole_nodes import WholeNodes
from towline.protocol.base import Refusal
from towline.protocol.jobs import JobSpec, Program
from towline.protocol.queue_nodes import nodes_of

# Each is a probe of its first option.
PROBES = [
    *("--nodes=2", "--ntasks=3", "--ntasks-per-node=2 -N2", "--cpus-per-task=2", "-c2 -N2", "--overcommit -N1 -n5"),
    *("--sockets-per-node=1 -N2", "--cores-per-socket=2", "--cores-per-socket=2 -N2", "--cores-per-socket=2 -N1 -n3"),
    *("--threads-per-core=2 -N2", "--threads-per-core=1", "-B 1:2:2", "-B *:2 -N2", "--mincpus=4", "--mincpus=4 -N2"),
    *("--hint=nomultithread", "--hint=nomultithread -N2", "--hint=multithread -N2", "--hint=compute_bound -n2"),
    *(
        "--ntasks-per-socket=2 -N1",
        "--ntasks-per-core=1 -N1",
        "--exclusive -N1",
        "--exclusive -n2",
        "--nodelist=n[0-1]",
    ),
    *("--nodefile=../hosts -N1", "--mem=100", "--mem-per-cpu=50", "--job-name=tide", "--array=7", "--time=5"),
    *("--signal=USR1@10", "--dependency=singleton -J own", "--export=ALL,A=1", "--output=%x.log", "--error=%x.log"),
    *("--input=/dev/null", "--open-mode=append", "--chdir=.", "--wait", "--parsable", "--quiet", "--verbose"),
    *("--ignore-pbs\n#PBS -l nodes=2:ppn=2", "--account=sea\n#PBS -l select=2:ncpus=4:mpiprocs=2", "--partition=low"),
    *("--qos=normal", "--reservation=ours", "--constraint=", "--prefer=", "--exclude=n0", "--switches=1", "--tmp=0"),
    *("--time-min=1", "--deadline=now+9hours", "--delay-boot=1", "--wait-all-nodes=1", "--licenses=sea", "--nice=1"),
    *("--contiguous", "--oversubscribe", "--spread-job", "--use-min-nodes", "--gres=none", "--begin=now"),
    *("--mail-type=END", "--mail-user=nobody", "--requeue", "--no-requeue", "--no-kill", "--kill-on-invalid-dep=yes"),
    *("--distribution=cyclic -N2 -n4", "--mem-bind=none", "--cpu-freq=low", "--network=x", "--profile=none"),
    *("--comment=x", "--wckey=x", "--core-spec=1", "--get-user-env", "--propagate=STACK"),
]
REFUSED = ["--gpus=1", "--hold", "--test-only", "--container=x", "--bb=x", "--export-file=x", "--uid=1"]
WRAP = "--wrap=true"  # as a directive it does nothing
CLUSTERS = "--clusters=a"  # the only row that is not compared: Slurm takes it only with a database
# These say how to bind or account, or count the node's hardware threads.
UNCOMPARED = re.compile(r"_(MEM_BIND\w*|CPU_FREQ_REQ|NETWORK|PROFILE|QOS|(START|END)_TIME)$|^SLURM_TASKS_PER_NODE")
STEPS = ["srun", "srun --overlap -c1"]  # without that flag it may sleep for minutes, if the first is still ending
SCRIPT = "#!/bin/sh\n#SBATCH -p low\n#SBATCH {}\nenv | grep ^SLURM >variables\n"
SCRIPT += "".join(f"{step} echo | wc -l >>ranks\n" for step in STEPS)
CPUS = 4
SETTINGS = """\
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
Licenses=sea
SchedulerParameters=bf_interval=1,batch_sched_delay=0,sched_interval=1,sched_min_interval=0
PartitionName=low Nodes=ALL Default=YES MaxTime=60
"""


def compared(variables):
    left_out = {name for name in variables if OF_THE_CLUSTER.search(name) or UNCOMPARED.search(name)}
    return {name: variables[name] for name in variables.keys() - left_out - NOT_ASKED_FOR}


def by_towline(probe):
    """The script's variables, its files, and the ranks of each step. None stands for a step that fails the job."""
    request = read_directives("job", list(directives_in(text := SCRIPT.format(probe))), "slurm", {})
    members = parse_array(request.array)[0] if request.array else []
    whole = WholeNodes(CPUS if "--exclusive" in probe else 1, 1 << 20)  # this cluster shares its nodes by cores
    programs = programs_for(request, Program(ranks=1, argv=[], executable=""), text, whole)
    queue = queue_job(request, members, "/", whole=whole)
    spec = JobSpec(programs=programs, inputs="", batch=True, queue=queue, name=request.name or "job")
    spec.member = min(members, default=None)
    variables, ranks = script_variables(spec, queue, "1", {}, "login", 0), []
    job = Allocation(spec.ranks, "mpich", nodes_of(spec), bool(programs[0].slots_by_node))
    for line in STEPS:
        try:
            step = read_request([*line.split(), "a"], {k.encode(): v.encode() for k, v in variables.items()}, b"/", job)
            ranks.append(step.ranks * bool(choose_slots(step, job.nodes, [])))
        except CannotHonour:
            ranks.append(None)
    files = {re.sub(r"-\d+", "", file_name(each, spec, queue, "1", "")) for each in (queue.output, queue.error)}
    return compared(variables), files, ranks


def by_slurm(directory):
    variables = dict(line.split("=", 1) for line in (directory / "variables").read_text().splitlines())
    files = {re.sub(r"-\d+", "", name) for name in os.listdir(directory)} - {"job", "variables", "ranks"}
    return compared(variables), sorted(files), list(map(int, (directory / "ranks").read_text().split()))


def test_every_row_has_a_probe():
    probed = {OPTIONS[re.match(r"--[\w-]+|-\w", probe)[0]] for probe in (*PROBES, *REFUSED, WRAP, CLUSTERS)}
    assert [name for name, row in OPTIONS.items() if row not in probed] == []


@pytest.mark.parametrize("probe", REFUSED)
def test_what_cannot_be_honoured_is_refused_by_name(probe):
    with pytest.raises(Refusal, match=probe):
        by_towline(probe)


def under_slurm(tmp_path):
    (tmp_path / "hosts").write_text("n1\n")
    folders = {probe: tmp_path / f"probe{index}" for index, probe in enumerate([*PROBES, WRAP])}
    with slurm_clusters(tmp_path, ["a"], nodes=6, settings=SETTINGS) as clusters, ThreadPoolExecutor(4) as pool:
        slurm = clusters["a"]

        def submit(probe):
            folders[probe].mkdir()
            (folders[probe] / "job").write_text(SCRIPT.format(probe))
            subprocess.run([*slurm.prefix(), "env", "-C", folders[probe], "sbatch", "job"], env=slurm.env, check=True)

        slurm.run("scontrol", "create", "reservation=ours", "start=now", "duration=600", "users=nobody", "nodes=n5")
        # Slurm spreads tasks over the CPUs that other jobs leave free, unless their nodes are counted.
        alone = [each for each in folders if by_towline(each)[2][0] != 1 and not re.search("-N|--nodes", each)]
        for together in [*([each] for each in alone), [each for each in folders if each not in alone]]:
            list(pool.map(submit, together))
            wait_until(lambda: not slurm.run("squeue", "-h"), what="the probes' ends", timeout_s=300)
    return {probe: by_slurm(folder) for probe, folder in folders.items()}


def test_each_option_changes_the_same_variables_files_and_ranks(tmp_path, monkeypatch):
    monkeypatch.setenv("TZ", "IST-5:30")
    question = [PROBES, WRAP, SCRIPT, SETTINGS, OF_THE_CLUSTER.pattern, UNCOMPARED.pattern, sorted(NOT_ASKED_FOR)]
    answers, differences = answer_of_slurm("options", question, lambda: under_slurm(tmp_path)), {}
    for probe, (wanted, names, wanted_ranks) in answers.items():
        wanted_files, (variables, files, ranks) = set(names), by_towline(probe)
        ranks[1:] = [real if ours is None else ours for ours, real in zip(ranks, wanted_ranks, strict=True)][1:]
        if (variables, files, ranks) != (wanted, wanted_files, wanted_ranks):
            differences[probe] = (variables.items() ^ wanted.items(), files ^ wanted_files, ranks, wanted_ranks)
    assert not differences, "\n".join(map(str, differences.items()))
