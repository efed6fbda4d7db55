"""What a wide job costs when every rank talks to every other: time, processor seconds, sockets and memory.

.venv/bin/python benchmarks/every_pair.py [--nodes 128] [--slots 4] [--sites 2] [--calls 40] [--words 1]

The nodes are real proxies on this machine, joined by Unix sockets. Each site has two gateways.
With --calls 0 the ranks only start, which shows the memory that the job's width costs, and what an idle proxy burns.
"""

import argparse
import contextlib
import statistics
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

import psutil

from towline.client import Client, Job, Line
from towline.embedded import describe_local
from towline.host import supervisor
from towline.host.services import services
from towline.protocol.deployment import Timing

KINDS = {"towline.site.gateway": "gateways", "towline.pilot": "proxies", "towline.pilot.fabric.router": "routers"}
IDLE_S = 5


def daemons(home):
    found = defaultdict(list)
    for process in psutil.process_iter(["cmdline"]):
        if str(home.path) in (words := process.info["cmdline"] or []) and not KINDS.keys().isdisjoint(words):
            found[KINDS[words[words.index("-m") + 1]]].append(process)
    parents = {process.pid for process in found["proxies"]}
    routers = [
        each
        for each in psutil.process_iter(["cmdline"])
        if "towline.pilot.fabric.router" in (each.info["cmdline"] or [])
    ]
    for router in routers:
        with contextlib.suppress(psutil.Error):
            if not parents.isdisjoint((router.ppid(), router.parent().ppid())):
                found["routers"].append(router)
    return found


def cpu_s(home):
    return Counter({kind: sum(sum(each.cpu_times()[:2]) for each in group) for kind, group in daemons(home).items()})


def describe(home, before_s):
    used_s, found = cpu_s(home) - before_s, daemons(home)
    proxies_mb = [each.memory_full_info().uss / 1e6 for each in found["proxies"]]
    return (
        "core-s: "
        + ", ".join(f"{kind} {used_s[kind]:.1f}" for kind in KINDS.values())
        + "; descriptors: "
        + ", ".join(f"{kind} {sum(each.num_fds() for each in found[kind])}" for kind in ("gateways", "routers"))
        + f"; a proxy's MB: median {statistics.median(proxies_mb):.0f}, most {max(proxies_mb):.0f}"
    )


def run(args, home, inputs):
    job = Job(
        command=["./every_pair", str(args.calls), str(args.words)],
        ranks=args.nodes * args.slots,
        input=str(inputs),
        checkpoint_every="10h",
    )
    with Client(home.path) as client:
        [id], before_s, began_s = client.submit(job), Counter(), time.monotonic()
        for piece in client.follow([id]):
            assert isinstance(piece, Line), [line.text for line in client.story(id)]
            print(f"at {time.monotonic() - began_s:.1f} s, {piece.data.decode().strip()}; {describe(home, before_s)}")
            before_s = cpu_s(home)
            if not args.calls:
                time.sleep(IDLE_S)
                print(f"idle for {IDLE_S} s; {describe(home, before_s)}")
        assert client.wait([id])[0].state == "completed"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=128)
    parser.add_argument("--slots", type=int, default=4)
    parser.add_argument("--sites", type=int, default=2)
    parser.add_argument("--calls", type=int, default=40, help="after the first")
    parser.add_argument("--words", type=int, default=1, help="of 4 bytes, for each pair in each of the later calls")
    parser.add_argument("--compiler", default="mpicc.mpich")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        (inputs := Path(scratch, "in")).mkdir()
        source = Path(__file__).parent / "programs/every_pair.c"
        subprocess.run([args.compiler, "-O2", "-o", inputs / "every_pair", source], check=True)
        names, timing = "abcdefgh"[: args.sites], Timing(idle_pilot_s=3600)
        home = describe_local(Path(scratch, "home"), names, slots_per_node=args.slots, timing=timing)
        for site in home.deployment.sites.values():
            site.kind, site.node_limit, site.max_pilots = "batch", args.nodes // args.sites, args.nodes
            site.max_nodes_per_pilot = min(8, site.node_limit)
        home.save(home.deployment)
        supervisor.start(home, services(home.deployment))
        try:
            run(args, home, inputs)
        finally:
            proxies = daemons(home)["proxies"]
            supervisor.stop(home)
            for proxy in proxies:
                with contextlib.suppress(psutil.Error):
                    proxy.send_signal(2)
            psutil.wait_procs(proxies, 30)


if __name__ == "__main__":
    main()
