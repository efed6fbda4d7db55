"""A timeline of what each card in a lab carries, by the kernel's counters. It shows where a card idles."""

import contextlib
import os
import re
import threading
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
import psutil

_LOOK_S, _FIND_S = 0.2, 1.0


def _counters(pid):
    """Bytes received and sent."""
    words = re.search(r"eth0:(.*)", Path(f"/proc/{pid}/net/dev").read_text())[1].split()
    return int(words[0]), int(words[8])


class Cards:
    """Watches the store hosts and the nodes until `stop`."""

    def __init__(self, lab):
        self._top, self._began_at = psutil.Process(lab.pid()), time.time()
        self._machines = {}  # by network namespace: the group, the command and the process
        self._samples = defaultdict(list)
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._watch, daemon=True)
        self._thread.start()

    def _find(self):
        for process in self._top.children(recursive=True):
            with contextlib.suppress(psutil.Error, OSError, TypeError):
                command = " ".join(process.cmdline())
                kind = {"store": "hosts", "pilot": "nodes"}.get(re.search(r"-m towline\.(\w+)", command)[1])
                if kind and (namespace := os.readlink(f"/proc/{process.pid}/ns/net")) not in self._machines:
                    group = re.search(r"--site (\S+)", command)[1] + " " + kind
                    self._machines[namespace] = group, command, process.pid

    def _watch(self):
        found_at = 0.0
        while not self._stopping.is_set():
            if time.time() > found_at + _FIND_S:
                self._find()
                found_at = time.time()
            for namespace, (_, _, pid) in self._machines.items():
                with contextlib.suppress(OSError, TypeError):
                    self._samples[namespace].append((time.time() - self._began_at, *_counters(pid)))
            self._stopping.wait(_LOOK_S)

    def stop(self, card_bytes_s, step_s=1.0):
        """Prints each group's MB/s in and out, and then a digit for each of its cards: the tenths of it in use."""
        self._stopping.set()
        self._thread.join()
        edges, groups = np.arange(0, time.time() - self._began_at + step_s, step_s), defaultdict(list)
        for namespace, (group, *_) in sorted(self._machines.items(), key=lambda item: item[1]):
            if self._samples[namespace]:
                times, *totals = np.array(self._samples[namespace]).T
                for way, total in zip(("in", "out"), totals, strict=True):
                    groups[f"{group} {way}"].append(np.diff(np.interp(edges, times, total)) / step_s)
        busy = {name: np.array(rates) for name, rates in groups.items() if np.max(rates) > card_bytes_s / 2}
        print("   s", *(name.ljust(len(rates) + 6) for name, rates in busy.items()), sep=" | ")
        for at, edge_s in enumerate(edges[1:]):
            cells = []
            for name, rates in busy.items():
                digits = "".join(".123456789#"[min(round(10 * rate / card_bytes_s), 10)] for rate in rates[:, at])
                cells.append(f"{rates[:, at].sum() / 1e6:5.0f} {digits}".ljust(len(name)))
            print(f"{edge_s:4.1f}", *cells, sep=" | ")
        print("MB:", "; ".join(f"{name} {rates.sum() * step_s / 1e6:.0f}" for name, rates in busy.items()))
