"""Checks every member's result, and prints the table of where the time went."""

import collections
import gzip
import hashlib
import itertools
import json
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks import store_activity
from benchmarks.ensemble import lost_by_cause
from benchmarks.wide_ensemble import samples, wire

_RESULT_SOURCE = Path(__file__).parents[1] / "programs/member_result.c"
_STDOUT_BYTES = 17
_LAST_MEMBERS = 5


def _row(label, text):
    print(f"| {label} | {text} |", flush=True)


def _spread(values, digits=0):
    if not len(values):
        return "none"
    return ", ".join(f"{each:.{digits}f}" for each in np.percentile(values, [50, 90, 100])) + f" s (of {len(values)})"


def _listed(figures, unit=""):
    return "; ".join(f"{name} {figure:.0f}{unit}" for name, figure in figures.items() if figure >= 0.5)


class Report:
    def __init__(self, layout, folder):
        """`folder` has a folder for each machine, under its name, at any depth."""
        self._layout, self._folder = layout, folder
        self._record = record = json.loads(next(folder.rglob("record.json")).read_text())
        self._began_at = record["began_at"]
        self._stories = {job: record["stories"][job] for job in record["members"]}
        self._ends = {job: np.array(result["step_ends"]) for job, result in record["results"].items()}

    def _firsts_s(self, kind):
        times = ([line["at"] for line in story if line["kind"] == kind] for story in self._stories.values())
        return [each[0] - self._began_at for each in times if each]

    def check_results(self):
        """Returns whether all are right."""
        record = self._record

        def is_right(job):
            shape = record["ranks"], record["rank_mb"], record["steps"], record["statuses"][job]["member"]
            out = subprocess.run([program, *map(str, shape)], stdout=subprocess.PIPE, check=True).stdout
            expected = out[-_STDOUT_BYTES:].decode(), hashlib.sha256(out[:-_STDOUT_BYTES]).hexdigest()
            return expected == (record["results"][job]["stdout"], record["results"][job]["history"])

        with tempfile.TemporaryDirectory() as top, ThreadPoolExecutor(4) as pool:
            subprocess.run(["cc", "-O3", "-fopenmp", "-o", program := f"{top}/result", _RESULT_SOURCE], check=True)
            verdicts = list(pool.map(is_right, record["results"]))
        _row("Results that are right, with the controls'", f"{sum(verdicts)} of {len(verdicts)}")
        return all(verdicts)

    def makespan(self):
        record, ended_s = self._record, self._firsts_s("completed")
        is_whole = len(ended_s) == len(self._stories)
        took_s = max(ended_s) if is_whole else record["ended_at"] - self._began_at
        _row("Makespan" if is_whole else f"Stopped with {len(ended_s)} members ended, at", f"{took_s:.0f} s")
        controls = [self._ends[job] for job in record["controls"] if job in self._ends]
        works_s = {"the controls' steps": np.mean([each[-1] - each[0] for each in controls])} if controls else {}
        if controls:
            _row("The controls' steps: half, 90%, last", _spread([each[-1] - each[0] for each in controls]))
        if self._ends:
            works_s["the median step"] = self._step_s() * record["steps"]
        for name, work_s in works_s.items():
            _row(f"The work, by {name}; the makespan over it", f"{work_s:.0f} s; {took_s / work_s:.2f}")

    def _step_s(self):
        return np.median([np.median(np.diff(each)) for each in self._ends.values()])

    def phases(self):
        lines = [line for story in self._stories.values() for line in story]
        pairs = [pair for story in self._stories.values() for pair in itertools.pairwise(story)]
        killed = sum(line["kind"] == "stopped" and "has ended" in line["text"] for line in lines)
        _row("Jobs that were still on a pilot when it ended", killed)
        for kind in ("placed", "started", "completed"):
            _row(f"First {kind}: half, 90%, last", _spread(self._firsts_s(kind)))
        counts_s = [line["figures"]["count_s"] for line in lines if "count_s" in line.get("figures", {})]
        _row("From a cut until it counts", _spread(counts_s, 1))
        restores = [(one, other) for one, other in pairs if "from checkpoint" in one["text"]]
        restores_s = [other["at"] - one["at"] for one, other in restores if other["kind"] == "started"]
        _row("From placed to running again", _spread(restores_s, 1))
        spent = collections.Counter()
        for job in self._stories:
            account = self._record["statuses"][job]["spent"]
            spent.update(account["lost_s"] | {"work": account["work_s"]})
        _row("A member's mean seconds", _listed({use: s / len(self._stories) for use, s in spent.most_common()}))
        typical_ms, slow_ms = np.percentile(self._record["status_s"], [50, 99]) * 1e3
        _row("One job's status: half, 99%", f"{typical_ms:.0f}, {slow_ms:.0f} ms")

    def move(self):
        """For a run in which the members were drained from one site to the other."""
        if not (ordered_at := self._record.get("move_ordered_at")):
            return
        lines = [line for story in self._stories.values() for line in story if line["at"] > ordered_at]
        took_s = max((line["at"] for line in lines if line["kind"] == "started"), default=np.inf) - ordered_at
        size_bytes = max((line.get("figures", {}).get("size_bytes", 0) for line in lines), default=0)
        _row("From the drain until it runs again", f"{took_s:.1f} s, for {size_bytes / 1e9:.0f} GB")
        senders = [json.loads(path.read_text()) for path in self._folder.rglob("wire.json")]
        legs_bytes_s = sum(map(collections.Counter, senders), collections.Counter())
        if legs_bytes_s:
            limit_s = size_bytes / min(legs_bytes_s.values())
            _row("Plain TCP, MB/s", _listed({leg: bytes_s / 1e6 for leg, bytes_s in legs_bytes_s.items()}))
            _row("Its time; the move over it", f"{limit_s:.1f} s; {took_s / limit_s:.2f}")
            nodes_bytes_s = [each[wire.FIRST_LEG] for each in senders if wire.FIRST_LEG in each]
            own_s = size_bytes / len(nodes_bytes_s) / min(nodes_bytes_s)
            _row("Its time for the slowest old node's own share", f"{own_s:.1f} s")

    def machines(self):
        """Their shares are up to the time at which 90% of the members had ended."""
        ended_s, sites = self._firsts_s("completed"), self._layout.storage_sites.values()
        is_known = len(ended_s) >= 0.9 * len(self._stories)
        until_at = self._began_at + np.percentile(ended_s, 90) if is_known else self._record["ended_at"]
        roles = {
            "Control machines": [site.control for site in sites],
            "Store hosts": [name for site in sites for name in site.hosts],
            "Computing machines": [name for site in sites for name in site.computers],
        }
        paths = {path.parent.name: path for path in self._folder.rglob("samples")}
        for role, names in roles.items():
            cpu_s, megabytes, kinds_s = (collections.Counter() for _ in range(3))
            span_s = 0.0
            for name in filter(paths.__contains__, names):
                taken = [each for each in samples.load(paths[name]) if self._began_at <= each.at <= until_at]
                for before, after in itertools.pairwise(taken):
                    span_s += after.at - before.at
                    for total, field in (cpu_s, "cpu_s"), (megabytes, "megabytes"), (kinds_s, "kinds_cpu_s"):
                        old, new = getattr(before, field), getattr(after, field)
                        total.update({key: max(0, new[key] - old[key]) for key in new.keys() & old.keys()})
            if span_s:
                _row(role, _listed({use: 100 * s / cpu_s.total() for use, s in sorted(cpu_s.items())}, "%"))
                _row("Their mean MB/s", _listed({way: size / span_s for way, size in sorted(megabytes.items())}))
                _row("Their core-seconds", _listed(dict(kinds_s.most_common(5))))

    def last_members(self):
        ended = sorted(self._stories.keys() & self._ends.keys(), key=lambda job: -self._ends[job][-1])
        step_s = self._step_s() if ended else 0
        lost = {job: lost_by_cause(self._stories[job], list(self._ends[job]), self._began_at, step_s) for job in ended}
        if lost:
            causes = [each for each, _ in lost.values()]
            _row("Mean seconds lost", _listed({key: np.mean([each[key] for each in causes]) for key in causes[0]}))
        for job in ended[:_LAST_MEMBERS]:
            _row(f"Among the last: job {job}, with {lost[job][1]} moves", _listed(lost[job][0]))
        for job in [job for job in self._stories if job not in self._ends][:_LAST_MEMBERS]:
            _row(f"Not ended: job {job}", "{state}: {reason}".format_map(self._record["statuses"][job]))

    def logs(self):
        steps, warnings = collections.defaultdict(list), collections.Counter()
        for path in self._folder.rglob("log.gz"):
            with gzip.open(path, "rt", errors="replace") as file:
                entries = [json.loads(line) for line in file if line.startswith('{"at"') and line.endswith("}\n")]
            for entry in entries:
                if "steps_s" in entry and entry["text"] == "ready":
                    steps["a node's first launch" if entry["epoch"] == 1 else "a later launch"].append(entry["steps_s"])
                elif "steps_s" in entry and "size_bytes" in entry:
                    steps["a cut"].append(entry["steps_s"])
                elif entry["level"] != "info":
                    warnings[re.sub(r"[0-9a-f]{8,}|\d+", "N", entry["text"])[:170]] += 1
        for name, entries in steps.items():
            for step in entries[0]:
                _row(f"In {name}, until `{step}`", _spread([each[step] for each in entries if step in each], 1))
        for text, count in warnings.most_common(12):
            _row(f"Logged {count} times", text)

    def stores(self):
        """A table of its own. After a drain it covers each third of the move, and otherwise the whole run."""
        hosts = [name for site in self._layout.storage_sites.values() for name in site.hosts]
        paths = {path.parent.name: path for path in self._folder.rglob("log.gz")}
        times = [self._began_at, self._record["ended_at"]]
        if ordered_at := self._record.get("move_ordered_at"):
            starts = [line["at"] for story in self._stories.values() for line in story if line["kind"] == "started"]
            times = np.linspace(ordered_at, max((at for at in starts if at > ordered_at), default=times[1]), 4)
        for since_at, until_at in itertools.pairwise(times):
            print(f"\nThe store servers from {since_at - times[0]:.0f} to {until_at - times[0]:.0f} s.", end=" ")
            store_activity.tell({name: paths[name] for name in hosts if name in paths}, since_at, until_at)

    def story(self, job):
        for line in self._record["stories"][job]:
            print(f"{line['at'] - self._began_at:7.1f} {line['kind']}: {line['text']}", line.get("figures") or "")


def run(layout, folder, stories):
    report = Report(layout, folder)
    for job in stories:
        report.story(job)
    if not stories:
        print("| | |\n|---|---|")
        for part in (report.makespan, report.phases, report.move, report.machines, report.last_members, report.logs):
            part()
        is_right = report.check_results()
        report.stores()
        if not is_right:
            sys.exit("a result is wrong")
