"""Outputs that find the stores too full leave nothing there, and take turns at the room."""

import json
import subprocess

from tests.support.lab import wait_until
from towline.client import Client
from towline.embedded import describe_local
from towline.protocol.deployment import Timing

MB = 1 << 20


def start_with_quotas(towline, quota_mb):
    home = describe_local(towline.home, "ab", timing=Timing(lease_s=8, patience_s=16))
    for site in home.deployment.sites.values():
        site.stores[0].quota_bytes = quota_mb * MB
    home.save(home.deployment)
    towline("up")


def test_an_output_that_fits_nowhere_leaves_the_room_to_other_jobs(towline):
    start_with_quotas(towline, 50)
    towline("submit", "-n", 1, "--", "sh", "-c", "head -c 70M /dev/urandom > out")
    wait_until(lambda: "its output cannot be stored" in towline("why", 1).stdout)
    towline("submit", "-n", 1, "--", "sh", "-c", "head -c 25M /dev/urandom > out")
    towline("wait", 2, "--timeout", "150s")
    wait_until(lambda: all(each["stored_bytes"] < 30 * MB for each in json.loads(towline("sites", "--json").stdout)))
    with Client(towline.home) as client:
        assert (client.status("1").state, len(client.status("1").incarnations)) == ("paused", 1)


def test_outputs_that_fit_only_one_at_a_time_all_come_out_whole(towline, tmp_path):
    start_with_quotas(towline, 60)
    script = "head -c 40M /dev/urandom > out; cksum out > sum; mktemp $0/ready-XXXXXX; "
    script += "until [ -e $0/go ]; do sleep 0.02; done"
    options = ["--array", "1-3", "--site", "a", "--checkpoint-every", "1h", "--env", f"TOWLINE_WRITABLE={tmp_path}"]
    towline("submit", "-n", 1, *options, "--", "sh", "-c", script, tmp_path)
    wait_until(lambda: len(list(tmp_path.glob("ready-*"))) == 3)
    (tmp_path / "go").touch()
    with Client(towline.home) as client:
        for left in (2, 1, 0):
            job = wait_until(lambda: next((each.id for each in client.jobs() if each.state == "completed"), None), 150)
            assert len(client.status(job).incarnations) == 1
            if not left:  # what has been fetched keeps its room for two minutes
                towline("fetch", job, results := tmp_path / "results")
                assert subprocess.check_output(["cksum", "out"], cwd=results) == (results / "sum").read_bytes()
            client.remove([job])
