"""Lets the proxy reach a file although the program has given it, or a directory above it, a mode that forbids that."""

import contextlib
import os
import stat
from collections.abc import Iterable, Iterator

from towline.pilot.files.replica.file_table import FileTable
from towline.pilot.files.replica.model import Model
from towline.store.paged.names import ROOT


class Modes:
    def __init__(self, model: Model, file_table: FileTable, root_fd: int) -> None:
        self._model, self._file_table, self._root_fd = model, file_table, root_fd
        self._left_open: set[int] = set()

    def way_to(self, *directories: int) -> contextlib.AbstractContextManager[None]:
        """Opens up these directories and all above them. Needs the lock on names, and nothing inside may wait."""
        closed = self._closed_above(directories) if self._model.restricted else None
        return self._briefly(closed) if closed else contextlib.nullcontext()

    def way_into(self, file_id: int) -> contextlib.AbstractContextManager[None]:
        """As `way_to`, and the file itself too. Needs the file's lock as well."""
        return self._briefly(self._closed_above([file_id]))

    @contextlib.contextmanager
    def all_readable(self) -> Iterator[None]:
        """For while no process runs."""
        closed = self._closed_above(each for each, mode in self._model.restricted.items() if not _is_readable(mode))
        with self._widened(closed):
            self._left_open = set(closed)
            try:
                yield
            finally:
                self._left_open = set()

    def _closed_above(self, file_ids: Iterable[int]) -> list[int]:
        """Outermost first."""
        closed: dict[int, None] = {}
        for file_id in file_ids:
            way = []
            while file_id != ROOT:
                way.append(file_id)
                file_id = self._model.inodes[file_id].links[0][0]
            closed |= {each: None for each in reversed(way) if each in self._model.restricted}
        return [file_id for file_id in closed if file_id not in self._left_open]

    @contextlib.contextmanager
    def _briefly(self, file_ids: list[int]) -> Iterator[None]:
        self._file_table.header.widenings += 1
        try:
            with self._widened(file_ids):
                yield
        finally:
            self._file_table.header.widenings += 1

    @contextlib.contextmanager
    def _widened(self, file_ids: list[int]) -> Iterator[None]:
        model = self._model
        for file_id in file_ids:
            mode = model.inodes[file_id].mode
            os.chmod(model.path(file_id), mode | (0o700 if stat.S_ISDIR(mode) else 0o600), dir_fd=self._root_fd)
        try:
            yield
        finally:  # by the paths that they have now, deepest first
            paths = {model.path(file_id): file_id for file_id in file_ids if file_id in model.inodes}
            for path in sorted(paths, reverse=True):
                os.chmod(path, model.inodes[paths[path]].mode, dir_fd=self._root_fd)


def _is_readable(mode: int) -> bool:
    needed = 0o500 if stat.S_ISDIR(mode) else 0o400
    return mode & needed == needed
