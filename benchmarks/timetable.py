"""The main job on a simulated clock: an ensemble on pilots that follow a timetable, as in `benchmarks/wide_ensemble`.

python -m benchmarks.timetable [eighth] [full] [--seeds 5] [--hosts-speed 1] [--last 3]

Pilots last 3 to 10 minutes, each is followed by another 15 s after its end, and a tenth of them are to spare. Every end
is known ahead or has 40 s of notice. Requests are refused, so the scheduler never knows of a successor.
At full size the leader is killed in the minute in which 80 pilots end.
"""

import argparse
import itertools
import random
import statistics
from concurrent.futures import ProcessPoolExecutor

import msgspec

from towline.sim.simulate import simulate
from towline.sim.trace import Trace

SIZES = {"eighth": (38, 14, 2), "full": (300, 110, 15)}  # members, and at each site pilots and store hosts
SITES = {
    "kestrel": (420, 0),
    "marlin": (300, 0),
    "pool": (360, 40),
}  # a pilot's life, and its notice if its end is hidden
WORK_S, ESTIMATE_S, SUBMIT_S, HORIZON_S = 464, 432, 30, 2000
NODES, SLOTS, IMAGE_BYTES = 8, 64, 720e6
GAP_S, GRACE_S, JOINING_S = 15, 3, 3
STORM_S, STORM_SHARE = (330, 390), 8 / 11  # at kestrel
HOST_BYTES_S = (78e6, 285e6)  # what plain TCP carried from the slowest and the fastest host at full size


def _pilots(name, count, luck):
    life_s, notice_s = SITES[name]
    first_ends_s = [luck.uniform(0.55, 1.45) * life_s for _ in range(count)]
    if name == "kestrel":
        in_storm = int(count * STORM_SHARE)
        first_ends_s[:in_storm] = [luck.uniform(*STORM_S) for _ in range(in_storm)]
    for end_s in first_ends_s:
        start_s = 0.0
        while start_s < HORIZON_S:
            yield {"site": name, "nodes": NODES, "start_s": start_s, "end_s": end_s, "hides_end": bool(notice_s)}
            start_s, end_s = end_s + GAP_S + JOINING_S, end_s + GAP_S + life_s


def _site(name, pilots, hosts_bytes_s):
    life_s, notice_s = SITES[name]
    return {
        "name": name,
        "kind": "batch",
        "slots_per_node": SLOTS,
        "node_limit": pilots * NODES,
        "max_nodes_per_pilot": NODES,
        "max_pilots_queued_or_running": 1000,
        "queue_wait": {"kind": "uniform", "min_s": 0, "max_s": 0},
        "refuses_requests": True,
        "wall_limit_s": None if notice_s else 1.5 * life_s,
        "kill_after_term_s": GRACE_S,
        "preemption": {"notice_s": notice_s},
        "uplink_bytes_s": sum(hosts_bytes_s),
        "node_bytes_s": 100e6,
        "storage_bytes_s": 1e12,
        "nodes_bypass_store_hosts": False,
        "store_hosts_bytes_s": hosts_bytes_s,
        "transfer_bytes_s": 300e6,
        "rank_start_s": 0.2,
        "rank_restore_s": 0.06,
        "rank_cut_s": 0.015,
        "exchange_us": 0,
    }


def timetable(size, seed, hosts_speed=1.0):
    (members, pilots, hosts), luck = SIZES[size], random.Random(seed)
    member = {
        "user": "tidewater",
        "submit_s": SUBMIT_S,
        "ranks": NODES * SLOTS,
        "run_s": WORK_S,
        "requested_s": ESTIMATE_S,
        "state_bytes_per_rank": IMAGE_BYTES / (NODES * SLOTS),
        "resident_bytes_per_rank": 12e6,
        "step_ms": 1000 * WORK_S / 480,
        "sent_bytes_per_rank_step": 1e3,
    }
    whole = {
        "name": f"timetable-{size}",
        "seed": seed,
        "horizon_s": HORIZON_S,
        "idle_pilot_s": 3600,
        "faults": [{"kind": "coordinator_crash", "at_s": sum(STORM_S) / 2 - 20, "duration_s": 3}] * (size == "full"),
        "initial_pilots": [pilot for name in SITES for pilot in _pilots(name, pilots, luck)],
        "sites": [
            _site(name, pilots, [hosts_speed * luck.uniform(*HOST_BYTES_S) for _ in range(hosts)]) for name in SITES
        ],
        "links": [{"between": pair, "rtt_ms": 24, "bytes_s": 1e12} for pair in itertools.combinations(SITES, 2)],
        "members": [member | {"id": str(index)} for index in range(members)],
    }
    return msgspec.convert(whole, Trace)


def measure(size, seed, hosts_speed, last):
    outcome = simulate(timetable(size, seed, hosts_speed))
    assert not outcome.ended_wrongly
    stories = [
        f"    member {job.id}: "
        + "; ".join(f"{each.gap_s:.0f} s at {each.at_s:.0f} ({each.cause})" for each in job.interruptions)
        for job in sorted(outcome.members, key=lambda job: -job.ended_s)[:last]
    ]
    return outcome.summary, stories


def show(size, runs):
    summaries = [summary for summary, _ in runs]
    ratios = [(each.makespan_s - SUBMIT_S) / WORK_S for each in summaries]

    def mean(name):
        return statistics.mean(getattr(each, name) for each in summaries)

    print(
        f"{size}: {statistics.mean(ratios):.3f} times the work ({' '.join(f'{each:.2f}' for each in ratios)}); "
        f"{sum(each.announced_kills for each in summaries)} killed unsaved in all; "
        f"{mean('cuts'):.0f} cuts and {mean('moves'):.0f} moves a run"
    )
    for name, whose in ("lost_s", "mean member"), ("last_lost_s", "last members"):
        causes = {
            cause: statistics.mean(getattr(each, name)[cause] for each in summaries) for cause in summaries[0].lost_s
        }
        print(
            f"  {whose}, seconds: " + ", ".join(f"{cause} {each:.1f}" for cause, each in causes.items() if each > 0.05)
        )
    for _, stories in runs:
        print(*stories, sep="\n", end="\n" * bool(stories))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("sizes", nargs="*", default=list(SIZES), help=" or ".join(SIZES))
    parser.add_argument("--seeds", type=int, default=5)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument(
        "--hosts-speed", type=float, default=1.0, help="the share of plain TCP's rate that stores reach"
    )
    parser.add_argument("--last", type=int, default=0, help="tell the moves of so many last members of each run")
    parser.add_argument("--processes", type=int, default=4)
    args = parser.parse_args()
    seeds = range(args.first_seed, args.first_seed + args.seeds)
    with ProcessPoolExecutor(args.processes) as pool:
        for size in args.sizes:
            futures = [pool.submit(measure, size, seed, args.hosts_speed, args.last) for seed in seeds]
            show(size, [future.result() for future in futures])


if __name__ == "__main__":
    main()
