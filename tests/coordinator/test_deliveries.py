"""The coordinator's side of `--deliver`, in the deterministic simulation. The destinations are made up."""

import asyncio
import itertools

import msgspec
import pytest

from tests.coordinator.test_branches import OWNER, request_for
from tests.simulation.users import Wish
from tests.support.scene import Scene
from towline.coordinator.state.core import Coordinator
from towline.coordinator.state.delivery.delivery_pace import DeliveryPace
from towline.coordinator.state.storage.retention import Retention
from towline.protocol import api, waits
from towline.protocol.base import Refusal
from towline.protocol.delivery import Delivered
from towline.protocol.identity import Identity
from towline.protocol.jobs import Delivery
from towline.protocol.levels import LEVEL
from towline.store.admin import StoreAdmin
from towline.store.client import StoreClient


class DeliveringScene(Scene):
    def __init__(self, monkeypatch):
        super().__init__(replicas=3)
        self.rounds, self.problem, self.is_hung, self.share_stored = [], None, False, 0.0

        async def deliver(_, order):
            self.rounds.append(order)
            while self.is_hung:
                await asyncio.sleep(0.1)
            return Delivered(problem=self.problem)

        async def list_delivered(*_):
            return []

        async def usage(*arguments, plain=StoreAdmin.usage):
            figures = await plain(*arguments)
            if self.share_stored:
                figures.stored_bytes = int(figures.free_bytes * self.share_stored / (1 - self.share_stored))
            return figures

        def spec(wish, inputs, plain=Wish.spec):
            deliveries = [Delivery(pattern="*.nc", site="a", directory="/there")]
            return msgspec.structs.replace(plain(wish, inputs), deliveries=deliveries)

        self.deployment.sites["a"].deliver_roots = ["/there"]
        monkeypatch.setattr(StoreAdmin, "deliver", deliver)
        monkeypatch.setattr(StoreAdmin, "usage", usage)
        monkeypatch.setattr(StoreClient, "list_delivered", list_delivered)
        monkeypatch.setattr(DeliveryPace, "_terms", lambda *_: None)  # the simulated nodes have no files to drop
        monkeypatch.setattr(Wish, "spec", spec)

    def until_shown(self, job, state):
        self.until(lambda: self.status(job).state == state, step_s=0.5)

    def hold(self, job):
        self.ask(api.Steer(action="hold", ids=[job]))
        self.until(lambda: not (self.record(job).holds_slots or self.record(job).candidates))

    def next_round(self, job):
        count = len(self.rounds)
        self.until(lambda: any(each.target.job == job for each in self.rounds[count:]))
        return next(each for each in self.rounds[count:] if each.target.job == job)


@pytest.fixture
def scene(monkeypatch):
    return DeliveringScene(monkeypatch)


@pytest.mark.parametrize(
    ("stage", "problem", "new_leader"),
    list(itertools.product(["running", "held", "exited"], [None, "it is full"], [False, True])),
)
def test_a_cancelled_job_ends_from_every_stage(scene, stage, problem, new_leader):
    scene.until_checkpoints(job := scene.submit(steps=30 if stage == "exited" else 500), 1)
    scene.is_hung = stage == "exited"
    if stage == "held":
        scene.hold(job), scene.wait(5)
    scene.until(lambda: stage != "exited" or scene.record(job).exit or scene.record(job).outcome)
    scene.users[0].cancel(job), scene.wait(5)
    if new_leader:
        scene.elect(force=True), scene.wait(3)
    scene.problem, scene.is_hung = problem, False
    scene.until_shown(job, "completed" if stage == "exited" else "cancelled")
    assert scene.record(job).delivery.stage == ("given up" if problem and stage == "exited" else "shown")


def test_no_job_is_placed_for_a_stuck_destination_while_the_stores_are_two_thirds_full(scene):
    scene.share_stored = 0.7
    scene.until_shown(first := scene.submit(steps=100), "completed")
    [job] = scene.ask(api.Rerun(key="stuck", ids=[first]), OWNER)
    scene.problem = "it is full"
    scene.until(lambda: scene.record(job).delivery.problem)
    scene.kill_pilots(), scene.elect(force=True), scene.wait(3)
    scene.until(lambda: isinstance(scene.status(job).cause, waits.AwaitsDelivery), step_s=0.5)
    [other] = scene.ask(api.Rerun(key="other", ids=[first]), OWNER)
    scene.wait(30)
    assert [len(scene.record(each).incarnations) for each in (job, other)] == [1, 0]
    assert scene.status(other).cause == waits.AwaitsDelivery("it is full", job)
    scene.problem = None
    scene.until_shown(job, "completed"), scene.until_shown(other, "completed")


def test_a_loan_seals_and_only_the_users_own_rerun_gets_the_jobs_owner(scene):
    scene.until_checkpoints(job := scene.submit(steps=150), 1)
    first = scene.next_round(job)
    scene.ask(request_for(scene, job), OWNER)
    assert (first.seals, scene.next_round(job).seals) == (0, 1)
    scene.users[0].cancel(job), scene.until_shown(job, "cancelled")
    with pytest.raises(Refusal, match="only user0 can rerun"):
        scene.ask(api.Rerun(key="admin's", ids=[job]))
    [again] = scene.ask(api.Rerun(key="again", ids=[job]), OWNER)
    assert scene.next_round(again).target.owner == first.target.owner


def test_a_checkpoint_that_is_being_fetched_stays_readable(scene):
    scene.until_checkpoints(job := scene.submit(steps=500), 1)
    scene.ask(api.Pin(id=job, root=(root := scene.record(job).kept[-1].root), for_s=600), OWNER)
    scene.until(lambda: not scene.record(job).number_of(root))
    assert root in [each.root for each in scene.next_round(job).roots]


@pytest.mark.parametrize(("fault", "new_leader"), list(itertools.product(["problem", "is_hung"], [False, True])))
def test_a_job_completes_while_its_destination_cannot_be_cleared_up_and_that_is_done_later(scene, fault, new_leader):
    class Rounds(list):
        def append(self, order):
            if order.closes and not any(each.closes for each in self):
                setattr(scene, fault, "it is down")
            super().append(order)

    scene.rounds = Rounds()
    scene.until_shown(job := scene.submit(steps=5), "completed")
    shown = scene.status(job)
    if new_leader:
        scene.elect(force=True)
    scene.wait(200)
    scene.problem, scene.is_hung, tries = None, False, sum(each.closes for each in scene.rounds)
    scene.wait(30)
    assert fault == "is_hung" or sum(each.closes for each in scene.rounds) == tries + 1
    assert tries > new_leader
    count = len(scene.rounds)
    scene.elect(force=True), scene.wait(100)
    assert (scene.rounds[-1].closes, scene.rounds[-1].seals, len(scene.rounds)) == (True, 0, count)
    assert (scene.status(job).reason, scene.status(job).snapshot) == (shown.reason, shown.snapshot)


@pytest.mark.parametrize("new_leader", [False, True])
def test_a_delivery_that_a_cancel_has_given_up_is_still_cleared_up(scene, new_leader):
    scene.problem = "it is down"
    job = scene.submit(steps=5)
    scene.until(lambda: scene.record(job).outcome)
    scene.users[0].cancel(job), scene.until_shown(job, "completed")
    shown = scene.status(job)
    scene.rounds.clear()
    if new_leader:
        scene.elect(force=True)
    scene.wait(60)
    scene.problem, tries = None, len(scene.rounds)
    scene.wait(100)
    assert [each.closes for each in scene.rounds] == [True] * (tries + 1)
    assert "it is down" in shown.reason
    assert (scene.status(job).reason, scene.status(job).snapshot) == (shown.reason, shown.snapshot)


def test_a_delivery_gives_way_to_later_jobs_once_they_may_have_started(scene):
    scene.problem = "it is full"
    scene.until_checkpoints(job := scene.submit(steps=500), 1)
    assert scene.next_round(job).later_jobs == 0
    scene.users[0].cancel(job), scene.until_shown(job, "cancelled")
    assert scene.next_round(job).later_jobs == int(job) + 1


def test_a_job_that_a_script_submits_is_not_taken_for_its_like_in_another_deployment(scene):
    scene.until_shown(caller := scene.submit(steps=3), "completed")
    owners = set()
    for later_s in (1, 2):
        unix_s = scene.find_leader(None).state.context.unix_s + later_s
        state = Coordinator(scene.deployment, 9, scene.control.records, 0.0, unix_s)
        [leg] = state._submissions.add_for(state.tables.jobs[caller], 0, [state.tables.specs[caller]])
        owners.add(state.deliveries.owner(state.tables.jobs[leg]))
    assert len(owners) == 2


def test_a_job_yields_only_to_a_rerun_that_the_coordinator_knows(scene, monkeypatch):
    scene.until_shown(first := scene.submit(steps=150), "completed")
    job, later = (scene.ask(api.Rerun(key=key, ids=[first]), OWNER)[0] for key in "ab")
    for other, lost in ((int(later), []), (99, [99])):

        async def deliver(_, order, other=other):
            scene.rounds.append(order)
            return Delivered(problem="overtaken", overtaken_by=other) if order.target.job == job else Delivered()

        monkeypatch.setattr(StoreAdmin, "deliver", deliver)
        scene.next_round(job)
        assert scene.next_round(job).lost_tries == lost


def test_a_pause_for_delivery_is_no_run_time(scene, monkeypatch):
    scene.until_shown(first := scene.submit(steps=100), "completed")
    [job] = scene.ask(api.Rerun(key="limited", ids=[first], max_time_s=20.0), OWNER)
    scene.until_shown(job, "running")
    monkeypatch.setattr(DeliveryPace, "holds_ranks", lambda *_: True)
    scene.wait(40)
    assert scene.status(job).state == "paused" and scene.record(job).run_s < 5


@pytest.mark.parametrize("is_old", [False, True])
def test_a_round_names_the_jobs_whose_ledgers_an_earlier_release_has_deleted(scene, monkeypatch, is_old):
    with monkeypatch.context() as earlier:
        earlier.setattr("towline.coordinator.state.submissions.LEVEL", LEVEL - is_old)
        scene.until_shown(job := scene.submit(steps=3), "completed")
    scene.elect(force=True), scene.wait(3)
    [rerun] = scene.ask(api.Rerun(key="again", ids=[job]), Identity("user", scene.record(job).user))
    named = [(each.output.root, each.is_repeated) for each in scene.next_round(rerun).unlisted]
    assert named == [(scene.record(job).output, True)] * is_old


@pytest.mark.parametrize(("for_s", "roots"), [(0.0, 1), (600.0, 2)])
def test_the_last_round_keeps_nothing_for_a_reader_who_has_just_finished(monkeypatch, for_s, roots):
    monkeypatch.setattr(Retention, "tick", lambda _: None)  # which would drop the pin a moment later
    scene = DeliveringScene(monkeypatch)
    scene.until_checkpoints(job := scene.submit(), 1)
    scene.ask(api.Pin(id=job, root=scene.record(job).kept[-1].root, for_s=for_s, reader="ls"))
    scene.until_shown(job, "completed")
    assert {len(each.roots) for each in scene.rounds if each.closes} == {roots}


def test_only_a_rerun_that_is_made_ends_a_failed_jobs_delivery(scene):
    scene.problem = "a file is in the way"
    scene.until_shown(job := scene.submit(steps=10, fails_at=5), "failed")
    with pytest.raises(Refusal, match="memory"):
        scene.ask(api.Rerun(key="refused", ids=[job], memory_per_rank_bytes=-1), OWNER)
    assert scene.record(job).delivery.stage == "shown"
    scene.ask(api.Rerun(key="again", ids=[job]), OWNER)
    assert scene.record(job).delivery.stage == "given up"
