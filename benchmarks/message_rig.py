"""What the message benchmarks share: one program, run under Towline and under stock MPICH on the same nodes."""

import contextlib
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import psutil

from towline.pilot.fabric.environment import library_dirs

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from tests.support.lab import running_lab, site, trace

BIN = Path(sys.executable).parent
UNLIMITED_BYTES_S = 25e9

# Stock MPICH is tried with each of these, and its best counts.
SHARED_MEMORY = {"ucx": {"MPIR_CVAR_CH4_NETMOD": "ucx"}, "ofi": {"MPIR_CVAR_CH4_NETMOD": "ofi"}}
TCP = {
    "ucx": {"MPIR_CVAR_CH4_NETMOD": "ucx", "UCX_TLS": "tcp,self", "UCX_NET_DEVICES": "eth0"},
    "ofi": {"MPIR_CVAR_CH4_NETMOD": "ofi", "FI_PROVIDER": "tcp", "FI_TCP_IFACE": "eth0"},
}


def stock_env(settings):
    """The same MPICH that Towline runs."""
    return settings | {"LD_LIBRARY_PATH": ":".join(map(str, library_dirs()))}


class Bench:
    """`places` maps each node of the lab, as `Lab.mpiexec` names it, to its number of ranks. No lab: this machine."""

    def __init__(self, directory, ranks, lab=None, places=None):
        self.inputs, self.ranks, self.lab, self.places = directory / "inputs", ranks, lab, places
        self.fills_nodes = False  # see `fill_nodes`
        self.inputs.mkdir()
        source = Path(__file__).parent / "programs" / "traffic.c"
        subprocess.run(["mpicc.mpich", "-O2", "-o", self.inputs / "traffic", source], check=True)

    def start_towline(self, *arguments, options=("--checkpoint-every", "1h")):
        env = self.lab.env if self.lab else {key: value for key, value in os.environ.items() if key != "TOWLINE_HOME"}
        process = self.start([BIN / "towline", "run", "-n", self.ranks, *options, "--", "./traffic", *arguments], env)
        if self.fills_nodes:
            self.fill_nodes()
        return process

    def lab_processes(self, word=None):
        """All of them, or those with a word in their commands that ends in `word`."""

        def is_wanted(process):
            is_in_lab = any(str(self.lab.home) in each.cmdline() for each in (process, *process.parents()))
            return is_in_lab and (word is None or any(each.endswith(word) for each in process.cmdline()))

        return [each for each in psutil.process_iter() if _unless_gone(is_wanted, each)]

    def fill_nodes(self):
        """As on a real cluster: each rank gets a core, its node's proxy and router get no other, and the gateways,
        stores and the emulated link run on the rest. A node is known by its network namespace."""
        ranks = []
        while len(ranks) < self.ranks:
            time.sleep(0.1)
            ranks = [each for each in self.lab_processes() if _unless_gone(each.name) == "traffic"]
        cores, node_cores = sorted(os.sched_getaffinity(0)), defaultdict(list)
        own_core = {rank: cores.pop(0) for rank in sorted(ranks, key=_network_of)}
        for rank, core in own_core.items():
            node_cores[_network_of(rank)].append(core)
        for process in self.lab_processes():
            with contextlib.suppress(OSError, psutil.Error):
                allowed = [own_core[process]] if process in own_core else node_cores.get(_network_of(process), cores)
                for thread in process.threads():
                    os.sched_setaffinity(thread.id, allowed)

    def towline(self, *arguments):
        return result_of(self.start_towline(*arguments))

    def stock(self, *arguments):
        """One result for each of its settings that works."""
        results = {}
        for name, settings in (TCP if self.lab else SHARED_MEMORY).items():
            launcher = self.lab.mpiexec(self.places) if self.lab else [BIN / "mpiexec", "-n", self.ranks]
            env = os.environ | stock_env(settings)
            try:
                process = self.start([*launcher, self.inputs / "traffic", *arguments], env)
                results[f"stock {name}"] = result_of(process, 90)
            except RuntimeError as error:
                print(f"stock with {name}: {error}", file=sys.stderr)
        return results

    def start_gforker(self, *arguments):
        """Hydra deadlocks with hundreds of ranks on one host, so this is stock's best launcher for them."""
        command = [BIN / "mpiexec.gforker", "-n", self.ranks, self.inputs / "traffic", *arguments]
        return self.start(command, os.environ | stock_env(SHARED_MEMORY["ofi"]))

    def compare(self, case, arguments, figures, args):
        """Runs Towline and stock in turn."""
        for _ in range(args.repeats):
            results = {"towline": self.towline(*arguments)} | (self.stock(*arguments) if args.stock else {})
            for who, result in results.items():
                yield case, who, {figure: result[figure] for figure in figures}

    def start(self, command, env):
        pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        return subprocess.Popen(list(map(str, command)), cwd=self.inputs, env=env, text=True, **pipes)


def _network_of(process):
    return os.readlink(f"/proc/{process.pid}/ns/net")


def _unless_gone(read, *arguments):
    with contextlib.suppress(psutil.Error):
        return read(*arguments)


def result_of(process, limit_s=300):
    try:
        out, err = process.communicate(timeout=limit_s)
    except subprocess.TimeoutExpired:
        process.terminate()
        out, err = process.communicate()
    lines = [line for line in out.splitlines() if line.startswith("{")]
    if process.returncode or not lines:
        raise RuntimeError(f"status {process.returncode}: {err[-600:]}")
    result = json.loads(lines[0])
    if steps_ms := result.get("steps_ms"):
        p99_ms = statistics.quantiles(steps_ms, n=100, method="inclusive")[98]
        result |= {"step_ms": statistics.mean(steps_ms), "p99_ms": p99_ms, "max_ms": max(steps_ms)}
    return result


@contextlib.contextmanager
def on_this_machine(ranks):
    with tempfile.TemporaryDirectory() as directory:
        yield Bench(Path(directory), ranks)


@contextlib.contextmanager
def in_the_lab(
    sites, nodes, ranks_per_node, rtt_ms=20.0, link_bytes_s=UNLIMITED_BYTES_S, idle_sites=0, network="tcp", **options
):
    """Each site has just `nodes` nodes, and the job needs all but those of the idle sites."""
    names = ["kestrel", "marlin", "osprey"][: sites + idle_sites]
    shape = {"slots_per_node": ranks_per_node, "node_limit": nodes, "max_nodes_per_pilot": nodes, "wall_limit_s": 7200}
    rates = {"uplink_bytes_s": UNLIMITED_BYTES_S, "node_bytes_s": UNLIMITED_BYTES_S}
    layout = trace(
        *(site(name, network=network, **shape, **rates) for name in names), rtt_ms=rtt_ms, link_bytes_s=link_bytes_s
    )
    if sites == 1:
        places = {(names[0], f"node{index + 1}"): ranks_per_node for index in range(nodes)}
    else:  # stock MPICH has no gateways, so it runs on the machines that have a route between sites
        places = dict.fromkeys(names[:sites], nodes * ranks_per_node)
    with tempfile.TemporaryDirectory() as directory, running_lab(Path(directory, "lab"), layout, **options) as lab:
        yield Bench(Path(directory), sites * nodes * ranks_per_node, lab, places)
