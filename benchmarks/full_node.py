"""How long ranks stand still for a cut as their share of the node's memory grows: real ranks, and the proxy's images.

.venv/bin/python -m benchmarks.full_node [--ranks 4] [--megabytes 256] [--store-mb-s 300] [--shares 0.3 0.45 0.6 0.7]

No memory is taken away. The proxy is told what such a node would have left beside the ranks and its own buffers. The
store only takes its time, and keeps nothing.
"""

import argparse
import asyncio
import contextlib
import os
import statistics
import tempfile
import time
from pathlib import Path

from tests.image.node import Job
from towline.pilot.image import buffers
from towline.store.null_writer import NullWriter

CUTS = 3
SOURCE = Path(__file__).with_name("programs") / "pace.c"


class SlowStore(NullWriter):
    def __init__(self, bytes_s):
        self._bytes_s, self._free_at_s = bytes_s, 0

    async def put_some(self, chunks, threads, rank=0):
        done = await super().put_some(chunks, threads, rank)
        self._free_at_s = max(self._free_at_s, time.time()) + sum(size for _, size in done) / self._bytes_s
        await asyncio.sleep(self._free_at_s - time.time())
        return done


def buffered_bytes():
    total = 0
    for fd in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(OSError):
            total += fd.stat().st_blocks * 512 * ("towline-image" in os.readlink(fd))
    return total


async def measure(job, args, share):
    buffers.spare_bytes = lambda: int((args.ranks * args.megabytes << 20) * (1 / share - 1)) - buffered_bytes()
    await (await asyncio.create_subprocess_exec("cc", "-O3", "-o", job.inputs / "pace", SOURCE)).wait()
    await job.start("pace", args.megabytes, "go", ranks=args.ranks)
    for rank in range(args.ranks):
        await job.until_printed("ready", rank)
    for _ in range(CUTS):
        await job.processes.prepare_buffers(60)
        await job.processes.park()
        frozen = await job.processes.freeze(stay_parked=False)
        job.processes.release()
        await frozen.store(SlowStore(args.store_mb_s * 1e6))
        await asyncio.sleep(0.1)
    job.go_on()
    gaps_s = sorted(float(line.split()[3]) for line in (await job.output()).splitlines() if line.startswith("note"))
    await job.close()
    return statistics.median(gaps_s[-CUTS:])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--ranks", type=int, default=4)
    parser.add_argument("--megabytes", type=int, default=256, help="of each rank")
    parser.add_argument("--store-mb-s", type=float, default=300)
    parser.add_argument("--shares", type=float, nargs="+", default=[0.3, 0.45, 0.6, 0.7])
    args = parser.parse_args()
    for share in args.shares:
        with tempfile.TemporaryDirectory() as name:
            print(f"{share:.0%}: {asyncio.run(measure(Job(Path(name)), args, share)):.2f} s", flush=True)


if __name__ == "__main__":
    main()
