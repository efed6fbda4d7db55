"""The file `fabric.parcels`: a small ring for each ordered pair of a node's ranks, for the messages of collectives.

Mirrors native/fabric/transport/parcels.c. Without the file those messages travel in the pairs' streams.
"""

import mmap
import os
from collections.abc import Sequence
from pathlib import Path

from towline.pilot.fabric.router.node_file import Ring, pack_record

NAME = "fabric.parcels"
_RING_BYTES, _COUNTER_BYTES = 4096, 128
_FILLER = 0xFFFFFFFF
_SAVED_AS_PARCEL = 1  # in place of a saved record's stamp


def file_bytes(local_ranks: int) -> int:
    return local_ranks**2 * (_RING_BYTES + _COUNTER_BYTES)


class ParcelRings:
    def __init__(self, run_dir: Path, local: Sequence[int], salt: int) -> None:
        self._local, self._salt, self._path = local, salt, run_dir / NAME
        with open(os.open(run_dir / NAME, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600), "r+b") as file:
            file.truncate(file_bytes(len(local)))
            self._memory = memoryview(mmap.mmap(file.fileno(), 0))

    def unread(self) -> dict[int, bytes]:
        """By receiver, as records for its saved file. Call it while the ranks are parked."""
        count = len(self._local)
        rings_end = count * count * _RING_BYTES
        counters = self._memory[rings_end:].cast("Q")
        consumed = counters[:: _COUNTER_BYTES // 8].tolist()
        places = (pair * _RING_BYTES + position % _RING_BYTES for pair, position in enumerate(consumed))
        with self._path.open("rb") as file:  # a look through the mapping would allocate each ring that was never used
            stamps = memoryview(b"".join(os.pread(file.fileno(), 8, place) for place in places)).cast("Q")
        records = dict.fromkeys(self._local, b"")
        for pair, position in enumerate(consumed):
            if stamps[pair] != position ^ self._salt:
                continue
            data = self._memory[pair * _RING_BYTES :][:_RING_BYTES]
            for sender, parcel in Ring(data, counters[pair * _COUNTER_BYTES // 8 :], self._salt).records(consume=False):
                if sender != _FILLER:
                    records[self._local[pair // count]] += pack_record(sender, parcel, _SAVED_AS_PARCEL)
        return records
