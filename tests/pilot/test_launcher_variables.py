"""The variables that stand for a launcher's flags, and steps whose size only the centre's nodes would give."""

import shlex

import pytest

from towline.batch.launchers.launcher_flags import Allocation, CannotHonour, read_request
from towline.protocol.queue_nodes import QueueNode


def read(line, mpi="mpich", **facts):
    words, env = shlex.split(line), {}
    while "=" in words[0]:
        env.update([words.pop(0).encode().split(b"=", 1)])
    job = Allocation(8, mpi, [QueueNode(range(4)), QueueNode(range(4, 8))], True, **facts)
    job.files = {"three": b"rank-0 slots=3\n", "names": b"rank-0\nrank-4\n"}
    return read_request([*words, "model"], env, b"/", job)


@pytest.mark.parametrize(
    ("mpi", "line", "ranks"),
    [
        ("mpich", "PALS_NRANKS=3 mpiexec", 3),
        ("mpich", "PALS_NRANKS=3 mpiexec -n 5", 5),
        ("mpich", "PALS_PPN=3 PALS_CPU_BIND=depth mpiexec", 6),
        ("mpich", "PALS_PPN=0 IBRUN_TASKS_PER_NODE=1 mpiexec", 8),
        ("mpich", "IBRUN_TASKS_PER_NODE=1 ibrun", 2),
        ("intel", "I_MPI_PERHOST=1 I_MPI_DEBUG=4 mpiexec", 2),
        ("intel", "I_MPI_PERHOST=allcores mpiexec", 8),
        ("openmpi4", "I_MPI_PERHOST=1 OMPI_MCA_rmaps_base_oversubscribe=1 mpirun", 8),
        ("openmpi4", "mpirun --mca rmaps_base_mapping_policy ppr:1:node", 2),
        ("openmpi4", "OMPI_MCA_rmaps_base_mapping_policy=core mpirun", 8),
        ("openmpi4", "OMPI_MCA_rmaps_base_mapping_policy=ppr:1:node mpirun -N 2", 4),
        ("openmpi4", "OMPI_MCA_rmaps_ppr_pattern=3:node mpirun", 6),
        ("openmpi4", "OMPI_MCA_orte_default_hostfile=three mpirun", 3),
        ("openmpi4", "OMPI_MCA_orte_default_hostfile=none mpirun", 8),
        ("openmpi5", "mpirun --prtemca rmaps_default_mapping_policy ppr:1:node", 2),
    ],
)
def test_a_variable_counts_as_its_flag_does(mpi, line, ranks):
    assert read(line, mpi).ranks == ranks


def test_ibrun_begins_at_its_offset():
    assert read("ibrun -n 2 -o 3").layouts[0].node_of_ranks == [0, 1]


@pytest.mark.parametrize("line", ["PALS_SOFT=2 mpiexec", "OMPI_MCA_rmaps_base_n_persocket=2 mpirun"])
def test_one_that_cannot_be_honoured_is_refused_by_name(line):
    with pytest.raises(CannotHonour, match=line.partition("=")[0]):
        read(line, "openmpi4")


@pytest.mark.parametrize("line", ["mpiexec", "ibrun", "mpirun --bind-to core", "mpirun -hostfile names", "srun -c 2"])
def test_a_step_that_would_fill_nodes_of_unknown_size_is_refused(line):
    with pytest.raises(CannotHonour, match="slots with -n"):
        read(line, "openmpi4", is_size_open=True)


@pytest.mark.parametrize(
    ("line", "ranks"), [("srun", 2), ("srun -B 1:2:2", 8), ("mpiexec -ppn 3", 6), ("mpiexec -f names", 2)]
)
def test_other_steps_run_there(line, ranks):
    assert read(line, is_size_open=True).ranks == ranks
