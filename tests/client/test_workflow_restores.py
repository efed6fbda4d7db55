"""The stand-ins' ledger outlives a restore, after which jobs run again and ids may come again."""

import contextlib
import random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.client.test_workflow_queue import World
from tests.support.call_statuses import called_as
from towline.client.workflows import queue
from towline.protocol.jobs import ENDED, JobSpec, Program
from towline.protocol.queue_calls import alias_of
from towline.protocol.queue_job import QueueJob


class Restorable(World):
    def __init__(self, top):
        super().__init__(top)
        self.now, self.next_id, self.signalled = 1.0, 2, []
        self.add("running").submitted_at = self.now
        self.first = replace(self.statuses["1"])

    def jobs(self, ids=(), after="0", unended=False, **_):
        ids = ids or [id for id in sorted(self.statuses, key=int) if int(id) > int(after)]
        return [replace(job) for job in super().jobs(ids) if not (unended and job.state in ENDED)]

    def new_job(self, alias=""):
        id, self.next_id, self.now = str(self.next_id), self.next_id + 1, self.now + 1
        self.statuses[id] = replace(self.first, id=id, submitted_at=self.now, **called_as(alias))
        return id

    def end_leg(self, id):
        following = self.new_job(alias_of(id, 0))
        self.statuses[id].state, self.statuses[id].ended_at = "completed", self.now
        return following

    def restore(self, backup, skips_ids):
        self.statuses = {job.id: replace(job) for job in backup}
        self.next_id = self.next_id + 100 if skips_ids else int(backup[-1].id) + 1

    def submit_members(self, *_, **__):
        return [self.new_job()]

    def signal(self, ids, number):
        self.signalled += ids


@pytest.fixture
def world(tmp_path):
    return Restorable(tmp_path)


@pytest.mark.parametrize("skips_ids", [False, True])
@pytest.mark.parametrize("is_seen_running", [False, True])
def test_a_leg_that_runs_again_comes_back_again_and_its_chain_is_listed(world, skips_ids, is_seen_running):
    backup = world.jobs()
    world.end_leg("1")
    assert world.states == "COMPLETED RUNNING"
    world.restore(backup, skips_ids)
    assert not world.queue._is_settled("1", "ok")
    if is_seen_running:
        assert world("squeue -h -o %i") == "1"
    second = world.end_leg("1")
    assert world.states == "COMPLETED RUNNING" and world.returned == ["1", "1"]
    world("scancel --me")
    assert world.statuses[second].state == "cancelled"


def test_a_job_whose_cancellation_was_lost_can_be_cancelled_again(world):
    backup = world.jobs()
    world("scancel 1")
    world.restore(backup, True)
    world("scancel 1")
    assert world.statuses["1"].state == "cancelled"


def test_a_job_that_was_never_polled_is_not_taken_for_a_stranger(world, monkeypatch):
    spec = JobSpec(programs=[Program(ranks=1, argv=["a"], executable="a")], inputs="", queue=QueueJob(queue="slurm"))
    member = SimpleNamespace(spec=spec, needs=None, directory=world.top)
    call = SimpleNamespace(members=[member], needs=SimpleNamespace(left_out=[], status_file="", is_of_tool=False))
    monkeypatch.setattr(queue, "read_call", lambda *_: contextlib.nullcontext(call))
    backup, world.settings = world.jobs(), lambda: None
    world.home.authority = world.home.path / "authority"
    world.home.authority.touch()
    (lost,) = world.queue.submit([])
    world.restore(backup, False)
    assert world.new_job() == lost.id
    world("scancel -s USR1 2")
    world.end_leg("2")
    assert world.states == "RUNNING FAILED" and not world.returned and not world.signalled


def test_a_job_that_another_poll_has_just_ended_is_not_opened_again(world):
    def stale_jobs(*ids, **options):
        del world.jobs
        before, world.statuses["1"].state = world.jobs(*ids, **options), "completed"
        assert world.states == "COMPLETED"
        return before

    world.jobs = stale_jobs
    assert world.states == "COMPLETED" and world.returned == ["1"]


@pytest.mark.parametrize("seed", range(20))
def test_squeue_lists_the_running_leg_whatever_was_restored(world, seed):
    chance, backup, leg = random.Random(seed), world.jobs(), "1"
    for step in chance.choices(["end", "poll", "back up", "restore"], [4, 3, 1, 2], k=30):
        if step == "end":
            leg = world.end_leg(leg)
        elif step == "back up":
            backup = world.jobs()
        elif step == "restore":
            world.restore(backup, chance.random() < 0.5)
            leg = backup[-1].id
        else:
            assert world("squeue -h -o %i") == (world.statuses[leg].alias or leg)
            for job in world.jobs()[:-1]:
                entry = world.queue.ledger.get(job.id)
                assert (entry.state, entry.job_ended_at) == ("COMPLETED", job.ended_at)
