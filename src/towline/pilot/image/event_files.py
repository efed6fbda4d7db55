"""Descriptors that stand for a timer or a process, and the calls for them that Python 3.11 lacks."""

import ctypes
import fcntl
import os
import struct
import subprocess

from towline.pilot.image import layout, procfs
from towline.pilot.image.records import OpenFile

_SYS_TIMERFD_CREATE, _SYS_TIMERFD_SETTIME, _SYS_TIMERFD_GETTIME, _SYS_PIDFD_OPEN = 283, 286, 287, 434
_SET_TICKS = 0x40085400
_SETTING_BYTES = 32
REAPED = -1  # the process of a pidfd


def note_timer(file: OpenFile, borrowed_fd: int) -> None:
    """Closes `borrowed_fd`. The setting comes first, since asking for it brings the count of expiries up to date."""
    try:
        setting = ctypes.create_string_buffer(_SETTING_BYTES)
        procfs.system_call(_SYS_TIMERFD_GETTIME, borrowed_fd, ctypes.addressof(setting))
        fields = procfs.table(os.getpid(), f"fdinfo/{borrowed_fd}")
    finally:
        os.close(borrowed_fd)
    file.kind, file.setting = "timerfd", setting.raw
    file.number, file.offset = int(fields[b"clockid"]), int(fields[b"ticks"])
    if file.offset and not any(file.setting[:16]):  # it has no interval, and may have expired between the two looks
        file.setting = bytes(_SETTING_BYTES)


def open_timer(file: OpenFile) -> int:
    fd = procfs.system_call(_SYS_TIMERFD_CREATE, file.number, os.O_CLOEXEC | file.flags & os.O_NONBLOCK)
    setting = ctypes.create_string_buffer(file.setting, _SETTING_BYTES)
    procfs.system_call(_SYS_TIMERFD_SETTIME, fd, 0, ctypes.addressof(setting), 0)
    if file.offset:
        fcntl.ioctl(fd, _SET_TICKS, struct.pack("Q", file.offset))
    return fd


def open_process(file: OpenFile, host_pid: int | None) -> int:
    """`host_pid` None: the process has been reaped, so one that ends at once stands in for it."""
    flags = file.flags & os.O_NONBLOCK
    if host_pid is not None:
        return procfs.system_call(_SYS_PIDFD_OPEN, host_pid, flags)
    with subprocess.Popen([layout.RESTORER], stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as stand_in:
        return procfs.system_call(_SYS_PIDFD_OPEN, stand_in.pid, flags)
