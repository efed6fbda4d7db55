"""Times messages under Towline beside stock MPICH, one row of docs/performance/messages.md at a time.

.venv/bin/python benchmarks/messages.py ROW... [--baseline OTHER/.venv/bin/python]

Every rank needs a core of its own, except in the row `start`. With --baseline, each run is followed by the same run
under the Towline that the other interpreter has installed.
"""

import argparse
import statistics
import time

from message_report import add_options, report
from message_rig import UNLIMITED_BYTES_S, in_the_lab, on_this_machine, result_of

from towline.client import Client
from towline.protocol.deployment import Timing

SLOWED_GATEWAY_BYTES_S = 125e6  # a tenth of 10 Gbit/s
HALO_FIGURES = ["exchange_ms", "step_ms", "p99_ms", "max_ms"]


def _pingpong(title, bench, args):
    for size in (8, 4_000_000):
        yield from bench.compare(f"{title}, {size} B", ["pingpong", size, 1], ["one_way_us"], args)


def node(args):
    """Latency and transfer time on one node."""
    with on_this_machine(2) as bench:
        yield from _pingpong("same node", bench, args)


def site(args):
    """Latency, transfer time and reductions between two nodes of a site."""
    with in_the_lab(1, 2, 1) as bench:
        yield from _pingpong("same site", bench, args)
        yield from bench.compare("same site, 300 reductions a step", ["solver", 30], ["step_ms"], args)


def reductions(args):
    """A model with 300 reductions a step, on one node."""
    with on_this_machine(args.ranks or 8) as bench:
        yield from bench.compare("300 reductions a step", ["solver", 300], ["step_ms"], args)


def halo_site(args):
    """Steps of 40 ms with four halos of 130 KB, on two nodes of a site."""
    with in_the_lab(1, 2, (args.ranks or 8) // 2) as bench:
        yield from bench.compare("halo in a site", ["halo", 50, 40, 130_000], ["step_ms"], args)


def halo_wan(args):
    """The same across two sites 20 ms apart."""
    with in_the_lab(2, 1, (args.ranks or 8) // 2) as bench:
        yield from bench.compare("130 KB halo across sites", ["halo", 100, 40, 130_000], HALO_FIGURES, args)


def halo_4mb(args):
    """The same with halos of 4 MB."""
    with in_the_lab(2, 1, (args.ranks or 8) // 2) as bench:
        yield from bench.compare("4 MB halo across sites", ["halo", 30, 40, 4_000_000], HALO_FIGURES, args)


def _cpu_s(processes):
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def throughput(args):
    """One job that sends 30% of its traffic across sites."""
    for rtt_ms in args.rtt_ms:
        for gateways in args.gateways:
            with in_the_lab(2, (args.ranks or 12) // 4, 2, rtt_ms, gateways=gateways) as bench:
                for _ in range(args.repeats):
                    yield f"30% across {rtt_ms:g} ms, {gateways} gateways a site", "towline", _stream(bench)


def _stream(bench):
    modules, watch_s = {"router": ".router", "gateway": ".gateway"}, 2
    process = _once_warm(bench.start_towline("stream", watch_s + 2))
    watched = {name: bench.lab_processes(module) for name, module in modules.items()}
    before = {name: _cpu_s(processes) for name, processes in watched.items()}
    time.sleep(watch_s)
    cores = {name: (_cpu_s(processes) - before[name]) / watch_s for name, processes in watched.items()}
    memory = {f"{name}_mb": max(each.memory_info().rss for each in watched[name]) / 2**20 for name in modules}
    result = result_of(process) | memory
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


def _heal(lab):
    lab.heal()
    while not all(daemon.listens for daemon in lab.state().daemons):
        time.sleep(0.1)


def _strike(bench, process, kind, **fields):
    """Returns the steps before the fault, those from 2 s after it, and the longest since it."""
    _once_warm(process)
    _heal(bench.lab)
    time.sleep(2)
    struck_at = time.time()
    bench.lab.fault(kind, **fields)
    result = result_of(process)
    _heal(bench.lab)
    with Client(bench.lab.home) as client:
        assert len(client.status("last").incarnations) == 1, "the job was restarted"
    before = _steps_between(result, 0, struck_at)
    return before, _steps_between(result, struck_at + 2, float("inf")), max(result["steps_ms"][len(before) :])


def gateway(args):
    """One of four gateways is slowed, or killed, under halos of 4 MB."""
    faults = {"slow_gateway": {"factor": SLOWED_GATEWAY_BYTES_S / UNLIMITED_BYTES_S}, "gateway_crash": {}}
    with in_the_lab(2, 2, (args.ranks or 8) // 4, gateways=4) as bench:
        for kind, fields in faults.items():
            for _ in range(args.repeats):
                process = bench.start_towline("halo", 100, 40, 4_000_000)
                before, after, worst_ms = _strike(bench, process, kind, site="kestrel", **fields)
                ratio = statistics.mean(after) / statistics.mean(before)
                yield kind, "towline", {"step_after_2_s_over_before": ratio, "worst_step_ms": worst_ms}


def _worst_logged_step(bench, kind, **fields):
    """A step that writes a file needs the job's channels too, and not only its lanes."""
    options = "--checkpoint-every", "1h", "--site", "kestrel", "--site", "marlin"
    process = bench.start_towline("logged", 130, 40, 130_000, options=options)
    return {"worst_step_ms": _strike(bench, process, kind, **fields)[2]}


def vanish(args):
    """The gateway that carries all of a job loses its host, under halo steps that write a file. Default time-outs."""
    with in_the_lab(2, 1, 2, timing=Timing()) as bench:
        for _ in range(args.repeats):
            bench.lab.fault("kill", daemon="gateway-kestrel-1")  # until the job has made its connections
            figures = _worst_logged_step(bench, "lose_host", daemon="gateway-kestrel-0")
            yield "a gateway's host vanishes", "towline", figures


def detour(args):
    """The link between the job's two sites is cut under the same steps, and a third site is linked to both."""
    with in_the_lab(2, 1, 2, idle_sites=1, timing=Timing()) as bench:
        for _ in range(args.repeats):
            yield "the link is cut", "towline", _worst_logged_step(bench, "link_cut", source="kestrel", to="marlin")


def _p99(steps_ms):
    return statistics.quantiles(steps_ms, n=100, method="inclusive")[98]


def copy(args):
    """Halo steps while a checkpoint of 256 MB a rank crosses the same link of 4 Gbit/s."""
    with in_the_lab(2, 1, (args.ranks or 8) // 2, link_bytes_s=500e6) as bench, Client(bench.lab.home) as client:
        bench.fills_nodes = args.full_nodes
        for _ in range(args.repeats):
            quiet = bench.towline("halo", 150, 40, 130_000, 256)
            steps = max(400, 50 * bench.ranks)  # a wider job's checkpoint needs the link for longer
            process = bench.start_towline("halo", steps, 40, 130_000, 256, options=("--checkpoint-every", "6s"))
            result, during = result_of(process), []
            durable = [line.at for line in client.story("last") if line.kind == "checkpointed"]
            for at in durable:  # each direction's 1 GB needs the link for the last 2 s at least
                during += _steps_between(result, at - 1.9, at)
            figures = {
                "p99_ratio": _p99(during) / quiet["p99_ms"],
                "p99_copying_ms": _p99(during),
                "p99_without_ms": quiet["p99_ms"],
                "mean_copying_ms": statistics.mean(during),
                "mean_without_ms": quiet["step_ms"],
            }
            yield "halo during a copy", "towline", figures


def one_copy(args):
    """The same for one checkpoint on full nodes, with the steps during its cut and during its copy apart."""
    with in_the_lab(2, 1, (args.ranks or 24) // 2, link_bytes_s=500e6) as bench, Client(bench.lab.home) as client:
        bench.fills_nodes = True
        for _ in range(args.repeats):
            process = _once_warm(bench.start_towline("halo", 600, 40, 130_000, 256))
            time.sleep(7)
            asked_at = time.time()
            client.checkpoint(["last"])
            durable_at, result = time.time(), result_of(process)
            windows = {"before": (0, asked_at), "cut": (asked_at, asked_at + 5), "copy": (asked_at + 5, durable_at)}
            figures = {"durable_s": durable_at - asked_at}
            for name, window in windows.items():
                steps_ms = _steps_between(result, *window)
                figures |= {f"{name}_mean_ms": statistics.mean(steps_ms), f"{name}_p99_ms": _p99(steps_ms)}
            yield "halo during one checkpoint", "towline", figures


def start(args):
    """From the command to the end of the last MPI_Init, with Towline's pilots already running."""
    ranks = args.ranks or 512
    with in_the_lab(1, args.nodes, ranks // args.nodes) as bench:
        launchers = {"towline": bench.start_towline} | ({"stock": bench.start_gforker} if args.stock else {})
        bench.towline("init")
        for _ in range(args.repeats):
            for who, launch in launchers.items():
                began_at = time.time()
                yield f"start of {ranks} ranks", who, {"ready_s": result_of(launch("init"))["ready_at"] - began_at}


def main():
    inside, across = (node, site, reductions, halo_site, start), (halo_wan, halo_4mb, throughput)
    rows = {row.__name__.replace("_", "-"): row for row in (*inside, *across, gateway, vanish, detour, copy, one_copy)}
    listing = "\n".join(f"  {name:12}{row.__doc__}" for name, row in rows.items())
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=f"rows:\n{listing}", formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("rows", nargs="+", choices=rows, metavar="ROW")
    parser.add_argument("--ranks", type=int)
    parser.add_argument("--nodes", type=int, default=16, help="for `start`")
    parser.add_argument("--rtt-ms", type=float, nargs="+", default=[10, 40], help="for `throughput`")
    parser.add_argument("--gateways", type=int, nargs="+", default=[4], help="for `throughput`")
    parser.add_argument("--full-nodes", action="store_true", help="for `copy`: a node has no core but its ranks'")
    add_options(parser)
    args = parser.parse_args()
    report((run for name in args.rows for run in rows[name](args)), args)


if __name__ == "__main__":
    main()
