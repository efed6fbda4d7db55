import contextlib
import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.lab import start_lab  # noqa: F401
from towline.embedded import describe_local
from towline.host.services import services
from towline.protocol.deployment import Timing


@pytest.fixture
def describe(tmp_path):
    """Makes a home with the one site `here`, which has the given provider and settings."""

    def make(provider, orphan_s=60.0, **settings):
        timing = Timing(lease_s=4, patience_s=20, idle_pilot_s=1, orphan_s=orphan_s)
        home = describe_local(tmp_path / "a home's name", ["here"], slots_per_node=2, nodes=2, timing=timing)
        site = home.deployment.sites["here"]
        for name, value in {"provider": provider, **settings}.items():
            setattr(site, name, value)
        home.save(home.deployment)
        return home

    return make


@pytest.fixture
def start_daemons():
    """Returns them by kind."""
    with contextlib.ExitStack() as stack:

        def start(home):
            daemons = {}
            for service in services(home.deployment):
                daemons[service.kind] = daemon = service.start(home)
                stack.callback(daemon.wait)
                stack.callback(daemon.kill)
            return daemons

        yield start


@pytest.fixture
def fake_queue(tmp_path):
    """The environment in which the commands of `fake_queue.py` work."""
    directory = tmp_path / "queue"
    directory.mkdir()
    for command in ("qsub", "qselect", "qstat", "qdel", "qsig", "pbsdsh", "submit", "show", "cancel", "clear"):
        script = Path(__file__).with_name("fake_queue.py")
        (directory / command).write_text(f'#!/bin/sh\nexec "{sys.executable}" -S "{script}" {command} "$@"\n')
        (directory / command).chmod(0o700)
    env = {"FAKE_QUEUE": str(directory), "HOME": str(directory), "PATH": f"{directory}:{os.defpath}"}
    yield env
    subprocess.run([directory / "clear"], env=env, check=True)
