"""Runs the promise checker on separate machines. See docs/testing.md."""

import argparse
from collections import Counter
from pathlib import Path

import msgspec

from benchmarks.faults import report, verdict
from tests.promises.machines import campaign
from tests.promises.machines.layout import Layout, write_home
from tests.promises.machines.machine import Machine
from tests.promises.machines.merge import merge
from tests.promises.record import Record


def summarise(record, layout):
    for gaps_s in campaign.closest_calls(record, layout):
        print("all hosts went down;", *(f"{what} {gap_s:.2f} s before;" for what, gap_s in gaps_s.items()))
    print(f"clocks agree within {max(each.error_s for each in record.all('clock doubt')) * 1e3:.1f} ms")
    restarts = [each for each in record.all("silence") if each.restarted and each.machine == layout.users]
    seen = Counter({"machines restarted": len(restarts), "disks lost": len(record.all("destroyed"))})
    seen.update(f"credentials revoked, {'' if each.everywhere else 'not '}everywhere" for each in record.all("revoked"))
    seen["packs found after a restart"] = sum(each.total for each in record.all("packs found"))
    seen["packs found after a restart, that nodes wrote"] = sum(each.by_nodes for each in record.all("packs found"))
    seen["credentials served before that"] = len({each.person for each in record.all("served")})
    return report([verdict(record), seen])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["prepare", "machine", "users", "gather", "judge"])
    parser.add_argument("home", type=Path, help="`prepare` writes it; copy it to every machine")
    parser.add_argument("path", type=Path, help="the layout for `prepare`; else a directory, the same on all")
    parser.add_argument("--name", help="this machine's, in the layout")
    parser.add_argument("--state", type=Path, help="where its daemons keep their data")
    parser.add_argument("--disk", choices=["kept", "empty", "older"], default="kept")
    parser.add_argument("--gap", type=float, default=0, help="mean seconds between this machine's own faults")
    parser.add_argument("--step-clock", action="store_true", help="they include setting its wall clock")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--users", type=int, default=5)
    parser.add_argument("--hasty", type=int, default=2, help="more users, whose jobs last a few seconds")
    parser.add_argument("--heavy", type=int, default=1, help="more users, whose jobs are always being copied")
    parser.add_argument("--steering", type=int, default=2, help="more users, who save, hold and chain their jobs")
    parser.add_argument("--seconds", type=float, default=600)
    options = parser.parse_args()
    home, path = options.home.resolve(), options.path.resolve()
    if options.what == "prepare":
        return write_home(msgspec.json.decode(path.read_bytes(), type=Layout), home)
    if options.what == "machine":
        return Machine(home, options.name, path, options.state, options.disk).run(options.gap, options.step_clock)
    if options.what == "users":
        counts = options.users, options.hasty, options.heavy, options.steering
        record = campaign.play(home, path, options.seed, *counts, options.seconds)
        return summarise(record, Layout.load(home))
    if options.what == "gather":
        return campaign.gather(Layout.load(home), path)
    merge(path)
    return summarise(Record(path), Layout.load(home))


if __name__ == "__main__":
    raise SystemExit(main())
