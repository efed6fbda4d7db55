"""Real processes under a quota. Every byte of the job's state changes between two cuts."""

import itertools
import subprocess

import pytest

from tests.support.command import towline  # noqa: F401
from tests.support.lab import wait_until
from towline.client import Client, Job
from towline.embedded import describe_local
from towline.protocol.deployment import Timing

STATE_BYTES = 100_000_000
CHURN = f"""
#include <stdlib.h>
#include <sys/random.h>
#include <unistd.h>
int main(int argc, char **argv) {{
    char *state = malloc({STATE_BYTES});
    while (access(argv[1], F_OK)) {{
        for (long at = 0; at < {STATE_BYTES}; at += 1000000) getrandom(state + at, 1000000, 0);
        usleep(500000);
    }}
}}
"""


@pytest.fixture
def deploy(towline):  # noqa: F811
    subprocess.run(["cc", "-xc", "-o", towline.cwd / "churn", "-"], input=CHURN, text=True, check=True)

    def deploy(sites, quota_in_states):
        home = describe_local(towline.home, sites, timing=Timing(lease_s=4, patience_s=15))
        for site in home.deployment.sites.values():
            site.stores[0].quota_bytes = int(quota_in_states * STATE_BYTES)
        home.save(home.deployment)
        towline("up")
        return Client(home.path)

    return deploy


def churn(towline):  # noqa: F811
    return Job(command=["./churn", "/nonexistent"], ranks=1, input=str(towline.cwd), checkpoint_every="1s")


@pytest.mark.parametrize("sites", ["a", "ab"])
def test_the_older_checkpoint_makes_room_for_the_next(deploy, towline, sites):  # noqa: F811
    with deploy(sites, 2.7) as client:
        (job,) = client.submit(churn(towline))
        wait_until(lambda: len(client.status(job).checkpoints) >= 5, 150)
        assert "makes room" in towline("history", job).stdout
        assert len(client.status(job).incarnations) == 1


def test_jobs_that_cannot_all_be_cut_at_once_take_turns(deploy, towline):  # noqa: F811
    with deploy("a", 4.7) as client:
        jobs = [job for _ in range(3) for job in client.submit(churn(towline))]
        wait_until(lambda: all(len(client.status(job).checkpoints) >= 3 for job in jobs), 180)


def test_a_job_whose_next_cut_can_never_fit_says_so_and_its_failed_cuts_are_freed(deploy, towline):  # noqa: F811
    with deploy("ab", 1.6) as client:
        (job,) = client.submit(churn(towline))
        wait_until(lambda: "raise its `quota_bytes`" in (client.status(job).reason or ""), 120)
        wait_until(lambda: "cut failed" in towline("history", job).stdout, 120)
        wait_until(lambda: all(site.stored_bytes < 1.3 * STATE_BYTES for site in client.sites()), 120)
        first, *later = [line.figures for line in client.story(job) if line.kind == "checkpointed"]
        # On a busy machine a cut may come before the program has filled or changed much, and then the next one fits.
        for kept, new in itertools.pairwise([first, *later]):
            assert kept["size_bytes"] + new["written_bytes"] <= 1.6 * STATE_BYTES
