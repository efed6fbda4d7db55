"""However the stores have been filled, removing all jobs gives all their room back."""

import contextlib
import json
import os
import random
import subprocess

import pytest

from tests.support.command import TOWLINE
from tests.support.lab import wait_until
from towline.client import Client
from towline.embedded import describe_local
from towline.protocol.base import Refusal
from towline.protocol.deployment import Timing

MB = 1 << 20


@pytest.mark.parametrize("seed", range(int(os.environ.get("TOWLINE_ROOM_SEEDS", 1))))
def test_stores_that_were_filled_at_random_are_empty_once_all_jobs_are_removed(towline, seed):
    draw = random.Random(seed)
    home = describe_local(towline.home, "ab", stores=draw.randint(1, 2), timing=Timing(lease_s=4, patience_s=8))
    for site in home.deployment.sites.values():
        for store in site.stores:
            store.quota_bytes = draw.choice([16, 24, 48]) * MB // len(site.stores)
    home.save(home.deployment)
    towline("up")
    for _ in range(6):
        (towline.cwd / "input").write_bytes(os.urandom(draw.choice([0, 0, 6, 30, 60]) * MB))
        script = (
            f"head -c {draw.choice([1, 10, 20, 60])}M /dev/urandom > out; {draw.choice(['true', 'false', 'sleep 900'])}"
        )
        words = [TOWLINE, "submit", "-n", "1", "--checkpoint-every", "2s", "--", "sh", "-c", script]
        subprocess.run(words, cwd=towline.cwd, env=towline.env, stdin=subprocess.DEVNULL)  # it may be refused
    (towline.cwd / "input").unlink()

    with Client(towline.home) as client, contextlib.ExitStack() as stack:
        for job in client.jobs():  # the cancel of a job whose output has no second copy waits for the removal
            stack.callback(stack.enter_context(subprocess.Popen([TOWLINE, "cancel", job.id], env=towline.env)).kill)

        def are_all_removed():
            for job in client.jobs():
                with contextlib.suppress(Refusal):
                    client.remove([job.id])
            return not client.jobs()

        wait_until(are_all_removed, 200)
    wait_until(lambda: not any(each["stored_bytes"] for each in json.loads(towline("sites", "--json").stdout)), 200)
    assert towline("run", "-n", 1, "--", "echo", "small").stdout == "small\n"
