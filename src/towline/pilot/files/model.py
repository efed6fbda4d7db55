"""The job's files as every node knows them: names, sizes, and who holds each byte. Nothing here touches a disk."""

import stat
from collections.abc import Iterator

import msgspec

from towline.pilot.files.changes import ContentChange, Created, Linked, NameChange, Removed, Resized, Wrote
from towline.pilot.files.spans import Spans
from towline.protocol.base import Digest

WORK, SCRATCH, UNLINKED = 1, 2, 3
SUBMITTER = 4  # what the input directory's links lead to, by its path on the submitter's machine (`mounts.py`)
TOPS = {WORK: b"work", SUBMITTER: b"submitter", SCRATCH: b"scratch", UNLINKED: b"unlinked"}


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


Source = AtNode | Fresh | InChunk


class Inode(msgspec.Struct, gc=False):
    """Kept from the garbage collector, whose passes would otherwise stall the proxy for longer with every file."""

    id: int
    mode: int
    mtime_ns: int
    target: bytes = b""
    size: int = 0
    links: tuple[tuple[int, bytes], ...] = ()
    children: dict[bytes, int] = {}
    sources: Spans[Source] = msgspec.field(default_factory=Spans)  # what has none reads as zeros
    is_rewritten: bool = False  # the job has renamed it, or changed its content other than by appending

    def copy(self) -> "Inode":
        return msgspec.structs.replace(self, children=dict(self.children), sources=self.sources.copy())


class View:
    """The files as they were at one instant. Taking one costs nothing: an inode is copied when it next changes."""

    def __init__(self, live: dict[int, Inode]) -> None:
        self._live = live
        self.earlier: dict[int, Inode | None] = {}  # None: made since

    def get(self, file_id: int) -> Inode | None:
        """Valid until the model next changes."""
        return self.earlier[file_id] if file_id in self.earlier else self._live.get(file_id)

    def walk(self) -> Iterator[tuple[bytes, Inode]]:
        """Every name, parents first, and in the same order on all nodes. The model may change between steps."""
        todo = [(name, top) for top, name in reversed(TOPS.items())]
        while todo:
            path, file_id = todo.pop()
            inode = self.get(file_id)
            assert inode is not None
            todo += sorted(((path + b"/" + name, child) for name, child in inode.children.items()), reverse=True)
            yield path, inode


def unlinked_name(file_id: int) -> bytes:
    return b"%x" % file_id


class Model:
    def __init__(self) -> None:
        self.inodes = {top: Inode(top, stat.S_IFDIR | 0o755, 0) for top in TOPS}
        self.views: list[View] = []

    def view(self) -> View:
        """Kept up until it is removed from `views`."""
        self.views.append(View(self.inodes))
        return self.views[-1]

    def path(self, file_id: int, name: bytes | None = None) -> bytes:
        """One of a file's paths, or that of `name` in a directory, from the job's directory."""
        names = [] if name is None else [name]
        while file_id not in TOPS:
            file_id, own_name = self.inodes[file_id].links[0]
            names.append(own_name)
        return b"/".join([TOPS[file_id], *reversed(names)])

    def to_change(self, file_id: int) -> Inode:
        inode = self.inodes[file_id]
        for view in self.views:
            if file_id not in view.earlier:
                view.earlier[file_id] = inode.copy()
        return inode

    def change_names(self, change: NameChange) -> None:
        if isinstance(change, Created):
            self.inodes[change.id] = Inode(change.id, change.mode, change.mtime_ns, change.target)
            for view in self.views:
                view.earlier[change.id] = None
        if isinstance(change, Created | Linked):
            self._link(change.id, change.parent, change.name)
        elif isinstance(change, Removed):
            self._displace(change.parent, change.name)
        else:
            if change.new_name in self.inodes[change.new_parent].children:
                self._displace(change.new_parent, change.new_name)
            self._unlink(change.parent, change.name)
            self._link(change.id, change.new_parent, change.new_name)
            self.to_change(change.id).is_rewritten = True

    def change_content(self, change: ContentChange, source: Source) -> None:
        inode = self.to_change(change.id)
        inode.mtime_ns = change.mtime_ns
        if isinstance(change, Wrote):
            inode.sources.set(change.start, change.end, source)
            inode.size = max(inode.size, change.end)
            inode.is_rewritten |= not change.appended
        elif isinstance(change, Resized):
            inode.sources.clear(change.size)
            inode.size, inode.is_rewritten = change.size, True
        else:
            inode.mode = stat.S_IFMT(inode.mode) | change.permissions

    def forget_unlinked(self, file_id: int) -> None:
        self._unlink(UNLINKED, unlinked_name(file_id))
        del self.inodes[self.to_change(file_id).id]

    def _link(self, file_id: int, parent: int, name: bytes) -> None:
        self.to_change(parent).children[name] = file_id
        self.inodes[file_id].links += ((parent, name),)

    def _unlink(self, parent: int, name: bytes) -> Inode:
        inode = self.inodes[self.to_change(parent).children.pop(name)]
        inode.links = tuple(link for link in inode.links if link != (parent, name))
        return inode

    def _displace(self, parent: int, name: bytes) -> None:
        """A file that loses its last name lives on in UNLINKED, until no node has it open."""
        inode = self._unlink(parent, name)
        if stat.S_ISDIR(inode.mode):
            del self.inodes[self.to_change(inode.id).id]
        elif not inode.links:
            self._link(inode.id, UNLINKED, unlinked_name(inode.id))


def is_library(path: bytes) -> bool:
    """The dynamic loader reads such a file by itself, so it is brought to every node unasked."""
    name = path.rpartition(b"/")[2]
    return name.endswith(b".so") or b".so." in name
