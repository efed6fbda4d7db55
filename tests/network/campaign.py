"""Random cuts and moves across providers: `python -m tests.network.campaign --cuts 1000 [--on NETWORK]...`

The programs check every message's place in its order, its size and its bytes, so a run that ends well has had the
results of an uninterrupted one. After each move, no process, descriptor or file of the old ranks may be left, and the
new ranks may have nothing of the old provider's.

With `--heavy` the programs make one-sided calls and collectives, and must print what they print on one node.
"""

import argparse
import asyncio
import collections
import gc
import itertools
import os
import random
import subprocess
import tempfile
from pathlib import Path

import psutil

from tests.fabric.against_stock import lines_of
from tests.support.memory_store import MemoryStore
from tests.support.mesh import Mesh, spec_of, until

NETWORKS = ("shm", "tcp;ofi_rxm", "tcp")
COMMANDS = (["chatter"], ["unruly", "signals"], ["handles"], ["chatter"], ["cases", "threads"], ["unruly", "children"])
HEAVY_COMMANDS = (["one_sided", 140], ["collectives", 60], ["collectives", 30, "threads"])
RANKS, CUTS_PER_JOB = 4, 20


def build(directory, *names):
    for name in names:
        source = Path(__file__).parents[1] / "fabric" / "programs" / f"{name}.c"
        subprocess.run(["mpicc.mpich", "-O2", "-w", "-pthread", "-o", directory / name, source, "-lm"], check=True)


async def until_carried(mesh):
    """Until the provider carries more of the job's messages, if there is one."""
    before = mesh.provider_bytes()
    await until(lambda: mesh.check_health() or not mesh.network_files() or mesh.provider_bytes() > before)


def _layout(chance):
    order, nodes = chance.sample(range(RANKS), RANKS), chance.choice([1, 2, 2, 2, 3, 4, 4])
    return [("a" if index < 3 else chance.choice("ab"), sorted(order[index::nodes])) for index in range(nodes)]


def _mappings_of_a_half(pid):
    return sum(" dc " in line and " dd " in line for line in Path(f"/proc/{pid}/smaps").read_text().splitlines())


async def _cut_a_few_times(mesh, chance, most, counts):
    saved = None
    for _ in range(min(most, chance.randint(1, 3))):
        if chance.random() < 0.75:  # or the cut falls while ports open and streams move
            await until_carried(mesh)
        await asyncio.sleep(chance.expovariate(1 / 0.02))
        if chance.random() < 0.2:
            await mesh.cut(give_up=True)
        latest = await mesh.cut()
        saved = latest if saved is None or chance.random() < 0.7 else saved
        counts.update(["cuts", f"cuts on {mesh.network if mesh.provider_bytes() else 'tcp'}"])
    return saved


async def run_job(path, command, networks, cuts, chance):
    counts, store, saved = collections.Counter(), MemoryStore(), None
    spec = spec_of(RANKS, *command, env={"STOP": str(path / "stop")})
    me, descriptors = psutil.Process(), None
    others = set(me.children(recursive=True))
    while True:
        async with Mesh(path, spec, _layout(chance), store, saved, network=chance.choice(networks)) as mesh:
            if is_last := counts["cuts"] == cuts:
                await mesh.rounds(2)
                await mesh.finish()
            else:
                saved = await _cut_a_few_times(mesh, chance, cuts - counts["cuts"], counts)
                pids = [pid for each in mesh.rank_processes for pid in each.pids().values()]
                assert mesh.network_files() or not any(map(_mappings_of_a_half, pids))
            mesh.check_health()
        assert not (mesh.network_dir and mesh.network_dir.path.exists())
        del mesh
        await until(lambda: set(me.children(recursive=True)) <= others)
        await until(lambda: gc.collect() < 0 or me.num_fds() <= (descriptors or me.num_fds()))  # noqa: B023
        descriptors = descriptors or me.num_fds()
        if is_last:
            return counts
        counts["moves"] += 1


async def run(path, programs, cuts, seed, networks=NETWORKS, commands=COMMANDS):
    counts = collections.Counter()
    for number, first in enumerate(range(0, cuts, CUTS_PER_JOB)):
        name, *arguments = commands[(seed + number) % len(commands)]
        (directory := path / str(number)).mkdir()
        chance = random.Random(f"{seed}/{number}")
        counts += await run_job(
            directory, [programs / name, *arguments], networks, min(CUTS_PER_JOB, cuts - first), chance
        )
        print(name, *arguments, dict(counts), flush=True)
    return counts


def _has_ended(mesh):
    return mesh.fabrics[mesh.node_of(0)].has_ended_mpi(0)


async def compare_job(path, command, networks, chance):
    counts, store, saved, spec = collections.Counter(), MemoryStore(), None, spec_of(RANKS, *command)
    async with Mesh(path, spec, [("a", list(range(RANKS)))]) as mesh:
        await mesh.finish()
        expected, lines = lines_of(mesh), set()
    for network in itertools.cycle(networks):
        layout = _layout(chance) if saved else [("a", [0, 2]), ("a", [1, 3])]
        async with Mesh(path, spec, layout, store, saved, network=network) as mesh:
            await until(
                lambda: mesh.check_health() or not mesh.network_files() or mesh.provider_bytes() or _has_ended(mesh)
            )
            for _ in range(chance.randint(1, 3)):
                await asyncio.sleep(chance.expovariate(1 / 0.02))
                saved = await mesh.cut()
                counts.update(["cuts", f"cuts on {network if mesh.provider_bytes() else 'tcp'}"])
            if _has_ended(mesh):
                await mesh.finish()
                assert lines | lines_of(mesh) == expected
                return counts
            await asyncio.sleep(0.05)  # what was printed before the cut is still in a pipe
            mesh.check_health()
            lines |= lines_of(mesh)
        counts["moves"] += 1


async def run_heavy(path, programs, cuts, seed, networks):
    counts = collections.Counter()
    for number, (name, *arguments) in enumerate(itertools.cycle(HEAVY_COMMANDS)):
        counts += await compare_job(path, [programs / name, *arguments], networks, random.Random(f"{seed}/{number}"))
        print(name, *arguments, dict(counts), flush=True)
        if counts["cuts"] >= cuts:
            return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cuts", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--on", action="append", metavar="NETWORK", help=f"default: {' '.join(NETWORKS)}")
    parser.add_argument("--heavy", action="store_true")
    args = parser.parse_args()
    os.environ.setdefault("FI_TCP_IFACE", "lo")
    with tempfile.TemporaryDirectory() as name:
        build(Path(name), *{command[0] for command in COMMANDS + HEAVY_COMMANDS})
        asyncio.run(
            (run_heavy if args.heavy else run)(Path(name), Path(name), args.cuts, args.seed, args.on or NETWORKS)
        )


if __name__ == "__main__":
    main()
