"""Builds a node's replica at the start of an incarnation: every name and size, and none of the content."""

import os
import stat
from collections.abc import Iterable
from pathlib import Path

from towline.pilot.files.changes import Created, Linked
from towline.pilot.files.errors import CannotFollow
from towline.pilot.files.model import ROOT, TOPS, UNLINKED, WORK, InChunk, Inode
from towline.pilot.files.mounts import COPY, Mounts
from towline.pilot.files.replica import Replica
from towline.pilot.files.snapshot import History, SavedFiles
from towline.store.tree import Directory, File, HardLink, Symlink


def lay_out(replica: Replica, saved: SavedFiles, own_directories: Iterable[Path]) -> None:
    listing = saved.listing
    if len(listing) > (most_files := replica.file_table.trailer.most_files):
        raise CannotFollow(f"the working directory has {len(listing):,} files, and the limit is {most_files:,}")
    replica.mounts = Mounts(replica.root, saved.paths, own_directories)
    model, ids = replica.model, {b"": ROOT}
    directories = []
    for file_id, entry, history in listing:
        parent, _, name = entry.path.rpartition(b"/")
        ids[entry.path] = file_id = ids[entry.target] if isinstance(entry, HardLink) else file_id
        if isinstance(entry, HardLink) or file_id in model.inodes:  # a tree has no hard links to symbolic links
            model.change_names(Linked(file_id, ids[parent], name, 0))
            if isinstance(entry, Symlink):
                replica.file_table.note_link(name)
            replica.link(model.path(file_id), entry.path)
            continue
        if isinstance(entry, Symlink):
            model.change_names(Created(file_id, ids[parent], name, stat.S_IFLNK | 0o777, 0, entry.target))
        elif isinstance(entry, File):
            model.change_names(Created(file_id, ids[parent], name, stat.S_IFREG | entry.mode, 0))
            set_content(model.inodes[file_id], entry)
        else:
            directories.append((file_id, entry, history))
            model.change_names(Created(file_id, ids[parent], name, stat.S_IFDIR | 0o700, 0))
        _set_history(model.inodes[file_id], entry, history)
        replica.place(model.inodes[file_id], entry.path)
    replica.unlinked_fd = os.open(TOPS[UNLINKED], os.O_PATH, dir_fd=replica.root_fd)
    for file_id in saved.rewritten:
        if file_id in model.inodes:
            model.inodes[file_id].is_rewritten = True
    model.unkept = set(saved.unkept)
    for file_id in model.inodes.keys() & saved.emptied:
        model.inodes[file_id].was_emptied = True
    for file_id in model.inodes.keys() & saved.reserved:
        model.inodes[file_id].is_reserved = True
    model.stand_ins = set(saved.stand_ins)
    if saved.paths:
        _nest_working_directory(replica, saved.paths.directory)
        replica.mounts.write_table()
    for file_id, directory, history in reversed(directories):  # last, as one may be read-only
        inode = model.inodes[file_id]
        model.set_mode(inode, stat.S_IFDIR | directory.mode)
        _set_history(inode, directory, history)
        replica.set_attributes(inode, directory.path)
        replica.show(inode)
    model.latest_ns = max(history.changed_ns for _, _, history in listing)
    replica.note_latest()


def set_content(inode: Inode, file: File) -> None:
    inode.size = file.size_bytes
    inode.may_have_holes = sum(extent.length for extent in file.extents) < file.size_bytes
    for extent in file.extents:
        source = InChunk(extent.chunk, extent.offset - extent.chunk_offset)
        inode.sources.set(extent.offset, extent.offset + extent.length, source)


def _set_history(inode: Inode, entry: Directory | File | Symlink, history: History) -> None:
    inode.btime_ns, inode.atime_ns, inode.mtime_ns = history.btime_ns, history.atime_ns, entry.mtime_ns
    inode.changed_ns = history.changed_ns


def _nest_working_directory(replica: Replica, directory: bytes) -> None:
    """Moves it to where it lies among its links' targets. The model goes on reaching it through a link."""
    at, nested = replica.root_fd, COPY + directory
    os.rename(TOPS[WORK], nested, src_dir_fd=at, dst_dir_fd=at)
    os.symlink(nested, TOPS[WORK], dir_fd=at)
