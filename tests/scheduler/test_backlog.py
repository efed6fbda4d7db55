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
