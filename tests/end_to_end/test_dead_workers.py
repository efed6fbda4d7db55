"""Workers that lose power."""

from tests.programs.test_resolve import script
from tests.support.lab import wait_until
from towline.client import Client, Job


def test_jobs_leave_workers_that_die_while_their_agent_loses_its_disk(lab, submit, tmp_path):
    (tmp_path / "in").mkdir()
    script(tmp_path / "in/go", b'#!/bin/sh\nuntil [ -e "$HURRY" ]; do sleep 0.1; done; echo done\n')
    job = submit(1, ["./go"], "--site", "pool")
    (dead,) = job.await_checkpoint()
    lab.fault("wipe", daemon="agent-pool-0", duration_s=1)
    lab.crash(dead)
    with Client(lab.home) as client:
        wait_until(lambda: client.status(job.id).state != "running")
        (new,) = client.submit(Job(command=["true"], ranks=1, input=str(tmp_path / "in"), sites=["pool"]))
        (status,) = client.wait([new], 120)
        assert status.state == "completed" and len(status.incarnations) == 1
    assert job.finish(tmp_path / "out")[1] == "done\n"
