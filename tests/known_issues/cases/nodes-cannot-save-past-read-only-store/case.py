"""A pilot gets 20 s of notice while the coordinator is down and its site's store is read-only. Two other stores are well."""

import os
import subprocess
import time

import psutil
import small_lab
from core_room import model
from small_lab import CONTROL, case, run, status, story, trace


def with_long_notice(*arguments, **shape):
    made = trace(*arguments, **shape)
    for site in made["sites"]:
        site["preemption"]["notice_s"] = 20
    return made


def words_of(process):
    try:
        return process.cmdline()
    except psutil.Error:
        return []


def main():
    small_lab.trace = with_long_notice
    with case(names=("east", "west", "north"), options={"coordinators": 1, "shared_storage": []}) as one:

        def at_store(*words):
            """In the mount namespace that the lab has made for that server."""
            if not CONTROL:
                daemons = psutil.Process(one.lab.pid()).children(recursive=True)
                server = [each for each in daemons if {"towline.store", "west"} <= set(words_of(each))][-1]
                assert os.readlink(f"/proc/{server.pid}/ns/mnt") != os.readlink("/proc/self/ns/mnt")
                subprocess.run(["nsenter", "-m", "-r", "-p", "-t", str(server.pid), *words], check=True)

        [job] = model(one, "--site", "west", "--checkpoint-every", "1h", memory_mb=5, seconds=900)
        one.until(lambda: status(one, job)["state"] == "running", 60, "the job's start")
        [chunks] = (one.home / "sites/west").glob("store-*/chunks")
        one.lab.fault("kill", daemon="coordinator-east-0")
        at_store("mount", "--bind", "-o", "ro", chunks, chunks)
        time.sleep(6)  # a lease
        one.lab.fault("preempt_pilot", site="west", pilots=2)
        one.until(lambda: all(each.state != "running" for each in one.lab.state().pilots), 50, "the pilot's end")
        at_store("umount", "-l", chunks)
        one.lab.heal()
        one.until(lambda: len(status(one, job)["incarnations"]) > 1, 80, "the restart")
        story(one, job)
        return status(one, job)["incarnations"][-1]["resumed_from"] is not None


run(main)
