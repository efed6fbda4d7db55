import shlex

import pytest

from towline.batch.launchers.launcher_flags import Allocation, CannotHonour, read_request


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
        ("srun -n1 : -n2 b", [(1, "b"), (2, "b")]),
        ("srun -N2 --tasks-per-n=3 --gres=none a", [(6, "a")]),
        ("mpiexec --label --line-buffer -n 6 --ppn 3 -d 1 --cpu-bind depth --env A=1 a", [(6, "a")]),
        ("aprun -n6 -N 3 -d1 -cc none -e A=1 a", [(6, "a")]),
    ],
)
def test_counts_and_commands(line, expected):
    assert programs(read(line)) == expected


def test_each_launcher_keeps_its_habits():
    srun, hydra, open_mpi = read("srun a"), read("mpiexec a"), read("mpiexec a", "openmpi5")
    assert [each.readers for each in (srun, hydra, open_mpi)] == [[(0, 8)], [(0, 1)], [(0, 1)]]
    assert [each.overlaps for each in (srun, hydra, open_mpi)] == [False, True, True]
    assert [each.ends_at_failure for each in (srun, hydra, open_mpi)] == [False, False, True]
    assert [each.waits_for_background for each in (srun, hydra, open_mpi)] == [False, True, False]


def test_srun_sends_both_streams_to_its_output_file_unless_it_has_another():
    assert [
        (each.programs[0].output, each.programs[0].error)
        for each in map(read, ("srun -o x a", "srun -ox --error=y a", "srun -e y a"))
    ] == [
        (b"x", b"x"),
        (b"x", b"y"),
        (b"", b"y"),
    ]


@pytest.mark.parametrize(
    ("line", "text"),
    [
        ("srun --gres=gpu:1 a", "the flag --gres,"),
        ("srun -lI a", "the flag -I,"),
        ("mpiexec -tune x a", "the flag -tune,"),
        ("mpiexec --mca coll ^tuned a", "coll .tuned"),
        ("mpiexec --map-by ppr:2:socket a", "-n beside --map-by"),
        ("mpiexec -hosts login1 a", "'login1', which is none of the job's"),
        ("mpiexec -n 999999999 a", "from 1 to 65,536"),
        ("srun --het-group=1 a", "from 0 to 0 for --het-group"),
        ("srun --n 1 a", "the flag --n,"),
        ("srun -n", "a value after -n"),
        ("srun -n 0 a", "'0'"),
        ("srun -m cylic a", "-m=cylic"),
        ("srun --open-mode=keep a", "--open-mode=keep"),
        ("srun -t 5m a", "'5m'"),
        ("mpirun -np a b", "'a'"),
        ("mpiexec -prepend-pattern %t a", "%t in the pattern"),
        ("srun -n 2", "no program"),
        ("mpiexec", "no program"),
        ("srun -n 1 a : -n 1", "no program"),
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
        *(("srun a", name) for name in ("SLURM_GRES", "SLURM_TASK_PROLOG", "SLURM_EXIT_ERROR")),
        *(("mpirun a", name) for name in ("HYDRA_ENV", "OMPI_MCA_orte_fork_agent")),
    ],
)
def test_a_variable_that_would_change_the_step_is_refused_by_name(line, name):
    with pytest.raises(CannotHonour, match=name):
        read(line, SLURM_CPUS_PER_TASK="1", **{name: "2"})


def test_srun_obeys_its_variables():
    assert programs(read("srun a", SLURM_NPROCS="2")) == [(2, "a")]
    assert programs(read("srun a", SLURM_CPU_BIND="none", SLURM_ARRAY_TASK_ID="3")) == [(8, "a")]
    assert [programs(read(line, SLURM_NTASKS="2")) for line in ("srun a", "srun -n 3 a")] == [[(2, "a")], [(3, "a")]]
    assert read("srun a", SLURM_EXPORT_ENV="NONE", OWN="1").programs[0].env[b"OWN"] is None
    assert [read(line, SLURM_KILL_BAD_EXIT="1").ends_at_failure for line in ("srun a", "srun -K0 a")] == [True, False]


def test_sruns_time_limit_is_in_whole_minutes():
    minutes = {"5": 5, "0:05": 1, "2:30": 3, "1:02:00": 62, "1-2": 1560, "1-0:3": 1443, "0": 0, "UNLIMITED": 0}
    assert {text: read(f"srun -t {text} a").limit_s / 60 for text in minutes} == minutes


def with_file(line, content):
    return read_request(shlex.split(line), {}, b"/work", Allocation(8, "mpich", files={"map": content}))


@pytest.mark.parametrize(
    "content", [b"0-5 a\n6,7 b\n", b"\xef\xbb\xbf0-5\ta \r\n\r\n* \\\r\n b", b"# caf\xe9\n6-7 b\n* a"]
)
def test_a_file_reads_the_same_however_it_was_saved(content):
    assert programs(with_file("srun --multi-prog map", content)) == [(6, "a"), (2, "b")]


@pytest.mark.parametrize(
    ("line", "content", "text"),
    [
        ("srun --multi-prog map", b"0-6 a", "no program for rank 7"),
        ("srun --multi-prog map", b"0-999999999 a", "has 8 ranks"),
        ("srun --multi-prog map", b"0-7 a\n3 b", "two programs for rank 3"),
        ("srun --multi-prog map", "* a".encode("utf-16"), "not text in UTF-8"),
        ("srun -n1 --multi-prog map : -n2 --multi-prog map", b"* a", "only one component"),
        ("mpiexec -configfile map", b"-configfile map", "the flag -configfile"),
        ("mpiexec -configfile map", b"-n 1 'a", "cannot read map"),
    ],
)
def test_a_bad_file_is_refused_with_its_fault(line, content, text):
    with pytest.raises(CannotHonour, match=text):
        with_file(line, content)
