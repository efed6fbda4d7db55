"""Descriptors that stand for a timer, a process or watches on files, and the calls for them that Python 3.11 lacks."""

import ctypes
import fcntl
import os
import re
import struct
import subprocess
import termios

from towline.pilot.image.paths import Roots
from towline.pilot.image.records import OpenFile
from towline.pilot.image.refusals import Unsupported
from towline.pilot.process import layout, procfs

_SYS_TIMERFD_CREATE, _SYS_TIMERFD_SETTIME, _SYS_TIMERFD_GETTIME, _SYS_PIDFD_OPEN = 283, 286, 287, 434
SYS_INOTIFY_ADD_WATCH, SYS_INOTIFY_INIT1 = 254, 294
_SET_TICKS, _SET_NEXT_WATCH = 0x40085400, 0x40044900
_WATCH = re.compile(rb"inotify wd:(\w+) ino:(\w+) sdev:(\w+) mask:(\w+)")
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


def note_watches(file: OpenFile, borrowed_fd: int, pid: int, roots: Roots) -> None:
    """Closes `borrowed_fd`. The kernel names only the inodes, so they are looked for near what the process has open."""
    try:
        if any(fcntl.ioctl(borrowed_fd, termios.FIONREAD, bytes(4))):
            raise Unsupported("has inotify events that it has not read. Let it read them")
        watches = _WATCH.findall(procfs.read(os.getpid(), f"fdinfo/{borrowed_fd}"))
    finally:
        os.close(borrowed_fd)
    opened = [procfs.link(pid, f"fd/{fd}") for fd in procfs.descriptors(pid)]
    paths = {}
    for path in {procfs.link(pid, "cwd"), *opened, *map(os.path.dirname, opened)}:
        if roots.place(path).root and os.path.exists(path):
            found = os.stat(path)
            paths[found.st_ino, os.major(found.st_dev) << 20 | os.minor(found.st_dev)] = path
    file.kind = "inotify"
    for number, inode, device, mask in ([int(word, 16) for word in watch] for watch in watches):
        if (inode, device) not in paths:
            raise Unsupported("watches a file with inotify that it does not have open in its directory. Poll the file")
        file.watched.append((number, roots.place(paths[inode, device]), mask))


def open_watches(file: OpenFile, roots: Roots) -> int:
    fd = procfs.system_call(SYS_INOTIFY_INIT1, os.O_CLOEXEC | file.flags & os.O_NONBLOCK)
    for number, place, mask in sorted(file.watched, key=lambda watch: watch[0]):
        path = ctypes.create_string_buffer(roots.path(place))
        fcntl.ioctl(fd, _SET_NEXT_WATCH, number)
        procfs.system_call(SYS_INOTIFY_ADD_WATCH, fd, ctypes.addressof(path), mask)
    return fd
