"""The far end of a long queue."""

import pytest

from tests.support import traces
from tests.support.scheduling import Bench, only, site
from towline.scheduler import backlog, events
from towline.scheduler.instructions import PlaceJob, RequestPilot
from towline.sim.simulate import simulate


@pytest.fixture(autouse=True)
def short_queues_count_as_long(monkeypatch):
    monkeypatch.setattr(backlog, "LONG_QUEUE", 5)


def submit(bench, numbers, user="ada", **more):
    return bench.tell(*(events.JobSubmitted(job=str(each), user=user, ranks=4, **more) for each in numbers))


def one_place_for(count):
    bench = Bench(a=site(slots_per_node=4, node_limit=1))
    bench.tell(bench.running("a", "p"))
    submit(bench, range(count))
    return bench


def run_all(bench):
    """Ends each job as soon as it is placed, and returns their order."""
    ran = []
    while len(placed := only(PlaceJob, bench.orders)) > len(ran):
        ran.append(job := placed[len(ran)].job)
        bench.tell(events.JobEnded(job=job), events.JobVacated(job=job))
        bench.wait(1)
    return list(map(int, ran))


def test_passes_see_only_the_front_of_a_long_queue_and_all_of_it_runs_in_order():
    bench = one_place_for(200)
    assert len(bench.scheduler.state.jobs) < 20
    assert "earlier jobs" in bench.scheduler.reason("199") and bench.scheduler.why(bench.now_s, "199")
    assert run_all(bench) == list(range(200))


def test_a_job_far_back_can_be_cancelled_blocked_or_brought_forward():
    bench = one_place_for(100)
    bench.tell(
        events.JobEnded(job="50"),
        *(events.JobBlocked(job=job, reason="its inputs are out of reach") for job in ("60", "70")),
        events.JobBlocked(job="70", reason=None),
        events.PriorityChanged(job="90", priority=1),
    )
    assert bench.scheduler.reason("60") == "its inputs are out of reach"
    assert run_all(bench) == [0, 90, *(each for each in range(1, 100) if each not in (50, 60, 90))]
    assert only(PlaceJob, bench.tell(events.JobBlocked(job="60", reason=None)))


def test_pilots_are_requested_for_all_that_fit_even_behind_jobs_that_cannot_start():
    bench = Bench(a=site(slots_per_node=4, node_limit=1), b=site(slots_per_node=4, node_limit=50, max_pilots=50))
    submit(bench, range(100), sites=["a"])
    submit(bench, range(100, 300))
    bench.wait(60)
    assert sum(each.nodes for each in only(RequestPilot, bench.orders) if each.site == "b") >= 50
    assert len(bench.scheduler.state.jobs) < 80


def test_a_repeat_far_back_keeps_to_the_baseline_of_the_first_to_run():
    bench = Bench(a=site(slots_per_node=4, node_limit=1))
    bench.grant(submit(bench, range(50), command="model"), cpu_flags=["avx2"])
    bench.tell(events.PriorityChanged(job="49", priority=1))
    first = only(PlaceJob, bench.orders)[0]
    assert bench.scheduler.state.jobs["49"].spec.earlier_cpu_flags == first.cpu_flags != []


def test_a_long_queue_outlives_a_leader_and_takes_no_longer(monkeypatch):
    members = [traces.member(each, 4 << each % 2, 1800, user=f"u{each % 3}") for each in range(120)]
    crash = {"kind": "coordinator_crash", "at_s": 5000, "duration_s": 10}
    trace = traces.trace([traces.site("a", 8), traces.site("b", 4)], members, faults=[crash])
    outcome = simulate(trace)
    monkeypatch.setattr(backlog, "LONG_QUEUE", 1000)
    assert not outcome.ended_wrongly and outcome.summary.makespan_s < 1.07 * simulate(trace).summary.makespan_s


def many_places_fall_free(*batches, shares=None):
    """Returns the jobs that get the 60 places of one wide job. Each batch has 200 jobs, from a multiple of 1000."""
    bench = Bench(a=site(slots_per_node=4, node_limit=60, max_nodes_per_pilot=60), shares=shares)
    bench.tell(bench.running("a", "p", nodes=60))
    bench.submit("wide", 240, user="zoe")
    for index, batch in enumerate(batches):
        submit(bench, range(1000 * index, 1000 * index + 200), **batch)
    bench.wait(30)
    orders = bench.tell(events.JobEnded(job="wide"), events.JobVacated(job="wide")) + bench.wait(5)
    return [int(each.job) for each in only(PlaceJob, orders)]


def test_no_job_of_a_lower_priority_starts_before_those_far_back():
    assert many_places_fall_free({"priority": 1}, {}) == list(range(60))


def test_many_places_at_once_are_shared_by_weight():
    placed = many_places_fall_free({"user": "ada"}, {"user": "bob"}, shares={"ada": 9.0})
    assert (len(placed), sum(job < 1000 for job in placed)) == (60, 54)


def test_why_promises_no_start_that_leaves_out_the_jobs_far_back():
    bench = one_place_for(0)
    submit(bench, range(101), priority=1, time_s=3600)
    submit(bench, [999], time_s=3600)
    lines = bench.scheduler.why(bench.now_s, "999")
    assert any("priority: at least" in line for line in lines)
    assert not any("should start" in line for line in lines)


def test_repeats_of_one_command_stay_set_aside_and_in_order_once_it_has_a_baseline():
    bench = Bench(a=site(slots_per_node=4, node_limit=1))
    bench.grant(submit(bench, range(200), command="model"), cpu_flags=["avx2"])
    submit(bench, [200], command="model", earlier_cpu_flags=only(PlaceJob, bench.orders)[0].cpu_flags)
    bench.wait(300)
    assert len(bench.scheduler.state.jobs) < 30
    assert run_all(bench) == list(range(201))


def test_jobs_that_have_run_and_now_lack_a_site_hold_up_no_new_ones():
    bench = Bench(a=site(slots_per_node=4, node_limit=1), b=site(slots_per_node=4, node_limit=1))
    bench.tell(bench.running("b", "p", cpu_flags=["avx2"]), events.SiteChanged(site="a", reachable=True, drained=True))
    submit(bench, range(12), cpu_flags=["avx2", "avx512f"], ran_on={"a": 0})
    bench.wait(30)
    submit(bench, [99])
    bench.wait(30)
    assert [each.job for each in only(PlaceJob, bench.orders)] == ["99"]
