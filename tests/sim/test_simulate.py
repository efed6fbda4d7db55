"""The simulator charges what the trace's rules say, checked against sums done by hand."""

from pathlib import Path

import msgspec
import pytest

from tests.support.traces import HOUR_S, member, random_trace, site, trace
from towline.protocol.timeline import Timeline
from towline.protocol.transfers import Urgency
from towline.scheduler import Scheduler, instructions
from towline.sim import simulate as simulator
from towline.sim.limit import limit_of
from towline.sim.model.costs import Costs
from towline.sim.model.flows import Flow, Pipe, Rank, share_by_rank, share_fairly
from towline.sim.simulate import simulate
from towline.sim.trace import load_trace


def test_flows_share_pipes_max_min_fairly():
    wide, narrow = Pipe(10), Pipe(2)
    flows = [Flow({wide: 1, narrow: 1}, 1), Flow({wide: 1}, 1, most_bytes_s=1), Flow({wide: 1}, 1), Flow({wide: 1}, 1)]
    share_fairly(flows, {wide: 10, narrow: 2})
    assert [flow.bytes_s for flow in flows] == [2, 1, 3.5, 3.5]


def test_goodput_counts_every_granted_slot():
    summary = simulate(trace([site("pool", 1, wait_s=(100, 100))], [member(1, 3, 1000)])).summary
    assert 1100 < summary.makespan_s < 1110
    assert summary.goodput == pytest.approx(3 * 1000 / (4 * (summary.makespan_s - 100)), abs=0.001)
    assert summary.pool_slot_hours == pytest.approx(4 * 1005 / 3600, abs=0.02)


@pytest.mark.parametrize(("sent_bytes", "slowdown"), [(1e3, 1 + 4 * 10 / 2 / 40), (1e8, 3)])
def test_spanning_costs_latency_or_bandwidth(sent_bytes, slowdown):
    wide = member(1, 8, HOUR_S, exchanges_per_step=4, sent_bytes_per_rank_step=sent_bytes, state_bytes_per_rank=1)
    summary = simulate(trace([site("a", 1), site("b", 1)], [wide])).summary
    assert summary.makespan_s == pytest.approx(slowdown * HOUR_S, rel=0.02)
    assert summary.wan_bytes == pytest.approx(0.3 * 8 * sent_bytes * HOUR_S / 0.04, rel=0.01)


def test_an_unwarned_kill_costs_a_queue_wait_and_the_work_since_the_last_cut():
    pool = site("pool", 1, wait_s=(50, 50), preemption={"bursts": [{"at_s": 1000, "pilots": 1}]})
    outcome = simulate(trace([pool], [member(1, 4, 2000)]))
    (loss,) = outcome.members[0].interruptions
    assert loss.redone_s > 0 and loss.gap_s > 50
    assert outcome.summary.makespan_s > 50 + 2000 + loss.redone_s + loss.gap_s


def test_a_restart_waits_for_the_second_copy():
    sites = [site("a", 1, wall_s=HOUR_S, wait_s=(1, 1), uplink_bytes_s=1e7), site("b", 1, slots=1, wait_s=(1e6, 1e6))]
    outcome = simulate(trace(sites, [member(1, 4, 1.2 * HOUR_S, state_bytes_per_rank=2.5e8)]))
    assert outcome.members[0].interruptions[0].gap_s > 1e9 / 1e7


@pytest.mark.parametrize("fault", [{"kind": "coordinator_crash"}, {"kind": "site_cut_off", "site": "a"}])
def test_ranks_stand_still_without_a_lease(fault):
    whole = trace([site("a", 1)], [member(1, 4, 2000)], faults=[fault | {"at_s": 500, "duration_s": 600}])
    outcome = simulate(whole)
    assert outcome.summary.makespan_s > 2000 + 580 and not outcome.members[0].interruptions


def test_each_way_to_end():
    members = [
        member("good", 1, 100),
        member("bad", 1, 100, fails_after_run_s=50),
        member("cancelled", 1, 1000, cancel_s=200),
        member("huge", 99, 100, unplaceable=True),
        member("endless", 1, 5000),
    ]
    outcome = simulate(trace([site("a", 1)], members, horizon_s=2000))
    summary = outcome.summary
    assert (summary.completed, summary.failed, summary.cancelled, summary.unfinished) == (1, 2, 1, 1)
    assert outcome.ended_wrongly == ["endless"] and summary.makespan_s == 2000


def test_the_policy_cannot_see_the_future(monkeypatch):
    class Recorded(Scheduler):
        def decide(self, now_s):
            orders = super().decide(now_s)
            heard.extend(orders if now_s < 5000 else [])
            return orders

    monkeypatch.setitem(simulator.POLICIES, "towline", Recorded)
    records = []
    for run_s, bursts in ((6000, []), (9000, [{"at_s": 5001, "fraction_of_pilots": 1}])):
        heard = []
        sites = [site("a", 4, wall_s=2000), site("pool", 4, preemption={"per_pilot_hour": 1, "bursts": bursts})]
        simulate(trace(sites, [member(i, 8, run_s, requested_s=9000) for i in range(3)]))
        records.append(heard)
    assert len(records[0]) > 50 and records[0] == records[1]


def test_a_seed_repeats_a_run_and_the_timeline_agrees_with_the_summary():
    whole = random_trace(3, most_members=6)
    outcome = simulate(whole, seed=7, timeline=True)
    assert outcome.summary == simulate(whole, seed=7).summary != simulate(whole, seed=8).summary
    timeline = msgspec.json.decode(msgspec.json.encode(outcome.timeline), type=Timeline)
    granted = sum(pilot.slots * ((pilot.end_s or timeline.now_s) - pilot.start_s) for pilot in timeline.pilots)
    assert outcome.summary.goodput == pytest.approx(sum(m.ranks * m.run_s for m in whole.members) / granted, abs=1e-3)


def test_every_policy_queues_its_successors_ahead():
    batch = site("a", 4, wall_s=10 * HOUR_S, wait_s=(2 * HOUR_S, 2 * HOUR_S))
    whole = trace([batch], [member(1, 8, 25 * HOUR_S)])
    hours = {policy: simulate(whole, policy=policy).summary.makespan_s / HOUR_S for policy in simulator.POLICIES}
    assert hours == pytest.approx(dict.fromkeys(hours, 25 + 2), abs=0.3)


@pytest.mark.parametrize("policy", ["no-migration", "chained", "no-migration-two-copies"])
def test_a_rival_splits_an_ensemble_by_the_sites_room(policy):
    sites = [site("slow", 14, wall_s=9 * HOUR_S, wait_s=(900, 900)), site("quick", 7)]
    outcome = simulate(trace(sites, [member(index, 4, HOUR_S) for index in range(18)]), policy=policy, timeline=True)
    homes = {pilot.id: pilot.site for pilot in outcome.timeline.pilots}
    assert sum(homes[next(iter(job.spans[0].pilots))] == "slow" for job in outcome.members) == (
        11 if policy == "no-migration" else 12
    )


def test_the_more_urgent_flow_goes_first_and_then_the_older_but_not_perfectly():
    pipe = Pipe(100, leak=0.1)
    urgencies = [Urgency.PERIODIC, Urgency.RESTART, Urgency.RESTART, Urgency.RESCUE]
    flows = [Flow({pipe: 1}, 1, most_bytes_s=40, rank=Rank(urgency)) for urgency in urgencies]
    share_by_rank(flows)
    assert [flow.bytes_s for flow in flows] == pytest.approx([10, 40, 10, 40])


@pytest.mark.parametrize("seed", range(6))
def test_the_lost_time_by_cause_adds_up(seed):
    for job in simulate(random_trace(seed, most_members=8)).members:
        took_s = job.ended_s - job.member.submit_s
        assert sum(job.lost_s.values()) == pytest.approx(took_s - job.member.run_s, abs=0.01)


def test_no_bandwidth_is_told_by_default():
    whole = trace([site("a", 1), site("b", 1)], [])
    assert simulator.site_configs(whole)["a"].storage_bytes_s is None and whole.links[0].config().bytes_s is None
    whole.tell_bandwidths = True
    assert simulator.site_configs(whole)["a"].storage_bytes_s == 4e9


def test_short_memory_few_store_hosts_and_output_are_charged():
    def lost_s(output_bytes=0, **hardware):
        job = member(1, 4, 3 * HOUR_S, state_bytes_per_rank=2e9, output_bytes=output_bytes)
        outcome = simulate(trace([site("a", 1, **hardware), site("b", 1, slots=1)], [job]))
        return outcome.summary.lost_s | {"a cut": outcome.summary.lost_s["pauses"] / outcome.members[0].cuts_taken}

    assert lost_s()["a cut"] == pytest.approx(Costs().running_cut_s(2e9, 4), rel=0.05)
    assert lost_s(memory_per_node_bytes=12e9)["a cut"] > 8e9 / Costs().write_bytes_s
    assert lost_s(memory_per_node_bytes=12e9, store_hosts=1)["a cut"] > 8e9 / Costs().store_host_bytes_s
    assert lost_s(output_bytes=1e11)["output"] == pytest.approx(2 * 1e11 / 1e9, rel=0.1)  # written, then copied


def test_under_a_quota_the_older_checkpoint_makes_room():
    sites = [site(name, 1, wall_s=HOUR_S, storage_quota_bytes=2.7e8) for name in "ab"]
    outcome = simulate(trace(sites, [member(1, 4, 5 * HOUR_S, state_bytes_per_rank=2.5e7)]))
    assert outcome.summary.makespan_s < 5.2 * HOUR_S


def test_money_is_slot_hours_and_bytes_out_at_the_sites_prices():
    sites = [site("pool", 1, price_per_slot_hour=0.5, price_per_gb_out=10), site("b", 1, slots=1, wall_s=HOUR_S)]
    summary = simulate(trace(sites, [member(1, 4, HOUR_S)])).summary
    assert summary.pool_out_bytes > 0
    assert summary.cost == pytest.approx(0.5 * summary.pool_slot_hours + summary.pool_out_bytes / 1e8, abs=0.02)


def test_the_limit_of_a_lone_member_is_its_wait_its_run_and_its_forced_copies():
    sites = [site(name, 1, wall_s=10 * HOUR_S, wait_s=(HOUR_S, HOUR_S), uplink_bytes_s=1e7) for name in "ab"]
    whole = trace(sites, [member(1, 4, 30 * HOUR_S, state_bytes_per_rank=9e9)])
    limit = limit_of(whole, 1, Costs())
    assert limit.limit_s == pytest.approx((1 + 30 + 2) * HOUR_S, rel=0.002)
    assert limit.limit_s < min(limit.attainable_s, simulate(whole).summary.makespan_s)
    assert limit_of(trace(sites, [member(1, 4, 10), member(2, 4, 20)]), 1, Costs()) is None


@pytest.mark.parametrize(("name", "hours"), [("ensemble", 31.2), ("modest_io", 31.5), ("full_weekend", 78.4)])
def test_the_limits_that_the_docs_give(name, hours):
    whole = load_trace(Path(__file__).parents[2] / f"benchmarks/traces/{name}.json")
    assert limit_of(whole, 1, Costs()).limit_s / HOUR_S == pytest.approx(hours, abs=0.06)


def test_the_timeline_says_why_a_member_failed():
    members = [member(1, 8, 100), member(2, 8, 100, fails_after_run_s=50), member(3, 8000, 100, unplaceable=True)]
    fine, failed, refused = simulate(trace([site("a", 4)], members), timeline=True).timeline.jobs
    assert (fine.reason, failed.reason) == (None, "the program failed") and "can never fit" in refused.reason


def test_the_next_nodes_restore_a_cut_while_it_is_copied():
    sites = [site(name, 1, wall_s=HOUR_S, wait_s=(1, 1), uplink_bytes_s=1e8, node_bytes_s=2e8) for name in "ab"]
    (job,) = simulate(trace(sites, [member(1, 4, 1.5 * HOUR_S, state_bytes_per_rank=2.5e9)])).members
    assert len(job.interruptions) == 1 and job.lost_s["restores"] < 0.1 * 1e10 / 2e8


@pytest.mark.parametrize("idle", ["link", "slots"])
def test_a_policy_that_leaves_a_job_waiting_beside_something_idle_is_caught(idle, monkeypatch):
    class Lazy(Scheduler):
        def decide(self, now_s):
            ignored = {"link": instructions.CopyCut, "slots": instructions.PlaceJob | instructions.PrepareJob}[idle]
            return [order for order in super().decide(now_s) if now_s < 2000 or not isinstance(order, ignored)]

    monkeypatch.setitem(simulator.POLICIES, "towline", Lazy)
    pool = site("pool", 1, uplink_bytes_s=1e8, preemption={"bursts": [{"at_s": 2000, "pilots": 1}]})
    members = [member(1, 4, 10 * HOUR_S, state_bytes_per_rank=1e9)]
    with pytest.raises(AssertionError, match=f"1 waited for idle {idle}"):
        simulate(trace([pool, site("b", 1, slots=1)], members, horizon_s=HOUR_S))


def test_a_rival_with_one_copy_plans_no_time_for_copies():
    sites = [site(name, 8, wall_s=4 * HOUR_S, wait_s=(600, 900), uplink_bytes_s=1e7) for name in "ab"]
    members = [member(index, 4, 11 * HOUR_S, state_bytes_per_rank=1e10) for index in range(15)]
    outcome = simulate(trace(sites, members), policy="no-migration")
    assert sum(len(job.interruptions) for job in outcome.members) < 2.5 * len(members)
    assert outcome.summary.makespan_s < 11.6 * HOUR_S


def test_the_timeline_shades_a_site_that_is_cut_off():
    faults = [{"kind": "site_cut_off", "site": "b", "at_s": 30, "duration_s": 40}]
    outcome = simulate(trace([site("a", 4), site("b", 4)], [member(1, 8, 100)], faults=faults), timeline=True)
    assert [(each.site, each.start_s, each.end_s) for each in outcome.timeline.outages] == [("b", 30, 70)]


def test_a_gang_is_as_slow_as_its_slowest_computer():
    def slowdown(ranks, seed):
        pool = site("a", 8, wall_s=10 * HOUR_S, computers={"count": 8, "median_loss": 0.1, "sigma": 1})
        return simulate(trace([pool], [member(1, ranks, 1000)]), seed).summary.lost_s["slower steps"] / 1000

    narrow, wide = (sum(slowdown(ranks, seed) for seed in range(20)) / 20 for ranks in (4, 32))
    assert narrow == pytest.approx(0.165, rel=0.3)  # the mean of one lognormal draw
    assert wide == pytest.approx(0.51, rel=0.3)  # and of the largest of eight
