"""A process that neither parks nor works restarts its job in the end, and the log says where it stood."""

import asyncio
import sys

import pytest

from towline.pilot.contracts import CannotCut
from towline.pilot.image import parking, refusals
from towline.pilot.image.refusals import UNPARKED_LIMIT_S, DidNotStop, Patience, StandsStill
from towline.pilot.process import procfs

DEAF = """
import ctypes, signal, time
ctypes.CDLL('libc.so.6').sigprocmask(signal.SIG_BLOCK, (1 << signal.SIGURG - 1).to_bytes(128, 'little'), None)
print('ready', flush=True); time.sleep(1000)
"""


@pytest.fixture
def clock(monkeypatch):
    now_s = [0.0]
    monkeypatch.setattr(refusals, "now_s", lambda: now_s[0])
    return now_s


@pytest.fixture
def short_limits(monkeypatch):
    monkeypatch.setattr(parking, "_LIMIT_S", 0.5)
    monkeypatch.setattr(parking, "_LIMIT_WITHOUT_SHIM_S", 0.5)


async def miss_a_cut(job):
    with pytest.raises(CannotCut, match="did not stop"):
        await job.processes.park()


async def test_a_process_that_works_is_left_to_finish(job, short_limits, clock):
    await job.start(sys.executable, "-c", DEAF.replace("; time.sleep(1000)", "\nwhile True: pass"))
    await job.until_printed("ready")
    [pid] = job.processes.pids().values()
    await miss_a_cut(job)
    ticks = procfs.stat(pid).field(14)
    while procfs.stat(pid).field(14) == ticks:
        await asyncio.sleep(0.01)
    clock[0] += UNPARKED_LIMIT_S + 1
    await miss_a_cut(job)
    assert not job.broken


async def test_an_idle_process_that_misses_every_cut_restarts_its_job(job, short_limits, caplog, clock):
    await job.start(sys.executable, "-c", DEAF)
    await job.until_printed("ready")
    for clock[0] in 0, UNPARKED_LIMIT_S:
        await miss_a_cut(job)
        assert not job.broken
    while not job.broken:  # once, unless it was still on its way to sleep
        clock[0] += UNPARKED_LIMIT_S + 1
        await miss_a_cut(job)
    [thread] = [record.threads for record in caplog.records if "did not stop" in record.getMessage()][-1]
    assert "blocked signals 0000000000400000, system call " in thread


def test_only_the_time_of_one_process_since_all_last_parked_counts(clock):
    patience = Patience(0)
    assert not patience.is_worn_out_by(DidNotStop("", 1, []), 0)
    clock[0] += UNPARKED_LIMIT_S + 1
    assert not patience.is_worn_out_by(DidNotStop("", 2, []), 0)
    patience.all_have_parked()
    assert not patience.is_worn_out_by(DidNotStop("", 1, []), 0)


def test_the_limit_counts_from_its_last_work(clock):
    patience = Patience(0)
    for clock[0], ticks in (0, 5), (1000, 6), (1000 + UNPARKED_LIMIT_S, 6):
        assert not patience.is_worn_out_by(DidNotStop("", 1, []), ticks)
    clock[0] += 1
    assert patience.is_worn_out_by(DidNotStop("", 1, []), 6)


def test_a_process_that_gets_no_time_restarts_its_job_at_the_second_cut(clock):
    patience = Patience(0)
    assert [patience.is_worn_out_by(StandsStill("", 1, []), 0) for _ in range(2)] == [False, True]
