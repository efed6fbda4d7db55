"""A deployment on this machine under a made-up account's home, with two users who have homes of their own."""

import json
import shutil
import subprocess

import pytest

from tests.support.command import Command
from tests.support.lab import wait_until
from towline.embedded import describe_local
from towline.protocol.deployment import Timing


class Person(Command):
    def submit(self, script, *options, ranks=1, **env):
        self.script("go", script)
        return json.loads(self("submit", "--json", "-n", ranks, *options, "--", "./go", **env).stdout)["jobs"]

    def status(self, job):
        return json.loads(self("status", job, "--json").stdout)

    def await_text(self, job, text):
        def has_it():
            status = self.status(job)
            assert status["state"] not in ("failed", "completed"), status["reason"]
            return status["state"] == "running" and text in self.try_to("cat", job, "progress")

        wait_until(has_it, 120)

    def try_to(self, *words):
        """What the command prints on both streams, whether it succeeds or not."""
        done = subprocess.run([self.program, *map(str, words)], cwd=self.cwd, env=self.env, capture_output=True)
        return (done.stdout + done.stderr).decode(errors="replace")

    def result(self, job):
        """What the job printed, or else why it failed."""
        status = wait_until(lambda: (now := self.status(job))["state"] in ("completed", "failed") and now, 150)
        return self("logs", job).stdout if status["state"] == "completed" else f"FAILED {status['reason']}"


class Shared:
    def __init__(self, top):
        self.top, self.account = top, top / "account"
        self.account.mkdir()
        timing = Timing(lease_s=10, idle_pilot_s=300)
        self.home = describe_local(top / "home", "a", slots_per_node=8, timing=timing)
        self.site = self.home.deployment.sites["a"]
        self.admin = self._person("admin", self.home.path)
        self.admin.env["HOME"] = str(self.account)

    def _person(self, name, home):
        (work := self.top / name / "work").mkdir(parents=True)
        person = Person(home, work)
        person.env["HOME"] = str(work.parent)
        return person

    def up(self):
        self.home.save(self.home.deployment)
        self.admin("up")

    def add_user(self, name):
        """Daemons on Unix sockets are found only from their own home, so the user picks a credential there."""
        self.admin("add-user", name, self.top / f"for-{name}")
        person = self._person(name, self.home.path)
        person.env["TOWLINE_USER"] = name
        return person


@pytest.fixture
def shared(tmp_path):
    deployment = Shared(tmp_path)
    yield deployment
    deployment.admin("down")


@pytest.fixture(scope="session")
def busybox():
    """A static program with `cat`, `grep` and `find`."""
    return shutil.which("busybox")
