"""Looks at delivered files once more, just before the stores are let drop them.

A copy that has been damaged or edited since it was checked is the user's, and stays as it is. But the job's version
then has to stay in the stores. A copy that has been moved away is in the user's keeping.
"""

import contextlib
import os
from collections.abc import Collection, Sequence

from towline.host.tasks import batches, for_each
from towline.protocol.delivery import DeliveredFile
from towline.store.api import StoreError
from towline.store.in_place import Piece
from towline.store.server.delivery.copies import digests_in
from towline.store.server.in_place_reads import read_checked
from towline.store.server.site_calls import in_thread
from towline.store.server.site_files import closing, open_directory, open_top, real_path, status_at

_FILES_PER_TRIP, _TRIPS_AT_ONCE = 256, 8


def _status_of(place: bytes) -> os.stat_result | None:
    folder, _, name = place.rpartition(b"/")
    with (
        contextlib.suppress(FileNotFoundError, NotADirectoryError),
        closing(open_top()) as top,
        closing(open_directory(top, real_path(folder))) as at,
    ):
        return status_at(at, name)
    return None


class Rechecks:
    """For one destination of one job. Only a file whose time of change has moved is read, and only once."""

    def __init__(self) -> None:
        self._spoilt: dict[tuple[bytes, bytes], int] = {}  # by place and pieces: the time of change that it had

    async def spoilt_among(self, files: Sequence[DeliveredFile], roots: Collection[str]) -> set[bytes]:
        """Their places."""
        places = set[bytes]()

        def look_at(some: Sequence[DeliveredFile]) -> None:
            for file in some:
                with contextlib.suppress(OSError):
                    if self._is_as_checked(file, roots):
                        continue
                places.add(file.place)

        await for_each(batches(files, _FILES_PER_TRIP), lambda some: in_thread(look_at, some), _TRIPS_AT_ONCE)
        return places

    def _is_as_checked(self, file: DeliveredFile, roots: Collection[str]) -> bool:
        key = file.place, file.pieces
        if not (status := _status_of(file.place)):
            return key not in self._spoilt  # whoever deletes a damaged copy does not mean to keep it elsewhere
        if (status.st_ctime_ns, status.st_size) == (file.changed_ns, file.size_bytes):
            return True
        if self._spoilt.get(key) == status.st_ctime_ns:
            return False
        try:
            for number, digest in reversed(digests_in(file.pieces)):
                read_checked(Piece(digest, number, file.site, file.place), roots)
        except StoreError as error:
            if error.code == "moved" and _status_of(file.place):
                self._spoilt[key] = status.st_ctime_ns
            return False
        self._spoilt.pop(key, None)
        file.changed_ns = status.st_ctime_ns
        return True
