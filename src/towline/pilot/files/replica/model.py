"""The job's files as every node knows them: names, sizes, and who holds each byte. Nothing here touches a disk."""

import itertools
import re
import stat
from array import array
from collections import Counter, OrderedDict
from collections.abc import Callable, Container, Iterable, Iterator, MutableMapping

import msgspec

from towline.pilot.files.errors import ChangedDataset, Unseen
from towline.pilot.files.replica.changes import Created, Linked, NameChange, Removed, Resized, Touched, Wrote
from towline.pilot.files.replica.counted_writes import CountedWrites
from towline.pilot.files.replica.spans import END, Spans
from towline.protocol.base import Digest
from towline.store.api import is_in_place
from towline.store.paged.names import ABOVE_DATASET_IDS, ROOT, SCRATCH, UNLINKED, is_input, is_of_dataset

MOST_NAMELESS_INPUT_BYTES = 32 << 20  # in all, of the inputs that are kept after the job has changed and removed them
_PAGE_BYTES = 4096
_MOST_SHARES = 50_000
_MOST_REMOVED = 4096

# Only a version follows `.so`, as in `z.so.1.1k`, unless the name starts with `lib`. CMIP calls salinity `so`.
_LIBRARY = re.compile(rb"\.so(\.\d[^.]*)*\Z|\Alib.*\.so\.", re.DOTALL)
_LINK_DRAFT = b".link-"  # in native/files/links_inward.c


class AtNode(msgspec.Struct, frozen=True, gc=False):
    """Another node wrote these bytes."""

    node: int


class Fresh(msgspec.Struct, frozen=True, gc=False):
    """This node wrote them, after `cuts` cuts, and has not stored them."""

    cuts: int


class InChunk(msgspec.Struct, frozen=True, gc=False):
    """The store has them. The chunk's first byte belongs at `origin` in the file."""

    chunk: Digest
    origin: int
    written_here: bool = False  # else they date from before this incarnation
    cuts: int = 0  # the number of the cut that stored them, if they were written here
    chunk_bytes: int = 0  # the chunk's whole size, or 0 if that is unknown


Source = AtNode | Fresh | InChunk


class Inode(msgspec.Struct, gc=False):
    """Kept from the garbage collector, whose passes would otherwise stall the proxy for longer with every file.

    Of two changes to the mode or to a time, the one that was made later wins, in whichever order they arrive.
    A new field also needs a place in `inode_records.py`, or if no cut is to store it, in `idle_files.py`.
    """

    id: int
    mode: int
    btime_ns: int
    atime_ns: int
    mtime_ns: int
    changed_ns: int  # 0 for an input that the job has left alone
    target: bytes = b""
    size: int = 0
    links: tuple[tuple[int, bytes], ...] = ()
    children: dict[bytes, int] = {}
    sources: Spans[Source] = msgspec.field(default_factory=Spans)  # what has none reads as zeros
    is_rewritten: bool = False  # the job has renamed or emptied it, or changed its content other than by appending
    mode_set_ns: int = 0
    atime_set_ns: int = 0
    mtime_set_ns: int = 0
    was_emptied: bool = False
    shrinks: int = 0  # how often it has been cut short in this incarnation
    undone_ns: int = 0  # the time of the newest content under its name that this incarnation has overwritten or dropped
    may_have_holes: bool = False
    is_reserved: bool = False  # room was set aside for it, as by `fallocate`, so its holes count as allocated
    counted: Spans[int] | None = None  # the periods in which its bytes were written: see `counted_writes.py`
    logged_in: int = -1  # `cuts` of the last `ChangeLog` that has it

    @property
    def ctime_ns(self) -> int:
        return self.changed_ns or self.btime_ns

    @property
    def is_nameless(self) -> bool:
        return self.links[0][0] == UNLINKED

    def count_allocated(self) -> int:
        """The bytes of its pages that hold data. Thousands of pieces count as no holes."""
        if self.is_reserved or self.sources.is_many:
            return self.size
        data, pages = self.sources.within(), Spans[None]()
        self.may_have_holes = sum(end - start for start, end, _ in data) < self.size
        for start, end, _ in data:
            pages.set(start // _PAGE_BYTES, -(-end // _PAGE_BYTES), None)
        return _PAGE_BYTES * sum(end - start for start, end, _ in pages.within())

    def in_place(self) -> list[tuple[int, int, InChunk]]:
        """The ranges whose content lies in a plain file at some site."""
        spans = self.sources.within()
        return [(start, end, at) for start, end, at in spans if isinstance(at, InChunk) and is_in_place(at.chunk)]

    def copy(self) -> "Inode":
        """Without its children."""
        counted = self.counted.copy() if self.counted else None
        return msgspec.structs.replace(self, children={}, sources=self.sources.copy(), counted=counted)


def is_changed_input(inode: Inode) -> bool:
    return is_input(inode.id) and stat.S_ISREG(inode.mode) and inode.mtime_ns != inode.btime_ns


class Former(msgspec.Struct, frozen=True, gc=False):
    """A file as it was when it lost one of its names."""

    changed_ns: int
    size: int
    removed_ns: int


class View:
    """The files as they were at one instant. Taking one costs nothing: an inode is copied when it next changes."""

    def __init__(self, live: Callable[[int], Inode | None]) -> None:
        self._live = live
        self.earlier: dict[int, Inode | None] = {}  # None: made since

    def get(self, file_id: int) -> Inode | None:
        """Valid until the model next changes. Its `children` are not part of the view."""
        return self.earlier[file_id] if file_id in self.earlier else self._live(file_id)


class ChangeLog:
    """The ids of the files that have changed after `cuts` cuts, and before the next. Files made together stay so."""

    def __init__(self, cuts: int) -> None:
        self.cuts, self.made, self.others = cuts, array("Q"), array("Q")
        self._forgotten = 0
        self.changed_bytes = 0  # what the next cut will have to store of them, at most.
        self._changed: dict[int, int] = {}  # each file's share of that

    def note_written(self, inode: Inode, more_bytes: int) -> None:
        """However often a file is rewritten, it counts for no more than its size."""
        earlier = self._changed.pop(inode.id, 0)
        self.changed_bytes += (share := min(earlier + more_bytes, inode.size)) - earlier
        if len(self._changed) < _MOST_SHARES:
            self._changed[inode.id] = share

    def note_removed(self, file_id: int) -> None:
        self.changed_bytes -= self._changed.pop(file_id, 0)

    def __iter__(self) -> Iterator[int]:
        return itertools.chain(self.made, self.others)

    def note_forgotten(self, remaining: Container[int]) -> None:
        """No cut needs to hear of a file that came and went, and a job may have any number of those."""
        self._forgotten += 1
        if self._forgotten > max(len(self.made) // 2, _MOST_REMOVED):
            self.made, self._forgotten = array("Q", filter(remaining.__contains__, self.made)), 0


def unlinked_name(file_id: int) -> bytes:
    return b"%x" % file_id


class Model:
    def __init__(self, inodes: MutableMapping[int, Inode], peek: Callable[[int], Inode | None]) -> None:
        """`peek` is like `inodes.get`, for a caller that only reads: see `idle_files.py`."""
        self.inodes, self.peek = inodes, peek
        inodes[ROOT] = Inode(ROOT, stat.S_IFDIR | 0o700, 0, 0, 0, 0)
        self.directories: set[int] = set()  # all but ROOT
        self.log = ChangeLog(0)
        self.restricted: dict[int, int] = {}  # by file: the modes that keep owners from reading, writing or searching
        self.unkept: set[int] = set()  # inputs that the job changed and then removed, and that were too large to keep
        self.counted = CountedWrites()
        self.stand_ins: set[int] = set()  # copies in the place of hard links to files outside, until they are changed
        self.on_stand_in_changed: Callable[[bytes], None] = lambda path: None
        self.on_name_lost: Callable[[bytes, Inode, int], None] = lambda path, inode, time_ns: None
        self.on_given: Callable[[int, bytes, int], None] = lambda file_id, name, time_ns: None  # see `Sights.given`
        self.latest_ns = 0  # of all changes
        self.removed: OrderedDict[bytes, Former] = OrderedDict()  # the files that last lost a name, by that path
        self.moved_ns: dict[int, int] = {}  # by directory: when it was last renamed, in this incarnation
        self.written_here: Counter[int] | None = (
            None  # by file, if they are counted: the bytes that this node has written
        )
        self.views: list[View] = []
        self.watched: dict[int, list[Spans[None]]] = {}  # by file: each gets the ranges that are written or cut off

    def view(self) -> View:
        """Kept up until it is removed from `views`."""
        self.views.append(View(self.peek))
        return self.views[-1]

    def path(self, file_id: int, name: bytes | None = None) -> bytes:
        """One of a file's paths, or that of `name` in a directory, from the job's directory."""
        names = [] if name is None else [name]
        while file_id != ROOT:
            file_id, own_name = self.inodes[file_id].links[0]
            names.append(own_name)
        return b"/".join(reversed(names))

    def to_change(self, file_id: int, *, is_stored: bool = False) -> Inode:
        """The next cut stores the file anew, unless the change only notes where the last one has stored it."""
        inode = self.inodes[file_id]
        if inode.logged_in != self.log.cuts and not is_stored:
            inode.logged_in = self.log.cuts
            self.log.others.append(file_id)
        for view in self.views:
            if file_id not in view.earlier:
                view.earlier[file_id] = inode.copy()
        return inode

    def change_names(self, change: NameChange) -> None:
        time_ns = change.time_ns
        if isinstance(change, Created):
            self._create(change)
        elif isinstance(change, Removed):
            self._displace(change.parent, change.name, time_ns)
        elif isinstance(change, Linked):
            if any(at == SCRATCH and name.startswith(_LINK_DRAFT) for at, name in self.inodes[change.id].links):
                self.stand_ins.add(change.id)
            self._link(change.id, change.parent, change.name, time_ns)
        else:
            if change.new_name in self.inodes[change.new_parent].children:
                self._displace(change.new_parent, change.new_name, time_ns)
            self._unlink(change.parent, change.name, time_ns)
            self._link(change.id, change.new_parent, change.new_name, time_ns)
            self.inodes[change.id].is_rewritten = True
            if stat.S_ISDIR(self.inodes[change.id].mode):
                self.moved_ns[change.id] = time_ns
        if self.removed and not isinstance(change, Removed):
            inode = self.inodes[change.id]
            if former := self.removed.get(self.path(*inode.links[-1])):
                inode.undone_ns = former.changed_ns

    def _create(self, change: Created) -> None:
        file_id, time_ns = change.id, change.time_ns
        _require(file_id not in self.inodes)
        inode = self.inodes[file_id] = Inode(file_id, change.mode, time_ns, time_ns, time_ns, time_ns, change.target)
        inode.atime_set_ns = inode.mtime_set_ns = time_ns
        inode.links, inode.is_rewritten = ((change.parent, change.name),), change.is_afresh
        self.set_mode(inode, change.mode)
        inode.logged_in = self.log.cuts
        self.log.made.append(file_id)
        if stat.S_ISDIR(change.mode):
            self.directories.add(file_id)
        for view in self.views:
            view.earlier[file_id] = None
        self.note_modified(change.parent, time_ns).children[change.name] = file_id

    def create_again(self, change: Created) -> None:
        """Two nodes have created one file at once."""
        inode = self.to_change(change.id)
        _require((change.parent, change.name) in inode.links)
        inode.btime_ns = min(inode.btime_ns, change.time_ns)
        inode.is_rewritten |= change.is_afresh
        self.touch(Touched(change.id, change.time_ns, None, change.time_ns, change.time_ns))
        self.note_modified(change.parent, change.time_ns)

    def change_content(
        self, change: Wrote | Resized, source: Source, parts: Iterable[tuple[int, int]] | None = None
    ) -> None:
        """`parts`: those of the change's range that it sets, if not all."""
        earlier_ns, first = (
            self.inodes[change.id].changed_ns,
            change.start if isinstance(change, Wrote) else change.size,
        )
        inode = self.note_modified(change.id, change.time_ns)
        if change.id in self.stand_ins:
            self.stand_ins.remove(change.id)
            self.on_stand_in_changed(self.path(change.id))
        for changed in self.watched.get(change.id, ()) if self.watched else ():
            change.set_in(changed, None) if isinstance(change, Wrote) else changed.set(change.size, END, None)
        if first < inode.size:
            inode.undone_ns = earlier_ns
        elif first > inode.size:
            inode.may_have_holes = True
            inode.is_reserved |= isinstance(change, Wrote) and change.start == change.end
        if isinstance(change, Wrote):
            if parts is None:
                change.set_in(inode.sources, source)
            for start, end in parts or ():
                inode.sources.set(start, end, source)
            size_bytes = change.size_bytes
            if self.written_here is not None and isinstance(source, Fresh):
                self.written_here[change.id] += size_bytes
            if change.end > inode.size:
                inode.may_have_holes |= bool(change.rows)
                inode.size = change.end
            inode.is_rewritten |= not change.appended
            self.log.note_written(inode, size_bytes)
            if self.counted.period:
                inode.counted = inode.counted or Spans()
                change.set_in(inode.counted, self.counted.period_of(change))
            elif inode.counted:
                change.clear_in(inode.counted)
        else:
            for start, end in [(change.size, END)] if parts is None else parts:
                inode.sources.clear(start, end)
                if inode.counted:
                    inode.counted.clear(start, end)
            inode.shrinks += change.size < inode.size
            inode.was_emptied |= not change.size
            inode.is_reserved &= bool(change.size)
            inode.size, inode.is_rewritten = change.size, True

    def touch(self, change: Touched) -> None:
        inode, time_ns = self._note_changed(change.id, change.time_ns), change.time_ns
        if change.permissions is not None:
            mode = stat.S_IFMT(inode.mode) | change.permissions
            inode.mode_set_ns, mode = max((inode.mode_set_ns, inode.mode), (time_ns, mode))
            self.set_mode(inode, mode)
        if change.atime_ns is not None:
            inode.atime_set_ns, inode.atime_ns = max((inode.atime_set_ns, inode.atime_ns), (time_ns, change.atime_ns))
        if change.mtime_ns is not None:
            inode.mtime_set_ns, inode.mtime_ns = max((inode.mtime_set_ns, inode.mtime_ns), (time_ns, change.mtime_ns))
            if change.mtime_ns != time_ns:
                self.on_given(change.id, b"", time_ns)

    def note_modified(self, file_id: int, time_ns: int) -> Inode:
        inode = self._note_changed(file_id, time_ns)
        if time_ns > inode.mtime_set_ns or (time_ns == inode.mtime_set_ns and time_ns > inode.mtime_ns):
            inode.mtime_set_ns = inode.mtime_ns = time_ns
        return inode

    def set_mode(self, inode: Inode, mode: int) -> None:
        inode.mode, needed = mode, 0o700 if stat.S_ISDIR(mode) else 0o600
        self.restricted.pop(inode.id, None)
        if mode & needed != needed:
            self.restricted[inode.id] = mode

    def forget_unlinked(self, file_id: int) -> None:
        """No view may hold the file."""
        self._forget(self._unlink(UNLINKED, unlinked_name(file_id), 0))
        for view in self.views:
            del view.earlier[file_id]

    def _note_changed(self, file_id: int, time_ns: int) -> Inode:
        inode = self.to_change(file_id)
        if is_of_dataset(file_id, inode.changed_ns):
            if file_id not in ABOVE_DATASET_IDS:
                raise ChangedDataset(self.path(file_id))
            if inode.links and (parent := inode.links[0][0]) in ABOVE_DATASET_IDS:  # the output needs that one too
                self._note_changed(parent, self.inodes[parent].btime_ns or 1)
        if time_ns > inode.changed_ns:
            inode.changed_ns = time_ns
        if time_ns > self.latest_ns:
            self.latest_ns = time_ns
        return inode

    def _link(self, file_id: int, parent: int, name: bytes, time_ns: int) -> None:
        self.note_modified(parent, time_ns).children[name] = file_id
        self._note_changed(file_id, time_ns).links += ((parent, name),)
        self.on_given(parent, name, time_ns)

    def _unlink(self, parent: int, name: bytes, time_ns: int) -> Inode:
        if (file_id := self.note_modified(parent, time_ns).children.pop(name, None)) is None:
            raise Unseen(self.path(parent) + b"/" + name, "created")
        earlier_ns, inode = self.inodes[file_id].changed_ns, self._note_changed(file_id, time_ns)
        inode.links = tuple(link for link in inode.links if link != (parent, name)) if len(inode.links) > 1 else ()
        if parent != UNLINKED:
            self.removed[path := self.path(parent, name)] = Former(earlier_ns, inode.size, time_ns)
            self.removed.move_to_end(path)
            self.on_name_lost(path, inode, time_ns)
            if len(self.removed) > _MOST_REMOVED:
                self.removed.popitem(last=False)
        return inode

    def _displace(self, parent: int, name: bytes, time_ns: int) -> None:
        """A file that loses its last name lives on in UNLINKED, until no node has it open."""
        inode = self._unlink(parent, name, time_ns)
        if stat.S_ISDIR(inode.mode):
            self._forget(inode)
        elif not inode.links:
            self.log.note_removed(inode.id)
            inode.links = ((UNLINKED, hidden := unlinked_name(inode.id)),)
            self.to_change(UNLINKED).children[hidden] = inode.id

    def _forget(self, inode: Inode) -> None:
        del self.inodes[inode.id]
        self.log.note_removed(inode.id)
        self.moved_ns.pop(inode.id, None)
        self.restricted.pop(inode.id, None)
        self.stand_ins.discard(inode.id)
        self.directories.discard(inode.id)
        self.log.note_forgotten(self.inodes)


def _require(ids_are_distinct: bool) -> None:
    """The first release's library can give two new files one id. A restart draws other ids."""
    if not ids_are_distinct:
        raise RuntimeError("two new files got the same id")


def is_library(path: bytes) -> bool:
    """The dynamic loader reads such a file by itself, so it is brought to every node unasked."""
    name = path.rpartition(b"/")[2]
    return b".so" in name and bool(_LIBRARY.search(name))
