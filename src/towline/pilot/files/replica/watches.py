"""Has the kernel say which names in the job's directories have changed, or had their files changed or read.

It reports every system call, whoever makes it. It does not report a write through a mapping, a call that reaches the
file by a name in another directory, or anything that another machine does. `audit.py` covers those.
"""

import asyncio
import contextlib
import ctypes
import fcntl
import os
import struct
import termios
from dataclasses import dataclass, field
from pathlib import Path

_EVENT = struct.Struct("iIII")
_ACCESS, _MODIFY, _ATTRIB, _CLOSE_WRITE, _MOVED, _CREATE, _DELETE = 0x1, 0x2, 0x4, 0x8, 0xC0, 0x100, 0x200
_OVERFLOW, _IGNORED, _ONLY_DIRECTORY = 0x4000, 0x8000, 0x1000000
_WANTED = _ACCESS | _MODIFY | _ATTRIB | _CLOSE_WRITE | _MOVED | _CREATE | _DELETE | _ONLY_DIRECTORY
_LOCAL_FILE_SYSTEMS = {0xEF53, 0x58465342, 0x9123683E, 0x01021994}  # ext4, XFS, Btrfs and tmpfs
_READ_EVERY_S = 0.01
_SHARE_OF_WATCHES = 4  # the job's own programs draw on the same limit

_libc = ctypes.CDLL(None)


def is_local(fd: int) -> bool:
    status = (ctypes.c_long * 16)()  # `struct statfs`, which starts with the type
    return not _libc.fstatfs(fd, status) and status[0] in _LOCAL_FILE_SYSTEMS


@dataclass
class _Watch:
    directory: int
    events_left: int
    names: set[bytes] = field(default_factory=set)


class Watches:
    """A directory that is not `in` this, for whatever reason, may have changed in any way."""

    def __init__(self) -> None:
        self._fd, self._most_watches = -1, 0
        self._watches: dict[int, _Watch] = {}  # by the kernel's number
        self._numbers: dict[int, int] = {}  # by directory
        self._pause: asyncio.TimerHandle | None = None

    def __contains__(self, directory: int) -> bool:
        return directory in self._numbers

    def add(self, directory: int, path: bytes, most_events: int) -> None:
        """An event costs its process over a microsecond, so the watch ends once that is dearer than a whole look."""
        if self._fd < 0:
            self._open()
        if self._fd < 0 or directory in self or len(self._watches) >= self._most_watches:
            return
        if (number := _libc.inotify_add_watch(self._fd, path, _WANTED)) >= 0:
            self._forget(number)
            self._watches[number], self._numbers[directory] = _Watch(directory, most_events), number

    def take(self) -> dict[int, set[bytes]]:
        """For each directory that is still watched, the names that have had an event since the last call."""
        self._read()
        names = {watch.directory: watch.names for watch in self._watches.values()}
        for watch in self._watches.values():
            watch.names = set()
        return names

    def close(self) -> None:
        """Ends all watches."""
        if self._fd >= 0:
            asyncio.get_running_loop().remove_reader(self._fd)
            os.close(self._fd)
        if self._pause:
            self._pause.cancel()
        self._fd, self._watches, self._numbers = -1, {}, {}

    def _open(self) -> None:
        with contextlib.suppress(OSError):
            self._most_watches = int(Path("/proc/sys/fs/inotify/max_user_watches").read_text()) // _SHARE_OF_WATCHES
            self._fd = _libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        if self._fd >= 0:
            self._listen()

    def _listen(self) -> None:
        asyncio.get_running_loop().add_reader(self._fd, self._read_and_pause)

    def _read_and_pause(self) -> None:
        """In the pause, the kernel joins the events of a run of writes."""
        (loop := asyncio.get_running_loop()).remove_reader(self._fd)
        self._pause = loop.call_later(_READ_EVERY_S, self._listen)
        self._read()

    def _read(self) -> None:
        """Takes in the events that are waiting now, however fast others come."""
        waiting_bytes = ctypes.c_int()
        if self._fd >= 0:
            fcntl.ioctl(self._fd, termios.FIONREAD, waiting_bytes)
        events, at = os.read(self._fd, waiting_bytes.value) if waiting_bytes else b"", 0
        while at < len(events):
            number, kinds, _, name_bytes = _EVENT.unpack_from(events, at)
            at += _EVENT.size + name_bytes
            if kinds & _OVERFLOW:
                return self.close()
            if watch := self._watches.get(number):
                watch.events_left -= 1
                if kinds & _IGNORED or watch.events_left < 0:
                    _libc.inotify_rm_watch(self._fd, number)
                    self._forget(number)
                elif name_bytes:
                    watch.names.add(events[at - name_bytes : at].rstrip(b"\0"))

    def _forget(self, number: int) -> None:
        if watch := self._watches.pop(number, None):
            del self._numbers[watch.directory]
