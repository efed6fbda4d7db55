"""Finds the names by which the working directory reaches a file that lies in the target of one of its links."""

import os
import stat
from collections import defaultdict

from towline.pilot.files.model import TOPS, WORK
from towline.pilot.files.mounts import COPY
from towline.pilot.files.replica import Replica
from towline.store.tree import parents_of

_WORK = TOPS[WORK] + b"/"


class LinkedNames:
    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._links: dict[bytes, list[bytes]] | None = None  # by the path in the model that they lead to

    def of(self, path: bytes) -> list[bytes]:
        """For a path in the model. The links are those that there are when this is first needed."""
        if not path.startswith(COPY + b"/"):
            return [path.removeprefix(_WORK)] if path.startswith(_WORK) else []
        if self._links is None:
            self._links = self._find_links()
        return [link + path[len(top) :] for top in (path, *parents_of(path)) for link in self._links.get(top, ())]

    def _find_links(self) -> dict[bytes, list[bytes]]:
        replica, links = self._replica, defaultdict(list)
        root = bytes(replica.root) + b"/"
        for inode in replica.model.inodes.values():
            if stat.S_ISLNK(inode.mode) and (path := replica.model.path(inode.id)).startswith(_WORK):
                links[os.path.realpath(root + path).removeprefix(root)].append(path.removeprefix(_WORK))
        return links
