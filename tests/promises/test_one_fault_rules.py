"""The judge of one fault in a storm sees each kind of cost, and excuses no more than it must. The runs are made up."""

import math
from dataclasses import replace

import pytest

from tests.promises.one_fault_draw import Fault, Fuse, Storm, draw
from tests.promises.one_fault_rules import Life, Member, Pilot, Run, breaches, judge, verdict

# A pass takes 4 s, and 6 s without one host. So a fault may add 6 + 20 + 80 s to a standstill.
STORM = Storm("notice", 40.0, 100.0, ("stays",) * 6, 2e6, 3, 1e6, 1e9, False, "pool", 55.0, False)
EARLY, LATE = (Fault("home store", "lose_host", "marlin", 1, at_s, math.inf) for at_s in (5.0, 35.0))
END_S = 300


def member(name="worst", kind="stays", resumed_s=58, redone=0, counted_s=36):
    """A step takes a second. It stops at 30 s."""
    old = Life(f"old of {name}", 1, list(range(-100, 31)))
    new = [Life(f"new of {name}", 132 - redone, list(range(resumed_s, END_S)))] if resumed_s else []
    return Member(name, kind, [old, *new], [counted_s], [(36, (resumed_s or END_S) - 2)])


def bystander(counted_at_s=range(10, END_S, 15)):
    return Member("bystander", "bystander", [Life("lasting", 1, list(range(-100, END_S)))], list(counted_at_s))


def run(worst, fault=LATE, storm=STORM, struck_pilot=None, pilots=()):
    return Run(storm, fault, struck_pilot, [*map(member, "abcde"), worst], list(pilots), END_S, 1.0)


def broken(*runs):
    return {(each.rule, each.member): each.excess_s for each in breaches(judge(*runs))}


@pytest.mark.parametrize("fault", [None, EARLY, LATE])
def test_a_storm_that_costs_nothing_passes(fault):
    assert broken(run(bystander(), fault, pilots=[Pilot("new of a", 55)])) == {}


def test_the_worst_member_may_redo_a_lead_and_no_more():
    assert broken(run(member(redone=40))) == {}
    assert broken(run(member(redone=131))) == {("redone", "worst"): 91}


@pytest.mark.parametrize("fault", [None, EARLY, replace(LATE, victim="node")])
def test_nothing_is_redone_if_the_pilot_had_time_for_two_more_cuts(fault):
    assert broken(run(member(redone=5), fault)) == {("redone", "worst"): 4}


def test_only_a_fault_of_its_own_node_excuses_a_member():
    lost = member(redone=131, resumed_s=290)
    assert broken(run(lost, replace(LATE, victim="node"), struck_pilot="old of worst")) == {}
    assert len(broken(run(lost, replace(LATE, victim="node"), struck_pilot="old of a"))) == 2
    assert len(broken(run(lost, replace(LATE, victim="deadline"), struck_pilot="old of worst"))) == 2


def test_a_member_that_overruns_may_lose_a_lead_only_to_a_wall_limit():
    overrun = member(kind="overruns", redone=35)
    assert broken(run(overrun, None, replace(STORM, end="wall"))) == {}
    assert broken(run(overrun, None)) == {("redone", "worst"): 34}


def test_a_standstill_is_held_against_that_of_the_calm_run():
    calm = run(member(), None)
    assert broken(run(member(resumed_s=58 + 106)), calm) == {}
    assert broken(run(member(resumed_s=58 + 110)), calm) == {("still", "worst"): 4}
    assert ("still", "worst") in broken(run(member(resumed_s=None)), calm)


def test_a_member_that_never_runs_again_fails_a_calm_run_too():
    assert list(broken(run(member(resumed_s=None), None))) == [("still", "worst")]


@pytest.mark.parametrize(("resumed_s", "plays"), [(58, [LATE]), (150, [LATE, None])])
def test_the_calm_run_is_played_only_if_the_verdict_depends_on_it(resumed_s, plays):
    played = []

    def play(fault):
        played.append(fault)
        return run(member(resumed_s=resumed_s if fault else 58), fault)

    assert not breaches(verdict(play, LATE)) and played == plays


def test_no_slot_idles_and_no_pilot_is_released_while_a_member_is_ready():
    assert broken(run(member(resumed_s=100), pilots=[Pilot("new of worst", 55)])) == {("idle", "worst"): 19}
    assert broken(run(member(resumed_s=100, counted_s=90), pilots=[Pilot("new of worst", 55)])) == {}
    assert list(broken(run(member(resumed_s=100), pilots=[Pilot("spare", 55, 60, True)]))) == [("released", "worst")]


def test_a_member_is_not_ready_before_a_count_that_is_seen_only_after_its_restart():
    late = replace(member(resumed_s=100, counted_s=100.4), queued=[(36, 100.4)])
    assert broken(run(late, pilots=[Pilot("new of worst", 55)])) == {}


def test_a_bystander_keeps_its_interval():
    assert broken(run(bystander([10, *range(100, END_S, 15)]))) == {("interval", "bystander"): 15}
    assert ("interval", "bystander") in broken(run(bystander([10, 25])))


def test_a_member_must_end_rightly():
    assert list(broken(run(replace(member(), wrong_end="it is failed")))) == [("end", "worst")]


def test_an_aimed_fault_strikes_once_and_after_the_first_last_cut():
    fuse = Fuse(STORM, replace(EARLY, is_aimed=True))
    struck = [fuse.take_if_due(now_s, [now_s, min(now_s, 20)]) for now_s in range(60)]
    assert list(filter(None, struck)) == [replace(EARLY, after_s=28)]


def test_a_member_that_is_parked_at_once_lights_the_fuse():
    fuse = Fuse(STORM, replace(EARLY, is_aimed=True))
    assert any(fuse.take_if_due(now_s, [now_s, -0.1]) for now_s in range(60))


def test_every_drawn_storm_can_be_copied_within_half_its_lead_without_one_host():
    assert all(storm.pass_s(lost_hosts=1) < storm.lead_s / 2 for storm, _ in map(draw, range(500)))
