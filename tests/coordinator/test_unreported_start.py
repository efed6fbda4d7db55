"""Ranks may have run for the length of an outage before the report of their start gets through."""

import pytest

from tests.support.scene import Scene


@pytest.mark.parametrize("fault", ["coordinator_crash", "site_cut_off"])
def test_a_job_is_saved_if_its_pilots_notice_is_heard_before_its_start(fault):
    scene = Scene("abc", compute="b", notice_s=60)
    job = scene.submit(ranks=2, steps=200, checkpoint_every_s=1000)
    scene.until(lambda: scene.gangs, step_s=0.002)
    scene.faults.strike(fault, "a" if fault == "coordinator_crash" else "b", 20)
    scene.wait(15)
    assert scene.record(job).ranks == "starting" and scene.gangs[0].steps
    for allocation in list(scene.queues["b"].running):
        scene.queues["b"].preempt(allocation, "preempted", 60)
    scene.until(lambda: len(scene.record(job).incarnations) > 1)
    assert scene.record(job).incarnations[-1].resumed_from == 1
