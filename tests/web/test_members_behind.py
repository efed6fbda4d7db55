"""The page of an ensemble of 300 in a real browser, on fixed data."""

import pytest
from msgspec.structs import replace
from selenium.webdriver import Keys
from selenium.webdriver.common.by import By

from tests.support import members
from tests.support.call_statuses import called_as
from tests.support.lab import wait_until
from tests.web.test_using_the_page import page  # noqa: F401
from towline.coordinator.state.timelines import _job_span
from towline.protocol.api import SiteStatus
from towline.protocol.ensembles import summarise
from towline.protocol.legs import Legs
from towline.protocol.queue_calls import alias_of
from towline.protocol.timeline import LinkTraffic, PilotSpan, RunSpan, Timeline


def timeline_of(jobs):
    legs = Legs(jobs)
    return Timeline(
        title="ensemble",
        origin=members.SUBMITTED_AT,
        now_s=members.AGE_S,
        sites={"pool": 600},
        jobs=[_job_span(job, members.SUBMITTED_AT, legs) for job in jobs],
        pilots=[PilotSpan(id="p", site="pool", nodes=300, slots=600, start_s=0)],
        runs=[
            RunSpan(job=job.id, epoch=epoch, pilots={"p": 2}, start_s=start_s, end_s=end_s)
            for job in jobs
            for epoch, start_s, end_s in ((1, 0, 10), (2, 10, 20), (3, 20, None))
        ],
        links=[LinkTraffic(source="kestrel-north", target="marlin", samples=[(0, 0), (members.AGE_S, 1e8)])],
        ensembles=[summarise(jobs, members.SUBMITTED_AT + members.AGE_S)],
    )


@pytest.fixture
def shown(page):  # noqa: F811
    page.timeline = timeline_of(members.ensemble())
    page.await_refresh()
    return page


def filtered(shown, text):
    shown.browser.find_element(By.ID, "filter").send_keys(Keys.CONTROL, "a", Keys.NULL, text)
    return shown.rows("jobs")


def test_the_first_screen_says_who_is_behind_why_and_whether_it_advances(shown):
    assert shown.is_on_screen("behind") and shown.text("behind-title") == "4 members behind or standing still"
    silent, cut_off, queued, hostile = shown.rows("behind")
    assert (silent[1], silent[5]) == ("gyre, member 77", "silent for 9h 25m")
    assert cut_off[2:] == ["8h 45m", "40m", "40m cut off", "cut off for 40m", "40m ago day 812 cfl 0.31"]
    assert queued[3:] == ["3h", "3h 30m queued", "working for 40m", "4s ago day 544 cfl 0.29"]
    assert "[red]<img src=x" in hostile[6] and shown.run("return document.images.length") == 0
    widths = shown.run("return [...byId('behind').querySelector('.bar').children].map(part => part.style.width)")
    assert widths == ["94.2%", "5%", "0.8%"] and shown.browser.get_log("browser") == []


def test_the_filter_takes_members_and_ranges_and_a_row_has_the_error_and_counts_no_retry_as_a_move(shown):
    for text, expected in {
        "member 137": [137],
        "gyre, member 137": [137],
        "1-8": range(1, 9),
        "2": [2],
        "137": [110, 137],
        "job 164": [137],
        "gyre:3,5-6": [3, 5, 6],
        "10-13 running": [10, 11, 13],
        "behind": [40, 77, 137, 200],
    }.items():
        assert sorted(int(row[2]) for row in filtered(shown, text)) == list(expected), text
    (row,) = filtered(shown, "failed")
    assert row[6] == "0" and row[-1].endswith("STOP 2; rank 0 also wrote: no such grid")


def test_a_chain_has_one_row_which_goes_by_its_first_legs_id_too(shown):
    first, other = members.ensemble()[:2]
    leg = replace(first, id="900", name="y1991", member=None, **called_as(alias_of(first.id, 0), likeness=1))
    shown.timeline = timeline_of([replace(first, state="completed", has_submitted=True), other, leg])
    shown.await_refresh()
    assert [row[:3] for row in shown.rows("jobs")] == [["900", "y1991, leg 2", "1"], [other.id, "gyre", "2"]]
    for text, expected in {
        f"job {first.id}-{other.id}": {"900", other.id},
        f"job {first.id}": {"900", first.id},
        "gyre": {"900", other.id},
        "member 1 legs": {"900", first.id},
    }.items():
        assert {row[0] for row in filtered(shown, text)} == expected, text


def test_the_jobs_keep_their_columns_on_a_laptops_screen(shown):
    metrics = {"width": 1280, "height": 800, "deviceScaleFactor": 1, "mobile": False}
    shown.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    wait_until(lambda: shown.run("return innerWidth") == 1280)
    assert len(filtered(shown, "member 12,40,137,200")) == 4
    assert not shown.run("return document.getElementById('jobs').parentNode.classList.contains('cards')")


def test_a_loss_of_under_a_second_is_not_listed(shown):
    shown.timeline = timeline_of([members.member(1, redone=0.7), members.member(2)])
    wait_until(lambda: len(shown.rows("jobs")) == 2)
    assert "rolled back" not in shown.text("uses") and "queued" in shown.text("uses")


def test_no_cell_leaves_the_screen_or_is_clipped_at_any_width_with_a_long_name(shown):
    jobs = members.ensemble()
    for job in jobs:
        job.name = "n" * 95
    shown.timeline = timeline_of(jobs)
    wait_until(lambda: "n" * 95 in shown.text("jobs"))
    misfits = """return [...document.querySelectorAll('td, th, h1, h2, input')].filter(each =>
        each.getBoundingClientRect().right > innerWidth || each.scrollWidth > each.clientWidth + 1).length"""
    for width in (360, 800, 1300, 1400):
        metrics = {"width": width, "height": 800, "deviceScaleFactor": 1, "mobile": False}
        shown.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
        wait_until(lambda width=width: shown.run("return innerWidth") == width)
        wait_until(lambda: shown.run(misfits) == 0, what=f"a fit in {width}")


def test_on_a_phone_a_links_labels_lie_above_its_bars(shown):
    metrics = {"width": 360, "height": 800, "deviceScaleFactor": 1, "mobile": False}
    shown.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    wait_until(lambda: shown.run("return chart.isNarrow"))
    colours = shown.run("""chart.draw();
        const [left, right] = [chart.x(chart.from) + 2, chart.x(chart.to) - 2];
        const {data} = chart.canvas.getContext('2d').getImageData(left, chart.canvas.height - 17, right - left, 12);
        const rows = [...Array(12).keys()].map(y => data.slice(y * data.length / 12, (y + 1) * data.length / 12));
        return [new Set(rows.map(String)).size, data[3]]""")
    assert colours[0] == 1 and colours[1] > 0


def test_figures_that_are_not_known_and_an_address_that_is_no_jobs_say_so(shown):
    shown.sites[0] = SiteStatus(name="kestrel", reachable=False, is_storage_known=False)
    shown.await_refresh()
    assert [row[6:8] for row in shown.rows("sites")] == [["unknown"] * 2, ["0 B"] * 2]
    shown.run("location.hash = 'job/%'")
    wait_until(lambda: "you have no such job" in shown.text("problem"))


def test_a_coordinator_that_does_not_answer_and_a_server_that_has_ended_each_get_their_advice(shown):
    shown.answering.clear()
    wait_until(lambda: "coordinators are cut off or have stopped" in shown.text("problem"))
    shown.verify_request = lambda *_: False
    shown.answering.set()
    wait_until(lambda: "If `towline web` has ended, run it again" in shown.text("problem"))


def test_the_filter_takes_its_examples_for_simulated_jobs_and_the_id_that_a_script_was_given(shown):
    timeline = timeline_of(members.ensemble())
    for job in timeline.jobs:
        job.id, job.name, job.member = f"m{job.member:04}", f"m{job.member:04}", None
    timeline.jobs[0].alias, timeline.runs, timeline.ensembles = "1000017001", [], []
    shown.timeline = timeline
    wait_until(lambda: "m0300" in shown.text("jobs"))
    for text, count in {"member 137": 1, "job 137": 1, "1-8": 8, "1000017001": 1}.items():
        assert len(filtered(shown, text)) == count, text


def test_an_ensembles_range_lists_its_jobs_and_an_unknown_job_leaves_the_lists(shown):
    shown.run("location.hash = 'job/999'")
    wait_until(lambda: shown.text("problem"))
    assert shown.rows("jobs")
    shown.browser.find_element(By.CSS_SELECTOR, "#ensembles button").click()
    assert shown.run("return byId('filter').value") == "job 28-327" and "of 300" in shown.text("more")


def test_an_ensemble_shows_where_its_time_went_and_a_site_what_holds_it_back(shown):
    assert shown.rows("ensembles")[0][4] == "30m 36s queued, 5m saving, 24s rolled back, 8s cut off"
    limit = "its jobs stand still for 40% of their time while checkpoints leave it at 6 MB/s"
    shown.sites[0] = SiteStatus(name="kestrel", reachable=True, bottleneck=limit, sick_nodes={"n7": "its disk is full"})
    shown.await_refresh()
    assert shown.rows("sites")[0][-1] == f"node n7 is sick: its disk is full; {limit}"


def test_a_member_that_hangs_stays_listed_when_the_others_have_completed(shown):
    completed = [members.member(number, "completed", None) for number in (1, 2)]
    shown.timeline = timeline_of([*completed, members.member(3, silent_s=600, saving=200)])
    shown.await_refresh()
    assert [(row[0], row[5]) for row in shown.rows("behind")] == [("30", "silent for 10m")]
