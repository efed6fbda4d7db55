"""Decides where the files of a put go in a job's directory, or why they cannot.

The decision depends only on the checkpoint that the put is tied to and on the puts before it. So the job's lead makes
it again after a restart, and a client can foresee it for a job that has no lead.
"""

import os
from collections.abc import Iterable

from towline.protocol.base import Digest, Refusal
from towline.protocol.jobs import DatasetUse
from towline.protocol.snapshot import decode_snapshot
from towline.store.api import Reader
from towline.store.tree import Directory, Entry, File, HardLink, Symlink, Tree, is_within, read_tree
from towline.store.tree_namespace import Named, Namespace


class Destination:
    def __init__(self, tree: Tree, in_use: Iterable[bytes] | None, datasets: Iterable[DatasetUse]) -> None:
        """`in_use` is as in `Snapshot`."""
        self._files = files = Namespace(tree)
        self._datasets = [os.fsencode(path) for each in datasets for path in each.paths]
        self._in_use = None if in_use is None else {files.resolve(self._absolute(path)) for path in in_use}

    def _absolute(self, path: bytes) -> bytes:
        return os.path.join(self._files.directory, path)

    def add(self, put: list[Named]) -> list[bytes]:
        """Returns each entry's path in the job's tree, or an empty one for a directory that is there already.

        A file takes the place of whatever has its name, as with `mv`. A Refusal leaves everything as it was.
        """
        places = self.places_for(put)
        for place, entry in zip(places, put, strict=True):
            if place:
                self._files.put(place, entry)
        top = self._files.directory
        return [place[len(top) + 1 :] if is_within(place, top) else place for place in places]

    def places_for(self, put: list[Named]) -> list[bytes]:
        places = [self._place(entry) for entry in put]
        if len(set(filter(None, places))) < sum(map(bool, places)):
            raise Refusal("two of the files would have the same place, through a link in the job's directory")
        return places

    def _place(self, entry: Named) -> bytes:
        files, shown = self._files, entry.path.decode(errors="backslashreplace")
        parent, name = os.path.split(self._absolute(entry.path))
        place = os.path.join(files.resolve(parent), name)
        there, target = files.entries.get(place), files.resolve(place)
        is_new = not there and place != files.directory
        if any(is_within(place, top) or (is_new and is_within(top, place)) for top in self._datasets):
            raise Refusal(f"{shown} would be in the place of a dataset, which cannot change")
        if isinstance(entry, Directory):
            if files.travels(target) and (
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


async def read_put(reader: Reader, files: Digest) -> list[Named]:
    """Each name of a file becomes a file of its own, as with `cp`."""
    entries = {entry.path: entry for entry in (await read_tree(reader, files)).entries}

    def unlinked(entry: Entry) -> Directory | File | Symlink:
        if not isinstance(entry, HardLink):
            return entry
        file = entries[entry.target]
        assert isinstance(file, File)
        return File(entry.path, file.mode, file.mtime_ns, file.size_bytes, file.extents)

    return [unlinked(entry) for entry in entries.values()]
