"""What the web page and `status` are told about traffic, outages, moves and the end of an ensemble."""

import itertools

import pytest
from msgspec.structs import replace

from tests.simulation.world import TIMING
from tests.support.call_statuses import called_as
from tests.support.scene import Scene
from towline.cli import views
from towline.pilot.node.verdict import with_stderr
from towline.protocol import api
from towline.protocol.base import Refusal
from towline.protocol.ensembles import by_submission, summarise
from towline.protocol.jobs import JobStatus
from towline.protocol.legs import Legs
from towline.protocol.progress import LastOutput, TimeSpent


def timeline(scene):
    scene.ask(api.GetSites())
    return scene.ask(api.GetTimeline())


def test_traffic_starts_when_it_did_and_outlives_a_failover():
    scene = Scene(replicas=3)
    scene.submit(steps=2)
    scene.settle()
    scene.wait(500)
    job = scene.submit(steps=200, checkpoint_every_s=10)
    scene.until(lambda: scene.record(job).outcome, limit_s=1000)
    scene.wait(100)
    before = timeline(scene)
    began_s = before.jobs[-1].submitted_s - 3 * scene.deployment.timing.lease_s - 1
    later = [[sample for sample in link.samples if sample[0] > began_s - 300] for link in before.links]
    assert any(later) and all(samples[0][0] > began_s and samples[0][1] == 0 for samples in later if samples)
    scene.find_leader(None).host.crash()
    assert timeline(scene).links == before.links


def test_every_checkpoint_is_on_its_run_even_that_of_a_move():
    scene = Scene(wall_limit_s=60.0)
    job = scene.submit(steps=200, checkpoint_every_s=1e4)
    scene.until(lambda: scene.record(job).outcome, limit_s=2000)
    assert sum(len(run.checkpoints_s) for run in timeline(scene).runs) == len(scene.record(job).checkpoints) > 1


def test_a_retired_site_stays_on_the_chart_with_its_past_pilots():
    scene = Scene()
    scene.submit(steps=2)
    scene.settle()
    name = timeline(scene).pilots[0].site
    scene.ask(api.Drain(site=name, draining=True))
    scene.wait(100)
    scene.deployment.sites[name].provider, scene.deployment.sites[name].agents = None, []
    shown = timeline(scene)
    assert name in {pilot.site for pilot in shown.pilots} <= shown.sites.keys()


def test_an_outage_is_recorded_and_a_failover_is_none():
    scene = Scene(replicas=3)
    scene.submit(steps=2)
    scene.find_leader(None).host.crash()
    for _ in range(20):
        assert all(site.reachable or site.awaited for site in scene.ask(api.GetSites()))
        scene.wait(0.1)
    for replica in scene.replicas:
        replica.start()
    assert timeline(scene).outages == []
    for agent in scene.agents["b"]:
        agent.host.freeze(100)
    scene.wait(80)
    assert [(each.site, each.end_s) for each in timeline(scene).outages] == [("b", None)]
    scene.wait(60)
    (outage,) = timeline(scene).outages
    assert outage.end_s - outage.start_s == pytest.approx(100, abs=10)


def test_a_job_whose_cancel_is_not_confirmed_stays_listed_as_it_was():
    scene = Scene("ab", compute="a", mirrored=True)
    job = scene.submit(steps=1000)
    scene.faults.strike("storage_down", "b", 500)
    with pytest.raises(Refusal, match="not confirmed"):
        scene.ask(api.Cancel(ids=[job]))
    assert [(each.id, each.state) for each in timeline(scene).jobs] == [(job, scene.status(job).state)]


def member(number, state, **fields):
    return JobStatus(id=str(number), state=state, reason=None, ranks=1, incarnations=[], checkpoints=[], **fields)


def test_an_ensembles_end_follows_from_its_estimate_and_then_from_its_completed_members():
    running = member(1, "running", time_s=100, saved_s=30, running_since_at=990)
    waiting = [member(number, "queued", time_s=100) for number in (2, 3)]
    assert summarise([running, *waiting], 1000).ends_in_s == 260
    completed = member(4, "completed", saved_s=150, running_since_at=800, ended_at=850)
    assert summarise([running, *waiting, completed], 1000).ends_in_s == 560
    assert summarise(waiting, 1000).ends_in_s is None
    assert summarise([member(1, "running")], 1000).ends_in_s is None
    assert list(map(len, by_submission([running, *waiting, member(5, "queued", submitted_at=1)]))) == [3, 1]


def test_an_ensemble_that_overruns_or_is_held_has_no_estimate():
    running = member(1, "running", time_s=100, running_since_at=990)
    assert summarise([running], 1200).ends_in_s is None
    assert summarise([running, member(2, "queued", time_s=100, held=True)], 1000).ends_in_s is None


def test_the_links_carry_what_the_stores_have_sent():
    scene = Scene()
    scene.wait(30)
    job = scene.submit(steps=200, checkpoint_every_s=5)
    scene.until(lambda: scene.record(job).outcome, limit_s=1000)
    scene.wait(200)
    drawn = sum(
        (end_s - start_s) * rate
        for link in timeline(scene).links
        for (start_s, _), (end_s, rate) in itertools.pairwise(link.samples)
    )
    assert 0 < drawn == pytest.approx(sum(site.sent_bytes for site in scene.ask(api.GetSites())), rel=0.01)


def test_a_frozen_coordinator_blames_no_site():
    scene = Scene()
    scene.submit(steps=1000)
    scene.wait(30)
    scene.find_leader(None).host.freeze(frozen_s := 3 * scene.deployment.timing.lease_s)
    for agent in scene.agents["b"]:
        agent.host.freeze(frozen_s + 2)  # it takes a moment to connect again
    scene.wait(200)
    assert timeline(scene).outages == []


def test_a_site_that_was_out_of_reach_still_is_after_a_failover_and_its_pilot_ends_at_its_limit():
    scene = Scene(replicas=3, wall_limit_s=100.0)
    job = scene.submit(steps=1000, checkpoint_every_s=5)
    scene.until_checkpoints(job, 1)
    for agent in scene.agents[silent := scene.site_of(job)]:
        agent.host.freeze(1000)
    scene.wait(200)
    pilot = next(each for each in timeline(scene).pilots if each.site == silent)
    assert (pilot.end, pilot.end_s) == ("expired", pilot.deadline_s)
    scene.find_leader(None).host.crash()
    [site] = [each for each in scene.ask(api.GetSites()) if each.name == silent]
    assert not site.reachable and not site.awaited


def test_the_signal_at_a_pilots_wall_limit_is_no_notice():
    scene = Scene(wall_limit_s=60.0, timing=replace(TIMING, idle_pilot_s=1000.0))
    scene.submit(steps=2)
    scene.wait(200)
    ended = scene.ask(api.GetPilots(include_ended=True))
    assert ended and not any("notice" in pilot.reason for pilot in ended)
    assert all(pilot.warned_s is None for pilot in timeline(scene).pilots)


def test_a_failures_reason_is_plain_text_and_a_whole_sentence():
    assert with_stderr("it failed", "\x1b[1;31mno grid\x1b[0m") == "it failed; its stderr ends:\nno grid"
    assert with_stderr("it failed", "\x1b[0m\n") == "it failed"


def working(number, work_s, state="running", now="work", **fields):
    spent = TimeSpent(age_s=work_s, work_s=work_s, lost_s={}, now=now, now_for_s=work_s)
    return member(number, state, spent=spent, **fields)


def test_an_array_goes_on_for_as_long_as_its_members_later_jobs_do():
    first = [working(n, 100, "completed", None, name="gyre", member=n, has_submitted=True) for n in (1, 2, 3)]
    later = [
        working(4, 50, name="gyre", member=1, **called_as("1000001001", likeness=1)),
        working(5, 5, "paused", "outage", name="gyre", **called_as("1000002001", likeness=1)),
        *(working(6 + n, 50, name="plot", **called_as(f"100000300{1 + n}")) for n in range(2)),
    ]
    ensemble = summarise(first, 1000, Legs(first + later))
    assert ensemble.counts == {"running": 2, "paused": 1} and ensemble.ends_in_s is None
    assert ensemble.behind[0].job == "5"


def test_a_chain_has_one_row_whatever_its_legs_are_named():
    first = [working(n, 100, "completed", None, name="y1990", member=n, has_submitted=True) for n in (1, 2)]
    later = [
        working(3, 100, "completed", None, name="y1991", has_submitted=True, **called_as("1000001001", likeness=1)),
        working(4, 5, name="archive", submission="4", **called_as("1000001002")),
        working(5, 50, name="y1992", **called_as("1000003001", first="1", number=3, likeness=1)),
        working(6, 0, "queued", "queued", name="y1991", **called_as("1000002001", likeness=1)),
    ]

    def rows(**options):
        with (console := views.console()).capture() as captured:
            console.print(views.job_list(first + later, **options))
        return [" ".join(line.split()[:5]) for line in captured.get().splitlines()]

    assert rows()[:3] == ["ID NAME MEMBER LEG STATE", "5 y1992 1 3 running", "6 y1991 2 2 queued"]
    assert rows()[3].startswith("4 archive running") and "Jobs 1-2" in rows()[4]
    assert [row.split()[0] for row in rows(every_row=True)[1:7]] == list("123456")
    assert summarise(first, 1000, Legs(first + later)).counts == {"running": 1, "queued": 1}


def test_no_end_is_promised_once_a_next_leg_is_queued_and_an_array_that_a_job_submits_is_no_leg():
    first = [working(n, 10, member=n, time_s=100, has_submitted=True) for n in (1, 2)]
    array = [
        working(n, 0, "queued", "queued", member=n - 2, array_id="3", **called_as("1000001001", is_in_array=True))
        for n in (3, 4)
    ]
    assert summarise(first, 1000, Legs(first + array)).ends_in_s == 90
    queued = working(5, 0, "queued", "queued", **called_as("1000002001"))
    assert summarise(first, 1000, Legs([*first, queued])).ends_in_s is None


def test_a_slow_member_is_listed_but_none_that_is_only_quiet_or_waits_its_turn():
    quiet = [working(1, 3600), working(2, 3600), working(3, 0, "queued", "queued")]
    assert summarise(quiet, 0).behind == []
    assert not any(lag.silent_s for lag in summarise([working(1, 3600), working(2, 10), working(3, 10)], 0).behind)
    [slow] = summarise([working(1, 80, "completed", None), working(2, 82), working(3, 112)], 0).behind[:1]
    assert (slow.job, slow.overdue_s) == ("3", 32)


def test_the_estimate_stays_while_a_member_moves():
    moving = working(2, 5, "queued", "queued", time_s=100, saved_s=5)
    moving.incarnations = [None]
    assert summarise([working(1, 5, time_s=100, saved_s=5), moving], 0).ends_in_s == 95


def test_the_estimate_stands_still_while_the_members_are_cut_off():
    paused = working(1, 40, "paused", "outage", time_s=100, running_since_at=900)
    assert summarise([paused], 950).ends_in_s == summarise([paused], 990).ends_in_s == 60


def test_a_silent_member_leads_nobody_and_leaves_the_end_unknown():
    def printing(number, work_s, silent_s):
        job = working(number, work_s, time_s=1000, last_output=LastOutput("", 0, silent_s, silent_s))
        job.spent.now_for_s = 2  # all have just moved
        return job

    sound = [printing(1, 100, 1), printing(2, 100, 1)]
    ensemble = summarise([*sound, printing(3, 200, 150)], 0)
    assert [(lag.job, lag.silent_s) for lag in ensemble.behind] == [("3", 150)] and ensemble.ends_in_s is None
    assert summarise([*sound, working(3, 100, now="stuck", time_s=1000)], 0).ends_in_s is None
    assert summarise(sound, 0).ends_in_s == 900
