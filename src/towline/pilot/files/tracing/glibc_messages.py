"""Follows what the loader and the C library print by raw calls, such as a warning at a program's start.

The process makes its write while the proxy holds the locks that the shim would have taken. The proxy then logs it as it
does the write of a process that was killed before its record.
"""

import asyncio
import os
import struct
from collections.abc import Awaitable, Callable, Sequence
from ctypes import c_int

from towline.host.clock import now_s
from towline.host.layouts.files import FOREIGN, SOLE
from towline.pilot.files.coherence.token_holder import TokenHolder
from towline.pilot.files.errors import Unseen
from towline.pilot.files.replica.file_table import Token
from towline.pilot.files.replica.replica import Replica
from towline.pilot.files.tracing.filters import Call
from towline.pilot.files.tracing.glibc_calls import Part, part_at
from towline.pilot.process import procfs

_PIECE = struct.Struct("8xQ")  # the length in a `struct iovec`
_MOST_PIECES = 1024
_LOOK_EVERY_S, _LONGEST_WRITE_S = 0.001, 10.0


class GlibcMessages:
    def __init__(self, replica: Replica, token: TokenHolder, recall: Callable[[int], Awaitable[object]]) -> None:
        self._replica, self._token, self._recall = replica, token, recall

    def file_written(self, thread: int, address: int, number: int, arguments: Sequence[int]) -> int | None:
        """The id of the job's file to which the call prints, if it is such a call."""
        if number not in (Call.WRITE, Call.WRITEV):
            return None
        try:
            file_id = self._replica.id_of(os.stat(f"/proc/{thread}/fd/{c_int(arguments[0]).value}"))
        except PermissionError:
            return None
        return file_id if file_id and part_at(thread, address) in (Part.LOADER, Part.C_LIBRARY) else None

    async def follow(
        self, thread: int, file_id: int, number: int, arguments: Sequence[int], let_go: Callable[[], bool]
    ) -> None:
        """`let_go` returns whether the thread was still waiting. Raises Unseen for a write over the file's content."""
        replica, header = self._replica, self._replica.file_table.header
        size_bytes = _length_of(thread, number, arguments)
        with replica.pinned(file_id):
            while True:
                await self._recall(file_id)
                async with replica.file_table.names:
                    replica.drain()
                    async with (entry := replica.entry(file_id)).lock:
                        state = procfs.table(thread, f"fdinfo/{c_int(arguments[0]).value}")
                        flags = int(state[b"flags"], 8)
                        if not flags & os.O_ACCMODE:  # the call fails by itself
                            return
                        offset = None if flags & os.O_APPEND else int(state[b"pos"])
                        needs_token = offset is None and not header.alone and not entry.flags & SOLE
                        if not entry.flags & FOREIGN and (not needs_token or header.token == Token.EXCLUSIVE):
                            header.token_uses += needs_token
                            return await self._extend(thread, file_id, offset, size_bytes, let_go)
                if needs_token:
                    await self._token.acquire(Token.EXCLUSIVE)

    async def _extend(
        self, thread: int, file_id: int, offset: int | None, size_bytes: int, let_go: Callable[[], bool]
    ) -> None:
        replica = self._replica
        replica.drain()
        inode = replica.model.inodes[file_id]
        with replica.opened(file_id, os.O_RDONLY) as fd:
            old_bytes = replica.verify(inode, fd).st_size
            if offset is not None and offset < old_bytes:
                raise Unseen(replica.model.path(file_id), "changed")
            end, give_up_s = (old_bytes if offset is None else offset) + size_bytes, now_s() + _LONGEST_WRITE_S
            if not let_go() or not size_bytes:
                return
            while os.fstat(fd).st_size < end and os.path.exists(f"/proc/{thread}/cwd") and now_s() < give_up_s:
                await asyncio.sleep(_LOOK_EVERY_S)
            replica.entry(file_id).lock.torn = 1
            replica.verify(inode, fd)


def _length_of(thread: int, number: int, arguments: Sequence[int]) -> int:
    if number == Call.WRITE:
        return arguments[2]
    with open(f"/proc/{thread}/mem", "rb", buffering=0) as memory:
        pieces = os.pread(memory.fileno(), min(arguments[2], _MOST_PIECES) * _PIECE.size, arguments[1])
    return sum(length for (length,) in _PIECE.iter_unpack(pieces))
