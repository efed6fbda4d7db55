"""How often forcing crosses a link with `--dataset`, and what a submission and a job pay for a large dataset.

    scripts/with-namespaces .venv/bin/python -m benchmarks.datasets [--read-mb N] [--small-files N] [--unread-gb N]

Kestrel and Marlin hold the dataset. Members of two nodes each read the same part of it in the pool, twice, with a move
between, and another ensemble then does so again. The unread gigabytes are holes, so they cost no disk, only hashing.
"""

import argparse
import hashlib
import os
import tempfile
import time
from pathlib import Path

from benchmarks.delivery_rounds import store_servers
from tests.support.lab import running_lab, site, trace, wait_until
from towline.client import Client, Job
from towline.host.change_times import SETTLED_S
from towline.protocol.deployment import Timing

READ = 'began=$EPOCHREALTIME; cat "$0"/read/* | md5sum; echo $began $EPOCHREALTIME >&2'
READ_TWICE = f"{READ}; touch half.$PMI_RANK; until [ -e go ]; do sleep 0.1; done; {READ}"
FILE_MB, HOLDERS = 50, ("kestrel", "marlin")


def make_dataset(top, args):
    """Returns the sum of what the jobs read."""
    (top / "read").mkdir(parents=True)
    hasher = hashlib.md5()
    for number in range(args.read_mb // FILE_MB):
        (top / f"read/{number:05}").write_bytes(data := os.urandom(FILE_MB * 10**6)), hasher.update(data)
    (top / "unread").write_bytes(os.urandom(FILE_MB * 10**6))
    for number in range(args.unread_gb):
        (path := top / f"unread.{number}").write_text(str(number)), os.truncate(path, 10**9)
    for number in range(args.small_files):
        (folder := top / f"small.{number // 1000}").mkdir(exist_ok=True)
        (folder / str(number)).write_text(str(number))
    time.sleep(SETTLED_S)
    return hasher.hexdigest()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--read-mb", type=int, default=200)
    parser.add_argument("--small-files", type=int, default=1000)
    parser.add_argument("--unread-gb", type=int, default=2)
    parser.add_argument("--members", type=int, default=2)
    args = parser.parse_args()
    sites = [
        site(name, slots_per_node=1, node_limit=2 * args.members, wall_limit_s=3600) for name in (*HOLDERS, "pool")
    ]
    with tempfile.TemporaryDirectory() as scratch:
        (inputs := (top := Path(scratch)) / "in").mkdir(), (top / "go").touch()
        right, datasets = make_dataset(data := top / "era", args), {"era": dict.fromkeys(HOLDERS, str(top / "era"))}
        with (
            running_lab(top / "lab", trace(*sites), datasets=datasets, timing=Timing(lease_s=10.0)) as lab,
            Client(lab.home) as client,
        ):
            servers = [server for name in HOLDERS for server in store_servers(lab, name)]

            def submit(script, **options):
                began_s, before = time.monotonic(), sum(each.io_counters().read_chars for each in servers)
                jobs = client.submit(Job(command=["bash", "-c", script, data], input=inputs, datasets="era", **options))
                read_mb = (sum(each.io_counters().read_chars for each in servers) - before) / 1e6
                print(
                    f"submitted in {time.monotonic() - began_s:.1f} s; the holders read {read_mb:,.0f} MB", flush=True
                )
                return jobs

            def finish(jobs, sums):
                for job in client.wait(jobs):
                    assert job.state == "completed", job.reason
                    assert b"".join(client.logs(job.id)).decode().split() == [right, "-"] * sums

            def sent_bytes():
                time.sleep(6)  # for the next probe
                return sum(each.sent_bytes for each in client.sites() if each.name in HOLDERS)

            jobs, began_s = submit("true", ranks=1, sites="kestrel"), time.monotonic()
            finish(jobs, 0), print(f"a job that reads nothing ran in {time.monotonic() - began_s:.1f} s")
            finish(jobs := submit(READ, ranks=1, sites="kestrel"), 1)
            began_s, ended_s = map(float, b"".join(client.logs(jobs[0], stderr=True)).split())
            print(f"one rank at a holder read {args.read_mb / (ended_s - began_s):.0f} MB/s, through md5sum")
            before = sent_bytes()
            for _ in range(2):
                for job in (jobs := submit(READ_TWICE, ranks=2, sites="pool", array=f"1-{args.members}")):
                    wait_until(lambda: time.sleep(0.5) or len(client.ls(job)) == 2, 900)  # noqa: B023
                client.hold(jobs), client.release(jobs), client.put(jobs, top / "go")
                finish(jobs, 4)
            crossings = (sent_bytes() - before) / args.read_mb / 1e6
            print(f"{8 * args.members} reads in the pool; with all else, the holders sent {crossings:.2f} times one")


if __name__ == "__main__":
    main()
