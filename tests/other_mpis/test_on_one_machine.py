"""Programs built with Open MPI and Intel MPI give what their own launchers give."""

import subprocess
import sys
from pathlib import Path

import pytest

from tests.other_mpis.installations import FORTRAN_INTERFACES, MPIS, OPEN_MPI_5
from tests.support.scenario import compile_into, files_of

CXX = """
#include <iostream>
#include <mpi.h>
#include <vector>
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    std::vector<int> ranks(3);
    int rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Gather(&rank, 1, MPI_INT, ranks.data(), 1, MPI_INT, 0, MPI_COMM_WORLD);
    if (!rank) std::cout << ranks[1] << ranks[2] << std::endl;
    return MPI_Finalize();
}
"""
PYTHON = """
from mpi4py import MPI
world = MPI.COMM_WORLD
request = world.issend(world.rank, (world.rank + 1) % world.size)
got = world.gather(world.recv())
request.wait()
if got:
    print(MPI.get_vendor()[0], MPI.get_vendor()[1][0], got)
"""
SEA = """
integer function total(comm)
  use mpi
  integer :: comm, error
  total = 1
  call MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_INTEGER, MPI_SUM, comm, error)
end function
"""
DRIVER = """
import ctypes
from mpi4py import MPI
print(ctypes.CDLL("./libsea.so").total_(ctypes.byref(ctypes.c_int(MPI.COMM_WORLD.py2f()))))
"""


def assert_same(towline, mpi, *command, options=()):
    expected = mpi.run(towline.cwd, 3, *command)
    assert (towline("run", "-n", 3, *options, "--", *command).stdout, files_of(towline.cwd)) == expected


@pytest.mark.parametrize("letters", ["wbi", "tw"])
@pytest.mark.parametrize("name", MPIS)
def test_messages_windows_files_and_threads(towline, name, letters):
    MPIS[name].build("features.c", towline.cwd)
    assert_same(towline, MPIS[name], "./model", "30", letters)


@pytest.mark.parametrize(("name", "interface"), FORTRAN_INTERFACES)
def test_fortran(towline, name, interface):
    MPIS[name].build("ring.F90", towline.cwd, f"-DAPI={interface}")
    assert_same(towline, MPIS[name], "./model")


@pytest.mark.parametrize("name", MPIS)
def test_cxx_started_by_a_script(towline, tmp_path, name):
    (tmp_path / "gather.cpp").write_text(CXX)
    MPIS[name].build(tmp_path / "gather.cpp", towline.cwd)
    towline.script("go.sh", "n=mo; exec ./${n}del")
    assert towline("run", "-n", 3, "--", "./go.sh").stdout == "12\n"


def test_parallel_netcdf(towline):
    netcdf = "/usr/lib/x86_64-linux-gnu/netcdf/mpi"
    MPIS["openmpi4"].build("parallel_netcdf.c", towline.cwd, f"-I{netcdf}/include", "-lnetcdf_mpi")
    assert towline("run", "-n", 3, "--", "./model").stdout == f"{sum(range(50)) * 3}\n"


@pytest.mark.parametrize("software", [(), ("--software", "mine")])
def test_debians_mpi4py(towline, software):
    (towline.cwd / "m.py").write_text(PYTHON)
    done = towline("run", "-n", 3, *software, "--", "/usr/bin/python3", "m.py")
    assert done.stdout == "Open MPI 4 [2, 0, 1]\n"


def test_mpi4pys_wheel_uses_the_open_mpi_that_is_named(towline):
    (towline.cwd / "m.py").write_text(PYTHON)
    done = towline("run", "-n", 3, "--open-mpi", OPEN_MPI_5, "--", sys.executable, "m.py")
    assert done.stdout == "Open MPI 5 [2, 0, 1]\n"


@pytest.mark.parametrize("name", ["openmpi4", "openmpi5"])
def test_an_abort_fails_the_job_with_its_code(towline, name):
    MPIS[name].build("features.c", towline.cwd)
    stderr = towline("run", "-n", 3, "--", "./model", "5", "a", status=1).stderr
    assert "rank 1 called MPI_Abort with status 7" in stderr and "MPI_ABORT was invoked on rank 1" in stderr


@pytest.mark.parametrize(("name", "priority"), [("openmpi4", 101), ("openmpi4", 0), ("openmpi5", 101)])
def test_persistent_sends_alltoallw_and_windows_send_the_right_slab(towline, name, priority):
    """At priority 0, version 4 takes its other component for windows."""
    MPIS[name].build("slabs.c", towline.cwd)
    assert_same(towline, MPIS[name], "./model", options=["--env", f"OMPI_MCA_osc_rdma_priority={priority}"])


def test_a_reduction_of_intels_mpi_f08(towline):
    MPIS["intel"].build("ifx_reduction.c", towline.cwd)
    assert_same(towline, MPIS["intel"], "./model")


@pytest.mark.parametrize("name", ["openmpi4", "openmpi5"])
def test_every_rank_is_refused_a_spawn_or_a_connection_and_none_waits(towline, name):
    MPIS[name].build("joining.c", towline.cwd)
    ways = ["spawn", "connect", "name", *["session"] * (name == "openmpi5")]
    for how in ways:
        done = towline("run", "-n", 4, "--", "./model", how)
        assert done.stdout == "refused\n" * 4 and "Build the program with MPICH" in done.stderr
    assert "with MPICH" in towline("run", "-n", 4, "--", "./model", "spawn", "fatal", status=1).stderr
    assert towline("run", "-n", 4, "--", "./model", "intercomm").stdout == "joined\n" * 4


def test_mpi4pys_wheel_beside_intels_fortran_library(towline):
    """As a Python script that drives a model, which is a library built with Intel MPI."""
    (source := towline.cwd / "sea.f90").write_text(SEA)
    MPIS["intel"].build(source, towline.cwd, "-shared", "-fPIC")
    (towline.cwd / "model").rename(towline.cwd / "libsea.so")
    (towline.cwd / "m.py").write_text(DRIVER)
    assert towline("run", "-n", 3, "--", sys.executable, "m.py").stdout == "3\n" * 3


MODULE = "#include <mpi.h>\nint go(void) { MPI_Init(0, 0); return MPI_Barrier(MPI_COMM_WORLD) + MPI_Finalize(); }"


def test_a_module_of_open_mpis_that_no_submission_can_see_fails_with_a_remedy_that_works(towline, tmp_path):
    (tmp_path / "sea.c").write_text(MODULE)
    MPIS["openmpi4"].build(tmp_path / "sea.c", tmp_path, "-shared", "-fPIC")
    command = "--", sys.executable, "-c", "import ctypes, os; print(ctypes.CDLL(os.environ['SEA'] + 'el').go())"
    assert "Submit it with --open-mpi" in towline("run", "-n", 2, *command, SEA=f"{tmp_path}/mod", status=1).stderr
    assert towline("run", "-n", 2, "--open-mpi", "/usr", *command, SEA=f"{tmp_path}/mod").stdout == "0\n0\n"


def test_a_job_with_no_mpi_gets_the_rank_under_either_launchers_name(towline):
    compile_into(towline.cwd, "mpicc.mpich", Path(__file__).parents[1] / "upgrade/programs/sums.c")  # and never run
    towline.script("farm.sh", "echo $OMPI_COMM_WORLD_RANK/$OMPI_COMM_WORLD_SIZE $PMI_RANK")
    assert sorted(towline("run", "-n", 2, "./farm.sh").stdout.splitlines()) == ["0/2 0", "1/2 1"]


def test_a_program_of_mpichs_in_a_job_that_seemed_to_use_open_mpi_fails_with_a_remedy_that_works(towline):
    compile_into(towline.cwd, "mpicc.mpich", Path(__file__).parents[1] / "upgrade/programs/sums.c")
    start = "import os; os.execv(name := 'ledom/.'[::-1], [name, '1'])"
    failed = towline("run", "-n", 2, "--", "/usr/bin/python3", "-c", start, status=1)
    assert "Give the path of a program that is built with MPICH in full" in failed.stderr
    towline("run", "-n", 2, "--", "/usr/bin/python3", "-c", start, "./model")


ABORTS = """
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char **argv) {
    puts("first");
    MPI_Init(&argc, &argv);
    system("echo second");
    puts("third");
    return MPI_Abort(MPI_COMM_WORLD, 3);
}
"""


@pytest.mark.parametrize("name", ["openmpi4", "openmpi5"])
def test_what_open_mpis_ranks_print_is_written_by_lines(towline, tmp_path, name):
    (tmp_path / "aborts.c").write_text(ABORTS)
    MPIS[name].build(tmp_path / "aborts.c", towline.cwd)
    (towline.cwd / "quits.py").write_text("import os; print('in Python'); os._exit(0)")
    towline.script("go", "/usr/bin/python3 quits.py; /usr/bin/python3 quits.py | cat; ./model")
    done = towline("run", "-n", 1, "./go", status=1, PYTHONUNBUFFERED="")
    assert done.stdout.split("\n") == ["in Python", "first", "second", "third", ""]


@pytest.mark.parametrize("name", MPIS)
def test_ranks_may_read_the_variables_that_a_step_saved(towline, tmp_path, name):
    (tmp_path / "size.c").write_text(
        "#include <mpi.h>\n#include <stdio.h>\nint main(int n, char **words) { MPI_Init(&n, &words); n = 1;"
        ' MPI_Allreduce(MPI_IN_PLACE, &n, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD); printf("%d\\n", n);'
        " return MPI_Finalize(); }"
    )
    MPIS[name].build(tmp_path / "size.c", towline.cwd)
    towline.script("go", ". ./saved; echo rank $PMI_RANK$OMPI_COMM_WORLD_RANK; exec ./model")
    steps = "--before", "./model; env -i HOME=$TMPDIR ./model; export -p > saved", "--after", ". ./saved; ./model"
    done = towline("run", "-n", 2, *steps, "./go")
    ranks = [f"rank {str(rank) * (1 if name == 'intel' else 2)}" for rank in (0, 1)]
    assert sorted(done.stdout.splitlines()) == ["1", "1", "1", "2", "2", *ranks]
    assert towline("run", "-n", 2, "--", "sh", "-c", "env -i HOME=$TMPDIR ./model").stdout == "1\n1\n"


@pytest.mark.parametrize("software", [[], ["--software", "mine"]], ids=["in place", "sent"])
@pytest.mark.parametrize("name", MPIS)
def test_a_job_that_has_run_is_repeated_under_its_key(towline, name, software):
    MPIS[name].build("features.c", towline.cwd)
    words = ["submit", "--key", "k", *software, "-n", 3, "./model", "3", "wbi"]
    first = towline(*words).stdout
    towline("wait", "last")
    assert towline(*words).stdout == first


def test_a_centres_list_of_providers_to_leave_out_has_no_effect(towline, tmp_path):
    (tmp_path / "start.c").write_text("#include <mpi.h>\nint main(void) { return MPI_Init(0, 0) || MPI_Finalize(); }")
    subprocess.run(["mpicc.openmpi", tmp_path / "start.c", "-o", towline.cwd / "model"], check=True)
    lists = (f"export OMPI_MCA_{part}_ofi_provider_exclude=shm,sockets" for part in ("mtl", "btl", "opal_common"))
    towline.script("job.sh", "; ".join([*lists, "mpirun -np 2 ./model"]))
    towline("run", "-n", 2, "--batch", "job.sh")
