"""Other names for MPICH, symbols that would be missing, and tools that are preloaded or linked in."""

import pytest

from tests.other_mpis.installations import MPIS, OPEN_MPI_5
from tests.programs.test_environment import SUM
from tests.programs.test_resolve import compile_c, member, script
from towline.client import Job, Refusal
from towline.client.members import expand

MPICH_HEADERS = "-I/usr/include/x86_64-linux-gnu/mpich"
STUBS = "int MPI_Init(void) { return 1; } int MPI_Allreduce(void) { return 1; } int MPI_Finalize(void) { return 1; }"
PROFILER = r"""
#include <mpi.h>
#include <stdio.h>
int MPI_Allreduce(const void *in, void *out, int count, MPI_Datatype type, MPI_Op op, MPI_Comm comm) {
    puts("counted");
    return PMPI_Allreduce(in, out, count, type, op, comm);
}
"""


def stand_in(directory, name, source=STUBS):
    """Returns the options that link with it."""
    compile_c(directory, name, source, "-shared", f"-Wl,-soname,{name}")
    return [str(directory / name), f"-Wl,--disable-new-dtags,-rpath,{directory}"]


@pytest.mark.parametrize("name", ["libmpi_gnu_123.so.12", "libmpi_cray.so.12"])
def test_crays_names_lead_to_towlines_mpich(towline, tmp_path, name):
    compile_c(towline.cwd, "model", SUM, MPICH_HEADERS, *stand_in(tmp_path, name))
    assert towline("run", "-n", 2, "--", "./model").stdout == "2\n2\n"


def test_libraries_beside_another_mpich_do_not_mix_with_towlines(towline, tmp_path):
    """As conda-forge's Fortran library, which needs its own UCX through $ORIGIN."""
    link = stand_in(tmp_path, "libucs.so.0", "int old_ucx;")[0]
    compile_c(tmp_path, "libmpifort.so.12", "int x;", "-shared", link, "-Wl,--disable-new-dtags,-rpath,$ORIGIN")
    compile_c(
        towline.cwd,
        "model",
        SUM,
        f"-L{tmp_path}",
        "-l:libmpifort.so.12",
        "-Wl,--allow-shlib-undefined",
        link,
        f"-Wl,-rpath,{tmp_path}",
        compiler="mpicc.mpich",
    )
    assert towline("run", "-n", 2, "--", "./model").stdout == "2\n2\n"


def test_a_symbol_that_would_be_missing_is_found_at_submission(tmp_path):
    main = "int %s(void); int main(int count, char **words) { return count > 5 ? %s() : 0; }"
    link = stand_in(tmp_path, "libmpi.so.12", "int MPIX_Query_gpu_of_vendor(void) { return 0; }")
    compile_c(tmp_path, "vendors", main % (("MPIX_Query_gpu_of_vendor",) * 2), *link)
    with pytest.raises(Refusal, match=r"needs MPIX_Query_gpu_of_vendor.*MPICH 5"):
        member(tmp_path, "./vendors")
    compile_c(
        tmp_path, "stale", main % (("tide",) * 2), *stand_in(tmp_path, "libsea.so", "int tide(void) { return 0; }")
    )
    assert member(tmp_path, "./stale").spec.mpi == "mpich"
    stand_in(tmp_path, "libsea.so", "int other;")
    with pytest.raises(Refusal, match="stale needs tide, which no library has"):
        member(tmp_path, "./stale")


def test_an_open_mpi_without_libfabric_is_refused_with_a_remedy_that_works(towline, tmp_path):
    source = "char ompi_mpi_comm_world[512], ompi_mpi_int[512], ompi_mpi_op_sum[2048];" + STUBS
    compile_c(towline.cwd, "model", SUM, f"-I{OPEN_MPI_5}/include", *stand_in(tmp_path, "libmpi.so.40", source))
    assert "--open-mpi DIR" in towline("run", "-n", 2, "--", "./model", status=1).stderr
    assert towline("run", "-n", 2, "--open-mpi", OPEN_MPI_5, "--", "./model").stdout == "2\n2\n"


def test_programs_of_two_mpis_cannot_share_a_job(tmp_path):
    MPIS["openmpi4"].build("features.c", tmp_path)
    compile_c(tmp_path, "other", SUM, compiler="mpicc.mpich")
    with pytest.raises(Refusal, match="different MPI libraries"):
        expand(Job(command=["sh", "-c", "./model; ./other"], ranks=1, input=str(tmp_path)))
    assert [member(tmp_path, name).spec.mpi for name in ("./model", "./other")] == ["openmpi4", "mpich"]


@pytest.mark.parametrize("software", [(), ("--software", "mine")])
@pytest.mark.parametrize("compiler", ["mpicc.mpich", "mpicc.openmpi"])
def test_a_preloaded_profiler_sees_the_programs_calls(towline, tmp_path, compiler, software):
    compile_c(tmp_path, "libcount.so", PROFILER, "-shared", "-fPIC", compiler=compiler)
    compile_c(towline.cwd, "model", SUM, compiler=compiler)
    towline.script("go.sh", "./model | cat")
    options = [*software, "--env", f"LD_PRELOAD={tmp_path}/libcount.so"]
    assert sorted(towline("run", "-n", 2, *options, "--", "./go.sh").stdout.split()) == ["2", "2", "counted", "counted"]


def test_the_submitters_preloads_go_but_not_a_centres(towline, tmp_path):
    for name in ("libtool.so", "libxalt_init.so"):
        compile_c(tmp_path, name, "int x;", "-shared")
    preload = f"{tmp_path}/libxalt_init.so {tmp_path}/libtool.so"
    maps = towline("run", "-n", 1, "--", "cat", "/proc/self/maps", LD_PRELOAD=preload).stdout
    assert "libtool.so" in maps and "libxalt" not in maps


def test_tools_that_are_linked_in_work_or_are_refused(towline):
    for option in ("-fsanitize=leak", "-pg"):
        compile_c(towline.cwd, "model", SUM, option, compiler="mpicc.mpich")
        with pytest.raises(Refusal, match=f"without {option.partition('=')[0]}"):
            member(towline.cwd, "./model")
    compile_c(towline.cwd, "model", SUM, "-fsanitize=undefined", "--coverage", compiler="mpicc.mpich")
    assert towline("run", "-n", 2, "--", "./model").stdout == "2\n2\n"
    assert list(towline.cwd.glob("*.gcda"))


def test_the_address_sanitizer_reports_a_fault(towline):
    source = "#include <stdlib.h>\nint main(int count, char **words) { return ((char *)malloc(1))[count]; }"
    compile_c(towline.cwd, "model", source, "-fsanitize=address")
    assert "heap-buffer-overflow" in towline("run", "-n", 1, "--", "./model", status=1).stderr


@pytest.mark.parametrize(
    ("line", "mpi"),
    [
        ("./model_$CASE; /usr/bin/python3 -c pass", "mpich"),
        ('"./${NAME}"; /usr/bin/python3 -c pass', "mpich"),
        ("/usr/bin/python3 -c \"import os; os.system(f'./model_{case}')\"", "mpich"),
        ("/usr/bin/python3 -c \"import os; os.system('./model_' + case)\"", "mpich"),
        ("/usr/bin/python3 -c 'import dedalus' >out/$CASE", "openmpi4"),
        ("mkdir -p ./out/$CASE ./$CASE; /usr/bin/python3 -c 'import dedalus'", "openmpi4"),
        ("/usr/bin/python3 -c 'import mpi4py' >./$CASE", "openmpi4"),
    ],
)
def test_an_mpi4py_that_is_only_installed_yields_to_a_program_whose_name_a_script_builds(tmp_path, line, mpi):
    compile_c(tmp_path, "model_gyre", SUM, MPICH_HEADERS, "-lmpich")
    script(tmp_path / "go", f"#!/bin/sh\n{line}\n".encode())
    assert member(tmp_path, "./go").spec.mpi == mpi
