"""Lists the places that one fetch of a job writes: the directory that was named, and the paths of `--writes`."""

import enum
import os
from collections.abc import Collection, Sequence
from dataclasses import dataclass

from towline.store.tree import Directory, Tree, is_within


class Kind(enum.Enum):
    NAMED = enum.auto()  # the directory that the job is fetched to
    FOLDER = enum.auto()  # one of `--writes`, which has its own record and receipts
    # The files of `--writes`, for a fetch to another directory than the submitted one. That one's record and receipts
    # speak for them, as they do for the targets of its links.
    FILES = enum.auto()


@dataclass(frozen=True)
class Places:
    kind: Kind = Kind.NAMED  # of the one that is being looked at
    folders: Sequence[bytes] = ()  # those that get an update of their own
    files: Sequence[bytes] = ()  # likewise
    kept_out: Collection[bytes] = ()  # paths of `--writes` that must not get this job's version


NO_PLACES = Places()


def places_of(inputs: Tree, output: Tree, destination: bytes, kept_out: Collection[bytes] = ()) -> Places:
    if not (paths := inputs.paths) or not (paths.written or paths.written_files):
        return NO_PLACES
    tops, is_submitted = set(paths.written).difference(kept_out), destination == paths.directory
    # What was there at the submission and is missing now has been removed, or this is another machine.
    new = tops - {each.path for each in inputs.entries if each.path not in inputs.history}
    left = {each.path: each for each in output.entries if each.path in tops}

    def is_folder(top: bytes) -> bool:
        if os.path.lexists(top):
            return os.path.isdir(top)
        return top in new and isinstance(left.get(top), Directory) and os.access(os.path.dirname(top), os.W_OK)

    folders = [top for top in sorted(tops) if os.path.realpath(top) == top and is_folder(top)]
    if is_submitted:
        return Places(folders=[top for top in folders if not is_within(top, destination)], kept_out=kept_out)
    new_files = (top for top in new.difference(folders) if not isinstance(left.get(top), Directory))
    files = (path for path in {*paths.written_files, *new_files} if not is_within(path, destination))
    return Places(folders=folders, files=sorted(set(files).difference(kept_out)), kept_out=kept_out)
