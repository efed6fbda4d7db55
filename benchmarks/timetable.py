"""The main job on a simulated clock: an ensemble on pilots that follow a timetable, as in `benchmarks/wide_ensemble`.

python -m benchmarks.timetable [eighth] [fifth] [full] [--seeds 10] [--timetable 1] [--offered-after-s 16] [--last 3]

Pilots last 3 to 10 minutes, each is followed by another 15 s after its end, and a tenth of them are to spare. Every end
is known ahead or has 40 s of notice. Requests are refused, so the scheduler never knows of a successor. Except at an
eighth, the leader is killed in the minute in which most of one site's pilots end.

The runs on separate machines had `--timetable 1 --offered-after-s 16`. journal/true-simulator.md says how the costs
were fitted to them. Lost seconds are shown under the names that `benchmarks/wide_ensemble` gives them.
"""

import argparse
import itertools
import random
import statistics
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

import msgspec

from towline.sim.simulate import simulate
from towline.sim.trace import Trace


class Size(NamedTuple):
    members: int
    pilots: int  # at each site, as are the next two
    hosts: int
    computers: int


SIZES = {"eighth": Size(38, 14, 2, 9), "fifth": Size(65, 24, 15, 12), "full": Size(300, 110, 15, 55)}
# A pilot's life, and its notice if its end is hidden.
SITES = {"kestrel": (420, 0), "marlin": (300, 0), "pool": (360, 40)}
WORK_S, ESTIMATE_S, BEGIN_S, HORIZON_S = 480, 432, 30, 2000
NODES, SLOTS, IMAGE_BYTES = 8, 64, 720e6
GAP_S, GRACE_S = 15, 3
STORM_S, STORM_SHARE = (330, 390), 8 / 11  # at kestrel
HOST_BYTES_S = (78e6, 285e6)  # what plain TCP carried from the slowest and the fastest host at full size
LEDGER = {
    "start": ("first slot",),
    "stop": ("cuts", "leases", "redone", "outages"),
    "copy": ("copies", "link queue"),
    "slot": ("later slots",),
    "restore": ("restores",),
    "pauses": ("pauses",),
    "slow": ("slower steps", "spanning"),
    "end": ("output",),
}


def _pilots(name, count, luck, offered_after_s):
    life_s, notice_s = SITES[name]
    first_ends_s = [luck.uniform(0.55, 1.45) * life_s for _ in range(count)]
    if name == "kestrel":
        in_storm = int(count * STORM_SHARE)
        first_ends_s[:in_storm] = [luck.uniform(*STORM_S) for _ in range(in_storm)]
    for end_s in first_ends_s:
        start_s = 0.0
        while start_s < HORIZON_S:
            yield {"site": name, "nodes": NODES, "start_s": start_s, "end_s": end_s, "hides_end": bool(notice_s)}
            start_s, end_s = end_s + GAP_S + offered_after_s, end_s + GAP_S + life_s


def _site(name, size, hosts_bytes_s, median_loss, sigma):
    life_s, notice_s = SITES[name]
    return {
        "name": name,
        "kind": "batch",
        "slots_per_node": SLOTS,
        "node_limit": size.pilots * NODES,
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
        "transfer_bytes_s": 330e6,
        "rank_start_s": 0.14,
        "rank_restore_s": 0.03,
        "rank_cut_s": 0.008,
        "rank_costs_sigma": 0.2,
        "writing_slows_by": 0.6,
        "computers": {"count": size.computers, "median_loss": median_loss, "sigma": sigma, "changes_every_s": 400},
        "exchange_us": 0,
    }


def timetable(
    name, seed, *, ends_seed=None, hosts_speed=1.0, offered_after_s=3, median_loss=0.007, sigma=1.0, submitting_s=6
):
    """The pilots' ends follow `ends_seed` if that is given, and all other luck follows `seed`."""
    size, luck = SIZES[name], random.Random(f"{seed}/hosts")
    ends_luck = random.Random(seed if ends_seed is None else ends_seed)
    member = {
        "user": "tidewater",
        "submit_s": BEGIN_S + submitting_s,
        "ranks": NODES * SLOTS,
        "run_s": WORK_S,
        "requested_s": ESTIMATE_S,
        "state_bytes_per_rank": IMAGE_BYTES / (NODES * SLOTS),
        "resident_bytes_per_rank": 12e6,
        "dirty_fraction": 0.66,
        "step_ms": 1000 * WORK_S / 480,
        "sent_bytes_per_rank_step": 1e3,
    }
    whole = {
        "name": f"timetable-{name}",
        "seed": seed,
        "horizon_s": HORIZON_S,
        "idle_pilot_s": 3600,
        "faults": [{"kind": "coordinator_crash", "at_s": 347, "duration_s": 3}] * (name != "eighth"),
        "initial_pilots": [each for site in SITES for each in _pilots(site, size.pilots, ends_luck, offered_after_s)],
        "sites": [
            _site(
                site, size, [hosts_speed * luck.uniform(*HOST_BYTES_S) for _ in range(size.hosts)], median_loss, sigma
            )
            for site in SITES
        ],
        "links": [{"between": pair, "rtt_ms": 24, "bytes_s": 1e12} for pair in itertools.combinations(SITES, 2)],
        "members": [member | {"id": str(index)} for index in range(size.members)],
    }
    return msgspec.convert(whole, Trace)


def measure(name, seed, last, options):
    outcome = simulate(timetable(name, seed, **options))
    assert not outcome.ended_wrongly
    stories = [
        f"    member {job.id} ended at {job.ended_s:.0f}, {job.lost_s['slower steps']:.0f} s slow: "
        + "; ".join(f"{each.gap_s:.0f} s at {each.at_s:.0f} ({each.cause})" for each in job.interruptions)
        for job in sorted(outcome.members, key=lambda job: -job.ended_s)[:last]
    ]
    return outcome.summary, stories, outcome.decision_times_s


def show(name, runs, submitting_s):
    summaries = [summary for summary, _, _ in runs]
    took_s = [each.makespan_s - BEGIN_S for each in summaries]
    times_s = sorted(time_s for _, _, each in runs for time_s in each)

    def mean(field):
        return statistics.mean(getattr(each, field) for each in summaries)

    print(
        f"{name}: {statistics.mean(took_s):.0f} s ({min(took_s):.0f} to {max(took_s):.0f}), "
        f"or {statistics.mean(took_s) / WORK_S:.3f} times the work; "
        f"{sum(each.announced_kills for each in summaries)} killed unsaved in all; "
        f"{mean('cuts'):.0f} cuts and {mean('moves'):.0f} moves a run; "
        f"99% of decisions within {1e3 * times_s[int(0.99 * len(times_s))]:.0f} ms, all within {1e3 * times_s[-1]:.0f}"
    )
    for field, whose in ("lost_s", "mean member"), ("last_lost_s", "last members"):
        rows = {
            row: statistics.mean(sum(getattr(each, field)[cause] for cause in causes) for each in summaries)
            for row, causes in LEDGER.items()
        }
        rows["start"] += submitting_s
        print(f"  {whose}, seconds: " + ", ".join(f"{row} {each:.1f}" for row, each in rows.items()))
    for _, stories, _ in runs:
        print(*stories, sep="\n", end="\n" * bool(stories))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("sizes", nargs="*", default=list(SIZES), help=" or ".join(SIZES))
    parser.add_argument("--seeds", type=int, default=10)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--last", type=int, default=0, help="tell the moves of so many last members of each run")
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--timetable", dest="ends_seed", type=int, help="one seed for the pilots' ends in all runs")
    parser.add_argument("--hosts-speed", type=float, default=1.0, help="the share of plain TCP that stores reach")
    parser.add_argument("--offered-after-s", type=float, default=3, help="from a pilot's start until it gets work")
    parser.add_argument("--median-loss", type=float, default=0.007, help="of a computer's speed")
    parser.add_argument("--sigma", type=float, default=1.0, help="of that loss. At 2, a few have half their speed")
    parser.add_argument("--submitting-s", type=float, default=6, help="until the scheduler hears of the members")
    options = vars(parser.parse_args())
    sizes, count, first, last, processes = map(options.pop, ("sizes", "seeds", "first_seed", "last", "processes"))
    with ProcessPoolExecutor(processes) as pool:
        for name in sizes:
            futures = [pool.submit(measure, name, seed, last, options) for seed in range(first, first + count)]
            show(name, [future.result() for future in futures], options["submitting_s"])


if __name__ == "__main__":
    main()
