"""The main job with real processes: a small ensemble in the lab, with each member's lost time by cause.

python3 benchmarks/ensemble.py [--towline PATH] [--preemptions 60] [--legs 15] ...

Every member's stdout and history file are checked against stock mpiexec. It needs a free core for each rank, and a few
more. It uses only the command line, so --towline may name another release.
"""

import argparse
import itertools
import json
import math
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SOURCE = Path(__file__).parent / "programs/member.c"
STEP_MS = 40
SLOTS_PER_NODE = 2
QUEUE_WAIT_S = (0.2, 1.0)
SITES = {"kestrel": ("batch", 1.2), "marlin": ("batch", 1.0), "pool": ("on_demand", 1.1)}  # and their wall limits
SETTLE_S = 5  # in which a new deployment forms its etcd cluster and opens its connections
CAUSES = ("start", "stop", "copy", "slot", "restore", "pauses", "slow", "end")


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--towline", type=Path, default=Path(__file__).parents[1] / ".venv/bin/towline")
    parser.add_argument("--members", type=int, default=5)
    parser.add_argument("--ranks", type=int, default=4)
    parser.add_argument("--rank-mb", type=int, default=64)
    parser.add_argument("--steps", type=int, default=3750)
    parser.add_argument("--legs", type=int, help="each member is a batch script, which runs its steps in so many legs")
    parser.add_argument("--members-per-site", type=int, default=2, help="as many as a site can run at once")
    parser.add_argument("--wall-s", type=float, default=50, help="the shortest wall limit")
    parser.add_argument("--link-mb-s", type=float, default=60)
    parser.add_argument("--preemptions", type=float, default=0, help="a pilot-hour, at two of the sites")
    parser.add_argument("--seed", type=int, default=5)
    parser.add_argument("--stock-steps", type=int, help="time only so many steps under mpiexec, and scale that up")
    parser.add_argument("--sleep", action="store_true", help="members sleep through each step, for a busy machine")
    parser.add_argument("--stories", action="store_true", help="print each member's history")
    parser.add_argument("--logs", type=Path, help="copy the daemons' logs here")
    args = parser.parse_args()
    if args.legs and (args.steps % args.legs or (args.stock_steps or 0) % args.legs):
        parser.error("--legs must divide --steps and --stock-steps")
    return args


def describe(args, run_s=None):
    """The trace. Given `run_s`, it has the members too, for the simulator."""
    nodes, bytes_s = math.ceil(args.ranks / SLOTS_PER_NODE), args.link_mb_s * 1e6
    sites = [
        {
            "name": name,
            "kind": kind,
            "slots_per_node": SLOTS_PER_NODE,
            "node_limit": nodes * args.members_per_site,
            "max_nodes_per_pilot": nodes if kind == "batch" else 1,
            "max_pilots_queued_or_running": 5 * nodes * args.members_per_site,
            "queue_wait": {"kind": "uniform", "min_s": QUEUE_WAIT_S[0], "max_s": QUEUE_WAIT_S[1]},
            "wall_limit_s": args.wall_s * stretch,
            "kill_after_term_s": 1,
            "preemption": {
                "per_pilot_hour": args.preemptions * (name != "kestrel"),
                "notice_s": 3,
                "no_notice_probability": 0.5,
            },
            "uplink_bytes_s": bytes_s,
            "node_bytes_s": 5e9,
            "storage_bytes_s": 1e9,
        }
        for name, (kind, stretch) in SITES.items()
    ]
    member = {
        "user": "tidewater",
        "ranks": args.ranks,
        "run_s": run_s,
        "requested_s": run_s,
        "state_bytes_per_rank": args.rank_mb << 20,
        "step_ms": STEP_MS,
        "exchanges_per_step": 2,
        "sent_bytes_per_rank_step": 32768,
    }
    if args.legs and run_s:
        member |= {"leg_s": run_s / args.legs, "restart_bytes_per_rank": (args.rank_mb << 20) / 80}
    return {
        "name": "ensemble",
        "seed": args.seed,
        "horizon_s": 3600,
        "sites": sites,
        "links": [{"between": pair, "rtt_ms": 20, "bytes_s": bytes_s} for pair in itertools.combinations(SITES, 2)],
        "members": [member | {"id": str(index)} for index in range(args.members if run_s else 0)],
    }


def command(args, member, steps=None, step_ms=STEP_MS):
    words = ["./member", args.rank_mb, (steps or args.steps) // (args.legs or 1), step_ms, member]
    return [str(word) for word in words] + ["sleep"] * args.sleep


def write_script(args, path):
    path.write_text(f'#!/bin/bash -e\nfor leg in {{1..{args.legs}}}; do LEG=$leg ${{LAUNCH:-srun}} "$@"; done\n')
    path.chmod(0o755)


def run_stock(args, top, member, steps, step_ms):
    """Returns the member's stdout and history, its mean step, and the time that it took."""
    shutil.copytree(top / "in", home := top / f"stock-{member}-{step_ms}")
    launch = ["mpiexec.mpich", "-hosts", "127.0.0.1", "-iface", "lo", "-n", str(args.ranks)]
    argv, env = launch + command(args, member, steps, step_ms), os.environ | {"UCX_TLS": "self,sm"}
    if args.legs:
        argv, env = ["./legs.sh", *argv[len(launch) :]], env | {"LAUNCH": " ".join(launch)}
    began_s = time.time()
    done = subprocess.run(argv, cwd=home, env=env, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=True)
    took_s, ends = time.time() - began_s, [float(word) for word in done.stderr.split()]
    legs = args.legs or 1
    each = len(ends) // legs
    step_s = (sum(ends[each - 1 :: each]) - sum(ends[::each])) / (len(ends) - legs)
    return (done.stdout, (home / "history").read_bytes()), step_s, took_s


def measure_stock(args, top):
    """As many members at once as there are cores for. Returns their results, their step and their run time."""
    timed_steps, members = min(args.stock_steps or args.steps, args.steps), range(args.members)
    at_once = max(len(os.sched_getaffinity(0)) // args.ranks, 1)
    with ThreadPoolExecutor(at_once) as pool:
        timed = list(pool.map(lambda member: run_stock(args, top, member, timed_steps, STEP_MS), members[:at_once]))
        results = list(pool.map(lambda member: run_stock(args, top, member, args.steps, 0)[0], members))
    step_s = statistics.mean(step_s for _, step_s, _ in timed)
    return results, step_s, max(took_s for _, _, took_s in timed) + (args.steps - timed_steps) * step_s


def limit_s(args, stock_s):
    """The first queue wait, and a copy for each move that the longest pilots cannot avoid."""
    moves = math.ceil(stock_s / (args.wall_s * max(stretch for _, stretch in SITES.values()))) - 1
    return QUEUE_WAIT_S[1] + moves * args.ranks * (args.rank_mb << 20) / (args.link_mb_s * 1e6)


def lost_by_cause(story, ends, began_at, step_s):
    def times(kind):
        return [event["at"] for event in story if event["kind"] == kind]

    lost = dict.fromkeys(CAUSES, 0.0) | {"start": ends[0] - began_at, "end": times("completed")[0] - ends[-1]}
    moves = 0
    for before, after in itertools.pairwise(ends):
        placed = [at for at in times("placed") if before < at < after]
        if not placed:
            lost["pauses" if after - before > 1.5 * step_s else "slow"] += after - before - step_s
            continue
        # "stop" runs from the cut until the ranks are stopped, so it holds any work that is done again.
        stopped = max((at for at in times("stopped") if before < at <= placed[-1]), default=before)
        counted = max((at for at in times("checkpointed") if stopped < at <= placed[-1]), default=stopped)
        lost["stop"] += stopped - before
        lost["copy"] += counted - stopped
        lost["slot"] += placed[-1] - counted
        lost["restore"] += after - placed[-1] - step_s
        moves += 1
    return lost, moves


class Towline:
    def __init__(self, path, top):
        self._path, self._env = path.absolute(), os.environ | {"TOWLINE_HOME": str(top / "home")}

    def __call__(self, *argv):
        done = subprocess.run([self._path, *map(str, argv)], env=self._env, capture_output=True, text=True)
        if done.returncode:
            sys.exit(f"towline {argv[0]} failed: {done.stdout}{done.stderr}")
        return done.stdout

    def json(self, verb, *argv):
        return json.loads(self(verb, "--json", *argv))


def report_member(args, towline, job, began_at, step_s):
    story = towline.json("history", job)
    ends = [float(word) for word in towline("logs", job, "--stderr").split()]
    lost, moves = lost_by_cause(story, ends, began_at, step_s)
    for event in story if args.stories else ():
        print(f"    {event['at'] - began_at:6.2f} {event['kind']}: {event.get('text', '')}", event.get("figures") or "")
    causes = ", ".join(f"{cause} {seconds:.1f}" for cause, seconds in lost.items())
    counted = sum(event["kind"] == "checkpointed" for event in story)
    print(f"job {job} lost {sum(lost.values()):.1f} s: {causes}; {moves} moves, {counted} checkpoints")


def run_ensemble(args, top, towline, expected, step_s):
    """Returns the makespan, and the bytes that the stores sent between sites."""
    began_at = time.time()
    options = ["-n", args.ranks, "--input", top / "in", "--time", f"{args.steps * STEP_MS // 1000}s"]
    options += ["--array", f"0-{args.members - 1}"]
    options += ["--batch", "--", "./legs.sh"] if args.legs else ["--"]
    jobs = towline.json("submit", *options, *command(args, "{member}"))["jobs"]
    towline("wait", *jobs)
    makespan_s = time.time() - began_at
    for job, (out, history) in zip(jobs, expected, strict=True):
        towline("fetch", job, top / f"out-{job}")
        if towline("logs", job) != out or (top / f"out-{job}/history").read_bytes() != history:
            sys.exit(f"job {job} has a wrong result")
        report_member(args, towline, job, began_at, step_s)
    return makespan_s, sum(site["sent_bytes"] for site in towline.json("sites"))


def main():
    args = parse_arguments()
    with tempfile.TemporaryDirectory() as name:
        top = Path(name)
        (top / "in").mkdir()
        subprocess.run(["mpicc.mpich", "-O2", "-o", top / "in/member", SOURCE], check=True)
        if args.legs:
            write_script(args, top / "in/legs.sh")
        expected, step_s, stock_s = measure_stock(args, top)
        towline = Towline(args.towline, top)
        (top / "lab.json").write_text(json.dumps(describe(args)))
        (top / "simulated.json").write_text(json.dumps(describe(args, stock_s)))
        simulated_s = towline.json("simulate", top / "simulated.json")["makespan_s"]
        towline("lab", "up", top / "lab.json", "--home", top / "home")
        try:
            time.sleep(SETTLE_S)
            makespan_s, sent_bytes = run_ensemble(args, top, towline, expected, step_s)
        finally:
            if args.logs:
                shutil.copytree(top / "home/logs", args.logs, dirs_exist_ok=True)
            towline("lab", "down", "--home", top / "home")
    print(f"stock {stock_s:.1f} s, makespan {makespan_s:.1f} s (simulated {simulated_s:.1f} s), ", end="")
    print(f"{sent_bytes / 1e9:.1f} GB sent, limit {limit_s(args, stock_s):.1f} s, lost {makespan_s - stock_s:.1f} s")


if __name__ == "__main__":
    main()
