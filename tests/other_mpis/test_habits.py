"""Callbacks, overlapped calls and untidy ends, which run under each MPI's own launcher, run under Towline too."""

import pytest

from tests.other_mpis.installations import MPIS, PROGRAMS, Mpi
from tests.other_mpis.test_collectives import built
from tests.support.mesh import Mesh, spec_of

__all__ = ["built"]

HABITS = PROGRAMS.parents[1] / "fabric" / "programs" / "habits.c"
LAYOUT = [("a", [0, 1]), ("b", [2, 3])]
MPICH_4 = Mpi(
    {".c": ["mpicc.mpich"], ".f90": ["mpifort.mpich"]},
    ["mpiexec.mpich", "-hosts", "127.0.0.1", "-iface", "lo"],
    env={"UCX_TLS": "self,sm", "UCX_LOG_LEVEL": "error"},
)
STOCK = MPIS | {"mpich": MPICH_4}
CASES = {
    "communicators": ["callbacks", "early_free", "two_orders"],
    "progress": ["null_requests", "sends", "epochs", "buffered"],
    "end": ["unreceived", "self_hook"],
    "unanswered": ["unanswered"],
}
# The library itself hangs or crashes in these.
NOT_UNDER_STOCK = {
    "mpich": ["epochs"],
    "intel": ["unreceived"],
    "openmpi4": ["early_free"],
    "openmpi5": ["early_free"],
}


@pytest.fixture
def habits(tmp_path, built):
    def build(name, *cases, env=None):
        if name != "mpich":
            return built(name, HABITS, 4, [], *cases, env=env)
        MPICH_4.build(HABITS, tmp_path / name)
        return spec_of(4, tmp_path / name / "model", *cases, env=env)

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


async def test_mpichs_clock_its_idups_and_its_callbacks_on_the_world(tmp_path, habits):
    assert await passes(tmp_path, habits("mpich", "first_time", "self_during_idup", "world_hook"))


@pytest.mark.parametrize("settings", ["TAG_BITS=25 MPIR_CVAR_CH4_OFI_RANK_BITS=14", "ENABLE_TAGGED=0"])
async def test_settings_that_hide_a_communicators_context(tmp_path, habits, settings):
    model = habits("mpich").programs[0].argv[0]
    assert await passes(tmp_path, spec_of(4, "sh", "-c", f"MPIR_CVAR_CH4_OFI_{settings} exec {model} two_orders"))
