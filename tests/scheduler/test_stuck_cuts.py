"""A copy that is stuck takes no link, and its stopped job holds nothing until the wait is over."""

import pytest

from tests.scheduler.test_transfers import HOUR_S, lose, slow_links, store_cuts
from tests.support.scheduling import only
from towline.protocol.transfers import Urgency
from towline.scheduler import events
from towline.scheduler.instructions import CancelCopy, CopyCut, PlaceJob, RequestPilot, StopJob


def stuck_member(jobs="1", waits_s=HOUR_S, **job):
    """Job 1 has lost its pilot, and the copy of its cut is stuck."""
    bench = slow_links(jobs, sites="ab", **job)
    store_cuts(bench, 1000)
    for copy in only(CopyCut, bench.orders):
        bench.tell(events.CutCommitted(job=copy.job, cut=copy.cut, sites=["a", "b"]))
    store_cuts(bench, 1000)
    lose(bench, "1")
    cut = [copy.cut for copy in only(CopyCut, bench.orders) if copy.job == "1"][-1]
    bench.tell(events.CopyStuck(job="1", cut=cut, waits_s=waits_s))
    return bench, cut


def test_the_sites_other_jobs_go_on_being_copied_and_nobody_blames_the_link():
    bench, _ = stuck_member("12")
    orders = store_cuts(bench, 1.5 * HOUR_S)
    assert ("2", Urgency.PERIODIC) in [(copy.job, copy.urgency) for copy in only(CopyCut, orders)]
    assert not only(CancelCopy, orders), "the stores go on trying"
    assert "stand still" not in (bench.scheduler.bottleneck(bench.now_s, "a") or "")


def test_its_slots_go_to_another_job_and_it_displaces_nobody():
    bench, _ = stuck_member(priority=5)
    bench.tell(bench.running("a", "next"))
    assert [order.job for order in only(PlaceJob, bench.submit("2", 1) + bench.wait(1))] == ["2"]
    bench.tell(events.JobStarted(job="2"))
    assert not only(StopJob, store_cuts(bench, 1000))
    assert "waits 43 min more for its cut" in " ".join(bench.scheduler.why(bench.now_s, "1"))


def test_a_claim_that_it_had_is_given_up():
    bench, cut = stuck_member()
    bench.tell(events.CopyStuck(job="1", cut=cut, waits_s=None), bench.running("a", "next"))
    assert not only(PlaceJob, bench.submit("2", 1) + bench.wait(1))
    assert bench.scheduler.pilot_reason(bench.now_s, "next") == "is set aside for job 1"
    orders = bench.tell(events.CopyStuck(job="1", cut=cut, waits_s=HOUR_S)) + bench.wait(1)
    assert [order.job for order in only(PlaceJob, orders)] == ["2"]


@pytest.mark.parametrize("is_back", [False, True])
def test_it_keeps_its_place_in_the_queue(is_back):
    bench, cut = stuck_member()
    bench.submit("2", 1)
    bench.wait(100)
    end = events.CutCommitted(job="1", cut=cut, sites=["a", "b"]) if is_back else events.CutFailed(job="1", cut=cut)
    assert [order.job for order in only(PlaceJob, bench.tell(end, bench.running("a", "next")))] == ["1"]


def test_pilots_are_asked_for_only_as_the_wait_nears_its_end():
    bench, _ = stuck_member()
    bench.wait(600)
    assert not any(site.queued for site in bench.scheduler.state.sites.values())
    assert only(RequestPilot, bench.wait(HOUR_S - 600))
