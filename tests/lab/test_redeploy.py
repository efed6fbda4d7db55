"""Pilots that run follow a change of `deployment.toml`."""

import msgspec

from tests.support.halo import halo_job
from tests.support.lab import site, trace, wait_until
from towline.client import Client
from towline.host.home import Home


def test_an_old_pilot_spans_to_a_site_that_was_added(start_lab, tmp_path):
    one_node = {"node_limit": 1, "max_nodes_per_pilot": 1}
    lab = start_lab(trace(site("a", **one_node), site("b", **one_node), site("c", **one_node)))
    home = Home(lab.home)
    whole = home.file.read_bytes()

    def edit(deployment, sites):
        """Stops those sites' daemons until the lab is healed."""
        for daemon in lab.state().daemons:
            if daemon.name.split("-")[1] in sites:
                lab.fault("kill", daemon=daemon.name)
        home.file.write_bytes(deployment)

    links = [link for link in home.deployment.links if "c" not in link.between]
    sites = {name: config for name, config in home.deployment.sites.items() if name != "c"}
    edit(msgspec.toml.encode(msgspec.structs.replace(home.deployment, sites=sites, links=links)), "c")
    for daemon in lab.state().daemons:
        lab.fault("kill", daemon=daemon.name, duration_s=0)
    with Client(lab.home) as client:
        wait_until(lambda: len(client.sites()) == 2)
        (first,) = client.submit(halo_job(tmp_path / "first", ranks=4, run_s=600)[0])
        wait_until(lambda: client.status(first).state == "running")
    old = {pilot.id for pilot in lab.running()}

    edit(whole, "abc")
    lab.heal()
    with Client(lab.home) as client:
        job, expected = halo_job(tmp_path / "second", ranks=6, run_s=3)
        (second,) = client.submit(job)
        client.cancel([first])
        (status,) = client.wait([second], 120)
        assert (status.state, b"".join(client.logs(second))) == ("completed", expected), status.reason
        assert len(status.incarnations) == 1 and old <= {pilot.id for pilot in lab.running()}
