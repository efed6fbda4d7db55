"""Remembers which brought folders a traced program was shown by the submitter's paths, so that it can use those."""

import os
from pathlib import PurePosixPath


class ShownCopies:
    """The tracer's threads share it."""

    def __init__(self) -> None:
        self._folders: dict[bytes, bytes] = {}  # what precedes each on this node
        self._on_the_way: dict[bytes, bytes] = {}

    def note(self, shown: bytes, real: bytes) -> None:
        prefix, folder = real.removesuffix(shown), shown if os.path.isdir(real) else os.path.dirname(shown)
        self._folders[folder] = prefix
        self._on_the_way |= dict.fromkeys(_with_parents(folder), prefix)

    def place_of(self, path: bytes) -> bytes | None:
        """For an absolute path that the node lacks, in such a folder or on the way to one."""
        if not self._folders or os.path.lexists(path):
            return None
        places = _with_parents(os.path.normpath(path))
        prefix = self._on_the_way.get(places[0]) or next(filter(None, map(self._folders.get, places[:-1])), None)
        return prefix + path if prefix else None


def _with_parents(path: bytes) -> list[bytes]:
    pure = PurePosixPath(os.fsdecode(path))
    return [bytes(each) for each in (pure, *pure.parents)]
