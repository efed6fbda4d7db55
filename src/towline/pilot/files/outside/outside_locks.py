"""Tells whether this node's processes hold a `flock` lock on a file outside the job's directory.

Other nodes and other jobs may have the very same file, so a trial lock would meet their locks, and disturb them. The
descriptors of the job's processes are looked at instead. `fcntl` locks there never conflict, since none can be for
writing.
"""

import asyncio
import contextlib
import os
import re
from collections import defaultdict

from towline.pilot.files.outside.identities import Identities
from towline.pilot.files.replica.file_table import Entry
from towline.pilot.files.replica.processes import processes_in
from towline.pilot.files.replica.replica import Replica

_FLOCK = re.compile(rb"^lock:.* FLOCK +\w+ +(READ|WRITE) ", re.MULTILINE)


class OutsideLocks:
    def __init__(self, replica: Replica, identities: Identities) -> None:
        self._replica, self._identities = replica, identities
        self._entries: dict[int, Entry] = {}  # by id: the one whose processes may have a turn
        self._asked: dict[int, set[bool]] = defaultdict(set)  # by id: the kinds that were wanted here; True: exclusive
        self._has_looked = False  # for the locks that a restore has taken again

    def note_wanted(self, file_id: int, slot: int, *, exclusive: bool) -> Entry:
        entry = self._replica.file_table.entry(slot)
        if (other := self._entries.get(file_id)) and other.inode != entry.inode:
            other.lock_turn = 0
        self._entries[file_id] = entry
        self._asked[file_id].add(exclusive)
        return entry

    def entry(self, file_id: int) -> Entry | None:
        return self._entries.get(file_id)

    async def conflicts(self, file_id: int, *, exclusive: bool) -> bool:
        if self._has_looked and not any(exclusive or kind for kind in self._asked.get(file_id, ())):
            return False
        for _ in range(2):  # a process may hand its lock to a new child, and end, during one look
            held = await self._held()
            if any(each == file_id and (exclusive or kind) for each, kind in held):
                return True
        return False

    async def _held(self) -> list[tuple[int, bool]]:
        held, table = [], self._replica.file_table
        for path, status, exclusive in await asyncio.to_thread(_flocks_outside, bytes(self._replica.root)):
            await self._identities.identify(path)
            if entry := table.find(status.st_dev, status.st_ino):
                held.append((entry.id, exclusive))
                self._asked[entry.id].add(exclusive)
        self._has_looked = True
        return held


def _flocks_outside(root: bytes) -> list[tuple[bytes, os.stat_result, bool]]:
    found = []
    for process in processes_in(root):
        with contextlib.suppress(OSError):  # it has ended
            for fd in os.listdir(process + b"/fd"):
                with contextlib.suppress(OSError):
                    path = os.readlink(link := process + b"/fd/" + fd)
                    if path.startswith(b"/") and not path.startswith(root + b"/"):
                        with open(process + b"/fdinfo/" + fd, "rb") as info:
                            found += [(path, os.stat(link), kind == b"WRITE") for kind in _FLOCK.findall(info.read())]
    return found
