"""A job with much unsaved work is cut once more before a known end, in case its last cut is far slower than usual."""

import pytest

from tests.support.scheduling import Bench, ended, only, site
from towline.scheduler import events
from towline.scheduler.instructions import CopyCut, CutJob, RequestPilot, StopJob

SIZE_BYTES, USUAL_S = 700 * 10**6, 3


class Member(Bench):
    """Its first cut takes the usual time. No site grants another pilot."""

    def __init__(self, ends_in_s, usual_s=USUAL_S, time_s=None):
        super().__init__(**{name: site(node_limit=4, notice_s=40, wall_limit_s=450) for name in "ab"})
        self.tell(self.running("a", "p", ends_in_s=ends_in_s))
        self.end_s = self.now_s + (ends_in_s or 0)
        self.submit("1", 1, state_bytes=SIZE_BYTES, time_s=time_s)
        self.tell(events.JobStarted(job="1"))
        self.store(self.next_cut(), usual_s)

    def refuse(self, order):
        return ended(order.site, order.pilot, "refused") if isinstance(order, RequestPilot) else None

    def next_cut(self, *news):
        orders = self.tell(*news) + self.wait(0, self.refuse)
        while not only(CutJob, orders):
            orders = self.wait(0.25, self.refuse)
        return only(CutJob, orders)[0]

    def stored(self, cut, store_s):
        return events.CutStored(job="1", cut=cut.request, sites=["a"], size_bytes=SIZE_BYTES, store_s=store_s)

    def store(self, cut, store_s):
        assert not only(CutJob, self.wait(store_s, self.refuse))
        return self.tell(self.stored(cut, store_s))

    def notice(self):
        self.end_s = self.now_s + 40
        return self.running("a", "p", ends_in_s=40, warned=True)


@pytest.mark.parametrize("has_notice", [False, True])
@pytest.mark.parametrize("store_s", [USUAL_S, 6 * USUAL_S])
def test_its_work_is_stored_in_time_though_its_cuts_have_become_slow(has_notice, store_s):
    member = Member(None if has_notice else 280)
    assert not only(CutJob, member.wait(120, member.refuse))
    safety = member.next_cut(*[member.notice()] if has_notice else [])
    assert not safety.stay_parked and member.end_s - 50 < member.now_s < member.end_s - 30
    orders = member.store(safety, store_s)
    assert not only(StopJob, orders)
    last = only(CutJob, orders)[0] if only(CutJob, orders) else member.next_cut()
    assert last.stay_parked and 1.2 * store_s < member.end_s - member.now_s < 10 * USUAL_S


def test_a_job_that_is_killed_during_its_last_cut_goes_on_from_the_one_before():
    member = Member(280, time_s=432)
    member.tell(events.CutCommitted(job="1", cut=1, sites=["a", "b"]))
    member.store(safety := member.next_cut(), USUAL_S)
    assert member.next_cut().stay_parked
    assert safety.request not in [copy.cut for copy in only(CopyCut, member.orders)], "it is copied only if needed"
    member.wait(member.end_s - member.now_s, member.refuse)
    member.tell(ended("a", "p", "expired"), events.JobVacated(job="1"))
    assert only(CopyCut, member.orders)[-1].cut == safety.request


def test_a_job_under_notice_that_has_slots_is_cut_only_once():
    member = Member(None)
    member.wait(120, member.refuse)
    assert member.next_cut(member.running("b", "next"), member.notice()).stay_parked


def test_so_is_one_with_little_unsaved_work():
    assert Member(150).next_cut().stay_parked


def test_and_one_whose_cuts_are_so_long_that_its_last_has_minutes():
    assert Member(1100, usual_s=45).next_cut().stay_parked


def test_it_waits_while_other_cuts_queue_at_the_storage():
    member = Member(280)
    member.wait(member.end_s - member.now_s - 60, member.refuse)
    for job in "23":
        member.tell(member.running("a", job))
        member.submit(job, 1, state_bytes=10 * SIZE_BYTES)
        member.tell(events.JobStarted(job=job))
    orders = member.tell(*(member.running("a", job, ends_in_s=5, warned=True) for job in "23"))
    orders += member.wait(60, member.refuse)
    assert [cut.stay_parked for cut in only(CutJob, orders) if cut.job == "1"] == [True]
