"""A site keeps to its budget while no leader can watch it."""

import pytest
from msgspec.structs import replace

from tests.simulation.replicas import ControlStore
from tests.simulation.users import User, Wish
from tests.support.agent_rig import RUN, TIMING, Rig
from tests.support.scene import ADMIN, Scene
from towline.coordinator.state.core import Coordinator
from towline.protocol import api
from towline.protocol.base import Refusal
from towline.protocol.deployment import SiteConfig
from towline.protocol.identity import Identity
from towline.protocol.pilot import Release
from towline.protocol.site import SiteHello, SiteNews
from towline.site.pilot import Pilot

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


def counted_slot_s(scene):
    context = scene.replicas[0].state.context
    return 3600 * scene.deployment.sites["b"].budget_slot_hours - context.scheduler.budget_left_slot_s(
        context.now_s, "b"
    )


def spend_with_sightings(scene, for_s):
    spent, agent = 0.0, scene.agents["b"][0]
    for _ in range(for_s):
        spent += scene.slot_s_granted("b", 1)
        for pilot in scene.queues["b"].allocations:
            if any(node.host.up for node in pilot.nodes):
                agent.seen_at_s = agent.seen_at_s | {pilot.request.id: agent.host.now_s}
    return spent


def restart_agent(scene, after_s):
    agent = scene.agents["b"][0]
    agent.host.crash()
    scene.kernel.nature.after(after_s, lambda: agent.start(agent.saved[-1]))


@pytest.mark.parametrize("alone_s", [60, 80, 100])
def test_a_pilot_that_starts_while_no_agent_runs_keeps_to_the_budget(alone_s):
    scene = Scene("ab", compute="b", budget_slot_hours=400 / 3600, queue_wait_s=20.0, max_nodes_per_pilot=1)
    scene.submit(ranks=2, steps=10_000)
    spent = scene.slot_s_granted("b", alone_s)
    scene.users.append(User(scene, "second", [Wish(2, 10_000)]))
    for _ in range(30):
        spent += scene.slot_s_granted("b", int(len(scene.queues["b"].allocations) == 1))
    scene.faults.strike("agent_crash", "b", 300)
    assert spent + scene.slot_s_granted("b", 250) <= 400


def keeps_budget_with_a_late_pilot(left_slot_s, setup_s=0):
    scene = Scene("ab", compute="b", budget_slot_hours=800 / 3600, max_nodes_per_pilot=1)
    scene.submit(ranks=2, steps=10_000)
    spent, queue, waiting = scene.slot_s_granted("b", 60), scene.queues["b"], []
    start, queue._start = queue._start, waiting.append
    scene.users.append(User(scene, "second", [Wish(2, 10_000)]))
    spent += scene.slot_s_granted("b", int(800 - left_slot_s - spent) // 2)
    scene.agents["b"][0].host.crash()
    spent += scene.slot_s_granted("b", setup_s) + 2 * setup_s  # its slots are paid for before its proxy runs
    for allocation in waiting:
        start(allocation)
    assert len(queue.running) == 2
    return spent + scene.slot_s_granted("b", 200) <= 800


@pytest.mark.parametrize("left_slot_s", [130, 270])
def test_so_does_one_that_was_requested_while_much_was_left(left_slot_s):
    assert keeps_budget_with_a_late_pilot(left_slot_s)


def test_what_a_pilot_spends_while_its_agent_and_the_coordinator_are_both_down_is_counted():
    scene = Scene("ab", compute="b", budget_slot_hours=1600 / 3600)
    scene.submit(ranks=4, steps=10_000)
    spent = scene.slot_s_granted("b", 20)
    scene.faults.strike("coordinator_crash", "a", 200)
    restart_agent(scene, 150)
    assert 1200 < spent + spend_with_sightings(scene, 700) <= 1600


@pytest.mark.parametrize("has_sightings", [False, True])
@pytest.mark.parametrize("steps", [1, 10_000])
def test_a_site_whose_agent_was_down_is_billed_only_while_its_pilot_lived(has_sightings, steps):
    scene = Scene("ab", compute="b", budget_slot_hours=800 / 3600)
    job = scene.submit(ranks=2, steps=steps)
    scene.until(lambda: scene.record(job).checkpoints or scene.record(job).outcome)
    restart_agent(scene, 500)
    if has_sightings:
        spend_with_sightings(scene, 5)
        scene.kill_pilots()
    lived_s = scene.kernel.now_s + scene.deployment.timing.orphan_s * (not has_sightings)
    scene.wait(530)
    first = scene.ask(api.GetPilots(include_ended=True))[0]
    assert abs(first.ended_at - first.started_at - lived_s) < 15
    if not scene.record(job).outcome:  # the rest of the budget pays for only one node at a time
        scene.until_checkpoints(job, len(scene.record(job).checkpoints) + 5)
        scene.users[0].cancel(job)
    later = scene.submit(ranks=2, steps=1)
    scene.until(lambda: scene.record(later).outcome == "completed")


@pytest.mark.parametrize("pilot", ["ended long ago", "is cancelled", "runs on"])
def test_a_restore_bills_a_pilot_of_the_backup_once(pilot):
    scene = Scene("ab", compute="b", budget_slot_hours=10)
    scene.submit(ranks=4, steps=10_000)
    spent = scene.slot_s_granted("b", 100)
    backup = ControlStore(scene.control.term, scene.control.records)
    if pilot == "ended long ago":
        scene.ask(api.Drain(site="b", draining=True))
    spent += scene.slot_s_granted("b", 100)
    agent = scene.agents["b"][0].saved[-1]
    now_at = scene.replicas[0].state.context.unix_s + 50
    hello = SiteHello(pilots=[], incarnations=[], reports=[], highest_term=1, highest_epochs={}, seen_ago_s={})
    hello.highest_promise, hello.spent_slot_s, hello.spent_until_at = 10**6, agent.spent_slot_s, agent.spent_until_at
    hello.pilots = [Pilot.recall(known, agent.cpus, 0.0).news(0.0) for known in agent.pilots]
    for news in hello.pilots if pilot == "runs on" else ():  # its proxies have joined the new agent
        news.launched_ago_s = spent / 4 + 50
    identity = Identity("agent", "0", "b")

    state = Coordinator(scene.deployment, 2, backup.records, 0.0, now_at)
    with pytest.raises(Refusal, match="out of date"):
        state.hello(identity, hello)
    state.ask(ADMIN, api.AcceptLoss())
    records = {key: value for key, value in (backup.records | state.seal().changes).items() if value}
    state = Coordinator(scene.deployment, state.tables.meta.skipped_terms + 1, records, 0.0, now_at)
    state.hello(identity, hello)
    if pilot == "is cancelled":
        state.news(identity, SiteNews(pilots=[replace(each, state="ended", end="lost") for each in hello.pilots]))
    state.at(15.0).seal()
    assert state.renew(identity).spent_slot_s == pytest.approx(spent + 4 * 65 * (pilot == "runs on"), abs=4 * 15)


def set_budget(scene, slot_s):
    scene.replicas[0].host.crash()
    scene.deployment.sites["b"].budget_slot_hours = slot_s / 3600
    scene.replicas[0].start()


def test_a_budget_that_is_set_just_above_what_is_spent_still_lets_a_quick_cut_through():
    scene = Scene("ab", compute="b", budget_slot_hours=10)
    job = scene.submit(ranks=2, steps=10_000, checkpoint_every_s=1e6)
    scene.wait(100)
    set_budget(scene, counted_slot_s(scene) + 2 * 10)
    scene.until(lambda: not scene.record(job).holds_slots)
    scene.wait(20)
    assert scene.record(job).checkpoints


def test_the_proxies_of_an_overdrawn_site_outlast_a_restart_of_its_agent():
    rig = Rig()
    rig.state.budget.limits = limits = SiteConfig(budget_slot_hours=1)
    rig.run_pilot("busy")
    rig.state.budget.renew(-100.0, rig.now_s)
    assert TIMING.patience_s < rig.state.budget.paid_for_s(rig.now_s) <= limits.wind_up_s(TIMING)


def test_a_budget_too_small_for_all_jobs_at_once_runs_them_in_turn():
    scene = Scene("ab", compute="b", budget_slot_hours=300 / 3600, node_limit=4, max_nodes_per_pilot=1)
    wide = scene.submit(ranks=8, steps=1)
    scene.wait(30)
    assert "of its budget left, too few" in scene.status(wide).reason and not scene.queues["b"].allocations
    scene.users.append(user := User(scene, "second", [Wish(2, 2)] * 4))
    scene.until(lambda: [scene.record(job).outcome for job in user.jobs] == ["completed"] * 4)


def test_a_site_that_was_silent_for_a_while_on_one_connection_is_billed_on():
    scene = Scene("ab", compute="b")
    scene.until_checkpoints(scene.submit(steps=10_000), 1)
    state = scene.replicas[0].state
    state._agents.sites["b"].heard_s -= 2 * scene.deployment.timing.lease_s
    state._tick()
    scene.wait(400)
    (billed,) = scene.ask(api.GetAccounts())
    assert billed.slot_hours * 3600 / 2 > 400


def test_a_pilot_that_an_agent_lists_again_after_its_end_stays_billed():
    scene = Scene("ab", compute="b", budget_slot_hours=BUDGET_SLOT_S / 3600)
    scene.submit(ranks=2, steps=10_000)
    spent, agent = scene.slot_s_granted("b", 60), scene.agents["b"][0]
    memory = agent.saved[-1]
    spent += scene.slot_s_granted("b", 200)
    agent.host.crash()
    agent.start(memory)
    assert spent + scene.slot_s_granted("b", 200) <= BUDGET_SLOT_S
    assert any("came back" in pilot.reason for pilot in scene.ask(api.GetPilots(include_ended=True)))
