"""The record that the checker judges: `record.jsonl`, the ranks' `notes/`, and the lab's own list of what it did."""

import json
import threading
import time
from collections import defaultdict
from types import SimpleNamespace

from tests.promises.notes import Notes


def now_s():
    """The clock of the ranks' notes. No fault moves it."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class Recorder:
    def __init__(self, directory):
        self.directory = directory
        self.notes = directory / "notes"
        self.notes.mkdir(parents=True)
        self._lock = threading.Lock()
        self.add("opened", unix_s=time.time())

    def add(self, event, **facts):
        with self._lock, (self.directory / "record.jsonl").open("a") as file:
            file.write(json.dumps({"event": event, "at_s": now_s(), **facts}) + "\n")


class Record:
    def __init__(self, directory):
        self.directory = directory
        self._events = defaultdict(list)
        for event in _lines(directory / "record.jsonl"):
            self._events[event.event, None].append(event)
            if hasattr(event, "job"):
                self._events[event.event, event.job].append(event)
            self.end_s = event.at_s
        [opened] = self.all("opened")
        self.lab_events = _lines(directory / "lab" / "logs" / "lab-events.jsonl")
        for event in self.lab_events:
            event.at_s = event.unix_s - opened.unix_s + opened.at_s

    def all(self, event, job=None):
        return self._events[event, job]

    def notes(self, job):
        return Notes(self.directory / "notes" / job).read()


def _lines(path):
    return [SimpleNamespace(**json.loads(line)) for line in path.read_text().split("\n")[:-1]]
