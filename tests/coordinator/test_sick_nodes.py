"""A fault is charged to its node, in the deterministic simulation."""

import math

import pytest
from msgspec.structs import replace

from tests.simulation.users import User, Wish
from tests.simulation.world import TIMING
from tests.support.scene import Scene
from towline.coordinator.state.nodes.blame import Blame
from towline.protocol import api
from towline.protocol.providers import LabConfig
from towline.protocol.stops import RepeatedFault


def scene_with(*sicknesses, nodes=3, **settings):
    """The queue grants the sick machines first."""
    settings = {"provider": LabConfig(address="", poll_s=1), "max_nodes_per_pilot": nodes, **settings}
    scene = Scene(sites="ab", compute="b", node_limit=nodes, **settings)
    for sickness in sicknesses:
        machine = scene.queues["b"].add_machine()
        machine.sick_with, machine.sick_until_s = sickness, math.inf
    return scene


def submit_members(scene, members, **wish):
    scene.users.append(
        user := User(scene, f"user{len(scene.users)}", [Wish(**{"ranks": 2, "steps": 60, **wish})] * members)
    )
    scene.until(lambda: user.jobs)
    return user.jobs


def sick_nodes(scene):
    return scene.ask(api.GetSites())[1].sick_nodes


def finish(scene, jobs, limit_s=3000):
    """Returns the outcomes, and all the nodes that were named meanwhile."""
    named = {}
    scene.until(lambda: named.update(sick_nodes(scene)) or all(scene.record(job).outcome for job in jobs), limit_s, 1)
    return {scene.record(job).outcome for job in jobs}, named


def launches_on(scene, jobs, host):
    return sum(host in each.nodes for job in jobs for each in scene.record(job).incarnations)


@pytest.mark.parametrize("can_exclude", [True, False])
@pytest.mark.parametrize(
    ("sickness", "why", "most_launches"),
    [
        ("disk", "disk is full", 0),
        ("hung", "has not answered", 0),
        ("fork", "cannot start a process", 0),
        ("faults", "jobs in a row have failed there", 8),
        ("crashes", "jobs in a row have failed there", 8),
    ],
)
def test_a_sick_node_is_named_gets_no_work_and_fails_no_job(sickness, why, most_launches, can_exclude):
    scene = scene_with(sickness)
    scene.queues["b"].can_exclude = can_exclude
    jobs = submit_members(scene, 6, steps=20, retries=int(sickness == "crashes"))
    outcomes, named = finish(scene, jobs)
    assert outcomes == {"completed"} and list(named) == ["b0"] and why in named["b0"]
    assert launches_on(scene, jobs, "b0") <= most_launches


@pytest.mark.parametrize("sickness", ["disk", "hung"])
def test_a_running_job_whose_node_falls_sick_goes_on_elsewhere_and_uses_no_retry(sickness):
    scene = scene_with(nodes=2)
    job = scene.submit(ranks=4, steps=150)
    scene.until_checkpoints(job, 1)
    machine = scene.queues["b"].machines[1]
    machine.sick_with, machine.sick_until_s = sickness, math.inf
    scene.until(lambda: any(pilot.sick_nodes.keys() == {"b1"} for pilot in scene.ask(api.GetPilots())), step_s=0.5)
    assert finish(scene, [job])[0] == {"completed"}
    first, second = scene.status(job).incarnations
    assert (sorted(first.nodes), sorted(second.nodes), bool(second.resumed_from)) == (["b0", "b1"], ["b0", "b2"], True)


def test_a_node_is_tried_again_after_a_rest_that_doubles_and_outlasts_its_agent_and_the_leader():
    scene = scene_with("disk", nodes=1)

    def rests_s():
        assert finish(scene, [scene.submit(steps=2)])[0] == {"completed"}
        began_s = scene.kernel.now_s
        for kind in ("agent_crash", "coordinator_crash"):
            scene.faults.strike(kind, "b", 2)
        scene.wait(20)
        scene.until(lambda: not sick_nodes(scene), 1000, step_s=5)
        return scene.kernel.now_s - began_s

    for times in (1, 2):
        assert rests_s() == pytest.approx(times * TIMING.first_node_rest_s, abs=30)
    scene.queues["b"].machines[0].sick_until_s = 0
    job = scene.submit(steps=2)
    assert finish(scene, [job]) == ({"completed"}, {}) and launches_on(scene, [job], "b0") == 1


@pytest.mark.parametrize("retries", [0, 2])
def test_a_program_that_always_fails_condemns_no_node_and_is_retried_on_others(retries):
    scene = scene_with(nodes=4)
    sound = scene.submit(steps=100)
    jobs = submit_members(scene, 9, fails_at=5, retries=retries)
    assert finish(scene, jobs) == ({"failed"}, {})
    for job in jobs:
        hosts = [host for each in scene.record(job).incarnations for host in each.nodes]
        assert len(hosts) == 1 + retries and len(set(hosts)) > bool(retries)
    assert finish(scene, [sound]) == ({"completed"}, {})


def test_a_command_that_fails_only_with_more_ranks_fails_once_and_condemns_no_node(monkeypatch):
    for module in ("ranks", "checker"):
        monkeypatch.setattr(f"tests.simulation.{module}.arguments", lambda spec: (20, 1 if spec.ranks == 4 else -1))
    program_of = Blame.program_of  # each simulated user submits only once
    monkeypatch.setattr(Blame, "program_of", lambda blame, job: program_of(blame, replace(job, user="one")))
    scene = scene_with(nodes=2)
    assert finish(scene, [scene.submit(steps=20), scene.submit(steps=20)]) == ({"completed"}, {})
    for _ in range(3):
        assert finish(scene, [job := scene.submit(ranks=4, steps=20)]) == ({"failed"}, {})
        assert len(scene.record(job).incarnations) == 1


def test_towlines_faults_fail_a_job_only_once_they_have_come_on_three_nodes():
    scene = scene_with("faults", "faults", max_nodes_per_pilot=1)
    assert finish(scene, [scene.submit(steps=5)])[0] == {"completed"}
    scene = scene_with(*["faults"] * 8, max_nodes_per_pilot=1)
    job = scene.submit()
    assert finish(scene, [job]) == ({"failed"}, {})
    status = scene.status(job)
    assert (
        isinstance(status.cause, RepeatedFault) and f"last on node {status.incarnations[-1].nodes[0]}" in status.reason
    )
    assert len({each.nodes[0] for each in status.incarnations}) == 3


def test_a_store_that_is_down_for_all_makes_no_node_sick():
    scene = scene_with()
    scene.until_checkpoints(job := scene.submit(steps=100), 1)
    scene.faults.strike("storage_down", "b", 60)
    scene.kill_pilots()
    assert finish(scene, [job]) == ({"completed"}, {})


def test_a_job_leaves_a_node_that_is_sick_only_while_it_runs_there():
    scene = scene_with("tight", max_nodes_per_pilot=1, queue_wait_s=30)
    job = scene.submit(steps=5)
    assert finish(scene, [job])[0] == {"completed"}
    assert launches_on(scene, [job], "b0") <= 2
