"""Records that may be old delete and overwrite nothing."""

import random

import pytest

from tests.coordinator.test_deliveries import DeliveringScene
from tests.coordinator.test_whose_records import greet
from tests.support.scene import ADMIN
from towline.coordinator.state.core import Coordinator
from towline.coordinator.state.instructions import Collect, DeliverFiles, MakeDurable, ProbeStorage
from towline.protocol import api
from towline.protocol.base import Refusal
from towline.protocol.store import DiskAge, Usage

HARMFUL = {Collect, DeliverFiles}


@pytest.fixture(scope="module")
def backup():
    """Of a deployment with agents at b and c, and a held job that delivers."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        scene = DeliveringScene(monkeypatch)
        scene.until_checkpoints(job := scene.submit(steps=500), 1)
        scene.hold(job)
    return scene.deployment, dict(scene.control.records)


@pytest.fixture
def state(backup):
    return Coordinator(backup[0], 100, backup[1], 0.0, 0.0)


def harm_within(state, leases):
    """The kinds of harmful orders that it gives, with stores that answer at once."""
    kinds = set()
    for _ in range(1 + int(10 * leases)):
        for order in state.at(state.context.now_s + state.context.timing.lease_s / 10).seal().instructions:
            kinds.add(type(order))
            if isinstance(order, ProbeStorage):
                state.probed(order.site, Usage(servers_up=2, free_bytes=1 << 40))
    return kinds & HARMFUL


@pytest.mark.parametrize("seed", range(10))
def test_nothing_is_harmed_however_late_the_agent_comes_that_knows_better(state, seed):
    draw = random.Random(seed)
    assert not harm_within(state, draw.uniform(0.2, 2**seed / 20))
    with pytest.raises(Refusal, match="waits to hear"):
        state.keep("a")
    if seed % 2:
        greet(state, "c")  # whose disk is empty
        assert not harm_within(state, draw.uniform(0, 0.8))
    with pytest.raises(Refusal, match="out of date"):
        greet(state, "b", highest_promise=1 << 20)
    assert not harm_within(state, 5)


@pytest.mark.parametrize("heard", ["all", "one with a lease", "one, a lease ago"])
@pytest.mark.parametrize("after_leases", [0.5, 5])
def test_the_work_is_taken_up_once_the_records_are_vouched_for(state, heard, after_leases):
    assert not harm_within(state, after_leases)
    for site in "bc" if heard == "all" else "b":
        greet(state, site, was_leased=heard == "one with a lease")
    assert harm_within(state, 3) == HARMFUL


def test_with_no_agent_users_are_told_why_and_a_cancel_ends(state):
    harm_within(state, 4)
    problem = state.views._site("a").problem
    assert "nothing is deleted or audited: the coordinator waits to hear from b, c" in problem
    state.ask(ADMIN, api.Cancel(ids=["1"]))
    assert not harm_within(state, 3)
    assert state.views.jobs.status(state.tables.jobs["1"]).state == "cancelled"


def test_a_wiped_disk_is_repaired_however_long_no_agent_has_been_heard(state):
    timing, orders = state.context.timing, []
    for disk, leases in ("old", 2 * timing.absent_storage_s / timing.lease_s), ("new", 3):
        for _ in range(int(10 * leases)):
            for order in state.at(state.context.now_s + timing.lease_s / 10).seal().instructions:
                if isinstance(order, ProbeStorage):
                    disks = {9: DiskAge(identity=disk if order.site == "b" else "old", probes=1)}
                    state.probed(order.site, Usage(servers_up=2, free_bytes=1 << 40, disks=disks))
                elif isinstance(order, MakeDurable):
                    orders.append((disk, order.site))
                    state.copied(order.ticket, 1)
    assert ("new", "b") in orders and all(disk == "new" for disk, _ in orders)
