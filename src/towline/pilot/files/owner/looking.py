"""Shows the job's owner its files as they are now. The ranks are not stopped, and nothing is stored."""

import asyncio
import contextlib
import heapq
import os
import stat
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from towline.pilot.files.coherence.content import Content
from towline.pilot.files.coherence.exchange import Exchange
from towline.pilot.files.errors import NoLongerInPlace, readable
from towline.pilot.files.owner import sights
from towline.pilot.files.replica.disk import read_at
from towline.pilot.files.replica.model import Inode
from towline.pilot.files.replica.replica import Replica
from towline.pilot.files.replica.spans import Spans
from towline.protocol.base import Refusal
from towline.protocol.looking import MAX_LISTED, MAX_READ_BYTES, FilePiece, Listed, ListFiles, ReadFile
from towline.protocol.user_events import Sight

_TRIES = 5  # to read a first piece that the job keeps overwriting

Caller = asyncio.Future[Any]  # done once its connection has closed


class _Held(NamedTuple):
    inode: Inode
    size_bytes: int  # when it was opened
    changed: Spans[None]  # since then
    holding: contextlib.ExitStack


class Looking:
    def __init__(self, replica: Replica, content: Content, exchange: Exchange) -> None:
        self._replica, self._content, self._exchange = replica, content, exchange
        self._held: dict[Caller, _Held] = {}
        self._step_began_ns = 0
        self.on_sights: Callable[[list[Sight]], None] = lambda shown: None  # before they are shown

    async def answer(self, request: ListFiles | ReadFile, caller: Caller) -> list[Listed] | FilePiece:
        if isinstance(request, ReadFile) and request.holding == "go on":
            return await self._go_on(request, caller)
        await self._exchange.gather()
        model = self._replica.model
        try:
            inode = await self._find(request.path)
        except Refusal:
            with contextlib.suppress(Refusal):
                directory, name = os.path.split(request.path)
                self.on_sights(sights.sights_of_removed(model, (await self._find(directory)).id, name.__eq__))
            raise
        if isinstance(request, ReadFile):
            path, piece = model.path(inode.id), await self._open(inode, request, caller)
            self._note_read(path, inode, piece)
            return piece
        if not stat.S_ISDIR(inode.mode):
            self.on_sights(sights.sight_of(model.path(inode.id), inode))
            return [_listed(os.path.basename(request.path), inode)]
        return self._list(inode, request.after)

    def _list(self, directory: Inode, after: bytes) -> list[Listed]:
        model = self._replica.model
        names = heapq.nsmallest(MAX_LISTED, (name for name in directory.children if name > after))
        shown = {name: model.inodes[directory.children[name]] for name in names}
        path = model.path(directory.id)
        present = (each for name, inode in shown.items() for each in sights.sight_of(path + b"/" + name, inode))
        removed = sights.sights_of_removed(model, directory.id, after.__lt__)
        self.on_sights([*sights.sight_of(path, directory), *present, *removed])
        return [_listed(name, inode) for name, inode in shown.items()]

    def _note_read(self, path: bytes, inode: Inode, piece: FilePiece) -> None:
        if inode.changed_ns:
            is_whole = len(piece.data) == piece.size_bytes <= sights.MOST_COMPARED_BYTES
            checksum = sights.checksum(piece.data) if is_whole and inode.undone_ns > self._step_began_ns else b""
            self.on_sights([Sight(path, inode.changed_ns, piece.size_bytes, checksum)])

    def note_step(self) -> None:
        """A log that each step begins afresh grows within the step, so its size says how far that step has come."""
        self._replica.drain()
        self._step_began_ns = self._replica.model.latest_ns

    async def has_come_to(self, sight: Sight) -> bool:
        await self._exchange.gather()
        if self._replica.root_fd < 0:
            return False
        model = self._replica.model
        async with self._replica.file_table.names:
            self._replica.drain()
        inode = sights.inode_at(model, sight.path)
        if sight.size_bytes is None:
            return inode is None
        if not sight.checksum:
            return sights.is_as_far(inode, sight) or sights.is_as_far(model.removed.get(sight.path), sight)
        if inode is None or not stat.S_ISREG(inode.mode) or not sights.is_as_far(inode, sight):
            return False
        return sights.checksum((await self._read(inode, 0)).data[: sight.size_bytes]) == sight.checksum

    async def _find(self, path: bytes) -> Inode:
        replica = self._replica
        if not replica.is_laid_out:
            raise Refusal("the job's files are not on this node", "not_here")
        async with replica.file_table.names:
            replica.drain()
            real = replica.mounts.real_path(os.path.join(os.fsencode(replica.mounts.working_directory), path))
            on_disk = bytes(real) if real else os.path.join(bytes(replica.root), b"work", path)
            try:
                replica.deferred.lay_out_path(on_disk)
                file_id = replica.id_of(os.stat(on_disk))
            except (OSError, ValueError):
                file_id = None
        if file_id is None or file_id not in replica.model.inodes or (replica.mounts.paths and not real):
            raise Refusal(f"the job has no file {readable(path)}", "no_such_file")
        return replica.model.inodes[file_id]

    async def _open(self, inode: Inode, request: ReadFile, caller: Caller) -> FilePiece:
        if not stat.S_ISREG(inode.mode):
            kind = "named pipe" if stat.S_ISFIFO(inode.mode) else "directory"
            raise Refusal(f"{readable(request.path)} is a {kind}", "no_such_file")
        self._let_go(caller)
        with contextlib.ExitStack() as holding:
            changed = holding.enter_context(self._watching(inode))
            for _ in range(_TRIES):
                self._replica.drain()
                changed.clear(0)
                piece = await self._read(inode, request.offset)
                if is_whole := not changed.first_within(request.offset, request.offset + len(piece.data)):
                    break
            if request.holding == "open" and not is_whole:
                raise _changed(request)
            if request.holding == "open" and len(piece.data) < piece.size_bytes:
                self._let_go(caller)
                self._held[caller] = _Held(inode, piece.size_bytes, changed, holding.pop_all())
                caller.add_done_callback(self._let_go)
        return piece

    async def _go_on(self, request: ReadFile, caller: Caller) -> FilePiece:
        if caller not in self._held or self._replica.root_fd < 0:
            raise Refusal("the job's files are not on this node", "not_here")
        inode, size_bytes, changed, _ = self._held[caller]
        piece = await self._read(inode, request.offset)
        if changed.first_within(request.offset, min(request.offset + MAX_READ_BYTES, size_bytes)):
            raise _changed(request)
        return piece

    def _let_go(self, caller: Caller) -> None:
        if held := self._held.pop(caller, None):
            held.holding.close()
            caller.remove_done_callback(self._let_go)

    @contextlib.contextmanager
    def _watching(self, inode: Inode) -> Iterator[Spans[None]]:
        """Keeps the file even if it loses its name. Yields the ranges that change meanwhile."""
        watched, changed = self._replica.model.watched, Spans[None]()
        watched.setdefault(inode.id, []).append(changed)
        try:
            with self._replica.pinned(inode.id):
                yield changed
        finally:
            watched[inode.id] = [each for each in watched[inode.id] if each is not changed]
            if not watched[inode.id]:
                del watched[inode.id]

    async def _read(self, inode: Inode, start: int) -> FilePiece:
        """Reads again if another node writes to the range meanwhile, since the disk may then hold a placeholder."""
        replica = self._replica
        with replica.pinned(inode.id):
            while True:
                replica.drain()
                size_bytes, mtime_ns, version = inode.size, inode.mtime_ns, (inode.id, inode.shrinks)
                data = bytearray(max(0, min(MAX_READ_BYTES, size_bytes - start)))
                # A process must still have to ask for a branch's changed file, since that shows that it was read.
                if inode.id in self._content.unread.paths and await self._content.read_stored(inode.id, start, data):
                    break
                try:
                    await self._content.bring(inode.id, start, start + len(data))
                except NoLongerInPlace as error:
                    raise Refusal(str(error), "moved") from None
                fd = await replica.open(inode.id, os.O_RDONLY)
                try:
                    await read_at(fd, memoryview(data), start)
                except EOFError:  # it has been cut short
                    continue
                finally:
                    os.close(fd)
                async with replica.entry(inode.id).lock:  # a write that the read has seen is in the log by then
                    replica.drain()
                if not (missing := replica.missing.get(inode.id)) or not missing.within(start, start + len(data)):
                    break
        return FilePiece(data=bytes(data), size_bytes=size_bytes, mtime_ns=mtime_ns, version=version)

    async def first_bytes(self, file_id: int) -> bytes:
        """Up to MAX_READ_BYTES, for the proxy itself. Empty if the file has gone."""
        if inode := self._replica.model.inodes.get(file_id):
            await self._replica.deferred.bring_name(*inode.links[0])
        inode = self._replica.model.inodes.get(file_id)
        return (await self._read(inode, 0)).data if inode else b""


def _changed(request: ReadFile) -> Refusal:
    return Refusal(f"the job overwrote {readable(request.path)} while it was being read: try again", "changed")


def _listed(name: bytes, inode: Inode) -> Listed:
    if stat.S_ISDIR(inode.mode):
        return Listed(name=name, kind="directory", mtime_ns=inode.mtime_ns)
    if stat.S_ISLNK(inode.mode):
        return Listed(name=name, kind="link", mtime_ns=inode.mtime_ns, target=inode.target)
    return Listed(name=name, kind="file", size_bytes=inode.size, mtime_ns=inode.mtime_ns)
