"""The page as a person uses it, in a real browser. It is served by a stand-in whose answers the tests change."""

import http.server
import json
import threading

import msgspec
import pytest
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.common.actions.wheel_input import ScrollOrigin
from selenium.webdriver.common.by import By

from tests.support.browser import chromium
from tests.support.lab import wait_until
from towline.protocol.api import SiteStatus
from towline.protocol.ensembles import Ensemble
from towline.protocol.timeline import JobSpan, LinkTraffic, Outage, PilotSpan, RunSpan, Timeline
from towline.web.page import render_page


def ensemble_after_27_jobs():
    timeline = Timeline(title="test", origin=1.8e9, now_s=1000, sites={"kestrel": 8, "marlin": 8})
    for number in range(1, 328):
        member = number - 27 if number > 27 else None
        job = JobSpan(id=str(number), name="gyre", user="ann", ranks=1, state="queued", submitted_s=0, member=member)
        timeline.jobs.append(msgspec.structs.replace(job, reason="marlin has no free slot"))
    timeline.jobs[0].state, timeline.jobs[0].reason = "running", None
    timeline.pilots.append(PilotSpan(id="p", site="kestrel", nodes=1, slots=1, start_s=0))
    timeline.runs.append(RunSpan(job="1", epoch=1, pilots={"p": 1}, start_s=0))
    timeline.ensembles.append(Ensemble("28", "327", "gyre", "ann", {"queued": 290, "completed": 10}, 7500.0))
    return timeline


class Page(http.server.ThreadingHTTPServer):
    def __init__(self, browser):
        self.browser, self.timeline, self.overviews, self.answering = (
            browser,
            ensemble_after_27_jobs(),
            0,
            threading.Event(),
        )
        self.sites = [SiteStatus(name="kestrel", reachable=True), SiteStatus(name="marlin", reachable=True)]
        self.answering.set()
        super().__init__(("127.0.0.1", 0), Handler)

    def text(self, element):
        return self.run(
            "const found = byId(arguments[0]); return found.checkVisibility() ? found.innerText : ''", element
        )

    def run(self, script, *arguments):
        return self.browser.execute_script(script, *arguments)

    def rows(self, table):
        return self.run(
            "return [...byId(arguments[0]).rows].slice(1).filter(row => row.checkVisibility())"
            ".map(row => [...row.cells].map(cell => cell.textContent))",
            table,
        )

    def is_on_screen(self, element):
        return self.run(
            "const {top} = byId(arguments[0]).getBoundingClientRect(); return top >= 0 && top < innerHeight", element
        )

    def await_refresh(self):
        self.timeline.title = f"{self.text('title')}."
        wait_until(lambda: self.text("title") == self.timeline.title)

    def colour_at(self, time_s, y):
        return self.run(
            "return [...chart.canvas.getContext('2d').getImageData(chart.x(arguments[0]), arguments[1], 1, 1).data]",
            time_s,
            y,
        )


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        page, status = self.server, 200
        page.answering.wait()
        if self.path == "/":
            body = render_page().encode()
        elif self.path == "/overview":
            body = msgspec.json.encode({"timeline": page.timeline, "sites": page.sites})
        elif self.path == "/jobs/1":
            body = json.dumps({"status": msgspec.to_builtins(page.timeline.jobs[0]), "story": []}).encode()
        else:
            status, body = 404, b"you have no such job"
        self.send_response(status)
        self.send_header("Content-Type", "text/html")
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


@pytest.fixture
def page(tmp_path):
    with chromium(tmp_path / "profile") as browser, Page(browser) as page:
        threading.Thread(target=page.serve_forever, daemon=True).start()
        browser.get(f"http://127.0.0.1:{page.server_port}/")
        wait_until(lambda: page.run("return byId('chart').dataset.drawn"))
        yield page
        page.answering.set()
        page.shutdown()


def test_an_ensemble_has_a_line_and_its_members_are_found_paged_and_sorted(page):
    ((jobs, name, _, counts, _, end),) = page.rows("ensembles")
    assert (jobs, name, counts) == ("28-327", "gyre", "290 queued, 10 completed") and "in about 2h 5m" in end
    assert page.rows("jobs")[0][0] == "327" and page.rows("jobs")[0][-1] == "marlin has no free slot"
    page.browser.find_element(By.ID, "next").click()
    assert page.rows("jobs")[0][0] == "227" and page.text("more") == "101 to 200 of 327"
    page.browser.find_element(By.CSS_SELECTOR, "button[value=Job]").click()
    assert (page.rows("jobs")[0][0], page.rows("jobs")[0][-1]) == ("1", "kestrel 1")
    search = page.browser.find_element(By.ID, "filter")
    search.send_keys("137")
    assert [(row[0], row[2]) for row in page.rows("jobs")] == [("164", "137"), ("137", "110")]
    search.send_keys(Keys.BACKSPACE * 3, "waiting")
    assert page.text("more") == "1 to 100 of 326"


def test_a_refresh_keeps_the_selection_and_the_focus_while_rows_come_and_change(page):
    page.run("const link = byId('jobs').querySelector('a'); link.focus(); getSelection().selectAllChildren(link)")
    page.timeline.jobs[-1].state = "cancelled"
    page.timeline.jobs.append(JobSpan(id="328", name="new", user="ann", ranks=1, state="queued", submitted_s=900))
    page.await_refresh()
    assert [(row[0], row[4]) for row in page.rows("jobs")[:2]] == [("328", "queued"), ("327", "cancelled")]
    assert page.run("return [document.activeElement.textContent, getSelection().toString()]") == ["327", "327"]


def test_the_wheel_scrolls_a_click_shows_the_job_and_a_double_click_does_not(page):
    chart = page.browser.find_element(By.ID, "chart")
    on_the_job = (0, 32 - chart.size["height"] // 2)
    ActionChains(page.browser).move_to_element_with_offset(chart, *on_the_job).double_click().pause(1).perform()
    assert page.run("return location.hash") == ""
    ActionChains(page.browser).scroll_from_origin(ScrollOrigin.from_element(chart), 0, 40).perform()
    wait_until(lambda: page.run("return scrollY") == 40)
    assert page.run("return chart.view") is None
    ActionChains(page.browser).move_to_element_with_offset(chart, *on_the_job).click().perform()
    assert "1 rank\n" in wait_until(lambda: page.text("job-title")) and page.is_on_screen("job-title")
    page.run("location.hash = 'job/999'")
    wait_until(lambda: page.text("problem") == "you have no such job")
    assert page.text("job") == ""


def test_a_site_that_is_cut_off_and_a_page_that_is_stale_say_so_on_the_first_screen(page):
    page.sites[0] = SiteStatus(name="kestrel", reachable=False, awaited=True)
    page.await_refresh()
    assert page.text("unreachable") == "" and page.rows("sites")[0][1] == "reconnecting"
    before = page.colour_at(700, 30)
    page.sites[0].awaited, page.timeline.outages = False, [Outage(site="kestrel", start_s=500)]
    page.run("scrollTo(0, 2000)")
    page.await_refresh()
    assert "kestrel" in page.text("unreachable") and page.is_on_screen("unreachable")
    assert "once their lease has run out" in page.text("unreachable")
    wait_until(lambda: page.colour_at(700, 30) != before)
    assert page.colour_at(300, 30) == before
    page.answering.clear()
    assert wait_until(lambda: page.text("problem")).startswith("Last updated") and page.is_on_screen("problem")


def test_traffic_is_drawn_only_where_there_was_some_and_every_link_can_be_shown(page):
    samples = [(600.0, 0.0), (700.0, 1e6)]
    page.timeline.links = [LinkTraffic(source=f"site{number}", target="b", samples=samples) for number in range(20)]
    page.await_refresh()
    floor = page.run("return chart.linksTop + LINK_HEIGHT - 6")
    wait_until(lambda: page.colour_at(650, floor)[3])
    assert page.colour_at(310, floor)[3] == 0
    assert "all 20 links" in page.text("other-links")
    height = page.run("return chart.canvas.height")
    page.browser.find_element(By.ID, "all-links").click()
    wait_until(lambda: page.run("return chart.canvas.height") == height + 8 * 22)


def test_a_phone_gets_a_page_of_its_own_width_and_dark_mode_keeps_the_labels(page):
    metrics = {"width": 390, "height": 800, "deviceScaleFactor": 1, "mobile": False}
    page.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    wait_until(lambda: page.run("return chart.isNarrow"))
    assert page.run("return document.documentElement.scrollWidth") <= 390
    assert page.run("return chart.x(1000) - chart.x(0)") > 280
    page.answering.clear()  # so that no refresh redraws it
    dark = {"features": [{"name": "prefers-color-scheme", "value": "dark"}]}
    page.browser.execute_cdp_cmd("Emulation.setEmulatedMedia", dark)
    wait_until(lambda: page.run("return chart.colours.ink") == "#e3e8ee")


def test_the_lists_leave_nothing_out_in_silence(page):
    first, failed = page.timeline.jobs[0], page.timeline.jobs[-1]
    first.slowdown = 8.0
    failed.state, failed.reason = "failed", "rank 0 exited with 3: no such grid"
    page.timeline.ensembles += [Ensemble(str(n), str(n + 1), "old", "ann", {"completed": 2}, None) for n in range(8)]
    page.await_refresh()
    assert page.rows("jobs")[0][-1] == "rank 0 exited with 3: no such grid"
    assert page.text("older-ensembles").startswith("3 older ensembles")
    page.browser.find_element(By.ID, "filter").send_keys("kestrel")
    assert [row[-1] for row in page.rows("jobs")] == ["kestrel 1, 8.0 times slower for spanning"]
    first.state, first.ended_s, page.timeline.runs[0].end_s = "completed", 900, 900
    page.await_refresh()
    assert [row[0] for row in page.rows("jobs")] == ["1"]
