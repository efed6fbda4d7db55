"""The file `fabric.parcels`: a small ring for each ordered pair of a node's ranks, for the messages of collectives.

See native/fabric/transport/parcels.c. Without the file those messages travel in the pairs' streams.
"""

import errno
import mmap
import os
from collections.abc import Sequence

import numpy as np
import numpy.typing as npt

from towline.host.layouts.fabric import COUNTER_BYTES, FILLER, PARCEL_RING_BYTES, SAVED_AS_PARCEL
from towline.pilot.fabric.router.node_file import Ring, pack_record
from towline.pilot.run_directory import RunPath

NAME = "fabric.parcels"
assert PARCEL_RING_BYTES == mmap.PAGESIZE


def file_bytes(local_ranks: int) -> int:
    return local_ranks**2 * (PARCEL_RING_BYTES + COUNTER_BYTES)


def _rings_with_pages(fd: int, count: int) -> npt.NDArray[np.intp]:
    """A ring is one page, so all of it can be read if any of it is no hole."""
    has_page, end = np.zeros(count, np.bool_), 0
    try:
        while end < count * PARCEL_RING_BYTES:
            end = os.lseek(fd, start := os.lseek(fd, end, os.SEEK_DATA), os.SEEK_HOLE)
            has_page[start // PARCEL_RING_BYTES : -(-end // PARCEL_RING_BYTES)] = True
    except OSError as error:
        if error.errno != errno.ENXIO:  # which says that only a hole is left
            raise
    return np.flatnonzero(has_page)


class ParcelRings:
    def __init__(self, run_dir: RunPath, local: Sequence[int], salt: int) -> None:
        self._local, self._salt, self._path = local, salt, run_dir / NAME
        with open(self._path.open(os.O_RDWR | os.O_CREAT | os.O_EXCL), "r+b") as file:
            file.truncate(file_bytes(len(local)))
            self._memory = memoryview(mmap.mmap(file.fileno(), 0))

    def unread(self) -> dict[int, bytes]:
        """By receiver, as records for its saved file. Call it while the ranks are parked."""
        count = len(self._local)
        rings_end = count * count * PARCEL_RING_BYTES
        # A look through the mapping would allocate each page that was never used, and /dev/shm may be full.
        with open(self._path.open(os.O_RDONLY), "rb") as file:
            file.seek(rings_end)
            counters = memoryview(file.read()).cast("Q")
            pairs = _rings_with_pages(file.fileno(), count * count)
        consumed = np.asarray(counters)[:: COUNTER_BYTES // 8][pairs]
        rings = np.frombuffer(self._memory[:rings_end], np.uint64).reshape(-1, PARCEL_RING_BYTES // 8)
        stamps = rings[pairs, consumed % PARCEL_RING_BYTES // 8]
        records = dict.fromkeys(self._local, b"")
        for pair in pairs[stamps == consumed ^ np.uint64(self._salt)].tolist():
            data = self._memory[pair * PARCEL_RING_BYTES :][:PARCEL_RING_BYTES]
            for sender, parcel in Ring(data, counters[pair * COUNTER_BYTES // 8 :], self._salt).records(consume=False):
                if sender != FILLER:
                    records[self._local[pair // count]] += pack_record(sender, parcel, SAVED_AS_PARCEL)
        return records
