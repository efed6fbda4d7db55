"""Finds the files of a tree that go to one destination."""

import functools
import os
from dataclasses import dataclass

from towline.protocol.delivery import DeliveredFile
from towline.store.server.delivery.changed_pages import links_along
from towline.store.server.delivery.content import mark_of
from towline.store.server.delivery.ledger import Stamp
from towline.store.tree import Directory, File, Tree
from towline.store.tree_namespace import Namespace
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


def find_matches(tree: Tree, in_use: list[bytes], patterns: Patterns) -> tuple[list[Match], set[bytes]]:
    """Also gives the open files' paths in the tree."""
    files = Namespace(tree)
    opened = {files.resolve(os.path.join(files.directory, path)) for path in in_use}
    held = {id(files.entries.get(real)) for real in opened}

    @functools.cache
    def modes_to(path: bytes) -> tuple[int, ...]:
        if not path:
            return ()
        folder = files.entries.get(files.resolve(files.directory + b"/" + path))
        return *modes_to(os.path.dirname(path)), folder.mode if isinstance(folder, Directory) else 0o755

    matches = [
        Match(path, file, mark_of(file.size_bytes, file.extents), id(file) in held, modes_to(os.path.dirname(path)), [])
        for path, file in files.walk(lambda _: False, lambda _: False)
        if isinstance(file, File) and patterns.choose(path)
    ]
    for match in (each for each in matches if each.path != each.file.path):
        _, match.links = links_along(files, match.path)
    return matches, {real.removeprefix(files.directory + b"/") for real in opened}
