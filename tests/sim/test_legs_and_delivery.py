"""Members that run in legs, and whose output is delivered, checked against sums done by hand."""

import itertools

import msgspec
import pytest

from tests.support.traces import HOUR_S, member, site, trace
from towline.sim.limit import limit_of
from towline.sim.model.costs import Costs
from towline.sim.simulate import POLICIES, simulate


@pytest.mark.parametrize("legs", [2, 7, 60])
def test_legs_are_within_a_tenth_of_their_length_and_add_up_to_the_run(legs):
    [job] = trace([site("a", 1)], [member(1, 4, legs * 100, leg_s=100)]).members
    lengths_s = [b - a for a, b in itertools.pairwise([0, *job.boundaries_s(3), job.run_s])]
    assert len(set(lengths_s)) == legs and all(90 <= each <= 110 for each in lengths_s)


@pytest.mark.parametrize(
    ("fields", "words"),
    [({"deliver_to": "z"}, "no site 'z'"), ({"restart_bytes_per_rank": 1}, "needs leg_s"), ({"leg_s": 1e-9}, "legs")],
)
def test_a_member_that_makes_no_sense_is_refused(fields, words):
    with pytest.raises(msgspec.ValidationError, match=words):
        trace([site("a", 1)], [member(1, 4, 100, **fields)])


@pytest.mark.parametrize("policy", POLICIES)
def test_delivered_output_may_exceed_the_quota_and_crosses_the_link_once(policy):
    sites = [site(name, 1, slots, HOUR_S, storage_quota_bytes=1e11) for name, slots in (("a", 4), ("b", 1))]
    job = member(1, 4, 20 * HOUR_S, state_bytes_per_rank=1e5, output_bytes=1e12, deliver_to="b")
    outcome = simulate(trace(sites, [job]), policy=policy)
    assert not outcome.ended_wrongly and outcome.summary.makespan_s < 22 * HOUR_S
    assert outcome.members[0].delivered_s == 20 * HOUR_S
    assert outcome.summary.wan_bytes == pytest.approx(1e12 / Costs().copy_share, rel=0.03)


def test_a_member_whose_pilot_ends_during_its_output_redoes_work():
    sites = [site(name, 1, wall_s=HOUR_S) for name in "ab"]
    [job] = simulate(trace(sites, [member(1, 4, 3300, output_bytes=5e11)])).members
    assert job.state == "completed" and len(job.spans) == 2 and job.lost_s["redone"] > 0
    assert sum(job.lost_s.values()) == pytest.approx(job.ended_s - 3300)


def test_nodes_may_bypass_the_store_hosts():
    def output_s(**more):
        hardware = {"store_hosts": 1, "node_bytes_s": 3e9, "storage_bytes_s": 1e11} | more
        return simulate(trace([site("a", 1, **hardware)], [member(1, 4, 50, output_bytes=3e11)])).summary.lost_s[
            "output"
        ]

    assert output_s(nodes_bypass_store_hosts=False) == pytest.approx(3e11 / Costs().store_host_bytes_s, rel=0.02)
    assert output_s() == pytest.approx(100, rel=0.02)


def test_the_limit_falls_with_legs_and_rises_with_output():
    def limit(**more):
        members = [member(each, 4, 20 * HOUR_S, state_bytes_per_rank=1e11, **more) for each in range(2)]
        return limit_of(trace([site(name, 1, wall_s=2 * HOUR_S) for name in "ab"], members), 1, Costs())

    legs = limit(leg_s=1800, restart_bytes_per_rank=1e8)
    assert 20 * HOUR_S <= legs.limit_s <= legs.attainable_s < limit().limit_s
    assert limit(output_bytes=1.44e14, deliver_to="a").limit_s > 1.44e14 / 1e9
