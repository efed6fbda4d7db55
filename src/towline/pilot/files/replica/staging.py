"""Makes other nodes' new small files ahead of their turn, in threads, so that under the lock each needs only a name.

journal/files-speed.md has the profile that calls for this, and for the C in native/files/staging.c.
"""

import asyncio
import ctypes
import functools
import itertools
import os

from towline.host.layouts import files as native
from towline.host.layouts import packer
from towline.pilot.files.replica.changes import Change, Created, Wrote
from towline.pilot.files.replica.disk import checked, library, past_sockets
from towline.pilot.files.replica.empty_files import LAID_FIELDS
from towline.pilot.files.replica.model import AtNode
from towline.pilot.files.replica.replica import Replica
from towline.store.paged.names import UNLINKED

_STAGED = packer(native.Staged, "".join(f"laid.{name} " for name in LAID_FIELDS.split()) + "number")
_DIRECTORIES = 4  # the kernel makes or removes one name at a time in each
_FILES_PER_THREAD, _IN_THREADS_FROM_FILES = 64, 8


def _whole_small_files(changes: list[Change]) -> list[tuple[Created, Wrote]]:
    """The new files whose first change is to get their content from the start."""
    whole, empty = [], {}
    for change in changes:
        if isinstance(change, Created):
            empty[change.id] = change
        elif (created := empty.pop(change.id, None)) and isinstance(change, Wrote) and change.data and not change.start:
            whole.append((created, change))
    return whole


class Staged:
    """The files of one batch."""

    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self.writes: dict[int, Wrote] = {}  # by file; such a change needs no applying once its file is placed
        self.places: dict[int, tuple[int, int, int]] = {}  # its directory, its number there, and its `struct staged`
        self.memory: list[ctypes.Array[ctypes.c_char]] = []
        self.running: list[asyncio.Future[int]] = []

    async def ready(self) -> None:
        for running in self.running:
            checked(await asyncio.shield(running))

    def holds(self, change: Change) -> bool:
        """Whether the change creates a staged file.

        If two nodes created that file at once, the staged copy is removed.
        """
        if not isinstance(change, Created) or change.id not in self.writes:
            return False
        if change.id in self._replica.model.inodes:
            directory, number, _ = self.places[change.id]
            del self.writes[change.id]
            os.unlink(f"{number:x}", dir_fd=directory)
        return change.id in self.writes

    def place(self, files: list[Created], origin: int) -> None:
        """Gives staged files their names, all in one directory. Needs the lock on names."""
        replica, parent, place_staged = self._replica, files[0].parent, library(ctypes.PyDLL).place_staged
        model, table, source = replica.model, replica.file_table, AtNode(origin)
        version = table.stamp()
        with replica.changing_directory(parent) as at:
            for created in files:
                directory, _, address = self.places[created.id]
                model.change_names(created)
                model.change_content(self.writes[created.id], source)
                place = (*table.addresses(), directory, address, at, created.name, version)
                replica.slots[created.id] = past_sockets(lambda: checked(place_staged(*place)), at, created.name)  # noqa: B023


class Stager:
    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._directories: list[int] = []
        self._numbers, self._turns = itertools.count(), itertools.count()
        self._running: set[asyncio.Future[int]] = set()

    def stage(self, changes: list[Change]) -> Staged:
        staged, files = Staged(self._replica), _whole_small_files(changes)
        for at in range(0, len(files), _FILES_PER_THREAD):
            work = self._prepare(staged, files[at : at + _FILES_PER_THREAD])
            if len(files) < _IN_THREADS_FROM_FILES:
                (running := asyncio.get_running_loop().create_future()).set_result(work())
            else:
                self._running.add(running := asyncio.get_running_loop().run_in_executor(None, work))
                running.add_done_callback(self._running.discard)
            staged.running.append(running)
        return staged

    def _prepare(self, staged: Staged, files: list[tuple[Created, Wrote]]) -> functools.partial[int]:
        directory, memory = self._next_directory(), ctypes.create_string_buffer(len(files) * _STAGED.size)
        staged.memory.append(memory)
        for at, (created, wrote) in zip(itertools.count(0, _STAGED.size), files):
            number = next(self._numbers)
            times_ns = created.time_ns, wrote.time_ns, created.time_ns, wrote.time_ns
            flags = False, False, created.parent == UNLINKED
            _STAGED.pack_into(memory, at, created.id, created.mode, wrote.end, *times_ns, *flags, number)
            staged.writes[created.id] = wrote
            staged.places[created.id] = directory, number, ctypes.addressof(memory) + at
        data = b"".join(wrote.data for _, wrote in files)
        return functools.partial(library(ctypes.CDLL).stage_files, directory, memory, len(files), data)

    def _next_directory(self) -> int:
        turn = next(self._turns) % _DIRECTORIES
        if turn == len(self._directories):
            (path := self._replica.root / f".staging{turn}").mkdir()
            self._directories.append(os.open(path, os.O_RDONLY))
        return self._directories[turn]

    async def close(self) -> None:
        if self._running:
            await asyncio.wait(self._running)
        while self._directories:
            os.close(self._directories.pop())
