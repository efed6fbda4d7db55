"""The rules that place jobs and ask for pilots, with no daemons."""

import itertools

import msgspec

from tests.known_issues.runner import known_issue
from tests.site.test_budget import keeps_budget_with_a_late_pilot
from tests.support import traces
from tests.support.scene import Scene
from tests.support.scheduling import Bench, only, site
from tests.support.traces import HOUR_S, member, trace
from towline.scheduler import events
from towline.scheduler.instructions import RequestPilot
from towline.sim.simulate import simulate, site_configs


@known_issue("pilot-starts-beyond-node-limit")
def test_no_more_nodes_than_the_limit_are_held_where_the_queue_would_grant_more():
    roomy = traces.site("a", 100, wall_s=6 * HOUR_S, wait_s=(HOUR_S, 3 * HOUR_S), max_nodes_per_pilot=4)
    whole = trace([roomy], [member(i, 8, 10 * HOUR_S) for i in range(12)])
    told = {"a": msgspec.structs.replace(site_configs(whole)["a"], node_limit=8)}
    pilots = simulate(whole, sites=told, timeline=True).timeline.pilots
    changes = sorted(each for p in pilots for each in ((p.start_s, p.nodes), (p.end_s or 1e9, -p.nodes)))
    return max(itertools.accumulate(nodes for _, nodes in changes)) <= 8


@known_issue("unwatched-pilot-overruns-budget")
def test_what_a_pilot_that_leaves_no_sightings_spends_while_its_agent_and_the_coordinator_are_both_down_is_counted():
    scene = Scene("ab", compute="b", budget_slot_hours=1600 / 3600)
    scene.submit(ranks=4, steps=10_000)
    spent = scene.slot_s_granted("b", 20)
    scene.faults.strike("coordinator_crash", "a", 200)
    scene.faults.strike("agent_crash", "b", 200)
    return spent + scene.slot_s_granted("b", 700) <= 1600


@known_issue("unwatched-pilot-overruns-budget")
def test_a_pilot_with_a_long_setup_that_starts_while_no_agent_runs_keeps_to_the_budget():
    return keeps_budget_with_a_late_pilot(240, setup_s=40)


@known_issue("closed-budget-strands-spanning-job")
def test_a_site_that_could_not_pay_for_one_job_opens_for_a_spanning_job_that_it_can_pay_for():
    size = {"slots_per_node": 8, "node_limit": 8}
    bench = Bench(pool=site(kind="on_demand", budget_slot_hours=2, **size), batch=site(**size))
    assert not bench.submit("1", 64, sites=["pool"]) + bench.wait(60)
    bench.tell(events.JobEnded(job="1"))
    return any(each.site == "pool" for each in only(RequestPilot, bench.submit("2", 72) + bench.wait(HOUR_S)))
