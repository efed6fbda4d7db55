"""Whole deployments whose sites have different networks, as a user sees them."""

import contextlib
import json
import subprocess
from pathlib import Path

import pytest

from tests.other_mpis.installations import MPIS
from tests.support import scenario
from tests.support.lab import running_lab, site, trace, wait_until
from towline.client import Client, Job


@contextlib.contextmanager
def lab_with(tmp_path, **networks):
    (tmp_path / "shared").mkdir(exist_ok=True)
    sites = (site(name, network=network) for name, network in networks.items())
    with running_lab(tmp_path / "lab", trace(*sites), shared=[str(tmp_path / "shared")], stores=1) as lab:
        try:
            yield lab
        finally:
            print(lab.logs())


def submit(lab, tmp_path, command, *options):
    return scenario.LabJob(lab, tmp_path / "in", 4, command, tmp_path / "shared" / "hurry", *options)


def until_measured(client, job, network, after_epoch=0):
    """The lead has measured by the fourth checkpoint, since they are a second apart."""

    def found():
        status = client.status(job.id)
        assert status.state not in ("failed", "completed"), status
        for newest in status.incarnations[-1:]:
            count = sum(each.epoch == newest.epoch for each in status.checkpoints)
            return newest.epoch > after_epoch and count >= 4 and newest.network == network and newest

    return wait_until(found, 120, f"an incarnation on {network}")


def test_a_program_may_block_its_signals_in_assembly(tmp_path):
    (work := tmp_path / "in").mkdir()
    subprocess.run(["mpicc.mpich", "-O1", Path(__file__).with_name("masked.c"), "-o", work / "masked"], check=True)
    with lab_with(tmp_path, kestrel="tcp;ofi_rxm") as lab, Client(lab.home) as client:
        [status] = client.wait(client.submit(Job(command=["./masked"], ranks=4, input=str(work))), 180)
        assert status.state == "completed", status.reason


def test_a_job_moves_between_sites_with_different_networks_or_none(tmp_path):
    networks = {"kestrel": "shm", "marlin": "tcp;ofi_rxm", "osprey": "auto"}
    command = [*scenario.build_drift(tmp_path / "in", "c"), "1500"]
    with lab_with(tmp_path, **networks) as lab, Client(lab.home) as client:
        lab.towline("drain", "marlin"), lab.towline("drain", "osprey")
        job = submit(lab, tmp_path, command)
        assert until_measured(client, job, "shm").sites == {"kestrel": 4}
        lab.kill(job.await_checkpoint()[0])
        until_measured(client, job, "shm", after_epoch=1)
        for last, name, network in (("kestrel", "marlin", "tcp;ofi_rxm"), ("marlin", "osprey", "tcp")):
            lab.towline("drain", "--undo", name), lab.towline("drain", last)
            wait_until(lambda name=name: name in client.status(job.id).incarnations[-1].sites)
            until_measured(client, job, network)
        status, stdout, files = job.finish(tmp_path / "out")
        assert (stdout, files) == scenario.stock_run(tmp_path / "in", 4, command)
        used = {(*each["sites"], each["network"]) for each in status["incarnations"]}
        assert used >= {("kestrel", "shm"), ("marlin", "tcp;ofi_rxm"), ("osprey", "tcp")}
        assert "over shm" in lab.towline("status", job.id).stdout
        said = {each["name"]: each["network"] for each in json.loads(lab.towline("sites", "--json").stdout)}
        assert said["kestrel"].startswith("shm: ") and said["osprey"] == "tcp: its nodes have no RDMA device"
        wait_until(lambda: not list(Path(f"/proc/{lab.pid()}/root/{lab.files.lab}/networks").iterdir()))


@pytest.mark.parametrize("name", MPIS)
def test_the_other_mpis(tmp_path, name):
    MPIS[name].build("features.c", tmp_path / "in")
    with lab_with(tmp_path, kestrel="shm", marlin="shm") as lab, Client(lab.home) as client:
        job = submit(lab, tmp_path, command := ["./model", "300", "wit"], "--site", "kestrel")
        until_measured(client, job, "shm")
        job.suffer(lab.preempt)
        status, stdout, files = job.finish(tmp_path / "out")
    expected_stdout, expected_files = MPIS[name].run(tmp_path / "in", 4, *command)
    assert (sorted(stdout.splitlines()), files) == (sorted(expected_stdout.splitlines()), expected_files)
    assert status["incarnations"][-1]["network"] == "shm"


def test_a_provider_that_fails_costs_one_restart_and_is_then_avoided(tmp_path, fault, monkeypatch):
    """The job is a batch script, behind a fence."""
    command = [*scenario.build_drift(tmp_path / "in", "c"), "1500"]
    (tmp_path / "in/job.sh").write_text("#!/bin/bash\nsrun ./model 1500\n")
    with lab_with(tmp_path, kestrel="shm", marlin="cxi") as lab, Client(lab.home) as client:
        lab.towline("add-user", "ann", tmp_path / "ann")
        monkeypatch.setenv("TOWLINE_USER", "ann")
        job = submit(lab, tmp_path, ["job.sh"], "--batch", "--site", "kestrel")
        until_measured(client, job, "shm")
        fault.write_text("crash")
        until_measured(client, job, "tcp", after_epoch=1)
        status, stdout, _ = job.finish(tmp_path / "out")
        assert sorted(stdout.splitlines()) == sorted(scenario.stock_run(tmp_path / "in", 4, command)[0].splitlines())
        assert [each["network"] for each in status["incarnations"]] == ["shm", "tcp"]
        monkeypatch.delenv("TOWLINE_USER")
        findings = json.loads(lab.towline("doctor", "--json", check=False).stdout)
        said = {
            each["site"]: each["text"] for each in findings if (each["check"], each["verdict"]) == ("network", "warn")
        }
        assert "shm is avoided" in said["kestrel"] and "crashed" in said["kestrel"]
        assert "cxi has failed its check" in said["marlin"]
