"""What a job's status says of its time and its last output, through faults whose cost the test knows."""

import contextlib

import pytest
from msgspec.structs import replace

from tests.simulation.world import TIMING
from tests.support.scene import Scene
from towline.coordinator.state.machine import timesheets
from towline.protocol import api, orders
from towline.protocol.base import Refusal
from towline.protocol.causes import NetworkFault, Node, NodeFault
from towline.protocol.identity import Identity
from towline.protocol.jobs import JobSpec
from towline.protocol.progress import PrintedLine
from towline.protocol.site import SiteNews

PATIENT = replace(TIMING, patience_s=200.0)


def spent(scene, job):
    """Each look checks that the parts add up to the job's age."""
    status, now = scene.status(job), scene.ask(api.GetTimeline())
    age_s, parts = (status.ended_at or now.origin + now.now_s) - status.submitted_at, status.spent
    assert parts.work_s + sum(parts.lost_s.values()) == pytest.approx(parts.age_s)
    assert parts.age_s == pytest.approx(age_s, abs=1e-3 if status.ended_at else 1)
    assert min(parts.work_s, *parts.lost_s.values()) >= 0
    return parts


def running(scene, **wish):
    job = scene.submit(**{"steps": 1000, "checkpoint_every_s": 1e4} | wish)
    scene.until(lambda: scene.record(job).ranks == "running")
    return job


def report(scene, job, kind, **fields):
    news = SiteNews(reports=[kind(incarnation=scene.record(job).incarnation.id, **fields)])
    scene.find_leader(None).state.news(Identity("agent", "0", scene.site_of(job)), news)


def lines(scene, job, *kinds):
    return [line for line in scene.ask(api.GetStory(id=job)) if line.kind in kinds]


def test_moves_change_the_time_lost_and_hardly_the_work():
    ends = []
    for wall_limit_s in (1e4, 60.0):
        scene = Scene(wall_limit_s=wall_limit_s)
        job = running(scene, steps=200)
        scene.until(lambda: spent(scene, job).now is None, limit_s=2000, step_s=1)  # noqa: B023
        ends.append(scene.status(job))
    calm, moved = ends
    assert calm.moves == 0 < moved.moves == len(moved.incarnations) - 1
    assert moved.spent.work_s == pytest.approx(calm.spent.work_s, rel=0.1)
    assert moved.spent.lost_s["saving"] > calm.spent.lost_s["saving"] and "redone" not in moved.spent.lost_s


def test_the_work_since_the_checkpoint_is_lost_with_the_pilot():
    scene = Scene(queue_wait_s=30.0)
    job = running(scene)
    scene.wait(20)
    scene.ask(api.Steer(action="checkpoint", ids=[job]))
    scene.wait(30)
    scene.kill_pilots()
    for ranks in ("gone", "running"):
        scene.until(lambda: scene.record(job).ranks == ranks)  # noqa: B023
        assert spent(scene, job).work_s == pytest.approx(20, abs=3)
        assert 27 < spent(scene, job).lost_s["redone"] < 30 + 2 * TIMING.lease_s


@pytest.mark.parametrize("fails_over", [False, True])
def test_an_outage_is_told_and_booked_from_when_the_ranks_stopped(fails_over):
    scene = Scene(sites="abcd", compute="d", replicas=3, timing=PATIENT)
    job = running(scene)
    scene.wait(20)
    scene.faults.strike("site_cut_off", "d", 80)
    scene.wait(30)
    before = spent(scene, job)
    assert before.now == "outage" and before.now_for_s == pytest.approx(30 - PATIENT.lease_s, abs=3)
    if fails_over:
        scene.find_leader(None).host.crash()
    scene.wait(20)
    assert spent(scene, job).work_s == before.work_s
    scene.wait(60)
    paused, resumed = lines(scene, job, "paused", "resumed")
    assert paused.text == "d is out of reach" and spent(scene, job).now == "work"
    assert resumed.at - paused.at == pytest.approx(80, abs=PATIENT.lease_s + 1)
    assert spent(scene, job).lost_s["outage"] == pytest.approx(resumed.at - paused.at, abs=3)


def test_a_standstill_that_no_leader_saw_is_booked_too():
    scene = Scene(timing=PATIENT)
    job = running(scene)
    scene.wait(20)
    scene.find_leader(None).host.freeze(60)
    scene.wait(90)
    assert spent(scene, job).lost_s["outage"] == pytest.approx(60, abs=PATIENT.lease_s + 1)


def test_a_hold_and_a_deadlock_are_no_work():
    scene = Scene()
    job = running(scene)
    scene.wait(40)
    report(scene, job, orders.Stuck, is_stuck=True, for_s=10.0)
    scene.wait(5)
    assert spent(scene, job).now == "stuck" and spent(scene, job).lost_s["stuck"] == pytest.approx(15, abs=1)
    report(scene, job, orders.Stuck, is_stuck=False)
    scene.ask(api.Steer(action="hold", ids=[job]))
    scene.wait(100)
    assert spent(scene, job).now == "held" and spent(scene, job).lost_s["held"] > 85
    assert spent(scene, job).work_s == pytest.approx(30, abs=3)


def test_the_last_line_is_its_owners_and_outlives_the_job_and_the_leader():
    scene = Scene(replicas=3)
    job = running(scene)
    scene.wait(20)
    line = PrintedLine(scene.record(job).incarnation.started_at + 5, "step 12")
    report(scene, job, orders.LastPrinted, line=line)
    assert scene.status(job).last_output.age_s == pytest.approx(15, abs=2) and scene.record(job).last_line is None
    assert scene.ask(api.GetTimeline(), Identity("user", "eve")).jobs == []
    with pytest.raises(Refusal, match="no job"):
        scene.ask(api.GetJobs(ids=[job]), Identity("user", "eve"))
    scene.ask(api.Cancel(ids=[job]))
    scene.until(lambda: scene.record(job).outcome)
    ended = scene.status(job)
    scene.find_leader(None).host.crash()
    scene.wait(30)
    assert scene.status(job) == ended and ended.last_output.text == "step 12"


def test_a_job_of_an_earlier_release_has_its_work_and_the_rest_unrecorded():
    scene = Scene()
    job = running(scene, steps=50)
    scene.until(lambda: scene.record(job).outcome)
    known, old = scene.status(job), replace(scene.record(job), timesheet=None)
    shown = timesheets.spent(old, JobSpec(programs=[], inputs=""), known.ended_at, has_ended=True)
    assert shown.work_s == pytest.approx(known.spent.work_s, abs=5) and list(shown.lost_s) == ["unrecorded"]
    assert shown.age_s == pytest.approx(known.spent.age_s)


def test_a_broken_connection_is_explained_by_the_end_of_a_pilot_and_a_fault_names_its_node():
    scene = Scene()
    job = running(scene)
    node = scene.record(job).incarnation.nodes[0].name
    report(scene, job, orders.Broken, cause=NetworkFault("the connection has broken", node))
    scene.kill_pilots()
    scene.wait(60)
    (line,) = lines(scene, job, "explained")
    assert line.text.startswith(f"pilot {node.pilot} at {node.site} was lost")
    assert "node n17 of pilot p" in str(NodeFault("a rank is suspended", Node("a", "p", 0, "", "n17")))


def test_the_links_show_what_was_sent_just_before_a_failover():
    scene = Scene(replicas=3)
    scene.wait(3 * TIMING.traffic_sample_s + 1)
    job = scene.submit(steps=2)
    scene.find_leader(None).host.crash()
    scene.until(lambda: scene.record(job).outcome)
    scene.wait(200)
    samples = scene.find_leader(None).state.tables.traffic.values()
    drawn = sum(rate * each.length_s for each in samples for *_, rate in each.bytes_s)
    assert 0 < drawn == pytest.approx(sum(site.sent_bytes for site in scene.ask(api.GetSites())), rel=0.01)


def test_a_new_leader_does_not_take_a_site_that_is_cut_off_for_empty():
    scene = Scene(sites="abcd", replicas=3)
    scene.wait(30)
    scene.faults.strike("site_cut_off", "d", 100)
    scene.find_leader(None).host.crash()
    scene.wait(40)
    assert [site.name for site in scene.ask(api.GetSites()) if not site.is_storage_known] == ["d"]


def test_a_new_leader_knows_that_a_job_is_cut_off_and_what_it_last_printed():
    scene = Scene(sites="abcd", compute="d", replicas=3, timing=PATIENT)
    job = running(scene)
    report(scene, job, orders.LastPrinted, line=PrintedLine(scene.record(job).incarnation.started_at, "step 12"))
    scene.faults.strike("site_cut_off", "d", 100)
    scene.until(lambda: scene.status(job).state == "paused")
    scene.wait(5)
    scene.find_leader(None).host.crash()
    shown = set()
    for _ in range(30):
        with contextlib.suppress(Refusal):  # at first the leader waits for that site
            status = scene.status(job)
            shown.add((status.state, status.last_output and status.last_output.text))
        scene.wait(1)
    assert shown == {("paused", "step 12")}


def test_a_job_that_saved_itself_while_no_leader_saw_it_counts_that_outage_as_no_work():
    scene = Scene(compute="b", timing=PATIENT)
    job = running(scene)
    scene.wait(20)
    work_s = spent(scene, job).work_s
    scene.faults.strike("coordinator_crash", "b", 100)
    for allocation in list(scene.queues["b"].running):
        scene.queues["b"].preempt(allocation, "preempted", 3 * PATIENT.lease_s)
    scene.wait(110)
    scene.until(lambda: len(scene.record(job).incarnations) > 1, 600, step_s=0.5)
    assert "saved itself" in scene.story(job)
    assert spent(scene, job).work_s < work_s + 3 * PATIENT.lease_s + 10 and spent(scene, job).lost_s["outage"] > 60


@pytest.mark.parametrize("pause", ["outage", "hold"])
def test_a_pause_neither_ends_a_silence_nor_counts_in_it(pause):
    scene = Scene(sites="abcd", compute="d", replicas=3, timing=PATIENT)
    job = running(scene)
    scene.wait(50)
    report(scene, job, orders.LastPrinted, line=PrintedLine(scene.record(job).incarnation.started_at + 10, "polling"))
    if pause == "outage":
        scene.faults.strike("site_cut_off", "d", 60)
    else:
        scene.ask(api.Steer(action="hold", ids=[job]))
    scene.wait(60)
    scene.ask(api.Steer(action="release", ids=[job]))
    scene.until(lambda: spent(scene, job).now == "work")
    scene.wait(5)
    status = scene.status(job)
    assert status.last_output.age_s > 100 and status.spent.work_s < 70
    assert status.last_output.silent_s == pytest.approx(status.spent.work_s - 10, abs=2)


def test_a_jobs_times_do_not_fall_back_while_a_change_to_it_is_being_committed():
    scene = Scene()
    job = running(scene)
    report(scene, job, orders.LastPrinted, line=PrintedLine(scene.record(job).incarnation.started_at, "step 12"))
    scene.ask(api.Steer(action="checkpoint", ids=[job]))
    scene.wait(40)
    scene.status(job)
    state = scene.find_leader(None).state
    settled = state.committed_statuses._status(job)
    state.context.touch(job)
    shown = state.committed_statuses._status(job)
    assert not state.committed_statuses.is_settled(job) and settled.spent.work_s > 30
    for part, name in [("spent", "age_s"), ("spent", "work_s"), ("last_output", "age_s"), ("last_output", "silent_s")]:
        assert getattr(getattr(shown, part), name) == pytest.approx(getattr(getattr(settled, part), name), abs=0.01)
