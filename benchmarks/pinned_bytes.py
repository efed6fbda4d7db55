"""What a completed job's output keeps on each site's disks, after many checkpoints and a few moves.

scripts/with-namespaces .venv/bin/python -m benchmarks.pinned_bytes [--checkpoints N] [--restart-kb N] [--history-kb N]

In every step the job rewrites a restart file, adds a line to a log and a record to a history file, and changes its
memory. One site's nodes write packs, and the other's go through its servers. What the inputs take is left out.
"""

import argparse
import contextlib
import shutil
import sqlite3
import subprocess
import tempfile
import time
from pathlib import Path

from tests.support.lab import running_lab, site, trace, wait_until
from towline.client import Client, Job

MODEL = """#!/bin/bash
: > log; : > history
while [[ ! -e $1 ]]; do
    memory=$(head -c 1500000 /dev/urandom | base64 -w0)
    head -c $2 /dev/urandom > restart
    head -c $3 /dev/urandom | tee -a history | md5sum >> log
    sleep 0.3
done
md5sum log history restart > sums
"""
SITES, MOVES = ("kestrel", "marlin"), 3
SETTLED_S = 20


def index_bytes(store):
    """It holds the small chunks. Its write-ahead log has a fixed limit, and is left out."""
    with tempfile.TemporaryDirectory() as copy:  # the server keeps its own locked
        for path in store.glob("index.sqlite*"):
            shutil.copy(path, copy)
        with contextlib.closing(sqlite3.connect(f"{copy}/index.sqlite")) as index:
            return index.execute("SELECT page_count * page_size FROM pragma_page_count, pragma_page_size").fetchone()[0]


def chunk_bytes(store):
    return sum(path.stat().st_blocks * 512 for path in store.glob("chunks/**/*") if path.is_file())


def disk_bytes(client):
    """For each site: in files of chunks and packs, and in the servers' indexes."""
    sizes = {}
    for name, place in client.home.deployment.sites.items():
        stores = [client.home.path / store.path for store in place.stores]
        sizes[name] = sum(map(chunk_bytes, stores)), sum(map(index_bytes, stores))
    return sizes


def settled(client):
    before, now = None, disk_bytes(client)
    while now != before:
        time.sleep(SETTLED_S)
        before, now = now, disk_bytes(client)
    return now


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--checkpoints", type=int, default=100)
    parser.add_argument("--restart-kb", type=int, default=1000)
    parser.add_argument("--history-kb", type=int, default=0)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        top = Path(name)
        for folder in ("in", "shared"):
            (top / folder).mkdir()
        (top / "in/model").write_text(MODEL)
        (top / "in/model").chmod(0o755)
        stop = top / "shared/stop"
        command = ["./model", str(stop), str(args.restart_kb * 1000), str(args.history_kb * 1000)]
        job = Job(command=command, ranks=1, input=str(top / "in"), env={"TOWLINE_WRITABLE": str(stop.parent)})
        options = {"shared": [str(stop.parent)], "shared_storage": [SITES[0]]}
        with (
            running_lab(top / "lab", trace(*map(site, SITES)), **options) as lab,
            Client(lab.home) as client,
        ):
            for place in SITES:
                client.drain(place)
            ids = client.submit(job)
            before = settled(client)
            for place in SITES:
                client.drain(place, draining=False)
            for number in range(args.checkpoints):
                wait_until(lambda: client.status(ids[0]).state == "running")
                time.sleep(0.3)
                client.checkpoint(ids)
                if number and number % (args.checkpoints // (MOVES + 1) + 1) == 0:
                    client.drain(left := lab.wait_for_pilot().site)
                    wait_until(lambda left=left: not lab.busy(left) and lab.busy())
                    client.drain(left, draining=False)
            stop.touch()
            [status] = client.wait(ids)
            after = settled(client)
            client.fetch(ids[0], top / "out")
        assert status.state == "completed" and len(status.incarnations) > MOVES, status
        subprocess.run(["md5sum", "--quiet", "-c", "sums"], cwd=top / "out", check=True)
        output_bytes = sum(path.stat().st_size for path in (top / "out").iterdir())
    print(f"an output of {output_bytes / 1e6:.2f} MB, after {args.checkpoints} checkpoints and {MOVES} moves")
    for place in after:
        chunks, index = (now - then for now, then in zip(after[place], before[place], strict=True))
        print(
            f"{place}: {chunks / 1e6:.2f} MB of chunks and {index / 1e6:.2f} of index: "
            f"{(chunks + index) / output_bytes:.2f} times its size"
        )


if __name__ == "__main__":
    main()
