import msgspec
import pytest

from tests.support import traces
from tests.support.scheduling import Bench, ended, only, site
from tests.support.traces import HOUR_S, member, trace
from towline.scheduler import events
from towline.scheduler.instructions import CopyCut, CutJob, PlaceJob, StopJob
from towline.sim.simulate import simulate

GB = 10**9


def running_job(bench, **more):
    bench.tell(bench.running("a", "x"))
    bench.submit("1", 1, **more)
    bench.tell(events.JobStarted(job="1"))


def cuts_in(bench, seconds, **cost):
    numbers = iter(range(1, 10**6))

    def answer(order):
        if isinstance(order, CutJob):
            number = next(numbers)
            bench.scheduler.tell(bench.now_s, events.CutStored(job="1", cut=number, sites=["a"], **cost))
            return events.CutCommitted(job="1", cut=number, sites=order.copy_to[:2]) if order.copy_to else None

    return only(CutJob, bench.wait(seconds, answer))


def test_an_interval_that_the_user_gives_is_kept_and_every_such_cut_counts():
    bench = Bench(a=site(), b=site())
    running_job(bench, checkpoint_every_s=10)
    assert [cut.copy_to for cut in cuts_in(bench, 105, size_bytes=100 * GB)] == [["a", "b"]] * 10


def test_cuts_are_rarer_when_they_cost_more_and_more_frequent_when_risk_is_higher():
    def count(pause_s, preemptions):
        bench = Bench(a=site(preemptions_per_pilot_hour=preemptions))
        running_job(bench)
        return len(cuts_in(bench, HOUR_S, pause_s=pause_s))

    assert count(10, 0.1) < count(0.1, 0.1) / 3 < count(0.1, 10) / 6


def test_a_notice_moves_the_job_and_the_second_copy_goes_to_its_next_site():
    bench = Bench(a=site(), b=site(), c=site())
    running_job(bench)
    bench.tell(bench.running("c", "z"))
    (cut,) = only(CutJob, bench.tell(bench.running("a", "x", ends_in_s=30, warned=True)))
    assert cut.stay_parked and cut.copy_to == ["a", "c", "b"]
    assert not only(StopJob, bench.tell(events.CutStored(job="1", cut=1, sites=["a"])))
    assert only(StopJob, bench.wait(29)), "its pilot ends before the cut counts"
    assert not only(PlaceJob, bench.tell(events.JobVacated(job="1")))
    (place,) = only(PlaceJob, bench.tell(events.CutCommitted(job="1", cut=1, sites=["a", "c"])))
    assert place.shares[0].pilot == "z"


def test_a_cut_that_was_only_stored_is_copied_when_its_pilot_is_lost():
    bench = Bench(a=site(uplink_bytes_s=1e6), b=site())
    running_job(bench, state_bytes=10 * GB)
    cuts = cuts_in(bench, HOUR_S, size_bytes=10 * GB, pause_s=0.1)
    assert cuts[-1].copy_to == []
    (copy,) = only(CopyCut, bench.tell(ended("a", "x", "lost")))
    assert (copy.cut, copy.copy_to) == (len(cuts), ["a", "b"])


def test_storage_that_fails_or_is_over_its_quota_is_left_out():
    bench = Bench(a=site(), b=site(), c=site(), d=site())
    running_job(bench, state_bytes=2 * GB)
    orders = bench.tell(
        events.StorageChanged(site="b", used_bytes=9 * GB, quota_bytes=10 * GB),
        events.StorageChanged(site="a", writable=False),
    )
    assert [cut.copy_to for cut in only(CutJob, orders)] == [["c", "d"]]


def test_a_cut_that_fails_is_tried_again_without_a_storm():
    bench = Bench(a=site())
    running_job(bench, checkpoint_every_s=5)
    assert 10 < len(bench.wait(HOUR_S, lambda order: events.CutFailed(job="1"))) < 40


def test_no_work_is_lost_when_many_pilots_reach_their_limit_in_one_minute():
    sites = [traces.site("a", 40, wall_s=6 * HOUR_S, uplink_bytes_s=2e8), traces.site("pool", 40)]
    pilots = [{"site": "a", "nodes": 1, "end_s": 2 * HOUR_S + 1.5 * index} for index in range(40)]
    members = [member(index, 8, 3 * HOUR_S, state_bytes_per_rank=5e8) for index in range(20)]
    outage = {"kind": "coordinator_crash", "at_s": 2 * HOUR_S - 10, "duration_s": 70}
    outcome = simulate(trace(sites, members, initial_pilots=pilots, faults=[outage]))
    moves = [each for job in outcome.members for each in job.interruptions]
    assert len(moves) >= 20 and max(each.redone_s + each.gap_s for each in moves) < 120


def test_when_a_notice_cannot_cover_everyone_as_many_are_saved_as_the_storage_allows():
    preemption = {"notice_s": 45, "bursts": [{"at_s": HOUR_S, "fraction_of_pilots": 1}]}
    pool = traces.site("pool", 10, preemption=preemption, storage_bytes_s=1e9, node_bytes_s=1e9)
    members = [member(index, 4, 2 * HOUR_S, state_bytes_per_rank=2e9) for index in range(10)]
    outcome = simulate(trace([pool], members))
    # Each cut takes the storage 8 s. Taken together, all ten would miss the kill.
    assert sum(job.interruptions[0].cause.endswith("was given notice") for job in outcome.members) >= 4


@pytest.mark.parametrize("size_bytes", [0, 300])
def test_a_tiny_cut_that_took_long_says_nothing_of_bandwidth(size_bytes):
    bench = Bench(a=site(node_bytes_s=2e9))
    bench.grant(bench.submit("1", 1))
    bench.tell(events.JobStarted(job="1"))
    bench.wait(4000)
    bench.tell(events.CutStored(job="1", cut=1, sites=["a"], size_bytes=size_bytes, store_s=5))
    assert bench.scheduler.state.sites["a"].node_bytes_s == 2e9


def test_a_move_by_choice_that_has_not_begun_does_not_hide_a_wall_limit():
    bench = Bench(a=site())
    bench.tell(bench.running("a", "x", ends_in_s=1000))
    bench.submit("1", 1)
    bench.tell(events.JobStarted(job="1"))
    job = bench.scheduler.state.jobs["1"]
    job.cuts.no_cut_before_s = bench.now_s + 900
    bench.scheduler.state.depart(job, "better slots were free", optional=True)
    assert ["wall limit" in each.why for each in only(CutJob, bench.wait(950))] == [True]


def test_restarts_do_not_starve_behind_the_cuts_of_a_site_whose_storage_is_down():
    sites = [
        traces.site("down", 12),
        traces.site("hit", 1, preemption={"notice_s": 120, "bursts": [{"at_s": 4000, "pilots": 1}]}),
        traces.site("far", 1, slots=1),
    ]
    rates = {("down", "hit"): 4e9, ("down", "far"): 1e7, ("hit", "far"): 1e8}
    links = [{"between": pair, "rtt_ms": 10, "bytes_s": bytes_s} for pair, bytes_s in rates.items()]
    members = [member(i, 4, 4 * HOUR_S, state_bytes_per_rank=2e9) for i in range(13)]
    fault = {"kind": "storage_full", "site": "down", "at_s": 2000, "duration_s": 10_000}
    outcome = simulate(trace(sites, members, links=links, faults=[fault]))
    gaps_s = [each.gap_s for job in outcome.members for each in job.interruptions if "notice" in each.cause]
    assert gaps_s and max(gaps_s) < 2000


def test_a_site_that_only_stores_takes_copies_although_no_agent_speaks_for_it():
    vault = msgspec.structs.replace(site(), provider=None)
    bench = Bench(a=site(), vault=vault)
    bench.tell(events.SiteChanged(site="vault", reachable=False))
    running_job(bench, checkpoint_every_s=60)
    assert only(CutJob, bench.wait(61))[0].copy_to == ["a", "vault"]


def test_a_cut_is_still_asked_for_when_no_site_seems_to_have_room():
    bench = Bench(a=site(), b=site())
    running_job(bench, state_bytes=2 * GB, checkpoint_every_s=10)
    bench.tell(*(events.StorageChanged(site=name, used_bytes=9 * GB, quota_bytes=10 * GB) for name in "ab"))
    assert [cut.copy_to for cut in only(CutJob, bench.wait(11))] == [["a", "b"]]
