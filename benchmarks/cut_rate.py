"""How the rate of a cut, until it counts, grows with a job's nodes and with a site's hosts. The whole system runs.

scripts/with-namespaces .venv/bin/python -m benchmarks.cut_rate [--hosts 4] [--card-mb-s 30] [--nodes 1 2 4 8]

Each host runs a store server and a gateway, and the nodes share no file system with it. Every network card is slowed
to the same rate, so that one machine has the CPU for all of them. The limit is the nodes' cards or the hosts'.
"""

import argparse
import subprocess
import tempfile
import time
from pathlib import Path

from tests.support.lab import running_lab, site, trace, wait_until
from towline.client import Client, Job

CUTS = 3


def measure(client, inputs, nodes, rank_mb):
    """The bytes a second of each cut but the first, which also opens the connections."""
    command = ["./member", str(rank_mb), "1000000", "200", "0", "sleep"]
    (job,) = client.submit(Job(command=command, ranks=nodes, input=str(inputs), checkpoint_every="1h"))
    wait_until(lambda: client.status(job).state == "running")
    for _ in range(1 + CUTS):
        time.sleep(1)
        client.checkpoint([job])
    cuts = [line.figures for line in client.story(job) if line.figures]
    client.cancel([job])
    return [cut["written_bytes"] / cut["count_s"] for cut in cuts[1:]]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--hosts", type=int, default=4, help="of each site")
    parser.add_argument("--nodes", type=int, nargs="+", default=[1, 2, 4, 8])
    parser.add_argument("--rank-mb", type=int, default=96, help="each node has one rank")
    parser.add_argument("--card-mb-s", type=float, default=30)
    args = parser.parse_args()
    card_bytes_s = args.card_mb_s * 1e6
    shape = {"slots_per_node": 1, "node_limit": max(args.nodes), "max_nodes_per_pilot": max(args.nodes)}
    speeds = {"node_bytes_s": card_bytes_s, "storage_bytes_s": args.hosts * card_bytes_s}
    sites = trace(*(site(name, wall_limit_s=3600, **shape, **speeds) for name in ("east", "west")), rtt_ms=20)
    with tempfile.TemporaryDirectory() as name:
        (inputs := Path(name) / "in").mkdir()
        source = Path(__file__).parent / "programs/member.c"
        subprocess.run(["mpicc.mpich", "-O2", "-o", inputs / "member", source], check=True)
        hosts = {"stores": args.hosts, "gateways": args.hosts, "stores_beside_gateways": True}
        with running_lab(Path(name) / "lab", sites, **hosts) as lab, Client(lab.home) as client:
            for nodes in args.nodes:
                rates = ", ".join(f"{each / 1e6:.0f}" for each in measure(client, inputs, nodes, args.rank_mb))
                limit = min(nodes, args.hosts) * args.card_mb_s
                print(f"{nodes} nodes, {args.hosts} hosts: {rates} MB/s; the limit is {limit:.0f}", flush=True)


if __name__ == "__main__":
    main()
