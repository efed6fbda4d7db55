"""A job that a released commit has signalled gets each of those signals once, whichever its checkpoint holds."""

import contextlib
import signal
import subprocess

import pytest

from tests.support.lab import wait_until
from tests.upgrade.releases import Job, uninstall
from towline.client import Client
from towline.host import supervisor
from towline.host.home import Home

SCRIPT = "trap 'echo got' USR1; echo up; until [ -e STOP ]; do sleep 0.05; done; echo stopped"
SEND = f"import sys, towline.client as c; assert c.Client(sys.argv[1]).signal([sys.argv[2]], {signal.SIGUSR1:d})"


@pytest.mark.timeout(900)
@pytest.mark.parametrize("commit", ["7f5d46f", "eda2cb8"])  # the first release passed on no signals
def test_signals_on_record_come_once(old, new, tmp_path):
    def send(job):
        subprocess.run([old.program.with_name("python"), "-c", SEND, old.home, job.id], check=True)

    def until_printed(towline, job, count):
        def printed():
            towline("checkpoint", job.id)
            return towline("logs", job.id).stdout

        wait_until(lambda: printed() == "up\n" + "got\n" * count, 100, f"{count} signals")

    with contextlib.ExitStack() as stack:
        stack.callback(new, "down")
        saved, owed = (Job(old, tmp_path / name, 1, ["sh", "-c", SCRIPT]) for name in ("saved", "owed"))
        for job in (saved, owed):
            until_printed(old, job, 0)
            send(job)
            until_printed(old, job, 1)
            old("hold", job.id)
        send(owed), send(owed)
        supervisor.stop(Home(old.home))
        uninstall(old)

        new("up")
        (tmp_path / "STOP").touch()
        for job, count in ((saved, 1), (owed, 3)):
            new("release", job.id)
            until_printed(new, job, count)
            new("hold", job.id), new("release", job.id)
            with Client(new.home) as client:
                wait_until(lambda job=job: client.signal(job.id, signal.SIGUSR1))
            until_printed(new, job, count + 1)
            new("put", job.id, tmp_path / "STOP")
            new("wait", job.id)
            assert new("logs", job.id).stdout == "up\n" + "got\n" * (count + 1) + "stopped\n"
