import itertools

import msgspec
import pytest

from tests.support import traces
from tests.support.scheduling import Bench, ended, only, site
from tests.support.traces import HOUR_S, member, trace
from towline.scheduler import events
from towline.scheduler.instructions import CutJob, PlaceJob, ReleasePilot, RequestPilot
from towline.sim.simulate import simulate, site_configs


def test_an_idle_pilot_ends_on_time_and_says_why_it_is_held():
    bench = Bench(a=site(slots_per_node=2))
    (request,) = bench.submit("1", 2)
    bench.grant([request])
    assert bench.scheduler.pilot_reason(bench.now_s, request.pilot) == "runs job 1"
    bench.tell(events.JobEnded(job="1"), events.JobVacated(job="1"))
    assert bench.wait(180) == []
    assert bench.scheduler.pilot_reason(bench.now_s, request.pilot) == "idle: released in 2 min"
    assert [order.pilot for order in only(ReleasePilot, bench.wait(150))] == [request.pilot]
    bench.wait(60)
    assert bench.scheduler.wake_at_s is None


def test_cancelling_a_waiting_job_cancels_its_requests():
    bench = Bench(a=site(slots_per_node=2, node_limit=4, wall_limit_s=40_000, queue_wait_s=HOUR_S))
    requested = {order.pilot for order in bench.submit("1", 8)}
    assert {order.pilot for order in only(ReleasePilot, bench.tell(events.JobEnded(job="1")))} == requested


def test_a_pilot_that_vanishes_from_the_queue_is_replaced():
    bench = Bench(a=site())
    (request,) = bench.submit("1", 1)
    assert len(only(RequestPilot, bench.tell(ended("a", request.pilot, "lost")) + bench.wait(60))) == 1


def test_a_queue_that_never_answers_causes_no_flood():
    bench = Bench(a=site(node_limit=50, wall_limit_s=40_000))
    orders = bench.submit("1", 1) + bench.wait(48 * HOUR_S)
    assert len(only(RequestPilot, orders)) <= 12 and not only(ReleasePilot, orders)


@pytest.mark.parametrize("end", ["refused", "lost"])
def test_a_queue_that_drops_every_request_is_asked_ever_more_rarely(end):
    bench = Bench(a=site(node_limit=10))
    bench.scheduler.tell(bench.now_s, events.JobSubmitted(job="1", user="ada", ranks=10))
    orders = bench.wait(10 * HOUR_S, lambda order: ended("a", order.pilot, end, "invalid account"))
    assert len(only(RequestPilot, orders)) < 60
    assert "invalid account" in bench.scheduler.reason("1")


def test_another_site_is_asked_when_the_first_is_late_and_the_first_request_keeps_its_place():
    bench = Bench(east=site(queue_wait_s=2), west=site(queue_wait_s=5))
    orders = bench.submit("1", 1) + bench.wait(HOUR_S / 20)
    assert [(type(order), order.site) for order in orders] == [(RequestPilot, "east"), (RequestPilot, "west")]
    assert [order.site for order in only(ReleasePilot, bench.grant(orders[1:]))] == ["east"]


def test_draining_moves_jobs_away_and_releases_the_pilots():
    bench = Bench(a=site(), b=site())
    bench.tell(bench.running("a", "x"))
    bench.submit("1", 1)
    orders = bench.tell(events.JobStarted(job="1"), events.SiteChanged(site="a", reachable=True, drained=True))
    assert only(CutJob, orders)[0].stay_parked
    bench.grant(orders)
    bench.tell(events.CutStored(job="1", cut=1, sites=["a"]))
    assert [order.pilot for order in bench.tell(events.JobVacated(job="1"))] == ["x"]
    assert only(PlaceJob, bench.tell(events.CutCommitted(job="1", cut=1, sites=["a", "b"])))


def test_at_most_so_many_requests_wait_at_once():
    slow = trace(
        [traces.site("a", 40, wall_s=12 * HOUR_S, wait_s=(HOUR_S, 5 * HOUR_S))],
        [member(i, 4, 15 * HOUR_S) for i in range(40)],
    )
    sites = {"a": msgspec.structs.replace(site_configs(slow)["a"], max_queued_pilots=7)}
    outcome = simulate(slow, sites=sites)
    assert outcome.most_queued == {"a": 7} and outcome.summary.makespan_s < 20 * HOUR_S


def test_successors_arrive_before_deadlines_although_the_queue_takes_hours():
    batch = traces.site("a", 20, wall_s=12 * HOUR_S, wait_s=(HOUR_S, 9 * HOUR_S))
    outcome = simulate(trace([batch], [member(1, 8, 60 * HOUR_S)]))
    gaps_s = [each.gap_s for each in outcome.members[0].interruptions]
    assert len(gaps_s) >= 4 and max(gaps_s) < 60
    assert outcome.summary.goodput > 0.9


@pytest.mark.parametrize("guess_s", [None, 5])
def test_queue_waits_are_learned_when_the_first_guess_is_missing_or_wrong(guess_s):
    batch = trace([traces.site("a", 20, wall_s=6 * HOUR_S, wait_s=(HOUR_S, 3 * HOUR_S))], [member(1, 8, 60 * HOUR_S)])
    outcome = simulate(batch, sites={"a": msgspec.structs.replace(site_configs(batch)["a"], queue_wait_s=guess_s)})
    assert sum(each.gap_s for each in outcome.members[0].interruptions) < HOUR_S


def test_the_pool_starts_a_job_and_hands_it_to_a_batch_site():
    sites = [traces.site("pool", 4), traces.site("batch", 8, wall_s=48 * HOUR_S, wait_s=(HOUR_S, 2 * HOUR_S))]
    summary = simulate(trace(sites, [member(1, 8, 20 * HOUR_S)])).summary
    assert summary.makespan_s < 20.1 * HOUR_S and summary.pool_slot_hours < 8 * 2.5


def test_the_pool_keeps_to_its_budget_and_the_job_ends_elsewhere():
    sites = [traces.site("pool", 4), traces.site("batch", 8, wall_s=48 * HOUR_S, wait_s=(8 * HOUR_S, 9 * HOUR_S))]
    whole = trace(sites, [member(1, 8, 20 * HOUR_S)])
    configs = site_configs(whole)
    configs["pool"] = msgspec.structs.replace(configs["pool"], budget_slot_hours=24)
    outcome = simulate(whole, sites=configs)
    assert 22 < outcome.summary.pool_slot_hours <= 24 and outcome.summary.completed == 1
    assert not any(each.redone_s for each in outcome.members[0].interruptions)


def test_a_job_does_not_bounce_between_the_pool_and_a_pilot_whose_successor_is_late():
    sites = [traces.site("pool", 4), traces.site("batch", 4, wall_s=6 * HOUR_S, wait_s=(8 * HOUR_S, 9 * HOUR_S))]
    pilot = {"site": "batch", "nodes": 2, "start_s": HOUR_S, "end_s": 4 * HOUR_S}
    outcome = simulate(trace(sites, [member(1, 8, 6 * HOUR_S)], initial_pilots=[pilot]))
    assert len(outcome.members[0].interruptions) == 2, "to the free pilot, and back when that ends"


@pytest.mark.parametrize("wait_s", [(10, 20), (HOUR_S, 3 * HOUR_S)])
def test_the_node_limit_holds_where_the_queue_would_grant_more(wait_s):
    roomy = traces.site("a", 100, wall_s=6 * HOUR_S, wait_s=wait_s, max_nodes_per_pilot=4)
    whole = trace([roomy], [member(i, 8, 10 * HOUR_S) for i in range(12)])
    told = {"a": msgspec.structs.replace(site_configs(whole)["a"], node_limit=8)}
    outcome = simulate(whole, sites=told, timeline=True)
    assert outcome.summary.completed == 12

    now_s = outcome.timeline.now_s
    lives = [(pilot.start_s, pilot.end_s or now_s, pilot.nodes) for pilot in outcome.timeline.pilots]
    instants_s = sorted({at_s for start_s, end_s, _ in lives for at_s in (start_s, end_s)})
    over_s = sum(
        until_s - at_s
        for at_s, until_s in itertools.pairwise(instants_s)
        if sum(nodes for start_s, end_s, nodes in lives if start_s <= at_s < end_s) > 8
    )
    assert over_s < 10, "a pilot beyond the limit is released as soon as it has joined"


def test_an_idle_fragment_makes_way_for_a_whole_request_that_has_waited_its_turn():
    batch = traces.site("a", 8, wall_s=12 * HOUR_S, wait_s=(3 * HOUR_S, 3.5 * HOUR_S))
    parts = [{"site": "a", "nodes": 4, "end_s": hours * HOUR_S} for hours in (6, 11)]
    outcome = simulate(trace([batch], [member(1, 32, 16 * HOUR_S)], initial_pilots=parts))
    assert outcome.summary.makespan_s < 16.1 * HOUR_S


def test_requests_that_have_waited_are_kept_while_any_pilot_is_missing():
    bench = Bench(a=site(node_limit=100, wall_limit_s=10**6, queue_wait_s=7200))
    requests = only(RequestPilot, [order for job in range(10) for order in bench.submit(str(job), 1)])
    bench.wait(3600)
    assert not only(ReleasePilot, bench.grant(requests[:9]) + bench.wait(60))
    assert len(only(ReleasePilot, bench.grant(requests[9:10]) + bench.wait(60))) > 20


@pytest.mark.parametrize(("budget_slot_hours", "moves"), [(None, 0), (10**6, 1)])
def test_a_job_that_ends_last_makes_a_costly_move_off_a_steady_pool_only_to_spare_its_budget(budget_slot_hours, moves):
    sites = [traces.site("pool", 1), traces.site("batch", 1, wall_s=48 * HOUR_S, wait_s=(600, 600))]
    whole = trace(sites, [member(1, 4, 12 * HOUR_S, state_bytes_per_rank=1e9)])
    configs = site_configs(whole)
    configs["pool"].budget_slot_hours = budget_slot_hours
    (job,) = simulate(whole, sites=configs).members
    assert len(job.interruptions) == moves


@pytest.mark.parametrize(("time_s", "wall_s"), [(None, 86400), (60, 3600), (3000, 7500), (50_000, 86400)])
def test_no_more_wall_time_is_asked_for_than_the_work_could_want(time_s, wall_s):
    bench = Bench(a=site(node_limit=4, wall_limit_s=86400))
    assert [each.wall_s for each in bench.submit("1", 1, time_s=time_s)] == [wall_s]


@pytest.mark.parametrize(("overlap_nodes", "most_nodes", "most_hours"), [(0, 8, 40), (2, 12, 23)])
def test_a_site_is_kept_to_the_overlap_that_its_user_allows(overlap_nodes, most_nodes, most_hours):
    """With an overlap, a pilot beyond it may still start, and is released at once."""
    roomy = traces.site(
        "a", 8, wall_s=6 * HOUR_S, wait_s=(HOUR_S, 3 * HOUR_S), max_nodes_per_pilot=2, granted_node_limit=99
    )
    whole = trace([roomy], [member(i, 8, 20 * HOUR_S) for i in range(4)])
    told = {"a": msgspec.structs.replace(site_configs(whole)["a"], overlap_nodes=overlap_nodes)}
    outcome = simulate(whole, sites=told, timeline=True)
    pilots = outcome.timeline.pilots
    changes = sorted(each for p in pilots for each in ((p.start_s, p.nodes), (p.end_s or 1e9, -p.nodes)))
    assert max(itertools.accumulate(nodes for _, nodes in changes)) <= most_nodes
    assert outcome.summary.makespan_s < most_hours * HOUR_S


def test_no_part_of_a_gang_is_held_where_narrower_pilots_cannot_make_it_whole():
    bench = Bench(a=site(node_limit=8, max_pilots=2, max_nodes_per_pilot=4, wall_limit_s=86400))

    def answer(order):
        if not isinstance(order, RequestPilot):
            return None
        if order.nodes <= 2:
            return bench.running("a", order.pilot, order.nodes)
        refusal = ended("a", order.pilot, "refused")
        refusal.news.most_nodes = 2
        return refusal

    bench.scheduler.tell(bench.now_s, events.JobSubmitted(job="1", user="ada", ranks=8))
    bench.wait(HOUR_S, answer)
    assert bench.scheduler.state.sites["a"].running_nodes == 0
