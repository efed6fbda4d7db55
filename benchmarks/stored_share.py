"""The share of a program's resident memory that each of its cuts stores, on one node with a real proxy and store.

.venv/bin/python -m benchmarks.stored_share [-n RANKS] [--input DIR] [--after SECONDS] [--every SECONDS] [-- COMMAND]

With no command it runs the ocean example. The program must outlast five cuts. Resident memory is the ranks' own pages,
and what a cut stores is how much the store's folder grows, so it includes what the program has written to its files.
"""

import argparse
import asyncio
import subprocess
import tempfile
from pathlib import Path

import psutil

from tests.support.rig import Rig
from towline.pilot.memory import resident_bytes
from towline.protocol.deployment import Timing
from towline.protocol.orders import CutStored, Started, Unpark

CUTS = 5
OCEAN = ["./ocean", "nx=2400", "ny=2400", "steps=1000000", "report_every=1000000"]


def stored_bytes(directory):
    files = (path for path in directory.glob("home/sites/*/store-*/**/*") if path.is_file())
    return sum(path.stat().st_blocks * 512 for path in files if "sqlite" not in path.name)


async def measure(directory, args):
    if not args.command:
        args.input = directory / "inputs"
        args.input.mkdir()
        source = Path(__file__).parents[1] / "examples" / "ocean" / "ocean.f90"
        subprocess.run(["mpifort.mpich", "-O2", "-o", "ocean", source], cwd=args.input, check=True)
    async with Rig(directory, timing=Timing()) as rig:
        spec = await rig.spec(args.ranks, *(args.command or OCEAN), inputs=args.input)
        run = rig.launch(spec, nodes := await rig.add_nodes("a"))
        await run.report(Started)
        await asyncio.sleep(args.after)
        rank_parent = next(
            each for each in psutil.Process(nodes[0].process.pid).children() if "rank_parent" in str(each.cmdline())
        )
        for number in range(1, CUTS + 1):
            before = stored_bytes(directory)
            await run.cut(stay_parked=True)  # so that the resident size is that of the cut
            resident = sum(resident_bytes(rank.pid) for rank in rank_parent.children())
            nodes[0].order(Unpark(incarnation=run.incarnation, cut=number))
            share = (stored_bytes(directory) - before) / resident
            whole = run.reports(CutStored)[-1].size_bytes / resident
            print(
                f"cut {number}: {resident / 1e6:.0f} MB resident; it adds {share:.3f} of that, and reaches {whole:.3f}"
            )
            await asyncio.sleep(args.every)
        await run.stop()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("-n", dest="ranks", type=int, default=4)
    parser.add_argument("--input", type=Path)
    parser.add_argument("--after", type=float, default=20, help="seconds until the first cut")
    parser.add_argument("--every", type=float, default=10, help="seconds between cuts")
    parser.add_argument("command", nargs="*")
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(measure(Path(directory), parser.parse_args()))


if __name__ == "__main__":
    main()
