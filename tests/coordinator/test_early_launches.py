"""Ranks that are filled from a cut before it counts. The simulation checks what they hold when they are let run."""

import asyncio
import contextlib

import pytest

from tests.simulation.breach import Breach
from tests.support.scene import Scene
from towline.coordinator.state.early_launches import EarlyLaunches
from towline.pilot.node.incarnation import NodeIncarnation
from towline.protocol.jobs import Stored
from towline.store.admin import StoreAdmin
from towline.store.api import StoreError


def filled_before_its_cut_counts():
    """A job of two nodes is given notice at one site and has to go to the other."""
    scene = Scene(replicas=3, notice_s=40.0, queue_wait_s=0.5)
    job = scene.submit(ranks=4, steps=150, checkpoint_every_s=20)
    scene.until_checkpoints(job, 1)
    scene.wait(5)
    site = scene.site_of(job)
    scene.hold_back_counts = True
    queue = scene.queues[site]
    for allocation in queue.running:
        queue.preempt(allocation, "preempted", 40.0)

    def is_filled():
        gang = scene.gangs[-1]
        return (
            gang.launch.early
            and len(gang.hosted_launches) == 2
            and all(each.ranks for each in gang.hosted_launches.values())
        )

    scene.until(is_filled, limit_s=60)
    record, early = scene.record(job), scene.gangs[-1]
    assert record.epoch < early.launch.incarnation.epoch and not early.leased
    assert early.launch.resume.root == record.candidates[-1].root
    return scene, job, early


@pytest.fixture(autouse=True)
def counts_can_be_held_back(monkeypatch):
    """While a scene says so, the coordinator does not hear that a copy has ended."""
    monkeypatch.setattr(Scene, "hold_back_counts", False, raising=False)
    make_durable = StoreAdmin.make_durable

    async def slow(self, *args, **options):
        while self._fleet.network.home.world.hold_back_counts:
            with contextlib.suppress(StoreError):
                await make_durable(self, *args, **options)
            await asyncio.sleep(0.5)
        return await make_durable(self, *args, **options)

    monkeypatch.setattr(StoreAdmin, "make_durable", slow)


def test_they_run_once_it_counts_and_not_before():
    scene, job, early = filled_before_its_cut_counts()
    scene.wait(10)
    assert early.acts == 0
    scene.hold_back_counts = False
    scene.settle()
    assert early.acts and scene.gangs[-1] is early
    assert scene.status(job).incarnations[-1].resumed_from == 2


def filled_while_the_old_ranks_are(old_ranks):
    scene, job, early = filled_before_its_cut_counts()
    if old_ranks == "stopped":
        scene.until(lambda: not scene.record(job).is_live)
    assert scene.record(job).is_live == (old_ranks == "parked")
    return scene, job, early


def lose_the_cut(old_ranks):
    scene, job, early = filled_while_the_old_ranks_are(old_ranks)
    scene.destroy(early.launch.resume.root)
    scene.hold_back_counts = False
    scene.settle()
    return scene, job, early


def resumptions(scene, job):
    return [each.resumed_from for each in scene.status(job).incarnations]


def repeats_work(scene):
    """Each of the four ranks acts twice in each of its 150 steps."""
    return sum(gang.acts for gang in scene.gangs) != 4 * 2 * 150


@pytest.mark.parametrize(("old_ranks", "checkpoint"), [("parked", 2), ("stopped", 1)])
def test_they_never_run_if_it_is_lost(old_ranks, checkpoint):
    """Parked ranks are cut again, so their work is kept."""
    scene, job, early = lose_the_cut(old_ranks)
    assert early.acts == 0 and resumptions(scene, job) == [None, checkpoint]
    assert scene.gangs[-1].launch.resume.root != early.launch.resume.root
    assert repeats_work(scene) == (old_ranks == "stopped")


@pytest.mark.parametrize(("old_ranks", "checkpoint"), [("parked", 3), ("stopped", 2)])
def test_a_new_leader_knows_nothing_of_them_and_they_are_given_up(old_ranks, checkpoint):
    """The inherited cut counts in both cases. Parked ranks are also cut again."""
    scene, job, early = filled_while_the_old_ranks_are(old_ranks)
    scene.elect(force=True)
    scene.hold_back_counts = False
    scene.settle()
    assert early.acts == 0 and resumptions(scene, job) == [None, checkpoint]
    assert (scene.gangs[-1].launch.resume.root == early.launch.resume.root) == (old_ranks == "stopped")
    assert not repeats_work(scene)


@pytest.fixture
def runs_them_whatever_counted(monkeypatch):
    monkeypatch.setattr(
        EarlyLaunches, "conclude", lambda self, job, *_: getattr(self._early.pop(job.id, 0), "name", "")
    )
    fill_from = EarlyLaunches._fill_from

    def never_changes(self, job):
        root = self._early[job.id].root
        return Stored(root=root, sites=[]) if root else fill_from(self, job)

    monkeypatch.setattr(EarlyLaunches, "_fill_from", never_changes)
    monkeypatch.setattr(
        EarlyLaunches,
        "prepare",
        lambda self, job, plan, real=EarlyLaunches.prepare: job.id in self or real(self, job, plan),
    )


def test_the_checker_catches_a_build_that_runs_them_whatever_counted(runs_them_whatever_counted):
    with pytest.raises(Breach, match="did not resume from the checkpoint that counts"):
        lose_the_cut("stopped")


def test_that_build_shows_only_by_their_acts_if_the_old_ranks_were_parked(runs_them_whatever_counted):
    """The second cut of parked ranks holds the same state as the lost one, so the checker has nothing to object to."""
    scene, job, early = lose_the_cut("parked")
    assert early.acts and scene.gangs[-1] is early and resumptions(scene, job) == [None, 2]


def test_the_checker_catches_a_build_that_leases_them_early(monkeypatch):
    def resume_as(self, launch, *, awaits_copy, real=NodeIncarnation.resume_as):
        real(self, launch, awaits_copy=awaits_copy)
        if launch.early:
            self.lease_until(1e9)

    monkeypatch.setattr(NodeIncarnation, "resume_as", resume_as)
    with pytest.raises(Breach, match="leased out of its time"):
        filled_before_its_cut_counts()
