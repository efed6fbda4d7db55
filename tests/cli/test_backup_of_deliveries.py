"""The steps of "Backup" and "Restoring" in docs/operations.md, for a drained site and a job that delivers."""

import json
import shutil
import subprocess
from pathlib import Path

from tests.support.command import TOWLINE
from tests.support.lab import wait_until
from towline.host.home import Home

PAGE = (Path(__file__).parents[2] / "docs/operations.md").read_text()


def steps_of(heading):
    return PAGE.partition(f"\n## {heading}\n")[2].partition("\n## ")[0]


def test_a_job_that_changed_its_delivered_file_after_the_backup_completes_after_the_restore(towline, tmp_path):
    assert ".towline-delivery" in steps_of("Backup") and "--undo" in steps_of("Restoring")
    towline("init")
    home, destination, go = Home(towline.home), tmp_path / "destination", tmp_path / "gate/go"
    destination.mkdir(), go.parent.mkdir()
    ((name, site),) = home.deployment.sites.items()
    site.deliver_roots = [str(destination)]
    home.save(home.deployment)
    paths = [destination, *(home.resolve(each.path) for each in (*home.deployment.coordinators, *site.stores))]

    def state():
        return json.loads(towline("status", 1, "--json").stdout)["state"]

    towline("up")
    script = f"seq 400000 > history.nc; until [ -e {go} ]; do sleep 0.2; done; echo 400001 >> history.nc"
    options = "--deliver", f"*.nc:{name}:{destination}", "--env", f"TOWLINE_WRITABLE={go.parent}"
    towline("submit", "-n", 1, *options, "--", "sh", "-c", script)
    wait_until(lambda: state() == "running")
    wait_until(lambda: towline("checkpoint", 1) and (destination / "history.nc").exists())
    for _ in range(4):  # after which the stores have dropped the file
        towline("checkpoint", 1)
    towline("drain", name)
    wait_until(lambda: state() == "queued")
    towline("down", "--stay")
    for path in paths:
        shutil.copytree(path, path.with_suffix(".backup"), symlinks=True)
    towline("up", "--resume")
    towline("drain", name, "--undo")
    go.touch()
    towline("wait", 1)

    towline("down", "--stay")
    for path in paths:
        path.rename(path.with_suffix(".newer"))
        path.with_suffix(".backup").rename(path)
    towline("up", "--resume")
    wait_until(
        lambda: b"accept-loss" in subprocess.run([TOWLINE, "status"], env=towline.env, capture_output=True).stderr
    )
    towline("accept-loss")
    towline("drain", name, "--undo")
    towline("wait", 1)
    assert (destination / "history.nc").read_text().split() == [str(each) for each in range(1, 400002)]
