"""Runs a program under the wheel's mpiexec, and under Towline while it is cut, killed and moved.

Many random programs: python -m tests.fabric.against_stock FIRST_SEED COUNT
"""

import asyncio
import itertools
import os
import random
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.support.memory_store import MemoryStore
from tests.support.mesh import Mesh, spec_of, until
from towline.pilot.fabric.environment import library_dirs

RANDOM_PROGRAM = Path(__file__).parent / "programs" / "random_program.py"


def lines_under_mpiexec(path, ranks, argv):
    launcher = [Path(sys.executable).parent / "mpiexec", "-hosts", "127.0.0.1", "-iface", "lo", "-n", ranks]
    env = os.environ | {"UCX_TLS": "self,sm", "LD_LIBRARY_PATH": ":".join(map(str, library_dirs()))}
    command = map(str, [*launcher, "-outfile-pattern", path / "stock.%r", *argv])
    run = subprocess.run(
        ["timeout", "600", *command], env=env, stdin=subprocess.DEVNULL, capture_output=True, text=True
    )
    assert run.returncode == 0, f"under mpiexec: {run.stderr[-1500:]}"
    return {line for file in path.glob("stock.*") for line in file.read_text().splitlines()}


def any_layout(chance, ranks):
    """Uneven nodes at up to three sites, whose ranks are in order half of the time."""
    order = list(range(ranks)) if chance.random() < 0.5 else chance.sample(range(ranks), ranks)
    ends = [0, *sorted(chance.sample(range(1, ranks), chance.randint(0, min(3, ranks - 1)))), ranks]
    sites = chance.choice(["a", "a", "ab", "abc"])
    return [(chance.choice(sites), sorted(order[start:end])) for start, end in itertools.pairwise(ends)]


def lines_of(mesh):
    """Without a last line that a kill has cut short."""
    return {line for rank in range(mesh.spec.ranks) for line in mesh.printed(rank).split("\n")[:-1]}


async def progress_or_end(mesh, lines):
    """Waits for so many more lines from rank 0. False if it has ended instead."""
    goal, rank_processes = mesh.printed(0).count("\n") + lines, mesh.rank_processes[mesh.node_of(0)]
    ended = asyncio.ensure_future(rank_processes.wait(0))
    try:
        await until(lambda: mesh.check_health() or ended.done() or mesh.printed(0).count("\n") >= goal)
        return not ended.done()
    finally:
        ended.cancel()


async def lines_through_moves(path, spec, chance, lines_per_move):
    """Each incarnation is cut, runs on a little, and is killed. Returns what any printed, and the count of moves."""
    store, saved, lines = MemoryStore(), None, set()
    for moves in itertools.count():
        async with Mesh(path, spec, any_layout(chance, spec.ranks), store, saved) as mesh:
            if not await progress_or_end(mesh, chance.randint(1, 2 * lines_per_move)):
                await mesh.finish()
                return lines | lines_of(mesh), moves
            await asyncio.sleep(chance.random() / 100)
            saved = await mesh.cut()
            await asyncio.sleep(0.05)  # what was printed before the cut is still in a pipe
            mesh.check_health()
            lines |= lines_of(mesh)


async def compare_random_program(path, seed, steps):
    chance = random.Random(seed)
    ranks, argv = chance.randint(2, 5), [sys.executable, "-B", "-m", "mpi4py", RANDOM_PROGRAM, seed, steps, ""]
    expected = await asyncio.to_thread(lines_under_mpiexec, path, ranks, argv)
    spec = spec_of(ranks, *argv, env={"PACE_S": "0.003"})
    lines, moves = await lines_through_moves(path, spec, chance, steps // 8)
    assert len(expected) == ranks * steps
    assert lines == expected, sorted(lines ^ expected)[:6]
    return moves


def main(first, count):
    different = []
    for seed in range(first, first + count):
        with tempfile.TemporaryDirectory() as path:
            try:
                print(
                    f"seed {seed}: same, {asyncio.run(compare_random_program(Path(path), seed, 400))} moves", flush=True
                )
            except (AssertionError, TimeoutError) as error:
                different.append(seed)
                print(f"seed {seed}: DIFFERENT: {error!r}", flush=True)
    sys.exit(f"these seeds differ: {different}" if different else 0)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
