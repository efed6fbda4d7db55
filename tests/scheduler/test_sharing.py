"""Who runs when there is not room for all."""

import itertools

from tests.support.scheduling import Bench
from tests.support.scheduling import site as config
from tests.support.traces import HOUR_S, member, site, trace
from towline.scheduler import events
from towline.sim.simulate import simulate


def by_id(outcome):
    assert not outcome.ended_wrongly
    return {job.id: job for job in outcome.members}


def test_of_two_gangs_that_each_need_the_whole_pool_one_runs_and_the_other_holds_nothing():
    members = [member("a", 32, HOUR_S), member("b", 32, HOUR_S, user="bob")]
    outcome = simulate(trace([site("pool", 8)], members), timeline=True)
    first, second = sorted(outcome.timeline.runs, key=lambda run: run.start_s)
    assert first.end_s <= second.start_s and outcome.summary.makespan_s < 2.05 * HOUR_S


def test_a_stream_of_small_jobs_does_not_starve_a_large_one_and_still_fills_the_gaps():
    stream = [member(i, 4, 2000, submit_s=200 * i, requested_s=10 * HOUR_S, user=f"u{i % 3}") for i in range(100)]
    outcome = simulate(trace([site("pool", 8)], [*stream, member("large", 32, 1000, submit_s=3000, user="bob")]))
    assert by_id(outcome)["large"].ended_s < 3000 + 2 * 2000 + 1000
    assert outcome.summary.goodput > 0.9
    assert not any(each.redone_s for job in outcome.members for each in job.interruptions)


def test_a_second_user_does_not_wait_for_the_end_of_a_long_ensemble():
    members = [member(i, 4, 30 * HOUR_S) for i in range(20)] + [member("b", 4, HOUR_S, user="bob", submit_s=HOUR_S)]
    assert by_id(simulate(trace([site("pool", 10)], members)))["b"].first_start_s < 1.5 * HOUR_S


def test_priority_orders_the_jobs_of_one_user():
    bench = Bench(a=config())
    for job, priority in (("low", -1), ("plain", 0), ("high", 5)):
        bench.submit(job, 1, priority=priority)
    order = [bench.grant(bench.orders)[0].job]
    for _ in range(2):
        order.append(bench.tell(events.JobEnded(job=order[-1]), events.JobVacated(job=order[-1]))[0].job)
    assert order == ["high", "plain", "low"]


def test_members_take_turns_so_that_none_ends_a_whole_run_late():
    summary = simulate(trace([site("pool", 4)], [member(i, 4, 10 * HOUR_S) for i in range(5)])).summary
    assert summary.makespan_s < 12.7 * HOUR_S  # 12.5 h is the bound, and one after another they take 20 h


def test_a_long_queue_is_not_run_round_robin():
    outcome = simulate(trace([site("pool", 2)], [member(i, 4, HOUR_S) for i in range(20)]))
    assert outcome.summary.mean_completion_s < 6 * HOUR_S


def spans(exchanges):
    sites = [site("a", 3), site("b", 3)]
    members = [member(i, 8, 10 * HOUR_S, exchanges_per_step=exchanges, user=f"u{i}") for i in range(3)]
    timeline = simulate(trace(sites, members), timeline=True).timeline
    site_of = {pilot.id: pilot.site for pilot in timeline.pilots}
    return sum(run.end_s - run.start_s for run in timeline.runs if len({site_of[each] for each in run.pilots}) > 1)


def test_a_job_spans_sites_when_that_pays_and_not_when_its_profile_says_otherwise():
    assert spans(exchanges=1) > 9 * HOUR_S
    assert spans(exchanges=200) < 0.1 * HOUR_S


def test_a_job_wider_than_any_site_takes_the_closest_ones():
    rtts_ms = {("a", "b"): 80, ("a", "c"): 2, ("b", "c"): 80}
    links = [{"between": pair, "rtt_ms": rtts_ms[pair], "bytes_s": 1e9} for pair in itertools.combinations("abc", 2)]
    summary = simulate(trace([site(name, 2) for name in "abc"], [member(1, 12, HOUR_S)], links=links)).summary
    assert summary.makespan_s < 1.1 * HOUR_S


def test_fifty_expiries_of_a_fifteen_second_limit_lose_no_work():
    sites = [site(name, 2, slots=2, wall_s=15, wait_s=(0.5, 2)) for name in "ab"]
    (job,) = by_id(simulate(trace(sites, [member(1, 3, 600, state_bytes_per_rank=1e6)]))).values()
    assert len(job.interruptions) >= 50 and not any(each.redone_s for each in job.interruptions)
    assert job.ended_s < 1.4 * 600
