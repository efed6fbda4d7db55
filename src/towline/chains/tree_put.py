"""Decides where the files of a put go in a job's directory, or why they cannot.

The decision depends only on the checkpoint that the put is tied to and on the puts before it. So the job's lead makes
it again after a restart, and a client can foresee it for a job that has no lead.
"""

import os
from collections.abc import Iterable
from typing import NamedTuple

from towline.chains.tree_history import look_of
from towline.protocol.base import Digest, Refusal
from towline.protocol.jobs import DatasetUse
from towline.protocol.snapshot import decode_snapshot
from towline.store.api import Reader
from towline.store.tree import Directory, Entry, File, HardLink, Symlink, Tree, is_within, read_tree
from towline.store.tree_namespace import Named, Namespace


class Put(NamedTuple):
    entries: list[Named]
    real_names: dict[bytes, list[bytes]]  # as in `Tree`


class Destination:
    def __init__(self, tree: Tree, in_use: Iterable[bytes] | None, datasets: Iterable[DatasetUse]) -> None:
        """`in_use` is as in `Snapshot`."""
        self._files = files = Namespace(tree)
        self._datasets = [os.fsencode(path) for each in datasets for path in each.paths]
        self._in_use = None if in_use is None else {files.resolve(self._absolute(path)) for path in in_use}

    def _absolute(self, path: bytes) -> bytes:
        return os.path.join(self._files.directory, path)

    def add(self, put: Put) -> list[list[bytes]]:
        """Returns each entry's names in the job's tree: none for a directory that is there already.

        A file takes the place of whatever has its name, as with `mv`. But names that are one file both in the job and
        at its user's stay so. A Refusal leaves everything as it was.
        """
        places, top = self.places_for(put), self._files.directory + b"/"
        for names, entry in zip(places, put.entries, strict=True):
            for name in names:
                self._files.put(name, entry)
        return [[name.removeprefix(top) for name in names] for names in places]

    def places_for(self, put: Put) -> list[list[bytes]]:
        own = [self._place(entry, entry.path) for entry in put.entries]
        named = {place: entry for place, entry in zip(own, put.entries, strict=True) if place}
        if len(named) < sum(map(bool, own)):
            raise Refusal("two of the files would have the same place, through a link in the job's directory")
        places, taken = [], {b""}
        for place, entry in zip(own, put.entries, strict=True):
            shared = self._shared_names(place, put.real_names.get(entry.path, []))
            names = [self._place(entry, name) for name in shared if look_of(named.get(name, entry)) == look_of(entry)]
            places.append([name for name in names or [place] if name not in taken])
            taken.update(places[-1])
        return places

    def _shared_names(self, place: bytes, real_names: list[bytes]) -> list[bytes]:
        """Those of them that the job's file at that place has too."""
        files = self._files
        if not real_names or (target := files.resolve(place)) not in real_names or not files.travels(target):
            return []
        if any(is_within(target, top) for top in self._datasets):
            return []
        if isinstance(there := files.entries.get(target), File):
            return [name for name in real_names if files.entries.get(name) is there]
        parent = os.path.dirname(target)
        is_free = not there and (parent == files.directory or isinstance(files.entries.get(parent), Directory))
        return [target] if is_free else []

    def _place(self, entry: Named, path: bytes) -> bytes:
        files, shown = self._files, path.decode(errors="backslashreplace")
        parent, name = os.path.split(self._absolute(path))
        place = files.resolve(parent) + b"/" + name
        there, target = files.entries.get(place), files.resolve(place)
        is_new = not there and place != files.directory
        if any(is_within(place, top) or (is_new and is_within(top, place)) for top in self._datasets):
            raise Refusal(f"{shown} would be in the place of a dataset, which cannot change")
        if isinstance(entry, Directory):
            if (files.travels(target) or target == path) and (
                target == files.directory or isinstance(files.entries.get(target), Directory)
            ):
                return b""
            if there:
                raise Refusal(f"{shown} is no directory of the job's own")
        elif isinstance(there, Directory) or place == files.directory:
            raise Refusal(f"{shown} is a directory in the job")
        elif there and self._in_use is None:
            raise Refusal(
                f"the job may have {shown} open, which a checkpoint of an earlier release does not say. Put it once the"
                " job runs"
            )
        elif there and target in (self._in_use or ()):
            raise Refusal(
                f"the job has {shown} open or mapped, so it would go on using the old file. Put it under a new name, or"
                " once the job has closed it"
            )
        return place


async def read_destination(
    reader: Reader, checkpoint: Digest | None, inputs: Digest, datasets: Iterable[DatasetUse]
) -> Destination:
    """Of a job at that checkpoint, or else at its start."""
    if checkpoint is None:
        return Destination(await read_tree(reader, inputs), [], datasets)
    snapshot = decode_snapshot("the checkpoint", await reader.get_manifest(checkpoint))
    return Destination(await read_tree(reader, snapshot.files), snapshot.in_use, datasets)


async def read_put(reader: Reader, files: Digest) -> Put:
    """Each name of a file becomes a file of its own, as with `cp`."""
    tree = await read_tree(reader, files)
    entries = {entry.path: entry for entry in tree.entries}

    def unlinked(entry: Entry) -> Directory | File | Symlink:
        if not isinstance(entry, HardLink):
            return entry
        file = entries[entry.target]
        assert isinstance(file, File)
        return File(entry.path, file.mode, file.mtime_ns, file.size_bytes, file.extents)

    return Put([unlinked(entry) for entry in entries.values()], tree.real_names)
