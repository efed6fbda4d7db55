"""The proxy's end of native/image/remote_process.h: makes another process run system calls. Its calls block."""

import contextlib
import mmap
import os
import socket
import struct
import threading
from collections.abc import Iterator
from enum import IntEnum

import numpy as np
import numpy.typing as npt

from towline.host.layouts import image as native
from towline.host.layouts import packer
from towline.store.api import Data

_OP = packer(native.Op, "number arg wants_reply")
_RESULT = struct.Struct("q")


class Call(IntEnum):
    """x86-64 system calls, and below zero the remote process's own operations."""

    SHOW_FD = native.OP_SHOW_FD
    COPY = native.OP_COPY
    FORK = native.OP_FORK
    MOVE_CHANNEL = native.OP_MOVE_CHANNEL
    TAKE_FD = native.OP_TAKE_FD
    CALL = native.OP_CALL
    RECEIVE = native.OP_RECEIVE
    SEND = native.OP_SEND
    OPEN = 2
    CLOSE = 3
    MMAP = 9
    MPROTECT = 10
    MUNMAP = 11
    RT_SIGPROCMASK = 14
    MREMAP = 25
    MINCORE = 27
    MADVISE = 28
    DUP2 = 33
    GETITIMER = 36
    GETPID = 39
    BIND = 49
    LISTEN = 50
    WAIT4 = 61
    KILL = 62
    FCNTL = 72
    FLOCK = 73
    FCHDIR = 81
    UNLINK = 87
    UMASK = 95
    SETPGID = 109
    SETSID = 112
    RT_SIGTIMEDWAIT = 128
    RT_SIGQUEUEINFO = 129
    PRCTL = 157
    GETTID = 186
    TIMER_CREATE = 222
    TIMER_SETTIME = 223
    TIMER_GETTIME = 224
    TIMER_DELETE = 226
    EXIT_GROUP = 231
    EPOLL_WAIT = 232
    EPOLL_CTL = 233
    WAITID = 247
    PREADV = 295
    MLOCK2 = 325
    MSEAL = 462


class RemoteProcess:
    """Calls are posted in batches. An error shows at the next call that waits for its result."""

    def __init__(self, channel: socket.socket, pid: int) -> None:
        channel.setblocking(True)
        self.pid = pid
        self._channel = channel
        self._posted = bytearray()
        self._in_use = threading.Lock()
        self._dismissed = False

    @contextlib.contextmanager
    def session(self) -> Iterator[None]:
        """Keeps other threads away, and keeps `dismiss` from letting the process go half-way through a change."""
        try:
            with self._in_use:
                yield
        finally:
            if self._dismissed:
                self.dismiss()

    @contextlib.contextmanager
    def scratch_page(self, size_bytes: int = mmap.PAGESIZE) -> Iterator[int]:
        """A session, with the address of a page of the process's for the calls' arguments and results."""
        flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
        with self.session():
            address = self.call(Call.MMAP, 0, size_bytes, mmap.PROT_READ | mmap.PROT_WRITE, flags, -1, 0)
            try:
                yield address
            finally:
                self.call(Call.MUNMAP, address, size_bytes)

    def fileno(self) -> int:
        return self._channel.fileno()

    def dismiss(self) -> None:
        """Hangs up, which releases a parked process. Does not block."""
        self._dismissed = True
        if self._in_use.acquire(blocking=False):
            self._channel.close()
            self._in_use.release()

    def post(self, call: Call, *arguments: int, wants_reply: bool = False) -> None:
        self._posted += _OP.pack(call, *arguments, *(0,) * (6 - len(arguments)), wants_reply)

    def post_each(self, call: Call, count: int, *arguments: int | npt.NDArray[np.int64]) -> None:
        """So many calls at once. An argument is a number, or an array with one for each call."""
        ops = np.zeros((count, _OP.size // 8), np.int64)
        for column, argument in enumerate((call, *arguments)):
            ops[:, column] = argument
        self._posted += ops.tobytes()

    def flush(self) -> None:
        if self._posted:
            posted, self._posted = self._posted, bytearray()
            self._channel.sendall(posted)

    def receive(self, size_bytes: int) -> bytes:
        self.flush()
        data = b""
        while len(data) < size_bytes:
            if not (more := self._channel.recv(size_bytes - len(data), socket.MSG_WAITALL)):
                raise ConnectionResetError(f"process {self.pid} has died")
            data += more
        return data

    def call(self, call: Call, *arguments: int) -> int:
        self.post(call, *arguments, wants_reply=True)
        return self.result()

    def result(self) -> int:
        result: int = _RESULT.unpack(self.receive(_RESULT.size))[0]
        if result < 0:
            raise OSError(-result, os.strerror(-result))
        return result

    def check(self) -> None:
        """Waits for all that was posted."""
        self.call(Call.GETPID)

    def read(self, address: int, size_bytes: int) -> bytes:
        self.ask_for(address, size_bytes)
        return self.receive(size_bytes)

    def ask_for(self, address: int, size_bytes: int) -> None:
        """`receive` then gives those bytes of its memory."""
        self.post(Call.SEND, address, size_bytes)
        self.flush()

    def write(self, address: int, data: Data) -> int:
        self.post(Call.RECEIVE, address, len(data))
        if len(data) < 1 << 16:
            self._posted += data
        else:
            self.flush()
            self._channel.sendall(data)
        return address

    def borrow(self, fd: int) -> int:
        """A copy of the process's descriptor, for the caller to close."""
        self.post(Call.SHOW_FD, fd)
        self.flush()
        if not (fds := socket.recv_fds(self._channel, 1, 1)[1]):
            raise ConnectionResetError(f"process {self.pid} did not hand over descriptor {fd}")
        os.set_inheritable(fds[0], False)
        return fds[0]

    def give(self, fd: int, number: int = -1, *, close_on_exec: bool = False) -> int:
        """Hands over a copy of `fd`, as `number` if one is given, and returns its number there."""
        self.post_give(fd, number, close_on_exec=close_on_exec, wants_reply=True)
        return self.result()

    def post_give(self, fd: int, number: int, *, close_on_exec: bool = False, wants_reply: bool = False) -> None:
        """The caller may close `fd` at once. Wait for a call soon: an account may have only so many in flight."""
        self.post(Call.TAKE_FD, number, os.O_CLOEXEC * close_on_exec, wants_reply=wants_reply)
        self.flush()
        socket.send_fds(self._channel, [b"."], [fd])
