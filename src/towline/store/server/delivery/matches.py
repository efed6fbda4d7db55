"""Finds the files of a tree that go to one destination."""

import functools
import os
from dataclasses import dataclass

from towline.protocol.delivery import DeliveredFile
from towline.store.server.delivery.changed_pages import links_along
from towline.store.server.delivery.content import mark_of
from towline.store.server.delivery.ledger import Stamp
from towline.store.tree import Directory, File, Symlink, Tree
from towline.store.tree_namespace import Named, Namespace
from towline.store.tree_patterns import Patterns


@dataclass(slots=True)
class Match:
    path: bytes  # as the job names it, perhaps through links
    file: File
    mark: bytes
    is_open: bool
    folder_modes: tuple[int, ...]  # along the path
    links: list[bytes]  # as in `DeliveredFile`

    @property
    def stamp(self) -> Stamp:
        return self.file.size_bytes, self.file.mtime_ns

    def copy_at(self, site: str, directory: bytes, pieces: bytes) -> DeliveredFile:
        file, place = self.file, directory + b"/" + self.path
        return DeliveredFile(
            path=file.path, site=site, place=place, size_bytes=file.size_bytes, pieces=pieces, links=self.links
        )


class OtherNames:
    """The paths that lead to a tree's files through links. It needs only the tree's directories and links for that."""

    def __init__(self) -> None:
        self._by_end: dict[bytes, list[bytes]] = {}

    def note(self, files: Namespace, path: bytes, entry: Named) -> None:
        end = entry.path
        if isinstance(entry, Symlink):  # its file may lie in a page that was left out
            end = files.resolve(files.directory + b"/" + path).removeprefix(files.directory + b"/")
        if end != path:
            self._by_end.setdefault(end, []).append(path)

    def of(self, path: bytes) -> list[bytes]:
        """Of the entry with this path, which comes first."""
        folder, _, name = path.rpartition(b"/")
        return [path, *self._by_end.get(path, ()), *(each + b"/" + name for each in self._by_end.get(folder, ()))]


def find_matches(
    tree: Tree, in_use: list[bytes], patterns: Patterns, names: OtherNames
) -> tuple[list[Match], set[bytes]]:
    """Also gives the open files' paths in the tree, and fills `names`."""
    files = Namespace(tree)
    opened = {files.resolve(os.path.join(files.directory, path)) for path in in_use}
    held = {id(files.entries.get(real)) for real in opened}

    @functools.cache
    def modes_to(path: bytes) -> tuple[int, ...]:
        if not path:
            return ()
        folder = files.entries.get(files.resolve(files.directory + b"/" + path))
        return *modes_to(os.path.dirname(path)), folder.mode if isinstance(folder, Directory) else 0o755

    matches = []
    for path, file in files.walk(lambda _: False, lambda _: False):
        names.note(files, path, file)
        if isinstance(file, File) and patterns.choose(path):
            mark, links = (
                mark_of(file.size_bytes, file.extents),
                links_along(files, path)[1] if path != file.path else [],
            )
            matches.append(Match(path, file, mark, id(file) in held, modes_to(os.path.dirname(path)), links))
    return matches, {real.removeprefix(files.directory + b"/") for real in opened}
