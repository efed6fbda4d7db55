"""Answers a process that reads or changes a file outside the job's directory."""

import contextlib
import errno
import os
import re

from towline.pilot.files.errors import Unseen
from towline.pilot.files.file_table import MAX_FILES, OUTSIDE, UNREAD, WRITABLE
from towline.pilot.files.identities import Identities
from towline.pilot.files.outside import Outside, command_words, program_names
from towline.pilot.files.outside_inputs import OutsideInputs
from towline.pilot.files.replica import Replica
from towline.pilot.files.requests import ASK_AGAIN, Handlers, Kind, Request
from towline.pilot.files.shared_memory import SharedMemory
from towline.pilot.files.written_outside import WrittenOutside
from towline.pilot.image.node_objects import SHARED_MEMORY_DIR, is_shared_memory

_MOST_TO_REMEMBER = MAX_FILES // 2
_NO_FILE, _REMOVES, _MAY_READ, _RESIZES = 2, 3, 4, 5  # RANK_GIVEN_* in native/files/call.h
_OUTSIDE_NAME, _OUTSIDE_PERHAPS, _OUTSIDE_NAMELESS = 1, 2, 3
_SURVEYORS = {b"du", b"find", b"ls", b"rm"}  # they `stat` whatever a listing or a glob has given them
_FORCE = re.compile(rb"-[a-zA-Z]*f[a-zA-Z]*|--force")


class OutsideRequests:
    def __init__(
        self,
        replica: Replica,
        outside: Outside,
        inputs: OutsideInputs,
        identities: Identities,
        memory: SharedMemory,
        written: WrittenOutside,
    ) -> None:
        self._memory, self._written = memory, written
        self._replica, self._outside, self._inputs, self._identities = replica, outside, inputs, identities
        self._header = replica.file_table.header
        self.handlers: Handlers = {
            Kind.WRITE_OUTSIDE: self._write,
            Kind.READ_OUTSIDE: self._read,
            Kind.IDENTIFY: lambda request: identities.identify(_path_of(request)),
            Kind.NOT_IN_MEMORY: self._not_in_memory,
            Kind.REMOVE_ELSEWHERE: self._remove_elsewhere,
            Kind.KILLED: self._killed,
        }

    async def _killed(self, _: Request) -> int:
        self._outside.refuse_killed()
        return -errno.ECHILD

    async def _not_in_memory(self, request: Request) -> int:
        if (path := _path_of(request)) == SHARED_MEMORY_DIR:
            await self._memory.list_elsewhere()
            if request.end < 0 and _SURVEYORS.isdisjoint(program_names(request.thread)):
                self._memory.note_tested(-request.end)
        elif b"rm" not in program_names(request.thread):  # which only tidies up, and may remove a stand-in
            await self._memory.on_not_found(path)
            return -errno.ENOENT
        return int(self._header.epoch)

    async def _remove_elsewhere(self, request: Request) -> int:
        if b"rm" not in program_names(request.thread):
            return await self._not_in_memory(request)
        if any(map(_FORCE.fullmatch, words := command_words(request.thread)[1:])):
            is_removed = await self._memory.remove_by_force(_path_of(request), request.thread, words)
        else:
            is_removed = await self._memory.remove_elsewhere(_path_of(request), request.thread)
        return int(self._header.epoch) if is_removed else -errno.ENOENT

    async def _write(self, request: Request) -> int:
        if request.detail == _OUTSIDE_NAMELESS:
            return -self._outside.judge_nameless(request.real_path) or int(self._header.epoch)
        is_name, certain = request.detail == _OUTSIDE_NAME, request.detail != _OUTSIDE_PERHAPS
        path = _path_of(request)
        file_table, root = self._replica.file_table, bytes(self._replica.root) + b"/"
        if path.startswith(root) and not is_name:
            async with file_table.names:  # a process may have been creating the file just now
                status = os.stat(path) if os.path.exists(path) else None
                if status and self._replica.id_of(status) is None:
                    raise Unseen(path.removeprefix(root), "created")
            return ASK_AGAIN
        rank, is_file = _rank_of(request), request.end != _NO_FILE
        if error := self._outside.judge(path, certain=certain, rank=rank, is_file=is_file, thread=request.thread):
            return -error
        if request.end == _RESIZES or (is_name and request.end != _REMOVES):  # `touch` only opens a file
            self._written.note(path)
        if is_name and request.end == _MAY_READ:
            self._memory.note_made_blank(path)
        elif certain and request.end != _REMOVES:
            self._memory.note_filled(path)
        if is_name:
            self._identities.note_changed(path)
            self._memory.note_changed(path)
        elif not self._outside.is_one_ranks(path):
            await self._remember(path, WRITABLE)
        elif certain and request.given_path:  # on one machine, this would have made a removed file again
            self._memory.list_again(path)
        return int(self._header.epoch)

    async def _read(self, request: Request) -> int:
        if is_shared_memory(real_path := request.real_path):
            self._outside.check_reader(real_path, _rank_of(request))
            if not request.given_path:
                await self._memory.on_empty_read(real_path)
        elif not self._outside.is_inside(real_path):
            if not self._outside.is_named(real_path):
                with contextlib.suppress(OSError):  # removed meanwhile
                    await self._inputs.on_opened(real_path, request.given_path)
            await self._remember(real_path, 0)
        return int(self._header.epoch)

    async def _remember(self, path: bytes, flags: int) -> None:
        """Notes the verdict on the file table, so that the next use of the file need not ask."""
        file_table = self._replica.file_table
        async with file_table.names:
            with contextlib.suppress(OSError):
                if entry := file_table.find((status := os.stat(path)).st_dev, status.st_ino):
                    if not entry.flags & UNREAD or self._header.files < _MOST_TO_REMEMBER:
                        self._header.files += bool(entry.flags & UNREAD)
                        entry.flags = entry.flags & ~UNREAD | flags
                elif self._header.files < _MOST_TO_REMEMBER:
                    file_table.add(status, 0, OUTSIDE | flags)


def _path_of(request: Request) -> bytes:
    """A request about a name has the real path of its directory."""
    if request.detail != _OUTSIDE_NAME:
        return request.real_path
    return os.path.join(request.real_path, os.path.basename(request.given_path.rstrip(b"/")))


def _rank_of(request: Request) -> int | None:
    """The rank that asks, or None for the first release's library, which does not send it."""
    return request.start if request.end else None
