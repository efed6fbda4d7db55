"""Memory comes to lie near the core that first touches it, and a restored process touches its own."""

import os

import pytest

from tests.image.test_families import start_python
from towline.pilot.image import Processes, restore


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two cores")
async def test_all_processes_of_a_rank_are_bound_before_they_are_filled(job, monkeypatch):
    core, cores_at_filling = max(os.sched_getaffinity(0)), []
    load, filling_for = Processes.load, restore.filling_for

    def noting_cores(remote, *rest):
        cores_at_filling.append(os.sched_getaffinity(remote.pid))
        return filling_for(remote, *rest)

    monkeypatch.setattr(restore, "filling_for", noting_cores)
    monkeypatch.setattr(
        Processes, "load", lambda *given: load(*given, lambda _, pid: os.sched_setaffinity(pid, [core]))
    )
    await start_python(job, "import subprocess; child = subprocess.Popen(['sleep', '600'])", "child.kill()")
    await job.move()
    job.go_on()
    assert await job.output() == "ready\n" and cores_at_filling == [{core}, {core}]
