"""Runs many seeds of one fault in a storm, in the lab or in the simulation, and prints what each has cost."""

import concurrent.futures

from tests.promises.one_fault_draw import draw
from tests.promises.one_fault_rules import breaches

_WORST_SEEDS = 20


def report_seeds(pool, run_seed, seeds, is_calm):
    """Under each rule it prints the worst member's cost and what is allowed. Returns how many seeds failed."""
    runs, excesses_s, failed = {pool.submit(run_seed, seed, is_calm=is_calm): seed for seed in seeds}, {}, 0
    for run in concurrent.futures.as_completed(runs):
        storm, fault = draw(seed := runs[run])
        if error := run.exception():
            is_failed, text = True, f"it was broken off by {error!r}"
        else:
            is_failed, text = bool(breaches(run.result())), "; ".join(map(str, run.result()))
            excesses_s[seed] = max(finding.excess_s for finding in run.result() if finding.cost_s)
        failed += is_failed
        print(f"seed {seed}: {storm}; {'no fault' if is_calm else fault}")
        print(f"  {'FAILED' if is_failed else 'ok'}: {text}", flush=True)
    worst = sorted(excesses_s, key=excesses_s.get, reverse=True)[:_WORST_SEEDS]
    print("the greatest excess, by seed:", ", ".join(f"{seed}: {excesses_s[seed]:+.0f} s" for seed in worst))
    print(f"{failed} of {len(runs)} seeds failed")
    return failed
