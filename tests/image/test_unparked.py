"""A process that does not park restarts its job in the end, and the log says where it stood."""

import sys

import pytest

from towline.pilot.contracts import CannotCut
from towline.pilot.image import parking, refusals
from towline.pilot.image.refusals import UNPARKED_LIMIT_S, DidNotStop, Patience, StandsStill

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


async def test_a_process_that_misses_every_cut_restarts_its_job(job, monkeypatch, caplog, clock):
    monkeypatch.setattr(parking, "_LIMIT_S", 0.5)
    monkeypatch.setattr(parking, "_LIMIT_WITHOUT_SHIM_S", 0.5)
    await job.start(sys.executable, "-c", DEAF)
    await job.until_printed("ready")
    for at_s, restarts in (0, 0), (UNPARKED_LIMIT_S, 0), (UNPARKED_LIMIT_S + 1, 1):
        clock[0] = at_s
        with pytest.raises(CannotCut, match="did not stop"):
            await job.processes.park()
        assert len(job.broken) == restarts
    [thread] = [record.threads for record in caplog.records if "did not stop" in record.getMessage()][-1]
    assert "blocked signals 0000000000400000, system call " in thread


def test_only_the_time_of_one_process_since_all_last_parked_counts(clock):
    patience = Patience(0)
    assert not patience.is_worn_out_by(DidNotStop("", 1, []))
    clock[0] += UNPARKED_LIMIT_S + 1
    assert not patience.is_worn_out_by(DidNotStop("", 2, []))
    patience.all_have_parked()
    assert not patience.is_worn_out_by(DidNotStop("", 1, []))


def test_a_process_that_gets_no_time_restarts_its_job_at_the_second_cut(clock):
    patience = Patience(0)
    assert [patience.is_worn_out_by(StandsStill("", 1, [])) for _ in range(2)] == [False, True]
