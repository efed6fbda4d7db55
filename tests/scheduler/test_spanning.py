"""What spanning costs is measured, shown, and kept within what the job accepts."""

import pytest

from tests.support.scheduling import Bench, only, site
from towline.pilot.lead.profile import profile_of
from towline.protocol.base import Incarnation
from towline.protocol.gang import Usage
from towline.protocol.orders import Profile
from towline.scheduler import events
from towline.scheduler.instructions import CutJob, PlaceJob, RefuseJob, StopJob

RUN = Incarnation("1", 1)


def spanning(**job):
    bench = Bench(a=site(), b=site())
    bench.grant(bench.submit("1", 2, **job))
    bench.tell(events.JobStarted(job="1"))
    return bench


def profiled(**fields):
    return events.JobProfiled(job="1", profile=Profile(incarnation=RUN, **fields))


def test_an_idle_server_does_not_set_the_pace():
    def usage(exchanges, waited_s):
        return Usage(
            sent_bytes=0, cross_site_bytes=0, exchanges=exchanges, waited_s=waited_s, pairs=[], resident_bytes=0
        )

    profile = profile_of(RUN, 4, [usage(100, 1.0), usage(300, 10.99)], elapsed_s=11)
    assert (profile.exchanges_per_s, profile.computing_share) == pytest.approx((10, 10 / 11))


def test_the_measured_slowdown_takes_the_place_of_the_estimate():
    bench = spanning()
    assert bench.scheduler.slowdown("1") is None
    bench.tell(profiled(exchanges_per_s=5000, computing_share=1 / 140))
    assert bench.scheduler.slowdown("1") == pytest.approx(140)
    assert "takes 140 times as long, as measured" in " ".join(bench.scheduler.why(bench.now_s, "1"))


def test_ranks_that_take_turns_anyway_do_not_blame_the_links():
    bench = spanning()
    bench.tell(profiled(exchanges_per_s=0.1, computing_share=0.5))
    assert bench.scheduler.slowdown("1") < 1.05


def test_a_job_that_proves_slower_than_it_accepts_gives_up_its_slots_and_says_why():
    bench = spanning(max_slowdown=2)
    assert not bench.tell(profiled(exchanges_per_s=50, computing_share=0.6))
    (cut,) = bench.tell(profiled(exchanges_per_s=50, computing_share=0.3))
    assert isinstance(cut, CutJob) and cut.stay_parked  # it keeps the steps that its user may have seen
    assert not only(StopJob, bench.tell(events.CutStored(job="1", cut=1, sites=["a", "b"])))
    assert only(StopJob, bench.tell(events.CutCommitted(job="1", cut=1, sites=["a", "b"])))
    assert not only(PlaceJob, bench.tell(events.JobVacated(job="1")) + bench.wait(3600))
    assert "3.33 times as long, and its max_slowdown is 2" in bench.scheduler.reason("1")


def test_a_job_that_may_not_span_and_fits_no_site_is_refused():
    (refusal,) = only(RefuseJob, Bench(a=site(), b=site()).submit("1", 2, max_slowdown=1))
    assert "forbids it to span" in refusal.reason


@pytest.mark.parametrize("max_slowdown", [None, 1])
def test_why_promises_no_start_in_slots_that_are_at_two_sites(max_slowdown):
    bench = Bench(a=site(node_limit=2, max_nodes_per_pilot=2), b=site(node_limit=2, max_nodes_per_pilot=2))
    bench.tell(bench.running("a", "x", nodes=2), bench.running("b", "y", nodes=2))
    for name in "ab":
        bench.submit(name, 1, sites=[name])
    bench.wait(1)
    bench.submit("1", 2, max_slowdown=max_slowdown)
    said = " ".join(bench.scheduler.why(bench.now_s, "1"))
    assert ("not known" if max_slowdown else "tried across a and b in about 2 min") in said
    assert bool(only(PlaceJob, bench.wait(130))) == (max_slowdown is None)


def test_a_spanning_job_waits_for_a_store_server_to_restart_and_leaves_one_that_stays_away():
    bench = Bench(a=site(), b=site(), c=site())
    bench.tell(bench.running("a", "x"), bench.running("b", "y"))
    bench.submit("1", 2)
    bench.tell(events.JobStarted(job="1"))
    bench.wait(3600)
    job, patience_s = bench.scheduler.state.jobs["1"], bench.scheduler.state.timing.patience_s
    bench.tell(events.StorageChanged(site="b", writable=False), bench.running("c", "z"))
    bench.wait(patience_s - 1)
    assert job.claim is None
    bench.wait(2)
    bench.tell(bench.running("c", "spare"))
    assert job.claim and {each.name for each in job.claim.gang.sites} == {"a", "c"}


@pytest.mark.parametrize("uplink_bytes_s", [None, 1e9])
def test_a_bandwidth_that_is_only_guessed_keeps_no_job_from_spanning(uplink_bytes_s):
    bench = Bench(a=site(uplink_bytes_s=uplink_bytes_s), b=site())
    bench.grant(bench.submit("1", 2, max_slowdown=2))
    bench.tell(events.JobStarted(job="1"))
    told = bench.tell(profiled(exchanges_per_s=1, sent_bytes_s=40e9))
    assert bool(only(CutJob, told)) == bool(uplink_bytes_s) and not only(StopJob, told)


def test_a_spanning_job_does_not_leave_for_like_sites_that_it_has_not_tried():
    bench = Bench(a=site(), b=site(), c=site())
    bench.tell(bench.running("a", "x"), bench.running("b", "y"))
    bench.submit("1", 2)
    bench.tell(events.JobStarted(job="1"))
    bench.wait(3600)
    bench.tell(profiled(exchanges_per_s=10, computing_share=0.75))
    job = bench.scheduler.state.jobs["1"]
    job.measured.slowdowns[frozenset(job.gang.sites)] *= 1.15  # as after an outage
    bench.tell(bench.running("c", "z"))
    assert job.claim is None and job.phase == "running"
