"""Random faults over the real coordinator, scheduler and agents, and proof that the checker notices a broken build."""

import pytest

from tests.support.scene import ADMIN, Scene
from towline.coordinator.state.agents import Agents
from towline.coordinator.state.checkpoints import Checkpoints
from towline.coordinator.state.custody import Custody
from towline.coordinator.state.retention import Retention
from towline.coordinator.state.runs import Runs
from towline.coordinator.state.submissions import Submissions
from towline.protocol.api import GetJobs
from towline.protocol.store import Keep
from towline.sim.deterministic import replicas
from towline.sim.deterministic.checker import Breach
from towline.sim.deterministic.replicas import Leader
from towline.sim.deterministic.world import World


@pytest.mark.parametrize("first", range(0, 300, 50))
def test_no_seed_breaks_a_promise(first):
    for seed in range(first, first + 50):
        try:
            World(seed).run()
        except Exception as error:
            error.add_note(f"python -m towline.sim.deterministic --replay {seed}")
            raise


def test_a_seed_replays_exactly():
    first, second = [], []
    assert World(7, first.append).run() == World(7, second.append).run()
    assert first == second != []


def after(cls, name, change):
    """A patch that passes the instance and what the real method returned through `change`."""
    real = getattr(cls, name)
    return cls, name, lambda self, *args, **options: change(self, real(self, *args, **options))


def resume_from_the_oldest(self, job, order, real=Runs.place):
    job.kept = job.kept[::-1]
    return real(self, job, order)


def forget_keys(self, user, key):
    return None


def trust_the_queue(self, pilot, real=Runs.pilot_ended):
    real(self, pilot)
    for job in self.jobs_on(pilot.news.id):
        self.active[job].fences.clear()


BROKEN_BUILDS = {
    "answers before the commit": (
        (Leader, "_once_committed", lambda self, then: (then(), self._wake())),
        "not stored|was denied",
    ),
    "forgets keys": ((Submissions, "known", forget_keys), "was acknowledged, but"),
    "waits for no lease": ((Agents, "fences", lambda self, site: {}), "lease"),
    "believes the queue": ((Runs, "pilot_ended", trust_the_queue), "lease"),
    "counts one copy": (after(Custody, "__init__", lambda self, _: setattr(self, "_needed", 1)), "whole only at"),
    "resumes from an older checkpoint": ((Runs, "place", resume_from_the_oldest), "skipped a checkpoint"),
    "keeps no holds": (after(Retention, "keep", lambda _, keep: Keep(roots=keep.roots, holds=[])), "collected|refused"),
    "collects too much": (
        after(Retention, "keep", lambda _, keep: Keep(roots=keep.roots[1:], holds=keep.holds)),
        "collected",
    ),
}


@pytest.mark.parametrize("name", BROKEN_BUILDS)
def test_the_checker_catches_a_broken_build(name, monkeypatch):
    patch, complaint = BROKEN_BUILDS[name]
    monkeypatch.setattr(*patch)
    with pytest.raises(Breach, match=complaint):
        for seed in range(400):
            World(seed).run()


def test_the_checker_catches_a_build_that_counts_a_cut_of_an_older_epoch(monkeypatch):
    monkeypatch.setattr(Checkpoints, "drop_candidates", lambda self, job: None)
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=300, checkpoint_every_s=100)
    scene.wait(90)
    scene.faults.strike("storage_full", "a", 70)
    scene.until(lambda: scene.record(job).candidates)
    scene.find_leader(None).state.ledger.jobs[job].candidates[0].copy_to = ["b", "a"]
    scene.kill_pilots()
    with pytest.raises(Breach, match="older epoch"):
        scene.settle()


def ask_a_leader_that_thaws_after_it_was_deposed():
    scene, answers = Scene(replicas=3), []
    job = scene.submit(steps=200)
    scene.until_checkpoints(job, 1)
    old = scene.find_leader(None)
    old.host.freeze(60)
    old.host.backlog.append((old.ask, (ADMIN, GetJobs(ids=[job]), answers.append)))
    scene.wait(70)
    assert len(scene.record(job).checkpoints) > 2
    return answers


def test_a_deposed_leader_shows_no_old_status_and_the_checker_catches_one_that_does(monkeypatch):
    assert ask_a_leader_that_thaws_after_it_was_deposed() == []
    monkeypatch.setattr(replicas, "READ_LEASE_S", 1e9)
    with pytest.raises(Breach, match="backwards"):
        ask_a_leader_that_thaws_after_it_was_deposed()
