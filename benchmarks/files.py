"""Times the working directory with real proxies and ranks, beside stock mpiexec on the same disk. Reads are checked.

.venv/bin/python benchmarks/files.py CASE [--repeats N] [--counts N...]
"""

import argparse
import asyncio
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))

from tests.support.lab import running_lab, site, trace
from tests.support.rig import Rig
from towline.protocol.orders import CutStored, Exited

PROGRAMS = Path(__file__).with_name("programs")
RANKS = 4
STEPS = 50


def phases(printed):
    return {name: float(seconds) for name, seconds in map(str.split, printed.splitlines())}


def spread(values, scale=1000):
    return f"{statistics.median(values) * scale:.1f} ({min(values) * scale:.1f}-{max(values) * scale:.1f})"


def run_stock(inputs, arguments, ranks=RANKS):
    directory = shutil.copytree(inputs, inputs.with_name("stock"))
    command = [Path(sys.executable).with_name("mpiexec"), "-n", str(ranks), "./files", *arguments]
    env = {**os.environ, "LD_LIBRARY_PATH": str(Path(sys.prefix, "lib"))}
    try:
        return phases(subprocess.check_output(command, cwd=directory, text=True, env=env))
    finally:
        shutil.rmtree(directory)


async def run_towline(rig, nodes, inputs, arguments, ranks=RANKS):
    run = rig.launch(await rig.spec(ranks, "./files", *arguments, inputs=inputs), nodes)
    exited = await run.report(Exited)
    assert exited.failure is None, exited.failure
    await run.stop()
    return phases(await rig.printed(exited))


async def compare(scratch, inputs, cases, repeats):
    async with Rig(scratch / "rig") as rig:
        nodes = await rig.add_nodes("a", "a")
        for title, arguments in cases.items():
            runs = {"stock": [], "one node": [], "two nodes": []}
            for _ in range(repeats):
                for where, results in runs.items():
                    os.sync()
                    if where == "stock":
                        results.append(run_stock(inputs, arguments))
                    else:
                        results.append(await run_towline(rig, nodes[: 1 + (where == "two nodes")], inputs, arguments))
            print(f"{title}: ms, median (range), and times stock")
            for where, results in runs.items():
                cells = []
                for phase in (*results[0], "all"):
                    mine, stock = (
                        [run.get(phase) or sum(run.values()) for run in of] for of in (results, runs["stock"])
                    )
                    cells.append(f"{phase} {spread(mine)} {statistics.median(mine) / statistics.median(stock):.2f}x")
                print(f"  {where:9}  {'  '.join(cells)}", flush=True)


async def wide(scratch, inputs, arguments, widths, repeats):
    """One rank on each node, beside stock's four."""
    async with Rig(scratch / "rig") as rig:
        nodes = await rig.add_nodes(*"a" * max(widths))
        for width in (0, *widths):
            runs = [
                await run_towline(rig, nodes[:width], inputs, arguments, width)
                if width
                else run_stock(inputs, arguments)
                for _ in range(repeats)
            ]
            cells = (f"{phase} {spread([run[phase] for run in runs])} ms" for phase in runs[0])
            print(f"{' '.join(arguments)}, {f'{width} nodes' if width else 'stock'}: {'; '.join(cells)}", flush=True)


async def calls(scratch, inputs, repeats):
    """One rank, alone."""
    async with Rig(scratch / "rig") as rig:
        nodes, stock, mine = await rig.add_nodes("a"), [], []
        for _ in range(repeats):
            stock.append(run_stock(inputs, [], ranks=1))
            mine.append(await run_towline(rig, nodes, inputs, [], ranks=1))
    for call in stock[0]:
        cells = [statistics.median(run[call] for run in runs) for runs in (stock, mine)]
        print(f"{call:24} stock {cells[0]:5.2f} us  Towline {cells[1]:5.2f} us")


def resident_mb(process):
    return int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") / 1e6


async def memory(scratch, inputs, counts):
    async with Rig(scratch / "rig") as rig:
        (node,) = await rig.add_nodes("a")
        for count in (4, *counts):
            await run_towline(rig, [node], inputs, ["small", str(count)])
            sizes_mb = []
            for _ in range(4):  # the proxy first removes the job's directory
                sizes_mb.append(f"{resident_mb(node.process):.0f}")
                await asyncio.sleep(count / 40_000 + 1)
            print(f"proxy after {count:,} files, MB: {', then '.join(sizes_mb)}", flush=True)


async def pauses(scratch, inputs, repeats, gigabytes):
    """The first cut after the files were written, when none of them is stored yet."""
    for files, size in ((0, 0), (20_000, 0), (0, gigabytes << 30)):
        pauses_s = []
        for _ in range(repeats):
            async with Rig(scratch / "rig") as rig:
                nodes, ready = await rig.add_nodes("a", "a"), scratch / "rig" / "ready"
                arguments, env = ["fill", str(files), str(size), str(ready)], {"TOWLINE_WRITABLE": str(ready)}
                run = rig.launch(await rig.spec(RANKS, "./files", *arguments, inputs=inputs, env=env), nodes)
                while not ready.exists():
                    await asyncio.sleep(0.01)
                await run.cut()
                pauses_s.append(run.reports(CutStored)[0].pause_s)
                await run.stop()
            shutil.rmtree(scratch / "rig")
        print(f"pause with {files} small files and {size >> 30} GiB: {spread(pauses_s)} ms", flush=True)


def steps(scratch, inputs, repeats):
    """Two ranks at each of two sites, 20 ms apart."""
    sites = [site(name, node_limit=1, max_nodes_per_pilot=1) for name in ("kestrel", "marlin")]
    with running_lab(scratch / "lab", trace(*sites, rtt_ms=20)) as lab:
        for habit in ("none", "log", "create", "rename"):
            command = ["run", "-n", RANKS, "--output", scratch / "output", "--", "./files", "steps", habit, STEPS]
            steps_s = []
            for _ in range(repeats):
                steps_s.append(phases(lab.towline(*command, cwd=inputs).stdout)["steps"] / STEPS)
                shutil.rmtree(scratch / "output")
            print(f"step of 40 ms, file habit {habit}: {spread(steps_s)} ms", flush=True)


def submitted(scratch, inputs, counts, repeats):
    """Through the command line: three ranks on two nodes of one site. The churn has a checkpoint every two seconds."""
    files, rounds = counts
    with running_lab(scratch / "lab", trace(site("kestrel", wall_limit_s=3600), site("marlin"))) as lab:
        for options, *arguments in (((), "names", str(files)), (("--checkpoint-every", "2s"), "churn", str(rounds))):
            command = ["run", "-n", 3, "--site", "kestrel", *options, "--output", scratch / "output", "--", "./files"]
            for _ in range(repeats):
                stock = run_stock(inputs, arguments, ranks=3)
                mine = phases(lab.towline(*command, *arguments, cwd=inputs, timeout_s=900).stdout)
                shutil.rmtree(scratch / "output")
                cells = (f"{phase} {mine[phase]:.3f} s, {mine[phase] / stock[phase]:.2f}x" for phase in stock)
                print(f"{arguments[1]}: {'; '.join(cells)}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    cases = [
        "small",
        "large",
        "calls",
        "names",
        "churn",
        "rows",
        "opens",
        "reread",
        "memory",
        "pause",
        "steps",
        "submitted",
    ]
    parser.add_argument("case", choices=cases)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--gigabytes", type=int, default=10, help="for `pause`; it needs twice that of free disk")
    parser.add_argument("--kib", type=int, nargs="+", default=[1024, 64, 4], help="for `large`: the sizes of a write")
    parser.add_argument("--counts", type=int, nargs="+", default=[10_000, 80_000], help="of files, rounds or rows")
    parser.add_argument("--nodes", type=int, nargs="+", help="widths, in the place of four ranks on one node and two")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        scratch = Path(name)
        (inputs := scratch / "inputs").mkdir()
        source = PROGRAMS / ("path_calls.c" if args.case == "calls" else "files.c")
        subprocess.run(["mpicc.mpich", "-O2", source, "-o", inputs / "files"], check=True)
        if args.case == "reread":
            np.arange(32 << 20).tofile(inputs / "forcing")
        if args.nodes:
            for count in args.counts:
                asyncio.run(wide(scratch / str(count), inputs, [args.case, str(count)], args.nodes, args.repeats))
        elif args.case == "calls":
            asyncio.run(calls(scratch, inputs, args.repeats))
        elif args.case == "small":
            asyncio.run(compare(scratch, inputs, {"2,000 files of 4 KiB": ["small", "2000"]}, args.repeats))
        elif args.case == "large":
            cases = {f"1 GiB in writes of {kib} KiB": ["large", str(1 << 30), str(kib << 10)] for kib in args.kib}
            asyncio.run(compare(scratch, inputs, cases, args.repeats))
        elif args.case in ("names", "churn", "rows", "opens", "reread"):
            cases = {f"{args.case} {count:,}": [args.case, str(count)] for count in args.counts}
            asyncio.run(compare(scratch, inputs, cases, args.repeats))
        elif args.case == "memory":
            asyncio.run(memory(scratch, inputs, args.counts))
        elif args.case == "pause":
            asyncio.run(pauses(scratch, inputs, args.repeats, args.gigabytes))
        elif args.case == "submitted":
            submitted(scratch, inputs, args.counts, args.repeats)
        else:
            steps(scratch, inputs, args.repeats)


if __name__ == "__main__":
    main()
