"""A job writes many times a site's quota with `--deliver`, and is moved between sites meanwhile.

    scripts/with-namespaces .venv/bin/python -m benchmarks.delivery [--quota-mb N] [--times N] [--file-mb N] [--sites N]

It writes as fast as it is let. Each file is checked and taken away as it arrives, as by a user with a tape, so one
that came twice would show. The bytes on the links are what the stores have sent out, the job's images included.
"""

import argparse
import hashlib
import itertools
import tempfile
import time
from pathlib import Path

from tests.support.lab import running_lab, site, trace
from towline.client import Client, Job
from towline.protocol.deployment import Timing
from towline.protocol.jobs import ENDED

SCRIPT = "for n in $(seq $0); do head -c $1 /dev/urandom | tee hist.$n | md5sum | sed s/-/hist.$n/; done"


def take_arrivals(there, sums):
    for path in list(there.glob("hist.*")):
        assert path.name not in sums, f"{path.name} came twice"
        sums[path.name] = hashlib.md5(path.read_bytes()).hexdigest()
        path.unlink()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quota-mb", type=int, default=200)
    parser.add_argument("--times", type=float, default=20)
    parser.add_argument("--file-mb", type=float, default=10)
    parser.add_argument("--sites", type=int, choices=(2, 3), default=2)
    parser.add_argument("--moves", type=int, default=4)
    args = parser.parse_args()
    names, files = ("kestrel", "marlin", "osprey")[: args.sites], round(args.times * args.quota_mb / args.file_mb)
    sites = [site(name, storage_quota_bytes=args.quota_mb * 10**6) for name in names]
    timing = Timing(lease_s=6.0, patience_s=30.0)
    with (
        tempfile.TemporaryDirectory() as top,
        running_lab(Path(top, "lab"), trace(*sites), stores=1, timing=timing) as lab,
        Client(lab.home) as client,
    ):
        (inputs := Path(top, "in")).mkdir()
        there, command = Path(top, "there"), ["sh", "-c", SCRIPT, files, int(args.file_mb * 1e6)]
        [job] = client.submit(Job(ranks=1, command=command, input=inputs, deliver=f"hist.*:{names[-1]}:{there}"))
        began_s, sums, fullest_bytes, moves = time.monotonic(), {}, 0, 0
        hosts = itertools.cycle(names[::-1])
        while (status := client.status(job)).state not in ENDED:
            take_arrivals(there, sums)
            fullest_bytes = max(fullest_bytes, *(each.stored_bytes for each in client.sites()))
            if moves < args.moves and len(sums) > files * (moves + 1) / (args.moves + 1):
                moves, host = moves + 1, next(each for each in hosts if each not in status.incarnations[-1].sites)
                for name in names:
                    client.drain(name, draining=name != host)
            time.sleep(0.2)
        took_s, written_bytes = time.monotonic() - began_s, files * args.file_mb * 1e6
        take_arrivals(there, sums)
        assert status.state == "completed", status.reason
        assert sums == dict(line.split()[::-1] for line in b"".join(client.logs(job)).decode().splitlines())
        places = ", ".join("+".join(each.sites) for each in status.incarnations)
        time.sleep(2 * timing.lease_s)  # for the last collection
        print(f"{len(sums)} right files, {written_bytes / 1e6 / args.quota_mb:.1f} times the quota, in {took_s:.0f} s")
        print(f"{len(status.checkpoints)} checkpoints, at {places}")
        print(f"the fullest store held {fullest_bytes / 1e6:.0f} MB")
        for each in client.sites():
            sent = f"{each.sent_bytes / written_bytes:.3f} times the history"
            print(f"{each.name} sent {sent}, and is left with {each.stored_bytes / 1e6:.0f} MB")


if __name__ == "__main__":
    main()
