"""A slow node and a flapping site are left, and a program's own imbalance is not chased. All are simulated."""

import math

import pytest

from tests.coordinator.test_sick_nodes import finish, scene_with, sick_nodes, submit_members
from tests.simulation import parts
from tests.simulation.world import TIMING
from tests.support.scene import Scene
from towline.protocol import api


def slow_down(scene, host):
    [machine] = [each for each in scene.queues["b"].machines if each.name == host]
    machine.sick_with, machine.sick_until_s = "slow", math.inf


def moves(scene, jobs):
    return sum(len(scene.record(job).incarnations) - 1 for job in jobs)


@pytest.mark.parametrize(("ranks", "members"), [(6, 1), (4, 2), (2, 2), (2, 3)])
def test_a_node_that_falls_to_half_speed_is_named_and_left_with_no_work_lost(ranks, members):
    scene = scene_with(nodes=6)
    jobs = submit_members(scene, members, ranks=ranks, steps=300, checkpoint_every_s=1000)
    scene.wait(40)
    slow_down(scene, host := scene.record(jobs[0]).incarnations[0].nodes[-1])
    scene.until(lambda: moves(scene, jobs), 8 * TIMING.pace_gap_s, step_s=1)
    outcomes, named = finish(scene, jobs)
    assert outcomes == {"completed"} and list(named) == [host] and "slow" in named[host] and moves(scene, jobs) == 1
    second = scene.record(jobs[0]).incarnations[1]
    assert host not in second.nodes and second.resumed_from


@pytest.mark.parametrize(("ranks", "members"), [(4, 2), (2, 3)])
def test_siblings_show_up_a_node_that_is_slow_from_the_start(ranks, members):
    scene = scene_with("slow", nodes=6)
    jobs = submit_members(scene, members, ranks=ranks, steps=200, checkpoint_every_s=1000)
    outcomes, named = finish(scene, jobs)
    assert (outcomes, list(named), moves(scene, jobs)) == ({"completed"}, ["b0"], 1)


def test_a_slow_node_is_found_although_a_part_of_the_others_polling_passes_for_computing(monkeypatch):
    def counts(fabric, true_counts=parts.Fabric.counts):
        return {rank: (steps, 0.8 * waited_s) for rank, (steps, waited_s) in true_counts(fabric).items()}

    monkeypatch.setattr(parts.Fabric, "counts", counts)
    scene = scene_with(nodes=6)
    job = scene.submit(ranks=4, steps=300, checkpoint_every_s=1000)
    scene.wait(40)
    slow_down(scene, host := scene.record(job).incarnations[0].nodes[-1])
    scene.work_of = lambda launch, rank, step: 2 if rank >= 2 and not moves(scene, [job]) else 1  # four times in all
    outcomes, named = finish(scene, [job])
    assert (outcomes, list(named), moves(scene, [job])) == ({"completed"}, [host], 1)


def test_a_member_leaves_a_node_that_is_a_little_slower_than_its_siblings_and_the_node_stays_in_use():
    scene = scene_with(nodes=6)
    scene.work_of = lambda launch, rank, step: 1.3 if launch.nodes[0].host_name == "b0" else 1
    jobs = submit_members(scene, 5, ranks=2, steps=900, checkpoint_every_s=10_000)
    assert finish(scene, jobs) == ({"completed"}, {}) and moves(scene, jobs) == 1
    [moved] = [job for job in jobs if scene.record(job).incarnations[0].nodes == ["b0"]]
    assert "slower than the other members" in scene.story(moved)


def test_a_job_runs_on_at_half_speed_while_no_other_node_is_to_be_had():
    scene = scene_with(nodes=2)
    job = scene.submit(ranks=4, steps=200)
    scene.wait(40)
    slow_down(scene, "b1")
    assert finish(scene, [job])[0] == {"completed"} and not moves(scene, [job])


@pytest.mark.parametrize(
    ("members", "ranks", "work"),
    [
        pytest.param(1, 6, lambda rank, step: 3 if rank == 5 else 1, id="one rank always has more"),
        pytest.param(1, 6, lambda rank, step: 3 if step > 50 else 1, id="a dearer phase"),
        pytest.param(1, 2, lambda rank, step: 3 if step > 50 else 1, id="a dearer phase on one node"),
        pytest.param(3, 2, lambda rank, step: 3 if step > 50 else 1, id="the same for all siblings"),
        pytest.param(1, 6, lambda rank, step: 20 if rank == 0 and step % 30 == 0 else 1, id="serial output"),
        pytest.param(2, 4, lambda rank, step: 2 if rank == 3 and step > 50 else 1, id="all siblings grow uneven"),
    ],
)
def test_a_programs_own_imbalance_moves_nothing(members, ranks, work):
    scene = scene_with(nodes=6)
    scene.work_of = lambda _, rank, step: work(rank, step)
    jobs = submit_members(scene, members, ranks=ranks, steps=150, checkpoint_every_s=1000)
    assert finish(scene, jobs) == ({"completed"}, {}) and not moves(scene, jobs)


def test_a_sibling_that_has_cleared_a_node_still_does_so_after_its_own_end():
    scene = scene_with(nodes=6)
    scene.work_of = lambda _, rank, step: 2 if rank == 3 and step > 50 else 1
    first, last = submit_members(scene, 2, ranks=4, steps=150, checkpoint_every_s=1000)
    scene.until(lambda: len(scene.gangs) == 2 and min(gang.steps for gang in scene.gangs) > 110, step_s=1)
    scene.ask(api.Cancel(ids=[first]))
    assert finish(scene, [last]) == ({"completed"}, {}) and not moves(scene, [last])


def test_an_imbalance_that_looks_just_like_a_slow_node_is_tried_elsewhere_once_and_the_node_is_cleared():
    scene = scene_with(nodes=6)
    scene.work_of = lambda _, rank, step: 2 if rank == 3 and step > 50 else 1
    job = scene.submit(ranks=4, steps=300, checkpoint_every_s=1000)
    scene.until(lambda: "the program's own" in scene.story(job), step_s=5)
    assert not sick_nodes(scene)
    assert finish(scene, [job]) == ({"completed"}, {}) and moves(scene, [job]) == 1


def flap(scene, site, times, away_s, back_s):
    for _ in range(times):
        scene.faults.strike("site_cut_off", site, away_s)
        scene.wait(away_s + back_s)


@pytest.mark.parametrize(("ran_s", "every_s", "back_s"), [(10, 5, 3), (300, 1000, 20)])
def test_a_job_leaves_a_site_whose_outages_are_each_too_short_for_that(ran_s, every_s, back_s):
    """With much uncopied work, it leaves while the site is in reach, and loses none."""
    scene = Scene()
    job = scene.submit(steps=ran_s + 200, checkpoint_every_s=every_s)
    scene.wait(ran_s)
    flap(scene, first := scene.site_of(job), 6, 0.95 * TIMING.patience_s, back_s)
    assert scene.site_of(job) != first
    assert scene.gangs[-1].steps > 0.7 * ran_s and moves(scene, [job]) == 1


def test_rare_outages_move_nothing():
    scene = Scene()
    scene.until_checkpoints(job := scene.submit(steps=600), 1)
    flap(scene, scene.site_of(job), 5, 0.7 * TIMING.patience_s, 3 * TIMING.patience_s)
    assert not moves(scene, [job])


def test_a_flapping_site_is_used_if_there_is_no_other():
    scene = Scene(compute="b")
    scene.until_checkpoints(job := scene.submit(steps=10_000), 1)
    flap(scene, "b", 4, 0.9 * TIMING.patience_s, 5)
    later = scene.submit(steps=3)
    scene.until(lambda: scene.record(later).outcome == "completed", TIMING.patience_s)
    assert not moves(scene, [job])


def test_why_says_when_a_job_at_a_silent_site_will_restart_and_not_that_it_runs():
    scene = Scene()
    scene.until_checkpoints(job := scene.submit(steps=600), 1)
    scene.faults.strike("site_cut_off", scene.site_of(job), 1000)
    scene.until(lambda: scene.status(job).state == "paused", step_s=0.5)
    why = scene.ask(api.Explain(id=job))
    assert "restarts elsewhere in about" in why and "is running" not in why and "next cut" not in why
    said_s, since_s = int(why.partition("in about ")[2].split()[0]), scene.kernel.now_s
    scene.until(lambda: moves(scene, [job]), step_s=0.5)
    assert scene.kernel.now_s - since_s == pytest.approx(said_s, abs=TIMING.scheduler_tick_s)


def test_no_faster_link_is_advised_while_there_is_no_second_site_to_copy_to():
    scene = Scene(sites="ab", compute="a", wall_limit_s=60)
    scene.until_checkpoints(job := scene.submit(steps=600), 1)
    scene.faults.strike("storage_down", "b", 1000)
    for _ in range(30):
        scene.wait(5)
        assert "would help" not in scene.ask(api.Explain(id=job)) + str(scene.ask(api.GetSites()))


def test_with_its_own_sites_store_hung_a_job_is_not_said_to_go_unsaved_nor_the_store_to_be_busy():
    scene = Scene(compute="b")
    scene.until_checkpoints(job := scene.submit(steps=600), 1)
    for server in scene.stores.servers["b"]:
        server.host.disk_hung_until_s = scene.kernel.now_s + 1000
    scene.until(lambda: "hung" in (scene.ask(api.GetSites())[1].problem or ""), step_s=1)
    scene.until_checkpoints(job, len(scene.record(job).checkpoints) + 3)
    assert scene.status(job).reason is None and not scene.ask(api.GetSites())[1].bottleneck
