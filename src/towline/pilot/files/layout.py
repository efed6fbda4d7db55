"""Builds a node's replica at the start of an incarnation: every name and size, and none of the content."""

import os
import stat
from collections.abc import Iterable
from pathlib import Path

from towline.pilot.files.board import MAX_FILES
from towline.pilot.files.changes import Created, Linked
from towline.pilot.files.errors import CannotFollow
from towline.pilot.files.model import TOPS, WORK, InChunk
from towline.pilot.files.mounts import COPY, Mounts
from towline.pilot.files.replica import Replica
from towline.pilot.files.snapshot import SavedFiles
from towline.store.tree import File, HardLink, Symlink


def lay_out(replica: Replica, saved: SavedFiles, own_directories: Iterable[Path]) -> None:
    listing = saved.listing
    if len(listing) > MAX_FILES:
        raise CannotFollow(f"the working directory has {len(listing):,} files, and the limit is {MAX_FILES:,}")
    replica.mounts = Mounts(replica.root, saved.paths, own_directories)
    replica.mounts.write_table()
    model, ids = replica.model, {}
    directories = []
    for file_id, entry in listing:
        parent, _, name = entry.path.rpartition(b"/")
        ids[entry.path] = file_id
        if isinstance(entry, HardLink):
            model.change_names(Linked(ids[entry.target], ids[parent], name))
            replica.link(entry.target, entry.path)
            continue
        if isinstance(entry, Symlink):
            if file_id in model.inodes:  # a tree has no hard links to symbolic links
                model.change_names(Linked(file_id, ids[parent], name))
                replica.link(model.path(file_id), entry.path)
                continue
            model.change_names(Created(file_id, ids[parent], name, stat.S_IFLNK | 0o777, entry.mtime_ns, entry.target))
        elif isinstance(entry, File):
            model.change_names(Created(file_id, ids[parent], name, stat.S_IFREG | entry.mode, entry.mtime_ns))
            inode = model.inodes[file_id]
            inode.size = entry.size_bytes
            for extent in entry.extents:
                source = InChunk(extent.chunk, extent.offset - extent.chunk_offset)
                inode.sources.set(extent.offset, extent.offset + extent.length, source)
        else:
            directories.append((file_id, entry))
            if parent:
                model.change_names(Created(file_id, ids[parent], name, stat.S_IFDIR | 0o700, 0))
        replica.place(model.inodes[file_id], entry.path)
    for file_id in saved.rewritten:
        if file_id in model.inodes:
            model.inodes[file_id].is_rewritten = True
    if saved.paths:
        _nest_working_directory(replica, saved.paths.directory)
    for file_id, directory in reversed(directories):  # last, as one may be read-only
        inode = model.inodes[file_id]
        inode.mode, inode.mtime_ns = stat.S_IFDIR | directory.mode, directory.mtime_ns
        replica.set_attributes(inode, directory.path)


def _nest_working_directory(replica: Replica, directory: bytes) -> None:
    """Moves it to where it lies among its links' targets. The model goes on reaching it through a link."""
    at, nested = replica.root_fd, COPY + directory
    os.rename(TOPS[WORK], nested, src_dir_fd=at, dst_dir_fd=at)
    os.symlink(nested, TOPS[WORK], dir_fd=at)
