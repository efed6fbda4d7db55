"""The record that the checker judges: `record.jsonl`, the ranks' `notes/`, and the lab's own list of what it did."""

import json
import threading
import time
from collections import defaultdict
from types import SimpleNamespace

from tests.promises.notes import Notes
from tests.support.patience import Patience

AGAIN = "-again"  # ends the name that a job has in the record if `rerun` made it


def now_s():
    """The clock of the ranks' notes. No fault moves it."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def wait_for(condition, timeout_s, every_s=0.05):
    """Returns the condition's first true value, or its last false one."""
    patience = Patience(timeout_s)
    while not (value := condition()) and not patience.is_over:
        time.sleep(every_s)
    return value


class Recorder:
    def __init__(self, directory):
        self.directory = directory
        self.notes = directory / "notes"
        self.notes.mkdir(parents=True, exist_ok=True)
        self._lock = threading.Lock()
        self.add("opened", unix_s=time.time())

    def add(self, event, **facts):
        with self._lock, (self.directory / "record.jsonl").open("a") as file:
            file.write(json.dumps({"event": event, "at_s": now_s(), **facts}) + "\n")


class Record:
    def __init__(self, directory):
        self.directory = directory
        self._events = defaultdict(list)
        own, others = lines_of(directory / "record.jsonl"), directory / "machines.jsonl"
        self.end_s = own[-1].at_s
        for event in own + (lines_of(others) if others.exists() else []):
            self._events[event.event, None].append(event)
            if hasattr(event, "job"):
                self._events[event.event, event.job].append(event)
        [opened] = self.all("opened")
        self.lab_events = lines_of(directory / "lab" / "logs" / "lab-events.jsonl")
        for event in self.lab_events:
            event.at_s = event.unix_s - opened.unix_s + opened.at_s

    def all(self, event, job=None):
        return self._events[event, job]

    def notes(self, job):
        """A job that is run again keeps its variables, so both write to one file."""
        first = job.removesuffix(AGAIN)
        notes = Notes(self.directory / "notes" / first).read()
        for rerun in self.all("rerunning", first):
            processes = notes.processes.items()
            notes.processes = {id: each for id, each in processes if (each.born_s > rerun.at_s) == (job != first)}
        return notes


def lines_of(path):
    return [SimpleNamespace(**json.loads(line)) for line in path.read_text().split("\n")[:-1]]
