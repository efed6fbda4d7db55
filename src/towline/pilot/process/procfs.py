"""What /proc says about a process. All of it can be read without the right to trace."""

import contextlib
import ctypes
import os
import re
from collections.abc import Iterator
from typing import NamedTuple

from towline.pilot.process import layout

DELETED = b" (deleted)"
_SYS_GETDENTS64, _SYS_KCMP = 217, 312
_libc = ctypes.CDLL(None, use_errno=True)
_libc.syscall.restype = ctypes.c_long

_ROW = re.compile(rb"([^:\n]+):[ \t]*(.*)\n")
_LINE_OF_MAPS = re.compile(rb"(\w+)-(\w+) (\S+ )(\w+) (.*)\n")
_SMAPS_STEP_BYTES, _SMAPS_STEPS = 2048, 128


class Region(NamedTuple):
    start: int
    end: int
    permissions: bytes
    offset: int
    device_numbers: bytes
    inode: int
    path: bytes
    # Only smaps gives these two.
    own_bytes: int  # in pages that no file holds
    flags: bytes  # two letters each, between spaces; `pk` is added for a protection key

    @classmethod
    def of(cls, start: int, end: int, offset: int, text: bytes) -> "Region":
        """`text` has the other words of its line in maps."""
        permissions, device, inode, *path = text.split(None, 3)
        return cls(start, end, permissions, offset, device, int(inode), b"".join(path), 0, b"")

    @property
    def size_bytes(self) -> int:
        return self.end - self.start

    @property
    def device(self) -> int:
        return os.makedev(*(int(number, 16) for number in self.device_numbers.split(b":")))


class Stat(NamedTuple):
    state: bytes
    parent: int
    group: int
    session: int
    threads: int
    fields: list[bytes]

    def field(self, number: int) -> int:
        """By its number in proc(5)."""
        return int(self.fields[number - 3])

    @property
    def ended(self) -> bool:
        return self.state in b"ZX" and self.threads == 1


def read(pid: int, name: str) -> bytes:
    fd, text = os.open(f"/proc/{pid}/{name}", os.O_RDONLY), b""
    try:
        while more := os.read(fd, 1 << 16):
            text += more
        return text
    finally:
        os.close(fd)


def link(pid: int, name: str) -> bytes:
    return os.readlink(f"/proc/{pid}/{name}".encode())


def as_seen_by(pid: int, path: bytes) -> bytes:
    """For a path that leads through the process's current directory or its descriptors."""
    return os.path.join(b"/proc/%d/cwd" % pid, re.sub(rb"^/(dev|proc/self)/fd/", b"/proc/%d/fd/" % pid, path))


def regions(pid: int) -> list[Region]:
    lines = _LINE_OF_MAPS.findall(read(pid, "maps"))
    return [Region.of(int(start, 16), int(end, 16), int(at, 16), may + rest) for start, end, may, at, rest in lines]


def vdso_parts(pid: int) -> list[Region]:
    """The kernel's data and then its code, which lie side by side."""
    return [region for region in regions(pid) if region.path.startswith((b"[vvar", b"[vdso"))]


def read_smaps(pid: int) -> bytes:
    """The kernel gives a page for each read, and threads would queue for the interpreter after each. One readv with
    many small pieces makes it give all."""
    space = memoryview(bytearray(_SMAPS_STEP_BYTES * _SMAPS_STEPS))
    pieces = [space[at : at + _SMAPS_STEP_BYTES] for at in range(0, len(space), _SMAPS_STEP_BYTES)]
    text = b""
    with open(f"/proc/{pid}/smaps", "rb", buffering=0) as file:
        while size := os.readv(file.fileno(), pieces):
            text += space[:size]
    return text


def stat(pid: int) -> Stat:
    fields = read(pid, "stat").rpartition(b") ")[2].split()
    return Stat(fields[0], int(fields[1]), int(fields[2]), int(fields[3]), int(fields[17]), fields)


def table(pid: int, name: str) -> dict[bytes, bytes]:
    """A file of `key: value` lines, such as status."""
    return dict(_ROW.findall(read(pid, name)))


def name(pid: int) -> str:
    return read(pid, "comm").decode(errors="replace").strip()


def children(pid: int) -> list[int]:
    """The list is complete only while no child is being reaped. It is empty if the process is gone."""
    try:
        threads = os.listdir(f"/proc/{pid}/task")
        return [int(child) for thread in threads for child in read(pid, f"task/{thread}/children").split()]
    except (FileNotFoundError, ProcessLookupError):
        return []


def descriptors(pid: int) -> list[int]:
    return sorted(map(int, os.listdir(f"/proc/{pid}/fd")))


def open_objects(pid: int) -> Iterator[bytes]:
    """What its descriptors lead to. Nothing if it has gone."""
    with contextlib.suppress(OSError):
        for fd in descriptors(pid):
            with contextlib.suppress(OSError):
                yield link(pid, f"fd/{fd}")


def system_call(*words: int) -> int:
    result: int = _libc.syscall(*map(ctypes.c_long, words))
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def _compare(pid: int, other_pid: int, kind: int, fd: int, other_fd: int) -> int:
    try:
        return (0, -1, 1)[system_call(_SYS_KCMP, pid, other_pid, kind, fd, other_fd)]
    except OSError as error:
        raise OSError(error.errno, "kcmp is not allowed on this node") from None


def shares(pid: int, other_pid: int, kind: int, fd: int = 0, other_fd: int = 0) -> bool:
    """`kind` is that of kcmp(2)."""
    return not _compare(pid, other_pid, kind, fd, other_fd)


def compare_open_files(pid: int, fd: int, other_pid: int, other_fd: int) -> int:
    """0 if they are one open file, and else -1 or 1, in an order that holds while both are open."""
    return _compare(pid, other_pid, 0, fd, other_fd)


def read_directory(fd: int) -> bool:
    """Moves on by one batch of entries. False at the end."""
    batch = ctypes.create_string_buffer(1 << 15)
    size: int = _libc.syscall(ctypes.c_long(_SYS_GETDENTS64), ctypes.c_long(fd), batch, ctypes.c_long(len(batch)))
    return size > 0


def loads_shim(pid: int) -> bool:
    """True also for a process that is starting or ending."""
    try:
        maps = read(pid, "maps")
    except PermissionError:  # it is setuid, or has asked not to be looked at
        return bool(int(table(pid, "status")[b"SigCgt"], 16) & layout.signal_bit(layout.PARK_SIGNAL))
    return not maps or layout.LIBRARY.name.encode() in maps
