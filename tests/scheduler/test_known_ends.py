"""A job runs on towards a known end only behind a cut that is copied, and its ranks stay until its last cut counts."""

import random

import pytest

from tests.support.scheduling import Bench, ended, only, site
from towline.protocol.base import Incarnation
from towline.protocol.orders import Profile
from towline.protocol.transfers import Urgency
from towline.scheduler import events
from towline.scheduler.instructions import CopyCut, CutJob, Reorder, RequestPilot, StopJob, UnparkJob

SIZE_BYTES, USUAL_S = 700 * 10**6, 3


def refuse(order):
    return ended(order.site, order.pilot, "refused") if isinstance(order, RequestPilot) else None


class Member(Bench):
    """It has run for a while, and its one cut has taken the usual time. No site grants another pilot."""

    def __init__(self, ends_in_s=None, usual_s=USUAL_S, **job):
        super().__init__(**{name: site(node_limit=4, notice_s=40, wall_limit_s=450) for name in "ab"})
        self.tell(self.running("a", "p", ends_in_s=ends_in_s))
        self.end_s = self.now_s + (ends_in_s or 0)
        self.submit("1", 1, state_bytes=SIZE_BYTES, **job)
        self.tell(events.JobStarted(job="1"))
        self.store(cut := self.next_cut(), usual_s)
        self.count(cut)
        assert not only(CutJob, self.wait(5, refuse))

    @property
    def left_s(self):
        return self.end_s - self.now_s

    def next_cut(self, *news):
        orders, until_s = self.tell(*news) + self.wait(0, refuse), self.now_s + 2000
        while not only(CutJob, orders):
            assert self.now_s < until_s
            orders = self.wait(0.25, refuse)
        return only(CutJob, orders)[0]

    def store(self, cut, store_s):
        assert not only(CutJob, self.wait(store_s, refuse)), "no cut calls it off"
        return self.tell(
            events.CutStored(job="1", cut=cut.request, sites=["a"], size_bytes=SIZE_BYTES, store_s=store_s)
        )

    def count(self, cut):
        return self.tell(events.CutCommitted(job="1", cut=cut.request, sites=["a", "b"]))

    def notice(self, left_s=40):
        self.end_s = self.now_s + left_s
        return self.running("a", "p", ends_in_s=left_s, warned=True)

    def cut_after(self, orders):
        return only(CutJob, orders)[0] if only(CutJob, orders) else self.next_cut()


@pytest.mark.parametrize("has_notice", [False, True])
@pytest.mark.parametrize("store_s", [USUAL_S, 4 * USUAL_S, 12 * USUAL_S])
def test_its_work_is_stored_and_copied_in_time_though_its_cuts_have_become_slow(has_notice, store_s):
    member = Member(None if has_notice else 280)
    first = member.next_cut(*[member.notice()] if has_notice else [])
    assert (first.stay_parked, first.urgency, first.copy_to) == (False, Urgency.RESCUE, ["a", "b"])
    assert 40 <= member.left_s < 50
    orders = member.store(first, store_s)
    assert [(copy.cut, copy.urgency) for copy in only(CopyCut, orders)] == [(first.request, Urgency.MOVE)]
    left_s = member.left_s
    assert member.cut_after(orders).stay_parked and not only(StopJob, member.orders)
    assert min(2 * store_s, left_s) - 0.3 < member.left_s < max(2 * store_s + 1, 5 * USUAL_S), "it goes by the first"


@pytest.mark.parametrize("ends_in_s", [150, 280])
@pytest.mark.parametrize("job", [{}, {"time_s": 10**5}, {"time_s": 130}, {"checkpoint_every_s": 70}])
def test_nothing_that_is_known_of_a_job_spares_it_the_first_cut(ends_in_s, job):
    member = Member(ends_in_s, **job)
    while member.left_s > 50:
        first = member.next_cut()
        member.store(first, USUAL_S)
        member.count(first)
    assert not first.stay_parked and first.copy_to == ["a", "b"] and member.left_s > 30


def test_the_first_cut_waits_for_no_queue_at_the_storage():
    member = Member(280)
    member.wait(member.left_s - 60, refuse)
    for job in "23":
        member.tell(member.running("a", job))
        member.submit(job, 1, state_bytes=10 * SIZE_BYTES)
        member.tell(events.JobStarted(job=job))
    orders = member.tell(*(member.running("a", job, ends_in_s=5, warned=True) for job in "23"))
    orders += member.wait(30, refuse)
    assert [cut.stay_parked for cut in only(CutJob, orders) if cut.job == "1"] == [False]


@pytest.mark.parametrize("every_s", [100, None])
def test_a_periodic_cut_under_way_is_hurried_and_copied_when_a_notice_comes(every_s):
    member = Member(checkpoint_every_s=every_s)
    periodic = member.next_cut()
    assert bool(periodic.copy_to) == bool(every_s)
    member.wait(1, refuse)
    assert [order.urgency for order in only(Reorder, member.tell(member.notice()))] == [Urgency.RESCUE]
    assert [copy.urgency for copy in only(CopyCut, member.store(periodic, 35))] == [Urgency.MOVE]


def test_a_job_under_notice_that_has_slots_is_cut_only_once():
    member = Member()
    assert member.next_cut(member.running("b", "next"), member.notice()).stay_parked


def test_so_is_one_that_has_no_time_for_two_cuts_and_it_is_parked_at_once():
    member = Member(usual_s=12)
    assert member.next_cut(member.notice()).stay_parked and member.left_s == 40


def test_a_first_cut_that_is_lost_is_taken_again():
    member = Member()
    member.store(first := member.next_cut(member.notice(120)), USUAL_S)
    assert not only(CutJob, member.wait(20, refuse))
    (again,) = only(CutJob, member.tell(events.CutFailed(job="1", cut=first.request)))
    assert not again.stay_parked and again.copy_to == ["a", "b"]


@pytest.mark.parametrize("end", ["notice", "wall limit", "shortened wall limit"])
def test_a_pause_after_failed_cuts_takes_at_most_an_eighth_of_the_time_that_is_left(end):
    member = Member(1000 if end == "wall limit" else None, checkpoint_every_s=100)
    for _ in range(9):
        member.tell(events.CutFailed(job="1", request=member.next_cut().request, no_room=True))
    news, tries = [], 0
    if end != "wall limit":
        member.end_s = member.now_s + 16
        news = [member.running("a", "p", ends_in_s=16, warned=end == "notice")]
    while (left_s := member.left_s) > 4:
        cut, tries = member.next_cut(*news), tries + 1
        assert member.left_s >= 7 / 8 * left_s - 0.25 or member.left_s > 40 or (cut.stay_parked and member.left_s > 10)
        news = [events.CutFailed(job="1", request=cut.request, no_room=True)]
    assert tries < 50, "tries do not follow each other at once"


@pytest.mark.parametrize("is_warned", [False, True])
@pytest.mark.parametrize("after_s", [15, 30, 44])
def test_an_end_that_is_brought_forward_is_met(is_warned, after_s):
    member = Member(None if is_warned else 400)
    if is_warned:
        member.store(member.next_cut(member.notice(120)), USUAL_S)
    member.wait(after_s, refuse)
    (last,) = only(CutJob, member.tell(member.running("a", "p", ends_in_s=10, warned=is_warned)))
    assert last.stay_parked and ("notice" if is_warned else "wall limit") in last.why


def test_a_deadline_that_only_jitters_is_not_planned_for_again():
    member, draw = Member(400), random.Random(1)
    for _ in range(20):
        member.now_s += 1
        news = member.running("a", "p", ends_in_s=member.left_s + draw.uniform(-0.3, 0.3))
        member.scheduler.tell(member.now_s, news)
        assert member.scheduler.state.next_departure_s > member.now_s


@pytest.mark.parametrize(("cut_ago_s", "cuts"), [(15, []), (25, [False])])
def test_a_new_leader_knows_of_the_notice_and_of_whether_a_cut_was_taken_for_it(cut_ago_s, cuts):
    earlier = Member()
    earlier.tell(events.JobProfiled(job="1", profile=Profile(incarnation=Incarnation("1", 1), state_bytes=SIZE_BYTES)))
    earlier.store(earlier.next_cut(), USUAL_S)
    bench = Bench(**{name: site(node_limit=1, queue_wait_s=3600) for name in "ab"})
    bench.scheduler.recall(bench.now_s, earlier.scheduler.experience(earlier.now_s))
    pilot = bench.running("a", "p", ends_in_s=100, warned=True)
    pilot.warned_ago_s = 20
    job = events.JobSubmitted(job="1", user="ada", ranks=1, state_bytes=SIZE_BYTES, checkpoint_sites=["a", "b"])
    bench.tell(pilot, job, events.JobFound(job="1", shares=[events.Share("p", 0, [0])], started=True, age_s=cut_ago_s))
    assert [cut.stay_parked for cut in only(CutJob, bench.orders)] == cuts
    assert "was given notice" in " ".join(bench.scheduler.why(bench.now_s, "1"))


def test_members_that_should_end_in_time_are_cut_at_their_places_and_not_stopped():
    """Their writes take 50 s in all, and by their estimate they end 30 s before their pilot."""
    bench = Bench(a=site(slots_per_node=20, storage_bytes_s=1e8, wall_limit_s=1800), b=site())
    bench.tell(bench.running("a", "p", ends_in_s=600))
    end_s, asked_s = bench.now_s + 600, {}
    for job in map(str, range(20)):
        bench.submit(job, 1, state_bytes=250 * 10**6, time_s=570, checkpoint_every_s=10**4)
        bench.tell(events.JobStarted(job=job))

    def answer(order):
        if isinstance(order, CutJob):
            assert not order.stay_parked and order.copy_to == ["a", "b"] and order.job not in asked_s
            asked_s[order.job] = bench.now_s
            return events.CutStored(job=order.job, cut=1, sites=["a"], size_bytes=250 * 10**6, store_s=2.5)
        return refuse(order)

    bench.wait(570, answer)
    stored_s = 0.0
    for at_s in sorted(asked_s.values()):
        stored_s = max(stored_s, at_s) + 2.5
    assert len(asked_s) == 20 and stored_s < end_s - 20 and min(asked_s.values()) > end_s - 130
    assert not only(StopJob, bench.orders)


def parked_member(left_s=40):
    member = Member()
    member.store(last := member.next_cut(member.running("b", "next"), member.notice(left_s)), USUAL_S)
    assert last.stay_parked and not only(StopJob, member.orders + member.wait(10, refuse))
    return member, last


def test_ranks_are_stopped_once_their_last_cut_counts():
    member, last = parked_member()
    assert only(StopJob, member.count(last))


def test_or_once_their_pilot_has_no_time_for_another():
    member, _ = parked_member()
    assert not only(StopJob, member.wait(member.left_s - USUAL_S - 1, refuse))
    assert only(StopJob, member.wait(1, refuse))


@pytest.mark.parametrize("failure", [events.CutFailed, events.CopyFailed])
def test_parked_ranks_are_cut_again_as_they_stand_and_stay_parked_each_time(failure):
    member, last = parked_member(120)
    for _ in range(3):
        (last,) = only(CutJob, member.tell(failure(job="1", cut=last.request)))
        assert last.stay_parked and not last.head_start_s
        member.store(last, USUAL_S)
        member.wait(5, refuse)
    assert not only(StopJob | UnparkJob, member.orders)
    assert only(StopJob, member.count(last))


def test_a_job_whose_slots_another_waits_for_is_stopped_as_soon_as_its_cut_is_stored():
    member = Member()
    member.submit("2", 1, sites=["a"], priority=5)
    assert only(StopJob, member.store(member.next_cut(), USUAL_S))


def test_in_a_storm_only_as_many_run_on_as_the_storage_has_time_to_take_two_cuts_of():
    """Each write takes 3 s, and all of them 48."""
    bench = Bench(a=site(slots_per_node=16, storage_bytes_s=1e8, notice_s=130), b=site())
    bench.tell(bench.running("a", "p"))
    for job in map(str, range(16)):
        bench.submit(job, 1, state_bytes=300 * 10**6, checkpoint_every_s=100)
        bench.tell(events.JobStarted(job=job))

    def answer(order):
        if isinstance(order, CutJob):
            cut = {"job": order.job, "cut": order.request, "sites": ["a"]}
            return [events.CutStored(**cut, size_bytes=300 * 10**6, store_s=3), events.CutCommitted(**cut)]
        return refuse(order)

    bench.wait(190, answer)
    cuts = only(CutJob, bench.tell(bench.running("a", "p", ends_in_s=130, warned=True)))
    assert len(cuts) == 16 and 4 <= sum(not cut.stay_parked for cut in cuts) <= 10
