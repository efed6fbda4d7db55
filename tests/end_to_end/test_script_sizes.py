"""No model runs on fewer ranks or threads than its script meant."""

import os
import subprocess
import sys

import pytest

from tests.end_to_end.test_directives import me, write  # noqa: F401
from tests.support.command import shared_home, towline  # noqa: F401
from towline.batch.next_jobs import Caller, next_job
from towline.batch.whole_nodes import WholeNodes
from towline.embedded import describe_local
from towline.protocol.deployment import EMBEDDED
from towline.protocol.jobs import JobSpec, Program
from towline.protocol.levels import LEVEL
from towline.protocol.queue_job import QueueJob
from towline.protocol.settings import Submitter

CORES = len(os.sched_getaffinity(0))  # of the deployment on this machine
COUNT = "echo $(mpiexec echo x | wc -l)"


def test_later_jobs_have_the_size_that_whole_nodes_were_given(me):  # noqa: F811
    write(me, f"#!/bin/sh\n#SBATCH -N 1 --exclusive\n{COUNT}\nsbatch -Q next")
    write(me, "#!/bin/sh\n#SBATCH -N 2\nmpirun hostname | wc -l", "next")
    assert me("run", "-n", 2, "job.slurm").stdout == "2\n4\n"
    write(me, "#!/bin/sh\n#SBATCH -N 1 -n 1\nsbatch next")
    write(me, "#!/bin/sh\n#SBATCH -N 2\necho $SLURM_JOB_CPUS_PER_NODE", "next")
    assert me("run", "job.slurm").stdout.split()[-1] == f"{CORES // 2}(x2)"


def test_a_step_on_exclusive_nodes_runs_or_fails_the_job(me):  # noqa: F811
    write(me, "#!/bin/sh\n#SBATCH -N 1 -n 1 --exclusive\nsrun -c 2 echo a; srun -c $((1 + 2)) echo b; true")
    failed = me("run", "--cores-per-rank", 2, "job.slurm", status=1)
    assert failed.stdout == "a\n" and "--cores-per-rank" in failed.stderr
    assert me("run", "--cores-per-rank", 3, "job.slurm").stdout == "a\nb\n"


@pytest.mark.parametrize(
    ("header", "call", "ranks"),
    [
        ("#PBS -l nodes=1:ppn=3", "sbatch", 3),
        ("#PBS -l nodes=1:ppn=3", "sbatch -n 4", 4),
        ("#PBS -l nodes=1:ppn=3", "sbatch --ignore-pbs", 1),
        ("#SBATCH -n 3", "qsub -V", 3),
    ],
)
def test_a_leg_has_the_size_that_is_written_for_the_other_queue(me, header, call, ranks):  # noqa: F811
    write(me, f"#!/bin/sh\n{header}\n{COUNT}\n[ -e id ] || {call} job.slurm >id")
    assert me("run", "job.slurm").stdout == f"3\n{ranks}\n"


def test_a_pbs_script_has_its_chunks_threads_and_its_ranks_share_them(me):  # noqa: F811
    steps = "for n in 1 4; do mpiexec -n $n printenv OMP_NUM_THREADS | uniq; done"
    write(me, f"#!/bin/sh\n#PBS -l select=1:ncpus=4\nprintenv OMP_NUM_THREADS NCPUS\n{steps}")
    assert me("run", "job.slurm").stdout.split() == ["4", "4", "4", "1"]
    write(me, f"#!/bin/sh\n#PBS -l select=1:ncpus=4\nexport OMP_NUM_THREADS=4\n{steps}")
    assert me("run", "job.slurm").stdout.split() == ["4", "4"]
    write(me, f"#!/bin/sh\n#PBS -l select=1:ncpus=4:mpiprocs=2:ompthreads=2\nprintenv OMP_NUM_THREADS NCPUS\n{steps}")
    assert me("run", "job.slurm").stdout.split() == ["2"] * 4


def test_the_script_has_the_first_components_settings(me):  # noqa: F811
    write(
        me,
        """#!/bin/sh
        #SBATCH -n 2 -J ocean -o ocean.out --export=ALL,CASE=warm
        #SBATCH hetjob
        #SBATCH -n 1 -J xios -o xios.out --export=ALL,CASE=cold
        echo $SLURM_JOB_NAME $CASE *.out $SLURM_NTASKS $SLURM_NTASKS_HET_GROUP_1
        [ -e id ] || sbatch -n 3 job.slurm >id""",
    )
    assert me("run", "job.slurm").stdout == "ocean warm ocean.out 2 1\nocean warm ocean.out 3 1\n"


def test_cores_that_were_added_for_one_step_change_no_other(me):  # noqa: F811
    steps = "srun printenv OMP_NUM_THREADS; srun -c 2 printenv OMP_NUM_THREADS; printenv OMP_NUM_THREADS_ALL"
    write(me, f"#!/bin/sh\n#SBATCH -n 1 --exclusive\n{steps}")
    assert me("run", "job.slurm").stdout.split() == ["1", "2", "1"]
    write(me, "#!/bin/sh\n#SBATCH -N 1 -c 2\nsrun -c $SLURM_CPUS_PER_TASK echo once; mpiexec -n 4 true")
    assert me("run", "job.slurm").stdout == "once\n"


def test_intels_variables_mean_nothing_to_a_program_of_mpich(me):  # noqa: F811
    source = b'#include <mpi.h>\n#include <stdio.h>\nint main() { MPI_Init(0, 0); printf("x"); return MPI_Finalize(); }'
    subprocess.run(["mpicc.mpich", "-xc", "-", "-o", me.cwd / "model"], input=source, check=True)
    write(me, "#!/bin/sh\n#SBATCH -N 1 -n 2\nI_MPI_PERHOST=1 I_MPI_HYDRA_HOST_FILE=missing mpiexec ./model")
    assert me("run", "job.slurm").stdout.count("x") == 2


@pytest.fixture
def three_cores(towline):  # noqa: F811
    describe_local(towline.home, slots_per_node=3, name=EMBEDDED)
    return towline


def test_every_way_to_count_a_whole_nodes_cores_gives_its_size(three_cores):
    write(three_cores, "run: ; @mpiexec -n $(SLURM_CPUS_ON_NODE) echo x", "Makefile")
    ways = [
        "mpiexec echo x",
        "make",
        "read n < <(nproc); srun -n $n echo x",
        'flags=(-n "$SLURM_CPUS_ON_NODE"); srun "${flags[@]}" echo x',
        'srun -n $(scontrol show job $SLURM_JOB_ID | sed -n "s/.*NumCPUs=\\([0-9]*\\).*/\\1/p") echo x',
        f"srun -n $({sys.executable} -c 'import os; print(len(os.sched_getaffinity(0)))') echo x",
        "SLURM_NTASKS=$SLURM_CPUS_ON_NODE srun echo x",
        "srun echo x",  # one a node, as under Slurm
    ]
    write(three_cores, "\n".join(["#!/bin/bash", "#SBATCH -N 1 --exclusive", *(f"echo $({way})" for way in ways)]))
    assert three_cores("run", "job.slurm").stdout == "x x x\n" * 7 + "x\n"


@pytest.mark.parametrize("directive", ["#SBATCH -n 1 --exclusive", "#SBATCH -N 1 -n 3", "#SBATCH -n 3"])
def test_nproc_gives_the_nodes_cores_and_a_rank_has_one_thread(three_cores, directive):
    write(three_cores, f"#!/bin/sh\n{directive}\nnproc; mpiexec -n 1 nproc")
    assert three_cores("run", "job.slurm").stdout == "3\n1\n"


def test_nproc_counts_more_cores_than_a_set_of_the_usual_size_holds(three_cores):
    write(three_cores, "#!/bin/sh\n#SBATCH -n 1\nTOWLINE_NODE_CORES=5120 nproc")
    assert three_cores("run", "job.slurm").stdout == "5120\n"


@pytest.mark.parametrize("cores_now", [2, 4, 8])
def test_a_chain_keeps_the_size_of_its_whole_nodes_through_an_edit(cores_now):
    program = Program(ranks=4, argv=["sh"], executable="sh", slots_by_node=[4])
    spec = JobSpec(programs=[program], inputs="0" * 64, batch=True, queue=QueueJob(queue="slurm", node_size="whole"))
    caller = Caller(spec, "1", "/run", {}, {}, Submitter(), 0o22, {}, LEVEL, WholeNodes(cores_now, 100))
    assert next_job("slurm", ["leg"], "#!/bin/sh\n#SBATCH -N 1\n", caller, "2").spec.ranks == 4
