"""Lays the files of a user's put into this node's replica.

Every node does so by itself, while all processes are parked and all changes are settled, so the nodes need not tell
each other. As with inputs, the content stays in the store until it is read.
"""

import stat
import time
from collections.abc import Sequence

from blake3 import blake3

from towline.chains.tree_put import read_destination, read_put
from towline.pilot.contracts import NodeContext
from towline.pilot.files.coherence.content import Content
from towline.pilot.files.replica.changes import Created, Linked, Removed
from towline.pilot.files.replica.counted_writes import PUT
from towline.pilot.files.replica.disk import past_sockets
from towline.pilot.files.replica.model import InChunk, Inode, is_library
from towline.pilot.files.replica.replica import Replica
from towline.pilot.files.replica.sought import Sought
from towline.pilot.files.replica.spans import Spans
from towline.protocol.base import Digest, Refusal
from towline.protocol.gang import PlaceFiles
from towline.protocol.user_events import UserEvent
from towline.store.paged.names import ROOT, path_in_job
from towline.store.tree import File, Symlink
from towline.store.tree_namespace import Named


class Puts:
    def __init__(self, context: NodeContext, replica: Replica, content: Content, sought: Sought) -> None:
        self._context, self._replica, self._content, self._sought = context, replica, content, sought

    async def plan(self, events: Sequence[UserEvent], checkpoint: Digest | None) -> list[PlaceFiles | Refusal]:
        """On the lead's node, for the puts that are tied to the checkpoint."""
        reader, plans = self._context.reader, list[PlaceFiles | Refusal]()
        spec = self._context.launch.spec
        destination = await read_destination(reader, checkpoint, spec.inputs, spec.datasets)
        time_ns = max(time.time_ns(), self._replica.model.latest_ns + 1)  # the newest, as `make` must find them
        for event in events:
            assert event.files
            put = await read_put(reader, event.files)
            try:
                places = destination.add(put)
            except Refusal as refusal:
                plans.append(refusal)
            else:
                paths = [names[0] if names else b"" for names in places]
                plans.append(plan := PlaceFiles(key=event.key, files=event.files, paths=paths, time_ns=time_ns))
                plan.must_be_read = event.must_be_read
                plan.hard_links = {names[0]: names[1:] for names in places if names[1:]}
        return plans

    async def place(self, put: PlaceFiles) -> None:
        replica, entries = self._replica, (await read_put(self._context.reader, put.files)).entries
        async with replica.file_table.names:
            replica.drain()
            ids = [self._make(put, path, entry) for path, entry in zip(put.paths, entries, strict=True) if path]
            for path, other in ((path, other) for path, others in put.hard_links.items() for other in others):
                parent, name, _ = self._clear(put, other)
                await replica.apply_names(Linked(put_file_id(put.key, path), parent, name, put.time_ns))
        # The loader reads without asking, and so may anything on a node that keeps all files current.
        await self._content.bring_all(
            file_id for file_id in ids if replica.keeps_all_current or is_library(replica.model.path(file_id))
        )

    def _clear(self, put: PlaceFiles, path: bytes) -> tuple[int, bytes, bool]:
        """Returns the path's directory and last name, and whether the file that was there had yet to be read."""
        replica, model, parent = self._replica, self._replica.model, ROOT
        *directories, name = path_in_job(path).split(b"/")
        self._sought.note_put(name)
        replica.uses.note_put(path_in_job(path))
        for directory in directories:
            parent = model.inodes[parent].children[directory]
        was_unread = False
        if old_id := model.inodes[parent].children.get(name):
            was_unread = self._content.unread.take(old_id)
            replica.file_table.header.directory_moves += 1  # a call that has just missed a deferred file is repeated
            replica.remove_files([Removed(old_id, parent, name, put.time_ns)])
        return parent, name, was_unread

    def _make(self, put: PlaceFiles, path: bytes, entry: Named) -> int:
        replica, model = self._replica, self._replica.model
        parent, name, was_unread = self._clear(put, path)
        created = Created(put_file_id(put.key, path), parent, name, _mode_of(entry), put.time_ns, is_afresh=True)
        created.target = entry.target if isinstance(entry, Symlink) else b""
        with replica.modes.way_to(parent):
            model.change_names(created)
            inode, on_disk = model.inodes[created.id], model.path(created.id)
            if isinstance(entry, File):
                _set_content(inode, entry)
                self._note_for_success_check(inode)
                if (put.must_be_read or was_unread) and entry.size_bytes:  # an empty one can only be a flag
                    self._content.unread.paths[inode.id] = path
            past_sockets(lambda: replica.place(inode, on_disk), replica.root_fd, on_disk)
        replica.show(model.inodes[parent])
        return inode.id

    def _note_for_success_check(self, inode: Inode) -> None:
        if check := self._context.launch.spec.success:
            self._content.unread.never_brought.add(inode.id)
            if check.file and inode.size and self._context.node == 0:
                inode.counted = Spans.of([(0, inode.size, PUT)])


def _set_content(inode: Inode, file: File) -> None:
    inode.size = file.size_bytes
    inode.may_have_holes = sum(extent.length for extent in file.extents) < file.size_bytes
    for extent in file.extents:
        source = InChunk(extent.chunk, extent.offset - extent.chunk_offset)
        inode.sources.set(extent.offset, extent.offset + extent.length, source)


def _mode_of(entry: Named) -> int:
    if isinstance(entry, Symlink):
        return stat.S_IFLNK | 0o777
    return (stat.S_IFREG if isinstance(entry, File) else stat.S_IFDIR) | entry.mode


def put_file_id(key: str, path: bytes) -> int:
    """The same on every node, and in the range of the files that the job makes."""
    return int.from_bytes(blake3(key.encode() + b"\0" + path).digest(7)) | 1 << 62
