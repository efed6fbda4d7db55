"""Rules that keep the last member of an ensemble from losing hours. journal/scheduler-tails.md has their gains."""

import pytest

from tests.support import traces
from tests.support.scheduling import Bench, ended, only, site
from tests.support.traces import HOUR_S, member, trace
from towline.protocol.transfers import Urgency
from towline.scheduler import events
from towline.scheduler.estimates import Rate
from towline.scheduler.instructions import CopyCut, CutJob
from towline.sim.simulate import simulate

GB = 10**9


def running(jobs, sites="abc"):
    """Jobs run at `a`, each on the pilot of its own name. A write takes 10 s, and a copy 50 s."""
    bench = Bench(**{name: site(node_limit=8, uplink_bytes_s=2e8, storage_bytes_s=1e9) for name in sites})
    for name in jobs:
        bench.tell(bench.running("a", name))
        bench.submit(name, 1, state_bytes=10 * GB)
        bench.tell(events.JobStarted(job=name))
    return bench


def store_cuts(bench, seconds):
    def answer(order):
        if isinstance(order, CutJob):
            return events.CutStored(job=order.job, cut=order.request, sites=["a"], size_bytes=10 * GB, store_s=10)

    return bench.wait(seconds, answer)


def lose(bench, job):
    return bench.tell(ended("a", job, "lost")) + bench.tell(events.JobVacated(job=job))


def test_a_burst_of_losses_does_not_wipe_out_the_calm_hours_before_it():
    rate = Rate(1 / HOUR_S)
    for _ in range(200):
        rate.expose(HOUR_S / 20, pilots=20)
        rate.count()
    for _ in range(400):
        rate.count()
    assert rate.per_s * HOUR_S == pytest.approx(3, rel=0.05)


@pytest.mark.parametrize(("ends_in_s", "urgency"), [(10 * HOUR_S, Urgency.MOVE), (150, Urgency.RESCUE)])
def test_a_move_near_a_wall_limit_cannot_be_starved_by_copies(ends_in_s, urgency):
    bench = running("1")
    bench.tell(bench.running("a", "1", ends_in_s=ends_in_s), bench.running("b", "next"))
    bench.tell(events.SiteChanged(site="a", reachable=True, drained=True))
    (cut,) = only(CutJob, bench.orders)
    assert cut.urgency == urgency


@pytest.mark.parametrize("overworked", "bc")
def test_a_copy_keeps_off_storage_that_its_own_jobs_overwork(overworked):
    bench = running("1")
    store_cuts(bench, 500)
    bench.tell(bench.running(overworked, "2"))
    bench.submit("2", 1, sites=[overworked])
    bench.scheduler.state.sites[overworked].storage.busy_share = 0.9
    (copy,) = only(CopyCut, lose(bench, "1"))
    assert overworked not in copy.copy_to[:2]


@pytest.mark.parametrize(("messages_bytes_s", "learned_bytes_s"), [(0, 2e7), (1e8, 0)])
def test_a_copy_beside_a_spanning_jobs_messages_says_nothing_of_its_link(messages_bytes_s, learned_bytes_s):
    bench = running("1", sites="ab")
    store_cuts(bench, 500)
    (link,) = bench.scheduler.state.sites["a"].links.values()
    link.messages_bytes_s = messages_bytes_s
    (copy,) = only(CopyCut, lose(bench, "1"))
    bench.wait(500)
    bench.tell(events.CutCommitted(job="1", cut=copy.cut, sites=["a", "b"]))
    assert link.bandwidth.bytes_s == pytest.approx(learned_bytes_s)


def test_a_cut_is_not_relied_on_once_its_storage_has_failed():
    bench = running("1")
    store_cuts(bench, 500)
    cuts = bench.scheduler.state.jobs["1"].cuts
    assert cuts.surely_stored_s == cuts.stored_s > 0
    bench.tell(events.StorageChanged(site="a", writable=False), events.StorageChanged(site="a"))
    assert cuts.surely_stored_s == 0


def test_no_member_misses_its_wall_limit_where_storage_can_barely_serve_the_moves():
    hardware = {"uplink_bytes_s": 6e7, "storage_bytes_s": 7e7, "max_nodes_per_pilot": 2}
    sites = [traces.site(name, nodes, wall_s=6 * HOUR_S, **hardware) for name, nodes in (("a", 8), ("b", 4))]
    outcome = simulate(trace(sites, [member(index, 4, 15 * HOUR_S, state_bytes_per_rank=8e9) for index in range(16)]))
    assert outcome.ended_wrongly == [] and outcome.summary.lost_s["redone"] < 60


def test_much_work_at_a_failed_storage_is_saved_urgently_and_one_job_at_a_time():
    bench = running("12")
    bench.wait(2000, lambda order: events.CutFailed(job=order.job) if isinstance(order, CutJob) else None)
    orders = bench.tell(events.StorageChanged(site="a", writable=False)) + bench.wait(200)
    (cut,) = only(CutJob, orders)
    assert (cut.urgency, cut.stay_parked) == (Urgency.RESTART, False) and "a" not in cut.copy_to
    orders = bench.tell(events.CutStored(job=cut.job, cut=1, sites=cut.copy_to[:1]))
    assert [order.urgency for order in only(CopyCut, orders)] == [Urgency.PERIODIC]
    assert [order.job != cut.job for order in only(CutJob, orders)] == [True]
