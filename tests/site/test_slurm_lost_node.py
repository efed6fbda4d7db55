"""A pilot on the real Slurm keeps its other nodes."""

import os
import signal

import psutil
import pytest

from tests.site.test_slurm import directory  # noqa: F401
from tests.support.halo import halo_job
from tests.support.lab import wait_until
from tests.support.slurm import DEFAULTS, deploy, needs_slurm, slurm_clusters
from towline.client import Client


@needs_slurm
@pytest.mark.parametrize("fault", ["Slurm gives it up", "its proxy is killed"])
def test_slurm_keeps_the_other_nodes_even_where_one_failed_task_would_end_a_step(directory, fault):  # noqa: F811
    with slurm_clusters(directory, ["east"], nodes=3, settings=f"{DEFAULTS}\nKillOnBadExit=1\nWaitTime=1") as clusters:
        config = clusters["east"].site_config()
        config.max_pilots = 1
        with Client(deploy(directory / "home", clusters, {"east": config}).path) as client:
            job, expected = halo_job(directory / "input", ranks=2, run_s=1, hold=(hold := directory / "gate/hold"))
            job.array = "1-3"
            jobs = client.submit(job)
            wait_until(lambda: all(each.state == "running" for each in client.jobs(jobs)), 120, "all three to run")
            (struck,) = [each.id for each in client.jobs(jobs) if each.incarnations[-1].nodes == ["n2"]]
            if fault == "its proxy is killed":
                os.kill(proxy_of(directory / "home", node=2), signal.SIGKILL)
            else:
                clusters["east"].run("scontrol", "update", "NodeName=n2", "State=DOWN", "Reason=broken")
            wait_until(lambda: "has lost 1 of its 3 nodes" in client.pilots()[0].reason, 120, "the loss")
            hold.unlink()
            for status in client.wait(jobs, 200):
                assert (status.state, b"".join(client.logs(status.id))) == ("completed", expected)
                assert len(status.incarnations) == 1 + (status.id == struck)


def proxy_of(home, node):
    """Its children have its command line until they have run their own programs."""
    commands = {each: each.info["cmdline"] or [] for each in psutil.process_iter(["cmdline"])}
    found = [each for each, words in commands.items() if str(home) in words and words[-2:] == ["--node", str(node)]]
    return min(found, key=psutil.Process.create_time).pid
