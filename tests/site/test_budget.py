"""A site keeps to its budget while no leader can watch it."""

import pytest

from tests.simulation.users import User, Wish
from tests.support.agent_rig import RUN, TIMING, Rig
from tests.support.scene import Scene
from towline.protocol.deployment import SiteConfig
from towline.protocol.pilot import Release

BUDGET_SLOT_S = 400


@pytest.mark.parametrize(
    "faults",
    [
        [("site_cut_off", "b", 300)],
        [("coordinator_crash", "a", 300)],
        [("coordinator_crash", "a", 300), ("agent_crash", "b", 5)],
    ],
    ids=["cut off", "no coordinator", "the agent restarts"],
)
def test_pilots_end_with_the_budget_and_none_follows(faults):
    scene = Scene("ab", compute="b", budget_slot_hours=BUDGET_SLOT_S / 3600)
    scene.users.append(user := User(scene, "user0", [Wish(4, 10_000, checkpoint_every_s=3)]))
    spent = scene.slot_s_granted("b", 20)
    kept = scene.record(user.jobs[0]).kept[-1]
    for fault in faults:
        scene.faults.strike(*fault)
    spent += scene.slot_s_granted("b", 400)
    assert 0.9 * BUDGET_SLOT_S < spent <= BUDGET_SLOT_S
    assert "has spent its budget" in scene.status(user.jobs[0]).reason
    assert scene.record(user.jobs[0]).kept[-1].number >= kept.number


def test_proxies_with_no_agent_end_with_the_budget():
    scene = Scene("ab", compute="b", budget_slot_hours=BUDGET_SLOT_S / 3600)
    scene.users.append(User(scene, "user0", [Wish(4, 10_000)]))
    spent = scene.slot_s_granted("b", 20)
    scene.faults.strike("agent_crash", "b", 300)
    assert 0.9 * BUDGET_SLOT_S < spent + scene.slot_s_granted("b", 250) <= BUDGET_SLOT_S


def test_a_pilot_that_starts_while_no_agent_runs_does_not_wait_long_at_the_budgets_cost():
    scene = Scene("ab", compute="b", budget_slot_hours=300 / 3600, queue_wait_s=20.0)
    scene.submit(ranks=4)
    scene.until(lambda: scene.queues["b"].allocations)
    scene.faults.strike("agent_crash", "b", 300)
    assert 0 < scene.slot_s_granted("b", 250) <= 300


def test_an_outage_that_the_budget_outlasts_costs_no_restart():
    scene = Scene("ab", compute="b", budget_slot_hours=BUDGET_SLOT_S / 3600)
    job = scene.submit(ranks=2, steps=40)
    scene.until_checkpoints(job, 1)
    scene.faults.strike("coordinator_crash", "a", 60)
    scene.until(lambda: scene.record(job).outcome == "completed")
    assert scene.record(job).epoch == 1


@pytest.mark.parametrize("budget_slot_hours", [None, 1000])
def test_an_agent_that_has_never_been_told_the_budget_keeps_only_pilots_with_jobs(budget_slot_hours):
    rig = Rig()
    rig.run_pilot("idle")
    rig.run_pilot("busy")
    rig.launch(RUN, ("busy", 0))
    rig.start()
    rig.state.budget.limits = SiteConfig(budget_slot_hours=budget_slot_hours)
    rig.join(("idle", 0))
    rig.join(("busy", 0), incarnations=[RUN])
    rig.advance(TIMING.patience_s + 1)
    assert (Release() in rig.inbox(("idle", 0))) == bool(budget_slot_hours)
    assert Release() not in rig.inbox(("busy", 0))


def test_a_new_leader_bills_all_that_the_agent_saw_its_pilot_spend():
    scene = Scene("ab", compute="b", budget_slot_hours=BUDGET_SLOT_S / 3600)
    scene.users.append(User(scene, "user0", [Wish(4, 10_000)]))
    spent = scene.slot_s_granted("b", 20)
    scene.faults.strike("site_cut_off", "b", 150)
    scene.faults.strike("coordinator_crash", "a", 1)
    spent += scene.slot_s_granted("b", 200)
    scene.faults.strike("coordinator_crash", "a", 1)
    assert 0.9 * BUDGET_SLOT_S < spent + scene.slot_s_granted("b", 200) <= BUDGET_SLOT_S
