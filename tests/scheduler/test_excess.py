"""A leader inherits pilots that were requested before the site's limits were lowered."""

import pytest

from tests.support.scheduling import Bench, only, site
from towline.protocol.site import PilotNews
from towline.scheduler import events
from towline.scheduler.instructions import CutJob, PlaceJob, ReleasePilot, RequestPilot, StopJob


def found(job, *pilots):
    shares = [events.Share(pilot, 0, [rank]) for rank, pilot in enumerate(pilots)]
    submitted = events.JobSubmitted(job=job, user="ada", ranks=len(pilots), ran_on={"a": 0})
    return [submitted, events.JobFound(job=job, shares=shares, started=True)]


def waiting(count):
    return [events.JobSubmitted(job=f"w{number}", user="ada", ranks=1) for number in range(count)]


def obey(order):
    if isinstance(order, CutJob):  # with one site, it counts at once
        cut = {"job": order.job, "cut": order.request, "sites": ["a"]}
        return [events.CutStored(**cut), events.CutCommitted(**cut)]
    return events.JobVacated(job=order.job) if isinstance(order, StopJob) else None


def released(orders):
    return {order.pilot: order.why.removeprefix("it would exceed the site's ") for order in only(ReleasePilot, orders)}


@pytest.mark.parametrize("limit", ["node_limit", "max_pilots"])
def test_idle_pilots_beyond_a_lowered_limit_get_no_job(limit):
    bench = Bench(a=site(kind="on_demand", **({"node_limit": 3} | {limit: 1})))
    orders = bench.tell(*(bench.running("a", name) for name in "xyz"), *found("1", "y"), *waiting(5))
    assert released(orders) == {"x": limit, "z": limit}
    assert not only(PlaceJob | StopJob | RequestPilot, orders + bench.wait(60))


def test_a_pilot_that_is_now_too_wide_is_replaced():
    bench = Bench(a=site(kind="on_demand", node_limit=2, max_nodes_per_pilot=1))
    orders = bench.tell(bench.running("a", "x", nodes=2), *waiting(2))
    assert released(orders) == {"x": "max_nodes_per_pilot"}
    assert [order.nodes for order in only(RequestPilot, orders)] == [1, 1]


def test_the_youngest_job_is_saved_and_gives_all_its_pilots_back():
    bench = Bench(a=site(kind="on_demand", node_limit=2))
    for news in (*(bench.running("a", name) for name in "wxyz"), *found("1", "w", "y"), *found("2", "x", "z")):
        bench.scheduler.tell(bench.now_s, news)
    orders = bench.wait(10, obey)
    assert [(type(order), order.job) for order in only(CutJob | StopJob, orders)] == [(CutJob, "2"), (StopJob, "2")]
    assert "was beyond the node_limit of a" in only(StopJob, orders)[0].why
    assert released(orders) == {"x": "node_limit", "z": "node_limit"}


def test_a_job_that_no_longer_fits_runs_on_and_no_node_is_added_meanwhile():
    bench = Bench(a=site(kind="on_demand", node_limit=1, max_nodes_per_pilot=2))
    job = events.JobSubmitted(job="1", user="ada", ranks=2, ran_on={"a": 0})
    place = events.JobFound(job="1", shares=[events.Share("x", 0, [0]), events.Share("x", 1, [1])], started=True)
    orders = bench.tell(bench.running("a", "x", nodes=2), job, place, *waiting(2)) + bench.wait(600, obey)
    assert not only(StopJob | RequestPilot | ReleasePilot, orders)
    orders = bench.tell(events.JobEnded(job="1"), events.JobVacated(job="1"))
    assert released(orders) == {"x": "node_limit"} and [order.nodes for order in only(RequestPilot, orders)] == [1]


def test_after_a_failover_a_successor_is_kept_and_the_pilot_that_it_replaces_is_emptied():
    bench = Bench(a=site(node_limit=1, overlap_nodes=1, wall_limit_s=36000))
    pilots = bench.running("a", "old", ends_in_s=3000), bench.running("a", "new", ends_in_s=35000)
    for news in (*pilots, *found("1", "old")):
        bench.scheduler.tell(bench.now_s, news)
    assert released(bench.wait(10, obey)) == {"old": "node_limit"}


@pytest.mark.parametrize("limit", ["max_pilots", "max_queued_pilots", "max_nodes_per_pilot"])
def test_requests_beyond_a_lowered_limit_are_cancelled(limit):
    bench = Bench(a=site(node_limit=8, queue_wait_s=3600, **({"max_nodes_per_pilot": 2} | {limit: 1})))
    queued = [PilotNews(id=f"q{nodes}", state="queued", node_count=nodes, age_s=100 / nodes) for nodes in (1, 2)]
    orders = bench.tell(*(events.PilotChanged(site="a", news=news) for news in queued), *waiting(8))
    assert released(orders) == {"q2": limit}


@pytest.mark.parametrize("written_bytes", [10**8, 9 * 10**9])
def test_a_job_beyond_a_limit_whose_last_cut_would_not_fit_again_is_measured_and_leaves_if_it_can(written_bytes):
    bench = Bench(a=site(kind="on_demand", node_limit=1), b=site())
    orders = bench.tell(
        *(bench.running("a", name) for name in "xy"),
        *found("1", "x"),
        *found("2", "y"),
        events.CutStored(job="2", cut=1, sites=["a"], size_bytes=10**10),
        events.CutCommitted(job="2", cut=1, sites=["a", "b"]),
        events.StorageChanged(site="b", quota_bytes=8 * 10**9),
    )
    [order] = [each for each in only(CutJob, orders + bench.wait(10)) if each.job == "2"]
    assert not order.stay_parked
    orders = bench.tell(events.CutStored(job="2", cut=2, sites=["a"], size_bytes=10**10, written_bytes=written_bytes))
    cuts = [each.stay_parked for each in only(CutJob, orders + bench.wait(30)) if each.job == "2"]
    assert cuts == [True] * (written_bytes < 10**9)
