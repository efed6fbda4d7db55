"""Whether a file's inode, size and times can later prove that its content is unchanged, and when it was made."""

import ctypes
import os
import struct
import time

SETTLED_S = 2.0  # some file systems keep whole seconds
# By the numbers of `statfs`: ext4, XFS, Btrfs, ZFS, NFS, Lustre and GPFS. Others, such as tmpfs, FAT and those of FUSE,
# do not always move the change time.
_NFS, _LUSTRE, _GPFS = 0x6969, 0x0BD00BD0, 0x47504653
_KEEP_CHANGE_TIMES = {0xEF53, 0x58465342, 0x9123683E, 0x2FC12FC1, _NFS, _LUSTRE, _GPFS}
_ON_NETWORK = {_NFS, _LUSTRE, _GPFS, 0x19830326, 0x00C36400, 0xAAD7AAEA}  # also BeeGFS, Ceph and PanFS
_OVERLAY = 0x794C7630
_AT_FDCWD, _STATX_BTIME = -100, 0x800
_STATX = struct.Struct("I76xqI164x")  # what it has filled in, and the time of birth

_libc = ctypes.CDLL(None)


def _file_system_of(fd: int) -> int:
    answer = (ctypes.c_long * 32)()
    return 0 if _libc.fstatfs(fd, answer) else int(answer[0])


def keeps_change_times(fd: int) -> bool:
    return _file_system_of(fd) in _KEEP_CHANGE_TIMES


def is_on_nfs(fd: int) -> bool:
    return _file_system_of(fd) == _NFS


def is_on_overlay(fd: int) -> bool:
    return _file_system_of(fd) == _OVERLAY


def is_on_network(fd: int) -> bool:
    return _file_system_of(fd) in _ON_NETWORK


def birth_ns(path: bytes) -> int | None:
    """None if the file system or the C library does not tell."""
    answer = ctypes.create_string_buffer(_STATX.size)
    if not hasattr(_libc, "statx") or _libc.statx(_AT_FDCWD, path, 0, _STATX_BTIME, answer):
        return None
    filled, seconds, nanoseconds = _STATX.unpack(answer.raw)
    return int(seconds * 10**9 + nanoseconds) if filled & _STATX_BTIME else None


def shows_later_writes(fd: int) -> bool:
    """Call it before the file is read. Only after a flush does a write through an old mapping move its time."""
    try:
        os.fdatasync(fd)
        return keeps_change_times(fd) and time.time() - os.fstat(fd).st_ctime >= SETTLED_S
    except OSError:
        return False
