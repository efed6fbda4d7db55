"""A new leader serves before it has looked at a long queue, and long answers take turns with other work."""

import pytest
from msgspec.structs import replace

from tests.support.scene import ADMIN, Scene
from towline.coordinator.state import timelines
from towline.coordinator.state.core import Coordinator
from towline.coordinator.state.lifecycle import Lifecycle
from towline.coordinator.state.sizes import SIZES
from towline.coordinator.state.turns import Unfinished, at_once
from towline.protocol import api
from towline.protocol.base import Refusal
from towline.protocol.identity import Identity
from towline.scheduler.core import Scheduler
from towline.scheduler.events import JobBlocked, JobSubmitted

QUEUED = 3 * SIZES.jobs_per_turn
LAST = str(2 + QUEUED)


@pytest.fixture(scope="module")
def past():
    """Job 1 has completed, and job 2 runs. A long queue waits for both, or all but its last job for job 2 alone."""
    scene = Scene("ab", compute="b")
    scene.submit(steps=3)
    scene.settle()
    scene.until_checkpoints(scene.submit(steps=1000), 1)
    specs = [replace(scene.users[0].specs[0], member=member, needs=["2"]) for member in range(QUEUED)]
    specs[-1].needs = ["1", "2"]
    scene.ask(api.Submit(key="queue", specs=specs, uploaded_to="a"))
    return scene.deployment, scene.control.records, scene.find_leader(None).state.context.unix_s


def take_over(past):
    deployment, records, unix_s = past
    state = Coordinator(deployment, 9, records, 0.0, unix_s + 1)
    state._rollback._is_vouched_for = True
    return state


def commit(state):
    state.committed_statuses.publish(state.seal())


def test_leases_and_statuses_come_before_the_queue_and_plans_after_it(past, monkeypatch):
    told, planned_after, tell = [], [], Scheduler.tell
    monkeypatch.setattr(Scheduler, "tell", lambda self, now_s, event: told.append(event) or tell(self, now_s, event))
    monkeypatch.setattr(Scheduler, "decide", lambda *_: planned_after.append(len(introduced())) or [])

    def introduced():
        return [int(event.job) for event in told if isinstance(event, JobSubmitted)]

    state = take_over(past)
    assert [each.job for each in state.renew(Identity("agent", "0", "b")).incarnations] == ["2"]
    assert "reading the queue" in state.ask(ADMIN, api.GetJobs(ids=[LAST]))[0].reason
    assert len(introduced()) == 1 + SIZES.jobs_per_turn

    state.at(state.context.timing.first_plan_s).ask(ADMIN, api.Steer(action="hold", ids=[LAST]))
    state.ask(ADMIN, api.Cancel(ids=[str(QUEUED)]))
    while not planned_after:
        commit(state)
    assert introduced() == [job for job in range(2, 3 + QUEUED) if job != QUEUED] and planned_after == [QUEUED]
    newest = next(event for event in reversed(told) if getattr(event, "job", "") == LAST)
    assert isinstance(newest, JobBlocked) and "held" in newest.reason


def test_running_jobs_are_checkpointed_while_a_new_leader_reads_the_queue(monkeypatch):
    scene = Scene("ab", compute="b")
    scene.until_checkpoints(job := scene.submit(steps=1000), 1)
    scene.kernel.sizes = {"jobs_per_turn": 0}
    scene.ask(api.Submit(key="queue", specs=[replace(scene.users[0].specs[0], needs=[job])], uploaded_to="a"))

    def get_no_further(lifecycle):
        lifecycle._context.due[job] = None
        return False

    monkeypatch.setattr(Lifecycle, "take_turn", get_no_further)
    scene.faults.strike("coordinator_crash", "a", 1)
    scene.wait(15)
    scene.until_checkpoints(job, len(scene.record(job).checkpoints) + 2)
    assert scene.find_leader(None).state.context.unintroduced


def test_a_job_cannot_be_removed_while_one_that_the_new_leader_has_yet_to_look_at_needs_it(past):
    state = take_over(past)
    with pytest.raises(Refusal, match=f"job {LAST} must first start from it"):
        state.ask(ADMIN, api.Remove(ids=["1"]))
    state.ask(ADMIN, api.Cancel(ids=[LAST]))
    commit(state)
    state.ask(ADMIN, api.Remove(ids=["1"]))


def test_a_change_to_a_queued_or_ended_job_is_not_shown_before_its_commit(past):
    state = take_over(past)
    for change, job, shown in ((api.Cancel, LAST, "queued"), (api.Remove, "1", "completed")):
        state.ask(ADMIN, change(ids=[job]))
        batch = state.seal()
        assert state.ask(ADMIN, api.GetJobs(ids=[job]))[0].state == shown
        state.committed_statuses.publish(batch)
    assert [job.state for job in state.ask(ADMIN, api.GetJobs(ids=["1", LAST], missing_ok=True))] == ["cancelled"]


def test_jobs_that_wait_for_others_cost_nothing_as_time_passes(past, monkeypatch):
    state, looked_at = take_over(past), set()
    for _ in range(4):
        commit(state)
    monkeypatch.setattr(Lifecycle, "_act", lambda _, job: looked_at.add(job.id))
    commit(state.at(2.0))
    assert looked_at == {"2"}


def test_a_job_that_is_removed_during_a_long_answer_is_left_out_or_reported(past):
    state, ids = take_over(past), [str(job) for job in range(int(LAST), 0, -1)]
    requests = api.GetJobs(after=0), api.AwaitChange(ids=ids, removed_ok=True), api.GetJobs(ids=ids)
    page, changes, named = answers = [state.ask(ADMIN, request) for request in requests]
    assert all(isinstance(answer, Unfinished) for answer in answers)
    for request in (api.Cancel(ids=[LAST]), api.Remove(ids=["1", LAST])):
        state.ask(ADMIN, request)
        commit(state)
    assert at_once(page.turns)[-1].id == ids[1]
    assert at_once(changes.turns).removed.keys() == {"1", LAST}
    with pytest.raises(Refusal, match="you have no job"):
        at_once(named.turns)


def test_the_timeline_of_very_many_jobs_has_those_that_run_and_says_that_it_is_a_part(past, monkeypatch):
    assert len(at_once(take_over(past).ask(ADMIN, api.GetTimeline()).turns).ensembles) == 1
    monkeypatch.setattr(timelines, "MAX_TIMELINE_JOBS", 4)
    timeline = at_once(take_over(past).ask(ADMIN, api.GetTimeline()).turns)
    assert [job.id for job in timeline.jobs] == ["1", "2", "3", "4"] and not timeline.ensembles
    assert timeline.title == f"scene (4 of {LAST} jobs)"
