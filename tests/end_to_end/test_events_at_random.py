"""With a kill at any moment, each signal and each put takes effect once, and just as it was first seen to."""

import os
import random
import re
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.lab import site, start_lab, trace, wait_until  # noqa: F401
from tests.support.scenario import compile_into
from towline.client import Client, Line
from towline.protocol.deployment import Timing

RANKS, EVENTS = 4, 6
SEEDS = range(int(os.environ.get("EVENT_SEEDS", 3)))


class Strikes:
    """Each strike comes at a random moment around an event: during its cut, its copy, its delivery, or just after."""

    def __init__(self, lab, luck):
        self._lab, self._luck, self._timers = lab, luck, []

    def plan(self):
        kind = self._luck.choice(["kill_pilot"] * 4 + ["preempt_pilot", "crash_pilot", "coordinator_crash"])
        self._timers.append(threading.Timer(0.6 * self._luck.random() ** 2, self._strike, [kind]))
        self._timers[-1].start()

    def _strike(self, kind):
        if kind == "coordinator_crash":
            self._lab.fault(kind, duration_s=0.5)
        for pilot in self._lab.busy()[:1] if kind != "coordinator_crash" else ():
            self._lab.fault(kind, pilot=pilot.id)

    def wait(self):
        while self._timers:
            self._timers.pop().join()


@pytest.mark.parametrize("seed", SEEDS)
def test_an_event_that_was_ever_visible_is_in_the_output_once(start_lab, tmp_path, seed):  # noqa: F811
    luck, inputs = random.Random(seed), tmp_path / "in"
    lab = start_lab(trace(site("east"), site("west")), timing=Timing(lease_s=4.0, patience_s=20.0), stores=1)
    command = compile_into(inputs, "mpicc.mpich", "listener.c")
    every = luck.choice(["1h", "1s"])
    job = lab.towline("submit", "-n", RANKS, "--checkpoint-every", every, "--", *command, cwd=inputs).stdout.strip()
    shown, strikes, signals, letters = set(), Strikes(lab, luck), [], []

    def watch():
        with Client(lab.home) as watcher:
            for line in watcher.follow(job):
                shown.update(line.data.decode().splitlines() if isinstance(line, Line) and not line.stderr else ())

    def until_shown(text, count):
        def is_shown():
            assert not watching.done(), (watching.result(), client.status(job).reason)
            return sum(text in line for line in list(shown)) >= count

        wait_until(is_shown, 120, text)

    with ThreadPoolExecutor() as pool, Client(lab.home) as client:
        watching = pool.submit(watch)
        try:
            until_shown("is ready", RANKS)
            for index in range(EVENTS):
                strikes.plan()
                time.sleep(0.1 * luck.random())
                if luck.random() < 0.5:
                    signals.append(luck.choice([signal.SIGUSR1, signal.SIGUSR2]))
                    assert client.signal(job, signals[-1]) == [job]
                    until_shown(f"got signal {len(signals)},", RANKS)
                else:
                    letters.append(f"letter{index}")
                    (inputs / "mail").write_text(letters[-1])
                    client.put(job, inputs / "mail")
                    until_shown(letters[-1], 1)
                strikes.wait()
            (inputs / "STOP").touch()
            client.put(job, inputs / "STOP")
            [status] = client.wait(job, 120)
        finally:
            strikes.wait()
            print(*(f"{line.kind}: {line.text}" for line in client.story(job)), sep="\n")
            client.cancel(job)
        watching.result()
        output = b"".join(client.logs(job)).decode()
    assert status.state == "completed", status.reason
    assert sorted(output.splitlines()) == sorted(shown)
    assert re.findall(r"read (\w+)", output) == letters
    assert re.findall(r"SIGUSR\d", output) == [number.name for number in signals] * RANKS
