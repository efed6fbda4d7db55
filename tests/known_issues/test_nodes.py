"""Processes and files on nodes that run in this process, or under real proxies."""

import asyncio
import functools

from tests.image.node import Job
from tests.image.test_parking import hidden_pause_lasts
from tests.known_issues.runner import known_issue
from tests.pilot.test_moves import damage_store, started_with_data
from tests.support.rig import Rig
from towline.store.api import StoreError


def in_a_loop(test):
    return functools.wraps(test)(lambda *args, **kwargs: asyncio.run(test(*args, **kwargs)))


@known_issue("checkpoint-ends-undecoded-wait")
@in_a_loop
async def test_a_hand_written_wait_that_begins_as_a_cut_does_outlasts_it(tmp_path, monkeypatch):
    job = Job(tmp_path)
    try:
        return await hidden_pause_lasts(job, monkeypatch, 0)
    finally:
        await job.close()


@known_issue("move-builds-on-a-damaged-cut")
@in_a_loop
async def test_a_move_does_not_name_a_chunk_that_was_damaged_in_silence(tmp_path):
    (gates := tmp_path / "gates").mkdir()
    async with Rig(tmp_path) as rig:
        await (run := await started_with_data(rig, gates, ":")).cut()
        await damage_store(rig)
        try:
            await rig.fetch(await run.cut(stay_parked=True))
        except (AssertionError, StoreError) as error:
            return "lost a part of an earlier cut" in str(error)
        return True
