import pytest

from tests.support.scheduling import Bench, ended, only, site
from towline.protocol.base import Incarnation
from towline.protocol.orders import Profile
from towline.protocol.site import UNMASKED
from towline.scheduler import events
from towline.scheduler.instructions import CutJob, PlaceJob, RefuseJob, RequestPilot, StopJob

GB = 10**9


def test_one_local_site_starts_a_job_with_no_time_passing():
    bench = Bench(here=site(slots_per_node=8))
    (request,) = bench.submit("1", 4)
    assert (request.nodes, request.wall_s) == (1, None)
    (place,) = bench.grant([request])
    assert [share.ranks for share in place.shares] == [[0, 1, 2, 3]]


def test_small_jobs_share_a_node_and_leave_the_other_whole():
    bench = Bench(a=site(slots_per_node=4, node_limit=2))
    bench.tell(bench.running("a", "x"), bench.running("a", "y"))
    places = only(PlaceJob, bench.submit("1", 1) + bench.submit("2", 3) + bench.submit("3", 4))
    first, second, third = ([share.pilot for share in place.shares] for place in places)
    assert first == second != third


@pytest.mark.parametrize("need", [{"cores_per_rank": 3}, {"memory_per_rank_bytes": 7 * GB}])
def test_cores_and_memory_limit_the_ranks_on_a_node(need):
    bench = Bench(a=site(slots_per_node=8, node_limit=4, max_nodes_per_pilot=4, memory_per_node_bytes=16 * GB))
    (place,) = only(PlaceJob, bench.grant(bench.submit("1", 6, **need), memory_bytes=16 * GB))
    assert [len(share.ranks) for share in place.shares] == [2, 2, 2]


def test_free_slots_that_a_job_cannot_use_do_not_stop_a_request():
    bench = Bench(a=site(slots_per_node=4, node_limit=3))
    bench.tell(bench.running("a", "x"), bench.running("a", "y"))
    bench.submit("1", 3), bench.submit("2", 3)
    assert only(PlaceJob, bench.grant(bench.submit("3", 1, cores_per_rank=2)))


def test_a_job_keeps_to_its_allowed_sites():
    bench = Bench(a=site(slots_per_node=4), b=site(slots_per_node=4))
    bench.tell(bench.running("a", "idle"))
    assert [(type(order), order.site) for order in bench.submit("1", 2, sites=["b"])] == [(RequestPilot, "b")]


@pytest.mark.parametrize(
    ("job", "words"),
    [
        ({"ranks": 13}, "needs 13 ranks at once, and its sites together hold 12 (a 8, b 4)"),
        ({"ranks": 5, "sites": ["b"]}, "together hold 4"),
        ({"ranks": 1, "sites": ["c"]}, "no site named 'c'"),
        ({"ranks": 1, "cores_per_rank": 5}, "needs 5 cores, and the largest node has 4"),
        ({"ranks": 1, "memory_per_rank_bytes": 3 * GB, "sites": ["b"]}, "3 GB of memory"),
    ],
)
def test_a_job_that_can_never_fit_gets_a_reason_and_causes_no_pilots(job, words):
    bench = Bench(a=site(slots_per_node=4, node_limit=2), b=site(slots_per_node=4, memory_per_node_bytes=2 * GB))
    (refusal,) = bench.submit("1", **job) + bench.wait(3600)
    assert isinstance(refusal, RefuseJob) and words in refusal.reason


def test_a_job_is_refused_once_the_nodes_turn_out_too_small():
    bench = Bench(a=site(slots_per_node=4))
    orders = bench.grant(bench.submit("1", 1, memory_per_rank_bytes=8 * GB), memory_bytes=4 * GB)
    assert "8 GB" in only(RefuseJob, orders)[0].reason


def test_a_cpu_that_lacks_a_feature_is_never_given_the_job():
    bench = Bench(new=site(slots_per_node=2), old=site(slots_per_node=2))
    bench.tell(bench.running("new", "x", cpu_flags=["avx2", "sse2"]))
    (place,) = bench.submit("1", 2)
    assert place.cpu_flags == ["avx2", "sse2"]
    bench.tell(events.JobStarted(job="1"), bench.running("old", "y", cpu_flags=["sse2"]))
    orders = bench.tell(ended("new", "x", "lost")) + bench.tell(events.JobVacated(job="1")) + bench.wait(3600)
    assert not only(PlaceJob, orders)
    assert {request.site for request in only(RequestPilot, orders)} == {"new"}


def test_the_baseline_is_what_all_allowed_sites_have():
    bench = Bench(new=site(slots_per_node=2), old=site(slots_per_node=2, cpu_flags=["sse2"]))
    bench.tell(bench.running("new", "x", cpu_flags=["avx2", "sse2"]))
    assert bench.submit("1", 2)[0].cpu_flags == ["sse2"]


def test_a_repeat_keeps_its_baseline_while_the_sites_that_suit_it_can_hold_the_job():
    wide, narrow = ["avx2", "sse2"], ["sse2"]
    bench = Bench(new=site(slots_per_node=2, node_limit=1), old=site(slots_per_node=2, node_limit=2))
    bench.tell(bench.running("new", "x", cpu_flags=wide), *(bench.running("old", n, cpu_flags=narrow) for n in "yz"))
    assert only(PlaceJob, bench.submit("1", 2, earlier_cpu_flags=wide))[0].cpu_flags == wide
    assert not only(PlaceJob, bench.submit("2", 2, earlier_cpu_flags=wide))
    assert "another list of --site options" in " ".join(bench.scheduler.why(bench.now_s, "2"))
    assert only(PlaceJob, bench.submit("3", 4, earlier_cpu_flags=wide))[0].cpu_flags == narrow


@pytest.mark.parametrize("budget_slot_hours", [0, 1])
def test_a_repeat_does_not_wait_for_a_site_that_has_spent_its_budget(budget_slot_hours):
    wide, narrow = ["avx2", "sse2"], ["sse2"]
    bench = Bench(new=site(cpu_flags=wide, budget_slot_hours=budget_slot_hours), old=site(cpu_flags=narrow))
    spent = events.SiteChanged(site="new", reachable=True, used_slot_hours=1.0)
    orders = bench.tell(events.JobSubmitted(job="1", user="ada", ranks=1, earlier_cpu_flags=wide), spent)
    (place,) = only(PlaceJob, bench.grant(orders + bench.wait(60), cpu_flags=narrow))
    assert place.cpu_flags == narrow


def test_a_repeat_that_waits_while_an_older_site_is_learned_keeps_the_baseline_of_the_first_run():
    bench = Bench(new=site(slots_per_node=2, node_limit=1), old=site(slots_per_node=2, node_limit=1))
    for job, command in zip("123", ["same", "same", "other"], strict=True):
        bench.submit(job, 2, command=command)
    bench.tell(bench.running("new", "x", cpu_flags=["avx2", "sse2"]))
    (place,) = only(PlaceJob, bench.tell(bench.running("old", "y", cpu_flags=["sse2"])) + bench.wait(1))
    assert (place.job, place.cpu_flags) == ("3", ["sse2"])


def test_the_baseline_is_the_same_on_each_kind_of_node_at_a_site():
    bench = Bench(a=site(slots_per_node=2, node_limit=2))
    bench.tell(bench.running("a", "x", cpu_flags=["avx2"]), bench.running("a", "y", cpu_flags=["avx2", "avx512f"]))
    assert [bench.submit(job, 2)[0].cpu_flags for job in "12"] == [["avx2"]] * 2


@pytest.mark.parametrize(("wide_nodes", "baseline", "pilot"), [(1, ["avx2"], "y"), (3, ["avx2", "avx512f"], "x")])
def test_a_node_that_cannot_hide_its_features_runs_only_jobs_that_are_shown_them(wide_nodes, baseline, pilot):
    bench = Bench(wide=site(slots_per_node=2, node_limit=wide_nodes), narrow=site(slots_per_node=2, node_limit=2))
    bench.tell(bench.running("wide", "x", cpu_flags=["avx2", "avx512f", UNMASKED]))
    bench.tell(bench.running("narrow", "y", cpu_flags=["avx2", UNMASKED]))
    (place,) = only(PlaceJob, bench.submit("1", 2))
    assert (place.cpu_flags, place.shares[0].pilot) == (baseline, pilot)
    assert not only(PlaceJob, bench.submit("2", 2))


def test_a_binary_that_needs_a_feature_keeps_to_the_sites_that_have_it():
    bench = Bench(new=site(slots_per_node=2), old=site(slots_per_node=2, node_limit=9))
    bench.tell(bench.running("new", "x", cpu_flags=["avx2", "avx512f"]), bench.running("old", "y", cpu_flags=["avx2"]))
    assert only(PlaceJob, bench.submit("1", 2, compiled_for=["avx512f"]))[0].shares[0].pilot == "x"
    assert not only(PlaceJob, bench.submit("2", 2, compiled_for=["avx512f"]))


def test_a_gang_takes_pilots_whose_deadlines_are_close():
    bench = Bench(a=site(slots_per_node=2, node_limit=4, wall_limit_s=40_000))
    lives_s = {"short1": 9000, "long1": 39_000, "short2": 9100, "long2": 38_000}
    bench.tell(*(bench.running("a", name, ends_in_s=life_s) for name, life_s in lives_s.items()))
    gangs = [{share.pilot for share in only(PlaceJob, bench.submit(job, 4))[0].shares} for job in "12"]
    assert gangs == [{"long1", "long2"}, {"short1", "short2"}]


def test_heavy_neighbours_are_kept_at_one_site():
    bench = Bench(a=site(slots_per_node=4), b=site(slots_per_node=4))
    bench.grant(bench.submit("1", 8))
    pairs = [(rank, rank + 2, 10**6) for rank in range(6)] + [(0, 1, 10)]
    profile = Profile(incarnation=Incarnation("1", 1), pairs=pairs)
    bench.tell(events.JobStarted(job="1"), events.JobProfiled(job="1", profile=profile))
    (place,) = only(PlaceJob, bench.tell(events.JobVacated(job="1")))
    assert [share.ranks for share in place.shares] == [[0, 2, 4, 6], [1, 3, 5, 7]]


def test_a_job_at_a_silent_site_is_restarted_only_when_there_is_room_elsewhere():
    bench = Bench(a=site(slots_per_node=2), b=site(slots_per_node=2))
    bench.tell(bench.running("a", "x"))
    bench.submit("1", 2)
    bench.tell(events.JobStarted(job="1"), events.SiteChanged(site="a", reachable=False))
    assert bench.wait(60) == []
    orders = bench.wait(200)
    assert [(type(order), order.site) for order in orders] == [(RequestPilot, "b")]
    assert only(StopJob, bench.grant(orders))
    assert bench.tell(events.JobVacated(job="1"))[0].shares[0].pilot == orders[0].pilot


def test_a_job_whose_site_falls_silent_as_it_leaves_is_restarted_in_the_slots_that_it_has_claimed():
    bench = Bench(a=site(slots_per_node=2), b=site(slots_per_node=2))
    bench.tell(bench.running("a", "x"))
    bench.submit("1", 2)
    orders = bench.tell(events.JobStarted(job="1"), bench.running("b", "y"))
    orders += bench.tell(events.SiteChanged(site="a", reachable=True, drained=True)) + bench.wait(10)
    assert only(CutJob, orders) and bench.scheduler.state.jobs["1"].claim
    bench.tell(events.SiteChanged(site="a", reachable=False, drained=True))
    assert [order.job for order in only(StopJob, bench.wait(600))] == ["1"]
    assert only(PlaceJob, bench.tell(events.JobVacated(job="1")))[0].shares[0].pilot == "y"


def _stranded_beside_a_full_site(**stranded):
    bench = Bench(a=site(slots_per_node=2, node_limit=1), b=site(slots_per_node=2, node_limit=1))
    bench.tell(bench.running("a", "x"))
    bench.submit("1", 2, **stranded)
    bench.tell(events.JobStarted(job="1"), bench.running("b", "y"))
    for job in "23":
        bench.submit(job, 1)
    bench.tell(*(events.JobStarted(job=job) for job in "23"), events.SiteChanged(site="a", reachable=False))
    return bench


def test_a_job_at_a_silent_site_is_not_starved_by_younger_and_smaller_ones():
    bench = _stranded_beside_a_full_site()
    assert not only(StopJob, bench.wait(600)), "while nobody could overtake it, it keeps its unsaved work"
    assert [order.job for order in only(StopJob, bench.submit("4", 1))] == ["1"]
    bench.tell(events.JobVacated(job="1"))
    orders = bench.wait(600)
    for job in "23":
        orders += bench.tell(events.JobEnded(job=job), events.JobVacated(job=job))
    orders += bench.tell(*(events.JobVacated(job=order.job) for order in only(StopJob, orders)))
    assert only(PlaceJob, orders)[-1].job == "1"


def test_a_job_that_fits_only_at_the_silent_site_stays_paused():
    bench = _stranded_beside_a_full_site(sites=["a"])
    assert not only(StopJob, bench.submit("4", 1) + bench.wait(3600))


def test_a_new_leader_keeps_running_jobs_and_stops_those_whose_pilots_are_gone():
    bench = Bench(a=site(slots_per_node=2, node_limit=2))
    news = [bench.running("a", "x")]
    for job, pilot in (("1", "x"), ("2", "gone")):
        news.append(events.JobSubmitted(job=job, user="ada", ranks=2))
        news.append(events.JobFound(job=job, shares=[events.Share(pilot, 0, [0, 1])], started=True))
    orders = bench.tell(*news)
    assert [order.job for order in only(StopJob, orders)] == ["2"] and not only(PlaceJob, orders)


def test_a_flood_of_room_is_given_out_in_short_passes_with_no_time_passing():
    bench = Bench(a=site(node_limit=100))
    for job in range(100):
        bench.scheduler.tell(bench.now_s, events.JobSubmitted(job=str(job), user="ada", ranks=1))
        bench.scheduler.tell(bench.now_s, bench.running("a", f"n{job}"))
    first = only(PlaceJob, bench.scheduler.decide(bench.now_s + 5))
    assert len(first) == 10 and bench.scheduler.wake_at_s == bench.now_s + 5
    assert len(only(PlaceJob, bench.wait(5))) == 90


INTEL, AMD = ["avx2", "vendor:GenuineIntel"], ["avx2", "vendor:AuthenticAMD"]


@pytest.mark.parametrize("stated", [[], ["avx2"]])
@pytest.mark.parametrize("any_vendor", [False, True])
def test_a_job_stays_with_the_vendor_that_has_most_slots(any_vendor, stated):
    bench = Bench(amd=site(cpu_flags=stated), intel=site(node_limit=2, cpu_flags=stated))
    bench.tell(bench.running("amd", "x", cpu_flags=AMD), bench.running("intel", "y", cpu_flags=INTEL))
    places = [each for job in "12" for each in only(PlaceJob, bench.submit(job, 1, any_vendor=any_vendor))]
    assert {each.shares[0].pilot for each in places} == ({"x", "y"} if any_vendor else {"y"})
    assert places[0].cpu_flags == (["avx2"] if any_vendor else INTEL)


def test_a_job_never_moves_to_another_vendors_node_at_its_own_site():
    bench = Bench(pool=site(node_limit=2), amd=site())
    bench.tell(bench.running("pool", "x", cpu_flags=INTEL))
    bench.submit("1", 1)
    bench.tell(events.JobStarted(job="1"), bench.running("pool", "y", cpu_flags=AMD))
    bench.tell(bench.running("amd", "z", cpu_flags=AMD), ended("pool", "x", "lost"))
    assert not only(PlaceJob, bench.tell(events.JobVacated(job="1")) + bench.wait(60))
    assert "another vendor's" in " ".join(bench.scheduler.why(bench.now_s, "1"))
