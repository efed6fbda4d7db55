"""A site of many hosts, on one machine. Every card is slow, so that a few cores can fill them all.

scripts/with-namespaces python -m benchmarks.wide_site SCENE, where SCENE is one of:

    move     one wide member moves, and then does so again with one slow host at each site
    storm    many members get notice at once, with twice the time that the hosts need to save them all
    launch   many nodes start the same program at once
    steady   the site has no jobs, and then many that only take checkpoints; it prints what the daemons cost

Each of the others prints last its time over the least that the cards allow.
"""

import argparse
import contextlib
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from benchmarks.cards import Cards
from benchmarks.ensemble import SOURCE
from benchmarks.move import CpuLedger
from benchmarks.store_activity import tell_of_lab
from tests.support.lab import running_lab, site, trace, wait_until
from towline.client import Client, Job

SITES = ("east", "west")
LEAST_LINK_BYTES_S = 400e6  # the link is never the limit
WATCHED_S, CUT_EVERY_S = 30, 10
SETTLE_S = 3  # in which started ranks fill their memory


class Scenes:
    def __init__(self, args, lab, client, inputs):
        self._args, self._lab, self._client, self._inputs = args, lab, client, inputs

    def _submit(self, nodes, rank_mb, seed=0, **options):
        command = ["./member", str(rank_mb), "100000", "200", str(seed), "sleep"]
        job = Job(command=command, ranks=nodes * self._args.slots, input=str(self._inputs), **options)
        return self._client.submit(job)[0]

    def _events(self, job, kind):
        return [line for line in self._client.story(job) if line.kind == kind]

    def _await_start(self, job, number):
        """Returns the time of the job's start with this number, from 0."""
        return wait_until(lambda: self._events(job, "started")[number:], 900)[0].at

    @contextlib.contextmanager
    def _timeline(self):
        cards = self._args.timeline and Cards(self._lab)
        yield
        if cards:
            cards.stop(self._args.card_mb_s * 1e6)

    def move(self):
        args, ratios = self._args, []
        job = self._submit(args.nodes, args.rank_mb, checkpoint_every="1h")
        for slow_hosts in (0, 1) if args.slow < 1 else (0,):
            self._await_start(job, slow_hosts)
            time.sleep(SETTLE_S)
            source = next(name for name in SITES if name in self._events(job, "placed")[-1].text)
            for name in SITES * slow_hosts:
                self._lab.fault("slow_gateway", site=name, factor=args.slow)
                self._client.drain(name, draining=False)
            ledger, began_at = CpuLedger(self._lab), time.time()
            with self._timeline():
                self._client.drain(source)
                took_s = self._await_start(job, slow_hosts + 1) - began_at
            ledger.look()
            limit_s = cards_s(args, args.hosts - slow_hosts * (1 - args.slow))
            ratios.append(took_s / limit_s)
            print(
                f"{slow_hosts} slow hosts a site: {took_s:.1f} s; the cards need {limit_s:.1f}: {ratios[-1]:.2f} times"
            )
            print(ledger.costs(state_bytes(args)), flush=True)
            tell_of_lab(self._lab, began_at)
        return max(ratios)

    def storm(self):
        args, client = self._args, self._client
        client.drain("west")
        jobs = [self._submit(1, args.rank_mb, seed) for seed in range(args.nodes)]
        wait_until(lambda: all(each.state == "running" for each in client.jobs(jobs)), 300)
        client.drain("west", draining=False)
        time.sleep(SETTLE_S)
        ledger, began_at = CpuLedger(self._lab), time.time()
        with self._timeline():
            for pilot in self._lab.running("east"):
                self._lab.preempt(pilot.id)
            waits_s = sorted(self._await_start(job, 1) - began_at for job in jobs)
        ledger.look()
        for job in jobs if args.timeline else ():
            print(job, *(f"{line.kind} {line.at - began_at:.1f}" for line in client.story(job) if line.at > began_at))
        unsaved = sum("has ended" in self._events(job, "stopped")[0].text for job in jobs)
        limit_s = cards_s(args, args.hosts)
        print(ledger.costs(state_bytes(args)))
        print("ran again after", *(f"{wait_s:.0f}" for wait_s in waits_s), "s")
        print(
            f"{unsaved} of {len(jobs)} were killed unsaved; the last took {waits_s[-1]:.1f} s, the cards {limit_s:.1f}"
        )
        return waits_s[-1] / limit_s

    def steady(self):
        """The costs for each GB assume that every cut is made on time."""
        args, client = self._args, self._client

        def watch(label):
            ledger, began_at = CpuLedger(self._lab), time.time()
            time.sleep(WATCHED_S)
            ledger.look()
            print(f"{label}, core-s in {WATCHED_S} s: {ledger}")
            tell_of_lab(self._lab, began_at)
            return ledger

        time.sleep(WATCHED_S)  # the servers dial each other
        watch("With no jobs")
        client.drain("west")
        jobs = [self._submit(1, args.rank_mb, seed, checkpoint_every=f"{CUT_EVERY_S}s") for seed in range(args.nodes)]
        wait_until(lambda: all(each.state == "running" for each in client.jobs(jobs)), 300)
        client.drain("west", draining=False)
        time.sleep(2 * CUT_EVERY_S)
        print(watch("With cuts").costs(state_bytes(args) * WATCHED_S / CUT_EVERY_S))

    def launch(self):
        """The limit lets every node's card take the software once, which needs nodes that pass it on."""
        self._client.drain("west")
        job = self._submit(self._args.nodes, 1)
        took_s = self._await_start(job, 0) - self._events(job, "placed")[0].at
        size_bytes = max(each.stored_bytes for each in self._client.sites())
        limit_s = size_bytes / (self._args.card_mb_s * 1e6)
        print(
            f"{size_bytes / 1e6:.0f} MB reached {self._args.nodes} nodes in {took_s:.1f} s; a card needs {limit_s:.1f}"
        )
        return took_s / limit_s


def state_bytes(args):
    return args.nodes * args.slots * args.rank_mb * (1 << 20)


def cards_s(args, hosts):
    return state_bytes(args) / (args.card_mb_s * 1e6 * min(hosts, args.nodes))


def describe(args):
    shape = {
        "slots_per_node": args.slots,
        "node_limit": args.nodes,
        "max_nodes_per_pilot": 1 if args.scene == "storm" else args.nodes,
        "max_pilots_queued_or_running": max(32, 2 * args.nodes),
        "node_bytes_s": args.card_mb_s * 1e6,
        "uplink_bytes_s": (link_bytes_s := max(LEAST_LINK_BYTES_S, 2e6 * args.hosts * args.card_mb_s)),
        "storage_bytes_s": args.hosts * args.card_mb_s * 1e6,
        "notice_s": args.notice * cards_s(args, args.hosts),
    }
    return trace(
        *(site(name, wall_limit_s=3600, **shape) for name in SITES), rtt_ms=args.rtt_ms, link_bytes_s=link_bytes_s
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scene", choices=["move", "storm", "launch", "steady"])
    parser.add_argument("--hosts", type=int, default=8, help="at each site, each with a store server and a gateway")
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--slots", type=int, default=1, help="on each node")
    parser.add_argument("--card-mb-s", type=float, default=10)
    parser.add_argument("--rank-mb", type=float, default=64)
    parser.add_argument("--rtt-ms", type=float, default=16)
    parser.add_argument(
        "--slow", type=float, default=0.2, help="the slow host's share of its card; 1 for no second move"
    )
    parser.add_argument("--no-shared-storage", action="store_true", help="also at a site of few hosts")
    parser.add_argument("--timeline", action="store_true", help="print what each card carried in each second")
    parser.add_argument("--notice", type=float, default=2, help="in the storm, over the time that the cards need")
    parser.add_argument("--logs", type=Path, help="copy the daemons' logs here")
    args = parser.parse_args()
    hosts = {"stores": args.hosts, "gateways": args.hosts, "stores_beside_gateways": True}
    hosts |= {"shared_storage": []} if args.no_shared_storage else {}
    with tempfile.TemporaryDirectory() as name:
        (inputs := Path(name) / "in").mkdir()
        subprocess.run(["mpicc.mpich", "-O2", "-o", inputs / "member", SOURCE], check=True)
        with running_lab(Path(name) / "lab", describe(args), **hosts) as lab, Client(lab.home) as client:
            try:
                ratio = getattr(Scenes(args, lab, client, inputs), args.scene)()
            finally:
                if args.logs:
                    shutil.copytree(lab.files.logs, args.logs, dirs_exist_ok=True)
    if ratio:
        print(f"{ratio:.2f} times the limit")


if __name__ == "__main__":
    main()
