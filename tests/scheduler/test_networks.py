"""Placement counts what a site's network, or a link between sites, costs each step."""

import random

import pytest

from tests.support import traces
from tests.support.scheduling import Bench, only, site
from tests.support.traces import HOUR_S, member, trace
from towline.protocol.base import Incarnation
from towline.protocol.orders import Profile
from towline.scheduler import events
from towline.scheduler.components import components_of
from towline.scheduler.instructions import CutJob, PlaceJob, PrepareJob
from towline.sim.simulate import simulate


def profiled(job, **figures):
    return events.JobProfiled(job=job, profile=Profile(incarnation=Incarnation(job, 1), **figures))


@pytest.mark.parametrize(("exchanges", "stays"), [(200, 2), (0, 1)])
def test_a_job_with_many_exchanges_moves_to_the_faster_network(exchanges, stays):
    slow = traces.site("slow", 2, wall_s=48 * HOUR_S)
    fast = traces.site("fast", 2, wall_s=48 * HOUR_S, wait_s=(900, 1000), exchange_us=0)
    [job] = simulate(trace([slow, fast], [member(1, 8, 20 * HOUR_S, exchanges_per_step=exchanges)])).members
    assert len(job.spans) == stays and job.ended_s < 20.2 * HOUR_S


def test_a_sites_network_is_learned_from_its_pilots():
    bench = Bench(a=site(node_limit=4, max_nodes_per_pilot=4), b=site(node_limit=4, max_nodes_per_pilot=4))
    bench.tell(bench.running("a", "x", 4))
    bench.submit("1", 2)
    bench.tell(
        events.JobStarted(job="1"), profiled("1", exchanges_per_s=5000), bench.running("b", "y", 4, network="cxi")
    )
    assert only(PlaceJob, bench.submit("2", 2))[0].shares[0].pilot == "y"


@pytest.mark.parametrize(("spans", "pilots"), [(True, {"x", "y"}), (False, {"whole"})])
def test_a_gang_keeps_to_one_pilot_where_the_network_does(spans, pilots):
    bench = Bench(a=site(node_limit=4, max_nodes_per_pilot=2))
    for name, nodes, hours in ("x", 1, 10), ("y", 1, 10), ("whole", 2, 4):
        bench.tell(bench.running("a", name, nodes, hours * HOUR_S, network="cxi", network_spans_pilots=spans))
    assert {share.pilot for share in only(PlaceJob, bench.submit("1", 2))[0].shares} == pilots


def ring(ranks, size_bytes):
    return [(one, other, size_bytes) for one, other in zip(ranks, ranks[1:] + ranks[:1], strict=True)]


def test_one_model_has_no_components():
    assert components_of(32, ring(list(range(32)), 1000)) is None and components_of(4, []) is None


def test_a_coupled_model_that_must_span_is_split_between_its_components():
    ranks = random.Random(1).sample(range(32), 32)
    ocean, air = ranks[:24], ranks[24:]
    bench = Bench(**{name: site(node_limit=7, max_nodes_per_pilot=7, slots_per_node=4) for name in "ab"})
    bench.tell(bench.running("a", "x", 7), bench.running("b", "y", 7))
    bench.submit("1", 32)
    pairs = ring(ocean, 2000) + ring(air, 4000) + [(one, other, 100) for one, other in zip(ocean, air * 3, strict=True)]
    bench.tell(events.JobStarted(job="1"), profiled("1", exchanges_per_s=100, computing_share=0.5, pairs=pairs))

    def answer(order):
        return isinstance(order, CutJob) and events.CutStored(job="1", cut=order.request, sites=["a", "b"])

    shares = only(PrepareJob, bench.wait(80, answer))[-1].shares
    at_pilots = [sorted(rank for share in shares if share.pilot == pilot for rank in share.ranks) for pilot in "xy"]
    assert sorted(at_pilots, key=len) == [sorted(air), sorted(ocean)]
