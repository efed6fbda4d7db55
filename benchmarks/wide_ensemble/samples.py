"""What a machine's processors, network and disks did, and which kinds of process used the processors."""

import collections
import contextlib
import os
import re
import time
from pathlib import Path

import msgspec
import psutil

_EVERY_S = 5


class Sample(msgspec.Struct, array_like=True):
    """Each figure counts from when the machine or the sampling began."""

    at: float
    cpu_s: dict[str, float]  # busy, disk, idle and stolen
    megabytes: dict[str, int]  # received, sent, read and written
    kinds_cpu_s: dict[str, float]


def _kind(pid, name):
    found = re.search(rb"-m\0towline\.([^\0]+)", Path(f"/proc/{pid}/cmdline").read_bytes())
    return found[1].decode() if found else re.sub(r"[/:\d].*", "", name)


def record(path):
    """It reads one file for each process, since a computer holds a thousand ranks."""
    known, kinds_cpu_s = {}, collections.Counter()
    while True:
        before, known = known, {}
        for pid in psutil.pids():
            with contextlib.suppress(OSError), open(f"/proc/{pid}/stat", errors="replace") as stat:
                name, _, fields = stat.read().partition("(")[2].rpartition(")")
                used_s = sum(map(int, fields.split()[11:13])) / os.sysconf("SC_CLK_TCK")
                old_name, kind, old_s = before.get(pid, ("", "", 0.0))
                kind = kind if name == old_name else _kind(pid, name)
                known[pid] = name, kind, used_s
                kinds_cpu_s[kind] += max(0, used_s - old_s)
        with open(path, "ab") as file:
            file.write(msgspec.json.encode(_sample(kinds_cpu_s)) + b"\n")
        time.sleep(_EVERY_S)


def _sample(kinds_cpu_s):
    cpu, disk = psutil.cpu_times(), psutil.disk_io_counters()
    cards = [each for name, each in psutil.net_io_counters(pernic=True).items() if name != "lo"]
    busy_s = cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq
    moved = {
        "received": max((each.bytes_recv for each in cards), default=0),  # a tunnel's bytes pass two cards
        "sent": max((each.bytes_sent for each in cards), default=0),
        "read": disk.read_bytes,
        "written": disk.write_bytes,
    }
    return Sample(
        time.time(),
        {"busy": busy_s, "disk": cpu.iowait, "idle": cpu.idle, "stolen": cpu.steal},
        {name: size_bytes // 10**6 for name, size_bytes in moved.items()},
        {kind: round(used_s, 1) for kind, used_s in kinds_cpu_s.most_common(8)},
    )


def load(path):
    return [msgspec.json.decode(line, type=Sample) for line in path.read_bytes().split(b"\n")[:-1]]
