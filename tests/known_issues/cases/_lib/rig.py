"""A lab whose links and stores are slow beside its images, with clients that record every call. `check.py` judges the record.

Needs Towline's Python, `mpicc.mpich`, and `etcd` for three coordinators. Times are seconds since the lab came up.
"""

import contextlib
import itertools
import json
import os
import re
import shutil
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import check
import msgspec

from towline import lab as labs
from towline.client import Client, Job
from towline.protocol.deployment import Timing

MB, HERE = 1e6, Path(__file__).resolve().parent
CONTROL = os.environ.get("CONTROL") == "1"


def site(name, nodes, storage=1000, uplink=1000, notice_s=18, wait_s=0.5, **more):
    """Rates are in MB/s."""
    return {
        "name": name,
        "kind": "batch",
        "slots_per_node": 2,
        "node_limit": nodes,
        "max_nodes_per_pilot": 1,
        "max_pilots_queued_or_running": 64,
        "wall_limit_s": 43200,
        "queue_wait": {"kind": "uniform", "min_s": wait_s, "max_s": wait_s + 0.3},
        "kill_after_term_s": 1,
        "preemption": {"notice_s": notice_s},
        "uplink_bytes_s": uplink * MB,
        "node_bytes_s": 1e9,
        "storage_bytes_s": storage * MB,
    } | more


class Run:
    def __init__(
        self, top, sites, link=6, links=None, lease_s=5, patience_s=22.5, told=False, rtt_ms=10, shared_fs=0, **options
    ):
        if links is None:
            links = {}
        self.top = Path(top).resolve()
        self.home, self.notes, self.inputs = self.top / "home", self.top / "notes", self.top / "in"
        self.notes.mkdir(parents=True), self.inputs.mkdir()
        subprocess.run(["mpicc.mpich", "-O1", "-o", self.inputs / "member", HERE / "member.c"], check=True)
        self.sites = [each["name"] for each in sites]
        pairs = [
            {"between": p, "rtt_ms": rtt_ms, "jitter_ms": 0, "bytes_s": links.get(p, link) * MB}
            for p in itertools.combinations(self.sites, 2)
        ]
        (self.top / "trace.json").write_text(
            json.dumps({"name": "load", "horizon_s": 86400, "sites": sites, "links": pairs, "tell_bandwidths": told})
        )
        options = {
            "gateways": 1,
            "stores": 1,
            "agents": 1,
            "shared": [str(self.notes)],
            "timing": Timing(lease_s=lease_s, patience_s=patience_s),
        } | options
        if shared_fs:  # Marlin's nodes write straight to a file system of so many MB/s
            (self.notes / "fs").write_bytes(struct.pack("dd", shared_fs * MB, 0))
            os.environ.update(
                SHARED_FS=str(self.notes / "fs"),
                PYTHONPATH=f"{HERE / 'shared_fs'}:{os.environ.get('PYTHONPATH', '')}".rstrip(":"),
            )
            options |= {"shared_storage": ["marlin"], "shared": [*options["shared"], str(HERE / "shared_fs")]}
        self.jobs, self.probes, self.latest, self.last, self.over, self.lock = {}, [], {}, {}, False, threading.Lock()
        self.own = threading.local()
        self.record = open(self.top / "record.jsonl", "w", buffering=1)  # noqa: SIM115
        self.lab = labs.up(self.top / "trace.json", self.home, options=labs.Options(**options), tied=True)
        self.zero = time.clock_gettime(time.CLOCK_BOOTTIME)
        self.note(op="begin", zero=self.zero, unix=time.time())
        threading.Thread(target=self.watch, daemon=True).start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.over = True
        labs.down(self.home)
        shutil.move(self.home / "logs", self.top / "logs")
        shutil.rmtree(self.home, ignore_errors=True)

    def now(self):
        return time.clock_gettime(time.CLOCK_BOOTTIME) - self.zero

    def note(self, **entry):
        with self.lock:
            self.record.write(json.dumps({"t0": self.now(), "t1": self.now()} | entry) + "\n")

    def say(self, text):
        print(f"{self.now():6.1f} {text}", flush=True)

    def call(self, op, *words, **more):
        """One request by this thread's client. None if it failed."""
        entry, value = {"op": op, "sent": [getattr(each, "name", each) for each in words], "t0": self.now()}, None
        try:
            if not hasattr(self.own, "client"):
                self.own.client = Client(self.home, patience_s=30)
            value = getattr(self.own.client, op)(*words, **more)
            value = b"".join(value).decode() if op == "logs" else msgspec.to_builtins(True if value is None else value)
        except Exception as error:
            entry["error"], value = str(error) or repr(error), None
            self.changed(op, f"{op} failed: {str(error)[:300]}")
        if op == "jobs" and value:
            value = [
                {key: job[key] for key in ("id", "name", "state", "reason", "incarnations", "checkpoints")}
                for job in value
            ]
        self.note(**entry, got=value)
        return value

    def changed(self, key, text):
        if self.last.get(key) != (shape := re.sub(r"[\d.]+ ?(s|min|%|MB)\b", "", text)):
            self.last[key] = shape
            self.say(text)

    def watch(self):
        while not self.over:
            for job in self.call("jobs") or ():
                self.latest[job["id"]] = job
                if job["id"] in self.jobs and not (self.notes / "stop").exists():
                    places = [(*each["sites"], each["resumed_from"]) for each in job["incarnations"]]
                    counted = [(each["number"], *each["sites"]) for each in job["checkpoints"][-1:]]
                    self.changed(
                        job["id"],
                        f"job {job['id']} {job['state']} #{len(places)} {places[-1:]} counted {counted} {job['reason'] or ''}"[
                            :260
                        ],
                    )
            time.sleep(0.5)

    def start_clients(self, gap_s=3):
        """Two more users: one submits a small job that waits for a member, and cancels it; one reads the members' output."""

        def submitter():
            (small := self.top / "small").mkdir()
            for n in range(400):
                if self.over or (self.notes / "stop").exists():
                    return
                (small / "data").write_bytes(os.urandom(20_000))
                job = Job(
                    command=["/bin/true"],
                    ranks=1,
                    input=str(small),
                    name=f"p{n}",
                    software="site",
                    needs=[next(iter(self.jobs))],
                    key=f"p{n}",
                )
                if ids := self.call("submit", job):
                    self.call("cancel", ids)
                time.sleep(gap_s)

        def reader():
            for job in itertools.islice(itertools.cycle(self.jobs), 600):
                if self.over or (self.notes / "stop").exists():
                    return
                self.call("logs", job)
                time.sleep(gap_s / 2)

        for each in submitter, reader:
            self.probes.append(threading.Thread(target=each, daemon=True))
            self.probes[-1].start()

    def submit(self, state_mb=70, ranks=2, **options):
        tag = f"m{len(self.jobs) + 1}"
        env = {"TOWLINE_WRITABLE": str(self.notes), "NOTES": str(self.notes), "TAG": tag}
        job = Job(
            command=["./member", str(int(state_mb * 1000))],
            ranks=ranks,
            input=str(self.inputs),
            name=tag,
            env=env,
            raw_calls="allow",
            software="site",
            **options,
        )
        [id] = self.call("submit", job)
        self.jobs[id] = tag
        self.note(op="member", id=id, tag=tag, ranks=ranks)
        return id

    def start_at(self, where, count=1, **options):
        """Members that begin at this site, but may go anywhere."""
        others = [each for each in self.sites if each not in where]
        for each in others:
            self.call("drain", each)
        jobs = [self.submit(**options) for _ in range(count)]
        self.need(lambda: all(self.steps(job) for job in jobs), 120, "the members' start")
        for each in others:
            self.call("drain", each, draining=False)
        return jobs

    def steps(self, job):
        return check.read_steps(self.notes / f"{self.jobs[job]}.r0", self.zero)

    def until(self, test, limit_s):
        end = self.now() + limit_s
        while not (result := test()) and self.now() < end:
            time.sleep(0.3)
        return result

    def need(self, test, limit_s, what):
        assert self.until(test, limit_s), f"{what} did not come about"

    def counted(self, job):
        return self.latest.get(job, {}).get("checkpoints", [])

    def lives(self, job):
        return len({row[1:3] for row in self.steps(job)})

    def is_moving(self, job):
        return any(row[0] > self.now() - 1 for row in self.steps(job)[-1:])

    def fault(self, kind, **fields):
        self.note(op="fault", kind=kind, **fields)
        with contextlib.suppress(labs.handle.Refusal if kind.endswith("pilot") else ()):
            self.say(f"FAULT {self.lab.fault(kind, **fields)} {fields.get('duration_s', '')}")

    def pilot_of(self, job):
        host = self.steps(job)[-1][2]
        return [e["pilot"] for e in self.lab.events() if host in e.get("machines", ())][-1]

    def preempt(self, jobs, kind="preempt_pilot"):
        for pilot in [self.pilot_of(job) for job in jobs]:
            self.fault(kind, pilot=pilot)

    def on_link(self, source, target, *command):
        """Runs a command in the lab's own namespace for the source's border. `DEV` stands for the link to the target."""
        device = f"wan{self.sites.index(source)}to{self.sites.index(target)}"
        for fd in Path(f"/proc/{self.lab.pid()}/fd").iterdir():
            with contextlib.suppress(OSError):
                if os.readlink(fd).startswith("net:"):
                    shown = subprocess.run(
                        ["nsenter", f"--net={fd}", "ip", "-o", "link"], capture_output=True, text=True
                    ).stdout
                    if f" {device}@" in shown and " site@" in shown:
                        words = [each.replace("DEV", device) for each in command]
                        return subprocess.run(
                            ["nsenter", f"--net={fd}", *words], check=True, capture_output=True, text=True
                        ).stdout
        raise RuntimeError(f"the lab has no link {device}")

    def set_link(self, one, other, mb_s):
        (
            self.note(op="fault", kind="link_rate", between=[one, other], mb_s=mb_s),
            self.say(f"FAULT link {one}-{other} at {mb_s} MB/s"),
        )
        for ends in (one, other), (other, one):
            self.on_link(
                *ends,
                *f"tc qdisc replace dev DEV root tbf rate {int(8 * mb_s * MB)}bit burst 131072 limit {int(max(mb_s * MB * 0.05, 131072))}".split(),
            )

    def set_shared_fs(self, mb_s):
        self.note(op="fault", kind="fs_rate", mb_s=mb_s), self.say(f"FAULT Marlin's file system at {mb_s} MB/s")
        with open(self.notes / "fs", "r+b") as file:
            file.write(struct.pack("d", mb_s * MB))

    def lose_packets(self, one, other, percent):
        (
            self.note(op="fault", kind="link_loss", between=[one, other], percent=percent),
            self.say(f"FAULT link {one}-{other} loses {percent}%"),
        )
        rule = f'oifname "DEV" numgen random mod 1000 lt {int(10 * percent)} drop' if percent else ""
        for ends in (one, other), (other, one):
            self.on_link(
                *ends,
                "nft",
                f"add table inet DEV; delete table inet DEV; table inet DEV {{ chain c {{ type filter hook forward priority 0; {rule}; }}; }}",
            )

    def sent_mb(self, source, target):
        return (
            int(re.search(r"Sent (\d+)", self.on_link(source, target, "tc", "-s", "qdisc", "show", "dev", "DEV"))[1])
            / MB
        )

    def traffic(self):
        return {f"{a}>{b}": round(self.sent_mb(a, b)) for a, b in itertools.permutations(self.sites, 2)}

    def show(self, *commands):
        for command in commands:
            with contextlib.suppress(subprocess.TimeoutExpired):
                done = subprocess.run(
                    ["towline", *command.split()],
                    text=True,
                    timeout=15,
                    env=os.environ | {"TOWLINE_HOME": str(self.home)},
                    stdout=subprocess.PIPE,
                    stderr=subprocess.STDOUT,
                )
                self.say(f"$ towline {command}\n{done.stdout.rstrip()}")

    def finish(self, since_s, limit_s=90):
        """Ends the members, judges the record, and returns the member-seconds lost since then, by member."""
        self.note(op="window", since=since_s)
        (self.notes / "stop").touch()
        self.until(lambda: all(self.latest.get(job, {}).get("state") in check.ENDED for job in self.jobs), limit_s)
        for each in self.probes:
            each.join(20)
        self.call("jobs")
        for job in self.jobs:
            self.call("story", job), self.call("logs", job)
        self.note(op="end")
        return check.report(self.top)


def main(case):
    """`case` takes a new directory and returns whether Towline did right. Give a directory to keep the record."""
    top, status = sys.argv[1] if sys.argv[1:] else tempfile.mkdtemp(), 2
    try:
        status = int(not case(top))
    except check.Breach:
        status = 1
    except Exception:
        traceback.print_exc()
    if not sys.argv[1:]:
        shutil.rmtree(top, ignore_errors=True)
    sys.stdout.flush()
    os._exit(status)  # a client's thread may still be waiting
