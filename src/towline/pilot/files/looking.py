"""Shows the job's owner its files as they are now. The ranks are not stopped, and nothing is stored."""

import heapq
import os
import stat

from towline.pilot.files.content import Content
from towline.pilot.files.disk import read_at
from towline.pilot.files.errors import readable
from towline.pilot.files.model import WORK, Inode
from towline.pilot.files.replica import Replica
from towline.protocol.base import Refusal
from towline.protocol.looking import MAX_LISTED, MAX_READ_BYTES, FilePiece, Listed, ListFiles, ReadFile


class Looking:
    def __init__(self, replica: Replica, content: Content) -> None:
        self._replica, self._content = replica, content

    async def answer(self, request: ListFiles | ReadFile) -> list[Listed] | FilePiece:
        inode = await self._find(request.path)
        if isinstance(request, ReadFile):
            return await self._read(inode, request)
        if not stat.S_ISDIR(inode.mode):
            return [_listed(os.path.basename(request.path), inode)]
        names = heapq.nsmallest(MAX_LISTED, (name for name in inode.children if name > request.after))
        return [_listed(name, self._replica.model.inodes[inode.children[name]]) for name in names]

    async def _find(self, path: bytes) -> Inode:
        replica = self._replica
        if WORK not in replica.slots or replica.root_fd < 0:
            raise Refusal("the job's files are not on this node", "not_here")
        async with replica.file_table.names:
            replica.drain()
            real = replica.mounts.real_path(os.path.join(os.fsencode(replica.mounts.working_directory), path))
            try:
                file_id = replica.id_of(os.stat(real or os.path.join(bytes(replica.root), b"work", path)))
            except (OSError, ValueError):
                file_id = None
        if file_id not in replica.model.inodes or (replica.mounts.paths and not real):
            raise Refusal(f"the job has no file {readable(path)}", "no_such_file")
        return replica.model.inodes[file_id]

    async def _read(self, inode: Inode, request: ReadFile) -> FilePiece:
        """Reads again if another node writes to the range meanwhile, since the disk may then hold a placeholder."""
        replica, start = self._replica, request.offset
        if not stat.S_ISREG(inode.mode):
            raise Refusal(f"{readable(request.path)} is a directory", "no_such_file")
        with replica.pinned(inode.id):
            while True:
                replica.drain()
                size_bytes, mtime_ns = inode.size, inode.mtime_ns
                data = bytearray(max(0, min(MAX_READ_BYTES, size_bytes - start)))
                await self._content.bring(inode.id, start, start + len(data))
                fd = await replica.open(inode.id, os.O_RDONLY)
                try:
                    await read_at(fd, memoryview(data), start)
                except EOFError:  # it has been cut short
                    continue
                finally:
                    os.close(fd)
                if not (missing := replica.missing.get(inode.id)) or not missing.within(start, start + len(data)):
                    return FilePiece(data=bytes(data), size_bytes=size_bytes, mtime_ns=mtime_ns)


def _listed(name: bytes, inode: Inode) -> Listed:
    if stat.S_ISDIR(inode.mode):
        return Listed(name=name, kind="directory", mtime_ns=inode.mtime_ns)
    if stat.S_ISLNK(inode.mode):
        return Listed(name=name, kind="link", mtime_ns=inode.mtime_ns, target=inode.target)
    return Listed(name=name, kind="file", size_bytes=inode.size, mtime_ns=inode.mtime_ns)
