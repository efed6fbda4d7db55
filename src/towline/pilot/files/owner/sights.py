"""Describes what `ls` or `cat` has shown of a file, and recognises it when a restarted job has made it so again."""

from collections.abc import Callable

from blake3 import blake3

from towline.pilot.files.replica.model import Former, Inode, Model
from towline.protocol.user_events import Sight
from towline.store.paged.names import ROOT

MOST_COMPARED_BYTES = 64 << 10


def sight_of(path: bytes, inode: Inode) -> list[Sight]:
    """Empty for an input that the job has left alone, since that says nothing of how far it has come."""
    return [Sight(path, inode.changed_ns, inode.size)] if inode.changed_ns else []


def sights_of_removed(model: Model, directory: int, is_shown: Callable[[bytes], bool]) -> list[Sight]:
    """The names that a user may notice to be missing."""
    parent, present = model.path(directory), model.inodes[directory].children
    return [
        Sight(path, former.removed_ns, None)
        for path, former in model.removed.items()
        for at, _, name in [path.rpartition(b"/")]
        if at == parent and name not in present and is_shown(name)
    ]


def checksum(data: bytes) -> bytes:
    return blake3(data).digest(16)


def inode_at(model: Model, path: bytes) -> Inode | None:
    inode = model.inodes[ROOT]
    for name in path.split(b"/"):
        if name not in inode.children:
            return None
        inode = model.inodes[inode.children[name]]
    return inode


def is_as_far(inode: Inode | Former | None, sight: Sight) -> bool:
    """A file that dates from a checkpoint before the sight has an earlier time, and one that is made again a later."""
    return inode is not None and inode.changed_ns >= sight.changed_ns and inode.size >= (sight.size_bytes or 0)
