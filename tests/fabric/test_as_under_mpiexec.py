"""MPI gives what it gives under the wheel's own mpiexec, also where Towline puts MPICH on a little-used path."""

import random
import sys

import pytest

from tests.fabric.against_stock import compare_random_program, lines_of, lines_through_moves, lines_under_mpiexec
from tests.support.mesh import Mesh, spec_of
from tests.support.rig import Rig
from towline.protocol.orders import Exited, Started

ROUNDS = 140  # every combination
ONE_NODE, TWO_SITES = [("a", [0, 1])], [("a", [0]), ("b", [1])]


async def test_one_sided_calls_on_one_node_across_sites_and_through_restarts(tmp_path, programs):
    spec = spec_of(3, programs / "one_sided", ROUNDS)
    expected = lines_under_mpiexec(tmp_path, 3, spec.programs[0].argv)
    assert len(expected) == 3 * ROUNDS
    for layout in [("a", [0, 1, 2])], [("a", [0]), ("a", [1]), ("b", [2])]:
        async with Mesh(tmp_path, spec, layout) as mesh:
            await mesh.finish()
            assert lines_of(mesh) == expected
    lines, moves = await lines_through_moves(tmp_path, spec, random.Random(1), ROUNDS // 14)
    assert lines == expected
    assert moves


@pytest.mark.parametrize("seed", range(1, 5))
async def test_random_programs_through_cuts_and_kills(tmp_path, seed):
    assert await compare_random_program(tmp_path, seed, 200)


@pytest.mark.parametrize("layout", [ONE_NODE, TWO_SITES], ids=["one node", "two sites"])
@pytest.mark.parametrize("case", ["cancel 8", "cancel 100000", "cancel 4000000", "sync", "flood 100000"])
async def test_corners(tmp_path, programs, layout, case):
    async with Mesh(tmp_path, spec_of(2, programs / "corners", *case.split()), layout) as mesh:
        assert await mesh.finish() == ["done\n"] * 2


async def test_communicators_may_be_duplicated_at_the_same_time(tmp_path, programs):
    async with Mesh(tmp_path, spec_of(3, programs / "corners", "idups"), [("a", [0, 1, 2])]) as mesh:
        assert await mesh.finish() == ["done\n"] * 3


async def test_a_rank_may_duplicate_itself_while_an_idup_is_under_way(tmp_path):
    script = """if 1:
        import time
        from mpi4py import MPI
        world = MPI.COMM_WORLD
        kept = [world.Dup() for _ in range(70)]  # uses up the context ids that MPICH hands out at the first try
        for polls in range(6):
            requests = [world.Idup()[1] for _ in range(2)]
            for _ in range(0 if world.rank else polls):
                time.sleep(0.02), requests[1].Get_status()
            world.rank or MPI.COMM_SELF.Dup()
            MPI.Request.Waitall(requests)
        print("done")
    """
    async with Mesh(tmp_path, spec_of(2, sys.executable, "-c", script), [("a", [0, 1])]) as mesh:
        assert await mesh.finish() == ["done\n"] * 2


async def test_fences_on_a_window_of_one_rank_never_sleep(tmp_path, programs):
    async with Mesh(tmp_path, spec_of(1, programs / "corners", "fences"), [("a", [0])]) as mesh:
        assert await mesh.finish() == ["done\n"]


async def test_a_put_outside_the_window_ends_the_job_with_the_cause(tmp_path, programs):
    async with Mesh(tmp_path, spec_of(2, programs / "corners", "outside"), ONE_NODE) as mesh:
        assert await mesh.status(1) == 1
        assert "reaches outside this rank's window" in mesh.printed(1, "err")


async def test_polling_counts_as_waiting(tmp_path, programs):
    async with Mesh(tmp_path, spec_of(2, programs / "corners", "polls"), TWO_SITES) as mesh:
        await mesh.finish()
        traffic = mesh.fabrics[0].profile()
    assert 20 <= traffic.exchanges <= 24
    assert traffic.waited_s > 0.1  # of the 0.4 s for which the other rank sleeps


HOST_NAMES = """if 1:
    import ctypes, os, socket, subprocess, sys, time
    from mpi4py import MPI
    def names():
        system = ctypes.create_string_buffer(390)
        ctypes.CDLL(None).syscall(63, system)
        yield system[65:130].rstrip(b"\\0").decode()
        yield from (MPI.Get_processor_name(), socket.gethostname(), os.uname().nodename)
        yield from (open(path).read().strip() for path in ("/proc/sys/kernel/hostname", "/etc/hostname"))
        commands = "hostname; hostname -f; uname -n; echo $HOSTNAME; cat /proc/sys/kernel/hostname"
        yield from subprocess.check_output(["bash", "-c", commands], text=True).split()
        yield socket.gethostbyname_ex(socket.gethostname())[0]
    before = list(names())
    print("asked", file=sys.stderr, flush=True)
    while not os.path.exists(os.environ["STOP"]): time.sleep(0.01)
    assert list(names()) == before and len(before) == 12
    assert socket.getaddrinfo(f"rank-{1 - MPI.COMM_WORLD.rank}", 80)
    print(*set(before))
"""


async def test_a_rank_has_one_host_name_however_and_wherever_it_asks(tmp_path, stop):
    async with Rig(tmp_path, ["a", "b"]) as rig:
        nodes, spec = await rig.add_nodes("a", "b"), await rig.spec(2, sys.executable, "-c", HOST_NAMES, env=stop)
        run = rig.launch(spec, nodes[:1])
        await run.report(Started)
        while (await rig.printed(checkpoint := await run.cut(), "stderr")).count("asked") < 2:
            pass
        await run.stop()
        (tmp_path / "stop").touch()
        exited = await rig.launch(spec, nodes[::-1], checkpoint).report(Exited)
        assert (exited.failure, await rig.printed(exited)) == (None, "rank-0\nrank-1\n")
