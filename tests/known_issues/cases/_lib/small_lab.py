"""A small lab with short time-outs, for one case."""

import contextlib
import itertools
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from towline import lab
from towline.client import Client
from towline.protocol.deployment import Timing


def trace(names, slots=2, nodes=2, quota=None, wall=3000, rate=1e10, rtt_ms=2):
    sites = [
        dict(
            name=n,
            kind="batch",
            slots_per_node=slots,
            node_limit=nodes,
            max_nodes_per_pilot=1,
            max_pilots_queued_or_running=16,
            wall_limit_s=wall,
            queue_wait={"kind": "uniform", "min_s": 0.1, "max_s": 0.4},
            kill_after_term_s=1,
            crashes_per_node_hour=0,
            uplink_bytes_s=1e10,
            node_bytes_s=1e10,
            storage_bytes_s=1e10,
            **({"storage_quota_bytes": quota} if quota else {}),
            preemption={"per_pilot_hour": 0, "bursts": [], "notice_s": 4, "no_notice_probability": 0},
        )
        for n in names
    ]
    links = [
        {"between": p, "rtt_ms": rtt_ms, "jitter_ms": 0, "bytes_s": rate} for p in itertools.combinations(names, 2)
    ]
    return {
        "name": "case",
        "about": "",
        "seed": 1,
        "horizon_s": 86400,
        "sites": sites,
        "links": links,
        "members": [],
        "faults": [],
    }


class Case:
    def __init__(self, top, running):
        self.top, self.lab, self.home = top, running, top / "home"
        self.client = Client(self.home)

    def tl(self, *words, cwd=None, timeout=120):
        done = subprocess.run(
            ["towline", *map(str, words)],
            cwd=cwd or self.top / "in",
            env=dict(os.environ, TOWLINE_HOME=str(self.home)),
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        return done.returncode, done.stdout.strip(), done.stderr.strip()

    def submit(self, *words, **more):
        code, out, err = self.tl("submit", "--json", *words, **more)
        if code:
            give_up(f"a submission was refused: {err}")
        return json.loads(out)["jobs"]

    def until(self, test, limit_s, what=None):
        end = time.monotonic() + limit_s
        while not (result := test()) and time.monotonic() < end:
            time.sleep(0.3)
        if what and not result:
            give_up(f"{what} did not come about")
        return result


def give_up(why):
    print("could not be set up:", why)
    sys.exit(2)


@contextlib.contextmanager
def case(names=("east", "west"), lease_s=5.0, patience_s=20.0, options=None, **shape):
    if options is None:
        options = {}
    top = Path(tempfile.mkdtemp())
    (top / "in").mkdir()
    (top / "trace.json").write_text(json.dumps(trace(names, **shape)))
    timing = Timing(lease_s=lease_s, patience_s=patience_s)
    try:
        try:
            running = lab.up(
                top / "trace.json",
                top / "home",
                tied=True,
                options=lab.Options(**{"gateways": 1, "stores": 1, "agents": 1, "timing": timing, **options}),
            )
        except Exception as error:
            give_up(f"the lab did not start: {error}")
        with (one := Case(top, running)).client:
            yield one
    finally:
        with contextlib.suppress(Exception):
            lab.down(top / "home")
        shutil.rmtree(top, ignore_errors=True)


CONTROL = os.environ.get("CONTROL") == "1"


def status(one, job):
    return json.loads(one.tl("status", job, "--json")[1])


def has_ended(one, job):
    return status(one, job)["state"] in ("completed", "failed", "cancelled")


def story(one, job, lines=8):
    print(*(line[:230] for line in one.tl("history", job)[1].splitlines()[-lines:]), sep="\n")


def run(main):
    try:
        is_right = main()
    except Exception:
        import traceback

        traceback.print_exc()
        sys.exit(2)
    sys.exit(0 if is_right else 1)
