"""A rank's clocks and timers are one over a move, however they are asked for."""

import os
import re
import struct
import time
from unittest import mock

import pytest

from tests.image.node import build
from tests.image.test_resources import start_python
from towline.pilot.image import capture, timers


async def test_every_clock_goes_on_and_all_agree(job):
    await job.start(build("clocks.c", job.inputs).name)
    await job.until_printed("ready")
    await job.move(run_on_s=0.5)  # by which the rank's clocks fall behind the host's
    await job.move(run_on_s=0.5)
    job.go_on()
    assert re.fullmatch(r"ready\n[0-9.]+\n", await job.output())


LATE_CHILD = """
import os, time
last = time.monotonic(); print('ready', flush=True)
while not os.path.exists('go'): time.sleep(0.005)
print(time.monotonic() >= last)
"""


async def test_a_program_that_started_after_a_move_moves_again(job):
    await job.start("sh", "-c", 'until [ -e first ]; do sleep 0.01; done; python3 -c "$0"', LATE_CHILD)
    await job.move(run_on_s=0.2)
    job.go_on("first")
    await job.until_printed("ready")
    await job.move(run_on_s=0.2)
    job.go_on()
    assert await job.output() == "ready\nTrue\n"


TIMER = """
import ctypes, struct
libc, timer = ctypes.CDLL(None), ctypes.c_void_p()
signal.signal(signal.SIGALRM, lambda *_: None)
read_end, write_end = os.pipe2(os.O_NONBLOCK)
signal.set_wakeup_fd(write_end)
def create(how, thread=0):
    libc.timer_create(1, struct.pack("qiii44x", 0, signal.SIGALRM, how, thread), ctypes.byref(timer))
    libc.timer_settime(timer, 0, struct.pack("4q", 0, 0, 1, 0), None)
"""


@pytest.mark.parametrize(
    ("start", "slow_step"),
    [("signal.alarm(1)", "Report"), ("create(0)", "read_timers"), ("create(4, os.getpid())", "read_timers")],
)
async def test_a_timer_that_runs_out_during_a_capture_fires_once(job, monkeypatch, start, slow_step):
    step = getattr(capture, slow_step)
    monkeypatch.setattr(capture, slow_step, lambda *args, **kwargs: time.sleep(1.1) or step(*args, **kwargs))
    await start_python(job, TIMER + start, "time.sleep(1.5); print(len(os.read(read_end, 9)))")
    await job.move()
    job.go_on()
    assert await job.output() == "ready\n1\n"


async def test_it_does_not_fire_the_threads_other_timers(job, monkeypatch):
    step = capture.read_timers
    monkeypatch.setattr(capture, "read_timers", lambda *args, **kwargs: time.sleep(1.1) or step(*args, **kwargs))
    start = "create(4, os.getpid()); libc.timer_settime(timer, 0, struct.pack('4q', 0, 0, 3600, 0), None)"
    start += "; watchdog = ctypes.c_void_p(timer.value); create(4, os.getpid())"
    left = "left = ctypes.create_string_buffer(32); libc.timer_gettime(watchdog, left)"
    await start_python(job, TIMER + start, f"{left}; print(struct.unpack('4q', left)[2] > 3000)")
    await job.move()
    job.go_on()
    assert await job.output() == "ready\nTrue\n"


@pytest.mark.parametrize("moves", [False, True])
async def test_several_timers_of_one_thread_that_run_out_during_a_capture_fire_once_each(job, monkeypatch, moves):
    step = capture.read_timers
    monkeypatch.setattr(capture, "read_timers", lambda *args, **kwargs: time.sleep(1.1) or step(*args, **kwargs))
    await job.start(build("thread_timers.c", job.inputs).name)
    await job.until_printed("ready")
    await (job.move() if moves else job.cut())
    job.go_on()
    assert await job.output() == "ready\n0 1 1\n"


async def test_a_timer_that_runs_out_while_anothers_signal_is_pending_fires_once(job, monkeypatch):
    step = capture.read_pending
    monkeypatch.setattr(capture, "read_pending", lambda *args: time.sleep(1.1) or step(*args))
    start = "signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM]); os.kill(os.getpid(), signal.SIGALRM)"
    start = f"{TIMER}{start}; create(0)".replace("SIGALRM", "SIGRTMIN")
    count = "time.sleep(1.5); print(len(list(iter(lambda: signal.sigtimedwait([signal.SIGRTMIN], 0), None))))"
    await start_python(job, start, count)
    await job.move()
    job.go_on()
    assert await job.output() == "ready\n2\n"


def test_a_heartbeat_that_runs_out_while_timers_are_read_does_not_fire_a_disarmed_one(monkeypatch):
    pid, disarmed, heartbeat = os.getpid(), bytes(32), [struct.pack("4q", 3600, 0, 0, 5)]
    listing = b"ID: %d\nsignal: 32/0\nnotify: signal/tid.%d\nClockID: 1\n"
    status, remote = {b"SigPnd": b"0"}, mock.MagicMock(pid=pid)

    def read_setting(*_):
        if remote.call.call_args.args[1] == 0:
            return disarmed
        heartbeat.append(struct.pack("4q", 3600, 0, 3599, 0))
        status[b"SigPnd"] = b"80000000"
        return heartbeat[-2]

    remote.read = read_setting
    monkeypatch.setattr(timers.procfs, "read", lambda *_: listing % (0, pid) + listing % (1, pid))
    monkeypatch.setattr(timers.procfs, "table", lambda *_: status)
    found = timers.read_timers(remote, mock.Mock(program_pid=int), timers.now_s() - 2, keeps_thread_ids=True)
    assert found[0].setting == disarmed
