"""Nodes that each have a /dev/shm of their own."""

from tests.support.lab import running_lab, site, trace


def test_a_listing_shows_another_nodes_file(tmp_path):
    (inputs := tmp_path / "in").mkdir()
    sites = (site(name, slots_per_node=1, node_limit=1, max_nodes_per_pilot=1) for name in ("east", "west"))
    wait = "until [ -e {} ]; do sleep 0.1; done".format
    stage = f"echo > /dev/shm/staged-table; touch staged; {wait('seen')}"
    look = f"{wait('staged')}; echo /dev/shm/staged-*; touch seen"
    with running_lab(tmp_path / "lab", trace(*sites), stores=1, gateways=1) as lab:
        script = f"if [ $PMI_RANK = 0 ]; then {stage}; else {look}; fi"
        assert lab.towline("run", "-n", 2, "--", "sh", "-c", script, cwd=inputs).stdout == "/dev/shm/staged-table\n"
