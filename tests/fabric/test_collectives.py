"""Collectives know the placement, and give MPICH's own bits under any placement, wherever a cut falls."""

import random
import subprocess
import sys
from pathlib import Path

import pytest

from tests.fabric.against_stock import lines_of, lines_through_moves
from tests.support.memory_store import MemoryStore
from tests.support.mesh import Mesh, spec_of, until
from towline.pilot.fabric import placement
from towline.protocol.levels import Since

NATIVE = Path(__file__).parents[2] / "native"
MPICHS_OWN = {"MPIR_CVAR_BARRIER_INTRA_ALGORITHM": "auto"}
ROUNDS = 24


@pytest.fixture(scope="module")
def plans(tmp_path_factory):
    program = tmp_path_factory.mktemp("plans") / "plans"
    names = "plan", "levels", "reductions", "exchanges", "alltoall", "varied"
    planner = (NATIVE / "fabric" / "collectives" / f"{name}.c" for name in names)
    options = ["-O1", "-D_GNU_SOURCE", f"-I{NATIVE}", "-fsanitize=address,undefined", "-fno-sanitize-recover=all"]
    subprocess.run(["cc", *options, "-o", program, Path(__file__).with_name("plans.c"), *planner], check=True)
    return program


def test_any_layout_folds_one_tree_and_crosses_between_sites_once(plans):
    env = {"ASAN_OPTIONS": "detect_leaks=0:detect_stack_use_after_return=1"}
    run = subprocess.run([plans, "2000"], capture_output=True, text=True, env=env)
    assert run.returncode == 0, run.stderr


def test_small_calls_on_eight_nodes_send_few_messages_between_them(plans):
    counts = subprocess.check_output([plans], text=True, env={"ASAN_OPTIONS": "detect_leaks=0"}).split()
    assert list(map(int, counts)) == [8 * 7, 8 * 7, 512 * 7, 7, 64 * 7, 7]  # see plans.c


def test_a_full_pool_keeps_the_block_that_was_freed_last(tmp_path):
    (source := tmp_path / "main.c").write_text("""#include "fabric/pool.c"
        #include <stdlib.h>
        void die(const char *cause) { abort(); }
        int main(void) {
            char *old[8];
            for (int i = 0; i < 8; i++) old[i] = pool_alloc(4 << 20);
            for (int i = 0; i < 8; i++) pool_free(old[i], 4 << 20);
            char *scratch = pool_alloc(1 << 20);
            scratch[100] = 7;
            pool_free(scratch, 1 << 20);
            return kept_large_bytes > KEPT_LARGE_BYTES || ((char *)pool_alloc(1 << 20))[100] != 7;
        }""")
    subprocess.run(["cc", "-D_GNU_SOURCE", f"-I{NATIVE}", "-o", tmp_path / "pool", source], check=True)
    assert subprocess.run([tmp_path / "pool"]).returncode == 0


async def lines_on_one_node(path, spec):
    async with Mesh(path, spec, [("a", list(range(spec.ranks)))]) as mesh:
        await mesh.finish()
        return lines_of(mesh)


@pytest.mark.parametrize(("ranks", "options"), [(2, []), (5, []), (4, ["threads"]), (11, [])], ids=str)
async def test_bits_are_mpichs_through_moves(tmp_path, programs, monkeypatch, ranks, options):
    argv = [programs / "collectives", ROUNDS, *options]
    expected = await lines_on_one_node(tmp_path, spec_of(ranks, *argv, env=MPICHS_OWN))
    if ranks == 11:  # many levels, and many slices
        deep = placement.Tuning(node_fan=2, site_fan=2, slice_bytes=1024)
        monkeypatch.setattr(placement, "TUNING", deep)
    lines, moves = await lines_through_moves(tmp_path, spec_of(ranks, *argv), random.Random(ranks), ROUNDS // 8)
    assert len(expected) == ROUNDS
    assert lines == expected
    assert moves


async def test_placement_does_not_choose_among_the_ranks_rounding_modes(tmp_path, programs):
    spec = spec_of(5, programs / "collectives", ROUNDS, "modes")
    lines, _ = await lines_through_moves(tmp_path, spec, random.Random(1), ROUNDS // 8)
    assert lines == await lines_on_one_node(tmp_path, spec)


async def test_sums_stay_with_mpich_if_ranks_start_in_different_modes(tmp_path):
    script = """if 1:
        import ctypes, os, numpy
        ctypes.CDLL("libm.so.6").fesetround(0x400 * (int(os.environ["PMI_RANK"]) % 3))
        from mpi4py import MPI
        MPI.COMM_WORLD.Dup().Allreduce(numpy.arange(1, 50) / (7 + MPI.COMM_WORLD.rank), sums := numpy.zeros(49))
        print(MPI.COMM_WORLD.rank, sums.tobytes().hex())
    """
    ours, mpichs = (spec_of(4, sys.executable, "-c", script, env=env) for env in ({}, MPICHS_OWN))
    assert await lines_on_one_node(tmp_path, ours) == await lines_on_one_node(tmp_path, mpichs)


@pytest.mark.parametrize("call", ["Bcast(data)", "Ibcast(data).Wait()"])
async def test_a_communicator_that_only_broadcasts_learns_of_a_move(tmp_path, stop, call):
    script = f"""if 1:
        import os, time
        from mpi4py import MPI
        comm, data = MPI.COMM_WORLD.Dup(), bytearray(10000)
        print("begun", flush=True)
        while not os.path.exists(os.environ["STOP"]): time.sleep(0.01)
        for _ in range(200): comm.{call}
    """
    store, spec = MemoryStore(), spec_of(6, sys.executable, "-c", script, env=stop)
    async with Mesh(tmp_path, spec, [("a", list(range(6)))], store) as mesh:
        await until(lambda: all(map(mesh.printed, range(6))))
        saved = await mesh.cut()
    async with Mesh(tmp_path, spec, [("a", [0]), ("b", [1, 2, 3, 4, 5])], store, saved) as mesh:
        await mesh.finish()
        assert 200 <= mesh.fabrics[0].profile().cross_site_bytes / 10000 < 240  # and 1,000 in the old layout


@pytest.mark.parametrize("call", ["Reduce(data, sums)", "Ireduce(data, sums).Wait()"])
async def test_a_communicator_that_only_reduces_learns_of_a_move_once_all_have_caught_up(tmp_path, stop, call):
    script = f"""if 1:
        import os, time, numpy
        from mpi4py import MPI
        comm, sums = MPI.COMM_WORLD.Dup(), numpy.zeros(250)
        for turn in range(400):
            if turn == (30 if comm.rank == 5 else 10):  # the last rank is a leaf, and can run ahead
                print("paused", flush=True)
                while not os.path.exists(os.environ["STOP"]): time.sleep(0.01)
            data = numpy.full(250, 1.0 * turn)
            comm.{call}
            assert comm.rank or set(sums) == {{6 * turn}}
    """
    store, spec = MemoryStore(), spec_of(6, sys.executable, "-c", script, env=stop)
    async with Mesh(tmp_path, spec, [("a", list(range(6)))], store) as mesh:
        await until(lambda: all(map(mesh.printed, range(6))))
        saved = await mesh.cut()
    async with Mesh(tmp_path, spec, [("a", [0, 1]), ("b", [2, 3, 4, 5])], store, saved) as mesh:
        await mesh.finish()
        calls = {sender: box.sent_bytes().get(0, 0) // 2000 for sender, box in mesh.fabrics[1].mailboxes().items()}
    assert calls[2] > 700  # two partial sums in each call
    assert 20 < calls[3] < 70  # straight to the root, as on one node, until the last rank's calls have ended


async def test_a_job_of_level_1_that_starts_mpi_today_gets_the_same_bits(tmp_path, programs):
    spec = spec_of(4, programs / "collectives", 6)
    async with Mesh(tmp_path, spec, [("a", [0, 1]), ("a", [2, 3])], level=Since.OWN_COLLECTIVES) as mesh:
        await mesh.finish()
        assert lines_of(mesh) == await lines_on_one_node(tmp_path, spec)


async def test_a_long_reduction_in_parts_has_mpichs_bits(tmp_path):
    script = """if 1:
        import hashlib, numpy
        from mpi4py import MPI
        world = MPI.COMM_WORLD
        for count in 131_072, 400_001:
            own = numpy.random.default_rng(world.rank).normal(size=count)
            world.Reduce(own, at_root := numpy.zeros(count), root=3)
            world.Iallreduce(MPI.IN_PLACE, own).Wait()
            print(world.rank, hashlib.sha256(at_root.tobytes() + own.tobytes()).hexdigest())
    """
    ours, mpichs = (spec_of(5, sys.executable, "-c", script, env=env) for env in ({}, MPICHS_OWN))
    async with Mesh(tmp_path, ours, [("a", [0, 1, 2]), ("a", [3, 4])]) as mesh:
        await mesh.finish()
        assert lines_of(mesh) == await lines_on_one_node(tmp_path, mpichs)


@pytest.mark.parametrize("layout", [[("a", [0, 1])], [("a", [0]), ("b", [1])]], ids=["together", "apart"])
async def test_a_cut_keeps_what_waits_in_shared_rings_or_is_lent(tmp_path, stop, layout):
    script = """if 1:
        import os, time
        from mpi4py import MPI
        world = MPI.COMM_WORLD
        def pause():
            print("paused", flush=True)
            while not os.path.exists(os.environ["STOP"]): time.sleep(0.01)
        sizes = [8, 1500, 1500, 1500, 8, 300_000]
        data = [bytearray([0 if world.rank else index + 1]) * size for index, size in enumerate(sizes)]
        world.rank and pause()
        requests = [world.Ibcast(each) for each in data]
        world.rank or pause()
        MPI.Request.Waitall(requests)
        print(*map(set, data))
    """
    store, spec = MemoryStore(), spec_of(2, sys.executable, "-c", script, env=stop)
    async with Mesh(tmp_path, spec, [("a", [0, 1])], store) as mesh:
        await until(lambda: all(map(mesh.printed, range(2))))
        saved = await mesh.cut()
    async with Mesh(tmp_path, spec, layout, store, saved) as mesh:  # and again, before anything has been read
        saved = await mesh.cut()
    async with Mesh(tmp_path, spec, layout, store, saved) as mesh:
        assert await mesh.finish() == ["{1} {2} {3} {4} {5} {6}\n"] * 2


async def test_a_root_may_run_far_ahead_of_a_rank_that_waits_for_something_else(tmp_path):
    script = """if 1:
        from mpi4py import MPI
        world, data = MPI.COMM_WORLD, bytearray(4096)
        world.rank and world.recv()
        for _ in range(20000): world.Bcast(data)
        world.rank or world.send(None, 1)
        print("done")
    """
    async with Mesh(tmp_path, spec_of(2, sys.executable, "-c", script), [("a", [0, 1])]) as mesh:
        assert await mesh.finish() == ["done\n"] * 2


ERRORS = """if 1:
    import numpy
    from mpi4py import MPI
    world, one, room = MPI.COMM_WORLD, numpy.ones(1), numpy.zeros(4)
    def outcome(call, *arguments):
        try:
            return call(*arguments) or "ok"
        except MPI.Exception as error:
            return error.error_class
    print(outcome(world.Allreduce, one, room[:1], MPI.BXOR) == MPI.ERR_OP)
    print(outcome(world.Bcast, one, 7) == MPI.ERR_ROOT)
    print(outcome(world.Gatherv, one, [room, [2, 2]]), room.tolist())
    print(outcome(world.Gatherv, room[: 1 + world.rank], [room[2:], [1, 1]]) == (MPI.ERR_TRUNCATE, "ok")[world.rank])
    at = MPI.DOUBLE.Create_hindexed([1], [MPI.Get_address(one)]).Commit()
    one += world.rank
    print(outcome(world.Bcast, [MPI.BOTTOM, 1, at], 1), one)
"""


async def test_wrong_and_unusual_arguments_end_as_under_mpich(tmp_path):
    async with Mesh(tmp_path, spec_of(2, sys.executable, "-c", ERRORS), [("a", [0, 1])]) as mesh:
        outputs = await mesh.finish()
    gathered = [1.0, 0.0, 1.0, 0.0], [0.0] * 4
    assert outputs == [f"True\nTrue\nok {room}\nTrue\nok [2.]\n" for room in gathered]


async def test_a_profiler_sees_each_call_first(tmp_path):
    (source := tmp_path / "profiler.c").write_text("""#include <mpi.h>
        #include <stdio.h>
        int MPI_Barrier(MPI_Comm comm) { return puts("seen"), PMPI_Barrier(comm); }""")
    subprocess.run(["mpicc.mpich", "-shared", "-fPIC", "-o", tmp_path / "profiler.so", source], check=True)
    script = "from mpi4py import MPI; MPI.COMM_WORLD.Barrier()"
    spec = spec_of(2, sys.executable, "-c", script, env={"LD_PRELOAD": str(tmp_path / "profiler.so")})
    async with Mesh(tmp_path, spec, [("a", [0, 1])]) as mesh:
        assert await mesh.finish() == ["seen\n"] * 2
