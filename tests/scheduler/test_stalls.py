"""No edit of the deployment, slow queue or waiting job stops the scheduler, floods a queue or blocks other jobs."""

import random

import pytest

from tests.support.scheduling import Bench, ended, only, site
from towline.protocol.deployment import SiteConfig, StoreConfig
from towline.protocol.jobs import ProgramSize
from towline.protocol.orders import Profile
from towline.scheduler import events
from towline.scheduler.instructions import CutJob, PlaceJob, RefuseJob, ReleasePilot, RequestPilot, StopJob

GB = 1 << 30


def start(bench, orders):
    placed = only(PlaceJob, orders)
    bench.tell(*(events.JobStarted(job=order.job) for order in placed))
    return [order.job for order in placed]


def finish(bench, job):
    return bench.tell(events.JobEnded(job=job), events.JobVacated(job=job))


def leave_on_cut(bench):
    """Answers every cut at once."""

    def answer(order):
        if isinstance(order, CutJob):
            return events.CutStored(job=order.job, cut=order.request, sites=["a"])
        return events.JobVacated(job=order.job) if isinstance(order, StopJob) else None

    return answer


@pytest.mark.parametrize("time_s", [None, 60.0])
def test_a_queue_that_has_become_slow_keeps_one_probe_and_is_not_flooded(time_s):
    bench = Bench(a=site(node_limit=4, overlap_nodes=0, wall_limit_s=86400))
    start(bench, bench.grant(bench.submit("1", 1, time_s=time_s)))
    finish(bench, "1")
    bench.wait(1000)
    orders = bench.submit("2", 1, time_s=time_s) + bench.wait(7200)
    assert "granted no more than 0" in bench.scheduler.reason("2") and len(only(RequestPilot, orders)) <= 4
    assert start(bench, bench.grant(only(RequestPilot, orders)[-1:])) == ["2"]


@pytest.mark.parametrize("seed", range(40))
def test_a_job_that_is_found_under_an_edited_deployment_runs_on_and_others_are_served(seed):
    draw = random.Random(seed)
    edited = draw.choice(
        [
            site(slots_per_node=1, node_limit=2),
            site(slots_per_node=2, node_limit=1),
            site(slots_per_node=2, node_limit=2, memory_per_node_bytes=GB // 2),
            SiteConfig(stores=[StoreConfig(address="a", path="p")]),
        ]
    )
    bench = Bench(a=site(slots_per_node=draw.choice([1, 2]), node_limit=4), b=edited)
    pilot = bench.running("b", "old", 2, ends_in_s=draw.choice([None, 3000]))
    for node in pilot.news.nodes:
        node.slots = 2
    sites = draw.choice([[], ["b"], ["b", "gone"], ["a", "b"]])
    job = {"cores_per_rank": 2, "memory_per_rank_bytes": GB, "sites": sites, "ran_on": {"b": GB}}
    job |= {"time_s": draw.choice([None, 9000]), "checkpoint_every_s": draw.choice([None, 60])}
    shares = [events.Share("old", node, [node]) for node in range(2)]
    found = events.JobFound(job="1", shares=shares, started=True)
    orders = bench.tell(pilot, events.JobSubmitted(job="1", user="ada", ranks=2, **job), found)
    assert not only(RefuseJob, orders) and not only(StopJob, orders)
    orders += bench.submit("2", 1, user="bo", sites=["a"])
    assert "2" in start(bench, bench.grant(orders))
    trouble = [
        events.SiteChanged(site="b", reachable=True, drained=True),
        events.SiteChanged(site="b", reachable=False),
    ]
    trouble += [events.StorageChanged(site=name, writable=False) for name in "ab"] + [ended("b", "old", "lost")]
    for event in [events.JobProfiled(job="1", profile=profile()), *draw.sample(trouble, len(trouble))]:
        bench.tell(event)
        bench.wait(900, leave_on_cut(bench))
        assert isinstance(bench.scheduler.why(bench.now_s, "1"), list)


def profile(**figures):
    return Profile(incarnation=None, state_bytes=1 << 20, **figures)


def test_a_job_that_has_run_waits_with_the_reason_if_it_no_longer_fits():
    bench = Bench(a=site(node_limit=1))
    assert not bench.submit("1", 2, ran_on={"a": 0}) + bench.wait(1000)
    assert bench.scheduler.reason("1").startswith("waiting for a change of the deployment, since it can never fit")
    assert only(RequestPilot, bench.submit("2", 1, sites=["a", "gone"]))


def test_a_job_that_may_not_span_keeps_no_other_job_from_spanning():
    bench = Bench(a=site(node_limit=2), b=site(node_limit=2), c=site(node_limit=4))
    bench.tell(events.SiteChanged(site="c", reachable=True, drained=True))
    bench.submit("1", 4, max_slowdown=1)
    assert bench.scheduler.reason("1") == "it has to span sites, and its max_slowdown is 1; c is drained"
    assert start(bench, bench.grant(bench.submit("2", 4, user="bo") + bench.wait(60)) + bench.wait(60)) == ["2"]


def test_another_jobs_profile_bars_no_job_from_being_tried():
    bench = Bench(a=site(node_limit=2), b=site(node_limit=2))
    start(bench, bench.grant(bench.submit("1", 4)))
    bench.tell(events.JobProfiled(job="1", profile=profile(exchanges_per_s=1e4)))
    bench.submit("2", 4, max_slowdown=2)
    assert start(bench, finish(bench, "1") + bench.wait(60)) == ["2"]


def test_a_full_site_is_tried_again_for_a_job_that_may_not_span():
    bench = Bench(a=site(kind="on_demand", node_limit=2), b=site(kind="on_demand", node_limit=1))
    bench.grant(only(RequestPilot, bench.submit("1", 2, max_slowdown=1))[:1])
    bench.wait(1000)
    assert "a has granted no more than 1" in bench.scheduler.reason("1")
    assert [order.site for order in only(RequestPilot, bench.wait(2000))].count("a") >= 2


def test_memory_that_is_learned_while_a_job_runs_applies_to_its_restart():
    bench = Bench(big=site(node_limit=1, queue_wait_s=100), small=site(node_limit=1, queue_wait_s=1))
    bench.tell(bench.running("big", "x", memory_bytes=8 * GB))
    assert start(bench, bench.submit("1", 1, memory_per_rank_bytes=4 * GB)) == ["1"]
    bench.tell(bench.running("small", "y", memory_bytes=GB))
    orders = bench.tell(ended("big", "x", "lost"), events.JobVacated(job="1")) + bench.wait(60)
    assert {order.site for order in only(RequestPilot, orders)} == {"big"}


@pytest.mark.parametrize("after_a_failover", [False, True])
def test_a_worker_that_is_too_small_is_replaced(after_a_failover):
    bench = Bench(pool=site(kind="on_demand", node_limit=1))
    if not after_a_failover:
        bench.tell(bench.running("pool", "x", memory_bytes=8 * GB), ended("pool", "x", "preempted"))
    ran_on = {"pool": 4 * GB} if after_a_failover else {}
    orders = bench.grant(bench.submit("1", 1, memory_per_rank_bytes=4 * GB, ran_on=ran_on), memory_bytes=GB)
    orders += bench.wait(400)
    assert [order.why for order in only(ReleasePilot, orders)] == ["its nodes are too small for the jobs that wait"]
    assert start(bench, bench.grant(orders, memory_bytes=8 * GB)) == ["1"]


def overtakers(bench, job, count, **small):
    """How many jobs of a stream of small ones start before `job`, each ending as the one before it does."""
    running, passed = list(small.pop("running")), 0
    for number in range(100, 100 + count):
        bench.submit(str(number), 1, **small)
    while running and job not in running:
        started = start(bench, finish(bench, running.pop(0)) + bench.wait(60, leave_on_cut(bench)))
        running = [each for each in running + started if bench.scheduler.state.jobs[each].gang]
        passed += len(started)
    return passed


def full_of_small_jobs(bench, **small):
    bench.tell(bench.running("a", "x", memory_bytes=8 * GB))
    return [job for name in "1234" for job in start(bench, bench.submit(name, 1, **small))]


def test_a_users_job_for_one_site_keeps_no_reservation_from_another_for_a_second():
    bench, small = Bench(a=site(slots_per_node=4), b=site(queue_wait_s=1e5)), {"sites": ["a"], "time_s": 200.0}
    running = full_of_small_jobs(bench, **small)
    bench.submit("far", 1, user="bo", sites=["b"])
    bench.submit("wide", 3, user="bo", sites=["a"])
    assert overtakers(bench, "wide", 40, running=running, **small) < 10


def test_a_reservation_holds_for_a_job_that_needs_much_memory_and_few_slots():
    bench, small = Bench(a=site(slots_per_node=4)), {"memory_per_rank_bytes": 2 * GB, "time_s": 200.0}
    running = full_of_small_jobs(bench, **small)
    bench.submit("heavy", 1, user="bo", memory_per_rank_bytes=7 * GB)
    assert overtakers(bench, "heavy", 40, running=running, **small) < 10


def with_a_borrower(**sites):
    """Job 3 is on loan in slots that job 2 has reserved, and job 1 is still in the way."""
    bench = Bench(a=site(slots_per_node=4), **sites)
    bench.tell(bench.running("a", "x"))
    start(bench, bench.submit("1", 2, sites=["a"]))
    bench.submit("2", 4)
    bench.wait(400)
    (placed,) = only(PlaceJob, bench.submit("3", 1, sites=["a"]))
    start(bench, [placed])
    return bench, placed


def test_a_loan_outlasts_a_failover():
    assert with_a_borrower()[1].on_loan
    bench = Bench(a=site(slots_per_node=4))
    found = events.JobFound(job="3", shares=[events.Share("x", 0, [0])], started=True, lent_ago_s=100.0)
    waiting = events.JobSubmitted(job="2", user="ada", ranks=4, age_s=500.0)
    bench.tell(bench.running("a", "x"), waiting, events.JobSubmitted(job="3", user="ada", ranks=1), found)
    assert "2" in start(bench, bench.wait(600, leave_on_cut(bench)))


def test_no_slots_are_held_for_a_move_whose_cut_does_not_come():
    bench, _ = with_a_borrower()
    finish(bench, "1")
    bench.wait(60)
    assert bench.scheduler.reason("2") == "waiting for other jobs to make way"
    assert start(bench, bench.submit("4", 1, user="bo") + bench.wait(600)) == ["4"]


def test_workers_end_within_the_budget_even_if_no_cut_comes():
    bench = Bench(pool=site(kind="on_demand", budget_slot_hours=1.0))
    start(bench, bench.grant(bench.submit("1", 1)))
    orders = bench.wait(3600, lambda order: events.JobVacated(job="1") if isinstance(order, StopJob) else None)
    assert only(ReleasePilot, orders) and 0.95 < bench.scheduler.used_slot_hours("pool") <= 1.0


@pytest.mark.parametrize("budget_slot_hours", [1.0, 0.0])
def test_a_job_is_cut_before_it_is_stopped_if_a_new_leader_finds_the_budget_overdrawn(budget_slot_hours):
    bench = Bench(pool=site(kind="on_demand", budget_slot_hours=budget_slot_hours))
    orders = bench.tell(
        events.SiteChanged(site="pool", reachable=True, used_slot_hours=2.0),
        bench.running("pool", "x"),
        events.JobSubmitted(job="1", user="ada", ranks=1),
        events.JobFound(job="1", shares=[events.Share("x", 0, [0])], started=True),
    )
    orders += bench.wait(100)
    assert only(CutJob, orders) and not only(StopJob, orders)
    assert only(StopJob, bench.wait(200)), "a cut that never comes is not paid for without end"


def test_small_cuts_go_on_in_the_last_of_a_large_quota():
    bench = Bench(a=site(slots_per_node=4), b=site())
    bench.tell(*(events.StorageChanged(site=s, writable=True, used_bytes=98 * GB, quota_bytes=100 * GB) for s in "ab"))
    full_of_small_jobs(bench, sites=["a"], state_bytes=1 << 20)
    assert only(CutJob, bench.wait(600))


def test_a_job_whose_cut_is_at_a_silent_site_does_not_wait_for_it_a_second_time():
    bench = Bench(a=site(), b=site(), c=site())
    bench.tell(bench.running("b", "x"))
    start(bench, bench.submit("1", 1, sites=["a", "b"], checkpoint_every_s=1e6))
    bench.wait(1000)
    bench.tell(events.CutFound(job="1", cut=1, sites=["b"], progress_s=1000.0))
    bench.tell(events.SiteChanged(site="b", reachable=False))
    bench.wait(2000)
    assert only(StopJob, bench.tell(bench.running("a", "y")))
    bench.scheduler.tell(bench.now_s, events.JobVacated(job="1"))
    assert start(bench, bench.scheduler.decide(bench.now_s)) == ["1"]


@pytest.mark.parametrize("seed", range(30))
def test_ranks_that_were_cut_from_whole_nodes_fit_those_nodes(seed):
    draw = random.Random(seed)
    nodes, slots, cores = draw.randint(2, 5), draw.randint(7, 16), []
    for _ in range(nodes):
        ends = sorted(draw.sample(range(2, slots - 1), 2))
        cores += [ends[0], ends[1] - ends[0], slots - ends[1]]
    sizes = [ProgramSize(cores.count(each), each, None) for each in sorted(set(cores))]
    bench = Bench(a=site(slots_per_node=slots, node_limit=nodes))
    (placed,) = only(PlaceJob, bench.grant(bench.submit("1", nodes * slots, sizes=sizes)))
    assert sorted(rank for share in placed.shares for rank in share.ranks) == list(range(len(cores)))
    assert all(sum(sorted(cores)[rank] for rank in share.ranks) == slots for share in placed.shares)


def test_a_job_at_a_silent_site_waits_no_longer_than_its_uncopied_work_would_take():
    bench = Bench(a=site(), b=site())
    bench.tell(bench.running("b", "x"))
    start(bench, bench.submit("1", 1))
    bench.wait(200)
    bench.tell(bench.running("a", "y"), events.SiteChanged(site="b", reachable=False))
    assert not only(StopJob, bench.wait(190)) and only(StopJob, bench.wait(60))


def test_a_short_jobs_first_pilot_is_asked_to_last_until_its_second_can_come():
    bench = Bench(a=site(node_limit=2, max_queued_pilots=1, wall_limit_s=43200, queue_wait_s=5000))
    (request,) = only(RequestPilot, bench.submit("1", 2, time_s=600))
    assert request.wall_s > 2 * 5000


def test_a_job_that_must_span_keeps_its_place_in_a_queue_that_is_late():
    bench = Bench(a=site(node_limit=2, queue_wait_s=200), b=site(node_limit=2, queue_wait_s=200))
    orders = bench.tell(bench.running("a", "x"), bench.running("b", "y")) + bench.submit("1", 3) + bench.wait(700)
    assert {order.site for order in only(RequestPilot, orders)} == {"a", "b"} and not only(ReleasePilot, orders)


def test_the_whole_wall_limit_is_asked_for_once_a_pilot_has_ended_before_the_rest_of_its_gang_came():
    bench = Bench(a=site(node_limit=2, max_queued_pilots=1, wall_limit_s=43200))
    (first,) = only(RequestPilot, bench.submit("1", 2, time_s=600))
    (second,) = only(RequestPilot, bench.grant([first]))
    bench.tell(ended("a", first.pilot, "expired"))
    assert first.wall_s == 3600 and [order.wall_s for order in only(RequestPilot, bench.grant([second]))] == [43200]


@pytest.mark.parametrize(("left_slot_s", "nodes"), [(100, 0), (1000, 2)])
def test_a_new_leader_asks_for_no_more_workers_than_the_last_of_a_budget_can_wind_up(left_slot_s, nodes):
    bench = Bench(pool=site(kind="on_demand", node_limit=100, budget_slot_hours=10))
    bench.tell(events.SiteChanged(site="pool", reachable=True, used_slot_hours=10 - left_slot_s / 3600))
    orders = bench.tell(*(events.JobSubmitted(job=str(job), user="ada", ranks=1) for job in range(100)))
    assert len(only(RequestPilot, orders + bench.wait(60))) == nodes


@pytest.mark.parametrize("places", [[("a", "x", 2)], [("a", "x", 1), ("a", "y", 1)], [("a", "x", 1), ("b", "y", 1)]])
def test_a_job_whose_start_breaks_off_tries_the_other_nodes_in_turn(places):
    bench = Bench(**{name: site(slots_per_node=2, node_limit=2, max_nodes_per_pilot=2) for name in "ab"})
    bench.tell(*(bench.running(*place) for place in places))
    start(bench, bench.submit("has the name", 1))
    tried = only(PlaceJob, bench.submit("1", 1))
    for _ in range(3):
        tried += only(PlaceJob, bench.tell(events.JobStopping(job="1"), events.JobVacated(job="1")) + bench.wait(30))
    first, second, *others = [(order.shares[0].pilot, order.shares[0].node) for order in tried]
    assert first != second and others == [first, second]


@pytest.mark.parametrize(("pool_nodes", "is_asked"), [(8, False), (2, True)])
def test_no_workers_are_bought_for_a_spanning_job_whose_part_the_budget_cannot_pay(pool_nodes, is_asked):
    pool = site(kind="on_demand", node_limit=8, budget_slot_hours=1000 / 3600)
    bench = Bench(a=site(node_limit=8), pool=pool)
    orders = bench.submit("1", (8 + pool_nodes) * pool.slots_per_node)
    assert any(order.site == "pool" for order in only(RequestPilot, orders)) == is_asked
