"""The emulated queues follow their trace. No agent runs here: the tests submit pilots themselves."""

import asyncio
import subprocess

import pytest

from tests.support.lab import site, trace, wait_until
from towline.host.home import Home
from towline.protocol.deployment import Timing
from towline.protocol.providers import PilotRequest
from towline.site.providers import open_provider
from towline.site.providers.base import QueueError, QueueRefusal

WITNESS = 'trap "echo USR1" USR1; trap "echo TERM" TERM; echo ready; while :; do sleep 0.05; done 2>/dev/null'


class Queue:
    def __init__(self, start_lab, described, **fields):
        self.lab = start_lab(trace(described, **fields), start=[], timing=Timing(lease_s=2))
        self.provider = open_provider(Home(self.lab.home), "a")

    def submit(self, id, nodes=1, wall_s=None):
        asyncio.run(self.provider.submit(PilotRequest(id=id, nodes=nodes, wall_s=wall_s)))

    def listing(self):
        return {listed.id: listed for listed in asyncio.run(self.provider.poll())}

    def when(self, pilot, event):
        def find():
            return [each for each in self.lab.events() if (each.get("pilot"), each["event"]) == (pilot, event)]

        return wait_until(find, what=f"{pilot} {event}")[0]

    def witness(self, pilot):
        """A process on the pilot's last node that prints the signals it gets."""
        prefix = self.lab.prefix("a", self.when(pilot, "started")["machines"][-1])
        process = subprocess.Popen([*prefix, "sh", "-c", WITNESS], stdout=subprocess.PIPE, text=True)
        assert process.stdout.readline() == "ready\n"
        log = self.lab.files.logs / "pilots-a.log"
        wait_until(lambda: log.read_text().count("no agent") >= self.when(pilot, "started")["nodes"])
        return process


def test_a_preempted_pilot_is_warned_in_every_process_and_then_killed(start_lab):
    queue = Queue(start_lab, site("a", notice_s=2.0, kill_after_term_s=1.0))
    queue.submit("p", nodes=2)
    witness = queue.witness("p")
    queue.lab.preempt("p")
    assert witness.communicate(timeout=60)[0].split() == ["USR1", "TERM"]
    assert queue.when("p", "ended")["at_s"] >= queue.when("p", "signalled")["at_s"] + 1.99
    assert queue.listing()["p"].end == "preempted"


def test_a_pools_notice_reaches_only_the_proxy(start_lab):
    queue = Queue(start_lab, site("a", kind="on_demand", notice_s=0.5))
    queue.submit("p")
    witness = queue.witness("p")
    queue.lab.preempt("p")
    assert witness.communicate(timeout=60)[0] == ""


def test_pilots_wait_for_room_and_end_at_their_wall_time(start_lab):
    described = site("a", node_limit=2, wait_s=(0.2, 0.2), kill_after_term_s=0.2, max_pilots_queued_or_running=2)
    queue = Queue(start_lab, described)
    queue.submit("first", nodes=2, wall_s=1.5)
    queue.submit("second")
    for request in ({}, {"nodes": 3}, {"wall_s": 601}):
        with pytest.raises(QueueRefusal):
            queue.submit("refused", **request)
    queued, started, ended = (queue.when("first", event)["at_s"] for event in ("queued", "started", "ended"))
    assert started >= queued + 0.19 and ended >= queued + 1.69
    assert queue.when("second", "started")["at_s"] >= ended
    assert queue.listing()["first"].end == "expired" and 500 < queue.listing()["second"].ends_in_s <= 600


def test_a_pilot_can_outlive_its_kill(start_lab):
    queue = Queue(start_lab, site("a"))
    queue.submit("p")
    witness = queue.witness("p")
    queue.lab.fault("outlive_kill", pilot="p", duration_s=1.0)
    assert queue.listing()["p"].state == "ended"
    witness.communicate(timeout=60)
    assert queue.when("p", "cleared")["at_s"] >= queue.when("p", "ended")["at_s"] + 0.99


def test_the_trace_starts_initial_pilots_bursts_and_faults(start_lab):
    described = site("a", notice_s=0, preemption={"bursts": [{"at_s": 0.5, "pilots": 2}]})
    initial = [{"site": "a", "nodes": 1, "end_s": 500}] * 3
    faults = [{"kind": "queue_down", "site": "a", "at_s": 0.6, "duration_s": 500}]
    queue = Queue(start_lab, described, initial_pilots=initial, faults=faults)
    wait_until(lambda: queue.lab.state().faults and len(queue.lab.running()) == 1)
    with pytest.raises(QueueError, match="down"):
        queue.listing()
    queue.lab.heal()
    assert sorted(listed.state for listed in queue.listing().values()) == ["ended", "ended", "running"]
