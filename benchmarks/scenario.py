"""Times the main job in small: the demo's six ocean members on three emulated sites, with every result checked.

.venv/bin/python benchmarks/scenario.py [--seed N] [--trace FILE] [MODEL SETTINGS, such as nx=1024 ny=1024]
"""

import argparse
import sys
from pathlib import Path

import msgspec

from towline.demo.scenario import OCEAN, run_scenario
from towline.sim.trace import load_trace


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trace", type=Path, default=OCEAN / "demo.json")
    parser.add_argument("--seed", type=int)
    parser.add_argument("--keep", type=Path, help="leave the lab's logs here")
    parser.add_argument("settings", nargs="*")
    args = parser.parse_args()
    trace = load_trace(args.trace)
    if args.seed is not None:
        trace = msgspec.structs.replace(trace, seed=args.seed)
    outcome = run_scenario(trace, lambda text: None, lambda client, jobs: None, args.settings, args.keep)
    for member in outcome.members:
        job = member.job
        took_s = (job.ended_at or float("nan")) - job.submitted_at
        print(f"member {job.member}: {job.state} in {took_s:.1f} s, {len(job.incarnations)} incarnations", end="")
        print(f", differs in {member.differences}" if member.differences else "")
    if not outcome.right:
        sys.exit("a member did not end correctly, so this run does not count")
    granted = sum(
        pilot.slots * ((pilot.end_s or outcome.timeline.now_s) - pilot.start_s) for pilot in outcome.timeline.pilots
    )
    useful = sum(member.ranks * member.run_s for member in trace.members)
    print(f"goodput {useful / granted:.3f}, makespan {outcome.makespan_s:.1f} s")


if __name__ == "__main__":
    main()
