"""Gives the files outside the job's directory inode numbers that are the same on every node and after every move.

A number is a hash of the file's real path on the submitter's machine, or at the site. A process asks once on each node
(native/files/identities.c), and the answer is an entry on the file table. For what the job has brought, the entry also
holds the times, mode and links that the submitter's file had.
"""

import contextlib
import errno
import functools
import os
import stat
from collections import Counter, deque
from collections.abc import Mapping
from pathlib import Path

import msgspec

from towline.host.layouts.files import BROUGHT, KERNELS_OWN, OUTSIDE, UNLOCKED, UNREAD
from towline.pilot.files.outside.outside import Outside
from towline.pilot.files.replica.file_table import Entry, hash_name
from towline.pilot.files.replica.replica import Replica
from towline.protocol.settings import MOUNTS_FILE, TIMES_FILE
from towline.protocol.software import COPIES, LISTINGS, UNLISTED
from towline.store import tree
from towline.store.times import mtime_of

_KERNEL_FILE_SYSTEMS = {b"proc", b"sysfs", b"cgroup", b"cgroup2", b"devpts"}
_MOST_ENTRIES, _MOST_CHANGED = 100_000, 1000
_DIRECTORY_BYTES = 4096
_KINDS = {tree.File: stat.S_IFREG, tree.Directory: stat.S_IFDIR, tree.Symlink: stat.S_IFLNK}


@functools.lru_cache(maxsize=1024)
def id_of_path(path: bytes) -> int:
    """A listing derives the numbers of its names from the directory's in the same way."""
    parent, _, name = path.rstrip(b"/").rpartition(b"/")
    return hash_name(id_of_path(parent) if name else 0, name) >> 1


class Identities:
    def __init__(self, replica: Replica, outside: Outside) -> None:
        self._replica, self._table, self._outside = replica, replica.file_table, outside
        self._bundle: bytes | None = None
        self._brought: Mapping[str, tree.Entry] = {}
        self._notes: dict[str, dict[bytes, int]] = {}
        self._unread: deque[int] = deque()  # slots, the oldest first
        self._taken: set[int] = set()  # the numbers in the places where the job may change names
        self._changed: dict[bytes, None] = {}  # the paths there whose files may have another path's number
        self._inherited: dict[bytes, int] = {}
        for line in Path("/proc/self/mountinfo").read_bytes().splitlines():
            if line.partition(b" - ")[2].split()[0] in _KERNEL_FILE_SYSTEMS:
                self._table.add_key(KERNELS_OWN, os.makedev(*map(int, line.split()[2].split(b":"))))

    def set_bundle(self, bundle: Path, entries: Mapping[str, tree.Entry]) -> None:
        self._bundle, self._brought = bytes(bundle.resolve()), entries

    def inherit(self, ids: Mapping[bytes, int]) -> None:
        """`ids` is what `exceptions` gave at the checkpoint."""
        self._inherited = dict(ids)
        self._taken |= set(ids.values())

    def exceptions(self) -> dict[bytes, int]:
        """The files that the job has renamed or replaced, whose numbers do not follow from their paths."""
        ids = dict(list(self._inherited.items())[-_MOST_CHANGED:])
        for path in self._changed:
            with contextlib.suppress(OSError):
                entry = self._table.find((status := os.lstat(self._outside.on_node(path))).st_dev, status.st_ino)
                if entry and entry.id not in (0, id_of_path(path)):
                    ids[path] = entry.id
        return ids

    def note_changed(self, path: bytes) -> None:
        self._changed.pop(path, None)
        self._changed[path] = None
        if len(self._changed) > _MOST_CHANGED:
            del self._changed[next(iter(self._changed))]

    async def identify(self, path: bytes) -> int:
        """The answer for a process that has asked about this real path."""
        async with self._table.names:
            if path.startswith(b"/") and not tree.is_within(path, bytes(self._replica.root)):
                try:
                    self._add(path, os.lstat(self._outside.on_node(path)))
                except OSError:  # removed meanwhile
                    return -errno.ENOENT
        return int(self._table.header.epoch)

    def _add(self, path: bytes, status: os.stat_result) -> None:
        entry = self._table.find(status.st_dev, status.st_ino)
        is_changeable = (path + b"/").startswith(self._outside.changeable)
        if entry and entry.id and is_changeable and entry.flags & UNLOCKED:
            return entry.note(status)
        if entry and entry.id and not entry.flags & UNLOCKED and mtime_of(status) >= entry.mtime_ns:
            return
        if entry and entry.flags & UNLOCKED:  # a removed file had this inode
            entry = None
        if entry is None:
            self._make_room()
            self._unread.append(slot := self._table.add(status, 0, OUTSIDE | UNREAD))
            entry = self._table.entry(slot)
        entry.mtime_ns, entry.present = mtime_of(status), self._file_system_of(path)
        if self._bundle and path.startswith(self._bundle + b"/"):
            self._show_brought(entry, os.fsdecode(path[len(self._bundle) + 1 :]), status)
        elif is_changeable:
            entry.flags |= UNLOCKED  # such a file is the node's own, and so are its locks
            entry.id = self._id_of_changeable(path)
        else:
            entry.id = id_of_path(path)

    def _make_room(self) -> None:
        if len(self._unread) >= _MOST_ENTRIES:
            entry = self._table.entry(slot := self._unread.popleft())
            if entry.inode and entry.flags & UNREAD and not entry.lock_uses:
                self._taken.discard(entry.id)
                self._table.remove(slot)

    def _id_of_changeable(self, path: bytes) -> int:
        """A file that takes the name of another must not get its number."""
        if not (file_id := self._inherited.pop(path, 0)) and (file_id := id_of_path(path)) in self._taken:
            file_id = hash_name(file_id, b"%d" % self._table.stamp()) >> 1
        if file_id != id_of_path(path):
            self.note_changed(path)
        self._taken.add(file_id)
        return file_id

    @functools.cached_property
    def _further_links(self) -> Counter[bytes]:
        """By path in the bundle: a file's other names, or a directory's subdirectories."""
        entries = self._brought.values()
        links = Counter(entry.target for entry in entries if isinstance(entry, tree.HardLink))
        return links + Counter(os.path.dirname(entry.path) for entry in entries if isinstance(entry, tree.Directory))

    def _note(self, name: str) -> dict[bytes, int]:
        """One of the bundle's files that say something of the submitter's paths. An older bundle lacks them."""
        if self._bundle and name not in self._notes:
            path = Path(os.fsdecode(self._bundle), name)
            self._notes[name] = (
                msgspec.msgpack.decode(path.read_bytes(), type=dict[bytes, int]) if path.exists() else {}
            )
        return self._notes.get(name, {})

    def _file_system_of(self, path: bytes) -> int:
        """By the submitter's mount points, since those of the sites differ."""
        mounts = self._note(MOUNTS_FILE)
        return next((mounts[each] for each in (path, *tree.parents_of(path)) if each in mounts), 0)

    def _show_brought(self, entry: Entry, name: str, status: os.stat_result) -> None:
        """`name` is the path in the bundle. The number is set last, since processes take no lock."""
        assert self._bundle
        real = self._bundle + b"/" + os.fsencode(name)
        for stand_ins in (COPIES + LISTINGS, COPIES + UNLISTED):
            if tree.is_within(name, stand_ins):
                name = COPIES + name.removeprefix(stand_ins)
        if isinstance(brought := self._brought.get(name), tree.HardLink):
            brought = self._brought[name := os.fsdecode(brought.target)]
        kind, shown = stat.S_IFMT(status.st_mode), self._table.attributes_of(entry)
        mode, links, shown.mtime_ns = status.st_mode, 1, 0
        if brought and not isinstance(brought, tree.HardLink) and _KINDS[type(brought)] == kind:
            mode = mode if isinstance(brought, tree.Symlink) else kind | brought.mode
            links, shown.mtime_ns = 1 + stat.S_ISDIR(kind) + self._further_links[brought.path], brought.mtime_ns
        shown.mtime_ns = shown.mtime_ns or self._note(TIMES_FILE).get(os.fsencode(name.removeprefix(COPIES)), 0)
        shown.read_ns = mode | links << 32
        entry.size = _DIRECTORY_BYTES if stat.S_ISDIR(kind) else status.st_size
        if stat.S_ISLNK(kind):
            entry.size = len(os.readlink(real).removeprefix(self._bundle + os.fsencode("/" + COPIES)))
        entry.flags |= BROUGHT
        is_copy = tree.is_within(name, COPIES)
        path = os.fsencode(name.removeprefix(COPIES) if is_copy else f"/dev/bundle/{name}")
        entry.present = self._file_system_of(path)
        entry.id = id_of_path(path)
