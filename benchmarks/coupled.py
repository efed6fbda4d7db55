"""An ocean and an atmosphere that couple every 20 steps: forced across two sites of the lab, and at one.

    python benchmarks/coupled.py [--repeats 3] [--seconds 30] [--rtt-ms 20] [--field-bytes 320000]

Each has 4 ranks, and a site has 6 slots. So the first placement, in blocks, goes through the ocean. The scheduler has
to find the components in the job's own measurements, and move it. Every rank needs a core.
"""

import argparse
import statistics
import subprocess
from pathlib import Path

from message_rig import in_the_lab

SOURCE = Path(__file__).parent / "programs" / "coupled.c"
AIR_RANKS, RANKS, STEPS_PER_PERIOD = 4, 8, 20


def steps_ms(sites, nodes, seconds, args):
    """The mean step of each period between two couplings."""
    with in_the_lab(sites, nodes, 2, args.rtt_ms) as bench:
        subprocess.run(["mpicc.mpich", "-O2", "-o", bench.inputs / "traffic", SOURCE], check=True)
        bench.ranks = RANKS
        return bench.towline(seconds, AIR_RANKS, args.field_bytes)["steps_ms"]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--rtt-ms", type=float, default=20)
    parser.add_argument("--field-bytes", type=int, default=320_000, help="by default, a halo's bytes in 20 steps")
    args = parser.parse_args()
    for _ in range(args.repeats):
        alone_ms = statistics.median(steps_ms(1, 4, 5, args))
        across = steps_ms(2, 3, args.seconds, args)
        slow_s = sum(ms for ms in across if ms > 1.5 * alone_ms) * STEPS_PER_PERIOD / 1e3
        print(
            f"a step at one site: {alone_ms:.1f} ms. Across two, times that: {across[0] / alone_ms:.2f} at first, for"
            f" {slow_s:.0f} s; {statistics.median(across[-7:]) / alone_ms:.3f} in the end",
            flush=True,
        )


if __name__ == "__main__":
    main()
