"""Programs from Debian, forced to span sites and restarted three times, give their usual results."""

import re
import shutil
import time

import pytest

from tests.support.lab import wait_until
from tests.support.scenario import PROGRAMS, stock_run
from towline.client import Client
from towline.protocol.jobs import ENDED


def energies(stdout):
    return [float(number) for number in re.findall(r"Total SCF energy = +(\S+)", stdout)]


def follow_to_end(lab, job):
    """Its pace is that of thousands of round trips, and so the machine's. It must only go on printing."""
    with Client(lab.home) as client:

        def printed():
            return None if client.status(job.id).state in ENDED else len(b"".join(client.logs(job.id)))

        while (before := printed()) is not None:
            wait_until(lambda: time.sleep(1) or printed() != before, 200, "more output")


def assert_spanned_and_resumed(status):
    assert all(len(incarnation["sites"]) > 1 for incarnation in status["incarnations"])
    assert len({incarnation["resumed_from"] for incarnation in status["incarnations"]} - {None}) >= 3


@pytest.mark.parametrize("lab", [{"node_limit": 1}], indirect=True)
def test_nwchem(lab, submit, tmp_path):
    (tmp_path / "in").mkdir()
    shutil.copy(PROGRAMS / "water.nw", tmp_path / "in")
    command = ["nwchem.mpich", "water.nw"]
    job = submit(3, command)
    job.suffer(lab.kill, lab.preempt, lab.expire)
    follow_to_end(lab, job)
    status, stdout, _ = job.finish(tmp_path / "out")
    expected = energies(stock_run(tmp_path / "in", 1, command)[0])
    assert len(expected) == 1
    assert energies(stdout) == pytest.approx(expected, abs=1e-7)  # the order of its sums follows the number of ranks
    assert_spanned_and_resumed(status)


@pytest.mark.parametrize("lab", [{"node_limit": 1, "slots_per_node": 1}], indirect=True)
def test_netpipe(lab, submit, tmp_path):
    (tmp_path / "in").mkdir()
    job = submit(2, ["NPmpich2", "-i", "-n", "150", "-u", "1048576"])
    job.suffer(lab.kill, lab.preempt, lab.expire)
    status, _, _ = job.finish(tmp_path / "out")
    checks = re.findall(r"(\d+): +\d+ bytes +150 times --> +(.*)", lab.towline("logs", job.id, "--stderr").stdout)
    assert checks == [(str(number), "Integrity check passed") for number in range(36)]
    assert_spanned_and_resumed(status)
