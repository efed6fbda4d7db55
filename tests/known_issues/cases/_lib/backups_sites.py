"""Backup and restore as docs/operations.md gives them, for the sites of `operators_sites.py`."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import msgspec
from operators_sites import CONTROL, say, until


def paths(s):
    """The `path` of each coordinator and store server."""
    settings = msgspec.toml.decode(s.file.read_bytes())
    found = [s.home(each["site"]) / each["path"] for each in settings["coordinators"]]
    return found + [
        s.home(name) / each["path"] for name, site in settings["sites"].items() for each in site.get("stores", [])
    ]


def down(s, show=False):
    for site in reversed(list(s.ports)):  # the coordinator's host comes last
        s.tl("down", "--stay", home=s.home(site), show=show)


def up(s):
    for site in s.ports:
        s.tl("up", "--resume", home=s.home(site))


def back_up(s, name="backup", show=False):
    down(s, show)
    (s.top / name).mkdir()
    for number, path in enumerate(paths(s)):
        subprocess.run(["cp", "-a", path, s.top / name / str(number)], check=True)
    up(s)
    say("the backup is made")


def restore(s, name="backup", while_down=lambda: None):
    down(s)
    while_down()
    for number, path in enumerate(paths(s)):
        shutil.rmtree(path, ignore_errors=True)
        path.parent.mkdir(parents=True, exist_ok=True)
        subprocess.run(["cp", "-a", s.top / name / str(number), path], check=True)
    up(s)

    def serves():
        if "accept-loss" in (done := s.tl("status", timeout=40)).stderr:
            s.tl("accept-loss", show=True)
        return not done.returncode

    until(serves, 60, "an answer after the restore")
    say("the backup is restored")


def stand_in(s, name, *words, show=False):
    """Runs the stand-in for one of Slurm's commands."""
    if not (folder := s.top / "stand-ins").exists():
        s.tl("stand-ins", folder, must=True)
    command, s.command = s.command, [str(folder / name)]
    try:
        return s.tl(*words, show=show)
    finally:
        s.command = command


def delivering_job_after_restore(s, last_step):
    """A job has delivered `history.nc` at the backup. It takes its last step before the restore, and again after it.

    The control leaves out the first time. Returns the job's state, and its destination.
    """
    s.describe("a")
    (destination := s.top / "destination").mkdir()
    with s.editing() as settings:
        settings["sites"]["a"]["deliver_roots"] = [str(destination)]
    s.by_hand()
    model = s.script(
        "model", f"#!/bin/bash -e\nseq 400000 > history.nc\nuntil [ -e go ]; do sleep 0.3; done\n{last_step}\n"
    )
    job = s.submit("-n", "1", "--checkpoint-every", "1h", "--deliver", f"*.nc:a:{destination}", "--", model)
    s.await_state(job, "running")
    until(
        lambda: s.tl("checkpoint", job, must=True) and (destination / "history.nc").exists(), 40, "the first delivery"
    )
    for _ in range(4):  # after which the stores have dropped the file
        s.tl("checkpoint", job, must=True)
    back_up(s)
    (s.work / "go").touch()
    if not CONTROL:
        s.tl("put", job, "go", must=True)
    s.await_state(job, "running" if CONTROL else "completed")
    restore(s)
    s.tl("put", job, "go", show=True, timeout=60)
    until(lambda: s.job(job).get("state") in ("completed", "failed"), 25)
    say("the job is", (status := s.job(job))["state"], "-", status["reason"])
    return status["state"], destination


def swap_in(s, name, keep_as=None):
    """With all daemons stopped: puts a copy in the place of each `path`, whose folder is kept under the other name."""
    for number, path in enumerate(paths(s)):
        if keep_as:
            (s.top / keep_as).mkdir(exist_ok=True)
            path.rename(s.top / keep_as / str(number))
        shutil.rmtree(path, ignore_errors=True)
        subprocess.run(["cp", "-a", s.top / name / str(number), path], check=True)


def await_halt(s):
    until(lambda: "accept-loss" in s.tl("status", timeout=40).stderr, 60, "the halt after the restore")
    say("every command says that the records are out of date")


def daemon(s, site, word):
    """The process id of the site's daemon that has the word in its command."""
    for file in (s.home(site) / "run").glob("supervisor-*.pid"):
        for children in Path("/proc", file.read_text().split()[0], "task").glob("*/children"):
            for child in children.read_text().split():
                if word in " ".join(Path("/proc", child, "cmdline").read_text().split("\0")[1:]):
                    return int(child)


def bucket(s):
    """Starts moto on the loopback address. Returns its endpoint, and a bucket named `ocean`."""
    import boto3

    endpoint, keys = f"http://127.0.0.1:{s.first + 60}", {"AWS_ACCESS_KEY_ID": "case", "AWS_SECRET_ACCESS_KEY": "case"}
    os.environ.update(
        keys,
        AWS_DEFAULT_REGION="us-east-1",
        AWS_EC2_METADATA_DISABLED="true",
        NO_PROXY="127.0.0.1",
        no_proxy="127.0.0.1",
    )
    moto = subprocess.Popen(
        ["moto_server", "-H", "127.0.0.1", "-p", str(s.first + 60)],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    s.endings.append(lambda: (moto.terminate(), moto.wait()))
    until(lambda: socket.socket().connect_ex(("127.0.0.1", s.first + 60)) == 0, 40, "the start of moto")
    (made := boto3.resource("s3", endpoint_url=endpoint).Bucket("ocean")).create()
    return endpoint, made


def power_off(s, site):
    """Kills the site's supervisor and all its descendants at once."""
    found = [int(file.read_text().split()[0]) for file in (s.home(site) / "run").glob("supervisor-*.pid")]
    for each in found:
        with contextlib.suppress(OSError):
            os.kill(each, signal.SIGSTOP)
            found += [
                int(child)
                for file in Path("/proc", str(each), "task").glob("*/children")
                for child in file.read_text().split()
            ]
    for each in found:
        with contextlib.suppress(OSError):
            os.kill(each, signal.SIGKILL)
