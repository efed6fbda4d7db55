"""Messages between real ranks, on every path."""

import asyncio
import random
import sys

import psutil
import pytest

from tests.support.mesh import Mesh, spec_of, until
from towline.host.clock import now_s
from towline.pilot.fabric import part

ONE_NODE = [("a", [0, 1, 2, 3])]
ONE_SITE = [("a", [0, 2]), ("a", [1, 3])]
TWO_SITES = [("a", [0, 1]), ("b", [2, 3])]
ALL_PATHS = [("a", [0, 3]), ("a", [1]), ("b", [2])]


@pytest.mark.parametrize("own_cores", [False, True])
@pytest.mark.parametrize("program", [["chatter"], ["handles"], ["cases", "threads"]], ids=" ".join)
async def test_programs_run_over_all_paths(tmp_path, programs, stop, program, own_cores):
    spec = spec_of(4, programs / program[0], *program[1:], env=stop)
    async with Mesh(tmp_path, spec, ALL_PATHS, own_cores=own_cores) as mesh:
        await mesh.rounds(20)
        await until(lambda: mesh.pair_sockets())
        await mesh.rounds(10)
        await mesh.finish()


async def test_mpi4py(tmp_path):
    script = "from mpi4py import MPI; print(MPI.COMM_WORLD.allreduce([MPI.COMM_WORLD.rank]), MPI.get_vendor()[1][0])"
    async with Mesh(tmp_path, spec_of(4, sys.executable, "-c", script), ALL_PATHS) as mesh:
        assert await mesh.finish() == ["[0, 1, 2, 3] 5\n"] * 4


async def test_lanes_that_break_stall_or_corrupt_lose_nothing(tmp_path, programs, stop):
    chance = random.Random(1)
    mesh = Mesh(tmp_path, spec_of(4, programs / "chatter", env=stop), TWO_SITES)
    mesh.silence_s = 0.5
    async with mesh:
        for _ in range(45):
            await mesh.rounds(1)
            await until(lambda: not all(relay.task.done() for relay in mesh.relays))
            relay = chance.choice([relay for relay in mesh.relays if not relay.task.done()])
            match chance.randrange(3):
                case 0:
                    relay.task.cancel()
                case 1:
                    relay.flowing.clear()
                case 2:
                    relay.damage_next = True
        await mesh.finish()
        assert len(mesh.relays) > 15


async def test_a_new_lane_is_dialled_if_all_hang_at_once(tmp_path, programs, stop):
    mesh = Mesh(tmp_path, spec_of(2, programs / "chatter", env=stop), [("a", [0]), ("b", [1])])
    mesh.silence_s = 1e6
    async with mesh:
        await until(lambda: len(mesh.relays) >= 4)
        await mesh.rounds(20)
        for relay in mesh.relays:
            relay.flowing.clear()
        await mesh.rounds(5)
        await mesh.finish()


async def test_a_site_that_is_cut_off_is_reported_and_the_job_goes_on_afterwards(tmp_path, programs, stop):
    async with Mesh(tmp_path, spec_of(4, programs / "chatter", env=stop), TWO_SITES) as mesh:
        await mesh.rounds(3)
        mesh.refusing = True
        for relay in mesh.relays:
            relay.task.cancel()
        await until(lambda: [1] in [fabric.unreachable() for fabric in mesh.fabrics] or mesh.fabrics[1].unreachable())
        mesh.refusing = False
        await mesh.rounds(3)
        await until(lambda: not any(fabric.unreachable() for fabric in mesh.fabrics))
        await mesh.finish()


async def test_nothing_readable_crosses_between_sites(tmp_path):
    script = "from mpi4py import MPI; assert MPI.COMM_WORLD.bcast(b'salinity' * 9999)[:8] == b'salinity'"
    async with Mesh(tmp_path, spec_of(4, sys.executable, "-c", script), TWO_SITES) as mesh:
        await mesh.finish()
        seen = b"".join(relay.sample for relay in mesh.relays)
        assert len(seen) > 8 * 9999
        assert b"salinity" not in seen


async def test_a_broken_socket_between_ranks_ends_the_incarnation(tmp_path, programs, stop):
    async with Mesh(tmp_path, spec_of(4, programs / "chatter", env=stop), ONE_SITE) as mesh:
        await until(lambda: len(mesh.pair_sockets()) == 4)
        await mesh.rounds(5)
        mesh.pair_sockets()[0].shutdown(2)
        await until(lambda: mesh.troubles)
        assert "connection between ranks" in mesh.troubles[0]
        assert all(len(rank_processes.pids()) == 2 for rank_processes in mesh.rank_processes), (
            "losing a peer is not the program's failure"
        )


async def _stands_still(mesh):
    await asyncio.sleep(0.3)
    before = mesh.printed(0)
    await asyncio.sleep(0.3)
    return mesh.printed(0) == before


async def test_nothing_is_delivered_without_a_lease(tmp_path, programs, stop):
    async with Mesh(tmp_path, spec_of(4, programs / "chatter", env=stop), ONE_NODE) as mesh:
        await mesh.rounds(2)
        mesh.contexts[0].page.lease_until(now_s())
        assert await _stands_still(mesh)
        mesh.contexts[0].page.lease_until(now_s() + 3600)
        await mesh.rounds(2)
        await mesh.finish()


@pytest.mark.parametrize("layout", [ONE_NODE, TWO_SITES], ids=["one node", "two sites"])
@pytest.mark.parametrize(("size", "count"), [(8, 400_000), (4000, 60_000), (3_000_000, 100)])
async def test_a_flood_at_a_slow_receiver_keeps_memory_bounded(tmp_path, programs, layout, size, count):
    async with Mesh(tmp_path, spec_of(4, programs / "cases", "flood", size, count), layout) as mesh:
        grown_mb = list(map(int, await mesh.finish()))
    assert grown_mb[0] < 150, "two windows of 32 MB, and blocks that are rounded up"
    assert max(grown_mb[1:]) < 10


@pytest.mark.parametrize("case", [["overtake"], ["unsafe", 9000]], ids=str)
async def test_credits_do_not_deadlock_programs_that_work_under_mpich(tmp_path, programs, case):
    async with Mesh(tmp_path, spec_of(4, programs / "cases", *case), ALL_PATHS) as mesh:
        await mesh.finish()


@pytest.mark.parametrize(("count", "how"), [(20_000, "waits"), (900, "probes"), (640, "chats"), (900, "isend")])
async def test_a_flood_that_the_program_needs_buffered_is_buffered(tmp_path, programs, count, how):
    async with Mesh(tmp_path, spec_of(4, programs / "cases", "hoard", count, how), TWO_SITES) as mesh:
        await mesh.finish()


async def test_bursts_from_many_senders_are_buffered_with_no_wait_for_relief(tmp_path, programs, monkeypatch):
    def without_relief(ranks, usual=part._limits):
        limits = usual(ranks)
        limits.stuck_ns = 10**15
        return limits

    monkeypatch.setattr(part, "_limits", without_relief)
    layout = [("a", [0]), ("b", [1, 2, 3, 4, 5, 6])]
    async with Mesh(tmp_path, spec_of(7, programs / "cases", "burst", 220), layout) as mesh:
        await mesh.finish()


async def test_a_flood_that_outgrows_memory_ends_with_that_cause(tmp_path, programs):
    limited = 'exec prlimit --data=$((250 << 20)) "$0" hoard 100000 waits'
    async with Mesh(tmp_path, spec_of(4, "sh", "-c", limited, programs / "cases"), ONE_NODE) as mesh:
        assert await mesh.status(0)
        assert "out of memory for messages" in mesh.printed(0, "err")


async def test_reductions_round_alike_under_every_placement(tmp_path, programs):
    results = []
    for layout in ([("a", [0, 1, 2, 3, 4, 5])], [("a", [0, 5]), ("a", [1, 2, 4]), ("b", [3])]):
        async with Mesh(tmp_path, spec_of(6, programs / "cases", "sums"), layout) as mesh:
            results.append(await mesh.finish())
    assert results[0] == results[1]


async def test_the_profile_counts_traffic_by_pair(tmp_path):
    script = """if 1:
        from mpi4py import MPI
        world, data = MPI.COMM_WORLD, bytearray(100_000)
        for _ in range(50):
            world.Sendrecv_replace(data, (world.rank + 1) % 4, source=(world.rank - 1) % 4)
    """
    async with Mesh(tmp_path, spec_of(4, sys.executable, "-c", script), TWO_SITES) as mesh:
        await mesh.finish()
        traffic = mesh.fabrics[0].profile()
    assert traffic.sent_bytes == pytest.approx(10e6, rel=0.01)
    assert traffic.cross_site_bytes == pytest.approx(5e6, rel=0.01)
    weights = {(rank, peer): weight for rank, peer, weight in traffic.pairs}
    assert set(sorted(weights, key=weights.get)[-2:]) == {(0, 3), (1, 0)}  # each waits for the rank before it
    assert min(weights[0, 1], weights[1, 2]) >= 5e6
    assert 50 <= traffic.exchanges <= 53


async def test_a_router_that_is_slow_to_end_leaves_no_process_behind(tmp_path, programs, stop):
    async with Mesh(tmp_path, spec_of(4, programs / "chatter", env=stop), TWO_SITES) as mesh:
        await mesh.rounds(1)
        (router := psutil.Process(mesh.fabrics[1]._routing._process.pid)).suspend()
    assert not router.is_running()
