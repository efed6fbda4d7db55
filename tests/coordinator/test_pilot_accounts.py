"""Pilots and jobs are billed for as long as they are really there, and no job uses pilots up in vain."""

import copy
import math

import pytest
from msgspec.structs import replace

from tests.simulation.users import User, Wish
from tests.support.scene import Scene
from towline.coordinator.state.core import Coordinator
from towline.coordinator.state.machine import bookkeeping
from towline.coordinator.state.tables import encode
from towline.protocol import api


@pytest.mark.parametrize("agent_too", [False, True])
def test_an_outage_of_the_coordinator_is_not_billed_after_the_pilot_has_gone(agent_too):
    scene = Scene("ab", compute="b", budget_slot_hours=2 * 100 / 3600)
    job = scene.submit(ranks=2, steps=10_000)
    scene.until_checkpoints(job, 1)
    scene.faults.strike("coordinator_crash", "a", 100)
    if agent_too:
        scene.faults.strike("agent_crash", "b", 200)
    scene.kill_pilots()
    alive_s = scene.kernel.now_s
    scene.until(lambda: scene.record(job).epoch > 1, step_s=0.5)
    (billed,) = scene.ask(api.GetAccounts())
    first = scene.ask(api.GetPilots(include_ended=True))[0]
    assert billed.slot_hours * 3600 / 2 < alive_s + 25 and first.ended_at - first.started_at < alive_s + 25


def test_a_job_that_finds_no_room_on_three_pilots_waits_for_room_without_slots():
    scene = Scene("ab", compute="b")
    job = scene.submit(ranks=1, steps=3, checkpoint_every_s=1000)
    for site in "ab":
        scene.faults.strike("storage_full", site, 250)
    for epoch in (1, 2, 3):
        scene.until(lambda: scene.record(job).epoch == epoch and scene.record(job).incarnation.lacked_bytes)  # noqa: B023
        scene.kill_pilots()
    scene.wait(60)
    status = scene.status(job)
    assert (status.state, len(status.incarnations)) == ("queued", 3) and "no room to save its work" in status.reason
    scene.settle()
    assert scene.status(job).state == "completed"


def test_it_waits_for_as_much_room_as_its_nodes_have_tried_to_fill(monkeypatch):
    monkeypatch.setattr(bookkeeping, "MAX_CHUNK_BYTES", 0)  # a scene's outputs are smaller than that margin
    scene = Scene("ab", compute="b")
    job = scene.submit(ranks=1, steps=3, checkpoint_every_s=1000)
    for site in "ab":
        scene.faults.strike("storage_full", site, 250)
    for epoch in (1, 2, 3):
        scene.until(lambda: scene.record(job).epoch == epoch and "cannot be stored" in (scene.status(job).reason or ""))  # noqa: B023
        scene.kill_pilots()
    scene.wait(60)
    assert scene.record(job).awaited_bytes > 0 and scene.record(job).epoch == 3
    scene.settle()


@pytest.mark.parametrize(("saved_s", "waits"), [(0, True), (60, False)])
def test_a_cut_that_counts_in_a_runs_first_moments_does_not_excuse_its_lack_of_room(saved_s, waits):
    scene = Scene("ab", compute="b")
    job = scene.submit(ranks=1, steps=10_000, checkpoint_every_s=1000)
    for epoch in (1, 2, 3):
        scene.until(lambda: scene.record(job).epoch == epoch and scene.record(job).ranks == "running")  # noqa: B023
        for site in "ab":
            scene.faults.strike("storage_full", site, 0)
        scene.wait(saved_s + 1)
        scene.ask(api.Steer(action="checkpoint", ids=[job]))
        scene.until(lambda: scene.record(job).incarnation.counted_cut and not scene.record(job).wanted_cut)
        for site in "ab":
            scene.faults.strike("storage_full", site, 1000)
        scene.ask(api.Steer(action="checkpoint", ids=[job]))
        scene.until(lambda: scene.record(job).incarnation.lacked_bytes is not None)
        scene.wait(60)
        scene.kill_pilots()
    scene.wait(60)
    assert ("no room to save its work" in (scene.status(job).reason or "")) == waits
    assert scene.record(job).epoch == (3 if waits else 4)


def test_a_member_that_waits_for_room_leaves_its_turn_to_the_next(monkeypatch):
    spec = Wish.spec
    monkeypatch.setattr(Wish, "spec", lambda *given: replace(spec(*given), members_at_once=1))
    scene = Scene("ab", compute="b")
    scene.users.append(user := User(scene, "user0", [Wish(1, 3, checkpoint_every_s=1000)] * 2))
    scene.until(lambda: user.jobs)
    first, second = user.jobs
    for site in "ab":
        scene.faults.strike("storage_full", site, 250)
    for epoch in (1, 2, 3):
        scene.until(lambda: scene.record(first).epoch == epoch and scene.record(first).incarnation.lacked_bytes)  # noqa: B023
        scene.kill_pilots()
    scene.until(lambda: scene.record(second).incarnation, limit_s=60)
    scene.settle()
    assert [scene.status(job).state for job in user.jobs] == ["completed"] * 2


def test_room_that_is_freed_before_the_third_pilot_is_written_off_is_enough():
    scene = Scene("ab", compute="b")
    job = scene.submit(ranks=1, steps=3, checkpoint_every_s=1000)
    for site in "ab":
        scene.faults.strike("storage_full", site, 1000)
    for epoch in (1, 2, 3):
        scene.until(lambda: scene.record(job).epoch == epoch and scene.record(job).incarnation.lacked_bytes)  # noqa: B023
        if epoch == 3:
            scene.wait(1)
            scene.faults.strike("agent_crash", "b", 30)
        scene.kill_pilots()
    for site in "ab":
        scene.faults.strike("storage_full", site, 0)
    scene.until(lambda: scene.record(job).outcome == "completed")


@pytest.mark.parametrize("step_s", [3600, 0, -3600])
@pytest.mark.parametrize("also", [None, "the agent restarts", "the pilot ends meanwhile"])
def test_a_step_of_the_clock_before_a_restart_is_not_billed(step_s, also):
    scene = Scene("ab", compute="b", budget_slot_hours=0.5)
    job = scene.submit(ranks=2, steps=10_000)
    scene.until_checkpoints(job, 8)
    scene.replicas[0].host.wall_offset_s += step_s
    scene.faults.strike("coordinator_crash", "a", 40)
    if also == "the agent restarts":
        scene.faults.strike("agent_crash", "b", 20)
    scene.wait(5 if also == "the pilot ends meanwhile" else 70)
    scene.kill_pilots()
    alive_s = scene.kernel.now_s
    scene.until(lambda: scene.record(job).incarnation.resume, step_s=0.5)
    first = scene.ask(api.GetPilots(include_ended=True))[0]
    (billed,) = scene.ask(api.GetAccounts())
    least_s = alive_s - (50 if step_s < 0 else 25)  # a step back hides the outage
    assert least_s < billed.slot_hours * 3600 / 2 < alive_s + 25
    assert least_s < first.ended_at - first.started_at < alive_s + 25


def test_nor_is_one_that_two_terms_pass_over_before_the_agent_is_heard():
    scene = Scene("ab", compute="b", budget_slot_hours=0.5)
    job = scene.submit(ranks=2, steps=10_000)
    scene.until_checkpoints(job, 2)
    scene.replicas[0].host.wall_offset_s += 3600
    scene.faults.strike("agent_crash", "b", 16)
    for _ in range(2):
        scene.faults.strike("coordinator_crash", "a", 0.1)
        scene.wait(3)
    scene.wait(60)
    (billed,) = scene.ask(api.GetAccounts())
    assert billed.slot_hours * 3600 / 2 < scene.kernel.now_s and scene.status(job).state == "running"


@pytest.mark.parametrize("is_edited", [False, True])
def test_a_pilot_from_before_an_edit_of_its_provider_sets_no_ceiling_on_memory(is_edited):
    scene = Scene("ab", compute="b")
    scene.until_checkpoints(scene.submit(steps=10_000), 1)
    records = dict(scene.control.records)
    (name,) = scene.replicas[0].state.tables.pilots
    pilot = copy.deepcopy(scene.replicas[0].state.tables.pilots[name])
    pilot.news.nodes[0].memory_bytes = 1 << 30
    records[f"{scene.replicas[0].state.tables.pilots.name}/{name}"] = encode(pilot)
    if is_edited:
        scene.deployment.sites["b"].provider.poll_s += 1
    context = Coordinator(scene.deployment, 9, records, 0.0, scene.replicas[0].state.context.unix_s).context
    assert context.scheduler.state.sites["b"].node_memory_bytes == (math.inf if is_edited else 1 << 30)


@pytest.mark.parametrize("shortened_by", ["its estimate", "the queue"])
def test_while_no_cut_can_count_a_job_that_loses_its_pilot_runs_on_the_next(shortened_by, monkeypatch):
    scene = Scene("ab", compute="a", wall_limit_s=43200.0, notice_s=20.0, node_limit=1)
    queue, submit = scene.queues["a"], scene.queues["a"].submit
    job = scene.submit(steps=10_000, checkpoint_every_s=1e6)
    scene.until(lambda: scene.record(job).incarnation and scene.record(job).ranks == "running")
    if shortened_by == "the queue":
        monkeypatch.setattr(queue, "submit", lambda request: submit(replace(request, wall_s=7200.0)))
    scene.replicas[0].state.context.scheduler.state.jobs[job].spec.time_s = 3600.0
    scene.faults.strike("storage_down", "b", 1000)
    scene.wait(15)
    queue.preempt(queue.running[0], "preempted", 20.0)
    scene.wait(200)
    assert [each.request.id for each in queue.allocations] == ["t1-2"] and scene.record(job).epoch == 2
