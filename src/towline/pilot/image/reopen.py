"""Gives restored processes their descriptors. Blocking, so for threads.

The proxy opens each file once and hands it to every descriptor that shared it, so dups and inherited descriptors
share an offset again.
"""

import contextlib
import fcntl
import os
import select
import struct
from collections.abc import Mapping, Sequence
from typing import BinaryIO

from towline.pilot.image import procfs
from towline.pilot.image.layout import SCRATCH_START
from towline.pilot.image.paths import Roots
from towline.pilot.image.puppet import Call, Puppet
from towline.pilot.image.records import CannotRestore, Descriptor, Lock, OpenFile, Pipe, RankImage
from towline.pilot.image.sockets import reconnect

_ONLY_AT_FIRST_OPEN = os.O_CREAT | os.O_EXCL | os.O_TRUNC | os.O_TMPFILE | os.O_NOFOLLOW | os.O_ASYNC
_EPOLL_CTL_ADD = 1


def reopen_all(
    image: RankImage,
    processes: Sequence[tuple[Puppet, Sequence[Descriptor]]],
    stdio: Sequence[int],
    roots: Roots,
    copies: Mapping[bytes, bytes],
    unnamed: Sequence[BinaryIO],
) -> None:
    users: dict[int, list[tuple[Puppet, Descriptor]]] = {}
    for puppet, descriptors in processes:
        for descriptor in descriptors:
            users.setdefault(descriptor.file, []).append((puppet, descriptor))
    with contextlib.ExitStack() as stack:
        pipes = [stack.enter_context(_refill(pipe)) for pipe in image.pipes]
        sockets = [stack.enter_context(end) for end in reconnect(image.sockets)]
        for index, file in enumerate(image.files):
            path = b""
            if file.kind == "pipe" or file.kind == "unnamed":
                path = b"/proc/self/fd/%d" % (pipes if file.kind == "pipe" else unnamed)[file.number].fileno()
            elif file.place:
                path = copies[file.place.path] if file.kind == "copy" else roots.path(file.place)
            if file.kind == "socket":
                fd = sockets[file.number].detach()
                os.set_blocking(fd, not file.flags & os.O_NONBLOCK)
            else:
                fd = _open(file, path, stdio, users[index][0][0].pid)
            try:
                for puppet, descriptor in users[index]:
                    puppet.give(fd, descriptor.number, close_on_exec=descriptor.close_on_exec)
            finally:
                os.close(fd)
    for index, file in enumerate(image.files):
        puppet, descriptor = users[index][0]
        known = {known.number for owner, descriptors in processes if owner is puppet for known in descriptors}
        for fd, events, data in (watch for watch in file.watches if watch[0] in known):
            event = puppet.write(SCRATCH_START, struct.pack("=IQ", events, data))
            puppet.call(Call.EPOLL_CTL, descriptor.number, _EPOLL_CTL_ADD, fd, event)
    # Last, since closing any descriptor of a file drops the process's POSIX locks on it.
    for puppet, descriptors in processes:
        for descriptor in descriptors:
            for lock in descriptor.locks:
                _take(puppet, descriptor.number, lock)


def _refill(pipe: Pipe) -> BinaryIO:
    """Open for both reading and writing, so that each description of the pipe can be opened through it."""
    read_end, write_end = os.pipe2(os.O_CLOEXEC | os.O_NONBLOCK)
    try:
        fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, pipe.capacity_bytes)
        os.write(write_end, pipe.data)
        return open(f"/proc/self/fd/{write_end}", "r+b", buffering=0)
    finally:
        os.close(read_end)
        os.close(write_end)


def _open(file: OpenFile, path: bytes, stdio: Sequence[int], pid: int) -> int:
    if file.kind == "stdio":
        fd = os.dup(stdio[file.number])
        if file.offset and file.flags & os.O_ACCMODE == os.O_RDONLY:
            os.lseek(fd, file.offset, os.SEEK_SET)
        return fd
    if file.kind == "eventfd":
        fd = os.eventfd(0, os.EFD_CLOEXEC | file.flags & os.O_NONBLOCK | file.offset * os.EFD_SEMAPHORE)
        os.eventfd_write(fd, file.number)
        return fd
    if file.kind == "epoll":
        with select.epoll() as epoll:
            return os.dup(epoll.fileno())
    if file.kind == "kernel":  # it describes the host, so it is right for it to change or to be gone
        path = path.replace(b"/proc/self/", b"/proc/%d/" % pid)
        path = path if os.path.exists(path) else os.fsencode(os.devnull)
    # Outside the roots, only the user's own writable files can be missing, such as a log on a node's disk.
    create = os.O_CREAT if file.kind == "path" and file.place and not file.place.root and file.flags & 3 else 0
    try:
        fd = os.open(path, file.flags & ~_ONLY_AT_FIRST_OPEN | create, 0o666)
    except PermissionError:  # a program may keep writing to a file that it has made read-only
        if not (file.place and file.place.root):
            raise
        mode = os.stat(path).st_mode
        os.chmod(path, mode | 0o600)
        try:
            fd = os.open(path, file.flags & ~_ONLY_AT_FIRST_OPEN)
        finally:
            os.chmod(path, mode)
    if file.offset > 0:
        os.lseek(fd, file.offset, os.SEEK_SET)
    while file.offset < 0 and procfs.read_directory(fd):
        pass
    return fd


def _take(puppet: Puppet, fd: int, lock: Lock) -> None:
    try:
        if lock.kind == "FLOCK":
            puppet.call(Call.FLOCK, fd, (fcntl.LOCK_EX if lock.exclusive else fcntl.LOCK_SH) | fcntl.LOCK_NB)
        else:
            access = fcntl.F_WRLCK if lock.exclusive else fcntl.F_RDLCK
            span = puppet.write(SCRATCH_START, struct.pack("hhqqi4x", access, os.SEEK_SET, lock.start, lock.length, 0))
            puppet.call(Call.FCNTL, fd, fcntl.F_SETLK if lock.kind == "POSIX" else fcntl.F_OFD_SETLK, span)
    except BlockingIOError:
        path = os.fsdecode(procfs.link(puppet.pid, f"fd/{fd}"))
        raise CannotRestore(f"another process holds the job's lock on {path}") from None
