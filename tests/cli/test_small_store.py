"""An output that a site cannot hold."""

import json
import os

from tests.cli.test_output_turns import start_with_quotas
from tests.support.lab import wait_until
from towline.embedded import describe_local
from towline.protocol.deployment import Timing


def start_with_a_small_site(towline):
    home = describe_local(towline.home, "ab", timing=Timing(lease_s=8, patience_s=16))
    small = home.deployment.sites["b"]
    small.provider, small.agents, small.stores[0].quota_bytes = None, [], 50 << 20
    home.save(home.deployment)
    towline("up")


def stored_mb(towline):
    sites = json.loads(towline("sites", "--json").stdout)
    return next(each for each in sites if each["name"] == "b")["stored_bytes"] >> 20


def test_a_copy_that_cannot_fit_is_not_begun_and_is_made_once_it_fits(towline):
    start_with_a_small_site(towline)

    def submit():
        towline("submit", "-n", 1, "--", "sh", "-c", "head -c 30M /dev/urandom > out")

    submit()
    towline("wait", 1)
    wait_until(lambda: stored_mb(towline) >= 30)
    submit()
    reason = wait_until(lambda: (text := towline("why", 2).stdout) and "not yet durable" in text and text)
    assert "the store at b is too full for its copy, which needs 31 MB" in reason
    assert stored_mb(towline) < 40
    towline("run", "-n", 1, "--", "true")
    towline("remove", 1)
    towline("wait", 2)


def test_an_older_checkpoint_makes_room_for_it_although_the_newest_is_far_smaller(towline, tmp_path):
    start_with_a_small_site(towline)
    steps = ["head -c 30M /dev/urandom > big", "rm big", "head -c 30M /dev/urandom > out"]
    script = "".join(
        f"until [ -e {tmp_path}/go-{number} ]; do sleep 0.1; done; {step}; touch {tmp_path}/done-{number}; "
        for number, step in enumerate(steps)
    )
    options = ["--checkpoint-every", "1h", "--env", f"TOWLINE_WRITABLE={tmp_path}"]
    towline("submit", "-n", 1, *options, "--", "sh", "-c", script)
    for number in (0, 1):
        (tmp_path / f"go-{number}").touch()
        wait_until((tmp_path / f"done-{number}").exists)
        towline("checkpoint", 1)
    (tmp_path / "go-2").touch()
    towline("wait", 1, "--timeout", "150s")


def test_half_the_copy_of_a_cut_makes_way_for_other_jobs_and_a_cut_that_fits_counts_again(towline, tmp_path):
    start_with_a_small_site(towline)
    script = "head -c 70M /dev/urandom > big; touch $0/grown; until [ -e $0/go ]; do sleep 0.1; done; rm big; sleep 900"
    options = ["--checkpoint-every", "3s", "--env", f"TOWLINE_WRITABLE={tmp_path}"]
    towline("submit", "-n", 1, *options, "--", "sh", "-c", script, tmp_path)
    wait_until((tmp_path / "grown").exists)
    wait_until(lambda: "quota" in towline("why", 1).stdout)
    wait_until(lambda: stored_mb(towline) < 20)
    towline("submit", "-n", 1, "--", "sh", "-c", "head -c 10M /dev/urandom > out")
    towline("wait", 2, "--timeout", "150s")
    (tmp_path / "go").touch()
    towline("checkpoint", 1)


def test_an_older_checkpoint_makes_room_for_a_submission(towline, tmp_path):
    start_with_quotas(towline, 55)
    script = "for n in 0 1; do head -c 20M /dev/urandom > state; touch $0/done-$n; until [ -e $0/go-$n ]; do sleep 0.1"
    options = ["--checkpoint-every", "1h", "--env", f"TOWLINE_WRITABLE={tmp_path}"]
    towline("submit", "-n", 1, *options, "--", "sh", "-c", f"{script}; done; done", tmp_path)
    wait_until((tmp_path / "done-0").exists)
    towline("checkpoint", 1)
    (tmp_path / "go-0").touch()
    wait_until((tmp_path / "done-1").exists)
    towline("hold", 1)
    wait_until(lambda: stored_mb(towline) >= 20)
    (towline.cwd / "input").write_bytes(os.urandom(25 << 20))
    assert towline("run", "-n", 1, "--", "wc", "-c", "input").stdout == f"{25 << 20} input\n"
