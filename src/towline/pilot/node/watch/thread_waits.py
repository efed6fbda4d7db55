"""Tells from the system call in which a thread sleeps whether time alone can wake it. Timers are looked at apart."""

import contextlib
import ctypes
import os
import re
import stat

from towline.pilot.process import procfs

_READ, _PAUSE, _NANOSLEEP, _WAIT4 = 0, 34, 35, 61
_SIGTIMEDWAIT, _SIGSUSPEND, _FUTEX, _WAITID = 128, 130, 202, 247
_ACCEPTS = (43, 288)
_LIMIT_ARGUMENT = {7: 2, 232: 3, 281: 3}  # of poll and epoll. A wait in MPI is in ppoll
_PRIVATE_FUTEX, _JOIN = 128, 265  # operations. Other futexes may be Towline's own waits for a file or a lease
_NAP_FOR_A_LOCK = 0x546F774C6F636B  # native/files/call.c
_ATTENDANTS = re.compile(rb"(?m)/towline-(launcher|script|relay)$")
_OPEN_MPIS_LEAST_LIMIT_MS = 600_000  # its event threads have a timer of an hour, only so that their loops go on


def _call_of(pid: int, thread: int) -> list[int]:
    """Its number, its arguments, the stack pointer and the address. Raises ValueError if the thread runs."""
    return [int(word, 0) for word in procfs.read(pid, f"task/{thread}/syscall").split()]


def _limit_ms(number: int, *arguments: int) -> int:
    return ctypes.c_int(arguments[_LIMIT_ARGUMENT[number]]).value if number in _LIMIT_ARGUMENT else 0


def is_open_mpis(pid: int, thread: int) -> bool:
    """Whether it is one of that library's event threads, which run none of the program's code."""
    with contextlib.suppress(OSError, ValueError):
        waits_long = _limit_ms(*_call_of(pid, thread)) >= _OPEN_MPIS_LEAST_LIMIT_MS
        return waits_long and b"/libtowline-openmpi" in procfs.read(pid, "maps")
    return False


def only_attends(pid: int) -> bool:
    """Whether it is one of Towline's programs that poll on a script's behalf, as `srun` does while its step runs."""
    with contextlib.suppress(OSError):
        return bool(_ATTENDANTS.search(procfs.read(pid, "maps")))
    return False


def is_idle(pid: int, thread: int) -> bool:
    """MPI libraries have threads that wait for events for as long as the process lives."""
    with contextlib.suppress(OSError, ValueError):
        number, *arguments = _call_of(pid, thread)
        if number in _LIMIT_ARGUMENT:
            return _limit_ms(number, *arguments) < 0 or is_open_mpis(pid, thread)
        if number in _ACCEPTS:
            return True
    return waits_without_limit(pid, thread)


def waits_without_limit(pid: int, thread: int) -> bool:
    with contextlib.suppress(OSError, ValueError):  # it runs, or the node does not let the proxy look
        number, *arguments = _call_of(pid, thread)
        if number == _READ:
            return stat.S_ISFIFO(os.stat(f"/proc/{pid}/fd/{arguments[0] & 0xFFFF_FFFF}").st_mode)
        if number == _FUTEX:
            return not arguments[3] and bool(arguments[1] & _PRIVATE_FUTEX or arguments[1] == _JOIN)
        if number == _SIGTIMEDWAIT:
            return not arguments[2]
        if number == _NANOSLEEP:  # for a lock of the job's own files. Another job may hold one of the kernel's
            return arguments[2] == _NAP_FOR_A_LOCK
        return number in (_PAUSE, _WAIT4, _SIGSUSPEND, _WAITID)
    return False
