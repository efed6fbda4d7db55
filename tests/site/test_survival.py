"""What `doctor` says that a deployment cannot survive."""

import json

from tests.support.lab import site, trace
from towline.doctor.survival import check_hosts, check_sites
from towline.host.home import Home


def test_two_sites_and_a_lone_host_are_warned_of(start_lab):
    lab = start_lab(trace(site("a"), site("b")), agents=1)
    found = json.loads(lab.towline("doctor", "--no-pilot", "--json").stdout)
    losses = {(each["site"], each["check"]): each for each in found if each["check"].startswith("loss of")}
    assert {each["verdict"] for each in losses.values()} == {"warn"}
    assert "only a and b have stores" in losses["", "loss of a store's site"]["text"]
    assert "while a is down" in losses["", "loss of a coordinator's site"]["text"]
    assert losses["b", "loss of a host"]["remedy"] == "add another agent on a second host"


def test_three_sites_with_two_hosts_each_get_no_warning(start_lab):
    lab = start_lab(trace(*map(site, "abc")), agents=2, coordinators=3, start=[])
    deployment = Home(lab.home).deployment
    assert [*check_sites(deployment), *check_hosts(deployment, "a")] == []
