"""The faults that the lab has to work for: a power loss, and a step of the wall clock."""

import asyncio
import ctypes
import subprocess
import sys
import time

import pytest

from tests.support.lab import trace, wait_until
from towline.client import Client, Job
from towline.lab.power import PowerSupply

WRITER = """
import os, sys
def write(name, text, sync):
    with open(name, "a") as file:
        file.write(text), file.flush()
        if sync:
            os.fsync(file.fileno())
write("log", "before ", False), print(flush=True), input()
write("log", "synced ", True), write("empty", "lost", False), write("draft", "whole", True), os.rename("draft", "new")
os.fdatasync(os.open(".", os.O_RDONLY))
write("log", "lost", False), write("never", "lost", False), os.remove("new"), print(flush=True), input()
"""
CLOCKS = r"""
#include <stdio.h>
#include <sys/time.h>
#include <time.h>
int main(void) {
    struct timespec fine, boot; struct timeval coarse; time_t last = 0;
    for (;;) {
        clock_gettime(CLOCK_REALTIME, &fine), clock_gettime(CLOCK_BOOTTIME, &boot), gettimeofday(&coarse, 0);
        if (fine.tv_nsec >= 1000000000 || coarse.tv_usec >= 1000000) return 1;
        if (boot.tv_sec != last) printf("%ld %ld %ld\n", fine.tv_sec, coarse.tv_sec, time(0)), fflush(stdout);
        last = boot.tv_sec;
    }
}
"""


async def test_a_power_loss_keeps_exactly_what_was_synced(tmp_path):
    (disk := tmp_path / "disk").mkdir()
    power = PowerSupply(disk, tmp_path / "copies")
    recorder = subprocess.Popen(power.command, stdin=power.far)

    def plug_in():
        ctypes.CDLL(None).prctl(38, 1, 0, 0, 0)  # no new privileges, which the lab's own capabilities stand in for
        power.plug_in()

    writer = await asyncio.create_subprocess_exec(
        sys.executable, "-c", WRITER, cwd=disk, stdin=-1, stdout=-1, preexec_fn=plug_in
    )
    try:
        await writer.stdout.readline()
        await power.arm()
        writer.stdin.write(b"\n")
        await writer.stdout.readline()
        writer.kill(), await writer.wait()
        if (lost := await power.cut()) is None:
            pytest.skip("seccomp listeners are not allowed here")
    finally:
        recorder.kill(), recorder.wait()
    assert lost == ["empty", "log", "never", "new"]
    assert {file.name: file.read_text() for file in disk.iterdir()} == {
        "log": "before synced ",
        "empty": "",
        "new": "whole",
    }


def test_a_clock_step_reaches_ranks_and_etcd_and_a_crash_loses_no_job(start_lab, tmp_path):
    (inputs := tmp_path / "in").mkdir()
    subprocess.run(["cc", "-xc", "-o", inputs / "clocks", "-"], input=CLOCKS, text=True, check=True)
    lab = start_lab(trace(), coordinators=3)
    with Client(lab.home) as client:
        (job,) = client.submit(Job(command=["./clocks"], ranks=1, input=str(inputs), checkpoint_every="1s"))

        def shows(offset_s):
            lines = b"".join(client.logs(job)).splitlines()
            return lines and all(abs(int(word) - time.time() - offset_s) < 100 for word in lines[-1].split())

        wait_until(lambda: client.status(job).checkpoints and shows(0))
        for name in ("kestrel", "marlin", "pool"):
            lab.fault("clock_step", site=name, offset_s=86400.75)
        wait_until(lambda: shows(86400))
        lab.kill(lab.wait_for_pilot().id)
        wait_until(lambda: client.status(job).checkpoints[-1].epoch == 2 and shows(86400))

        shown = client.status(job).checkpoints
        lab.fault("coordinator_crash")
        wait_until(lambda: len(client.status(job).checkpoints) > len(shown) + 1)
        assert client.status(job).checkpoints[: len(shown)] == shown and len(client.status(job).incarnations) == 2
    tomorrow = time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400))
    logs = list(lab.home.glob("sites/*/*/etcd/etcd.log"))  # they say nothing until the crashed member times out
    wait_until(lambda: any(f'"ts":"{tomorrow}' in log.read_text() for log in logs))
    assert [event["daemon"][:12] for event in lab.events() if event["event"] == "power lost"] == ["coordinator-"]
