"""A site that grants less than its node limit, and workers that are paid for but never join."""

import pytest

from tests.support import traces
from tests.support.scheduling import Bench, ended, only, site
from tests.support.traces import HOUR_S, member, trace
from towline.protocol.site import PilotNews
from towline.scheduler import events
from towline.scheduler.instructions import ReleasePilot, RequestPilot
from towline.sim.simulate import simulate


def short_pool():
    return traces.site("pool", 64, wait_s=(90, 360), granted_node_limit=12)


def test_workers_that_cannot_complete_a_gang_are_used_with_another_site():
    cluster = traces.site("cluster", 8, wall_s=12 * HOUR_S, wait_s=(5 * HOUR_S, 5 * HOUR_S))
    outcome = simulate(trace([short_pool(), cluster], [member(1, 64, 2 * HOUR_S)]))
    assert outcome.ended_wrongly == [] and outcome.summary.makespan_s < 9 * HOUR_S
    assert outcome.summary.pool_slot_hours < 48 * 3.5  # none is held while the cluster's queue keeps the job waiting


def test_workers_that_cannot_complete_a_gang_anywhere_are_given_back():
    outcome = simulate(trace([short_pool()], [member(1, 64, HOUR_S)], horizon_s=240 * HOUR_S))
    assert outcome.summary.unfinished == 1 and outcome.summary.pool_slot_hours < 0.05 * 48 * 240


def test_a_cluster_with_a_lower_limit_than_stated_is_used_with_the_pool():
    cluster = traces.site("cluster", 32, wall_s=12 * HOUR_S, wait_s=(600, 900), granted_node_limit=12)
    cluster["max_nodes_per_pilot"] = 4
    outcome = simulate(trace([cluster, traces.site("pool", 8)], [member(1, 64, 2 * HOUR_S)]))
    assert outcome.ended_wrongly == [] and outcome.summary.makespan_s < 5 * HOUR_S


def test_a_short_pool_is_named_as_the_reason_and_is_tried_again():
    bench = Bench(pool=site(kind="on_demand", node_limit=8))
    bench.grant(only(RequestPilot, bench.submit("1", 4))[:3])
    assert len(only(ReleasePilot, bench.wait(1000))) >= 4
    assert bench.scheduler.reason("1") == "pool has granted no more than 3 of its 8 nodes"
    assert len(only(RequestPilot, bench.wait(1200))) == 4


def test_a_full_pool_is_probed_and_used_whole_once_it_grants_more():
    bench = Bench(pool=site(kind="on_demand", node_limit=8))
    requests = [order for job in "123456" for order in only(RequestPilot, bench.submit(job, 1))]
    bench.grant(requests[:2])
    (probe,) = only(RequestPilot, bench.wait(3600))
    assert len(only(RequestPilot, bench.grant([probe]) + bench.wait(60))) == 3


@pytest.mark.parametrize("fails_over", [False, True])
def test_the_budget_counts_workers_that_never_join(fails_over):
    pool = site(kind="on_demand", slots_per_node=8, node_limit=8, budget_slot_hours=10)
    bench, launched_s, paid_s = Bench(pool=pool), {}, 0.0

    def launched(pilot):
        news = PilotNews(id=pilot, state="queued", node_count=1, launched_ago_s=bench.now_s - launched_s[pilot])
        return events.PilotChanged(site="pool", news=news)

    orders = bench.submit("1", 64)
    for step in range(2000):
        gone = [order.pilot for order in only(ReleasePilot, orders)]
        gone += [pilot for pilot, at_s in launched_s.items() if bench.now_s - at_s > 200]
        paid_s += 8 * sum(bench.now_s - launched_s.pop(pilot) for pilot in set(gone))
        launched_s |= {order.pilot: bench.now_s for order in only(RequestPilot, orders)}
        orders = []
        if fails_over and step == 15:
            now_s, bench = bench.now_s, Bench(pool=pool)
            bench.now_s = now_s
            bench.tell(events.SiteChanged(site="pool", reachable=True, used_slot_hours=paid_s / 3600))
            orders = bench.tell(*map(launched, launched_s), events.JobSubmitted(job="1", user="ada", ranks=64))
        orders += bench.tell(*(ended("pool", pilot, "lost") for pilot in gone), *map(launched, launched_s))
        orders += bench.wait(10)
    assert not launched_s and 5 < paid_s / 3600 <= 10
    assert "budget" in bench.scheduler.reason("1")


def test_a_job_keeps_spanning_while_a_short_pool_is_tried_again():
    clusters = [traces.site(name, 8, wall_s=100 * HOUR_S, wait_s=(HOUR_S, HOUR_S)) for name in "ab"]
    chatty = member(1, 64, 12 * HOUR_S, exchanges_per_step=12)
    outcome = simulate(trace([short_pool(), *clusters], [chatty], horizon_s=240 * HOUR_S), timeline=True)
    assert outcome.ended_wrongly == [] and outcome.summary.makespan_s > 26 * HOUR_S
    assert [run.end for run in outcome.timeline.runs] == ["exited"]
