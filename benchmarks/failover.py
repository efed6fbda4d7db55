"""Times a failover in the lab, with real processes: from a fault at the leader until a write is acknowledged.

.venv/bin/python benchmarks/failover.py [--repeats 3] [--rtt-ms 40]

Three replicas over etcd, at three sites, with the default lease. A halo job runs throughout and must not restart.
"""

import argparse
import asyncio
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))

from tests.support.halo import halo_job
from tests.support.lab import running_lab, site, trace, wait_until
from towline.client import Client
from towline.net.leader import find_leader
from towline.net.network import Network
from towline.protocol import api
from towline.protocol.deployment import Timing

RECOVERY_S = 8.0  # for the last victim's etcd member to vote again


def write(client):
    """As a new command would: it finds the leader first. Returns who answered."""

    async def call():
        request = api.Drain(site="a", draining=False)
        channel, _ = await find_leader(Network(client.home, client.person), request, None, patience_s=60)
        channel.close()
        return channel.peer

    return asyncio.run(call())


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--rtt-ms", type=float, default=40.0)
    args = parser.parse_args()
    described = trace(*(site(name, wall_limit_s=3000) for name in "abc"), rtt_ms=args.rtt_ms)
    with (
        tempfile.TemporaryDirectory() as directory,
        running_lab(Path(directory, "lab"), described, timing=Timing(), coordinators=3) as lab,
        Client(lab.home) as client,
    ):
        (job,) = client.submit(halo_job(Path(directory, "input"), ranks=2, run_s=2000)[0])
        wait_until(lambda: client.status(job).state == "running")
        for fault in ("kill", "lose_host", "freeze", "site_cut_off"):
            times_s = []
            for _ in range(args.repeats):
                leader = write(client)
                victim = {"daemon": f"coordinator-{leader.site}-{leader.name}"}
                began_s = time.monotonic()
                lab.fault(fault, **({"site": leader.site} if fault == "site_cut_off" else victim))
                write(client)
                times_s.append(time.monotonic() - began_s)
                lab.heal()
                time.sleep(RECOVERY_S)
            print(f"{fault}: {' '.join(f'{each:.1f}' for each in times_s)} s")
        restarts = len(client.status(job).incarnations) - 1
        print(f"the job restarted {restarts} times")
        return 1 if restarts else 0


if __name__ == "__main__":
    sys.exit(main())
