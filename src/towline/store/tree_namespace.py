"""Looks paths up in a tree as the job did, through its links."""

import os
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence

import msgspec

from towline.store.tree import Directory, Entry, File, HardLink, Symlink, Tree, follow_links, is_within

_NO_DIRECTORY = b"/work"  # used as the directory's path when the tree does not record one

Named = Directory | File | Symlink


class Namespace:
    """A tree by absolute paths, in which each hard link is the file that it names."""

    def __init__(self, tree: Tree) -> None:
        self.paths = tree.paths
        self.directory = tree.paths.directory if tree.paths else _NO_DIRECTORY
        self.entries: dict[bytes, Named] = {}  # parents first
        self._children: dict[bytes, dict[bytes, None]] = defaultdict(dict)
        self._has_links = False
        top = self.directory + b"/"
        for entry in tree.entries:
            named = self.entries[os.path.join(top, entry.target)] if isinstance(entry, HardLink) else entry
            self.put(entry.path if entry.path.startswith(b"/") else top + entry.path, named)

    def put(self, path: bytes, entry: Named) -> None:
        parent, _, name = path.rpartition(b"/")
        self._children[parent][name] = None
        self.entries[path] = entry
        self._has_links |= isinstance(entry, Symlink)

    def remove(self, path: bytes) -> Named:
        parent, _, name = path.rpartition(b"/")
        del self._children[parent][name]
        return self.entries.pop(path)

    def place_of(self, path: bytes) -> bytes:
        """The absolute path of the entry that a relative path names. A link at its end is not followed."""
        parent, _, name = path.rpartition(b"/")
        return self.resolve(self.directory + b"/" + parent) + b"/" + name

    def resolve(self, path: bytes) -> bytes:
        return follow_links(path, lambda at: link.target if isinstance(link := self.entries.get(at), Symlink) else None)

    def last_link_in(self, path: bytes) -> bytes:
        """The longest start of a relative path that names a link, or nothing."""
        place, start, link = self.directory, b"", b""
        for name in path.split(b"/") if self._has_links else ():
            place, start = place + b"/" + name, os.path.join(start, name)
            if isinstance(self.entries.get(place), Symlink):
                place, link = self.resolve(place), start
        return link

    def travels(self, path: bytes) -> bool:
        """Whether the path is among the job's files, and not merely on the way to them."""
        tops = (self.directory, *(self.paths.targets if self.paths else ()))
        return any(is_within(path, top) for top in tops)

    def names_in(self, directory: bytes) -> list[bytes]:
        return list(self._children.get(directory, ()))

    def walk(
        self, is_taken: Callable[[bytes], bool], has_room: Callable[[bytes], bool], start: Sequence[bytes] = ()
    ) -> Iterator[tuple[bytes, Named]]:
        """Yields every path below the directory, parents first, that leads to the names of `start` or on from them.

        A link stays one if it is taken along with its target, and `has_room` for one. Any other is followed if the
        tree holds its target.
        """
        todo = [(b"", self.directory, frozenset([self.directory]))]
        while todo:
            prefix, directory, above = todo.pop()
            depth = prefix.count(b"/")
            for name in start[depth : depth + 1] or self.names_in(directory):
                if (entry := self.entries.get(real := directory + b"/" + name)) is None:
                    continue
                if isinstance(entry, Symlink):
                    end = self.resolve(real)
                    may_stay = real == self.directory + b"/" + prefix + name and has_room(prefix + name)
                    if may_stay and (kept := self._kept(real, entry, is_taken)):
                        entry = kept
                    elif end in self.entries and end not in above and self.travels(end):
                        real, entry = end, self.entries[end]
                yield prefix + name, entry
                if isinstance(entry, Directory):
                    todo.append((prefix + name + b"/", real, above | {real}))

    def all_paths(self, start: Sequence[bytes] = ()) -> Iterator[bytes]:
        """Every path below the directory, parents first and through links."""
        return (path for path, _ in self.walk(lambda _: False, lambda _: False, start))

    def _kept(self, real: bytes, link: Symlink, is_taken: Callable[[bytes], bool]) -> Symlink | None:
        """The link, with a text that holds in any other directory too."""
        parent, top = os.path.dirname(real), self.directory + b"/"
        target = os.path.normpath(os.path.join(parent, link.target))
        if not all(path.startswith(top) and is_taken(path[len(top) :]) for path in (real, target, self.resolve(real))):
            return None
        text = os.path.relpath(target, parent)
        return link if os.path.normpath(link.target) == text else msgspec.structs.replace(link, target=text)

    def to_tree(self) -> Tree:
        start, first_names = len(self.directory) + 1, dict[int, bytes]()
        inside = [(path[start:], entry) for path, entry in self.entries.items() if is_within(path, self.directory)]
        outside = [(path, entry) for path, entry in self.entries.items() if not is_within(path, self.directory)]
        entries: list[Entry] = []
        for path, entry in inside + outside:
            first = first_names.setdefault(id(entry), path) if isinstance(entry, File) else path
            entries.append(msgspec.structs.replace(entry, path=path) if first == path else HardLink(path, first))
        return Tree(entries, self.paths)


def shown(path: bytes) -> str:
    return path.decode(errors="backslashreplace")
