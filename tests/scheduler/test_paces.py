"""Members leave nodes that are a little slower where that pays, and those that are behind get slots first."""

import random

import pytest

from tests.support.scheduling import Bench, ended, site
from towline.protocol.base import Incarnation
from towline.protocol.deployment import Timing
from towline.protocol.orders import Profile
from towline.scheduler import events
from towline.scheduler.instructions import CutJob, PlaceJob, StopJob

MEMBERS, GAP_S = "abcdefgh", 20


class Ensemble(Bench):
    """Each pilot has one node of its own name, and each member begins on the pilot of its name. Cuts take no time."""

    def __init__(self, spares="y", time_s=36_000, speed=lambda job, host: 1.0, noise=0.02, takes_turns=True):
        super().__init__(Timing(idle_pilot_s=1e6), a=site(node_limit=len(MEMBERS) + len(spares)))
        self.hosts, self.moves, self.periodic, self._cuts = {job: job for job in MEMBERS}, [], [], 0
        if not takes_turns:
            self.scheduler.hasten_laggards = lambda: None
        self.speed, self._noise, self._luck = speed, noise, random.Random(1)
        news = [self.running("a", host, host_name=host) for host in MEMBERS + spares]
        for job in MEMBERS:
            news.append(events.JobSubmitted(job=job, user="ada", ranks=1, time_s=time_s))
            news.append(events.JobFound(job=job, shares=[events.Share(job, 0, [0])], started=True))
            news.append(
                events.JobProfiled(job=job, profile=Profile(incarnation=Incarnation(job, 1), state_bytes=10**8))
            )
        self.tell(*news)

    def run(self, seconds):
        for _ in range(seconds // GAP_S):
            self.wait(GAP_S, self.answer)
            for job, host in self.hosts.items():
                pace = 100 * self.speed(job, host) * (1 + self._luck.gauss(0, self._noise))
                self.scheduler.tell(self.now_s, events.JobPaced(job=job, kin="m", span_s=GAP_S, exchanges_per_s=pace))

    def end(self, job):
        del self.hosts[job]
        self.scheduler.tell(self.now_s, events.JobEnded(job=job))
        self.scheduler.tell(self.now_s, events.JobVacated(job=job))

    def answer(self, order):
        match order:
            case CutJob():
                self._cuts += 1
                self.periodic += [(order.job, self.now_s - 1000)] * (not order.stay_parked)
                cut = {"job": order.job, "cut": self._cuts, "sites": ["a"]}
                self.scheduler.tell(self.now_s, events.CutStored(**cut, size_bytes=10**8, pause_s=2, store_s=1))
                return events.CutCommitted(**cut)
            case StopJob():
                del self.hosts[order.job]
                return events.JobVacated(job=order.job)
            case PlaceJob():
                self.hosts[order.job] = order.shares[0].pilot
                self.moves.append((order.job, order.shares[0].pilot))
                return events.JobStarted(job=order.job, launch_s=2)
        return None


def slow_at(hosts, speed):
    return lambda job, host: speed if host in hosts else 1.0


def test_a_member_leaves_a_node_that_is_a_tenth_slower_and_nobody_takes_its_place():
    ensemble = Ensemble(speed=slow_at("c", 0.9))
    ensemble.run(400)
    assert ensemble.moves == [("c", "y")]
    ensemble.run(4000)
    assert ensemble.moves == [("c", "y")]


def test_it_goes_on_from_a_spare_that_is_slow_too_only_if_that_was_faster():
    ensemble = Ensemble(spares="yz", speed=lambda job, host: {"c": 0.75, "y": 0.9}.get(host, 1.0))
    ensemble.run(2000)
    assert ensemble.moves == [("c", "y"), ("c", "z")]


def test_a_member_that_has_to_move_takes_a_node_that_is_not_known_to_be_slow():
    ensemble = Ensemble(spares="y", speed=slow_at("c", 0.9))
    ensemble.run(400)
    ensemble.end("d")
    ensemble.scheduler.tell(ensemble.now_s, ended("a", "a", "lost"))
    ensemble.run(20)
    assert ensemble.hosts["a"] == "d"


@pytest.mark.parametrize(
    "case",
    [
        pytest.param({"noise": 0.15}, id="noise"),
        pytest.param({"speed": slow_at("c", 0.98)}, id="too little"),
        pytest.param({"speed": lambda job, host: 1 + MEMBERS.index(job) / 4}, id="a sweep"),
    ],
)
def test_nobody_moves_for(case):
    ensemble = Ensemble(**case)
    ensemble.run(20_000)
    assert not ensemble.moves


def test_nobody_moves_with_too_little_left_to_win_the_move_back():
    ensemble = Ensemble(speed=slow_at("c", 0.9), time_s=160)
    ensemble.run(160)
    assert not ensemble.moves


def test_a_phase_that_is_dearer_for_all_moves_nobody():
    ensemble = Ensemble()
    for speed in (1.0, 0.5, 1.0, 0.8):
        ensemble.speed = slow_at(MEMBERS, speed)
        ensemble.run(600)
    assert not ensemble.moves


def test_a_member_that_is_slow_by_itself_is_moved_once_and_its_nodes_are_cleared():
    ensemble = Ensemble(spares="yz", speed=lambda job, host: 0.85 if job == "c" else 1.0)
    ensemble.run(20_000)
    assert len(ensemble.moves) == 1 and not ensemble.scheduler.state.sites["a"].slow_hosts


@pytest.mark.parametrize("time_s", [36_000, 300], ids=["within the estimate", "beyond it"])
def test_the_member_that_slow_nodes_have_put_behind_gets_the_one_free_slot(time_s):
    ensemble = Ensemble(spares="", time_s=time_s, speed=slow_at("f", 0.9), takes_turns=False)
    ensemble.run(600)
    for host in "bf":
        ensemble.scheduler.tell(ensemble.now_s, ensemble.running("a", host, ends_in_s=3, warned=True))
    ensemble.run(20)
    ensemble.end("h")
    ensemble.run(20)
    assert ensemble.moves == [("f", "h")]


def test_only_a_few_of_a_crowd_are_cut_to_measure_the_storage_and_all_are_cut_in_time():
    ensemble = Ensemble()
    ensemble.run(200)
    assert len(ensemble.periodic) == 3
    ensemble.run(3600)
    assert {job for job, _ in ensemble.periodic} == set(MEMBERS)


def test_no_periodic_cut_is_taken_just_before_the_end():
    endless = Ensemble()
    endless.run(3600)
    due_s = min(at_s for _, at_s in endless.periodic if at_s > 200)
    ending = Ensemble(time_s=1.2 * due_s)
    ending.run(int(1.2 * due_s))
    assert len(ending.periodic) == 3


def test_a_member_beyond_its_estimate_displaces_nobody_if_a_free_pilot_will_see_it_out():
    ensemble = Ensemble(spares="y", time_s=3000, speed=slow_at("f", 0.9), takes_turns=False)
    ensemble.scheduler.tell(ensemble.now_s, ended("a", "y", "released"))
    ensemble.run(4000)
    ensemble.scheduler.tell(ensemble.now_s, ensemble.running("a", "f", ends_in_s=3, warned=True))
    ensemble.scheduler.tell(ensemble.now_s, ensemble.running("a", "z", ends_in_s=2500, host_name="z"))
    ensemble.run(20)
    assert ensemble.moves == [("f", "z")]


def test_members_beyond_their_estimate_are_expected_to_end_about_where_the_first_has():
    ensemble = Ensemble(time_s=300)
    ensemble.run(1000)
    job = ensemble.scheduler.state.jobs["b"]
    assert job.likely_left_s(ensemble.now_s) > 600
    ensemble.end("a")
    ensemble.run(40)
    assert job.likely_left_s(ensemble.now_s) < 150


def test_a_site_says_when_its_jobs_stand_still_for_want_of_new_pilots():
    ensemble = Ensemble(spares="")
    ensemble.run(600)
    ensemble.scheduler.tell(ensemble.now_s, ended("a", "b", "lost"))
    ensemble.run(40)
    assert ensemble.scheduler.bottleneck(ensemble.now_s, "a") is None
    ensemble.run(600)
    said = ensemble.scheduler.bottleneck(ensemble.now_s, "a")
    assert said.startswith("jobs that leave it wait for new slots for 7% of their time, and it has 7 of the 8 nodes")


def test_members_take_turns_on_nodes_of_half_the_speed_if_no_others_are_free():
    ensemble = Ensemble(spares="", time_s=2000, speed=slow_at("cd", 0.5))
    ensemble.run(1600)
    lefts_s = [job.likely_left_s(ensemble.now_s) for job in ensemble.scheduler.state.jobs.values()]
    assert max(lefts_s) - min(lefts_s) < 100 and max(lefts_s) < 700  # c and d would have had 1,200 s left
    assert len(ensemble.moves) < 60


def test_turns_on_a_node_that_is_a_little_slower_are_long():
    ensemble = Ensemble(spares="", speed=slow_at("c", 0.9))
    ensemble.run(20_000)
    lefts_s = [job.likely_left_s(ensemble.now_s) for job in ensemble.scheduler.state.jobs.values()]
    assert max(lefts_s) - min(lefts_s) < 300 and len(ensemble.moves) < 60  # c would have been 2,000 s behind


def test_a_member_that_has_met_slow_nodes_twice_is_not_taken_to_be_slow_by_itself_for_good():
    ensemble = Ensemble(spares="y", speed=slow_at("cy", 0.7))
    ensemble.run(400)
    pace = ensemble.scheduler.state.jobs["c"].pace
    assert pace.own_speed < 0.75
    ensemble.speed = slow_at("", 1.0)
    ensemble.run(1000)
    assert pace.own_speed > 0.9


def test_a_new_leader_knows_which_members_slow_nodes_have_put_behind():
    ensemble = Ensemble(spares="", speed=slow_at("c", 0.9), takes_turns=False)
    ensemble.run(600)
    after = Bench(a=site())
    after.scheduler.recall(after.now_s, ensemble.scheduler.experience(ensemble.now_s))
    after.submit("c", 1)
    assert 45 < after.scheduler.state.jobs["c"].pace.lost_s < 75
