"""The planner of links and stores: order, urgency, kept cuts, and what it learns."""

import itertools
import re

import msgspec
import pytest

from tests.support import traces
from tests.support.scheduling import Bench, ended, only, site
from tests.support.traces import HOUR_S, member, trace
from towline.protocol.deployment import LinkConfig
from towline.protocol.transfers import Urgency
from towline.scheduler import events
from towline.scheduler.estimates import Bandwidth
from towline.scheduler.instructions import CancelCopy, CopyCut, CutJob, PlaceJob, PrepareJob, StopJob
from towline.sim import simulate as simulator
from towline.sim.simulate import simulate, site_configs

GB = 10**9


def slow_links(jobs="1", sites="abc", **job):
    """Jobs run at `a`, each on the pilot of its own name. A copy takes 100 s."""
    bench = Bench(**{name: site(node_limit=8, uplink_bytes_s=1e8, storage_bytes_s=1e10) for name in sites})
    for name in jobs:
        bench.tell(bench.running("a", name))
        bench.submit(name, 1, state_bytes=10 * GB, **job)
        bench.tell(events.JobStarted(job=name))
    return bench


def store_cuts(bench, seconds):
    numbers = itertools.count(len(bench.orders))

    def answer(order):
        if isinstance(order, CutJob):
            return events.CutStored(job=order.job, cut=next(numbers), sites=["a"], size_bytes=10 * GB, pause_s=0.1)

    return bench.wait(seconds, answer)


def lose(bench, job):
    return bench.tell(ended("a", job, "lost")) + bench.tell(events.JobVacated(job=job))


def test_a_restart_that_waits_for_the_uplink_says_so():
    bench = slow_links("12")
    store_cuts(bench, 1000)
    copies = only(CopyCut, lose(bench, "1") + lose(bench, "2"))
    assert [(each.job, each.urgency) for each in copies] == [("1", Urgency.RESTART), ("2", Urgency.RESTART)]
    assert bench.scheduler.reason("1") == "waiting for its checkpoint to reach a second site"
    assert bench.scheduler.reason("2") == "waiting for its turn on the link out of a"


def test_a_copy_goes_on_while_only_its_sources_agent_is_away_and_is_waited_for_once_the_store_goes_too():
    bench = slow_links()
    store_cuts(bench, 2000)
    assert only(CopyCut, lose(bench, "1"))
    away = events.SiteChanged(site="a", reachable=False)
    assert not only(CancelCopy, bench.tell(events.StorageChanged(site="a"), away))
    assert only(CancelCopy, bench.tell(events.StorageChanged(site="a", is_readable=False)))
    assert not only(PlaceJob, bench.tell(bench.running("b", "spare")) + bench.wait(500))
    assert only(CopyCut, bench.tell(events.StorageChanged(site="a")))


@pytest.mark.parametrize("sites", ["ab", "abc"])
def test_a_sound_store_whose_agent_is_away_takes_a_copy_only_for_want_of_another(sites):
    bench = slow_links(sites=sites)
    store_cuts(bench, 2000)
    bench.tell(events.StorageChanged(site="b"), events.SiteChanged(site="b", reachable=False))
    assert only(CopyCut, lose(bench, "1"))[-1].copy_to[:2] == ["a", sites[-1]]


def test_a_cut_at_a_site_that_only_hosts_a_store_outlasts_a_restart_of_either_store():
    bench = Bench(a=site(node_limit=8), **{name: msgspec.structs.replace(site(), provider=None) for name in "bc"})
    bench.tell(*(events.SiteChanged(site=name, reachable=False) for name in "bc"))
    bench.wait(10_000)
    bench.tell(events.StorageChanged(site="a", writable=False), bench.running("a", "1"))
    bench.submit("1", 1, state_bytes=10 * GB)
    bench.tell(events.JobStarted(job="1"), events.CutFound(job="1", cut=1, sites=["b"], progress_s=1000))
    assert only(CopyCut, lose(bench, "1"))
    for name in "cb":
        down = events.StorageChanged(site=name, writable=False, is_readable=False)
        orders = bench.tell(events.StorageChanged(site="a", writable=name == "b"), down, bench.running("a", name))
        assert not only(PlaceJob, orders + bench.wait(7))
        assert only(CopyCut, bench.tell(events.StorageChanged(site=name)))


def test_a_restart_goes_ahead_of_a_periodic_copy_which_keeps_its_place():
    bench = slow_links("12")
    (periodic,) = only(CopyCut, store_cuts(bench, 1.2 * HOUR_S))
    orders = lose(bench, "2" if periodic.job == "1" else "1")
    (restart,) = only(CopyCut, orders)
    assert (periodic.urgency, restart.urgency) == (Urgency.PERIODIC, Urgency.RESTART) and not only(CancelCopy, orders)


@pytest.mark.parametrize("older_is_answered", [False, True])
def test_a_notice_replaces_a_periodic_cut_and_its_answer_is_not_taken_for_the_parked_one(older_is_answered):
    bench = slow_links()
    (periodic,) = only(CutJob, bench.wait(1000))
    (parked,) = only(CutJob, bench.tell(bench.running("a", "1", ends_in_s=60, warned=True)))
    assert (parked.stay_parked, parked.urgency) == (True, Urgency.RESCUE) and parked.request != periodic.request
    if older_is_answered:
        assert not only(StopJob, bench.tell(events.CutStored(job="1", cut=1, sites=["a"], request=periodic.request)))
        assert not only(StopJob, bench.tell(events.CutCommitted(job="1", cut=1, sites=["a", "b"])))
    assert not only(StopJob, bench.tell(events.CutStored(job="1", cut=2, sites=["a"], request=parked.request)))
    assert only(StopJob, bench.tell(events.CutCommitted(job="1", cut=2, sites=["a", "b"])))


def test_a_cut_outlives_its_failed_copy_and_an_outage_of_its_site():
    bench = slow_links()
    store_cuts(bench, 2000)
    bench.tell(bench.running("b", "spare"))
    (copy,) = only(CopyCut, lose(bench, "1"))
    orders = bench.tell(events.SiteChanged(site="a", reachable=False)) + bench.wait(600)
    assert only(CancelCopy, orders) and not only(PlaceJob, orders)
    (again,) = only(CopyCut, bench.tell(events.SiteChanged(site="a", reachable=True)))
    orders = bench.tell(events.CopyFailed(job="1", cut=copy.cut)) + bench.wait(30)
    assert [again.cut] == [copy.cut] == [order.cut for order in only(CopyCut, orders)]
    assert not only(PlaceJob, orders)


def test_a_cut_at_a_lost_site_is_waited_for_no_longer_than_it_is_worth():
    bench = slow_links()
    store_cuts(bench, 2000)
    bench.tell(bench.running("b", "spare"))
    lose(bench, "1")
    orders = bench.tell(events.SiteChanged(site="a", reachable=False))
    for _ in range(25):
        orders = bench.grant(orders) + bench.wait(100)
    assert len(only(PlaceJob, bench.orders)) == 2


@pytest.mark.parametrize("kind", ["batch", "on_demand"])
@pytest.mark.parametrize("is_filled", [False, True])
def test_a_job_waits_for_slots_at_its_own_site_only_if_other_jobs_have_left_room(is_filled, kind):
    links = {"uplink_bytes_s": 1e8, "storage_bytes_s": 1e10}
    bench = Bench(a=site(node_limit=1, kind=kind, **links), b=site(node_limit=1, preemptions_per_pilot_hour=9, **links))
    bench.tell(bench.running("a", "1"))
    bench.submit("1", 1, state_bytes=10 * GB)
    bench.tell(events.JobStarted(job="1"))
    store_cuts(bench, 100)
    orders = lose(bench, "1")
    if is_filled:
        bench.submit("2", 1, sites=["a"], priority=1)
        bench.tell(bench.running("a", "successor"), events.JobStarted(job="2"))
    cut = only(CopyCut, bench.orders)[-1].cut
    orders += bench.tell(events.CutCommitted(job="1", cut=cut, sites=["a", "b"]), bench.running("b", "idle"))
    assert [order.shares[0].pilot for order in only(PlaceJob, orders + bench.wait(1))] == ["idle"] * is_filled


@pytest.mark.parametrize(
    ("state_bytes", "rtt_ms", "notice_s", "head_start_s"),
    [(10**7, 100, 600, 0.8), (10 * GB, 100, 600, 0), (10**7, 1, 600, 0), (10**7, 100, 3, 0)],
)
def test_a_small_move_over_a_long_link_is_copied_ahead_if_there_is_time(state_bytes, rtt_ms, notice_s, head_start_s):
    links = [LinkConfig(between=("a", "b"), rtt_ms=rtt_ms)]
    bench = Bench(links=links, a=site(node_limit=1, wall_limit_s=3600), b=site(node_limit=1))
    bench.tell(bench.running("a", "1"))
    bench.submit("1", 1, state_bytes=state_bytes)
    bench.tell(events.JobStarted(job="1"))
    (order,) = only(CutJob, bench.tell(bench.running("a", "1", ends_in_s=notice_s, warned=True)))
    assert order.head_start_s == head_start_s


@pytest.mark.parametrize(("time_s", "moves"), [(10**6, True), (2800, False)])
def test_a_job_that_is_a_little_past_its_estimate_is_not_moved_to_safer_slots(time_s, moves):
    bench = Bench(a=site(node_limit=1, preemptions_per_pilot_hour=5), b=site(node_limit=1))
    bench.tell(bench.running("a", "1"))
    bench.submit("1", 1, state_bytes=10 * GB, time_s=time_s, checkpoint_every_s=10**6)
    bench.tell(events.JobStarted(job="1"))
    bench.wait(3000)
    assert bool(only(CutJob, bench.tell(bench.running("b", "safe")))) == moves


def test_the_next_slots_are_announced_before_the_cut_counts_and_are_those_placed():
    bench = slow_links()
    bench.tell(bench.running("c", "next"), events.SiteChanged(site="a", reachable=True, drained=True))
    (prepare,), (cut,) = only(PrepareJob, bench.orders), only(CutJob, bench.orders)
    assert cut.copy_to[:2] == ["a", "c"]
    bench.tell(events.CutStored(job="1", cut=1, sites=["a"]), events.JobVacated(job="1"))
    (place,) = only(PlaceJob, bench.tell(events.CutCommitted(job="1", cut=1, sites=["a", "c"])))
    assert place.shares == prepare.shares


def test_a_new_leader_copies_the_cut_that_the_last_one_kept():
    bench = Bench(a=site(), b=site())
    bench.scheduler.tell(bench.now_s, events.JobSubmitted(job="1", user="ada", ranks=1))
    orders = bench.tell(events.CutFound(job="1", cut=7, sites=["a"], size_bytes=GB, progress_s=5000))
    assert [order.cut for order in only(CopyCut, orders)] == [7]
    bench.tell(events.CutCommitted(job="1", cut=7, sites=["a", "b"]))
    assert bench.scheduler.progress_s("1") == 5000


@pytest.mark.parametrize(("most_s", "expected_s"), [(None, 20 * HOUR_S / 8), (1200, 1200)])
def test_no_more_work_stays_at_one_site_than_the_user_allows(most_s, expected_s, monkeypatch):
    class Limited(simulator.POLICIES["towline"]):
        def tell(self, now_s, event):
            if isinstance(event, events.JobSubmitted):
                event.max_uncopied_s = most_s
            super().tell(now_s, event)

    monkeypatch.setitem(simulator.POLICIES, "towline", Limited)
    sites = [traces.site("a", 1), traces.site("b", 1, slots=1)]
    (job,) = simulate(trace(sites, [member(1, 4, 20 * HOUR_S, state_bytes_per_rank=2e9)])).members
    gaps_s = [after - before for before, after in itertools.pairwise(job.spans[0].checkpoints_s)]
    assert expected_s / 4 < max(gaps_s) < (expected_s if most_s else 1.3 * expected_s)


def test_bandwidth_is_what_overlapping_transfers_prove_together():
    bandwidth = Bandwidth()
    for _ in range(3):
        bandwidth.finished(0, 30, 10 * GB)
    assert bandwidth.bytes_s == GB
    bandwidth.finished(100, 200, GB)
    bandwidth.finished(300, 400, 1000)
    assert bandwidth.bytes_s == GB, "neither light load nor a tiny transfer lowers it"


def busy_ensemble(uplink_bytes_s=2e8, storage_bytes_s=2e9):
    preemption = {"per_pilot_hour": 0.15, "notice_s": 60, "no_notice_probability": 0.1}
    hardware = {"uplink_bytes_s": uplink_bytes_s, "storage_bytes_s": storage_bytes_s, "max_nodes_per_pilot": 2}
    sites = [
        traces.site(name, 8, wall_s=hours * HOUR_S, wait_s=(600, 1800), preemption=preemption, **hardware)
        for name, hours in (("a", 6), ("b", 4), ("c", 5))
    ]
    return trace(sites, [member(index, 4, 12 * HOUR_S, state_bytes_per_rank=4e9) for index in range(22)])


@pytest.mark.parametrize("factor", [None, 0.01, 100])
def test_no_link_or_store_idles_while_a_job_waits_whatever_is_believed_of_it(factor):
    whole = busy_ensemble()
    sites = site_configs(whole)
    if factor:
        wrong = {"uplink_bytes_s": 2e8 * factor, "storage_bytes_s": 2e9 * factor}
        sites = {name: msgspec.structs.replace(config, **wrong) for name, config in sites.items()}
    outcome = simulate(whole, sites=sites)
    waits_s = outcome.summary.needless_waits_s
    assert outcome.ended_wrongly == [] and waits_s["link"] == waits_s["store"] == 0


def test_a_scheduler_that_is_told_no_bandwidth_does_as_well_as_one_that_is():
    blind, told = busy_ensemble(), msgspec.structs.replace(busy_ensemble(), tell_bandwidths=True)
    means_s = [sum(simulate(each, seed).summary.mean_completion_s for seed in (1, 2)) for each in (blind, told)]
    assert means_s[0] < 1.01 * means_s[1]


def test_the_small_ensemble_moves_no_more_than_it_must_and_never_queues_for_a_link():
    hardware = {"slots": 2, "wait_s": (0.2, 1), "max_nodes_per_pilot": 2, "uplink_bytes_s": 6e7}
    sites = [traces.site(name, 4, wall_s=wall_s, **hardware) for name, wall_s in (("a", 60), ("b", 50), ("c", 55))]
    outcome = simulate(trace(sites, [member(index, 4, 152, state_bytes_per_rank=2**26) for index in range(5)]))
    assert max(len(job.interruptions) for job in outcome.members) <= 3
    assert max(job.lost_s["link queue"] + job.lost_s["redone"] for job in outcome.members) < 1


def test_while_no_cut_can_count_paid_slots_are_not_spent_on_work_that_will_be_lost():
    lossy = {"preemption": {"per_pilot_hour": 0.5, "notice_s": 120}}
    sites = [traces.site("a", 4, wall_s=12 * HOUR_S, wait_s=(600, 900)), traces.site("pool", 4, **lossy)]
    fault = {"kind": "storage_full", "site": "a", "at_s": 2 * HOUR_S, "duration_s": 60 * HOUR_S}
    outcome = simulate(trace(sites, [member(i, 4, 30 * HOUR_S) for i in range(8)], faults=[fault]))
    assert outcome.ended_wrongly == [] and outcome.summary.pool_slot_hours < 0.7 * 16 * 80


def silent(bench, seconds):
    news = bench.running("a", "1")
    news.news.silent_for_s = seconds
    return bench.tell(news)


@pytest.mark.parametrize(("unsaved_s", "waits_s"), [(1, 20), (50, 50)])
def test_a_silent_pilot_is_waited_for_a_lease_or_as_long_as_the_unsaved_work(unsaved_s, waits_s):
    bench = slow_links()
    bench.wait(unsaved_s + 10)
    assert not only(StopJob, silent(bench, 10) + bench.wait(waits_s - 10.1))
    assert only(StopJob, bench.wait(0.2))


@pytest.mark.parametrize(("queue_wait_s", "is_given_up"), [(1, True), (3600, False)])
def test_a_silent_pilot_with_no_room_beside_it_is_given_up_only_if_the_queue_is_quick(queue_wait_s, is_given_up):
    bench = Bench(a=site(node_limit=1, queue_wait_s=queue_wait_s))
    bench.tell(bench.running("a", "1"))
    bench.submit("1", 1)
    bench.tell(events.JobStarted(job="1"))
    bench.wait(11)
    assert not only(StopJob, silent(bench, 10) + bench.wait(9.9))
    assert bool(only(StopJob, bench.wait(0.2))) == is_given_up


def test_a_pilot_that_is_heard_again_keeps_its_job():
    bench = slow_links()
    silent(bench, 10)
    assert not only(StopJob, silent(bench, None) + bench.wait(60))


def test_why_and_sites_name_a_slow_link_and_a_full_quota():
    bench = slow_links("12")
    store_cuts(bench, 1000)
    assert bench.scheduler.bottleneck(bench.now_s, "a") is None
    lose(bench, "1")
    bench.wait(90)
    bench.tell(events.StorageChanged(site="a", used_bytes=95 * GB, quota_bytes=100 * GB))
    said = bench.scheduler.bottleneck(bench.now_s, "a")
    assert "100 MB/s; a faster link" in said and "storage is 95% full" in said and "quota_bytes" not in said
    assert "At a, its jobs stand still" in " ".join(bench.scheduler.why(bench.now_s, "1"))


@pytest.mark.parametrize("rank_bytes", [5e6, 40e6])
def test_sites_give_the_true_rate_of_a_slow_link_also_if_cuts_are_small(monkeypatch, rank_bytes):
    rates = set()

    class Watched(simulator.POLICIES["towline"]):
        def decide(self, now_s):
            rates.update(re.findall(r"leave it at (.*?);", self.bottleneck(now_s, "a") or ""))
            return super().decide(now_s)

    monkeypatch.setitem(simulator.POLICIES, "towline", Watched)
    sites = [traces.site(name, 3, wall_s=60, wait_s=(1, 2), uplink_bytes_s=6e6) for name in "abc"]
    simulate(trace(sites, [member(index, 4, 400, state_bytes_per_rank=rank_bytes) for index in range(8)]))
    assert rates and rates <= {"4 MB/s", "5 MB/s", "6 MB/s"}


def test_a_job_that_loses_one_worker_does_not_keep_the_aged_rest_where_fresh_ones_are_quick():
    preemption = {"notice_s": 5, "bursts": [{"at_s": 300, "pilots": 1}]}
    pool = traces.site("pool", 2, wall_s=500, wait_s=(1, 1), max_nodes_per_pilot=1, preemption=preemption)
    sites = [pool | {"uplink_bytes_s": 1e8}, traces.site("far", 1, slots=1)]
    (job,) = simulate(trace(sites, [member(1, 8, 700, state_bytes_per_rank=1e8)])).members
    assert len(job.interruptions) == 1


@pytest.mark.parametrize(
    ("free_gb", "has_checkpoint", "makes_way"), [(8, False, False), (12, False, True), (8, True, True)]
)
def test_a_job_makes_way_only_if_a_second_store_has_room_for_what_it_lacks(free_gb, has_checkpoint, makes_way):
    bench, numbers = Bench(a=site(node_limit=1), b=site()), itertools.count(1)

    def answer(order):
        if isinstance(order, CutJob):
            stored = events.CutStored(job=order.job, cut=(cut := next(numbers)), sites=["a"], size_bytes=10 * GB)
            stored.written_bytes = 10 * GB if cut == 1 else GB
            if order.stay_parked:  # the copy has begun to take the room
                bench.scheduler.tell(bench.now_s, events.StorageChanged(site="b", quota_bytes=GB // 2))
            return stored

    bench.tell(bench.running("a", "only"))
    bench.submit("low", 1, sites=["a"], checkpoint_every_s=1000)
    bench.tell(events.JobStarted(job="low"))
    bench.wait(2005 if has_checkpoint else 500, answer)
    if has_checkpoint:
        bench.tell(events.CutCommitted(job="low", cut=2, sites=["a", "b"]))
    bench.tell(events.StorageChanged(site="b", quota_bytes=free_gb * GB))
    bench.scheduler.tell(bench.now_s, events.JobSubmitted(job="high", user="ada", ranks=1, sites=["a"], priority=5))
    orders = bench.wait(400, answer)
    assert [order.stay_parked for order in only(CutJob, orders)] == [True]
    assert bool(only(StopJob, orders)) == makes_way


@pytest.mark.parametrize(("written_gb", "makes_way"), [([1], True), ([10, 1], True), ([10, 10], False)])
def test_a_job_whose_last_cut_was_whole_tries_twice_to_make_way_near_a_quota(written_gb, makes_way):
    bench, writes = Bench(a=site(node_limit=1), b=site()), enumerate([10, *written_gb, *[10] * 20], 1)
    stored = []

    def answer(order):
        if isinstance(order, CutJob):
            cut, gb = next(writes)
            stored.append(events.CutStored(job="low", cut=cut, sites=["a"], size_bytes=10 * GB, written_bytes=gb * GB))
            return stored[-1]

    def count_after(seconds):
        """Older checkpoints make room for each copy."""
        bench.wait(seconds, answer)
        bench.scheduler.tell(bench.now_s, events.CutCommitted(job="low", cut=stored[-1].cut, sites=["a", "b"]))
        bench.scheduler.tell(bench.now_s, events.StorageChanged(site="b", quota_bytes=8 * GB))

    bench.tell(bench.running("a", "only"))
    bench.submit("low", 1, sites=["a"], checkpoint_every_s=HOUR_S)
    bench.tell(events.JobStarted(job="low"))
    count_after(HOUR_S + 5)
    bench.scheduler.tell(bench.now_s, events.JobSubmitted(job="high", user="ada", ranks=1, sites=["a"], priority=5))
    for _ in range(6):
        count_after(400)
    assert [order.stay_parked for order in only(CutJob, bench.orders)] == [False] + [True] * len(written_gb)
    assert bool(only(StopJob, bench.orders)) == makes_way


def test_sites_name_slow_storage_as_the_limit_and_ask_for_no_faster_link(monkeypatch):
    said = []

    class Watched(simulator.POLICIES["towline"]):
        def decide(self, now_s):
            said.extend((name, text) for name in "ab" if now_s > 300 and (text := self.bottleneck(now_s, name)))
            return super().decide(now_s)

    monkeypatch.setitem(simulator.POLICIES, "towline", Watched)
    a, b = (traces.site(name, 3, wall_s=90, wait_s=(1, 2)) for name in "ab")
    simulate(trace([a | {"storage_bytes_s": 3e6}, b], [member(n, 4, 600, state_bytes_per_rank=5e6) for n in range(6)]))
    assert not [text for _, text in said if "faster link" in text]
    assert any(name == "a" and "its storage (3 MB/s) holds up the checkpoints" in text for name, text in said)
    assert any(name == "b" and "the storage of a is the limit" in text for name, text in said)


def test_sites_give_the_rate_that_a_link_has_now_and_not_its_best():
    bench = Bench(a=site(node_limit=8), b=site(node_limit=8))
    bench.tell(bench.running("a", "1"))
    bench.submit("1", 1, state_bytes=30e6, checkpoint_every_s=60)
    bench.tell(events.JobStarted(job="1"))
    for copy_s in [3] * 3 + [15] * 10:
        cut = next(cut for _ in range(10_000) for cut in only(CutJob, bench.wait(1)))
        bench.tell(events.CutStored(job="1", cut=cut.request, sites=["a"], size_bytes=30_000_000, pause_s=0.1))
        bench.wait(copy_s)
        bench.tell(events.CutCommitted(job="1", cut=cut.request, sites=["a", "b"]))
    state = bench.scheduler.state
    state.sites["a"].jobs_awaiting_uplink = state.sites["a"].jobs_seen
    assert "leave it at 2 MB/s;" in bench.scheduler.bottleneck(bench.now_s, "a")
