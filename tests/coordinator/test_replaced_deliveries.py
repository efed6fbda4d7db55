"""Whose delivered files the rerun of a leg may replace. Job 1 has submitted job 2, and so on up to job 4."""

import pytest
from msgspec.structs import replace

from tests.coordinator.test_branches import OWNER
from tests.coordinator.test_deliveries import DeliveringScene
from towline.coordinator.state.chains.dependencies import Dependencies
from towline.coordinator.state.lifecycle import Lifecycle
from towline.protocol import api, orders
from towline.protocol.queue_calls import CALLER, SubmitCall, alias_of, pack
from towline.protocol.queue_job import QueueJob
from towline.protocol.steps import numbers_in


@pytest.fixture
def scene(monkeypatch):
    scene, report = DeliveringScene(monkeypatch), Lifecycle.report

    def report_with_call(self, site, agent, news):
        if isinstance(news, orders.Exited) and int(caller := news.incarnation.job) < 4:
            queue = QueueJob(queue="slurm", alias=alias_of(caller, 0), follows={CALLER: "any"})
            news = replace(news, calls=[pack(SubmitCall(spec=replace(scene.users[0].specs[0], queue=queue)), [])])
        report(self, site, agent, news)

    def gather_nothing(self, job, _):
        self._release(job, self._context.tables.specs[job.id].inputs)

    monkeypatch.setattr(Lifecycle, "report", report_with_call)
    monkeypatch.setattr(Dependencies, "_gather", gather_nothing)
    scene.until_shown(scene.submit(steps=3), "completed")
    for job in "234":
        scene.until_shown(job, "completed")
    return scene


def remove(scene, *jobs):
    scene.removed.update(jobs)
    scene.users = [user for user in scene.users if scene.removed.isdisjoint(user.jobs)]
    scene.ask(api.Remove(ids=list(jobs)))


def rerun(scene, job):
    [again] = scene.ask(api.Rerun(key=f"again {job}", ids=[job]), OWNER)
    return again


def replaced_by_rerun(scene, job):
    return numbers_in(scene.next_round(rerun(scene, job)).replaces)


@pytest.mark.parametrize("removals", ["", "2", "4", "2 3", "3 2", "32", "234"])
def test_removed_legs_and_those_after_them_still_count(scene, removals):
    for ids in removals.split():
        remove(scene, *ids)
    scene.elect(force=True), scene.wait(3)
    assert replaced_by_rerun(scene, "1") == [1, 2, 3, 4]


def test_the_tries_of_a_removed_leg_count_and_other_jobs_do_not(scene):
    scene.until_shown(stranger := scene.submit(steps=3), "completed")
    scene.until_shown(again := rerun(scene, "4"), "completed")
    remove(scene, "2", "4", again, stranger)
    assert replaced_by_rerun(scene, "3") == [3, 4, int(again)]
