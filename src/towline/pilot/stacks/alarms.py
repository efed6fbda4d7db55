"""Asks a parked process whether a timer will wake it. /proc shows no alarm, nor whether a POSIX timer is set."""

import contextlib
import math
import os
import re
import signal
import struct
import time
from typing import NamedTuple

from towline.pilot.process import layout, procfs
from towline.pilot.process.remote_process import Call, RemoteProcess

_SETTING = struct.Struct("4q")  # of a timer: its interval, and then the time that is left
_POSIX_TIMER = re.compile(rb"ID: (\d+)\nsignal: (\d+)/.*\nnotify: (\w+)/.*\nClockID: (\d+)")
_CPU_CLOCKS = (time.CLOCK_PROCESS_CPUTIME_ID, time.CLOCK_THREAD_CPUTIME_ID)  # and all below zero


class Alarm(NamedTuple):
    repeats: bool
    left_s: float = math.inf  # if it is known


def alarms_of(pid: int, remote: RemoteProcess | None) -> set[Alarm]:
    """A process that cannot be asked is taken to have set any timer that it has, and any alarm that it handles."""
    with contextlib.suppress(OSError):
        if remote:
            return _ask(remote) | _of_descriptors(pid)
    with contextlib.suppress(OSError):  # it has ended, which is progress
        handles = int(procfs.table(pid, "status")[b"SigCgt"], 16) & layout.signal_bit(signal.SIGALRM)
        if not (handles or _posix_timers(pid)):
            return _of_descriptors(pid)
    return {Alarm(repeats=False)}


def _ask(remote: RemoteProcess) -> set[Alarm]:
    questions = [(Call.GETITIMER, signal.ITIMER_REAL), *((Call.TIMER_GETTIME, n) for n in _posix_timers(remote.pid))]
    found: set[Alarm] = set()
    with remote.session():
        remote.result()  # the address of its report
    with remote.scratch_page() as page:
        for call, timer in questions:
            remote.call(call, timer, page)
            setting = _SETTING.unpack(remote.read(page, _SETTING.size))
            if any(setting):  # one that repeats shows no time left while its signal is pending
                found.add(Alarm(any(setting[:2]), setting[2] + setting[3] / 1e9))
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
                found.add(Alarm(repeats=b"it_interval: (0, 0)" not in text))
    return found
