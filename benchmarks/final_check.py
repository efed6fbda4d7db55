"""Checks every promise on real processes, in two labs at once, and then checks the checker. See docs/testing.md.

It exits 1 on a breach or on a doctored record that passes, and 3 if the run was too thin to put something at stake.
"""

import argparse
import concurrent.futures
import shutil
from collections import Counter
from pathlib import Path

from benchmarks.faults import report, verdict
from tests.promises import final
from tests.promises.forgeries import try_forgeries
from tests.promises.legs_rules import judge_members
from tests.promises.record import Record
from towline.protocol.deployment import Timing

_PLAYS = {"members": final.members_under_faults, "carried": final.carried_copies_under_faults}
_AT_STAKE = {
    "members": (
        "legs completed that a leg had submitted",
        "processes of legs restored",
        "incarnations on shm",
        "puts accepted",
        "files delivered",
        "copies of a dataset's files spoiled",
    ),
    "carried": ("packs that nodes carried", "faults"),
}


def play(name, directory, seed, duration_s, lease_s):
    timing = Timing(lease_s=lease_s, patience_s=2 * lease_s, idle_pilot_s=2.5 * lease_s, orphan_s=15 * lease_s)
    _PLAYS[name](directory, seed, duration_s, timing)


def tally_legs(record):
    counts = Counter()
    for member in record.all("member"):
        for number, leg in enumerate(member.legs):
            for seen in record.all("status", leg)[-1:]:
                counts[f"legs {seen.status['state']}"] += 1
                counts[f"legs {seen.status['state']} that a leg had submitted"] += number > 0
                counts[f"legs with --checkpoint {member.checkpoint}"] += 1
            for process in record.notes(leg).processes.values():
                counts["processes of legs restored"] += process.parent is not None
                counts["messages of legs"] += sum(note.kind == "r" for note in process.notes)
    for status in {seen.job: seen.status for seen in record.all("status")}.values():
        counts.update(f"incarnations on {each.get('network', 'tcp')}" for each in status["incarnations"])
    counts.update(f"puts {'accepted' if put.accepted else 'not accepted'}" for put in record.all("put"))
    counts.update(f"changed repeats: {getattr(each, 'code', 'accepted')}" for each in record.all("changed repeat"))
    counts["copies of a dataset's files spoiled"] = len(record.all("spoiled"))
    counts["checkpoints of legs fetched"], counts["holds of legs"] = len(record.all("saved")), len(record.all("held"))
    counts["packs that nodes carried"] = len(final.carried_packs(record.directory))
    return counts


def check(name, directory):
    record = Record(directory)
    counts = verdict(record) + tally_legs(record)
    problems = [f"promise {each.promise} job {each.job}: {each.text}" for each in judge_members(record)]
    if not record.all("finished"):
        problems.append("some user was still waiting long after the last fault")
    for forgery, is_caught in try_forgeries(directory) if name == "members" else ():
        counts["doctored records caught" if is_caught else f"doctored record not tried or missed: {forgery}"] += 1
        if is_caught is False:
            problems.append(f"the checker missed a doctored record: {forgery}")
    for problem in problems:
        print(f"BREACH {directory} {problem}", flush=True)
    counts["breaches"] += len(problems)
    counts.update(f"NOT REACHED: {what}" for what in _AT_STAKE[name] if not counts[what])
    for bulky in () if counts["breaches"] else ("lab/sites", "lab/lab/old-disks", "datasets"):
        shutil.rmtree(directory / bulky, ignore_errors=True)
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="for the records and logs")
    parser.add_argument("--seed", type=int, required=True, help="odd: a lone coordinator; even: three")
    parser.add_argument("--duration", type=float, default=240, help="seconds of faults")
    parser.add_argument("--lease", type=float, default=6, help="seconds; raise it on a busy machine")
    parser.add_argument("--only", choices=_PLAYS)
    parser.add_argument("--judge", action="store_true", help="run nothing, and judge this seed's records again")
    options = parser.parse_args()
    names = [options.only] if options.only else _PLAYS
    labs = {name: options.directory.resolve() / f"{name}-{options.seed}" for name in names}
    if not options.judge:
        with concurrent.futures.ProcessPoolExecutor(len(labs), max_tasks_per_child=1) as pool:
            runs = [pool.submit(play, *lab, options.seed, options.duration, options.lease) for lab in labs.items()]
            for run in runs:
                run.result()
    counts = [check(*lab) for lab in labs.items()]
    return report(counts) or 3 * any(name.startswith("NOT REACHED") for each in counts for name in each)


if __name__ == "__main__":
    raise SystemExit(main())
