"""A copy is stuck only while no data of it arrives, and a standstill is timed for each cause by itself."""

import asyncio
from types import SimpleNamespace

import pytest

from tests.simulation.world import TIMING
from tests.support.scene import Scene
from towline.coordinator.state.storage.replication import Replication
from towline.protocol import api
from towline.protocol.store import Usage
from towline.store.api import StoreError
from towline.store.server.copies.puller import Puller


class Rig:
    """One copy from a to b, with lease_s 10."""

    def __init__(self, sites="ab"):
        scene = Scene(sites, compute="b")
        scene.ask(api.GetSites())
        tickets = iter(range(10**6))
        self.context = SimpleNamespace(
            now_s=0.0,
            timing=TIMING,
            deployment=scene.deployment,
            tables=SimpleNamespace(copies={}),
            new_ticket=lambda: next(tickets),
            instruct=lambda _: None,
        )
        self.replication = Replication(self.context)
        self.copying = self.replication.begin("root", ["a"], (), lambda: None)
        self.replication.copied(self.copying.flying["a"], 100)

    def fail(self):
        self.replication.copied(self.copying.flying["b"], StoreError("store 0 at b is out of reach"))

    def wait(self, for_s, *, arriving=False):
        """Returns the longest time for which the copy was taken to be stuck."""
        longest_s = 0.0
        for _ in range(for_s):
            self.context.now_s += 1
            self.replication.note_arrivals("b", {"root": 0.5} if arriving and "b" in self.copying.flying else {})
            self.replication.tick()
            longest_s = max(longest_s, self.copying.stuck_for_s())
        return longest_s


@pytest.mark.parametrize(
    ("sites", "whole_bytes", "is_of_use"), [("ab", 100, True), ("ab", 99, False), ("abc", 100, False)]
)
def test_room_is_made_for_a_refused_copy_only_if_it_can_fit_and_no_other_site_takes_it(sites, whole_bytes, is_of_use):
    rig = Rig(sites)
    rig.replication.storage["b"].usage = Usage(stored_bytes=whole_bytes - 10, free_bytes=10, servers_up=1)
    rig.replication.copied(rig.copying.flying["b"], StoreError("the store at b is too full", "too_large"))
    assert rig.replication.awaits_room_at("b") == is_of_use


def test_no_room_is_made_at_a_store_that_reports_none_only_because_it_fails():
    rig = Rig()
    rig.replication.storage["b"].usage = Usage(stored_bytes=1000, servers_up=1, full=True, failing=True)
    rig.replication.copied(rig.copying.flying["b"], StoreError("the store at b is too full", "too_large"))
    assert not rig.replication.awaits_room_at("b", from_checkpoints=True)
    rig.context.instruct = (orders := []).append
    rig.replication.begin("other", ["a"], (), lambda: None, is_repair=True)
    assert [order.most_bytes for order in orders if order.site == "b"] == [None]


def test_blips_in_a_long_copy_do_not_add_up():
    rig = Rig()
    for _ in range(20):
        rig.fail()
        assert rig.wait(100, arriving=True) < 5 and rig.copying.trouble is None


def test_a_long_retry_is_not_given_up_but_its_time_counts_if_it_fails_with_nothing_arrived():
    rig = Rig()
    rig.fail()
    assert rig.wait(100) < 2 * TIMING.lease_s
    rig.fail()
    assert rig.copying.stuck_for_s() >= 100


def test_the_stores_tell_the_coordinator_of_a_copy_that_arrives(monkeypatch):
    told, pull = set(), Puller.pull

    async def slowly(puller, request):
        holders = await pull(puller, request)
        await asyncio.sleep(TIMING.lease_s / 2)
        return holders

    monkeypatch.setattr(Puller, "pull", slowly)
    monkeypatch.setattr(Replication, "note_arrivals", lambda _, site, ages_s: told.update(ages_s))
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=5)
    scene.until(lambda: scene.record(job).outcome)
    assert {job, scene.record(job).output} <= told


def test_a_finished_job_that_waits_for_room_outlasts_a_silent_node():
    scene = Scene("ab", compute="b")
    job = scene.submit(ranks=4, steps=5, checkpoint_every_s=1000)
    for site in "ab":
        scene.faults.strike("storage_full", site, 5 * TIMING.patience_s)
    scene.until(lambda: "cannot be stored" in (scene.status(job).reason or ""), step_s=1)
    scene.wait(TIMING.patience_s + 3)
    scene.gangs[-1].hosted_launches[1].node.freeze(1.6 * TIMING.lease_s)
    scene.settle()
    assert (scene.status(job).state, len(scene.status(job).incarnations)) == ("completed", 1)
