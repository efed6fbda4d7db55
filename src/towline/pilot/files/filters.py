"""The seccomp filters under which a job's processes run. They let through what the shim has marked as its own.

A kernel from 5.8 on hands any other file call to the proxy, which can look at its path. An older one cannot, so there
such a call kills its process if it could change a file, and reading and writing open files is left to `audit.py`.
"""

import enum
import errno
import mmap
import os
import re
import struct
from collections import defaultdict
from collections.abc import Collection

from towline.pilot.system_calls import FIRST_X32_CALL, absent_ranges

_MARK = 0x546F776C696E65  # SHIM_MARK in native/image/syscall.h
_GUARDED = 800  # in native/files/guard.c

_LOAD, _IF_EQUAL, _IF_AT_LEAST, _IF_ANY_BIT, _RETURN, _JUMP = 0x20, 0x15, 0x35, 0x45, 0x06, 0x05
_AND, _SHIFT_LEFT, _OR_X, _TO_X = 0x54, 0x64, 0x4C, 0x07
_ALLOW, _KILL, _NOTIFY, _ERROR = 0x7FFF0000, 0x80000000, 0x7FC00000, 0x50000
_NUMBER_AT, _ARCHITECTURE_AT, _ADDRESS_AT, _ADDRESS_HIGH_AT, _ARGUMENTS_AT = 0, 4, 8, 12, 16
_NUMBER_BITS, _MOST_LOADER_CALLS = 16, 48
_X86_64 = 0xC000003E
# SPEC_ALLOW: or kernels before 5.16 would turn on a mitigation that slows all computing.
_ALL_THREADS, _SPEC_ALLOW, _NEW_LISTENER, _THREAD_ERRORS = 1, 4, 8, 16
# The loader reads each library's head, and then the table of segments if it is longer. Libraries are brought unasked.
_LOADER_READ_BYTES, _SEGMENTS_AT, _SEGMENTS_BYTES = 832, 64, (784, 840)
_LOADER_CACHE = "/etc/ld.so.cache"
_TUXCALL = 184
_COMMONEST = (0, 1, 257, 262)  # read, write, openat and newfstatat, which the filter tests for first
_OPTIONAL_TRANSFERS = (40, 275, 326, 327, 328)  # sendfile, splice, copy_file_range, preadv2 and pwritev2

WRITING = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC

_Step = tuple[int, int, int, int]


class Call(enum.IntEnum):
    READ, WRITE, OPEN, PREAD, PWRITE, READV, WRITEV, TRUNCATE = 0, 1, 2, 17, 18, 19, 20, 76
    RENAME, MKDIR, RMDIR, CREAT, LINK, UNLINK, SYMLINK, MKNOD = 82, 83, 84, 85, 86, 87, 88, 133
    OPENAT, MKDIRAT, MKNODAT, UNLINKAT, RENAMEAT, LINKAT, SYMLINKAT = 257, 258, 259, 263, 264, 265, 266
    MMAP, PREADV, PWRITEV, RENAMEAT2 = 9, 295, 296, 316


READS = {Call.READ, Call.PREAD, Call.READV, Call.PREADV, Call.MMAP}
WRITES = {Call.WRITE, Call.PWRITE, Call.WRITEV, Call.PWRITEV}
# Calls that only look at a path, by number: which arguments are the directory's descriptor and the path.
LOOKS: dict[int, tuple[int | None, int]] = {
    **dict.fromkeys((4, 6, 21, 59, 80, 89, 137), (None, 0)),  # stat, lstat, access, execve, chdir, readlink, statfs
    **dict.fromkeys((262, 267, 269, 332, 439), (0, 1)),  # newfstatat, readlinkat, faccessat, statx, faccessat2
}
CHANGES_DIRECTORY = (80, 81)  # chdir and fchdir


def can_notify() -> bool:
    return tuple(map(int, re.findall(r"[0-9]+", os.uname().release)[:2])) >= (5, 8)


def filters(loader_calls: Collection[tuple[int, int]] | None) -> list[tuple[int, bytes]]:
    """Flags and code, in the order in which a process tries them. A container may have taken the only listener.

    `loader_calls` are as in `loader_calls.py`, or None for a job of the first release, whose shim marks no look.
    """
    flags = _ALL_THREADS | _SPEC_ALLOW
    killing = flags, _program(set(Call) - READS - WRITES, _KILL)
    return (
        [(flags | _NEW_LISTENER | _THREAD_ERRORS, _program(set(Call), _NOTIFY, loader_calls)), killing]
        if can_notify()
        else [killing]
    )


def _argument(index: int, half: int = 0) -> _Step:
    return _LOAD, 0, 0, _ARGUMENTS_AT + 8 * index + 4 * half


def _end(action: int) -> _Step:
    return _RETURN, 0, 0, action


def _unless_fd_marked(index: int, action: int) -> list[_Step]:
    return [_argument(index, 1), (_IF_EQUAL, 0, 1, _MARK >> 32), _end(_ALLOW), _end(action)]


def _unless_loaders(loader_calls: Collection[tuple[int, int]] | None) -> list[_Step]:
    """The loader's calls pass unseen. It does not lie in the lowest 4 GiB, as most static and Go programs do."""
    tests: list[_Step] = []
    if loader_calls is not None:
        keys = [offset << _NUMBER_BITS | number for number, offset in loader_calls][:_MOST_LOADER_CALLS]
        tests += [(_LOAD, 0, 0, _NUMBER_AT), (_TO_X, 0, 0, 0), (_LOAD, 0, 0, _ADDRESS_AT)]
        tests += [(_AND, 0, 0, mmap.PAGESIZE - 1), (_SHIFT_LEFT, 0, 0, _NUMBER_BITS), (_OR_X, 0, 0, 0)]
        tests += [*((_IF_EQUAL, len(keys) - index, 0, key) for index, key in enumerate(keys)), (_JUMP, 0, 0, 1)]
    return [(_LOAD, 0, 0, _ADDRESS_HIGH_AT), (_IF_EQUAL, len(tests) + 1, 0, 0), *tests, _end(_ALLOW)]


def _program(calls: set[Call], action: int, loader_calls: Collection[tuple[int, int]] | None = None) -> bytes:
    """It looks at the number first, so that the kernel can remember that all other calls are allowed."""
    unless_marked = [
        *(_argument(5), (_IF_EQUAL, 0, 3, _MARK & 0xFFFFFFFF), _argument(5, 1), (_IF_EQUAL, 0, 1, _MARK >> 32)),
        *(_end(_ALLOW), _end(action)),
    ]
    first = {
        Call.OPEN: [_argument(1), (_IF_ANY_BIT, 1, 0, WRITING), _end(_ALLOW)],
        Call.OPENAT: [_argument(2), (_IF_ANY_BIT, 1, 0, WRITING), _end(_ALLOW)],
        Call.READ: [_argument(2), (_IF_EQUAL, 0, 1, _LOADER_READ_BYTES), _end(_ALLOW)],
        Call.PREAD: [
            *(_argument(3), (_IF_EQUAL, 0, 4, _SEGMENTS_AT), _argument(2)),
            *((_IF_EQUAL, 1, 0, _SEGMENTS_BYTES[0]), (_IF_EQUAL, 0, 1, _SEGMENTS_BYTES[1]), _end(_ALLOW)),
        ],
    }
    cases: dict[int, list[_Step]] = {call: [*first.get(call, []), *unless_marked] for call in sorted(calls)}
    cases |= {number: _unless_fd_marked(0, _ERROR | errno.ENOSYS) for number in _OPTIONAL_TRANSFERS}
    if Call.MMAP in calls:  # the loader's pass, since it could not bear EINTR: its libraries, and its cache
        harmless = [_argument(3), (_IF_ANY_BIT, 0, 1, mmap.MAP_ANONYMOUS | mmap.MAP_DENYWRITE), _end(_ALLOW)]
        if os.path.exists(_LOADER_CACHE):
            harmless += [_argument(1), (_IF_EQUAL, 0, 1, os.path.getsize(_LOADER_CACHE)), _end(_ALLOW)]
        cases[Call.MMAP] = [*harmless, *_unless_fd_marked(4, action)]
    if action == _NOTIFY:
        # Any other look at a path could reach another file than the submitter's.
        looks = [*unless_marked[:-1], *_unless_loaders(loader_calls), _end(action)]
        cases |= dict.fromkeys((*LOOKS, Call.OPEN, Call.OPENAT), looks)
        if loader_calls is None:
            other_flags = (_IF_EQUAL, 0, len(low := _unless_loaders(None)), os.O_RDONLY | os.O_CLOEXEC)
            cases |= {Call.OPEN: unless_marked, Call.OPENAT: [_argument(2), other_flags, *low, *unless_marked]}
        cases |= dict.fromkeys(CHANGES_DIRECTORY, unless_marked)
    cases[_TUXCALL] = [_end(_ERROR | _GUARDED)]
    steps = [(_LOAD, 0, 0, _ARCHITECTURE_AT), (_IF_EQUAL, 1, 0, _X86_64), _end(_KILL)]
    steps += [(_LOAD, 0, 0, _NUMBER_AT), (_IF_AT_LEAST, 0, 1, FIRST_X32_CALL), _end(_KILL)]
    # The file table has room for each case only once.
    numbers_of: dict[tuple[_Step, ...], list[int]] = defaultdict(list)
    for number in sorted(cases, key=lambda number: number not in _COMMONEST):
        numbers_of[tuple(cases[number])].append(number)
    for shared, numbers in numbers_of.items():
        steps += [(_IF_EQUAL, len(numbers) - index, 0, number) for index, number in enumerate(numbers)]
        steps += [(_JUMP, 0, 0, len(shared)), *shared]
    for gap in absent_ranges():
        steps += [(_IF_AT_LEAST, 0, 2, gap.start), (_IF_AT_LEAST, 1, 0, gap.stop), _end(_ERROR | errno.ENOSYS)]
    return b"".join(struct.pack("HBBI", *step) for step in [*steps, _end(_ALLOW)])
