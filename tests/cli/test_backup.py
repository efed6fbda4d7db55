"""The steps of "Backup" and "Restoring" in docs/operations.md."""

import json
import shutil
import subprocess

import boto3
import pytest

from tests.store.test_s3 import endpoint  # noqa: F401
from tests.support.command import TOWLINE
from tests.support.lab import wait_until
from towline.embedded import describe_local
from towline.host.home import Home
from towline.host.supervisor import running_pid
from towline.net import credentials
from towline.protocol.deployment import Timing
from towline.protocol.identity import Identity
from towline.site.saved_state import load_saved_state


def test_after_down_stay_nothing_but_resume_starts_the_daemons(towline):
    towline("init")
    towline("up")
    towline("down", "--stay")
    assert "up --resume" in towline("up", status=1).stderr
    with subprocess.Popen([TOWLINE, "up", "--foreground"], env=towline.env, stderr=subprocess.PIPE) as unit:
        try:
            assert b"up --resume" in unit.stderr.readline()
            assert not running_pid(Home(towline.home))
            towline("up", "--resume")
            towline("sites")
        finally:
            unit.terminate()


def test_a_running_job_resumes_from_a_backup_during_which_the_crontab_line_ran(towline, tmp_path):
    towline("init")
    home, go = Home(towline.home), tmp_path / "gate/go"
    go.parent.mkdir()
    (site,) = home.deployment.sites.values()
    records, store = paths = [home.resolve(each.path) for each in (*home.deployment.coordinators, *site.stores)]

    def status():
        return json.loads(towline("status", 1, "--json").stdout)

    towline("up")
    script = f"until [ -e {go} ]; do head -c 1000000 /dev/urandom > state; sleep 0.2; done; echo done"
    options = "--checkpoint-every", "2s", "--env", f"TOWLINE_WRITABLE={go.parent}"
    towline("submit", "-n", 1, *options, "--", "sh", "-c", script)
    wait_until(lambda: len(status()["checkpoints"]) >= 2)

    towline("down", "--stay")
    copies = [shutil.copytree(records, tmp_path / "records")]
    towline("up", status=1)
    assert not running_pid(home)
    copies.append(shutil.copytree(store, tmp_path / "store"))
    towline("up", "--resume")
    go.touch()
    towline("wait", 1)

    towline("down", "--stay")
    for path, copy in zip(paths, copies, strict=True):
        shutil.rmtree(path)
        shutil.copytree(copy, path)
    towline("up", "--resume")
    subprocess.run([TOWLINE, "status"], env=towline.env, capture_output=True)  # until the agent has had its say
    towline("accept-loss")
    towline("wait", 1)
    assert status()["incarnations"][-1]["resumed_from"] and towline("logs", 1).stdout == "done\n"


@pytest.mark.parametrize("newest_folders", ["come back", "are gone"])
def test_a_restore_that_is_taken_back_site_by_site_fails_no_job_until_the_loss_is_accepted(towline, newest_folders):
    home = describe_local(towline.home, "abc", timing=Timing(lease_s=8.0))
    stores = {name: home.resolve(site.stores[0].path) for name, site in home.deployment.sites.items()}
    records = home.resolve(home.deployment.coordinators[0].path)

    def keep(name):
        towline("down")
        for path in (records, *stores.values()):
            shutil.copytree(path, path.with_suffix(name))

    def put_back(name, *paths):
        towline("down")
        for path in paths:
            shutil.rmtree(path)
            path.with_suffix(name).rename(path)
        towline("up")

    def status():
        return json.loads(towline("status", 2, "--json").stdout)

    def sites_set_aside():
        return {name for name in stores if "is set aside" in (home.path / f"logs/store-{name}-0.log").read_text()}

    towline("up")
    towline("run", "-n", 1, "true")
    keep(".backup")
    towline("up")
    towline("drain", "b")
    (towline.cwd / "input").write_text("newer than the backup\n")
    towline("submit", "-n", 1, "--site", "b", "--input", ".", "--", "cat", "input")
    keep(".newest")
    put_back(".backup", records, *stores.values())
    wait_until(lambda: sites_set_aside() == set(stores))

    put_back(".newest", records)
    towline("drain", "b", "--undo")
    wait_until(lambda: "every copy of" in (status()["reason"] or ""))
    assert status()["state"] == "queued" and "out of reach" in status()["reason"]
    wait_until(lambda: towline("sites", "--json").stdout.count("Put back its newest folder, or run") == len(stores))
    if newest_folders == "are gone":
        towline("accept-loss")
        towline("wait", 2, status=1)
        assert "has been destroyed" in status()["reason"]
        towline("run", "-n", 1, "true")
    else:
        for path in stores.values():
            put_back(".newest", path)
        towline("wait", 2)
        assert towline("logs", 2).stdout == "newer than the backup\n"


def test_a_backup_of_a_store_in_s3_brings_back_a_job_that_was_removed(endpoint, towline, tmp_path):  # noqa: F811
    bucket = boto3.resource("s3", endpoint_url=endpoint).create_bucket(Bucket="backed-up")
    towline("init")
    home = Home(towline.home)
    ((name, site),) = home.deployment.sites.items()
    site.stores[0].s3_url, site.stores[0].s3_endpoint = "s3://backed-up/towline", endpoint
    home.save(home.deployment)
    paths = [home.resolve(each.path) for each in (*home.deployment.coordinators, *site.stores)]
    objects = bucket.objects.filter(Prefix=f"towline/store-{name}-0/")
    towline("up")
    towline("submit", "-n", 1, "--", "sh", "-c", "seq 300000 > result")
    towline("wait", 1)

    towline("down", "--stay")
    copies = [shutil.copytree(path, tmp_path / f"copy-{number}") for number, path in enumerate(paths)]
    copied = {item.key: item.get()["Body"].read() for item in objects.all()}
    towline("up", "--resume")
    towline("remove", 1)

    towline("down", "--stay")
    objects.delete()  # as the next collection would
    for path, copy in zip(paths, copies, strict=True):
        shutil.rmtree(path)
        shutil.copytree(copy, path)
    for key, body in copied.items():
        bucket.put_object(Key=key, Body=body)
    towline("up", "--resume")
    status = [TOWLINE, "status"]  # which is answered only once the agent has had its say
    subprocess.run(status, env=towline.env, capture_output=True)
    towline("accept-loss")
    towline("fetch", 1, tmp_path / "out")
    assert (tmp_path / "out" / "result").read_text().split()[-1] == "300000"


def test_the_jobs_outlive_the_home_that_had_the_authoritys_key(towline, tmp_path):
    towline("init")
    home = Home(towline.home)
    towline("export", *home.deployment.sites, exported := tmp_path / "exported")
    towline("up")
    towline("submit", "-n", 1, "--", "echo", "result")
    towline("wait", 1)

    towline("down")
    shutil.rmtree(home.credentials)
    shutil.copy(Home(exported).file, home.file)
    towline("init")
    towline("up")
    assert towline("logs", 1).stdout == "result\n"
    towline("submit", "-n", 1, "--", "true")
    towline("wait", 2)


def test_a_restore_does_not_hand_out_again_what_was_spent_since_the_backup(towline, tmp_path):
    towline("init")
    home = Home(towline.home)
    (site,) = home.deployment.sites.values()
    site.budget_slot_hours, site.slots_per_node = 1000.0, 1000
    home.save(home.deployment)
    paths = [home.resolve(each.path) for each in (*home.deployment.coordinators, *site.stores)]

    def spent_slot_s():
        return load_saved_state(home.resolve(site.agents[0].path) / "agent.json").spent_slot_s

    towline("up")
    towline("status")
    towline("down")
    copies = [shutil.copytree(path, tmp_path / f"copy-{index}") for index, path in enumerate(paths)]
    towline("up")
    towline("submit", "-n", 1, "true")
    towline("wait", 1)
    wait_until(lambda: spent_slot_s() > 3600)
    towline("down")
    site.budget_slot_hours = 1.0
    home.save(home.deployment)
    for path, copy in zip(paths, copies, strict=True):
        shutil.rmtree(path)
        shutil.copytree(copy, path)
    towline("up")
    wait_until(
        lambda: (
            "out of date" in subprocess.run([TOWLINE, "status"], env=towline.env, capture_output=True, text=True).stderr
        )
    )
    towline("accept-loss")
    job = towline("submit", "-n", 1, "true").stdout.strip()

    def status():
        return json.loads(towline("status", job, "--json").stdout)

    wait_until(lambda: "has spent its budget" in ((now := status())["reason"] or "") or now["incarnations"])
    assert not status()["incarnations"]


@pytest.mark.parametrize("target", ["the earlier export", "a new folder"])
def test_a_home_from_a_backup_does_not_put_a_revoked_credential_back_unnoticed(towline, tmp_path, target):
    towline("init")
    backup, site = shutil.copytree(towline.home, tmp_path / "backup"), tmp_path / "site"
    home, store = Home(towline.home), Identity("store", "0", "local")
    credentials.revoke(home, [home.credential(store)])
    towline("export", "local", site)
    if target == "the earlier export":
        towline("export", "local", site, TOWLINE_HOME=str(backup))
        assert not credentials.is_revoked(Home(site), store)
    else:
        towline("export", "local", tmp_path / "new", TOWLINE_HOME=str(backup))
        shutil.copytree(tmp_path / "new", towline.home, dirs_exist_ok=True)
        assert "the credential of store-local-0 is revoked" in towline("up").stderr
        towline("down")
        towline("init")
        assert not credentials.is_revoked(home, store)


def test_a_home_from_a_backup_asks_the_daemons_what_is_revoked_before_it_exports(towline, tmp_path):
    towline("init")
    towline("add-user", "ann", tmp_path / "first")
    backups = [str(shutil.copytree(towline.home, tmp_path / name)) for name in ("backup", "another")]
    home, proxy, ann = Home(towline.home), Identity("proxy", "node", "local"), Identity("user", "ann")
    credentials.revoke(home, [home.credential(proxy), home.credential(ann)])
    towline("init")
    towline("up")
    for name in ("backup", "another"):  # on one machine, the daemons' sockets lie in the home
        shutil.rmtree(tmp_path / name / "run", ignore_errors=True)
        (tmp_path / name / "run").symlink_to(towline.home / "run")
    towline("export", "local", tmp_path / "site", TOWLINE_HOME=backups[0])
    towline("add-user", "ann", tmp_path / "ann", TOWLINE_HOME=backups[1])
    for name, holder in (("site", proxy), ("ann", ann)):
        shutil.copy(Home(tmp_path / name).credential(holder), home.credential(holder))
        assert not credentials.is_revoked(home, holder)
