"""Three coordinators elect over direct connections, but everyone else reaches the leader through gateways."""

import json

from tests.support.lab import running_lab, wait_until
from towline.client import Client, Job


def site_of_leader(lab):
    terms = [
        (json.loads(line)["term"], log.name.split("-")[1])
        for log in lab.home.glob("logs/coordinator-*.log")
        for line in log.read_text().splitlines()
        if '"leading"' in line
    ]
    return max(terms)[1]


def test_a_leader_whose_site_has_lost_its_gateway_gives_way(tmp_path):
    (inputs := tmp_path / "in").mkdir()
    with running_lab(tmp_path / "lab", coordinators=3, stores=1, gateways=1) as lab:
        with Client(lab.home) as client:
            client.sites()
        first = site_of_leader(lab)
        lab.fault("lose_host", daemon=f"gateway-{first}-0")
        wait_until(lambda: site_of_leader(lab) != first, 120, "another leader")
        with Client(lab.home) as client:
            [job] = client.submit(Job(command=["true"], ranks=1, input=str(inputs)))
            assert client.wait([job], timeout_s=200)[0].state == "completed"
