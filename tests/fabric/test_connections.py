"""Spawns, connects and sockets that cannot succeed end with an error, and with its cause."""

import subprocess
import sys

import pytest

from tests.support.mesh import Mesh, spec_of
from tests.support.rig import Rig
from towline.protocol.orders import Exited

TWO_SITES = [("a", [0]), ("b", [1])]


async def ended(path, script, layout, behind):
    """Both ranks' stdout, and rank 0's stderr. `behind` is C that Towline's library calls in the place of others'."""
    (path / "behind.c").write_text(behind)
    subprocess.run(["mpicc.mpich", "-w", "-shared", "-fPIC", "behind.c", "-o", "behind.so"], cwd=path, check=True)
    env = {"LD_PRELOAD": str(path / "behind.so")}
    async with Mesh(path, spec_of(2, sys.executable, "-c", script, env=env), layout) as mesh:
        assert [await mesh.status(rank) for rank in range(2)] == [0, 0], mesh.printed(0, "err")
        return [mesh.printed(rank) for rank in range(2)], mesh.printed(0, "err")


SPAWNS = """if 1:
    import sys
    from mpi4py import MPI
    child = ["-c", "from mpi4py import MPI; MPI.Comm.Get_parent().Disconnect()"]
    def outcome(spawn, *arguments):
        try:
            return spawn(*arguments).Disconnect() or "ran"
        except MPI.Exception:
            return "refused"
    world = MPI.COMM_WORLD
    print(outcome(world.Spawn, sys.executable, child + ["a"] * 988))
    print(outcome(world.Spawn_multiple, [sys.executable] * 2, [child + ["a"] * 500] * 2, [1, 1]))
    print(outcome(world.Spawn, sys.executable, child + ["a"] * 987))
"""


async def test_a_spawn_with_more_words_than_mpich_takes_is_an_error_on_every_rank(tmp_path):
    async with Rig(tmp_path, ["a"]) as rig:
        nodes = await rig.add_nodes("a")
        exited = await rig.launch(await rig.spec(2, sys.executable, "-c", SPAWNS), nodes).report(Exited)
        assert (exited.failure, await rig.printed(exited)) == (None, "refused\nrefused\nran\n" * 2)
        assert (await rig.printed(exited, "stderr")).count("cannot pass on 1,000 words") == 2


CONNECTS = """if 1:
    from mpi4py import MPI
    MPI.COMM_SELF.Connect("port", MPI.Info.Create({"timeout": "7"}))
"""
SHOWS_LIMIT = r"""
#include <mpi.h>
#include <stdio.h>
#include <time.h>
int PMPI_Comm_connect(const char *port, MPI_Info info, int root, MPI_Comm comm, MPI_Comm *out) {
    char limit[16] = "none";
    struct timespec before, wall, after;
    MPI_Info_get(info, "timeout", 15, limit, &(int){0});
    clock_gettime(CLOCK_MONOTONIC, &before), clock_gettime(CLOCK_REALTIME, &wall);
    clock_gettime(CLOCK_MONOTONIC, &after);
    printf("%s %s\n", limit, before.tv_sec <= wall.tv_sec && wall.tv_sec <= after.tv_sec ? "steady" : "wall");
    *out = MPI_COMM_NULL;
    return 0;
}
"""


async def test_a_connects_time_limit_runs_on_a_clock_that_leaves_out_moves(tmp_path):
    assert (await ended(tmp_path, CONNECTS, TWO_SITES, SHOWS_LIMIT))[0] == ["7 steady\n"] * 2


async def test_a_connect_that_nobody_accepts_ends_at_mpichs_own_limit(tmp_path):
    script = """if 1:
        from mpi4py import MPI
        port = MPI.COMM_WORLD.bcast(MPI.Open_port())
        try:
            MPI.COMM_WORLD.rank and MPI.COMM_SELF.Connect(port)
        except MPI.Exception as error:
            print(error.error_class == MPI.ERR_PORT)
    """
    spec = spec_of(2, sys.executable, "-c", script, env={"MPIR_CVAR_CH4_COMM_CONNECT_TIMEOUT": "1"})
    async with Mesh(tmp_path, spec, TWO_SITES) as mesh:
        assert await mesh.finish() == ["", "True\n"]


NO_ROUTE = """
#include <errno.h>
int connect() { return errno = ENETUNREACH, -1; }
"""


@pytest.mark.parametrize("layout", [TWO_SITES, [("a", [0]), ("a", [1])]], ids=["two sites", "one site"])
async def test_a_socket_to_a_rank_at_another_site_fails_with_the_remedy(tmp_path, layout):
    script = "import errno, socket; print(errno.errorcode[socket.socket().connect_ex(('127.0.0.1', 1))])"
    printed, errors = await ended(tmp_path, script, layout, NO_ROUTE)
    assert printed == ["ENETUNREACH\n"] * 2
    assert ("keep the job at one site" in errors) == (layout == TWO_SITES)
