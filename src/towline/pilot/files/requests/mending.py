"""Finishes the change that a process was killed in, so that the log has all that the disk has.

The process has noted its intent (native/files/intents.c). `Replica.verify` finishes a change of a file's content.
"""

import asyncio
import contextlib
import os
import stat
import time

from towline.host.layouts.files import CREATED, LINKED, REMOVED, RENAMED, TOUCHED
from towline.pilot.files.coherence.exchange import Exchange
from towline.pilot.files.replica.audit import check_file
from towline.pilot.files.replica.changes import Created, Linked, Removed, Renamed, Touched
from towline.pilot.files.replica.model import unlinked_name
from towline.pilot.files.replica.replica import Replica
from towline.pilot.files.requests.requests import Handlers, Kind

_LOOK_EVERY_S = 0.2


class Mending:
    def __init__(self, replica: Replica, exchange: Exchange) -> None:
        self._replica, self._table, self._model, self._exchange = replica, replica.file_table, replica.model, exchange
        self.handlers: Handlers = {Kind.MEND: lambda _: self.mend()}

    async def run(self) -> None:
        """Only for a job whose processes all note their intents. This finds those that no parent waits for."""
        self._table.names.mend = self._finish_naming
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            await self.mend()

    async def mend(self) -> None:
        if not (self._table.names.mend and self._table.has_dead_writer):
            return
        async with self._table.names:
            intents = [(intent, intent.thread, intent.id) for intent in self._table.intents_of_the_dead()]
        for intent, thread, file_id in intents:
            await check_file(self._replica, file_id)
            if intent.thread == thread:  # it died before it had named a file
                intent.id, intent.thread = 0, 0
        self._exchange.flush()

    def _finish_naming(self) -> None:
        """Under the lock on names. The intent says where to look, and the disk whether the call was made."""
        self._replica.drain()
        kind, file_id, parent, b, _, _, name, new_name = self._table.naming_intent()
        inodes, now_ns = self._model.inodes, max(time.time_ns(), self._model.latest_ns + 1)
        if kind == TOUCHED and file_id in inodes:
            self._finish_mode(file_id, now_ns)
        elif name and parent in inodes and (kind != RENAMED or b in inodes):
            with self._replica.modes.way_to(parent, *[b] * (kind == RENAMED)):
                if kind == CREATED:
                    self._finish_creating(Created(file_id, parent, name, 0, now_ns, is_afresh=bool(b)))
                elif kind == LINKED and file_id in inodes and self._is_unlogged(parent, name):
                    self._replica.take([Linked(file_id, parent, name, now_ns)], show=True)
                elif kind == REMOVED:
                    self._finish_taking_away(Removed(file_id, parent, name, now_ns), file_id)
                elif kind == RENAMED:
                    displaced = inodes[b].children.get(new_name)
                    self._finish_taking_away(Renamed(file_id, parent, name, b, new_name, now_ns), displaced)
        self._table.count_change()
        self._exchange.ring()

    def _on_disk(self, directory: int, name: bytes) -> os.stat_result | None:
        with contextlib.suppress(FileNotFoundError):
            status = os.lstat(self._model.path(directory, name), dir_fd=self._replica.root_fd)
            return None if stat.S_ISSOCK(status.st_mode) else status
        return None

    def _is_unlogged(self, directory: int, name: bytes) -> bool:
        return name not in self._model.inodes[directory].children and self._on_disk(directory, name) is not None

    def _finish_creating(self, change: Created) -> None:
        replica, status = self._replica, self._on_disk(change.parent, change.name)
        if status and self._model.inodes[change.parent].children.get(change.name) == change.id:
            replica.entry(change.id).inode = status.st_ino  # the last step
        elif status and change.id not in self._model.inodes and self._is_unlogged(change.parent, change.name):
            change.mode = status.st_mode
            if stat.S_ISLNK(status.st_mode):
                text = os.readlink(self._model.path(change.parent, change.name), dir_fd=replica.root_fd)
                change.target = replica.mounts.shown_path(text)
            replica.slots[change.id] = self._table.add(status, change.id)
            replica.take([change], show=True)
            replica.show(self._model.inodes[change.id])

    def _finish_taking_away(self, change: Removed | Renamed, displaced: int | None) -> None:
        replica = self._replica
        self._table.header.directory_moves += 1
        if self._model.inodes[change.parent].children.get(change.name) != change.id:
            return
        if self._on_disk(change.parent, change.name) is None:
            if displaced and replica.is_directory(displaced) and replica.entry(displaced).inode:
                self._table.remove(replica.slots[displaced])
            replica.take([change], show=True)
        elif displaced:
            with contextlib.suppress(FileNotFoundError):  # the hidden link is made first
                os.unlink(unlinked_name(displaced), dir_fd=replica.unlinked_fd)

    def _finish_mode(self, directory: int, now_ns: int) -> None:
        inode = self._model.inodes[directory]
        with self._replica.modes.way_to(inode.links[0][0]):
            mode = os.stat(self._model.path(directory), dir_fd=self._replica.root_fd).st_mode
        if mode != inode.mode:
            self._replica.take([Touched(directory, now_ns, stat.S_IMODE(mode), None, None)], show=True)
