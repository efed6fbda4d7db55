"""Jobs whose programs differ in their cores and memory."""

import random

import pytest

from tests.support.scheduling import Bench, only, site
from towline.coordinator.state.lifecycle import describe
from towline.protocol.jobs import JobSpec, Program
from towline.scheduler import events
from towline.scheduler.instructions import PlaceJob, RefuseJob, RequestPilot

GB = 10**9


def spec_of(*sizes):
    programs = [
        Program(ranks=ranks, argv=["a"], executable="a", cores_per_rank=cores, memory_per_rank_bytes=gb * GB)
        for ranks, cores, gb in sizes
    ]
    return JobSpec(programs=programs, inputs="")


def nodes_of(slots, count, gb):
    return site(slots_per_node=slots, node_limit=count, max_nodes_per_pilot=count, memory_per_node_bytes=gb * GB)


def placed(bench, spec, job="1"):
    """Grants every pilot that is asked for. Returns the refusal, or the shares, which it has checked."""
    orders = bench.tell(describe(job, "ada", spec))
    for _ in range(20):
        if ended := only(PlaceJob | RefuseJob, orders):
            break
        granted = [
            bench.running(each.site, each.pilot, each.nodes, memory_bytes=bench.sites[each.site].memory_per_node_bytes)
            for each in only(RequestPilot, orders)
        ]
        orders = bench.tell(*granted) + bench.wait(60)
    assert ended, "it was neither placed nor refused"
    if isinstance(ended[0], RefuseJob):
        return ended[0].reason
    assert sorted(rank for share in ended[0].shares for rank in share.ranks) == list(range(spec.ranks))
    assert ended[0].shares[0].ranks[0] == 0
    for share in ended[0].shares:
        config = bench.scheduler.state.pilots[share.pilot].site.config
        assert spec.slots_of(share.ranks) <= config.slots_per_node
        assert sum(spec.size_at(rank).memory_bytes for rank in share.ranks) <= config.memory_per_node_bytes
    return ended[0].shares


def test_a_model_with_io_servers_takes_no_more_nodes_than_it_needs():
    bench = Bench(a=nodes_of(64, 20, 256))
    assert len(placed(bench, spec_of((504, 1, 2), (8, 4, 30)))) == 9
    assert sum(each.nodes for each in only(RequestPilot, bench.orders)) == 9


def test_ranks_that_need_much_memory_are_spread_if_that_saves_a_node():
    shares = placed(Bench(a=nodes_of(4, 2, 8)), spec_of((6, 1, 1), (2, 1, 4)))
    assert [share.ranks for share in shares] == [[0, 1, 2, 6], [3, 4, 5, 7]]


def test_it_spans_sites_that_it_fills_exactly():
    assert len(placed(Bench(a=nodes_of(4, 1, 8), b=nodes_of(4, 1, 8)), spec_of((5, 1, 1), (1, 3, 1)))) == 2


@pytest.mark.parametrize(
    ("server", "words"),
    [((1, 5, 1), "a rank needs 5 cores"), ((1, 1, 9), "9 GB of memory"), ((3, 3, 1), "needs 10 cores at once")],
)
def test_one_that_can_never_fit_is_refused(server, words):
    assert words in placed(Bench(a=nodes_of(4, 2, 8)), spec_of((1, 1, 1), server))


def test_a_new_leader_counts_the_memory_of_each_rank():
    bench, spec = Bench(a=nodes_of(8, 1, 8)), spec_of((1, 1, 1), (1, 2, 6))
    found = events.JobFound(job="1", shares=[events.Share("x", 0, [0, 1])], started=True)
    bench.tell(bench.running("a", "x", memory_bytes=8 * GB), describe("1", "ada", spec), found)
    (node,) = bench.scheduler.state.pilots["x"].nodes
    assert (node.free_slots, node.free_bytes) == (5, GB)
    bench.tell(events.JobEnded(job="1"))
    bench.tell(events.JobVacated(job="1"))
    assert (node.free_slots, node.free_bytes) == (8, 8 * GB)


def test_any_job_is_placed_or_refused():
    for seed in range(300):
        chance = random.Random(seed)
        shapes = [(chance.choice([4, 6, 8]), chance.randint(1, 4), chance.choice([8, 16])) for _ in range(3)]
        bench = Bench(**{name: nodes_of(*shape) for name, shape in zip("abc"[: 1 + seed % 3], shapes, strict=False)})
        sizes = [(chance.randint(1, 8), chance.randint(1, 4), chance.choice([1, 1, 2, 7])) for _ in range(3)]
        assert placed(bench, spec_of(*sizes[: 2 + seed % 2])), seed
