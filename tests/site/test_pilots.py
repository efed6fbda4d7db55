"""The agent and its queue: no fault of the queue's loses a pilot, doubles one, or causes a flood."""

import pytest

from tests.support.agent_rig import POLL_S, RUN, TIMING, Rig
from towline.protocol.deployment import SiteConfig
from towline.protocol.orders import Broken
from towline.protocol.pilot import RELEASED, Release, Warned
from towline.protocol.providers import Listed
from towline.protocol.site import ReleasePilot, RequestPilot
from towline.site import events as ev
from towline.site.saved_state import SavedState


def request(id="p", nodes=1, wall_s=None):
    return RequestPilot(id=id, nodes=nodes, wall_s=wall_s)


def test_a_pilot_runs_once_all_its_nodes_have_joined():
    rig = Rig()
    rig.order(request(nodes=2, wall_s=600), request(nodes=2, wall_s=600))
    rig.join(("p", 1))
    rig.advance(1)
    assert (rig.submitted, rig.pilots["p"].state) == (["p"], "queued")
    rig.join(("p", 0))
    rig.advance(0.01)
    assert [node.endpoint.address for node in rig.pilots["p"].nodes] == ["p.0:1", "p.1:1"]
    assert 597 < rig.pilots["p"].ends_in_s < 599


def test_the_queues_deadline_corrects_a_slow_start():
    rig = Rig()
    rig.run_pilot("p", wall_s=600)
    rig.queue["p"] = Listed(id="p", state="running", nodes=1, ends_in_s=400)
    rig.advance(POLL_S)
    assert rig.pilots["p"].ends_in_s <= 400


def test_a_submission_that_timed_out_is_found_by_name():
    rig = Rig()
    rig.submit_times_out = True
    rig.order(request())
    rig.advance(600)
    assert (rig.submitted, rig.pilots["p"].state) == (["p"], "queued")


def test_a_submission_that_timed_out_is_no_problem_once_the_queue_lists_the_pilot():
    rig = Rig()
    rig.submit_times_out = True
    rig.order(request())
    rig.advance(600)
    assert rig.problem is None


def test_a_submission_that_failed_is_repeated_once_the_queue_is_back():
    rig = Rig()
    rig.queue_down = True
    rig.order(request())
    rig.advance(3600)
    assert rig.submitted == ["p"] and "down" in rig.problem
    rig.queue_down = False
    rig.advance(3 * POLL_S)
    assert rig.submitted == ["p", "p"] and "p" in rig.queue


def test_failing_polls_end_nothing_while_heartbeats_flow():
    rig = Rig()
    rig.run_pilot("p")
    rig.queue_down = True
    rig.advance(3600)
    rig.queue_down, rig.queue_hides = False, True
    rig.advance(3600)
    assert rig.pilots["p"].state == "running" and not rig.cancelled


def test_a_queued_pilot_that_vanishes_is_lost():
    rig = Rig()
    rig.order(request())
    rig.advance(POLL_S)
    del rig.queue["p"]
    rig.advance(2 * POLL_S)
    assert rig.pilots["p"].end == "lost"


def test_a_queue_that_hides_pilots_gets_no_flood():
    rig = Rig()
    rig.queue_hides = True
    for _ in range(12 * 60):  # half a day, with each lost pilot replaced within a minute
        if all(pilot.state == "ended" for pilot in rig.pilots.values()):
            rig.order(request(f"p{len(rig.pilots)}"))
        rig.advance(60)
    assert len(rig.submitted) <= 10 and len(rig.queue) <= 1
    assert "lists none" in rig.problem


def test_refusals_slow_submissions_down():
    rig = Rig()
    rig.refusal = "MaxSubmitJobs"
    for number in range(600):
        rig.order(request(f"p{number}"))
        rig.advance(1)
    assert len(rig.submitted) < 15
    assert (rig.pilots["p0"].end, rig.pilots["p0"].detail) == ("refused", "MaxSubmitJobs")


def test_polls_are_rare_and_cover_all_pilots():
    rig = Rig()
    rig.order(*(request(f"p{number}") for number in range(200)))
    before = rig.polls
    rig.advance(100 * POLL_S)
    assert len(rig.queue) == 200 and rig.polls - before <= 102


def test_a_batch_queue_is_polled_every_three_minutes_while_nothing_changes():
    rig = Rig()
    rig.state.requests.backs_off = True
    rig.order(request())
    rig.advance(600)
    before = rig.polls
    rig.advance(3600)
    assert rig.polls - before in (19, 20, 21)
    rig.queue["p"] = Listed(id="p", state="running", nodes=1, ends_in_s=400)
    rig.join(("p", 0))
    rig.advance(POLL_S / 4)
    assert rig.pilots["p"].ends_in_s <= 400


def test_nothing_times_out_in_a_long_wait():
    rig = Rig()
    rig.order(request())
    rig.give(ev.Disconnection())
    rig.advance(25 * 3600)
    rig.join(("p", 0))
    rig.connect()
    assert (rig.submitted, rig.pilots["p"].state) == (["p"], "running")


def test_a_release_reaches_the_proxies_before_the_queue():
    rig = Rig()
    rig.run_pilot("p")
    rig.order(ReleasePilot(id="p"))
    assert (rig.inbox(("p", 0)), rig.cancelled, rig.pilots["p"].end) == ([Release()], [], "released")
    rig.lose(("p", 0), died=True)
    rig.order(request())
    rig.advance(1)
    assert (rig.cancelled, rig.submitted) == (["p"], ["p"])


def test_a_cancel_that_failed_is_repeated():
    rig = Rig()
    rig.order(request())
    rig.queue_down = True
    rig.order(ReleasePilot(id="p"))
    rig.queue_down = False
    rig.advance(2 * POLL_S)
    assert not rig.queue
    assert rig.join(("p", 0)).code == RELEASED


def test_a_warned_pilot_keeps_its_grace_though_the_queue_calls_it_ended():
    rig = Rig()
    rig.run_pilot("p")
    rig.say(("p", 0), Warned(killed_in_s=120))
    rig.queue["p"] = Listed(id="p", state="ended", nodes=1, end="preempted")
    rig.advance(100)
    assert rig.pilots["p"].warned and rig.pilots["p"].state == "running" and not rig.inbox(("p", 0))
    rig.advance(21)
    assert rig.pilots["p"].end == "preempted" and Release() in rig.inbox(("p", 0))


def test_the_silence_of_most_nodes_loses_the_pilot_only_after_patience():
    rig = Rig()
    rig.run_pilot("p", nodes=3)
    rig.launch(RUN, ("p", 0))
    rig.lease(("p", 0))
    rig.beating -= {("p", 1), ("p", 2)}
    rig.advance(TIMING.patience_s - 1)
    assert rig.pilots["p"].state == "running"
    rig.advance(2)
    assert rig.pilots["p"].end == "lost" and len(rig.told(Broken)) == 1


def test_an_agent_that_was_frozen_blames_nobody():
    rig = Rig()
    rig.run_pilot("p")
    rig.now_s += 10 * TIMING.patience_s
    rig.advance(1)
    assert rig.pilots["p"].state == "running"


def test_a_requeued_pilot_is_lost_but_a_twin_is_only_turned_away():
    rig = Rig()
    rig.run_pilot("p")
    first = rig.links["p", 0]
    assert rig.join(("p", 0), instance="twin").code == RELEASED
    rig.links["p", 0] = first
    rig.advance(1)
    assert rig.pilots["p"].state == "running"
    rig.lose(("p", 0), died=None)
    assert rig.join(("p", 0), instance="requeued").code == RELEASED
    rig.advance(1)
    assert rig.pilots["p"].end == "lost"


def test_a_restarted_agent_remembers_pilots_that_have_not_rejoined():
    rig = Rig()
    rig.run_pilot("running", nodes=2)
    rig.order(request("queued"))
    rig.advance(2)
    rig.queue_down = True
    rig.start()
    rig.connect()
    assert {id: pilot.state for id, pilot in rig.pilots.items()} == {"running": "running", "queued": "queued"}
    assert rig.pilots["running"].nodes[1].cpu_flags == ["sse2"]


def test_an_agent_that_restarts_just_after_a_request_still_submits_it():
    rig = Rig()
    rig.order(request("first"))
    rig.queue_down = True
    rig.order(request("second"))
    rig.queue_down = False
    rig.start()
    rig.connect()
    rig.advance(10)
    assert set(rig.queue) == {"first", "second"}


def test_an_agent_with_an_empty_disk_learns_its_pilots_before_it_speaks():
    rig = Rig()
    rig.run_pilot("running", nodes=2)
    rig.order(request("queued"))
    rig.disk = SavedState()
    rig.start()
    rig.join(("running", 0))
    assert not rig.state.ready
    rig.join(("running", 1))
    assert rig.state.ready
    rig.connect()
    rig.order(request("queued"))
    assert {id: pilot.state for id, pilot in rig.pilots.items()} == {"running": "running", "queued": "queued"}
    assert rig.submitted == ["running", "queued"]


def test_a_pilot_that_was_found_starting_is_first_reported_when_it_runs():
    rig = Rig()
    rig.queue["found"] = Listed(id="found", state="running", nodes=1, ends_in_s=500)
    rig.advance(POLL_S)
    assert not rig.pilots
    rig.join(("found", 0))
    rig.advance(0.01)
    assert rig.pilots["found"].state == "running" and rig.pilots["found"].ends_in_s <= 500


def rig_with_pilots_of(most_nodes):
    rig = Rig()
    rig.state.requests.limits = SiteConfig(max_nodes_per_pilot=most_nodes, node_limit=8, wall_limit_s=900)
    return rig


def test_a_pilot_of_the_greatest_width_runs_before_a_slow_queue_lists_it():
    rig = rig_with_pilots_of(2)
    rig.join(("found", 1))
    rig.advance(POLL_S / 4)
    assert not rig.pilots
    rig.join(("found", 0))
    rig.advance(POLL_S / 6)
    assert rig.pilots["found"].state == "running" and 880 < rig.pilots["found"].ends_in_s < 893
    rig.queue["found"] = Listed(id="found", state="running", nodes=2, ends_in_s=500)
    rig.advance(2 * POLL_S)
    assert rig.pilots["found"].state == "running" and rig.pilots["found"].ends_in_s <= 500
    assert not rig.cancelled


@pytest.mark.parametrize("nodes", [1, 3])
def test_a_pilot_of_another_width_waits_for_its_listing(nodes):
    rig = rig_with_pilots_of(2)
    for node in range(nodes):
        rig.join(("found", node))
    rig.advance(POLL_S)
    assert not rig.pilots
    rig.queue["found"] = Listed(id="found", state="running", nodes=nodes)
    rig.advance(POLL_S)
    assert len(rig.pilots["found"].nodes) == nodes


def test_an_unlisted_pilot_that_has_long_run_is_not_offered_since_it_may_be_about_to_end():
    rig = rig_with_pilots_of(2)
    rig.join(("found", 0))
    rig.advance(TIMING.lease_s)
    rig.join(("found", 1))
    rig.advance(POLL_S)
    assert not rig.pilots


def test_a_worker_is_charged_from_its_launch_and_has_its_whole_set_up_time():
    rig = Rig()
    rig.order(request())
    launched_s = rig.now_s
    rig.queue["p"] = Listed(id="p", state="running", nodes=1, setup_s=900)
    rig.advance(POLL_S)
    assert rig.pilots["p"].state == "queued" and rig.pilots["p"].launched_ago_s is not None
    rig.advance(900)
    assert rig.pilots["p"].state == "queued"
    while rig.pilots["p"].state == "queued":
        rig.advance(1)
    assert abs(rig.pilots["p"].launched_ago_s - (rig.now_s - launched_s)) < 2


def test_a_silence_is_reported_within_a_lease_and_so_is_its_end():
    rig = Rig()
    rig.run_pilot("p")
    rig.beating.clear()
    rig.advance(0.75 * TIMING.lease_s)
    assert rig.pilots["p"].state == "running" and rig.pilots["p"].silent_for_s > TIMING.lease_s / 2
    rig.beating.add(("p", 0))
    rig.advance(TIMING.lease_s / 2)
    assert rig.pilots["p"].silent_for_s is None


@pytest.mark.parametrize("limit", [{"max_pilots": 1}, {"max_queued_pilots": 1}, {"overlap_nodes": 0}])
def test_a_released_pilot_counts_against_the_limits_until_the_queue_has_let_go_of_it(limit):
    rig = Rig()
    rig.state.requests.limits = SiteConfig(node_limit=1, **limit)
    rig.order(request("old"))
    rig.advance(POLL_S)
    rig.order(request("new"))
    rig.advance(1)
    assert rig.submitted == ["old"]
    still_there = rig.queue["old"]
    rig.order(ReleasePilot(id="old"))
    for _ in range(20):
        rig.queue["old"] = still_there
        rig.advance(0.1)
    assert rig.submitted == ["old"]
    rig.advance(POLL_S)
    assert rig.submitted == ["old", "new"]


def test_an_agent_that_no_coordinator_leases_to_cancels_no_pilot_for_its_silence():
    """It may have been replaced: its successor has taken over one pilot, and submitted another."""
    rig = Rig()
    rig.run_pilot("taken")
    rig.renews = False
    rig.give(ev.Disconnection())
    rig.lose(("taken", 0), died=None)
    rig.queue["new"] = Listed(id="new", state="running", nodes=1)
    rig.advance(10 * TIMING.patience_s)
    rig.renews = True
    rig.connect()  # as it may for a moment, while its successor restarts
    rig.advance(TIMING.lease_s / 2)
    assert not rig.cancelled
    rig.advance(TIMING.lease_s)
    assert sorted(rig.cancelled) == ["new", "taken"]


def test_a_short_patience_ends_no_pilot_that_is_starting_or_between_two_heartbeats(monkeypatch):
    monkeypatch.setattr(TIMING, "patience_s", 1.0)
    rig = Rig()
    rig.queue["p"] = Listed(id="p", state="running", nodes=1)
    rig.advance(2 * POLL_S)
    rig.join(("p", 0))
    rig.beating.clear()
    rig.advance(TIMING.lease_s / 10)
    assert rig.pilots["p"].state == "running"


def test_a_request_is_acknowledged_only_once_a_restart_would_remember_it():
    rig = Rig()
    carry_out, saves = rig.carry_out, []
    rig.carry_out = lambda each: saves.append(each) if isinstance(each, ev.Save) else carry_out(each)
    rig.order(request(), request())
    rig.advance(1)
    assert rig.submitted == ["p"] and "p" not in rig.pilots
    rig.give(carry_out(saves.pop()))
    rig.advance(0.01)
    assert rig.pilots["p"].state == "queued"
