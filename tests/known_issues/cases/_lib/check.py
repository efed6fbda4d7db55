"""python check.py DIR [--lies | --story]: judges a record that rig.py left. It imports nothing of Towline."""

import copy
import itertools
import json
import sys
from pathlib import Path

ENDED, MASK = ("completed", "failed", "cancelled"), 2**64 - 1


class Breach(Exception):
    pass


def read_steps(path, zero):
    """(time, pid, host, step) of each step that a rank really made. A note that a cut caught half written comes again with its old time, and is left out."""
    rows = map(str.split, path.read_text().split("\n")[:-1]) if path.exists() else ()
    rows = [(float(t) - zero, int(pid), host, int(step)) for t, pid, host, step in rows]
    return [row for row, before in zip(rows, rows[:1] + rows, strict=False) if row[0] >= before[0]]


def read(top):
    events = [json.loads(line) for line in (Path(top) / "record.jsonl").read_text().split("\n")[:-1]]
    cancelled = {id for e in events if e["op"] == "cancel" for id in e["sent"][0]}
    notes = {
        e["id"]: [
            read_steps(Path(top) / "notes" / f"{e['tag']}.r{rank}", events[0]["zero"]) for rank in range(e["ranks"])
        ]
        for e in events
        if e["op"] == "member" and e["id"] not in cancelled
    }
    return events, notes


def expected(ranks, steps):
    def mix(x):
        x = (x ^ x >> 31) * 0x9E3779B97F4A7C15 & MASK
        return x ^ x >> 29

    values, lines = list(range(1, ranks + 1)), []
    for step in range(steps):
        values, joint = [mix(values[r] + 3 * values[r - 1] + step & MASK) for r in range(ranks)], 0
        for value in values:
            joint ^= value
        lines.append(f"{step} {joint:x}\n")
    return "".join(lines)


def lives(rows):
    return [list(group) for _, group in itertools.groupby(rows, lambda row: row[1:3])]


def breaches(events, notes):
    found, lists = [], [e for e in events if e["op"] == "jobs" and e["got"] is not None]
    for e in (e for e in events if e["op"] == "submit" and e["got"]):
        if any(each["t0"] > e["t1"] and e["got"][0] not in {job["id"] for job in each["got"]} for each in lists):
            found.append(f"1: acknowledged job {e['got'][0]} is missing from a later list")
    names = [job["name"] for job in lists[-1]["got"]]
    found += ["1: a submission made two jobs"] * (len(names) != len(set(names)))
    for id, ranks in notes.items():
        shown = [(e, job) for e in lists for job in e["got"] if job["id"] == id]

        def newest(job):
            return max((each["number"] for each in job["checkpoints"]), default=0)

        if (last := shown[-1][1])["state"] in ("failed", "cancelled"):
            found.append(f"blame: job {id} is {last['state']}: {last['reason']}")
        for (e, a), (f, b) in itertools.pairwise(shown):
            if f["t0"] > e["t1"] and (newest(b) < newest(a) or (a["state"] in ENDED and b["state"] != a["state"])):
                found.append(f"status: job {id} took something back at {f['t1']:.0f}")
            if any((each["resumed_from"] or 0) < newest(a) for each in b["incarnations"][len(a["incarnations"]) :]):
                found.append(f"4: job {id} resumed from an older checkpoint")
        for life in last["incarnations"]:
            if (life["resumed_from"] or 0) < max(
                (each["number"] for each in last["checkpoints"] if each["epoch"] < life["epoch"]), default=0
            ):
                found.append(f"4: job {id} has a checkpoint that is newer than the one that its next epoch resumed")
        if any(len(set(each["sites"])) < 2 for each in last["checkpoints"]):
            found.append(f"4: job {id} has a checkpoint at one site")
        if {each["resumed_from"] for each in last["incarnations"]} - {
            None,
            *(each["number"] for each in last["checkpoints"]),
        }:
            found.append(f"4: job {id} resumed from a cut that never counted")
        for rows in ranks:
            who = [life[0][1:3] for life in lives(rows)]
            if len(who) != len(set(who)):
                found.append(f"2: two processes ran one rank of job {id} at once")
            if any(b[3] != a[3] + 1 for life in lives(rows) for a, b in itertools.pairwise(life)):
                found.append(f"3: job {id} skipped or repeated a step")
        spans = [lives(rows) for rows in ranks]
        for one, other in itertools.permutations(spans, 2):
            if len(one) == len(other) and any(old[-1][0] > new[0][0] for old, new in zip(one, other[1:], strict=False)):
                found.append(f"5: job {id} ran split")
        starts = [life[0][3] for life in spans[0]]
        if any(b < a - 1 for a, b in itertools.pairwise(starts)):
            found.append(f"4: job {id} resumed before an earlier restart's checkpoint")
        texts = [e for e in events if e["op"] == "logs" and e["sent"] == [id] and e["got"]]
        whole = expected(len(ranks), max((row[3] for row in ranks[0]), default=0) + 2)
        ended_s = min((e["t1"] for e, job in shown if job["state"] == "completed"), default=float("inf"))
        for e in texts:
            body, _, end = e["got"].partition("end ")
            if not whole.startswith(body) or (e["t0"] > ended_s and end != f"{body.count(chr(10))}\n"):
                found.append(f"3: job {id} gave wrong output at {e['t1']:.0f}")
    return found


def lost(rows, since_s, until_s):
    """Seconds in the window that brought no lasting step: (standing still, done again)."""
    before = [row for row in rows if row[0] <= since_s][-1:]
    rows = before + [row for row in rows if since_s < row[0] <= until_s]
    times = [since_s, *(row[0] for row in rows[len(before) :]), until_s]
    still = sum(b - a - 0.1 for a, b in itertools.pairwise(times) if b - a > 0.5)
    return still, sum(max(a[3] + 1 - b[3], 0) / 10 for a, b in itertools.pairwise(rows))


def report(top):
    events, notes = read(top)
    window = next(e for e in events if e["op"] == "window")
    costs = {id: lost(ranks[0], window["since"], window["t0"]) for id, ranks in notes.items()}
    for id, ranks in notes.items():
        spans = [
            f"{life[0][2][5:]} {life[0][0]:.0f}..{life[-1][0]:.0f} s, from {life[0][3] / 10:.0f}"
            for life in lives(ranks[0])
        ]
        print(f"job {id}: still {costs[id][0]:.0f} s, redone {costs[id][1]:.0f} s; {'; '.join(spans)}")
    for op in "jobs", "submit", "cancel", "logs":
        if calls := [e for e in events if e["op"] == op and e["t1"] > window["since"] and e["t0"] < window["t0"]]:
            took = sorted(e["t1"] - e["t0"] for e in calls)
            print(
                f"{op}: {len(took)} calls, {sum('error' in e for e in calls)} failed, median {took[len(took) // 2]:.2f} s, p99 {took[len(took) * 99 // 100]:.2f} s"
            )
    states = [
        job["state"] for job in [e for e in events if e["op"] == "jobs" and e["got"]][-1]["got"] if job["id"] in notes
    ]
    print(
        f"{states.count('completed')} of {len(states)} completed; from {window['since']:.0f} to {window['t0']:.0f} s they lost",
        f"{sum(map(sum, costs.values())):.0f} member-seconds, {sum(each[1] for each in costs.values()):.0f} of them redone",
    )
    if found := breaches(events, notes):
        print("BREACHES", *sorted(set(found)), sep="\n  ")
        raise Breach
    return {id: sum(cost) for id, cost in costs.items()}


def lies(events, notes):
    """Each doctored record must bring a breach of the right promise."""
    id = next(id for id, ranks in notes.items() if len(lives(ranks[0])) > 1 and lives(ranks[0])[-1][0][3])

    def last(events):
        return next(job for job in [e for e in events if e["op"] == "jobs" and e["got"]][-1]["got"] if job["id"] == id)

    def log(events):
        return [e for e in events if e["op"] == "logs" and e["sent"] == [id] and e["got"]][-1]

    def resume_older(events, _):
        for job in (job for e in events if e["op"] == "jobs" for job in e["got"] or () if job["id"] == id):
            for each in job["incarnations"]:
                each["resumed_from"] = None

    def overlap(_, notes):
        old = lives(notes[id][1])[-2][-1]
        notes[id][1][notes[id][1].index(old)] = (old[0] + 1000, *old[1:])

    missed = 0
    for promise, doctor in [
        ("1", lambda events, _: [e for e in events if e["op"] == "jobs" and e["got"]][-1]["got"].remove(last(events))),
        ("2", lambda _, notes: notes[id][0].append(notes[id][0][0])),
        ("3", lambda events, _: log(events).update(got=log(events)["got"].replace("\n7 ", "\n7 f", 1))),
        ("3", lambda _, notes: notes[id][0].pop(5)),
        ("4", resume_older),
        ("4", lambda events, _: last(events)["checkpoints"][0].update(sites=["one"])),
        ("4", lambda events, _: last(events)["incarnations"][-1].update(resumed_from=9999)),
        ("5", overlap),
        ("status", lambda events, _: last(events).update(checkpoints=[])),
        ("blame", lambda events, _: last(events).update(state="failed")),
    ]:
        doctor(*(doctored := copy.deepcopy((events, notes))))
        missed += not (is_caught := any(each.startswith(f"{promise}:") for each in breaches(*doctored)))
        print(f"a lie against {promise}: {'caught' if is_caught else 'MISSED'}")
    return missed


if __name__ == "__main__":
    events, notes = read(sys.argv[1])
    if "--story" in sys.argv:
        told = [
            (line["at"] - events[0]["unix"], e["sent"][0], line["text"])
            for e in events
            if e["op"] == "story"
            for line in e["got"] or ()
        ]
        print(*(f"{at:6.1f} job {id}: {text}" for at, id, text in sorted(told)), sep="\n")
    try:
        report(sys.argv[1])
    except Breach:
        sys.exit(1)
    sys.exit(2 if "--lies" in sys.argv and lies(events, notes) else 0)
