import subprocess
import sys

import msgspec
import pytest

from tests.support.mesh import Mesh, spec_of

TWO_NODES = [("a", [0, 1]), ("b", [2])]


async def test_several_executables_share_one_world(tmp_path, programs):
    first, second = (spec_of(ranks, programs / "cases", "appnum") for ranks in (1, 2))
    spec = msgspec.structs.replace(first, programs=first.programs + second.programs)
    async with Mesh(tmp_path, spec, TWO_NODES) as mesh:
        assert await mesh.finish() == ["0 of 3\n", "1 of 3\n", "1 of 3\n"]
        assert mesh.fabrics[0].rank_exited(0) is None


async def test_a_cxx_program_with_an_rpath_to_another_mpich(tmp_path):
    source = """#include <mpi.h>
        void add(const void *in, void *sum, int, const MPI::Datatype &type) {
            *(int *)sum += *(int *)in * type.Get_size() / 4;
        }
        int main() {
            MPI::Init();
            MPI::Op op;
            op.Init(add, true);
            int one = 1, n;
            MPI::COMM_WORLD.Allreduce(&one, &n, 1, MPI::INT, op);
            op.Free();
            MPI::Finalize();
            return n - 3;
        }"""
    rpath = "-Wl,--disable-new-dtags,-rpath,/usr/lib/x86_64-linux-gnu"
    (tmp_path / "a.cc").write_text(source)
    subprocess.run(["mpicxx.mpich", "a.cc", rpath], cwd=tmp_path, check=True)
    async with Mesh(tmp_path, spec_of(3, tmp_path / "a.out"), TWO_NODES) as mesh:
        assert await mesh.finish() == [""] * 3


async def test_sessions_without_mpi_init(tmp_path, programs):
    async with Mesh(tmp_path, spec_of(3, programs / "cases", "sessions"), TWO_NODES) as mesh:
        assert await mesh.finish() == ["3\n3\n"] * 3
        assert mesh.fabrics[0].rank_exited(0) is None


@pytest.mark.parametrize("code", [0, 7])
async def test_abort_names_the_rank_and_the_code(tmp_path, programs, code):
    async with Mesh(tmp_path, spec_of(3, programs / "cases", "abort", code), TWO_NODES) as mesh:
        assert await mesh.status(1) == code
        fabric = mesh.fabrics[0]
        assert fabric.rank_exited(1) == f"called MPI_Abort with code {code}"
        assert await fabric.aborted == (1, code)
        assert not fabric.may_cut([each.cut_status() for each in mesh.fabrics])


async def test_an_exit_without_finalize_is_noticed_behind_a_script(tmp_path, programs):
    async with Mesh(tmp_path, spec_of(3, "sh", "-c", f"{programs}/cases vanish; true"), TWO_NODES) as mesh:
        assert await mesh.status(1) == 0
        assert "without calling MPI_Finalize" in mesh.fabrics[0].rank_exited(1)


async def test_a_second_mpi_program_in_a_rank_is_refused(tmp_path, programs):
    async with Mesh(
        tmp_path, spec_of(3, "sh", "-c", f"{programs}/cases appnum; {programs}/cases appnum"), TWO_NODES
    ) as mesh:
        assert await mesh.status(0) != 0
        assert "only one MPI program" in mesh.printed(0, "err")


async def test_a_split_by_hardware_keeps_its_hints(tmp_path):
    script = """if 1:
        from mpi4py import MPI
        part = MPI.COMM_WORLD.Split_type(MPI.COMM_TYPE_SHARED, info=MPI.Info.Create({"mpi_assert_no_any_tag": "true"}))
        print(part.Get_info()["mpi_assert_no_any_tag"])
    """
    async with Mesh(tmp_path, spec_of(2, sys.executable, "-c", script), [("a", [0, 1])]) as mesh:
        assert await mesh.finish() == ["true\n"] * 2


async def test_nothing_tells_a_rank_that_another_shares_its_node(tmp_path):
    script = """if 1:
        from mpi4py import MPI
        print(MPI.Get_processor_name(), MPI.COMM_WORLD.Split_type(MPI.COMM_TYPE_SHARED).size)
        try:
            MPI.Win.Allocate_shared(8, comm=MPI.COMM_WORLD)
        except MPI.Exception as error:
            print("not in the same shared memory domain" in str(error))
    """
    async with Mesh(tmp_path, spec_of(2, sys.executable, "-c", script), [("a", [0, 1])]) as mesh:
        assert await mesh.finish() == ["rank-0 1\nTrue\n", "rank-1 1\nTrue\n"]
