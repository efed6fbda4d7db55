"""A job at a silent site is given up only for a restart that can begin."""

import pytest

from tests.simulation.world import TIMING
from tests.support.scene import Scene
from towline.protocol import api
from towline.scheduler.event_handlers import EventHandlers
from towline.scheduler.events import JobBlocked


@pytest.mark.parametrize(("silent", "launches"), [("b", 2), ("bc", 1)])
def test_a_paused_job_is_not_stopped_while_its_checkpoint_is_out_of_reach(silent, launches):
    scene = Scene("abc", compute="ab")
    scene.ask(api.Drain(site="a", draining=True))
    scene.faults.strike("storage_down", "a", 40)
    job = scene.submit(steps=150, checkpoint_every_s=1000)
    scene.until(lambda: scene.record(job).incarnation and scene.record(job).ranks == "running")
    scene.ask(api.Steer(action="checkpoint", ids=[job]))
    scene.until_checkpoints(job, 1)
    assert sorted(scene.record(job).checkpoints[-1].sites) == ["b", "c"]
    scene.wait(45)
    scene.ask(api.Drain(site="a", draining=False))
    for site in silent:
        scene.faults.strike("site_cut_off", site, 150)
    scene.until(lambda: scene.record(job).outcome == "completed", limit_s=600)
    assert len(scene.record(job).incarnations) == launches


def running_with_an_uncopied_cut(scene, full):
    """Returns the job, which runs at `b`. The store at `full` takes no copy until it is told to."""
    job = scene.submit(steps=2000, checkpoint_every_s=60)
    scene.faults.strike("storage_full", full, 10_000)
    scene.until(lambda: scene.record(job).candidates)
    scene.wait(1.5 * TIMING.patience_s)
    assert not scene.record(job).checkpoints
    return job


def stop_agent(scene, site):
    scene.agents[site][0].host.crash()


def next_launch(scene, job):
    scene.until(lambda: len(scene.record(job).incarnations) > 1, limit_s=600, step_s=1)
    return scene.record(job).incarnations[1]


@pytest.mark.parametrize("loses_pilot", [False, True])
def test_a_cut_is_copied_from_a_sound_store_whose_agent_is_away(loses_pilot):
    scene = Scene("ab", compute="ab")
    scene.ask(api.Drain(site="a", draining=True))
    job = running_with_an_uncopied_cut(scene, "a")
    if loses_pilot:
        scene.kill_pilots()
        scene.until(lambda: not scene.record(job).holds_slots)
    stop_agent(scene, "b")
    scene.wait(TIMING.lease_s)
    scene.faults.strike("storage_full", "a", 0)
    scene.wait(TIMING.lease_s)
    scene.ask(api.Drain(site="a", draining=False))
    assert next_launch(scene, job).resumed_from == 1


def test_a_cut_is_still_waited_for_if_a_store_server_is_away_with_the_agent():
    scene = Scene("ab", compute="ab")
    scene.ask(api.Drain(site="a", draining=True))
    job = running_with_an_uncopied_cut(scene, "a")
    scene.wait(120)
    scene.kill_pilots()
    scene.until(lambda: not scene.record(job).holds_slots)
    stop_agent(scene, "b")
    scene.servers_with(scene.record(job).candidates[-1].root)[0].stop(4 * TIMING.patience_s)
    scene.faults.strike("storage_full", "a", 0)
    # While `a` is believed to be full no cut can count, and the scheduler rightly prefers a new run.
    scene.until(lambda: not any(site.problem for site in scene.ask(api.GetSites()) if site.name == "a"))
    scene.ask(api.Drain(site="a", draining=False))
    assert next_launch(scene, job).resumed_from == 1


@pytest.mark.parametrize("store_after_s", [3, 15, 1000])
@pytest.mark.parametrize("work", ["output", "cut"])
def test_work_at_a_returning_site_is_waited_for_until_its_store_has_had_time_to_start(work, store_after_s):
    scene, away_s = Scene("abc", compute="c"), 4 * TIMING.patience_s
    scene.faults.strike("storage_down", "c", 15)  # so that the inputs stay in reach
    job = scene.submit(steps=60, checkpoint_every_s=1000)
    scene.wait(30)
    if work == "cut":
        scene.ask(api.Steer(action="checkpoint", ids=[job]))
    scene.copy_s = 5.0
    scene.until(lambda: scene.record(job).exit or scene.record(job).candidates, step_s=0.005)
    scene.faults.strike("storage_down", "c", away_s + store_after_s)
    scene.wait(0.3)  # for what `c` has sent already
    for server in scene.stores.servers["a"] + scene.stores.servers["b"]:
        scene.stores.destroy(server, [(scene.record(job).exit or scene.record(job).candidates[0]).root])
    scene.copy_s = 0.2
    scene.kill_pilots()
    scene.until(lambda: not scene.record(job).holds_slots)
    stop_agent(scene, "c")
    scene.wait(away_s)
    (agent := scene.agents["c"][0]).start(agent.saved[-1])
    scene.until(lambda: scene.record(job).outcome == "completed")
    from_the_start = sum(each.resumed_from is None for each in scene.record(job).incarnations)
    assert from_the_start == 1 + (store_after_s > TIMING.patience_s)


@pytest.mark.parametrize(("compute", "holders"), [("ab", "abc"), ("abc", "bc")])
def test_a_paused_jobs_checkpoint_is_copied_meanwhile_if_it_cannot_restart_where_that_is(monkeypatch, compute, holders):
    scene = Scene("abc", compute=compute)
    others = compute.replace("b", "")
    for site in others:
        scene.ask(api.Drain(site=site, draining=True))
    scene.faults.strike("storage_down", "a", 40)
    job = scene.submit(steps=150, checkpoint_every_s=1000)
    scene.until(lambda: scene.record(job).incarnation and scene.record(job).ranks == "running")
    scene.ask(api.Steer(action="checkpoint", ids=[job]))
    scene.until_checkpoints(job, 1)
    root = scene.record(job).kept[-1].root
    scene.wait(45)
    for site in others:
        scene.ask(api.Drain(site=site, draining=False))
    obstacles, enter = [], EventHandlers.enter

    def note(handlers, event):
        obstacles.extend([event] * isinstance(event, JobBlocked))
        enter(handlers, event)

    monkeypatch.setattr(EventHandlers, "enter", note)
    scene.faults.strike("site_cut_off", "b", 300)
    scene.wait(TIMING.patience_s - 1)
    assert len(scene.record(job).incarnations) == 1
    assert "".join(site for site in "abc" if scene.stores.is_whole(root, site)) == holders
    assert not obstacles, "each would begin the wait for the site afresh"
    scene.until(lambda: scene.record(job).outcome == "completed", limit_s=900)
