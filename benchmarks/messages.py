"""Times messages under Towline beside stock MPICH, one row of docs/performance/messages.md at a time.

.venv/bin/python benchmarks/messages.py ROW...

The rows about halo steps are in halo_step.py. Every rank needs a core of its own, except in the row `start`.
"""

import argparse
import os
import statistics
import subprocess
import time

import psutil
from message_rig import BIN, UNLIMITED_BYTES_S, compare, in_the_lab, on_this_machine, result_of, spread, stock_env

from towline.client import Client

SLOWED_GATEWAY_BYTES_S = 125e6  # a tenth of 10 Gbit/s


def _pingpong(title, bench, args):
    for size in (8, 4_000_000):
        compare(f"{title}, {size} B", bench, ["pingpong", size, 1], ["one_way_us"], args.repeats)


def node(args):
    """Latency and transfer time on one node."""
    with on_this_machine(2) as bench:
        _pingpong("same node", bench, args)


def site(args):
    """Latency, transfer time and reductions between two nodes of a site."""
    with in_the_lab(1, 2, 1) as bench:
        _pingpong("same site", bench, args)
        compare("same site, 300 reductions a step", bench, ["solver", 30], ["step_ms"], args.repeats)


def reductions(args):
    """A model with 300 reductions a step, on one node."""
    with on_this_machine(args.ranks or 8) as bench:
        compare("300 reductions a step", bench, ["solver", 300], ["step_ms"], args.repeats)


def _lab_processes(lab, module):
    commands = {each: each.info["cmdline"] or [] for each in psutil.process_iter(["cmdline"])}
    running = (each for each, command in commands.items() if module in command)
    return [each for each in running if str(lab.home) in commands[each] + commands.get(each.parent(), [])]


def _cpu_s(processes):
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def throughput(args):
    """One job that sends 30% of its traffic across sites."""
    for rtt_ms in args.rtt_ms:
        for gateways in args.gateways:
            with in_the_lab(2, (args.ranks or 12) // 4, 2, rtt_ms, gateways=gateways) as bench:
                runs = [_stream(bench) for _ in range(args.repeats)]
            figures = ", ".join(f"{name} {spread([run[name] for run in runs])}" for name in runs[0])
            print(f"30% across {rtt_ms:g} ms, {gateways} gateways a site: {figures}", flush=True)


def _stream(bench):
    modules, watch_s = {"router": "towline.pilot.router", "gateway": "towline.site.gateway"}, 2
    process = _once_warm(bench.start_towline("stream", watch_s + 2))
    watched = {name: _lab_processes(bench.lab, module) for name, module in modules.items()}
    before = {name: _cpu_s(processes) for name, processes in watched.items()}
    time.sleep(watch_s)
    cores = {name: (_cpu_s(processes) - before[name]) / watch_s for name, processes in watched.items()}
    router_mb = max(router.memory_info().rss for router in watched["router"]) / 2**20
    result = result_of(process) | {"router_mb": router_mb}
    return result | {f"{name}_cores_per_gb_s": used / result["crossing_gb_s"] for name, used in cores.items()}


def _once_warm(process):
    while (line := process.stderr.readline()) and line != "warm\n":
        continue
    return process


def _steps_between(result, from_at, to_at):
    steps_ms, at = [], result["began_at"]
    for step_ms in result["steps_ms"]:
        if from_at <= at and at + step_ms / 1e3 <= to_at:
            steps_ms.append(step_ms)
        at += step_ms / 1e3
    return steps_ms


def gateway(args):
    """One of four gateways is slowed, or killed, under halos of 4 MB."""
    faults = {"slow_gateway": {"factor": SLOWED_GATEWAY_BYTES_S / UNLIMITED_BYTES_S}, "gateway_crash": {}}
    with in_the_lab(2, 2, (args.ranks or 8) // 4, gateways=4) as bench, Client(bench.lab.home) as client:
        for kind, fields in faults.items():
            ratios, worst_ms = [], []
            for _ in range(args.repeats):
                process = _once_warm(bench.start_towline("halo", 120, 40, 4_000_000))
                time.sleep(2.5)
                struck_at = time.time()
                bench.lab.fault(kind, site="kestrel", **fields)
                result = result_of(process)
                bench.lab.heal()
                assert len(client.status("last").incarnations) == 1, "the job was restarted"
                before = _steps_between(result, 0, struck_at)
                after = _steps_between(result, struck_at + 2, float("inf"))
                ratios.append(statistics.mean(after) / statistics.mean(before))
                worst_ms.append(max(result["steps_ms"][len(before) :]))
                time.sleep(2)  # a killed gateway comes back
            print(f"{kind}: step from 2 s on over step before {spread(ratios)}, worst step ms {spread(worst_ms)}")


def copy(args):
    """Halo steps while a checkpoint of 256 MB a rank crosses the same link of 4 Gbit/s."""
    with in_the_lab(2, 1, (args.ranks or 8) // 2, link_bytes_s=500e6) as bench, Client(bench.lab.home) as client:
        quiet_ms, busy_ms = [], []
        for _ in range(args.repeats):
            quiet_ms.append(bench.towline("halo", 150, 40, 130_000)["p99_ms"])
            process = bench.start_towline("halo", 400, 40, 130_000, 256, options=("--checkpoint-every", "6s"))
            result, during = result_of(process), []
            durable = [line.at for line in client.story("last") if line.kind == "checkpointed"]
            for at in durable:  # each direction's 1 GB needs the link for the last 2 s at least
                during += _steps_between(result, at - 1.9, at)
            busy_ms.append(statistics.quantiles(during, n=100, method="inclusive")[98])
        ratio = statistics.median(busy_ms) / statistics.median(quiet_ms)
        print(f"halo p99 ms: while copying {spread(busy_ms)}, without {spread(quiet_ms)}, ratio {ratio:.3f}")


def start(args):
    """From the command to the end of the last MPI_Init, with Towline's pilots already running."""
    ranks = args.ranks or 512
    with in_the_lab(1, args.nodes, ranks // args.nodes) as bench:
        bench.towline("init")
        ours, theirs = [], []
        for _ in range(args.repeats):
            began_at = time.time()
            ours.append(bench.towline("init")["ready_at"] - began_at)
            began_at = time.time()
            # Hydra deadlocks with this many ranks on one host, so stock's best launcher here is gforker.
            command = [BIN / "mpiexec.gforker", "-n", str(ranks), bench.inputs / "traffic", "init"]
            pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
            process = subprocess.Popen(command, env=os.environ | stock_env({"MPIR_CVAR_CH4_NETMOD": "ofi"}), **pipes)
            theirs.append(result_of(process)["ready_at"] - began_at)
        ratio = statistics.median(ours) / statistics.median(theirs)
        print(f"start of {ranks} ranks, s: towline {spread(ours)}, stock {spread(theirs)}, ratio {ratio:.3f}")


def main():
    rows = {row.__name__: row for row in (node, site, reductions, throughput, gateway, copy, start)}
    listing = "\n".join(f"  {name:12}{row.__doc__}" for name, row in rows.items())
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=f"rows:\n{listing}", formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("rows", nargs="+", choices=rows, metavar="ROW")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--ranks", type=int)
    parser.add_argument("--nodes", type=int, default=16, help="for `start`")
    parser.add_argument("--rtt-ms", type=float, nargs="+", default=[10, 40], help="for `throughput`")
    parser.add_argument("--gateways", type=int, nargs="+", default=[1, 2, 4], help="for `throughput`")
    args = parser.parse_args()
    for name in args.rows:
        rows[name](args)


if __name__ == "__main__":
    main()
