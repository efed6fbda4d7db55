"""Process ids in the system calls that do not come through the shim, which would have translated them.

The filters hand such a call to `guard.py` if its id may be unknown to the kernel, and `tracer.py` then changes it.
"""

import contextlib
import os
import struct
from collections.abc import Container, Sequence
from ctypes import c_int

from towline.pilot.files.tracing.filters import ID_ARGUMENTS
from towline.pilot.process.pids import NOBODY, PidTable

PTRACE, WAIT4, WAITID = 101, 61, 247
_GIVE_AN_ID = (WAIT4, 121, 124)  # getpgid and getsid
# The first arguments with which the second is a process or a group: waitid, the priorities and those of I/O.
_KINDS = {WAITID: (1, 2), 140: (0, 1), 141: (0, 1), 251: (1, 2), 252: (1, 2)}
_CHILD_AT = 16  # in a siginfo_t


def host_id(thread: int, known: int, family: Container[int] = ()) -> int:
    """Of a process or group that `thread` names. The kernel may have told it the ids of its threads and `family`."""
    with contextlib.suppress(OSError):
        if abs(known) > NOBODY or not (abs(known) in family or os.path.exists(f"/proc/{thread}/task/{abs(known)}")):
            return PidTable.of_process(thread).host_pid(abs(known)) * (-1 if known < 0 else 1)
    return known


def with_host_ids(thread: int, number: int, arguments: Sequence[int], family: Container[int] = ()) -> list[int]:
    changed = list(arguments)
    if number not in _KINDS or c_int(arguments[0]).value in _KINDS[number]:
        for index in ID_ARGUMENTS.get(number, ()):
            if (known := c_int(arguments[index]).value) and (found := host_id(thread, known, family)) != known:
                changed[index] = found
    return changed


def known_result(thread: int, number: int, arguments: Sequence[int], result: int) -> int:
    """For a call that was given an id as the program knows it. It may change the thread's memory."""
    with contextlib.suppress(OSError):  # it has been killed, or gave no room for the answer
        pids = PidTable.of_process(thread)
        if number in _GIVE_AN_ID and result > 0:
            return pids.program_pid(result)
        if number == WAITID and result == 0:
            with open(f"/proc/{thread}/mem", "r+b", buffering=0) as memory:
                at = arguments[2] + _CHILD_AT
                if child := struct.unpack("i", os.pread(memory.fileno(), 4, at))[0]:
                    os.pwrite(memory.fileno(), struct.pack("i", pids.program_pid(child)), at)
    return result
