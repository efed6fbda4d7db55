"""Makes one record, on the users' clock, from those of all machines. It then reads like a lab's."""

import bisect
import json
from collections import defaultdict

from tests.promises.record import lines_of

_TIME_FIELDS = ("at_s", "began_s")


class _Clock:
    """Turns one machine's times into the users'. A gap is bridged by the sample with the least doubt nearby."""

    def __init__(self, events):
        samples = [event for event in events if event.event == "clock"]
        self._times_s = [each.at_s for each in samples]
        near = [samples[max(0, index - 4) : index + 5] for index in range(len(samples))]
        best = [min(some, key=lambda each: each.error_s) for some in near]
        self._offsets_s, self.error_s = [each.offset_s for each in best], max(each.error_s for each in best)

    def offset_s(self, at_s):
        return self._offsets_s[max(0, bisect.bisect(self._times_s, at_s) - 1)]


def merge(directory):
    """Reads `machines/*/`, and writes `notes/`, `machines.jsonl` and the list of faults."""
    events, lines, offsets_ns = [], defaultdict(list), {}
    for machine in sorted((directory / "machines").iterdir()):
        own = lines_of(machine / "record.jsonl")
        clock, name = _Clock(own), machine.name.rpartition("+")[0]
        for event in own:
            times = {key: at_s + clock.offset_s(at_s) for key, at_s in vars(event).items() if key in _TIME_FIELDS}
            events += [vars(event) | times | {"machine": name}] * (event.event not in ("opened", "clock"))
        events.append({"event": "clock doubt", "at_s": 0, "machine": name, "error_s": clock.error_s})
        for notes in (machine / "notes").iterdir():
            for words in map(str.split, notes.read_text().split("\n")[:-1]):
                lines[notes.name].append(words)
                if words[0] == "b":  # one offset for a process's life keeps its notes in order
                    offsets_ns[words[1]] = round(clock.offset_s(int(words[2]) / 1e9) * 1e9)
    for job, notes in lines.items():
        (directory / "notes" / job).write_text("".join(_on_one_clock(notes, offsets_ns)))
    events.sort(key=lambda event: event["at_s"])
    losses = [each for each in events if each["event"] == "started" and each["lost"]]
    events += [each | {"event": "destroyed", "began_s": each["at_s"], "at_s": each["at_s"] + 5} for each in losses]
    _write(directory / "machines.jsonl", events)
    own = [vars(event) for event in lines_of(directory / "record.jsonl")]
    faults = [each | {"unix_s": each["at_s"] - own[0]["at_s"] + own[0]["unix_s"]} for each in _faults(own + events)]
    _write(directory / "lab" / "logs" / "lab-events.jsonl", faults)


def _on_one_clock(notes, offsets_ns):
    timed, born_ns = [], {}
    for kind, process, at_ns, *facts in notes:
        at_ns = int(at_ns) + offsets_ns[process]
        if kind == "b":
            born_ns[process] = at_ns
        elif kind in "rx":
            facts[3] = int(facts[3]) + offsets_ns.get(facts[1], 0)
            # A call that returns with a process's first note began before the restore, on another machine's clock.
            facts[4] = 0 if at_ns == born_ns[process] else int(facts[4]) + offsets_ns[process]
        timed.append((at_ns, " ".join(map(str, (kind, process, at_ns, *facts))) + "\n"))
    return [line for _, line in sorted(timed, key=lambda each: each[0])]


def _faults(events):
    for event in events:
        if event["event"] in ("silence", "struck") and "began_s" in event and event.get("label") != "clock step":
            lasted = {"at_s": event["began_s"], "duration_s": event["at_s"] - event["began_s"]}
            yield {"event": "fault", "kind": event.get("label", "silence"), **lasted}
        elif event["event"] == "exited":
            yield event | {"event": "daemon exited", "expected": event["status"] == -9}


def _write(path, events):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("".join(json.dumps(event) + "\n" for event in events))
