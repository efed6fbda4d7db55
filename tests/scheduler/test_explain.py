from tests.support.scheduling import Bench, ended, site
from towline.scheduler import events


def why(bench, job):
    return " ".join(bench.scheduler.why(bench.now_s, job))


def test_a_job_that_waits_for_a_queue_is_told_where_and_for_how_long():
    bench = Bench(kestrel=site(wall_limit_s=40_000, queue_wait_s=7200))
    bench.submit("1", 1)
    bench.wait(1800)
    assert bench.scheduler.reason("1") == "waiting for pilots to start at kestrel"
    assert "a typical wait is 2.0 h" in why(bench, "1") and "should start in about 1.5 h" in why(bench, "1")


def test_a_job_behind_others_is_told_when_they_end():
    bench = Bench(a=site())
    bench.grant(bench.submit("1", 1, time_s=600))
    bench.tell(events.JobStarted(job="1"))
    bench.submit("2", 1, time_s=600)
    assert bench.scheduler.reason("1") is None and "10 min of run time remain" in why(bench, "1")
    assert "should start in about 10 min" in why(bench, "2")


def test_no_start_time_is_invented():
    bench = Bench(a=site())
    bench.grant(bench.submit("1", 1))
    bench.submit("2", 1)
    assert "not known" in why(bench, "2")


def test_closed_sites_are_named():
    bench = Bench(a=site(), b=site(), pool=site(budget_slot_hours=0))
    bench.tell(
        events.SiteChanged(site="a", reachable=False), events.SiteChanged(site="b", reachable=True, drained=True)
    )
    assert bench.submit("1", 1) == []
    assert bench.scheduler.reason("1") == "a is out of reach; b is drained; pool has spent its budget of 0 slot-hours"


def test_queues_that_refuse_are_named_once_and_promise_no_start():
    bench = Bench(a=site(), b=site())
    bench.scheduler.tell(bench.now_s, events.JobSubmitted(job="1", user="ada", ranks=1))
    bench.wait(600, lambda order: ended(order.site, order.pilot, "refused", "invalid account"))
    assert bench.scheduler.reason("1") == "no pilots from a or b: invalid account"
    assert "not known" in why(bench, "1")
