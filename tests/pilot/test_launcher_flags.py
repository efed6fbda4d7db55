import shlex

import pytest

from towline.pilot.lead.launcher_flags import Allocation, CannotHonour, read_request


def read(line, mpi="mpich", **env):
    variables = {name.encode(): value.encode() for name, value in env.items()}
    return read_request(shlex.split(line), variables, b"/work", Allocation(8, mpi))


def programs(request):
    return [(each.ranks, b" ".join(each.argv).decode()) for each in request.programs]


@pytest.mark.parametrize(
    ("line", "expected"),
    [
        ("srun ./a -n 3", [(8, "./a -n 3")]),
        ("srun -n 3 ./a", [(3, "./a")]),
        ("/usr/bin/srun -n3 --hint=nomultithread --cpu-bind cores ./a", [(3, "./a")]),
        ("srun --ntasks=3 -- -a", [(3, "-a")]),
        ("srun --ntasks 3 --exclusive a", [(3, "a")]),
        ("mpiexec a", [(8, "a")]),
        ("mpirun -np 3 --bind-to core a --np 4", [(3, "a --np 4")]),
        ("mpiexec.hydra -n 1 a x : --n 2 b", [(1, "a x"), (2, "b")]),
    ],
)
def test_counts_and_commands(line, expected):
    assert programs(read(line)) == expected


def test_each_launcher_keeps_its_habits():
    srun, hydra, open_mpi = read("srun a"), read("mpiexec a"), read("mpiexec a", "openmpi5")
    assert [each.input_for for each in (srun, hydra, open_mpi)] == ["all", "first", "first"]
    assert [each.overlaps for each in (srun, hydra, open_mpi)] == [False, True, True]
    assert [each.ends_at_failure for each in (srun, hydra, open_mpi)] == [False, False, True]
    assert [each.waits_for_background for each in (srun, hydra, open_mpi)] == [False, True, False]


def test_srun_sends_both_streams_to_its_output_file_unless_it_has_another():
    assert [
        (each.output, each.error) for each in map(read, ("srun -o x a", "srun -ox --error=y a", "srun -e y a"))
    ] == [
        (b"x", b"x"),
        (b"x", b"y"),
        (b"", b"y"),
    ]


@pytest.mark.parametrize(
    ("line", "text"),
    [
        ("srun --gres=gpu:1 a", "the flag --gres "),
        ("srun -N2 a", "the flag -N "),
        ("mpiexec -ppn 2 a", "the flag -ppn "),
        ("srun -n", "a value after -n"),
        ("srun -n 0 a", "'0'"),
        ("mpirun -np a", "'a'"),
        ("srun -K0 a", "'0'"),
        ("srun -o out.%t a", "--output=out.%t"),
        ("srun -n 2", "no program"),
        ("mpiexec", "no program"),
        ("srun -n 1 a : -n 1 b", "heterogeneous"),
        ("mpiexec a : -n 1 b", "-n for each"),
    ],
)
def test_what_is_not_understood_is_refused_by_name(line, text):
    with pytest.raises(CannotHonour, match=text):
        read(line)


@pytest.mark.parametrize(
    "env",
    [
        {"SLURM_JOB_ID": "7", "SLURM_JOB_NODELIST": "n[1-2]", "SLURM_ARRAY_JOB_ID": "6", "SLURM_MEM_PER_NODE": "900"},
        {"SRUN_ARGS": "-l", "SLURM_LOG_DIR": "logs"},
        {"SLURM_CPUS_PER_TASK": "2", "SRUN_CPUS_PER_TASK": "2"},
    ],
)
def test_srun_runs_with_variables_that_ask_nothing_of_it(env):
    assert programs(read("srun a", **env)) == [(8, "a")]


@pytest.mark.parametrize(
    ("line", "name"),
    [
        *(("srun a", name) for name in ("SRUN_CPUS_PER_TASK", "SLURM_LABELIO", "SLURM_TASK_PROLOG", "SRUN_OUTPUT")),
        *(("mpirun a", name) for name in ("MPIEXEC_TIMEOUT", "HYDRA_ENV", "OMPI_MCA_mca_base_env_list")),
    ],
)
def test_a_variable_that_would_change_the_step_is_refused_by_name(line, name):
    with pytest.raises(CannotHonour, match=name):
        read(line, SLURM_CPUS_PER_TASK="1", **{name: "2"})


def test_a_variable_that_srun_would_obey_is_refused():
    assert programs(read("srun a", SLURM_NPROCS="2")) == [(2, "a")]
    assert programs(read("srun a", SLURM_CPU_BIND="none", SLURM_ARRAY_TASK_ID="3")) == [(8, "a")]
    assert [programs(read(line, SLURM_NTASKS="2")) for line in ("srun a", "srun -n 3 a")] == [[(2, "a")], [(3, "a")]]
    with pytest.raises(CannotHonour, match="SLURM_EXPORT_ENV"):
        read("srun a", SLURM_EXPORT_ENV="NONE")
