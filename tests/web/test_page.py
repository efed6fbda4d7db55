import contextlib
import http.client
import socket
import ssl
import urllib.error
import urllib.request

import pytest
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By

from tests.support.browser import chromium
from tests.support.lab import wait_until
from towline.client import Client
from towline.host.home import Home
from towline.protocol.identity import Identity
from towline.protocol.timeline import JobSpan, PilotSpan, RunSpan, Timeline
from towline.web.page import render_page

HOSTILE = "</script><img src=x onerror=\"document.title='run'\">"


def text_of(browser, element):
    return browser.execute_script("return document.getElementById(arguments[0]).innerText", element)


def test_three_thousand_members_are_drawn_listed_and_clickable(tmp_path):
    timeline = Timeline(title=HOSTILE, now_s=1000, sites={"kestrel": 1, "marlin": 1})
    for number in range(1, 3001):
        job = str(number)
        timeline.jobs.append(JobSpan(id=job, name=HOSTILE, user="u", ranks=8, state="running", submitted_s=0))
        for epoch, site in enumerate(timeline.sites, 1):
            times = {"start_s": (number % 5) * 200 + (epoch - 1) * 100, "end_s": (number % 5) * 200 + epoch * 100}
            timeline.pilots.append(PilotSpan(id=site + job, site=site, nodes=1, slots=8, **times))
            timeline.runs.append(RunSpan(job=job, epoch=epoch, pilots={site + job: 8}, **times))
    (tmp_path / "page.html").write_text(render_page(timeline))
    with chromium(tmp_path / "profile") as browser:
        browser.get(f"file://{tmp_path}/page.html")
        chart = browser.find_element(By.ID, "chart")
        assert wait_until(lambda: chart.get_attribute("data-drawn")) == "6000"
        assert "3000 running" in text_of(browser, "tally")
        browser.find_element(By.ID, "filter").send_keys("2999")
        assert text_of(browser, "jobs").count(HOSTILE) == 1
        point = 160 - chart.size["width"] // 2, 100 - chart.size["height"] // 2
        browser.execute_script("scrollTo(0, 0)")
        ActionChains(browser).move_to_element_with_offset(chart, *point).click().perform()
        assert "marlin 8" in wait_until(lambda: text_of(browser, "story"))
        assert browser.title == "Towline"
        assert browser.get_log("browser") == []


def test_the_live_page_shows_a_jobs_story_and_needs_its_secret(towline, tmp_path):
    towline("submit", "-n", 1, "--name", HOSTILE, "--", "true")
    towline("wait", "1")
    with Client(towline.home) as client, chromium(tmp_path / "profile") as browser:
        url = client.serve_page()
        browser.get(url)
        wait_until(lambda: HOSTILE in text_of(browser, "jobs"))
        assert "local" in text_of(browser, "sites")
        browser.find_element(By.LINK_TEXT, "1").click()
        assert "output is durable" in wait_until(lambda: text_of(browser, "story"))
        assert browser.get_log("browser") == []
        with pytest.raises(urllib.error.HTTPError, match="403"):
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url[:-3] + "/overview")


def test_the_coordinator_serves_the_page_and_metrics_to_credentials_only(towline, tmp_path):
    towline("init")
    home = Home(towline.home)
    home.deployment.coordinators[0].web = "unix:run/web"
    home.save(home.deployment)
    towline("add-user", "ada", tmp_path / "ada")
    towline("up")
    towline("submit", "-n", 1, "--name", "not-for-ada", "--", "true")

    def get(path, credential):
        context = ssl.create_default_context(cafile=home.authority)
        if credential:
            context.load_cert_chain(credential)
        with contextlib.closing(http.client.HTTPConnection("towline")) as connection, contextlib.chdir(home.path):
            connection.sock = context.wrap_socket(socket.socket(socket.AF_UNIX), server_hostname="towline")
            connection.sock.connect("run/web")
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read().decode()

    ada = home.credential(Identity("user", "ada"))
    assert "<canvas" in get("/", ada)[1]
    assert "towline_jobs" in get("/metrics", ada)[1]
    assert get("/overview", ada)[0] == 200 and "not-for-ada" not in get("/overview", ada)[1]
    assert get("/jobs/1", ada)[0] in (403, 404)
    with pytest.raises(OSError):
        get("/metrics", None)
    towline("revoke", "ada")
    assert get("/overview", Home(tmp_path / "ada").credential(Identity("user", "ada")))[0] == 403
