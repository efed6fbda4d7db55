"""Times an urgent cut and its copy in the lab: alone, and while periodic ones fill the store and the link.

.venv/bin/python -m benchmarks.urgency [--megabytes N] [--link-mb-s N] [--rtt-ms N] [--through-servers]

The stores are told no bandwidth. The urgent job and the periodic ones each write from a process of their own.
"""

import argparse
import asyncio
import itertools
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import uvloop

from benchmarks.packs import write_share
from towline.host.home import Home
from towline.net.network import Network
from towline.protocol.identity import Identity
from towline.protocol.store import Hold, Keep
from towline.protocol.transfers import Urgency
from towline.store.admin import StoreAdmin
from towline.store.client import StoreClient

ROUNDS = 3


class Job:
    def __init__(self, args, name):
        self._args, self._name, self._cuts = args, name, itertools.count(1)
        self._client = StoreClient(Network(Home(args.home), Identity("proxy", "node", "a")))
        self.admin = StoreAdmin(Network(Home(args.home), Identity("coordinator", "0", "a")), 1, lambda: 0)

    async def cut(self, urgency, copy_to, wait_s=0.0):
        """Returns the seconds until it is stored or, with `copy_to`, durable."""
        hold, start_at = Hold(self._name, 1, next(self._cuts)), time.monotonic() + wait_s
        self._client.warm_up("a", copy_to, urgency)
        root, _ = await write_share(self._client, hold, self._args.megabytes // 4, copy_to, start_at, urgency=urgency)
        await asyncio.gather(*(self.admin.make_durable(root, site, ["a"], urgency=urgency) for site in copy_to))
        return time.monotonic() - start_at


async def work(args):
    """Answers each line of its input with the seconds that one cut took."""
    job, urgency = Job(args, args.job), Urgency.RESCUE if args.job == "1" else Urgency.PERIODIC
    while line := (await asyncio.to_thread(sys.stdin.readline)).split():
        if line[0] == "collect":
            for site in "ab":
                await job.admin.collect(site, lambda: asyncio.sleep(0, Keep(roots=[], holds=[])))
            print(0, flush=True)
        else:
            print(await job.cut(urgency, ["a", "b"] * (line[0] == "copy"), float(line[1])), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabytes", type=int, default=1024, help="of each job")
    parser.add_argument("--link-mb-s", type=float, default=250)
    parser.add_argument("--rtt-ms", type=float, default=20)
    parser.add_argument("--periodic", type=int, default=3, help="how many such jobs")
    parser.add_argument("--through-servers", action="store_true", help="as at a site with no shared file system")
    parser.add_argument("--home", type=Path, help=argparse.SUPPRESS)
    parser.add_argument("--job", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.job:
        return uvloop.run(work(args))
    from tests.support.lab import running_lab, site, trace

    bytes_s = args.link_mb_s * 1e6
    sites = trace(*(site(name, uplink_bytes_s=4 * bytes_s) for name in "ab"), rtt_ms=args.rtt_ms, link_bytes_s=bytes_s)
    options = {"start": ["gateway", "store"], "shared_storage": [] if args.through_servers else ["a"]}
    with tempfile.TemporaryDirectory() as name, running_lab(Path(name, "lab"), sites, **options) as lab:
        command = [
            *lab.prefix("a"),
            "env",
            f"PYTHONPATH={os.pathsep.join(filter(None, sys.path))}",
            sys.executable,
            "-m",
            __spec__.name,
            *sys.argv[1:],
        ]
        jobs = [
            subprocess.Popen(
                [*command, "--home", lab.home, "--job", str(job)], stdin=-1, stdout=-1, text=True, bufsize=1
            )
            for job in range(1, args.periodic + 2)
        ]

        def timed(*orders):
            for job, order in zip(jobs, orders, strict=False):
                print(order, file=job.stdin)
            return [float(job.stdout.readline()) for job in jobs[: len(orders)]]

        timed(*["cut 0"] * len(jobs))
        for what, head_start_s in (("cut", 0.2), ("copy", 2.0)):
            alone, beside, all_s = [], [], []
            for _ in range(ROUNDS):
                timed("collect")
                alone += timed(f"{what} 1")
                timed("collect")
                urgent_s, *periodic_s = timed(f"{what} {1 + head_start_s}", *[f"{what} 1"] * args.periodic)
                beside.append(urgent_s)
                all_s.append(max(periodic_s))
            ratio = statistics.median(beside) / statistics.median(alone)
            shown = [" ".join(f"{each:.2f}" for each in times) for times in (alone, beside, all_s)]
            print(f"{what}: alone {shown[0]} s, beside others {shown[1]} s, {ratio:.2f} x; they end at {shown[2]} s")
        print(f"the link alone needs {(args.megabytes << 20) / bytes_s:.2f} s for one job")
        for job in jobs:
            job.communicate()


if __name__ == "__main__":
    main()
