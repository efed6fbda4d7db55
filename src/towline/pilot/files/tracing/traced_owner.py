"""User and group ids for a program that tracer.py follows, after a move to another account.

The rank's first ids and the present ones change places, as in native/image/owner.c.
"""

import contextlib
import os
import struct
from collections.abc import Sequence
from ctypes import c_uint
from pathlib import Path

from towline.pilot.process import layout, owner
from towline.pilot.process.pids import rank_of
from towline.pilot.run_directory import RunPath

_USER, _GROUP = 0, 1
_RESULTS = {102: _USER, 107: _USER, 104: _GROUP, 108: _GROUP}  # getuid, geteuid, getgid and getegid
# By call, for each argument or place in memory that holds an id: the argument, the offset, and which kind it is.
_GIVEN = {
    **dict.fromkeys((92, 93, 94), ((1, _USER), (2, _GROUP))),  # chown, fchown and lchown
    260: ((2, _USER), (3, _GROUP)),  # fchownat
    **{call: tuple((at, _USER) for at in range(count)) for call, count in ((105, 1), (113, 2), (117, 3))},  # set*uid
    **{call: tuple((at, _GROUP) for at in range(count)) for call, count in ((106, 1), (114, 2), (119, 3))},
}
_STORED = {
    **dict.fromkeys((4, 5, 6), ((1, 28, _USER), (1, 32, _GROUP))),  # stat, fstat and lstat
    262: ((2, 28, _USER), (2, 32, _GROUP)),  # newfstatat
    332: ((4, 20, _USER), (4, 24, _GROUP)),  # statx
    **{call: tuple((at, 0, kind) for at in range(3)) for call, kind in ((118, _USER), (120, _GROUP))},  # getres*id
}
_GETGROUPS = 115
_ACCOUNT_FILES = {b"/etc/passwd": {2: _USER, 3: _GROUP}, b"/etc/group": {2: _GROUP}}  # their columns of ids


class TracedOwner:
    def __init__(self, rank: int, pairs: Sequence[tuple[int, int]]) -> None:
        self._rank, self._pairs = rank, pairs

    @classmethod
    def of(cls, thread: int) -> "TracedOwner | None":
        """None if the rank is in the account that it started in."""
        with contextlib.suppress(OSError):
            if (rank := rank_of(thread)) is not None:
                run_dir = RunPath(Path(f"/proc/{thread}/fd/{layout.RUN_DIR_FD}"))
                return cls(rank, owner.swapped(run_dir, rank))
        return None

    def _other(self, given: int, kind: int) -> int:
        one, other = self._pairs[kind]
        return {one: other, other: one}.get(c_uint(given).value, given)

    def host_arguments(self, number: int, arguments: Sequence[int]) -> list[int] | None:
        if number not in _GIVEN:
            return None
        kinds = dict(_GIVEN[number])
        return [self._other(given, kinds[at]) if at in kinds else given for at, given in enumerate(arguments)]

    def known_result(self, thread: int, number: int, arguments: Sequence[int], result: int) -> int:
        """It also changes the ids that the call has stored."""
        if number in _RESULTS:
            return self._other(result, _RESULTS[number])
        places = {arguments[at] + offset: kind for at, offset, kind in _STORED.get(number, ())}
        if number == _GETGROUPS and c_uint(arguments[0]).value:
            places = {arguments[1] + 4 * at: _GROUP for at in range(result)}
        if places and result >= 0:
            with contextlib.suppress(OSError), open(f"/proc/{thread}/mem", "r+b", buffering=0) as memory:
                for address, kind in places.items():
                    (stored,) = struct.unpack("I", os.pread(memory.fileno(), 4, address))
                    os.pwrite(memory.fileno(), struct.pack("I", self._other(stored, kind)), address)
        return result

    def account_file(self, path: bytes, run_dir: RunPath) -> bytes | None:
        """A copy with the ids changed, if the path is that of the list of users or of groups."""
        if not (kinds := _ACCOUNT_FILES.get(path)):
            return None
        copy = run_dir / f"{os.fsdecode(os.path.basename(path))}-{self._rank}"
        if not copy.exists():
            rows = [line.split(b":") for line in Path(os.fsdecode(path)).read_bytes().split(b"\n")]
            for row in rows:
                for at in (at for at in kinds if at < len(row) and row[at].isdigit()):
                    row[at] = b"%d" % self._other(int(row[at]), kinds[at])
            draft = run_dir / f"{copy.name}.{id(self)}"  # another tracer's program may be reading the copy
            draft.write_bytes(b"\n".join(map(b":".join, rows)))
            draft.rename(copy)
        return bytes(copy.unchecked.parent.resolve() / copy.name)
