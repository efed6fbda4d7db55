"""Takes delivered files off this node's disk and out of later cuts. `lead/deliveries.py` says when.

Every node does so by itself, while all processes are parked and all changes are settled, so the nodes need not tell
each other. Such a file keeps its name, size and times, and a read brings its content back from the delivered copy.
"""

import asyncio
import fcntl
import os
import stat
from collections import Counter
from collections.abc import Iterator

from towline.host.tasks import Tasks
from towline.pilot.files.coherence.evicting import free_disk, locked
from towline.pilot.files.replica.disk import is_in_use
from towline.pilot.files.replica.model import InChunk, Inode, is_changed_input, is_library
from towline.pilot.files.replica.replica import Replica
from towline.protocol import delivery
from towline.protocol.delivery import DeliveredFile
from towline.protocol.jobs import JobSpec
from towline.store.in_place import extents_in_place
from towline.store.paged.names import ROOT, is_input, path_in_job, paths_in_tree
from towline.store.paged.records import Record
from towline.store.tree_patterns import Patterns

_FILES_PER_TURN = 256


class Dropping:
    def __init__(self, spec: JobSpec, replica: Replica, tasks: Tasks) -> None:
        self._replica, self._model, self._tasks = replica, replica.model, tasks
        self._patterns = Patterns([each.pattern for each in spec.deliveries])
        self._drop: tuple[int, asyncio.Task[None]] | None = None  # the newest, with its attempt
        self._written = Counter[int]()
        if spec.deliveries:
            self._model.written_here = self._written

    @property
    def latest_ns(self) -> int:
        """At the start, and once all nodes have answered `FindDroppable`, every later change gets a later time."""
        return self._model.latest_ns

    async def answer(self, request: delivery.NodeRequest) -> object:
        self._replica.drain()
        match request:
            case delivery.MeasureOutput():
                return self._new_bytes()
            case delivery.ListReadBack():
                return await self._list_read_back()
            case delivery.FindDroppable():
                self._replica.note_latest()
                answer = delivery.Droppable(indexes=await self._find_droppable(request), new_bytes=self._new_bytes())
                self._written.clear()
                return answer
            case delivery.DropFiles():
                if not self._drop or self._drop[0] < request.attempt:
                    self._drop = request.attempt, self._tasks.start(self._drop_all(request.files))
                await asyncio.shield(self._drop[1])
                return None

    def _new_bytes(self) -> int:
        """What this node has written since the last cut, to files that match or that lie behind a link."""
        inodes, total = self._model.inodes, 0
        for file_id, size_bytes in self._written.items():
            for path in paths_in_tree([self._model.path(file_id)]) if file_id in inodes else ():
                if path.startswith(b"/") or self._patterns.choose(path):
                    total += min(size_bytes, inodes[file_id].size)
        return total

    def _way_to(self, path: bytes) -> Iterator[Inode]:
        """The inodes along a path of the job's tree. If the path leads nowhere, the last is the root."""
        inode = self._model.inodes[ROOT]
        for name in path_in_job(path).split(b"/"):
            if name not in inode.children:
                yield self._model.inodes[ROOT]
                return
            yield (inode := self._model.inodes[inode.children[name]])

    def _unchanged_at(self, path: bytes, kind: int, since_ns: int) -> Inode | None:
        *folders, inode = self._way_to(path)
        changed_ns = max([inode.changed_ns, *(self._model.moved_ns.get(each.id, 0) for each in folders)])
        return inode if changed_ns <= since_ns and stat.S_IFMT(inode.mode) == kind else None

    def _is_read_back(self, inode: Inode | Record) -> bool:
        """Reads before the last write do not count, since HDF5 reads each file that it makes."""
        read_ns = self._replica.read_ns(inode.id) or inode.atime_ns
        return stat.S_ISREG(inode.mode) and read_ns > max(inode.btime_ns, min(inode.mtime_ns, inode.changed_ns))

    async def _list_read_back(self) -> list[bytes]:
        links: list[tuple[int, bytes]] = []
        for count, file_id in enumerate(self._model.inodes):
            if count % _FILES_PER_TURN == 0:
                await asyncio.sleep(0)
            if not is_input(file_id) and (inode := self._replica.idle.glance(file_id)) and self._is_read_back(inode):
                links += inode.links
        return paths_in_tree(self._model.path(*link) for link in links)

    async def _find_droppable(self, request: delivery.FindDroppable) -> list[int]:
        indexes, since_ns = [], request.unchanged_since_ns
        for index, file in enumerate(request.files):
            if index % _FILES_PER_TURN == 0:
                await asyncio.sleep(0)
            inode = self._unchanged_at(file.path, stat.S_IFREG, since_ns)
            if not inode or inode.size != file.size_bytes or inode.id in self._replica.held:
                continue
            if not all(self._unchanged_at(link, stat.S_IFLNK, since_ns) for link in file.links):
                continue
            is_stored_anyway = is_input(inode.id) and not is_changed_input(inode)
            if is_stored_anyway or self._is_read_back(inode) or any(is_library(name) for _, name in inode.links):
                continue
            if self._replica.is_laid(inode.id):
                async with locked(self._replica, inode.id, os.O_RDONLY) as fd:
                    if is_in_use(fd, fcntl.F_WRLCK):
                        continue
            indexes.append(index)
        return indexes

    async def _drop_all(self, files: list[DeliveredFile]) -> None:
        replica, ids = self._replica, []
        for count, file in enumerate(files):
            if count % _FILES_PER_TURN == 0:
                await asyncio.sleep(0)
            *_, found = self._way_to(file.path)
            if not replica.is_laid(found.id):
                self._point_at_copy(found.id, file)
                replica.mark_unasked(found.id)
                continue
            async with locked(self._replica, found.id, os.O_RDONLY) as fd:
                self._point_at_copy(found.id, file)
                replica.mark_all_missing(found.id, fd)
            ids.append(found.id)
        self._tasks.start(self._free_disk(ids))

    def _point_at_copy(self, file_id: int, file: DeliveredFile) -> None:
        sources = self._model.to_change(file_id).sources
        for extent in extents_in_place(file, [(start, end) for start, end, _ in sources.within()]):
            source = InChunk(extent.chunk, extent.offset - extent.chunk_offset)
            sources.set(extent.offset, extent.offset + extent.length, source)

    async def _free_disk(self, ids: list[int]) -> None:
        """It can take seconds, so the processes run meanwhile."""
        for file_id in filter(self._replica.missing.__contains__, ids):
            await free_disk(self._replica, file_id)
