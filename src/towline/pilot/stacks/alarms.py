"""Asks a parked process whether a timer will wake it. /proc shows no alarm, nor whether a POSIX timer is set."""

import contextlib
import os
import re
import signal
import time
from typing import Literal

from towline.pilot.process import layout, procfs
from towline.pilot.process.remote_process import Call, RemoteProcess

Alarm = Literal["once", "repeats"]

_TIME_BYTES = 16  # a timer's setting is its interval, and then the time that is left
_POSIX_TIMER = re.compile(rb"ID: (\d+)\nsignal: (\d+)/.*\nnotify: (\w+)/.*\nClockID: (\d+)")
_CPU_CLOCKS = (time.CLOCK_PROCESS_CPUTIME_ID, time.CLOCK_THREAD_CPUTIME_ID)  # and all below zero


def alarms_of(pid: int, remote: RemoteProcess | None) -> set[Alarm]:
    """A process that cannot be asked is taken to have set any timer that it has, and any alarm that it handles."""
    with contextlib.suppress(OSError):
        if remote:
            return _ask(remote) | _of_descriptors(pid)
    with contextlib.suppress(OSError):  # it has ended, which is progress
        handles = int(procfs.table(pid, "status")[b"SigCgt"], 16) & layout.signal_bit(signal.SIGALRM)
        if not (handles or _posix_timers(pid)):
            return _of_descriptors(pid)
    return {"once"}


def _ask(remote: RemoteProcess) -> set[Alarm]:
    questions = [(Call.GETITIMER, signal.ITIMER_REAL), *((Call.TIMER_GETTIME, n) for n in _posix_timers(remote.pid))]
    found: set[Alarm] = set()
    with remote.session():
        remote.result()  # the address of its report
    with remote.scratch_page() as page:
        for call, timer in questions:
            remote.call(call, timer, page)
            setting = remote.read(page, 2 * _TIME_BYTES)
            if any(setting):  # one that repeats shows no time left while its signal is pending
                found.add("repeats" if any(setting[:_TIME_BYTES]) else "once")
    return found


def _posix_timers(pid: int) -> list[int]:
    return [
        int(timer)
        for timer, number, notify, clock in _POSIX_TIMER.findall(procfs.read(pid, "timers"))
        if int(number) != layout.PARK_SIGNAL and notify != b"none" and int(clock) not in _CPU_CLOCKS
    ]


def _of_descriptors(pid: int) -> set[Alarm]:
    found: set[Alarm] = set()
    for fd in os.listdir(f"/proc/{pid}/fd"):
        with contextlib.suppress(FileNotFoundError):
            if b"it_value:" in (text := procfs.read(pid, f"fdinfo/{fd}")) and b"it_value: (0, 0)" not in text:
                found.add("once" if b"it_interval: (0, 0)" in text else "repeats")
    return found
