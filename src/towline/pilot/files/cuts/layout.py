"""Builds a node's replica at the start of an incarnation: names and sizes, and none of the content.

The kernel takes 30 microseconds to make a file, so that is done a page at a time in several threads, and beyond the
first thousands only when a file is looked for (`replica/deferred.py`). The files start idle, in their pages.
"""

import os
import stat
from array import array
from collections import defaultdict, deque
from collections.abc import Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from towline.pilot.access_times import unread_ns
from towline.pilot.files.cuts.pages import Page
from towline.pilot.files.cuts.saved_files import SavedFiles
from towline.pilot.files.errors import CannotFollow
from towline.pilot.files.replica.deferred import may_wait
from towline.pilot.files.replica.empty_files import LAID, EmptyFiles
from towline.pilot.files.replica.file_table import NO_SLOT
from towline.pilot.files.replica.inode_records import has_holes
from towline.pilot.files.replica.model import is_library
from towline.pilot.files.replica.mounts import COPY, Mounts
from towline.pilot.files.replica.replica import Replica
from towline.protocol.base import Digest
from towline.store.api import MAX_CHUNK_BYTES, invalid, is_in_dataset
from towline.store.paged.names import ROOT, SCRATCH, TOPS, UNLINKED, WORK
from towline.store.paged.records import Record

MOST_LAID_AT_START = 10_000
_MOST_THREADS = 8
_OWNERS_RIGHTS = 0o600


@dataclass
class LaidOut:
    pages: list[Page] = field(default_factory=list)
    directories: dict[int, bytes] = field(default_factory=dict)  # their paths by their ids, parents first
    # Of the files that have content:
    count: int = 0
    size_bytes: int = 0
    libraries: list[int] = field(default_factory=list)
    small_in_chunk: dict[Digest, "array[int]"] = field(default_factory=lambda: defaultdict(lambda: array("Q")))


@dataclass
class _Making:
    """A page whose regular files a thread is making."""

    page: Page
    records: list[Record]
    deferred: list[bool]  # for each of those
    files: EmptyFiles
    result: Future[None]


def lay_out(replica: Replica, saved: SavedFiles, own_directories: Iterable[Path]) -> LaidOut:
    replica.mounts = Mounts(replica.root, paths := saved.tree.paths, own_directories)
    layout, replica.model.latest_ns = _Layout(replica), max(0, saved.latest_ns)
    layout.make(saved.pages)
    if paths:
        _nest_working_directory(replica, paths.directory)
        replica.mounts.write_table()
    layout.finish_directories()
    replica.model.unkept, replica.model.stand_ins = set(saved.tree.unkept), set(saved.facts.stand_ins)
    replica.note_latest()
    replica.unlinked_fd = os.open(TOPS[UNLINKED], os.O_PATH, dir_fd=replica.root_fd)
    return layout.laid


class _Layout:
    def __init__(self, replica: Replica) -> None:
        self._replica, self._model, self._table = replica, replica.model, replica.file_table
        self.laid, self._count = LaidOut(), 0
        self._directories: dict[int, Record] = {}
        # By directory: the start of a path there, and its names and their ids. Each name ends in a zero byte.
        self._places: dict[int, tuple[bytes, bytearray, array[int]]] = {}
        self._incomplete: set[int] = set()  # the directories with deferred files
        self._unread_ns = unread_ns(os.fstat(replica.root_fd).st_ctime_ns)

    def make(self, pages: Iterable[tuple[Page, list[Record]]]) -> None:
        threads, making = min(_MOST_THREADS, len(os.sched_getaffinity(0))), deque[_Making]()
        with ThreadPoolExecutor(threads) as pool:
            for page, records in pages:
                self._count_in(page, records)
                if page.has_directories:
                    self._directories.update(zip(page.ids, records, strict=True))
                    continue
                self._make_directories()
                making.append(self._begin(page, records, pool))
                while making and (making[0].result.done() or len(making) > 2 * threads):
                    self._finish(making.popleft())
            self._make_directories()
            while making:
                self._finish(making.popleft())

    def _count_in(self, page: Page, records: list[Record]) -> None:
        self.laid.pages.append(page)
        self._model.latest_ns = max(self._model.latest_ns, *[record.changed_ns for record in records])
        self._count += len(records)
        if self._count > (most_files := self._table.header.most_files):
            raise CannotFollow(f"the working directory has more than {most_files:,} files, which is the limit")

    def _make_directories(self) -> None:
        """Only the first call does anything."""
        if self._places:
            return
        below, at = defaultdict[int, list[Record]](list), self._replica.root_fd
        for record in self._directories.values():
            below[record.links[0][0]].append(record)
        self._places[ROOT], todo = (b"", bytearray(), array("Q")), below[ROOT]
        for record in todo:
            path = self.laid.directories[record.id] = self._name(record.id, *record.links[0])
            self._places[record.id] = path + b"/", bytearray(), array("Q")
            os.mkdir(path, 0o700, dir_fd=at)
            self._replica.slots[record.id] = self._table.add(os.lstat(path, dir_fd=at), record.id)
            todo += below[record.id]
        has_tops = all(self.laid.directories.get(top) == name for top, name in TOPS.items() if top != SCRATCH)
        if not has_tops or len(todo) != len(self._directories):
            raise invalid("invalid saved files: a directory is missing")

    def _name(self, file_id: int, parent: int, name: bytes) -> bytes:
        """Notes the name, and returns its path."""
        try:
            start, names, ids = self._places[parent]
        except KeyError:
            raise invalid(f"invalid saved files: {name!r} is in no directory") from None
        names += name + b"\0"
        ids.append(file_id)
        return start + name

    def _begin(self, page: Page, records: list[Record], pool: ThreadPoolExecutor) -> _Making:
        paths, structs, pack = [], [], LAID.pack
        defers = self._count > MOST_LAID_AT_START and self._replica.deferred.is_allowed
        deferred = [defers and len(each.links) == 1 and may_wait(each.mode, *each.links[0]) for each in records]
        for each, is_deferred in zip(records, deferred, strict=True):
            parent, name = each.links[0]
            if is_deferred:
                self._name(each.id, parent, name)
                self._incomplete.add(parent)
            elif stat.S_ISREG(each.mode):
                paths.append(self._name(each.id, parent, name))
                times_ns = each.read_ns or each.atime_ns, each.mtime_ns, each.btime_ns
                flags = bool(each.pieces), has_holes(each), parent == UNLINKED
                structs.append(pack(each.id, each.mode, each.size, *times_ns, each.changed_ns or each.btime_ns, *flags))
        self._table.header.files += sum(deferred)
        files = EmptyFiles(structs, paths)
        return _Making(page, records, deferred, files, pool.submit(files.make, self._replica.root_fd, self._unread_ns))

    def _finish(self, making: _Making) -> None:
        making.result.result()
        slots, made = array("i"), iter(making.files.enter(self._table))
        for record, is_deferred in zip(making.records, making.deferred, strict=True):
            if is_deferred:
                slots.append(NO_SLOT)
            else:
                slots.append(next(made) if stat.S_ISREG(record.mode) else self._make_link_or_pipe(record))
            if record.pieces:
                self._note_content(record)
            if len(record.links) > 1:
                self._make_other_names(record)
            if record.mode & _OWNERS_RIGHTS != _OWNERS_RIGHTS:
                self._model.restricted[record.id] = record.mode
        is_missing = [bool(record.pieces) for record in making.records]
        self._replica.idle.add(making.page.payload, making.page.ids, slots, is_missing)

    def _make_link_or_pipe(self, record: Record) -> int:
        replica = self._replica
        replica.place(replica.records.inode_of(record), self._name(record.id, *record.links[0]))
        return replica.slots.pop(record.id)

    def _make_other_names(self, record: Record) -> None:
        (first_parent, first_name), *others = record.links
        for parent, name in others:
            if record.target:
                self._table.note_link(name)
            self._replica.link(self._places[first_parent][0] + first_name, self._name(record.id, parent, name))

    def _note_content(self, record: Record) -> None:
        self.laid.count += 1
        self.laid.size_bytes += record.size
        if any(is_library(name) for _, name in record.links):
            self.laid.libraries.append(record.id)
        if record.size < MAX_CHUNK_BYTES and not is_in_dataset(record.pieces[0].chunk):
            for piece in record.pieces:
                self.laid.small_in_chunk[piece.chunk].append(record.id)

    def finish_directories(self) -> None:
        """This comes last, and children first, as one may be read-only."""
        replica, model = self._replica, self._model
        model.inodes[ROOT].children = self._children_of(ROOT)
        for file_id, path in reversed(self.laid.directories.items()):
            inode = model.inodes[file_id] = replica.records.inode_of(self._directories.pop(file_id))
            model.set_mode(inode, inode.mode)
            model.directories.add(file_id)
            replica.set_attributes(inode, path)
            replica.show(inode)
            inode.children = self._children_of(file_id)
            replica.idle.count_names(inode)
            if replica.idle.are_many_awake.is_set():
                deque(replica.idle.make_idle(), maxlen=0)

    def _children_of(self, directory: int) -> dict[bytes, int]:
        _, names, ids = self._places.pop(directory)
        if directory in self._incomplete:
            self._replica.deferred.note_names(directory, bytes(names))
        return dict(zip(bytes(names).split(b"\0"), ids, strict=False))


def _nest_working_directory(replica: Replica, directory: bytes) -> None:
    """Moves it to where it lies among its links' targets. The model goes on reaching it through a link."""
    at, nested = replica.root_fd, COPY + directory
    os.rename(TOPS[WORK], nested, src_dir_fd=at, dst_dir_fd=at)
    os.symlink(nested, TOPS[WORK], dir_fd=at)
