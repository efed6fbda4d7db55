"""The planner orders transfers and holds none back. Its estimates follow their progress, and decide when jobs leave."""

import pytest

from benchmarks import timetable
from tests.support.scheduling import Bench, ended, only, site
from towline.protocol.transfers import Urgency
from towline.scheduler import events
from towline.scheduler.estimates import Bandwidth
from towline.scheduler.instructions import CopyCut, CutJob, PlaceJob, Reorder, RequestPilot, StopJob, UnparkJob
from towline.scheduler.transfers import first_cuts
from towline.sim.simulate import simulate

GB = 10**9


class Scene(Bench):
    """Jobs of 10 GB run at `a`, each on the pilot of its own name. A write takes 10 s. No site grants another pilot."""

    store_s = 10  # what a cut reports if its ranks run on

    def __init__(self, jobs, ends_in_s=None, **job):
        super().__init__(**{name: site(node_limit=20, notice_s=200) for name in "abc"})
        for name in jobs:
            self.tell(self.running("a", name, ends_in_s=ends_in_s))
            self.submit(name, 1, **{"state_bytes": 10 * GB, "time_s": 10**5} | job)
            self.tell(events.JobStarted(job=name))

    def answer(self, order):
        if isinstance(order, RequestPilot):
            return ended(order.site, order.pilot, "refused")
        if isinstance(order, CutJob) and not order.stay_parked:
            return stored(order, self.store_s)

    def run(self, seconds, *news):
        for event in news:
            self.scheduler.tell(self.now_s, event)
        return self.wait(seconds, self.answer)

    def lose(self, jobs):
        return self.run(0, *(ended("a", job, "lost") for job in jobs), *(events.JobVacated(job=job) for job in jobs))

    def notice(self, job, left_s=200):
        return self.running("a", job, ends_in_s=left_s, warned=True)

    def copy_at(self, copy, bytes_s, seconds, done_bytes=GB):
        rate = {"done_bytes": done_bytes, "bytes_s": bytes_s, "is_served": bytes_s > 0}
        event = events.TransferProgressed(job=copy.job, cut=copy.cut, source="a", target=copy.copy_to[1], **rate)
        return [order for _ in range(seconds) for order in self.run(1, event)]

    def write_at(self, jobs, bytes_s, seconds):
        """The first is served, and the others wait."""
        news = [events.TransferProgressed(job=job, cut=None, source=None, target="a", done_bytes=0) for job in jobs]
        for event in news:
            event.bytes_s, event.is_served = bytes_s * (event is news[0]), event is news[0]
        return [order for _ in range(seconds) for order in self.run(1, *news)]


def stored(order, store_s=10):
    return events.CutStored(job=order.job, cut=order.request, sites=["a"], size_bytes=10 * GB, store_s=store_s)


def parked(orders):
    return [order for order in only(CutJob, orders) if order.stay_parked]


def test_every_cut_that_races_a_kill_is_ordered_at_once_however_hopeless_it_seems():
    scene = Scene("123456")
    scene.run(500)
    cuts = parked(scene.run(0, *(scene.notice(job, 15) for job in "123456")))
    assert [(cut.urgency, cut.priority.due_in_s, cut.priority.size_bytes) for cut in cuts] == [
        (Urgency.RESCUE, 15, 10 * GB)
    ] * 6
    assert all(cut.priority.worth_s > 0 for cut in cuts)


def test_the_copies_of_a_storm_begin_with_its_writes():
    scene = Scene("1234")
    scene.run(500)
    cuts = parked(scene.run(0, *(scene.notice(job, 15) for job in "1234")))
    assert sorted(cut.copy_to[1] for cut in cuts) == list("bbcc")


def test_of_members_that_have_outrun_their_estimate_the_one_behind_gets_the_next_slots():
    scene = Scene("")
    ran = {"user": "ada", "ranks": 1, "time_s": 500, "checkpoint_sites": ["a", "b"]}
    scene.run(0, *(events.JobSubmitted(job=job, progress_s=done_s, **ran) for job, done_s in (("1", 700), ("2", 600))))
    assert [order.job for order in only(PlaceJob, scene.run(100, scene.running("a", "only")))] == ["2"]


def test_a_cut_under_way_becomes_a_rescue_when_a_notice_comes():
    scene = Scene("1")
    (cut,) = parked(
        scene.run(10, scene.running("b", "next"), events.SiteChanged(site="a", reachable=True, drained=True))
    )
    (reorder,) = only(Reorder, scene.run(10, scene.notice("1", 60)))
    assert (cut.urgency, reorder.urgency, reorder.priority.due_in_s) == (Urgency.MOVE, Urgency.RESCUE, 60)


def test_all_restarts_are_ordered_at_once_over_both_links_and_members_that_are_behind_are_due_first():
    scene = Scene("")
    for job in "123456":  # each has run for 300 s less than the one before
        scene.tell(scene.running("a", job))
        scene.submit(job, 1, state_bytes=10 * GB, time_s=10**4)
        scene.run(300, events.JobStarted(job=job))
    scene.run(1000)
    copies = {copy.job: copy for copy in only(CopyCut, scene.lose("123456"))}
    assert sorted(copy.copy_to[1] for copy in copies.values()) == list("bbbccc")
    dues_s = [copies[job].priority.due_in_s for job in "654321"]
    assert dues_s == sorted(dues_s) and dues_s[0] == 0 < dues_s[-1]

    (reorder,) = only(Reorder, scene.copy_at(copies["1"], GB, 3))
    assert (reorder.job, reorder.priority.due_in_s) == ("1", 0), "a copy that has begun is not overtaken"


@pytest.mark.parametrize(
    ("bytes_s", "done_bytes", "moves"), [(GB, GB, False), (GB / 20, GB, True), (GB / 20, 9.9 * GB, False)]
)
def test_a_copy_leaves_a_slow_link_unless_it_is_nearly_done(bytes_s, done_bytes, moves):
    scene = Scene("1")
    scene.run(500)
    (copy,) = only(CopyCut, scene.lose("1"))
    scene.copy_at(copy, GB, 4, done_bytes)
    others = [order.copy_to[1] for order in only(CopyCut, scene.copy_at(copy, bytes_s, 10, done_bytes))]
    assert others == [copy.copy_to[2]] * moves


def test_a_link_is_not_taken_for_slow_before_a_copys_first_chunks_can_have_arrived():
    scene = Scene("1")
    scene.run(500)
    (copy,) = only(CopyCut, scene.lose("1"))
    sites = scene.scheduler.state.sites
    link = sites["a"].links[sites[copy.copy_to[1]]]
    link.bandwidth.resume(6e6)
    scene.run(5)
    event = events.TransferProgressed(job="1", cut=copy.cut, source="a", target=link.target.name, done_bytes=0)
    event.is_served = True
    scene.run(1, event), scene.run(1, event)
    assert link.bytes_s == 6e6


def is_in_reach(name, reachable):
    storage = events.StorageChanged(site=name, writable=reachable, is_readable=reachable)
    return events.SiteChanged(site=name, reachable=reachable), storage


def test_a_link_is_not_taken_for_slow_because_its_site_was_cut_off():
    scene = Scene("1234")
    scene.run(500)
    first, *_ = only(CopyCut, scene.lose("1"))
    scene.copy_at(first, GB, 4)
    sites = scene.scheduler.state.sites
    link = sites["a"].links[sites[first.copy_to[1]]]
    scene.copy_at(first, 1, 2, 9.99 * GB)
    assert link.bytes_s < GB / 4
    scene.run(10, *is_in_reach("a", False))
    scene.lose("234")
    assert sorted(copy.copy_to[1] for copy in only(CopyCut, scene.run(1, *is_in_reach("a", True)))) == list("bbcc")


def test_an_estimate_falls_as_fast_as_it_rises_but_only_if_nothing_else_holds_the_transfers_back():
    def after(factor, is_limit):
        bandwidth = Bandwidth()
        bandwidth.resume(GB)
        for second in range(3):
            bandwidth.follow(second, factor * GB, 4, is_limit=is_limit, is_full=False)
        return bandwidth.bytes_s / GB

    assert after(8, True) == after(8, False) == pytest.approx(1 / after(1 / 8, True)) and after(8, True) > 4
    assert after(1 / 8, False) == 1


@pytest.fixture
def one_cut_each(monkeypatch):
    """As for jobs whose cuts are too long for two."""
    monkeypatch.setattr(first_cuts, "LONGEST_LEAD_S", 0.0)


@pytest.mark.parametrize("bytes_s", [GB, GB / 5])
def test_first_cuts_are_brought_forward_when_the_storage_slows(bytes_s):
    scene = Scene("12345678", ends_in_s=2000)
    scene.run(1400)
    scene.run(0, *(scene.running("a", job, ends_in_s=30, warned=True) for job in "12"))
    rescued = {cut.job for cut in only(CutJob, scene.write_at("12", bytes_s, 15)) if cut.urgency == Urgency.RESCUE}
    assert bool(rescued - set("12")) == (bytes_s < GB)


@pytest.mark.parametrize("bytes_s", [GB, GB / 5])
def test_departures_are_brought_forward_when_the_storage_slows(bytes_s, one_cut_each):
    scene = Scene("12345678", ends_in_s=2000)
    scene.run(1400)
    scene.run(0, *(scene.running("a", job, ends_in_s=30, warned=True) for job in "12"))
    orders = scene.write_at("12", bytes_s, 15)
    assert bool({cut.job for cut in parked(orders)} - set("12")) == (bytes_s < GB)


def near_their_ends_with_storage_at(bytes_s):
    """Two jobs under notice show the rate, and the others' first cuts take as long as one write does at that rate."""
    scene = Scene("12345678", ends_in_s=2000)
    scene.run(1400)
    scene.store_s = 10 * GB / bytes_s
    scene.run(0, *(scene.running("a", job, ends_in_s=30, warned=True) for job in "12"))
    return scene, [cut for cut in only(CutJob, scene.write_at("12", bytes_s, 15)) if cut.job not in "12"]


@pytest.mark.parametrize("bytes_s", [GB, GB / 5])
def test_departures_behind_first_cuts_are_brought_forward_when_the_storage_slows(bytes_s):
    _, cuts = near_their_ends_with_storage_at(bytes_s)
    assert bool(parked(cuts)) == (bytes_s < GB)
    for last in parked(cuts):
        assert [cut.stay_parked for cut in cuts if cut.job == last.job] == [False, True]


def test_a_write_that_has_no_rate_yet_is_not_taken_for_a_sign_of_full_storage():
    scene = Scene("12345678", ends_in_s=2000)
    scene.run(1400)
    scene.run(0, *(scene.running("a", job, ends_in_s=30, warned=True) for job in "123456"))
    storage = scene.scheduler.state.sites["a"].storage
    believed_bytes_s = storage.bytes_s
    for job in "23456":
        scene.write_at("1" + job, 0.7 * believed_bytes_s, 1)
        scene.write_at("1", 0.7 * believed_bytes_s, 3)
    assert storage.bytes_s == believed_bytes_s


def test_a_job_that_left_too_early_runs_on_once_the_storage_has_recovered(one_cut_each):
    scene = Scene("12345678", ends_in_s=2000)
    scene.run(1400)
    scene.run(0, *(scene.running("a", job, ends_in_s=30, warned=True) for job in "12"))
    early = next(cut for cut in parked(scene.write_at("12", GB / 5, 15)) if cut.job not in "12")
    scene.write_at(early.job + "12", GB, 10)
    orders = scene.run(100, stored(early))
    assert only(UnparkJob, orders) == [UnparkJob(job=early.job)] and not only(StopJob, orders)
    assert early.job in [cut.job for cut in parked(scene.run(400))], "it is cut again in time"


def test_a_job_that_left_too_early_behind_a_first_cut_runs_on_once_the_storage_has_recovered():
    scene, cuts = near_their_ends_with_storage_at(GB / 5)
    early = parked(cuts)[0]
    assert [cut.stay_parked for cut in cuts if cut.job == early.job] == [False, True]
    scene.store_s = 10
    scene.write_at(early.job + "12", GB, 10)
    orders = scene.run(100, stored(early))
    assert only(UnparkJob, orders) == [UnparkJob(job=early.job)] and not only(StopJob, orders)
    again = [cut for cut in only(CutJob, scene.run(400)) if cut.job == early.job]
    assert [cut.stay_parked for cut in again] == [False, True], "it takes both cuts again in time"


@pytest.mark.parametrize("slots_after_s", [50, None])
def test_a_job_under_notice_runs_on_until_it_has_somewhere_to_go_or_must_be_cut(slots_after_s):
    scene = Scene("1")
    scene.run(500)
    (first,) = only(CutJob, scene.run(slots_after_s or 160, scene.notice("1")))
    assert not first.stay_parked and first.priority.due_in_s == 200
    (cut,) = parked(scene.run(1, scene.running("b", "next")) if slots_after_s else scene.run(30))
    assert cut.urgency == Urgency.RESCUE and cut.priority.due_in_s > 2 * 10 + 5


def test_a_job_is_not_started_on_slots_that_have_aged_since_it_claimed_them():
    scene = Scene("1")
    scene.run(500)
    scene.run(0, scene.running("b", "short", ends_in_s=600))
    (copy,) = only(CopyCut, scene.lose("1"))
    assert scene.scheduler.state.jobs["1"].claim
    scene.run(589)
    assert not only(PlaceJob, scene.run(0, events.CutCommitted(job="1", cut=copy.cut, sites=["a", "b"])))


def test_a_periodic_cut_is_taken_when_those_before_it_are_being_served():
    scene = Scene("1234", checkpoint_every_s=100)
    first = only(CutJob, scene.wait(110))
    assert len(first) == 2  # one for the storage, and one to follow it
    event = events.TransferProgressed(job=first[1].job, cut=None, source=None, target="a", done_bytes=GB, bytes_s=GB)
    assert len(only(CutJob, scene.tell(event))) == 1


def test_a_job_with_its_own_interval_has_one_copy_under_way_and_then_its_newest_cut_goes():
    scene = Scene("1", checkpoint_every_s=10)
    cuts = only(CutJob, scene.run(55))
    assert [bool(cut.copy_to) for cut in cuts] == [True] + [False] * 4
    (copy,) = only(CopyCut, scene.run(0, events.CutCommitted(job="1", cut=cuts[0].request, sites=cuts[0].copy_to[:2])))
    assert copy.cut == cuts[-1].request


def test_an_eighth_of_the_main_job_loses_little_and_nobody_is_killed_unsaved():
    ideal = {"median_loss": 0, "offered_after_s": 3, "submitting_s": 0}
    runs = [simulate(timetable.timetable("eighth", seed, **ideal)).summary for seed in (1, 2, 3)]
    assert sum(each.makespan_s - timetable.BEGIN_S for each in runs) < 3 * 1.13 * timetable.WORK_S
    assert all(each.announced_kills == 0 and each.cuts < 2.5 * each.moves for each in runs)
