"""A pilot that loses a node keeps the others: at the agent, and in the deterministic simulation."""

import pytest

from tests.simulation.users import User, Wish
from tests.support.agent_rig import POLL_S, RUN, TIMING, Rig
from tests.support.scene import Scene
from towline.protocol import api
from towline.protocol.base import Incarnation
from towline.protocol.orders import Broken, Gone, Stop
from towline.protocol.pilot import RELEASED, Checked, Release, Warned
from towline.protocol.providers import LabConfig, Listed
from towline.protocol.site import Ailment, RequestPilot

OTHER = Incarnation("2", 1)
SETTLED_S = 2 * TIMING.proxy_renewal_s


def pilot_with_two_jobs(nodes=3):
    rig = Rig()
    rig.run_pilot("p", nodes=nodes)
    for node, incarnation in enumerate((RUN, OTHER)):
        rig.launch(incarnation, ("p", node))
        rig.lease(("p", node), incarnation)
    rig.advance(TIMING.lease_s)
    return rig


def lost(rig):
    assert rig.pilots["p"].state == "running"
    return [index for index, node in enumerate(rig.pilots["p"].nodes) if node.is_lost]


def test_a_dead_node_is_lost_alone_and_its_ranks_are_gone_only_with_that_news():
    rig = pilot_with_two_jobs()
    rig.lease(("p", 0))
    rig.lose(("p", 0), died=True)
    rig.leased.remove(RUN)
    rig.order(Stop(incarnation=RUN))
    assert (lost(rig), rig.pilots["p"].silent_nodes, rig.told(Gone)) == ([], [0], [])
    rig.advance(SETTLED_S)
    assert (lost(rig), rig.pilots["p"].silent_for_s, rig.told(Gone)) == ([0], None, [Gone(incarnation=RUN)])
    rig.advance(2 * TIMING.patience_s)
    assert rig.lease(("p", 1), OTHER).incarnations == [OTHER] and not rig.told(Broken) and not rig.cancelled


def test_a_silent_node_is_lost_after_patience_and_never_comes_back():
    rig = pilot_with_two_jobs()
    rig.beating.remove(("p", 0))
    rig.advance(TIMING.patience_s - 1)
    assert (lost(rig), rig.pilots["p"].silent_nodes) == ([], [0])
    rig.advance(2)
    assert lost(rig) == [0] and Release() in rig.inbox(("p", 0)) and Release() not in rig.inbox(("p", 1))
    assert rig.lease(("p", 0)).code == RELEASED
    for late_word in (Checked(ailment=Ailment("disk", "full")), Warned(killed_in_s=1)):
        rig.say(("p", 0), late_word)
    assert rig.join(("p", 0)).code == RELEASED
    rig.beating.remove(("p", 0))
    rig.advance(TIMING.lease_s)
    assert lost(rig) == [0] and not rig.pilots["p"].warned


def test_a_restarted_agent_remembers_a_lost_node():
    rig = pilot_with_two_jobs()
    rig.lose(("p", 0), died=True)
    rig.advance(TIMING.lease_s)
    rig.start()
    for node in (1, 2):
        rig.join(("p", node))
    rig.connect()
    assert rig.hello.heard_all and lost(rig) == [0]
    rig.advance(2 * TIMING.patience_s)
    assert lost(rig) == [0] and rig.pilots["p"].silent_for_s is None


@pytest.mark.parametrize("nodes", [2, 3, 8])
def test_proxies_that_are_killed_one_by_one_are_the_pilots_end(nodes):
    rig = pilot_with_two_jobs(nodes)
    for node in range(nodes // 2 + 1):
        assert lost(rig) == []
        rig.lose(("p", node), died=True)
        rig.advance(TIMING.proxy_renewal_s / nodes)
    assert rig.pilots["p"].end == "lost" and len(rig.told(Broken)) == 2


def test_a_death_under_notice_ends_the_pilot_at_once():
    rig = pilot_with_two_jobs()
    rig.say(("p", 2), Warned(killed_in_s=30))
    rig.lose(("p", 0), died=True)
    rig.advance(0.1)
    assert rig.pilots["p"].end == "preempted"


def test_a_pilot_loses_its_nodes_one_by_one_and_ends_with_the_last():
    rig = pilot_with_two_jobs()
    for node in (2, 0):
        rig.lose(("p", node), died=True)
        rig.advance(SETTLED_S)
    assert lost(rig) == [0, 2]
    rig.lose(("p", 1), died=True)
    rig.advance(0.1)
    assert rig.pilots["p"].end == "lost"


def pilot_with_absent_nodes(nodes, absent):
    rig = Rig()
    rig.order(RequestPilot(id="p", nodes=nodes, wall_s=None))
    rig.queue["p"] = Listed(id="p", state="running", nodes=nodes)
    for node in range(nodes):
        if node not in absent:
            rig.join(("p", node))
    return rig


def test_a_pilot_waits_for_a_slow_proxy_and_then_goes_on_without_it_for_good():
    rig = pilot_with_absent_nodes(3, [1])
    rig.advance(TIMING.slow_start_s - 1)
    assert rig.pilots["p"].state == "queued"
    rig.advance(TIMING.lease_s)
    assert lost(rig) == [1] and rig.join(("p", 1)).code == RELEASED
    rig.beating.remove(("p", 1))
    nodes = rig.pilots["p"].nodes
    rig.start()
    for node in (0, 2):
        rig.join(("p", node))
    rig.connect()
    rig.advance(2 * TIMING.patience_s)
    assert rig.pilots["p"].nodes == nodes and not rig.cancelled


def test_it_goes_on_at_once_when_the_queue_has_named_every_absent_node_as_failed():
    rig = pilot_with_absent_nodes(5, [0, 3])
    rig.queue["p"] = Listed(id="p", state="running", nodes=5, failed_hosts=["n0"])
    rig.advance(2 * POLL_S)
    assert rig.pilots["p"].state == "queued"
    rig.join(("p", 3))
    rig.advance(TIMING.proxy_renewal_s)
    assert lost(rig) == [0] and rig.pilots["p"].failed_hosts == ["n0"]


def test_a_pilot_with_only_half_of_its_proxies_is_given_up():
    rig = pilot_with_absent_nodes(4, [1, 2])
    rig.advance(TIMING.slow_start_s + TIMING.lease_s)
    assert rig.pilots["p"].end == "lost" and rig.cancelled == ["p"]


def test_no_doubt_makes_an_agent_poll_more_often_than_its_centre_allows():
    rig = pilot_with_two_jobs()
    rig.least_poll_gap_s = 40
    rig.advance(POLL_S)
    rig.beating.clear()
    before = rig.polls
    rig.advance(80)
    assert rig.polls - before == 2


def scene_on_one_pilot(nodes, *ranks, steps=400):
    """The site has no room for another node. Returns it, with the jobs and the pilot's allocation."""
    provider = LabConfig(address="", poll_s=1)
    scene = Scene("ab", "b", provider=provider, node_limit=nodes, max_nodes_per_pilot=nodes, max_pilots=1)
    scene.users.append(user := User(scene, "user0", [Wish(each, steps) for each in ranks]))
    scene.until(lambda: len(user.jobs) == len(ranks))
    scene.until(lambda: all(scene.record(job).ranks == "running" for job in user.jobs))
    (allocation,) = scene.queues["b"].running
    return scene, user.jobs, allocation


def strike(scene, allocation, job, fault="dies"):
    node = allocation.nodes[scene.record(job).incarnation.nodes[-1].node]
    if fault == "freezes":
        node.freeze(3 * scene.deployment.timing.patience_s)
    else:
        node.die(power_off=fault == "loses power")


def finish(scene, jobs):
    """Returns how often each has started."""
    scene.until(lambda: all(scene.record(job).outcome for job in jobs), 3000, 1)
    assert {scene.record(job).outcome for job in jobs} == {"completed"}
    return [len(scene.record(job).incarnations) for job in jobs]


@pytest.mark.parametrize("fault", ["dies", "loses power", "freezes"])
@pytest.mark.parametrize("ranks", [(2, 2, 2), (4, 2, 2), (4, 4)])
def test_only_the_gang_on_a_lost_node_restarts(ranks, fault):
    scene, jobs, allocation = scene_on_one_pilot(sum(ranks) // 2, *ranks)
    strike(scene, allocation, jobs[0], fault)
    scene.until(lambda: any("has lost 1 of its" in pilot.reason for pilot in scene.ask(api.GetPilots())), step_s=0.5)
    assert scene.ask(api.GetSites())[1].slots == sum(ranks) - 2
    assert finish(scene, jobs) == [2, *[1] * len(jobs[1:])]


def test_a_job_that_needs_every_node_gets_a_new_pilot_before_narrower_jobs_take_the_old_one():
    scene, (wide,), allocation = scene_on_one_pilot(3, 6)
    narrow = [scene.submit(ranks=2) for _ in range(3)]
    strike(scene, allocation, wide)
    scene.until(lambda: allocation.state == "ended", step_s=0.5)
    assert not any(scene.record(job).incarnations for job in narrow)
    assert finish(scene, [wide, *narrow])[0] == 2


@pytest.mark.parametrize(("ranks", "pilots"), [((2, 2, 2), 1), ((6,), 2)])
def test_jobs_use_a_pilot_that_has_started_short_or_get_a_whole_one_if_they_need_it(ranks, pilots):
    provider = LabConfig(address="", poll_s=1)
    scene = Scene("ab", "b", provider=provider, node_limit=3, max_nodes_per_pilot=3, max_pilots=1)
    scene.users.append(user := User(scene, "user0", [Wish(each, 50) for each in ranks]))
    queue = scene.queues["b"]
    scene.until(lambda: queue.running, step_s=0.0005)
    queue.running[0].nodes[1].die()
    scene.until(lambda: len(user.jobs) == len(ranks))
    assert finish(scene, user.jobs) == [1] * len(ranks) and len(queue.nodes) == 3 * pilots
