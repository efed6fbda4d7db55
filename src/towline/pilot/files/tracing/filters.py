"""The seccomp filters under which a job's processes run. They let through what the shim has marked as its own.

A kernel from 5.8 on hands any other file call to the proxy, which can look at its path. An older one cannot, so there
such a call kills its process if it could change a file, or miss one that the job has left behind. Reading and writing
open files is then left to `audit.py`. The newer kernel also hands over a call that names a process by an id which the
kernel may not know.
"""

import enum
import errno
import itertools
import mmap
import os
import re
import struct
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence

from towline.host.layouts.files import FILTER_STEPS, GUARDED
from towline.host.raw_calls import MARK as MARK
from towline.pilot.process.pids import NOBODY
from towline.pilot.system_calls import FIRST_X32_CALL, absent_ranges

_LOAD, _IF_EQUAL, _IF_AT_LEAST, _IF_ANY_BIT, _RETURN, _JUMP = 0x20, 0x15, 0x35, 0x45, 0x06, 0x05
_AND, _SHIFT_LEFT, _OR_X, _TO_X, _NEGATE = 0x54, 0x64, 0x4C, 0x07, 0x84
_ALLOW, _KILL, _NOTIFY, _ERROR = 0x7FFF0000, 0x80000000, 0x7FC00000, 0x50000
_NUMBER_AT, _ARCHITECTURE_AT, _ADDRESS_AT, _ADDRESS_HIGH_AT, _ARGUMENTS_AT = 0, 4, 8, 12, 16
_NUMBER_BITS = 16
_MOST_CALL_SITES, _MOST_ID_RANGES = 100, 3  # for which the file table has room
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

_STEP = struct.Struct("HBBI")
_Step = tuple[int, int, int, int]
CallSite = tuple[int, int]  # see glibc_calls.py
PathArguments = tuple[int | None, int]  # which arguments are a directory's descriptor and a path from there


class Call(enum.IntEnum):
    READ, WRITE, OPEN, PREAD, PWRITE, READV, WRITEV, TRUNCATE = 0, 1, 2, 17, 18, 19, 20, 76
    RENAME, MKDIR, RMDIR, CREAT, LINK, UNLINK, SYMLINK, MKNOD = 82, 83, 84, 85, 86, 87, 88, 133
    OPENAT, MKDIRAT, MKNODAT, UNLINKAT, RENAMEAT, LINKAT, SYMLINKAT = 257, 258, 259, 263, 264, 265, 266
    MMAP, PREADV, PWRITEV, RENAMEAT2 = 9, 295, 296, 316


READS = {Call.READ, Call.PREAD, Call.READV, Call.PREADV, Call.MMAP}
WRITES = {Call.WRITE, Call.PWRITE, Call.WRITEV, Call.PWRITEV}
# Calls that only look at a path, by number
LOOKS: dict[int, PathArguments] = {
    **dict.fromkeys((4, 6, 21, 59, 80, 89, 137), (None, 0)),  # stat, lstat, access, execve, chdir, readlink, statfs
    **dict.fromkeys((262, 267, 269, 332, 439), (0, 1)),  # newfstatat, readlinkat, faccessat, statx, faccessat2
}
PATH_CALLS: dict[int, PathArguments] = LOOKS | {Call.OPEN: (None, 0), Call.OPENAT: (0, 1)}
# Other calls that would miss a deferred file
NEED_NAMES: dict[int, PathArguments | None] = {
    **dict.fromkeys((78, 217), None),  # getdents, getdents64
    **dict.fromkeys((90, 92, 94, 132, 235), (None, 0)),  # chmod, chown, lchown, utime, utimes
    **dict.fromkeys((188, 189, 191, 192, 194, 195, 197, 198), (None, 0)),  # those of extended attributes
    **dict.fromkeys((260, 261, 268, 280), (0, 1)),  # fchownat, futimesat, fchmodat, utimensat
    254: (None, 1),  # inotify_add_watch
}
CHANGES_DIRECTORY = (80, 81)  # chdir and fchdir
ASKS_FOR_ACCOUNT = {102: "getuid", 107: "geteuid", 104: "getgid", 108: "getegid", 118: "getresuid", 120: "getresgid"}
# Which arguments of a call name a process, a thread or a group. The filter looks at the last of them.
ID_ARGUMENTS: dict[int, tuple[int, ...]] = {
    **dict.fromkeys((61, 62, 121, 124, 129, 200), (0,)),  # wait4, kill, getpgid, getsid, rt_sigqueueinfo, tkill
    **dict.fromkeys((142, 143, 144, 145, 148, 203, 204, 314, 315), (0,)),  # those of the scheduler
    **dict.fromkeys((256, 279, 302, 310, 311, 434), (0,)),  # moving pages, prlimit64, process_vm_*, pidfd_open
    **dict.fromkeys((101, 140, 141, 247, 251, 252, 298), (1,)),  # ptrace, priorities, waitid, perf_event_open
    **dict.fromkeys((109, 234, 297, 312), (1, 0)),  # setpgid, tgkill, rt_tgsigqueueinfo, kcmp
}


def can_notify() -> bool:
    return tuple(map(int, re.findall(r"[0-9]+", os.uname().release)[:2])) >= (5, 8)


def only_looks(number: int, arguments: Sequence[int]) -> bool:
    """Whether the call takes a path, and cannot change the file."""
    return number in LOOKS or (number in PATH_CALLS and not arguments[PATH_CALLS[number][1] + 1] & WRITING)


def filters(
    loaders: Sequence[CallSite] | None,
    glibcs: Sequence[CallSite] | None,
    restored_ids: Collection[int] = (),
    *,
    watches_account: bool = False,
    defers_files: bool = False,
) -> list[tuple[int, bytes]]:
    """Flags and code, in the order in which a process tries them. A container may have taken the only listener.

    `loaders` are the looks that need no trip to the proxy. They are None for a job of the first release, whose shim
    marks no look. `glibcs` are the only unmarked looks that survive where there is no listener. With None, all do.
    `restored_ids` are those by which the job knows the processes that are restored here.
    With `watches_account`, the proxy also gets the unmarked calls that ask for the user or the group, and with
    `defers_files` those of NEED_NAMES.
    """
    flags = _ALL_THREADS | _SPEC_ALLOW
    fits = glibcs is not None and len(glibcs) <= _MOST_CALL_SITES
    killing = flags, _program(set(Call) - READS - WRITES, _KILL, glibcs if fits else None, [])
    if not can_notify():
        return [killing]
    aimed = _if_id_is_unknown(_ranges_around(each for each in restored_ids if each < NOBODY))
    if watches_account:
        aimed = [*_by_number(dict.fromkeys(ASKS_FOR_ACCOUNT, _unless_marked(_NOTIFY))), *aimed]
    calls = {*Call, *(NEED_NAMES if defers_files else ())}
    room = FILTER_STEPS - len(_program(calls, _NOTIFY, [], aimed)) // _STEP.size
    notifying = _program(calls, _NOTIFY, loaders and loaders[:room], aimed)
    return [(flags | _NEW_LISTENER | _THREAD_ERRORS, notifying), killing]


def _ranges_around(ids: Iterable[int]) -> list[range]:
    ids = sorted(ids)
    gaps = sorted(sorted(itertools.pairwise(ids), key=lambda gap: gap[0] - gap[1])[: _MOST_ID_RANGES - 1])
    edges = [*ids[:1], *itertools.chain(*gaps), *ids[-1:]]
    return [range(first, last + 1) for first, last in zip(edges[::2], edges[1::2], strict=True)]


def _if_id_is_unknown(ranges: Sequence[range]) -> list[_Step]:
    """The ids that a first node had are like this kernel's own. They lie in `ranges`, which ascend."""
    edges = [*(edge for each in ranges for edge in (each.start, each.stop)), NOBODY + 1]
    test = [_argument(0), (_JUMP, 0, 0, 1), _argument(1), (_IF_ANY_BIT, 0, 1, 1 << 31), (_NEGATE, 0, 0, 0)]
    for at, edge in enumerate(edges):  # below it, the id is outside a range and inside one in turn
        test.append((_IF_AT_LEAST, 0, len(edges) - at - at % 2, edge))
    test += [_end(_NOTIFY), _end(_ALLOW)]
    calls = enumerate(ID_ARGUMENTS.items())
    steps = [(_IF_EQUAL, len(ID_ARGUMENTS) - at + 2 * where[-1], 0, number) for at, (number, where) in calls]
    return [*steps, (_JUMP, 0, 0, len(test)), *test]


def _argument(index: int, half: int = 0) -> _Step:
    return _LOAD, 0, 0, _ARGUMENTS_AT + 8 * index + 4 * half


def _end(action: int) -> _Step:
    return _RETURN, 0, 0, action


def _unless_marked(action: int) -> list[_Step]:
    return [
        *(_argument(5), (_IF_EQUAL, 0, 3, MARK & 0xFFFFFFFF), _argument(5, 1), (_IF_EQUAL, 0, 1, MARK >> 32)),
        *(_end(_ALLOW), _end(action)),
    ]


def _unless_fd_marked(index: int, action: int) -> list[_Step]:
    return [_argument(index, 1), (_IF_EQUAL, 0, 1, MARK >> 32), _end(_ALLOW), _end(action)]


def _unless_made_at(sites: Sequence[CallSite] | None) -> list[_Step]:
    """Allows a call from one of the `sites`. With None, from any address above 4 GiB, where shared libraries lie."""
    tests: list[_Step] = []
    if sites is not None:
        keys = [offset << _NUMBER_BITS | number for number, offset in sites]
        tests += [(_LOAD, 0, 0, _NUMBER_AT), (_TO_X, 0, 0, 0), (_LOAD, 0, 0, _ADDRESS_AT)]
        tests += [(_AND, 0, 0, mmap.PAGESIZE - 1), (_SHIFT_LEFT, 0, 0, _NUMBER_BITS), (_OR_X, 0, 0, 0)]
        tests += [*((_IF_EQUAL, len(keys) - index, 0, key) for index, key in enumerate(keys)), (_JUMP, 0, 0, 1)]
    return [(_LOAD, 0, 0, _ADDRESS_HIGH_AT), (_IF_EQUAL, len(tests) + 1, 0, 0), *tests, _end(_ALLOW)]


def _by_number(cases: dict[int, list[_Step]]) -> list[_Step]:
    """Calls with the same steps share them, since the file table has room for each case only once."""
    numbers_of: dict[tuple[_Step, ...], list[int]] = defaultdict(list)
    for number in sorted(cases, key=lambda number: (number not in _COMMONEST, number)):
        numbers_of[tuple(cases[number])].append(number)
    steps: list[_Step] = []
    for shared, numbers in numbers_of.items():
        steps += [*_skip_one_if_among(numbers), (_JUMP, 0, 0, len(shared)), *shared]
    return steps


def _skip_one_if_among(numbers: Sequence[int]) -> list[_Step]:
    """A run of consecutive numbers takes two steps, however long it is."""
    runs = itertools.groupby(enumerate(numbers), lambda each: each[1] - each[0])
    steps: list[_Step] = []
    for first, *others in reversed([[number for _, number in run] for _, run in runs]):
        if others:
            steps[:0] = [(_IF_AT_LEAST, 0, 1, first), (_IF_AT_LEAST, 0, len(steps) + 1, others[-1] + 1)]
        else:
            steps[:0] = [(_IF_EQUAL, len(steps) + 1, 0, first)]
    return steps


def _program(calls: Collection[int], action: int, passing: Sequence[CallSite] | None, aimed: list[_Step]) -> bytes:
    """The filter tests the call's number first, so that the kernel can remember which calls are always allowed."""
    unless_marked = _unless_marked(action)
    first: dict[int, list[_Step]] = {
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
    if Call.MMAP in calls:  # the loader cannot bear EINTR, so its mappings of libraries and its cache pass
        harmless = [_argument(3), (_IF_ANY_BIT, 0, 1, mmap.MAP_ANONYMOUS | mmap.MAP_DENYWRITE), _end(_ALLOW)]
        if os.path.exists(_LOADER_CACHE):
            harmless += [_argument(1), (_IF_EQUAL, 0, 1, os.path.getsize(_LOADER_CACHE)), _end(_ALLOW)]
        cases[Call.MMAP] = [*harmless, *_unless_fd_marked(4, action)]
    # Any other look at a path could reach another file than the submitter's.
    looks = [*unless_marked[:-1], *_unless_made_at(passing), _end(action)]
    last_cases: dict[int, list[_Step]] = {}
    if action == _NOTIFY:
        cases |= dict.fromkeys(PATH_CALLS, looks)
        if passing is None:
            other_flags = (_IF_EQUAL, 0, len(low := _unless_made_at(None)), os.O_RDONLY | os.O_CLOEXEC)
            cases |= {Call.OPEN: unless_marked, Call.OPENAT: [_argument(2), other_flags, *low, *unless_marked]}
        cases |= dict.fromkeys(CHANGES_DIRECTORY, unless_marked)
    elif passing is not None:  # an open that only reads falls through to `last_cases`
        for call in (Call.OPEN, Call.OPENAT):
            if_writing = [_argument(PATH_CALLS[call][1] + 1), (_IF_ANY_BIT, 0, len(unless_marked), WRITING)]
            cases[call] = [*if_writing, *unless_marked, (_LOAD, 0, 0, _NUMBER_AT)]
        last_cases = dict.fromkeys(PATH_CALLS, looks)
    cases[_TUXCALL] = [_end(_ERROR | GUARDED)]
    steps = [(_LOAD, 0, 0, _ARCHITECTURE_AT), (_IF_EQUAL, 1, 0, _X86_64), _end(_KILL)]
    steps += [(_LOAD, 0, 0, _NUMBER_AT), (_IF_AT_LEAST, 0, 1, FIRST_X32_CALL), _end(_KILL)]
    steps += [*_by_number(cases), *aimed, *_by_number(last_cases)]
    for gap in absent_ranges():
        steps += [(_IF_AT_LEAST, 0, 2, gap.start), (_IF_AT_LEAST, 1, 0, gap.stop), _end(_ERROR | errno.ENOSYS)]
    return b"".join(_STEP.pack(*step) for step in [*steps, _end(_ALLOW)])
