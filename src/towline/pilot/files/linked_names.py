"""Finds the names by which the working directory reaches a file, also through its symbolic links."""

import os
import stat
from collections import defaultdict

from towline.pilot.files.model import TOPS, WORK
from towline.pilot.files.replica import Replica
from towline.store.tree import is_within, parents_of

_WORK = TOPS[WORK] + b"/"


class LinkedNames:
    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._ids: set[int] | None = None  # of the links
        self._links: dict[bytes, list[bytes]] = {}  # by the path in the model that they lead to

    def of(self, path: bytes) -> list[bytes]:
        """For a path in the model."""
        if self._ids is None or self._replica.model.rerouted:
            self._links = self._find_links()
        own = [path.removeprefix(_WORK)] if path.startswith(_WORK) else []
        tops = (path, *parents_of(path)) if self._links else ()
        return own + [link + path[len(top) :] for top in tops for link in self._links.get(top, ())]

    def _find_links(self) -> dict[bytes, list[bytes]]:
        model, links = self._replica.model, defaultdict(list)
        ids = model.inodes.keys() if self._ids is None else (self._ids | model.rerouted) & model.inodes.keys()
        self._ids = {file_id for file_id in ids if stat.S_ISLNK(model.inodes[file_id].mode)}
        model.rerouted.clear()
        root = bytes(self._replica.root) + b"/"
        work = os.path.realpath(root + _WORK)
        for path in (path for path in map(model.path, self._ids) if path.startswith(_WORK)):
            target = os.path.realpath(root + path)
            target = TOPS[WORK] + target[len(work) :] if is_within(target, work) else target.removeprefix(root)
            links[target].append(path.removeprefix(_WORK))
        return links
