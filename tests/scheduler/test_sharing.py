"""Who runs when there is not room for all."""

import itertools
from collections import Counter

import pytest

from tests.support.scheduling import Bench, only
from tests.support.scheduling import site as config
from tests.support.traces import HOUR_S, member, site, trace
from towline.scheduler import events
from towline.scheduler.instructions import CutJob, PlaceJob
from towline.sim.model.costs import Costs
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
    (job,) = by_id(simulate(trace(sites, [member(1, 3, 700, state_bytes_per_rank=1e6)]))).values()
    assert len(job.interruptions) >= 50 and not any(each.redone_s for each in job.interruptions)
    assert job.ended_s < 1.25 * 700


def full_bench(nodes, jobs, shares=None):
    """`jobs` are (name, user, more), of one rank each, and have run for a while."""
    bench = Bench(shares=shares, a=config(node_limit=nodes))
    bench.tell(*(bench.running("a", f"n{index}") for index in range(nodes)))
    for name, user, more in jobs:
        bench.submit(name, 1, user, **more)
        bench.tell(events.JobStarted(job=name))
    bench.wait(30)
    return bench


def placed_after_end(bench, job):
    return [each.job for each in only(PlaceJob, bench.tell(events.JobEnded(job=job), events.JobVacated(job=job)))]


def test_priority_goes_ahead_of_another_users_older_job():
    bench = full_bench(1, [("first", "cy", {"priority": 9})])
    bench.submit("plain", 1, "ada")
    bench.submit("urgent", 1, "bob", priority=1)
    assert placed_after_end(bench, "first") == ["urgent"]


def test_priority_wins_a_user_no_more_than_its_share():
    bench = full_bench(4, [(f"a{index}", "ada", {"priority": 9}) for index in range(4)])
    bench.submit("a4", 1, "ada", priority=9)
    bench.submit("b0", 1, "bob")
    assert placed_after_end(bench, "a0") == ["b0"]


def test_a_user_who_always_claims_priority_does_not_keep_the_only_slot():
    bench = full_bench(1, [("a0", "ada", {"priority": 9})])
    bench.submit("b", 1, "bob")
    running, hours = "a0", 0
    while running != "b" and hours < 24:
        hours += 1
        bench.submit(f"a{hours}", 1, "ada", priority=9)
        (running,) = placed_after_end(bench, running)
        bench.tell(events.JobStarted(job=running))
        bench.wait(HOUR_S)
    assert 2 < hours < 9


@pytest.mark.parametrize(("user", "priority", "makes_way"), [("ada", 1, True), ("bob", 1, True), ("bob", 0, False)])
def test_a_running_job_of_lower_priority_is_checkpointed_out(user, priority, makes_way):
    bench = full_bench(2, [("a0", "ada", {}), ("a1", "ada", {})])
    bench.submit("new", 1, user, priority=priority)
    whys = [each.why for each in only(CutJob, bench.wait(120)) if each.stay_parked]
    assert whys == ["it had a lower priority than job new"] * makes_way


def test_no_priority_takes_what_another_user_is_due():
    bench = full_bench(2, [("a0", "ada", {}), ("b0", "bob", {"priority": 9})])
    bench.submit("b1", 1, "bob", priority=9)
    assert not any(each.stay_parked for each in only(CutJob, bench.wait(120)))


def test_slots_are_shared_by_weight():
    bench = Bench(shares={"ada": 3}, a=config(node_limit=8))
    for index, user in itertools.product(range(8), ("ada", "bob")):
        bench.submit(f"{user}{index}", 1, user)
    placed = only(PlaceJob, bench.tell(*(bench.running("a", f"n{index}") for index in range(8))))
    assert Counter(each.job[:3] for each in placed) == {"ada": 6, "bob": 2}


def test_a_short_job_is_not_overtaken_for_ever_by_its_users_long_ones():
    stream = [member(i, 4, 10 * HOUR_S, submit_s=max(i - 1, 0) * 9.9 * HOUR_S) for i in range(20)]
    outcome = simulate(trace([site("pool", 1)], [*stream, member("short", 4, 600, submit_s=HOUR_S)]))
    assert by_id(outcome)["short"].first_start_s < 60 * HOUR_S  # the stream lasts for 200 h


def around_a_reservation(run_s, requested_s, submit_s=2000):
    """Half of the slots are free until the large job's time, at about 10,000 s."""
    members = [
        member("first", 4, 10_000, user="cy"),
        member("large", 8, 1000, user="bob", submit_s=1000),
        member("small", 4, run_s, requested_s=requested_s, submit_s=submit_s),
    ]
    punctual = Costs(exchange_s=0, pause_s=0)  # so that the first job ends when its estimate says
    jobs = by_id(simulate(trace([site("pool", 2, wait_s=(10, 10))], members), costs=punctual))
    assert jobs["large"].first_start_s < 10_100
    return jobs["small"]


def test_a_job_that_ends_before_the_reserved_time_backfills():
    small = around_a_reservation(7000, 7500)
    assert small.first_start_s < 2100 and not small.interruptions


def test_a_job_that_would_outstay_it_borrows_the_slots_and_loses_no_work():
    small = around_a_reservation(20_000, 20_000)
    assert small.first_start_s < 2100 and [each.redone_s for each in small.interruptions] == [0]


def test_a_job_does_not_start_just_to_be_moved_out():
    small = around_a_reservation(20_000, 20_000, submit_s=10_008)
    assert small.first_start_s > 11_000 and not small.interruptions


def test_a_job_that_backfilled_by_time_is_left_alone_when_another_ends_early():
    members = [
        member("first", 4, 5000, requested_s=10_000, user="cy"),
        member("large", 8, 1000, user="bob", submit_s=1000),
        member("small", 4, 7000, submit_s=2000),
    ]
    jobs = by_id(simulate(trace([site("pool", 2)], members)))
    assert not jobs["small"].interruptions and jobs["large"].first_start_s < 10_100


def test_members_that_can_only_run_one_at_a_time_take_no_turns():
    outcome = simulate(trace([site("pool", 3)], [member(i, 8, 10 * HOUR_S) for i in range(3)]))
    assert not any(job.interruptions for job in outcome.members)


def _lost_beside_a_risky_site_s(notice_s):
    risky = site("risky", 2, preemption={"per_pilot_hour": 3, "notice_s": notice_s})
    outcome = simulate(trace([site("safe", 2), risky], [member(i, 4, 20 * HOUR_S) for i in range(4)]))
    return sorted(job.ended_s - 20 * HOUR_S for job in outcome.members)


def test_members_share_the_bad_luck_of_a_risky_site():
    lost_s = _lost_beside_a_risky_site_s(notice_s=8)
    assert lost_s[0] > lost_s[-1] / 2  # a member that stayed at the safe site would lose next to nothing


def test_a_notice_that_outlasts_the_wait_for_another_pilot_is_spent_running():
    assert _lost_beside_a_risky_site_s(notice_s=60)[-1] < 500  # stopping at each notice loses about 700 s


def test_no_job_makes_way_while_its_checkpoint_could_not_count():
    members = [member("long", 4, 10 * HOUR_S), member("large", 8, HOUR_S, user="bob", submit_s=60)]
    members.insert(0, member("first", 4, HOUR_S, user="cy", requested_s=20 * HOUR_S))
    members[1] |= {"submit_s": 600, "requested_s": 30 * HOUR_S}
    fault = {"kind": "storage_full", "site": "vault", "at_s": 900, "duration_s": 2 * HOUR_S}
    outcome = simulate(trace([site("pool", 2), site("vault", 1, slots=1)], members, faults=[fault]))
    (move,) = by_id(outcome)["long"].interruptions
    assert move.at_s > 2 * HOUR_S and move.redone_s == 0
