"""Answers a process that reads or changes a file outside the job's directory."""

import contextlib
import errno
import os

from towline.host.layouts.files import (
    FIRST_FILES,
    OUTSIDE,
    OUTSIDE_NAME,
    OUTSIDE_NAMELESS,
    OUTSIDE_PERHAPS,
    RANK_GIVEN_NO_FILE,
    UNREAD,
    WRITABLE,
)
from towline.pilot.files.errors import Unseen
from towline.pilot.files.outside.identities import Identities
from towline.pilot.files.outside.outside import Outside, program_names
from towline.pilot.files.outside.outside_inputs import OutsideInputs
from towline.pilot.files.replica.replica import Replica
from towline.pilot.files.requests.requests import ASK_AGAIN, Handlers, Kind, Request
from towline.pilot.process.node_objects import SHARED_MEMORY_DIR, is_shared_memory

_MOST_TO_REMEMBER = FIRST_FILES // 2


class OutsideRequests:
    def __init__(
        self,
        replica: Replica,
        outside: Outside,
        inputs: OutsideInputs,
        identities: Identities,
    ) -> None:
        self._memory = outside.memory
        self._replica, self._outside, self._inputs, self._identities = replica, outside, inputs, identities
        self._header = replica.file_table.header
        self.handlers: Handlers = {
            Kind.WRITE_OUTSIDE: self._write,
            Kind.READ_OUTSIDE: self._read,
            Kind.IDENTIFY: lambda request: identities.identify(_path_of(request)),
            Kind.NAMED_IN_MEMORY: self._named_in_memory,
            Kind.REMOVE_ELSEWHERE: self._remove_stand_in,
            Kind.BIND_ABSTRACT: self._bind_abstract,
            Kind.SEEK_IN_CELL: self._seek_in_cell,
            Kind.SEEK_SOCKET_FILE: self._seek_socket_file,
            Kind.GOT_SYSTEM_V: self._got_system_v,
            Kind.KILLED: self._killed,
            Kind.LOOK_AT_REPLACED: self._look_at_replaced,
        }

    async def _killed(self, _: Request) -> int:
        self._outside.refuse_killed()
        return -errno.ECHILD

    async def _look_at_replaced(self, _: Request) -> int:
        self._outside.refuse_look_at_replaced()
        return -errno.ESTALE

    async def _named_in_memory(self, request: Request) -> int:
        if (path := _path_of(request)) == SHARED_MEMORY_DIR:
            await self._memory.on_listed()
        elif self._memory.is_strict or b"rm" not in program_names(request.thread):  # an older job may still tidy up
            await self._memory.on_named(path, _rank_of(request))
        return int(self._header.epoch)

    async def _bind_abstract(self, request: Request) -> int:
        await self._memory.on_bound(request.real_path, request.detail, request.thread)
        return int(self._header.epoch)

    async def _seek_in_cell(self, request: Request) -> int:
        is_found = await self._outside.cell_search.on_asked(request.real_path, request.start)
        return -errno.EXDEV if is_found else int(self._header.epoch)

    async def _seek_socket_file(self, request: Request) -> int:
        is_found = await self._outside.cell_search.on_socket_missed(_path_of(request), request.start)
        return -errno.EXDEV if is_found else int(self._header.epoch)

    async def _got_system_v(self, request: Request) -> int:
        is_allowed = self._outside.system_v_keys.may_use(request.real_path, request.start)
        return int(self._header.epoch) if is_allowed else -errno.EACCES

    async def _remove_stand_in(self, _: Request) -> int:
        """Only a process of an earlier release asks. The file stays its maker's, as on a cluster."""
        return int(self._header.epoch)

    async def _write(self, request: Request) -> int:
        if request.detail == OUTSIDE_NAMELESS:
            return -self._outside.judge_nameless(request.real_path) or int(self._header.epoch)
        is_name, certain = request.detail == OUTSIDE_NAME, request.detail != OUTSIDE_PERHAPS
        path = _path_of(request)
        file_table, root = self._replica.file_table, bytes(self._replica.root) + b"/"
        rank, is_file = _rank_of(request), request.end != RANK_GIVEN_NO_FILE
        if path.startswith(root) and is_file and not is_name:
            async with file_table.names:  # a process may have been creating the file just now
                status = os.stat(path) if os.path.exists(path) else None
                if status and self._replica.id_of(status) is None:
                    raise Unseen(path.removeprefix(root), "created")
            return ASK_AGAIN
        if error := await self._outside.judge(path, certain=certain, rank=rank, is_file=is_file):
            return -error
        if is_name:
            self._identities.note_changed(path)
        elif is_file and not self._memory.may_be_owned(path):
            await self._remember(path, WRITABLE)
        return int(self._header.epoch)

    async def _read(self, request: Request) -> int:
        if is_shared_memory(real_path := request.real_path):
            self._memory.on_opened(real_path, _rank_of(request))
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
                if entry := file_table.find((status := os.stat(self._outside.on_node(path))).st_dev, status.st_ino):
                    if not entry.flags & UNREAD or self._header.files < _MOST_TO_REMEMBER:
                        self._header.files += bool(entry.flags & UNREAD)
                        entry.flags = entry.flags & ~UNREAD | flags
                elif self._header.files < _MOST_TO_REMEMBER:
                    file_table.add(status, 0, OUTSIDE | flags)


def _path_of(request: Request) -> bytes:
    """A request about a name has the real path of its directory."""
    if request.detail != OUTSIDE_NAME:
        return request.real_path
    return os.path.join(request.real_path, os.path.basename(request.given_path.rstrip(b"/")))


def _rank_of(request: Request) -> int | None:
    """The rank that asks, or None for the first release's library, which does not send it."""
    return request.start if request.end else None
