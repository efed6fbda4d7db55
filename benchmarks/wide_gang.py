"""One wide job over two sites on this machine: its launch, a move, a cut, a lost node and its end.

.venv/bin/python -m benchmarks.wide_gang --ranks 2048
.venv/bin/python -m benchmarks.wide_gang --ranks 512 5120 --mpi openmpi --lose-node
.venv/bin/python -m benchmarks.wide_gang --ranks 30000 --stub --lose-node

Every daemon and proxy is real, and so are the ranks unless `--stub` is given (tests/stub_ranks/node.py). Times are from
the job's history, so a launch leaves out the start of pilots. The move is the job's first cut, a stop and a restore.
An MPICH rank needs 4 MB, and 5 KB more for each other rank.
"""

import argparse
import contextlib
import re
import signal
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import psutil

from towline.client import Client, Job, Line
from towline.embedded import describe_local
from towline.host.services import Service, services
from towline.protocol.deployment import Timing

TOP = Path(__file__).parents[1]
LONGEST_PHASE_S = 300


class StubAgent(Service):
    def command(self, home):
        python, _, _, *options = super().command(home)
        return ["env", f"PYTHONPATH={TOP}", python, "-m", "tests.stub_ranks.gang_agent", *options]


class Deployment:
    """Two sites of which neither can hold the job."""

    def __init__(self, path, nodes_a_site, args):
        timing = Timing(idle_pilot_s=3600)
        self.home = home = describe_local(path, "ab", slots_per_node=args.slots, stores=args.stores, timing=timing)
        for site in home.deployment.sites.values():
            site.kind, site.node_limit, site.max_pilots = "batch", nodes_a_site, 1000
            site.max_nodes_per_pilot = min(8, nodes_a_site)
        home.save(home.deployment)
        self._known, self._cpu_s = {}, {}
        for each in services(home.deployment):
            each = StubAgent(**vars(each)) if args.stub and each.kind == "agent" else each
            self._known[psutil.Process(each.start(home).pid)] = each.kind

    def processes(self):
        """The daemons and their offspring, each with its kind."""
        children = defaultdict(list)
        for process in psutil.process_iter(["ppid"]):
            children[process.info["ppid"]].append(process)
        below = {"agent": "proxy", "proxy": "helper", "helper": "rank"}
        for process in (living := [each for each in self._known if each.is_running()]):
            for child in (each for each in children[process.pid] if each not in self._known):
                self._known[child] = below.get(self._known[process], self._known[process])
                living.append(child)
        return {process: self._known[process] for process in living}

    def costs(self, nodes):
        """The CPU time since the last call, of the processes that live now."""
        spent = defaultdict(list)
        for process, kind in self.processes().items():
            with contextlib.suppress(psutil.Error):
                before_s, self._cpu_s[process] = self._cpu_s.get(process, 0), sum(process.cpu_times()[:2])
                spent[kind].append(self._cpu_s[process] - before_s)
        of_a_node = ", ".join(f"{kind}s {sum(spent[kind]) / nodes:.2f}" for kind in ("helper", "rank"))
        of_hosts = ", ".join(f"{kind} {sum(spent[kind]):.1f}" for kind in ("coordinator", "agent", "store", "gateway"))
        proxy = f"proxy {statistics.median(spent['proxy']):.2f} (most {max(spent['proxy']):.2f})"
        return f"core-s a node: {proxy}, {of_a_node}; in all: {of_hosts}"

    def footprint(self):
        proxies = [process for process, kind in self.processes().items() if kind == "proxy"]
        sizes, fds = (
            sorted(each.memory_info().rss >> 20 for each in proxies),
            sorted(each.num_fds() for each in proxies),
        )
        middle = len(proxies) // 2
        return f"a proxy has {sizes[middle]} MiB (most {sizes[-1]}) and {fds[middle]} descriptors (most {fds[-1]})"

    def kill_first_node_of(self, pilot):
        for process, kind in self.processes().items():
            if kind == "proxy" and process.cmdline()[-3:] == [pilot, "--node", "0"]:
                return process.kill()
        raise AssertionError(f"pilot {pilot} has no proxy")

    def close(self):
        """Proxies clear their directories away if they are interrupted."""
        for kinds, number in ((["agent"], signal.SIGKILL), (["proxy"], signal.SIGINT), (None, signal.SIGKILL)):
            doomed = [process for process, kind in self.processes().items() if not kinds or kind in kinds]
            for process in doomed:
                with contextlib.suppress(psutil.Error):
                    process.send_signal(number)
            with contextlib.suppress(TimeoutError):
                wait_until(lambda doomed=doomed: not any(map(is_alive, doomed)), 30)


def is_alive(process):
    with contextlib.suppress(psutil.Error):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def wait_until(condition, limit_s=LONGEST_PHASE_S):
    give_up_s = time.monotonic() + limit_s
    while not condition():
        if time.monotonic() > give_up_s:
            raise TimeoutError
        time.sleep(0.1)


def run(deployment, client, job, nodes, args):
    def at(kind):
        return max(line.at for line in client.story(job) if line.kind == kind)

    def await_incarnation(number):
        def runs():
            status = client.status(job)
            assert len(status.incarnations) <= number and status.state != "failed", "it was disturbed"
            return status.state == "running" and len(status.incarnations) == number

        wait_until(runs)
        return at("started") - at("placed")

    def say(text):
        print(f"  {text}; {deployment.costs(nodes)}", flush=True)

    launch_s = await_incarnation(1)
    with contextlib.closing(client.follow([job])) as lines:
        next(piece for piece in lines if isinstance(piece, Line) and piece.data.startswith(b"stepping"))
    say(f"launch {launch_s:.1f} s, first step {time.time() - at('placed'):.1f} s")
    began_at = time.time()
    client.hold([job])
    client.release([job])
    restore_s = await_incarnation(2)
    cut_s = at("checkpointed") - began_at
    say(f"move {at('started') - began_at:.1f} s (cut {cut_s:.1f}, restore {restore_s:.1f})")
    began_at = time.time()
    client.checkpoint([job])
    say(f"cut {at('checkpointed') - began_at:.1f} s")
    print(f"  {deployment.footprint()}")
    if args.lose_node:
        leads_site = client.status(job).lead.site
        deployment.kill_first_node_of(next(pilot.id for pilot in client.pilots() if pilot.site != leads_site))
        began_at, restore_s = time.time(), await_incarnation(3)
        say(f"lost node {at('started') - began_at:.1f} s (restore {restore_s:.1f})")
    began_at = time.time()
    client.cancel([job]) if args.stub else client.signal([job], signal.SIGUSR1)
    [status] = client.wait([job], LONGEST_PHASE_S)
    assert status.state == ("cancelled" if args.stub else "completed"), status.reason
    assert all(each.resumed_from for each in status.incarnations[1:])
    expected = "".join(["stepping\n", *(f"rank {rank}\n" for rank in range(status.ranks))])
    assert b"".join(client.logs(job)).decode() == expected, "its output is wrong"
    print(f"  ended rightly in {time.time() - began_at:.1f} s", flush=True)


def measure(ranks, scratch, args):
    (inputs := scratch / "in").mkdir()
    source, nodes = TOP / "benchmarks/programs/sleeper.c", -(-ranks // args.slots)
    subprocess.run([f"mpicc.{args.mpi}", "-O1", "-o", inputs / "sleeper", source], check=True)
    print(f"{ranks:,} {'stub' if args.stub else args.mpi} ranks on {nodes} nodes", flush=True)
    with contextlib.closing(Deployment(scratch / "home", -(-nodes // 2), args)) as deployment:
        wait_until((deployment.home.path / "run/coordinator").exists)
        with Client(deployment.home.path) as client:
            wait_until(lambda: not any(site.problem for site in client.sites()))
            command = ["./sleeper", str(max(2000, 3 * ranks))]
            [job] = client.submit(Job(command=command, ranks=ranks, input=str(inputs), checkpoint_every="10h"))
            shows_story = True
            try:
                run(deployment, client, job, nodes, args)
                shows_story = args.verbose
            finally:
                for line in (story := client.story(job)) if shows_story else ():
                    print(f"  {line.at - story[0].at:6.1f} s  {line.text[:200]}")
                logs = "".join(path.read_text() for path in (deployment.home.path / "logs").glob("pilots-*"))
                for steps in re.findall(r'"stored cut.*"steps_s": ({.*?})', logs) if shows_story else ():
                    print(f"  a cut: {steps}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--ranks", type=int, nargs="+", default=[512])
    parser.add_argument("--slots", type=int, default=64, help="of each node")
    parser.add_argument("--stores", type=int, default=1, help="servers at each site")
    parser.add_argument("--mpi", choices=["mpich", "openmpi"], default="mpich")
    parser.add_argument("--stub", action="store_true")
    parser.add_argument("--lose-node", action="store_true")
    parser.add_argument("--verbose", action="store_true", help="show the job's history, and the steps of each cut")
    args = parser.parse_args()
    for ranks in args.ranks:
        with tempfile.TemporaryDirectory() as scratch:
            measure(ranks, Path(scratch), args)


if __name__ == "__main__":
    main()
