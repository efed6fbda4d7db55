"""Signals for a program that tracer.py follows, which has no library to keep the queue's out.

The queue's are dropped. The job's own come as stand-ins (native/image/signals.c), and become the real ones again. What
the program itself sends to others goes out as a stand-in.
"""

import contextlib
import ctypes
import os
import signal
import struct
from collections.abc import Callable, Container

from towline.pilot.process import layout, procfs

_OF_THE_QUEUE = [number for number in layout.SHIELDED if number != layout.PARK_SIGNAL]
_CODE_AT, _STATUS_AT = 8, 24  # in a siginfo_t
_SS_DISABLE, _SET_BYTES = 2, 8
_SENT_BY_A_PROCESS = (0, -1)  # SI_USER and SI_QUEUE


class SignalInfo(ctypes.Structure):
    _fields_ = (
        *((name, ctypes.c_int) for name in ("number", "errno", "code", "padding", "sender")),
        ("rest", ctypes.c_int * 27),
    )


def stand_in(number: int) -> int:
    return layout.FIRST_STAND_IN + layout.SHIELDED.index(number) if number in layout.SHIELDED else number


def _is_ignored(thread: int, number: int) -> bool:
    with contextlib.suppress(OSError):  # it has been killed
        return bool(int(procfs.table(thread, "status")[b"SigIgn"], 16) & layout.signal_bit(number))
    return False


def ignored_as_a_shield(thread: int) -> list[int]:
    """Of a program that has just started: those that it inherits as ignored, though its parent did not ignore them."""
    return [number for number in _OF_THE_QUEUE if not _is_ignored(thread, stand_in(number))]


def mend_wait_status(thread: int, address: int, *, is_siginfo: bool) -> None:
    """A child that has the library dies of a stand-in, and its parent must see the real signal."""
    with contextlib.suppress(OSError), open(f"/proc/{thread}/mem", "r+b", buffering=0) as memory:
        if is_siginfo:
            if struct.unpack("i", os.pread(memory.fileno(), 4, address + _CODE_AT))[0] != os.CLD_KILLED:
                return
            address += _STATUS_AT
        (status,) = struct.unpack("i", os.pread(memory.fileno(), 4, address))
        if layout.FIRST_STAND_IN <= status < signal.NSIG:
            os.pwrite(memory.fileno(), struct.pack("i", layout.program_signal(status)), address)


def to_deliver(thread: int, info: SignalInfo, family: Container[int]) -> int:
    """The signal that the thread gets, or 0. It may change `info`, and marks it: a blocked signal comes by again."""
    number: int = info.number
    if info.code not in _SENT_BY_A_PROCESS or info.errno == layout.SENDER_IS_FIXED:
        return number
    if number < layout.FIRST_STAND_IN:
        return 0 if number in _OF_THE_QUEUE and info.sender not in family else number
    real = layout.program_signal(number)
    with contextlib.suppress(OSError):
        if (real == layout.PARK_SIGNAL or _is_ignored(thread, real)) and procfs.loads_shim(thread):
            return number  # a Go program that is linked dynamically sets its handlers through the library
    info.number, info.errno = real, layout.SENDER_IS_FIXED
    return real


def add_stand_ins(thread: int, address: int) -> Callable[[object], None]:
    """Changes a set of signals for the length of a call. Returns what puts it back."""
    given = b""

    def put_back(_: object) -> None:
        with contextlib.suppress(OSError), open(f"/proc/{thread}/mem", "wb", buffering=0) as memory:
            os.pwrite(memory.fileno(), given, address % 2**63)

    with contextlib.suppress(OSError), open(f"/proc/{thread}/mem", "r+b", buffering=0) as memory:
        bits = int.from_bytes(given := os.pread(memory.fileno(), _SET_BYTES, address % 2**63), "little")
        bits |= sum(layout.signal_bit(stand_in(each)) for each in layout.SHIELDED if bits & layout.signal_bit(each))
        os.pwrite(memory.fileno(), bits.to_bytes(len(given), "little"), address % 2**63)
    return put_back


def report_no_stack(thread: int, address: int) -> None:
    """Changes the answer of `sigaltstack`."""
    with contextlib.suppress(OSError), open(f"/proc/{thread}/mem", "wb", buffering=0) as memory:
        os.pwrite(memory.fileno(), struct.pack("PiN", 0, _SS_DISABLE, 0), address)
