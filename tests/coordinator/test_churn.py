"""Users submit and watch while coordinators are killed, frozen and given empty or older disks. Stub ranks."""

import asyncio
import itertools
import os
import random
import shutil
import signal
from pathlib import Path

import pytest

from tests.stub_ranks.rig import StubRig, describe_stubs
from towline.protocol.base import Refusal
from towline.protocol.deployment import Timing
from towline.protocol.jobs import ENDED

ROUNDS = int(os.environ.get("TOWLINE_CHURN_ROUNDS", "1"))
FAULTS = ("kill", "freeze", "empty disk", "older disk", "store", "gateway")


class Record:
    """What users were told, judged as it comes."""

    def __init__(self):
        self.newest = {}

    def acknowledged(self, jobs):
        assert not self.newest.keys() & jobs, "an id was given out twice"
        self.newest.update(dict.fromkeys(jobs))

    def saw(self, status):
        if before := self.newest[status.id]:
            assert status.checkpoints[: len(before.checkpoints)] == before.checkpoints
            assert status.incarnations[: len(before.incarnations)] == before.incarnations
            if before.state in ENDED:
                assert (status.state, status.snapshot.root) == (before.state, before.snapshot.root)
        self.newest[status.id] = status


async def use(user, record, draw, storm):
    """Returns its jobs once the storm is over and they have all ended."""
    user.leader.patience_s = 120
    jobs = []
    for number in itertools.count():
        unfinished = [job for job in jobs if not record.newest[job] or record.newest[job].state not in ENDED]
        if storm.done() and not unfinished:
            return jobs
        if not storm.done() and len(unfinished) < 4:
            command, ranks = f"sleep {draw.uniform(0, 3):.1f}", draw.choice([1, 1, 2, 6])
            try:
                request = await user.upload(str(number), command, ranks, draw.randint(1, 3), checkpoint_every_s=0.4)
                record.acknowledged(new := await user.leader.call(request, list[str]))
                jobs += new
            except Refusal as refusal:
                assert refusal.code == "storage", refusal
        for status in await user.status(*jobs):
            record.saw(status)
        await asyncio.sleep(draw.uniform(0, 0.2))


def sockets(directory, names):
    return [name for name in names if Path(directory, name).is_socket()]


async def strike(rig, draw):
    backups = {}
    for fault in FAULTS * ROUNDS:
        await asyncio.sleep(draw.uniform(2.5, 3.5))  # for the last victim to be back: faults come one at a time
        name = await rig.leader_name()
        if fault in ("store", "gateway"):
            name = f"{fault}-{draw.choice('abc')}-0"
        if fault == "freeze":
            rig.signal(name, signal.SIGSTOP)
            await asyncio.sleep(3)
            rig.signal(name, signal.SIGCONT)
            continue
        rig.kill(name)
        if name.startswith("coordinator"):
            disk = rig.home.resolve(rig.home.deployment.coordinators[rig.services[name].index].path)
            if name not in backups:
                backups[name] = shutil.copytree(disk, disk.with_suffix(".backup"), ignore=sockets)
            if fault != "kill":
                shutil.rmtree(disk)
            if fault == "older disk":
                shutil.copytree(backups[name], disk)
        rig.start(name)


@pytest.mark.parametrize("replicas", [1, 3])
async def test_no_answer_is_taken_back_and_no_job_fails(tmp_path, replicas):
    home = describe_stubs(tmp_path, dict.fromkeys("abc", 4), 4, replicas, Timing(lease_s=10.0, patience_s=60.0))
    record = Record()
    async with StubRig(home) as rig:
        storm = asyncio.create_task(strike(rig, random.Random(0)))
        users = [use(rig.user(f"user{seed}"), record, random.Random(seed), storm) for seed in range(4)]
        try:
            jobs = [job for own in await asyncio.gather(*users) for job in own]
            await storm
        finally:
            storm.cancel()
        assert sorted(status.id for status in await rig.admin.status()) == sorted(jobs)
        assert len(jobs) > 20
        assert {status.state for status in record.newest.values()} == {"completed"}
