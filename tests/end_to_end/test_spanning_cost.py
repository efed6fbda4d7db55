"""The slowdown that `status` shows is the one that the program itself measures."""

import itertools
import subprocess
from pathlib import Path

import pytest

from tests.support.lab import running_lab, site, trace
from towline.client import Client, Job


@pytest.fixture(scope="module")
def two_sites(tmp_path_factory):
    top = tmp_path_factory.mktemp("spanning")
    (top / "in").mkdir()
    subprocess.run(
        ["mpicc.mpich", "-O2", "-o", top / "in/waits", Path(__file__).parent / "programs/waits.c"], check=True
    )
    with running_lab(
        top / "lab", trace(site("east", node_limit=1), site("west", node_limit=1), rtt_ms=40), stores=1
    ) as lab:
        yield lab, top / "in"


@pytest.mark.parametrize(("how", "step_ms"), [("wait", 5), ("poll", 5), ("get", 5), ("server", 200)])
def test_the_slowdown_is_measured_however_the_ranks_wait(two_sites, how, step_ms):
    lab, inputs = two_sites
    with Client(lab.home) as client:
        (job,) = client.submit(Job(command=["./waits", how, str(step_ms)], ranks=4, input=str(inputs)))
        try:
            # Both are means since the start, but the job reports its own ever more rarely.
            lines = itertools.islice(client.follow([job]), 4, 40)
            assert any(
                1 / 1.3 < (client.status(job).slowdown or 0) / float(line.data.split()[-1]) < 1.3 for line in lines
            )
            assert "times slower" in lab.towline("status", job).stdout
        finally:
            lab.towline("cancel", job)
