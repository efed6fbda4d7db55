"""A sick node gets no work and is replaced, and a job keeps off the nodes on which it has failed."""

from msgspec.structs import replace

from tests.support.scheduling import Bench, only, site
from towline.scheduler import events
from towline.scheduler.instructions import PlaceJob, ReleasePilot, RequestPilot


def running(bench, pilot, *hosts, at="a"):
    event = bench.running(at, pilot, len(hosts))
    event.news.nodes = [replace(node, host_name=host) for node, host in zip(event.news.nodes, hosts, strict=True)]
    return event


def sick(*hosts):
    return events.NodesSick(site="a", hosts=dict.fromkeys(hosts, "its disk is full"))


def places(orders):
    return [(order.job, share.pilot, share.node) for order in only(PlaceJob, orders) for share in order.shares]


def test_the_other_nodes_of_its_pilot_work_on_and_it_gets_work_again_once_it_is_well():
    bench = Bench(a=site(slots_per_node=2, node_limit=2, max_nodes_per_pilot=2))
    bench.tell(sick("n0"), running(bench, "x", "n0", "n1"))
    assert places(bench.submit("1", 2) + bench.submit("2", 2)) == [("1", "x", 1)]
    assert not only(ReleasePilot, bench.wait(1000))
    assert places(bench.tell(sick())) == [("2", "x", 0)]


def test_one_more_node_is_asked_for_in_its_place():
    bench = Bench(a=site(slots_per_node=2, node_limit=8, max_nodes_per_pilot=4, queue_wait_s=1))
    bench.tell(running(bench, "x", "n0", "n1", "n2", "n3"), sick("n2"))
    requests = only(RequestPilot, bench.submit("1", 8))
    assert requests and not places(bench.orders)
    orders = bench.tell(running(bench, requests[0].pilot, "n4"))
    assert sorted(node for _, pilot, node in places(orders) if pilot == "x") == [0, 1, 3]


def test_a_pilot_that_fills_the_site_and_is_too_small_without_the_node_makes_way():
    bench = Bench(a=site(slots_per_node=2, node_limit=2, max_nodes_per_pilot=2, queue_wait_s=1))
    bench.tell(running(bench, "x", "n0", "n1"), sick("n0"))
    orders = bench.submit("1", 4) + bench.wait(60)
    assert "x" in [order.pilot for order in only(ReleasePilot, orders)]
    request = only(RequestPilot, orders)[-1]
    assert len(places(bench.tell(running(bench, request.pilot, "n1", "n2")))) == 2


def test_a_job_goes_to_another_site_if_its_own_grants_only_the_sick_node():
    bench = Bench(a=site(node_limit=1, queue_wait_s=1), b=site(node_limit=1, queue_wait_s=100))
    bench.tell(sick("n0"))

    def answer(order):
        if isinstance(order, RequestPilot) and order.site == "a":
            return running(bench, order.pilot, "n0")

    bench.scheduler.tell(bench.now_s, events.JobSubmitted(job="1", user="ada", ranks=1))
    bench.wait(600, answer)
    assert len([each for each in only(RequestPilot, bench.orders) if each.site == "a"]) < 12
    oldest = min(bench.scheduler.state.sites["b"].queued.values(), key=lambda pilot: pilot.requested_s)
    assert oldest.requested_s < bench.now_s - 400


def test_a_failed_job_prefers_another_node_and_waits_for_one_only_as_long_as_it_is_told():
    bench = Bench(a=site(node_limit=2, max_nodes_per_pilot=2))
    bench.tell(running(bench, "x", "n0", "n1"))

    def fail(node, wait_s):
        bench.tell(events.JobStarted(job="1"), events.JobStopping(job="1"))
        avoids = events.JobAvoids(job="1", hosts={"a": [f"n{node}"]}, wait_s=wait_s)
        return places(bench.tell(events.JobVacated(job="1"), avoids))

    [(_, _, first)] = places(bench.submit("1", 1))
    assert fail(first, 0) == [("1", "x", 1 - first)]
    bench.submit("2", 1)
    assert not fail(1 - first, 90) + places(bench.wait(80))
    assert places(bench.wait(50)) == [("1", "x", 1 - first)]
