"""Takes from a daemon's disk what it had not synced, as a power loss does. It needs no privilege.

A seccomp filter holds each of the daemon's `fsync` and `fdatasync` calls until a recorder process has seen it. The
recorder does nothing until it is armed. It then copies the disk, as if the kernel had just written everything back,
and from there on copies each file as it is synced. Names are kept as a journalling file system keeps them: any sync
makes all creations, renames and removals so far durable. At the cut, the disk is put back to those copies.
"""

import asyncio
import contextlib
import ctypes
import errno
import fcntl
import os
import select
import shutil
import socket
import stat
import struct
import sys
from pathlib import Path

_ARM, _CUT, _LISTEN = b"arm", b"cut", b"listen"
_SYS_FSYNC, _SYS_FDATASYNC, _SYS_SECCOMP = 74, 75, 317
_SET_MODE_FILTER, _FLAG_SPEC_ALLOW, _FLAG_NEW_LISTENER = 1, 4, 8
_NOTICE, _RESPONSE = struct.Struct("QIIiIQ6Q"), struct.Struct("QqiI")
_RECEIVE, _RESPOND, _CONTINUE = 0xC0502100, 0xC0182101, 1
_FILTER = [
    (0x20, 0, 0, 0),  # load the call's number
    (0x15, 2, 0, _SYS_FSYNC),
    (0x15, 1, 0, _SYS_FDATASYNC),
    (0x06, 0, 0, 0x7FFF0000),  # allow
    (0x06, 0, 0, 0x7FC00000),  # notify
]


class PowerSupply:
    """The lab's end. Start `command` with `far` as its stdin."""

    def __init__(self, disk: Path, copies: Path) -> None:
        self._near, self.far = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._near.setblocking(False)
        self.command = [sys.executable, "-IS", __file__, str(disk), str(copies)]

    def plug_in(self) -> None:
        """For the daemon, between fork and exec. Where the filter is not allowed, a cut will say so."""
        program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in _FILTER))
        header = struct.pack("HP", len(_FILTER), ctypes.addressof(program))
        fd = ctypes.CDLL(None).syscall(_SYS_SECCOMP, _SET_MODE_FILTER, _FLAG_SPEC_ALLOW | _FLAG_NEW_LISTENER, header)
        socket.send_fds(self._near, [_LISTEN], [fd] if fd >= 0 else [])

    async def arm(self) -> None:
        """While the daemon is stopped."""
        await self._ask(_ARM)

    async def cut(self) -> list[str] | None:
        """Once the daemon is dead. Returns the files that lost something, or None if syncs could not be seen."""
        answer = await self._ask(_CUT)
        return answer.decode().split("\0")[1:] if answer.startswith(b"+") else None

    async def _ask(self, request: bytes) -> bytes:
        self._near.send(request)
        return await asyncio.get_running_loop().sock_recv(self._near, 1 << 16)


class _Recording:
    def __init__(self, disk: Path, copies: Path) -> None:
        self._disk, self._copies = disk, copies
        self._names: dict[Path, int | None] = {}  # each file's inode; None for a directory
        self._pinned: dict[int, int] = {}  # open, so that the number is not used again
        shutil.rmtree(copies, ignore_errors=True)
        copies.mkdir(parents=True)
        self._note_names()
        for inode, fd in self._pinned.items():
            _copy(Path(f"/proc/self/fd/{fd}"), copies / str(inode))

    def synced(self, file: Path) -> None:
        self._note_names()
        if (inode := file.stat().st_ino) in self._pinned:
            _copy(file, self._copies / str(inode))

    def put_back(self) -> list[str]:
        present = {path for path in self._disk.rglob("*") if path.is_file() or path.is_dir()}
        lost = present - self._names.keys()
        for path in sorted(lost, reverse=True):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        for path, inode in sorted(self._names.items()):
            if inode is None:
                path.mkdir(mode=0o700, exist_ok=True)
                continue
            (copy := self._copies / str(inode)).touch()
            if path not in present or path.read_bytes() != copy.read_bytes():
                lost.add(path)
                _copy(copy, path)
        for fd in self._pinned.values():
            os.close(fd)
        shutil.rmtree(self._copies)
        return sorted(str(path.relative_to(self._disk)) for path in lost)

    def _note_names(self) -> None:
        self._names = {}
        for directory, _, files in os.walk(self._disk):
            self._names[Path(directory)] = None
            for path in (Path(directory, name) for name in files):
                with contextlib.suppress(FileNotFoundError):
                    found = os.fstat(fd := os.open(path, os.O_PATH))
                    if stat.S_ISREG(found.st_mode):
                        self._names[path] = found.st_ino
                        self._pinned.setdefault(found.st_ino, fd)
                    if self._pinned.get(found.st_ino) != fd:
                        os.close(fd)


def _copy(source: Path, target: Path) -> None:
    """Skips holes: most of etcd's log is only set aside."""
    with source.open("rb") as reader, target.open("wb") as writer:
        writer.truncate(os.fstat(reader.fileno()).st_size)
        end = 0
        try:
            while True:
                start = os.lseek(reader.fileno(), end, os.SEEK_DATA)
                end = os.lseek(reader.fileno(), start, os.SEEK_HOLE)
                os.pwrite(writer.fileno(), os.pread(reader.fileno(), end - start, start), start)
        except OSError as error:
            if error.errno != errno.ENXIO:
                raise


def _let_through(listener: int, recording: _Recording | None) -> None:
    notice = bytearray(_NOTICE.size)
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # the caller has died, or will call again
        fcntl.ioctl(listener, _RECEIVE, notice)
        number, thread, _, _, _, _, fd, *_ = _NOTICE.unpack(notice)
        if recording:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError, PermissionError):
                recording.synced(Path(f"/proc/{thread}/fd/{fd}"))
        fcntl.ioctl(listener, _RESPOND, _RESPONSE.pack(number, 0, 0, _CONTINUE))


def _record(disk: Path, copies: Path) -> None:
    lab, poll = socket.socket(fileno=0), select.poll()
    poll.register(lab, select.POLLIN)
    recording, sees_syncs = None, False
    while True:
        for fd, events in poll.poll():
            if fd and events & select.POLLIN:
                _let_through(fd, recording)
                continue
            if fd:
                poll.unregister(fd)
                os.close(fd)
                continue
            request, fds, _, _ = socket.recv_fds(lab, 16, 1)
            if request == _LISTEN:
                if sees_syncs := bool(fds):
                    poll.register(fds[0], select.POLLIN)
            elif request == _ARM:
                recording = _Recording(disk, copies) if sees_syncs else None
                lab.send(b"+")
            elif request == _CUT:
                lab.send("\0".join(["+", *recording.put_back()[:100]]).encode() if recording else b"-")
                recording = None
            else:
                return


if __name__ == "__main__":
    _record(Path(sys.argv[1]), Path(sys.argv[2]))
