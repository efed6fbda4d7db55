"""The ranks of a cell share their node as under mpiexec, through cuts and kills.

Many random programs: CELL_SEEDS=100 pytest tests/fabric/test_cells.py
"""

import asyncio
import os
import random
import secrets
import sys

import pytest

from tests.fabric.against_stock import lines_under_mpiexec
from tests.support.memory_store import MemoryStore
from tests.support.mesh import Mesh, spec_of, until
from tests.support.rig import Rig
from towline.protocol.causes import NeedsWholeCells, PrefersWholeCells
from towline.protocol.jobs import Cells
from towline.protocol.orders import Broken, Exited, Started

STEPS, MOVES = 100, 4


def whole(ranks):
    return Cells(most_ranks=[ranks], are_whole=True)


@pytest.mark.parametrize("seed", range(int(os.environ.get("CELL_SEEDS", "3"))))
async def test_random_programs_through_cuts_and_kills(tmp_path, programs, stop, seed):
    chance = random.Random(seed)
    size, cells = [(2, 2), (4, 1), (3, 2), (2, 3)][seed % 4]
    argv = [str(programs / "cells"), str(seed), str(STEPS), f"cells-{secrets.token_hex(6)}"]
    stock = ["env", f"STOCK_CELL={size}", *argv]
    expected = await asyncio.to_thread(lines_under_mpiexec, tmp_path, size * cells, stock)
    assert len(expected) == size * cells * STEPS
    async with Rig(tmp_path, ["a", "b"]) as rig:
        nodes, checkpoint, lines = await rig.add_nodes("a", "b", "a"), None, 0
        spec = await rig.spec(size * cells, *argv, env=stop | {"PACE_US": "10000"}, cells=whole(size))
        for _ in range(MOVES):
            run = rig.launch(spec, chance.sample(nodes, chance.choice([1, cells])), checkpoint)
            await run.report(Started)
            goal = min(len(expected), lines + chance.randint(1, len(expected) // MOVES))
            while True:
                checkpoint = await run.cut()
                if (lines := (await rig.printed(checkpoint)).count("\n")) >= goal:
                    break
            await run.stop()
        (tmp_path / "stop").touch()
        exited = await rig.launch(spec, nodes[:cells], checkpoint).report(Exited)
        assert exited.failure is None
        assert sorted((await rig.printed(exited)).splitlines()) == sorted(expected)
    assert not [name for name in os.listdir("/dev/shm") if argv[3] in name]


TABLE = """if 1:
    import os, time, numpy
    from mpi4py import MPI
    node = MPI.COMM_WORLD.Split_type(MPI.COMM_TYPE_SHARED)
    window = MPI.Win.Allocate_shared(SIZE * (node.rank == 2), comm=node)
    table = numpy.frombuffer(window.Shared_query(MPI.PROC_NULL)[0], "u1")
    noise = lambda: numpy.random.default_rng(1).integers(0, 256, SIZE, "u1")
    if node.rank == 1: table[:] = noise()
    window.Fence()
    print(table.sum(), flush=True)
    while not os.path.exists(os.environ["STOP"]): time.sleep(0.01)
    assert (table == noise()).all()
    window.Fence()
    table[node.rank : node.rank + 1] = node.rank
    window.Fence()
    print(*table[:4])
"""


async def test_a_window_is_stored_once_and_not_again_while_it_is_unchanged(tmp_path, stop):
    layout, stored_bytes = [("a", [0, 1, 2, 3])], []
    for size_bytes in (4096, 96 << 20):
        store, spec = MemoryStore(), spec_of(4, sys.executable, "-c", TABLE.replace("SIZE", str(size_bytes)), env=stop)
        spec.cells = whole(4)
        async with Mesh(tmp_path, spec, layout, store) as mesh:
            await until(lambda mesh=mesh: mesh.check_health() or all(map(mesh.printed, range(4))))
            for _ in range(2):
                saved = await mesh.cut()
                stored_bytes.append(sum(map(len, store.chunks.values())))
    without, _, first, second = stored_bytes
    assert 0.9 * size_bytes < first - without < 1.25 * size_bytes
    assert second - first < size_bytes / 4
    async with Mesh(tmp_path, spec, layout, store, saved) as mesh:
        assert await mesh.finish() == ["0 1 2 3\n"] * 4


async def test_a_file_in_shared_memory_outlives_the_rank_that_made_it(tmp_path, stop):
    name = f"/dev/shm/cells-{secrets.token_hex(6)}"
    script = f"""
        [ $MPI_LOCALRANKID = 1 ] || {{ hostname > {name}; exit; }}
        until [ -s {name} ]; do sleep 0.01; done; echo seen >&2
        until [ -e $STOP ]; do sleep 0.01; done; cat {name}; rm {name}"""
    async with Rig(tmp_path) as rig:
        nodes, spec = await rig.add_nodes("a", "a"), await rig.spec(4, "sh", "-c", script, env=stop, cells=whole(2))
        run = rig.launch(spec, nodes)
        await run.report(Started)
        while (await rig.printed(await run.cut(), "stderr")).count("seen") < 2:
            pass
        checkpoint = await run.cut()
        await run.stop()
        (tmp_path / "stop").touch()
        exited = await rig.launch(spec, nodes[:1], checkpoint).report(Exited)
        assert (exited.failure, await rig.printed(exited)) == (None, "rank-0\nrank-2\n")


WORLD = "import os, socket, ctypes; from mpi4py import MPI; world = MPI.COMM_WORLD; "
NEEDS = {
    "makes a shared window": "MPI.Win.Allocate_shared(8, comm=world)",
    "signals a process": "os.kill(world.allgather(os.getpid())[1 - world.rank], 0)",
    "uses System V": "ctypes.CDLL(None).shmget(0, 0, 0)",
    "listens on": "socket.create_server((socket.gethostname(), 0))",
    "two ranks use /dev/shm": "world.rank or open(NAME, 'w'); world.Barrier(); open(NAME)",
}


@pytest.mark.parametrize("count", [1, 2], ids=["on one node", "apart"])
async def test_names_need_no_whole_cell_and_whatever_does_ends_the_incarnation(tmp_path, count):
    name, loose = f"/dev/shm/cells-{secrets.token_hex(6)}", Cells(most_ranks=[2])
    harmless = """import subprocess; subprocess.Popen(["sleep", "99"], start_new_session=True).terminate()
print(world.Split_type(MPI.COMM_TYPE_SHARED).rank, MPI.Get_processor_name(), os.environ["MPI_LOCALNRANKS"])"""
    async with Rig(tmp_path) as rig:
        nodes = await rig.add_nodes(*"a" * count)
        spec = await rig.spec(2, sys.executable, "-c", WORLD + harmless, cells=loose)
        exited = await rig.launch(spec, nodes).report(Exited)
        assert (exited.failure, await rig.printed(exited)) == (None, "0 rank-0 2\n1 rank-0 2\n")
        for job, (words, code) in enumerate(NEEDS.items(), 2):
            spec = await rig.spec(2, sys.executable, "-c", WORLD + code.replace("NAME", repr(name)), cells=loose)
            run = rig.launch(spec, nodes, job=str(job))
            cause = (await run.report(Broken)).cause
            assert isinstance(cause, NeedsWholeCells) and words in cause.text
            await run.stop()


SCRIPT_THAT_SIGNALS = """true & wait; kill $! 2>/dev/null
if [ $TOWLINE_RANK = 1 ]; then echo $$ >new; mv new pid; exec sleep 600; fi
until [ -e pid ]; do sleep 0.05; done; kill -TERM $SIGN$(cat pid)"""


async def test_a_script_needs_a_whole_cell_to_signal_another_nodes_rank_but_not_a_child_that_has_ended(tmp_path):
    loose = Cells(most_ranks=[2])
    async with Rig(tmp_path) as rig:
        nodes = await rig.add_nodes("a", "a")
        spec = await rig.spec(2, "sh", "-c", SCRIPT_THAT_SIGNALS.partition("\n")[0] + "; true", cells=loose)
        assert (await rig.launch(spec, nodes).report(Exited)).failure is None
        for job, sign in enumerate(("", "-"), 2):  # the second signals its group
            spec = await rig.spec(2, "sh", "-c", SCRIPT_THAT_SIGNALS, env={"SIGN": sign}, cells=loose)
            cause = (await (run := rig.launch(spec, nodes, job=str(job))).report(Broken)).cause
            assert isinstance(cause, NeedsWholeCells) and "signals a process" in cause.text
            await run.stop()


@pytest.mark.parametrize(
    ("has_own_disk", "cell_ranks", "needs_whole"),
    [(True, 2, True), (True, 1, False), (False, 2, False)],
    ids=["a cell has two disks", "each cell has one", "the nodes share theirs"],
)
async def test_a_change_to_a_nodes_own_disk_needs_whole_cells(tmp_path, has_own_disk, cell_ranks, needs_whole):
    (disk := tmp_path / "disk").mkdir()
    mounting = ["unshare", "-rm", "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', disk] if has_own_disk else []
    script = f"[ $TOWLINE_RANK = 1 ] || echo 1 >{disk}/table"
    async with Rig(tmp_path) as rig:
        nodes = await rig.add_nodes("a") + await rig.add_nodes("a", wrapper=mounting)
        cells = Cells(most_ranks=[cell_ranks])
        spec = await rig.spec(2, "sh", "-c", script, env={"TOWLINE_WRITABLE": str(disk)}, cells=cells)
        report = await rig.launch(spec, nodes).report((Broken, Exited))
        if needs_whole:
            assert isinstance(report.cause, PrefersWholeCells) and f"{disk}/table" in report.cause.text
        else:
            assert report.failure is None and (disk / "table").exists()
