"""Callbacks, overlapped calls and untidy ends, which run under each MPI's own launcher, run under Towline too."""

import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.other_mpis.installations import MPIS, PROGRAMS, Mpi
from tests.other_mpis.test_collectives import built
from tests.support.mesh import Mesh, spec_of

__all__ = ["built"]

HABITS = PROGRAMS.parents[1] / "fabric" / "programs" / "habits.c"
LAYOUT = [("a", [0, 1]), ("b", [2, 3])]
MPICH_4 = Mpi(
    {".c": ["mpicc.mpich"], ".cpp": ["mpicxx.mpich"], ".f90": ["mpifort.mpich"]},
    ["mpiexec.mpich", "-hosts", "127.0.0.1", "-iface", "lo"],
    env={"UCX_TLS": "self,sm", "UCX_LOG_LEVEL": "error"},
)
STOCK = MPIS | {"mpich": MPICH_4}
_BIN = Path(sys.prefix, "bin")
OWN = Mpi(
    {".c": [_BIN / "mpicc"], ".cpp": [_BIN / "mpicxx"]}, [_BIN / "mpiexec", "-hosts", "127.0.0.1", "-iface", "lo"]
)
CASES = {
    "communicators": ["callbacks", "early_free", "two_orders"],
    "progress": ["null_requests", "sends", "epochs", "buffered", "in_turn", "empty_blocks"],
    "end": ["unreceived", "self_hook"],
    "unanswered": ["unanswered"],
    "buffers": ["exact_buffers"],
}
# The library itself hangs or crashes in these, or may: Open MPI does if a collective outlasts its communicator.
NOT_UNDER_STOCK = {
    "mpich": ["epochs"],
    "intel": ["unreceived", "in_turn", "empty_blocks"],  # the last two only on some machines
    "openmpi4": ["callbacks", "early_free", "empty_blocks"],
    "openmpi5": ["callbacks", "early_free"],
}


@pytest.fixture
def habits(tmp_path, built):
    def build(name, *cases, env=None):
        if name == "mpich":
            MPICH_4.build(HABITS, tmp_path / name)
            spec = spec_of(4, tmp_path / name / "model", *cases, env=env)
        else:
            spec = built(name, HABITS, 4, [], *cases, env=env)
        return replace(spec, built_with={"mpich": "earlier", "intel": "intel"}.get(name, ""))

    return build


async def passes(tmp_path, spec, layout=LAYOUT):
    async with Mesh(tmp_path, spec, layout) as mesh:
        return await mesh.finish() == ["done\n"] * 4


@pytest.mark.parametrize("kind", CASES)
@pytest.mark.parametrize("name", STOCK)
async def test_as_under_its_own_launcher(tmp_path, habits, name, kind):
    spec = habits(name, *CASES[kind])
    cases = [case for case in CASES[kind] if case not in NOT_UNDER_STOCK[name]]
    assert STOCK[name].run(tmp_path / name, 4, "./model", *cases)[0].count("done") == 4
    assert await passes(tmp_path, spec)
    assert await passes(tmp_path, habits(name, *CASES[kind], env={"THREADS": "1"}), [("a", [0, 1, 2, 3])])


@pytest.mark.parametrize("case", ["short_blocks", "short_rows"])
@pytest.mark.parametrize("name", STOCK)
async def test_a_block_may_be_shorter_than_its_room(tmp_path, habits, name, case):
    assert await passes(tmp_path, habits(name, case))


@pytest.mark.parametrize("layout", [LAYOUT, [("a", [0, 1, 2, 3])]], ids=["two sites", "one node"])
async def test_under_intel_mpi_all_ranks_may_send_long_messages_before_they_receive(tmp_path, habits, layout):
    assert await passes(tmp_path, habits("intel", "long_sends_first"), layout)


@pytest.mark.parametrize("layout", [LAYOUT, [("a", [0, 1, 2, 3])]], ids=["two sites", "one node"])
@pytest.mark.parametrize("case", ["long_sends_before_other_calls", "short_scatters", "first_file_at_the_end"])
async def test_what_only_intel_mpi_does(tmp_path, habits, layout, case):
    assert await passes(tmp_path, habits("intel", case, env={"LOGS": str(tmp_path)}), layout)


def test_under_intel_mpi_a_deadlock_may_take_over_a_quarter_of_the_spare_memory(towline):
    MPIS["intel"].build(HABITS, towline.cwd)
    assert towline("run", "-n", 4, "--memory-per-rank", "200MB", "./model", "huge_crossed_sends").stdout == "done\n" * 4


async def test_a_long_message_is_not_buffered_for_a_rank_that_is_only_late(tmp_path, habits):
    assert await passes(tmp_path, habits("intel", "long_sends_wait"))


async def test_what_only_mpich_does(tmp_path, habits):
    cases = "first_time", "odd_reductions", "self_during_idup", "wrong_lengths", "world_hook"
    assert await passes(tmp_path, habits("mpich", *cases))


@pytest.mark.parametrize("env", [{}, {"OMPI_MCA_coll_tuned_use_dynamic_rules": "0"}], ids=["ours", "its own"])
@pytest.mark.parametrize("name", ["openmpi4", "openmpi5"])
async def test_open_mpis_callbacks_run_at_once_and_may_fail(tmp_path, habits, name, env):
    assert await passes(tmp_path, habits(name, "eager_callbacks", env=env))


async def test_the_world_may_end_before_a_session_does(tmp_path):
    script = """if 1:
        from mpi4py import MPI
        session = MPI.Session.Init()
        MPI.COMM_WORLD.Ibarrier().Wait()
        MPI.Finalize()
        session.Finalize()
        print("done")
    """
    assert await passes(tmp_path, spec_of(4, sys.executable, "-c", script))


@pytest.mark.parametrize("name", MPIS)
async def test_a_broadcast_may_be_shorter_than_its_room(tmp_path, habits, name):
    assert await passes(tmp_path, habits(name, "short_broadcasts", "wrong_lengths"))


@pytest.mark.parametrize(("name", "expected"), [("mpich", "refused 1"), ("intel", "accepted 1"), ("own", "refused 4")])
def test_a_program_gets_the_ways_of_the_mpi_that_it_was_built_with(towline, name, expected):
    STOCK.get(name, OWN).build(HABITS, towline.cwd)
    done = towline("run", "-n", 4, "--", "./model", "aliases", "no_dimension")
    assert done.stdout == f"{expected} done\n" * 4
    assert ("Pass MPI_IN_PLACE" in done.stderr) == expected.startswith("refused")


@pytest.mark.parametrize("name", ["mpich", "intel", "own"])
def test_a_call_returns_what_it_would_at_home_after_the_programs_error_handler(towline, name):
    mpi = STOCK.get(name, OWN)
    mpi.build("handlers.cpp", towline.cwd, *["-DOLD_BINDINGS"] * (name != "own"))
    expected = mpi.run(towline.cwd, 1, "./model")[0]
    assert ("send 6 1" in expected) == (name != "own")
    assert towline("run", "-n", 1, "--", "./model").stdout == expected


@pytest.mark.parametrize("name", ["mpich", "intel", "own"])
def test_a_double_neighbours_blocks_take_the_rooms_that_they_would_at_home(towline, name):
    mpi = STOCK.get(name, OWN)
    mpi.build("neighbours.c", towline.cwd)
    assert towline("run", "-n", 2, "--", "./model").stdout == mpi.run(towline.cwd, 2, "./model")[0]


VERSION = """
#include <mpi.h>
#include <stdio.h>
int main(void) {
    int version, subversion;
    MPI_Get_version(&version, &subversion), MPI_Init(0, 0);
    puts(version == MPI_VERSION && subversion == MPI_SUBVERSION ? "as in mpi.h" : "another");
    MPI_Info info;
    MPI_Comm near;
    MPI_Info_create(&info), MPI_Info_set(info, "nbhd_common_dirname", ".");
    MPI_Comm_split_type(MPI_COMM_WORLD, MPIX_COMM_TYPE_NEIGHBORHOOD, 0, info, &near); /* its number has changed */
    if (near == MPI_COMM_NULL) puts("no neighbourhood");
    return MPI_Finalize();
}
"""


@pytest.mark.parametrize("name", ["mpich", "intel", "own"])
def test_the_version_of_the_standard_is_that_of_the_programs_own_mpi(towline, name):
    (towline.cwd / "version.c").write_text(VERSION)
    STOCK.get(name, OWN).build(towline.cwd / "version.c", towline.cwd)
    assert towline("run", "-n", 1, "--", "./model").stdout == "as in mpi.h\n"


UNWEIGHTED = """
use mpi_f08
type(MPI_Comm) :: ring
integer :: me, before, after
logical :: weighted
call MPI_Init()
call MPI_Comm_rank(MPI_COMM_WORLD, me)
call MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 1, [mod(me + 3, 4)], MPI_UNWEIGHTED, 1, [mod(me + 1, 4)], &
                                    MPI_UNWEIGHTED, MPI_INFO_NULL, .false., ring)
call MPI_Dist_graph_neighbors_count(ring, before, after, weighted)
if (.not. weighted) print '(a)', 'done'
call MPI_Finalize()
end
"""


async def test_mpich_4s_mpi_f08_knows_unweighted(tmp_path):
    (tmp_path / "ring.f90").write_text(UNWEIGHTED)
    MPICH_4.build(tmp_path / "ring.f90", tmp_path / "in")
    assert await passes(tmp_path, spec_of(4, tmp_path / "in" / "model"))


LEAKS = """
#include <dlfcn.h>
#include <locale.h>
#include <mpi.h>
#include <stdlib.h>
static void lose(int bytes) { for (int i = 0; bytes && i < 10; i++) { void *volatile block = malloc(bytes); } }
int main(int count, char **words) {
    setlocale(LC_ALL, ""), dlopen("libz.so.1", RTLD_NOW), MPI_Init(0, 0), lose(atoi(words[1]));
    return MPI_Finalize();
}
"""


def test_the_address_sanitizer_finds_the_programs_leaks_and_no_others(towline):
    (towline.cwd / "leaks.c").write_text(LEAKS)
    subprocess.run(["mpicc.mpich", "-w", "-fsanitize=address", "leaks.c"], cwd=towline.cwd, check=True)
    script = "export LC_ALL=C.UTF-8; ./a.out $((PMI_RANK * 1000)); echo $PMI_RANK $?"
    done = towline("run", "-n", 2, "--", "sh", "-c", script)
    assert sorted(done.stdout.splitlines()) == ["0 0", "1 1"]
    assert done.stderr.count("LeakSanitizer: detected memory leaks") == 1


@pytest.mark.parametrize("settings", ["TAG_BITS=25 MPIR_CVAR_CH4_OFI_RANK_BITS=14", "ENABLE_TAGGED=0"])
async def test_settings_that_hide_a_communicators_context(tmp_path, habits, settings):
    model = habits("mpich").programs[0].argv[0]
    assert await passes(tmp_path, spec_of(4, "sh", "-c", f"MPIR_CVAR_CH4_OFI_{settings} exec {model} two_orders"))


@pytest.mark.parametrize("name", ["openmpi4", "openmpi5"])
async def test_a_collective_takes_a_type_that_is_matched_to_a_kind(tmp_path, built, name):
    async with Mesh(tmp_path, built(name, PROGRAMS / "kinds.c", 2, []), [("a", [0]), ("b", [1])]) as mesh:
        assert await mesh.finish() == ["", "7\n"]
