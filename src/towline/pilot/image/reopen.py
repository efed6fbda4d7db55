"""Gives restored processes their descriptors. Blocking, so for threads.

The proxy opens each file once and hands it to every descriptor that shared it, so dups and inherited descriptors
share an offset again.
"""

import contextlib
import fcntl
import functools
import itertools
import os
import select
import socket
import stat
import struct
import tempfile
import threading
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import BinaryIO

from towline.pilot.fence import NoFence
from towline.pilot.image import epolls, event_files, named_pipes
from towline.pilot.image.paths import Roots
from towline.pilot.image.records import (
    CannotRestore,
    Descriptor,
    LacksFile,
    Lock,
    NodeIsBusy,
    OpenFile,
    Pipe,
    RankImage,
)
from towline.pilot.image.sockets import reconnect
from towline.pilot.image.unread import with_bytes
from towline.pilot.image.writable_files import WritableFiles
from towline.pilot.process import procfs
from towline.pilot.process.layout import SCRATCH_START
from towline.pilot.process.remote_process import Call, RemoteProcess

_ONLY_AT_FIRST_OPEN = os.O_CREAT | os.O_EXCL | os.O_TRUNC | os.O_TMPFILE | os.O_NOFOLLOW | os.O_ASYNC
_changing_modes = threading.Lock()  # or one thread would put back a mode that another has loosened


def reopen_all(
    image: RankImage,
    processes: Sequence[tuple[RemoteProcess, Sequence[Descriptor]]],
    stdio: Sequence[int],
    roots: Roots,
    copies: Mapping[bytes, bytes],
    unnamed: Sequence[BinaryIO],
    host_pids: Mapping[int, int],
    writable: WritableFiles,
    unread: BinaryIO | None,
    open_in_common: Callable[[int, OpenFile, Callable[[], int]], int],
) -> None:
    """`open_in_common` is `CommonFiles.open`, for this rank."""
    users: dict[int, list[tuple[RemoteProcess, Descriptor]]] = {}
    for remote, descriptors in processes:
        for descriptor in descriptors:
            users.setdefault(descriptor.file, []).append((remote, descriptor))

    def open_alone(index: int, stack: contextlib.ExitStack) -> int:
        file, path = image.files[index], b""
        if file.kind == "socket":
            fd = sockets[file.number].detach()
            os.set_blocking(fd, not file.flags & os.O_NONBLOCK)
            return fd
        if file.kind == "inotify":
            return event_files.open_watches(file, roots)
        if file.kind == "pidfd":
            return event_files.open_process(file, host_pids.get(file.number))
        if file.kind == "pipe" or file.kind == "unnamed":
            path = b"/proc/self/fd/%d" % (pipe if file.kind == "pipe" else unnamed[file.number]).fileno()
        elif file.place:
            path = copies[file.place.path] if file.kind == "copy" else roots.path(file.place)
        if file.may_be_absent and not roots.fence.may_write(path):
            path = _only_read(file, path, unnamed, roots.fence)
        elif file.may_be_absent:
            here = roots.fence.on_node(path)
            path = path if (found := _make_again(file, here, unnamed, writable, stack)) == here else found
        holder = users[index][0][0].pid
        pid = host_pids.get(file.number, holder) if file.kind == "kernel" else holder
        return _open(file, path, stdio, pid, roots.fence)

    def object_of(index: int) -> tuple[str, int]:
        """The proxy has only one at a time."""
        if (file := image.files[index]).kind == "socket" and (peer := image.sockets[file.number].peer) is not None:
            return file.kind, min(file.number, peer)
        return (file.kind, file.number) if file.kind in ("pipe", "socket") else ("", index)

    for (kind, number), indices in itertools.groupby(sorted(range(len(image.files)), key=object_of), object_of):
        with contextlib.ExitStack() as stack:
            if kind == "pipe":
                pipe = stack.enter_context(_refill(with_bytes(image.pipes[number], unread)))
            elif kind == "socket":
                sockets = {
                    each: stack.enter_context(end) for each, end in reconnect(image.sockets, number, unread).items()
                }
            for index in indices:
                fd = open_in_common(index, image.files[index], functools.partial(open_alone, index, stack))
                try:
                    for remote, descriptor in users[index]:
                        remote.give(fd, descriptor.number, close_on_exec=descriptor.close_on_exec)
                finally:
                    os.close(fd)
    for index, file in enumerate(image.files):
        remote, descriptor = users[index][0]
        if file.watches:
            epolls.add_watches(image, file, remote, descriptor.number, next(d for r, d in processes if r is remote))
        if file.kind == "socket" and (address := image.sockets[file.number].listens_at) is not None:
            _listen(remote, descriptor.number, address)
    # Last, since closing any descriptor of a file drops the process's POSIX locks on it.
    for remote, descriptors in processes:
        for descriptor in descriptors:
            for lock in descriptor.locks:
                _take(remote, descriptor.number, lock)


def reopen_named_pipes(
    images: Mapping[int, RankImage], roots: Roots, unread: Mapping[int, BinaryIO]
) -> dict[int, named_pipes.Opened]:
    def fill(rank: int, write_end: int, pipe: Pipe) -> None:
        _fill(write_end, with_bytes(pipe, unread.get(rank)))

    return named_pipes.reopen(images, lambda at, flags: open_despite_modes(roots.path(at), flags, roots.fence), fill)


def _listen(remote: RemoteProcess, fd: int, address: bytes) -> None:
    """The process binds the socket itself, since the path may lead through its descriptors or its current directory."""
    at = remote.write(SCRATCH_START, struct.pack("H", socket.AF_UNIX) + address + b"\0")
    if not address.startswith(b"\0"):
        with contextlib.suppress(FileNotFoundError):
            if stat.S_ISSOCK(os.lstat(procfs.as_seen_by(remote.pid, address)).st_mode):
                remote.call(Call.UNLINK, at + 2)  # left by an earlier incarnation on this node
    try:
        remote.call(Call.BIND, fd, at, 2 + len(address))
    except OSError as error:
        raise CannotRestore(f"the job cannot listen at {os.fsdecode(address)!r} again: {error.strerror}") from None
    remote.call(Call.LISTEN, fd, socket.SOMAXCONN)


def _only_read(file: OpenFile, path: bytes, unnamed: Sequence[BinaryIO], fence: NoFence) -> bytes:
    """For a place that the job has named in TOWLINE_WRITABLE, and that it may not change behind this node's fence."""
    if file.flags & os.O_ACCMODE == os.O_RDONLY and file.spare is not None:
        return b"/proc/self/fd/%d" % unnamed[file.spare].fileno()
    if file.flags & os.O_ACCMODE == os.O_RDONLY and fence.may_read(path) and os.path.exists(path):
        return path
    raise LacksFile(
        f"the job has {os.fsdecode(path)} open, which is not among this site's `writable` in deployment.toml. Have it"
        " listed there, or keep the job to the sites that list it"
    )


def _make_again(
    file: OpenFile, path: bytes, unnamed: Sequence[BinaryIO], writable: WritableFiles, stack: contextlib.ExitStack
) -> bytes:
    """For what the program has open in a writable directory, which may be a node's own. Returns the path to open."""
    if file.flags & os.O_DIRECTORY:
        os.makedirs(path, exist_ok=True)
        return path
    if found := writable.find_again(path, file.flags, file.status, None if file.spare is None else unnamed[file.spare]):
        return found
    empty = stack.enter_context(tempfile.TemporaryFile())  # noqa: SIM115
    return writable.find_again(path, file.flags, file.status, empty) or path


def open_despite_modes(path: bytes, flags: int, fence: NoFence) -> int:
    """For the job's own files. A program may go on using one after it has taken away its own right to open it."""
    with contextlib.suppress(PermissionError):
        return fence.open(path, flags)
    with _changing_modes, contextlib.ExitStack() as stack:
        for each in (*reversed(Path(os.fsdecode(path)).parents), Path(os.fsdecode(path))):
            mode = each.stat().st_mode
            is_last = bytes(each) == os.path.normpath(path)
            if not os.access(each, os.R_OK | os.W_OK if is_last else os.X_OK):
                each.chmod(mode | (0o700 if stat.S_ISDIR(mode) else 0o600))
                stack.callback(each.chmod, mode)
        return fence.open(path, flags)


def _refill(pipe: Pipe) -> BinaryIO:
    """Open for both reading and writing, so that each description of the pipe can be opened through it."""
    read_end, write_end = os.pipe2(os.O_CLOEXEC | os.O_NONBLOCK)
    try:
        _fill(write_end, pipe)
        return open(f"/proc/self/fd/{write_end}", "r+b", buffering=0)
    finally:
        os.close(read_end)
        os.close(write_end)


def _fill(write_end: int, pipe: Pipe) -> None:
    most_bytes = int(Path("/proc/sys/fs/pipe-max-size").read_text())
    for capacity_bytes in (pipe.capacity_bytes, min(pipe.capacity_bytes, most_bytes)):
        with contextlib.suppress(PermissionError):  # an account that has many pipes gets only small ones
            fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, capacity_bytes)
            break
    if os.write(write_end, pipe.data) != len(pipe.data):
        if len(pipe.data) > most_bytes:
            raise CannotRestore("a pipe's contents do not fit this node's limit, fs.pipe-max-size")
        raise NodeIsBusy("a pipe's contents do not fit while the account is over fs.pipe-user-pages-soft here")


def _open(file: OpenFile, path: bytes, stdio: Sequence[int], pid: int, fence: NoFence) -> int:
    if file.kind == "stdio":
        if file.flags & (os.O_NONBLOCK | os.O_APPEND) and stat.S_ISFIFO(os.fstat(stdio[file.number]).st_mode):
            return os.open(f"/proc/self/fd/{stdio[file.number]}", file.flags & ~_ONLY_AT_FIRST_OPEN)
        fd = os.dup(stdio[file.number])
        if file.offset and file.flags & os.O_ACCMODE == os.O_RDONLY:
            os.lseek(fd, file.offset, os.SEEK_SET)
        return fd
    if file.kind == "eventfd":
        fd = os.eventfd(0, os.EFD_CLOEXEC | file.flags & os.O_NONBLOCK | file.offset * os.EFD_SEMAPHORE)
        os.eventfd_write(fd, file.number)
        return fd
    if file.kind == "timerfd":
        return event_files.open_timer(file)
    if file.kind == "epoll":
        with select.epoll() as epoll:
            return os.dup(epoll.fileno())
    if file.kind == "kernel":  # it describes the host, so it is right for it to change or to be gone
        path = path.replace(b"/proc/self/", b"/proc/%d/" % pid)
        real = os.path.realpath(path) if fence.is_up else path
        path = (
            real if os.path.exists(real) and not fence.is_of_another_process(real + b"/") else os.fsencode(os.devnull)
        )
    # In the first release's images, only the flags show a writable file of the user's that may be absent.
    create = os.O_CREAT if file.kind == "path" and file.place and not file.place.root and file.flags & 3 else 0
    flags = file.flags & ~_ONLY_AT_FIRST_OPEN
    if path.startswith(b"/proc/self/fd/"):  # the proxy has made it, and it has no name
        fd = os.open(path, flags)
    elif file.place and file.place.root:
        fd = open_despite_modes(path, flags, fence)
    else:
        fd = fence.open(path, flags | create)
    if file.offset > 0:
        os.lseek(fd, file.offset, os.SEEK_SET)
    while file.offset < 0 and procfs.read_directory(fd):
        pass
    return fd


def _take(remote: RemoteProcess, fd: int, lock: Lock) -> None:
    try:
        if lock.kind == "FLOCK":
            remote.call(Call.FLOCK, fd, (fcntl.LOCK_EX if lock.exclusive else fcntl.LOCK_SH) | fcntl.LOCK_NB)
        else:
            access = fcntl.F_WRLCK if lock.exclusive else fcntl.F_RDLCK
            span = remote.write(SCRATCH_START, struct.pack("hhqqi4x", access, os.SEEK_SET, lock.start, lock.length, 0))
            remote.call(Call.FCNTL, fd, fcntl.F_SETLK if lock.kind == "POSIX" else fcntl.F_OFD_SETLK, span)
    except BlockingIOError:
        path = os.fsdecode(procfs.link(remote.pid, f"fd/{fd}"))
        raise CannotRestore(f"another process holds the job's lock on {path}") from None
