"""Runs the promise checker's long campaigns on real processes. See docs/testing.md."""

import argparse
import concurrent.futures
import functools
import shutil
from collections import Counter, defaultdict
from pathlib import Path

from tests.promises import campaign, crowded, one_fault_seeds
from tests.promises.checker import judge
from tests.promises.one_fault_report import report_seeds
from tests.promises.record import Record

_PLAYS = {
    "random": campaign.random_faults,
    "disks": campaign.disk_faults,
    "sick": campaign.sick_faults,
    "lasting": campaign.lasting_faults,
    "steered": campaign.steered_faults,
    "coupled": campaign.coupled_faults,
    "drifting": campaign.drifting_faults,
    "delivering": campaign.delivering_faults,
    "crowded": crowded.crowded_faults,
    "lossy": crowded.lossy_faults,
    "bucket": crowded.bucket_faults,
}


def verdict(record):
    breaches = judge(record)
    for breach in breaches:
        print(f"BREACH {record.directory} promise {breach.promise} job {breach.job}: {breach.text}", flush=True)
    return campaign.tally(record) + Counter(breaches=len(breaches))


def one_lab(play, directory, seed, faults):
    counts = verdict(play(directory / f"seed-{seed}", seed, faults))
    if not counts["breaches"]:
        shutil.rmtree(directory / f"seed-{seed}" / "lab" / "sites")
    shutil.rmtree(directory / f"seed-{seed}" / "lab" / "lab" / "old-disks", ignore_errors=True)
    return counts


def print_outages(record):
    outages = defaultdict(list)
    for outage in record.all("outage"):
        outages[f"{outage.kind} {outage.victim}"].append(outage)
    for name, group in outages.items():
        figures = {key: [vars(each)[key] for each in group] for key in ("still_s", "submission_s", "checkpoints_s")}
        print(f"{name:18}", *(f"{key} {min(each):.2f} to {max(each):.2f};" for key, each in figures.items()))
    print(f"the job of 7 ranks had {len(record.notes('job').processes)} processes")


def report(counts):
    total = sum(counts, Counter())
    for name, count in sorted({"breaches": 0, **total}.items()):
        print(f"{count:>9,} {name}")
    return 1 if total["breaches"] else 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=[*_PLAYS, "storm", "one-fault", "failover", "judge"])
    parser.add_argument("directory", type=Path, help="for the records and logs")
    parser.add_argument("--seed", type=int, default=1, help="the first lab's")
    parser.add_argument("--labs", type=int, default=10)
    parser.add_argument("--only", type=int, nargs="+", metavar="SEED", help="in place of those two")
    parser.add_argument("--at-once", type=int, default=2)
    parser.add_argument("--faults", type=int, default=100, help="in each lab")
    parser.add_argument("--foreseen", action="store_true", help="the storm's limits are known ahead")
    parser.add_argument("--spanning", action="store_true", help="the job that suffers failovers spans sites")
    parser.add_argument("--calm", action="store_true", help="leave the fault of `one-fault` out")
    options = parser.parse_args()
    seeds = options.only or range(options.seed, options.seed + options.labs)
    directory = options.directory.resolve()
    if options.what == "judge":
        counts = [verdict(Record(path.parent)) for path in sorted(directory.glob("**/record.jsonl"))]
    elif options.what == "storm":
        counts = [verdict(campaign.storm(directory, options.seed, options.foreseen))]
    elif options.what == "one-fault":
        with concurrent.futures.ProcessPoolExecutor(options.at_once, max_tasks_per_child=1) as pool:
            run_seed = functools.partial(one_fault_seeds.run_seed, directory)
            return int(report_seeds(pool, run_seed, seeds, options.calm) > 0)
    elif options.what == "failover":
        record = campaign.lose_each_daemon(directory, options.spanning, rounds=3)
        print_outages(record)
        counts = [verdict(record)]
    else:
        with concurrent.futures.ProcessPoolExecutor(options.at_once, max_tasks_per_child=1) as pool:
            labs = [pool.submit(one_lab, _PLAYS[options.what], directory, seed, options.faults) for seed in seeds]
            counts = [lab.result() for lab in labs]
    return report(counts)


if __name__ == "__main__":
    raise SystemExit(main())
